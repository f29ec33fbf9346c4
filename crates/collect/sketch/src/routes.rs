//! The shard of every address.

use floodwall_model::{Entry, Place, Plan, Ranges, ShardId};

use crate::address::Address;

/// Addresses are looked up this many at a time, so that their cache misses overlap.
const BATCH: usize = 256;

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

impl Routes {
    pub(crate) fn of(plan: &Plan) -> Self {
        Self { plan: plan.clone(), all: plan.charted(None, value) }
    }

    /// Goes by another plan, which may be an earlier one.
    pub(crate) fn follow(&mut self, plan: &Plan) {
        if plan.version != self.plan.version {
            plan.chart(&mut self.all, plan.changed_since(&self.plan), None, value);
            self.plan = plan.clone();
        }
    }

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
