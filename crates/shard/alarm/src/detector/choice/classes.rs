//! Chooses the classes that a rule matches.
//!
//! At the moment of crossing, a flood is often not the largest class: a server at 0.6 of its limit in TCP crosses it when
//! a UDP flood has reached 0.4. And a flood of five protocols has crossed with a fifth of each, so that no one of them
//! need stand out by itself. So every set of classes is weighed as the flood's. A set is likely if each class in it
//! looks more like a flood than like usual traffic, and if what it leaves looks innocent. That gives odds on each class,
//! and a class is taken on long odds, or on shorter ones if the flood is not stopped without it.
//!
//! All odds and weights here are natural logarithms.

use std::ops::Range;

use floodwall_model::{ClassLimit, ClassSet};
use itertools::Itertools;

use super::history::{History, Known};
use super::pulses::Pulses;
use super::rise::{LEAST_RISE, Suspect, suspects};
use crate::detector::proof::{excess, seconds};
use crate::detector::series::{Amount, Slice, units};

/// The odds on which a class that has risen is taken, whatever the others leave.
const PLAIN: f64 = 10.5;
/// The odds that are enough while the rule may leave the target over its limit.
const LIKELY: f64 = 8.0;
/// The same once a flood has lasted so many seconds, after which a block is owed.
const LASTING: (f64, f64) = (2.0, 5.0);
/// Even traffic under this load is never a flood.
const NEVER_BLOCKED: f64 = 0.9;
/// The odds for which it is worth looking again.
const POSSIBLE: f64 = -1.0;
/// Sets are made of only so many of the most suspect classes at a time.
const WEIGHED: usize = 8;

/// The classes that a rule is to match.
#[derive(Clone, Copy, Default)]
pub(crate) struct Taken {
    pub(crate) classes: ClassSet,
    /// One of them was taken only because some class had to be.
    pub(super) has_guess: bool,
    /// One of them was taken on odds that are less than plain.
    pub(super) has_doubt: bool,
    /// What they leave may be a flood.
    pub(super) may_leave_flood: bool,
    /// The classes that had begun to rise by the time of the proof, and still do. Each is taken once that is plain.
    pub(super) rising: ClassSet,
}

impl Taken {
    /// Whether more samples could hardly clear any of its classes.
    pub(crate) fn is_plain(self) -> bool {
        !self.has_guess && !self.has_doubt
    }

    /// Whether more samples may soon add to it.
    pub(crate) fn may_grow(self) -> bool {
        self.may_leave_flood || !self.rising.is_empty()
    }
}

/// Adds to `taken` until what it leaves of the traffic in a span is no flood. `is_proved` says that what it leaves now has
/// passed the test of a target, so that something must be added.
///
/// No class is taken for a pulse, but it stays under suspicion. If nothing else explains a proof, or that has yet to outlast
/// the pulse, the choice is a guess.
pub(super) fn take(
    (traffic, history): (&[Known], &History),
    flood: &Range<Slice>,
    limit: &ClassLimit,
    taken: Taken,
    is_proved: bool,
) -> Taken {
    let by_all = take_by_odds((traffic, history), flood, limit, taken, is_proved);
    let new = by_all.classes.without(taken.classes);
    let Some(Pulses { pulsing, lasting, is_outlasted }) = Pulses::find(traffic, new, flood, limit) else {
        return by_all;
    };
    let sure = Taken {
        classes: taken.classes | new.without(pulsing.as_matched()).as_matched(),
        rising: by_all.rising | new,
        ..by_all
    };
    let by_lasting = take_by_odds((&lasting, history), flood, limit, sure, false);
    let classes = by_all.classes.without(new.without(by_lasting.classes));
    if is_proved && (classes == taken.classes || !is_outlasted) {
        return Taken { has_guess: true, ..by_all };
    }
    Taken { classes, rising: sure.rising.without(classes), ..by_all }
}

