//! One sequence of datagrams from an exporter: a line card, a process or an sFlow sub-agent.

use std::collections::{BTreeMap, VecDeque};

use floodwall_flow::{Datagram, Format, SampleSource, Skip, StreamId, Timeouts};
use floodwall_model::{ExporterCounters, Time};
use xxhash_rust::xxh3::xxh3_64;

use crate::backlog::{Backlog, FIRST_LOOK};
use crate::chart::{Place, Thinner};
use crate::gaps::{Lack, Marks, Reason};
use crate::margin::Margin;
use crate::pace::{LONGEST_LAG, Pace};
use crate::rate_changes::RateChanges;
use crate::sequence::{Numbers, Order, Sequence};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::succession::Tenure;
use crate::timeline::Timeline;
use crate::windows::{KEPT, Outlet, SHORTEST_WAIT};
use crate::{Flow, Sending};
use floodwall_model::routers::{MAX_ACTIVE_TIMEOUT_S, Router};

pub(crate) const WARM_UP: Ms = 5 * SECOND;
/// Windows stop waiting for an exporter that has been silent this long.
pub(crate) const GONE: Ms = 600 * SECOND;
/// How much longer than its exporter's lag a window waits.
const SLACK: Ms = SECOND;
/// A window that a prompt exporter has not moved past closes as partial this long after its end.
const PATIENCE: Ms = 3_500;
/// How far a record may be placed from its true time.
const MARGIN: Ms = 50;
/// From this many datagrams a second, a complete window is exact even if headers have whole seconds.
const BUSY: f32 = 45.0;
/// One wait for a clock can follow another, but a flood must still be blocked within three seconds.
const LONGEST_HOLD: Ms = 2_200;
/// A stall up to this long may be no more than a busy agent's scheduling.
const HICCUP: Ms = 250;
/// This much of one window's traffic, left in the next, cannot lift 0.9 times a limit over it.
const HARMLESS: Ms = 105;
/// Records that a collector holds while clocks settle, about 45 MiB: over a second of a carrier's collector.
/// Beyond that they are placed as they come.
const MAX_HELD_RECORDS: usize = 500_000;
/// sFlow data sources whose drop counters are watched, in one stream.
const MAX_SAMPLE_SOURCES: usize = 1_024;

/// What a stream needs of its exporter and collector to pass records on.
pub(crate) struct Context<'a, 'o, F> {
    pub(crate) router: &'a Router,
    pub(crate) rate_changes: &'a RateChanges,
    pub(crate) counters: &'a mut ExporterCounters,
    pub(crate) outlet: &'a mut Outlet<'o, F>,
}

pub(crate) struct Stream {
    pub(crate) sequence: Sequence,
    pub(crate) timeline: Timeline,
    pub(crate) pace: Pace,
    pub(crate) marks: Marks,
    /// It has carried traffic, and not only options or interface counters.
    pub(crate) carries_flows: bool,
    /// Windows after this expect nothing more of it.
    pub(crate) expected_until: Ms,
    pub(crate) tenure: Tenure,
    /// Some of its records have had no sampling rate of their own.
    pub(crate) needs_options: bool,
    /// See [`Sending::source`].
    source: u32,
    timeouts: Timeouts,
    /// Everything sent before this has arrived or left a hole.
    sent_through: Ms,
    /// When it last ended a silence. A backlog may follow, in any order.
    resumed_at: Ms,
    stepped_at: Ms,
    thinner: Thinner,
    backlog: Backlog,
    awaiting_clock: VecDeque<(Datagram, Ms)>,
    /// The first datagrams after a silence.
    awaiting_look: Vec<(Datagram, Ms)>,
    agent_drops: BTreeMap<u64, (u32, Ms)>,
}

fn source_of(id: &StreamId) -> u32 {
    let address = id.source.ip();
    xxh3_64(
        format!("{address} {} {} {}", id.format.name(), id.domain, id.agent.unwrap_or(address)).as_bytes(),
    ) as u32
}

