//! Compares what has begun to pass a rule with what that rule drops.
//!
//! Traffic is sorted into *kinds*, in which each field either has one common value or is spread over many. A kind that passes is
//! *kin* to one that is dropped, and so a part of the same vector, in two cases:
//!
//! - The dropped kind is new, the two began together, and they differ in one field at most.
//! - They are alike but for ranges, and together they are spread evenly across those. The end of a match then runs through them.
//!
//! A flood that only grows, halves or pulses has no new kind, and a service does not go on evenly from where a flood's range ends.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Portion, Protocol};
use itertools::Itertools;

use super::step::Step;
use crate::measure::{Load, Measure};
use crate::{HIT_ONE_IN, SUPPORT, Timed};

/// A value is common if one sample in so many has it.
const COMMON_ONE_IN: usize = 10;
/// Kinds are compared from so many samples on, and a kind counts from this load.
const FEWEST: (usize, f32) = (12, 0.15);
/// Two spreads are alike if their distributions are never further apart than this,
const ALIKE: f32 = 0.3;
/// and one is even if it is this near to an even one, with so many samples.
const EVEN: (f32, usize) = (0.15, 30);
/// Two kinds began together if their steps are so many seconds apart at most.
const TOGETHER: f32 = 0.5;
/// A kind may seem to begin later by the time that so many of its specimens take.
const UNSEEN: f32 = 3.0;
/// A kind is new if it had under this part of its load in so many seconds before.
const NEW: (f32, f32) = (0.15, 6.0);

const FIELDS: usize = 4;
const UNKNOWN: u32 = u32::MAX;

/// A field that is spread has no value.
type Kind = (Protocol, [Option<u32>; FIELDS]);

fn values(portion: &Portion) -> [u32; FIELDS] {
    let it = portion.shape.headers();
    [it.src_port, it.dst_port, it.length, it.tcp_flags.map(u16::from)].map(|it| it.map_or(UNKNOWN, u32::from))
}

/// The values of each field that are common in any of some sets.
struct Common([BTreeSet<u32>; FIELDS]);

impl Common {
    fn of(sets: [&[Portion]; 3]) -> Self {
        Self(std::array::from_fn(|field| {
            let each = sets.iter().flat_map(|set| {
                let counts = set.iter().map(|it| values(it)[field]).sorted_unstable().dedup_with_count();
                counts.filter(|(count, _)| *count >= SUPPORT as usize && count * COMMON_ONE_IN >= set.len())
            });
            each.map(|(_, value)| value).chain([UNKNOWN]).collect()
        }))
    }

    fn kind(&self, portion: &Portion) -> Kind {
        let values = values(portion);
        let common = |field: usize| Some(values[field]).filter(|it| self.0[field].contains(it));
        (portion.class.protocol(), std::array::from_fn(common))
    }

    fn sort(&self, traffic: &[Timed]) -> BTreeMap<Kind, Vec<Timed>> {
        traffic.iter().map(|it| (self.kind(&it.portion), *it)).into_group_map().into_iter().collect()
    }
}

fn rates(traffic: &[Timed], ago: [f32; 2]) -> Vec<Portion> {
    traffic.iter().filter_map(|it| it.rate_in(ago)).collect()
}

/// One field's values in order, each with its packets.
fn spread<'a>(traffic: impl IntoIterator<Item = &'a Portion>, field: usize) -> Vec<(u32, f32)> {
    traffic.into_iter().map(|it| (values(it)[field], it.amounts[0])).sorted_by_key(|it| it.0).collect()
}

fn are_alike(one: &[Portion], other: &[Portion], field: usize) -> bool {
    let [one, other] = [one, other].map(|it| spread(it, field));
    let under = |all: &[(u32, f32)], value| all.partition_point(|it| it.0 <= value) as f32 / all.len() as f32;
    one.iter().chain(&other).all(|(value, _)| (under(&one, *value) - under(&other, *value)).abs() <= ALIKE)
}

