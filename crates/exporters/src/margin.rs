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

pub(crate) struct Margin {
    /// By how much records may still be late.
    late: Ms,
}

impl Margin {
    /// How far before the estimate the chart should aim. `play` is `None` where no exactness is promised.
    pub(crate) fn lean(play: Option<Ms>) -> Ms {
        play.filter(|play| *play <= HOPELESS).map_or(0, |play| (play + PATH - EXACT).clamp(0, EXACT))
    }

    /// `slew` is how much later than its aim the chart is.
    pub(crate) fn new(play: Option<Ms>, slew: Ms) -> Self {
        Self { late: play.map_or(0, |late| late + slew - Self::lean(play)) }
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
