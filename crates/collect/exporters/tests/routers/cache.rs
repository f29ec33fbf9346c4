//! A router with a flow cache, whose traffic rises and falls, and whose flows leave in any order.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::Evidence;
use crate::mix::Dice;
use crate::rig::{Rig, Router, noise};
use crate::wire::{Head, Item};

/// Packets are sampled on this grid.
const TICK: i64 = 5;
/// Flows with lower keys last for the whole run. The victim's is the first.
const LASTING: i64 = 1_000;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Order {
    Start,
    End,
    Hash,
}

#[derive(Clone, Debug)]
pub(crate) struct Cache {
    pub(crate) format: Format,
    pub(crate) active: i64,
    pub(crate) idle: i64,
    /// How often it is scanned, by how much a scan may be late, and the order in which a scan finds flows.
    pub(crate) scan: i64,
    pub(crate) jitter: i64,
    pub(crate) order: Order,
    pub(crate) skew: i64,
    /// New flows a second for other hosts, and the percentage of them that close at once, as TCP does.
    pub(crate) short_flows: i64,
    pub(crate) closing: i64,
    /// Other hosts' lasting flows, each of which has some seconds with traffic and some without.
    pub(crate) long_flows: i64,
    /// The short flows are up to this many times as many in some seconds.
    pub(crate) swell: i64,
    /// The victim's packets are all one flow, and not a flow each.
    pub(crate) is_one_flow: bool,
    /// The percentage of datagrams that arrive twice.
    pub(crate) doubled: i64,
    /// The clock that stamps its flows steps then, by so much.
    pub(crate) step: (i64, i64),
    /// Its datagrams are held on the path in this time.
    pub(crate) queue: Range<i64>,
}

#[derive(Clone, Copy)]
struct Flow {
    /// Its times and its stamps.
    start: i64,
    end: i64,
    item: Item,
    is_closed: bool,
}

pub(crate) struct Export {
    pub(crate) rig: Rig,
    /// Each record by its number, in true time and as it arrived, and whether it is the victim's.
    pub(crate) truth: Vec<(Evidence, bool)>,
}

impl Cache {
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let (active, idle) = dice.pick(&[(1, 1), (1, 1), (1, 15), (5, 2), (30, 10), (60, 15)]);
        Self {
            format: dice.pick(&[Format::NetflowV5, Format::NetflowV9, Format::Ipfix, Format::Ipfix]),
            active: active * 1_000,
            idle: idle * 1_000,
            scan: dice.pick(&[20, 100, 1_000]),
            jitter: dice.pick(&[1, 15]),
            order: dice.pick(&[Order::Start, Order::End, Order::Hash]),
            skew: dice.roll(-2_000..2_000),
            short_flows: dice.pick(&[10, 100, 300]),
            closing: dice.pick(&[0, 0, 1, 30]),
            long_flows: dice.pick(&[0, 1, 5, 50]),
            swell: dice.pick(&[1, 4]),
            is_one_flow: dice.pick(&[false, true]),
            doubled: dice.pick(&[0, 2]),
            step: (0, 0),
            queue: 0..0,
        }
    }

    /// The longest that a packet waits for its record.
    pub(crate) fn reach(&self) -> i64 {
        self.active + self.scan + self.jitter
    }

    /// `rate` says how many of the victim's packets are sampled in a second.
    pub(crate) fn run(&self, dice: &mut Dice, end: i64, rate: impl Fn(i64) -> i64) -> Export {
        let (mut rig, mut router, mut truth) = (Rig::new([]), Router::new(self.format), Vec::new());
        router.head.options = Some((1_000, (self.active / 1_000) as u16));
        rig.configure_at(router.source, |it| {
            it.active_timeout_s = (self.active as u32 / 1_000).try_into().ok()
        });
        let (mut flows, mut queued) = (BTreeMap::<i64, Flow>::new(), Vec::new());
        let (mut key, mut due, mut timer, mut late) = (LASTING, 0, 430 + dice.roll(0..self.scan), 0);
        for now in rig.now..end {
            let ahead = now + if now >= self.step.0 { self.step.1 } else { 0 };
            let (wall, uptime) = (router.wall + self.skew + ahead, router.uptime + ahead);
            let stamp = if self.format == Format::Ipfix { wall } else { uptime };
            let mut sample = |key: i64, host: u64, is_closed: bool| {
                let item =
                    Item { number: 0, start: stamp, end: stamp, input: 1, egress: false, host, packets: 0 };
                let flow = flows.entry(key).or_insert(Flow { start: now, end: now, item, is_closed });
                (flow.end, flow.item.end, flow.item.packets) = (now, stamp, flow.item.packets + 1);
            };
            due += rate(now);
            for _ in 0..due / 1_000 {
                key += 1;
                sample(if self.is_one_flow { 0 } else { key }, 0, false);
            }
            due %= 1_000;
            if now % TICK == 0 {
                let others = self.short_flows * (1 + noise(now / 7_000 + self.skew, self.swell)) * TICK;
                for _ in 0..(others + dice.roll(0..1_000)) / 1_000 {
                    key += 1;
                    sample(key, 1 + key as u64 % 200, dice.roll(0..100) < self.closing);
                }
                for flow in 1..=self.long_flows {
                    let is_on = noise((now + flow * 977) / 9_000 * LASTING + flow, 3) > 0;
                    if is_on && dice.roll(0..1_000) < TICK * (2 + flow % 3 * 10) {
                        sample(flow, flow as u64, false);
                    }
                }
            }
            if now >= timer + late {
                (timer, late) = (timer + self.scan, dice.roll(0..self.jitter));
                let leaving = self.expire(&mut flows, now);
                let arrival = if self.queue.contains(&now) { self.queue.end } else { now };
                for batch in leaving.chunks(25) {
                    let number = |flow: &Flow| {
                        let Flow { start, end, item, .. } = *flow;
                        truth.push((Evidence::exact(start, end, arrival, item.packets), item.host == 0));
                        Item { number: truth.len() as u32 - 1, ..item }
                    };
                    let items: Vec<_> = batch.iter().map(number).collect();
                    let head = Head { unix_ms: wall, uptime_ms: uptime as u32, ..router.head };
                    let copies = 1 + usize::from(dice.roll(0..100) < self.doubled);
                    queued.extend(vec![router.write(head, &items, arrival); copies]);
                    router.count_sent(items.len() as u32);
                }
            }
            if !self.queue.contains(&now) {
                queued.drain(..).for_each(|payload| rig.inject(router.source, payload));
            }
            rig.run_to(now + 1);
        }
        rig.routers.push(router);
        Export { rig, truth }
    }

    fn expire(&self, flows: &mut BTreeMap<i64, Flow>, now: i64) -> Vec<Flow> {
        let is_due =
            |flow: &Flow| flow.is_closed || now - flow.start >= self.active || now - flow.end >= self.idle;
        let mut leaving: Vec<_> = flows.extract_if(.., |_, flow| is_due(flow)).collect();
        leaving.sort_by_key(|(key, flow)| match self.order {
            Order::Start => flow.start,
            Order::End => flow.end,
            Order::Hash => noise(*key, 1 << 30),
        });
        leaving.into_iter().map(|(_, flow)| flow).collect()
    }
}

impl Export {
    pub(crate) fn of_victim(&self) -> Vec<Evidence> {
        self.truth.iter().filter(|(_, is_victims)| *is_victims).map(|(record, _)| *record).collect()
    }
}
