//! Chooses the classes that a rule matches.
//!
//! At the moment of crossing, a flood is often not the largest class: a server at 0.6 of its limit in TCP crosses it when
//! a UDP flood has reached 0.4. And a flood of five protocols has crossed with a fifth of each, so that no one of them
//! need stand out by itself. So the classes are ranked by the evidence against each, and the first is taken for as long
//! as those that are left, together, plainly hold a flood: they have risen, or they are over the limit. An innocent class
//! is then taken only if it outranks every class of the flood that is left.
//!
//! `journal/mixed-floods.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Class, ClassLimit, ClassSet};
use itertools::Itertools;

use super::proof::{LENGTHS, Proof, evidence, is_left, seconds};
use super::series::{Amount, Series, Share, Slice, units};
use crate::SECOND;

/// The longest time before a flood that its classes are compared with, and the shortest that is of use.
const BASELINE: [Slice; 2] = [4 * SECOND, SECOND / 4];
/// Chance gives this log-likelihood ratio about once in a million floods. The test of a target asks for more, because
/// that is tried all day.
const PLAIN: f64 = 13.0;
/// A class with less evidence than this is a guess. One guess risks more than this ratio does, so after a guess the ratio
/// is also enough to show that a flood is left.
const LIKELY: f64 = 4.0;
/// With this much evidence that a flood is left, an unusual class is taken if it was absent. Such a class is seldom a
/// host's own, and its rise cannot become plain while most collectors' past is lost.
const PROBABLE: f64 = 5.5;
/// With this much, it is worth waiting for more.
const POSSIBLE: f64 = 2.0;
/// A class has risen if its rate has doubled, by this part of the limit or more.
pub(super) const LEAST_RISE: f64 = 0.1;
/// Most hosts live on these classes, which therefore rank as if they were this much lighter.
const EVERYDAY: [(Class, f64); 2] = [(Class::Tcp, 0.2), (Class::Udp, 0.5)];

/// Some of a target's traffic, and the slice from which nothing of its collector's is missing.
#[derive(Clone, Copy)]
pub(super) struct Known {
    /// As it counts in a proof.
    pub(super) placed: Share,
    /// The same over all the time in which its samples were taken.
    pub(super) share: Share,
    pub(super) from: Slice,
}

/// Some traffic during a flood and before it. Each collector's is compared with its own past, as far as that is known.
#[derive(Clone, Copy, Default)]
struct Comparison {
    /// All that is evidence during the flood.
    all: Amount,
    /// The part of it from collectors with a known past,
    during: Amount,
    /// the same with that past,
    both: Amount,
    /// and how much of that a steady rate would have put in the flood's time.
    expected: Amount,
}

impl Comparison {
    /// Adds traffic that is known from the slice `from` on. `within` gives what it has in a span.
    fn add(&mut self, within: impl Fn(&Range<Slice>) -> Amount, from: Slice, flood: &Range<Slice>) {
        let (during, past) = (within(flood), from.max(flood.start - BASELINE[0])..flood.start);
        self.all += during;
        if past.end - past.start >= BASELINE[1] {
            let both = during + within(&past);
            self.during += during;
            self.both += both;
            self.expected += both * (flood.len() as f64 / (flood.len() + past.len()) as f64);
        }
    }

    /// The log-likelihood ratio of a rise against a steady rate, in the unit that has more.
    fn rise(&self) -> f64 {
        let in_unit = |unit: usize| {
            let both = self.both.0[unit];
            let [found, expected] = [self.during, self.expected].map(|part| part.0[unit].sum / both.sum);
            let term =
                |found: f64, expected: f64| if found > 0.0 { found * (found / expected).ln() } else { 0.0 };
            let each = term(found, expected) + term(1.0 - found, 1.0 - expected);
            if found > expected { each * both.sum * both.sum / both.squares } else { 0.0 }
        };
        in_unit(0).max(in_unit(1))
    }
}

/// A class's traffic in each half second before a flood, latest first, scaled to the flood's length. The busiest is its usual
/// rate, so that neither a hole in the export nor a start just before the flood passes for a rise.
#[derive(Default)]
struct Halves([Amount; (2 * BASELINE[0] / SECOND) as usize]);

