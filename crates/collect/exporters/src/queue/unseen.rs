//! A silence that only the arrivals show.
//!
//! It is most likely a queue on the path, which keeps the samples' times and shows itself by draining. But an agent's
//! uptime can stand still while it stalls. Until the two differ, each sample's interval holds both readings. That also goes
//! for what is left of the silence when a queue has stopped draining.

use super::{HABIT, Heard, LULL, SLOWEST};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Arrivals that gain this much on their stamps come from a queue. Jitter is less.
const DRAINED: Ms = 30;
/// Samples that come no more than this much faster than usual hold no backlog.
const USUAL: f32 = 1.15;

pub(super) struct Unseen {
    pub(super) length: Ms,
    /// The slowest drain's time, for this and for the part of the silence that the clock has shown.
    lasts: Ms,
    /// The distance of the arrivals from the stamps after it.
    distance: Ms,
    /// The agent's samples in a millisecond before it.
    pace: f32,
    /// The samples since it began, and the time that the agent's clock has shown.
    samples: usize,
    passed: Ms,
    /// The value of `passed` when the arrivals last gained on their stamps.
    drained_at: Ms,
}

impl Unseen {
    pub(super) fn new(length: Ms, heard: &Heard, passed: Ms, usual_gap: Ms, pace: f32) -> Self {
        let (lasts, passed) = (SLOWEST * (length + (passed - usual_gap).max(0)), passed.min(usual_gap));
        Self {
            length,
            lasts,
            distance: heard.arrived - heard.reading,
            pace,
            samples: 0,
            passed,
            drained_at: LONG_AGO,
        }
    }

    /// Takes the next datagram, and the time that has `passed` for the agent since the last.
    pub(super) fn is_over(&mut self, heard: &Heard, passed: Ms, has_stalled: bool) -> bool {
        // A turn that is still arriving has yet to show its size.
        let is_calm = passed > 2
            && !has_stalled
            && self.passed >= SECOND
            && self.samples as f32 <= USUAL * self.pace * self.passed as f32;
        self.passed += passed;
        let gain = self.distance - (heard.arrived - heard.reading);
        if gain > DRAINED {
            (self.length, self.distance, self.drained_at) =
                (self.length - gain, self.distance - gain, self.passed);
        }
        is_calm || self.length <= LULL || self.passed > self.lasts
    }

    /// What a correction of the agent's clock has taken off a datagram's lateness lies before its samples instead.
    /// A queue that drains is taken for the whole cause, unless the agent `has_stalled` by its own clock too.
    pub(super) fn widen(&mut self, surely: Span, heard: &Heard, has_stalled: bool) -> Span {
        self.samples += heard.samples;
        if self.passed - self.drained_at < HABIT && !has_stalled {
            return surely;
        }
        let late = (heard.arrived - heard.sent).clamp(0, self.length);
        Span { from: surely.from - (self.length - late), to: surely.to + late }
    }
}
