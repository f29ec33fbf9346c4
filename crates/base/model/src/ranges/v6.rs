//! Finds an IPv6 address's range by binary search.

use std::hint::select_unpredictable;

/// This many searches go in step, so that their cache misses overlap.
pub(super) const LANES: usize = 8;

#[derive(Debug)]
pub(super) struct Index {
    /// Of each range. The first is zero.
    pub(super) starts: Vec<u128>,
}

impl Index {
    #[inline(always)]
    pub(super) fn numbers<const N: usize>(&self, addresses: [u128; N]) -> [usize; N] {
        let (mut numbers, mut left) = ([0; N], self.starts.len());
        while left > 1 {
            let half = left / 2;
            for (number, address) in numbers.iter_mut().zip(addresses) {
                *number =
                    select_unpredictable(self.starts[*number + half] <= address, *number + half, *number);
            }
            left -= half;
        }
        numbers
    }
}
