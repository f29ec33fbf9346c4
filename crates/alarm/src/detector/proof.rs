//! Finds the proof of a flood in a target's traffic: a second over a limit, and a span that beats chance.

use std::ops::Range;
use std::sync::LazyLock;

use floodwall_model::{ClassLimit, ClassSet, chance};
use floodwall_wire::alarm::SLICE_MS;

use super::series::{Age, Amount, Series, Share, Slice, extent, units};
use crate::SECOND;

/// Sums of floats may pass a whole number by a hair.
const OVER: f64 = 1.0 + 1e-6;
/// The test of chance is applied where the newest so many crossing spans end.
const TESTED_ENDS: usize = 2 * SECOND as usize;

/// The lengths of the spans that are tested against chance.
pub(super) static LENGTHS: LazyLock<Vec<Slice>> =
    LazyLock::new(|| chance::spans_ms().map(|ms| (ms / SLICE_MS) as Slice).collect());

#[derive(Clone, Debug)]
pub(super) struct Proof {
    pub(super) limit: ClassLimit,
    /// The busiest of the newest seconds that are over the limit.
    pub(super) second: Range<Slice>,
    /// The span that is least likely to be chance.
    pub(super) flood: Range<Slice>,
}

#[derive(Default)]
pub(super) struct Verdict {
    /// The load of the busiest second.
    pub(super) highest: f64,
    /// About the least load, beyond an innocent rate, that must still come before the newest spans beat chance.
    pub(super) shortfall: f64,
    /// Where the first second starts that has lately been taken over a limit.
    pub(super) crossed_from: Option<Slice>,
    /// Such a second, whether or not any span beats chance.
    pub(super) crossing: Option<Proof>,
    pub(super) proof: Option<Proof>,
}

impl Verdict {
    /// Keeps whatever makes for the sooner look.
    pub(super) fn join(&mut self, other: &Self) {
        (self.highest, self.shortfall) =
            (self.highest.max(other.highest), self.shortfall.min(other.shortfall));
        self.crossed_from = self.crossed_from.into_iter().chain(other.crossed_from).min();
    }
}

/// Judges the evidence from `from` on that a rule for `matched` would leave.
pub(super) fn prove(shares: &[Share], from: Slice, limits: &[ClassLimit], matched: ClassSet) -> Verdict {
    let (range, mut verdict) = (extent(shares, from), Verdict { shortfall: f64::MAX, ..Verdict::default() });
    if range.is_empty() {
        return Verdict::default();
    }
    let mut best = 0.0;
    for limit in limits {
        let (left, units) =
            (shares.iter().filter(|share| is_left(share, limit, matched)), units(limit.limit));
        let series = Series::new(range.clone(), left.clone());
        let load = |end: &Slice| series.span(*end, SECOND).load(units);
        let highest = series.ends().map(|end| load(&end)).fold(0.0, f64::max);
        let (whole, length) = (series.span(range.end, range.len() as Slice), seconds(range.len() as Slice));
        let usual = [0, 1].map(|unit| whole.0[unit].usual_worth(units[unit], length));
        let strongest = |end| strongest(&series, usual, units, end);
        let newest = strongest(range.end);
        verdict.highest = verdict.highest.max(highest);
        let worths = whole.0.into_iter().zip(units);
        let worth = worths.map(|(samples, limit)| samples.worth(limit)).fold(f64::MAX, f64::min);
        verdict.shortfall = verdict.shortfall.min(chance::shortfall(newest.0, worth));
        if highest <= OVER {
            continue;
        }
        // Only what has lately arrived makes a crossing, or an innocent long flow would revive an old one or its ends.
        let past = left.filter(|share| share.age != Age::Recent && share.last >= range.start);
        let past_end = past.clone().map(|share| share.last + 1 + SECOND).fold(range.start, Slice::max);
        let past = Series::new(range.start..past_end.min(range.end), past);
        let old: Vec<Slice> = past.ends().filter(|end| past.span(*end, SECOND).load(units) > OVER).collect();
        let is_new = |end: Slice| {
            old.get(old.partition_point(|old| *old < end - SECOND)).is_none_or(|old| *old > end + SECOND)
        };
        let crosses = |end: &Slice| load(end) > OVER && is_new(*end);
        let ends: Vec<Slice> = series.ends().rev().filter(crosses).take(TESTED_ENDS).collect();
        let latest = ends.iter().take(SECOND as usize).rev();
        let Some(end) = latest.max_by(|a, b| load(a).total_cmp(&load(b))) else { continue };
        let is_plain = newest.0 >= chance::THRESHOLD && ends[0] == range.end;
        let tested = ends.iter().filter(|_| !is_plain).map(|end| strongest(*end));
        let (evidence, flood) = tested.fold(newest, |best, next| if next.0 > best.0 { next } else { best });
        let proof = Proof { limit: *limit, second: end - SECOND..*end, flood };
        if evidence >= chance::THRESHOLD && load(end) > best {
            (best, verdict.proof) = (load(end), Some(proof.clone()));
        }
        verdict.crossing = Some(proof);
        verdict.crossed_from =
            verdict.crossed_from.into_iter().chain(ends.last().map(|end| end - SECOND)).min();
    }
    verdict
}

/// Whether a share is evidence under a limit, and would get past a rule.
#[inline]
pub(super) fn is_left(share: &Share, limit: &ClassLimit, matched: ClassSet) -> bool {
    !share.tag.is_doubted()
        && limit.classes.contains(share.tag.class())
        && !share.tag.needs().without(matched).is_empty()
}

pub(super) fn seconds(slices: Slice) -> f64 {
    f64::from(slices) / f64::from(SECOND)
}

/// The greater of the two units' evidence against chance, given the target's usual worths.
pub(super) fn evidence(amount: Amount, usual: [f64; 2], units: [f64; 2], seconds: f64) -> f64 {
    let [packets, bytes] =
        [0, 1].map(|unit| amount.0[unit].evidence_after(usual[unit], units[unit], seconds));
    packets.max(bytes)
}

/// The span with the most evidence of those that end at `end`.
fn strongest(series: &Series, usual: [f64; 2], units: [f64; 2], end: Slice) -> (f64, Range<Slice>) {
    let mut best = (0.0, end - SECOND..end);
    for length in LENGTHS.iter().copied() {
        let evidence = evidence(series.span(end, length), usual, units, seconds(length));
        if evidence > best.0 {
            best = (evidence, end - length..end);
        }
        if end - length <= series.range.start {
            break;
        }
    }
    best
}
