//! A queue that is written once, in order, and read by subnet.
//!
//! Each item is chained to the last one whose subnet has the same hash. So adding one touches only the end of the queue and a
//! small table, and nothing is ever moved.

use std::collections::VecDeque;

use ipnet::IpNet;
use itertools::Itertools;

use super::address::{Address, spread};

const GROUP_BITS: u8 = 12;
/// More chains than this take longer to follow than the whole queue takes to read.
const MOST_FOLLOWED: usize = 128;
/// A step along a chain takes as long as reading so many hosts in order.
const STEP_COSTS: usize = 16;
/// So many specimens fill 32 KiB.
const CHUNK: usize = 910;

/// The chains that hold some prefixes' items, or `None` for the whole queue.
pub(super) struct Groups(Option<Vec<usize>>);

impl Groups {
    pub(super) const ALL: Self = Self(None);

    pub(super) fn of<A: Address>(prefixes: impl Iterator<Item = IpNet>) -> Self {
        let own = prefixes.filter(|prefix| A::first_of(*prefix).is_some());
        let subnets: Option<Vec<_>> =
            own.map(|prefix| A::prefixes(prefix, A::LENGTHS[1], MOST_FOLLOWED.ilog2() as u8)).collect();
        let groups =
            subnets.map(|it| it.into_iter().flatten().map(group_of).unique().take(MOST_FOLLOWED + 1));
        Self(groups.map(Vec::from_iter).filter(|groups| groups.len() <= MOST_FOLLOWED))
    }
}

#[inline(always)]
fn group_of(subnet: u64) -> usize {
    spread(subnet, GROUP_BITS.into())
}

/// A storm has all hosts searched at each tick, so they are listed apart.
struct Chunk<A, T> {
    /// Each with how far back the last of its chain is, or zero.
    hosts: Vec<(A, u32)>,
    items: Vec<T>,
}

impl<A, T> Chunk<A, T> {
    fn new() -> Self {
        Self { hosts: Vec::with_capacity(CHUNK), items: Vec::with_capacity(CHUNK) }
    }
}

/// Items are numbered as they come.
pub(super) struct Chains<A, T> {
    full: VecDeque<Chunk<A, T>>,
    open: Chunk<A, T>,
    /// The number of the first item in memory, of the first that may be read, and of the next.
    base: u64,
    first: u64,
    pub(super) next: u64,
    /// The number of the first that has yet to be chained, and that of each chain's last.
    unchained: u64,
    lasts: Box<[u64; 1 << GROUP_BITS]>,
}

impl<A: Address, T> Chains<A, T> {
    pub(super) fn new() -> Self {
        let lasts = vec![0; 1 << GROUP_BITS].try_into().expect("it has that length");
        Self { full: VecDeque::new(), open: Chunk::new(), base: 1, first: 1, next: 1, unchained: 1, lasts }
    }

    #[inline(always)]
    pub(super) fn push(&mut self, host: A, item: T) {
        self.open.hosts.push((host, 0));
        self.open.items.push(item);
        self.next += 1;
        if self.open.items.len() == CHUNK {
            self.turn();
        }
    }

    #[cold]
    fn turn(&mut self) {
        self.full.push_back(std::mem::replace(&mut self.open, Chunk::new()));
    }

    /// Lets the newest items be read by group. In a loop of its own, the table's cache misses overlap.
    pub(super) fn chain(&mut self) {
        let from = (self.unchained - self.base) as usize;
        let chunks = self.full.range_mut((from / CHUNK).min(self.full.len())..).chain([&mut self.open]);
        for chunk in chunks {
            let chained = (self.unchained - self.base) as usize % CHUNK;
            for ((host, back), number) in chunk.hosts[chained..].iter_mut().zip(self.unchained..) {
                let last = std::mem::replace(&mut self.lasts[group_of(host.prefix(A::LENGTHS[1]))], number);
                *back = (number - last).try_into().unwrap_or(0);
            }
            self.unchained += (chunk.hosts.len() - chained) as u64;
        }
    }

    /// Only chained items may be forgotten.
    pub(super) fn forget_before(&mut self, number: u64) {
        self.first = self.first.max(number);
        while self.full.pop_front_if(|_| self.base + CHUNK as u64 <= self.first).is_some() {
            self.base += CHUNK as u64;
        }
    }

    /// Visits the wanted items of some groups, each with its number. Returns the work, in hosts read.
    pub(super) fn read(
        &self,
        groups: &Groups,
        is_wanted: impl Fn(A) -> bool,
        mut each: impl FnMut(u64, A, &T),
    ) -> usize {
        let Groups(Some(groups)) = groups else {
            for (chunk, base) in self.full.iter().chain([&self.open]).zip((self.base..).step_by(CHUNK)) {
                let hosts = chunk.hosts.iter().enumerate().skip(self.first.saturating_sub(base) as usize);
                for (place, (host, _)) in hosts.filter(|(_, (host, _))| is_wanted(*host)) {
                    each(base + place as u64, *host, &chunk.items[place]);
                }
            }
            return (self.next - self.first) as usize;
        };
        // The chains are followed in step, so that their cache misses overlap.
        let (mut numbers, mut steps) = (Vec::from_iter(groups.iter().map(|group| self.lasts[*group])), 0);
        while !numbers.is_empty() {
            steps += numbers.len();
            numbers.retain_mut(|number| {
                if *number < self.first {
                    return false;
                }
                let place = (*number - self.base) as usize;
                let chunk = self.full.get(place / CHUNK).unwrap_or(&self.open);
                let (host, back) = chunk.hosts[place % CHUNK];
                if is_wanted(host) {
                    each(*number, host, &chunk.items[place % CHUNK]);
                }
                *number -= u64::from(back);
                back > 0
            });
        }
        steps * STEP_COSTS
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn chains_and_the_whole_queue_both_give_a_prefixs_items_that_are_not_forgotten() {
        let host = |number: u64| Ipv4Addr::from_bits((10 << 24) + (number * 7919 % (1 << 18)) as u32);
        let mut chains = Chains::new();
        for numbers in [1..911, 911..912, 912..912, 912..20_000, 20_000..50_000] {
            numbers.for_each(|number| chains.push(host(number), number));
            chains.chain();
        }
        chains.forget_before(12_345);
        for prefix in ["10.0.7.0/24", "10.2.0.0/17", "10.1.0.0/16", "11.0.0.0/24"] {
            let (prefix, mut found): (IpNet, _) = (prefix.parse().unwrap(), Vec::new());
            let is_inside = |host: Ipv4Addr| prefix.contains(&std::net::IpAddr::V4(host));
            chains.read(&Groups::of::<Ipv4Addr>([prefix].into_iter()), is_inside, |number, _, item| {
                assert_eq!(number, *item);
                found.push(number);
            });
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter((12_345..50_000).filter(|it| is_inside(host(*it)))), "{prefix}");
        }
    }
}
