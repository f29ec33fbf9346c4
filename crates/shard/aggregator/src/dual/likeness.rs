//! Whether two feeds have the same records.
//!
//! An address alone does not say: a load balancer or a NAT sends different records from one address to each
//! collector. So each parcel carries the least hashes of its records. The collectors cut their parcels at
//! different moments, so a hash is tried only if it is low enough that the other would have listed it.
//!
//! Two halves of a flood share records by chance, since the same reflectors show in both. So only a parcel whose rare
//! records are nearly all found is a sure match, and any other match merely keeps the question open for `order`.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::{Instant, Time};
use floodwall_wire::dual::{MOST_PRINTS, PRINTS, Parcel, Stretch, UNTIMED};
use smallvec::SmallVec;

use super::GUARD_MS;
use super::cadence::Cadence;

/// Once the other collector has read this far past a parcel, it is tried even if nothing later has come.
const RIPE_MS: i64 = 500;
/// Collectors send a source's parcels no more often than this.
const BETWEEN_PARCELS_MS: u64 = 90;
/// So many parcels are kept, for so long, beyond those of the lag between two feeds.
const KEPT: (usize, Duration) = (1_024, Duration::from_secs(5));
/// Once a comparison has this many votes, it adds one only now and then.
const SETTLED: (u32, Duration) = (16, Duration::from_millis(200));
/// Misses in both directions that prove a difference.
const FEW: u32 = 3;
/// Votes are halved here, so that a change of set-up is followed.
const MOST_VOTES: u32 = 32;
/// Sure matches in a row that show copies, and that reopen a difference. One with times is worth either.
const SURE: (i32, i32) = (2, 6);
/// The counts of single records are halved here. So many more must be found than chance explains.
const MOST_TRIED: u32 = 128;
const BEYOND_CHANCE: u32 = 10;

/// How a parcel fared among another feed's, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Missed,
    /// All that was tried is there, but it comes again and again.
    Moot,
    Found,
    Sure {
        has_times: bool,
    },
}

/// How one feed's single records have lately fared among another's.
#[derive(Clone, Copy, Default)]
struct Overlap {
    tried: u32,
    /// Those that were found, with times and with none.
    found: [u32; 2],
    /// Those with no times that their own feed has had twice. Chance puts about as many in the other.
    repeated: u32,
}

impl Overlap {
    fn add(&mut self, new: Self) {
        let halve = u32::from(self.tried >= MOST_TRIED);
        let sum = |old: u32, new: u32| (old >> halve) + new;
        *self = Self {
            tried: sum(self.tried, new.tried),
            found: [0, 1].map(|kind| sum(self.found[kind], new.found[kind])),
            repeated: sum(self.repeated, new.repeated),
        };
    }

    /// Nothing measures how often records with times meet by chance, so over a third of those must.
    fn is_beyond_chance(self) -> bool {
        self.found[0] >= BEYOND_CHANCE + self.tried / 3 || self.found[1] >= BEYOND_CHANCE + 4 * self.repeated
    }
}

pub(super) struct Printed {
    pub(super) serial: u64,
    arrived: Instant,
    pub(super) sent: Stretch,
    /// When the unbroken run of sending that it is part of began.
    run_from: Time,
    pub(super) prints: Vec<u32>,
    /// It lists all of its prints up to this one.
    pub(super) listed_up_to: u32,
    /// Two bits for each print, so that looking for one that is not here seldom reads them.
    sieve: [u64; 8],
}

/// A print's word in a sieve, and its bits there. The lowest bit of a print is no hash, and the highest are mostly zero.
fn bits_of(print: u32) -> (usize, u64) {
    ((print >> 1) as usize % 8, 1 << ((print >> 4) % 64) | 1 << ((print >> 10) % 64))
}

impl Printed {
    pub(super) fn has(&self, print: u32) -> bool {
        let (word, bits) = bits_of(print);
        self.sieve[word] & bits == bits && self.prints.binary_search(&print).is_ok()
    }
}

