//! The limits by which an attack's seconds are judged.

use floodwall_model::{Class, ClassLimit, ClassSet, Limit, Volume};

use crate::windows::ByClass;

/// The limits on an attack's target under one plan. A second that is over any of them is part of the flood.
#[derive(Clone, Debug, Default)]
pub struct TargetLimits {
    /// The one whose crossing began the attack comes first.
    pub all: Vec<ClassLimit>,
    /// What the filter stops.
    pub stopped: ClassSet,
    /// The limit on all kinds together. While the target is under that, the kinds that are neither stopped nor over a
    /// limit are the customer's own. With `None`, all traffic counts as the flood's.
    pub overall: Option<Limit>,
}

fn load(ClassLimit { classes, limit }: &ClassLimit, by_class: &[(Class, Volume)]) -> f64 {
    let limited = by_class.iter().filter(|(class, _)| classes.contains(*class));
    limit.load(limited.map(|(_, volume)| *volume).sum())
}

impl TargetLimits {
    /// A second's traffic as a multiple of the limit that it is furthest over.
    pub(crate) fn load(&self, by_class: &[(Class, Volume)]) -> Option<f64> {
        self.all.iter().map(|limit| load(limit, by_class)).reduce(f64::max)
    }

    pub(crate) fn first(&self) -> Option<Limit> {
        self.all.first().map(|first| first.limit)
    }

    pub(crate) fn load_on_first(&self, by_class: &[(Class, Volume)]) -> Option<f64> {
        self.all.first().map(|first| load(first, by_class))
    }

    /// Drops name no kind, so they are held against the first limit, and against those on all that the filter stops.
    pub(crate) fn are_drops_a_flood(&self, dropped: Volume) -> bool {
        let covering = self.all.iter().filter(|it| self.stopped.without(it.classes).is_empty());
        covering.chain(self.all.first()).any(|it| it.limit.load(dropped) >= 1.0)
    }

    /// A second's traffic without the customer's own, where the two can be told apart.
    pub(crate) fn flood_in(&self, by_class: &[(Class, Volume)]) -> ByClass {
        let sum = by_class.iter().map(|(_, volume)| *volume).sum();
        if self.overall.is_none_or(|overall| overall.load(sum) >= 1.0) {
            return by_class.to_vec();
        }
        let crossed = self.all.iter().filter(|limit| load(limit, by_class) >= 1.0).chain(self.all.first());
        let classes = crossed.fold(self.stopped, |classes, limit| classes | limit.classes);
        by_class.iter().copied().filter(|(class, _)| classes.contains(*class)).collect()
    }
}
