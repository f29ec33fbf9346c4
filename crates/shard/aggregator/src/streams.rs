//! Which deltas this replica has merged, and how far each collector has come.
//!
//! A delta's identity is its collector, incarnation and sequence number. Each stream keeps the set of numbers
//! merged, as ranges, so deltas may come in any order and any number of times.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::delta::{Ack, Delta, Incarnation};
use floodwall_wire::dual::Shared;
use floodwall_wire::dual::{Clues, Source};
use floodwall_wire::gap::Awaited;
use rangemap::RangeSet;

use crate::windows::{AHEAD_SECONDS, oldest_kept};
use crate::{Now, minute_of};

/// A collector sends at least two deltas a second. After this long without a new one it counts as dead.
pub(crate) const SILENCE: Duration = Duration::from_secs(2);
/// A collector that returns after so long is heard anew.
const LONG_SILENCE: Duration = Duration::from_secs(10);
/// A delta older than this does not show what its collector is waiting for now.
const CURRENT: Duration = Duration::from_secs(1);
/// How long a hole in a stream is expected to be filled by a resend.
const RESEND_WAIT: Duration = Duration::from_secs(10);
/// The most ranges that a stream keeps. Beyond it the oldest hole is given up, and its windows stay partial.
const MAX_RANGES: usize = 1024;
/// The most streams of one collector that are remembered after their windows.
const MOST_DEAD: usize = 16;
/// A collector that has seen no nearer to the present than this has a slow exporter.
const SLOW_EXPORT_MS: i64 = 1500;
/// A flow comes within so many seconds of the time for which its exporter may hold it.
const OWED_MARGIN: Epoch = 3;
/// Past so many sources at one collector, their exporters are learned afresh.
const MOST_SOURCES: usize = 1 << 16;

/// This process's short name for a collector.
pub(crate) type CollectorId = u16;
pub(crate) type StreamId = (CollectorId, Incarnation);

/// Why a collector's close of a window is not here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Unclosed {
    /// It runs, and waits for its exporters.
    Waiting,
    /// It runs, but some of what it has read has not reached this replica yet.
    Behind,
    /// It has closed later windows, so this close is in a delta that this replica lacks.
    Lost,
    /// It started after the window did.
    NotListening,
    Silent,
}

struct DeltaStream {
    merged: RangeSet<u64>,
    /// The deltas that its collector could send again.
    kept: Range<u64>,
    /// The minute in which the first of those was read.
    kept_from: Epoch,
    /// Its newest delta said that its collector owes some replica an earlier incarnation's.
    follows_debts: bool,
    first_window: Epoch,
    closed_through: Epoch,
    read_at: Time,
    seen_through: Time,
    sketched_through: Epoch,
    /// When its highest sequence number last rose.
    advanced_at: Instant,
    /// `read_at` on the monotonic clock. Long before `advanced_at` if the delta came from a spool.
    current_at: Instant,
    hole_opened_at: Option<Instant>,
    /// The newest window that any of its deltas has named.
    newest_window: Epoch,
    /// The deltas that have come since the last acknowledgement.
    unanswered: RangeSet<u64>,
    /// It is in no window, and its collector has no more of it. It is kept only in case a backup brings it back.
    is_retired: bool,
}

impl DeltaStream {
    fn is_live(&self, now: Instant) -> bool {
        now - self.advanced_at < SILENCE
    }

    fn has_slow_exporters(&self) -> bool {
        self.read_at.ms_since(self.seen_through) > SLOW_EXPORT_MS
    }

    /// See [`Ack::keep_for`].
    fn keep_for(&self, done: &RangeSet<Epoch>, now: Now) -> Duration {
        let first = minute_of(self.first_window).max(self.kept_from).max(oldest_kept(now));
        let unsaved = done.get(&first).map_or(first, |run| run.end).min(minute_of(now.time.epoch()));
        now.instant - now.instant_of(Time::start_of(unsaved - AHEAD_SECONDS))
    }

