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
mod receivers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::delta::Incarnation;
use floodwall_wire::dual::{Folded, Parcel, Source, Stretch};
use floodwall_wire::gap::{Gap, Reason};

use self::receivers::{Decision, Receiver, Receivers, Strays, widen};
use crate::streams::{CollectorId, StreamId};

/// More than two collectors' estimates of one sending time differ by.
const GUARD_MS: i64 = 200;
/// Longer than a collector keeps a delta.
const MEMORY: Duration = Duration::from_secs(360);
/// Beyond this many waiting parcels, the oldest are left out at once.
const MAX_WAITING: usize = 65_536;

/// How far each collector has read, and in which of its lives.
type Progress = BTreeMap<CollectorId, (Incarnation, Time)>;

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
        epochs: Range<Epoch>,
    },
}

/// Call `handle_*` for what each new delta carries, `handle_time` every few tens of milliseconds, and then
/// drain `poll_ruling`.
#[derive(Default)]
pub(crate) struct Arbiter {
    sources: BTreeMap<Source, Receivers>,
    /// Those that have more than one receiver.
    shared: BTreeSet<Source>,
    progress: Progress,
    /// Each collector's deltas follow one another without a break since it had read this far.
    breaks: BTreeMap<CollectorId, Time>,
    /// Each collector's newest window, and whether its sketches for that are strays.
    strays: Strays,
    /// The sources of which each collector has sent parcels, by exporter.
    exporters: BTreeSet<(CollectorId, IpAddr, Source)>,
    waiting: VecDeque<(Instant, Delivery)>,
    rulings: VecDeque<Ruling>,
    next_review: Instant,
}

impl Arbiter {
    /// Everything that a collector read up to `read_at` is here. Only then does its silence mean anything.
    pub(crate) fn handle_progress(&mut self, (id, incarnation): StreamId, read_at: Time) {
        self.progress.insert(id, (incarnation, read_at));
    }

    /// A delta is not the next of its stream. Its collector has restarted, or earlier ones are missing or being resent.
    /// So what that collector seems to lack up to here is no sign that it gets other records.
    pub(crate) fn handle_break(&mut self, id: CollectorId, read_at: Time) {
        self.breaks.entry(id).and_modify(|at| *at = read_at.max(*at)).or_insert(read_at);
    }

    /// Whether a delta's own sketches may count. They are sums, so one source that may have been counted
    /// from another collector rules out them all. That takes a second destination being added while the
    /// first collector is cut off.
    pub(crate) fn handle_folded(
        &mut self,
        id: CollectorId,
        name: &NodeName,
        folded: &[Folded],
        now: Instant,
    ) -> bool {
        let is_clear =
            folded.iter().filter(|folded| self.sources.contains_key(&folded.source)).all(|folded| {
                let mut rivals = self.sources[&folded.source].rivals(id);
                !rivals.any(|(_, rival, _)| rival.has_counted_near(folded.sent, GUARD_MS))
            });
        for Folded { source, sent } in folded {
            let receiver = self.hear(*source, id, name, now);
            receiver.prints.add_folded(*sent);
            if is_clear {
                receiver.counted.insert(widen(*sent, GUARD_MS / 2));
            }
        }
        is_clear
    }

    fn hear(&mut self, source: Source, id: CollectorId, name: &NodeName, now: Instant) -> &mut Receiver {
        let receivers = self.sources.entry(source).or_default();
        if receivers.0.keys().any(|other| *other != id) {
            self.shared.insert(source);
        }
        receivers.hear(id, name, now)
    }

    /// Says whether a collector's sketches for a window are strays. Any other copy is preferred to one of those.
    pub(crate) fn handle_routing(&mut self, id: CollectorId, epoch: Epoch, strays: bool) {
        let newest = self.strays.entry(id).or_insert((epoch, strays));
        if epoch >= newest.0 {
            *newest = (epoch, strays);
        }
    }

    pub(crate) fn handle_parcel(&mut self, name: &NodeName, delivery: Delivery, now: Instant) {
        let (parcel, last_break) = (&delivery.parcel, self.breaks.get(&delivery.stream.0).copied());
        let receiver = self.hear(parcel.source, delivery.stream.0, name, now);
        receiver.rank.0 = parcel.since;
        receiver.prints.add(parcel, now);
        receiver.prints.may_lack_through(last_break);
        self.exporters.insert((delivery.stream.0, parcel.exporter, parcel.source));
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
        for source in &self.shared {
            self.sources.entry(*source).or_default().compare(&self.progress, now);
        }
        for (arrived, delivery) in std::mem::take(&mut self.waiting) {
            self.consider(arrived, delivery, now);
        }
    }

    fn consider(&mut self, arrived: Instant, delivery: Delivery, now: Instant) {
        let (id, Parcel { source, sent, .. }) = (delivery.stream.0, &delivery.parcel);
        match self.sources[source].decide(id, *sent, now - arrived, &self.strays, now) {
            Decision::Wait => self.waiting.push_back((arrived, delivery)),
            decision => self.rule(delivery, decision),
        }
    }

