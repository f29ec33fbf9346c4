//! How often a controller writes to the edges.
//!
//! A write to 400 edges wakes 400 processes, whether it carries one filter or a hundred. When floods come by the
//! thousand, writing at each proof and each commit keeps the edges too busy to install anything. So a controller
//! may write a few times at once, and after that only in its turn. The controllers' turns alternate by true time,
//! and each sends all that it knows, so together they are as prompt as one that wrote three times as often.

use std::time::Duration;

use floodwall_model::{Instant, Plan, Role, Time};

/// The time between one controller's turns, for each edge.
const ROUND_PER_EDGE: Duration = Duration::from_micros(150);
const LONGEST_ROUND: Duration = Duration::from_millis(150);
/// How many writes may go out of turn after a lull.
const BURST: u32 = 6;

#[derive(Debug, Default)]
pub(crate) struct Pace {
    round: Duration,
    /// Where in each round this controller's turn comes.
    turn: Duration,
    /// Each write costs one round, and this is when all are paid for.
    paid_at: Instant,
}

impl Pace {
    pub(crate) fn handle_plan(&mut self, plan: &Plan, me: &str) {
        self.round = (ROUND_PER_EDGE * plan.with_role(Role::Enforcer).count() as u32).min(LONGEST_ROUND);
        let controllers = || plan.with_role(Role::Controller);
        let place = controllers().position(|member| *member.name == *me).unwrap_or(0);
        self.turn = self.round * place as u32 / controllers().count().max(1) as u32;
    }

    /// When something that has come up now may be written.
    pub(crate) fn due(&self, instant: Instant, now: Time) -> Instant {
        if self.paid_at <= instant + self.round * (BURST - 1) {
            return instant;
        }
        let round_us = (self.round.as_micros() as i64).max(1);
        let past_turn_us = (now.0 * 1000 - self.turn.as_micros() as i64).rem_euclid(round_us);
        Instant(instant.0 + round_us - past_turn_us)
    }

    pub(crate) fn handle_write(&mut self, instant: Instant) {
        self.paid_at = (self.paid_at.max(instant) + self.round).min(instant + self.round * (BURST + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which a controller writes, when something comes up at each of `wanted`.
    fn writes(turn_ms: u64, wanted: impl Iterator<Item = i64>) -> Vec<i64> {
        let (round, turn) = (Duration::from_millis(30), Duration::from_millis(turn_ms));
        let (mut pace, mut writes) = (Pace { round, turn, ..Pace::default() }, Vec::new());
        for ms in wanted {
            if writes.last().is_none_or(|last| *last < ms) {
                let due = pace.due(Instant(ms * 1000), Time(ms));
                pace.handle_write(due);
                writes.push(due.0 / 1000);
            }
        }
        writes
    }

    #[test]
    fn a_few_floods_go_at_once_and_a_storm_goes_in_alternating_turns() {
        assert_eq!(writes(10, [1, 2, 3, 4, 500, 501].into_iter()), [1, 2, 3, 4, 500, 501]);
        for turn in [0, 10, 20] {
            let storm = writes(turn, 1..1000);
            let late: Vec<_> = storm.into_iter().filter(|ms| (300..390).contains(ms)).collect();
            assert_eq!(late, [300, 330, 360].map(|ms| ms + turn as i64));
        }
    }
}
