//! Amounts of traffic.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use serde::{Deserialize, Serialize};

/// Flow records received, and their packets and bytes times the sampling rate.
///
/// Sums saturate, so an exporter's absurd counter cannot wrap a total around to a small one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Count {
    pub records: u64,
    pub packets: u64,
    pub bytes: u64,
}

impl Count {
    pub const ZERO: Self = Self { records: 0, packets: 0, bytes: 0 };

    /// Applies `f` to each unit.
    #[inline]
    pub fn map(self, f: impl Fn(u64) -> u64) -> Self {
        Self { records: f(self.records), packets: f(self.packets), bytes: f(self.bytes) }
    }

    /// Combines two counts unit by unit.
    #[inline]
    pub fn zip(self, other: Self, f: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            records: f(self.records, other.records),
            packets: f(self.packets, other.packets),
            bytes: f(self.bytes, other.bytes),
        }
    }

    /// Whether no unit is above the same unit of `bound`.
    #[inline]
    pub fn within(self, bound: Self) -> bool {
        self.records <= bound.records && self.packets <= bound.packets && self.bytes <= bound.bytes
    }

    #[inline]
    pub fn volume(self) -> Volume {
        Volume { packets: self.packets, bytes: self.bytes }
    }
}

impl Add for Count {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl AddAssign for Count {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Count {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::ZERO, Add::add)
    }
}

/// Packets and bytes on the wire: what limits are set on, and what edges drop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Volume {
    pub packets: u64,
    pub bytes: u64,
}

impl Volume {
    pub const ZERO: Self = Self { packets: 0, bytes: 0 };

    /// Whether neither unit is above the same unit of `bound`.
    #[inline]
    pub fn within(self, bound: Self) -> bool {
        self.packets <= bound.packets && self.bytes <= bound.bytes
    }

    /// What is left without `part`, which may be the larger.
    #[inline]
    pub fn less(self, part: Self) -> Self {
        self.zip(part, u64::saturating_sub)
    }

    /// The larger of the two in each unit.
    #[inline]
    pub fn larger(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }

    pub fn times(self, factor: f64) -> Self {
        self.zip(self, |amount, _| (amount as f64 * factor).round() as u64)
    }

    /// Combines two volumes unit by unit.
    #[inline]
    pub fn zip(self, other: Self, f: impl Fn(u64, u64) -> u64) -> Self {
        Self { packets: f(self.packets, other.packets), bytes: f(self.bytes, other.bytes) }
    }
}

impl Add for Volume {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl AddAssign for Volume {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Volume {
    fn sum<I: Iterator<Item = Self>>(volumes: I) -> Self {
        volumes.fold(Self::ZERO, Add::add)
    }
}
