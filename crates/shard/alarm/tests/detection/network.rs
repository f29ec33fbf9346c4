//! Routers with their own rates and lags, two collectors, and one replica for each of one or several shards.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::*;
use floodwall_sketch::Sample;
use ipnet::IpNet;

use crate::rig::{RATE, START, sample};

const TICK_MS: i64 = 20;
/// Of the three seconds in which a flood must be blocked, the rest is for its filter to reach the edges.
pub(crate) const DEADLINE_MS: i64 = 2700;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Router {
    pub(crate) rate: u32,
    pub(crate) lag_ms: i64,
    pub(crate) collector: usize,
    pub(crate) cache: Cache,
}

/// How a router makes records of its samples.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Cache {
    /// Each sample is one.
    None,
    /// The same, but it may have passed up to so many milliseconds after its time.
    Unsure(u16),
    /// All flows are exported together, this many milliseconds into each second.
    Scanned(i64),
    /// Each host has so many flows, and each is exported at its own moment of the second.
    Staggered(i64),
    /// Each host has one flow, which is exported once, as its stream ends.
    Long,
}

pub(crate) const PROMPT: Router = Router { rate: RATE, lag_ms: 0, collector: 0, cache: Cache::None };

pub(crate) fn late(lag_ms: i64) -> Router {
    Router { lag_ms, ..PROMPT }
}

/// Evenly paced traffic through one router, dealt in turn to its hosts.
#[derive(Clone, Debug)]
pub(crate) struct Stream {
    pub(crate) router: Router,
    pub(crate) hosts: Vec<IpAddr>,
    pub(crate) class: Class,
    /// In thousands of packets a second, as the limits of `rig::row` are.
    pub(crate) kpps: f64,
    pub(crate) during: Range<i64>,
}

impl Stream {
    /// Each sample's host, and the milliseconds after `START` at which it passed.
    pub(crate) fn samples(&self) -> impl Iterator<Item = (IpAddr, i64)> {
        let gap = f64::from(self.router.rate) / self.kpps;
        let times = (0..).map(move |n| self.during.start + ((f64::from(n) + 0.5) * gap) as i64);
        self.hosts.iter().copied().cycle().zip(times.take_while(|ms| *ms < self.during.end))
    }

    /// Each record, with the milliseconds after `START` at which it arrives.
    pub(crate) fn records(&self) -> impl Iterator<Item = (i64, Sample)> {
        let (mut records, hosts) = (BTreeMap::<_, Sample>::new(), self.hosts.len() as i64);
        for (n, (host, ms)) in (0..).zip(self.samples()) {
            let (flow, phase) = match self.router.cache {
                Cache::None | Cache::Unsure(_) => (n, ms),
                Cache::Scanned(phase) => (n % hosts, phase),
                Cache::Staggered(flows) => (n % (hosts * flows), n % (hosts * flows) * 618),
                Cache::Long => (n % hosts, ms),
            };
            let is_long = matches!(self.router.cache, Cache::Long);
            let export = if is_long { self.during.end } else { ms + (phase - ms).rem_euclid(1000) };
            let (at, arrival) = (START.plus_ms(ms), export + self.router.lag_ms);
            let late_ms = if let Cache::Unsure(ms) = self.router.cache { ms } else { 0 };
            let slack = Slack { late_ms, ..Slack::NONE };
            let empty = Sample { slack, rate: self.router.rate, packets: 0, ..sample(host, self.class, at) };
            let record = records.entry((arrival, flow)).or_insert(empty);
            (record.end, record.packets, record.bytes) = (at, record.packets + 1, 500 * (record.packets + 1));
        }
        records.into_iter().map(|((arrival, _), record)| (arrival, record))
    }
}

/// So many addresses, `step` apart.
pub(crate) fn addresses(first: &str, count: u32, step: u32) -> Vec<IpAddr> {
    let first = first.parse::<std::net::Ipv4Addr>().unwrap().to_bits();
    (0..count).map(|n| std::net::Ipv4Addr::from_bits(first + n * step).into()).collect()
}

pub(crate) fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

