//! The count-min sketch that decides which traffic may go unlisted.
//!
//! A count-min estimate is never below the truth. The gate absorbs a host's traffic only if the host's
//! estimate stays within its floor, so what it has absorbed of any host is certainly within that floor. A
//! collision can only put a light host on the list, never hide a heavy one. Its size is fixed, however many
//! addresses are sprayed.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::net::IpAddr;

use floodwall_model::Count;
use foldhash::fast::FixedState;

const LINES: usize = 4096;

/// Two rows of counters, interleaved so that a host's two lie in one cache line. A counter is the part of
/// a floor that is used up, in 255ths.
pub(crate) struct Gate {
    lines: Vec<Line>,
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Line([[u8; 32]; 2]);

/// A host's place in every gate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hashed(u32);

impl Hashed {
    #[inline]
    pub(crate) fn of(host: IpAddr) -> Self {
        Self(match host {
            IpAddr::V4(host) => FixedState::default().hash_one(host.to_bits()),
            IpAddr::V6(host) => FixedState::default().hash_one(host.to_bits()),
        } as u32)
    }

    #[inline]
    fn line(self) -> usize {
        (self.0 >> 10) as usize % LINES
    }
}

impl Gate {
    pub(crate) fn new() -> Self {
        Self { lines: vec![Line::default(); LINES] }
    }

    /// Reads each host's line, so that their cache misses overlap.
    #[inline]
    pub(crate) fn touch(&self, hosts: impl Iterator<Item = Hashed>) {
        black_box(hosts.fold(0, |sum, host| sum ^ self.lines[host.line()].0[0][0]));
    }

    /// Absorbs `count` if all that was absorbed of this host then stays within `floor`. A host's floor may
    /// rise between calls, but not fall.
    #[inline]
    pub(crate) fn absorb(&mut self, host: Hashed, count: Count, floor: Count) -> bool {
        if !count.within(floor) {
            return false;
        }
        let part = count.zip(floor, |amount, floor| amount.saturating_mul(255).div_ceil(floor.max(1)));
        let saturated =
            [count.records, count.packets, count.bytes].into_iter().any(|amount| amount > u64::MAX / 255);
        let Line([upper, lower]) = &mut self.lines[host.line()];
        let (a, b) = (&mut upper[host.0 as usize % 32], &mut lower[(host.0 >> 5) as usize % 32]);
        let estimate = u64::from(*a.min(b)) + part.records.max(part.packets).max(part.bytes);
        let (Ok(estimate), false) = (u8::try_from(estimate), saturated) else { return false };
        (*a, *b) = (estimate.max(*a), estimate.max(*b));
        true
    }
}
