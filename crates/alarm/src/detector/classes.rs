//! Chooses the classes that a rule matches.
//!
//! At the moment of crossing, a flood is often not the largest class: a server at 0.6 of its limit in TCP crosses it when
//! a UDP flood has reached 0.4. And a flood of five protocols has crossed with a fifth of each, so that taking any one
//! would leave no crossing yet. So a rule takes every class that has plainly risen. Then it takes more only while what
//! it leaves is still proved to be a flood, those that have risen most first. The detector asks again during a flood's first
//! seconds, as more of it shows. `journal/mixed-floods.md` has the measurements.

use std::collections::BTreeSet;

use floodwall_model::{ClassLimit, ClassSet};

use super::proof::{LENGTHS, Proof, is_left, prove, seconds};
use super::series::{Amount, Series, Share, Slice, units};
use crate::SECOND;

/// The time before a flood that its classes are compared with, and the least of it that will do.
pub(super) const BASELINE: [Slice; 2] = [2 * SECOND, SECOND / 2];
/// A class has plainly risen if its rate has doubled, by this part of the limit or more,
const PLAIN_RISE: f64 = 0.1;
/// and with this log-likelihood ratio, which a steady class reaches about once in a million floods.
const PLAIN_EVIDENCE: f64 = 13.0;

/// At a low worth no class of a mixed flood has that much, and to prove each remainder anew would take many seconds. So
/// a flood is mixed if, beside the class in question, so many protocols seem to have risen,
const MIXED: usize = 3;
/// each with this evidence and by this factor,
const SEEMS_RISEN: (f64, f64) = (4.0, 2.0);
/// and then a class is taken on these,
const RISEN_IN_A_MIX: (f64, f64) = (8.0, 4.0);
/// if its whole last second is up by this part of the limit, which a moment's luck of a steady class is not.
const LASTING_RISE: f64 = 0.19;

/// How one class fared before and during a flood.
#[derive(Default)]
struct Rise {
    classes: ClassSet,
    /// In the second that crossed.
    load: f64,
    /// In the last second of the flood's span.
    last_load: f64,
    /// Its rates, as multiples of the limit. Both are zero if no rise shows.
    before: f64,
    during: f64,
    evidence: f64,
}

impl Rise {
    fn is_at_least(&self, (evidence, factor): (f64, f64)) -> bool {
        self.evidence >= evidence
            && self.during - self.before >= PLAIN_RISE
            && self.during >= factor * self.before
    }

    /// A rise counts beyond a doubling, and as far as it is sure. The rate decides between classes of which none has risen.
    fn rank(&self) -> f64 {
        let surely = (self.evidence / PLAIN_EVIDENCE).min(1.0).powi(2);
        (self.during - 2.0 * self.before).max(0.0) * surely + self.load * 0.01
    }
}

/// The traffic in which rises are looked for.
#[derive(Clone, Copy)]
pub(super) struct Baseline<'a> {
    pub(super) shares: &'a [Share],
    /// From here on they lack nothing.
    pub(super) known_from: Slice,
}

pub(super) fn is_mixed(classes: ClassSet) -> bool {
    classes.protocols().count() >= MIXED
}

