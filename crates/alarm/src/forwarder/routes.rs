//! What a plan means for the alarm lane: each address's shard, and the chance that a record to it gives a sign.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Plan, Row, RowId, ShardId};
use prefetch_index::prefetch_index;

use crate::scale::{Scale, UnitLoads, lowest_limit, signs_per_limit};

pub(super) struct Route {
    pub(super) shard: ShardId,
    /// The shard that had the row under the plan before, if that is another.
    pub(super) former_shard: Option<ShardId>,
    /// Gives a record's chance of a sign.
    pub(super) chance: Scale,
}

pub(super) struct Routes {
    pub(super) plan: Arc<Plan>,
    rows: Vec<Route>,
    /// The highest chances of all, which spares most records the look-up of their row.
    highest: UnitLoads,
}

impl Routes {
    pub(super) fn new(plan: Arc<Plan>, before: &Plan) -> Self {
        let route = |row: &Row| {
            let shard = plan.shard_of(row);
            let former =
                (before.version != plan.version).then(|| before.customers.covering(row.prefix)).flatten();
            let former_shard =
                former.map(|id| before.shard_of(before.customers.row(id))).filter(|was| *was != shard);
            let chance = Scale::new(lowest_limit(row), &row.limits.by_class).times(signs_per_limit(row));
            Route { shard, former_shard, chance }
        };
        let rows: Vec<Route> = plan.customers.rows().iter().map(route).collect();
        let highest = rows.iter().map(|row| row.chance.highest()).fold(UnitLoads::default(), UnitLoads::max);
        Self { rows, highest, plan }
    }

    #[inline]
    pub(super) fn get(&self, host: IpAddr) -> Option<&Route> {
        self.rows.get(self.plan.customers.owners().get(host) as usize)
    }

    /// The same for many hosts of one family, whose look-ups overlap.
    #[inline]
    pub(super) fn get_all<'a, T>(
        &'a self,
        items: &[T],
        host: impl Fn(&T) -> IpAddr,
        found: &'a mut Vec<(RowId, u32)>,
    ) -> impl Iterator<Item = Option<&'a Route>> {
        self.plan.customers.owners().find(items, host, found);
        found.iter().for_each(|(row, _)| prefetch_index(&self.rows, *row as usize));
        found.iter().map(|(row, _)| self.rows.get(*row as usize))
    }

    /// The highest chance of a sign that so many packets and bytes can have.
    #[inline]
    pub(super) fn highest_chance(&self, amounts: [f32; 2]) -> f32 {
        self.highest.load(amounts)
    }
}
