//! Finds the proof of a flood in a target's traffic: a second over a limit, and a span that beats chance.
//!
//! Both count only the samples that surely lie inside a span. Where samples have slack, no one second may hold enough of
//! them. A second is then over the limit if it is so with every sample in its likely place, and lies in a longer span that
//! surely holds more than the limit allows in that time. The part of their slack that is only caution has no bearing on chance.
//! Both must also hold in each reading of [`thin`] flows.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};
use std::sync::LazyLock;

use floodwall_model::{ClassLimit, ClassSet, chance};
use floodwall_wire::alarm::SLICE_MS;
use itertools::Itertools;

use super::log::TENTH;
use super::meter;
use super::series::{Age, Amount, Grade, Series, Share, Slice, extent, units};
use super::sure::Sure;
use super::thin::{self, Thin};
use crate::SECOND;

/// Sums of floats may pass a whole number by a hair.
const OVER: f64 = 1.0 + 1e-6;
/// The test of chance is applied where the newest so many crossing spans end, and as many of the busiest.
const TESTED_ENDS: usize = 2 * SECOND as usize;

/// The lengths of the spans that are tested against chance.
pub(super) static LENGTHS: LazyLock<Vec<Slice>> =
    LazyLock::new(|| chance::spans_ms().map(|ms| (ms / SLICE_MS) as Slice).collect());
/// The same where samples have slack.
static CLOSE_LENGTHS: LazyLock<Vec<Slice>> =
    LazyLock::new(|| chance::close_spans_ms().map(|ms| (ms / SLICE_MS) as Slice).collect());

#[derive(Clone, Debug)]
pub(super) struct Proof {
    pub(super) limit: ClassLimit,
    /// The busiest of the newest seconds that are over the limit.
    pub(super) second: Range<Slice>,
    /// That second's.
    pub(super) load: f64,
    /// The span that is least likely to be chance.
    pub(super) flood: Range<Slice>,
    /// The limit's.
    pub(super) worth: f64,
}

#[derive(Default)]
pub(super) struct Verdict {
    /// The load of the busiest second, with every sample in its likely place.
    pub(super) highest: f64,
    /// That is over the limit, and has slack. A span that starts sooner may make it sure.
    pub(super) is_unsure: bool,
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
    prove_with(Effort::FULL, shares, from, limits, matched)
}

/// One in how many of the spans' ends and of the lighter pools are tested against chance. Fewer tests prove nothing that all would not.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    ends: usize,
    pools: usize,
}

impl Effort {
    pub(super) const FULL: Self = Self { ends: 1, pools: 1 };
    /// A flood that only just beats chance may need a little longer.
    pub(super) const HASTY: Self = Self { ends: 10, pools: 4 };
}

pub(super) fn prove_with(
    effort: Effort,
    shares: &[Share],
    from: Slice,
    limits: &[ClassLimit],
    matched: ClassSet,
) -> Verdict {
    let (range, mut verdict) = (extent(shares, from), Verdict { shortfall: f64::MAX, ..Verdict::default() });
    if range.is_empty() {
        return Verdict::default();
    }
    let mut best = 0.0;
    for limit in limits {
        let left = shares.iter().filter(|share| is_left(share, limit, matched));
        let trial = Trial { effort, ..Trial::new(range.clone(), left.collect(), limit) };
        let highest = trial.likely().ends().map(|end| trial.load(end)).fold(0.0, f64::max);
        verdict.is_unsure |= highest > OVER && trial.likely.is_some();
        let newest = if highest > OVER { trial.strongest(range.end) } else { trial.all.strongest(range.end) };
        verdict.highest = verdict.highest.max(highest);
        verdict.shortfall = verdict.shortfall.min(chance::shortfall(newest.0, trial.all.worth));
        if highest <= OVER {
            continue;
        }
        let ends = trial.new_crossings(limit);
        let effort = if meter::is_spent() { Effort::HASTY } else { effort };
        let busiest = |ends: &[Slice]| ends.iter().rev().copied().max_by(|a, b| trial.by_load(*a, *b));
        let Some(mut end) = busiest(&ends[..ends.len().min(SECOND as usize)]) else { continue };
        let (latest, earlier) = ends.split_at(ends.len().min(TESTED_ENDS));
        let is_plain = newest.0 >= chance::THRESHOLD && ends[0] == range.end;
        let tested = latest.iter().copied().chain(trial.closings_after(ends[0])).step_by(effort.ends);
        let tested = tested.take_while(|_| !is_plain).map(|end| trial.strongest(end));
        let (mut evidence, mut flood) = tested.fold(newest, stronger);
        if evidence < chance::THRESHOLD {
            // A slow router's burst may lie seconds behind a prompt one's chance crossings.
            let busiest = trial.busiest(earlier).collect_vec();
            let closings = busiest.iter().max().into_iter().flat_map(|end| trial.closings_after(*end));
            let tested =
                busiest.iter().copied().chain(closings).step_by(effort.ends).map(|end| trial.strongest(end));
            if let Some(found) = tested.reduce(stronger).filter(|found| found.0 >= chance::THRESHOLD) {
                end = busiest.into_iter().filter(|end| *end <= found.1.end).max().unwrap_or(end);
                (evidence, flood) = found;
            }
        }
        let (second, worth) = (end - SECOND..end, trial.all.worth);
        let proof = Proof { limit: *limit, second, load: trial.load(end), flood, worth };
        if evidence >= chance::THRESHOLD && proof.load > best {
            (best, verdict.proof) = (proof.load, Some(proof.clone()));
        }
        verdict.crossing = Some(proof);
        verdict.crossed_from =
            verdict.crossed_from.into_iter().chain(latest.last().map(|end| end - SECOND)).min();
    }
    verdict
}

