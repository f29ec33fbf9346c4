//! Finds the moment at which about the limit began to pass a rule.
//!
//! A rule's matches may hit only a part of a flood's new vectors. By its rate alone, a rest of about the limit takes many seconds
//! to tell from a service that has just begun. But it rose as the dropped traffic changed.

use floodwall_model::{Class, ClassSet, Portion};
use itertools::Itertools;

use crate::measure::Measure;
use crate::{PLAIN, Peaks, RISEN, Timed, late, surprise, worth};

/// A rise may have begun so many seconds ago. One that fits the first or the last best is too new or too old.
const AGES: [f32; 11] = [0.75, 1.0, 1.25, 1.5, 1.75, 2.0, 2.3, 2.6, 3.0, 3.6, 4.4];
/// What came since is compared with so many seconds before.
const BEFORE: f32 = 3.0;
/// Late records are awaited for no more seconds than this, and a span is taken to hold at least this part of its traffic.
const LATEST: f32 = 2.0;
const LEAST_ARRIVED: f32 = 0.6;

/// A rise in what passes a rule.
pub struct Rise {
    /// Its span, as [`Timed::ago`] gives it.
    pub ago: [f32; 2],
    /// The classes that it is in. There are none until it has lasted a second, and may have been over the limit for so long.
    pub classes: ClassSet,
    /// Nine in ten records arrive within so many seconds.
    pub lag: f32,
}

/// The load of some traffic, and its variance.
fn load<'a>(measure: Measure, traffic: impl IntoIterator<Item = &'a Portion>) -> [f32; 2] {
    traffic.into_iter().fold([0.0; 2], |[sum, variance], it| {
        [sum + measure.load(it), variance + measure.load(it).powi(2) / f32::from(worth(it))]
    })
}

/// The log-likelihood ratio of the load of so many seconds being more than the one before.
fn evidence([since, variance]: [f32; 2], before: [f32; 2], seconds: f32) -> f32 {
    let sample = variance / since;
    surprise(since / sample, since, before[0] + before[1].sqrt() + sample * seconds / BEFORE)
}

impl Rise {
    /// In a class that is not `ruled` it must be plain, and more than the usual pulses.
    pub(crate) fn find(passed: &[Timed], measure: Measure, ruled: ClassSet, peaks: &Peaks) -> Option<Self> {
        // A flow cache has yet to report the time since its last scan.
        let end = passed.iter().map(|it| it.ago[1]).reduce(f32::min)?;
        let around = |age: f32| {
            [[end + age, end], [end + age + BEFORE, end + age]].map(|ago| late::rates(passed, ago))
        };
        let loads = AGES.map(|age| around(age).map(|it| load(measure, &it)));
        // Evidence would place it badly, since older specimens are fewer and the load before may be next to nothing.
        let steps = loads
            .iter()
            .zip(AGES)
            .map(|([since, before], age)| (since[0] - before[0]) * (age / (age + BEFORE)).sqrt());
        let nth = steps.position_max_by(f32::total_cmp).filter(|nth| {
            nth + 1 < AGES.len() && evidence(loads[*nth][0], loads[*nth][1], AGES[*nth]) >= RISEN
        })?;
        let lags = passed
            .iter()
            .map(|it| it.lag + (it.ago[0] - it.ago[1]) / 2.0)
            .sorted_by(f32::total_cmp)
            .collect_vec();
        let lag = lags[lags.len() * 9 / 10].min(LATEST);
        let is_near = loads.iter().zip(AGES).take(nth + 1).skip(1).any(|([[since, variance], _], age)| {
            // Records come with any lag up to that, so about half of the newest are still missing.
            since + variance.sqrt() >= (1.0 - (lag - end) / 2.0 / age).clamp(LEAST_ARRIVED, 1.0)
        });
        let spans = around(AGES[nth]);
        let has_risen = |class: &Class| {
            let [since, before] =
                spans.each_ref().map(|all| load(measure, all.iter().filter(|it| it.class == *class)));
            let (peak, needed) =
                if ruled.contains(*class) { (1.0, RISEN) } else { (peaks[*class as usize], PLAIN) };
            is_near && evidence(since, [peak * before[0], before[1]], AGES[nth]) >= needed
        };
        Some(Self {
            ago: [end + AGES[nth], end],
            classes: Class::ALL.into_iter().filter(has_risen).collect(),
            lag,
        })
    }
}
