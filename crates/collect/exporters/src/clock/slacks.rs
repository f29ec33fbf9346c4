//! Gives a stream's flows their slack while a step back may be hiding.
//!
//! Slack that ended at once would let a span hold the crowded stamps and all that follow them. It fades instead.

use super::Doubt;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// This many packets in a second do not beat chance, even if a step has doubled them.
const FEW_DOUBLED: f32 = 90.0;
const BIN: Ms = 50;
const BINS_IN_A_SECOND: i64 = SECOND / BIN;
const BINS: i64 = 512;
/// The end of a longer flow says little of when its packets passed, and its own length spreads most of a step.
const LONGEST_FLOW: Ms = 2_200;
/// A slack that faded this long ago no longer adds to a new one.
const MEMORY: Ms = 4 * SECOND;
/// Slack falls by a millisecond in this many, which gives a span a quarter more than its time.
const FADE: Ms = 4;

/// One stream's packets, by when their flows ended.
pub(crate) struct Slacks {
    bins: Box<[f32; BINS as usize]>,
    latest: i64,
    /// The slack without caution, and with it.
    slacks: [Fading; 2],
}

/// The greatest slack that has yet to fade, and the moment by which it has.
#[derive(Clone, Copy)]
struct Fading {
    peak: Ms,
    until: Ms,
}

impl Fading {
    fn raise(&mut self, slack: Ms, end: Ms) {
        if slack > 0 {
            let earlier = if end > self.until + MEMORY { 0 } else { self.peak };
            *self = Self { peak: earlier.max(slack), until: self.until.max(end + FADE * slack) };
        }
    }

    fn at(self, end: Ms) -> Ms {
        ((self.until - end) / FADE).clamp(0, self.peak)
    }
}

impl Default for Slacks {
    fn default() -> Self {
        Self {
            bins: Box::new([0.0; BINS as usize]),
            latest: LONG_AGO,
            slacks: [Fading { peak: 0, until: LONG_AGO }; 2],
        }
    }
}

impl Slacks {
    /// Notes a flow's packets, and returns their slack without caution and with it.
    #[inline(always)]
    pub(crate) fn slack(&mut self, flow: Span, packets: f32, doubt: Doubt) -> [Ms; 2] {
        let is_noted = self.note(flow, packets);
        if doubt.most > 0 {
            self.raise(flow.to, is_noted, doubt);
        }
        if self.has_faded(flow.to) { [0; 2] } else { self.slacks.map(|slack| slack.at(flow.to)) }
    }

    /// Whether flows that end then or later have no slack from earlier doubts.
    #[inline(always)]
    pub(crate) fn has_faded(&self, end: Ms) -> bool {
        end >= self.slacks[1].until
    }

    /// Notes at once the packets of flows that start no sooner than `from`, if their `ends` allow that.
    #[inline(always)]
    pub(crate) fn note_together(&mut self, from: Ms, ends: Span, packets: f32) -> bool {
        let are_alike =
            ends.from.div_euclid(BIN) == ends.to.div_euclid(BIN) && ends.to - from <= LONGEST_FLOW;
        if are_alike {
            self.note(Span::at(ends.to), packets);
        }
        are_alike
    }

    /// Notes a flow's packets, unless it is too long or too old.
    #[inline(always)]
    pub(crate) fn note(&mut self, flow: Span, packets: f32) -> bool {
        let bin = flow.to.div_euclid(BIN);
        if bin > self.latest {
            self.advance(bin);
        }
        let is_noted = flow.to - flow.from <= LONGEST_FLOW && bin > self.latest - BINS;
        if is_noted {
            self.bins[bin.rem_euclid(BINS) as usize] += packets;
        }
        is_noted
    }

    #[inline(never)]
    fn raise(&mut self, end: Ms, is_noted: bool, Doubt { least, most, is_likely }: Doubt) {
        let seconds = || self.seconds_through(end.div_euclid(BIN)).take(BINS_IN_A_SECOND as usize);
        let is_harmless = !is_likely && is_noted && seconds().all(|packets| 2.0 * packets <= FEW_DOUBLED);
        if !is_harmless {
            self.slacks[0].raise(least, end);
            self.slacks[1].raise(if is_noted { most } else { least.max(most * 2 / 3) }, end);
        }
    }

    /// Gives slack to the flows from before a moment, whenever they come.
    pub(crate) fn suspect(&mut self, at: Ms) {
        self.slacks[0].raise(Doubt::SUSPECTED.least, at);
        self.slacks[1].raise(Doubt::SUSPECTED.most, at);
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
