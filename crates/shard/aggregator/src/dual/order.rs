//! Whether two feeds have their records in another order.
//!
//! The same reflectors show in every part of a flood, so single records cannot tell its halves from copies. Runs of
//! records can, but a lost datagram breaks a run too. So runs that are missing count only as far as loss would have
//! spared them, or if each feed has just the sequence numbers that the other lacks.

use std::collections::VecDeque;

use floodwall_model::Time;
use floodwall_wire::dual::Run;

use super::GUARD_MS;

/// So many runs are kept, for so long beyond the lag between two feeds.
const KEPT: (usize, i64) = (1_024, 5_000);
/// So many runs in a row must be missing, over so long.
const MISSING: (usize, i64) = (10, 300);
/// The records in a run.
const LENGTH: i32 = 16;
/// Two feeds take turns if neither has more than the first share of the numbers, and both together have no more than the
/// second.
const TURNS: (f64, f64) = (0.9, 1.15);

/// One feed's recent runs, each with when it was sent.
#[derive(Default)]
pub(super) struct Runs(VecDeque<(Time, Run)>);

/// The newest runs of a feed, of which another has none.
struct Missing {
    count: usize,
    /// The first of their sequence numbers, how many those are, and which share of them arrived.
    first: u32,
    numbers: u32,
    share: f64,
}

impl Runs {
    pub(super) fn add(&mut self, sent: Time, run: Run) {
        self.0.drain(..usize::from(self.0.len() >= KEPT.0));
        self.0.push_back((sent, run));
    }

    pub(super) fn tidy(&mut self, lag_ms: i64) {
        let Some(&(newest, _)) = self.0.back() else { return };
        let is_old = |(sent, _): &(Time, Run)| newest.ms_since(*sent) > KEPT.1 + lag_ms;
        self.0.drain(
            ..self
                .0
                .iter()
                .take(self.0.len().saturating_sub(4 * MISSING.0))
                .take_while(|it| is_old(it))
                .count(),
        );
    }

    pub(super) fn reach_back_to(&self, time: Time) -> bool {
        self.0.front().is_some_and(|(sent, _)| *sent <= time)
    }

    /// Whether the other has any of those that were sent from some time on.
    pub(super) fn share_one_from(&self, other: &Self, from: Time) -> bool {
        let mut ours = self.0.iter().rev().take_while(|(sent, _)| *sent >= from);
        ours.any(|(_, own)| other.0.iter().rev().any(|(_, run)| run.hash == own.hash))
    }

    /// Of those that `other` would have, `lag_ms` earlier.
    fn missing_from(&self, other: &Self, lag_ms: i64) -> Option<Missing> {
        let theirs = other.0.front()?.0.plus_ms(lag_ms)..=other.0.back()?.0.plus_ms(lag_ms - GUARD_MS);
        let mut tried = self.0.iter().rev().filter(|(sent, _)| theirs.contains(sent));
        let (newest, mut count) = (tried.next()?, 0);
        let mut oldest = newest;
        // The run before the missing ones shows the loss that began them.
        for entry in [newest].into_iter().chain(tried) {
            oldest = entry;
            if other.0.iter().any(|(_, run)| run.hash == entry.1.hash) {
                break;
            }
            count += 1;
        }
        let numbers = newest.1.number.wrapping_sub(oldest.1.number);
        let lost = f64::from(newest.1.skipped.wrapping_sub(oldest.1.skipped)) / f64::from(numbers.max(1));
        let missing = Missing { count, first: oldest.1.number, numbers, share: (1.0 - lost).max(0.0) };
        (count >= MISSING.0 && newest.0.ms_since(oldest.0) >= MISSING.1).then_some(missing)
    }

    /// If the headers show these to be `lag_ms` behind, that is a delay or another clock. They must differ either way.
    pub(super) fn differ_from(&self, other: &Self, lag_ms: i64) -> bool {
        [0, lag_ms].into_iter().all(|lag_ms| {
            let both = self
                .missing_from(other, lag_ms)
                .and_then(|it| Some((it, other.missing_from(self, -lag_ms)?)));
            both.is_some_and(|(ours, theirs)| {
                ours.would_have_been_spared(&theirs) || ours.takes_turns_with(&theirs)
            })
        })
    }
}

impl Missing {
    fn would_have_been_spared(&self, other: &Self) -> bool {
        self.count.min(other.count) as f64 * (self.share * other.share).powi(LENGTH) >= MISSING.0 as f64
    }

    fn takes_turns_with(&self, other: &Self) -> bool {
        let reaches = |one: &Self, another: &Self| another.first.wrapping_sub(one.first) < one.numbers;
        (reaches(self, other) || reaches(other, self))
            && self.share.max(other.share) <= TURNS.0
            && self.share + other.share <= TURNS.1
    }
}
