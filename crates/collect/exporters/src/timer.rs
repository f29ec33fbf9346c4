//! When the next turn is due from an agent that sends its samples in large turns.
//!
//! Counters keep a timer of their own, so their datagrams can make the usual pause far shorter than a turn. A turn with
//! no counters before it would then pass for a backlog, and be spread over time that shares a span with the turn before.

use crate::span::{LONG_AGO, Ms, Span};
use crate::turns::{BURST, LEFTOVER, LONGEST_TURN, SHORT};

pub(crate) struct Timer {
    /// The first and last datagram of the last turn that had samples, and their number.
    turn: Span,
    samples: usize,
    /// The time since the samples before it, less any stall.
    length: Ms,
}

impl Timer {
    pub(crate) const NONE: Self = Self { turn: Span::at(LONG_AGO), samples: 0, length: 0 };

    /// Takes a datagram's place and samples, and the moment by which a datagram was due.
    pub(crate) fn observe(&mut self, at: Ms, samples: usize, due: Ms) {
        if samples == 0 {
            return;
        }
        if at - self.turn.to > BURST || at - self.turn.from >= SHORT {
            let length = (at.min(due) - self.turn.to).min(LONGEST_TURN);
            *self = Self { turn: Span::at(at), samples: 0, length };
        }
        (self.turn.to, self.samples) = (at, self.samples + samples);
    }

    /// When the next turn is due, unless the last was too small to show a timer.
    pub(crate) fn due(&self) -> Ms {
        let is_turn = self.samples >= LEFTOVER && self.length >= 2 * SHORT;
        if is_turn { self.turn.to + self.length } else { LONG_AGO }
    }
}
