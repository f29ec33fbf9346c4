//! When a clock's offset follows a step, and which windows that spoils.
//!
//! A step ahead shows at once, since no datagram arrives before it is sent. A step back that no header shows has to be
//! told from a delay. A delay begins with a pause or grows by degrees, and leaves flows in their order. A wrong guess
//! here misplaces records or keeps windows partial, and cannot cause a block.

use super::band::{Band, DRIFT};
use super::crowding::Crowding;
use super::estimate::{Bounds, Estimate};
use super::fence::{COARSE_SLEW, QUICK_SLEW, SLEW};
use super::front::{Front, LUCK, MEMORY, SURE, Suspicion};
use super::steps::FOLLOWED_IN;
use super::{Arrival, Beat, Clock, EXACT, HARMLESS, Offset, PATH, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

impl Clock {
    /// Begins afresh after a header has run back.
    #[cold]
    pub(super) fn follow_header_back(&mut self, bounds: Bounds, Arrival { at: now, lag, .. }: Arrival) {
        let before = std::mem::replace(&mut self.estimate, Estimate::new(bounds, now)).offset;
        self.placement.restart(self.estimate.offset - before, lag, now);
        (self.band, self.fell_at, self.front_stepped) = (Band::new(bounds.low, bounds.high, now), None, None);
        self.crowding = Crowding::NONE;
        self.disturbance.shake(now, lag, 0);
        self.disturbance.note_step(self.disturbance.shaken_until);
        self.spoil_around_jump(self.around_step(0, now), now, lag);
        // A pause may have hidden a step ahead as well.
        self.placement.fence.aged += self.steps.doubted_since(now).map_or(0, |since| now - since);
    }

    /// Takes what a datagram says of the offset.
    #[inline]
    pub(super) fn observe_bounds(&mut self, bounds: Bounds, beat: Beat, arrival: Arrival) {
        let (now, before, was_late) = (arrival.at, self.estimate.offset, self.estimate.late_since);
        let is_calm = !(self.disturbance.is_on() && self.steps.has_paused(now));
        self.estimate.observe(bounds, self.coarseness().max(STEADY - 1), is_calm, now);
        self.disturbance.observe_bounds(bounds, now);
        self.steps.note_distance(bounds.high, now);
        let fall = before - self.estimate.offset;
        self.observe_move(bounds.low, -fall, beat, arrival);
        match (self.estimate.late_since, was_late) {
            (Some(since), _) => self.observe_late(bounds.low - self.estimate.offset, since, beat, now),
            (None, Some(since)) if now - since > SECOND / 4 || self.steps.latest > HARMLESS => {
                self.observe_end_of_lateness(since, beat, arrival)
            }
            _ => {}
        }
        // Records that began to wait with the lateness must be placed first, or they would not get their slack.
        let wait = self.front.as_ref().and_then(|front| front.suspicion).filter(|_| self.dial.whole_seconds);
        let is_placed = |since: Ms| wait.is_none_or(|wait| wait.since > since + 2 * SECOND);
        if self.estimate.late_since.is_some_and(is_placed) || self.front_stepped.is_some() {
            self.follow_hidden_step(arrival);
        }
        // A coarse estimate falls by itself when a flow leaves sooner than any before.
        let (late, risen) = (bounds.low - self.estimate.offset, self.estimate.offset - before);
        let moved = late.max(risen).max(fall - self.coarseness());
        if self.is_cache() && risen > HARMLESS {
            // The flows whose stamps repeat may still be in the cache.
            self.suspected = Some(now);
        }
        if moved > STEADY {
            self.disturbance.note_trouble(now);
            self.disturbance.note_unsteady(now);
            self.disturbance.extend(now + 2 * SECOND, now + MEMORY);
        }
        let is_due = beat.pause <= self.usual_pause + if self.has_samples() { 0 } else { STEADY };
        if (PATH..STEADY).contains(&fall) && !self.dial.whole_seconds && is_due {
            let unused = if self.has_samples() { (beat.advance - self.usual_pause).min(fall) } else { fall };
            self.placement.close_gap(unused, self.dial.newest, beat.advance, now);
        }
        // The estimate takes a lateness of up to a pause for drift. Ticks that are seen this closely soon prove a real step.
        if late > STEADY + DRIFT
            && self.estimate.late_since.is_none()
            && self.front.is_some()
            && self.coarseness() < SECOND / 2
        {
            self.steps.note_late(late, now - self.grain(), now);
        }
        let has_rest =
            || self.front.is_some() && self.blur() == 0 && self.estimate.rise() > EXACT + self.coarseness();
        if self.estimate.is_draining() || late > STEADY || (self.steps.is_unmeasured(now) && has_rest()) {
            self.steps.prolong(now);
        }
        if bounds.high - self.estimate.offset < STEADY {
            self.steps.note_on_time();
        }
    }

    /// Its coarseness, unless its ticks are seen closely.
    pub(super) fn blur(&self) -> Ms {
        Some(self.coarseness()).filter(|blur| *blur > EXACT + PATH).unwrap_or(0)
    }

    /// Whether it has placed records that have no times of their own.
    fn has_samples(&self) -> bool {
        self.front.is_none() && self.placement.filled > LONG_AGO
    }

    #[cold]
    fn observe_late(&mut self, late: Ms, since: Ms, beat: Beat, now: Ms) {
        self.disturbance.extend(now, now + MEMORY);
        self.steps.note_late(late, since - self.grain() - STEADY, now);
        let stood = if self.dial.whole_seconds { 0 } else { beat.pause.min(self.usual_pause) - beat.advance };
        self.steps.stood.observe(stood + if stood > HARMLESS { self.steps.stood.get() } else { 0 }, now);
        // A tick that is late with no pause is most likely a step. A cache's repeated stamps come later, and in no order.
        if self.dial.whole_seconds && self.is_cache() && late > HARMLESS && !self.steps.is_explained(late) {
            self.suspected = Some(since);
        }
        // A header that stood still has all but proved a step. Samples have no ends that could show its length.
        // Between slow turns it proves nothing, since counters come at any time, and their intervals hold both readings.
        let has_turns = self.has_samples() && self.usual_pause > STEADY;
        if !has_turns && stood > if self.has_samples() { HARMLESS } else { 2 * HARMLESS } {
            let header = self.placement.offset.moment_of(self.dial.newest);
            self.placement.raise(self.placement.filled.max(header + stood), stood);
        }
    }

    /// A step ahead can end a lateness too, by undoing a step back or by hiding a delay.
    #[cold]
    fn observe_end_of_lateness(&mut self, since: Ms, beat: Beat, Arrival { at: now, lag, .. }: Arrival) {
        let has_skipped = beat.advance - self.grain() - self.usual_pause > EXACT;
        if self.is_step(self.steps.latest, since, now) {
            self.steps.spoil_doubted(Span::at(now - self.grain()), lag, now);
        } else if has_skipped && beat.pause - self.usual_pause <= STEADY {
            // A queue that empties brings datagrams sooner. These kept their pace, so the step is all but sure.
            if beat.advance - self.grain() - self.usual_pause > HARMLESS && 2 * beat.pause > self.usual_pause
            {
                self.steps.spoil_doubted(Span::at(now), lag, now);
            }
            self.steps.absorb(now);
        }
    }

    /// Raises the offset if the lateness is the clock's doing, is next to nothing, or has lasted too long for a delay.
    #[cold]
    fn follow_hidden_step(&mut self, Arrival { at: now, lag, .. }: Arrival) {
        let rise = self.estimate.rise();
        let level = self.estimate.late_since.zip(self.estimate.level());
        let step = self.front_stepped.take().or(level);
        let step = step.filter(|&(since, late)| late <= STEADY + PATH / 2 || self.is_step(late, since, now));
        let Some((since, late)) = step.or(self.estimate.has_lasted(now).then_some((LONG_AGO, rise))) else {
            return;
        };
        let rise = rise.clamp(0, late + STEADY);
        self.estimate.raise(rise, now);
        self.front.iter_mut().for_each(|front| front.follow(late));
        self.disturbance.follow(late - rise);
        if self.front.is_some() {
            self.disturbance.note_trouble(now);
        }
        self.placement.rise_to(self.estimate.offset, lag);
        let to = self.followed_by(now).max(since - self.grain() + FOLLOWED_IN);
        self.steps.spoil_doubted(Span { from: now, to }, lag, now);
        self.steps.settle(now);
    }

    /// Until when the rise that has just been taken spoils windows.
    pub(super) fn followed_by(&self, now: Ms) -> Ms {
        self.steps.followed_by(self.estimate.offset + -self.coarseness()).max(now)
    }

    /// Whether a lateness is the clock's doing.
    fn is_step(&self, late: Ms, since: Ms, now: Ms) -> bool {
        let front = self.front.as_ref();
        let could_hide = now - since < MEMORY && late <= SECOND + 2 * self.usual_pause + STEADY;
        // Among few flows in no order the front often stands still, but a small lateness costs little if it is mistaken.
        let is_luck = |front: &Front| {
            late > 2 * HARMLESS && front.surprise(self.steps.stood.get(), front.rate()) < LUCK
        };
        if self.dial.whole_seconds && self.is_cache() {
            return could_hide && !self.steps.is_explained(late);
        }
        // It stands still while a flood's backlog leaves too, but only a step puts flows that far out of order.
        let has_room = |front: &Front| late <= front.reach() + self.usual_pause + HARMLESS;
        let is_shown =
            !self.dial.whole_seconds || front.is_some_and(|front| has_room(front) && !is_luck(front));
        let has_stood = self.steps.is_sudden(late) && is_shown;
        // Flows can show a step before whole seconds do, but not before a fine header.
        let unseen = if self.dial.whole_seconds { 2 * SECOND } else { STEADY };
        let has_receded = |front: &Front| {
            front.is_ordered() && front.receded.at > since - unseen && late <= 2 * front.receded.by + STEADY
        };
        (could_hide && has_stood) || front.is_some_and(has_receded)
    }

    /// Goes by the front where whole seconds could hide a step. A fine header shows any step by itself.
    pub(super) fn watch_front(&mut self, now: Ms) {
        let has_whole_seconds = self.grain() > 0;
        let front = self.front.as_mut().filter(|front| has_whole_seconds && front.is_ordered());
        self.steps.stood.observe(front.as_ref().map_or(0, |front| front.standing), now);
        let Some(front) = front else { return };
        self.disturbance.observe_front(front, self.estimate.offset, now);
        // A router that turns its flows' times into times of day as they leave moves them back by the step.
        let doubted = front.suspicion.map(|wait| wait.since - HARMLESS - front.standing.min(SECOND));
        let is_heard = now - self.dial.newest_arrived <= SECOND;
        let is_late = self.estimate.late_since.is_some();
        let wait = front.handle_time(now, is_heard);
        // The flows that left soonest have ceased, and the others come as they did.
        let is_rear_known =
            |wait: &Suspicion| !self.disturbance.is_troubled(now) || wait.late > SECOND + HARMLESS;
        let has_ceased = |wait: &Suspicion| {
            is_heard && !is_late && 2 * wait.aged < wait.late - HARMLESS && is_rear_known(wait)
        };
        if wait.as_ref().is_some_and(has_ceased) {
            front.order.note_cache(now);
        } else if let Some(wait) = wait {
            let surprise = front.surprise(wait.late, wait.records);
            // Otherwise it is late only for want of traffic.
            if surprise >= LUCK || !is_heard || self.estimate.late_since.is_some() {
                self.disturbance.extend(now, now + 2 * SECOND);
            }
            // A step leaves flows as far behind the front as it makes the front late.
            let has_receded = wait.late <= front.reach() + HARMLESS;
            // Flows from before a jump make the front stand still too, and a tick that is seen closely says more.
            let is_sure = surprise > SURE && wait.late * wait.records > SURE * SECOND && has_receded;
            let is_needed =
                self.usual_pause > EXACT + PATH && wait.since > self.disturbance.shaken_until + SECOND;
            self.front_stepped = (is_sure && is_needed).then_some((wait.since, wait.late));
        }
        if let Some(from) = doubted {
            self.steps.doubt(from, now, if self.front_stepped.is_some() { 2 * SECOND } else { STEADY });
        }
    }

    /// Moves the placement towards the estimate, which has lately `risen`. What a steady router could explain is
    /// slewed, and the rest is fenced.
    #[inline]
    pub(super) fn follow_estimate(&mut self, target: Offset, risen: Ms, now: Ms, lag: Ms) {
        let blur = self.blur();
        let is_quick =
            now < self.disturbance.shaken_until + 2 * SECOND || now - self.first_heard < FOLLOWED_IN;
        let slew = match (is_quick, blur) {
            (true, _) => QUICK_SLEW,
            (false, 0) => SLEW,
            (false, _) => COARSE_SLEW,
        };
        let is_doubted = self.steps.doubted_since(now + STEADY).is_some();
        // A tick that is seen closely still blurs a steady router's moves by a pause.
        let steady = STEADY + self.coarseness().min(PATH);
        let tolerated = match blur {
            // A step that hid in a delay shows only as a small fall at the delay's end.
            0 if risen > steady || ((is_doubted || risen > 0) && self.steps.was_unsteady(now)) => EXACT,
            0 => steady,
            // A cache's front leaps whenever a flow leaves early.
            _ if 2 * lag < 3 * self.usual_pause
                && self
                    .front
                    .as_ref()
                    .is_some_and(|front| front.is_ordered() && front.has_leapt_whole(now)) =>
            {
                STEADY + blur.min(SECOND / 2)
            }
            _ => STEADY + blur,
        };
        let placed_until = self.placement.filled.max(self.dial.newest_arrived).max(now);
        let is_small = self.placement.offset - target <= tolerated;
        let fell_at = self.fell_at.take();
        let must_jump = is_small && self.spoil_small_fall(fell_at, placed_until, lag, now);
        let tolerated = if must_jump { 0 } else { tolerated };
        let Some(fall) = self.placement.follow(target, tolerated, slew, lag, now) else { return };
        // A fall that undoes a rise is the end of a delay that passed for a step. A weak flood cannot spare a fence.
        let is_undoing = (1..=SECOND + STEADY).contains(&risen);
        let is_unfenced = is_undoing
            && self.front.as_ref().is_some_and(|front| front.is_thin() || fall.size <= 2 * HARMLESS);
        if !is_unfenced {
            self.placement.fence_off(fall.size);
        }
        self.front.iter_mut().for_each(|front| front.order.note_step(now));
        self.disturbance.shake(now, lag, if is_unfenced { fall.size } else { 0 });
        if !is_undoing {
            self.disturbance.note_step(self.disturbance.shaken_until);
        }
        if is_small {
            return;
        }
        if fall.sudden > blur.max(EXACT) {
            let sent = if risen > 0 {
                Span { from: now - self.grain() - SECOND, to: placed_until }
            } else {
                self.around_step(self.grain() - fall.size, now)
            };
            self.spoil_around_jump(sent, now, lag);
        } else if is_doubted {
            // A coarse clock finds such a fall late. Its records were as exact as its health said, unless a delay hid it.
            self.steps.spoil_doubted(Span { from: now, to: placed_until }, lag, now);
            self.steps.doubt(now, now, 3 * SECOND);
        }
    }

    /// The datagrams that a step which shows now has spoiled, until it has been followed. A fine header shows it at once.
    /// Whole seconds can have hidden it for half a second, or for `unseen`.
    fn around_step(&self, unseen: Ms, now: Ms) -> Span {
        let unseen = if self.dial.whole_seconds { unseen.max(SECOND / 2) } else { EXACT };
        Span { from: now - unseen, to: now - self.usual_pause - self.grain() + FOLLOWED_IN }
    }

    fn spoil_around_jump(&mut self, sent: Span, now: Ms, lag: Ms) {
        // A backlog that has only begun to drain is older than any lag so far.
        let from = sent.from.min(self.steps.sent_through.max(now - MEMORY) + lag);
        self.placement.fence.earliest = self.steps.spoil_doubted(Span { from, ..sent }, lag, now);
        self.steps.absorb(now);
    }
}
