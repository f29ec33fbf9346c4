//! One sequence of datagrams from an exporter: a line card, a process or an sFlow sub-agent.

mod batch;
mod outflow;
mod parked;

use std::collections::{BTreeMap, VecDeque};

use floodwall_flow::{Datagram, Format, SampleSource, Skip, StreamId, Timeouts};
use floodwall_model::ExporterCounters;
use xxhash_rust::xxh3::xxh3_64;

use self::parked::Parked;
use crate::Flows;
use crate::backlog::Backlog;
use crate::chart::Thinner;
use crate::gaps::{Lack, Marks, Reason};
use crate::pace::{LONGEST_LAG, Pace};
use crate::rate_changes::RateChanges;
use crate::sequence::{Numbers, Order, Sequence};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::succession::Tenure;
use crate::timeline::Timeline;
use crate::turns::Turns;
use crate::windows::{KEPT, Outlet, SHORTEST_WAIT};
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
    /// See [`crate::Sending::source`].
    source: u32,
    timeouts: Timeouts,
    /// Everything sent before this has arrived or left a hole.
    sent_through: Ms,
    /// When it last ended a silence. A backlog may follow, in any order.
    resumed_at: Ms,
    stepped_at: Ms,
    thinner: Thinner,
    turns: Turns,
    backlog: Backlog,
    awaiting_clock: VecDeque<Parked>,
    /// Datagrams that follow a silence, and are to be judged together. Each has its arrival and own time.
    awaiting_look: Vec<(Datagram, Ms, Ms)>,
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
            turns: Turns::default(),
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

    /// Whether it carries records that have no time but their datagram's.
    pub(crate) fn is_untimed(&self) -> bool {
        self.carries_flows && !self.timeline.has_stamps()
    }

    /// Takes in a datagram's header and counters, and returns when it was sent.
    pub(crate) fn observe<F>(&mut self, datagram: &Datagram, arrived: Ms, cx: &mut Context<'_, '_, F>) -> Span
    where
        F: FnMut(&Flows<'_>),
    {
        let numbers = self.numbers(datagram);
        let order = self.sequence.order(&numbers, arrived);
        // Messages that use no number share one, so nothing shows whether they were overtaken.
        let proved = if order == Order::Next && numbers.step == Some(0) { Order::Unknown } else { order };
        if self.timeline.steps_back(&datagram.header, arrived, proved) {
            self.release_looked_at(cx);
            self.abandon_held(arrived, cx);
        }
        let had_stepped_back = self.timeline.has_stepped_back();
        if let Some(affected) =
            self.timeline.observe(datagram, arrived, proved, self.sequence.skips(&numbers))
            && order != Order::Restart
        {
            self.note_step(affected, arrived, cx.counters);
            if had_stepped_back {
                self.abandon_held(arrived, cx);
            }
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
            .chain(self.backlog.silence().map(|silence| self.timeline.of_own(silence).from));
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
        let looked_at = self.awaiting_look.first().map(|(_, arrived, _)| *arrived);
        let held = looked_at.or(self.awaiting_clock.front().map(|parked| parked.arrived));
        let through = held.unwrap_or(self.sent_through);
        (self.carries_flows && !self.is_silent(now)).then(|| through - self.pace.present_lag.get())
    }
}