impl Stream {
    pub(crate) fn new(datagram: &Datagram, arrived: Ms) -> Self {
        Self {
            sequence: Sequence::new(datagram.header.sequence, arrived),
            timeline: Timeline::new(&datagram.header, arrived),
            pace: Pace::new(arrived),
            marks: Marks::default(),
            carries_flows: false,
            expected_until: arrived + GONE,
            tenure: Tenure::new(arrived),
            needs_options: false,
            source: source_of(&datagram.header.stream),
            timeouts: Timeouts::default(),
            sent_through: LONG_AGO,
            resumed_at: LONG_AGO,
            stepped_at: LONG_AGO,
            thinner: Thinner::default(),
            backlog: Backlog::new(),
            awaiting_clock: VecDeque::new(),
            awaiting_look: Vec::new(),
            agent_drops: BTreeMap::new(),
        }
    }

    pub(crate) fn numbers(&self, datagram: &Datagram) -> Numbers {
        let counts_records = matches!(datagram.header.stream.format, Format::NetflowV5 | Format::Ipfix);
        Numbers {
            sequence: datagram.header.sequence,
            step: datagram.sequence_step(),
            own_records: counts_records.then_some(datagram.flow_records),
            templates: datagram.template_records,
            overtaken: (1..GONE).contains(&self.timeline.age(&datagram.header)),
        }
    }

    /// Whether this is a copy of a datagram too old for its bytes to be remembered.
    pub(crate) fn is_stale_copy(&self, datagram: &Datagram, arrived: Ms, remembers_since: Ms) -> bool {
        let numbers = self.numbers(datagram);
        numbers.overtaken
            && self.timeline.sent(&datagram.header, arrived).from < remembers_since
            && self.sequence.repeats(&numbers, arrived)
    }

