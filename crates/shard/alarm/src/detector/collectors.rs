//! What a replica has heard from each collector in the alarm lane.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_model::Time;
use floodwall_wire::alarm::{Alarm, SLICE_MS};

use super::choice::SILENT_MS;
use super::holes::Holes;
use super::repeat::FRESH_MS;
use super::series::Slice;
use super::{CollectorId, LAST_SLICE};
use crate::slice_of;

/// A replica that gives old alarms up keeps those of this long, whose floods can still be blocked in time.
const KEPT_MS: i64 = 3000;
/// A collector that has been heard this lately is waited for to answer a watch.
const PRESENT_MS: i64 = 500;
/// A collector whose reading jumps this far was held up, and its socket may have overflowed meanwhile.
const HOLE_MS: i64 = 1000;
/// How long a break in a collector's alarms is remembered, and how many are.
const BREAKS: (i64, usize) = (180_000, 16);
/// No time lies more slices than this from slice zero, so that sums of slices cannot overflow.
const FARTHEST: i64 = 2 * LAST_SLICE as i64;

#[derive(Clone, Default)]
pub(super) struct AlarmStream {
    sequence: Option<u32>,
    pub(super) read_at: Time,
    pub(super) heard_at: Time,
    /// For how long since then this replica has been held up, and so could have heard nothing.
    pub(super) overslept_ms: i64,
    pub(super) answered: u32,
    /// Its recent answers, each with a time of reading by which it had been given.
    answers: VecDeque<(u32, Time)>,
    /// The time of arrival back to which its backfills have been able to reach.
    pub(super) kept_from: Time,
    /// The times of reading before its alarms began, or of their last break or hole.
    pub(super) gap: Range<Time>,
    pub(super) holes: Holes,
    /// The times of reading whose alarms never came.
    breaks: VecDeque<Range<Time>>,
    /// The same for the alarms that were taken in only in part.
    skipped: VecDeque<Range<Time>>,
    /// A replica that is behind takes in nothing that was read before this.
    given_up_until: Time,
    /// Its connection has ended since its last alarm.
    is_lost: bool,
}

impl AlarmStream {
    fn note_answer(&mut self, number: u32) {
        self.answered = number;
        self.answers.push_back((number, self.read_at));
        while self.answers.get(1).is_some_and(|(_, at)| self.read_at.ms_since(*at) >= BREAKS.0) {
            self.answers.pop_front();
        }
    }

    pub(super) fn is_present(&self, now: Time) -> bool {
        !self.is_lost && now.ms_since(self.heard_at) <= PRESENT_MS
    }
}

fn note_break(breaks: &mut VecDeque<Range<Time>>, new: Range<Time>, now: Time) {
    breaks.retain(|earlier| now.ms_since(earlier.end) < BREAKS.0);
    let is_full = breaks.len() >= BREAKS.1;
    let joined = breaks.pop_back_if(|last| is_full || last.end == new.start);
    breaks.push_back(joined.map_or(new.start, |earlier| earlier.start.min(new.start))..new.end);
}

#[derive(Clone)]
pub(super) struct Collectors {
    streams: Vec<AlarmStream>,
    /// The start of slice zero.
    pub(super) origin: Time,
    /// Since this time of reading, no collector's alarms have begun or had a break.
    pub(super) whole_from: Time,
}

impl Collectors {
    pub(super) fn new(now: Time) -> Self {
        Self { streams: Vec::new(), origin: Time::start_of(now.epoch()), whole_from: now }
    }

    pub(super) fn slice(&self, time: Time) -> Slice {
        (slice_of(time) - slice_of(self.origin)).clamp(-FARTHEST, FARTHEST) as Slice
    }

    /// The same with its fraction.
    pub(super) fn exact_slice(&self, time: Time) -> f64 {
        (time.ms_since(self.origin) as f64 / SLICE_MS as f64).clamp(-FARTHEST as f64, FARTHEST as f64)
    }

    /// `answered` is the number of this replica's last watch that the alarm answers.
    pub(super) fn handle(
        &mut self,
        id: CollectorId,
        alarm: &Alarm,
        answered: Option<u32>,
        is_skipped: bool,
        now: Time,
    ) {
        if self.streams.len() <= id.into() {
            self.streams.resize_with(usize::from(id) + 1, AlarmStream::default);
        }
        let stream = &mut self.streams[usize::from(id)];
        let has_break = stream.sequence.replace(alarm.sequence) != Some(alarm.sequence.wrapping_sub(1));
        if has_break {
            note_break(&mut stream.breaks, stream.read_at..alarm.read_at, now);
        }
        if has_break || alarm.read_at.ms_since(stream.read_at) > HOLE_MS + i64::from(alarm.lacks.unread_ms) {
            stream.gap = stream.read_at..alarm.read_at.min(now);
            self.whole_from = self.whole_from.max(stream.gap.end);
        }
        if is_skipped || alarm.lacks.unread_ms > 0 {
            note_break(&mut stream.skipped, stream.read_at..alarm.read_at, now);
        }
        (stream.read_at, stream.heard_at, stream.is_lost) = (alarm.read_at, now, false);
        stream.overslept_ms = 0;
        stream.kept_from = alarm.read_at.plus_ms(-1000 * i64::from(alarm.kept_seconds));
        if let Some(number) = answered {
            stream.note_answer(number);
        }
    }

