//! What a plan means for the alarm lane: each address's shard, and the chance that a record to it gives a sign.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Limit, Plan, Row, ShardId};

use crate::SIGNS_PER_LIMIT;
use crate::scale::{Scale, UnitLoads};

pub(super) struct Route {
    pub(super) shard: ShardId,
    /// The shard that had the row under the plan before, if that is another.
    pub(super) former_shard: Option<ShardId>,
    /// By the lowest of the row's limits.
    pub(super) scale: Scale,
}

pub(super) struct Routes {
    pub(super) plan: Arc<Plan>,
    rows: Vec<Route>,
    /// By the lowest limit of all, which spares most records the look-up of their row.
    lowest: UnitLoads,
}

impl Routes {
    pub(super) fn new(plan: Arc<Plan>, before: &Plan) -> Self {
        let lowest_of = |row: &Row| row.limits.host.tighter(row.limits.subnet).tighter(row.limits.prefix);
        let route = |row: &Row| {
            let shard = plan.shard_of(row);
            let former =
                (before.version != plan.version).then(|| before.customers.covering(row.prefix)).flatten();
            let former_shard =
                former.map(|id| before.shard_of(before.customers.row(id))).filter(|was| *was != shard);
            Route { shard, former_shard, scale: Scale::new(lowest_of(row), &row.limits.by_class) }
        };
        let rows = plan.customers.rows().iter();
        let lowest = rows.clone().map(|row| lowest_of(row).tighter(row.limits.tightest_for_host()));
        let lowest = UnitLoads::of(lowest.fold(Limit::NONE, Limit::tighter));
        Self { rows: rows.map(route).collect(), lowest, plan }
    }

    #[inline]
    pub(super) fn get(&self, host: IpAddr) -> Option<&Route> {
        self.rows.get(self.plan.customers.owners().get(host) as usize)
    }

    /// The highest chance of a sign that so many packets and bytes can have.
    #[inline]
    pub(super) fn highest_chance(&self, amounts: [f32; 2]) -> f32 {
        self.lowest.load(amounts) * SIGNS_PER_LIMIT
    }
}
