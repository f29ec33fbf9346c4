//! Who owns an address.
//!
//! Nested prefixes are flattened into disjoint ranges, so the longest match is a search in one sorted array.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Action, Level, Limit, Limits};

/// A row's position in one version of the customer file, sorted by prefix.
pub type RowId = u32;

const NO_ROW: RowId = RowId::MAX;

/// A row of the customer file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub customer: String,
    pub prefix: IpNet,
    pub limits: Limits,
    /// What a rule does to the traffic that it matches.
    pub action: Action,
    /// Floods are reported and not blocked.
    pub alert_only: bool,
    /// The customer accepts blackhole routes, which drop everything.
    pub blackhole: bool,
}

impl Row {
    /// The target at `level` that holds `address`. It is never wider than the row.
    pub fn target(&self, level: Level, address: IpAddr) -> IpNet {
        match level {
            Level::Host => address.into(),
            Level::Subnet if subnet_of(address).prefix_len() > self.prefix.prefix_len() => subnet_of(address),
            Level::Subnet | Level::Prefix => self.prefix,
        }
    }

    /// The limit on one of this row's targets. A narrow row is its own subnet, and perhaps its own host;
    /// then each of those limits applies to it.
    pub fn limit(&self, target: IpNet) -> Limit {
        let address = target.addr();
        [
            (Level::Host, self.limits.host),
            (Level::Subnet, self.limits.subnet),
            (Level::Prefix, self.limits.prefix),
        ]
        .into_iter()
        .filter(|(level, _)| self.target(*level, address) == target)
        .map(|(_, limit)| limit)
        .reduce(Limit::tighter)
        .unwrap_or(self.limits.prefix)
    }
}

/// The /24 or /48 that holds an address.
pub fn subnet_of(address: IpAddr) -> IpNet {
    IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc()
}

/// A number that differs for every /24 and /48.
#[inline]
pub fn subnet_key(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => u64::from(address.to_bits() >> 8),
        IpAddr::V6(address) => (address.to_bits() >> 80) as u64 | 1 << 48,
    }
}

/// The customer file, indexed for the longest match.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<Row>", into = "Vec<Row>")]
pub struct Customers {
    rows: Vec<Row>,
    v4: Ranges<u32>,
    /// Made at the first lookup, which many nodes never do.
    v4_index: OnceLock<SubnetIndex>,
    v6: Ranges<u128>,
}

impl Customers {
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    #[inline]
    pub fn row(&self, id: RowId) -> &Row {
        &self.rows[id as usize]
    }

    /// The row that owns an address.
    #[inline]
    pub fn owner(&self, address: IpAddr) -> Option<RowId> {
        match address {
            IpAddr::V4(address) => {
                let candidates =
                    self.v4_index.get_or_init(|| SubnetIndex::of(&self.v4.starts)).ranges(address.to_bits());
                self.v4.owner(address.to_bits(), candidates)
            }
            IpAddr::V6(address) => self.v6.owner(address.to_bits(), 0..=self.v6.starts.len() - 1),
        }
    }

    /// The first address and the owner of each range of IPv4 addresses, in order from zero.
    pub fn v4_ranges(&self) -> impl Iterator<Item = (u32, Option<RowId>)> {
        self.v4.iter()
    }

    /// The same for IPv6.
    pub fn v6_ranges(&self) -> impl Iterator<Item = (u128, Option<RowId>)> {
        self.v6.iter()
    }

    /// The narrowest row that holds the whole of `target`.
    pub fn covering(&self, target: IpNet) -> Option<RowId> {
        std::iter::successors(Some(target.trunc()), IpNet::supernet)
            .find_map(|net| self.rows.binary_search_by_key(&net, |row| row.prefix).ok())
            .map(|index| index as RowId)
    }

    /// The rows whose prefixes lie inside `target` or equal it, each before those nested in it.
    pub fn inside(&self, target: IpNet) -> impl Iterator<Item = &Row> {
        let target = target.trunc();
        let first = self.rows.partition_point(|row| row.prefix < target);
        self.rows[first..].iter().take_while(move |row| target.contains(&row.prefix))
    }
}

impl PartialEq for Customers {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl Eq for Customers {}

impl From<Vec<Row>> for Customers {
    /// The rows' prefixes must be distinct and have no host bits set.
    fn from(mut rows: Vec<Row>) -> Self {
        rows.sort_by_key(|row| row.prefix);
        let (mut v4, mut v6) = (Vec::new(), Vec::new());
        for (id, row) in (0..).zip(&rows) {
            match row.prefix {
                IpNet::V4(net) => {
                    v4.push((net.network().to_bits(), net.broadcast().to_bits().checked_add(1), id))
                }
                IpNet::V6(net) => {
                    v6.push((net.network().to_bits(), net.broadcast().to_bits().checked_add(1), id))
                }
            }
        }
        Self { rows, v4: Ranges::flatten(v4), v4_index: OnceLock::new(), v6: Ranges::flatten(v6) }
    }
}

impl From<Customers> for Vec<Row> {
    fn from(customers: Customers) -> Self {
        customers.rows
    }
}

/// `owners[i]` owns the addresses from `starts[i]` up to the next start. The first start is zero.
#[derive(Clone, Debug)]
struct Ranges<K> {
    starts: Vec<K>,
    owners: Vec<RowId>,
}

impl<K: Copy + Default + Ord> Ranges<K> {
    /// Takes each prefix as its first address and the one after its last, sorted with the widest first.
    fn flatten(prefixes: Vec<(K, Option<K>, RowId)>) -> Self {
        let mut ranges = Self { starts: vec![K::default()], owners: vec![NO_ROW] };
        let mut enclosing: Vec<(Option<K>, RowId)> = Vec::new();
        for next in prefixes.into_iter().map(Some).chain([None]) {
            while let Some(&(Some(end), _)) = enclosing.last()
                && next.is_none_or(|(start, ..)| end <= start)
            {
                enclosing.pop();
                ranges.begin(end, enclosing.last().map_or(NO_ROW, |(_, id)| *id));
            }
            if let Some((start, end, id)) = next {
                ranges.begin(start, id);
                enclosing.push((end, id));
            }
        }
        ranges
    }

