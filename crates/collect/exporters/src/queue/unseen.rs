//! A silence that only the arrivals show.
//!
//! It is most likely a queue on the path, which keeps the samples' times and shows itself by draining. But an agent's
//! uptime can stand still while it stalls. Until the two differ, each sample's interval holds both readings. That also goes
//! for what is left of the silence when a queue has stopped draining.

use floodwall_model::Slack;

use super::{HABIT, HELD_OVER, Heard, LULL, MISSED, QUICK, SLOWEST, Taken};
use crate::clock::STEADY;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Arrivals that gain this much on their stamps come from a queue. Jitter is less.
pub(crate) const DRAINED: Ms = 30;
/// Samples that come no more than this much faster than usual hold no backlog.
pub(super) const USUAL: f32 = 1.15;
/// A span of a second or a little more must not hold both a backlog and samples that are believed again.
pub(super) const SHORTEST: Ms = 1_500;
/// A backlog shows within this time, even if it leaves in bursts.
pub(super) const SHOWN_IN: Ms = 600;
/// Slack is given up by this part of the time that passes. Any faster, and three quarters of a limit would pile up to the limit.
const EASED: f32 = 0.2;

pub(super) struct Unseen {
    pub(super) length: Ms,
    /// The slowest drain's time, for this and for the part of the silence that the clock has shown.
    lasts: Ms,
    /// The distance of the arrivals from the stamps after it.
    distance: Ms,
    /// The agent's samples in a millisecond before it, and just before it if it sends at once.
    pace: f32,
    latest_pace: f32,
    /// The samples since it began, and the time that the agent's clock has shown.
    samples: usize,
    passed: Ms,
    /// The value of `passed` when the arrivals last gained on their stamps.
    drained_at: Ms,
    /// The agent has stalled by its own clock too.
    has_stalled: bool,
    /// It has sent far more than usual.
    has_hurried: bool,
    /// A second has passed with no backlog showing, so the other reading is only caution. Other traffic can hide a slow drain.
    is_calm: bool,
    /// Its samples have had slack, and so much is left of what they had in a hurry. A flood needs all of its samples to have caution, and a backlog all
    /// of its own to have slack. So the reading that the first have got is kept.
    has_slack: bool,
    slack: f32,
}

impl Unseen {
    pub(super) fn new(
        length: Ms,
        heard: &Heard,
        passed: Ms,
        usual_gap: Ms,
        [pace, latest_pace]: [f32; 2],
    ) -> Self {
        let (lasts, passed) = (SLOWEST * (length + (passed - usual_gap).max(0)), passed.min(usual_gap));
        Self {
            length,
            lasts: lasts.max(SHORTEST),
            distance: heard.arrived - heard.reading,
            pace,
            latest_pace: if usual_gap <= STEADY { latest_pace } else { 0.0 },
            samples: 0,
            passed,
            drained_at: if heard.gained_since > DRAINED { passed } else { LONG_AGO },
            has_stalled: false,
            has_hurried: false,
            is_calm: false,
            has_slack: false,
            slack: 0.0,
        }
    }

    /// Adds what is left of an earlier one.
    pub(super) fn after(self, earlier: Option<Self>) -> Self {
        let Some(Self { length, has_stalled, slack, .. }) = earlier else { return self };
        Self {
            length: self.length + length,
            lasts: self.lasts + SLOWEST * length,
            has_stalled,
            slack,
            ..self
        }
    }

    /// Takes the next datagram, and the time that has `passed` for the agent since the last.
    pub(super) fn is_over(&mut self, heard: &Heard, passed: Ms) -> bool {
        // A turn that is still arriving has yet to show its size.
        if passed > 2 {
            let surplus = self.samples as f32 - USUAL * self.pace * self.passed as f32;
            self.has_hurried |= surplus > self.pace * QUICK as f32 + MISSED;
            self.is_calm |=
                !(self.has_stalled || self.has_hurried) && self.passed >= SECOND && surplus <= 0.0;
        }
        self.is_calm |= passed > 2 && self.passed >= SHOWN_IN && !(self.has_stalled || self.has_slack);
        (self.passed, self.slack) = (self.passed + passed, self.slack - EASED * passed as f32);
        let gain = self.distance - (heard.arrived - heard.reading);
        if gain > DRAINED {
            (self.length, self.distance, self.drained_at) =
                (self.length - gain, self.distance - gain, self.passed);
        } else if gain < -LULL {
            self.distance -= gain;
        }
        self.length <= LULL || self.passed > self.lasts
    }

    /// What a correction of the agent's clock has taken off a datagram's lateness lies before its samples instead.
    /// A queue that drains is taken for the whole cause, unless the agent `has_stalled` by its own clock too. The other
    /// reading is then only caution, and a flood behind slow turns has no room even for that.
    pub(super) fn widen(&mut self, taken: &mut Taken, heard: &Heard, has_stalled: bool) {
        self.samples += heard.samples;
        self.has_stalled |= has_stalled;
        let drains = self.passed - self.drained_at < HABIT && !self.has_stalled;
        if drains && taken.surely.to - taken.surely.from > QUICK {
            return;
        }
        let late = (heard.arrived - heard.sent).clamp(0, self.length);
        let (Span { from, to }, early) = (taken.surely, self.length - late);
        // A short one gets no more slack than a weak flood bears, and the rest is caution.
        // A flood that goes on as it had begun shows no backlog either.
        let goes_on = self.samples as f32 <= USUAL * self.latest_pace * (self.passed + STEADY / 2) as f32;
        let most = match self.length {
            _ if drains || self.is_calm || (goes_on && !self.has_stalled) => 0,
            short if short <= 2 * QUICK => (HELD_OVER.0 - (to - from)).max(0),
            long => long,
        };
        self.has_slack |= most > 0;
        self.slack = self.slack.max(if self.has_hurried { late.min(most) as f32 } else { 0.0 });
        let most = if self.slack as Ms > Slack::MOST_CAUTIOUS_MS { most.max(self.slack as Ms) } else { most };
        let (later, sooner) = (late.min(most), early.min((most - late).max(0)));
        taken.surely = Span { from: from - sooner, to: to + later };
        taken.caution = [taken.caution[0] + early - sooner, late - later];
    }
}
