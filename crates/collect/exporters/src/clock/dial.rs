//! What a clock's headers show by themselves: whether it runs, and how finely.

use super::estimate::Bounds;
use super::scale::{Offset, Stamp};
use crate::span::{Ms, SECOND};

/// What the wrap of a 32-bit uptime adds to whole seconds.
const WRAP: Ms = (1 << 32) % SECOND;

pub(super) struct Dial {
    first: (Stamp, Ms),
    pub(super) newest: Stamp,
    pub(super) newest_arrived: Ms,
    /// `newest` first arrived at `ticked_at`, and the reading before it last arrived at `ticked_after`.
    ticked_after: Ms,
    pub(super) ticked_at: Ms,
    /// It has been seen to advance. Some exporters send a constant.
    pub(super) runs: bool,
    pub(super) whole_seconds: bool,
    /// It has kept a reading for a part of a second, so that is no fine clock's chance.
    has_stood: bool,
    odd_steps: u8,
}

impl Dial {
    pub(super) fn new(header: Stamp, arrived: Ms) -> Self {
        Self {
            first: (header, arrived),
            newest: header,
            newest_arrived: arrived,
            ticked_after: arrived - SECOND,
            ticked_at: arrived,
            runs: false,
            whole_seconds: header.0 % SECOND == 0,
            has_stood: false,
            odd_steps: 0,
        }
    }

    pub(super) fn watched_for(&self) -> Ms {
        self.newest_arrived - self.first.1
    }

    /// The pause in which its newest reading began.
    pub(super) fn tick_seen_within(&self) -> Ms {
        self.ticked_at - self.ticked_after
    }

    pub(super) fn advance(&mut self, header: Stamp, arrived: Ms) {
        let step = header - self.newest;
        if step != 0 {
            if step % SECOND != 0 {
                // One odd step is what the wrap of a whole-second uptime looks like.
                self.odd_steps = self.odd_steps.saturating_add(1);
                self.whole_seconds &=
                    self.odd_steps < 2 && (self.has_stood || step.rem_euclid(SECOND) == WRAP);
            } else {
                self.odd_steps = 0;
                // A fine clock that is read once a second also steps by one, but never stands still.
                let has_stood = step == SECOND && self.newest_arrived - self.ticked_at >= SECOND / 5;
                self.whole_seconds |= has_stood;
                self.has_stood |= has_stood;
            }
            (self.ticked_after, self.ticked_at) = (self.newest_arrived, arrived);
        }
        (self.newest, self.newest_arrived) = (header, arrived);
        if header < self.first.0 {
            self.first = (header, arrived);
        }
        let advanced = header - self.first.0;
        self.runs |= advanced >= SECOND / 10 && 2 * advanced >= self.watched_for();
    }

    /// What the newest datagram says of the offset. `latest_end` is that of its flows.
    pub(super) fn bounds(&self, latest_end: Option<Stamp>) -> Bounds {
        let residual = Offset::between(self.newest, self.newest_arrived);
        if !self.whole_seconds {
            return Bounds { low: residual, high: residual };
        }
        // A header is written after its flows end. Some flows end in the future, so no more is believed than the
        // time since the tick allows.
        let most = (self.newest_arrived - self.ticked_after).clamp(0, SECOND - 1);
        let into_second = latest_end.map(|end| end - self.newest).filter(|into| *into < SECOND);
        Bounds { low: residual + -most, high: residual + -into_second.unwrap_or(0).clamp(0, most) }
    }
}