/// What a rule must match, on top of `matched`. The shares are evidence from `evidence_from` on.
pub(super) fn to_match(
    shares: &[Share],
    evidence_from: Slice,
    baseline: Baseline<'_>,
    limits: &[ClassLimit],
    matched: ClassSet,
    proof: &Proof,
) -> ClassSet {
    let baseline = Baseline { known_from: baseline.known_from.max(evidence_from), ..baseline };
    let risen: Vec<Rise> = rises(shares, baseline, matched, proof).collect();
    let with_risen = |has_risen: &dyn Fn(&Rise) -> bool| {
        risen.iter().filter(|rise| has_risen(rise)).fold(matched, |taken, rise| taken | rise.classes)
    };
    let seem_risen = with_risen(&|rise| rise.is_at_least(SEEMS_RISEN));
    let plain = with_risen(&|rise| {
        let is_mix = is_mixed(seem_risen.without(rise.classes));
        rise.is_at_least((PLAIN_EVIDENCE, 2.0))
            || (is_mix && rise.is_at_least(RISEN_IN_A_MIX) && rise.last_load - rise.before >= LASTING_RISE)
    });
    let with = |chosen: &[ClassSet]| chosen.iter().fold(plain, |all, classes| all | *classes).as_matched();
    // The full test of chance allows for being tried all day. This one is tried only in the first seconds of a flood.
    let left = |chosen: &[ClassSet]| {
        let verdict = prove(shares, evidence_from, limits, with(chosen));
        verdict.proof.or(verdict.crossing.filter(|crossing| crossing.evidence >= PLAIN_EVIDENCE))
    };
    let mut chosen = Vec::new();
    while let Some(proof) = left(&chosen) {
        let rises = rises(shares, baseline, with(&chosen), &proof);
        let Some(rise) = rises.max_by(|a, b| a.rank().total_cmp(&b.rank())) else { break };
        chosen.push(rise.classes);
    }
    // A class that rose by chance may have been taken ahead of one that makes it needless.
    for place in (0..chosen.len().saturating_sub(1)).rev() {
        let classes = chosen.remove(place);
        if left(&chosen).is_some() {
            chosen.insert(place, classes);
        }
    }
    with(&chosen)
}

/// The surest rise of each class that a rule for `matched` would leave, over the spans that end with the flood's.
fn rises<'a>(
    shares: &'a [Share],
    baseline: Baseline<'a>,
    matched: ClassSet,
    proof: &'a Proof,
) -> impl Iterator<Item = Rise> + 'a {
    let (end, units) = (proof.flood.end, units(proof.limit.limit));
    let from = baseline.known_from.max(proof.flood.start - 2 * BASELINE[0]).min(end);
    let longest = SECOND.max(end - proof.flood.start).min(end - from - BASELINE[1]);
    let left = shares.iter().filter(move |share| is_left(share, &proof.limit, matched));
    let present: BTreeSet<ClassSet> = left.clone().map(|share| share.tag.needs()).collect();
    present.into_iter().map(move |classes| {
        // Doubted traffic shows what was usual, and is no evidence of a rise.
        let own = baseline.shares.iter().filter(|share| share.tag.needs() == classes);
        let usual = Series::new(from..end, own.clone());
        let series = Series::new(from..end, own.filter(|share| is_left(share, &proof.limit, matched)));
        let crossed = left
            .clone()
            .filter(|share| share.tag.needs() == classes)
            .map(|share| share.within(&proof.second));
        let mut rise = Rise {
            classes,
            load: crossed.fold(Amount::default(), |a, b| a + b).load(units),
            last_load: series.span(end, SECOND).load(units),
            ..Rise::default()
        };
        let lengths = LENGTHS.iter().copied().skip_while(|length| end - length > proof.began_by);
        for length in lengths.take_while(|length| *length <= longest) {
            let before = (end - length - from).min(BASELINE[0]);
            let (amounts, lengths) =
                ([usual.span(end - length, before), series.span(end, length)], [before, length].map(seconds));
            let evidence = evidence_of_rise(amounts, lengths);
            if evidence > rise.evidence {
                let [before, during] = [0, 1].map(|span| amounts[span].load(units) / lengths[span]);
                // What began a little before the flood is not part of it.
                let just_before = usual.span(end - length, BASELINE[1]).load(units) / seconds(BASELINE[1]);
                rise = Rise { before: before.max(just_before), during, evidence, ..rise };
            }
        }
        rise
    })
}

/// The log-likelihood ratio of a higher rate in the second span against one rate in both, in the unit that has more.
fn evidence_of_rise([earlier, later]: [Amount; 2], lengths: [f64; 2]) -> f64 {
    let expected = lengths[1] / (lengths[0] + lengths[1]);
    let in_unit = |unit: usize| {
        let all = earlier.0[unit] + later.0[unit];
        let (samples, found) = (all.sum * all.sum / all.squares, later.0[unit].sum / all.sum);
        let term =
            |found: f64, expected: f64| if found > 0.0 { found * (found / expected).ln() } else { 0.0 };
        if found > expected {
            samples * (term(found, expected) + term(1.0 - found, 1.0 - expected))
        } else {
            0.0
        }
    };
    in_unit(0).max(in_unit(1))
}
