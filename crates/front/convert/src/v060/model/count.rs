//! Amounts of traffic.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

/// Packets and bytes on the wire: what limits are set on, and what edges drop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub(crate) packets: u64,
    pub(crate) bytes: u64,
}

impl Volume {
    pub(crate) const ZERO: Self = Self { packets: 0, bytes: 0 };

    /// Whether neither unit is above the same unit of `bound`.
    pub(crate) fn within(self, bound: Self) -> bool {
        self.packets <= bound.packets && self.bytes <= bound.bytes
    }

    /// The larger of the two in each unit.
    pub(crate) fn larger(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }

    pub(crate) fn times(self, factor: f64) -> Self {
        self.zip(self, |amount, _| (amount as f64 * factor).round() as u64)
    }

    /// Combines two volumes unit by unit.
    pub(crate) fn zip(self, other: Self, f: impl Fn(u64, u64) -> u64) -> Self {
        Self { packets: f(self.packets, other.packets), bytes: f(self.bytes, other.bytes) }
    }
}

impl Add for Volume {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl AddAssign for Volume {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Volume {
    fn sum<I: Iterator<Item = Self>>(volumes: I) -> Self {
        volumes.fold(Self::ZERO, Add::add)
    }
}