/// The fingerprints of one feed's recent parcels.
#[derive(Default)]
pub(super) struct Prints {
    pub(super) cadence: Cadence,
    pub(super) recent: VecDeque<Printed>,
    /// How many parcels its longest lag can take.
    of_the_lag: usize,
    serial: u64,
    pub(super) through: Time,
    run: Option<Stretch>,
    /// The latest sending whose fingerprints may not be here: it was folded or missed, or they are forgotten.
    pub(super) unprinted_through: Option<Time>,
    /// The latest that has come, but was folded or is forgotten.
    pub(super) hidden_through: Option<Time>,
}

impl Prints {
    fn extend_run(&mut self, sent: Stretch) -> Time {
        let run =
            self.run.filter(|run| run.is_within(2 * GUARD_MS, sent)).map_or(sent, |run| run.cover(sent));
        self.run.insert(run).from
    }

    pub(super) fn add_folded(&mut self, sent: Stretch) {
        self.extend_run(sent);
        self.cadence.add_folded(sent);
        self.hide_through(Some(sent.to));
    }

    fn hide_through(&mut self, sent: Option<Time>) {
        self.hidden_through = self.hidden_through.max(sent);
        self.may_lack_through(sent);
    }

    pub(super) fn may_lack_through(&mut self, sent: Option<Time>) {
        self.unprinted_through = self.unprinted_through.max(sent);
    }

