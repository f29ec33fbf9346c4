//! What a clock's readings show by themselves: whether it runs, how finely, and when it last ticked.

use super::CALM;
use crate::span::{Ms, SECOND};

pub(super) struct Dial {
    first: (i64, Ms),
    pub(super) newest: i64,
    pub(super) newest_arrived: Ms,
    /// The last arrival with a reading below `newest`. The current whole second began after it.
    ticked_after: Ms,
    /// The first arrival of `newest`.
    ticked_at: Ms,
    /// It has been seen to advance. Some exporters send a constant.
    pub(super) runs: bool,
    pub(super) whole_seconds: bool,
    odd_steps: u8,
}

/// An arrival less its header's reading.
#[derive(Clone, Copy)]
pub(super) struct Residual {
    pub(super) value: Ms,
    /// By how much it may be too high because the header has whole seconds.
    pub(super) slack: Ms,
}

impl Residual {
    pub(super) fn least(self) -> Ms {
        self.value - self.slack
    }

    pub(super) fn lower(self, other: Self) -> Self {
        if other.value < self.value { other } else { self }
    }
}

impl Dial {
    pub(super) fn new(header: i64, arrived: Ms) -> Self {
        Self {
            first: (header, arrived),
            newest: header,
            newest_arrived: arrived,
            ticked_after: arrived - SECOND,
            ticked_at: arrived,
            runs: false,
            whole_seconds: header % SECOND == 0,
            odd_steps: 0,
        }
    }

    pub(super) fn watched_for(&self) -> Ms {
        self.newest_arrived - self.first.1
    }

    /// Moves to a new reading.
    pub(super) fn advance(&mut self, header: i64, arrived: Ms) {
        let step = header - self.newest;
        if step != 0 {
            if step % SECOND != 0 {
                // One odd step is what the wrap of a whole-second uptime looks like.
                self.odd_steps = self.odd_steps.saturating_add(1);
                self.whole_seconds &= self.odd_steps < 2;
            } else {
                self.odd_steps = 0;
                // A fine clock that is read once a second also steps by one, but never stands still.
                self.whole_seconds |= step == SECOND && self.newest_arrived - self.ticked_at >= CALM;
            }
            (self.ticked_after, self.ticked_at) = (self.newest_arrived, arrived);
        }
        (self.newest, self.newest_arrived) = (header, arrived);
        let advanced = header - self.first.0;
        self.runs |= advanced >= CALM / 2 && 2 * advanced >= self.watched_for();
    }

    /// The residual of the newest reading, whose datagram had this latest flow end.
    pub(super) fn residual(&self, latest_end: Option<i64>) -> Residual {
        let value = self.newest_arrived - self.newest;
        if !self.whole_seconds {
            return Residual { value, slack: 0 };
        }
        // The header was written after its flows ended. Some flows end in the future, though, so believe
        // no more than arrivals allow.
        let most = (self.newest_arrived - self.ticked_after).clamp(0, SECOND - 1);
        let into_second = latest_end.map_or(0, |end| end - self.newest).clamp(0, most);
        Residual { value: value - into_second, slack: most - into_second }
    }
}
