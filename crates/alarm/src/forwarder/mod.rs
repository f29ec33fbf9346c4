//! The collector's half of the lane: samples in, alarms out.

mod address;
mod family;
mod recent;
mod routes;
mod totals;
mod watched;

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use floodwall_model::{Instant, NodeName, Plans, ShardId, Time};
use floodwall_sketch::{Sample, Treatment};
use floodwall_wire::alarm::{Alarm, Tag, Watch};
use floodwall_wire::dual::Source;

use self::family::{Family, Outgoing};
use self::recent::Record;
use self::routes::Routes;
use self::watched::Watched;
use crate::slice_of;

/// How long a record is kept for a backfill. A burst takes a second, and its signs may be late or need a round trip.
const KEPT: Duration = Duration::from_secs(2);
/// The longest between two alarms to a shard.
const HEARTBEAT: Duration = Duration::from_millis(200);
/// How long the wishes of a replica that is out of reach still hold.
const WATCH_AFTER_LOSS: Duration = Duration::from_secs(30);
/// How often the filters are cleared of the prefixes that are no longer watched.
const BETWEEN_FILTERS: Duration = Duration::from_secs(2);
/// For this many seconds after a row moves, its former shard gets its traffic too, and so sees whole a burst that
/// straddles the move.
const OVERLAP_SECONDS: i64 = 2;
/// Times of sending are rounded to this many slices, so that they seldom part a run.
const DELAY_STEP: i64 = 8;

/// A record is slow if it was sent more slices than this after its flow ended.
const SLOW_LAG: i16 = 24;

/// Whether over a fiftieth of the records have been slow in each of the last three seconds.
#[derive(Default)]
struct Slowness {
    /// This second's records: all, and the slow ones.
    counts: [u32; 2],
    second: u64,
    seconds_in_a_row: u8,
}

impl Slowness {
    #[inline]
    fn count(&mut self, is_slow: bool) {
        self.counts = [self.counts[0].wrapping_add(1), self.counts[1].wrapping_add(is_slow.into())];
    }

    fn poll(&mut self, running: Duration) -> bool {
        if std::mem::replace(&mut self.second, running.as_secs()) != running.as_secs() {
            let [all, slow] = std::mem::take(&mut self.counts);
            self.seconds_in_a_row = if slow > all / 50 { self.seconds_in_a_row.saturating_add(1) } else { 0 };
        }
        self.seconds_in_a_row >= 3
    }
}

/// What the records of a datagram have in common.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Origin {
    source: Source,
    rate: u32,
    /// The slice in which they arrived.
    arrived: i64,
    delay: u16,
}

/// The origins of the records that are kept, by numbers that wrap around.
#[derive(Default)]
struct Origins {
    all: VecDeque<Origin>,
    first: u32,
}

impl Origins {
    fn get(&self, number: u32) -> &Origin {
        &self.all[number.wrapping_sub(self.first) as usize]
    }

    fn next(&self) -> u32 {
        self.first.wrapping_add(self.all.len() as u32)
    }
}

/// Call [`Self::begin`] for each datagram, [`Self::add`] for each of its samples, and [`Self::poll_alarms`] at each tick.
pub struct Forwarder {
    plans: Plans,
    watched: Watched,
    v4: Family<Ipv4Addr>,
    v6: Family<Ipv6Addr>,
    out: Outgoing,
    origins: Origins,
    /// Its rate is zero until it is in `origins`.
    origin: Origin,
    /// How long it had been running at each recent tick, and the number of the first origin after that.
    ticks: VecDeque<(Duration, u32)>,
    running: Duration,
    ticked_at: Instant,
    /// The watches that have yet to be answered.
    asked: BTreeMap<NodeName, u32>,
    lost: BTreeMap<NodeName, Instant>,
    /// Each shard's last sequence number, and when that went.
    streams: Vec<(u32, Instant)>,
    filtered_at: Instant,
    slowness: Slowness,
    seed: u64,
}

impl Forwarder {
    /// `seed` must differ from one start to the next.
    pub fn new(plans: Plans, seed: u64, now: Time) -> Self {
        let plan = plans.at(now.epoch());
        Self {
            out: Outgoing::new(Routes::new(plan.clone(), plan), seed),
            plans,
            watched: Watched::default(),
            v4: Family::new(seed),
            v6: Family::new(seed),
            origins: Origins::default(),
            origin: Origin::default(),
            ticks: VecDeque::new(),
            running: Duration::ZERO,
            ticked_at: Instant(i64::MIN),
            asked: BTreeMap::new(),
            lost: BTreeMap::new(),
            streams: Vec::new(),
            filtered_at: Instant(i64::MIN),
            slowness: Slowness::default(),
            seed,
        }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.plans = plans;
    }

    pub fn handle_watch(&mut self, replica: &NodeName, watch: &Watch) {
        self.watched.handle(replica, watch);
        self.asked.insert(replica.clone(), watch.number);
        self.lost.remove(replica);
    }

    /// The connection to a replica has ended.
    pub fn handle_lost(&mut self, replica: &NodeName, now: Instant) {
        self.watched.handle_lost(replica);
        self.lost.insert(replica.clone(), now);
    }

    /// Says where the samples that follow come from, and when their datagram was sent and arrived.
    #[inline]
    pub fn begin(&mut self, source: Source, sent: Time, arrived: Time) {
        let arrived = slice_of(arrived);
        let delay = ((arrived - slice_of(sent)) / DELAY_STEP * DELAY_STEP).clamp(0, u16::MAX.into()) as u16;
        let origin = Origin { source, rate: self.origin.rate, arrived, delay };
        if origin != self.origin {
            self.origin = Origin { rate: 0, ..origin };
        }
    }

