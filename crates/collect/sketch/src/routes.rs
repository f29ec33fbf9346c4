//! The shard of every address, in a form that is quick to walk through in order.

use std::net::{IpAddr, Ipv6Addr};

use floodwall_model::{Place, Plan, ShardId};

use crate::address::{Address, V6};

/// A run of addresses that have one row and one shard, or no row.
#[derive(Clone, Copy)]
pub(crate) struct Route<A> {
    pub(crate) last: A,
    /// The end of the routes from here on that all have a customer, or all have none.
    pub(crate) last_alike: A,
    /// `None` if no customer has them.
    pub(crate) shard: Option<ShardId>,
    /// Of their row.
    pub(crate) prefix_len: u8,
}

impl<A: Address> Route<A> {
    /// Drops the routes before an address's, and returns that one. It is mostly among the next few.
    #[inline]
    pub(crate) fn seek(routes: &mut &[Self], address: A) -> Self {
        const NEAR: usize = 8;
        let is_before = |route: &Self| route.last < address;
        let passed = match routes.first_chunk::<NEAR>().filter(|near| !is_before(&near[NEAR - 1])) {
            Some(near) => near.iter().filter(|route| is_before(route)).count(),
            None => routes.partition_point(is_before),
        };
        *routes = &routes[passed..];
        routes[0]
    }
}

/// Each family's routes are in order, and leave no address out.
pub(crate) struct Routes {
    pub(crate) plan: u64,
    pub(crate) v4: Vec<Route<u32>>,
    pub(crate) v6: Vec<Route<V6>>,
}

impl Routes {
    pub(crate) fn of(plan: &Plan) -> Self {
        let places: Vec<_> = plan.customers.rows().iter().map(|row| plan.place(row)).collect();
        let place = |address| plan.customers.owner(address).map(|row| &places[row as usize]);
        let (mut v4, mut v6) = (vec![u32::MAX.into()], vec![u128::MAX]);
        for (piece, _) in places.iter().flat_map(Place::pieces) {
            let ends = if piece.addr().is_ipv4() { &mut v4 } else { &mut v6 };
            let [first, last] = [piece.network(), piece.broadcast()].map(|address| match address {
                IpAddr::V4(address) => address.to_bits().into(),
                IpAddr::V6(address) => address.to_bits(),
            });
            ends.extend(first.checked_sub(1).into_iter().chain([last]));
        }
        Self {
            plan: plan.version,
            v4: between(v4, |bits| bits as u32, place),
            v6: between(v6, |bits| Ipv6Addr::from_bits(bits).into(), place),
        }
    }
}

fn between<'a, A: Address>(
    mut ends: Vec<u128>,
    address: fn(u128) -> A,
    place: impl Fn(IpAddr) -> Option<&'a Place>,
) -> Vec<Route<A>> {
    ends.sort_unstable();
    ends.dedup();
    let route = |last: A| {
        let place = place(last.ip());
        let prefix_len = place.map_or(0, |place| place.row().prefix_len());
        Route { last, last_alike: last, shard: place.map(|place| place.shard_at(last.ip())), prefix_len }
    };
    let mut routes: Vec<_> = ends.into_iter().map(address).map(route).collect();
    for alike in routes.chunk_by_mut(|a, b| a.shard.is_some() == b.shard.is_some()) {
        let last = alike[alike.len() - 1].last;
        alike.iter_mut().for_each(|route| route.last_alike = last);
    }
    routes
}
