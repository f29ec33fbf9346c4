//! Finds the moment at which some traffic rose.

use crate::measure::{Load, Measure};
use crate::{Timed, surprise};

/// Traffic is added up in bins of so many seconds.
const BIN: f32 = 0.1;
/// A step is looked for from so many bins ago to so many, against so many before it.
const AGES: [usize; 2] = [4, 65];
const BEFORE: usize = 30;
/// One that seems older than this may be far older.
const OLDEST: usize = 45;

/// A rise in some traffic that has lasted until now.
pub(super) struct Step {
    /// How many seconds ago it came.
    pub(super) ago: f32,
    pub(super) before: Load,
    pub(super) since: Load,
}

impl Step {
    /// The likeliest, in traffic that has been reported up to `end` seconds ago. `None` if that is too new or too old to place.
    pub(super) fn find(traffic: &[Timed], measure: Measure, end: f32) -> Option<Self> {
        let mut bins = [0.0; AGES[1] + BEFORE];
        for it in traffic {
            let [last, first] = it.ago.map(|ago| ((ago - end) / BIN).max(0.0) as usize);
            let load = measure.load(&it.portion) / (last + 1 - first) as f32;
            bins.iter_mut().take(last + 1).skip(first).for_each(|bin| *bin += load);
        }
        // Evidence would place it badly, since older specimens are fewer and the load before may be next to nothing.
        let height = |age: &usize| {
            let mean = |bins: &[f32]| bins.iter().sum::<f32>() / bins.len() as f32;
            (mean(&bins[..*age]) - mean(&bins[*age..age + BEFORE]))
                * (*age as f32 / (age + BEFORE) as f32).sqrt()
        };
        let age = (AGES[0]..=AGES[1]).max_by(|one, other| height(one).total_cmp(&height(other)))?;
        let ago = end + age as f32 * BIN;
        let [before, since] = [[ago + BEFORE as f32 * BIN, ago], [ago, end]]
            .map(|span| measure.total(traffic.iter().filter_map(|it| it.rate_in(span))));
        (AGES[0] < age && age <= OLDEST).then_some(Self { ago, before, since })
    }

    /// Its log-likelihood ratio.
    pub(super) fn evidence(&self) -> f32 {
        let sample = self.since.mean / self.since.samples();
        surprise(self.since.samples(), self.since.mean, self.before.mean + self.before.error() + sample / 2.0)
    }
}
