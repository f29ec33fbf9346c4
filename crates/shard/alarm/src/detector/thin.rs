//! Flows of a few packets, which an even spread heaps up.
//!
//! A record's start and end are the times of two of its packets, and spreading moves both towards its middle. If a cache
//! cuts many flows at the same moments, the middle of each stretch then seems up to twice as busy as it was.
//!
//! So a proof must also hold with those two packets at their own times, and the others either paced or scattered between
//! them. Every reading keeps all of a flow's packets inside the flow, so a flood is as large in each.

use super::series::{Share, Slice};
use crate::THIN_PACKETS;

/// The other readings of some traffic. It has none without thin flows.
pub(super) fn readings(shares: &[Share]) -> impl Iterator<Item = Vec<Share>> {
    let is_thin = shares.iter().any(|share| share.thin != Thin::NO);
    [Pacing::Regular, Pacing::Random].into_iter().filter(move |_| is_thin).map(|pacing| pacing.read(shares))
}

/// How the packets between a flow's first and last have passed.
#[derive(Clone, Copy)]
enum Pacing {
    Regular,
    Random,
}

impl Pacing {
    /// The same traffic, with the packets of thin flows where this puts them.
    fn read(self, shares: &[Share]) -> Vec<Share> {
        let mut read = Vec::with_capacity(shares.len());
        for share in shares {
            let part = |part: f64| Share { thin: Thin::NO, ..share.with(share.amount() * part) };
            let Some(packets) = share.thin.packets() else {
                read.push(share.thin.factor().map_or(*share, part));
                continue;
            };
            let (one, interval) = (part(1.0 / f64::from(packets)), share.interval());
            let (first, last) = (interval.start + Slice::from(share.slack), interval.end - 1);
            let nth = |nth: Slice| Share {
                last: first + (last - first) * nth / (packets - 1),
                length: share.slack,
                margin: 0,
                ..one
            };
            match self {
                Self::Regular => read.extend((0..packets).map(nth)),
                Self::Random => read.extend([nth(0), part(1.0 - 2.0 / f64::from(packets)), nth(packets - 1)]),
            }
        }
        read
    }
}

/// What a share knows of its thin flows, in the one byte that it has to spare. That is the packets of each flow, or for a
/// second's sum of flows, by what factor the lower reading differs from the even spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Thin(pub(super) u8);

impl Thin {
    pub(super) const NO: Self = Self(0);
    /// The codes of the factors from zero to infinity, which are finest near one.
    const FIRST_FACTOR: u8 = *THIN_PACKETS.end() + 1;
    const FACTORS: f64 = (u8::MAX - Self::FIRST_FACTOR) as f64;

    pub(super) fn of_packets(packets: u8) -> Self {
        if THIN_PACKETS.contains(&packets) { Self(packets) } else { Self::NO }
    }

    pub(super) fn of_sums(read: f64, spread: f64) -> Self {
        let code = (Self::FACTORS * read / (read + spread)).round().clamp(0.0, Self::FACTORS - 1.0);
        if 2.0 * code == Self::FACTORS { Self::NO } else { Self(Self::FIRST_FACTOR + code as u8) }
    }

    /// Whether it is of flows, and not of a second's sum.
    pub(super) fn is_flows(self) -> bool {
        self.packets().is_some()
    }

    fn packets(self) -> Option<Slice> {
        THIN_PACKETS.contains(&self.0).then_some(self.0.into())
    }

    fn factor(self) -> Option<f64> {
        self.0.checked_sub(Self::FIRST_FACTOR).map(f64::from).map(|code| code / (Self::FACTORS - code))
    }
}
