//! What a plan means for the alarm lane: each address's shard, and the weight of a record to it.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Plan, Ranges, ShardId};
use indexmap::IndexMap;

use super::signs::Weights;
use crate::scale::UnitLoads;

#[derive(Clone, Copy)]
pub(super) struct Route {
    pub(super) shard: ShardId,
    /// A place in [`Routes::weights`].
    weights: u32,
}

/// The route of an address that no row owns.
const NOWHERE: Route = Route { shard: ShardId::MAX, weights: u32::MAX };

pub(super) struct Routes {
    pub(super) plan: Arc<Plan>,
    pub(super) all: Ranges<Route>,
    /// Rows with the same limits and length share theirs, so that these stay in the processor's cache.
    weights: Vec<Weights>,
    /// The highest chances of all, which spares many records the look-up of their route.
    pub(super) highest_chance: UnitLoads,
}

impl Routes {
    pub(super) fn new(plan: Arc<Plan>) -> Self {
        let mut weights = IndexMap::<_, _, foldhash::fast::FixedState>::default();
        let rows = plan.customers.rows().iter().map(|row| {
            let entry = weights.entry((&row.limits, row.prefix.netmask()));
            let route = Route { shard: plan.shard_of(row), weights: entry.index() as u32 };
            entry.or_insert_with(|| Weights::of(row));
            route
        });
        let rows: Vec<Route> = rows.collect();
        let all = plan.customers.owners().map(|row| rows.get(row as usize).copied().unwrap_or(NOWHERE));
        let weights: Vec<Weights> = weights.into_values().collect();
        let highest_chance =
            weights.iter().map(|it| it.highest_chance).fold(UnitLoads::default(), UnitLoads::max);
        Self { all, weights, highest_chance, plan }
    }

    #[inline]
    pub(super) fn get(&self, host: IpAddr) -> Option<Route> {
        Some(self.all.get(host)).filter(|route| route.weights != NOWHERE.weights)
    }

    #[inline]
    pub(super) fn weights(&self, route: Route) -> Option<&Weights> {
        self.weights.get(route.weights as usize)
    }
}
