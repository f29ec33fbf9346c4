//! What may be blocked, whoever asks. Controllers decide by this, and each enforcer checks it again.

pub(crate) mod seniority;

use crate::v060::model::{
    Abilities, Action, Escalation, Filter, Matching, Plan, Policy, Row, RuleId, Volume,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Evidence that arrived longer ago than this starts no rule.
pub(crate) const FRESH_MS: i64 = 10_000;

/// Why no rule may have a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Forbidden {
    OutsideCustomers,
    TooWide,
    Spared,
}

/// Leave to block a target.
#[derive(Debug)]
pub(crate) struct Permit<'a> {
    pub(crate) target: IpNet,
    /// The narrowest row that holds the target.
    pub(crate) row: &'a Row,
    /// The ranges inside the target that a rule must spare: sorted, and none inside another.
    pub(crate) except: Vec<IpNet>,
}

impl Permit<'_> {
    /// The filter that a new rule starts with.
    pub(crate) fn filter(&self, rule_id: RuleId, matching: Matching, abilities: Abilities) -> Filter {
        let Row { action, escalation, by_protocol, .. } = *self.row;
        let fingerprint = matching.fingerprint.filter(|_| !by_protocol);
        let steps = escalation.for_action(action).for_flood(fingerprint.as_deref()).within(abilities);
        Filter {
            classes: matching.classes.as_matched(),
            fingerprint,
            except: self.except.clone(),
            action,
            mitigation: steps.step_for(Volume::ZERO),
            ..Filter::dropping(rule_id, self.target)
        }
    }
}

/// Checks a target against a plan.
pub(crate) fn permit(plan: &Plan, target: IpNet) -> Result<Permit<'_>, Forbidden> {
    let target = target.trunc();
    let row = plan.customers.row(plan.customers.covering(target).ok_or(Forbidden::OutsideCustomers)?);
    // No other row can lie inside a host, and the search for them is most of the cost of a permit.
    let is_host = target.prefix_len() == target.max_prefix_len();
    let others = ((!is_host).then(|| plan.customers.inside(target)).into_iter().flatten())
        .filter(|inner| inner.customer != row.customer || Terms::of(inner).accepts_less_than(Terms::of(row)))
        .map(|inner| inner.prefix);
    Ok(Permit { target, row, except: spared_ranges(&plan.policy, target, others)? })
}

/// The ranges that a rule must spare, given the `others`: the rows inside it that are another customer's, or accept less.
fn spared_ranges(
    policy: &Policy,
    target: IpNet,
    others: impl Iterator<Item = IpNet>,
) -> Result<Vec<IpNet>, Forbidden> {
    if target.prefix_len() < if target.addr().is_ipv4() { policy.widest_v4 } else { policy.widest_v6 } {
        return Err(Forbidden::TooWide);
    }
    let never = policy.never_block.iter().filter(|net| target.contains(*net) || net.contains(&target));
    let except = outermost(others.chain(never.copied()));
    if !except.is_empty() && remainder(target, &except).is_empty() {
        return Err(Forbidden::Spared);
    }
    Ok(except)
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

    fn accepts_less_than(self, outer: Self) -> bool {
        (self.alert_only && !outer.alert_only)
            || outer.escalation.blackhole.is_lower_than(self.escalation.blackhole)
            || (self.action != Action::Drop && self.action != outer.action)
    }
}

/// The ranges that lie inside no other of them, sorted.
pub(crate) fn outermost(ranges: impl IntoIterator<Item = IpNet>) -> Vec<IpNet> {
    let mut ranges: Vec<_> = ranges.into_iter().map(|range| range.trunc()).collect();
    ranges.sort();
    ranges.dedup_by(|inner, outer| outer.contains(&*inner));
    ranges
}

/// The fewest prefixes that hold exactly the addresses of `whole` outside `holes`, sorted.
pub(crate) fn remainder(whole: IpNet, holes: &[IpNet]) -> Vec<IpNet> {
    if holes.iter().any(|hole| hole.contains(&whole)) {
        return Vec::new();
    }
    let inside: Vec<_> = holes.iter().copied().filter(|hole| whole.contains(hole)).collect();
    match whole.subnets(whole.prefix_len().saturating_add(1)) {
        Ok(halves) if !inside.is_empty() => halves.flat_map(|half| remainder(half, &inside)).collect(),
        _ => vec![whole],
    }
}
