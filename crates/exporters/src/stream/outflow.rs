//! The way of a stream's records from their datagram to the count: held while they cannot be placed, and then placed.

use floodwall_flow::{Datagram, Record};
use floodwall_model::Time;

use super::{Context, Stream};
use crate::backlog::{LOOK, Standing};
use crate::chart::{Place, Thinner};
use crate::gaps::{Marks, Reason};
use crate::margin::Margin;
use crate::placer::{Placed, Placer};
use crate::span::{Ms, SECOND, Span};
use crate::turns::Turns;
use crate::{Flows, Sending};

/// From this many datagrams a second, a complete window is exact even if headers have whole seconds.
const BUSY: f32 = 45.0;
/// One wait for a clock can follow another, but a flood must still be blocked within three seconds.
const LONGEST_HOLD: Ms = 2_200;
/// Records that a collector holds while clocks settle, about 45 MiB: over a second of a carrier's collector.
/// Beyond that they are placed as they come.
const MAX_HELD_RECORDS: usize = 500_000;

impl Stream {
    /// Passes on a datagram's records, or holds them until the clock has settled.
    pub(crate) fn pass_on<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>)
    where
        F: FnMut(&Flows<'_>),
    {
        if datagram.records.is_empty() {
            // Interface counters show that an agent with no samples has not stalled.
            if !self.timeline.is_settling() {
                self.watch_backlog(datagram, arrived, cx);
            }
        } else if self.timeline.is_settling() && *cx.outlet.held_records < MAX_HELD_RECORDS {
            *cx.outlet.held_records += datagram.records.len();
            self.awaiting_clock.push_back((datagram.clone(), arrived));
        } else {
            if self.timeline.is_settling() {
                self.timeline.stop_settling();
            }
            self.release_settled(cx);
            self.look_and_place(datagram, arrived, cx);
        }
    }

    pub(crate) fn handle_time<F: FnMut(&Flows<'_>)>(&mut self, now: Ms, cx: &mut Context<'_, '_, F>) {
        if let Some(affected) = self.timeline.handle_time(now) {
            self.note_step(affected, now, cx.counters);
        }
        let overdue = self.awaiting_clock.front().is_some_and(|(_, arrived)| now - arrived >= LONGEST_HOLD);
        if overdue || !self.timeline.is_settling() {
            self.release_settled(cx);
        }
        if self.awaiting_look.first().is_some_and(|(_, arrived, _)| now - arrived >= LOOK) {
            self.release_looked_at(cx);
        }
    }

    pub(crate) fn release<F: FnMut(&Flows<'_>)>(&mut self, cx: &mut Context<'_, '_, F>) {
        self.release_settled(cx);
        self.release_looked_at(cx);
    }

    fn release_settled<F: FnMut(&Flows<'_>)>(&mut self, cx: &mut Context<'_, '_, F>) {
        if self.awaiting_clock.is_empty() {
            return;
        }
        for (datagram, arrived) in std::mem::take(&mut self.awaiting_clock) {
            *cx.outlet.held_records -= datagram.records.len();
            self.look_and_place(&datagram, arrived, cx);
        }
    }

    /// Leaves out the records that were waiting for a clock which is now gone, and will never be known.
    pub(super) fn abandon_held<F>(&mut self, now: Ms, cx: &mut Context<'_, '_, F>) {
        for (datagram, arrived) in std::mem::take(&mut self.awaiting_clock) {
            *cx.outlet.held_records -= datagram.records.len();
            cx.counters.unusable += datagram.records.len() as u64;
            self.marks.add(Reason::ClockStep, Span { from: arrived, to: now }, 1.0);
        }
    }

    pub(super) fn release_looked_at<F: FnMut(&Flows<'_>)>(&mut self, cx: &mut Context<'_, '_, F>) {
        for (datagram, arrived, own) in std::mem::take(&mut self.awaiting_look) {
            *cx.outlet.held_records -= datagram.records.len();
            self.place(&datagram, arrived, Standing::Judged(own), cx);
        }
    }

    fn watch_backlog<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>) -> Standing
    where
        F: FnMut(&Flows<'_>),
    {
        if self.timeline.has_stamps() {
            return Standing::AsStamped;
        }
        let own = self.timeline.own_time(&datagram.header, arrived);
        if !self.backlog.is_looking(own) {
            self.release_looked_at(cx);
        }
        self.backlog.observe(datagram, own, arrived)
    }

    fn look_and_place<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>)
    where
        F: FnMut(&Flows<'_>),
    {
        let standing = self.watch_backlog(datagram, arrived, cx);
        let Standing::Judged(own) = standing else {
            return self.place(datagram, arrived, standing, cx);
        };
        *cx.outlet.held_records += datagram.records.len();
        self.awaiting_look.push((datagram.clone(), arrived, own));
        if *cx.outlet.held_records >= MAX_HELD_RECORDS {
            self.release_looked_at(cx);
        }
    }

    fn place<F: FnMut(&Flows<'_>)>(
        &mut self,
        datagram: &Datagram,
        arrived: Ms,
        standing: Standing,
        cx: &mut Context<'_, '_, F>,
    ) {
        let (timeout, lag) = (self.active_timeout(cx.router), self.lag(cx.router));
        let sent = self.timeline.sent(&datagram.header, arrived);
        let (shift, precision) = (cx.outlet.windows.shift(), self.timeline.clock_precision());
        let sending = Sending {
            source: self.source,
            sequence: datagram.header.sequence,
            earliest: Time(sent.from + shift - precision),
            latest: Time(sent.to + shift),
        };
        let play = self.timeline.play(self.pace.per_second().datagrams >= BUSY, shift);
        let mut placer = self.timeline.placer(datagram, arrived, timeout, lag, Margin::lean(play));
        let margin = Margin::new(play, placer.slew);
        placer.is_crowded = standing == Standing::NoEvidence;
        if let Standing::Judged(own) = standing {
            let into_window = (placer.place_by_header(None).span.to + shift).rem_euclid(SECOND);
            placer.backlog = self.backlog.stall(own - into_window).map(|stall| (stall, own, shift));
        }
        if let Some(turn) = placer.turn.filter(|turn| Turns::is_long(*turn)) {
            let placed = Time(placer.place_by_header(None).span.to + shift);
            placer.is_crowded |= !self.turns.admit(turn.to, placed);
        }
        let batch = Batch { datagram, sending, margin, marks: &mut self.marks, thinner: &mut self.thinner };
        let Oldest { start, end, was_late } = batch.emit(&mut placer, cx);
        let was_moved = placer.has_moved;
        if let Some(doubt) = placer.backlog.filter(|_| was_moved).and_then(|(stall, ..)| stall.doubt()) {
            self.marks.add(Reason::Stall, self.timeline.of_own(doubt), 0.0);
        }
        // Without a sequence, nothing shows that a datagram is still on its way. Its delay must be waited out.
        let unforeseen = was_late && self.sequence.is_broken() && self.timeline.doubted_since().is_none();
        let lag = if unforeseen { arrived - start } else { sent.to - start };
        // What a backlog or a step makes of flows' ages is no reason to wait longer for minutes afterwards.
        if !was_moved && !self.timeline.follows_a_step(sent) {
            self.pace.observe_lag(lag, arrived);
            self.pace.delay.observe(sent.to - end, arrived);
        }
    }
}