#[derive(Clone, Debug)]
pub(crate) struct Network {
    pub(crate) row: Row,
    /// These stay where their prefixes put them.
    pub(crate) other_rows: Vec<Row>,
    /// With more than one, the row is cut into sixteen pieces, and its home is the first.
    pub(crate) shards: ShardId,
    /// The second at which the whole row moves to the last shard, and a later one at which the plan changes again.
    pub(crate) moves_at: Option<[Epoch; 2]>,
    /// The second from which other rows are in force, and those rows.
    pub(crate) reload: Option<(Epoch, Vec<Row>)>,
    pub(crate) never_block: Vec<IpNet>,
    /// Those that are in force from the start.
    pub(crate) rules: BTreeMap<IpNet, ClassSet>,
    pub(crate) streams: Vec<Stream>,
    /// When the second collector is stopped. It loses no datagram.
    pub(crate) paused: Range<i64>,
    /// When it is down, and for how many milliseconds more it can read no datagram.
    pub(crate) down: (Range<i64>, i64),
    /// Until then, no crossing gets a rule.
    pub(crate) blocks_from: i64,
    /// Each shard has a second replica, which does not hear the second collector, and rules take so long to reach the replicas.
    pub(crate) siblings_ms: Option<i64>,
}

/// What became of the crossings, each with its time.
#[derive(Debug, Default)]
pub(crate) struct Outcome {
    /// Each rule as it began or was widened.
    pub(crate) blocks: Vec<(i64, IpNet, ClassSet)>,
    /// When each was first detected.
    pub(crate) detected: BTreeMap<IpNet, i64>,
    pub(crate) alerts: BTreeMap<IpNet, i64>,
}

impl Outcome {
    pub(crate) fn targets(&self) -> Vec<IpNet> {
        self.rules_at(i64::MAX).into_keys().collect()
    }

    pub(crate) fn rules_at(&self, ms: i64) -> BTreeMap<IpNet, ClassSet> {
        self.blocks
            .iter()
            .filter(|(at, ..)| *at <= ms)
            .map(|(_, target, classes)| (*target, *classes))
            .collect()
    }
}

impl Network {
    pub(crate) fn new(row: Row) -> Self {
        let (never_block, rules, streams) = Default::default();
        Self {
            row,
            other_rows: Vec::new(),
            shards: 1,
            moves_at: None,
            reload: None,
            never_block,
            rules,
            streams,
            paused: 0..0,
            down: (0..0, 0),
            blocks_from: 0,
            siblings_ms: None,
        }
    }

    pub(crate) fn send(
        &mut self,
        router: Router,
        hosts: &[IpAddr],
        class: Class,
        kpps: f64,
        during: Range<i64>,
    ) {
        self.streams.push(Stream { router, hosts: hosts.to_vec(), class, kpps, during });
    }

    fn plans(&self) -> Plans {
        let member = |shard: ShardId| {
            let (name, peer, http) = (shard.to_string().into(), String::new(), String::new());
            Member {
                name,
                role: Role::Aggregator,
                peer,
                http,
                shard: Some(shard),
                key_generation: 0,
                edge: None,
            }
        };
        let (customers, members) = (
            [vec![self.row.clone()], self.other_rows.clone()].concat().into(),
            (0..self.shards).map(member).collect(),
        );
        let policy = Policy { never_block: self.never_block.clone().into(), ..Policy::default() };
        let mut plan = Plan { version: 1, from: 0, customers, shards: self.shards, members, policy };
        if self.shards > 1 {
            plan.move_rows([Place::whole(self.row.prefix, 0).dealt(4, self.shards)]);
        }
        let mut plans = Plans::new(Arc::new(plan.clone()));
        for second in self.moves_at.into_iter().flatten() {
            (plan.version, plan.from) = (plan.version + 1, START.epoch() + second);
            plan.move_rows([Place::whole(self.row.prefix, self.shards - 1)]);
            plans.push(Arc::new(plan.clone()));
        }
        if let Some((second, rows)) = self.reload.clone() {
            let (version, from) = (plan.version + 1, START.epoch() + second);
            plans.push(Arc::new(Plan { version, from, customers: rows.into(), ..plan }));
        }
        plans
    }