    #[inline(always)]
    pub fn add(&mut self, sample: &Sample) {
        if sample.treatment == Treatment::Trusted || sample.rate == 0 {
            return;
        }
        if sample.rate != self.origin.rate {
            self.origin.rate = sample.rate;
            self.origins.all.push_back(self.origin);
        }
        // A flow's end is not part of it, or flows that follow each other would share a slice.
        let first = slice_of(sample.start.min(sample.end));
        let last = slice_of(sample.end.plus_ms(-1)).max(first);
        let Ok(lag) = (self.origin.arrived - last).try_into() else { return };
        let mut amounts = [sample.packets as f32, sample.bytes as f32];
        let length = (last - first).try_into().unwrap_or_else(|_| {
            amounts = amounts.map(|amount| amount * f32::from(u16::MAX) / (last - first) as f32);
            u16::MAX
        });
        self.slowness.count(lag > SLOW_LAG && self.origin.delay == 0);
        let tag = Tag::new(sample.class, sample.treatment == Treatment::Doubted, sample.protocol_unknown);
        let (origin, rate) = (self.origins.next().wrapping_sub(1), sample.rate as f32);
        let is_full = match sample.dst {
            IpAddr::V4(host) => self.v4.stage(Record { host, origin, amounts, lag, length, tag }, rate),
            IpAddr::V6(host) => self.v6.stage(Record { host, origin, amounts, lag, length, tag }, rate),
        };
        if is_full {
            self.sift();
        }
    }

    #[inline(never)]
    fn sift(&mut self) {
        self.v4.sift(&self.origins, &mut self.out);
        self.v6.sift(&self.origins, &mut self.out);
    }

    /// Ends a tick. Every datagram that arrived before `read_at` has been added.
    pub fn poll_alarms(&mut self, now: Instant, read_at: Time, mut send: impl FnMut(ShardId, Alarm)) {
        self.sift();
        let new = std::mem::take(&mut self.watched.new);
        self.v4.backfill(&new, &self.origins, &mut self.out);
        self.v6.backfill(&new, &self.origins, &mut self.out);
        for target in std::mem::take(&mut self.watched.retotalled) {
            let shard = self.out.routes.get(target.addr()).map(|route| route.shard);
            let replicas = shard.into_iter().flat_map(|shard| self.out.routes.plan.replicas(shard));
            let classes = self.watched.totalled(target, replicas.map(|replica| &replica.name));
            self.v4.totals.set(target, classes);
            self.v6.totals.set(target, classes);
        }
        self.v4.write_sums(read_at, &mut self.out);
        self.v6.write_sums(read_at, &mut self.out);

        let has_slow_exporters = self.slowness.poll(self.running);
        let (plan, alarms) = (self.out.routes.plan.clone(), self.out.take_alarms());
        self.streams.resize(self.streams.len().max(alarms.len()), (self.seed as u32, Instant(i64::MIN)));
        for ((shard, mut alarm), (sequence, sent_at)) in (0..).zip(alarms).zip(&mut self.streams) {
            if !self.asked.is_empty() {
                let replicas = self.plans.newest().replicas(shard);
                alarm.answered =
                    replicas.filter_map(|replica| self.asked.remove_entry(&replica.name)).collect();
            }
            let is_empty = alarm.sign_count() == 0
                && alarm.runs.is_empty()
                && alarm.totals.is_empty()
                && alarm.answered.is_empty();
            if !is_empty || (now - *sent_at >= HEARTBEAT && shard < plan.shards) {
                (*sequence, *sent_at) = (sequence.wrapping_add(1), now);
                send(shard, Alarm { sequence: *sequence, read_at, has_slow_exporters, ..alarm });
            }
        }

        let next = self.plans.at(read_at.epoch());
        if next.version != plan.version {
            self.out.routes = Routes::new(next.clone(), &plan);
            self.watched.review_totals();
        }
        self.out.overlaps = read_at.epoch() < next.from.saturating_add(OVERLAP_SECONDS);
        self.tidy(now);
    }

    fn tidy(&mut self, now: Instant) {
        self.origin.rate = 0;
        // A pause does not count, since the watches that were asked for during it have yet to be read.
        self.running += (now - std::mem::replace(&mut self.ticked_at, now)).min(HEARTBEAT);
        self.ticks.push_back((self.running, self.origins.next()));
        while let Some((_, origin)) = self.ticks.pop_front_if(|(at, _)| self.running - *at >= KEPT) {
            self.v4.recent.forget_before(origin);
            self.v6.recent.forget_before(origin);
            self.origins.all.drain(..origin.wrapping_sub(self.origins.first) as usize);
            self.origins.first = origin;
        }
        for (replica, _) in self.lost.extract_if(.., |_, at| now - *at >= WATCH_AFTER_LOSS) {
            self.watched.handle(&replica, &Watch { replaces: true, ..Watch::default() });
            self.watched.handle_lost(&replica);
        }
        if now - self.filtered_at >= BETWEEN_FILTERS && std::mem::take(&mut self.watched.has_shrunk) {
            self.filtered_at = now;
            self.v4.refilter(&self.watched);
            self.v6.refilter(&self.watched);
        }
    }
}
