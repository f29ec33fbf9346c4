//! A target's limits, one unit at a time.

use std::ops::Add;

use floodwall_model::chance::Samples;
use floodwall_model::{Class, ClassLimit, ClassSet, Portion};

use crate::worth;

/// An estimate of a load.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub(crate) mean: f32,
    pub(crate) variance: f32,
}

impl Load {
    /// How many equal samples would be as exact.
    pub(crate) fn samples(self) -> f32 {
        self.mean * self.mean / self.variance.max(f32::MIN_POSITIVE)
    }

    pub(crate) fn error(self) -> f32 {
        self.variance.sqrt()
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { mean: self.mean + other.mean, variance: self.variance + other.variance }
    }
}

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

    pub(crate) fn total(self, portions: impl IntoIterator<Item = Portion>) -> Load {
        portions.into_iter().fold(Load::default(), |all, it| {
            all + Load { mean: self.load(&it), variance: self.load(&it).powi(2) / f32::from(worth(&it)) }
        })
    }

    /// The load of each class's packets and bytes in so many seconds.
    pub(crate) fn of_sums(self, sums: &[[Samples; 2]; Class::ALL.len()], seconds: f32) -> Load {
        let own = self.classes.iter().map(|class| sums[class as usize][self.unit]);
        let Samples { sum, squares } = own.fold(Samples::default(), Add::add);
        let factor = f64::from(self.per_amount / seconds);
        Load { mean: (sum * factor) as f32, variance: (squares * factor * factor) as f32 }
    }
}
