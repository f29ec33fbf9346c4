//! Where a plan sends each address's traffic.
//!
//! A collector wakes with cold caches and asks about thousands of addresses, so what counts is how many
//! cache lines an answer touches. Here it is one: a leaf holds the starts of a few ranges together with
//! their routes, and the addresses come in order, so the leaf is found by walking a short array.

use std::hint::black_box;
use std::net::IpAddr;

use floodwall_model::{Plan, Role, RowId, ShardId, subnet_of};

use crate::Entry;
use crate::hold::Leeway;

/// Ranges in a leaf. Those of IPv4 fill a cache line.
const LEAF: usize = 8;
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
    v4: Table<u32>,
    v6: Table<u128>,
    /// Of each range: those of IPv4, then those of IPv6.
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
        let v4 = Table::new(plan.customers.v4_ranges(), &by_row, &mut owners);
        let v6 = Table::new(plan.customers.v6_ranges(), &by_row, &mut owners);
        owners.shrink_to_fit();
        Self { v4, v6, owners }
    }

    /// Replaces `found` with each entry's route and the number of its range. Any order of addresses works, and
    /// ascending is quickest.
    #[inline]
    pub(crate) fn find(&self, entries: &[Entry], found: &mut Vec<(Route, u32)>) {
        found.clear();
        for family in entries.chunk_by(|a, b| a.address.is_ipv4() == b.address.is_ipv4()) {
            let addresses = family.iter().map(|entry| match entry.address {
                IpAddr::V4(address) => address.to_bits().into(),
                IpAddr::V6(address) => address.to_bits(),
            });
            match family[0].address {
                IpAddr::V4(_) => self.v4.find(addresses.map(|address| address as u32), found),
                IpAddr::V6(_) => self.v6.find(addresses, found),
            }
        }
    }

    /// The first address of a host's /48, if that is in the same range. It is the shortest to write.
    pub(crate) fn start_of_subnet(&self, host: IpAddr, range: u32) -> Option<IpAddr> {
        let IpAddr::V6(first) = subnet_of(host).addr() else { return None };
        let range = range as usize - self.v6.first_range;
        (self.v6.leaves[range / LEAF].starts[range % LEAF] <= first.to_bits()).then_some(first.into())
    }

    #[inline]
    pub(crate) fn owner(&self, range: u32) -> Owner {
        self.owners[range as usize]
    }
}

struct Table<K> {
    /// The first start in each leaf. The very first is zero.
    firsts: Vec<K>,
    leaves: Vec<Leaf<K>>,
    first_range: usize,
}

#[repr(align(64))]
struct Leaf<K> {
    starts: [K; LEAF],
    routes: [Route; LEAF],
}

impl<K: Copy + Default + Ord> Table<K> {
    fn new(
        ranges: impl Iterator<Item = (K, Option<RowId>)>,
        by_row: &[(Route, Owner)],
        owners: &mut Vec<Owner>,
    ) -> Self {
        let (ranges, first_range) = (ranges.collect::<Vec<_>>(), owners.len());
        let leaf = |ranges: &[(K, Option<RowId>)]| {
            // The last leaf is filled up with copies of its last range.
            let ranges: [_; LEAF] = std::array::from_fn(|at| ranges[at.min(ranges.len() - 1)]);
            let rows = ranges.map(|(_, row)| row.map(|row| by_row[row as usize]));
            owners.extend(rows.map(|row| row.map_or_else(Owner::default, |(_, owner)| owner)));
            Leaf {
                starts: ranges.map(|(start, _)| start),
                routes: rows.map(|row| row.map_or(Route::NO_CUSTOMER, |(route, _)| route)),
            }
        };
        let leaves: Vec<_> = ranges.chunks(LEAF).map(leaf).collect();
        Self { firsts: leaves.iter().map(|leaf| leaf.starts[0]).collect(), leaves, first_range }
    }

    /// Appends to `found`, where the leaves' numbers wait meanwhile.
    #[inline]
    fn find(&self, addresses: impl Iterator<Item = K> + Clone, found: &mut Vec<(Route, u32)>) {
        let (before, mut leaf) = (found.len(), 0);
        found.extend(addresses.clone().map(|address| {
            leaf = self.leaf_of(address, leaf);
            (Route::NO_CUSTOMER, leaf as u32)
        }));
        let found = &mut found[before..];
        // Only a loop this short has many cache misses under way at once.
        let ends = found.iter().map(|(_, leaf)| &self.leaves[*leaf as usize]);
        black_box(ends.fold((K::default(), 0), |(start, shard), leaf| {
            (start.max(leaf.starts[0]), shard ^ leaf.routes[0].shard)
        }));
        for (address, (route, number)) in addresses.zip(found) {
            let leaf = &self.leaves[*number as usize];
            let at = passed(&leaf.starts[1..], address);
            (*route, *number) = (leaf.routes[at], (self.first_range + *number as usize * LEAF + at) as u32);
        }
    }

    #[inline]
    fn leaf_of(&self, address: K, last: usize) -> usize {
        let after = match self.firsts[last..].first_chunk::<{ 2 * LEAF }>() {
            Some(near @ [first, .., end]) if *first <= address && address < *end => {
                last + passed(near, address)
            }
            _ => self.firsts.partition_point(|first| *first <= address),
        };
        after - 1
    }
}

/// How many of some starts are at or before an address. It has no branch.
#[inline]
fn passed<K: Ord>(starts: &[K], address: K) -> usize {
    starts.iter().map(|start| u32::from(*start <= address)).sum::<u32>() as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_table_finds_the_range_of_any_addresses_in_any_order(
            ranges in prop::collection::btree_map(any::<u16>(), prop::option::of(0..4u32), 0..600),
            mut addresses in prop::collection::vec(any::<u16>(), 0..600),
            ascending: bool,
        ) {
            let ranges: BTreeMap<_, _> = [(0, None)].into_iter().chain(ranges).collect();
            let row = |row| (Route::new(row as ShardId, 0), Owner { row, ..Owner::default() });
            let (by_row, mut owners) = ([0, 1, 2, 3].map(row), vec![Owner::default()]);
            let table = Table::new(ranges.clone().into_iter(), &by_row, &mut owners);
            addresses.extend(ranges.keys().chain(&[u16::MAX]));
            if ascending {
                addresses.sort_unstable();
            }
            let mut found = Vec::new();
            table.find(addresses.iter().copied(), &mut found);
            prop_assert_eq!(found.len(), addresses.len());
            for (address, (route, range)) in addresses.into_iter().zip(found) {
                let found = (route != Route::NO_CUSTOMER).then(|| (route.shard.into(), owners[range as usize].row));
                let expected = ranges.range(..=address).next_back().unwrap().1.map(|row| (row, row));
                prop_assert_eq!(found, expected);
            }
        }

        #[test]
        fn a_route_never_calls_heavy_what_is_within_its_leeway(packets: u32) {
            prop_assert!(Route::new(0, packets.into()).may_be_light(packets.into()));
        }
    }
}
