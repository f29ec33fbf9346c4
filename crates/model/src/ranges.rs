//! A value for every address, kept as disjoint ranges.
//!
//! A node wakes with cold caches and asks about thousands of addresses, so what counts is how many cache lines
//! an answer touches. Here it is one: a leaf holds the starts of a few ranges together with their values, and
//! the addresses mostly come in order, so the leaf is found by walking a short array.

use std::hint::select_unpredictable;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use prefetch_index::prefetch_index;

/// Ranges in a leaf. With values of four bytes, those of IPv4 fill a cache line.
const LEAF: usize = 8;
/// This many searches go in step, so that none waits for its own last comparison.
const LANES: usize = 4;

/// Ranges are numbered from zero, those of IPv4 first.
#[derive(Clone, Debug)]
pub struct Ranges<V> {
    v4: Table<u32, V>,
    v6: Table<u128, V>,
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
        let v4 = Table::new(&flatten(v4, outside), 0);
        let v6 = Table::new(&flatten(v6, outside), v4.leaves.len() * LEAF);
        Self { v4, v6 }
    }

    /// The same ranges with other values. `each` is called in order of the ranges' numbers.
    pub fn map<W: Copy>(&self, mut each: impl FnMut(V) -> W) -> Ranges<W> {
        Ranges { v4: self.v4.map(&mut each), v6: self.v6.map(&mut each) }
    }

    #[inline]
    pub fn get(&self, address: IpAddr) -> V {
        match address {
            IpAddr::V4(address) => self.v4.get(address.to_bits()),
            IpAddr::V6(address) => self.v6.get(address.to_bits()),
        }
    }

    /// The first address of a range.
    pub fn start(&self, range: u32) -> IpAddr {
        match (range as usize).checked_sub(self.v6.first_range) {
            None => Ipv4Addr::from_bits(self.v4.start(range as usize)).into(),
            Some(range) => Ipv6Addr::from_bits(self.v6.start(range)).into(),
        }
    }

    /// Replaces `found` with the value at each item's address, and the number of its range. Any order of
    /// addresses works, and ascending is quickest.
    #[inline]
    pub fn find<T>(&self, items: &[T], address: impl Fn(&T) -> IpAddr + Copy, found: &mut Vec<(V, u32)>) {
        found.clear();
        for family in items.chunk_by(|a, b| address(a).is_ipv4() == address(b).is_ipv4()) {
            let bits = move |item: &T| match address(item) {
                IpAddr::V4(address) => address.to_bits().into(),
                IpAddr::V6(address) => address.to_bits(),
            };
            match address(&family[0]) {
                IpAddr::V4(_) => self.v4.find(family, |item| bits(item) as u32, found),
                IpAddr::V6(_) => self.v6.find(family, bits, found),
            }
        }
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

#[derive(Clone, Debug)]
struct Table<K, V> {
    /// The first start in each leaf. The very first is zero.
    firsts: Vec<K>,
    leaves: Vec<Leaf<K, V>>,
    first_range: usize,
}

#[derive(Clone, Debug)]
#[repr(align(64))]
struct Leaf<K, V> {
    starts: [K; LEAF],
    values: [V; LEAF],
}

impl<K, V> Leaf<K, V> {
    #[inline]
    fn prefetch(&self) {
        (0..LEAF).step_by(64 / size_of::<K>()).for_each(|at| prefetch_index(&self.starts, at));
        if size_of::<Self>() > 64 {
            prefetch_index(&self.values, 0);
        }
    }
}

impl<K: Copy + Default + Ord, V: Copy> Table<K, V> {
    fn new(ranges: &[(K, V)], first_range: usize) -> Self {
        let leaf = |ranges: &[(K, V)]| {
            // The last leaf is filled up with copies of its last range.
            let ranges: [_; LEAF] = std::array::from_fn(|at| ranges[at.min(ranges.len() - 1)]);
            Leaf { starts: ranges.map(|(start, _)| start), values: ranges.map(|(_, value)| value) }
        };
        let leaves: Vec<_> = ranges.chunks(LEAF).map(leaf).collect();
        Self { firsts: leaves.iter().map(|leaf| leaf.starts[0]).collect(), leaves, first_range }
    }

    fn map<W>(&self, mut each: impl FnMut(V) -> W) -> Table<K, W> {
        let leaves =
            self.leaves.iter().map(|leaf| Leaf { starts: leaf.starts, values: leaf.values.map(&mut each) });
        Table { firsts: self.firsts.clone(), leaves: leaves.collect(), first_range: self.first_range }
    }

    fn start(&self, range: usize) -> K {
        self.leaves[range / LEAF].starts[range % LEAF]
    }

    #[inline]
    fn get(&self, address: K) -> V {
        let leaf = &self.leaves[self.leaf_of(address)];
        leaf.values[passed(&leaf.starts[1..], address)]
    }

    #[inline(never)]
    fn find<T>(&self, items: &[T], address: impl Fn(&T) -> K, found: &mut Vec<(V, u32)>) {
        let before = found.len();
        found.resize(before + items.len(), (self.leaves[0].values[0], 0));
        let found = &mut found[before..];
        let (low, high) = items.iter().map(&address).fold((address(&items[0]), K::default()), |(low, high), address| (low.min(address), high.max(address)));
        let (low, high) = (self.leaf_of(low), self.leaf_of(high));
        for (items, found) in items.chunks(LANES).zip(found.chunks_mut(LANES)) {
            let addresses: [K; LANES] = std::array::from_fn(|at| address(&items[at.min(items.len() - 1)]));
            let (mut leaves, mut left) = ([low; LANES], high - low + 1);
            while left > 1 {
                let half = left / 2;
                for (leaf, address) in leaves.iter_mut().zip(addresses) {
                    *leaf = select_unpredictable(self.firsts[*leaf + half] <= address, *leaf + half, *leaf);
                }
                left -= half;
            }
            for (leaf, (_, number)) in leaves.into_iter().zip(found) {
                self.leaves[leaf].prefetch();
                *number = leaf as u32;
            }
        }
        for (item, (value, number)) in items.iter().zip(found) {
            let leaf = &self.leaves[*number as usize];
            let at = passed(&leaf.starts[1..], address(item));
            (*value, *number) = (leaf.values[at], (self.first_range + *number as usize * LEAF + at) as u32);
        }
    }

    #[inline]
    fn leaf_of(&self, address: K) -> usize {
        self.firsts.partition_point(|first| *first <= address) - 1
    }
}

/// How many of some starts are at or before an address. It has no branch.
#[inline]
fn passed<K: Ord>(starts: &[K], address: K) -> usize {
    starts.iter().map(|start| u32::from(*start <= address)).sum::<u32>() as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn address((ipv6, top): (bool, u16)) -> IpAddr {
        if ipv6 {
            Ipv6Addr::from_bits(u128::from(top) << 112).into()
        } else {
            Ipv4Addr::from_bits(u32::from(top) << 16).into()
        }
    }

    proptest! {
        #[test]
        fn any_addresses_in_any_order_find_their_longest_match(
            prefixes in prop::collection::vec((any::<(bool, u16)>(), 6..=16u8), 0..600),
            mut addresses in prop::collection::vec(any::<(bool, u16)>(), 0..600),
            ascending: bool,
        ) {
            addresses.extend(prefixes.iter().map(|(start, _)| *start).chain([(false, u16::MAX), (true, 0)]));
            if ascending {
                addresses.sort_unstable();
            }
            let prefixes: BTreeSet<_> =
                prefixes.iter().map(|(start, length)| IpNet::new_assert(address(*start), *length).trunc()).collect();
            let ranges = Ranges::longest_match(prefixes.iter().map(|net| (*net, Some(*net))), None);
            let (mut by_number, mut found) = (Vec::new(), Vec::new());
            ranges.map(|value| by_number.push(value));
            ranges.find(&addresses, |top| address(*top), &mut found);
            prop_assert_eq!(found.len(), addresses.len());
            for (address, (value, range)) in addresses.into_iter().map(address).zip(found) {
                let matches = prefixes.iter().copied().filter(|net| net.contains(&address));
                let longest = matches.max_by_key(IpNet::prefix_len);
                prop_assert_eq!([value, ranges.get(address), by_number[range as usize]], [longest; 3]);
                prop_assert!(ranges.start(range) <= address && ranges.get(ranges.start(range)) == longest);
            }
        }
    }
}
