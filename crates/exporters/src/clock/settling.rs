//! The wait after a first datagram or a step. The estimate is still falling then, and records placed by it
//! would pile up on those that follow.

use super::dial::Dial;
use super::{CALM, CREEP, LONGEST_TICK, LONGEST_WAIT};
use crate::span::{Ms, SECOND};

pub(super) struct Settling {
    since: Ms,
    fell_at: Ms,
    fell_to: Ms,
    ticked: bool,
    last_tick: Option<Ms>,
}

impl Settling {
    pub(super) fn new(now: Ms, offset: Ms) -> Self {
        Self { since: now, fell_at: now, fell_to: offset, ticked: false, last_tick: None }
    }

    /// A tick pins nothing if it fell `unseen`, somewhere in the silence before a lagging router's first records.
    pub(super) fn handle_tick(&mut self, arrived: Ms, unseen: bool) {
        // Nor does one in a backlog, which comes at once or too soon after the last.
        let too_soon = self.last_tick.is_some_and(|last| arrived - last < SECOND - CALM);
        self.ticked = arrived - self.since >= CALM && !too_soon && !unseen;
        self.last_tick = Some(arrived);
    }

    pub(super) fn handle_fall(&mut self, offset: Ms, arrived: Ms) {
        if self.fell_to - offset > CREEP {
            (self.fell_at, self.fell_to) = (arrived, offset);
        }
    }

    pub(super) fn is_over(&self, dial: &Dial, now: Ms) -> bool {
        let waited = now - self.since;
        let pinned = dial.runs && (self.ticked || !dial.whole_seconds);
        let calm = now - self.fell_at >= CALM;
        waited >= LONGEST_WAIT || (calm && (pinned || (!dial.runs && waited >= LONGEST_TICK)))
    }
}
