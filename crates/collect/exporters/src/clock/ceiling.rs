//! Limits the evidence in each second while a step back may be hiding.
//!
//! A step back crowds a stretch of stamps, and leaves those before it as they were. So a second may take [`PACE`] times
//! what the second before the longest possible stretch was given, which is traffic that the router really carried.
//! The rest is counted, but is no evidence. A flood is let through once it has outlasted the stretch, so a wrong
//! suspicion costs only that long. The rule assumes that a router's other traffic does not fall as its clock steps.

use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Leaves room under 1.33 for an offset's slew, seconds that begin inside a bin, and flows that a step has shortened.
const PACE: f32 = 1.11;
/// This many packets in a second, on top of innocent traffic, do not beat chance. A weak flood cannot spare any.
const FEW: f32 = 45.0;
const BIN: Ms = 50;
const BINS_IN_A_SECOND: i64 = SECOND / BIN;
/// Flows that end further behind the latest than these reach are no evidence while a step may be hiding.
const BINS: i64 = 512;
/// A step that is spread over a longer stretch than this crowds no second of it by a third.
const LONGEST_STRETCH: Ms = 4 * SECOND;

#[derive(Clone, Copy, Default)]
struct Bin {
    given: f32,
    refused: f32,
}

/// One stream's packets, by when their flows ended.
pub(crate) struct Ceiling {
    bins: Box<[Bin; BINS as usize]>,
    latest: i64,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { bins: Box::new([Bin::default(); BINS as usize]), latest: LONG_AGO }
    }
}

impl Ceiling {
    /// The end of a longer flow says little of when its packets passed.
    pub(crate) const LONGEST_FLOW: Ms = 1_200;

    /// Notes packets, and returns whether they may be evidence. A step back may have crowded a stretch of `hidden`.
    #[inline(always)]
    pub(crate) fn admit(&mut self, flow: Span, packets: f32, hidden: Option<Ms>) -> bool {
        if flow.to - flow.from > Self::LONGEST_FLOW + SECOND {
            return hidden.is_none();
        }
        let bin = flow.to.div_euclid(BIN);
        if bin > self.latest {
            self.advance(bin);
        } else if bin <= self.latest - BINS {
            return hidden.is_none();
        }
        self.bins[bin.rem_euclid(BINS) as usize].given += packets;
        hidden.is_none_or(|hidden| self.judge(bin, packets, hidden))
    }

    /// Whether more packets are too few to beat chance if a step has doubled them, so that they need not wait.
    pub(crate) fn has_room(&self, mut packets: impl Iterator<Item = f32>) -> bool {
        let recent =
            self.seconds_through(self.latest - 2 * BINS_IN_A_SECOND).take(2 * BINS_IN_A_SECOND as usize + 1);
        let fullest = recent.map(|second| second.given).fold(0.0, f32::max);
        packets.try_fold(fullest, |sum, more| Some(sum + more).filter(|sum| *sum <= 2.0 * FEW)).is_some()
    }

    fn advance(&mut self, to: i64) {
        for bin in (self.latest + 1).max(to - BINS + 1)..=to {
            self.bins[bin.rem_euclid(BINS) as usize] = Bin::default();
        }
        self.latest = to;
    }

    #[inline(never)]
    fn judge(&mut self, bin: i64, packets: f32, hidden: Ms) -> bool {
        let earlier = self.seconds_through(bin - 1 - hidden.min(LONGEST_STRETCH) / BIN);
        let fits = self.seconds_through(bin).zip(earlier).take(BINS_IN_A_SECOND as usize).all(
            |(second, earlier)| {
                second.given - second.refused <= (PACE * earlier.given).max(0.8 * earlier.given + FEW)
            },
        );
        if !fits {
            self.bins[bin.rem_euclid(BINS) as usize].refused += packets;
        }
        fits
    }

    /// The sums of the second that ends with a bin, and of each second that ends a bin later.
    fn seconds_through(&self, last: i64) -> impl Iterator<Item = Bin> {
        let add = |sum: Bin, bin: i64, sign: f32| {
            let is_kept = (0..BINS).contains(&(self.latest - bin));
            let Bin { given, refused } =
                if is_kept { self.bins[bin.rem_euclid(BINS) as usize] } else { Bin::default() };
            Bin { given: sum.given + sign * given, refused: sum.refused + sign * refused }
        };
        let first = (last - BINS_IN_A_SECOND + 1..=last).fold(Bin::default(), |sum, bin| add(sum, bin, 1.0));
        (last + 1..).scan(first, move |sum, bin| {
            Some(std::mem::replace(sum, add(add(*sum, bin, 1.0), bin - BINS_IN_A_SECOND, -1.0)))
        })
    }
}
