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
mod disturbance;
mod estimate;
mod fence;
mod front;
mod scale;
mod steps;

pub(crate) use self::ceiling::Ceiling;
use self::dial::Dial;
use self::disturbance::Disturbance;
use self::estimate::Estimate;
pub(crate) use self::fence::Fence;
use self::fence::{COARSE_SLEW, Placement, QUICK_SLEW, SLEW};
use self::front::{Front, LUCK, MEMORY, SURE};
pub(crate) use self::scale::{Offset, Stamp};
use self::steps::{AFTERMATH, FOLLOWED_IN, Steps};
use crate::sequence::Order;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A router is steady while its clock and its datagrams' arrivals keep their distance to within this.
pub(crate) const STEADY: Ms = 100;
/// Records are promised to land within this of their true time.
pub(crate) const EXACT: Ms = 50;
/// A flow that ends further than this from its sending has no believable time.
pub(crate) const BELIEVABLE: Span = Span { from: -600 * SECOND, to: SECOND };
/// A step back that is this short cannot lift three quarters of a limit over it.
const HARMLESS: Ms = 150;
/// The quickest datagrams take up to this long. Where that and whole seconds could together make records over [`EXACT`]
/// late, they are placed up to this much earlier.
const PATH: Ms = 20;
/// A whole-second clock ticks within this time, or is not going to.
const LONGEST_TICK: Ms = 1_200;
/// A new one's flows wait this long for the tick. If it has not come by then it is about to, which says as much.
const FIRST_WAIT: Ms = 910;
/// Without a usable sequence, a header up to this much behind the newest is taken for reordering.
const LONGEST_REORDERING: Ms = 5 * SECOND;
/// Unbelievable ends that recur within this time are a habit, and not the work of a step that was taken back.
const HABIT: Ms = 30 * SECOND;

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
    /// The longest stretch of stamps that a step back may have crowded, unless it would be harmless.
    pub(crate) hidden: Option<Ms>,
    /// The gaps that following steps back has left in the placed time, added up.
    pub(crate) gaps: Ms,
    /// A flow with an unbelievable end may have been stamped before a step.
    pub(crate) has_stepped: bool,
}

