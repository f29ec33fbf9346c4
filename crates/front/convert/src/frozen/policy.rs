//! What a plan allowed to be blocked.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Forbidden {
    OutsideCustomers,
    TooWide,
    Spared,
}

pub(crate) struct Permit<'a> {
    pub(crate) target: IpNet,
    pub(crate) row: &'a Row,
    pub(crate) except: Vec<IpNet>,
}

impl Permit<'_> {
    pub(crate) fn filter(
        &self,
        rule_id: RuleId,
        classes: ClassSet,
        action: Option<Action>,
        abilities: Abilities,
    ) -> Filter {
        let (action, classes) = (action.unwrap_or(self.row.action), classes.as_matched());
        let mitigation = self.row.escalation.usable(action, abilities).nearest(Mitigation::Filter);
        Filter { rule_id, target: self.target, classes, except: self.except.clone(), action, mitigation }
    }
}

pub(crate) fn permit(plan: &Plan, target: IpNet) -> Result<Permit<'_>, Forbidden> {
    let (target, policy) = (target.trunc(), &plan.policy);
    let row = plan.customers.row_around(target).ok_or(Forbidden::OutsideCustomers)?;
    if target.prefix_len() < if target.addr().is_ipv4() { policy.widest_v4 } else { policy.widest_v6 } {
        return Err(Forbidden::TooWide);
    }
    let is_spared = |inner: &&Row| {
        inner.customer != row.customer
            || (inner.alert_only && !row.alert_only)
            || row.escalation.blackhole.is_lower_than(inner.escalation.blackhole)
            || (inner.action != Action::Drop && inner.action != row.action)
    };
    let mut except =
        Vec::from_iter(plan.customers.inside(target).filter(is_spared).map(|inner| inner.prefix));
    let never = policy.never_block.iter().filter(|net| target.contains(*net) || net.contains(&target));
    except.extend(never.map(IpNet::trunc));
    except.sort();
    except.dedup_by(|inner, outer| outer.contains(&*inner));
    if is_filled(target, &except) { Err(Forbidden::Spared) } else { Ok(Permit { target, row, except }) }
}

fn is_filled(whole: IpNet, holes: &[IpNet]) -> bool {
    let inside: Vec<_> = holes.iter().copied().filter(|hole| whole.contains(hole)).collect();
    let halves = whole.subnets(whole.prefix_len() + 1).ok().filter(|_| !inside.is_empty());
    holes.iter().any(|hole| hole.contains(&whole))
        || halves.is_some_and(|mut halves| halves.all(|half| is_filled(half, &inside)))
}

/// The narrowest prefix that holds two targets, if they are of one address family.
pub(crate) fn enclosing(left: IpNet, right: IpNet) -> Option<IpNet> {
    std::iter::successors(Some(left.trunc()), IpNet::supernet).find(|around| around.contains(&right))
}
