//! Finds a target's usual traffic in its collectors' profiles of the last ten minutes.
//!
//! A flood is never usual, and each kind of flood shows in its own way:
//!
//! - One that was blocked had a rule, which may also have hidden the service. Such periods count only if there are no others.
//! - One that was not blocked may be over a limit.
//! - One that came and went under the limit is busier than the periods around it.
//! - One that is still under the limit, or has crept over it, is in the newest periods. So only the older half counts.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{ClassLimit, Portion, Volume};
use floodwall_wire::alarm::{PERIOD_MS, PERIODS, Period, Periods, Profile, Sampled};
use itertools::Itertools;

use super::CollectorId;

/// A period is busier than others if it has this many times as much as their median,
const BUSIER: f32 = 1.5;
/// after so many standard deviations have been taken off.
const DEVIATIONS: f32 = 2.0;

/// By collector.
#[derive(Clone, Default)]
pub(super) struct Profiles(BTreeMap<CollectorId, Profile>);

/// One period's traffic at all collectors.
#[derive(Default)]
struct Whole {
    /// In amounts a second.
    portions: Vec<(CollectorId, Portion)>,
    samples: f32,
}

impl Whole {
    /// The part of it that chance does not explain.
    fn sure(&self) -> f32 {
        (1.0 - DEVIATIONS / self.samples.sqrt()).max(0.0)
    }

    fn amount(&self, unit: usize) -> f32 {
        self.portions.iter().map(|(_, it)| it.amounts[unit]).sum()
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
fn numbers(profile: &Profile, periods: Periods) -> impl Iterator<Item = i64> + use<> {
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
        self.0.insert(collector, profile);
    }

    /// The usual traffic among the specimens that `counts` picks, in amounts a second. `None` if no calm time is known.
    pub(super) fn usual(
        &self,
        limits: &[ClassLimit],
        counts: impl Fn(CollectorId, &Sampled) -> bool,
    ) -> Option<Vec<Portion>> {
        let (wholes, empty) = (self.wholes(counts), Whole::default());
        let whole = |number: &i64| wholes.get(number).unwrap_or(&empty);
        let is_over = |it: &Whole| it.sure() * load(it.portions.iter().map(|(_, it)| it), limits) >= 1.0;
        let over =
            BTreeSet::from_iter(wholes.iter().filter(|(_, it)| is_over(it)).map(|(number, _)| *number));
        // A collector that has lost its past has an older half of its own.
        let older_half = |profile: &Profile| {
            let mut calm = [profile.known & !profile.ruled, profile.known]
                .into_iter()
                .map(|periods| numbers(profile, periods).filter(|it| !over.contains(it)).collect_vec())
                .find(|calm| !calm.is_empty())?;
            calm.truncate(calm.len().div_ceil(2));
            Some(calm)
        };
        let halves = Vec::from_iter(self.0.iter().filter_map(|(id, it)| Some((*id, older_half(it)?))));
        let all = Vec::from_iter(halves.iter().flat_map(|(_, half)| half).copied().sorted_unstable().dedup());
        let median = |unit| {
            let amounts = all.iter().map(|it| whole(it).amount(unit)).sorted_by(f32::total_cmp);
            amounts.into_iter().nth(all.len().checked_sub(1)? / 2)
        };
        let medians = [median(0)?, median(1)?];
        let is_busier = |it: &Whole| (0..2).any(|unit| it.sure() * it.amount(unit) > BUSIER * medians[unit]);
        let busier = BTreeSet::from_iter(all.iter().filter(|it| is_busier(whole(it))));

        let mut usual = Vec::new();
        for (collector, mut half) in halves {
            half.retain(|it| !busier.contains(it));
            let own = half.iter().flat_map(|it| &whole(it).portions).filter(|(id, _)| *id == collector);
            usual.extend(own.map(|(_, it)| it.times((half.len() as f32).recip())));
        }
        Some(usual).filter(|it| load(it.iter(), limits) < 1.0)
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