impl Halves {
    fn add(&mut self, Known { share, from, .. }: &Known, flood: &Range<Slice>) {
        for (half, end) in self.0.iter_mut().zip((0..).map(|back| flood.start - back * SECOND / 2)) {
            let span = (end - SECOND / 2).max(*from)..end;
            if span.end - span.start >= BASELINE[1] {
                *half += share.within(&span) * (flood.len() as f64 / span.len() as f64);
            }
        }
    }
}

/// One class of the traffic that a rule leaves.
struct Suspect {
    classes: ClassSet,
    amount: Amount,
    /// The evidence that it has risen. It is zero if the rate has not doubled.
    rise: f64,
    /// All the evidence that it carries a flood.
    evidence: f64,
    rank: f64,
    /// It is no everyday class, and more than a trickle.
    is_unusual: bool,
    /// Some collectors' past is known, and there it had no more than a trickle.
    was_absent: bool,
}

/// The span from a flood's onset to the end of its proof. The onset is where the traffic that a rule for `matched` leaves
/// has most plainly risen, in the span of the proof or just before. A rise further back is the host's own traffic, unless
/// collectors have been away, which hid a part of the flood.
pub(super) fn flood_span(traffic: &[Known], matched: ClassSet, proof: &Proof) -> Range<Slice> {
    let (end, units) = (proof.flood.end, units(proof.limit.limit));
    let left = traffic.iter().filter(|it| is_left(&it.share, &proof.limit, matched));
    let by_past: BTreeMap<Slice, Vec<&Share>> =
        left.map(|it| (it.from, &it.share)).into_group_map().into_iter().collect();
    let near = proof.flood.start.min(end - SECOND) - SECOND / 2;
    let were_away = by_past.keys().skip(1).any(|from| *from > near);
    let earliest = if were_away { near - 2 * SECOND } else { near };
    let series = |(from, shares): (Slice, Vec<_>)| {
        (from, Series::new(earliest - BASELINE[0]..end, shares.into_iter()))
    };
    let series: Vec<(Slice, Series)> = by_past.into_iter().map(series).collect();
    let weigh = |onset: Slice| {
        let mut all = Comparison::default();
        for (from, series) in &series {
            all.add(|span| series.span(span.end, span.len() as Slice), *from, &(onset..end));
        }
        (onset, all.rise() + evidence(all.all, [0.0; 2], units, seconds(end - onset)))
    };
    let onsets = (earliest..=end - LENGTHS[0]).rev().step_by(2).map(weigh);
    onsets.max_by(|a, b| a.1.total_cmp(&b.1)).map_or(proof.flood.start, |(onset, _)| onset)..end
}

/// The classes that a rule is to match.
#[derive(Clone, Copy, Default)]
pub(super) struct Taken {
    pub(super) classes: ClassSet,
    /// One of them shows little sign of a flood, and was taken because some class had to be.
    pub(super) has_guess: bool,
    /// What they leave seems to be over the limit, but that is not plain.
    pub(super) may_leave_flood: bool,
    /// The classes that had begun to rise by the time of the proof. Each is taken once its rise is plain.
    pub(super) rising: ClassSet,
}

/// The traffic of a flood over one limit, by class, the most suspect first.
pub(super) struct Suspects {
    all: Vec<Suspect>,
    units: [f64; 2],
    seconds: f64,
}

