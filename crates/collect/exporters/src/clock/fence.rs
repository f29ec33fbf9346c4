//! The offset by which records are placed, and the time that takes no more evidence.
//!
//! Records that were placed by each estimate as it came would land on one another whenever it fell. So a small fall
//! is made up slowly. A large one is taken at once, and the time that is already filled is fenced off: what lands
//! there is counted, but is no evidence. The fence need not know whether the clock stepped or a delay ended.

use super::scale::{Offset, Stamp};
use super::slews::Slews;
use super::{EXACT, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// The offset moves by a millisecond in this many. With a steady router's own step of 99 ms, a second then holds under
/// 1.11 seconds of traffic. A coarse estimate keeps improving for long, so it is followed more slowly still.
pub(super) const SLEW: Ms = 90;
pub(super) const COARSE_SLEW: Ms = 200;
/// The same in a disturbance, and in a stream's first seconds.
pub(super) const QUICK_SLEW: Ms = 20;
/// A delay that has passed for a step ends within this time, or is a part of the clock.
const UNDONE_IN: Ms = 12 * SECOND;
/// A fence stands for this much longer than its exporter's lag, since a stall may hold flows from before it.
const MEMORY: Ms = 20 * SECOND;

/// Traffic up to and including `through` is no evidence.
#[derive(Clone, Copy)]
pub(crate) struct Fence {
    pub(crate) through: Ms,
    /// By how much steps may have shortened a flow that began before it, and how much too old they may make it.
    pub(crate) shortened: Ms,
    pub(crate) aged: Ms,
    /// The start of the time that the last step has made partial.
    pub(crate) earliest: Ms,
}

impl Fence {
    pub(crate) const NONE: Self = Self { through: LONG_AGO, shortened: 0, aged: 0, earliest: LONG_AGO };

    pub(crate) fn stands(&self) -> bool {
        self.through > LONG_AGO
    }
}

/// A fall that was taken at once, and the part of it that came in the last second or two.
#[derive(Clone, Copy)]
pub(super) struct Fall {
    pub(super) size: Ms,
    pub(super) sudden: Ms,
}

pub(super) struct Placement {
    pub(super) offset: Offset,
    pub(super) fence: Fence,
    /// The latest moment at which a record has been placed.
    pub(super) filled: Ms,
    pub(super) slews: Slews,
    slewed_at: Ms,
    closed_at: Ms,
    /// How far it had left to go at the start of this second and of the last, and when this one began.
    left: ([Ms; 2], Ms),
    /// The estimate before its last rise, the size of that, and when it began.
    rise: (Offset, Ms, Ms),
    /// A rise that no record has been placed by. The first estimate after a step may be far too high.
    unused: Ms,
    /// Until then flows may come that were stamped before it was last set back.
    pub(super) set_back_until: Ms,
}

impl Placement {
    pub(super) fn new(offset: Offset, now: Ms) -> Self {
        Self {
            offset,
            fence: Fence::NONE,
            filled: LONG_AGO,
            slews: Slews::NONE,
            slewed_at: now,
            closed_at: LONG_AGO,
            left: ([0; 2], now),
            rise: (offset, 0, now),
            unused: 0,
            set_back_until: LONG_AGO,
        }
    }

    /// Moves towards `target`, at once if that is further below than `tolerated`.
    pub(super) fn follow(
        &mut self,
        target: Offset,
        tolerated: Ms,
        slew: Ms,
        lag: Ms,
        now: Ms,
    ) -> Option<Fall> {
        if self.fence.stands() && now - self.fence.through > lag + MEMORY {
            self.fence = Fence::NONE;
        }
        let taken_back = (self.offset - target).clamp(0, std::mem::take(&mut self.unused));
        (self.offset, self.fence.aged) = (self.offset + -taken_back, self.fence.aged + taken_back);
        let fall = self.offset - target;
        // No flow reaches back to what a stream filled before it fell idle.
        let is_idle = now - self.filled > lag + 5 * SECOND;
        let is_far = !(-STEADY..=tolerated).contains(&fall);
        let is_jump = is_idle || is_far;
        // A burst that is stretched may no longer beat chance, so a rise is never quick.
        let slew = if fall < 0 { SLEW } else { slew };
        let most = if is_jump { fall.abs() } else { (now - self.slewed_at).max(0) / slew };
        self.offset = self.offset + -fall.clamp(-most, most);
        if is_far {
            self.slews = Slews::NONE;
        } else if is_idle {
            self.slews = self.slews.only_gap();
        } else if fall.min(most) > 0 && slew == COARSE_SLEW {
            self.slews.note(fall.min(most), now);
        } else if fall.min(most) > 0 && slew == QUICK_SLEW {
            self.slews.note_quick(fall.min(most), now);
        }
        self.slewed_at =
            if most >= fall.abs() { self.slewed_at.max(now) } else { self.slewed_at + most * slew };
        let ([last, left], began) = self.left;
        if is_jump || now - began >= SECOND {
            self.left = ([self.offset - target, if is_jump { 0 } else { last }], now);
        }
        (fall > tolerated && self.filled > LONG_AGO).then_some(Fall { size: fall, sudden: fall - left })
    }

    /// Fences off the time that a fall would fill again.
    pub(super) fn fence_off(&mut self, fall: Ms) {
        self.raise(self.filled, 0);
        self.fence.aged += fall;
    }

    /// Takes the estimate, and returns by how much it has lately risen, unless it has since fallen by more.
    #[inline]
    pub(super) fn risen(&mut self, target: Offset, now: Ms) -> Ms {
        let (base, rise, at) = self.rise;
        let rise = rise.max(target - base);
        let stands = rise > EXACT && base - target <= STEADY && now - at <= UNDONE_IN;
        self.rise = if stands { (base, rise, at) } else { (target, 0, now) };
        self.rise.1
    }

    /// A steady clock has stepped ahead, and left stamps unused. Closing that gap at once keeps a burst in one piece.
    /// It is done only seldom, so that it is harmless if the stamps had no gap after all.
    pub(super) fn close_gap(&mut self, gap: Ms, header: Stamp, advance: Ms, now: Ms) {
        if gap > 0 && now - self.closed_at > MEMORY && !self.fence.stands() {
            let from = self.offset.moment_of(header) - advance;
            (self.offset, self.closed_at) = (self.offset + -gap, now);
            self.slews.note_gap(Span { from: from - gap, to: self.offset.moment_of(header) }, gap);
        }
    }

    /// Follows a step back that a header has proved. No fall undoes that.
    pub(super) fn restart(&mut self, back: Ms, lag: Ms, now: Ms) {
        self.raise(now.max(self.filled), 0);
        self.set_back(back, lag);
        self.rise = (self.offset, 0, now);
    }

    /// Follows a step back that no header showed.
    pub(super) fn rise_to(&mut self, offset: Offset, lag: Ms) {
        self.set_back((offset - self.offset).max(0), lag);
    }

    /// Fences off the time up to `through`. `back` is how far the clock may have been set back.
    pub(super) fn raise(&mut self, through: Ms, back: Ms) {
        self.fence.through = self.fence.through.max(through);
        self.fence.shortened += back;
    }

    /// The clock was set back by `back`. Flows that were stamped before then land that much too late, unless they are
    /// too young for that to be believed.
    fn set_back(&mut self, back: Ms, lag: Ms) {
        (self.offset, self.unused) = (self.offset + back, self.unused + back.max(0));
        self.set_back_until = self.filled + lag + MEMORY;
        if self.fence.stands() && back <= lag + 2 * SECOND {
            self.raise(self.fence.through + back.min(lag + SECOND), back);
        }
    }
}