    fn begin(&mut self, start: K, owner: RowId) {
        if self.starts.last() == Some(&start) {
            self.starts.pop();
            self.owners.pop();
        }
        self.starts.push(start);
        self.owners.push(owner);
    }

    fn iter(&self) -> impl Iterator<Item = (K, Option<RowId>)> {
        self.starts
            .iter()
            .zip(&self.owners)
            .map(|(start, owner)| (*start, (*owner != NO_ROW).then_some(*owner)))
    }

    /// `candidates` are the ranges among which the address is known to be.
    #[inline]
    fn owner(&self, address: K, candidates: RangeInclusive<usize>) -> Option<RowId> {
        let (first, last) = candidates.into_inner();
        let owner =
            self.owners[first + self.starts[first + 1..last + 1].partition_point(|start| *start <= address)];
        (owner != NO_ROW).then_some(owner)
    }
}

/// Narrows the search for an IPv4 address to the ranges of its /16, or of its /24 where the /16 has many.
#[derive(Clone, Debug)]
struct SubnetIndex {
    /// For each /16, the range of its first address, and where its /24s start in `subnets`, if they are there.
    blocks: Vec<(u32, Option<u32>)>,
    /// The range of the first address of each /24 of a block, and of the next block.
    subnets: Vec<u32>,
}

impl SubnetIndex {
    const MANY_RANGES: u32 = 32;

    fn of(starts: &[u32]) -> Self {
        let range_of = |address: u64| starts.partition_point(|start| u64::from(*start) <= address) as u32 - 1;
        let mut subnets = Vec::new();
        let block = |block: u64| {
            let (first, next) = (range_of(block << 16), range_of((block + 1) << 16));
            let place = (next - first > Self::MANY_RANGES).then(|| {
                subnets.extend((0..=256).map(|subnet| range_of((block << 16) + (subnet << 8))));
                subnets.len() as u32 - 257
            });
            (first, place)
        };
        Self { blocks: (0..=1 << 16).map(block).collect(), subnets }
    }

    #[inline]
    fn ranges(&self, address: u32) -> RangeInclusive<usize> {
        let block = (address >> 16) as usize;
        match self.blocks[block] {
            (first, None) => first as usize..=self.blocks[block + 1].0 as usize,
            (_, Some(place)) => {
                let subnet = (place + (address >> 8 & 0xff)) as usize;
                self.subnets[subnet] as usize..=self.subnets[subnet + 1] as usize
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::Ipv4Addr;

    use proptest::prelude::*;

    use super::*;

    fn row(prefix: IpNet) -> Row {
        let limit = |pps| Limit { pps, bps: u64::MAX };
        let limits = Limits { host: limit(300), subnet: limit(200), prefix: limit(400), by_class: vec![] };
        Row {
            customer: "a".into(),
            prefix,
            limits,
            action: Action::Drop,
            alert_only: false,
            blackhole: false,
        }
    }

    #[test]
    fn a_narrow_row_is_held_to_every_limit_that_names_it() {
        let pps =
            |prefix: &str, target: &str| row(prefix.parse().unwrap()).limit(target.parse().unwrap()).pps;
        assert_eq!(pps("10.0.0.1/32", "10.0.0.1/32"), 200);
        assert_eq!(pps("10.0.0.0/25", "10.0.0.1/32"), 300);
        assert_eq!(pps("10.0.0.0/25", "10.0.0.0/25"), 200);
        assert_eq!(pps("10.0.0.0/16", "10.0.0.0/16"), 400);
    }

    #[test]
    fn a_crowded_block_gives_the_same_owners_as_a_search_of_the_rows() {
        let address = |offset: u32| IpAddr::from(Ipv4Addr::from_bits(0x0a00_ff00 + offset));
        let hosts = (0..70_000).step_by(255).map(|offset| address(offset).into());
        let nets = hosts.chain(["10.0.0.0/15", "10.1.3.0/24"].map(|net| net.parse().unwrap()));
        let customers = Customers::from(nets.map(row).collect::<Vec<_>>());
        for address in (0..70_000).map(address) {
            assert_eq!(customers.owner(address), customers.covering(address.into()), "{address}");
        }
    }

    proptest! {
        #[test]
        fn the_owner_is_the_longest_match(nets in prop::collection::vec((any::<u8>(), 0..=8u8), 0..24)) {
            let address = |top: u8| IpAddr::from(Ipv4Addr::new(top, 255, 255, 255));
            let nets: BTreeSet<_> = nets.iter().map(|(top, len)| IpNet::new_assert(address(*top), *len).trunc()).collect();
            let customers = Customers::from(nets.iter().copied().map(row).collect::<Vec<_>>());
            for address in (0..=255).map(address) {
                let longest = nets.iter().filter(|net| net.contains(&address)).max_by_key(|net| net.prefix_len());
                prop_assert_eq!(customers.owner(address).map(|id| &customers.row(id).prefix), longest);
                prop_assert_eq!(customers.covering(address.into()), customers.owner(address));
            }
        }
    }
}