/// The records of one datagram, on their way out.
struct Batch<'a> {
    datagram: &'a Datagram,
    sending: Sending,
    margin: Margin,
    marks: &'a mut Marks,
    thinner: &'a mut Thinner,
}

/// The earliest start and end of some records, and whether any was for a window that had closed as complete.
struct Oldest {
    start: Ms,
    end: Ms,
    was_late: bool,
}

impl Batch<'_> {
    fn emit<F: FnMut(&Flows<'_>)>(self, placer: &mut Placer<'_>, cx: &mut Context<'_, '_, F>) -> Oldest {
        let Self { datagram, sending, margin, marks, thinner } = self;
        let (stream, sending, sent, shift) =
            (&datagram.header.stream, &sending, placer.sent, cx.outlet.windows.shift());
        let (mut oldest, mut is_loose) = (Span::at(sent.to), false);
        let (mut placed, mut untimed, mut late) = (0, 0, 0);
        let may_have_changed =
            datagram.rate_from_options && !cx.rate_changes.is_empty() && cx.router.sampling_rate.is_none();
        // Records with the same times have the same place, unless they are a backlog, which is judged by address.
        let is_backlog = placer.backlog.is_some();
        let are_alike = |a: &Record, b: &Record| a.times == b.times && a.sampling_rate == b.sampling_rate;
        for records in datagram.records.chunk_by(|a, b| !is_backlog && are_alike(a, b)) {
            let Some(mut rate) = records[0].sampling_rate else { continue };
            let Placed { place: Place { span, kept }, is_timed, is_evidence } = placer.place(&records[0]);
            let parts: Vec<_>;
            let records = if kept < 1.0 {
                marks.add(Reason::ClockStep, sent, 1.0);
                parts = records.iter().filter_map(|record| thinner.thin(record, kept)).collect();
                cx.counters.unusable += (records.len() - parts.len()) as u64;
                if parts.is_empty() {
                    continue;
                }
                &parts
            } else {
                records
            };
            is_loose |= margin.is_overstepped(span, shift);
            if may_have_changed && let Some(lowest) = cx.rate_changes.lowest(rate, span.from) {
                marks.add(Reason::RateChange, span, 1.0);
                rate = lowest;
            }
            oldest = Span { from: oldest.from.min(span.from), to: oldest.to.min(span.to) };
            let (start, end, first) = (Time(span.from + shift), Time(span.to + shift), placed == 0);
            let flows = Flows { stream, sending, first, records, start, end, rate: rate.get(), is_evidence };
            let count = records.len() as u64;
            untimed += count * u64::from(!is_timed);
            late += count * u64::from(cx.outlet.emit(&flows));
            placed += count;
        }
        if is_loose {
            marks.add(Reason::LooseClock, Span { from: sent.from - margin.late(), ..sent }, 0.0);
        }
        cx.counters.records += placed;
        cx.counters.untimed_records += untimed;
        cx.counters.late_records += late;
        Oldest { start: oldest.from, end: oldest.to, was_late: late > 0 }
    }
}