    /// Takes in a datagram's header and counters, and returns when it was sent.
    pub(crate) fn observe<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>) -> Span
    where
        F: FnMut(&Flow<'_>),
    {
        let numbers = self.numbers(datagram);
        let order = self.sequence.order(&numbers, arrived);
        if !self.awaiting_clock.is_empty() && self.timeline.steps_back(&datagram.header, arrived, order) {
            self.release(cx);
        }
        if let Some(affected) = self.timeline.observe(datagram, arrived, order)
            && order != Order::Restart
        {
            self.note_step(affected, arrived, cx.counters);
        }
        if self.pace.is_silence(arrived - self.pace.last_heard) {
            self.resumed_at = arrived;
        }
        if arrived > self.expected_until {
            self.tenure = Tenure::new(arrived);
        }
        self.pace.observe(arrived, numbers.step.unwrap_or(0), datagram.flow_records);
        self.expected_until = self.pace.last_heard + GONE;
        self.timeouts = datagram.timeouts;
        self.needs_options |= datagram.rate_from_options;
        self.carries_flows |= datagram.flow_records > 0 || datagram.skips.get(Skip::UnknownTemplate) > 0;

        let sent = self.timeline.sent(&datagram.header, arrived);
        self.sequence.observe(&numbers, order, arrived, sent, self.pace.per_second().numbers);
        cx.counters.restarts += u64::from(order == Order::Restart && !self.sequence.is_broken());
        if order != Order::Late {
            if arrived - self.resumed_at >= SLACK {
                self.sent_through = self.sent_through.max(sent.from);
            }
            self.watch_agent_drops(&datagram.sample_sources, sent, cx.counters);
        }
        sent
    }

    fn note_step(&mut self, affected: Span, now: Ms, counters: &mut ExporterCounters) {
        self.marks.add(Reason::ClockStep, affected, 1.0);
        // One step can show in several datagrams.
        counters.clock_steps += u64::from(now - self.stepped_at > WARM_UP);
        self.stepped_at = now;
    }

    fn watch_agent_drops(&mut self, sources: &[SampleSource], sent: Span, counters: &mut ExporterCounters) {
        // A source's last sample in a datagram has its newest count.
        for source in sources.chunk_by(|a, b| a.id == b.id).filter_map(<[_]>::last) {
            let room = self.agent_drops.len() < MAX_SAMPLE_SOURCES;
            if let Some(last) = self.agent_drops.get_mut(&source.id) {
                let dropped = source.drops.wrapping_sub(last.0) as i32;
                if dropped > 0 {
                    let part = dropped as f32 / self.pace.per_second().records.max(1.0);
                    self.marks.add(Reason::AgentDrops, Span::between(last.1, sent.to), part);
                    counters.agent_drops += dropped as u64;
                }
                *last = (source.drops, sent.from);
            } else if room {
                self.agent_drops.insert(source.id, (source.drops, sent.from));
            }
        }
    }

    /// Passes on a datagram's records, or holds them until the clock has settled.
    pub(crate) fn pass_on<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>)
    where
        F: FnMut(&Flow<'_>),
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

    pub(crate) fn handle_time<F: FnMut(&Flow<'_>)>(&mut self, now: Ms, cx: &mut Context<'_, '_, F>) {
        if let Some(affected) = self.timeline.handle_time(now) {
            self.note_step(affected, now, cx.counters);
        }
        let overdue = self.awaiting_clock.front().is_some_and(|(_, arrived)| now - arrived >= LONGEST_HOLD);
        if overdue || !self.timeline.is_settling() {
            self.release_settled(cx);
        }
        if self.awaiting_look.first().is_some_and(|(_, arrived)| now - arrived >= FIRST_LOOK) {
            self.release_looked_at(cx);
        }
    }

    pub(crate) fn release<F: FnMut(&Flow<'_>)>(&mut self, cx: &mut Context<'_, '_, F>) {
        self.release_settled(cx);
        self.release_looked_at(cx);
    }

    fn release_settled<F: FnMut(&Flow<'_>)>(&mut self, cx: &mut Context<'_, '_, F>) {
        if self.awaiting_clock.is_empty() {
            return;
        }
        for (datagram, arrived) in std::mem::take(&mut self.awaiting_clock) {
            *cx.outlet.held_records -= datagram.records.len();
            self.look_and_place(&datagram, arrived, cx);
        }
    }

    fn release_looked_at<F: FnMut(&Flow<'_>)>(&mut self, cx: &mut Context<'_, '_, F>) {
        for (datagram, arrived) in std::mem::take(&mut self.awaiting_look) {
            *cx.outlet.held_records -= datagram.records.len();
            self.place(&datagram, arrived, cx);
        }
    }

    /// Returns whether a datagram must wait to be judged with the others that end a silence.
    fn watch_backlog<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>) -> bool
    where
        F: FnMut(&Flow<'_>),
    {
        if self.timeline.has_stamps() {
            return false;
        }
        let sent = self.timeline.sent(&datagram.header, arrived);
        let has_room = *cx.outlet.held_records < MAX_HELD_RECORDS;
        if !(has_room && self.backlog.is_first_look(sent)) {
            self.release_looked_at(cx);
        }
        self.backlog.observe(datagram, sent, self.pace.usual_pause());
        has_room && self.backlog.is_first_look(sent)
    }

    fn look_and_place<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>)
    where
        F: FnMut(&Flow<'_>),
    {
        if self.watch_backlog(datagram, arrived, cx) {
            *cx.outlet.held_records += datagram.records.len();
            self.awaiting_look.push((datagram.clone(), arrived));
        } else {
            self.place(datagram, arrived, cx);
        }
    }

    /// The stall in which a datagram's samples were taken, if they are a backlog with no times of its own.
    /// `shift` is true time less monotonic time.
    fn stall_of(&mut self, datagram: &Datagram, sent: Span, shift: Ms) -> Option<Span> {
        if self.timeline.has_stamps() {
            return None;
        }
        let stall = self.backlog.place(&datagram.records, sent)?;
        let silence = self.backlog.silence()?;
        let edge = Time::start_of(Time(sent.to + shift).epoch()).0 - shift;
        if silence.to - silence.from <= HICCUP && edge - silence.from <= HARMLESS {
            // It stays in the window of its stamp, so no count is in doubt.
            return Some(Span { from: stall.from.max(edge), to: stall.to.max(edge) });
        }
        self.marks.add(Reason::Stall, silence.cover(sent), 0.0);
        Some(stall)
    }

    fn place<F: FnMut(&Flow<'_>)>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>) {
        let (timeout, lag) = (self.active_timeout(cx.router), self.lag(cx.router));
        let sent = self.timeline.sent(&datagram.header, arrived);
        let (shift, precision) = (cx.outlet.windows.shift(), self.timeline.clock_precision());
        let sending = Sending {
            source: self.source,
            sequence: datagram.header.sequence,
            earliest: Time(sent.from + shift - precision),
            latest: Time(sent.to + shift),
        };
        let stall = self.stall_of(datagram, sent, shift);
        let play = self.timeline.play(self.pace.per_second().datagrams >= BUSY, shift);
        let mut placer = self.timeline.placer(datagram, arrived, timeout, lag, Margin::lean(play));
        let margin = Margin::new(play, placer.slew);
        placer.untimed = stall.map_or(placer.untimed, Place::whole);
        let (mut earliest, mut placed, mut untimed, mut late) = (sent.to, 0, 0, 0);
        let (mut first_end, mut is_loose) = (sent.to, false);
        let may_have_changed =
            datagram.rate_from_options && !cx.rate_changes.is_empty() && cx.router.sampling_rate.is_none();
        for record in &datagram.records {
            let Some(mut rate) = record.sampling_rate else { continue };
            let (Place { span, kept }, timed) = placer.place(record.times);
            let part;
            let record = if kept < 1.0 {
                self.marks.add(Reason::ClockStep, sent, 1.0);
                part = self.thinner.thin(record, kept);
                cx.counters.unusable += u64::from(part.is_none());
                let Some(part) = &part else { continue };
                part
            } else {
                record
            };
            is_loose |= margin.is_overstepped(span, shift);
            if may_have_changed && let Some(lowest) = cx.rate_changes.lowest(rate, span.from) {
                self.marks.add(Reason::RateChange, span, 1.0);
                rate = lowest;
            }
            (earliest, first_end) = (earliest.min(span.from), first_end.min(span.to));
            untimed += u64::from(!timed);
            let (stream, first) = (&datagram.header.stream, placed == 0);
            late += u64::from(cx.outlet.emit(stream, &sending, first, record, span, rate.get()));
            placed += 1;
        }
        if is_loose {
            let sent = Span { from: sent.from - margin.late(), ..sent };
            self.marks.add(Reason::LooseClock, sent, 0.0);
        }
        cx.counters.records += placed;
        cx.counters.untimed_records += untimed;
        cx.counters.late_records += late;
        // Without a sequence, nothing shows that a datagram is still on its way. Its delay must be waited out.
        let unforeseen = late > 0 && self.sequence.is_broken() && self.timeline.doubted_since().is_none();
        let lag = if unforeseen { arrived - earliest } else { sent.to - earliest };
        // What a backlog or a step makes of flows' ages is no reason to wait longer for minutes afterwards.
        if stall.is_none() && !self.timeline.follows_a_step(sent) {
            self.pace.observe_lag(lag, arrived);
            self.pace.delay.observe(sent.to - first_end, arrived);
        }
    }

    /// Counts losses and forgets what no window can ask about any more.
    pub(crate) fn tidy(&mut self, now: Ms, counters: &mut ExporterCounters) {
        let keep_from = now - KEPT - LONGEST_LAG;
        counters.lost += self.sequence.take_lost(now, keep_from);
        self.marks.forget_before(keep_from);
    }

    fn active_timeout(&self, router: &Router) -> Option<Ms> {
        let seconds = router.active_timeout_s.map(u32::from).or(self.timeouts.active_s.filter(|s| *s > 0))?;
        Some(Ms::from(seconds.min(MAX_ACTIVE_TIMEOUT_S)) * SECOND)
    }

    /// How long after traffic passes its record may be sent: the longest declared or recently seen.
    pub(crate) fn lag(&self, router: &Router) -> Ms {
        let idle = self.timeouts.idle_s.filter(|_| router.active_timeout_s.is_none());
        let declared = self.active_timeout(router).max(idle.map(|seconds| Ms::from(seconds) * SECOND));
        declared.unwrap_or(0).max(self.pace.lag.get()).min(LONGEST_LAG)
    }

    /// How old the traffic in a lost datagram may have been. A flow that ran for the whole active timeout is
    /// then delayed like any other, although none that arrived may have shown so.
    pub(crate) fn lag_of_the_lost(&self, router: &Router) -> Ms {
        let longest = self.active_timeout(router).map_or(0, |timeout| timeout + self.pace.delay.get());
        self.lag(router).max(longest.min(LONGEST_LAG))
    }

    pub(crate) fn wait(&self, router: &Router) -> Ms {
        (self.lag(router) + SLACK).max(SHORTEST_WAIT)
    }

    pub(crate) fn is_silent(&self, now: Ms) -> bool {
        self.pace.is_silence(now - self.pace.last_heard)
    }

    /// Whether it is silent, and windows still wait for it.
    pub(crate) fn is_missed(&self, now: Ms) -> bool {
        self.expected_until > now && self.is_silent(now)
    }

    /// When the datagrams that carry a window's traffic were sent.
    pub(crate) fn carrying(&self, window: Span, router: &Router) -> Span {
        Span { from: window.from - MARGIN, to: window.to + self.lag(router) + MARGIN }
    }

    /// Whether it has shown that nothing more of a window is to come.
    fn has_passed(&self, window: Span, router: &Router) -> bool {
        let doubts = self
            .timeline
            .doubted_since()
            .into_iter()
            .chain(self.backlog.silence().map(|silence| silence.from));
        let through = doubts.fold(self.sent_through, Ms::min);
        let carrying = self.carrying(window, router);
        through > carrying.to || carrying.to < self.pace.first_heard || window.from >= self.expected_until
    }

    /// Whether a window has waited long enough for this stream.
    pub(crate) fn lets_close(&self, window: Span, now: Ms, router: &Router) -> bool {
        let waited = now - window.to;
        if window.from >= self.expected_until {
            return true;
        }
        if waited < self.wait(router) || (!self.awaiting_clock.is_empty() && waited < PATIENCE) {
            return false;
        }
        let next_datagram = if self.is_silent(now) { 0 } else { self.pace.usual_pause() * 5 / 4 + SLACK / 2 };
        self.has_passed(window, router) || waited >= PATIENCE.max(self.lag(router) + next_datagram)
    }

    /// Adds what a window lacks for want of this stream's datagrams, as opposed to faults in them.
    pub(crate) fn lack_of_progress(&self, window: Span, now: Ms, router: &Router, lack: &mut Lack) {
        let warm_up = Span { from: self.pace.first_heard, to: self.pace.first_heard + WARM_UP - SECOND };
        if warm_up.overlaps(Span { from: window.from, ..self.carrying(window, router) }) {
            lack.add(Reason::WarmingUp, 1.0);
        }
        if self.lag(router) >= LONGEST_LAG && window.from < self.expected_until {
            lack.add(Reason::TooSlow, 0.0);
        }
        if !self.has_passed(window, router) {
            lack.add(if self.is_silent(now) { Reason::Silent } else { Reason::Delayed }, 1.0);
        }
    }

    /// Up to when its traffic has been passed on, if it is sending and soon will have passed on more.
    pub(crate) fn seen_through(&self, now: Ms) -> Option<Ms> {
        let held = self.awaiting_look.first().or(self.awaiting_clock.front());
        let through = held.map_or(self.sent_through, |(_, arrived)| *arrived);
        (self.carries_flows && !self.is_silent(now)).then(|| through - self.pace.present_lag.get())
    }
}