pub(crate) struct Clock {
    dial: Dial,
    estimate: Estimate,
    placement: Placement,
    front: Option<Front>,
    disturbance: Disturbance,
    steps: Steps,
    usual_pause: Ms,
    first_heard: Ms,
    /// A new whole-second clock's flows wait for its first tick, until then at most.
    starting_until: Option<Ms>,
    /// When the front stood still, and how late it has stayed. The next datagram follows that step.
    front_stepped: Option<(Ms, Ms)>,
    /// When flows with unbelievable ends began to come, and when they last did.
    unbelievable: Span,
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
            disturbance: Disturbance::NONE,
            steps: Steps::new(arrived),
            usual_pause: SECOND,
            first_heard: arrived,
            starting_until: (header.0 % SECOND == 0).then_some(arrived + FIRST_WAIT),
            front_stepped: None,
            unbelievable: Span::at(LONG_AGO),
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
        let placed = self.placement.offset;
        self.coarseness() + (placed - self.estimate.offset).max(self.target() - placed).max(0)
    }

    pub(crate) fn offset(&self) -> Offset {
        self.estimate.offset
    }

    /// Since when a step back may have misplaced its records.
    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        self.steps.doubted_since(self.dial.newest_arrived)
    }

    /// The time whose traffic steps may have misplaced since this was last asked.
    pub(crate) fn take_step(&mut self) -> Option<Span> {
        self.steps.spoiled.take()
    }

    pub(crate) fn is_disturbed(&self) -> bool {
        self.disturbance.is_on()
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
        self.disturbance.extend(now, now);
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
        let (Arrival { at: now, order, lag, .. }, runs_back) = (arrival, self.runs_back(header, arrival));
        // A backlog that comes out of order shows a step back by an older datagram with a later header.
        if order == Order::Late && self.age(header) < -STEADY && now - self.steps.pause.to < SECOND {
            self.placement.raise((self.placement.offset.moment_of(header) + self.grain()).min(now), SECOND);
            self.steps.spoil_doubted(Span::at(now), lag, now);
        }
        if order == Order::Late || (header < self.dial.newest && !runs_back) {
            return;
        }
        let (pause, advance) = (now - self.dial.newest_arrived, header - self.dial.newest);
        let (before, was_late) = (self.estimate.offset, self.estimate.late_since);
        // The pauses that a delay makes are not usual.
        self.usual_pause = arrival.pause.min(if was_late.is_some() { self.usual_pause } else { Ms::MAX });
        let unusual = pause - self.usual_pause;
        self.steps.note_pause(unusual, now);
        if unusual > HARMLESS {
            // A backlog that takes longer than this to drain is too slow to hide anything.
            self.disturbance.extend(now, now + 2 * SECOND + 4 * unusual.min(MEMORY));
            self.steps.doubt(now - pause, now, if self.dial.whole_seconds { AFTERMATH } else { 0 });
        }
        self.dial.advance(header, now);
        self.front.take_if(|_| runs_back);
        let latest_end = self.observe_flows(header, ends, runs_back, now);
        if !self.dial.whole_seconds || self.dial.tick_seen_within() <= STEADY {
            self.starting_until = None;
        }
        let bounds = self.dial.bounds(latest_end);
        if runs_back || !self.runs() {
            self.estimate = Estimate::new(bounds, now);
        } else {
            let blur = if self.dial.tick_seen_within() <= EXACT { 0 } else { self.coarseness() };
            self.estimate.observe(
                bounds,
                blur.max(STEADY - 1),
                !(self.disturbance.is_on() && self.steps.has_paused(now)),
                now,
            );
        }
        if runs_back {
            self.placement.restart(self.estimate.offset - before, lag, now);
            self.front_stepped = None;
            self.note_jump(SECOND / 2, true, now, lag);
            self.disturbance.shake(now, lag, false);
        } else if was_late.or(self.estimate.late_since).is_some() || self.front_stepped.is_some() {
            self.observe_lateness(bounds.low - self.estimate.offset, was_late, (pause, advance), arrival);
        }
        if !self.dial.whole_seconds && unusual <= 0 && before - self.estimate.offset > PATH {
            self.placement.close_gap((advance - self.usual_pause).min(before - self.estimate.offset));
        }
        if self.estimate.is_draining() {
            self.steps.prolong(now);
        }
        if bounds.high - self.estimate.offset < STEADY {
            self.steps.note_on_time();
        }
        if self.front.as_ref().is_some_and(|front| front.receded.at == now && front.receded.by > 2 * HARMLESS)
        {
            self.disturbance.extend(now + SECOND, now + MEMORY);
        }
        if self.estimate.offset - before > EXACT && was_late.is_some() {
            self.steps.spoil_doubted(Span::at(now), lag, now);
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
        let grain = self.grain();
        let (believable, seen) = (BELIEVABLE.from..ahead.max(BELIEVABLE.to), &mut self.unbelievable);
        let is_believable = |end: &Ms| {
            if !believable.contains(end) {
                *seen = Span { from: if now - seen.to < HABIT { seen.from } else { now }, to: now };
            }
            believable.contains(end)
        };
        // Just after a jump, a flow that ends after its header was stamped before it.
        let last = if ran_back || now < self.disturbance.shaken_until { grain } else { Ms::MAX };
        let mut ends =
            ends.filter(is_believable).filter(|end| *end <= last).map(|end| header + end).peekable();
        let first = *ends.peek()?;
        if self.front.is_none()
            && self.placement.filled == LONG_AGO
            && self.dial.watched_for() < 2 * SECOND
            && self.dial.tick_seen_within() > SECOND / 2
        {
            self.starting_until = Some(now + FIRST_WAIT);
        }
        Some(self.front.get_or_insert_with(|| Front::new(first, now)).observe(ends, now, self.usual_pause))
    }

    /// Takes a datagram that is `late`, or follows one that was, and follows a step back if that is the cause.
    #[cold]
    fn observe_lateness(
        &mut self,
        late: Ms,
        was_late: Option<Ms>,
        (pause, advance): (Ms, Ms),
        arrival: Arrival,
    ) {
        let Arrival { at: now, lag, .. } = arrival;
        if let Some(since) = self.estimate.late_since {
            self.disturbance.extend(now, now + MEMORY);
            self.steps.note_late(late, since - self.grain() - STEADY, now);
            let stood = if self.dial.whole_seconds { 0 } else { pause.min(self.usual_pause) - advance };
            self.steps.stood.observe(stood + if stood > HARMLESS { self.steps.stood.get() } else { 0 }, now);
            if stood > HARMLESS * if self.front.is_some() { 2 } else { 1 } {
                // The header has all but proved a step, and samples have no ends that the ceiling could go by.
                let header = self.placement.offset.moment_of(self.dial.newest);
                self.placement.raise(self.placement.filled.max(header + stood), stood);
            }
        } else if let Some(since) = was_late.filter(|since| now - since > SECOND / 4) {
            // A step ahead can undo a step back, or hide a delay.
            if self.is_step(self.steps.latest, since, now) {
                self.steps.spoil_doubted(Span::at(now - self.grain()), lag, now);
            } else if pause - self.usual_pause <= STEADY && advance - self.grain() - self.usual_pause > EXACT
            {
                self.steps.absorb(now);
            }
        }
        let rise = self.estimate.rise();
        let level = self.estimate.late_since.filter(|_| self.estimate.is_level()).map(|since| (since, rise));
        let step = self
            .front_stepped
            .take()
            .or(level)
            .filter(|(since, late)| *late <= STEADY + PATH / 2 || self.is_step(*late, *since, now));
        let Some((since, late)) = step.or(self.estimate.has_lasted(now).then_some((LONG_AGO, rise))) else {
            return;
        };
        let rise = rise.clamp(0, late + STEADY);
        self.estimate.raise(rise, now);
        self.front.iter_mut().for_each(|front| front.follow(late));
        self.disturbance.follow(late - rise);
        self.placement.rise_to(self.estimate.offset, lag);
        let to = now.max(since - self.grain() + FOLLOWED_IN);
        self.steps.spoil_doubted(Span { from: now, to }, lag, now);
        self.steps.settle(now);
    }

    /// Whether a lateness is the clock's doing. No delay puts flows out of their order.
    fn is_step(&self, late: Ms, since: Ms, now: Ms) -> bool {
        let could_hide = now - since < MEMORY && late <= SECOND + 2 * self.usual_pause + STEADY;
        let mut receded = self.front.iter().map(|front| front.receded);
        // A small lateness costs little if it is mistaken, and among few flows in no order the front often stands still.
        let is_luck = |front: &Front| {
            late > 2 * HARMLESS && front.surprise(self.steps.stood.get(), front.rate()) < LUCK
        };
        (could_hide
            && self.steps.is_sudden(late)
            && !(self.dial.whole_seconds && self.front.as_ref().is_none_or(is_luck)))
            || receded.any(|receded| receded.at > since - 2 * SECOND && late <= 2 * receded.by + STEADY)
    }

    /// The offset has jumped, by a step that may have gone unseen for this long.
    fn note_jump(&mut self, unseen: Ms, is_new: bool, now: Ms, lag: Ms) {
        let to = if is_new { now - self.usual_pause - self.grain() + FOLLOWED_IN } else { now };
        let sent = Span { from: now - unseen, to };
        self.placement.fence.earliest = self.steps.spoil_doubted(sent, lag, now);
        self.steps.absorb(now);
    }

    pub(crate) fn handle_time(&mut self, now: Ms) {
        self.starting_until.take_if(|until| now >= *until);
        let (is_late, waits, grain) = (self.estimate.late_since.is_some(), self.is_waiting(), self.grain());
        self.disturbance.handle_time(now, self.front.as_ref(), self.estimate.offset, is_late, waits);
        // A fine header shows any step by itself, so only whole seconds go by the front.
        let front = self.front.as_mut().filter(|_| grain > 0);
        self.steps.stood.observe(front.as_ref().map_or(0, |front| front.standing), now);
        let Some(front) = front else { return };
        self.disturbance.observe_front(front, now);
        // A router that turns its flows' times into times of day as they leave moves them back by the step.
        let doubted = front.suspicion.map(|wait| wait.since - HARMLESS - front.standing.min(SECOND));
        let is_heard = now - self.dial.newest_arrived <= SECOND;
        match front.handle_time(now, is_heard) {
            // It is late only for want of traffic.
            Some(wait) if is_heard && !is_late && front.surprise(wait.late, wait.records) < LUCK => {}
            Some(wait) => {
                // Flows from before a jump make the front stand still too, and a closely seen tick says more.
                let is_sure = front.surprise(wait.late, wait.records) > SURE
                    && wait.late * wait.records > SURE * SECOND;
                let is_needed =
                    self.usual_pause > EXACT + PATH && wait.since > self.disturbance.shaken_until + SECOND;
                self.front_stepped = (is_sure && is_needed).then_some((wait.since, wait.late));
                self.disturbance.extend(now, now + 2 * SECOND);
            }
            None => {}
        }
        if let Some(from) = doubted {
            self.steps.doubt(from, now, if self.front_stepped.is_some() { 2 * SECOND } else { STEADY });
        }
    }

    /// The offset by which records would best be placed.
    fn target(&self) -> Offset {
        self.estimate.offset + -(self.coarseness() + PATH - EXACT).clamp(0, PATH)
    }

    /// Prepares to place a datagram's records.
    #[inline]
    pub(crate) fn place(&mut self, header: Stamp, arrived: Ms, lag: Ms) -> Scale {
        let target = self.target();
        let risen = self.placement.risen(target, arrived);
        if !self.runs() {
            self.placement.offset = Offset::between(header, arrived);
        } else if self.dial.whole_seconds && self.front.is_none() {
            // Its whole seconds have stamped no flow, so there is nothing to keep apart.
            self.placement.offset = target;
        } else {
            self.follow(target, risen, arrived, lag);
        }
        let Placement { offset, fence, gaps, .. } = self.placement;
        let front = self.front.as_ref();
        Scale {
            header: offset.moment_of(header),
            lateness: offset - target,
            fence,
            hidden: front.and_then(|front| self.disturbance.hidden(front, self.estimate.offset, arrived)),
            gaps,
            has_stepped: fence.stands() || (front.is_some() && arrived - self.unbelievable.from < 2 * SECOND),
        }
    }

    /// Moves the placement towards the estimate. What a steady router could explain is slewed, and the rest is fenced.
    fn follow(&mut self, target: Offset, risen: Ms, now: Ms, lag: Ms) {
        let blur = Some(self.coarseness()).filter(|blur| *blur > EXACT + PATH).unwrap_or(0);
        let has_leapt = self.front.as_ref().is_some_and(|front| front.leapt_at >= now);
        let is_quick =
            now < self.disturbance.shaken_until + 2 * SECOND || now - self.first_heard < FOLLOWED_IN;
        let is_quick = is_quick || (blur == 0 && (risen > 0 || self.steps.was_late(now)));
        let slew = match (is_quick, blur) {
            (true, _) => QUICK_SLEW,
            (false, 0) => SLEW,
            (false, _) => COARSE_SLEW,
        };
        // A step that hid in a delay shows only as a small fall at its end, or undoes a rise.
        let is_suspect = blur == 0
            && (risen > STEADY
                || self.steps.doubted_since(now + STEADY).is_some() && self.steps.was_late(now));
        let tolerated =
            if is_suspect { EXACT } else { STEADY } + if has_leapt { blur.min(SECOND / 2) } else { blur };
        let Some(fall) = self.placement.follow(target, tolerated, slew, lag, now) else { return };
        // A fall that undoes a rise is the end of a delay that passed for a step. A weak flood cannot spare a fence.
        let is_undoing = (1..=SECOND + STEADY).contains(&risen);
        let is_unfenced = is_undoing && self.front.as_ref().is_some_and(Front::is_thin);
        if !is_unfenced {
            self.placement.fence_off(fall.size);
        }
        self.disturbance.shake(now, lag, is_unfenced);
        if fall.sudden > blur.max(EXACT) {
            let unseen =
                if is_undoing { self.grain() + SECOND } else { (self.grain() - fall.size).max(SECOND / 2) };
            self.note_jump(unseen, !is_undoing, now, lag);
        } else if self.steps.doubted_since(now + STEADY).is_some() {
            // A coarse clock finds such a fall late. Its records were as exact as its health said, unless a delay hid it.
            self.steps.spoil_doubted(Span::at(now), lag, now);
            self.steps.doubt(now, now, 3 * SECOND);
        }
    }

    /// Records have been placed up to this moment.
    pub(crate) fn fill(&mut self, moment: Ms) {
        self.placement.filled = self.placement.filled.max(moment);
    }
}
