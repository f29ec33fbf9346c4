//! Holds a rule whose flood has sagged under its target's limits, if the customer's total cannot do without it.
//!
//! The total would otherwise have to prove that flood again, while it passed. One second over the total may be chance, so only
//! the mean of many counts. `journal/bugs/rule-ends-while-its-total-is-flooded.md` has the forms that failed.

use std::collections::BTreeMap;

use floodwall_account::{Account, DUE_SECONDS};
use floodwall_model::{ClassSet, Epoch, Limit, Volume};
use ipnet::IpNet;
use itertools::Itertools;

use super::count::Count;
use super::totals::row_with_total;
use crate::Context;

/// The mean is of so many seconds.
const SECONDS: Epoch = 20;
/// A rule that hits less than this part of a total never waits for it. The total's own rules leave about that much by chance.
const LEAST_PART: f64 = 0.05;

/// The rules that are quiet by their own limits, and still hit a part of their customers' totals.
#[derive(Default)]
pub(super) struct Sagged {
    pub(super) all: Vec<IpNet>,
    /// Those that their totals need, each with a second that is therefore not quiet.
    pub(super) needed: Vec<(IpNet, Epoch)>,
}

impl Sagged {
    pub(super) fn find(counts: &BTreeMap<IpNet, Count>, account: &Account, context: Context<'_>) -> Self {
        let newest = |target| context.now.epoch() - DUE_SECONDS.max(account.export_lag(target));
        let quiet = counts.iter().filter_map(|(target, count)| {
            let row = row_with_total(*target, context.plan)?;
            let (rule, limit, epoch) = (context.ledger.rule(*target)?, row.limits.total()?, newest(*target));
            let is_own = rule.hold_seconds.is_some() && !rule.is_for_total();
            (is_own && count.quiet.contains(&epoch) && limit.load(hit(account, *target, epoch)) >= LEAST_PART)
                .then_some((&*row.customer, (*target, limit)))
        });
        let mut sagged = Self::default();
        for (customer, rules) in quiet.into_group_map().into_iter().sorted_unstable_by_key(|(name, _)| *name)
        {
            let (limit, targets) = (rules[0].1, rules.into_iter().map(|(target, _)| target).collect_vec());
            let epoch = targets.iter().map(|it| newest(*it)).min().unwrap_or_default();
            let needed = needed(account, (customer, limit), &targets, epoch).unwrap_or_default();
            sagged.needed.extend(needed.into_iter().map(|target| (target, epoch)));
            sagged.all.extend(targets);
        }
        sagged
    }
}

fn hit(account: &Account, target: IpNet, epoch: Epoch) -> Volume {
    account.second(target, epoch).hit_parts(ClassSet::ALL).into_iter().map(|(_, part)| part).sum()
}

/// The heaviest of some rules, without which a total would be over its limit both in a second and on the mean up to it.
fn needed(
    account: &Account,
    (customer, limit): (&str, Limit),
    targets: &[IpNet],
    last: Epoch,
) -> Option<Vec<IpNet>> {
    let with_all =
        account.left_of_total(customer, last)? + targets.iter().map(|it| hit(account, *it, last)).sum();
    let (seconds, load) = (last + 1 - SECONDS..=last, |sum| limit.load(sum) / SECONDS as f64);
    let mut left = seconds.clone().map(|it| account.left_of_total(customer, it)).sum::<Option<Volume>>()?;
    // A total that is over anyway picks its own targets.
    if limit.load(with_all) < 1.0 || load(left) >= 1.0 {
        return None;
    }
    let hits =
        targets.iter().map(|target| (*target, seconds.clone().map(|it| hit(account, *target, it)).sum()));
    let needed = hits.sorted_by(|one, other| load(one.1).total_cmp(&load(other.1))).filter(|(_, hit)| {
        left += *hit;
        load(left) >= 1.0
    });
    Some(needed.map(|(target, _)| target).collect())
}
