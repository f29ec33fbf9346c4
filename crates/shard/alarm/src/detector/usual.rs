//! Finds a target's usual traffic in its collectors' profiles of the last ten minutes.
//!
//! A flood is never usual, and each kind of flood shows in its own way:
//!
//! - One that was blocked had a rule, which may also have hidden the service. Such periods count only if there are no others.
//! - One that was not blocked may be over a limit.
//! - One that came and went under the limit is busier than the periods around it.
//! - One that is still under the limit, or has crept over it, is in the newest periods. So only the older half counts.
//!
//! A service may be newer than that half. It cannot be told from a flood under the limit, until a flood rises on top of it. Then
//! the last *plateau* before that rise counts in place of the older half.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{ClassLimit, Portion, Volume};
use floodwall_wire::alarm::{PERIOD_MS, PERIODS, Period, Periods, Profile, Sampled};
use itertools::Itertools;

use super::CollectorId;

/// A period is busier than others if it has this many times as much as their median,
const BUSIER: f32 = 1.5;
/// after so many standard deviations have been taken off.
const DEVIATIONS: f32 = 2.0;

/// A plateau has at least so many periods, and more until it has so many samples.
const PLATEAU: (usize, f32) = (4, 200.0);
/// Its newer half is over its older one by no more than so many standard deviations.
const FLAT: f32 = 0.5;
/// Its load is under this. Chance can make the end of a very slow rise look flat, which would make nearly all of the flood usual.
const HIGHEST: f32 = 0.85;

/// In the order of their collectors.
#[derive(Clone, Default)]
pub(super) struct Profiles(Vec<(CollectorId, Profile)>);

/// One period's traffic at all collectors.
#[derive(Default)]
struct Whole {
    /// In amounts a second.
    portions: Vec<(CollectorId, Portion)>,
    samples: f32,
    load: f32,
}

impl Whole {
    /// The part of it that chance does not explain.
    fn sure(&self) -> f32 {
        (1.0 - DEVIATIONS / self.samples.sqrt()).max(0.0)
    }

    fn is_over(&self) -> bool {
        self.sure() * self.load >= 1.0
    }

    fn amount(&self, unit: usize) -> f32 {
        self.portions.iter().map(|(_, it)| it.amounts[unit]).sum()
    }
}

/// All periods, by their numbers.
struct Wholes {
    with_traffic: BTreeMap<i64, Whole>,
    empty: Whole,
}

impl Wholes {
    fn new(mut with_traffic: BTreeMap<i64, Whole>, limits: &[ClassLimit]) -> Self {
        with_traffic.values_mut().for_each(|it| it.load = load(it.portions.iter().map(|(_, it)| it), limits));
        Self { with_traffic, empty: Whole::default() }
    }

    fn get(&self, number: i64) -> &Whole {
        self.with_traffic.get(&number).unwrap_or(&self.empty)
    }

    /// Those of some periods that are not plainly busier than their median.
    fn unless_busier(&self, periods: &[i64]) -> BTreeSet<i64> {
        let medians = [0, 1].map(|unit| {
            let mut amounts = periods.iter().map(|it| self.get(*it).amount(unit)).sorted_by(f32::total_cmp);
            amounts.nth(periods.len().saturating_sub(1) / 2).unwrap_or(0.0)
        });
        let is_busier = |it: &Whole| (0..2).any(|unit| it.sure() * it.amount(unit) > BUSIER * medians[unit]);
        periods.iter().copied().filter(|it| !is_busier(self.get(*it))).collect()
    }

    /// The last run of some periods in which the traffic was not rising.
    fn plateau<'a>(&self, periods: &'a [i64]) -> Option<&'a [i64]> {
        // Over the periods before each: the samples, the load, and its variance.
        let mut sums = vec![[0.0; 3]];
        for Whole { samples, load, .. } in periods.iter().map(|it| self.get(*it)) {
            let (before, own) = (sums[sums.len() - 1], [*samples, *load, load * load / samples.max(1.0)]);
            sums.push([0, 1, 2].map(|part| before[part] + own[part]));
        }
        let sum = |part: usize, start: usize, end: usize| sums[end][part] - sums[start][part];
        (PLATEAU.0..=periods.len()).rev().find_map(|end| {
            let half = (PLATEAU.0 / 2..end / 2).find(|half| sum(0, end - 2 * half, end) >= PLATEAU.1);
            let half = half.unwrap_or(end / 2);
            let (start, middle) = (end - 2 * half, end - half);
            let rise = sum(1, middle, end) - sum(1, start, middle);
            let is_low = sum(1, start, end) < HIGHEST * (end - start) as f32;
            (is_low && rise <= FLAT * sum(2, start, end).sqrt()).then(|| &periods[start..end])
        })
    }
}

/// The highest load of some amounts a second under any of some limits.
pub(super) fn load<'a>(rates: impl Iterator<Item = &'a Portion> + Clone, limits: &[ClassLimit]) -> f32 {
    limits.iter().map(|limit| load_under(rates.clone(), limit)).fold(0.0, f32::max)
}

