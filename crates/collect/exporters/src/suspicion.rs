//! A silence that only the arrivals show, in a stream whose samples have no times of their own.
//!
//! It is most likely a queue on the path, which keeps the samples' times and soon shows itself by draining. But an agent's
//! uptime can stand still while it stalls. Its backlog then shows only as more samples than usual for their stamps. So does
//! a flood, but a backlog is limited by the silence. That many samples are no evidence, and those after them are.

use crate::span::{Ms, SECOND};

/// Samples may come this much faster than usual, and be this far ahead of that pace.
const PACE: f32 = 1.15;
const AHEAD: f32 = 80.0;
/// Arrivals that gain this much on their stamps come from a queue. Jitter is less.
const DRAINED: Ms = 30;
/// A drain that takes this many times its silence is too slow to matter.
const SLOWEST: Ms = 5;

pub(crate) struct Suspicion {
    pub(crate) silence: Ms,
    rate: f32,
    /// How many more samples keep to the pace, how many more may be doubted, and for how long.
    allowed: f32,
    doubtful: f32,
    remaining: Ms,
    /// The distance of the arrivals from the stamps after the silence.
    distance: Ms,
    /// The samples and the progress of the present second, and whether the last one kept to the pace.
    second: (usize, Ms),
    is_calm: bool,
}

impl Suspicion {
    /// `rate` is the usual number of samples in a millisecond.
    pub(crate) fn new(rate: f32, silence: Ms, distance: Ms) -> Self {
        let (allowed, doubtful, remaining) = (rate * AHEAD, rate * silence as f32, SLOWEST * silence);
        Self { silence, rate, allowed, doubtful, remaining, distance, second: (0, 0), is_calm: false }
    }

    pub(crate) fn is_over(&self, distance: Ms) -> bool {
        self.remaining < 0 || self.is_calm || self.distance - distance > DRAINED
    }

    /// Whether samples that advance the stamps by `progress` are evidence.
    pub(crate) fn admits(&mut self, samples: usize, progress: Ms) -> bool {
        self.remaining -= progress;
        self.second = (self.second.0 + samples, self.second.1 + progress);
        if self.second.1 >= SECOND {
            let (samples, length) = std::mem::take(&mut self.second);
            self.is_calm = samples as f32 <= PACE * self.rate * length as f32;
        }
        let earned = PACE * self.rate * progress as f32;
        self.allowed = self.allowed.min(self.rate * AHEAD) + earned;
        let is_evidence = self.allowed >= samples as f32 / 2.0 || self.doubtful <= 0.0;
        *if is_evidence { &mut self.allowed } else { &mut self.doubtful } -= samples as f32;
        is_evidence
    }
}