    fn expects_resend(&self, now: Instant) -> bool {
        self.merged.len() > 1 && self.hole_opened_at.is_some_and(|at| now - at < RESEND_WAIT)
    }
}

struct Collector {
    name: NodeName,
    streams: BTreeMap<Incarnation, DeltaStream>,
    /// Since then its deltas have come promptly and in order, and it has had no others to send.
    unbroken_since: Instant,
    /// When its first and its last delta came, since any long silence.
    heard: Option<[Instant; 2]>,
    /// Its last delta said that it has some of an earlier incarnation's.
    has_earlier: bool,
    /// The incarnation that has said that it owes this replica none of those.
    paid_up: Option<Incarnation>,
    /// It has let go of the deltas from before this minute.
    kept_from: Epoch,
    awaited: Vec<Awaited>,
    first_alarm: Option<u32>,
    exporters: BTreeMap<Source, IpAddr>,
}

#[derive(Default)]
pub(crate) struct Streams {
    ids: BTreeMap<NodeName, CollectorId>,
    collectors: Vec<Collector>,
}

impl Streams {
    pub(crate) fn id(&mut self, name: &NodeName) -> CollectorId {
        if let Some(id) = self.ids.get(name) {
            return *id;
        }
        let id = CollectorId::try_from(self.collectors.len()).expect("fewer than 65,536 collectors");
        self.ids.insert(name.clone(), id);
        let awaited = vec![Awaited { exporter: None, from: Epoch::MIN, lag: 0 }];
        self.collectors.push(Collector {
            name: name.clone(),
            streams: BTreeMap::new(),
            unbroken_since: Instant::default(),
            heard: None,
            has_earlier: false,
            paid_up: None,
            kept_from: Epoch::MIN,
            awaited,
            first_alarm: None,
            exporters: BTreeMap::new(),
        });
        id
    }

    pub(crate) fn known_id(&self, name: &NodeName) -> Option<CollectorId> {
        self.ids.get(name).copied()
    }

    pub(crate) fn name(&self, id: CollectorId) -> &NodeName {
        &self.collectors[usize::from(id)].name
    }

    /// The exporters that it waits for. Until it has said, that may be any.
    pub(crate) fn awaited(&self, id: CollectorId) -> &[Awaited] {
        &self.collectors[usize::from(id)].awaited
    }

    pub(crate) fn set_awaited(&mut self, id: CollectorId, awaited: Vec<Awaited>) {
        self.collectors[usize::from(id)].awaited = awaited;
    }

    /// The sequence number of the first alarm that this replica had from it, which may be this one.
    pub(crate) fn first_alarm(&mut self, id: CollectorId, sequence: u32) -> u32 {
        *self.collectors[usize::from(id)].first_alarm.get_or_insert(sequence)
    }

    pub(crate) fn exporter_of(&self, id: CollectorId, source: Source) -> Option<IpAddr> {
        self.collectors[usize::from(id)].exporters.get(&source).copied()
    }

    /// Every alarm says whose its sources are.
    pub(crate) fn name_sources(&mut self, id: CollectorId, clues: &[Clues]) {
        let exporters = &mut self.collectors[usize::from(id)].exporters;
        if exporters.len() > MOST_SOURCES {
            exporters.clear();
        }
        exporters.extend(clues.iter().map(|it| (it.source, it.exporter)));
    }

