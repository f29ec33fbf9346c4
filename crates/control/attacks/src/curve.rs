//! An attack's traffic, second by second: the account as it is saved.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Bounds, Epoch, Volume};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurveSecond {
    /// What the routers exported.
    pub seen: Bounds,
    /// The rate at which the edges dropped.
    pub dropping: Bounds,
    /// What was sent at the target, whether it was seen, dropped or both.
    pub offered: Bounds,
    /// The least by which the edges' counters rose. These add up to all that was dropped.
    pub dropped: Volume,
    /// The traffic was surely at or over a limit.
    pub is_flood: bool,
    /// Nothing is missing, and it may still have been: a counter can cover classes that have different limits.
    pub may_be_flood: bool,
}

impl CurveSecond {
    pub const UNKNOWN: Self = Self {
        seen: Bounds::UNKNOWN,
        dropping: Bounds::UNKNOWN,
        offered: Bounds::UNKNOWN,
        dropped: Volume::ZERO,
        is_flood: false,
        may_be_flood: false,
    };

    /// Whether every router and edge had reported.
    pub fn is_complete(&self) -> bool {
        self.seen.most.is_some() && self.dropping.most.is_some()
    }

    fn join(self, other: Self, bounds: impl Fn(Bounds, Bounds) -> Bounds) -> Self {
        Self {
            seen: bounds(self.seen, other.seen),
            dropping: bounds(self.dropping, other.dropping),
            offered: bounds(self.offered, other.offered),
            dropped: self.dropped.larger(other.dropped),
            is_flood: self.is_flood || other.is_flood,
            may_be_flood: self.may_be_flood || other.may_be_flood,
        }
    }
}

/// The bounds of the larger of two amounts.
fn busier(a: Bounds, b: Bounds) -> Bounds {
    Bounds { least: a.least.larger(b.least), most: a.most.zip(b.most).map(|(a, b)| a.larger(b)) }
}

/// The seconds of which something is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Curve(pub BTreeMap<Epoch, CurveSecond>);

impl Curve {
    /// Takes in other views of its seconds, which only narrow their bounds.
    pub(crate) fn merge(&mut self, seconds: impl IntoIterator<Item = (Epoch, CurveSecond)>) {
        for (epoch, second) in seconds {
            let held = self.0.entry(epoch).or_insert(second);
            *held = held.join(second, Bounds::narrowed);
        }
    }
}

/// A part of a curve, in steps of so many seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    pub epochs: Range<Epoch>,
    pub step: i64,
}

impl Steps {
    /// The most steps in one answer.
    pub const MOST: i64 = 3600;

    /// Single seconds, or as few to a step as `most` steps allow.
    pub fn over(epochs: Range<Epoch>, most: i64) -> Self {
        Self { step: ((epochs.end - epochs.start + most - 1) / most).max(1), epochs }
    }

    /// Each step holds the most of any of its seconds, and is complete only if all of them are.
    pub(crate) fn sample(&self, seconds: impl Iterator<Item = (Epoch, CurveSecond)>) -> Curve {
        let mut steps = BTreeMap::<Epoch, (CurveSecond, i64)>::new();
        for (epoch, second) in seconds.filter(|(epoch, _)| self.epochs.contains(epoch)) {
            let (most, count) =
                steps.entry(epoch - (epoch - self.epochs.start) % self.step).or_insert((second, 0));
            (*most, *count) = (most.join(second, busier), *count + 1);
        }
        let steps = steps.into_iter().map(|(start, (most, count))| {
            let has_all = count == self.step.min(self.epochs.end - start);
            (start, if has_all { most } else { most.join(CurveSecond::UNKNOWN, busier) })
        });
        Curve(steps.collect())
    }
}
