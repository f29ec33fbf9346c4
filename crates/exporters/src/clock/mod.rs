//! One of a router's clocks, and where its stamps belong in the collector's time.
//!
//! There are three time scales. A [`Stamp`] is a router's, [`Ms`] is the collector's monotonic time, and
//! [`Time`](floodwall_model::Time) is true time, which only `windows` knows. An [`Offset`] leads from the first to the second.
//!
//! The argument is that traffic is blocked falsely only if some second is given more than a second of it: over 1.11
//! from a steady router at 0.9 times a limit, or over 1.33 in a disturbance at 0.75 times. Stamps can pile up in two ways.
//!
//! - **The offset falls**, because the clock stepped ahead, a delay ended or the [`estimate`] improved. The [`fence`]
//!   makes up a small fall slowly, and takes no more evidence for the time that a large one would fill again.
//! - **Stamps are used twice**, because the clock stepped back. A header that runs back raises the same fence. Any other
//!   step back makes the stream late, as a delay does. While it is late, the [`ceiling`] keeps each second to what the
//!   stream carried before the overlap could begin, and the [`front`] says how long that overlap can be.
//!
//! Neither rule depends on telling a step from a delay. That guess only decides when the offset rises, and so which
//! windows are partial.

mod ceiling;
mod dial;
mod estimate;
mod fence;
mod front;
mod scale;

pub(crate) use self::ceiling::Ceiling;
use self::dial::Dial;
use self::estimate::Estimate;
pub(crate) use self::fence::Fence;
use self::fence::{COARSE_SLEW, Placement, QUICK_SLEW, SLEW};
use self::front::{CREDIT, Front, MEMORY};
pub(crate) use self::scale::{Offset, Stamp};
use crate::pace::RecentMax;
use crate::sequence::Order;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A router is steady while its clock and its datagrams' arrivals keep their distance to within this.
pub(crate) const STEADY: Ms = 100;
/// Records are promised to land within this of their true time.
pub(crate) const EXACT: Ms = 50;
/// A flow that ends further than this from its sending has no believable time.
pub(crate) const BELIEVABLE: Span = Span { from: -600 * SECOND, to: SECOND };
/// The quickest datagrams take up to this long. Where that and whole seconds could together make records over [`EXACT`]
/// late, they are placed up to this much earlier.
const PATH: Ms = 20;
/// A whole-second clock ticks within this time, or is not going to.
const LONGEST_TICK: Ms = 1_200;
/// A new one's flows wait this long for the tick. If it has not come by then it is about to, which says as much.
const FIRST_WAIT: Ms = 910;
/// A step back that is this short cannot lift three quarters of a limit over it.
const HARMLESS: Ms = 150;
/// Without a usable sequence, a header up to this much behind the newest is taken for reordering.
const LONGEST_REORDERING: Ms = 5 * SECOND;
/// A step's windows are partial for this long, since it may have taken a delay into the offset.
const FOLLOWED_IN: Ms = 4_900;
/// A step ahead can make a delay seem over. If the delay is draining, the offset falls within this time.
const AFTERMATH: Ms = 2 * SECOND;
/// A step takes any delay into the offset. Windows wait this long to see whether the delay ends.
const ABSORBED: Ms = 8_500;
/// Unbelievable ends that recur within this time are a habit, and not the work of a step that was taken back.
const ODD_MEMORY: Ms = 600 * SECOND;

/// When a datagram came, and what is usual for its stream.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) at: Ms,
    pub(crate) order: Order,
    /// The longest pause between its datagrams, and the longest time from a flow's start to its sending.
    pub(crate) pause: Ms,
    pub(crate) lag: Ms,
}

/// A clock as it stands for one datagram.
#[derive(Clone, Copy)]
pub(crate) struct Scale {
    /// The moment of the header's reading, and how much later that is than the estimate says.
    pub(crate) header: Ms,
    pub(crate) lateness: Ms,
    pub(crate) fence: Fence,
    /// The step back that may be hiding, unless it would be harmless.
    pub(crate) hidden: Option<Ms>,
    /// The gaps that following steps back has left in the placed time, added up.
    pub(crate) raised: Ms,
    /// A flow with an unbelievable end may have been stamped by a clock that has since stepped.
    pub(crate) has_stepped: bool,
}

