//! The count-min sketch that decides which traffic may go unlisted.
//!
//! A count-min estimate is never below the truth. The gate absorbs a host's traffic only if the host's
//! estimate stays within its floor, so what it has absorbed of any host is certainly within that floor. A
//! collision can only put a light host on the list, never hide a heavy one. Its size is fixed, however many
//! addresses are sprayed.

use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::Count;
use foldhash::fast::FixedState;

const LINES: usize = 4096;

/// Two rows of counters, interleaved so that a host's two lie in one cache line. A counter is the part of
/// a floor that is used up, in 255ths.
pub(crate) struct Gate {
    lines: Vec<[[u8; 32]; 2]>,
}

impl Gate {
    pub(crate) fn new() -> Self {
        Self { lines: vec![[[0; 32]; 2]; LINES] }
    }

    /// Absorbs `count` if all that was absorbed of this host then stays within `floor`. A host's floor may
    /// rise between calls, but not fall.
    #[inline]
    pub(crate) fn absorb(&mut self, host: IpAddr, count: Count, floor: Count) -> bool {
        if !count.within(floor) {
            return false;
        }
        let part = count.zip(floor, |amount, floor| amount.saturating_mul(255).div_ceil(floor.max(1)));
        let saturated =
            [count.records, count.packets, count.bytes].into_iter().any(|amount| amount > u64::MAX / 255);
        let hash = FixedState::default().hash_one(host) as usize;
        let [upper, lower] = &mut self.lines[(hash >> 10) % LINES];
        let (a, b) = (&mut upper[hash % 32], &mut lower[(hash >> 5) % 32]);
        let estimate = u64::from(*a.min(b)) + part.records.max(part.packets).max(part.bytes);
        let (Ok(estimate), false) = (u8::try_from(estimate), saturated) else { return false };
        (*a, *b) = (estimate.max(*a), estimate.max(*b));
        true
    }
}
