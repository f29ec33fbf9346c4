//! Counts a router once when it exports to two collectors.
//!
//! Collectors know nothing of each other, and a lease could not stop one that is cut off from counting and
//! resending later. So each replica decides by itself, by one rule: **no two collectors' copies of a source
//! are counted for sending times within a guard of each other.** That holds in any order of arrival.
//!
//! The rest only chooses well. The collector that has had the source longest is preferred, so all replicas
//! choose alike, unless its copy lacks most of the other's. The other's parcels wait half a second, and count
//! if the preferred copy has not come by then. What falls inside the guard at such a handover is lost, and
//! its window is marked partial.

mod likeness;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::dual::{Folded, Parcel, Source, Stretch};
use rangemap::RangeSet;

use self::likeness::{Likeness, Prints, Votes};
use crate::streams::{CollectorId, StreamId};

/// More than two collectors' estimates of one sending time differ by.
const GUARD_MS: i64 = 200;
/// How long a parcel waits for the preferred collector's copy.
const DEFERENCE: Duration = Duration::from_millis(500);
/// A preferred collector is waited for this long after it was last heard.
const PRESENCE: Duration = Duration::from_secs(10);
/// How long a parcel waits to learn whether it is a copy. In doubt it is left out.
const LONGEST_WAIT: Duration = Duration::from_millis(1_500);
/// How long it waits if the little evidence that there is says that it is not.
const SECOND_THOUGHTS: Duration = Duration::from_millis(900);
/// Longer than a collector keeps a delta.
const MEMORY: Duration = Duration::from_secs(360);
/// Beyond this many waiting parcels, the oldest are left out at once.
const MAX_WAITING: usize = 65_536;

/// A parcel, and the delta that brought it.
pub(crate) struct Delivery {
    pub(crate) stream: StreamId,
    pub(crate) read_at: Time,
    pub(crate) parcel: Parcel,
}

pub(crate) enum Ruling {
    Count(Delivery),
    /// Another collector's copy has been counted, or may have been.
    LeaveOut(Delivery),
    /// Some of what was left out of a window may be in no counted copy.
    Doubt {
        stream: StreamId,
        exporter: IpAddr,
        epoch: Epoch,
    },
}

/// One collector's dealings with one source.
struct Receiver {
    /// The least is preferred.
    rank: (Time, NodeName),
    heard_at: Instant,
    /// The sending times counted from it, each widened by half a guard.
    counted: RangeSet<i64>,
    prints: Prints,
    /// How its parcels have fared among each other receiver's.
    votes: BTreeMap<CollectorId, Votes>,
    /// What was last left out, in case this collector is about to take over.
    left_out: VecDeque<(Stretch, StreamId, Epoch)>,
}

impl Receiver {
    fn has_counted_near(&self, sent: Stretch, ms: i64) -> bool {
        self.counted.overlaps(&widen(sent, ms - GUARD_MS / 2))
    }
}

fn widen(sent: Stretch, ms: i64) -> Range<i64> {
    sent.from.plus_ms(-ms).0.min(i64::MAX - 1)..sent.to.max(sent.from).plus_ms(ms + 1).0
}

type Strays = BTreeMap<CollectorId, (Epoch, bool)>;

#[derive(Default)]
struct Receivers(BTreeMap<CollectorId, Receiver>);

