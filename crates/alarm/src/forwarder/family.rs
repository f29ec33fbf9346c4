//! Parts one address family's records into exact sums, for those that are watched, and signs.

use std::collections::BTreeSet;

use floodwall_model::{RowId, ShardId, Time};
use floodwall_wire::alarm::{Alarm, Run, Sign, Sum, Tag, Weight};
use foldhash::fast::FixedState;
use indexmap::{IndexMap, IndexSet};
use ipnet::IpNet;

use super::address::Address;
use super::recent::{Recent, Record};
use super::routes::{Route, Routes};
use super::totals::{Owner, Totals};
use super::watched::{Filter, Watched};
use super::{Origin, Origins};
use crate::{half_of, slice_of};

/// Records are sifted this many at a time, which lets the loops that do it run without branches.
const BATCH: usize = 256;

/// The alarms of one tick, as they are made.
pub(super) struct Outgoing {
    pub(super) routes: Routes,
    /// Rows that have moved go to their former shards too.
    pub(super) overlaps: bool,
    alarms: Vec<Alarm>,
    /// Each origin that has exact sums, and whether they are a backfill.
    runs: IndexSet<(Origin, bool), FixedState>,
    /// By shard and run, the place of that shard's part of the run in its alarm.
    places: Vec<Vec<Option<u32>>>,
    random: fastrand::Rng,
}

impl Outgoing {
    pub(super) fn new(routes: Routes, seed: u64) -> Self {
        let (alarms, runs, places) = Default::default();
        Self { routes, overlaps: false, alarms, runs, places, random: fastrand::Rng::with_seed(seed) }
    }

    /// One for each shard, in order.
    pub(super) fn take_alarms(&mut self) -> Vec<Alarm> {
        self.runs.clear();
        self.places.iter_mut().for_each(Vec::clear);
        alarm_for(&mut self.alarms, self.routes.plan.shards.saturating_sub(1));
        std::mem::take(&mut self.alarms)
    }
}

#[inline]
fn alarm_for(alarms: &mut Vec<Alarm>, shard: ShardId) -> &mut Alarm {
    if alarms.len() <= shard.into() {
        alarms.resize_with(usize::from(shard) + 1, Alarm::default);
    }
    &mut alarms[usize::from(shard)]
}

#[inline]
fn shards(route: &Route, overlaps: bool) -> impl Iterator<Item = ShardId> {
    std::iter::once(route.shard).chain(route.former_shard.filter(|_| overlaps))
}

/// All of a [`Sum`] but its host and its amounts, with the number of its run.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key(u64);

impl Key {
    #[inline]
    fn new<A>(run: u32, record: &Record<A>) -> Self {
        let times = u64::from(record.lag.cast_unsigned()) << 16 | u64::from(record.length);
        Self(u64::from(run) << 40 | u64::from(record.tag.0) << 32 | times)
    }

    fn unpack<A>(self, host: A, [packets, bytes]: [f64; 2]) -> (u32, Sum<A>) {
        let (tag, lag, length) = (Tag((self.0 >> 32) as u8), (self.0 >> 16) as i16, self.0 as u16);
        ((self.0 >> 40) as u32, Sum { host, tag, lag, length, packets: packets as u64, bytes: bytes as u64 })
    }
}

pub(super) struct Family<A> {
    /// Each with its sampling rate.
    staged: Vec<(Record<A>, f32)>,
    filter: Filter<A>,
    pub(super) recent: Recent<A>,
    sums: Sums<A>,
    pub(super) totals: Totals<A>,
    found: Vec<(RowId, u32)>,
}

struct Sums<A> {
    all: IndexMap<(A, Key), [f64; 2], FixedState>,
    /// The last origin, whether that was in a backfill, and its run.
    last_run: Option<(u32, bool, u32)>,
}

impl<A: Address> Sums<A> {
    #[inline]
    fn add(&mut self, record: &Record<A>, is_backfill: bool, origins: &Origins, out: &mut Outgoing) {
        let run = match self.last_run {
            Some((origin, was_backfill, run)) if (origin, was_backfill) == (record.origin, is_backfill) => {
                run
            }
            _ => out.runs.insert_full((*origins.get(record.origin), is_backfill)).0 as u32,
        };
        self.last_run = Some((record.origin, is_backfill, run));
        let sum = self.all.entry((record.host, Key::new(run, record))).or_default();
        *sum = [sum[0] + f64::from(record.amounts[0]), sum[1] + f64::from(record.amounts[1])];
    }
}

