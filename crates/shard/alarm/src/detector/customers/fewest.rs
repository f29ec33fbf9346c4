//! Picks the fewest targets whose rules bring a customer's total under its limit.
//!
//! Each row offers one target, which is the narrowest that holds nearly all of its flood. The heaviest are taken until the rest
//! is under the limit, and those that have not risen come last. Any that can then be narrower without the need for another, is.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{ClassSet, Level, Limit, Plan, Row};
use ipnet::IpNet;
use itertools::Itertools;

use crate::SECOND;
use crate::detector::choice::Traffic;
use crate::detector::proof::seconds;
use crate::detector::series::{Amount, Share, Slice, units};

/// What is left is brought to this part of the limit, so that it is not at the limit by a rounding.
const AIM: f64 = 0.98;
/// A narrower target stands for a wider one if it has this part of the latter's flood.
const NEARLY_ALL: f64 = 0.75;
/// A target has risen if it has this many times its earlier rate.
const RISEN: f64 = 1.5;
/// That rate is taken over these slices before the flood, which may have begun a little sooner than it seems.
const BEFORE: Range<Slice> = -9 * SECOND / 4..-SECOND / 4;
/// With fewer samples than this, it is not known how a target's traffic is spread.
const ENOUGH_SAMPLES: f64 = 12.0;

/// One target's traffic in the flood's classes, as multiples of the limit.
#[derive(Clone, Copy, Default)]
struct Load {
    during: f64,
    before: f64,
    variance: f64,
}

impl Load {
    fn has_risen(self) -> bool {
        self.during > RISEN * self.before
    }

    fn samples(self) -> f64 {
        self.during * self.during / self.variance
    }
}

#[derive(Default)]
pub(super) struct Picks {
    pub(super) targets: Vec<IpNet>,
    /// More samples may well make them others.
    pub(super) is_in_doubt: bool,
}

/// The loads of the widest target that a rule may have in some part of a row, and of the narrower ones inside it.
#[derive(Default)]
struct Offer(BTreeMap<IpNet, Load>);

impl Offer {
    /// The busiest of the targets inside one, by a measure.
    fn busiest_in(&self, target: IpNet, by: impl Fn(Load) -> f64) -> Option<(IpNet, Load)> {
        let inside = self.0.range(target..).skip(1).take_while(|(it, _)| target.contains(*it));
        let inside = inside.map(|(it, load)| (*it, *load)).min_set_by_key(|(it, _)| it.prefix_len());
        let busiest = inside.into_iter().max_by(|one, other| by(one.1).total_cmp(&by(other.1)));
        busiest.filter(|(_, load)| load.samples() > 1.5)
    }

    fn narrowest_with_the_flood(&self, widest: IpNet) -> (IpNet, Load) {
        let whole = self.0[&widest];
        let flood = |load: Load| load.during - if whole.has_risen() { load.before } else { 0.0 };
        let narrower = |(target, _): &(IpNet, Load)| {
            self.busiest_in(*target, flood).filter(|(_, it)| flood(*it) >= NEARLY_ALL * flood(whole))
        };
        std::iter::successors(Some((widest, whole)), narrower).last().unwrap_or((widest, whole))
    }
}

/// Each share of some traffic that is evidence, with what it went to.
pub(super) fn parts<'a>(traffic: &Traffic<'a>) -> impl Iterator<Item = (IpNet, &'a Share)> {
    let recent = traffic.pieces.iter().map(|piece| (piece.host.into(), &piece.share));
    recent.chain(traffic.past.iter().copied()).filter(|(_, share)| !share.tag.is_doubted())
}

/// The targets around a prefix that a rule may have, the narrowest first.
fn targets_around(to: IpNet, row: &Row, plan: &Plan) -> impl Iterator<Item = IpNet> + Clone + use<> {
    let widest = if to.addr().is_ipv4() { plan.policy.widest_v4 } else { plan.policy.widest_v6 };
    let targets = Level::ALL.map(|level| row.target(level, to.addr())).into_iter().dedup();
    targets.filter(move |target| target.contains(&to) && target.prefix_len() >= widest)
}