impl Receivers {
    fn hear(&mut self, id: CollectorId, name: &NodeName, now: Instant) -> &mut Receiver {
        let receiver = self.0.entry(id).or_insert_with(|| Receiver {
            // One that is first met folded has had the source for some time.
            rank: (Time(i64::MIN), name.clone()),
            heard_at: now,
            counted: RangeSet::new(),
            prints: Prints::default(),
            votes: BTreeMap::new(),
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
    fn rivals(&self, id: CollectorId) -> impl Iterator<Item = (CollectorId, &Receiver, Likeness)> {
        let others = self.0.iter().filter(move |(other, _)| **other != id);
        others
            .map(move |(other, rival)| {
                (*other, rival, Likeness::of(self.votes(id, *other), self.votes(*other, id)))
            })
            .filter(|(.., likeness)| *likeness != Likeness::Different)
    }

    fn compare(&mut self, read_at: &BTreeMap<CollectorId, Time>, now: Instant) {
        let ids: Vec<_> = self.0.keys().copied().collect();
        for (ours, theirs) in ids.iter().flat_map(|ours| ids.iter().map(move |theirs| (ours, theirs))) {
            if ours != theirs {
                let mut votes = self.votes(*ours, *theirs);
                votes.update(
                    &self.0[ours].prints,
                    &self.0[theirs].prints,
                    read_at.get(theirs).copied().unwrap_or_default(),
                    now,
                );
                if let Some(receiver) = self.0.get_mut(ours) {
                    receiver.votes.insert(*theirs, votes);
                }
            }
        }
    }

    fn decide(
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
enum Decision {
    Count,
    Wait,
    Copy,
    Doubtful,
}

/// Call `handle_*` for what each new delta carries, `handle_time` every few tens of milliseconds, and then
/// drain `poll_ruling`.
#[derive(Default)]
pub(crate) struct Arbiter {
    sources: BTreeMap<Source, Receivers>,
    read_at: BTreeMap<CollectorId, Time>,
    /// Each collector's newest window, and whether its blocks for that are strays.
    strays: Strays,
    /// The exporters whose last parcel from a collector was left out, with its source.
    left_out: BTreeMap<(CollectorId, IpAddr), Source>,
    waiting: VecDeque<(Instant, Delivery)>,
    rulings: VecDeque<Ruling>,
    next_review: Instant,
}

impl Arbiter {
    /// Everything that a collector read up to `read_at` is here. Only then does its silence mean anything.
    pub(crate) fn handle_progress(&mut self, id: CollectorId, read_at: Time) {
        self.read_at.insert(id, read_at);
    }

    /// Whether a delta's own blocks may count. They are sums, so one source that may have been counted
    /// from another collector rules out them all. That takes a second destination being added while the
    /// first collector is cut off.
    pub(crate) fn handle_folded(
        &mut self,
        id: CollectorId,
        name: &NodeName,
        folded: &Folded,
        now: Instant,
    ) -> bool {
        let clear = !folded.sources.iter().filter_map(|source| self.sources.get(source)).any(|receivers| {
            receivers.rivals(id).any(|(_, rival, _)| rival.has_counted_near(folded.sent, GUARD_MS))
        });
        for source in &folded.sources {
            let receiver = self.sources.entry(*source).or_default().hear(id, name, now);
            receiver.prints.add_folded(folded.sent);
            if clear {
                receiver.counted.insert(widen(folded.sent, GUARD_MS / 2));
            }
        }
        clear
    }

    /// Says whether a collector's blocks for a window are strays. Any other copy is preferred to one of those.
    pub(crate) fn handle_routing(&mut self, id: CollectorId, epoch: Epoch, strays: bool) {
        let newest = self.strays.entry(id).or_insert((epoch, strays));
        if epoch >= newest.0 {
            *newest = (epoch, strays);
        }
    }

    pub(crate) fn handle_parcel(&mut self, name: &NodeName, delivery: Delivery, now: Instant) {
        let parcel = &delivery.parcel;
        let receiver = self.sources.entry(parcel.source).or_default().hear(delivery.stream.0, name, now);
        receiver.rank.0 = parcel.since;
        receiver.prints.add(parcel, now);
        self.consider(now, delivery, now);
        if self.waiting.len() > MAX_WAITING
            && let Some((_, oldest)) = self.waiting.pop_front()
        {
            self.rule(oldest, Decision::Doubtful);
        }
    }

    pub(crate) fn handle_time(&mut self, now: Instant) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + Duration::from_millis(20);
        for receivers in self.sources.values_mut().filter(|receivers| receivers.0.len() > 1) {
            receivers.compare(&self.read_at, now);
        }
        for (arrived, delivery) in std::mem::take(&mut self.waiting) {
            self.consider(arrived, delivery, now);
        }
    }

    fn consider(&mut self, arrived: Instant, delivery: Delivery, now: Instant) {
        let receivers = &self.sources[&delivery.parcel.source];
        match receivers.decide(delivery.stream.0, delivery.parcel.sent, now - arrived, &self.strays, now) {
            Decision::Wait => self.waiting.push_back((arrived, delivery)),
            decision => self.rule(delivery, decision),
        }
    }

    fn rule(&mut self, delivery: Delivery, decision: Decision) {
        let (stream, Parcel { source, exporter, sent, .. }) = (delivery.stream, &delivery.parcel);
        let (exporter, sent) = (*exporter, *sent);
        let receiver = self.sources.get_mut(source).and_then(|receivers| receivers.0.get_mut(&stream.0));
        let receiver = receiver.expect("a receiver outlives its waiting parcels");
        let doubt = |stream, epoch| Ruling::Doubt { stream, exporter, epoch };
        // At a handover, the guard lies between what one collector has had left out and what it has had counted.
        if decision == Decision::Count {
            self.left_out.remove(&(stream.0, exporter));
            receiver.counted.insert(widen(sent, GUARD_MS / 2));
            let in_guard =
                receiver.left_out.drain(..).filter(|(left, ..)| left.is_within(2 * GUARD_MS, sent));
            self.rulings.extend(in_guard.map(|(_, stream, epoch)| doubt(stream, epoch)));
            self.rulings.push_back(Ruling::Count(delivery));
            return;
        }
        self.left_out.insert((stream.0, exporter), *source);
        let epochs = delivery.parcel.blocks.iter().map(|block| block.epoch);
        if decision == Decision::Doubtful || receiver.has_counted_near(sent, 2 * GUARD_MS) {
            self.rulings.extend(epochs.map(|epoch| doubt(stream, epoch)));
        } else {
            receiver.left_out.retain(|(left, ..)| left.is_within(2 * GUARD_MS, sent));
            receiver.left_out.extend(epochs.map(|epoch| (sent, stream, epoch)));
        }
        self.rulings.push_back(Ruling::LeaveOut(delivery));
    }

    /// Whether another collector's copy of this exporter is being counted instead.
    pub(crate) fn leaves_out(&self, id: CollectorId, exporter: IpAddr) -> bool {
        self.left_out.contains_key(&(id, exporter))
    }

    pub(crate) fn poll_ruling(&mut self) -> Option<Ruling> {
        self.rulings.pop_front()
    }

    /// The sources that each collector must keep apart, because another has them too.
    pub(crate) fn shared(&self) -> BTreeMap<CollectorId, Vec<Source>> {
        let mut shared: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (source, receivers) in self.sources.iter().filter(|(_, receivers)| receivers.0.len() > 1) {
            receivers.0.keys().for_each(|id| shared.entry(*id).or_default().push(*source));
        }
        shared
    }

    /// Forgets what no collector can still resend. Call it about once a second.
    pub(crate) fn tidy(&mut self, time: Time, now: Instant) {
        let forgotten = i64::MIN..time.plus_ms(-(MEMORY.as_millis() as i64)).0;
        self.sources.retain(|source, receivers| {
            let waits = |id| self.waiting.iter().any(|(_, d)| (d.parcel.source, d.stream.0) == (*source, id));
            receivers.0.retain(|id, receiver| {
                receiver.counted.remove(forgotten.clone());
                receiver.prints.tidy(now);
                now - receiver.heard_at < MEMORY || waits(*id)
            });
            !receivers.0.is_empty()
        });
        self.left_out
            .retain(|_, source| self.sources.get(source).is_some_and(|receivers| receivers.0.len() > 1));
    }
}
