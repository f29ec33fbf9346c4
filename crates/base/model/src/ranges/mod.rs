//! A value for every address, kept as disjoint ranges.
//!
//! Collectors and aggregators ask about millions of addresses a second, with caches that are cold at every tick.

mod v4;
mod v6;

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use ipnet::IpNet;
use prefetch_index::prefetch_index;

/// Ranges are numbered from zero, those of IPv4 first.
#[derive(Clone, Debug)]
pub struct Ranges<V> {
    v4: Arc<v4::Index>,
    v6: Arc<v6::Index>,
    first_v6: usize,
    values: Vec<V>,
}

impl<V: Copy> Ranges<V> {
    /// Gives each address the value of its longest match, or else `outside`. The prefixes must be sorted.
    pub(crate) fn longest_match(prefixes: impl Iterator<Item = (IpNet, V)>, outside: V) -> Self {
        let (mut v4, mut v6) = (Vec::new(), Vec::new());
        for (prefix, value) in prefixes {
            match prefix {
                IpNet::V4(net) => {
                    v4.push((net.network().to_bits(), net.broadcast().to_bits().checked_add(1), value))
                }
                IpNet::V6(net) => {
                    v6.push((net.network().to_bits(), net.broadcast().to_bits().checked_add(1), value))
                }
            }
        }
        let ((v4, mut values), v6) = (v4::Index::new(&flatten(v4, outside)), flatten(v6, outside));
        let (first_v6, starts) = (values.len(), v6.iter().map(|(start, _)| *start).collect());
        values.extend(v6.iter().map(|(_, value)| *value));
        Self { v4: Arc::new(v4), v6: Arc::new(v6::Index { starts }), first_v6, values }
    }

    /// The same ranges with other values. `each` is called in order of the ranges' numbers.
    pub fn map<W>(&self, each: impl FnMut(V) -> W) -> Ranges<W> {
        let values = self.values.iter().copied().map(each).collect();
        Ranges { v4: self.v4.clone(), v6: self.v6.clone(), first_v6: self.first_v6, values }
    }

    /// By the number of each range.
    pub fn values(&self) -> &[V] {
        &self.values
    }

    #[inline]
    pub fn get(&self, address: IpAddr) -> V {
        self.values[match address {
            IpAddr::V4(address) => self.v4.number(address.to_bits()) as usize,
            IpAddr::V6(address) => self.first_v6 + self.v6.numbers([address.to_bits()])[0],
        }]
    }

    /// The first address of a range, if it is one of IPv6.
    pub fn v6_start(&self, range: u32) -> Option<Ipv6Addr> {
        Some(Ipv6Addr::from_bits(self.v6.starts[(range as usize).checked_sub(self.first_v6)?]))
    }

    /// Replaces `found` with the value at each item's address, and the number of its range. The addresses must all
    /// be of one family.
    #[inline]
    pub fn find<T>(&self, items: &[T], address: impl Fn(&T) -> IpAddr, found: &mut Vec<(V, u32)>) {
        let bits = |item| match address(item) {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        let later = |number: usize| {
            prefetch_index(&self.values, number);
            (self.values[0], number as u32)
        };
        found.clear();
        if items.first().is_some_and(|item| address(item).is_ipv4()) {
            found.extend(items.iter().map(|item| later(self.v4.number(bits(item) as u32) as usize)));
        } else {
            for items in items.chunks(v6::LANES) {
                let lanes: [_; v6::LANES] = std::array::from_fn(|at| items.get(at).map_or(0, bits));
                let numbers = self.v6.numbers(lanes);
                found.extend(numbers[..items.len()].iter().map(|number| later(self.first_v6 + number)));
            }
        }
        found.iter_mut().for_each(|(value, number)| *value = self.values[*number as usize]);
    }
}

/// Turns nested prefixes into the start and the value of each range, from zero up. A prefix is its first address
/// and the one after its last, and the widest come first.
fn flatten<K: Copy + Default + Ord, V: Copy>(prefixes: Vec<(K, Option<K>, V)>, outside: V) -> Vec<(K, V)> {
    let mut ranges = vec![(K::default(), outside)];
    let mut begin = |start, value| {
        ranges.pop_if(|(last, _)| *last == start);
        ranges.push((start, value));
    };
    let mut enclosing: Vec<(Option<K>, V)> = Vec::new();
    for next in prefixes.into_iter().map(Some).chain([None]) {
        while let Some(&(Some(end), _)) = enclosing.last()
            && next.is_none_or(|(start, ..)| end <= start)
        {
            enclosing.pop();
            begin(end, enclosing.last().map_or(outside, |(_, value)| *value));
        }
        if let Some((start, end, value)) = next {
            begin(start, value);
            enclosing.push((end, value));
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::Ipv4Addr;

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
        fn every_address_at_a_prefixs_edge_gets_its_longest_match(
            nets in prop::collection::vec((address(), prop_oneof![0..=32u8, Just(32)]), 0..80),
            is_v6: bool,
        ) {
            let widen = |bits: u32| match is_v6 {
                true => IpAddr::from(Ipv6Addr::from_bits(u128::from(bits) << 96)),
                false => Ipv4Addr::from_bits(bits).into(),
            };
            let edges = nets.iter().flat_map(|&(bits, length)| {
                let host = u32::MAX.checked_shr(length.into()).unwrap_or(0);
                [(bits & !host).wrapping_sub(1), bits & !host, bits, bits | host, (bits | host).wrapping_add(1)]
            });
            let (edges, mut found): (Vec<_>, _) = (edges.map(widen).collect(), Vec::new());
            let nets: BTreeSet<_> = nets.iter().map(|(bits, length)| IpNet::new_assert(widen(*bits), *length).trunc()).collect();
            let ranges = Ranges::longest_match(nets.iter().map(|net| (*net, Some(*net))), None);
            ranges.find(&edges, |address| *address, &mut found);
            prop_assert_eq!(found.len(), edges.len());
            let mut by_number = Vec::new();
            ranges.map(|value| by_number.push(value));
            for (address, (value, range)) in edges.into_iter().zip(found) {
                let longest = nets.iter().copied().filter(|net| net.contains(&address)).max_by_key(IpNet::prefix_len);
                prop_assert_eq!([value, ranges.get(address), by_number[range as usize]], [longest; 3]);
                let start = ranges.v6_start(range).map(IpAddr::V6);
                prop_assert_eq!(start.is_some(), is_v6);
                prop_assert!(start.is_none_or(|start| start <= address && ranges.get(start) == longest));
            }
        }
    }
}
