//! Whether a clock's offset has moved by more than a steady router's can.
//!
//! The estimate cannot say. Whole seconds leave it too high by up to a pause, so it also moves by itself, and a delay can
//! change by degrees. But each datagram bounds its distance from both sides. Two whose bounds are over [`STEADY`] apart
//! prove a disturbance, however it came about.

use super::front::MEMORY;
use super::scale::Offset;
use super::{Arrival, Beat, Clock, EXACT, PATH, STEADY};
use crate::placer::TOLERANCE;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Two poor crystals part by this much in two rounds.
pub(super) const DRIFT: Ms = 4;
/// The estimate follows a small rise after about this long.
const RISEN_IN: Ms = 3 * SECOND;

/// The offset is known to have been at least `low` at one time, and at most `high` at another.
#[derive(Clone, Copy)]
struct Proved {
    low: Offset,
    high: Offset,
}

#[derive(Clone, Copy)]
enum Move {
    /// It began then.
    Fall(Ms),
    /// It is given for as long as it is remembered, since the estimate may follow it in parts.
    Rise,
}

pub(super) struct Band {
    /// For this round and the last, and when this one began.
    proved: [Proved; 2],
    pub(super) began: Ms,
    /// When the estimate had last not fallen.
    level_at: Ms,
}

impl Band {
    pub(super) fn new(low: Offset, high: Offset, now: Ms) -> Self {
        Self { proved: [Proved { low, high }; 2], began: now, level_at: now }
    }

    /// Takes the least that a datagram's distance can be, and the estimate after it.
    #[inline]
    fn observe(&mut self, low: Offset, high: Offset, now: Ms) -> Option<Move> {
        // A delay that the estimate has not followed has misplaced nothing.
        let (low, [this, last]) = (low.min(high), self.proved);
        let (fall, rise) = (this.low.max(last.low) - high, low - this.high.min(last.high));
        if fall > STEADY + DRIFT {
            return Some(Move::Fall(std::mem::replace(self, Self::new(low, high, now)).level_at));
        }
        if fall <= TOLERANCE {
            self.level_at = now;
        }
        if now - self.began >= MEMORY {
            (self.proved, self.began) = ([Proved { low, high }, this], now);
        } else {
            self.proved[0] = Proved { low: this.low.max(low), high: this.high.min(high) };
        }
        (rise > STEADY + DRIFT).then_some(Move::Rise)
    }
}

impl Clock {
    /// A move that the [`Band`] proves spoils windows, though the estimate may take it for drift. That has just `risen`.
    #[inline]
    pub(super) fn observe_move(
        &mut self,
        low: Offset,
        risen: Ms,
        beat: Beat,
        Arrival { at: now, lag, .. }: Arrival,
    ) {
        // A coarse clock may find the rest of a step long after it. Its windows were as exact as its health said.
        let is_new = |at: Ms| now - at <= 2 * SECOND && now - self.disturbance.shaken_until > 2 * MEMORY;
        match self.band.observe(low, self.estimate.offset, now) {
            Some(Move::Fall(at)) if self.blur() == 0 || is_new(at) => {
                let hidden = if self.blur() == 0 { (self.grain() - STEADY).max(0) } else { 0 };
                let level_at = Some(self.level_front.1).filter(|level_at| *level_at <= at);
                let from = (at.max(now - SECOND / 2) - hidden).max(level_at.unwrap_or(LONG_AGO));
                self.fell_at = self.fell_at.or(Some(from));
            }
            Some(Move::Rise) if risen > 0 && (self.blur() == 0 || self.disturbance.is_on()) => {
                self.follow_rise(lag, now)
            }
            _ => {}
        }
        if let Some(front) = self.front.as_ref().filter(|_| self.dial.whole_seconds) {
            if beat.advance > 0 {
                self.level_front = (front.distance(), LONG_AGO);
            } else if front.reach().max((front.distance() - self.level_front.0).abs()) <= TOLERANCE {
                self.level_front.1 = front.arrived;
            }
        }
    }

    /// Takes at once what has passed for drift.
    #[cold]
    pub(super) fn follow_rise(&mut self, lag: Ms, now: Ms) {
        let places_records = self.front.is_some() || !self.dial.whole_seconds;
        if places_records && self.target() - self.placement.offset > TOLERANCE {
            self.placement.rise_to(self.target(), lag);
            let to = self.followed_by(now);
            self.steps.spoil_doubted(Span { from: now - RISEN_IN, to }, lag, now);
        }
    }

    /// Spoils the windows of a fall that is small enough to be slewed, up to the records that are placed `until` then. It
    /// `fell_at` some time if the band has just proved it. Returns whether to take it at once, which ends their doubt sooner.
    #[inline]
    pub(super) fn spoil_small_fall(&mut self, fell_at: Option<Ms>, until: Ms, lag: Ms, now: Ms) -> bool {
        if let Some(from) = fell_at {
            self.steps.spoil_doubted(Span { from, to: until }, lag, now);
            self.steps.absorb(now);
        }
        if self.blur() > 0
            || !(now <= self.disturbance.shaken_until
                || self.front.is_some() && self.steps.is_unmeasured(now))
        {
            return fell_at.is_some() && self.blur() == 0;
        }
        // A jump is not over until the rest of its fall has been made up.
        if self.placement.offset - self.target() > EXACT - self.coarseness().clamp(PATH / 2, PATH) {
            self.steps.spoil(Span { from: now - self.grain(), to: until });
        }
        false
    }
}
