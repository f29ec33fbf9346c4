//! Keeps a few specimens of each [period](PERIOD_MS) of the last ten minutes, and which targets had rules then.
//!
//! It judges nothing. Only a replica sees all of a target's traffic, and so can tell which periods were calm.

use std::collections::BTreeSet;
use std::net::IpAddr;

use floodwall_fingerprint::thin;
use floodwall_model::{Portion, Time};
use floodwall_wire::alarm::{self as wire, PERIOD_MS, PERIODS, Period, Periods, Sampled, Tag};
use floodwall_wire::dual::Source;
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// The periods share so many specimens, which take 4.9 MiB.
const MOST_KEPT: usize = 80_000;
/// However few periods there are, each has no more than its share among so many.
const FEWEST_SHARES: usize = 16;
/// A period is known if the collector read its socket for this long in it.
const LEAST_HEARD_MS: i64 = PERIOD_MS * 4 / 5;
/// A longer time between two ticks was a pause.
const LONGEST_TICK_MS: i64 = 500;
/// No more than about so many specimens are read for one target.
const MOST_READ: usize = 2000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    portion: Portion,
    source: Source,
    /// How many ordinary specimens it is as heavy as. It is that much likelier to be kept.
    size: f32,
    host: IpAddr,
    /// It says whether any rule hit it.
    tag: Tag,
    /// How many periods ago it arrived.
    age: u8,
}

impl Entry {
    /// Keeps a share of some entries, at even steps. `carried` is what those before this one have left over.
    fn survives(&mut self, share: f32, carried: &mut f32) -> bool {
        let chance = (share * self.size).min(1.0);
        (self.size, self.portion) = ((share * self.size).max(1.0), self.portion.drawn(chance.recip()));
        *carried += chance;
        let survives = *carried >= 1.0;
        *carried -= f32::from(survives);
        survives
    }
}

/// A period that has ended, as it is saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedPeriod {
    /// How many periods had passed since 1970 at its start.
    pub number: i64,
    ruled: Vec<IpNet>,
    entries: Vec<Entry>,
}

/// The period that has yet to end.
struct Open {
    number: i64,
    entries: Vec<Entry>,
    /// The part of the ordinary specimens that it takes.
    share: f32,
    heard_ms: i64,
}

impl Open {
    fn new(number: i64) -> Self {
        Self { number, entries: Vec::new(), share: 1.0, heard_ms: 0 }
    }
}

pub(super) struct Profile {
    open: Open,
    /// Those of the periods that have ended, in the order of their hosts.
    entries: Vec<Entry>,
    known: Periods,
    /// When each target had a rule, and the lengths of those targets.
    ruled: HashMap<IpNet, Periods>,
    ruled_lengths: BTreeSet<u8>,
    standing: HashSet<IpNet>,
    /// `None` until the first specimen. Before that, the collector may be waiting for its routers' templates.
    ticked_at: Option<Time>,
    unsaved: Option<SavedPeriod>,
}

fn number_of(time: Time) -> i64 {
    time.0.div_euclid(PERIOD_MS)
}

impl Profile {
    pub(super) fn new(now: Time) -> Self {
        let (entries, known, ruled, ruled_lengths, standing, ticked_at, unsaved) = Default::default();
        let open = Open::new(number_of(now));
        Self { open, entries, known, ruled, ruled_lengths, standing, ticked_at, unsaved }
    }

    /// Takes back what an earlier run has saved.
    pub(super) fn restore(&mut self, periods: Vec<SavedPeriod>, random: &mut fastrand::Rng) {
        for period in periods {
            self.insert(&period);
        }
        self.trim(random);
    }

    pub(super) fn poll_saved(&mut self) -> Option<SavedPeriod> {
        self.unsaved.take()
    }

    /// Says whether a target has a rule from now on.
    pub(super) fn set_ruled(&mut self, target: IpNet, is_ruled: bool) {
        if !is_ruled {
            self.standing.remove(&target);
        } else if self.standing.insert(target) {
            self.mark(target, 0);
        }
    }

    fn mark_standing(&mut self) {
        for target in &self.standing {
            *self.ruled.entry(*target).or_default() |= 1;
        }
    }

    fn mark(&mut self, target: IpNet, age: u8) {
        *self.ruled.entry(target).or_default() |= 1 << age;
        self.ruled_lengths.insert(target.prefix_len());
    }

    /// The periods in which a prefix, or any around it, had a rule.
    fn ruled_around(&self, prefix: IpNet) -> Periods {
        let around = self.ruled_lengths.range(..=prefix.prefix_len());
        let each =
            around.filter_map(|length| self.ruled.get(&IpNet::new_assert(prefix.addr(), *length).trunc()));
        each.fold(0, |all, it| all | it)
    }

    fn most_in_period(&self) -> usize {
        MOST_KEPT / (self.known.count_ones() as usize).max(FEWEST_SHARES)
    }

    /// Whether to [add](Self::add) a specimen that is as heavy as so many ordinary ones. `random` is from 0 to 1.
    #[inline]
    pub(super) fn wants(&self, size: f32, random: f32) -> bool {
        random < self.open.share * size
    }

    #[inline(never)]
    pub(super) fn add(&mut self, Sampled { portion, host, source, tag }: Sampled, size: f32) {
        let mut entry = Entry { portion, source, size, host, tag, age: 0 };
        entry.survives(self.open.share, &mut 1.0);
        self.open.entries.push(entry);
        while self.open.entries.len() >= 2 * self.most_in_period() {
            let mut carried = 0.5;
            self.open.entries.retain_mut(|it| it.survives(0.5, &mut carried));
            self.open.share /= 2.0;
        }
    }