pub(crate) struct Clock {
    dial: Dial,
    estimate: Estimate,
    placement: Placement,
    front: Option<Front>,
    usual_pause: Ms,
    first_heard: Ms,
    /// A new whole-second clock's flows wait for its first tick, until then at most.
    starting_until: Option<Ms>,
    /// The last unusual pause in arrivals.
    pause: Span,
    /// A step back could be hiding. That ends between these two moments, once the front is on time.
    disturbance: Option<Span>,
    /// How far the front is behind the arrivals outside disturbances.
    usual_lag: Ms,
    /// The most that it has been later than that since it was last calm.
    lateness: Ms,
    /// The length of the unusual pauses since the stream was last calm.
    paused: Ms,
    /// Windows from its start on are not yet known to be right. They are at its end, unless the offset jumps by then.
    doubt: Span,
    /// When a datagram last came late, and the latest that one has been since they began to be.
    late: (Ms, Ms),
    /// The front has been late by this much since then, and the next datagram is to follow it.
    front_stepped: Option<(Ms, Ms)>,
    /// The estimate has fallen by a step, and no record has been placed by it yet.
    has_fallen: bool,
    remainder: Ms,
    raised: Ms,
    /// When flows with unbelievable ends began to come, and when they last did.
    odd: Span,
    /// Until then the offset has only just jumped, and lateness cannot be measured against it.
    shaken_until: Ms,
    /// The longest that stamps have lately stood still while datagrams kept their pace.
    stood: RecentMax,
    /// The time whose traffic a step may have misplaced, until the stream takes note.
    pub(crate) stepped: Option<Span>,
}

impl Clock {
    pub(crate) fn new(header: Stamp, arrived: Ms) -> Self {
        let dial = Dial::new(header, arrived);
        let estimate = Estimate::new(dial.bounds(None), arrived);
        Self {
            placement: Placement::new(estimate.offset, arrived),
            dial,
            estimate,
            front: None,
            usual_pause: SECOND,
            first_heard: arrived,
            starting_until: (header.0 % SECOND == 0).then_some(arrived + FIRST_WAIT),
            pause: Span::at(LONG_AGO),
            disturbance: None,
            usual_lag: 0,
            lateness: 0,
            paused: 0,
            doubt: Span::at(LONG_AGO),
            late: (LONG_AGO, 0),
            front_stepped: None,
            has_fallen: false,
            remainder: 0,
            raised: 0,
            odd: Span::at(LONG_AGO),
            shaken_until: LONG_AGO,
            stood: RecentMax::new(MEMORY, arrived),
            stepped: None,
        }
    }

    /// A 32-bit uptime as the nearest reading that does not wrap.
    pub(crate) fn unwrap(&self, uptime: u32) -> Stamp {
        self.dial.newest + Ms::from(uptime.wrapping_sub(self.dial.newest.0 as u32).cast_signed())
    }

    /// How far behind the newest header this one is.
    pub(crate) fn age(&self, header: Stamp) -> Ms {
        self.dial.newest - header
    }

    /// A whole-second clock that stamps flows is taken to run until its first tick is overdue.
    pub(crate) fn runs(&self) -> bool {
        self.dial.runs
            || (self.dial.whole_seconds && self.front.is_some() && self.dial.watched_for() < LONGEST_TICK)
    }

    /// How long after its reading a header may have been written.
    pub(crate) fn grain(&self) -> Ms {
        if self.dial.whole_seconds && self.runs() { SECOND - 1 } else { 0 }
    }

    /// By how much the offset may be wrong, the path's own delay aside. Whole seconds fix it only as closely as
    /// datagrams follow one another.
    pub(crate) fn coarseness(&self) -> Ms {
        self.grain().min(self.usual_pause)
    }

    /// How closely its records are placed.
    pub(crate) fn precision(&self) -> Ms {
        self.coarseness() + (self.placement.offset - self.estimate.offset).max(0)
    }

    pub(crate) fn offset(&self) -> Offset {
        self.estimate.offset
    }