    pub(super) fn add(&mut self, parcel: &Parcel, now: Instant) {
        let run_from = self.extend_run(parcel.sent);
        self.serial += 1;
        self.through = self.through.max(parcel.sent.to);
        let (prints, mut sieve) = (parcel.prints[..parcel.prints.len().min(MOST_PRINTS)].to_vec(), [0; 8]);
        prints.iter().map(|print| bits_of(*print)).for_each(|(word, bits)| sieve[word] |= bits);
        let listed_up_to =
            prints.last().copied().filter(|_| prints.len().is_multiple_of(PRINTS)).unwrap_or(u32::MAX);
        self.recent.push_back(Printed {
            serial: self.serial,
            arrived: now,
            sent: parcel.sent,
            run_from,
            prints,
            listed_up_to,
            sieve,
        });
        if self.recent.len() > KEPT.0 + self.of_the_lag {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let oldest = self.recent.pop_front();
        self.hide_through(oldest.map(|oldest| oldest.sent.to));
    }

    pub(super) fn tidy(&mut self, lag_ms: i64, now: Instant) {
        self.of_the_lag = (lag_ms.unsigned_abs() / BETWEEN_PARCELS_MS) as usize;
        let kept = KEPT.1 + Duration::from_millis(lag_ms.unsigned_abs());
        while self.recent.front().is_some_and(|oldest| now - oldest.arrived >= kept) {
            self.forget_oldest();
        }
        self.through = self.recent.iter().map(|printed| printed.sent.to).max().unwrap_or_default();
    }

    /// How many of a parcel's prints can be tried among the newest parcels of its very time, if all of those are there. So it is
    /// for nearly every parcel of a copy, and nothing else need then be read.
    pub(super) fn have_in_place(&self, (sent, prints): (Stretch, &[u32])) -> Option<usize> {
        let earlier = self.recent.iter().rev().skip_while(|it| it.sent.from > sent.to);
        let near = SmallVec::<[_; 4]>::from_iter(earlier.take_while(|it| it.sent.to >= sent.from));
        let threshold = near.iter().map(|it| it.listed_up_to).min()?;
        let tried = &prints[..prints.partition_point(|print| *print <= threshold)];
        tried.iter().all(|print| near.iter().any(|it| it.has(*print))).then_some(tried.len())
    }

    /// The parcels within `ms` of some places, the nearest first.
    pub(super) fn around(&self, ms: i64, places: &[Stretch]) -> SmallVec<[&Printed; 48]> {
        let (mut around, mut nearest) = (SmallVec::new(), 0);
        let is_within = |ms, printed: &Printed| places.iter().any(|place| printed.sent.is_within(ms, *place));
        for printed in self.recent.iter().filter(|printed| is_within(ms, printed)) {
            around.push(printed);
            if is_within(0, printed) {
                let last = around.len() - 1;
                around.swap(nearest, last);
                nearest += 1;
            }
        }
        around
    }

    /// Whether a print of one of these parcels may stand for any number of packets, because another has it too. A load
    /// balancer would send some of those to each collector.
    fn repeats(&self, print: u32, of: &Printed) -> bool {
        print & UNTIMED != 0 && self.recent.iter().any(|other| other.serial != of.serial && other.has(print))
    }

    /// Whether most of a parcel of `theirs` is among these, `lag_ms` earlier. `None` if these cannot tell. While it
    /// is `early` in a comparison, a miss counts if the two merely began together.
    fn holds(
        &self,
        (theirs, other): (&Self, &Printed),
        lag_ms: i64,
        early: bool,
        overlap: &mut Overlap,
    ) -> Option<Outcome> {
        let (sent, run_from) = (other.sent.earlier_by(lag_ms), other.run_from.plus_ms(-lag_ms));
        let near = |ms| self.recent.iter().filter(move |printed| printed.sent.is_within(ms, sent));
        let threshold = near(GUARD_MS).map(|printed| printed.listed_up_to).min()?;
        let tried = other.prints.iter().filter(|print| **print <= threshold);
        // Wider, so that a copy is still recognised if the two collectors disagree about the router's clock.
        let around = self.around(10 * GUARD_MS, &[sent]);
        let is_here = |print: u32| around.iter().any(|printed| printed.has(print));
        let (mut count, mut found, mut repeated, mut has_times) = (0, 0, 0, false);
        for (print, is_here) in tried.map(|print| (*print, is_here(*print))) {
            let repeats = theirs.repeats(print, other);
            overlap.tried += 1;
            overlap.found[(print & UNTIMED) as usize] += u32::from(is_here);
            overlap.repeated += u32::from(repeats);
            if is_here && repeats {
                repeated += 1;
            } else {
                (count, found) = (count + 1, found + usize::from(is_here));
                has_times |= is_here && print & UNTIMED == 0;
            }
        }

        // Where one collector's share ends and the other's begins, a copy is missing on both sides too.
        let before = sent.from.plus_ms(-GUARD_MS);
        let surrounded = self.through.ms_since(sent.to) > GUARD_MS
            && self.recent.iter().any(|printed| printed.sent.from < before);
        let held = if surrounded { 2 * found >= count } else { found > 0 };
        let began_together = early
            && sent.from.ms_since(run_from) <= GUARD_MS
            && near(GUARD_MS).any(|printed| printed.run_from.ms_since(run_from).abs() <= GUARD_MS);
        let would_hold = (surrounded || began_together) && self.unprinted_through < Some(before);
        match (count, held) {
            (0, _) => (repeated > 0).then_some(Outcome::Moot),
            (_, false) => would_hold.then_some(Outcome::Missed),
            _ if 4 * found >= 3 * count && found >= repeated => Some(Outcome::Sure { has_times }),
            _ => Some(Outcome::Found),
        }
    }
}

/// How one collector's parcels have fared among another's.
#[derive(Clone, Copy, Default)]
pub(super) struct Votes {
    found: u32,
    missed: u32,
    /// Sure matches in a row, or below zero, other outcomes in a row.
    streak: i32,
    has_been_sure: bool,
    overlap: Overlap,
    tried_through: u64,
    voted_at: Instant,
}

impl Votes {
    /// Whether the two have more records in common than chance gives, so that their sum would count those twice.
    pub(super) fn overlap_with(self, other_way: Self) -> bool {
        self.overlap.is_beyond_chance() && other_way.overlap.is_beyond_chance()
    }

    pub(super) fn has_missed(self) -> bool {
        self.missed > 0
    }

    /// Whether they are settled, and nothing has been missed. One more match then changes nothing.
    pub(super) fn are_spotless(self) -> bool {
        self.missed == 0 && self.found >= SETTLED.0 && self.streak > 0
    }

    /// Passes over the parcels so far.
    pub(super) fn abstain(&mut self, ours: &Prints) {
        self.tried_through = ours.serial;
    }

    pub(super) fn has_found(self) -> bool {
        self.found > 0
    }

    /// Whether single records have lately failed to show that the two are copies.
    pub(super) fn is_unsure(self) -> bool {
        self.streak <= -(FEW as i32)
    }