/// Whether a spread is even from its first value to its last, with no gap that chance would seldom leave.
fn is_even(spread: &[(u32, f32)]) -> bool {
    let (Some((first, _)), Some((last, _))) = (spread.first(), spread.last()) else { return false };
    let (width, all, count) =
        ((last - first) as f32, spread.iter().map(|it| it.1).sum::<f32>(), spread.len() as f32);
    let mut under = 0.0;
    spread.len() >= EVEN.1
        && spread.iter().tuple_windows().all(|((value, packets), (next, _))| {
            under += packets / all;
            (under - (value - first) as f32 / width).abs() <= EVEN.0
                && (next - value) as f32 <= width * (count.ln() + 3.0) / count
        })
}

/// What the dropped traffic says of a rise in what passes.
#[derive(Default)]
pub(super) struct Kinship {
    /// The flood took a new vector just then.
    pub(super) has_changed: bool,
    /// The part of the rise that is kin to dropped traffic, and the load of that traffic.
    pub(super) rest: f32,
    pub(super) dropped: Load,
}

impl Kinship {
    /// Compares the two in a span since the rise, which came `risen` seconds ago.
    pub(super) fn of(
        [passing, dropped]: [&[Timed]; 2],
        measure: Measure,
        risen: f32,
        span: [f32; 2],
    ) -> Self {
        let before = [risen + TOGETHER + NEW.1, risen + TOGETHER];
        let common = Common::of([&rates(passing, span), &rates(dropped, span), &rates(dropped, before)]);
        let all = measure.total(rates(passing, span));
        let sample = all.mean / all.samples() * (span[0] - span[1]);
        // Each kind's traffic in the span, its load before, and whether it rose with the rest.
        let [passing, dropped] = [(passing, 1.0), (dropped, HIT_ONE_IN)].map(|(traffic, one_in)| {
            let each = common.sort(traffic).into_iter().filter_map(|(kind, own)| {
                let now = rates(&own, span);
                (now.len() >= FEWEST.0 && measure.sum(&now) >= FEWEST.1).then(|| {
                    let step = Step::find(&own, measure, span[1]);
                    let unseen = UNSEEN * one_in * sample / measure.sum(&now);
                    let has_risen =
                        step.is_some_and(|it| (-TOGETHER..=TOGETHER + unseen).contains(&(risen - it.ago)));
                    (kind, now, measure.sum(&rates(&own, before)), has_risen)
                })
            });
            each.collect_vec()
        });
        let (mut kinship, mut are_kin) = (Self::default(), vec![false; passing.len()]);
        for (kind, now, before, has_risen) in &dropped {
            let is_new = *has_risen && *before < NEW.0 * measure.sum(now);
            let mut has_kin = false;
            for ((other, rest, _, has_risen), is_kin) in passing.iter().zip(&mut are_kin) {
                let differs = |field: &usize| {
                    kind.1[*field] != other.1[*field]
                        || (kind.1[*field].is_none() && !are_alike(now, rest, *field))
                };
                let unlike = (0..FIELDS).filter(differs).collect_vec();
                let is_cut = || {
                    let is_even = |field: &usize| is_even(&spread(now.iter().chain(rest), *field));
                    kind == other && !unlike.is_empty() && unlike.iter().all(is_even)
                };
                if *has_risen && kind.0 == other.0 && ((is_new && unlike.len() <= 1) || is_cut()) {
                    (has_kin, *is_kin) = (true, true);
                }
            }
            kinship.has_changed |= is_new;
            kinship.dropped = kinship.dropped + measure.total(now.iter().copied().filter(|_| has_kin));
        }
        let kin = passing.iter().zip(are_kin).filter(|(_, is_kin)| *is_kin);
        kinship.rest = kin.map(|((_, now, before, _), _)| measure.sum(now) - before).sum();
        kinship
    }
}
