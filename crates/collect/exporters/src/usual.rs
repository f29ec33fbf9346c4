//! What is usual for a stream, learned so that a fault or two does not change it.

use crate::span::{Ms, SECOND};

const ROUNDS: usize = 7;
/// A rate is averaged over about this long.
const RATE_MEMORY: f32 = 2_000.0;

/// The greatest value of a middling second.
pub(crate) struct Usual {
    /// Newest first. Only `known` of them have ended.
    rounds: [Ms; ROUNDS],
    known: usize,
    round: Ms,
    round_began: Ms,
    median: Ms,
}

impl Usual {
    pub(crate) fn new(now: Ms) -> Self {
        Self { rounds: [0; ROUNDS], known: 0, round: 0, round_began: now, median: 0 }
    }

    /// Begins afresh, as if every second so far had had this value.
    pub(crate) fn reset(&mut self, value: Ms) {
        (self.rounds, self.known, self.median) = ([value; ROUNDS], ROUNDS, value);
    }

    pub(crate) fn observe(&mut self, value: Ms, now: Ms) {
        self.round = self.round.max(value);
        if now - self.round_began >= SECOND {
            self.rounds.rotate_right(1);
            (self.rounds[0], self.known) = (std::mem::take(&mut self.round), ROUNDS.min(self.known + 1));
            let mut sorted = self.rounds;
            sorted[..self.known].sort_unstable();
            self.median = sorted[(self.known - 1) / 2];
            self.round_began = now;
        }
    }

    pub(crate) fn get(&self) -> Ms {
        if self.known == 0 { self.round } else { self.median }
    }
}

/// How many of something come in a millisecond.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rate {
    count: f32,
    time: f32,
}

impl Rate {
    pub(crate) fn observe(&mut self, count: usize, elapsed: Ms) {
        let kept = RATE_MEMORY / (RATE_MEMORY + elapsed as f32);
        (self.count, self.time) = (self.count * kept + count as f32, self.time * kept + elapsed as f32);
    }

    /// Makes it as if so many times as many had come.
    pub(crate) fn scale(&mut self, factor: f32) {
        self.count *= factor;
    }

    /// Zero until it has been watched for a fifth of a second.
    pub(crate) fn get(self) -> f32 {
        if self.time < 200.0 { 0.0 } else { self.count / self.time }
    }
}