/// Where the last flood in some traffic ends, however old it is.
pub(super) fn flooded_until(shares: &[Share], limits: &[ClassLimit]) -> Option<Slice> {
    let range = extent(shares, Slice::MIN);
    let under = |limit: &ClassLimit| {
        let left = shares.iter().filter(|share| is_left(share, limit, ClassSet::NONE));
        let most = |it: &Share| it.amount().load(units(limit.limit)) * f64::from(it.part_in_a_second());
        if left.clone().map(most).sum::<f64>() <= 1.0 {
            return None;
        }
        if meter::is_spent() {
            // With no time for the tests, every crossing may be a flood.
            let likely = Series::new(range.clone(), left);
            return likely.ends().rfind(|end| likely.span(*end, SECOND).load(units(limit.limit)) > OVER);
        }
        let trial = Trial::new(range.clone(), left.collect(), limit);
        trial.runs(range.start).into_iter().rfind(|run| trial.is_flood(run))?.last().copied()
    };
    limits.iter().filter_map(under).max()
}

/// The evidence that a span holds, and the span.
type Strength = (f64, Range<Slice>);

fn stronger(best: Strength, next: Strength) -> Strength {
    if next.0 > best.0 { next } else { best }
}

/// Samples that are tested together.
struct Pool {
    series: Sure,
    /// The same without caution, if any of them has some.
    bold: Option<Sure>,
    /// All of them if any is of thin flows, and their other readings.
    thin: Vec<Share>,
    readings: OnceCell<Vec<Pool>>,
    units: [f64; 2],
    usual: [f64; 2],
    worth: f64,
}

impl Pool {
    fn new<'a>(
        range: Range<Slice>,
        shares: impl Iterator<Item = &'a Share> + Clone,
        units: [f64; 2],
    ) -> Self {
        let (series, length) = (Sure::new(range.clone(), shares.clone()), range.len() as Slice);
        let is_thin = shares.clone().any(|share| share.thin != Thin::NO);
        let thin = if is_thin { shares.clone().copied().collect() } else { Vec::new() };
        let bold = (series.slack() > 0 && shares.clone().any(|share| share.caution != [0; 2]))
            .then(|| Sure::new(range.clone(), shares.map(Share::without_caution).collect_vec().iter()));
        let whole = series.span(range.end, length);
        let usual = [0, 1].map(|unit| whole.0[unit].usual_worth(units[unit], seconds(length)));
        let worth = [0, 1].map(|unit| whole.0[unit].worth(units[unit])).into_iter().fold(f64::MAX, f64::min);
        Self { series, bold, thin, readings: OnceCell::new(), units, usual, worth }
    }

    fn readings(&self) -> &[Self] {
        let pool = |read: Vec<Share>| Self::new(self.series.exact.range.clone(), read.iter(), self.units);
        self.readings.get_or_init(|| thin::readings(&self.thin).map(pool).collect())
    }

    /// Whether a span surely holds more than so many seconds of the limit.
    fn exceeds(&self, end: Slice, length: Slice, load: f64) -> bool {
        self.series.span(end, length).load(self.units) > load
            && self.readings().iter().all(|read| read.exceeds(end, length, load))
    }

    fn for_chance(&self) -> &Sure {
        self.bold.as_ref().unwrap_or(&self.series)
    }

    /// The lengths to test of the spans that end at `end`, up to the first that holds all before it.
    fn lengths(&self, end: Slice) -> impl Iterator<Item = Slice> {
        let all = if self.series.slack() > 0 { &CLOSE_LENGTHS } else { &LENGTHS };
        all.iter().copied().take_while_inclusive(move |length| end - length > self.series.exact.range.start)
    }

    /// The span with the most evidence of those that end at `end`.
    fn strongest(&self, end: Slice) -> Strength {
        let mut best = (0.0, end - SECOND..end);
        for length in self.lengths(end) {
            let slack = || self.for_chance().mean_slack(end, length);
            let evidence = evidence_after(
                self.for_chance().span(end, length),
                self.usual,
                self.units,
                seconds(length),
                slack,
            );
            best = stronger(best, (evidence, end - length..end));
        }
        if best.0 >= chance::THRESHOLD {
            best.0 = self.readings().iter().map(|read| read.strongest(end).0).fold(best.0, f64::min);
        }
        best
    }
}

