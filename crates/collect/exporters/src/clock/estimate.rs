//! The best estimate of a clock's offset: the least that recent datagrams allow.
//!
//! No datagram arrives before it is sent, so the estimate falls at once. It rises only when three rounds in a row
//! agree. A small rise is drift. A large one leaves the stream *late*, and the estimate stands while a delay drains.

use super::STEADY;
use super::scale::Offset;
use crate::span::{Ms, SECOND};

/// A little under a second, so that a timer of one second ends a round each time.
const ROUND: Ms = 950;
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
    /// The tightest bounds of the last rounds, and of the present one.
    ended: [Bounds; 3],
    round: Bounds,
    pub(super) round_began: Ms,
    /// The last round that was on time, or that did not agree with the two before it.
    uneven_at: Ms,
}

impl Estimate {
    pub(super) fn new(bounds: Bounds, now: Ms) -> Self {
        let (ended, round) = ([bounds; 3], bounds);
        Self { offset: bounds.high, late_since: None, ended, round, round_began: now, uneven_at: now }
    }

    /// Takes in a datagram. A rise of no more than `tolerance` is drift, and is followed while the stream is calm.
    #[inline]
    pub(super) fn observe(&mut self, bounds: Bounds, tolerance: Ms, is_calm: bool, now: Ms) {
        self.offset = self.offset.min(bounds.high);
        if bounds.low - self.offset > tolerance {
            self.late_since.get_or_insert(now);
        } else if bounds.high - self.offset <= tolerance {
            self.late_since = None;
        }
        if now - self.round_began < ROUND {
            self.round =
                Bounds { low: self.round.low.max(bounds.low), high: self.round.high.min(bounds.high) };
            return;
        }
        let Bounds { low, high } = std::mem::replace(&mut self.round, bounds);
        self.ended = [self.ended[1], self.ended[2], Bounds { low: low.min(high), high }];
        self.round_began = now;
        self.end_round(tolerance, is_calm, now);
    }

    fn end_round(&mut self, tolerance: Ms, is_calm: bool, now: Ms) {
        let [a, b, c] = self.ended;
        let (low, high) = (a.low.min(b.low).min(c.low), a.high.min(b.high).min(c.high));
        let highest_low = a.low.max(b.low).max(c.low);
        let is_small = low - self.offset <= tolerance;
        if is_small || highest_low - high > LEVEL {
            self.uneven_at = now;
        }
        // The tail of a delay that is draining says nothing of the clock.
        let is_late = |offset| highest_low.max(self.round.low) - offset > tolerance;
        if is_small && is_calm && (!is_late(self.offset) || highest_low - low <= LEVEL / 2) {
            let drifted = if high - low <= LEVEL { high } else { (self.offset + CREEP).clamp(low, high) };
            self.offset = drifted.min(self.round.high);
            self.late_since.take_if(|_| !is_late(self.offset));
        }
    }

    /// The most by which the offset can have risen, going by the last second or two.
    pub(super) fn rise(&self) -> Ms {
        self.ended[2].high.min(self.round.high) - self.offset
    }

    /// Whether the last round came sooner than the one before it, as they do while a delay drains.
    pub(super) fn is_draining(&self) -> bool {
        self.ended[1].high - self.ended[2].high > STEADY
    }

    /// By how much datagrams have been late, if that has been the same for three rounds.
    pub(super) fn level(&self) -> Option<Ms> {
        let is_level = self.uneven_at < self.round_began && self.ended[2].high - self.round.high <= LEVEL;
        is_level.then(|| self.ended[2].high - self.offset)
    }

    /// Whether they have been late for so long that the delay must count as part of the clock.
    pub(super) fn has_lasted(&self, now: Ms) -> bool {
        self.late_since.is_some_and(|since| {
            (self.level().is_some() && now - self.uneven_at > LONGEST_LEVEL) || now - since > LONGEST_DELAY
        })
    }

    pub(super) fn raise(&mut self, rise: Ms, now: Ms) {
        (self.offset, self.late_since, self.uneven_at) = (self.offset + rise, None, now);
        self.ended = [Bounds { low: self.round.low.min(self.offset), high: self.offset }; 3];
    }
}
