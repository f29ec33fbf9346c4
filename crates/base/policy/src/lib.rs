//! What may be blocked, whoever asks. Controllers decide by this, and each enforcer checks it again.

mod grounds;
mod guard;
mod orphans;
pub mod seniority;
mod terms;

use std::sync::Arc;

use floodwall_model::{
    Abilities, Action, Escalation, Filter, Interior, Match, Matching, Plan, Policy, Reach, Row, RuleId,
    Threshold, Time, Volume,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use thiserror::Error;

pub use floodwall_model::{outermost, touching};
pub use grounds::grounds;
pub use guard::Guard;
pub use orphans::{ORPHANS_AT_ONCE, orphans_unasked};
pub use terms::{Fate, Term, Verb, filtering, less, matches_at, step, terms, untouched};

/// Evidence that arrived longer ago than this starts no rule.
pub const FRESH_MS: i64 = 10_000;

/// Why no rule may have a target.
#[derive(Clone, Copy, Debug, Error, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Forbidden {
    #[error("it is not inside one row of the customer file")]
    OutsideCustomers,
    #[error("it is wider than the widest rule allowed")]
    TooWide,
    #[error(
        "all of it is on the never-block list, belongs to other customers or is in rows that accept less"
    )]
    Spared,
}

/// Leave to block a target.
#[derive(Debug)]
pub struct Permit<'a> {
    pub target: IpNet,
    /// The narrowest row that holds the target.
    pub row: &'a Row,
    /// The ranges inside the target that a rule must spare: sorted, and none inside another.
    pub except: Arc<[IpNet]>,
    plan: &'a Plan,
}

impl Permit<'_> {
    /// How far into the spared ranges these matches go, whose actions operators have chosen.
    pub fn reach(&self, matches: Vec<Match>) -> Option<Reach> {
        if matches.is_empty() || self.except.is_empty() {
            return None;
        }
        let inner = self.plan.customers.inside(self.target).filter(|it| it.prefix != self.target);
        let others = inner.map(|it| (it.prefix, it.customer != self.row.customer));
        let prefixes = less(&self.except, &spared_ranges(&self.plan.policy, self.target, others)?);
        (!prefixes.is_empty()).then_some(Reach { prefixes, matches })
    }

    /// The filter that a new rule starts with.
    pub fn filter(&self, rule_id: RuleId, matching: Matching, abilities: Abilities) -> Filter {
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

/// Checks a target against a plan.
pub fn permit(plan: &Plan, target: IpNet) -> Result<Permit<'_>, Forbidden> {
    let target = target.trunc();
    let row = plan.customers.row(plan.customers.covering(target).ok_or(Forbidden::OutsideCustomers)?);
    check_width(&plan.policy, target)?;
    Ok(Permit { target, row, except: interior(plan, row, target).spared.ok_or(Forbidden::Spared)?, plan })
}

/// What lies inside a target, whose narrowest row is `row`.
pub fn interior(Plan { customers, policy, .. }: &Plan, row: &Row, target: IpNet) -> Interior {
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
        let others = inner().map(|it| {
            (it.prefix, it.customer != row.customer || Terms::of(it).accepts_less_than(Terms::of(row)))
        });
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

/// The ranges that a rule must spare, or `None` if they are all of it. The `rows` inside it come in order, each with whether it
/// is spared: it is another customer's, or accepts less. The narrowest row decides for an address.
fn spared_ranges(
    policy: &Policy,
    target: IpNet,
    rows: impl Iterator<Item = (IpNet, bool)>,
) -> Option<Vec<IpNet>> {
    // Each row that is spared in one that is not, with the rows that are taken out of it again.
    let (mut spared, mut around) = (Vec::<(IpNet, Vec<IpNet>)>::new(), Vec::<(IpNet, Option<usize>)>::new());
    for (row, is_spared) in rows {
        while around.pop_if(|(outer, _)| !outer.contains(&row)).is_some() {}
        match (around.last().and_then(|it| it.1), is_spared) {
            (None, true) => {
                around.push((row, Some(spared.len())));
                spared.push((row, Vec::new()));
            }
            (Some(outer), false) => {
                around.push((row, None));
                spared[outer].1.push(row);
            }
            _ => {}
        }
    }
    let mut ranges = policy.never_block.touching(target).to_vec();
    for (row, holes) in spared {
        if holes.is_empty() { ranges.push(row) } else { ranges.extend(pieces(row, &holes)) }
    }
    let except = outermost(ranges);
    let is_any_left = except.is_empty() || pieces(target, &except).next().is_some();
    is_any_left.then_some(except)
}

/// When filters let go of the addresses that a plan's rows take from them, if that is still to come. It is a moment before the
/// plan's second, so that no edge is late.
pub fn lets_go_at(plan: &Plan, now: Time) -> Option<Time> {
    Some(Time::start_of(plan.from).plus_ms(-250)).filter(|at| is_awaited(*at, now))
}

/// Whether such a moment is still to come. One that is far ahead comes from a wrong clock.
pub fn is_awaited(at: Time, now: Time) -> bool {
    (1..=30_000).contains(&at.ms_since(now))
}

/// Whether evidence is recent enough to act on. After a step back in time, old evidence lies in the future.
pub fn is_fresh(arrived_at: Time, now: Time) -> bool {
    (-FRESH_MS..=FRESH_MS).contains(&now.ms_since(arrived_at))
}

/// How many rules may be in force once a flood has been given one.
pub fn places(policy: &Policy, is_large: bool) -> usize {
    let budget = policy.budget as usize;
    if is_large { budget } else { budget - budget / 10 }
}

/// The twentieth of the ordinary places that covers keep free, so that a row's first flood need not wait for a commit.
pub fn spare_places(ordinary: usize) -> usize {
    ordinary / 20
}

/// How many rules may be in force outside a storm.
pub fn calm_places(policy: &Policy) -> usize {
    places(policy, false) - spare_places(places(policy, false))
}

/// What a row accepts from a rule.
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

    fn is_diverted(self) -> bool {
        self.escalation.divert != Threshold::Never
    }

    fn accepts_less_than(self, outer: Self) -> bool {
        (self.alert_only && !outer.alert_only)
            || outer.escalation.blackhole.is_lower_than(self.escalation.blackhole)
            || (self.action != Action::Drop && self.action != outer.action)
    }
}

/// Whether one of some ranges holds a target. They must be sorted, with none inside another.
pub fn is_spared(except: &[IpNet], target: IpNet) -> bool {
    touching(except, target).first().is_some_and(|range| range.contains(&target))
}

/// The fewest prefixes that hold exactly the addresses of `whole` outside `holes`, sorted.
pub fn remainder(whole: IpNet, holes: &[IpNet]) -> Vec<IpNet> {
    pieces(whole, &outermost(holes.iter().copied())).collect()
}

/// The same, of holes that are sorted and apart.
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

#[cfg(test)]
mod tests;
