//! The wait after a first datagram or a step. The estimate is still falling then, and records placed by it
//! would pile up on those that follow.

use super::dial::Dial;
use super::front::BURST;
use super::{CALM, CREEP, LONGEST_TICK, LONGEST_WAIT, STEP};
use crate::span::{Ms, SECOND};

pub(super) struct Settling {
    since: Ms,
    fell_at: Ms,
    fell_to: Ms,
    ticked: bool,
    last_tick: Option<Ms>,
    /// For how long flows have been coming, and their longest pause.
    flowing: Ms,
    longest_pause: Ms,
}

impl Settling {
    pub(super) fn new(now: Ms, offset: Ms) -> Self {
        Self {
            since: now,
            fell_at: now,
            fell_to: offset,
            ticked: false,
            last_tick: None,
            flowing: 0,
            longest_pause: 0,
        }
    }

    /// Whether a pause is a loss or a stall, and not how this router sends.
    pub(super) fn is_outage(&self, pause: Ms) -> bool {
        self.flowing > BURST && pause > STEP + 2 * self.longest_pause
    }

    pub(super) fn handle_pause(&mut self, pause: Ms) {
        (self.flowing, self.longest_pause) = (self.flowing + pause, self.longest_pause.max(pause));
    }

    pub(super) fn after_a_tick(now: Ms, offset: Ms) -> Self {
        Self { ticked: true, ..Self::new(now, offset) }
    }

    /// A tick pins nothing if it fell `unseen`, in an outage or in the silence before a lagging router's first records.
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
        let stands = !dial.runs && waited >= LONGEST_TICK && !self.is_outage(now - dial.newest_arrived);
        waited >= LONGEST_WAIT || (calm && (pinned || stands))
    }
}