    /// Plays until so many milliseconds after `START`, answering each crossing as a controller would.
    pub(crate) fn play(&self, until: i64) -> Outcome {
        let (plans, from) = (self.plans(), -3000);
        let mut forwarders = [1, 2].map(|seed| Forwarder::new(plans.clone(), seed, START.plus_ms(from)));
        let shards = usize::from(self.shards);
        let mut detectors: Vec<_> = (0..shards << u8::from(self.siblings_ms.is_some()))
            .map(|_| Detector::new(plans.clone(), START.plus_ms(from)))
            .collect();
        let mut arrivals = [0, 1].map(|collector| {
            let streams = (1..).zip(&self.streams).filter(|(_, it)| it.router.collector == collector);
            let mut all: Vec<_> = streams
                .flat_map(|(source, it)| {
                    it.records().map(move |(arrival, record)| (arrival, 1 + (source - 1) % 64, record))
                })
                .collect();
            let (down, deaf_ms) = &self.down;
            all.retain(|(arrival, ..)| collector == 0 || !(down.start..down.end + deaf_ms).contains(arrival));
            all.sort_by_key(|(arrival, ..)| *arrival);
            all.into_iter().peekable()
        });
        let (mut outcome, mut rules) = (Outcome::default(), self.rules.clone());
        for ms in (from..until).step_by(TICK_MS as usize) {
            let now = START.plus_ms(ms);
            let late_rules = self.siblings_ms.map(|late_ms| outcome.rules_at(ms - late_ms));
            for (nth, detector) in detectors.iter_mut().enumerate() {
                let shard = (nth % shards) as ShardId;
                detector.set_place(shard, nth / shards);
                detector.handle_time(now);
                let is_read = |target: &IpNet| plans.newest().shard_for(*target) == Some(shard);
                detector.set_read(rules.keys().copied().filter(is_read).collect());
                detector.set_rules(late_rules.as_ref().unwrap_or(&rules));
            }
            for (collector, (forwarder, arrivals)) in (0..).zip(forwarders.iter_mut().zip(&mut arrivals)) {
                if collector == 1 && self.paused.contains(&ms) {
                    continue;
                }
                if collector == 1 && self.down.0.contains(&ms) {
                    *forwarder = Forwarder::new(plans.clone(), ms as u64, now);
                    for (shard, detector) in detectors.iter().enumerate() {
                        forwarder.handle_watch(&shard.to_string().into(), &detector.whole_watch());
                    }
                    continue;
                }
                while let Some((arrival, source, record)) = arrivals.next_if(|(at, ..)| *at <= ms) {
                    forwarder.begin(source, START.plus_ms(arrival), START.plus_ms(arrival));
                    forwarder.add(&record);
                }
                forwarder.poll_alarms(Instant(now.0 * 1000), now, |shard, alarm| {
                    let answered = alarm.answered.first().map(|(_, number)| *number);
                    detectors[usize::from(shard)].handle_alarm(collector, &alarm, answered);
                    if let Some(sibling) =
                        detectors.get_mut(shards + usize::from(shard)).filter(|_| collector == 0)
                    {
                        sibling.handle_alarm(collector, &alarm, Some(sibling.whole_watch().number));
                    }
                });
            }
            for (shard, detector) in detectors.iter_mut().enumerate() {
                for Crossing { target, matched, classes, detected_at, .. } in
                    (0..4).flat_map(|_| detector.poll_crossings())
                {
                    let rule = rules.get(&target).copied().unwrap_or_default();
                    if ms < self.blocks_from || self.never_block.iter().any(|range| range.contains(&target)) {
                        outcome.alerts.entry(target).or_insert(ms);
                    } else if matched == rule && !classes.without(rule).is_empty() {
                        rules.insert(target, classes);
                        outcome.detected.entry(target).or_insert(detected_at.ms_since(START));
                        outcome.blocks.push((ms, target, classes));
                    }
                }
                if let Some(watch) = detector.poll_watch().filter(|_| shard < shards) {
                    forwarders.iter_mut().for_each(|it| it.handle_watch(&shard.to_string().into(), &watch));
                }
            }
        }
        outcome
    }
}
