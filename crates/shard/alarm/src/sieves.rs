//! Which settings held for a sample, by the time of its arrival.

use floodwall_model::{Epoch, Plans, Sieve, Time};

/// Each plan's first second and its sieve, oldest first.
#[derive(Clone)]
pub(crate) struct Sieves(Vec<(Epoch, Sieve)>);

impl Sieves {
    pub(crate) fn new(plans: &Plans) -> Self {
        Self(plans.iter().map(|plan| (plan.from, Sieve::of(plan))).collect())
    }

    /// As in [`Plans::at`], the oldest also stands for the time before it.
    #[inline]
    pub(crate) fn at(&self, arrived: Time) -> Sieve {
        self.0.iter().rfind(|(from, _)| *from <= arrived.epoch()).unwrap_or(&self.0[0]).1
    }

    /// Whether any that had begun by some time outdates `sieve`.
    pub(crate) fn outdate(&self, sieve: Sieve, by: Time) -> bool {
        self.0.iter().any(|(from, other)| *from <= by.epoch() && sieve.is_outdated_by(*other))
    }
}
