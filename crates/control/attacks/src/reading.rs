//! What the account's seconds say of one attack. Nothing is added up here.

use floodwall_account::{Account, Load, Second};
use floodwall_model::{
    Bounds, Class, ClassLimit, ClassSet, Crossing, Epoch, Level, Limit, Plan, Time, Volume,
};
use floodwall_rules::Rule;

use crate::curve::CurveSecond;

/// The limits on an attack's target under one plan. A second that is over any of them is part of the flood.
#[derive(Debug)]
pub(crate) struct TargetLimits {
    /// The one whose crossing began the attack comes first, unless the attack is a cover's.
    all: Vec<ClassLimit>,
    /// Those on each host or subnet inside the target, with how many of these it has.
    each: Vec<(Level, ClassLimit, f64)>,
    /// A flood on one of them is this attack. Otherwise it gets a record of its own, unless this one's filter hides it.
    is_cover: bool,
    /// The limit on all classes together. While the target is under that, the classes that are neither stopped nor over a
    /// limit are the customer's own. With `None`, all traffic counts as the flood's.
    overall: Option<Limit>,
    /// Its customer's total, if its rule is for that.
    total: Option<Limit>,
}

impl TargetLimits {
    pub(crate) fn of(rule: &Rule, plan: &Plan) -> Self {
        let target = rule.target();
        let Some(row) = plan.customers.row_around(target) else {
            return Self {
                all: rule.evidence.iter().map(|crossing| crossing.limit).collect(),
                each: Vec::new(),
                is_cover: false,
                overall: None,
                total: None,
            };
        };
        let on_all = |limit| ClassLimit { classes: ClassSet::ALL, limit };
        let is_own = |level| Level::ALL.contains(&level) && row.target(level, target.addr()) == target;
        let crossed =
            rule.evidence.as_ref().and_then(|Crossing { limit, level, built_in, .. }| match limit.classes {
                // A narrow row is its own subnet, and the proof names only the narrowest level that it is.
                ClassSet::ALL if *built_in && is_own(*level) => Some(on_all(row.limit(target))),
                ClassSet::ALL if *built_in => Some(on_all(row.limits.at(*level))),
                ClassSet::ALL => Some(on_all(row.limits.chosen(*level))),
                classes => row.limits.by_class.iter().copied().find(|limit| limit.classes == classes),
            });
        let inner = [Level::Host, Level::Subnet].into_iter().filter_map(|level| {
            let bits = row.target(level, target.addr()).prefix_len().saturating_sub(target.prefix_len());
            (bits > 0 && crossed.is_some()).then(|| (level, f64::from(bits).exp2()))
        });
        let (mut each, mut is_cover) = (Vec::new(), false);
        for (level, count) in inner {
            let first = crossed.filter(|_| rule.evidence.as_ref().is_some_and(|it| it.level == level));
            let by_class = row.limits.by_class.iter().copied().filter(|_| level == Level::Host);
            let limits = first.into_iter().chain([on_all(row.limits.chosen(level))]).chain(by_class);
            each.extend(limits.map(|limit| (level, limit, count)));
            is_cover |= first.is_some();
        }
        let first = crossed.filter(|_| !is_cover).unwrap_or(on_all(row.limit(target)));
        let mut all = vec![first, on_all(row.chosen_limit(target))];
        if target.prefix_len() == target.max_prefix_len() {
            all.extend(&row.limits.by_class);
        }
        Self {
            all,
            each,
            is_cover,
            overall: crossed.map(|_| row.limit(target)),
            total: row.limits.total().filter(|_| rule.is_for_total()),
        }
    }

    /// The load that the `own` classes of a second put on each limit.
    fn loads(&self, second: &Second, own: ClassSet) -> impl Iterator<Item = Load> {
        let on_own = self.all.iter().map(move |it| ClassLimit { classes: it.classes & own, ..*it });
        let loads = on_own.filter_map(|limit| second.load(&[limit]));
        loads.chain(self.loads_on_each(second, own)).chain(self.load_on_total(second, own))
    }

    fn loads_on_each(&self, second: &Second, own: ClassSet) -> impl Iterator<Item = Load> {
        let counts = self.is_cover || second.hidden(own) != Some(Volume::ZERO);
        self.each.iter().filter(move |_| counts).map(move |&(level, limit, count)| {
            let load =
                second.load_on_each(level, ClassLimit { classes: limit.classes & own, ..limit }, count);
            Load { least: if self.is_cover { load.least } else { 0.0 }, ..load }
        })
    }

    /// The customer's load, while the target has a part in it.
    fn load_on_total(&self, second: &Second, own: ClassSet) -> Option<Load> {
        let limit = self.total.filter(|_| second.offered(own).least != Volume::ZERO)?;
        let least = limit.load(second.customer_total());
        Some(Load { least, most: None, limit: ClassLimit { classes: own, limit } }).filter(|_| least >= 1.0)
    }

    /// The load on the limit that a second is surely furthest over, or else may be over, or else is nearest to.
    fn worst(&self, second: &Second) -> Option<Load> {
        let doubted = self.loads(second, ClassSet::ALL).filter(|load| load.most >= Some(1.0));
        let doubted = doubted.reduce(|worst, next| if next.most > worst.most { next } else { worst });
        let sure = second.load(&self.all).into_iter().chain(self.loads_on_each(second, ClassSet::ALL));
        let sure = sure.reduce(|worst, next| if next.least > worst.least { next } else { worst });
        sure.map(|sure| doubted.filter(|_| sure.least < 1.0).unwrap_or(sure))
    }

