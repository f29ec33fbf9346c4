//! When a step back could be hiding, and the [`ceiling`](super::ceiling) therefore applies.
//!
//! A disturbance begins at any sign of trouble: a late header, an unusual pause, a jump of the offset, or a front that
//! has stood still and not returned. It lasts until the front is on time again, since a backlog may hold the stamps that
//! were used twice. A step back makes the front late by its own length, so a front that is hardly late needs no ceiling.

use super::front::{Front, LUCK};
use super::scale::Offset;
use super::{HARMLESS, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

pub(super) struct Disturbance {
    /// It ends between these two moments, as soon as the front is on time.
    ends: Option<Span>,
    /// Until then the offset has only just jumped, and lateness cannot be measured against it.
    pub(super) shaken_until: Ms,
    /// It has fallen with no fence.
    is_unfenced: bool,
    /// How far the front usually is behind the arrivals, and the most that it has been later than that.
    usual_lag: Ms,
    worst: Ms,
}

impl Disturbance {
    pub(super) const NONE: Self =
        Self { ends: None, shaken_until: LONG_AGO, is_unfenced: false, usual_lag: 0, worst: 0 };

    pub(super) fn is_on(&self) -> bool {
        self.ends.is_some()
    }

    /// Begins or lengthens it.
    pub(super) fn extend(&mut self, at_least: Ms, at_most: Ms) {
        let ends = self.ends.unwrap_or(Span::at(LONG_AGO));
        self.ends = Some(Span { from: ends.from.max(at_least), to: ends.to.max(at_most) });
    }

    /// The offset has jumped, and flows that were stamped before that may come for as long as `lag`.
    pub(super) fn shake(&mut self, now: Ms, lag: Ms, is_unfenced: bool) {
        self.is_unfenced = is_unfenced || (self.is_unfenced && now <= self.shaken_until);
        self.shaken_until = now + lag.min(2 * SECOND) + SECOND;
        self.extend(self.shaken_until, self.shaken_until + 2 * SECOND);
    }

    /// A step back has been followed, and has left the front later than usual by `rest`.
    pub(super) fn follow(&mut self, rest: Ms) {
        (self.usual_lag, self.worst) = (self.usual_lag + rest, 0);
    }

    fn lateness(&self, front: &Front, offset: Offset) -> Ms {
        front.distance() - offset - self.usual_lag
    }

    /// It does not end while records wait for the front, since the ceiling has yet to judge them.
    pub(super) fn handle_time(
        &mut self,
        now: Ms,
        front: Option<&Front>,
        offset: Offset,
        is_late: bool,
        waits: bool,
    ) {
        let is_on_time = !is_late && front.is_none_or(|front| self.lateness(front, offset) <= STEADY);
        self.ends.take_if(|ends| !waits && now > if is_on_time { ends.from } else { ends.to });
        let Some(front) = front else { return };
        if self.ends.is_none() || now < self.shaken_until {
            self.usual_lag = front.usual_distance() - offset;
            self.worst = if waits { self.worst } else { 0 };
        }
        if waits {
            self.ends.iter_mut().for_each(|ends| ends.from = ends.from.max(now + STEADY));
        }
        self.worst = self.worst.max(self.lateness(front, offset));
    }

    /// Takes how much later or earlier than usual the front is. A delay that is ending makes it early, and can bring it
    /// back at once after a step, so its return proves nothing then.
    pub(super) fn observe_front(&mut self, front: &Front, now: Ms) {
        let off = front.deviation.abs();
        if self.ends.is_none() && off > 2 * HARMLESS && front.surprise(off - STEADY, front.rate()) > 2 * LUCK
        {
            self.extend(now + 2 * SECOND + HARMLESS, now + 4 * SECOND);
            self.worst = front.deviation.max(0);
        }
    }

    /// The longest stretch of stamps that a step back may have crowded, unless the step would be harmless.
    #[inline]
    pub(super) fn hidden(&self, front: &Front, offset: Offset, arrived: Ms) -> Option<Ms> {
        if arrived <= self.shaken_until {
            return Some(front.reach().max(if self.is_unfenced { SECOND } else { 0 }))
                .filter(|reach| *reach > STEADY);
        }
        let is_late =
            arrived - front.receded.at < SECOND || self.worst.max(self.lateness(front, offset)) > HARMLESS;
        Some(front.reach()).filter(|reach| is_late && *reach > HARMLESS)
    }
}
