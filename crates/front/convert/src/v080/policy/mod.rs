mod grounds;
pub(crate) mod seniority;
mod terms;

use std::sync::Arc;

use floodwall_model::{
    Abilities, Action, Escalation, Filter, Interior, Match, Matching, Plan, Policy, Reach, Row, RuleId,
    Volume,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use thiserror::Error;

pub(crate) use floodwall_model::{outermost, touching};
pub(crate) use terms::{less, matches_at, untouched};
pub(crate) const FRESH_MS: i64 = 10_000;
#[derive(Clone, Copy, Debug, Error, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Forbidden {
    #[error("it is not inside one row of the customer file")]
    OutsideCustomers,
    #[error("it is wider than the widest rule allowed")]
    TooWide,
    #[error(
        "all of it is on the never-block list, belongs to other customers or is in rows that accept less"
    )]
    Spared,
}

#[derive(Debug)]
pub(crate) struct Permit<'a> {
    pub(crate) target: IpNet,
    pub(crate) row: &'a Row,
    pub(crate) except: Arc<[IpNet]>,
    plan: &'a Plan,
}

impl Permit<'_> {
    pub(crate) fn reach(&self, matches: Vec<Match>) -> Option<Reach> {
        if matches.is_empty() || self.except.is_empty() {
            return None;
        }
        let others = self.plan.customers.inside(self.target).filter(|it| it.customer != self.row.customer);
        let others = others.map(|it| it.prefix).filter(|prefix| *prefix != self.target);
        let prefixes = less(&self.except, &spared_ranges(&self.plan.policy, self.target, others)?);
        (!prefixes.is_empty()).then_some(Reach { prefixes, matches })
    }

    pub(crate) fn filter(&self, rule_id: RuleId, matching: Matching, abilities: Abilities) -> Filter {
        let Row { action, escalation, by_protocol, .. } = *self.row;
        let fingerprint = matching.fingerprint.filter(|_| !by_protocol);
        let steps = escalation.for_action(action).for_flood(fingerprint.as_deref()).within(abilities);
        Filter {
            classes: matching.classes.as_matched(),
            fingerprint,
            except: self.except.to_vec(),
            action,
            mitigation: steps.step_for(Volume::ZERO),
            ..Filter::dropping(rule_id, self.target)
        }
    }
}

pub(crate) fn permit(plan: &Plan, target: IpNet) -> Result<Permit<'_>, Forbidden> {
    let target = target.trunc();
    let row = plan.customers.row(plan.customers.covering(target).ok_or(Forbidden::OutsideCustomers)?);
    check_width(&plan.policy, target)?;
    Ok(Permit { target, row, except: interior(plan, row, target).spared.ok_or(Forbidden::Spared)?, plan })
}

pub(crate) fn interior(Plan { customers, policy, .. }: &Plan, row: &Row, target: IpNet) -> Interior {
    customers.interior(target, &policy.never_block, || {
        // No other row can lie inside a host, and the search for them is most of the cost of a permit.
        let is_host = target.prefix_len() == target.max_prefix_len();
        let inner = || {
            (!is_host)
                .then(|| customers.inside(target))
                .into_iter()
                .flatten()
                .filter(|it| it.prefix != target)
        };
        let others = inner()
            .filter(|inner| {
                inner.customer != row.customer || Terms::of(inner).accepts_less_than(Terms::of(row))
            })
            .map(|inner| inner.prefix);
        Interior {
            spared: spared_ranges(policy, target, others).map(Arc::from),
            rows: grounds::of_inner(inner().map(|row| row.prefix)),
        }
    })
}

fn check_width(policy: &Policy, target: IpNet) -> Result<(), Forbidden> {
    let widest = if target.addr().is_ipv4() { policy.widest_v4 } else { policy.widest_v6 };
    if target.prefix_len() < widest { Err(Forbidden::TooWide) } else { Ok(()) }
}

fn spared_ranges(policy: &Policy, target: IpNet, others: impl Iterator<Item = IpNet>) -> Option<Vec<IpNet>> {
    let except = outermost(others.chain(policy.never_block.touching(target).iter().copied()));
    let is_any_left = except.is_empty() || pieces(target, &except).next().is_some();
    is_any_left.then_some(except)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Terms {
    action: Action,
    alert_only: bool,
    escalation: Escalation,
}

impl Terms {
    fn of(&Row { action, alert_only, escalation, .. }: &Row) -> Self {
        Self { action, alert_only, escalation }
    }

    fn accepts_less_than(self, outer: Self) -> bool {
        (self.alert_only && !outer.alert_only)
            || outer.escalation.blackhole.is_lower_than(self.escalation.blackhole)
            || (self.action != Action::Drop && self.action != outer.action)
    }
}

pub(crate) fn is_spared(except: &[IpNet], target: IpNet) -> bool {
    touching(except, target).first().is_some_and(|range| range.contains(&target))
}

pub(crate) fn remainder(whole: IpNet, holes: &[IpNet]) -> Vec<IpNet> {
    pieces(whole, &outermost(holes.iter().copied())).collect()
}

fn pieces(whole: IpNet, holes: &[IpNet]) -> impl Iterator<Item = IpNet> {
    let mut left = vec![(whole, holes)];
    std::iter::from_fn(move || {
        loop {
            let (part, holes) = left.pop()?;
            match touching(holes, part) {
                [] => return Some(part),
                [hole] if hole.contains(&part) => {}
                inside => {
                    let half = |address| (IpNet::new_assert(address, part.prefix_len() + 1).trunc(), inside);
                    left.extend([part.broadcast(), part.network()].map(half));
                }
            }
        }
    })
}

pub(crate) fn filtered_rows(target: IpNet, plan: &Plan) -> impl Iterator<Item = &Row> {
    let spared = permit(plan, target).map_or_else(|_| [target].into(), |permit| permit.except);
    plan.customers.inside(target).filter(move |row| {
        let before = &spared[..spared.partition_point(|range| *range <= row.prefix)];
        row.prefix != target && before.last().is_none_or(|range| !range.contains(&row.prefix))
    })
}

pub(crate) fn chosen_limit(row: &Row, target: IpNet) -> floodwall_model::Limit {
    use floodwall_model::{Level, Limit};
    (Level::ALL.into_iter())
        .filter(|level| row.target(*level, target.addr()) == target)
        .map(|level| row.limits.chosen(level))
        .reduce(Limit::tighter)
        .unwrap_or_else(|| row.limits.chosen(Level::Prefix))
}
