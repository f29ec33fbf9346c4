//! One router: its flow cache, its filters, its export and the faults on the way out.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use floodwall_model::{Count, Time, Volume};
use ipnet::IpNet;

use crate::export::{Boot, Encoder, Record, encoder};
use crate::random::Dice;
use crate::scenario::{Format, RouterSpec};
use crate::truth::{EDGE_MS, Run, Stream, Truth};
use crate::{Blocks, World};

const ANNOUNCE_EVERY_MS: i64 = 5000;
/// How long a datagram with only background records may wait to be filled.
const FILL_WAIT_MS: i64 = 10;
/// After a stall, the cache drains this many times faster than it fills.
const CATCH_UP: i64 = 4;
/// Background that a late driver missed beyond this is skipped: made up at once, it would be a real flood.
const BACKLOG_MAX_MS: i64 = 250;

/// Where exported records are accounted for.
#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) truth: Truth,
    pub(crate) drops: BTreeMap<IpNet, Volume>,
    /// Background records skipped because the driver was late.
    pub(crate) skipped: u64,
}

/// Datagrams that are ready to leave one router.
#[derive(Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<Range<usize>>,
}

impl Batch {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.datagrams.iter().map(|range| &self.bytes[range.clone()])
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.datagrams.clear();
    }
}

/// The way out of a router, which may lose a datagram or repeat it.
struct Link {
    dice: Dice,
    datagrams: u64,
}

impl Link {
    fn send(&mut self, spec: &RouterSpec, batch: &mut Batch, write: impl FnOnce(&mut Vec<u8>)) {
        let start = batch.bytes.len();
        write(&mut batch.bytes);
        self.datagrams += 2;
        if batch.bytes.len() > start && self.dice.unit(self.datagrams) >= spec.loss_share {
            let copies = if self.dice.unit(self.datagrams + 1) < spec.duplicate_share { 2 } else { 1 };
            batch.datagrams.extend(std::iter::repeat_n(start..batch.bytes.len(), copies));
        }
    }
}

pub(crate) struct Router {
    pub(crate) id: u32,
    start: Time,
    encoder: Box<dyn Encoder>,
    link: Link,
    /// Records not yet exported, with when they entered. It holds at most the export lag and one stall.
    cache: VecDeque<(Time, Run)>,
    /// Records that entered up to this moment have been exported.
    exported_through: Time,
    sampled_at: Time,
    polled_at: Time,
    next_background: u64,
    announce_at: Time,
    /// When the datagram being built must leave, if it holds any record.
    flush_at: Option<Time>,
}

impl Router {
    pub(crate) fn new(world: &World, id: u32, start: Time) -> Self {
        let profile = &world.routers[id as usize];
        let boot = Boot(start.plus_ms(-3_600_000 - profile.dice.fork(1).below(0, 1 << 32) as i64));
        Self {
            id,
            start,
            encoder: encoder(profile, boot, world.scenario().longest_flow() as u16),
            link: Link { dice: profile.dice.fork(2), datagrams: 0 },
            cache: VecDeque::new(),
            exported_through: start,
            sampled_at: start,
            polled_at: start,
            next_background: 0,
            announce_at: start,
            flush_at: None,
        }
    }

    /// Puts records in the cache. An sFlow agent has no flow times, so its samples are as of `now`.
    pub(crate) fn cache(&mut self, world: &World, run: Run, now: Time) {
        let is_sflow = world.routers[self.id as usize].format == Format::Sflow;
        self.cache.push_back((now, if is_sflow { Run { start: now, end: now, ..run } } else { run }));
    }

    /// Samples the background traffic up to `now`.
    pub(crate) fn sample_background(&mut self, world: &World, now: Time, ledger: &mut Ledger) {
        let spec = &world.scenario().routers;
        let records_in =
            |ms: i64| ms.max(0) as u64 * spec.records_per_second / (u64::from(spec.count) * 1000);
        let step_ms = now.ms_since(std::mem::replace(&mut self.sampled_at, now));
        let due = records_in(now.ms_since(self.start)).saturating_sub(self.next_background);
        let skipped = due.saturating_sub(records_in(BACKLOG_MAX_MS) + 1);
        ledger.skipped += skipped;
        self.next_background += skipped;

        // Near an audited window's edge, flows end just before it, and packet samples wait until after it.
        let at = match audited_edge_near(world, now) {
            Some(_) if world.routers[self.id as usize].format == Format::Sflow => return,
            Some(edge) => edge.plus_ms(-EDGE_MS - 1),
            None => now,
        };
        let len = (due - skipped).min(records_in(2 * step_ms) + 1) as u32;
        if len > 0 {
            let (stream, first) = (Stream::Background, self.next_background);
            let (dice, longest) = (world.routers[self.id as usize].dice.fork(3), u64::from(spec.flow_ms));
            let start = at.plus_ms(-(dice.below(first, 2 * longest).saturating_sub(longest) as i64));
            self.cache(world, Run { stream, router: self.id, first, len, start, end: at }, now);
            self.next_background += u64::from(len);
        }
    }

