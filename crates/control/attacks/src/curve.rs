//! An attack's traffic, second by second.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Epoch, Volume};
use serde::{Deserialize, Serialize};

/// A measurement of one second. An unknown one is `None`, and never zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figure {
    pub volume: Option<Volume>,
    /// Every router or edge had reported. Otherwise the truth may be higher.
    pub is_complete: bool,
}

impl Figure {
    pub(crate) fn merge(self, other: Self) -> Self {
        let volume = [self.volume, other.volume].into_iter().flatten().reduce(larger);
        Self { volume, is_complete: self.is_complete || other.is_complete }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurveSecond {
    /// What the routers exported.
    pub seen: Figure,
    /// What the edges dropped.
    pub dropped: Figure,
    /// The traffic was at or over the limit.
    pub is_flood: bool,
}

impl CurveSecond {
    /// The least that was sent at the target. Some routers export what they drop, so the two are not added.
    pub fn offered(self) -> Option<Volume> {
        self.seen.merge(self.dropped).volume
    }

    pub fn is_complete(self) -> bool {
        self.seen.is_complete && self.dropped.is_complete
    }

    fn merge(self, other: Self) -> Self {
        Self {
            seen: self.seen.merge(other.seen),
            dropped: self.dropped.merge(other.dropped),
            is_flood: self.is_flood || other.is_flood,
        }
    }
}

pub(crate) fn larger(a: Volume, b: Volume) -> Volume {
    a.zip(b, u64::max)
}

/// The seconds of which something is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Curve(pub BTreeMap<Epoch, CurveSecond>);

impl Curve {
    pub(crate) fn merge(&mut self, seconds: impl IntoIterator<Item = (Epoch, CurveSecond)>) {
        for (epoch, second) in seconds {
            let held = self.0.entry(epoch).or_default();
            *held = held.merge(second);
        }
    }

    /// The traffic seen in the seconds that were over the limit.
    pub(crate) fn seen_in_flood(&self) -> Volume {
        self.0.values().filter(|second| second.is_flood).filter_map(|second| second.seen.volume).sum()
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
        let mut steps = BTreeMap::<Epoch, (CurveSecond, i64, i64)>::new();
        for (epoch, second) in seconds.filter(|(epoch, _)| self.epochs.contains(epoch)) {
            let (most, seen, dropped) =
                steps.entry(epoch - (epoch - self.epochs.start) % self.step).or_default();
            *most = most.merge(second);
            *seen += i64::from(second.seen.is_complete);
            *dropped += i64::from(second.dropped.is_complete);
        }
        let steps = steps.into_iter().map(|(start, (mut most, seen, dropped))| {
            let length = self.step.min(self.epochs.end - start);
            (most.seen.is_complete, most.dropped.is_complete) = (seen == length, dropped == length);
            (start, most)
        });
        Curve(steps.collect())
    }
}
