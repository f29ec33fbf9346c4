//! Draws specimens of the records, and keeps those of the last ten seconds.
//!
//! A record is drawn with the chance that it has of giving a sign. So every target gets about 128 for a second at its limit,
//! whichever collectors carry it, and most records cost nothing here.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use floodwall_model::{Portion, Shape};
use floodwall_wire::alarm::{Specimen, Tag};
use floodwall_wire::dual::Source;
use foldhash::fast::FixedState;
use ipnet::IpNet;

use super::address::{Address, spread};
use super::outgoing::Outgoing;
use super::record::Record;
use super::routes::Route;
use super::signs::Traffic;
use crate::{SECOND, likely_place};

/// For how many slices specimens are kept.
pub(super) const KEPT: i64 = 10 * SECOND as i64;
/// Traffic that a settled rule hits is drawn this much more rarely, and is sent only if somebody asks for its past.
pub(super) const HIT_ONE_IN: f32 = 8.0;
/// About so many are kept, which is 12 MiB of IPv4. Beyond that, all are drawn more rarely.
const MOST_KEPT: usize = 240_000;
/// After so many of one host and tag in a tick, the next of like size are drawn ever more rarely.
const PER_TICK: f32 = 16.0;
const COUNTS: usize = 1 << 10;
/// They are kept in groups by a hash of their subnet, so that a description reads only its own.
const GROUP_BITS: u8 = 8;
/// Each group ends on a page of its own, which is slow to reach. So they join their groups once this many have come, or
/// once all groups have been swept.
const JOINING: usize = 4096;
/// So many groups are swept at each tick.
const SWEPT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Draw {
    /// From 0 to 1.
    pub(super) random: f32,
    /// By this much the record's chance is lowered.
    pub(super) one_in: f32,
    /// It goes with this tick to whoever watches it.
    pub(super) is_sent: bool,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub(super) struct Kept<A> {
    pub(super) portion: Portion,
    pub(super) host: A,
    source: Source,
    /// The low bits of its slice of arrival.
    arrived: i16,
    lag: i16,
    length: u16,
    tag: Tag,
}

impl<A: Address> Kept<A> {
    fn age(&self, present: i64) -> i16 {
        (present as i16).wrapping_sub(self.arrived)
    }

    /// As it is sent in the slice `present`.
    pub(super) fn specimen(&self, present: i64) -> Specimen {
        let Self { portion, host, source, lag, length, tag, .. } = *self;
        Specimen { portion, host: host.into(), source, tag, age: self.age(present), lag, length }
    }
}

/// Keeps a flow of things to a rate, by the share of them that it lets through.
pub(super) struct Pace {
    offered: usize,
    /// The slice from which those are counted.
    since: i64,
    pub(super) share: f32,
}

impl Default for Pace {
    fn default() -> Self {
        Self { offered: 0, since: 0, share: 1.0 }
    }
}

impl Pace {
    /// Counts one more, and says whether it gets through. `random` is from 0 to 1.
    #[inline]
    pub(super) fn admits(&mut self, random: f32) -> bool {
        self.offered += 1;
        random < self.share
    }

    /// Sets the share by the last half second, or sooner if that has had more than its due.
    pub(super) fn review(&mut self, present: i64, per_second: f32) {
        let slices = present.abs_diff(self.since).max(SECOND as u64 / 4) as f32;
        let due = per_second * slices / SECOND as f32;
        if slices >= SECOND as f32 / 2.0 || self.offered as f32 * self.share > 2.0 * due {
            *self = Self { offered: 0, since: present, share: (due / self.offered as f32).min(1.0) };
        }
    }
}

pub(super) struct Specimens<A> {
    /// Each in the order of its coming.
    groups: Box<[VecDeque<Kept<A>>]>,
    /// The newest, and the group that each has yet to join.
    newest: Vec<Kept<A>>,
    newest_groups: Vec<u8>,
    next_swept: usize,
    pace: Pace,
    /// The signs that this tick's drawn records are worth, by a hash of their host and tag.
    counts: Box<[f32; COUNTS]>,
    /// This tick's that may be watched, each with its route.
    pub(super) fresh: Vec<(Kept<A>, Route)>,
}

impl<A: Address> Specimens<A> {
    pub(super) fn new() -> Self {
        let groups = (0..1 << GROUP_BITS).map(|_| VecDeque::new()).collect();
        Self {
            groups,
            newest: Vec::new(),
            newest_groups: Vec::new(),
            next_swept: 0,
            pace: Pace::default(),
            counts: Box::new([0.0; _]),
            fresh: Vec::new(),
        }
    }

    #[inline]
    pub(super) fn offer(
        &mut self,
        (record, traffic, shape): (&Record<A>, Traffic, Shape),
        route: Route,
        draw: Draw,
        out: &Outgoing,
    ) {
        let Record { host, tag, .. } = *record;
        let [of_host, of_subnet, of_row] = route.chances.by_level(traffic.amounts);
        let signs = of_host.max(of_subnet).max(of_row);
        let (chance, size) = (signs.min(1.0) / draw.one_in, signs.max(1.0));
        if draw.random >= chance {
            return;
        }
        // The tick is in the hash, so that no host shares a count with a large flood for long.
        let origin = out.origin(record.origin.into());
        let count = &mut self.counts
            [FixedState::with_seed(self.next_swept as u64).hash_one((host, tag)) as usize % COUNTS];
        *count += size;
        let chance = chance * (PER_TICK * size / *count).min(1.0);
        if draw.random >= chance {
            return;
        }
        let (later, length) = likely_place(record.length, origin.slack);
        let samples = record.amounts[0].clamp(1, u8::MAX.into()) as u8;
        let kept = Kept {
            portion: Portion { shape, class: tag.class(), samples, amounts: traffic.amounts }
                .drawn(chance.recip()),
            host,
            source: origin.source,
            arrived: origin.arrived as i16,
            lag: record.lag.saturating_sub(later as i16),
            length,
            tag,
        };
        self.fresh.extend(draw.is_sent.then_some((kept, route)));
        if self.pace.admits(draw.random / chance) {
            self.newest_groups.push(spread(host.prefix(A::LENGTHS[1]), GROUP_BITS.into()) as u8);
            self.newest.push(Kept { portion: kept.portion.drawn(self.pace.share.recip()), ..kept });
            if self.newest.len() >= JOINING {
                self.join_groups();
            }
        }
    }

    #[cold]
    fn join_groups(&mut self) {
        for (group, kept) in self.newest_groups.drain(..).zip(self.newest.drain(..)) {
            let group = &mut self.groups[usize::from(group)];
            if group.len() == group.capacity() {
                group.reserve_exact(group.len() / 4 + 8);
            }
            group.push_back(kept);
        }
    }

    /// Forgets some of those that are too old.
    pub(super) fn end_tick(&mut self, present: i64, has_jumped: bool) {
        self.fresh.clear();
        self.counts.fill(0.0);
        self.pace.review(present, (MOST_KEPT as i64 * i64::from(SECOND) / KEPT) as f32);
        if has_jumped || self.next_swept.is_multiple_of(1 << GROUP_BITS) {
            self.join_groups();
        }
        if has_jumped {
            self.groups.fill(VecDeque::new());
        }
        self.next_swept = self.next_swept.wrapping_add(SWEPT);
        for group in &mut self.groups[self.next_swept % (1 << GROUP_BITS)..][..SWEPT] {
            while group.pop_front_if(|oldest| i64::from(oldest.age(present)) > KEPT).is_some() {}
            if group.len() < group.capacity() / 2 {
                group.shrink_to(group.len() * 5 / 4);
            }
        }
    }

    /// Visits those inside a prefix that arrived in the last `reach` slices. Returns how many it has read.
    pub(super) fn inside(
        &self,
        target: IpNet,
        (present, reach): (i64, u16),
        mut each: impl FnMut(&Kept<A>),
    ) -> usize {
        let Some(first) = A::first_of(target) else { return 0 };
        let mut is_read = [true; 1 << GROUP_BITS];
        if let Some(subnets) = A::prefixes(target, A::LENGTHS[1], GROUP_BITS) {
            is_read.fill(false);
            subnets.for_each(|subnet| is_read[spread(subnet, GROUP_BITS.into())] = true);
        }
        let (hosts, mut read) = (first..=A::first_of(target.broadcast().into()).unwrap_or(first), 0);
        let is_wanted = |kept: &&Kept<A>| hosts.contains(&{ kept.host }) && kept.age(present) < reach as i16;
        for ((number, group), _) in
            (0..=u8::MAX).zip(&self.groups).zip(is_read).filter(|(_, is_read)| *is_read)
        {
            let newest = memchr::memchr_iter(number, &self.newest_groups).map(|place| &self.newest[place]);
            group.iter().chain(newest).filter(is_wanted).for_each(&mut each);
            read += group.len();
        }
        read
    }
}
