//! What a new plan makes of the rules in force.
//!
//! A rule follows a plan at its commit, unless a change of rows takes addresses out of a flood's filter. Those have their new
//! limits only from the plan's second, so the rule keeps them until then. It waits among the ledger's expiries.

use floodwall_model::{Matching, Plan, Plans, Role, Time};
use ipnet::IpNet;

use super::Ledger;
use crate::verdict::alert_only;
use crate::{Change, EndedBy, Origin, Rule, Unblocked, policy};

/// Nothing but the rows in `changed` differs, if that is given.
pub(super) fn apply(ledger: &mut Ledger, plan: &Plan, changed: Option<&[IpNet]>, at: Time) {
    ledger.attacks.hand_over(at);
    ledger.review_sightings(plan, at);
    ledger.reassign_alerts(plan, at);
    let enforcers = || plan.with_role(Role::Enforcer).map(|member| &member.name);
    if enforcers().ne(&ledger.enforcers) {
        (ledger.enforcers, ledger.installed_version) = (enforcers().cloned().collect(), 0);
    }
    let due = policy::lets_go_at(plan, at).filter(|_| changed.is_some());
    let is_touched = |target: &IpNet| changed.is_none_or(|all| !policy::touching(all, *target).is_empty());
    for rule in Vec::from_iter(ledger.rules().filter(|it| is_touched(&it.target())).cloned()) {
        let target = rule.target();
        match due.filter(|due| {
            may_wait(ledger, &rule) && (is_waiting(ledger, target, *due) || lets_go(&rule, plan))
        }) {
            Some(due) => _ = ledger.tail.expiries.insert((due, target)),
            None => review(ledger, target, plan, at),
        }
    }
}

pub(super) fn follow_due(ledger: &mut Ledger, plans: &Plans, at: Time) {
    let due = ledger.tail.expiries.iter().take_while(|(until, _)| *until <= at).copied();
    let due =
        Vec::from_iter(due.filter(|(_, it)| ledger.rule(*it).is_some_and(|rule| rule.orders.is_empty())));
    for (until, target) in due {
        let coming = || plans.iter().rev().map_while(|plan| Some((plan, policy::lets_go_at(plan, at)?)));
        let in_force =
            plans.iter().nth_back(coming().count()).filter(|it| it.policy == plans.newest().policy);
        ledger.tail.expiries.remove(&(until, target));
        review(ledger, target, in_force.unwrap_or(plans.newest()), at);
        let bears = |plan: &Plan, now: &Plan| !policy::touching(&plan.differs_in(now), target).is_empty();
        let later = coming().filter(|(plan, _)| in_force.is_some_and(|now| bears(plan, now)));
        ledger.tail.expiries.extend(later.last().map(|(_, due)| (due, target)));
    }
}

/// A cover's floods get their own rules as soon as it lets go of them, and an operator's orders are for no flood.
fn may_wait(ledger: &Ledger, rule: &Rule) -> bool {
    rule.orders.is_empty() && !ledger.is_cover(rule)
}

fn is_waiting(ledger: &Ledger, target: IpNet, due: Time) -> bool {
    ledger.tail.expiries.iter().take_while(|(until, _)| *until <= due).any(|(_, it)| *it == target)
}

/// Whether a plan takes some addresses out of a rule's filter.
fn lets_go(rule: &Rule, plan: &Plan) -> bool {
    match policy::permit(plan, rule.target()) {
        Ok(permit) => permit.except.iter().any(|range| !policy::is_spared(&rule.filter.except, *range)),
        Err(_) => true,
    }
}

fn review(ledger: &mut Ledger, target: IpNet, plan: &Plan, at: Time) {
    ledger.drop_spent_orders(target, at, plan);
    let Some(rule) = ledger.rule(target).cloned() else { return };
    let is_operators = matches!(rule.origin, Origin::Operator { .. });
    let permit = policy::permit(plan, target)
        .map_err(Unblocked::Forbidden)
        .and_then(|permit| alert_only(plan, &permit).filter(|_| !is_operators).map_or(Ok(permit), Err));
    let permit = match permit {
        Ok(permit) => permit,
        Err(why) => return drop(ledger.end(target, at, EndedBy::Plan(why))),
    };
    ledger.review_hold(&rule, permit.row, plan);
    let mut kept = rule.filter.clone();
    if alert_only(plan, &permit).is_some() {
        kept.set_matching(Matching::NONE);
    }
    let filter = ledger.filter_at(rule.filter.step(), &permit, &kept, &rule.origin, &rule.orders);
    let is_kept = permit.row.customer == rule.customer;
    if filter != rule.filter || !is_kept {
        ledger.change(target, at, if is_kept { Change::Replanned } else { Change::Reassigned }, |rule| {
            rule.filter = filter;
            rule.customer.clone_from(&permit.row.customer);
        });
    }
}
