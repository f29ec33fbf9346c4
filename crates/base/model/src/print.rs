//! What tells a record in two exports from two records.

use serde::{Deserialize, Serialize};

/// A hash of a record with its own times, or else with its router. Its upper half is of the sender alone.
///
/// That of several records is the least of theirs, with the lowest bit set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Print(#[serde(with = "postcard::fixint::le")] pub u32);

impl Default for Print {
    fn default() -> Self {
        Self::NONE
    }
}

impl Print {
    pub const NONE: Self = Self(u32::MAX);

    #[inline]
    pub fn new(sender: u64, record: u64) -> Self {
        Self((sender >> 48 << 16) as u32 | record as u32 & 0xfffe)
    }

    /// That of its records together with another's.
    #[inline]
    pub fn and(self, other: Self) -> Self {
        if self == Self::NONE { other } else { Self(self.0.min(other.0) | 1) }
    }

    pub fn is_of_several(self) -> bool {
        self.0 & 1 == 1
    }

    /// Its least record.
    pub fn record(self) -> u32 {
        self.0 >> 1
    }

    pub fn sender(self) -> u16 {
        (self.0 >> 16) as u16
    }
}
