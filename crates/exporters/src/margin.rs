//! Keeps the records of a loosely known clock within a window's margin, and says when that cannot be done.
//!
//! A clock's estimate is an upper bound, so it places records late, by anything up to its *play*. A record may land
//! 50 ms early as well as late, though. So records *lean* back by up to that much, and a play of 100 ms still
//! keeps the bound. With more, a record that lands just after the start of a window may belong well inside the one
//! before, and neither window can be called complete.

use crate::clock::EXACT;
use crate::span::{Ms, SECOND, Span};

/// The quickest datagrams take up to this long, which makes records later still.
const PATH: Ms = 20;
/// Beyond this much play, leaning saves hardly a window.
const HOPELESS: Ms = 4 * EXACT;
/// Leaning further squeezes traffic, so it grows by a millisecond in this many.
const GROWTH_RATIO: Ms = 40;

/// How much later than its true time a stream's estimate may place a record.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lateness {
    /// From none to this much, for all that is known.
    pub(crate) play: Ms,
    /// This much more, on purpose.
    pub(crate) slew: Ms,
}

#[derive(Default)]
pub(crate) struct Margin {
    lean: Ms,
    /// When the lean last grew, or had no need to.
    grown_at: Option<Ms>,
    /// By how much records may still be late.
    late: Ms,
}

impl Margin {
    pub(crate) fn update(&mut self, Lateness { play, slew }: Lateness, now: Ms) {
        let wanted = if play > HOPELESS { 0 } else { (play + PATH - EXACT).clamp(0, EXACT) };
        let growth = self.grown_at.map_or(EXACT, |at| (now - at).clamp(0, SECOND) / GROWTH_RATIO);
        // Slewing squeezes as much as is safe.
        let wanted = if slew > 0 { wanted.min(self.lean) } else { wanted };
        if growth > 0 || wanted <= self.lean {
            (self.lean, self.grown_at) = (wanted.min(self.lean + growth), Some(now));
        }
        self.late = play + slew - self.lean;
    }

    #[inline(always)]
    pub(crate) fn lean(&self, span: Span) -> Span {
        Span { from: span.from - self.lean, to: span.to - self.lean }
    }

    pub(crate) fn late(&self) -> Ms {
        self.late
    }

    /// Whether any of a flow, as it leans, may be in the wrong window by more than the margin. `shift` is true time
    /// less monotonic time.
    #[inline(always)]
    pub(crate) fn is_overstepped(&self, span: Span, shift: Ms) -> bool {
        let window = |moment: Ms| (moment + shift).div_euclid(SECOND);
        self.late > EXACT && window(span.from - self.late + EXACT) < window(span.to)
    }
}
