//! Adds up values with equal keys, as far as that is cheap.
//!
//! Most keys come once, and a few come all the time. A hash table would grow with the first kind and miss the
//! processor's cache. This remembers only where each hash was last seen, so a key may end up in several entries.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;

const SLOTS: usize = 1 << 10;

pub(crate) struct Combiner<K, V> {
    entries: Vec<(K, V)>,
    /// Places in `entries`, which may be out of date.
    slots: Box<[u32; SLOTS]>,
}

impl<K, V> Default for Combiner<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), slots: Box::new([0; _]) }
    }
}

impl<K: Eq + Hash, V: Default> Combiner<K, V> {
    #[inline(always)]
    pub(crate) fn entry(&mut self, key: K) -> &mut V {
        let slot = &mut self.slots[FixedState::default().hash_one(&key) as usize % SLOTS];
        if self.entries.get(*slot as usize).is_none_or(|(there, _)| *there != key) {
            *slot = self.entries.len() as u32;
            self.entries.push((key, V::default()));
        }
        &mut self.entries[*slot as usize].1
    }

    /// In the order of their first coming.
    pub(crate) fn entries(&self) -> &[(K, V)] {
        &self.entries
    }

    /// Has later values start new entries. Earlier ones have left the processor's cache, and looking at them would cost more.
    pub(crate) fn start_afresh(&mut self) {
        self.slots.fill(u32::MAX);
    }

    /// Takes out the entries of some keys.
    pub(crate) fn extract(&mut self, is_taken: impl Fn(&K) -> bool) -> Vec<(K, V)> {
        let taken = self.entries.extract_if(.., |(key, _)| is_taken(key)).collect();
        self.entries.shrink_to(4 * self.entries.len());
        taken
    }

    pub(crate) fn clear(&mut self) {
        let count = self.entries.len().max(SLOTS);
        self.entries.clear();
        if self.entries.capacity() > 16 * count {
            self.entries.shrink_to(4 * count);
        }
    }
}
