//! How long the [`front`](super::front) has stood still, as told by the records that have come meanwhile.
//!
//! After a step back, as many come as the router samples in the step's length. That holds inside a backlog too, whose
//! arrivals tell no time. Traffic that only rises piles nothing up, since its flows move the front all the more often.

use crate::span::{LONG_AGO, Ms, SECOND};

/// Records pile up while they come more than this many times as fast as the front moves.
const ROOM: f32 = 2.0;
/// A front that moves by so many seconds has left any pile behind.
const STILL: f32 = 0.14;
/// A step that needs more than the least slack leaves a pile of the first part of a second's records. Chance leaves
/// none of the second.
const POSSIBLE: f32 = 0.35;
const SURE: f32 = 0.45;
/// With the least slack, so few repeated records do not beat chance.
const FEW: f32 = 55.0;
/// The stamps that a step has used twice come within this time.
const MEMORY: Ms = 2 * SECOND;

pub(super) struct Pile {
    records: f32,
    /// The records that the front has passed in about its last second.
    passed: f32,
    possible_at: Ms,
    sure_at: Ms,
}

impl Pile {
    pub(super) const NONE: Self =
        Self { records: 0.0, passed: 0.0, possible_at: LONG_AGO, sure_at: LONG_AGO };

    pub(super) fn observe(&mut self, records: Ms, advance: Ms, now: Ms) {
        let (all, seconds) = (self.records + records as f32, advance.min(SECOND) as f32 / SECOND as f32);
        self.records = (all - seconds * (ROOM * self.passed).max(all / STILL)).max(0.0);
        self.passed = self.passed * (1.0 - seconds) + all - self.records;
        if self.records > (POSSIBLE * self.passed).max(FEW) {
            self.possible_at = now;
        }
        if self.records > (SURE * self.passed).max(FEW) {
            self.sure_at = now;
        }
    }

    /// Whether a step could leave too few records to show. They are harmless only if they are light.
    pub(super) fn is_too_thin(&self) -> bool {
        POSSIBLE * self.passed < FEW
    }

    /// Something else shows that flows may have piled up.
    pub(super) fn suspect(&mut self, now: Ms) {
        self.possible_at = now;
    }

    pub(super) fn is_possible(&self, arrived: Ms) -> bool {
        arrived - self.possible_at < MEMORY
    }

    pub(super) fn is_sure(&self, arrived: Ms) -> bool {
        arrived - self.sure_at < MEMORY
    }
}
