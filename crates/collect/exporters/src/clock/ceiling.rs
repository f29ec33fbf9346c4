//! Gives a stream's flows their slack while a step back may be hiding.
//!
//! A step back crowds a stretch of stamps, and leaves those before it as they were. So while each second has at most
//! [`PACE`] times the packets of the second before the longest possible stretch, the least slack of a [`Doubt`] is enough.
//! That assumes that a router's other traffic does not fall just as its clock steps.
//!
//! Slack that ended at once would let a span hold the crowded stamps and all that follow them. It fades instead.

use super::Doubt;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Leaves room under 1.33 for an offset's slew, and for seconds that begin inside a bin.
const PACE: f32 = 1.2;
/// This many packets in a second, on top of innocent traffic and with the least slack, do not beat chance.
const FEW: f32 = 60.0;
/// Nor do this many in all, with no slack, if a step has doubled them.
const FEW_DOUBLED: f32 = 90.0;
const BIN: Ms = 50;
const BINS_IN_A_SECOND: i64 = SECOND / BIN;
const BINS: i64 = 512;
/// The end of a longer flow says little of when its packets passed.
const LONGEST_FLOW: Ms = 2_200;
/// A step that is spread over a longer stretch than this crowds no second of it by a third.
const LONGEST_STRETCH: Ms = 4 * SECOND;
/// Slack falls by a millisecond in this many, which gives a span a quarter more than its time.
const FADE: Ms = 4;

/// One stream's packets, by when their flows ended.
pub(crate) struct Ceiling {
    bins: Box<[f32; BINS as usize]>,
    latest: i64,
    /// The greatest slack that has yet to fade, and the moment by which it has.
    peak: Ms,
    faded_at: Ms,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { bins: Box::new([0.0; BINS as usize]), latest: LONG_AGO, peak: 0, faded_at: LONG_AGO }
    }
}

impl Ceiling {
    /// Notes a flow's packets, and returns their slack.
    #[inline(always)]
    pub(crate) fn slack(&mut self, flow: Span, packets: f32, doubt: Doubt) -> Ms {
        let bin = flow.to.div_euclid(BIN);
        if bin > self.latest {
            self.advance(bin);
        }
        let is_noted = flow.to - flow.from <= LONGEST_FLOW && bin > self.latest - BINS;
        if is_noted {
            self.bins[bin.rem_euclid(BINS) as usize] += packets;
        }
        if doubt.most > 0 {
            self.raise(flow.to, is_noted, doubt);
        }
        if flow.to < self.faded_at { self.peak.min((self.faded_at - flow.to) / FADE) } else { 0 }
    }

    #[inline(never)]
    fn raise(&mut self, end: Ms, is_noted: bool, Doubt { least, most, stretch }: Doubt) {
        let is_few = |packets: f32| 2.0 * packets <= FEW_DOUBLED;
        if stretch > 0
            && is_noted
            && self.seconds_through(end.div_euclid(BIN)).take(BINS_IN_A_SECOND as usize).all(is_few)
        {
            return;
        }
        let slack = if least < most && is_noted && self.is_crowded(end.div_euclid(BIN), stretch) {
            most
        } else {
            least
        };
        (self.peak, self.faded_at) = (self.peak.max(slack), self.faded_at.max(end + FADE * slack));
    }

    /// Whether more packets are too few to beat chance if a step has doubled them, so that they need not wait.
    pub(crate) fn has_room(&self, mut packets: impl Iterator<Item = f32>) -> bool {
        let recent =
            self.seconds_through(self.latest - 2 * BINS_IN_A_SECOND).take(2 * BINS_IN_A_SECOND as usize + 1);
        let fullest = recent.fold(0.0, f32::max);
        packets.try_fold(fullest, |sum, more| Some(sum + more).filter(|sum| *sum <= FEW_DOUBLED)).is_some()
    }

    fn advance(&mut self, to: i64) {
        for bin in (self.latest + 1).max(to - BINS + 1)..=to {
            self.bins[bin.rem_euclid(BINS) as usize] = 0.0;
        }
        self.latest = to;
        if to * BIN > self.faded_at + LONGEST_STRETCH {
            self.peak = 0;
        }
    }

    fn is_crowded(&self, bin: i64, stretch: Ms) -> bool {
        let earlier = self.seconds_through(bin - 1 - stretch.min(LONGEST_STRETCH) / BIN);
        let mut seconds = self.seconds_through(bin).zip(earlier).take(BINS_IN_A_SECOND as usize);
        seconds.any(|(second, earlier)| second > (PACE * earlier).max(0.8 * earlier + FEW))
    }

    /// The packets of the second that ends with a bin, and of each second that ends a bin later.
    fn seconds_through(&self, last: i64) -> impl Iterator<Item = f32> {
        let packets = |bin: i64| {
            if (0..BINS).contains(&(self.latest - bin)) {
                self.bins[bin.rem_euclid(BINS) as usize]
            } else {
                0.0
            }
        };
        let first = (last - BINS_IN_A_SECOND + 1..=last).map(packets).sum();
        (last + 1..).scan(first, move |sum: &mut f32, bin| {
            Some(std::mem::replace(sum, *sum + packets(bin) - packets(bin - BINS_IN_A_SECOND)))
        })
    }
}
