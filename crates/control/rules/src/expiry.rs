//! Orders that run out while they are stopping a flood.
//!
//! Such a flood has had no need of matches of its own. So just before the order ends, the part of it that stops the flood
//! becomes the rule's automatic matches, and those end on quiet.

use std::cmp::Reverse;

use floodwall_model::{ClassSet, Crossing, Fingerprint, Matching, Mitigation, Selector, Time};
use itertools::Itertools;

use crate::policy::is_fresh;
use crate::verdict::obstacle;
use crate::{Command, Context, Decider, Measure, Rule};

/// A flood inherits from an order this long before that ends.
const AHEAD_MS: i64 = 1000;

impl Decider {
    pub(crate) fn inheritances(&self, context: Context<'_>) -> Option<Command> {
        let Context { ledger, plan, now, .. } = context;
        let by = now.plus_ms(AHEAD_MS);
        let each = ledger.expiring_by(by).unique_by(|rule| rule.target()).filter_map(|rule| {
            let (target, watch) = (rule.target(), self.watch_of(rule)?);
            if obstacle(plan, target).or(ledger.operators_obstacle(target, now)).is_some() {
                return None;
            }
            let proved = watch.last_crossing.as_ref().filter(|it| is_fresh(it.arrived_at, now)).map(heaviest);
            let dropped =
                watch.standing.dropped_flood.filter(|(epoch, _)| is_fresh(Time::start_of(*epoch), now));
            let mut matching = inherited(rule, proved.or(dropped.map(|(_, classes)| classes))?, by)?;
            matching
                .fingerprint
                .take_if(|_| plan.customers.row_around(target).is_some_and(|row| row.by_protocol));
            Some((target, rule.id().clone(), rule.version, matching))
        });
        Some(each.collect_vec()).filter(|list| !list.is_empty()).map(Command::Inherit)
    }
}

/// The fewest classes that leave a crossing's traffic under its limit.
fn heaviest(crossing: &Crossing) -> ClassSet {
    let (limit, mut classes) = (crossing.limit, ClassSet::NONE);
    let traffic = crossing.traffic.iter().filter(|(class, _)| limit.classes.contains(*class));
    let mut left = traffic.clone().map(|(_, volume)| *volume).sum();
    for (class, volume) in traffic.sorted_by_key(|(_, volume)| Reverse(limit.limit.load(*volume).to_bits())) {
        if limit.limit.load(left) >= 1.0 {
            (classes, left) = (classes | (*class).into(), left.less(*volume));
        }
    }
    classes
}

/// A rule's automatic matches with what its orders that end `by` some time stop of these classes, if that is more.
fn inherited(rule: &Rule, flooded: ClassSet, by: Time) -> Option<Matching> {
    let (own, action) = (rule.filter.matching(), rule.filter.action);
    let ending = rule.orders.iter().filter(|order| order.until.is_some_and(|until| until <= by));
    let stopped = ending.flat_map(|order| {
        Selector::for_classes(flooded.as_matched()).filter_map(move |flood| match order.measure {
            Measure::Match { selector, action: its } => {
                selector.and(flood).filter(|_| its.unwrap_or(action).allowed_bps() <= action.allowed_bps())
            }
            Measure::Step { step, .. } => (step == Mitigation::Blackhole).then_some(flood),
        })
    });
    let selectors = stopped.filter(|new| !own.selectors().any(|old| old.holds(*new))).unique().collect_vec();
    let classes = selectors.iter().map(|it| it.classes()).reduce(|all, more| all | more)?;
    let generation = own.fingerprint.as_ref().map_or(0, |it| it.generation.saturating_add(1));
    let more = Fingerprint {
        generation,
        selectors,
        collateral: None,
        is_separable: true,
        only_adds: !own.is_empty(),
    };
    Some(own.join(&Matching::new(classes, Some(more.into())))).filter(|both| *both != own)
}
