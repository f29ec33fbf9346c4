//! The units in which a sketch writes packets and bytes.
//!
//! Most lines hold records of one sampling rate. Divided by that rate, their amounts take about half the bytes.

use std::hint::select_unpredictable;

use floodwall_model::Count;
use serde::{Deserialize, Serialize};

use crate::varint::gcd;

const MOST: usize = 8;

/// The first divides all the amounts, and is zero while there are none. Each of the others is a sampling rate, which
/// may divide a line's. Those that are not in use are zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Units([u32; MOST]);

impl Units {
    pub(crate) const ONE: Self = Self([1, 0, 0, 0, 0, 0, 0, 0]);

    /// The one unit that divides all the amounts of several sketches.
    pub(crate) fn common(each: impl Iterator<Item = Self>) -> Self {
        let mut common = Self::ONE;
        common.0[0] = each.fold(0, |unit, units| gcd(unit, units.0[0].into())).max(1) as u32;
        common
    }

    /// Notes an amount that is a multiple of `rate`.
    #[inline(always)]
    pub(crate) fn note(&mut self, rate: u32) {
        if !self.0.iter().fold(false, |is_known, unit| is_known | (*unit == rate)) {
            self.learn(rate);
        }
    }

    #[inline(never)]
    fn learn(&mut self, rate: u32) {
        let (before, common) = (self.0[0], gcd(self.0[0].into(), rate.into()) as u32);
        self.0[0] = common;
        for unit in [before, rate] {
            if !self.0.contains(&unit)
                && let Some(free) = self.0.iter_mut().find(|unit| **unit == 0)
            {
                *free = unit;
            }
        }
    }

    /// How many low bits of a line's packets name its unit.
    fn index_bits(&self) -> u32 {
        self.0.iter().filter(|unit| **unit > 0).count().next_power_of_two().ilog2()
    }

    pub(crate) fn multiplier(&self) -> Multiplier<'_> {
        Multiplier { units: self, bits: self.index_bits() }
    }

    pub(crate) fn divider(self) -> Divider {
        let units = if self.0[0] == 0 { Self::ONE } else { self };
        let divisors = units.0.iter().take_while(|unit| **unit > 0).map(|unit| Divisor::new((*unit).into()));
        Divider { units, bits: units.index_bits(), divisors: divisors.collect() }
    }
}

/// Turns a line's amounts, as they are written, into packets and bytes.
#[derive(Clone, Copy)]
pub(crate) struct Multiplier<'a> {
    units: &'a Units,
    bits: u32,
}

impl Multiplier<'_> {
    #[inline(always)]
    pub(crate) fn count(self, records: u64, [packets, bytes]: [u64; 2]) -> Count {
        let unit = u64::from(self.units.0[(packets % (1 << self.bits)) as usize % MOST]);
        Count { records, packets: (packets >> self.bits).wrapping_mul(unit), bytes: bytes.wrapping_mul(unit) }
    }
}

/// Does the reverse.
pub(crate) struct Divider {
    pub(crate) units: Units,
    bits: u32,
    divisors: Vec<Divisor>,
}

impl Divider {
    /// It takes the largest unit that divides both amounts. With several units, packets must be under 2^61.
    #[inline(always)]
    pub(crate) fn amounts(&self, Count { packets, bytes, .. }: Count) -> [u64; 2] {
        let (mut best, mut least) = (0, [u64::MAX; 2]);
        for (index, divisor) in (0..).zip(&self.divisors) {
            let quotients = [divisor.quotient(packets), divisor.quotient(bytes)];
            let is_better = (quotients[0].max(quotients[1]) <= divisor.most) & (quotients[1] <= least[1]);
            best = select_unpredictable(is_better, index, best);
            least[0] = select_unpredictable(is_better, quotients[0], least[0]);
            least[1] = select_unpredictable(is_better, quotients[1], least[1]);
        }
        [least[0] << self.bits | best, least[1]]
    }
}

/// Divides by multiplying with the inverse modulo 2^64, which is right only where nothing remains.
struct Divisor {
    /// Of its odd part.
    inverse: u64,
    twos: u32,
    /// A higher quotient means that something remains.
    most: u64,
}

impl Divisor {
    fn new(unit: u64) -> Self {
        let (twos, odd) = (unit.trailing_zeros(), unit >> unit.trailing_zeros());
        // Newton's method doubles the right bits, and an odd number is its own inverse in the lowest three.
        let inverse =
            (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))));
        Self { inverse, twos, most: u64::MAX / unit }
    }

    #[inline(always)]
    fn quotient(&self, amount: u64) -> u64 {
        amount.wrapping_mul(self.inverse).rotate_right(self.twos)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_sum_of_noted_amounts_comes_back_and_one_of_a_known_rate_is_divided_by_it(
            records in prop::collection::vec((prop_oneof![0..5000u32, Just(1000), any::<u32>()], 0..99u64, 0..99_000u64), 1..12),
        ) {
            let mut units = Units::default();
            records.iter().for_each(|(rate, ..)| units.note(*rate));
            let divider = units.divider();
            let scaled = |&(rate, packets, bytes): &(u32, u64, u64)| Count { records: 1, packets, bytes }.zip(
                Count { records: 1, packets: rate.into(), bytes: rate.into() }, |amount, rate| amount * rate);
            for count in records.iter().map(scaled).chain([records.iter().map(scaled).sum()]) {
                prop_assert_eq!(divider.units.multiplier().count(count.records, divider.amounts(count)), count);
            }
            prop_assert!(divider.amounts(scaled(&records[0]))[1] <= records[0].2);
        }
    }
}