/// Some traffic under one limit.
///
/// A few heavy samples make a whole pool worth less, and more traffic must not undo a proof. Any part of innocent
/// traffic is innocent too, and the part with the most evidence is always the samples up to some weight. So those parts
/// are tested beside the whole.
struct Trial<'a> {
    shares: Vec<&'a Share>,
    all: Pool,
    /// The traffic in its likely places, if any has slack.
    likely: Option<Series>,
    /// With slack or thin flows, the ends of the seconds that lie in a span which is surely over the limit. They are in order.
    surely_over: OnceCell<Vec<RangeInclusive<Slice>>>,
    /// Before this, some of it is known only by the tenth of a second.
    coarse_until: Slice,
    lighter: OnceCell<Vec<Pool>>,
    effort: Effort,
}

impl<'a> Trial<'a> {
    fn new(range: Range<Slice>, shares: Vec<&'a Share>, limit: &ClassLimit) -> Self {
        let all = Pool::new(range.clone(), shares.iter().copied(), units(limit.limit));
        let past = shares.iter().filter(|share| share.age == Age::Past && share.slack == 0);
        let coarse_until = past.map(|share| share.last + 1).max().unwrap_or(Slice::MIN);
        let likely = (all.series.slack() > 0).then(|| Series::new(range, shares.iter().copied()));
        Self {
            shares,
            all,
            likely,
            surely_over: OnceCell::new(),
            coarse_until,
            lighter: OnceCell::new(),
            effort: Effort::FULL,
        }
    }

    fn likely(&self) -> &Series {
        self.likely.as_ref().unwrap_or(&self.all.series.exact)
    }

    /// The end and the length of a span, less the tenths that it has only a part of. All their traffic may lie outside it.
    fn trimmed(&self, end: Slice, length: Slice) -> (Slice, Slice) {
        let (start, first) = (end - length, self.likely().range.start);
        let start = if start < self.coarse_until { start + (-start).rem_euclid(TENTH) } else { start };
        let end = if end < self.coarse_until { (end - end.rem_euclid(TENTH)).max(first) } else { end };
        (end, end - start)
    }

    /// That of the second which ends at `end`, with every sample in its likely place.
    fn load(&self, end: Slice) -> f64 {
        let (end, length) = self.trimmed(end, SECOND);
        self.likely().span(end, length).load(self.all.units)
    }

    /// Whether the second which ends at `end` has crossed the limit.
    fn is_over(&self, end: Slice) -> bool {
        let is_sure =
            || self.surely_over.get_or_init(|| self.find_surely_over()).iter().any(|it| it.contains(&end));
        self.load(end) > OVER && ((self.likely.is_none() && self.all.thin.is_empty()) || is_sure())
    }

    fn find_surely_over(&self) -> Vec<RangeInclusive<Slice>> {
        let (mut found, mut tested_until) = (Vec::<RangeInclusive<Slice>>::new(), Slice::MIN);
        for end in self.likely().ends() {
            if self.load(end) > OVER {
                tested_until = end + self.all.series.slack();
            } else if end > tested_until || !self.all.series.closes_at(end) {
                continue;
            }
            let is_over = |length: &Slice| {
                let (end, inner) = self.trimmed(end, *length);
                self.all.exceeds(end, inner, OVER * seconds(*length))
            };
            let longer = self
                .all
                .lengths(end)
                .filter(|length| *length > SECOND)
                .step_by(if meter::is_spent() { Effort::HASTY.ends } else { 1 });
            if let Some(length) = [SECOND].into_iter().chain(longer).find(is_over) {
                let mut first = end - length + SECOND;
                while let Some(joined) = found.pop_if(|last| first <= last.end() + 1) {
                    first = first.min(*joined.start());
                }
                found.push(first..=end);
            }
        }
        found
    }

