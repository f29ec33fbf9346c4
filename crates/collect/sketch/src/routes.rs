//! The shard of every address.

use std::net::IpAddr;

use floodwall_model::{Entry, Place, Plan, Ranges, ShardId};
use ipnet::IpNet;

use crate::address::Address;

/// A run of addresses that have one shard, or no row. Within a subnet they have one row too.
#[derive(Clone, Copy)]
pub(crate) struct Route<A> {
    pub(crate) last: A,
    /// `None` if no customer has them.
    pub(crate) shard: Option<ShardId>,
    /// Of their row, if that is narrower than a subnet.
    pub(crate) prefix_len: u8,
}

/// A shard, and the length of a row that is narrower than a subnet.
type Value = Option<(ShardId, u8)>;

pub(crate) struct Routes {
    plan: Plan,
    all: Ranges<Value>,
}

fn value(row: &Entry, _: &Place, shard: ShardId) -> Value {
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

    #[inline]
    pub(crate) fn at<A: Address>(&self, host: A) -> Route<A> {
        let (value, mut last): (_, IpAddr) = self.all.span(host.ip());
        let prefix_len = value.map_or(0, |(_, length)| length);
        if prefix_len > 0 {
            last = last.min(IpNet::new_assert(host.ip(), prefix_len).broadcast());
        }
        Route { last: A::of(last), shard: value.map(|(shard, _)| shard), prefix_len }
    }
}
