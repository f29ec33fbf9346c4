//! Watches what passes a rule while that is near the limit.
//!
//! A target's own test of chance needs up to a minute there, since it must hold for every target at every moment. That is right
//! for a service, which begins when it likes. But two things tie such traffic to a flood that is proved already:
//!
//! - It is [`kin`] to what the rule drops, and the two together are a flood. It is then answered at once.
//! - It began with the flood, or with a new vector of it. Luck then has one try, so a far shorter *trial* will do.
//!
//! `journal/the-rest-of-a-changed-flood.md` has the measurements.

mod kin;
mod step;

use floodwall_model::chance::Samples;
use floodwall_model::{Class, ClassSet, Portion, Time};
use itertools::Itertools;

use self::kin::Kinship;
use self::step::Step;
use crate::burden::Burden;
use crate::measure::{Load, Measure};
use crate::{PLAIN, Peaks, RISEN, Timed, late};

/// What passes is compared with what is dropped from this load on. A flow cache's newest seconds show far less than passed.
const NEAR: f32 = 0.65;
/// A rise that comes sooner after a choice, in seconds, is left to that choice's looks.
const AFTER_CHOICE: f32 = 0.5;
/// The two are compared in the last so many seconds since the rise.
const SPANS: [f32; 2] = [1.0, 2.5];
/// Kin must be this part of the rise.
const KIN: f32 = 0.4;
/// A new rise is looked at this often.
const PAUSE_MS: i64 = 150;
/// Rises that are closer than this are one.
const SAME_RISE_MS: i64 = 1500;
/// A trial lasts from so many seconds to so many.
const TRIAL: [f32; 2] = [1.5, 30.0];
/// An answer goes by the last so many seconds.
const ANSWERED: f32 = 2.5;

/// The exact sums of what has passed a rule between two times, in packets and in bytes, by class.
type Passed<'a> = &'a dyn Fn([Time; 2]) -> [[Samples; 2]; Class::ALL.len()];

/// What a replica knows of a ruled target's traffic beside its specimens.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    /// The specimens hold what the rule has dropped in the last ten seconds, and all of the last moments'.
    pub knows_drops: bool,
    /// Since when the collectors have told what passes by the rule's present matches.
    pub ruled_at: Time,
    pub passed: Passed<'a>,
}

/// A target's specimens, as its rule divides them.
pub(crate) struct Divided {
    pub(crate) passing: Vec<Timed>,
    pub(crate) dropped: Vec<Timed>,
}

pub(crate) enum Finding {
    /// Specimens of what the rule drops would tell.
    Unsure,
    /// A part of the flood has passed in this span, which is given as [`Timed::ago`] is.
    Kin([f32; 2]),
    /// More than the limit has passed, and this span shows what.
    Over([f32; 2]),
}

#[derive(Default)]
pub(crate) struct Vigil {
    /// When what passes last rose with a new vector of the flood, and how often it has done so.
    changed_at: Option<Time>,
    changes: u16,
    /// When to look again at a rise that is still new.
    pub(crate) due: Option<Time>,
}

impl Vigil {
    /// `has_risen` says that what passes is more than the usual traffic.
    pub(crate) fn look(
        &mut self,
        (traffic, has_risen): (&Divided, bool),
        sight: Sight<'_>,
        (measure, burden): (Measure, Burden),
        [chosen_at, now]: [Time; 2],
    ) -> Option<Finding> {
        let Divided { passing, dropped } = traffic;
        // A flow cache has yet to report the time since its last scan.
        let end = passing.iter().map(|it| it.ago[1]).reduce(f32::min)?;
        let last = |seconds: f32, since: f32| [since.min(end + seconds), end];
        let seconds_since = |at: Time| now.ms_since(at) as f32 / 1000.0;
        let step = Step::find(passing, measure, end).filter(|it| {
            it.ago + AFTER_CHOICE < seconds_since(chosen_at)
                && it.since.mean >= NEAR
                && it.evidence() >= RISEN
        });
        self.due = step.is_some().then_some(now.plus_ms(PAUSE_MS));
        for (step, seconds) in step.iter().filter(|_| sight.knows_drops).cartesian_product(SPANS) {
            let span = last(seconds, step.ago);
            let kinship = Kinship::of([passing, dropped], measure, step.ago, span);
            let all = measure.total(late::rates(passing, span)) + kinship.dropped;
            if kinship.rest >= KIN * (step.since.mean - step.before.mean)
                && burden.is_met(all.samples(), all.mean, 1.0)
            {
                return Some(Finding::Kin(last(ANSWERED, step.ago)));
            }
            if kinship.has_changed {
                let at = now.plus_ms(-(step.ago * 1000.0) as i64);
                let was = self.changed_at.replace(at);
                self.changes += u16::from(was.is_none_or(|was| at.ms_since(was) > SAME_RISE_MS));
            }
        }

        let (start, nth) = match self.changed_at.filter(|at| *at > sight.ruled_at) {
            Some(at) => (at, self.changes),
            None => (sight.ruled_at, 1),
        };
        let until = now.plus_ms(-(late::lag_of_most(passing).max(end) * 1000.0) as i64);
        let (seconds, span) = (until.ms_since(start) as f32 / 1000.0, last(ANSWERED, seconds_since(start)));
        // Specimens lack the narrower targets that are on course to get rules of their own.
        let is_near = || measure.sum(&late::rates(passing, span)) >= NEAR;
        if has_risen && (TRIAL[0]..TRIAL[1]).contains(&seconds) && is_near() {
            let load = measure.of_sums(&(sight.passed)([start, until]), seconds);
            if burden.is_met_in_trial(load, nth) {
                return Some(Finding::Over(span));
            }
        }
        step.filter(|_| !sight.knows_drops).map(|_| Finding::Unsure)
    }
}

/// The classes in which some traffic is plainly more than the usual and its peaks, in amounts a second.
pub(crate) fn risen_classes(measure: Measure, now: &[Portion], usual: &[Portion], peaks: &Peaks) -> ClassSet {
    let has_risen = |class: &Class| {
        let [now, usual]: [Load; 2] =
            [now, usual].map(|all| measure.total(all.iter().copied().filter(|it| it.class == *class)));
        let before = Load { mean: usual.mean * peaks[*class as usize], ..usual };
        now.mean >= 0.1 && Step { ago: 0.0, before, since: now }.evidence() >= PLAIN
    };
    Class::ALL.into_iter().filter(has_risen).collect()
}