    /// Notes a delta. Returns false if it has been seen before.
    pub(crate) fn admit(&mut self, id: CollectorId, delta: &Delta, now: Now) -> bool {
        let Some(after) = delta.sequence.checked_add(1) else { return false };
        let is_unbroken = self.is_next((id, delta.incarnation), delta.sequence)
            && self.is_current(id, now.instant)
            && !delta.kept.has_earlier;
        let collector = &mut self.collectors[usize::from(id)];
        let run = collector.heard.filter(|[_, last]| now.instant - *last < LONG_SILENCE);
        collector.heard = Some([run.map_or(now.instant, |[first, _]| first), now.instant]);
        collector.has_earlier = delta.kept.has_earlier;
        if !is_unbroken {
            collector.unbroken_since = now.instant;
        }
        let stream = collector.streams.entry(delta.incarnation).or_insert_with(|| DeltaStream {
            merged: RangeSet::new(),
            kept: 0..0,
            kept_from: Epoch::MIN,
            follows_debts: false,
            first_window: delta.first_window,
            closed_through: Epoch::MIN,
            read_at: delta.read_at,
            seen_through: delta.seen_through,
            sketched_through: delta.sketched_through,
            advanced_at: now.instant,
            current_at: now.instant_of(delta.read_at),
            hole_opened_at: None,
            newest_window: Epoch::MIN,
            unanswered: RangeSet::new(),
            is_retired: false,
        });
        stream.is_retired = false;
        stream.unanswered.insert(delta.sequence..after);
        if stream.merged.contains(&delta.sequence) {
            return false;
        }
        let next = stream.merged.last().map_or(0, |range| range.end);
        if delta.sequence > next {
            stream.hole_opened_at = Some(now.instant);
        }
        if delta.sequence >= next {
            stream.advanced_at = now.instant;
            stream.kept = delta.sequence.saturating_sub(delta.kept.count)..after;
            stream.kept_from = minute_of(delta.kept.since.unwrap_or(delta.read_at).epoch());
            collector.kept_from = collector.kept_from.max(stream.kept_from);
            stream.current_at = now.instant_of(delta.read_at);
            (stream.first_window, stream.follows_debts) = (delta.first_window, delta.kept.has_earlier);
            stream.read_at = delta.read_at;
            (stream.seen_through, stream.sketched_through) = (delta.seen_through, delta.sketched_through);
            // The newest word counts: after a step back in time, closes start again lower down.
            stream.closed_through = delta.closed_through;
        }
        let windows = delta.all_sketches().map(|sketch| sketch.epochs.end);
        stream.newest_window = windows.fold(stream.newest_window.max(now.time.epoch()), Epoch::max);
        stream.merged.insert(delta.sequence..after);
        if stream.merged.len() > MAX_RANGES {
            let starts: Vec<u64> = stream.merged.iter().take(2).map(|range| range.start).collect();
            stream.merged.insert(starts[0]..starts[1]);
        }
        true
    }

    /// Whether a delta comes straight after the newest that its stream has brought.
    pub(crate) fn is_next(&self, stream: StreamId, sequence: u64) -> bool {
        self.merged(stream).and_then(RangeSet::last).is_some_and(|newest| newest.end == sequence)
    }

    /// Whether this is a stream's newest delta, and no earlier one is still expected.
    pub(crate) fn has_all_up_to(&self, (id, incarnation): StreamId, sequence: u64, now: Instant) -> bool {
        self.collectors[usize::from(id)].streams.get(&incarnation).is_some_and(|stream| {
            !stream.expects_resend(now) && stream.merged.last().is_some_and(|range| range.end - 1 == sequence)
        })
    }

    pub(crate) fn merged(&self, (id, incarnation): StreamId) -> Option<&RangeSet<u64>> {
        self.collectors[usize::from(id)].streams.get(&incarnation).map(|stream| &stream.merged)
    }

    /// What each of a collector's streams has brought.
    pub(crate) fn all_merged(&self, id: CollectorId) -> impl Iterator<Item = (StreamId, &RangeSet<u64>)> {
        self.collectors[usize::from(id)]
            .streams
            .iter()
            .map(move |(life, stream)| ((id, *life), &stream.merged))
    }

    fn live(&self, id: CollectorId, now: Instant) -> impl Iterator<Item = &DeltaStream> {
        self.collectors[usize::from(id)].streams.values().filter(move |stream| stream.is_live(now))
    }

    /// Whether its newest delta is from a moment ago.
    pub(crate) fn is_current(&self, id: CollectorId, now: Instant) -> bool {
        self.live(id, now).any(|stream| now - stream.current_at <= CURRENT)
    }

