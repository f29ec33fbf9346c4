//! Notices a clock that was set back by too little for a whole-second header to show it yet.
//!
//! Flow caches export in no order, so one flow that ended earlier than the last means nothing. But the latest
//! end so far, the *front*, keeps moving as long as the clock does. After a step back it stands still.

use crate::pace::RecentMax;
use crate::span::{Ms, SECOND};

const MEMORY: Ms = 20 * SECOND;
/// How long it takes to learn what standstills are usual.
const LEARNING: Ms = 3 * SECOND;
/// No shorter standstill is remarkable.
const SHORTEST: Ms = 60;
/// The most that one datagram adds to a standstill, so that a pause in arrivals is not taken for one.
const LONGEST_PAUSE: Ms = 25;

pub(crate) struct Front {
    end: i64,
    since: Ms,
    arrived: Ms,
    standstill: Ms,
    usual: RecentMax,
}

impl Front {
    pub(crate) fn new(now: Ms) -> Self {
        Self { end: i64::MIN, since: now, arrived: now, standstill: 0, usual: RecentMax::new(MEMORY, now) }
    }

    /// Takes a datagram's latest flow end. Returns whether the standstill has just become remarkable.
    pub(crate) fn observe(&mut self, end: i64, arrived: Ms) -> bool {
        let pause = (arrived - std::mem::replace(&mut self.arrived, arrived)).clamp(0, LONGEST_PAUSE);
        if end > self.end {
            self.end = end;
            self.usual.observe(std::mem::take(&mut self.standstill), arrived);
            return false;
        }
        let remarkable = SHORTEST.max(self.usual.get() * 3 / 2);
        let before = self.standstill;
        self.standstill += pause;
        before <= remarkable && self.standstill > remarkable && arrived - self.since >= LEARNING
    }
}
