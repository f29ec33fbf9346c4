//! Keeps a stream's traffic from being placed in less time than it took.
//!
//! A delay that lasts long enough, or was there from the first datagram, becomes part of a clock's offset, and
//! records are placed late by it. When it ends, those still on their way belong in time that has already been
//! filled. Nothing can be taken back, so as many are left out as would have piled up.

use crate::span::{LONG_AGO, Ms};

/// Placed time may run slower than the router's by one part in this many, and fall `LEEWAY` behind that.
/// Together they keep traffic at 0.8 times a limit under it.
const RATIO: Ms = 12;
pub(crate) const LEEWAY: Ms = 100;

pub(crate) struct Squeeze {
    /// The latest moment so far, by the router's clock.
    stamp: i64,
    /// How far the traffic let through so far reaches, in parts of a millisecond.
    filled: Ms,
    is_shedding: bool,
}

impl Squeeze {
    pub(crate) fn new() -> Self {
        Self { stamp: LONG_AGO, filled: LONG_AGO, is_shedding: false }
    }

    /// Takes a datagram's moment by the router's clock and as placed. Returns whether to leave it out.
    /// A stamp further than `longest_stride` from the last has skipped time, and brought no traffic for it.
    pub(crate) fn sheds(&mut self, stamp: i64, placed: Ms, longest_stride: Ms, leeway: Ms) -> bool {
        let stride = stamp - self.stamp;
        if stride > 0 {
            self.stamp = stamp;
            let filled = self.filled + if stride <= longest_stride { stride * (RATIO - 1) } else { 0 };
            self.is_shedding = filled > (placed + leeway) * RATIO;
            if !self.is_shedding {
                self.filled = filled.max(placed * RATIO);
            }
        }
        self.is_shedding
    }

    /// Takes a datagram that is known to be in its place.
    pub(crate) fn follow(&mut self, stamp: i64, placed: Ms) {
        if placed * RATIO > self.filled || self.is_shedding {
            *self = Self { stamp, filled: placed * RATIO, is_shedding: false };
        }
    }

    /// The router's clock has stepped, so its stamps may run back.
    pub(crate) fn forget_stamp(&mut self) {
        self.stamp = LONG_AGO;
    }
}