    /// Since when this replica has had all that a collector has sent to any. `None` if that may not be so now.
    pub(crate) fn unbroken_since(&self, id: CollectorId, now: Instant) -> Option<Instant> {
        self.is_current(id, now).then_some(self.collectors[usize::from(id)].unbroken_since)
    }

    /// For how long a collector has been heard, unless it is silent.
    pub(crate) fn heard_for(&self, id: CollectorId, now: Instant) -> Option<Duration> {
        let [first, _] = self.collectors[usize::from(id)].heard?;
        (!self.is_silent(id, now)).then(|| now - first)
    }

    pub(crate) fn may_keep_earlier(&self, id: CollectorId, now: Instant) -> bool {
        !self.is_current(id, now) || self.collectors[usize::from(id)].has_earlier
    }

    /// Whether it could send deltas that this replica has not merged.
    pub(crate) fn keeps_more(&self, id: CollectorId, now: Instant) -> bool {
        self.live(id, now).any(|stream| stream.merged.gaps(&stream.kept).next().is_some())
    }

    pub(crate) fn handle_paid_up(&mut self, id: CollectorId, incarnation: Incarnation) {
        self.collectors[usize::from(id)].paid_up = Some(incarnation);
    }

    /// Whether it may have yet to send this replica deltas of an earlier incarnation.
    pub(crate) fn owes_earlier(&self, id: CollectorId, now: Instant) -> bool {
        let Collector { streams, paid_up, .. } = &self.collectors[usize::from(id)];
        let newest = streams.iter().max_by_key(|(_, stream)| stream.current_at);
        newest.is_some_and(|(life, it)| it.follows_debts && it.is_live(now) && Some(*life) != *paid_up)
    }

    /// The minute in which the oldest delta that it may still keep was read.
    pub(crate) fn kept_from(&self, id: CollectorId) -> Epoch {
        self.collectors[usize::from(id)].kept_from
    }

    pub(crate) fn is_silent(&self, id: CollectorId, now: Instant) -> bool {
        self.live(id, now).next().is_none()
    }

    /// The newest second of which every running collector has sent a sketch, and the newest in which any was reading.
    pub(crate) fn sketched_through(&self, now: Instant) -> (Option<Epoch>, Option<Epoch>) {
        let of = |id| self.live(id, now).map(|stream| stream.sketched_through).max();
        let all = self.collectors.iter().flat_map(|collector| collector.streams.values());
        (
            (0..self.collectors.len() as CollectorId).filter_map(of).min(),
            all.map(|it| it.read_at.epoch()).max(),
        )
    }

    /// Whether a collector has read well past a window, and has exporters too slow to have reported on it.
    pub(crate) fn waits_for_exporters(&self, id: CollectorId, epoch: Epoch, now: Instant) -> bool {
        self.live(id, now).max_by_key(|stream| stream.current_at).is_some_and(|stream| {
            stream.first_window <= epoch && stream.read_at.epoch() > epoch + 1 && stream.has_slow_exporters()
        })
    }

    /// Whether a collector was waiting for such exporters in a window, at a time when this replica still heard it.
    pub(crate) fn had_slow_exporters(&self, id: CollectorId, epoch: Epoch, at: Instant) -> bool {
        let newest = self.live(id, at).max_by_key(|stream| stream.current_at);
        newest.is_some_and(|stream| stream.first_window <= epoch && stream.has_slow_exporters())
    }

    /// Whether a collector's slow exporters have yet to report on a window, by its last word. That holds through its restart,
    /// though its next life will never close the window.
    ///
    /// A silent collector's reading stands still, so there the time since the window's end decides.
    pub(crate) fn is_owed_flows(
        &self,
        id: CollectorId,
        epoch: Epoch,
        ends_at: Instant,
        now: Instant,
    ) -> bool {
        let (collector, is_silent) = (&self.collectors[usize::from(id)], self.is_silent(id, now));
        let owes = |it: &Awaited| {
            let is_due = |read_at: Time| read_at.epoch() > epoch + it.lag + OWED_MARGIN;
            let is_past = is_silent && now >= ends_at + Duration::from_secs(it.lag.unsigned_abs()) + SILENCE;
            it.lag > 1
                && it.from <= epoch
                && !is_past
                && !collector.streams.values().any(|stream| is_due(stream.read_at))
        };
        collector.heard.is_some_and(|[_, last]| now - last < LONG_SILENCE)
            && collector.awaited.iter().any(owes)
    }

