//! What lets the collectors behind a load balancer tell a lost sequence number from one that went to another.

use serde::{Deserialize, Serialize};

use crate::dual::Source;

/// The sequence numbers that a stream has received in one slice of its headers' clock. They all wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub slice: u32,
    /// The least, the one after the greatest, and how many.
    pub first: u32,
    pub end: u32,
    pub count: u32,
}

fn is_before(one: u32, other: u32) -> bool {
    one.wrapping_sub(other).cast_signed() < 0
}

impl Tally {
    pub fn and(self, other: Self) -> Self {
        Self {
            first: if is_before(other.first, self.first) { other.first } else { self.first },
            end: if is_before(self.end, other.end) { other.end } else { self.end },
            count: self.count.saturating_add(other.count),
            ..self
        }
    }

    pub fn overlaps(self, other: Self) -> bool {
        is_before(self.first, other.end) && is_before(other.first, self.end)
    }

    /// How many of the numbers between its ends it lacks. `None` if it has some twice.
    pub fn lacking(self) -> Option<u32> {
        self.end.wrapping_sub(self.first).checked_sub(self.count)
    }
}

/// Names a stream at its collector. The lower half is its [kin](Source).
pub type StreamKey = u64;

/// The tallies that have changed, of a stream that has holes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tallies {
    pub stream: StreamKey,
    /// The same for all streams that may be parts of one sequence.
    pub family: u32,
    /// `None` if it has had no record.
    pub source: Option<Source>,
    pub tallies: Vec<Tally>,
}

/// A replica's answer to a tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub of: Tally,
    /// From the start of the stream's slice before to the end of this one, no part has received so many numbers.
    pub at_most: u32,
    /// So many of those lie beyond what all parts had in the slice before.
    pub new: u32,
}