impl<A: Address> Family<A> {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            staged: Vec::with_capacity(BATCH),
            filter: Filter::of([].into_iter()),
            recent: Recent::new(),
            totals: Totals::new(seed),
            found: Vec::new(),
            sums: Sums { all: IndexMap::with_hasher(FixedState::with_seed(seed)), last_run: None },
        }
    }

    /// Returns whether it is time to sift.
    #[inline(always)]
    pub(super) fn stage(&mut self, record: Record<A>, rate: f32) -> bool {
        self.staged.push((record, rate));
        self.staged.len() >= BATCH
    }

    pub(super) fn sift(&mut self, origins: &Origins, out: &mut Outgoing) {
        let (mut watched, mut places, mut count) = ([0u8; BATCH], [0u8; BATCH], 0);
        for (place, (record, _)) in self.staged.iter().enumerate() {
            (watched[(place - count) % BATCH], places[count % BATCH]) = (place as u8, place as u8);
            count += usize::from(!self.filter.may_contain(record.host));
        }
        places[..count].iter().for_each(|place| self.recent.push(self.staged[usize::from(*place)].0));
        for place in &watched[..self.staged.len() - count] {
            let record = &self.staged[usize::from(*place)].0;
            match self.totals.offer(record, self.filter.may_name(record.host), origins.get(record.origin)) {
                None => self.sums.add(record, false, origins, out),
                Some(Owner::Host) => {}
                // One host of a blocked subnet may yet need a rule of its own.
                Some(Owner::Subnet) => (places[count % BATCH], count) = (*place, count + 1),
            }
        }

        let (mut drawn, mut draws) = ([(0u8, 0.0); BATCH], 0);
        for place in &places[..count] {
            let ((record, rate), draw) = (&self.staged[usize::from(*place)], out.random.f32());
            drawn[draws % BATCH] = (*place, draw);
            draws +=
                usize::from(draw < out.routes.highest_chance(record.amounts.map(|amount| amount * rate)));
        }
        let host = |(place, _): &(u8, f32)| self.staged[usize::from(*place)].0.host.into();
        for ((place, draw), route) in
            drawn.iter().zip(out.routes.get_all(&drawn[..draws], host, &mut self.found))
        {
            let ((record, rate), Some(route)) = (&self.staged[usize::from(*place)], route) else { continue };
            let amounts = record.amounts.map(|amount| amount * rate);
            let chance = route.chance.load(record.tag.class(), amounts).min(1.0);
            if *draw < chance && !record.tag.is_doubted() {
                let random = out.random.u32(..);
                let weights = amounts.map(|amount| Weight::new(amount / chance, random));
                for shard in shards(route, out.overlaps) {
                    let alarm = alarm_for(&mut out.alarms, shard);
                    let signs = match *origins.get(record.origin) {
                        Origin { delay: 0, .. } => &mut alarm.signs,
                        Origin { arrived, delay, .. } => {
                            alarm.old_signs.entry(half_of(arrived - i64::from(delay))).or_default()
                        }
                    };
                    A::signs(signs).push(Sign { host: record.host, tag: record.tag, weights });
                }
            }
        }
        self.staged.clear();
    }

    /// Starts to watch `new`, and sums what has been kept of its traffic.
    pub(super) fn backfill(&mut self, new: &BTreeSet<IpNet>, origins: &Origins, out: &mut Outgoing) {
        new.iter().for_each(|prefix| self.filter.insert(*prefix));
        self.recent.visit(new, |record| {
            if self.filter.may_contain(record.host) && record.amounts != [0.0; 2] {
                self.sums.add(record, true, origins, out);
                record.amounts = [0.0; 2];
            }
        });
    }

    pub(super) fn refilter(&mut self, watched: &Watched) {
        self.filter = Filter::of(watched.all());
    }

    pub(super) fn write_sums(&mut self, read_at: Time, out: &mut Outgoing) {
        self.totals.poll(read_at, |total| {
            for shard in
                out.routes.get(total.target.addr()).into_iter().flat_map(|route| shards(route, out.overlaps))
            {
                alarm_for(&mut out.alarms, shard).totals.push(total);
            }
        });
        self.sums.last_run = None;
        let count = self.sums.all.len();
        for ((host, key), amounts) in self.sums.all.drain(..) {
            let Some(route) = out.routes.get(host.into()) else { continue };
            let (run, sum) = key.unpack(host, amounts);
            let (Origin { source, rate, arrived, delay }, is_backfill) = out.runs[run as usize];
            let Ok(age) = (slice_of(read_at) - arrived).try_into() else { continue };
            for shard in shards(route, out.overlaps) {
                let runs = &mut alarm_for(&mut out.alarms, shard).runs;
                out.places.resize_with(out.places.len().max(usize::from(shard) + 1), Vec::new);
                let places = &mut out.places[usize::from(shard)];
                places.resize(out.runs.len(), None);
                let place = *places[run as usize].get_or_insert_with(|| {
                    runs.push(Run { source, rate, age, delay, is_backfill, sums: Default::default() });
                    runs.len() as u32 - 1
                }) as usize;
                A::sums(&mut runs[place].sums).push(sum);
            }
        }
        if count < self.sums.all.capacity() / 16 {
            self.sums.all.shrink_to(4 * count);
        }
    }
}
