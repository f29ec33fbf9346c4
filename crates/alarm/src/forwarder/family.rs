//! Parts one address family's records into those that are watched, which go as exact sums, and those that are kept.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::Time;
use floodwall_wire::alarm::{Sum, Tag};
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::address::Address;
use super::outgoing::Outgoing;
use super::recent::{Recent, Tick};
use super::record::Record;
use super::routes::Route;
use super::totals::{Owner, Totals};
use super::watched::{Filter, Watched};
use crate::{BACKFILL_MS, is_wide};

/// Records are sifted this many at a time, which lets the loops that do it run without branches.
const BATCH: usize = 256;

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

struct Sums<A>(IndexMap<(A, Key), [f64; 2], FixedState>);

impl<A: Address> Sums<A> {
    #[inline]
    fn add(&mut self, run: u32, record: &Record<A>) {
        let sum = self.0.entry((record.host, Key::new(run, record))).or_default();
        *sum = [sum[0] + f64::from(record.amounts[0]), sum[1] + f64::from(record.amounts[1])];
    }
}

pub(super) struct Family<A> {
    /// Each with its sampling rate.
    staged: Vec<(Record<A>, f32)>,
    filter: Filter<A>,
    recent: Recent<A>,
    sums: Sums<A>,
    pub(super) totals: Totals<A>,
    found: Vec<(Route, u32)>,
}

impl<A: Address> Family<A> {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            staged: Vec::with_capacity(BATCH),
            filter: Filter::of([].into_iter()),
            recent: Recent::new(),
            totals: Totals::new(seed),
            found: Vec::new(),
            sums: Sums(IndexMap::with_hasher(FixedState::with_seed(seed))),
        }
    }

    /// Returns whether it is time to sift.
    #[inline(always)]
    pub(super) fn stage(&mut self, record: Record<A>, rate: f32) -> bool {
        self.staged.push((record, rate));
        self.staged.len() >= BATCH
    }

    pub(super) fn sift(&mut self, out: &mut Outgoing) {
        let (mut watched, mut places, mut count) = ([0u8; BATCH], [0u8; BATCH], 0);
        for (place, (record, _)) in self.staged.iter().enumerate() {
            (watched[(place - count) % BATCH], places[count % BATCH]) = (place as u8, place as u8);
            count += usize::from(!self.filter.may_contain(record.host));
        }
        places[..count].iter().for_each(|place| self.recent.push(self.staged[usize::from(*place)].0));
        let unwatched = count;
        for place in &watched[..self.staged.len() - unwatched] {
            let record = &self.staged[usize::from(*place)].0;
            match self.totals.offer(
                record,
                self.filter.may_name(record.host),
                out.origin(record.origin.into()),
            ) {
                None => self.sums.add(record.origin.into(), record),
                Some(Owner::Host) => {}
                // One host of a blocked subnet may yet need a rule of its own.
                Some(Owner::Subnet) => (places[count % BATCH], count) = (*place, count + 1),
            }
        }

        let (mut drawn, mut draws) = ([(0u8, false, 0.0); BATCH], 0);
        for (nth, place) in places[..count].iter().enumerate() {
            let ((record, rate), draw) = (&self.staged[usize::from(*place)], out.random.f32());
            drawn[draws % BATCH] = (*place, nth < unwatched, draw);
            draws += usize::from(draw < out.routes.highest_chance.load(record.amounts) * rate);
        }
        let record = |place: u8| &self.staged[usize::from(place)].0;
        out.routes.all.find(&drawn[..draws], |(place, ..)| record(*place).host.into(), &mut self.found);
        for ((place, is_unwatched, draw), (route, _)) in drawn.into_iter().zip(&self.found) {
            out.add_signs(record(place), *route, if is_unwatched { usize::MAX } else { 1 }, draw);
        }
        self.staged.clear();
    }

    /// Starts to watch the new prefixes, and sums what has been kept of each one's traffic since its time.
    pub(super) fn end_tick(&mut self, tick: &Tick, watched: &Watched, out: &mut Outgoing) {
        self.recent.end_tick(tick, watched.kept());
        // By whether they are wide, and whether they reach further back than is usual.
        let mut kinds = BTreeMap::<_, (Vec<IpNet>, Time)>::new();
        for (prefix, since) in watched.new.iter().filter(|(prefix, _)| A::first_of(**prefix).is_some()) {
            self.filter.insert(*prefix);
            let usual_ms = BACKFILL_MS[usize::from(is_wide(*prefix))];
            let kind = (usual_ms, *since <= tick.read_at.plus_ms(-usual_ms));
            let (prefixes, earliest) = kinds.entry(kind).or_insert((Vec::new(), *since));
            prefixes.push(*prefix);
            *earliest = *since.min(earliest);
        }
        for ((usual_ms, _), (prefixes, since)) in kinds {
            let usual = Duration::from_millis(usual_ms as u64);
            let reaches = |then: &Tick| tick.running - then.running < usual || then.read_at >= since;
            let add = |record: &Record<A>, origin| self.sums.add(out.run(origin, true), record);
            self.recent.take(&prefixes, reaches, add);
        }
    }

    pub(super) fn refilter(&mut self, watched: &Watched) {
        self.filter = Filter::of(watched.all());
    }

    pub(super) fn write_sums(&mut self, read_at: Time, out: &mut Outgoing) {
        self.totals.poll(read_at, |total| out.add_total(total));
        let count = self.sums.0.len();
        for ((host, key), amounts) in self.sums.0.drain(..) {
            let (run, sum) = key.unpack(host, amounts);
            out.add_sum(run, sum, read_at);
        }
        if count < self.sums.0.capacity() / 16 {
            self.sums.0.shrink_to(4 * count);
        }
    }
}
