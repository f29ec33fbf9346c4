//! Whether a stream's flows leave in something like the order of their ends.
//!
//! In a cache they do not. A flow that meets the active timeout, or closes, leaves at once, while those around it wait
//! for the idle timeout. The [`front`](super::front) then leaps and stands still with no step at all, so it is not asked.
//! What tells the two apart is the *rear*, which is the oldest ends: a step moves it with the front, and a cache does not.

use super::HARMLESS;
use super::scale::Offset;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A step's disorder is over within this time, and a cache shows its own again within the next.
const PASSING: Ms = 5 * SECOND;
const HABIT: Ms = 300 * SECOND;
const ROUND: Ms = 2 * SECOND;

pub(super) struct Order {
    /// The rear's distance from arrival in this round and in the one before, and when this one began.
    rear: [Offset; 2],
    round_began: Ms,
    /// The same for the flows that have come since the front was last on time.
    unproved: Option<Offset>,
    /// When the front last gained on the arrivals, and by how much.
    gained: (Ms, Ms),
    /// When flows first and last left in an order that no step explains.
    unordered: Span,
    /// The longest that the router holds a flow. A cache may show its disorder only so often.
    pub(super) lag: Ms,
}

impl Order {
    pub(super) fn new(rear: Offset, now: Ms) -> Self {
        let (gained, unordered) = ((LONG_AGO, 0), Span::at(LONG_AGO));
        Self { rear: [rear; 2], round_began: now, unproved: None, gained, unordered, lag: 0 }
    }

    pub(super) fn is_kept(&self, now: Ms) -> bool {
        // Once is what a step ahead does too.
        let is_habit = self.unordered.to - self.unordered.from > 2 * ROUND;
        now - self.unordered.to > if is_habit { HABIT } else { PASSING + self.lag }
    }

    /// By how much a flow that ended this far from its arrival is older than the rear.
    pub(super) fn aged(&self, oldest: Offset) -> Ms {
        oldest - self.rear[0].max(self.rear[1])
    }

    /// Takes the oldest flow of a datagram whose header has kept its time.
    pub(super) fn observe(&mut self, oldest: Offset) {
        self.unproved = self.unproved.max(Some(oldest));
    }

    /// The front is on time, so no step has aged the flows that have come.
    pub(super) fn learn(&mut self, now: Ms) {
        let Some(oldest) = self.unproved.take() else { return };
        if now - self.round_began < ROUND {
            self.rear[0] = self.rear[0].max(oldest);
        } else {
            (self.rear, self.round_began) = ([oldest, self.rear[0]], now);
        }
    }

    /// A step back of this length may have aged the flows that have come.
    pub(super) fn follow(&mut self, back: Ms) {
        (self.rear, self.unproved) = (self.rear.map(|rear| rear + back), None);
    }

    pub(super) fn note_gain(&mut self, gain: Ms, now: Ms) {
        if gain > 2 * HARMLESS {
            self.gained = (now, gain);
        }
    }

    /// A large burst has ended. If none of its flows was as old as the rear, all have moved with the front.
    pub(super) fn forget_shared_gain(&mut self) {
        if self.unproved.is_some_and(|oldest| self.aged(oldest) < -self.gained.1 / 2) {
            self.gained = (LONG_AGO, 0);
        }
    }

    /// By how much the front has lately gained, if this flow shows that the rear has stayed. Its header is so `late`.
    pub(super) fn lone_gain(&self, oldest: Offset, late: Ms, now: Ms) -> Option<Ms> {
        let (at, gain) = self.gained;
        (now - at < ROUND && (-gain / 2..=HARMLESS + late).contains(&self.aged(oldest))).then_some(gain)
    }

    pub(super) fn note_cache(&mut self, now: Ms) {
        let from = if now - self.unordered.to > HABIT { now } else { self.unordered.from };
        self.unordered = Span { from, to: now };
    }

    /// The headers have shown a step, which explains any disorder that has only just begun.
    pub(super) fn note_step(&mut self, now: Ms) {
        if now - self.unordered.from < ROUND {
            self.unordered = Span::at(LONG_AGO);
        }
    }
}
