//! A value for every address, kept as disjoint ranges.
//!
//! Collectors and aggregators ask about millions of addresses a second, with caches that are cold at every tick. The
//! ranges lie in pages by address, which copies share. So new values for a prefix cost only the pages that it touches.

mod v4;
mod v6;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};

/// All addresses.
pub const EVERYWHERE: [IpNet; 2] = [
    IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::UNSPECIFIED, 0)),
    IpNet::V6(Ipv6Net::new_assert(Ipv6Addr::UNSPECIFIED, 0)),
];

/// The first address of each range as a number, in order, and its value.
pub(crate) type Runs<V> = Vec<(u128, V)>;

#[derive(Clone, Debug)]
pub struct Ranges<V> {
    v4: Arc<v4::Index<V>>,
    v6: Arc<v6::Index<V>>,
}

impl<V: Copy + PartialEq> Ranges<V> {
    /// Gives every address one value.
    pub fn new(value: V) -> Self {
        Self { v4: v4::Index::new(value).into(), v6: v6::Index::new(value).into() }
    }

    /// Gives a region's addresses new values. The first run begins where the region does.
    pub(crate) fn paint(&mut self, region: IpNet, runs: &[(u128, V)]) {
        let last = number(region.broadcast());
        match region {
            IpNet::V4(_) => Arc::make_mut(&mut self.v4).paint(runs, last),
            IpNet::V6(_) => Arc::make_mut(&mut self.v6).paint(runs, last),
        }
    }

    #[inline]
    pub fn get(&self, address: IpAddr) -> V {
        match address {
            IpAddr::V4(address) => self.v4.span(address.to_bits()).0,
            IpAddr::V6(address) => self.v6.span(address.to_bits()).0,
        }
    }

    /// An address's value, and an address up to which all have that. It is at least the last such address of its subnet.
    #[inline]
    pub fn span(&self, address: IpAddr) -> (V, IpAddr) {
        match address {
            IpAddr::V4(address) => {
                let (value, last) = self.v4.span(address.to_bits());
                (value, Ipv4Addr::from_bits(last).into())
            }
            IpAddr::V6(address) => {
                let (value, last) = self.v6.span(address.to_bits());
                (value, Ipv6Addr::from_bits(last).into())
            }
        }
    }

    /// Replaces `found` with the value at each item's address. The addresses must all be of one family. The searches go in
    /// step, so that their cache misses overlap, and each keeps its place in the number beside its value.
    #[inline]
    pub fn find<T>(&self, items: &[T], address: impl Fn(&T) -> IpAddr, found: &mut Vec<(V, u32)>) {
        found.clear();
        let bits = items.iter().map(|item| number(address(item)));
        if items.first().is_some_and(|item| address(item).is_ipv4()) {
            self.v4.find(bits.map(|bits| bits as u32), found);
        } else {
            self.v6.find(bits, found);
        }
    }
}

#[inline]
pub(crate) fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// The address of a region's family with this number.
pub(crate) fn address_in(region: IpNet, number: u128) -> IpAddr {
    match region {
        IpNet::V4(_) => Ipv4Addr::from_bits(number as u32).into(),
        IpNet::V6(_) => Ipv6Addr::from_bits(number).into(),
    }
}

/// Turns the nested prefixes inside a region into runs, each with the value of its longest match. They must be sorted.
pub(crate) fn flatten<V: Copy>(
    region: IpNet,
    prefixes: impl Iterator<Item = (IpNet, V)>,
    outside: V,
) -> Runs<V> {
    let (mut runs, last) = (vec![(number(region.network()), outside)], number(region.broadcast()));
    let mut begin = |start, value| {
        runs.pop_if(|(latest, _)| *latest == start);
        runs.push((start, value));
    };
    let mut enclosing: Vec<(u128, V)> = Vec::new();
    for next in prefixes.map(Some).chain([None]) {
        let until = next.map_or(last, |(prefix, _)| number(prefix.network()));
        while let Some((end, _)) = enclosing.pop_if(|(end, _)| *end < until) {
            begin(end + 1, enclosing.last().map_or(outside, |(_, value)| *value));
        }
        if let Some((prefix, value)) = next {
            begin(until, value);
            enclosing.push((number(prefix.broadcast()), value));
        }
    }
    runs
}

