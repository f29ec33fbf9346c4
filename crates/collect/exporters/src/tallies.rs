//! Counts the sequence numbers that a stream has received, so that those which went to another collector are no loss.
//!
//! A load balancer deals one sequence out to several collectors, and each sees holes. All see the same header clock, so each counts
//! its numbers in slices of that clock. The replicas add the parts up, and say how many numbers none of them has.

use std::collections::BTreeMap;

use floodwall_wire::tally::{Loss, Tally};

use crate::sequence::REORDERING;
use crate::span::{Ms, Span};

const SLICE_MS: u32 = 500;
/// A stream with no hole keeps only so many slices, in case it is about to have one.
const FEW: usize = 8;
/// Enough for every window that can still change. A clock that jumps about could make more.
const MOST: usize = 1_024;

struct Slice {
    tally: Tally,
    sent: Span,
    is_reported: bool,
    /// The least that a replica has given.
    loss: Option<Loss>,
    /// Its loss has been added to the exporter's health.
    is_counted: bool,
}

/// The numbers between the last datagram of one slice and the last of the next.
struct Step {
    sent: Span,
    /// Those that have not come here.
    skipped: u32,
}

impl Slice {
    fn step_from(&self, before: Option<&Self>) -> Step {
        let (number, time) =
            before.map_or((self.tally.first, self.sent.from), |it| (it.tally.end, it.sent.to));
        let skipped = self.tally.end.wrapping_sub(number).saturating_sub(self.tally.count);
        Step { sent: Span::between(time, self.sent.to), skipped }
    }
}

/// What a loss adds to that of the slice `before`, whose answer may have come before all parts had reported on it.
fn beyond(loss: Loss, before: u32) -> u32 {
    loss.new.max(loss.at_most.saturating_sub(before))
}

#[derive(Default)]
pub(crate) struct Tallies(BTreeMap<u32, Slice>);

impl Tallies {
    /// Takes a datagram that uses up `count` numbers from `first` on.
    pub(crate) fn add(&mut self, clock_ms: u32, (first, count): (u32, u32), sent: Span) {
        let (slice, end) = (clock_ms / SLICE_MS, first.wrapping_add(count));
        let own = match self.0.last_entry().filter(|last| *last.key() == slice) {
            Some(last) => last.into_mut(),
            None => self.0.entry(slice).or_insert(Slice {
                tally: Tally { slice, first, end, count: 0 },
                sent,
                is_reported: false,
                loss: None,
                is_counted: false,
            }),
        };
        own.tally = own.tally.and(Tally { slice, first, end, count });
        (own.sent, own.is_reported, own.loss) = (own.sent.cover(sent), false, None);
        if self.0.len() > MOST {
            self.0.pop_first();
        }
    }

    fn steps(&self) -> impl Iterator<Item = (&Slice, Step)> {
        let befores = [None].into_iter().chain(self.0.values().map(Some));
        self.0.values().zip(befores).map(|(slice, before)| (slice, slice.step_from(before)))
    }

    fn has_holes(&self) -> bool {
        self.steps().any(|(_, step)| step.skipped > 0)
    }

    /// Whether the replicas have found other parts of its sequence.
    fn is_shared(&self) -> bool {
        self.0.values().any(|slice| slice.loss.is_some())
    }

    /// Those that have changed, or else `all`. A stream with no hole has nothing to tell.
    pub(crate) fn take_news(&mut self, all: bool) -> Vec<Tally> {
        if !self.has_holes() {
            return Vec::new();
        }
        let is_news = |slice: &mut Slice| !std::mem::replace(&mut slice.is_reported, true) || all;
        self.0.values_mut().filter_map(|slice| is_news(slice).then_some(slice.tally)).collect()
    }

    /// Returns from when less is lacking than before, if it is.
    pub(crate) fn handle_loss(&mut self, loss @ Loss { of, .. }: Loss) -> Option<Ms> {
        let is_news =
            |it: &&mut Slice| it.tally == of && it.loss.is_none_or(|old| loss.at_most < old.at_most);
        self.0.get_mut(&of.slice).filter(is_news)?.loss = Some(loss);
        let before = self.0.range(..of.slice).next_back().map(|(_, it)| it);
        Some(self.0[&of.slice].step_from(before).sent.from)
    }

    /// The most numbers of those sent then that no part has received. `None` if it has no other parts.
    pub(crate) fn lost_in(&self, sent: Span) -> Option<u32> {
        if !self.is_shared() {
            return None;
        }
        let (mut lost, mut before) = (0_u32, None);
        for (slice, step) in self.steps().filter(|(_, step)| step.sent.overlaps(sent)) {
            let own = slice.loss.map(|loss| before.map_or(loss.at_most, |before| beyond(loss, before)));
            (lost, before) = (lost.saturating_add(own.unwrap_or(step.skipped)), own);
        }
        Some(lost)
    }

    /// Forgets old slices. Returns how many numbers have newly proved lost, if it has other parts.
    pub(crate) fn take_lost(&mut self, now: Ms, keep_from: Ms) -> Option<u64> {
        let (mut lost, mut before) = (0, 0);
        let steps = Vec::from_iter(self.steps().map(|(_, step)| step.skipped));
        for (slice, skipped) in self.0.values_mut().zip(&steps) {
            before = slice.loss.map_or(*skipped, |loss| beyond(loss, before));
            if now - slice.sent.to >= REORDERING && !std::mem::replace(&mut slice.is_counted, true) {
                lost += u64::from(before);
            }
        }
        let mut surplus = if steps.iter().all(|it| *it == 0) { steps.len().saturating_sub(FEW) } else { 0 };
        self.0.retain(|_, slice| {
            let is_surplus = surplus > 0;
            surplus = surplus.saturating_sub(1);
            !is_surplus && slice.sent.to >= keep_from
        });
        self.is_shared().then_some(lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has had the even numbers of four seconds, a number every 50 ms.
    fn half() -> Tallies {
        let mut tallies = Tallies::default();
        for number in (0..80).step_by(2) {
            let ms = 50 * Ms::from(number);
            tallies.add(50 * number, (number, 1), Span { from: ms, to: ms });
        }
        tallies
    }

    #[test]
    fn a_lost_number_that_is_in_the_bounds_of_two_slices_is_counted_once() {
        let mut tallies = half();
        assert_eq!(tallies.lost_in(Span { from: 0, to: 4_000 }), None);
        for of in tallies.take_news(false) {
            tallies.handle_loss(Loss {
                of,
                at_most: u32::from([3, 4].contains(&of.slice)),
                new: u32::from(of.slice == 3),
            });
        }
        let lost = [0, 1_500, 3_000].map(|from| tallies.lost_in(Span { from, to: from + 999 }));
        assert_eq!(lost, [0, 1, 0].map(Some));
        assert_eq!([9_000, 10_000].map(|now| tallies.take_lost(now, 0)), [Some(1), Some(0)]);
    }

    #[test]
    fn an_answer_says_nothing_of_a_slice_that_has_grown_since() {
        let mut tallies = half();
        let of = tallies.take_news(false).pop().unwrap();
        tallies.add(3_990, (90, 1), Span { from: 3_990, to: 3_990 });
        assert_eq!(tallies.handle_loss(Loss { of, at_most: 0, new: 0 }), None);
    }
}
