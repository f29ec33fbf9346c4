//! Whether a clock's offset has moved by more than a steady router's can.
//!
//! The estimate cannot say. Whole seconds leave it too high by up to a pause, so it also moves by itself, and a delay can
//! change by degrees. But each datagram bounds its distance from both sides. Two whose bounds are over [`STEADY`] apart
//! prove a disturbance, however it came about.

use super::STEADY;
use super::front::MEMORY;
use super::scale::Offset;
use crate::placer::TOLERANCE;
use crate::span::Ms;

/// Two poor crystals part by this much in two rounds.
const DRIFT: Ms = 4;

/// The offset is known to have been at least `low` at one time, and at most `high` at another.
#[derive(Clone, Copy)]
struct Proved {
    low: Offset,
    high: Offset,
}

#[derive(Clone, Copy)]
pub(super) enum Move {
    /// It began then.
    Fall(Ms),
    /// It is given for as long as it is remembered, since the estimate may follow it in parts.
    Rise,
}

pub(super) struct Band {
    /// For this round and the last, and when this one began.
    proved: [Proved; 2],
    began: Ms,
    /// When the estimate had last not fallen.
    level_at: Ms,
}

impl Band {
    pub(super) fn new(low: Offset, high: Offset, now: Ms) -> Self {
        Self { proved: [Proved { low, high }; 2], began: now, level_at: now }
    }

    /// Takes the least that a datagram's distance can be, and the estimate after it.
    #[inline]
    pub(super) fn observe(&mut self, low: Offset, high: Offset, now: Ms) -> Option<Move> {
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