    fn rule(&mut self, delivery: Delivery, decision: Decision) {
        let (stream, Parcel { source, exporter, sent, .. }) = (delivery.stream, &delivery.parcel);
        let (exporter, sent) = (*exporter, *sent);
        let receiver = self.sources.get_mut(source).and_then(|receivers| receivers.0.get_mut(&stream.0));
        let receiver = receiver.expect("a receiver outlives its waiting parcels");
        let doubt = |stream, epochs| Ruling::Doubt { stream, exporter, epochs };
        receiver.stands_by = decision != Decision::Count;
        // At a handover, the guard lies between what one collector has had left out and what it has had counted.
        if decision == Decision::Count {
            receiver.counted.insert(widen(sent, GUARD_MS / 2));
            let in_guard =
                receiver.left_out.drain(..).filter(|(left, ..)| left.is_within(2 * GUARD_MS, sent));
            self.rulings.extend(in_guard.map(|(_, stream, epochs)| doubt(stream, epochs)));
            self.rulings.push_back(Ruling::Count(delivery));
            return;
        }
        let epochs = delivery.parcel.sketches.iter().map(|sketch| sketch.epochs.clone());
        if decision == Decision::Doubtful || receiver.has_counted_near(sent, 2 * GUARD_MS) {
            self.rulings.extend(epochs.map(|epochs| doubt(stream, epochs)));
        } else {
            receiver.left_out.retain(|(left, ..)| left.is_within(2 * GUARD_MS, sent));
            receiver.left_out.extend(epochs.map(|epochs| (sent, stream, epochs)));
        }
        self.rulings.push_back(Ruling::LeaveOut(delivery));
    }

    fn sources_of(&self, id: CollectorId, exporter: IpAddr) -> impl Iterator<Item = &Receivers> {
        let sources = self.exporters.range((id, exporter, Source::MIN)..=(id, exporter, Source::MAX));
        sources.map(|(.., source)| &self.sources[source])
    }

    /// Whether another collector's copy of this exporter is being counted instead.
    pub(crate) fn leaves_out(&self, id: CollectorId, exporter: IpAddr) -> bool {
        self.sources_of(id, exporter).any(|receivers| receivers.0.len() > 1 && receivers.0[&id].stands_by)
    }

    /// Whether a gap cost a window nothing, because every stream of that exporter counts at another collector.
    /// That one reports its own gaps. Other kinds of gap may be in a stream that has never shown a record.
    pub(crate) fn excuses(&self, id: CollectorId, gap: &Gap, epoch: Epoch) -> bool {
        let Some(exporter) = gap.exporter.filter(|_| gap.reason == Reason::SequenceGap) else { return false };
        let window = Stretch { from: Time::start_of(epoch), to: Time::start_of(epoch + 1) };
        let mut sources = self.sources_of(id, exporter).peekable();
        sources.peek().is_some() && sources.all(|receivers| receivers.is_spare(id, window))
    }

    /// Each source that may have been counted in a window, with the collector whose copy that is.
    pub(crate) fn counted_in(&self, epoch: Epoch) -> impl Iterator<Item = (Source, CollectorId)> {
        let since = Time::start_of(epoch.saturating_sub(2)).0..i64::MAX;
        let all = self.sources.iter().flat_map(|(source, each)| each.0.iter().map(move |one| (source, one)));
        all.filter(move |(_, (_, receiver))| receiver.counted.overlaps(&since))
            .map(|(source, (id, _))| (*source, *id))
    }

    pub(crate) fn has_shared(&self) -> bool {
        !self.shared.is_empty()
    }

    /// The pairs of collectors, the lower first, that are known to get different records from one source.
    pub(crate) fn distinct(&self) -> BTreeSet<(Source, CollectorId, CollectorId)> {
        let pairs = |source: &Source| {
            self.sources[source].distinct().map(|(one, other)| (*source, one, other)).collect::<Vec<_>>()
        };
        self.shared.iter().flat_map(pairs).collect()
    }

    pub(crate) fn poll_ruling(&mut self) -> Option<Ruling> {
        self.rulings.pop_front()
    }

    /// The sources that each collector must keep apart, because another has them too.
    pub(crate) fn shared(&self) -> BTreeMap<CollectorId, Vec<Source>> {
        let mut shared: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for source in &self.shared {
            self.sources[source].0.keys().for_each(|id| shared.entry(*id).or_default().push(*source));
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
        self.shared.retain(|source| self.sources.get(source).is_some_and(|receivers| receivers.0.len() > 1));
        self.exporters.retain(|(id, _, source)| {
            self.sources.get(source).is_some_and(|receivers| receivers.0.contains_key(id))
        });
    }
}