    /// Those of the `own` classes that cannot be told to be the customer's ordinary traffic.
    fn flood_classes(&self, second: &Second, own: ClassSet, stopped: ClassSet) -> ClassSet {
        if self.overall.is_none_or(|overall| overall.load(second.offered(own).least) >= 1.0) {
            return own;
        }
        if self.is_cover {
            return own & stopped;
        }
        let crossed = self.loads(second, own).filter(|load| load.least >= 1.0).map(|load| load.limit);
        own & crossed.chain(self.all.first().copied()).fold(stopped, |all, limit| all | limit.classes)
    }

    /// The `own` classes of a second as the record keeps them, and their vectors if they are a flood.
    pub(crate) fn read(
        &self,
        second: &Second,
        own: ClassSet,
        stopped: ClassSet,
    ) -> (CurveSecond, Vec<(Class, Volume)>) {
        let classes = self.flood_classes(second, own, stopped);
        let is_over = |second: &Second| self.loads(second, own).any(|load| load.least >= 1.0);
        let is_flood = is_over(second);
        let read = CurveSecond {
            seen: second.seen(classes),
            dropping: second.dropping(),
            offered: second.offered(classes),
            dropped: second.dropped().least,
            early: second.dropped_early(),
            hidden: second.by_amounts().hidden(classes),
            is_flood,
            is_reached: is_flood && is_over(&second.surely_within()),
            is_before_flood: false,
            is_after_flood: false,
            may_be_flood: self.loads(second, own).any(|load| load.most >= Some(1.0))
                || second.is_total_doubted() && second.offered(own & stopped).least != Volume::ZERO,
        };
        let mut vectors = if read.is_flood { second.vectors() } else { Vec::new() };
        vectors.retain(|(class, _)| classes.contains(*class));
        (read, vectors)
    }
}

/// The traffic that crossed a limit in the span that proved a rule's flood.
pub(crate) fn proof(rule: &Rule) -> impl Iterator<Item = (Class, Volume)> + Clone {
    let crossings = rule.evidence.iter();
    crossings.flat_map(|it| it.traffic.iter().copied().filter(|(class, _)| it.limit.classes.contains(*class)))
}

/// The load on the total that a rule is for. A second's total may be judged a little after the rule's own traffic.
fn load_of_total(limit: Limit, rule: &Rule, account: &Account, latest: Epoch) -> Load {
    let second = |epoch| account.second(rule.target(), epoch);
    let mut totals = (latest - 2..=latest).rev().map(|epoch| second(epoch).customer_total());
    let total = totals.find(|it| *it != Volume::ZERO).unwrap_or_default();
    let least = limit.load(total.larger(second(latest).offered(ClassSet::ALL).least));
    Load { least, most: None, limit: ClassLimit { classes: ClassSet::ALL, limit } }
}

/// How an attack fares now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Present {
    /// `None` if no replica has read a recent second.
    pub seen: Option<Bounds>,
    pub dropping: Bounds,
    /// What is sent at the target, whether it is seen, dropped or both.
    pub offered: Bounds,
    /// That as a multiple of the limit which it is furthest over. `None` if nothing is known.
    pub load: Option<Load>,
}

impl Present {
    pub(crate) fn of(rule: &Rule, plan: &Plan, account: &Account, now: Epoch) -> Self {
        if let Some(sighting) = &rule.sighting {
            let (seen, limit) =
                (sighting.present(Time::start_of(now)).map(Bounds::at_least), sighting.proof.limit);
            let load = seen.map(|seen| Load { least: limit.limit.load(seen.least), most: None, limit });
            return Self {
                seen,
                dropping: Bounds::exactly(Volume::ZERO),
                offered: seen.unwrap_or(Bounds::UNKNOWN),
                load,
            };
        }
        let (limits, latest) = (TargetLimits::of(rule, plan), account.latest(rule.target(), now));
        let second = latest.as_ref().map(|(_, second)| second.clone()).unwrap_or_default();
        let classes = limits.flood_classes(&second, ClassSet::ALL, rule.filter.stopped());
        let mut present = Self {
            seen: second.is_read().then(|| second.seen(classes)),
            dropping: match second.dropping() {
                _ if rule.is_alert() => Bounds::exactly(Volume::ZERO),
                counted if second.may_lack_drops() => Bounds::at_least(counted.least),
                counted => counted,
            },
            offered: second.offered(classes),
            load: latest.as_ref().and_then(|(epoch, _)| match limits.total {
                Some(limit) => Some(load_of_total(limit, rule, account, *epoch)),
                None => limits.worst(&second),
            }),
        };
        // Until the account has a later second, the proof is the newest word on the flood.
        let read_in = latest.map_or(now - floodwall_account::DUE_SECONDS, |(epoch, _)| epoch);
        if let Some(&Crossing { limit, .. }) =
            rule.evidence.as_ref().filter(|it| read_in <= it.detected_at.epoch())
        {
            let proved = Bounds::at_least(proof(rule).map(|(_, volume)| volume).sum());
            // A total's proof holds only this target's part.
            let least = limit.limit.load(proved.least).max(if rule.is_for_total() { 1.0 } else { 0.0 });
            if present.load.is_none_or(|load| load.least < least) {
                (present.seen, present.offered) = (Some(proved), proved);
                present.load = Some(Load { least, most: None, limit });
            }
        }
        present
    }
}