/// The loads that look heaviest are in part the lucky ones, and rules on them would leave more than they seem to. So each is drawn
/// towards the mean, by the part of their spread that sampling explains.
fn discount_luck(loads: Vec<&mut Load>) {
    let mean = loads.iter().map(|it| it.during).sum::<f64>() / loads.len() as f64;
    let spread = loads.iter().map(|it| (it.during - mean).powi(2)).sum::<f64>();
    // A little is left, which keeps their order.
    let luck = (loads.iter().map(|it| it.variance).sum::<f64>() / spread).min(0.99);
    loads.into_iter().for_each(|it| it.during -= luck * (it.during - mean));
}

/// A rule is never taken back. So a second target is picked only if what is left is too much by so many `deviations`.
pub(super) fn pick(
    traffic: &Traffic<'_>,
    span: &Range<Slice>,
    classes: ClassSet,
    (limit, deviations): (Limit, f64),
    plan: &Plan,
) -> Picks {
    let all = parts(traffic).fold(Amount::default(), |sum, (_, share)| sum + share.within(span));
    // A total that is over in both units is picked for again.
    let unit = usize::from(all.0[1].sum / units(limit)[1] > all.0[0].sum / units(limit)[0]);
    let before = span.start + BEFORE.start..span.start + BEFORE.end;
    let [allowed, allowed_before] = [span, &before].map(|it| units(limit)[unit] * seconds(it.end - it.start));

    let mut offers = BTreeMap::<IpNet, Offer>::new();
    for (to, share) in parts(traffic).filter(|(_, share)| share.tag.needs().without(classes).is_empty()) {
        let Some(row) = plan.customers.row_around(to).filter(|_| share.last >= before.start) else {
            continue;
        };
        let (targets, during) = (targets_around(to, row, plan), share.within(span).0[unit]);
        let Some(Offer(loads)) = targets.clone().last().map(|it| offers.entry(it).or_default()) else {
            continue;
        };
        for target in targets {
            let load = loads.entry(target).or_default();
            load.during += during.sum / allowed;
            load.variance += during.squares / (allowed * allowed);
            load.before += share.within(&before).0[unit].sum / allowed_before;
        }
    }

    let mut each =
        Vec::from_iter(offers.iter().map(|(widest, it)| (it.narrowest_with_the_flood(*widest), it)));
    if deviations == 0.0 {
        discount_luck(each.iter_mut().map(|((_, load), _)| load).filter(|it| it.has_risen()).collect());
    }
    let ranked = each.into_iter().filter(|((_, load), _)| load.during > 0.0).sorted_by(
        |((_, one), _), ((_, other), _)| {
            other.has_risen().cmp(&one.has_risen()).then(other.during.total_cmp(&one.during))
        },
    );
    let (mut left, mut taken) = (all.0[unit].sum / allowed, Vec::new());
    let mut variance = all.0[unit].squares / (allowed * allowed);
    for ((target, load), offer) in ranked {
        if taken.is_empty() || left - deviations * variance.sqrt() > AIM {
            (left, variance) = (left - load.during, (variance - load.variance).max(0.0));
            taken.push((target, load, offer));
        }
    }
    let mut picks = Picks::default();
    for (mut target, mut load, offer) in taken.into_iter().sorted_by_key(|(it, ..)| it.prefix_len()) {
        while let Some((inner, its)) = offer.busiest_in(target, |it| it.during)
            && its.samples() >= ENOUGH_SAMPLES
            && left + load.during - its.during + 2.0 * load.variance.sqrt() <= AIM
        {
            (left, target, load) = (left + load.during - its.during, inner, its);
        }
        picks.is_in_doubt |= load.samples() < ENOUGH_SAMPLES;
        picks.targets.push(target);
    }
    picks
}