    pub(crate) fn why_unclosed(&self, id: CollectorId, epoch: Epoch, now: Instant) -> Unclosed {
        match self.live(id, now).min_by_key(|stream| stream.first_window) {
            None => Unclosed::Silent,
            Some(stream) if stream.first_window > epoch => Unclosed::NotListening,
            Some(stream) if stream.closed_through >= epoch => Unclosed::Lost,
            Some(stream) if stream.read_at.epoch() <= epoch + 1 || stream.expects_resend(now) => {
                Unclosed::Behind
            }
            Some(stream) if now - stream.current_at > CURRENT => Unclosed::Behind,
            Some(_) => Unclosed::Waiting,
        }
    }

    /// An early sign that a collector cannot say what a window lacks: it has restarted, or missed two heartbeats.
    pub(crate) fn cannot_speak_for(&self, id: CollectorId, epoch: Epoch, now: Instant) -> Option<Unclosed> {
        let newest = self.live(id, now).max_by_key(|stream| stream.advanced_at)?;
        if now - newest.advanced_at > CURRENT {
            Some(Unclosed::Silent)
        } else {
            (newest.first_window > epoch).then_some(Unclosed::NotListening)
        }
    }

    /// An acknowledgement for each stream that has sent anything since the last call, or for all if the replica `has_news`.
    /// It leaves out the runs
    /// that have not changed, since those between deltas that are lost stay for good.
    pub(crate) fn take_acks(
        &mut self,
        mut shared: BTreeMap<CollectorId, Vec<Shared>>,
        credit_bytes: usize,
        replays: BTreeSet<CollectorId>,
        done: &RangeSet<Epoch>,
        has_news: bool,
        now: Now,
    ) -> impl Iterator<Item = (CollectorId, NodeName, Ack)> {
        self.collectors.iter_mut().zip(0..).flat_map(move |(Collector { name, streams, .. }, id)| {
            let shared = shared.remove(&id).unwrap_or_default();
            let wants_replay = replays.contains(&id);
            let due = streams
                .iter_mut()
                .filter(move |(_, stream)| (has_news && !stream.is_retired) || !stream.unanswered.is_empty());
            due.map(move |(&incarnation, stream)| {
                let unanswered = std::mem::take(&mut stream.unanswered);
                let merged =
                    unanswered.iter().filter_map(|run| stream.merged.get(&run.start).cloned()).collect();
                let wanted = stream.merged.gaps(&stream.kept).filter(|_| wants_replay).collect();
                let keep_for = stream.keep_for(done, now);
                (
                    id,
                    name.clone(),
                    Ack {
                        incarnation,
                        merged,
                        shared: shared.clone(),
                        credit_bytes,
                        wanted,
                        keep_for,
                        ..Ack::default()
                    },
                )
            })
        })
    }

    /// Forgets the dead streams that are in no window from `horizon` on. If one of their deltas came again, it would pass for late
    /// data. So the newest stay, for a collector that returns late or is restored from a backup.
    pub(crate) fn forget_before(&mut self, horizon: Epoch, now: Instant) {
        for id in 0..self.collectors.len() as CollectorId {
            let has_sent_all = self.unbroken_since(id, now).is_some_and(|at| now - at >= RESEND_WAIT);
            let streams = &mut self.collectors[usize::from(id)].streams;
            let dead =
                streams.extract_if(.., |_, stream| stream.newest_window < horizon && !stream.is_live(now));
            let mut dead = Vec::from_iter(dead);
            dead.sort_by_key(|(_, stream)| stream.newest_window);
            dead.iter_mut().for_each(|(_, stream)| stream.is_retired |= has_sent_all);
            streams.extend(dead.into_iter().rev().take(MOST_DEAD));
        }
    }
}
