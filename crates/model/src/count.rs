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

/// Three significant digits and a power of ten: `2.50 Gbps`.
fn scaled(amount: f64, unit: &str) -> String {
    let (mut amount, mut prefix) = (amount, "");
    for larger in ["k", "M", "G", "T", "P"] {
        if amount >= 999.5 {
            (amount, prefix) = (amount / 1000.0, larger);
        }
    }
    let decimals =
        if prefix.is_empty() { 0 } else { usize::from(amount < 99.95) + usize::from(amount < 9.995) };
    format!("{amount:.decimals$} {prefix}{unit}")
}

impl Volume {
    /// One second's traffic in words: `412 kpps, 3.30 Gbps`.
    pub fn as_rate(self) -> String {
        format!("{}, {}", scaled(self.packets as f64, "pps"), scaled(self.bytes as f64 * 8.0, "bps"))
    }

    pub const ZERO: Self = Self { packets: 0, bytes: 0 };

    /// Whether neither unit is above the same unit of `bound`.
    #[inline]
    pub fn within(self, bound: Self) -> bool {
        self.packets <= bound.packets && self.bytes <= bound.bytes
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
