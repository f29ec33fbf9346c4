//! The offset by which records are placed, and the time that takes no more evidence.
//!
//! Records that were placed by each estimate as it came would land on one another whenever it fell. So a small fall
//! is made up slowly. A large one is taken at once, and the time that is already filled is fenced off: what lands
//! there is counted, but is no evidence. The fence need not know whether the clock stepped or a delay ended.

use super::STEADY;
use super::scale::Offset;
use crate::span::{LONG_AGO, Ms, SECOND};

/// The offset moves by a millisecond in this many. With a steady router's own step of 99 ms, a second then holds under
/// 1.11 seconds of traffic. A coarse estimate keeps improving for long, so it is followed more slowly still.
pub(super) const SLEW: Ms = 90;
pub(super) const COARSE_SLEW: Ms = 200;
/// The same in a disturbance, and in a stream's first seconds.
pub(super) const QUICK_SLEW: Ms = 20;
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

pub(super) struct Placement {
    pub(super) offset: Offset,
    pub(super) fence: Fence,
    /// The latest moment at which a record has been placed.
    pub(super) filled: Ms,
    slewed_at: Ms,
    /// A rise that no record has been placed by. The first estimate after a step may be far too high.
    unused: Ms,
}

impl Placement {
    pub(super) fn new(offset: Offset, now: Ms) -> Self {
        Self { offset, fence: Fence::NONE, filled: LONG_AGO, slewed_at: now, unused: 0 }
    }

    /// Moves towards `target`, at once if that is further below than `tolerated`. Returns whether it fenced.
    pub(super) fn follow(&mut self, target: Offset, tolerated: Ms, slew: Ms, lag: Ms, now: Ms) -> bool {
        if self.fence.stands() && now - self.fence.through > lag + MEMORY {
            self.fence = Fence::NONE;
        }
        self.offset = self.offset + -(self.offset - target).clamp(0, std::mem::take(&mut self.unused));
        let fall = self.offset - target;
        // No flow reaches back to what a stream filled before it fell idle.
        let is_idle = now - self.filled > lag + 5 * SECOND;
        let is_jump = fall > tolerated;
        if is_jump && self.filled > LONG_AGO {
            self.raise(self.filled, 0);
            self.fence.aged += fall;
        }
        let most = if is_jump || fall < -STEADY || is_idle {
            fall.abs()
        } else {
            (now - self.slewed_at).max(0) / slew
        };
        self.offset = self.offset + -fall.clamp(-most, most);
        self.slewed_at =
            if most >= fall.abs() { self.slewed_at.max(now) } else { self.slewed_at + most * slew };
        is_jump && self.filled > LONG_AGO
    }

    /// Fences off the time up to `through`. `back` is how far the clock may have been set back.
    pub(super) fn raise(&mut self, through: Ms, back: Ms) {
        self.fence.through = self.fence.through.max(through);
        self.fence.shortened += back;
    }

    /// The clock was set back by `back`. Flows that were stamped before then land that much too late, unless they are
    /// too young for that to be believed.
    pub(super) fn set_back(&mut self, back: Ms, lag: Ms) {
        (self.offset, self.unused) = (self.offset + back, self.unused + back.max(0));
        if self.fence.stands() && back <= lag + 2 * SECOND {
            self.raise(self.fence.through + back.min(lag + SECOND), back);
        }
    }
}
