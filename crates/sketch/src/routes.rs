//! Where a plan sends each address's traffic.
//!
//! A collector wakes with cold caches and asks about thousands of addresses, so what counts is how many
//! cache lines an answer touches. Here it is one: a leaf holds the starts of a few ranges together with
//! their routes, and the addresses come in order, so the leaf is found by walking a short array.

use std::net::IpAddr;

use floodwall_model::{Plan, Role, RowId, ShardId};

use crate::hold::Leeway;

/// Ranges in a leaf. Those of IPv4 fill a cache line.
const LEAF: usize = 8;

/// What is read for every entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) shard: ShardId,
    /// The packets of a host's leeway, rounded up, as the high half of an `f32`.
    light_packets: u16,
}

impl Route {
    pub(crate) const NO_CUSTOMER: Self = Self { shard: ShardId::MAX, light_packets: 0 };

    fn new(shard: ShardId, light_packets: u64) -> Self {
        Self { shard, light_packets: (light_packets as f32).to_bits().div_ceil(1 << 16) as u16 }
    }

    /// False if an entry with this many packets is certainly past its host's leeway.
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

/// The leaves in which the last addresses of each family were found.
#[derive(Default)]
pub(crate) struct Cursor([usize; 2]);

impl Routes {
    pub(crate) fn of(plan: &Plan) -> Self {
        let collectors = plan.with_role(Role::Collector).count() as u64;
        let by_row: Vec<_> = (0..)
            .zip(plan.customers.rows())
            .map(|(id, row)| {
                let leeway = Leeway::of(row, collectors);
                let many_hosts = row.prefix.prefix_len() < row.prefix.max_prefix_len();
                (Route::new(plan.shard_of(row), leeway.host().packets), Owner { row: id, many_hosts, leeway })
            })
            .collect();
        let mut owners = Vec::new();
        let v4 = Table::new(plan.customers.v4_ranges(), &by_row, &mut owners);
        let v6 = Table::new(plan.customers.v6_ranges(), &by_row, &mut owners);
        owners.shrink_to_fit();
        Self { v4, v6, owners }
    }

    /// An address's route, and the number of its range. Any order of addresses works; ascending is quickest.
    #[inline]
    pub(crate) fn find(&self, address: IpAddr, cursor: &mut Cursor) -> (Route, u32) {
        match address {
            IpAddr::V4(address) => self.v4.find(address.to_bits(), &mut cursor.0[0]),
            IpAddr::V6(address) => self.v6.find(address.to_bits(), &mut cursor.0[1]),
        }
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

impl<K: Copy + Ord> Table<K> {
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

    /// No branch depends on what is in the leaf, so the misses of successive calls overlap.
    #[inline]
    fn find(&self, address: K, cursor: &mut usize) -> (Route, u32) {
        let passed = |starts: &[K]| starts.iter().filter(|start| **start <= address).count();
        *cursor = match self.firsts[*cursor..].first_chunk::<{ 2 * LEAF }>() {
            Some(near @ [first, .., last]) if *first <= address && address < *last => *cursor + passed(near),
            _ => self.firsts.partition_point(|first| *first <= address),
        } - 1;
        let leaf = &self.leaves[*cursor];
        let at = passed(&leaf.starts[1..]);
        (leaf.routes[at], (self.first_range + *cursor * LEAF + at) as u32)
    }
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
            let mut cursor = 0;
            for address in addresses {
                let (route, range) = table.find(address, &mut cursor);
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
