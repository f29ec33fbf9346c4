//! Adds up the sequence numbers that the parts of one export have received, and tells their collectors what is really lost.
//!
//! A number in a copy that is left out is still lost, so only streams that are no rivals make up for each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_alarm::Feed;
use floodwall_model::Instant;
use floodwall_wire::tally::{Loss, StreamKey, Tallies, Tally};
use smallvec::SmallVec;

use crate::streams::CollectorId;

/// A collector can change its word on a window for about this long.
const KEPT: Duration = Duration::from_secs(200);
/// Each family is tidied once in so many seconds.
const TIDIED_IN: u32 = 16;
/// The most streams that one sequence is taken to be dealt out to.
const MOST_PARTS: usize = 32;

/// Its family comes first.
type PartId = (u32, CollectorId, StreamKey);

#[derive(Default)]
struct Part {
    feed: Option<Feed>,
    /// By slice, each with when it came.
    tallies: BTreeMap<u32, (Tally, Instant)>,
}

impl Part {
    fn sum(&self, from: u32, through: u32) -> Option<Tally> {
        self.tallies.range(from..=through).map(|(_, (tally, _))| *tally).reduce(Tally::and)
    }

    fn before(&self, slice: u32) -> u32 {
        self.tallies.range(..slice).next_back().map_or(slice, |(before, _)| *before)
    }
}

/// What each collector is to be told of some of its streams.
pub(crate) type Answers = BTreeMap<CollectorId, Vec<(StreamKey, Vec<Loss>)>>;

#[derive(Default)]
pub(crate) struct Parts {
    all: BTreeMap<PartId, Part>,
    /// The slices that have changed since the last answers, by family.
    changed: BTreeMap<u32, BTreeSet<u32>>,
    turn: u32,
}

impl Parts {
    pub(crate) fn handle_tallies(&mut self, collector: CollectorId, all: Vec<Tallies>, now: Instant) {
        for Tallies { stream, family, source, tallies } in all {
            let part = self.all.entry((family, collector, stream)).or_default();
            part.feed = source.map(|source| Feed::new(source, collector));
            part.tallies.extend(tallies.iter().map(|tally| (tally.slice, (*tally, now))));
            self.changed.entry(family).or_default().extend(tallies.iter().map(|tally| tally.slice));
        }
    }

    pub(crate) fn poll_answers(&mut self, are_rivals: impl Fn(Feed, Feed) -> bool) -> Answers {
        let mut answers = Answers::new();
        for (name, changed) in std::mem::take(&mut self.changed) {
            let family = self.all.range((name, 0, 0)..=(name, CollectorId::MAX, StreamKey::MAX));
            let family = Vec::from_iter(family.take(MOST_PARTS));
            for &(id @ &(_, collector, stream), own) in &family {
                let mut parts = SmallVec::<[_; 4]>::from_slice(&[own]);
                for (_, other) in family.iter().filter(|(other, _)| *other != id) {
                    let is_rival =
                        |it: &&Part| it.feed.zip(other.feed).is_some_and(|(it, other)| are_rivals(it, other));
                    parts.extend((!parts.iter().any(is_rival)).then_some(*other));
                }
                if parts.len() == 1 {
                    continue;
                }
                // A slice bears on each part's next two.
                let due =
                    changed.iter().flat_map(|slice| own.tallies.range(slice..).take(2).map(|(it, _)| *it));
                let losses = Vec::from_iter(
                    BTreeSet::from_iter(due).into_iter().filter_map(|it| loss(own, &parts[1..], it)),
                );
                if !losses.is_empty() {
                    answers.entry(collector).or_default().push((stream, losses));
                }
            }
        }
        answers
    }

    /// Call it once a second. It goes through a few families at a time.
    pub(crate) fn tidy(&mut self, now: Instant) {
        self.turn = (self.turn + 1) % TIDIED_IN;
        self.all.retain(|(family, ..), part| {
            if family % TIDIED_IN == self.turn {
                part.tallies.retain(|_, (_, came)| now - *came < KEPT);
            }
            !part.tallies.is_empty()
        });
    }
}

/// `None` unless the others have numbers between its own, and none has the same.
fn loss(own: &Part, others: &[&Part], slice: u32) -> Option<Loss> {
    let from = own.before(slice);
    let ours = own.sum(from, slice)?;
    let others = others.iter().filter(|it| it.sum(from, slice).is_some_and(|it| it.overlaps(ours)));
    let lacking = |through| {
        others.clone().chain([&own]).filter_map(|it| it.sum(from, through)).reduce(Tally::and)?.lacking()
    };
    others.clone().next()?;
    let (at_most, old) = (lacking(slice)?, if from < slice { lacking(from)? } else { 0 });
    Some(Loss { of: own.tallies[&slice].0, at_most, new: at_most.saturating_sub(old) })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten numbers a slice, from just before they wrap. Returns what the first collector is told of its four slices.
    fn told(gets: [fn(u32) -> bool; 2], are_rivals: bool) -> Vec<u32> {
        let mut parts = Parts::default();
        for (collector, gets) in (0..).zip(gets) {
            let tally = |nth: u32| Tally {
                slice: nth / 10,
                first: nth.wrapping_sub(15),
                end: nth.wrapping_sub(14),
                count: 1,
            };
            let of_slice = |slice: u32| {
                (10 * slice..10 * slice + 10).filter(|it| gets(*it)).map(tally).reduce(Tally::and)
            };
            let tallies = (0..4).filter_map(of_slice).collect();
            parts.handle_tallies(
                collector,
                vec![Tallies { stream: 7, family: 7, source: Some(7), tallies }],
                Instant(0),
            );
        }
        let answers = parts.poll_answers(|_, _| are_rivals).remove(&0).unwrap_or_default();
        answers.into_iter().flat_map(|(_, losses)| losses).map(|it| it.at_most).collect()
    }

    #[test]
    fn only_a_number_that_no_part_has_is_lost() {
        assert_eq!(told([|it| it % 2 == 0, |it| it % 2 == 1], false), [0; 4]);
        assert_eq!(told([|it| it % 2 == 0, |it| it % 2 == 1 && it != 15], false), [0, 1, 1, 0]);
    }

    #[test]
    fn rivals_and_streams_with_the_same_numbers_make_up_for_nothing() {
        assert_eq!(told([|it| it % 2 == 0, |it| it % 2 == 1], true), [0; 0]);
        assert_eq!(told([|it| it % 7 != 0, |it| it % 5 != 0], false), [0; 0]);
    }
}