    /// A time of reading by which a collector had carried out a watch.
    pub(super) fn answered_at(&self, id: CollectorId, number: u32) -> Option<Time> {
        let answers = &self.streams.get(usize::from(id))?.answers;
        answers.get(answers.partition_point(|(answered, _)| *answered < number)).map(|(_, at)| *at)
    }

    /// Whether a replica that is behind leaves out a collector's newest alarm. Once they are too old to start a rule, it
    /// leaves out all but the last few seconds, since only an unbroken stretch proves a flood.
    pub(super) fn gives_up(&mut self, id: CollectorId, now: Time) -> bool {
        let stream = &mut self.streams[usize::from(id)];
        if stream.read_at >= stream.given_up_until && now.ms_since(stream.read_at) > FRESH_MS {
            stream.given_up_until = now.plus_ms(-KEPT_MS);
        }
        let gives_up = stream.read_at < stream.given_up_until;
        if gives_up {
            stream.gap = stream.read_at..stream.read_at;
            self.whole_from = self.whole_from.max(stream.read_at);
        }
        gives_up
    }

    /// This replica's time has moved on by so much at once. One that runs hears from a collector more often than `SILENT_MS`, or
    /// looks at a waiting flood.
    pub(super) fn handle_leap(&mut self, ms: i64) {
        if ms > SILENT_MS {
            self.streams.iter_mut().for_each(|stream| stream.overslept_ms += ms - SILENT_MS);
        }
    }

    pub(super) fn handle_lost(&mut self, id: CollectorId) {
        self.streams.get_mut(usize::from(id)).into_iter().for_each(|stream| stream.is_lost = true);
    }

    /// When a collector last came to count as silent, or its alarms began or had a break.
    pub(super) fn last_upset(&self, now: Time) -> Time {
        let silent_from = self.each().map(|stream| stream.heard_at.plus_ms(SILENT_MS));
        silent_from.filter(|from| *from < now).fold(self.whole_from, Time::max)
    }

    /// By collector.
    pub(super) fn each(&self) -> impl Iterator<Item = &AlarmStream> {
        self.streams.iter()
    }

    /// Whether every collector that is in touch has carried out a watch.
    pub(super) fn have_answered(&self, number: u32, now: Time) -> bool {
        self.streams.iter().all(|stream| stream.answered >= number || !stream.is_present(now))
    }

    /// The newest watch for which that holds.
    pub(super) fn answered_by_all(&self, now: Time) -> u32 {
        self.each().filter(|stream| stream.is_present(now)).map(|it| it.answered).min().unwrap_or(u32::MAX)
    }

    /// Whether over two thirds of them carried it out so long ago that the others count as silent. They may hear nothing, and still be heard.
    pub(super) fn has_only_stragglers(&self, number: u32, now: Time) -> bool {
        let present = (0..).zip(&self.streams).filter(|(_, stream)| stream.is_present(now));
        let is_prompt = |id| self.answered_at(id, number).is_some_and(|at| now.ms_since(at) > SILENT_MS);
        3 * present.clone().filter(|(id, _)| is_prompt(*id)).count() > 2 * present.count()
    }

    /// Whether half of them have carried it out, which no one slow collector holds up.
    pub(super) fn have_most_answered(&self, number: u32, now: Time) -> bool {
        let present = self.streams.iter().filter(|stream| stream.is_present(now));
        2 * present.clone().filter(|stream| stream.answered >= number).count() >= present.count()
    }

    /// Takes the slices up to its own that the alarm which was handled last has left unread.
    pub(super) fn handle_unread(&mut self, id: CollectorId, unread: Range<Slice>) {
        self.streams[usize::from(id)].holes.handle(unread);
    }

    /// The latest end of any collector's hole, up to some slice.
    pub(super) fn hole_end(&self, until: Slice) -> Slice {
        let ends = self.each().flat_map(|stream| stream.holes.each()).map(|hole| hole.end);
        ends.filter(|end| *end <= until).max().unwrap_or(Slice::MIN)
    }

    /// Whether all that a collector read in some stretch of time has come. `None` if the rest may yet.
    pub(super) fn has_all(&self, id: CollectorId, stretch: Range<Time>) -> Option<bool> {
        let stream = self.streams.get(usize::from(id))?;
        let is_lost = stream
            .breaks
            .iter()
            .chain(&stream.skipped)
            .any(|lost| lost.start < stretch.end && stretch.start < lost.end);
        (is_lost || stream.read_at >= stretch.end).then_some(!is_lost)
    }
}
