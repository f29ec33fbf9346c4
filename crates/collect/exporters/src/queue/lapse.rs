//! The time that a prompt agent's stamps lack for good, if its uptime stood still in an [`Unseen`](super::Unseen) silence.
//!
//! Its backlog then has no times of its own, and every later sample passed later than its stamp. A path that drains says
//! nothing against that, and shortens the silence besides. So this goes by the samples. Those that have come beyond the usual
//! pace ever since the silence are spread at that pace, and the time that they fill is how late any sample may be.
//!
//! That time is caution, since a delayed flood looks the same until it goes on. It is slack only where no flood needs the
//! samples: in a rush just after the silence, and while the agent is stalled by its own clock too.

use floodwall_model::Slack;

use super::unseen::{SHORTEST, SHOWN_IN, USUAL};
use super::{HELD_OVER, Heard, MISSED, SLOWEST, Taken};
use crate::span::{Ms, SECOND};

/// A path that drains shortens a silence by up to this factor, unless it is flushed at once.
const HIDDEN: Ms = 4;
/// A flood of two seconds that begins with the silence still crosses its limit if its first samples have this much slack.
const RUSH: Ms = 300;
const BORNE: Ms = CROSSED_BY - RUSH;
/// Such a flood crosses it in a span of this length, so its earlier samples bear more caution than its last.
const CROSSED_BY: Ms = 2 * SECOND + Slack::MOST_CAUTIOUS_MS;

pub(super) struct Lapse {
    /// The silence, or the lateness that it left if that is more.
    length: Ms,
    /// The agent's samples in a millisecond before it, and just before it.
    pace: f32,
    latest_pace: f32,
    /// The samples since, and the time that the agent's clock has shown.
    samples: f32,
    passed: Ms,
    /// The most time that their surplus has filled at that pace.
    backlog: Ms,
    /// They have kept to that pace, so any further surplus is new traffic.
    is_calm: bool,
}

impl Lapse {
    /// Keeps what is left of an `earlier` one, whose backlog may have lifted the paces.
    pub(super) fn new(
        silence: Ms,
        heard: &Heard,
        [pace, latest_pace]: [f32; 2],
        earlier: Option<Self>,
    ) -> Self {
        let length = silence.max(heard.arrived - heard.sent);
        let new = Self { length, pace, latest_pace, samples: 0.0, passed: 0, backlog: 0, is_calm: false };
        let Some(earlier) = earlier.filter(Self::may_drain) else { return new };
        let is_owed = !earlier.is_calm && earlier.backlog < earlier.length;
        Self {
            length: length.max(earlier.length),
            pace: pace.min(earlier.pace),
            latest_pace: if is_owed { latest_pace.min(earlier.latest_pace) } else { latest_pace },
            backlog: earlier.backlog,
            ..new
        }
    }

    /// For how long the uptime can have stood still.
    fn longest(&self) -> Ms {
        self.backlog.clamp(self.length, HIDDEN * self.length)
    }

    /// Whether the slowest drain would still go on.
    fn may_drain(&self) -> bool {
        self.passed <= SHORTEST.max(SLOWEST * self.longest())
    }

    /// The samples that have come beyond a pace, and beyond chance.
    fn surplus(&self, pace: f32) -> f32 {
        self.samples - pace * self.passed as f32 - MISSED
    }

    /// Takes the next datagram, and the time that has `passed` for the agent since the last.
    pub(super) fn is_over(&mut self, heard: &Heard, passed: Ms) -> bool {
        // A turn that is still arriving has yet to show its size.
        self.is_calm |= passed > 2 && self.passed >= SHOWN_IN && self.surplus(USUAL * self.pace) <= 0.0;
        self.passed += passed;
        !(self.may_drain() || heard.is_still_late)
    }

    pub(super) fn widen(&mut self, taken: &mut Taken, heard: &Heard, is_stalled: bool) {
        self.samples += heard.samples as f32;
        if !self.is_calm {
            self.backlog = self.backlog.max((self.surplus(self.pace) / self.pace) as Ms);
        }
        let late = (heard.arrived - heard.sent).clamp(0, self.length);
        // A flood that goes on as it had begun is no rush.
        let is_fast = self.surplus(2.0 * self.pace.max(self.latest_pace)) > 0.0;
        let is_rush = is_fast && self.passed <= RUSH;
        let later = match self.may_drain() {
            _ if is_rush => self.longest(),
            // The first half of a backlog must not seem to have passed sooner than the rest will.
            true => (2 * self.backlog).min(self.longest()).max(late),
            // Other traffic that swings makes a drain longer, and bunches its tail. Any flood bears this much.
            false => late.min(HELD_OVER.0),
        };
        let until = (taken.surely.to + taken.caution[1]).max(heard.sent + later);
        if is_rush || (is_stalled && self.may_drain()) {
            taken.surely.to = taken.surely.to.max(heard.sent + later.min(BORNE));
        }
        taken.caution[1] = until - taken.surely.to;
        if is_fast {
            let capped = Slack::MOST_CAUTIOUS_MS.max(taken.surely.to - taken.surely.from);
            taken.borne = (later.min(CROSSED_BY - self.passed) - capped).max(0);
        }
    }
}