impl Suspects {
    pub(super) fn new(traffic: &[Known], flood: &Range<Slice>, limit: &ClassLimit) -> Self {
        let mut compared = BTreeMap::<ClassSet, (Comparison, Halves)>::new();
        for known @ Known { share, from, .. } in
            traffic.iter().filter(|it| limit.classes.contains(it.share.tag.class()))
        {
            // Doubted traffic shows what was usual, and is no evidence of a rise.
            let counts = |span: &Range<Slice>| span != flood || !share.tag.is_doubted();
            let within =
                |span: &Range<Slice>| if counts(span) { share.within(span) } else { Amount::default() };
            let (comparison, halves) = compared.entry(share.tag.needs()).or_default();
            comparison.add(within, *from, flood);
            halves.add(known, flood);
        }
        let has_past = traffic.iter().any(|it| it.from <= flood.start - SECOND);
        let mut this =
            Self { all: Vec::new(), units: units(limit.limit), seconds: seconds(flood.len() as Slice) };
        for (classes, (it, halves)) in compared.into_iter().filter(|(_, (it, _))| it.all != Amount::default())
        {
            let before = halves.0.into_iter().map(|half| this.load(half)).fold(0.0, f64::max);
            let during = this.load(it.during);
            let has_doubled =
                during >= 2.0 * before && this.load(it.all) * (1.0 - before / during) >= LEAST_RISE;
            let everyday = EVERYDAY.iter().find(|(class, _)| classes == (*class).into());
            let (rise, weight) = (it.rise(), everyday.map_or(1.0, |(_, weight)| *weight));
            let evidence = rise.max(this.excess(it.all));
            // Blocking a class that had no traffic harms nobody. For any other, evidence counts little until it is plain.
            let trust =
                if has_doubled && before < LEAST_RISE { 1.0 } else { (evidence / PLAIN).min(1.0).powi(2) };
            let rank = trust * evidence + (weight * this.load(it.all)).ln();
            this.all.push(Suspect {
                classes,
                amount: it.all,
                rise: if has_doubled { rise } else { 0.0 },
                evidence,
                rank,
                is_unusual: everyday.is_none() && this.load(it.all) >= LEAST_RISE,
                was_absent: has_past && before < LEAST_RISE,
            });
        }
        this.all.sort_by(|a, b| b.rank.total_cmp(&a.rank));
        this
    }

    fn load(&self, amount: Amount) -> f64 {
        amount.load(self.units) / self.seconds
    }

    /// The evidence that some traffic is more than an innocent target's.
    fn excess(&self, amount: Amount) -> f64 {
        evidence(amount, [0.0; 2], self.units, self.seconds)
    }

    /// Adds to `taken` until what it leaves is no flood. `is_proved` says that what it leaves now has passed the test of
    /// a target, so that something must be added.
    pub(super) fn take(&self, mut taken: Taken, is_proved: bool) -> Taken {
        let matched = taken.classes;
        for suspect in &self.all {
            if is_proved && suspect.rise >= POSSIBLE {
                taken.rising = taken.rising | suspect.classes;
            }
            let has_risen = suspect.rise >= PLAIN && suspect.classes.without(taken.rising).is_empty();
            let is_owed = has_risen || (is_proved && taken.classes == matched);
            let leaves_flood = match taken.has_guess {
                false => self.flood_left(taken.classes) >= PLAIN,
                // A host that lived on an unusual class would have lost it to the guess already.
                true if suspect.is_unusual && self.load(self.left(taken.classes).0) > 1.0 => true,
                true => self.flood_left(taken.classes) >= LIKELY,
            };
            if (is_owed || leaves_flood) && !suspect.classes.without(taken.classes).is_empty() {
                taken.classes = (taken.classes | suspect.classes).as_matched();
                taken.has_guess |= suspect.evidence < LIKELY;
            } else if suspect.is_unusual && suspect.was_absent && self.flood_left(taken.classes) >= PROBABLE {
                taken.classes = (taken.classes | suspect.classes).as_matched();
            }
        }
        Taken { may_leave_flood: self.flood_left(taken.classes) >= POSSIBLE, ..taken }
    }

    /// The traffic that a rule would leave, and the evidence that it has risen.
    fn left(&self, matched: ClassSet) -> (Amount, f64) {
        let left = self.all.iter().filter(|it| !it.classes.without(matched).is_empty());
        left.fold(Default::default(), |(amount, rise), it| (amount + it.amount, rise + it.rise))
    }

    /// The evidence that a rule would leave a part of the flood, or none if it surely leaves less than the limit.
    fn flood_left(&self, matched: ClassSet) -> f64 {
        let (amount, rise) = self.left(matched);
        if self.load(amount.plus_deviations(2.0)) > 1.0 { self.excess(amount).max(rise) } else { 0.0 }
    }
}
