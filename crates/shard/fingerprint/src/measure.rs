//! A target's limits, one unit at a time.

use floodwall_model::{ClassLimit, ClassSet, Portion};

/// Turns traffic into load: the part that it is of one limit in one unit.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Measure {
    classes: ClassSet,
    unit: usize,
    per_amount: f32,
}

impl Measure {
    pub(crate) fn all(limits: &[ClassLimit]) -> impl Iterator<Item = Self> {
        limits.iter().flat_map(|ClassLimit { classes, limit }| {
            let set = [(limit.pps, 1.0), (limit.bps, 8.0)]
                .into_iter()
                .enumerate()
                .filter(|(_, it)| it.0 != u64::MAX);
            set.map(|(unit, (limit, factor))| Self {
                classes: *classes,
                unit,
                per_amount: factor / limit as f32,
            })
        })
    }

    /// The one that some traffic is nearest to, or furthest over, with that load.
    pub(crate) fn highest<'a>(
        measures: impl Iterator<Item = Self>,
        traffic: impl Iterator<Item = &'a Portion> + Clone,
    ) -> Option<(Self, f32)> {
        measures.map(|it| (it, it.sum(traffic.clone()))).max_by(|one, other| one.1.total_cmp(&other.1))
    }

    #[inline]
    pub(crate) fn load(self, portion: &Portion) -> f32 {
        if self.classes.contains(portion.class) { portion.amounts[self.unit] * self.per_amount } else { 0.0 }
    }

    pub(crate) fn sum<'a>(self, portions: impl IntoIterator<Item = &'a Portion>) -> f32 {
        portions.into_iter().map(|it| self.load(it)).sum()
    }
}
