//! The best estimate of a clock's offset: the least that recent datagrams allow.
//!
//! No datagram arrives before it is sent, so the estimate falls at once. It rises only when three rounds in a row
//! agree. A small rise is drift. A large one leaves the stream *late*, and the estimate stands while a delay drains.

use super::STEADY;
use super::scale::Offset;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A little under a second, so that a timer of one second ends a round each time.
const ROUND: Ms = 950;
/// Bounds that are this close agree.
const LEVEL: Ms = 60;
/// A delay that has stayed level for this long, or has lasted this long, is taken for a step after all.
pub(super) const LONGEST_LEVEL: Ms = 17 * SECOND;
const LONGEST_DELAY: Ms = 120 * SECOND;
/// Jitter makes no datagram this late, or for this long.
const MOMENT: Ms = 250;
/// A delay that a step has hidden shows again within this time, if it is draining.
const AFTERMATH: Ms = 1_500;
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
    /// A smaller rise is drift. For a coarse clock that is as much as its whole seconds leave unknown.
    pub(super) tolerance: Ms,
    /// Since when datagrams have been late.
    pub(super) late_since: Option<Ms>,
    /// The last time that they were late for more than a moment.
    delayed: Span,
    /// The tightest bounds of the last rounds, and of the present one.
    ended: [Bounds; 3],
    round: Bounds,
    round_began: Ms,
    uneven_at: Ms,
}

impl Estimate {
    pub(super) fn new(bounds: Bounds, now: Ms) -> Self {
        let (ended, round) = ([bounds; 3], bounds);
        Self {
            offset: bounds.high,
            tolerance: STEADY,
            late_since: None,
            delayed: Span::at(LONG_AGO),
            ended,
            round,
            round_began: now,
            uneven_at: now,
        }
    }

    /// When a delay began, if it has not been over for long. A step ahead can make it seem over.
    pub(super) fn delayed_since(&self, now: Ms) -> Option<Ms> {
        (now - self.delayed.to < AFTERMATH).then_some(self.delayed.from)
    }

    /// Takes in a datagram. `stepped` is when the flows have shown a step back, if they lately did. Where they have not,
    /// and the stream has been late by a level amount for three rounds, `is_step` says whether that is the clock's doing.
    /// If a step is adopted, returns since when records may be misplaced.
    pub(super) fn observe(
        &mut self,
        bounds: Bounds,
        now: Ms,
        stepped: Option<Ms>,
        is_step: impl Fn(Ms) -> bool,
    ) -> Option<Ms> {
        self.offset = self.offset.min(bounds.high);
        if bounds.low - self.offset > self.tolerance {
            let from = *self.late_since.get_or_insert(now);
            if now - from > MOMENT || bounds.low - self.offset > MOMENT {
                let sent = now - (bounds.high - self.offset);
                self.delayed = Span { from: self.delayed_since(now).unwrap_or(sent), to: now };
            }
        } else if bounds.high - self.offset <= self.tolerance {
            self.late_since = None;
        }
        if now - self.round_began < ROUND {
            self.round =
                Bounds { low: self.round.low.max(bounds.low), high: self.round.high.min(bounds.high) };
            return None;
        }
        let Bounds { low, high } = std::mem::replace(&mut self.round, bounds);
        self.ended = [self.ended[1], self.ended[2], Bounds { low: low.min(high), high }];
        self.round_began = now;
        self.end_round(now, stepped, is_step)
    }

    fn end_round(&mut self, now: Ms, stepped: Option<Ms>, is_step: impl Fn(Ms) -> bool) -> Option<Ms> {
        let [a, b, last] = self.ended;
        let (low, high) = (a.low.min(b.low).min(last.low), a.high.min(b.high).min(last.high));
        let highest_low = a.low.max(b.low).max(last.low);
        let (is_small, is_level) = (low - self.offset <= self.tolerance, highest_low - high <= LEVEL);
        if is_small || !is_level {
            self.uneven_at = now;
        }
        // The tail of a delay that is draining says nothing of the clock.
        let is_late = |offset| highest_low.max(self.round.low) - offset > self.tolerance;
        let has_risen = is_level && high.min(self.round.high) - self.offset > STEADY;
        let stepped = stepped.filter(|_| has_risen);
        if stepped.is_none() && is_small && (!is_late(self.offset) || highest_low - low <= LEVEL / 2) {
            let drifted = if high - low <= LEVEL { high } else { (self.offset + CREEP).clamp(low, high) };
            self.offset = drifted.min(self.round.high);
            self.late_since.take_if(|_| !is_late(self.offset));
            return None;
        }
        let since = self.late_since.into_iter().chain(stepped).min()?;
        // Flows that were stamped before a step back make the earlier rounds too low.
        let rise =
            high.max(if stepped.is_some() { last.high } else { last.low }).min(self.round.high) - self.offset;
        let has_lasted = now - self.uneven_at > LONGEST_LEVEL || now - since > LONGEST_DELAY;
        (stepped.is_some() || (has_risen && is_step(rise)) || has_lasted).then(|| {
            (self.offset, self.late_since, self.delayed) = (self.offset + rise, None, Span::at(LONG_AGO));
            since
        })
    }
}