pub(super) fn load_under<'a>(rates: impl Iterator<Item = &'a Portion>, limit: &ClassLimit) -> f32 {
    let own = rates.filter(|it| limit.classes.contains(it.class));
    let [packets, bytes] = own.fold([0.0; 2], |sum, it| [0, 1].map(|unit| sum[unit] + it.amounts[unit]));
    limit.limit.load(Volume { packets: packets as u64, bytes: bytes as u64 }) as f32
}

/// The numbers of some of a profile's periods, the oldest first.
fn numbers(profile: &Profile, periods: Periods) -> impl DoubleEndedIterator<Item = i64> + use<> {
    let present = profile.present;
    (0..PERIODS)
        .rev()
        .filter(move |age| periods >> age & 1 == 1)
        .map(move |age| present.wrapping_sub(age.into()))
}

impl Profiles {
    /// A collector's profile takes the place of its last.
    pub(super) fn set(&mut self, collector: CollectorId, mut profile: Profile) {
        profile
            .periods
            .iter_mut()
            .for_each(|it| it.specimens.retain(|it| super::summary::is_sane(&it.portion)));
        match self.0.binary_search_by_key(&collector, |(id, _)| *id) {
            Ok(place) => self.0[place].1 = profile,
            Err(place) => self.0.insert(place, (collector, profile)),
        }
    }

    /// The usual traffic among the specimens that `counts` picks, in amounts a second. `None` if no calm time is known.
    /// `is_flooded` says that a flood has been proved, which may be too new for the periods to show.
    pub(super) fn usual(
        &self,
        (limits, is_flooded): (&[ClassLimit], bool),
        counts: impl Fn(CollectorId, &Sampled) -> bool,
    ) -> Option<Vec<Portion>> {
        let wholes = Wholes::new(self.wholes(counts), limits);
        let calm_of = |profile: &Profile| {
            let each = [profile.known & !profile.ruled, profile.known].into_iter();
            let calm =
                |periods| numbers(profile, periods).filter(|it| !wholes.get(*it).is_over()).collect_vec();
            each.map(calm).find(|it| !it.is_empty())
        };
        // Nearly all collectors have listened through the same periods.
        let mut calm = BTreeMap::<_, (Option<Vec<i64>>, Vec<CollectorId>)>::new();
        for (id, it) in &self.0 {
            calm.entry((it.present, it.known, it.ruled))
                .or_insert_with(|| (calm_of(it), Vec::new()))
                .1
                .push(*id);
        }
        let calm = Vec::from_iter(calm.into_values().filter_map(|(periods, ids)| Some((ids, periods?))));
        let all = calm.iter().flat_map(|(_, own)| own).copied().sorted_unstable().dedup().collect_vec();
        let newest = self.0.iter().filter_map(|(_, it)| numbers(it, it.known).next_back()).max()?;
        let is_flooded = is_flooded || wholes.get(newest).is_over();
        let plateau = wholes.unless_busier(wholes.plateau(&all).filter(|_| is_flooded).unwrap_or_default());
        // A collector that has lost its past has an older half of its own.
        let half = |own: &[i64]| own[..own.len().div_ceil(2)].to_vec();
        let halves = calm.iter().flat_map(|(_, own)| half(own)).sorted_unstable().dedup().collect_vec();
        let steady = wholes.unless_busier(&halves);

        let mut usual = Vec::new();
        for (collectors, own) in &calm {
            let old = half(own).into_iter().filter(|it| steady.contains(it)).collect_vec();
            let new = own.iter().copied().filter(|it| plateau.contains(it)).collect_vec();
            let periods = if new.is_empty() { old } else { new };
            let portions = periods
                .iter()
                .flat_map(|it| &wholes.get(*it).portions)
                .filter(|(id, _)| collectors.binary_search(id).is_ok());
            usual.extend(portions.map(|(id, it)| (*id, it.times((periods.len() as f32).recip()))));
        }
        usual.sort_by_key(|(id, _)| *id);
        let usual = Vec::from_iter(usual.into_iter().map(|(_, it)| it));
        Some(usual).filter(|it| !calm.is_empty() && load(it.iter(), limits) < 1.0)
    }

    /// By their numbers, the periods that have traffic.
    fn wholes(&self, counts: impl Fn(CollectorId, &Sampled) -> bool) -> BTreeMap<i64, Whole> {
        let mut wholes = BTreeMap::<i64, Whole>::new();
        for (collector, profile) in &self.0 {
            for Period { age, samples, specimens } in &profile.periods {
                let whole = wholes.entry(profile.present.wrapping_sub((*age).into())).or_default();
                for it in specimens.iter().filter(|it| counts(*collector, it)) {
                    whole.portions.push((*collector, it.portion.times(1000.0 / PERIOD_MS as f32)));
                    whole.samples += *samples as f32 / specimens.len() as f32;
                }
            }
        }
        wholes
    }
}
