//! A silence that only the arrivals show.
//!
//! It is most likely a queue on the path, which keeps the samples' times and shows itself by draining. But an agent's
//! uptime can stand still while it stalls. Until the two differ, each sample's interval holds both readings.

use super::Heard;
use crate::span::{Ms, SECOND, Span};

/// Arrivals that gain this much on their stamps come from a queue. Jitter is less.
const DRAINED: Ms = 30;
/// A backlog that is spread over this many times its length cannot lift three quarters of a limit over it.
const SLOWEST: Ms = 4;
/// Samples that come no more than this much faster than usual hold no backlog.
const USUAL: f32 = 1.15;

pub(super) struct Unseen {
    pub(super) length: Ms,
    /// The distance of the arrivals from the stamps after it.
    distance: Ms,
    /// The agent's samples in a millisecond before it.
    pace: f32,
    /// The samples since it began, and the time that the agent's clock has shown.
    samples: usize,
    passed: Ms,
}

impl Unseen {
    pub(super) fn new(length: Ms, heard: &Heard, passed: Ms, pace: f32) -> Self {
        Self { length, distance: heard.arrived - heard.reading, pace, samples: 0, passed }
    }

    /// Takes the next datagram, and the time that has `passed` for the agent since the last.
    pub(super) fn is_over(&mut self, heard: &Heard, passed: Ms) -> bool {
        // A turn that is still arriving has yet to show its size.
        let is_calm = passed > 2
            && self.passed >= SECOND
            && self.samples as f32 <= USUAL * self.pace * self.passed as f32;
        self.passed += passed;
        is_calm
            || self.passed > SLOWEST * self.length
            || self.distance - (heard.arrived - heard.reading) > DRAINED
    }

    /// What a correction of the agent's clock has taken off a datagram's lateness lies before its samples instead.
    pub(super) fn widen(&mut self, surely: Span, heard: &Heard) -> Span {
        self.samples += heard.samples;
        let late = (heard.arrived - heard.sent).clamp(0, self.length);
        Span { from: surely.from - (self.length - late), to: surely.to + late }
    }
}
