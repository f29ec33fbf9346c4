//! A Bloom filter of hosts, subnets and blocks of subnets. What it lets through by mistake is looked up in vain or sent
//! exactly, which costs a little and is never wrong.

use std::marker::PhantomData;

use ipnet::IpNet;

use super::address::{Address, spread};

/// A prefix is entered as a host, as subnets or as blocks: the first of which it takes at most two to the power of this many.
const MOST_ENTRIES: [u8; 3] = [0, 8, 12];
/// The fewest and the most words. Every record reads the filter, so it has only one for each entry or two.
const WORDS: [usize; 2] = [64, 1 << 16];

/// An entry's bits are one of these, rotated. Each has four, and no two are rotations of each other.
const PATTERNS: [u64; 64] = {
    let (mut patterns, mut nth) = ([0; 64], 0);
    while nth < 64 {
        let (first, second) = (1 + nth % 8, 9 + nth / 8);
        patterns[nth] = 1 | 1 << first | 1 << (first + second) | 1 << (2 * first + second + 17 + nth / 8);
        nth += 1;
    }
    patterns
};

pub(super) struct Filter<A> {
    /// A power of two of them.
    words: Box<[u64]>,
    entries: usize,
    /// Whether it has any hosts, subnets and blocks.
    has_level: [bool; 3],
    is_everything: bool,
    family: PhantomData<A>,
}

impl<A: Address> Filter<A> {
    pub(super) fn of(prefixes: impl Iterator<Item = IpNet> + Clone) -> Self {
        let entries: usize =
            prefixes.clone().filter_map(entries::<A>).map(|(_, numbers)| numbers.count()).sum();
        let words = vec![0; entries.next_power_of_two().clamp(WORDS[0], WORDS[1])].into();
        let mut filter =
            Self { words, entries: 0, has_level: [false; 3], is_everything: false, family: PhantomData };
        prefixes.for_each(|prefix| filter.insert(prefix));
        filter
    }

    pub(super) fn insert(&mut self, prefix: IpNet) {
        let Some((level, numbers)) = entries::<A>(prefix) else {
            return self.is_everything |= A::first_of(prefix).is_some();
        };
        self.has_level[level] = true;
        for number in numbers {
            let (word, bits) = self.place(level, number);
            self.words[word] |= bits;
            self.entries += 1;
        }
    }

    /// Whether it should be made anew, with more words.
    pub(super) fn is_crowded(&self) -> bool {
        self.entries > 2 * self.words.len() && self.words.len() < WORDS[1]
    }

    /// An entry's word, and its four bits there.
    #[inline(always)]
    fn place(&self, level: usize, number: u64) -> (usize, u64) {
        let hash = spread(number ^ (level as u64) << 49 ^ (level as u64) << 33, 28);
        (((hash >> 12) * self.words.len()) >> 16, PATTERNS[hash % 64].rotate_left((hash >> 6) as u32))
    }

    #[inline(always)]
    fn has(&self, level: usize, host: A) -> bool {
        self.has_level[level] && {
            let (word, bits) = self.place(level, host.prefix(A::LENGTHS[level]));
            self.words[word] & bits == bits
        }
    }

    #[inline(always)]
    pub(super) fn may_be_in_wider(&self, host: A) -> bool {
        self.has(1, host) | self.has(2, host) | self.is_everything
    }

    #[inline(always)]
    pub(super) fn may_contain(&self, host: A) -> bool {
        self.has(0, host) | self.may_be_in_wider(host)
    }
}

/// The level at which a prefix of this family is entered, and the numbers of its entries.
fn entries<A: Address>(prefix: IpNet) -> Option<(usize, impl Iterator<Item = u64>)> {
    (0..3).find_map(|level| Some((level, A::prefixes(prefix, A::LENGTHS[level], MOST_ENTRIES[level])?)))
}
