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
//! - **Stamps are used twice**, because the clock stepped back. The header shows that by running back, the [`front`]
//!   by standing still, and a backlog by its [`repeats`]. Each raises the same fence. A single step that none of
//!   them shows is too short to matter.
//!
//! A delay does neither. It leaves the offset and the stamps as they are, so its records stay evidence.
//!
//! This design is frozen. A new way to fool it gets a fence that rises sooner, and not another estimator.

mod dial;
mod estimate;
mod fence;
mod front;
mod repeats;
mod scale;

use self::dial::Dial;
use self::estimate::{Estimate, LONGEST_LEVEL};
pub(crate) use self::fence::Fence;
use self::fence::Placement;
use self::front::{CREDIT, Front, HARMLESS};
use self::repeats::{Finding, Repeats};
pub(crate) use self::scale::{Offset, Stamp};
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
/// Without a usable sequence, a header up to this much behind the newest is taken for reordering.
const LONGEST_REORDERING: Ms = 5 * SECOND;
/// How long after a sign of a step, or of a delay, the estimate has decided on it.
const DECIDED: Ms = 6 * SECOND;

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
}

pub(crate) struct Clock {
    dial: Dial,
    estimate: Estimate,
    placement: Placement,
    front: Option<Front>,
    repeats: Repeats,
    usual_pause: Ms,
    first_heard: Ms,
    /// A new whole-second clock's flows wait for its first tick, until then at most.
    starting_until: Option<Ms>,
    /// The last unusual pause in arrivals.
    pause: Span,
    /// A backlog may be draining until then, or until the front is back at this distance from arrival.
    backlog: Option<(Ms, Option<Offset>)>,
    /// Flows that were stamped before a step may come until then.
    shaken_until: Ms,
    stepped_back_at: Ms,
    /// When the datagrams were sent that a step has affected, until the stream takes note.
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
            repeats: Repeats::new(arrived),
            usual_pause: SECOND,
            first_heard: arrived,
            starting_until: (header.0 % SECOND == 0).then_some(arrived + LONGEST_TICK),
            pause: Span::at(LONG_AGO),
            backlog: None,
            shaken_until: LONG_AGO,
            stepped_back_at: LONG_AGO,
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
        let suspected = self.front.as_ref().and_then(Front::suspected_since);
        self.estimate
            .late_since
            .into_iter()
            .chain(self.estimate.delayed_since(self.dial.newest_arrived))
            .chain(suspected)
            .min()
            .map(|since| since - self.grain() - STEADY)
    }

    /// Whether records must wait beyond the next tick.
    pub(crate) fn is_unsure(&self, stamps_flows: bool) -> bool {
        (stamps_flows && self.starting_until.is_some())
            || self.front.as_ref().is_some_and(|front| front.is_unsure(self.repeats.stretched_at))
    }

    /// Whether a header is so far from the last that records which wait must be placed before it is observed.
    pub(crate) fn jumps(&self, header: Stamp, arrival: Arrival) -> bool {
        let fall = self.estimate.offset - Offset::between(header, arrival.at);
        self.runs_back(header, arrival) || fall > SECOND + STEADY
    }

    /// A jump hides whether the front would have returned, so a step back that is suspected is taken for one.
    pub(crate) fn prepare_for_jump(&mut self, now: Ms) {
        if let Some(through) = self.front.as_mut().and_then(Front::give_up) {
            self.step_back_through(through, now);
        }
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
            && Offset::between(header, arrival.at) - self.estimate.offset > self.grain() + STEADY
    }

    /// Takes in a datagram, with each flow's end, relative to its header, and packets. Returns whether they may be evidence.
    #[inline]
    pub(crate) fn observe(
        &mut self,
        header: Stamp,
        flows: impl Iterator<Item = (Ms, u64)>,
        arrival: Arrival,
    ) -> bool {
        let (now, runs_back) = (arrival.at, self.runs_back(header, arrival));
        // A backlog that comes out of order shows a step back by an older datagram with a later header.
        if arrival.order == Order::Late && self.age(header) < -STEADY && now - self.pause.to < SECOND {
            let through = self.placement.offset.moment_of(header) + self.grain();
            self.step_back(through.min(now), SECOND, Span { from: self.pause.from, to: now });
        }
        if arrival.order == Order::Late || (header < self.dial.newest && !runs_back) {
            return true;
        }
        let last_heard = self.dial.newest_arrived;
        // The pauses that a delay makes are not usual.
        self.usual_pause = if self.estimate.late_since.is_some() {
            self.usual_pause.min(arrival.pause)
        } else {
            arrival.pause
        };
        let arrival = Arrival { pause: self.usual_pause, ..arrival };
        if now - last_heard - arrival.pause > STEADY {
            self.pause = Span { from: last_heard + arrival.pause, to: now };
        }
        if now - last_heard - arrival.pause * 5 / 4 > HARMLESS {
            // A backlog that takes longer than this is too slow to hide anything.
            let until = now + SECOND + 4 * (now - self.pause.from).min(LONGEST_REORDERING);
            let (earlier, usual) =
                self.backlog.unwrap_or((until, self.front.as_ref().map(Front::usual_distance)));
            self.backlog = Some((until.max(earlier), usual));
        }
        self.dial.advance(header, now);
        if runs_back {
            (self.front, self.shaken_until) = (None, now + arrival.lag + SECOND);
            self.backlog.iter_mut().for_each(|(_, usual)| *usual = None);
            self.repeats.restart();
        }
        // A pause can hide a step back from the header. Flows from before it end after their header, but not after now.
        let ahead = if runs_back { 0 } else { now - self.estimate.offset.moment_of(header) };
        let believable = BELIEVABLE.from..ahead.max(BELIEVABLE.to);
        let ends = self.repeats.read(
            flows.filter(|(end, _)| believable.contains(end)).map(|(end, packets)| (header + end, packets)),
        );
        let bounds = self.dial.bounds(ends.map(|ends| ends.latest));

        if let Some(ends) = ends.filter(|_| self.dial.whole_seconds) {
            let is_new = self.front.is_none()
                && self.placement.filled == LONG_AGO
                && self.dial.watched_for() < 2 * SECOND;
            self.starting_until = self.starting_until.max(is_new.then_some(now + LONGEST_TICK));
            self.front.get_or_insert_with(|| Front::new(ends.latest, now)).observe(ends, now, arrival.pause);
        } else if !self.dial.whole_seconds {
            self.front.get_or_insert_with(|| Front::new(header, now)).observe_header(header, now);
        }
        if !self.dial.whole_seconds || self.dial.ticked_at - self.dial.ticked_after <= STEADY {
            self.starting_until = None;
        }

        self.estimate.tolerance = self.coarseness().max(STEADY);
        let before = self.estimate.offset;
        if runs_back {
            let paused = (now - last_heard - arrival.pause > 2 * STEADY).then_some(last_heard);
            self.note_step_in_a_delay(self.estimate.delayed_since(last_heard).or(paused), now);
            self.estimate = Estimate::new(bounds, now);
            let (back, affected) =
                (self.estimate.offset - before, Span { from: last_heard - self.grain(), to: now });
            self.step_back(now.max(self.placement.filled), 0, affected);
            self.placement.set_back(back, arrival.lag);
            // A second, smaller step may have come in the same pause.
            self.placement.raise(now + if self.repeats.has_seen_flows() { SECOND } else { 0 }, 0);
        } else if !self.runs() {
            self.estimate = Estimate::new(bounds, now);
        } else {
            // A delay begins with a pause, or grows by degrees. A step does neither.
            let standing = self.front.as_ref().map_or(Ms::MAX, |front| front.longest_standing.get());
            let since = self.estimate.late_since.unwrap_or(now);
            let paused = if since - self.pause.to < 2 * SECOND { self.pause.to - self.pause.from } else { 0 };
            let is_sudden = now - since < 3 * SECOND + SECOND.max(2 * arrival.pause) + STEADY;
            let stepped = (now - self.stepped_back_at < DECIDED).then_some(self.stepped_back_at);
            let is_step = |rise: Ms| {
                is_sudden
                    && rise <= SECOND + arrival.pause
                    && 2 * paused < rise
                    && standing >= (rise - CREDIT) / 2
            };
            if let Some(since) = self.estimate.observe(bounds, now, stepped, is_step) {
                let rise = (self.estimate.offset - before).max(0);
                self.note_step(Span { from: since - self.grain() - rise.min(SECOND), to: now });
                self.placement.set_back(rise, arrival.lag);
            }
        }
        let distance = self.front.as_ref().map(Front::distance);
        self.backlog.take_if(|(until, usual)| {
            now > *until || distance.zip(*usual).is_some_and(|(distance, usual)| distance - usual <= HARMLESS)
        });
        let Some(ends) = ends else { return true };
        match self.repeats.observe(ends, now, self.backlog.is_some(), now > self.shaken_until) {
            Finding::Nothing => true,
            Finding::Surplus => false,
            Finding::Repeated(through) => {
                self.step_back_through(through, now);
                true
            }
        }
    }

    pub(crate) fn handle_time(&mut self, now: Ms) {
        self.starting_until.take_if(|until| now >= *until);
        let disorder = self.dial.whole_seconds.then_some(self.repeats.disorder());
        if let Some(through) = self.front.as_mut().and_then(|front| {
            front.handle_time(now, disorder, self.repeats.receded_at, self.backlog.is_some())
        }) {
            self.step_back_through(through, now);
        }
    }

    /// The clock was set back, by up to a second or the length of a pause, and the headers did not show it.
    fn step_back_through(&mut self, stamp: Stamp, now: Ms) {
        let (through, back) = (self.placement.offset.moment_of(stamp), SECOND);
        self.step_back(through, back, Span { from: through - back, to: through.max(now - SECOND) });
        self.stepped_back_at = now;
    }

    fn step_back(&mut self, through: Ms, back: Ms, affected: Span) {
        self.placement.raise(through, back);
        self.note_step(affected);
    }

    /// A step takes whatever delay there is into the offset. Records may be late by that for as long as delays last.
    fn note_step_in_a_delay(&mut self, since: Option<Ms>, now: Ms) {
        // A delay in a stream's first seconds is taken into the offset in any case.
        since
            .filter(|_| now - self.first_heard > DECIDED)
            .into_iter()
            .for_each(|since| self.note_step(Span { from: since - self.grain(), to: now + LONGEST_LEVEL }));
    }

    fn note_step(&mut self, affected: Span) {
        self.stepped = Some(self.stepped.map_or(affected, |earlier| earlier.cover(affected)));
    }

    /// Prepares to place a datagram's records.
    pub(crate) fn place(&mut self, header: Stamp, arrived: Ms, lag: Ms) -> Scale {
        let target = self.estimate.offset + -(self.coarseness() + PATH - EXACT).clamp(0, PATH);
        if !self.runs() {
            self.placement.offset = Offset::between(header, arrived);
        } else if self.front.is_none() {
            // Its whole seconds have stamped no flow, so there is nothing to keep apart.
            self.placement.offset = target;
        } else {
            let tolerated = (2 * self.coarseness()).clamp(STEADY, SECOND + STEADY);
            let filled = self.placement.filled;
            if self.placement.follow(target, tolerated, lag, arrived) {
                let from = filled.min(arrived) - self.grain();
                self.note_step(Span { from, to: arrived.max(filled) });
                self.note_step_in_a_delay(self.estimate.delayed_since(arrived), arrived);
                // If a delay is ending, what follows is a backlog. If the clock stepped, old stamps follow.
                self.backlog = Some((arrived + 4 * SECOND, None));
                self.shaken_until = arrived + lag + SECOND;
            } else if self.is_misplacing(self.placement.offset - target) {
                self.note_step(Span { from: arrived - self.grain(), to: arrived });
            }
        }
        let Placement { offset, fence, .. } = self.placement;
        Scale { header: offset.moment_of(header), lateness: offset - target, fence }
    }

    /// Whether records that are placed this late break the promise of a clock that is known exactly. A steady router's
    /// small moves do not count.
    fn is_misplacing(&self, lateness: Ms) -> bool {
        let is_exact = self.grain() == 0 || self.dial.ticked_at - self.dial.ticked_after <= EXACT;
        is_exact && lateness > if self.placement.fence.stands() { EXACT - PATH } else { STEADY }
    }

    /// Records have been placed up to this moment.
    pub(crate) fn fill(&mut self, moment: Ms) {
        self.placement.filled = self.placement.filled.max(moment);
    }
}
