//! The best estimate of a clock's offset: the least that recent datagrams allow.
//!
//! No datagram arrives before it is sent, so the estimate falls at once. It rises only when three rounds in a row
//! agree. A small rise is drift. A large one leaves the stream *late*, and the estimate stands while a delay drains.

use super::STEADY;
use super::scale::Offset;
use crate::span::{Ms, SECOND};

/// Bounds that are this close agree.
const LEVEL: Ms = 60;
/// A delay that has stayed level for this long, or has lasted this long, is taken for a step after all.
const LONGEST_LEVEL: Ms = 17 * SECOND;
const LONGEST_DELAY: Ms = 120 * SECOND;
/// How far the estimate rises in a round where whole seconds hide drift. It is five times a poor crystal's.
const CREEP: Ms = 1;

/// The offset plus a datagram's delay lies in here.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub(super) low: Offset,
    pub(super) high: Offset,
}

pub(super) struct Estimate {
    pub(super) offset: Offset,
    /// Since when datagrams have been late.
    pub(super) late_since: Option<Ms>,
    /// The tightest bounds of the last rounds, and of the present one. A round lasts a second.
    ended: [Bounds; 3],
    round: Bounds,
    round_began: Ms,
    uneven_at: Ms,
}

impl Estimate {
    pub(super) fn new(bounds: Bounds, now: Ms) -> Self {
        let (ended, round) = ([bounds; 3], bounds);
        Self { offset: bounds.high, late_since: None, ended, round, round_began: now, uneven_at: now }
    }

    /// Takes in a datagram. Where the stream has been late by a level amount for three rounds, `is_step` says whether
    /// that is the clock's doing. If a step is adopted, returns since when the stream was late.
    pub(super) fn observe(&mut self, bounds: Bounds, now: Ms, is_step: impl Fn(Ms) -> bool) -> Option<Ms> {
        self.offset = self.offset.min(bounds.high);
        if bounds.low - self.offset > STEADY {
            self.late_since.get_or_insert(now);
        } else if bounds.high - self.offset <= STEADY {
            self.late_since = None;
        }
        if now - self.round_began < SECOND {
            self.round =
                Bounds { low: self.round.low.max(bounds.low), high: self.round.high.min(bounds.high) };
            return None;
        }
        let Bounds { low, high } = std::mem::replace(&mut self.round, bounds);
        self.ended = [self.ended[1], self.ended[2], Bounds { low: low.min(high), high }];
        self.round_began = now;
        self.end_round(now, is_step)
    }

    fn end_round(&mut self, now: Ms, is_step: impl Fn(Ms) -> bool) -> Option<Ms> {
        let [a, b, last] = self.ended;
        let (low, high) = (a.low.min(b.low).min(last.low), a.high.min(b.high).min(last.high));
        let highest_low = a.low.max(b.low).max(last.low);
        let (is_small, is_level) = (low - self.offset <= STEADY, highest_low - high <= LEVEL);
        if is_small || !is_level {
            self.uneven_at = now;
        }
        // The tail of a delay that is draining says nothing of the clock.
        let is_late = |offset| highest_low.max(self.round.low) - offset > STEADY;
        if is_small && (!is_late(self.offset) || highest_low - low <= LEVEL / 2) {
            let drifted = if high - low <= LEVEL { high } else { (self.offset + CREEP).clamp(low, high) };
            self.offset = drifted.min(self.round.high);
            self.late_since.take_if(|_| !is_late(self.offset));
            return None;
        }
        let since = self.late_since?;
        // Flows that were stamped before a step back make the earlier rounds too low.
        let rise = high.max(last.low).min(self.round.high) - self.offset;
        let has_lasted = now - self.uneven_at > LONGEST_LEVEL || now - since > LONGEST_DELAY;
        ((is_level && high - self.offset > STEADY && is_step(rise)) || has_lasted).then(|| {
            (self.offset, self.late_since) = (self.offset + rise, None);
            since
        })
    }
}
