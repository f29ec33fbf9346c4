//! What is known of an amount of traffic.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::Volume;

/// The least and the most that some traffic can have been. It has no default, because unknown is not zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub least: Volume,
    /// `None` if nothing bounds it.
    pub most: Option<Volume>,
}

impl Bounds {
    pub const UNKNOWN: Self = Self::at_least(Volume::ZERO);

    pub const fn exactly(volume: Volume) -> Self {
        Self { least: volume, most: Some(volume) }
    }

    pub const fn at_least(least: Volume) -> Self {
        Self { least, most: None }
    }

    pub fn is_exact(self) -> bool {
        self.most == Some(self.least)
    }

    /// What two views of the same traffic show together, in whichever order and however often they come.
    ///
    /// Traffic that was seen outweighs a claim that there was no more, so the upper end is never below the lower.
    pub fn narrowed(self, other: Self) -> Self {
        let least = self.least.zip(other.least, u64::max);
        let most = self.most.into_iter().chain(other.most).reduce(|a, b| a.zip(b, u64::min));
        Self { least, most: most.map(|most| most.zip(least, u64::max)) }
    }
}

/// The bounds of two amounts that have no packet in common.
impl Add for Bounds {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { least: self.least + other.least, most: self.most.zip(other.most).map(|(a, b)| a + b) }
    }
}

impl Sum for Bounds {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::exactly(Volume::ZERO), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packets(packets: u64) -> Volume {
        Volume { packets, bytes: packets * 100 }
    }

    #[test]
    fn one_unknown_part_leaves_a_sum_without_an_upper_end() {
        let known = [Bounds::exactly(packets(2)), Bounds::exactly(packets(3))];
        assert!(known.into_iter().sum::<Bounds>().is_exact());
        assert_eq!(known.into_iter().chain([Bounds::UNKNOWN]).sum::<Bounds>(), Bounds::at_least(packets(5)));
    }

    #[test]
    fn views_narrow_to_the_same_bounds_in_any_order() {
        let between = |least, most| Bounds { least: packets(least), most: Some(packets(most)) };
        let [a, b, c] = [between(1, 4), between(2, 9), Bounds::at_least(packets(6))];
        assert_eq!(a.narrowed(b), between(2, 4));
        for [x, y, z] in [[a, b, c], [c, a, b], [b, c, a]] {
            assert_eq!(x.narrowed(y).narrowed(z).narrowed(x), Bounds::exactly(packets(6)));
        }
    }
}
