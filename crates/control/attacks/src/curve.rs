//! An attack's traffic, second by second: the account as it is saved.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Bounds, Epoch, Volume};
use serde::{Deserialize, Serialize};

/// A second beside a flood may hold its beginning or its end, if it has this part of the flood more than the second beyond it.
const PART_OF_FLOOD: f64 = 0.05;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurveSecond {
    /// What the routers exported.
    pub seen: Bounds,
    /// The rate at which the edges dropped, in the busiest one-second span that ended in it.
    pub dropping: Bounds,
    /// What was sent at the target, whether it was seen, dropped or both.
    pub offered: Bounds,
    /// The least by which the edges' counters rose. These add up to all that was dropped.
    pub dropped: Volume,
    /// The part of that which may be from before the second, since the counters were not read as it began.
    pub early: Volume,
    /// The most of it that the export may lack. `None` if some edge has not counted.
    pub hidden: Option<Volume>,
    /// The traffic was surely at or over a limit, in a one-second span that ended in it.
    pub is_flood: bool,
    /// The flood surely had not ended before it.
    pub is_reached: bool,
    /// The next second may be flooded, and its counters may hold drops of this one that the export lacks.
    pub is_before_flood: bool,
    /// The last second may be flooded, and this one's counters may hold its drops.
    pub is_after_flood: bool,
    /// Nothing is missing, and it may still have been: a counter can cover classes that have different limits, and a flood can
    /// begin or end inside a second.
    pub may_be_flood: bool,
}

impl CurveSecond {
    pub const UNKNOWN: Self = Self {
        seen: Bounds::UNKNOWN,
        dropping: Bounds::UNKNOWN,
        offered: Bounds::UNKNOWN,
        dropped: Volume::ZERO,
        early: Volume::ZERO,
        hidden: None,
        is_flood: false,
        is_reached: false,
        is_before_flood: false,
        is_after_flood: false,
        may_be_flood: false,
    };

    /// Whether every router and edge had reported.
    pub fn is_complete(&self) -> bool {
        self.seen.most.is_some() && self.dropping.most.is_some()
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.is_flood || self.may_be_flood
    }

    fn join(self, other: Self, bounds: impl Fn(Bounds, Bounds) -> Bounds) -> Self {
        let hidden = |it: Self| Bounds { least: Volume::ZERO, most: it.hidden };
        Self {
            seen: bounds(self.seen, other.seen),
            dropping: bounds(self.dropping, other.dropping),
            offered: bounds(self.offered, other.offered),
            dropped: self.dropped.larger(other.dropped),
            early: self.early.larger(other.early),
            hidden: bounds(hidden(self), hidden(other)).most,
            is_flood: self.is_flood || other.is_flood,
            is_reached: self.is_reached || other.is_reached,
            is_before_flood: self.is_before_flood || other.is_before_flood,
            is_after_flood: self.is_after_flood || other.is_after_flood,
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
    /// What was dropped between a second's start and its end. That lies between the rates of the two readings around its end,
    /// so it has no upper end until the next second has been counted.
    pub fn dropped_in(&self, epoch: Epoch) -> Bounds {
        let [own, next] = [epoch, epoch + 1].map(|it| self.0.get(&it).unwrap_or(&CurveSecond::UNKNOWN));
        if own.early + next.early == Volume::ZERO {
            return Bounds { most: next.dropping.most.and(own.dropping.most), ..own.dropping };
        }
        let smaller = |a: Volume, b: Volume| a.zip(b, u64::min);
        let reach = own.dropped + next.early;
        let between = smaller(own.dropping.least, next.dropping.least);
        let least = smaller(between, reach).larger(own.dropped.less(own.early));
        let most =
            own.dropping.most.zip(next.dropping.most).map(|(own, next)| smaller(own.larger(next), reach));
        Bounds { least, most: most.map(|most| most.larger(least)) }
    }

    /// Marks what each second shows of its neighbours.
    pub(crate) fn relate(&mut self) {
        let holds_part = |epoch: Epoch, way: i64| {
            let flood =
                self.0.get(&(epoch + way)).filter(|it| it.is_flood)?.offered.least.times(PART_OF_FLOOD);
            let excess = self.0[&epoch].seen.least.less(self.0.get(&(epoch - way))?.seen.most?);
            Some(excess.packets > flood.packets && excess.bytes > flood.bytes)
        };
        let calm = self.0.iter().filter(|(_, it)| !it.is_flood).map(|(epoch, _)| *epoch);
        for epoch in
            Vec::from_iter(calm.filter(|it| [-1, 1].map(|way| holds_part(*it, way)).contains(&Some(true))))
        {
            self.0.entry(epoch).and_modify(|it| it.may_be_flood = true);
        }
        let mut seconds = self.0.iter_mut().peekable();
        while let Some((epoch, second)) = seconds.next() {
            let Some((_, next)) = seconds.peek_mut().filter(|(next, _)| **next == epoch + 1) else {
                continue;
            };
            second.is_reached |= next.is_flood && second.dropped != Volume::ZERO;
            if next.early != Volume::ZERO {
                second.is_before_flood |= next.is_suspect() && next.hidden != Some(Volume::ZERO);
                next.is_after_flood |= second.is_suspect();
            }
        }
    }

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