    /// Since when a step back may have misplaced its records.
    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        (self.doubt.to > self.dial.newest_arrived).then_some(self.doubt.from)
    }

    pub(crate) fn is_disturbed(&self) -> bool {
        self.disturbance.is_some()
    }

    /// Whether records must wait for a new clock's first tick.
    pub(crate) fn is_starting(&self) -> bool {
        self.starting_until.is_some()
    }

    /// Whether the front stands still as it does after a step back that whole seconds hide.
    pub(crate) fn is_waiting(&self) -> bool {
        self.dial.whole_seconds && self.front.as_ref().is_some_and(Front::is_behind)
    }

    /// Whether a header is so far from the last that records which wait must be placed before it is observed.
    pub(crate) fn jumps(&self, header: Stamp, arrival: Arrival) -> bool {
        let fall = self.estimate.offset - Offset::between(header, arrival.at);
        self.runs_back(header, arrival) || fall > SECOND + STEADY
    }

    /// A jump hides whether the front would have returned.
    pub(crate) fn prepare_for_jump(&mut self, now: Ms) {
        self.disturb(now, now);
    }

    /// No delay makes the headers run back while the sequence runs on.
    fn runs_back(&self, header: Stamp, arrival: Arrival) -> bool {
        let ran_back = match arrival.order {
            Order::Next => header < self.dial.newest,
            Order::Restart => true,
            Order::Unknown => self.age(header) > LONGEST_REORDERING,
            Order::Late => false,
        };
        ran_back
            && self.runs()
            && Offset::between(header, arrival.at) - self.estimate.offset >= self.grain() + STEADY
    }

    /// Takes in a datagram, with each flow's end relative to its header.
    #[inline]
    pub(crate) fn observe(&mut self, header: Stamp, ends: impl Iterator<Item = Ms>, arrival: Arrival) {
        let (now, runs_back) = (arrival.at, self.runs_back(header, arrival));
        // A backlog that comes out of order shows a step back by an older datagram with a later header.
        if arrival.order == Order::Late && self.age(header) < -STEADY && now - self.pause.to < SECOND {
            self.placement.raise((self.placement.offset.moment_of(header) + self.grain()).min(now), SECOND);
            self.note_step(Span { from: self.pause.from, to: now });
        }
        if arrival.order == Order::Late || (header < self.dial.newest && !runs_back) {
            return;
        }
        let (last_heard, advance) = (self.dial.newest_arrived, header - self.dial.newest);
        self.observe_pause(last_heard, arrival);
        self.dial.advance(header, now);
        if runs_back {
            self.front = None;
        }
        let latest_end = self.observe_flows(header, ends, runs_back, now);
        if !self.dial.whole_seconds || self.dial.ticked_at - self.dial.ticked_after <= STEADY {
            self.starting_until = None;
        }
        let (bounds, before, was_late) =
            (self.dial.bounds(latest_end), self.estimate.offset, self.estimate.late_since);
        if runs_back || !self.runs() {
            self.estimate = Estimate::new(bounds, now);
        } else {
            self.has_fallen |= self.estimate.observe(bounds, self.coarseness().max(STEADY - 1), now);
        }
        let front_stepped = self.front_stepped.take();
        if runs_back {
            self.placement.raise(now.max(self.placement.filled), 0);
            self.placement.set_back(self.estimate.offset - before, arrival.lag);
            return self.note_jump(SECOND / 2, now, arrival.lag);
        }
        if let Some(since) = self.estimate.late_since {
            let late = bounds.low - self.estimate.offset;
            self.late = (now, late.max(if was_late.is_some() { self.late.1 } else { 0 }));
            self.disturb(now, now + MEMORY);
            self.doubt((since - self.grain() - STEADY).min(now - late), now + AFTERMATH);
            if !self.dial.whole_seconds {
                self.note_short_advance((now - last_heard).min(self.usual_pause) - advance, now);
            }
        } else if was_late
            .is_some_and(|since| now - since > SECOND / 4 && self.is_step(self.late.1, since, now))
        {
            // A step ahead has undone it.
            self.note_step(Span { from: self.doubt.from - arrival.lag, to: now - self.grain() });
        }
        let rise = self.estimate.rise();
        let level = self.estimate.late_since.filter(|_| self.estimate.is_level()).map(|since| (since, rise));
        if let Some((since, late)) =
            front_stepped.or(level).filter(|(since, late)| self.is_step(*late, *since, now))
        {
            self.follow_step_back(rise.clamp(0, late + STEADY), late, since, arrival.lag, now);
        } else if self.estimate.has_lasted(now) {
            self.follow_step_back(rise, rise, LONG_AGO, arrival.lag, now);
        }
    }

    fn observe_pause(&mut self, last_heard: Ms, Arrival { at: now, pause, .. }: Arrival) {
        // The pauses that a delay makes are not usual.
        self.usual_pause =
            if self.estimate.late_since.is_some() { self.usual_pause.min(pause) } else { pause };
        let length = now - last_heard - self.usual_pause;
        if self.estimate.late_since.is_none() && now - self.pause.to > 2 * SECOND {
            self.paused = 0;
        }
        if length > STEADY {
            self.paused += length;
            self.pause = Span { from: now - length, to: now };
            // A backlog that takes longer than this to drain is too slow to hide anything.
            self.disturb(now, now + 2 * SECOND + 4 * length.min(MEMORY));
        }
    }

    /// Returns the latest end of a datagram's flows.
    #[inline]
    fn observe_flows(
        &mut self,
        header: Stamp,
        ends: impl Iterator<Item = Ms>,
        ran_back: bool,
        now: Ms,
    ) -> Option<Stamp> {
        // A pause can hide a step back from the header. Flows from before it end after their header, but not after now.
        let ahead = if ran_back { 0 } else { now - self.estimate.offset.moment_of(header) };
        let believable = BELIEVABLE.from..ahead.max(BELIEVABLE.to);
        let odd = &mut self.odd;
        let is_believable = |end: &Ms| {
            if !believable.contains(end) {
                *odd = Span { from: if now - odd.to < ODD_MEMORY { odd.from } else { now }, to: now };
            }
            believable.contains(end)
        };
        let mut ends = ends.filter(is_believable).map(|end| header + end).peekable();
        let first = *ends.peek()?;
        if self.front.is_none() && self.placement.filled == LONG_AGO && self.dial.watched_for() < 2 * SECOND {
            self.starting_until = Some(now + FIRST_WAIT);
        }
        Some(self.front.get_or_insert_with(|| Front::new(first, now)).observe(ends, now, self.usual_pause))
    }

    /// A fine header has advanced by this much less than the time since the last.
    fn note_short_advance(&mut self, short: Ms, now: Ms) {
        self.stood.observe(short, now);
        if short > HARMLESS && self.front.is_none() {
            // Samples have no ends that the ceiling could go by.
            self.placement.raise(self.placement.filled, 0);
        }
    }

    /// Whether a lateness is the clock's doing. A delay begins with a pause, or grows by degrees, and leaves flows in
    /// their order. A step does none of that.
    fn is_step(&self, rise: Ms, since: Ms, now: Ms) -> bool {
        let is_idle = self.dial.whole_seconds && self.front.is_none();
        let has_stood = now - since < MEMORY
            && rise <= SECOND + 2 * self.usual_pause + STEADY
            && 2 * self.paused < rise
            && (is_idle || self.stood.get() >= ((rise - CREDIT) / 2).max(rise * 3 / 4 - STEADY));
        let has_receded = self.front.as_ref().is_some_and(|front| {
            let (at, by) = front.receded;
            at > since - 2 * SECOND && rise <= by + STEADY
        });
        has_stood || has_receded
    }

    fn follow_step_back(&mut self, rise: Ms, late: Ms, since: Ms, lag: Ms, now: Ms) {
        self.estimate.raise(rise, now);
        self.front.iter_mut().for_each(|front| front.follow(late));
        (self.lateness, self.usual_lag) = (0, self.usual_lag + late - rise);
        let back = (self.estimate.offset - self.placement.offset).max(0);
        self.placement.set_back(back, lag);
        self.raised += back;
        // A router that turns its flows' times into times of day as they leave has moved them back by the step.
        let moved = if self.dial.whole_seconds { rise.min(SECOND - 2 * STEADY) } else { 0 };
        let from = self.doubted_since().unwrap_or(now) - moved - lag;
        // Flows from before a jump make the front stand still too, and that step has been noted.
        let to = if since > self.shaken_until { since - self.grain() + FOLLOWED_IN } else { now };
        self.note_step(Span { from, to: to.max(now) });
        self.doubt.to = now;
    }

    /// The offset has jumped. The step may have gone unseen for as long as `unseen`, or since a pause began.
    fn note_jump(&mut self, unseen: Ms, now: Ms, lag: Ms) {
        let paused = (now - self.pause.to < SECOND).then_some(self.pause.from);
        let from = self.doubted_since().into_iter().chain(paused).fold(now - unseen, Ms::min) - lag;
        self.note_step(Span { from, to: now - self.usual_pause - self.grain() + FOLLOWED_IN });
        self.placement.fence.earliest = from;
        if now - self.late.0.max(self.pause.to) < AFTERMATH {
            self.doubt = Span { from: now, to: now + ABSORBED };
        }
        self.shaken_until = now + lag.min(2 * SECOND) + SECOND;
        self.disturb(self.shaken_until, self.shaken_until + MEMORY);
    }

    fn doubt(&mut self, from: Ms, to: Ms) {
        let span = Span { from, to };
        self.doubt = if self.doubt.to > self.dial.newest_arrived { self.doubt.cover(span) } else { span };
    }

    fn note_step(&mut self, affected: Span) {
        self.stepped = Some(self.stepped.map_or(affected, |earlier| earlier.cover(affected)));
    }

    /// Begins or lengthens a disturbance.
    fn disturb(&mut self, at_least: Ms, at_most: Ms) {
        let ends = self.disturbance.unwrap_or(Span::at(LONG_AGO));
        self.disturbance = Some(Span { from: ends.from.max(at_least), to: ends.to.max(at_most) });
    }

    /// By how much the front is later than is usual.
    fn lateness(&self) -> Ms {
        self.front.as_ref().map_or(0, |front| front.distance() - self.estimate.offset - self.usual_lag)
    }

    pub(crate) fn handle_time(&mut self, now: Ms) {
        self.starting_until.take_if(|until| now >= *until);
        let is_waiting = self.is_waiting();
        if is_waiting {
            self.disturbance.iter_mut().for_each(|ends| ends.from = ends.from.max(now + EXACT));
        }
        let is_on_time = self.estimate.late_since.is_none() && self.lateness() <= STEADY;
        self.disturbance.take_if(|ends| now > if is_on_time { ends.from } else { ends.to });
        if let Some(front) =
            self.front.as_ref().filter(|_| self.disturbance.is_none() || now < self.shaken_until)
        {
            self.usual_lag = front.usual_distance() - self.estimate.offset;
            self.lateness = if is_waiting { self.lateness } else { 0 };
        }
        self.lateness = self.lateness.max(self.lateness());
        // A fine header shows any step by itself, so only whole seconds go by the front.
        let Some(front) = self.front.as_mut().filter(|_| self.dial.whole_seconds) else {
            return self.stood.observe(0, now);
        };
        self.stood.observe(front.standing, now);
        let suspicion = front.suspicion;
        let is_heard = now - self.dial.newest_arrived <= SECOND;
        if let Some(wait) = front.handle_time(now, is_heard) {
            if is_heard
                && self.estimate.late_since.is_none()
                && front.is_thin(wait)
                && now > self.shaken_until
            {
                self.disturbance = None;
            } else {
                self.front_stepped = front.surely_late(wait).map(|late| (wait.since, late));
                self.disturb(now, now + 2 * SECOND);
            }
        }
        if let Some(wait) = suspicion {
            self.doubt(
                wait.since - self.grain() - STEADY,
                now + if self.front_stepped.is_some() { AFTERMATH } else { 0 },
            );
        }
    }

    /// Prepares to place a datagram's records.
    pub(crate) fn place(&mut self, header: Stamp, arrived: Ms, lag: Ms) -> Scale {
        let target = self.estimate.offset + -(self.coarseness() + PATH - EXACT).clamp(0, PATH);
        if !self.runs() {
            self.placement.offset = Offset::between(header, arrived);
        } else if self.dial.whole_seconds && self.front.is_none() {
            // Its whole seconds have stamped no flow, so there is nothing to keep apart.
            self.placement.offset = target;
        } else {
            let is_coarse = self.coarseness() > EXACT + PATH;
            let has_fallen = std::mem::take(&mut self.has_fallen);
            let tolerated = if is_coarse && !has_fallen { 2 * (self.coarseness() + STEADY) } else { STEADY };
            let is_quick =
                arrived < self.shaken_until + 2 * SECOND || arrived - self.first_heard < FOLLOWED_IN;
            let slew = if is_quick {
                QUICK_SLEW
            } else if is_coarse {
                COARSE_SLEW
            } else {
                SLEW
            };
            let fall = self.placement.offset - target;
            if self.placement.follow(target, tolerated, slew, lag, arrived) {
                // Records that a coarse clock misplaced by less than this were as exact as it allows.
                let is_within_precision = is_coarse && fall - self.remainder <= self.coarseness() + STEADY;
                if !is_within_precision || self.doubted_since().is_some() || arrived < self.shaken_until {
                    self.note_jump((self.grain() - fall).max(SECOND / 2), arrived, lag);
                } else {
                    self.disturb(arrived + SECOND, arrived + MEMORY);
                }
            }
            self.remainder = self.placement.offset - target;
        }
        let Placement { offset, fence, .. } = self.placement;
        Scale {
            header: offset.moment_of(header),
            lateness: offset - target,
            fence,
            hidden: self.hidden(arrived),
            raised: self.raised,
            has_stepped: fence.stands() || (self.front.is_some() && arrived - self.odd.from < AFTERMATH),
        }
    }

    /// A step back is no longer than the flows' disorder, nor than the front's lateness.
    fn hidden(&self, arrived: Ms) -> Option<Ms> {
        let front = self.front.as_ref().filter(|_| self.disturbance.is_some())?;
        let is_unknown = arrived <= self.shaken_until || arrived - front.receded.0 < SECOND;
        let late = if is_unknown { Ms::MAX } else { self.lateness.max(self.lateness()) };
        (late.min(front.reach()) > HARMLESS).then(|| front.reach())
    }

    /// Records have been placed up to this moment.
    pub(crate) fn fill(&mut self, moment: Ms) {
        self.placement.filled = self.placement.filled.max(moment);
    }
}
