//! The collectors that receive one source, and which of them is counted for a given sending time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::dual::Stretch;
use rangemap::RangeSet;

use super::likeness::{Likeness, Prints, Votes};
use super::{GUARD_MS, Progress};
use crate::streams::{CollectorId, StreamId};

/// How long a parcel waits for the preferred collector's copy.
const DEFERENCE: Duration = Duration::from_millis(500);
/// A preferred collector is waited for this long after it was last heard.
const PRESENCE: Duration = Duration::from_secs(10);
/// How long a parcel waits to learn whether it is a copy. In doubt it is left out.
const LONGEST_WAIT: Duration = Duration::from_millis(1_500);
/// How long it waits if the little evidence that there is says that it is not.
const SECOND_THOUGHTS: Duration = Duration::from_millis(900);

/// One collector's dealings with one source.
pub(super) struct Receiver {
    /// The least is preferred.
    pub(super) rank: (Time, NodeName),
    pub(super) heard_at: Instant,
    /// The sending times counted from it, each widened by half a guard.
    pub(super) counted: RangeSet<i64>,
    pub(super) prints: Prints,
    /// How its parcels have fared among each other receiver's.
    votes: BTreeMap<CollectorId, Votes>,
    /// Its last parcel was left out.
    pub(super) stands_by: bool,
    /// What was last left out, in case this collector is about to take over.
    pub(super) left_out: VecDeque<(Stretch, StreamId, Range<Epoch>)>,
}

impl Receiver {
    pub(super) fn has_counted_near(&self, sent: Stretch, ms: i64) -> bool {
        self.counted.overlaps(&widen(sent, ms - GUARD_MS / 2))
    }
}

pub(super) fn widen(sent: Stretch, ms: i64) -> Range<i64> {
    sent.from.plus_ms(-ms).0.min(i64::MAX - 1)..sent.to.max(sent.from).plus_ms(ms + 1).0
}

pub(super) type Strays = BTreeMap<CollectorId, (Epoch, bool)>;

#[derive(Default)]
pub(super) struct Receivers(pub(super) BTreeMap<CollectorId, Receiver>);

impl Receivers {
    pub(super) fn hear(&mut self, id: CollectorId, name: &NodeName, now: Instant) -> &mut Receiver {
        let receiver = self.0.entry(id).or_insert_with(|| Receiver {
            // One that is first met folded has had the source for some time.
            rank: (Time(i64::MIN), name.clone()),
            heard_at: now,
            counted: RangeSet::new(),
            prints: Prints::default(),
            votes: BTreeMap::new(),
            stands_by: false,
            left_out: VecDeque::new(),
        });
        receiver.heard_at = now;
        receiver
    }

    fn votes(&self, of: CollectorId, among: CollectorId) -> Votes {
        self.0.get(&of).and_then(|of| of.votes.get(&among)).copied().unwrap_or_default()
    }

    /// Whether `one`'s copy should count rather than `other`'s.
    fn prefers(&self, one: CollectorId, other: CollectorId, strays: &Strays) -> bool {
        let strays = |id| strays.get(&id).is_some_and(|(_, strays)| *strays);
        let (ones, others) = (self.votes(one, other), self.votes(other, one));
        let demerit = |id, other_is_fuller| (strays(id), other_is_fuller, &self.0[&id].rank);
        demerit(one, others.is_fuller(ones)) < demerit(other, ones.is_fuller(others))
    }

    /// The other receivers that may have the same records.
    pub(super) fn rivals(&self, id: CollectorId) -> impl Iterator<Item = (CollectorId, &Receiver, Likeness)> {
        let others = self.0.iter().filter(move |(other, _)| **other != id);
        others
            .map(move |(other, rival)| {
                (*other, rival, Likeness::of(self.votes(id, *other), self.votes(*other, id)))
            })
            .filter(|(.., likeness)| *likeness != Likeness::Different)
    }

    /// The pairs of receivers, the lower first, that are known to have different records.
    pub(super) fn distinct(&self) -> impl Iterator<Item = (CollectorId, CollectorId)> {
        let pairs =
            self.0.keys().flat_map(|one| self.0.range(one..).skip(1).map(move |(other, _)| (*one, *other)));
        pairs.filter(|(one, other)| {
            Likeness::of(self.votes(*one, *other), self.votes(*other, *one)) == Likeness::Different
        })
    }

    /// Whether a copy of `id`'s records was counted before and after `during`, and none of its own since then began.
    pub(super) fn is_spare(&self, id: CollectorId, during: Stretch) -> bool {
        let during = widen(during, GUARD_MS);
        let spans = |counted: &RangeSet<i64>| {
            counted.overlaps(&(i64::MIN..during.start)) && counted.overlaps(&(during.end..i64::MAX))
        };
        self.0.get(&id).is_some_and(|own| !own.counted.overlaps(&(during.start..i64::MAX)))
            && self
                .rivals(id)
                .any(|(_, rival, likeness)| likeness == Likeness::Copies && spans(&rival.counted))
    }

    pub(super) fn compare(&mut self, progress: &Progress, now: Instant) {
        let ids: Vec<_> = self.0.keys().copied().collect();
        for (ours, theirs) in ids.iter().flat_map(|ours| ids.iter().map(move |theirs| (ours, theirs))) {
            if ours != theirs {
                let mut votes = self.votes(*ours, *theirs);
                votes.update(
                    &self.0[ours].prints,
                    &self.0[theirs].prints,
                    progress.get(theirs).map(|(_, read_at)| *read_at).unwrap_or_default(),
                    now,
                );
                if let Some(receiver) = self.0.get_mut(ours) {
                    receiver.votes.insert(*theirs, votes);
                }
            }
        }
    }

    pub(super) fn decide(
        &self,
        id: CollectorId,
        sent: Stretch,
        waited: Duration,
        strays: &Strays,
        now: Instant,
    ) -> Decision {
        let mut decision = Decision::Count;
        for (other, rival, likeness) in self.rivals(id) {
            if likeness == Likeness::SeemDifferent && waited > SECOND_THOUGHTS {
                continue;
            }
            if rival.has_counted_near(sent, GUARD_MS) {
                match likeness {
                    Likeness::Copies => return Decision::Copy,
                    _ if waited >= LONGEST_WAIT => return Decision::Doubtful,
                    _ => decision = Decision::Wait,
                }
            } else if waited < DEFERENCE && self.prefers(other, id, strays) && now - rival.heard_at < PRESENCE
            {
                decision = Decision::Wait;
            }
        }
        decision
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Decision {
    Count,
    Wait,
    Copy,
    Doubtful,
}