    /// What the votes come to when something else has settled whether the two are `different`.
    pub(super) fn overruled(self, different: bool) -> Self {
        Self { found: 0, missed: if different { SETTLED.0 } else { 0 }, has_been_sure: false, ..self }
    }

    fn add(&mut self, outcome: Outcome, are_different: bool) {
        self.streak = match outcome {
            Outcome::Sure { has_times: true } => SURE.1,
            Outcome::Sure { has_times: false } => self.streak.clamp(0, SURE.1) + 1,
            _ => self.streak.clamp(-(FEW as i32), 0) - 1,
        };
        if outcome == Outcome::Missed {
            self.missed += 1;
        } else if outcome != Outcome::Moot && (!are_different || self.streak >= SURE.1) {
            self.found += 1;
            self.has_been_sure |= self.streak >= SURE.0;
        }
        if self.found + self.missed >= MOST_VOTES {
            (self.found, self.missed) = (self.found / 2, self.missed / 2);
        }
    }

    /// Whether the other collector has lately lacked many of ours.
    pub(super) fn is_often_missed(self) -> bool {
        8 * self.missed > self.found
    }

    /// Whether the other collector lacks most of ours, and is not known to have anything that we lack.
    pub(super) fn is_fuller(self, other_way: Self) -> bool {
        self.missed >= SETTLED.0 / 2 + 3 * self.found && other_way.missed <= other_way.found
    }

    /// Tries those of `ours` that `theirs` has had time to match. Their collector has read through `read_at`.
    ///
    /// If the headers show ours to be `lag_ms` behind, that is a delay or another clock. A miss must be one either way.
    pub(super) fn update(
        &mut self,
        ours: &Prints,
        (theirs, other_way): (&Prints, Self),
        (lag_ms, are_twins): (i64, bool),
        read_at: Time,
        now: Instant,
    ) {
        let untried = ours.recent.partition_point(|printed| printed.serial <= self.tried_through);
        for printed in ours.recent.range(untried..) {
            let due = printed.sent.to.plus_ms(-lag_ms.min(0));
            if theirs.through.ms_since(due) <= GUARD_MS
                && read_at.ms_since(due) < RIPE_MS + theirs.cadence.pause_ms()
            {
                break;
            }
            self.tried_through = printed.serial;
            if self.found + self.missed >= SETTLED.0 && now - self.voted_at < SETTLED.1 {
                continue;
            }
            if are_twins
                && self.are_spotless()
                && theirs.have_in_place((printed.sent, &printed.prints)).is_some_and(|tried| tried > 0)
            {
                self.voted_at = now;
                continue;
            }
            let holds = |lag_ms| {
                let mut overlap = Overlap::default();
                (theirs.holds((ours, printed), lag_ms, self.missed < FEW, &mut overlap), overlap)
            };
            let (at_once, near) = holds(0);
            let (lagged, far) = if lag_ms == 0 { (at_once, near) } else { holds(lag_ms) };
            let outcome = at_once.max(lagged).filter(|best| *best != Outcome::Missed || at_once == lagged);
            if let Some(outcome) = outcome {
                self.add(outcome, Likeness::of(*self, other_way) == Likeness::Different);
                self.overlap.add(if lagged > at_once { far } else { near });
                self.voted_at = now;
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Likeness {
    Copies,
    Different,
    /// Nothing has matched so far, but little has been tried.
    SeemDifferent,
    Unknown,
}

impl Likeness {
    /// A collector that loses much or began later lacks many of the other's records, but the other has most
    /// of its. So a match in one direction proves copies, while a difference should show in both.
    pub(super) fn of(one_way: Votes, other_way: Votes) -> Self {
        let both = [one_way, other_way];
        if both.iter().any(|votes| votes.has_been_sure && votes.found >= votes.missed.max(1)) {
            Self::Copies
        } else if one_way.overlap_with(other_way) {
            Self::Unknown
        } else if both.iter().all(|votes| votes.missed >= FEW + SETTLED.0 * votes.found) {
            Self::Different
        } else if both.iter().any(|votes| votes.found > 0) {
            Self::Unknown
        } else if both.iter().all(|votes| votes.missed > 0) {
            Self::SeemDifferent
        } else {
            Self::Unknown
        }
    }
}
