//! The unit of a sketch: some traffic of one kind, to one place, in one part of a second.

use std::iter::Sum;
use std::net::IpAddr;
use std::ops::AddAssign;

use floodwall_model::{Class, Count, SLICES};
use serde::{Deserialize, Serialize};

/// A class of traffic, and whether its source is trusted. Trusted traffic is counted but crosses no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Kind(u8);

impl Kind {
    /// How many kinds there are.
    pub const COUNT: usize = 32;

    #[inline]
    pub const fn new(class: Class, trusted: bool) -> Self {
        Self(class as u8 | (trusted as u8) << 4)
    }

    /// Only the low five bits are read.
    #[inline]
    pub const fn from_index(index: usize) -> Self {
        Self((index % Self::COUNT) as u8)
    }

    #[inline]
    pub const fn index(self) -> usize {
        self.0 as usize % Self::COUNT
    }

    #[inline]
    pub const fn class(self) -> Class {
        Class::ALL[self.0 as usize % Class::ALL.len()]
    }

    #[inline]
    pub const fn trusted(self) -> bool {
        self.0 & 16 != 0
    }
}

/// A count, and the number of sampled packets behind it, which says how far it can be believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: Count,
    pub samples: u64,
}

impl AddAssign for Tally {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.samples = self.samples.saturating_add(other.samples);
    }
}

impl Sum for Tally {
    #[inline]
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        let mut sum = Self::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}

/// A sum for each kind, which costs nothing for the kinds that do not occur.
#[derive(Clone, Debug, Default)]
pub struct ByKind {
    tallies: [Tally; Kind::COUNT],
    present: u32,
}

impl ByKind {
    #[inline]
    pub fn add(&mut self, kind: Kind, tally: Tally) {
        self.tallies[kind.index()] += tally;
        self.present |= 1 << kind.index();
    }

    /// Takes out the sums in order of kind. The iterator must be run to its end.
    #[inline]
    pub fn drain<T>(&mut self, each: impl Fn(Kind, Tally) -> T) -> impl Iterator<Item = T> {
        (0..self.present.count_ones()).map(move |_| {
            let kind = Kind::from_index(self.present.trailing_zeros() as usize);
            self.present &= self.present - 1;
            each(kind, std::mem::take(&mut self.tallies[kind.index()]))
        })
    }
}

/// The slices of a second over which traffic is evenly spread, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slices {
    pub first: u8,
    pub last: u8,
}

impl Slices {
    pub const WHOLE: Self = Self { first: 0, last: SLICES as u8 - 1 };
}

/// One line of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub address: IpAddr,
    /// If false, the traffic went to some hosts that share a row and a subnet with `address`.
    pub listed: bool,
    pub kind: Kind,
    pub slices: Slices,
    pub tally: Tally,
}
