//! The shard of every address.

use std::collections::BTreeMap;

use floodwall_model::{Entry, Epoch, Place, Plan, Ranges, ShardId};

use crate::address::Address;

/// Addresses are looked up this many at a time, so that their cache misses overlap.
const BATCH: usize = 256;

/// A plan's routes are kept for so many seconds after it has ended. Few flows are longer.
const KEPT_SECONDS: Epoch = 130;

/// A shard, and the length of a row that is narrower than a subnet, or else zero. `None` if no customer has the address.
pub(crate) type Route = Option<(ShardId, u8)>;

pub(crate) struct Routes {
    plan: Plan,
    all: Ranges<Route>,
}

fn value(row: &Entry, _: &Place, shard: ShardId) -> Route {
    let (length, subnet) =
        (row.prefix.prefix_len(), floodwall_model::subnet_of(row.prefix.addr()).prefix_len());
    Some((shard, if length > subnet { length } else { 0 }))
}

/// The routes of recent plans, by version. They share what they have in common.
///
/// Plans can come every second, and a minute's flows pass through sixty of them. One table that followed would be changed back
/// and forth for each sketch.
#[derive(Default)]
pub(crate) struct RoutesByPlan(BTreeMap<u64, Routes>);

impl RoutesByPlan {
    /// `epoch` is a second in which the plan is in force.
    pub(crate) fn of(&mut self, plan: &Plan, epoch: Epoch) -> &Routes {
        if !self.0.contains_key(&plan.version) {
            let nearest = self.0.range(..plan.version).next_back().or(self.0.first_key_value());
            let all = match nearest {
                Some((_, other)) => {
                    let mut all = other.all.clone();
                    plan.chart(&mut all, plan.changed_since(&other.plan), None, value);
                    all
                }
                None => plan.charted(None, value),
            };
            self.0.insert(plan.version, Routes { plan: plan.clone(), all });
        }
        let has_long_ended = |(version, next): (&u64, &Routes)| {
            *version <= plan.version && next.plan.from < epoch.saturating_sub(KEPT_SECONDS)
        };
        while self.0.iter().nth(1).is_some_and(has_long_ended) {
            self.0.pop_first();
        }
        &self.0[&plan.version]
    }
}

impl Routes {
    /// Replaces `routes` with that of each item.
    #[inline(never)]
    pub(crate) fn find<A: Address, T>(&self, items: &[(A, T)], routes: &mut Vec<Route>) {
        let mut found = Vec::with_capacity(BATCH);
        routes.clear();
        for items in items.chunks(BATCH) {
            self.all.find(items, |(host, _)| host.ip(), &mut found);
            routes.extend(found.iter().map(|(route, _)| *route));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Limits, Row};

    use super::*;

    /// It comes in the second of its version, and has only the subnet of that number.
    fn plan(version: u8) -> Plan {
        let (customer, action, escalation, members, policy) = Default::default();
        let (prefix, limits) = (format!("10.0.{version}.0/24").parse().unwrap(), Limits::NONE);
        let row = Row { customer, prefix, limits, action, alert_only: false, by_protocol: false, escalation };
        Plan {
            version: version.into(),
            from: version.into(),
            customers: vec![row].into(),
            shards: 1,
            members,
            policy,
        }
    }

    #[test]
    fn each_plan_has_its_own_routes_in_any_order_and_those_that_have_long_ended_are_forgotten() {
        let (mut all, mut found) = (RoutesByPlan::default(), Vec::new());
        let hosts = Vec::from_iter((0..=255).map(|subnet| (u32::from_be_bytes([10, 0, subnet, 1]), ())));
        for version in (20..200).chain([3, 199, 100, 5]).chain((10..255).rev()) {
            all.of(&plan(version), version.into()).find(&hosts, &mut found);
            assert!((0..=255).zip(&found).all(|(subnet, route)| route.is_some() == (subnet == version)));
        }
        all.of(&plan(254), 1000);
        assert_eq!(all.0.len(), 1);
    }
}