    /// So many milliseconds of this tick have gone unread.
    pub(super) fn end_tick(&mut self, now: Time, unread_ms: u16, random: &mut fastrand::Rng) {
        if self.ticked_at.is_some() || !self.open.entries.is_empty() {
            let ms = now.ms_since(self.ticked_at.replace(now).unwrap_or(now)) - i64::from(unread_ms);
            self.open.heard_ms += ms.clamp(0, LONGEST_TICK_MS);
        }
        match number_of(now) - self.open.number {
            -1 | 0 => {}
            passed => self.advance(passed, random),
        }
    }

    /// After a step back in time, nothing's age is known.
    fn advance(&mut self, passed: i64, random: &mut fastrand::Rng) {
        let next = Open::new(self.open.number + passed);
        let Open { number, mut entries, heard_ms, .. } = std::mem::replace(&mut self.open, next);
        let ruled = self.ruled.iter().filter(|(_, periods)| *periods & 1 == 1).map(|(target, _)| *target);
        let ruled = ruled.sorted_unstable().collect();
        let passed = u8::try_from(passed).map_or(PERIODS, |it| it.min(PERIODS));
        let age = |periods: &mut Periods| {
            *periods = (*periods << passed) & ((1 << PERIODS) - 1);
            *periods != 0
        };
        age(&mut self.known);
        self.ruled.retain(|_, periods| age(periods));
        self.entries.retain_mut(|it| {
            it.age += passed;
            it.age < PERIODS
        });
        self.mark_standing();
        if heard_ms >= LEAST_HEARD_MS {
            entries
                .iter_mut()
                .for_each(|it| it.portion = it.portion.times(PERIOD_MS as f32 / heard_ms as f32));
            let period = SavedPeriod { number, ruled, entries };
            self.insert(&period);
            self.unsaved = Some(period);
        }
        self.trim(random);
    }

    fn insert(&mut self, SavedPeriod { number, ruled, entries }: &SavedPeriod) {
        let age = u8::try_from(self.open.number.saturating_sub(*number));
        let Some(age) = age.ok().filter(|age| (1..PERIODS).contains(age)) else { return };
        self.known |= 1 << age;
        ruled.iter().for_each(|target| self.mark(*target, age));
        self.entries.reserve_exact(entries.len());
        self.entries.extend(entries.iter().map(|it| Entry { age, ..*it }));
    }

    /// Puts the entries in order, and leaves each period its share. In that order every host keeps its own share closely.
    fn trim(&mut self, random: &mut fastrand::Rng) {
        self.entries.sort_by_key(|it| it.host);
        let mut counts = [0; PERIODS as usize];
        self.entries.iter().for_each(|it| counts[usize::from(it.age)] += 1);
        let most = self.most_in_period() as f32;
        let mut draws = counts.map(|count| ((most / count as f32).min(1.0), random.f32()));
        self.entries.retain_mut(|it| {
            let (share, carried) = &mut draws[usize::from(it.age)];
            *share == 1.0 || it.survives(*share, carried)
        });
        if self.entries.capacity() > MOST_KEPT * 9 / 8 {
            self.entries.shrink_to(MOST_KEPT);
        }
    }

    /// How many of the last so many periods that have ended are known, and their specimens.
    pub(super) fn latest(&self, periods: i64) -> (i64, impl Iterator<Item = Sampled>) {
        let known =
            (1..=periods.min(i64::from(PERIODS) - 1)).filter(|age| self.known >> age & 1 == 1).count();
        let entries = self.entries.iter().filter(move |it| i64::from(it.age) <= periods);
        (
            known as i64,
            entries.map(|&Entry { portion, host, source, tag, .. }| Sampled { portion, host, source, tag }),
        )
    }

    /// About `most` specimens of a target's hosts that `is_own` picks, less those which narrower rules hit.
    pub(super) fn describe(
        &self,
        target: IpNet,
        most: usize,
        is_own: impl Fn(IpAddr) -> bool,
        random: &mut fastrand::Rng,
    ) -> wire::Profile {
        let from = &self.entries[self.entries.partition_point(|it| it.host < target.network())..];
        let inside = &from[..from.partition_point(|it| it.host <= target.broadcast())];
        let (share, ruled) = ((MOST_READ as f32 / inside.len() as f32).min(1.0), self.ruled_around(target));
        let read =
            inside.iter().copied().filter_map(|mut it| it.survives(share, &mut random.f32()).then_some(it));
        let was_ruled =
            |it: &Entry| it.tag.is_hit() && (self.ruled_around(it.host.into()) & !ruled) >> it.age & 1 == 1;
        let mut own = read.filter(|it| is_own(it.host) && !was_ruled(it)).collect_vec();
        own.sort_by_key(|it| it.age);
        let most = (most / (self.known.count_ones() as usize).max(1)).max(1);
        let periods = own.chunk_by(|one, other| one.age == other.age).map(|entries| {
            let sampled =
                |&Entry { portion, host, source, tag, .. }: &Entry| Sampled { portion, host, source, tag };
            let mut specimens = entries.iter().map(sampled).collect_vec();
            thin(&mut specimens, most, |it| &mut it.portion);
            Period { age: entries[0].age, samples: entries.len() as u32, specimens }
        });
        wire::Profile { present: self.open.number, known: self.known, ruled, periods: periods.collect() }
    }
}
