//! Picks the fewest targets whose rules bring a customer's total under its limit.
//!
//! Each row offers one target, which is the narrowest that holds nearly all of its flood. The heaviest are taken until the rest
//! is under the limit, and those that have less plainly risen come later. Any that can then be narrower without the need for another, is,
//! and so is any that can do with fewer kinds of traffic.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{ClassSet, Level, Limit, Plan, Row};
use ipnet::IpNet;
use itertools::Itertools;

use crate::SECOND;
use crate::detector::choice::{History, Traffic};
use crate::detector::proof::seconds;
use crate::detector::series::{Amount, Piece, Share, Slice, second_of, slices_of, units};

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
    /// In the first seconds that are known, which show a rise that was slow or is old.
    at_first: f64,
    /// What has come through collectors that were away before the flood.
    without_past: f64,
    variance: f64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rise {
    None,
    Earlier,
    /// It may be chance, or a collector's return.
    InDoubt,
    Plain,
}

impl Load {
    fn add(&mut self, other: Self) {
        self.during += other.during;
        self.before += other.before;
        self.at_first += other.at_first;
        self.without_past += other.without_past;
        self.variance += other.variance;
    }

    fn has_risen(self) -> bool {
        self.during > RISEN * self.before
    }

    fn rise(self) -> Rise {
        let at_least = |deviations: f64| self.during - deviations * self.variance.sqrt();
        match self.has_risen() {
            true if at_least(3.0) > RISEN * (self.before + self.without_past) => Rise::Plain,
            true => Rise::InDoubt,
            false if at_least(2.0) > RISEN * self.at_first => Rise::Earlier,
            false => Rise::None,
        }
    }

    fn samples(self) -> f64 {
        self.during * self.during / self.variance
    }
}

#[derive(Default)]
pub(super) struct Picks {
    pub(super) targets: Vec<(IpNet, ClassSet)>,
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

/// A target's loads, by what a rule must match to stop each.
type Kinds = BTreeMap<ClassSet, Load>;

/// The kinds that have risen at a picked target, and any other without which what is `left` would need more picks. `None` if
/// too little has risen to tell.
fn needed(kinds: &Kinds, left: &mut f64) -> Option<ClassSet> {
    let (mut classes, mut flood) = (ClassSet::NONE, Load::default());
    for (kind, load) in kinds.iter().filter(|(_, load)| load.rise() > Rise::None) {
        classes = (classes | *kind).as_matched();
        flood.add(*load);
    }
    (flood.samples() >= ENOUGH_SAMPLES).then(|| {
        for (kind, load) in kinds {
            if load.during > 0.0 && !kind.without(classes).is_empty() {
                match *left <= AIM && *left + load.during > AIM {
                    true => classes = (classes | *kind).as_matched(),
                    false => *left += load.during,
                }
            }
        }
        classes
    })
}

/// A rule is never taken back. So a second target is picked only if what is left is too much by so many `deviations`.
pub(super) fn pick(
    (traffic, history): (&Traffic<'_>, &History),
    span: &Range<Slice>,
    classes: ClassSet,
    (limit, deviations): (Limit, f64),
    plan: &Plan,
) -> Picks {
    let all = parts(traffic).fold(Amount::default(), |sum, (_, share)| sum + share.within(span));
    // A total that is over in both units is picked for again.
    let unit = usize::from(all.0[1].sum / units(limit)[1] > all.0[0].sum / units(limit)[0]);
    let before = span.start + BEFORE.start..span.start + BEFORE.end;
    let first = slices_of(second_of(history.arrived_from.max(history.floor)) + 1).start;
    let first = first..first + before.len() as Slice;
    let [allowed, allowed_before] = [span, &before].map(|it| units(limit)[unit] * seconds(it.end - it.start));
    let has_no_past = |it: &Piece| history.resumed[usize::from(it.collector)] > before.start;
    let recent = traffic.pieces.iter().map(|it| (it.host.into(), &it.share, has_no_past(it)));
    let shares = recent.chain(traffic.past.iter().map(|(to, share)| (*to, *share, false)));
    let counts = |share: &Share| {
        !share.tag.is_doubted()
            && share.tag.needs().without(classes).is_empty()
            && (share.last >= before.start || share.first() < first.end)
    };

    let loads = shares.filter(|(_, share, _)| counts(share)).filter_map(|(to, share, has_no_past)| {
        let during = share.within(span).0[unit];
        let load = Load {
            during: during.sum / allowed,
            before: share.within(&before).0[unit].sum / allowed_before,
            at_first: share.within(&first).0[unit].sum / allowed_before,
            without_past: if has_no_past { during.sum / allowed } else { 0.0 },
            variance: during.squares / (allowed * allowed),
        };
        Some((targets_around(to, plan.customers.row_around(to)?, plan), share.tag.needs(), load))
    });

    let mut offers = BTreeMap::<IpNet, Offer>::new();
    for (targets, _, load) in loads.clone() {
        if let Some(Offer(own)) = targets.clone().last().map(|it| offers.entry(it).or_default()) {
            targets.for_each(|target| own.entry(target).or_default().add(load));
        }
    }

    let mut each =
        Vec::from_iter(offers.iter().map(|(widest, it)| (it.narrowest_with_the_flood(*widest), it)));
    if deviations == 0.0 {
        discount_luck(each.iter_mut().map(|((_, load), _)| load).filter(|it| it.has_risen()).collect());
    }
    // Chance alone is no reason to pass over a heavy rise for lighter ones.
    let has_returned = each.iter().any(|((_, load), _)| load.without_past > 0.0);
    let rank = |load: &Load| load.rise().min(if has_returned { Rise::Plain } else { Rise::InDoubt });
    let ranked = each.into_iter().filter(|((_, load), _)| load.during > 0.0).sorted_by(
        |((_, one), _), ((_, other), _)| {
            rank(other).cmp(&rank(one)).then(other.during.total_cmp(&one.during))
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
    // A heavy target that ranks late can make lighter ones needless. But a plain flood is not let go for one that has not risen.
    let is_last_steady = taken.last().is_some_and(|(_, load, _)| load.rise() == Rise::None);
    taken.sort_by(|one, other| one.1.during.total_cmp(&other.1.during));
    let heaviest = taken.pop();
    taken.retain(|(_, load, _)| {
        let is_needed = left + load.during > AIM || (is_last_steady && load.rise() == Rise::Plain);
        left += if is_needed { 0.0 } else { load.during };
        is_needed
    });
    let taken = heaviest.into_iter().chain(taken.into_iter().rev());
    let (mut picks, mut picked) = (Picks::default(), BTreeMap::<IpNet, Kinds>::new());
    for (mut target, mut load, offer) in taken.sorted_by_key(|(it, ..)| it.prefix_len()) {
        while let Some((inner, its)) = offer.busiest_in(target, |it| it.during)
            && its.samples() >= ENOUGH_SAMPLES
            && left + load.during - its.during + 2.0 * load.variance.sqrt() <= AIM
        {
            (left, target, load) = (left + load.during - its.during, inner, its);
        }
        picks.is_in_doubt |= load.samples() < ENOUGH_SAMPLES;
        picked.insert(target, Kinds::new());
    }
    for (targets, kind, load) in loads {
        targets.for_each(|it| _ = picked.entry(it).and_modify(|own| own.entry(kind).or_default().add(load)));
    }
    picks.targets.extend(picked.iter().map(|(it, kinds)| (*it, needed(kinds, &mut left).unwrap_or(classes))));
    picks
}