    /// Adds to `batch` the datagrams that leave at `now`.
    pub(crate) fn export(
        &mut self,
        world: &World,
        blocks: &Blocks,
        now: Time,
        ledger: &mut Ledger,
        batch: &mut Batch,
    ) {
        let (spec, profile) = (&world.scenario().routers, &world.routers[self.id as usize]);
        let step_ms = now.ms_since(std::mem::replace(&mut self.polled_at, now)).max(1);
        if self.is_stalled(world, now) {
            return;
        }
        let router_now = now.plus_ms(profile.clock_error_ms);
        if now >= self.announce_at {
            self.announce_at = now.plus_ms(ANNOUNCE_EVERY_MS);
            self.link.send(spec, batch, |out| self.encoder.announce(router_now, out));
        }
        let lag_ms = if profile.format == Format::Sflow { 0 } else { spec.export_lag_ms.into() };
        self.exported_through = now.plus_ms(-lag_ms).min(self.exported_through.plus_ms(CATCH_UP * step_ms));
        while let Some((_, run)) = self.cache.pop_front_if(|(entered, _)| *entered <= self.exported_through) {
            self.export_run(world, blocks, run, now, ledger, batch);
        }
        if self.flush_at.take_if(|at| *at <= now).is_some() {
            self.link.send(spec, batch, |out| self.encoder.finish(router_now, out));
        }
    }

    /// Whether everything sampled has been exported.
    pub(crate) fn is_drained(&self) -> bool {
        self.cache.is_empty() && self.flush_at.is_none()
    }

    fn export_run(
        &mut self,
        world: &World,
        blocks: &Blocks,
        run: Run,
        now: Time,
        ledger: &mut Ledger,
        batch: &mut Batch,
    ) {
        let (spec, profile) = (&world.scenario().routers, &world.routers[self.id as usize]);
        let [start, end, router_now] = [run.start, run.end, now].map(|at| at.plus_ms(profile.clock_error_ms));
        let may_wait = run.stream == Stream::Background && profile.format != Format::Sflow;
        let deadline = now.plus_ms(if may_wait { FILL_WAIT_MS } else { 0 });
        let stride = world.stride(run.stream);
        let (mut passed, mut total) = (Run { len: 0, ..run }, Count::ZERO);
        world.records(run.stream, run.router, run.first, run.len, |packet, samples| {
            let count = profile.count(packet, samples);
            if let Some(target) = blocks.dropping(packet, run.start) {
                *ledger.drops.entry(target).or_default() += count.volume();
                if !spec.export_dropped {
                    ledger.truth.note(passed, std::mem::take(&mut total), now);
                    passed =
                        Run { first: passed.first + (u64::from(passed.len) + 1) * stride, len: 0, ..run };
                    return;
                }
            }
            let record = Record { packet, samples, start, end };
            while !self.encoder.try_add(&record) {
                self.link.send(spec, batch, |out| self.encoder.finish(router_now, out));
                self.flush_at = None;
            }
            self.flush_at = Some(self.flush_at.map_or(deadline, |at| at.min(deadline)));
            passed.len += 1;
            total += count;
        });
        ledger.truth.note(passed, total, now);
    }

    fn is_stalled(&self, world: &World, now: Time) -> bool {
        let seconds = now.ms_since(self.start) as f64 / 1000.0;
        let mut stalls = world.scenario().stalls.iter();
        stalls.any(|stall| {
            self.id < stall.routers && (stall.start..stall.start + stall.seconds).contains(&seconds)
        })
    }
}

/// The edge of an audited window that is so near `now` that a record could count on either side.
fn audited_edge_near(world: &World, now: Time) -> Option<Time> {
    let (before, after) = (now.plus_ms(-EDGE_MS).epoch(), now.plus_ms(EDGE_MS).epoch());
    (before != after && (world.is_audited(before) || world.is_audited(after))).then(|| Time::start_of(after))
}