/// Some runs that end at `end`, with others painted over them up to `last`. Neighbours with one value are joined.
fn splice<V: Copy + PartialEq>(old: &[(u128, V)], end: u128, new: &[(u128, V)], last: u128) -> Runs<V> {
    let before = &old[..old.partition_point(|(start, _)| *start < new[0].0)];
    let (through, after) =
        old.split_at(old.partition_point(|(start, _)| *start <= last.saturating_add(1).min(end)));
    let resumed = through.last().filter(|_| last < end).map(|(_, value)| (last + 1, *value));
    let mut runs = [before, new, resumed.as_slice(), after].concat();
    runs.dedup_by(|later, earlier| later.1 == earlier.1);
    runs
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// Addresses crowd at the edges of every table, and a subnet can have more ranges than one vector.
    fn address() -> impl Strategy<Value = u32> {
        let near = |edges: [u8; 4]| prop::sample::select(edges.to_vec());
        let top = prop_oneof![6 => Just([10, 16, 0]), 1 => Just([255; 3]), 3 => [near([0, 10, 11, 255]), near([0, 15, 16, 255]), near([0, 63, 64, 255])]];
        (top, any::<u8>()).prop_map(|([a, b, c], d)| u32::from_be_bytes([a, b, c, d]))
    }

    proptest! {
        #[test]
        fn every_address_at_a_prefixs_edge_gets_its_longest_match_whether_painted_whole_or_in_parts(
            nets in prop::collection::vec((address(), prop_oneof![0..=32u8, Just(32)], 1..6u8), 0..80),
            is_v6: bool,
        ) {
            let widen = |bits: u32| match is_v6 {
                true => IpAddr::from(Ipv6Addr::from_bits(u128::from(bits) << 96)),
                false => Ipv4Addr::from_bits(bits).into(),
            };
            let edges = nets.iter().flat_map(|&(bits, length, _)| {
                let host = u32::MAX.checked_shr(length.into()).unwrap_or(0);
                [(bits & !host).wrapping_sub(1), bits & !host, bits, bits | host, (bits | host).wrapping_add(1)]
            });
            let (edges, mut found): (Vec<_>, _) = (edges.map(widen).collect(), Vec::new());
            let (mut all, mut whole, mut in_parts) = (BTreeMap::new(), Ranges::new(0), Ranges::new(0));
            let longest = |all: &BTreeMap<IpNet, u8>, net: IpNet| all.iter().rfind(|it| it.0.contains(&net)).map_or(0, |it| *it.1);
            for (bits, length, value) in nets {
                let region = IpNet::new_assert(widen(bits), length).trunc();
                all.insert(region, value);
                let inside = all.iter().filter(|it| region.contains(it.0)).map(|(net, value)| (*net, *value));
                in_parts.paint(region, &flatten(region, inside, 0));
            }
            let everywhere = EVERYWHERE[usize::from(is_v6)];
            whole.paint(everywhere, &flatten(everywhere, all.clone().into_iter(), 0));
            for ranges in [whole, in_parts] {
                ranges.find(&edges, |address| *address, &mut found);
                prop_assert_eq!(found.len(), edges.len());
                for (address, (value, _)) in edges.iter().zip(&found) {
                    let (spanned, last) = ranges.span(*address);
                    prop_assert_eq!([*value, ranges.get(*address), spanned], [longest(&all, (*address).into()); 3]);
                    let mut within = edges.iter().chain([&last]).filter(|it| (address..=&last).contains(it));
                    prop_assert!(last >= *address && within.all(|it| ranges.get(*it) == spanned));
                }
            }
        }
    }
}
