//! Where a plan sends each address's traffic.

use std::net::IpAddr;

use floodwall_model::{Plan, Ranges, Role, RowId, ShardId, subnet_of};

use crate::Entry;
use crate::hold::Leeway;

/// A row of one host shares its place in the hold with nobody, so an entry waits there only if this many like
/// it could. Otherwise finding the place costs more than sending the entry.
const WORTH_HOLDING: u64 = 4;

/// What is read for every entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) shard: ShardId,
    /// The most packets in an entry that may be held, rounded up, as the high half of an `f32`.
    light_packets: u16,
}

impl Route {
    pub(crate) const NO_CUSTOMER: Self = Self { shard: ShardId::MAX, light_packets: 0 };

    fn new(shard: ShardId, light_packets: u64) -> Self {
        Self { shard, light_packets: (light_packets as f32).to_bits().div_ceil(1 << 16) as u16 }
    }

    /// False if an entry with this many packets is certainly not to be held.
    #[inline]
    pub(crate) fn may_be_light(self, packets: u64) -> bool {
        packets.min(u32::MAX.into()) as u32 as f32 <= f32::from_bits(u32::from(self.light_packets) << 16)
    }
}

/// What is read only for an entry that may be light.
#[derive(Clone, Copy, Default)]
pub(crate) struct Owner {
    pub(crate) row: RowId,
    /// A row of one address gains nothing from going unlisted.
    pub(crate) many_hosts: bool,
    pub(crate) leeway: Leeway,
}

pub(crate) struct Routes {
    routes: Ranges<Route>,
    /// Of each range.
    owners: Vec<Owner>,
}

impl Routes {
    pub(crate) fn of(plan: &Plan) -> Self {
        let collectors = plan.with_role(Role::Collector).count() as u64;
        let by_row: Vec<_> = (0..)
            .zip(plan.customers.rows())
            .map(|(id, row)| {
                let leeway = Leeway::of(row, collectors);
                let many_hosts = row.prefix.prefix_len() < row.prefix.max_prefix_len();
                let light_packets = leeway.host().packets / if many_hosts { 1 } else { WORTH_HOLDING };
                (Route::new(plan.shard_of(row), light_packets), Owner { row: id, many_hosts, leeway })
            })
            .collect();
        let mut owners = Vec::new();
        let routes = plan.customers.owners().map(|row| {
            let (route, owner) =
                by_row.get(row as usize).copied().unwrap_or((Route::NO_CUSTOMER, Owner::default()));
            owners.push(owner);
            route
        });
        owners.shrink_to_fit();
        Self { routes, owners }
    }

    /// Replaces `found` with each entry's route and the number of its range.
    #[inline]
    pub(crate) fn find(&self, entries: &[Entry], found: &mut Vec<(Route, u32)>) {
        self.routes.find(entries, |entry| entry.address, found);
    }

    /// The first address of a host's /48, if that is in the same range. It is the shortest to write.
    pub(crate) fn start_of_subnet(&self, host: IpAddr, range: u32) -> Option<IpAddr> {
        let first = subnet_of(host).addr();
        (host.is_ipv6() && self.routes.start(range) <= first).then_some(first)
    }

    #[inline]
    pub(crate) fn owner(&self, range: u32) -> Owner {
        self.owners[range as usize]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_route_never_calls_heavy_what_is_within_its_leeway(packets: u32) {
            prop_assert!(Route::new(0, packets.into()).may_be_light(packets.into()));
        }
    }
}
