//! Finds a change in what a rule drops, from the totals that collectors keep of it.

use std::ops::Range;

use floodwall_model::chance::Samples;
use floodwall_model::{Class, ClassLimit, ClassSet};
use floodwall_wire::alarm::TOTAL_SLICES;

use super::proof::seconds;
use super::series::{Amount, Share, Slice, units};
use crate::SECOND;

const STEP: Slice = TOTAL_SLICES as Slice;
/// A change is looked for up to so many steps back, against so many before it.
const SINCE: usize = 10;
const BEFORE: usize = 6;
/// It is plain once it has this log-likelihood ratio, and is this part of the traffic. No real flood is steady.
const PLAIN: (f64, f64) = (6.0, 0.1);
/// It may have come at any step whose ratio is within so much of the best.
const AS_LIKELY: f64 = 3.0;
/// Traffic under this load is no flood, and a flood that has ended is no ground for a match.
const LEAST: f64 = 0.2;

/// The log-likelihood ratio of a difference between two rates, each of so many steps. It is zero if that is too small to count.
fn ratio(rates @ [(one, _), (other, _)]: [(Samples, usize); 2]) -> f64 {
    let variance: f64 = rates.iter().map(|(it, steps)| it.squares / seconds(STEP * *steps as Slice)).sum();
    let step = (one.sum - other.sum).abs();
    if step > PLAIN.1 * one.sum.max(other.sum) { step * step / variance / 2.0 } else { 0.0 }
}

/// Each class's traffic in some steps, the newest first.
pub(super) struct Dropped {
    steps: [[Amount; SINCE + BEFORE]; Class::ALL.len()],
    ruled: ClassSet,
    end: Slice,
}

impl Dropped {
    /// For a rule in some classes. The traffic up to `arrived` has reached the collectors, whose alarms have come up to `read`.
    pub(super) fn new(ruled: ClassSet, arrived: Slice, read: Slice) -> Self {
        let end = arrived.min(read - STEP - SECOND / 10).div_euclid(STEP) * STEP;
        Self { steps: [[Amount::default(); _]; _], ruled, end }
    }

    pub(super) fn slices(&self) -> Range<Slice> {
        self.end - STEP * (SINCE + BEFORE) as Slice..self.end
    }

    /// Takes any of the target's traffic.
    pub(super) fn add(&mut self, share: &Share) {
        if self.ruled.contains(share.tag.class()) && !share.tag.passes() {
            for (nth, step) in (0..).zip(&mut self.steps[share.tag.class() as usize]) {
                *step += share.within(&(self.end - (nth + 1) * STEP..self.end - nth * STEP));
            }
        }
    }

    /// Whether the plainest change in any class's packets or bytes came within a step of some moment, and a flood goes on.
    pub(super) fn changed_at(&self, moment: Slice, limits: &[ClassLimit]) -> bool {
        let rate = |steps: &[Amount]| {
            steps.iter().fold(Amount::default(), |sum, it| sum + *it)
                * seconds(STEP * steps.len() as Slice).recip()
        };
        let load = |rate: Amount| limits.iter().map(|it| rate.load(units(it.limit))).fold(0.0, f64::max);
        let evidence = |age: usize| {
            let each = self.steps.iter().map(|steps| [&steps[..age], &steps[age..age + BEFORE]].map(rate));
            let each = each.filter(|[since, before]| load(*since + *before) >= LEAST);
            let units = each.flat_map(|[since, before]| since.0.into_iter().zip(before.0));
            units.map(|(since, before)| ratio([(since, age), (before, BEFORE)])).fold(0.0, f64::max)
        };
        let needed = (1..=SINCE).map(evidence).fold(0.0, f64::max) - AS_LIKELY;
        (2..=SINCE).filter(|age| (self.end - STEP * *age as Slice - moment).abs() <= STEP).any(|age| {
            let going_on: f64 = self.steps.iter().map(|steps| load(rate(&steps[..age / 2]))).sum();
            evidence(age) >= needed.max(PLAIN.0) && going_on >= LEAST
        })
    }
}
