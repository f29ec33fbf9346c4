//! The way of a stream's records from their datagram to the count: held while they cannot be placed, and then placed.

use floodwall_flow::{Datagram, Record};
use floodwall_model::Time;

use super::batch::{Batch, Oldest};
use super::parked::Parked;
use super::{Context, Stream};
use crate::backlog::{LOOK, Standing};
use crate::chart::Place;
use crate::gaps::Reason;
use crate::margin::Margin;
use crate::placer::Placed;
use crate::span::{Ms, SECOND, Span};
use crate::turns::Turns;
use crate::{Flows, Sending};

/// From this many datagrams a second, a complete window is exact even if headers have whole seconds.
const BUSY: f32 = 45.0;
/// One wait for a clock can follow another, but a flood must still be blocked within three seconds.
const LONGEST_HOLD: Ms = 2_200;
/// Records that a collector holds while clocks settle, about 20 MiB: over a second of a carrier's collector.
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
            self.awaiting_clock.push_back(Parked::new(datagram, arrived));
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
        let overdue = self.awaiting_clock.front().is_some_and(|parked| now - parked.arrived >= LONGEST_HOLD);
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
        for (datagram, arrived) in std::mem::take(&mut self.awaiting_clock).into_iter().map(Parked::unpack) {
            *cx.outlet.held_records -= datagram.records.len();
            self.look_and_place(&datagram, arrived, cx);
        }
    }

    /// Counts the records that were waiting for a clock which is now gone, and will never be known.
    pub(super) fn abandon_held<F: FnMut(&Flows<'_>)>(&mut self, now: Ms, cx: &mut Context<'_, '_, F>) {
        for (datagram, arrived) in std::mem::take(&mut self.awaiting_clock).into_iter().map(Parked::unpack) {
            *cx.outlet.held_records -= datagram.records.len();
            self.marks.add(Reason::ClockStep, Span { from: arrived, to: now }, 1.0);
            let sent = Span::at(arrived);
            let nowhere =
                |_: &Record| Placed { place: Place::nowhere(sent), is_timed: false, is_evidence: false };
            let sending = self.sending(&datagram, sent, cx.outlet.windows.shift());
            let (margin, marks, thinner) = (Margin::new(None, 0), &mut self.marks, &mut self.thinner);
            Batch { datagram: &datagram, sending, sent, lag: 0, margin, marks, thinner }
                .emit(false, nowhere, cx);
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

    fn sending(&self, datagram: &Datagram, sent: Span, shift: Ms) -> Sending {
        Sending {
            source: self.source,
            sequence: datagram.header.sequence,
            earliest: Time(sent.from + shift - self.timeline.clock_precision()),
            latest: Time(sent.to + shift),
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
        let shift = cx.outlet.windows.shift();
        let sending = self.sending(datagram, sent, shift);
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
        let (marks, thinner) = (&mut self.marks, &mut self.thinner);
        let batch = Batch { datagram, sending, sent: placer.sent, lag, margin, marks, thinner };
        let Oldest { start, end, was_late } = batch.emit(
            placer.backlog.is_some(),
            #[inline(always)]
            |record| placer.place(record),
            cx,
        );
        let was_moved = placer.has_moved;
        if let Some(doubt) = placer.backlog.filter(|_| was_moved).and_then(|(stall, ..)| stall.doubt()) {
            self.marks.add(Reason::Stall, self.timeline.of_own(doubt), 0.0);
        }
        // Without a sequence, nothing shows that a datagram is still on its way. Its delay must be waited out.
        let unforeseen = was_late && self.sequence.is_broken() && self.timeline.doubted_since().is_none();
        let lag = if unforeseen { arrived - start } else { sent.to - start };
        // What a backlog or a step makes of flows' ages is no reason to wait longer for minutes afterwards.
        if !was_moved && !self.timeline.follows_a_step(sent) {
            self.lags.observe(lag, sent.to - end, arrived);
        }
    }
}