    /// The ends after `end` of the spans that hold more of the samples which are likely to lie before it.
    fn closings_after(&self, end: Slice) -> impl Iterator<Item = Slice> {
        let last = (end + self.all.series.slack()).min(self.likely().range.end);
        (end + 1..=last)
            .filter(|end| self.all.series.closes_at(*end) || self.all.for_chance().closes_at(*end))
    }

    fn by_load(&self, one: Slice, other: Slice) -> Ordering {
        self.load(one).total_cmp(&self.load(other))
    }

    fn busiest(&self, ends: &[Slice]) -> impl Iterator<Item = Slice> {
        ends.iter().copied().k_largest_by(TESTED_ENDS, |a, b| self.by_load(*a, *b))
    }

    fn strongest(&self, end: Slice) -> Strength {
        let lighter = self.lighter.get_or_init(|| {
            let grades = self.shares.iter().map(|share| share.grade).sorted_unstable().dedup().collect_vec();
            let up_to = |grade: &Grade| {
                let shares = self.shares.iter().copied().filter(|share| share.grade <= *grade);
                Pool::new(self.likely().range.clone(), shares, self.all.units)
            };
            grades
                .iter()
                .rev()
                .step_by(self.effort.pools)
                .skip(1)
                .take_while(|_| !meter::is_spent())
                .map(up_to)
                .collect()
        });
        lighter.iter().map(|pool| pool.strongest(end)).fold(self.all.strongest(end), stronger)
    }

    /// The ends after `from` of the seconds that are over the limit, in runs with no gap of a second.
    fn runs(&self, from: Slice) -> Vec<Vec<Slice>> {
        let ends = self.likely().ends().filter(|end| *end > from && self.is_over(*end)).collect_vec();
        ends.chunk_by(|one, next| next - one <= SECOND).map(<[Slice]>::to_vec).collect()
    }

    /// Whether a run of crossings beats chance, at its end or where it is busiest. With no time to tell, it may.
    fn is_flood(&self, run: &[Slice]) -> bool {
        let tested = run.iter().rev().step_by(4).take(10).copied().chain(self.busiest(run).take(10));
        tested
            .chain(self.closings_after(run[run.len() - 1]))
            .any(|end| self.strongest(end).0 >= chance::THRESHOLD || meter::is_spent())
    }

    /// The ends of the seconds that are over the limit with traffic that has lately arrived, the newest first.
    ///
    /// An innocent long flow must not revive an old flood or its ends. So near a flood that the past proves by itself, the
    /// recent traffic must cross by itself too.
    fn new_crossings(&self, limit: &ClassLimit) -> Vec<Slice> {
        let range = &self.likely().range;
        let (recent, past): (Vec<&Share>, Vec<_>) = self.shares.iter().partition(|it| it.age == Age::Recent);
        let Some(first) = recent.iter().map(|share| share.first().max(range.start)).min() else {
            return Vec::new();
        };
        let past_end = past.iter().map(|share| share.last + 1 + SECOND).fold(range.start, Slice::max);
        let past =
            Trial { effort: self.effort, ..Trial::new(range.start..past_end.min(range.end), past, limit) };
        let floods = past.runs(first - SECOND).into_iter().filter(|run| past.is_flood(run));
        let floods = floods.map(|run| run[0] - SECOND..=run[run.len() - 1] + SECOND).collect_vec();
        let recent = Series::new(first..range.end, recent.into_iter());
        let is_new = |end: Slice| {
            let least = if floods.iter().any(|flood| flood.contains(&end)) { OVER } else { OVER - 1.0 };
            recent.span(end, SECOND).load(self.all.units) > least
        };
        recent.ends().rev().filter(|end| self.is_over(*end) && is_new(*end)).collect()
    }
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

/// How much likelier some traffic is at its own rate than at an innocent one, in the unit where that is more. It proves nothing.
pub(super) fn excess(amount: Amount, units: [f64; 2], seconds: f64) -> f64 {
    let [packets, bytes] = [0, 1].map(|unit| amount.0[unit].ratio(units[unit], seconds));
    packets.max(bytes)
}

/// The greater of the two units' evidence against chance.
pub(super) fn evidence(amount: Amount, units: [f64; 2], seconds: f64) -> f64 {
    evidence_after(amount, [0.0; 2], units, seconds, || 0.0)
}

/// The same, given the target's usual worths and the samples' slack.
fn evidence_after(
    amount: Amount,
    usual: [f64; 2],
    units: [f64; 2],
    seconds: f64,
    slack: impl Fn() -> f64,
) -> f64 {
    meter::count(meter::TEST);
    let [packets, bytes] =
        [0, 1].map(|unit| amount.0[unit].evidence_after(usual[unit], units[unit], seconds, &slack));
    packets.max(bytes)
}