/// The same, for traffic of which all counts.
fn take_by_odds(
    (traffic, history): (&[Known], &History),
    flood: &Range<Slice>,
    limit: &ClassLimit,
    mut taken: Taken,
    is_proved: bool,
) -> Taken {
    let (all, matched) = (suspects(traffic, &history.usual, flood, limit), taken.classes);
    let (units, seconds) = (units(limit.limit), seconds(flood.len() as Slice));
    let may_rise = if is_proved { ClassSet::ALL } else { taken.rising };
    loop {
        let (inside, left): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| it.classes.without(taken.classes).is_empty());
        let amount = left.iter().fold(Amount::default(), |sum, it| sum + it.amount);
        let must = is_proved && taken.classes == matched;
        let weighed = left.into_iter().filter(|it| must || it.amount.load(units) >= LEAST_RISE * seconds);
        let weighed = weighed.take(WEIGHED).collect_vec();
        let vectors = inside.iter().filter(|it| it.amount.load(units) >= LEAST_RISE * seconds).count();
        let (on_any, on_each) = odds(&weighed, vectors, must, |flood| excess(amount - flood, units, seconds));

        let is_rising = |it: &Suspect| it.has_doubled && it.classes.without(may_rise).is_empty();
        let may_be_over = amount.plus_deviations(2.0).load(units) > seconds;
        let stays_over = seconds >= LASTING.0 && amount.load(units) > seconds;
        let is_needed = must || (may_be_over && on_any >= if stays_over { LASTING.1 } else { LIKELY });
        // Usual traffic wanders, which excuses a small rise only while the target stays under its limit.
        let is_at_limit = may_be_over && seconds >= 1.0 && amount.load(units) >= NEVER_BLOCKED * seconds;
        let is_plain = |it: &Suspect, odds: f64| {
            (is_rising(it) && odds >= PLAIN)
                || (stays_over && it.rise >= PLAIN)
                || (is_at_limit && it.has_jumped)
        };
        let each = weighed.iter().zip(on_each);
        let wanted = each.clone().filter(|(it, odds)| is_needed || is_plain(it, *odds));
        let Some((next, odds)) = wanted.rev().max_by(|one, other| one.1.total_cmp(&other.1)) else {
            let rising = each.filter(|(it, odds)| is_rising(it) && *odds >= POSSIBLE);
            // A flood's first second has too few samples to clear a class again.
            let kept = if seconds < 1.0 { taken.rising.without(taken.classes) } else { ClassSet::NONE };
            let rising = rising.fold(kept, |all, (it, _)| all | it.classes);
            return Taken { may_leave_flood: may_be_over && on_any >= POSSIBLE, rising, ..taken };
        };
        taken.classes = (taken.classes | next.classes).as_matched();
        taken.has_guess |= odds < LASTING.1;
        taken.has_doubt |= odds < PLAIN;
    }
}

/// The odds that any of some classes carries a flood, and the odds on each, given that so many `vectors` do already.
/// `excess` gives the evidence that what some traffic leaves is more than an innocent target's.
fn odds(
    classes: &[&Suspect],
    vectors: usize,
    is_any: bool,
    excess: impl Fn(Amount) -> f64,
) -> (f64, Vec<f64>) {
    // By the set of classes, as bits: its traffic, and its weight before that of what it leaves.
    let mut sets = vec![(Amount::default(), 0.0)];
    for class in classes {
        for set in 0..sets.len() {
            let (amount, weight) = sets[set];
            sets.push((
                amount + class.amount,
                weight + class.weight + one_more(vectors + set.count_ones() as usize),
            ));
        }
    }
    let mut weights = sets.into_iter().map(|(amount, weight)| weight - excess(amount)).collect_vec();
    if is_any {
        weights[0] = f64::MIN;
    }
    let most = weights.iter().copied().fold(f64::MIN, f64::max);
    let chances = weights.into_iter().map(|weight| (weight - most).exp()).collect_vec();
    let on = |bits: usize| {
        let mut sums = [f64::MIN_POSITIVE; 2];
        (0..)
            .zip(&chances)
            .for_each(|(set, chance): (usize, _)| sums[usize::from(set & bits != 0)] += chance);
        sums[1].ln() - sums[0].ln()
    };
    (on(usize::MAX), (0..classes.len()).map(|nth| on(1 << nth)).collect())
}

/// The odds that a flood of so many vectors has a given class as one more. Most have one, and a mix often has many.
fn one_more(vectors: usize) -> f64 {
    2.0 * (vectors.clamp(1, 4) as f64 / 4.0).ln()
}
