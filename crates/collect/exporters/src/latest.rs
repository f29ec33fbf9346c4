//! A memory of the keys that were used last.
//!
//! A table with a fixed place for each key forgets the same few again and again, so their floods would never be proved.

use foldhash::HashMap;

/// A key is kept until at least so many others have been used since. Two full maps take 13 MB.
const KEPT: usize = 225_000;

#[derive(Default)]
pub(crate) struct Latest<V> {
    young: HashMap<u64, V>,
    old: HashMap<u64, V>,
}

impl<V: Copy> Latest<V> {
    pub(crate) fn get_or(&mut self, key: u64, new: V) -> &mut V {
        if self.young.len() >= KEPT {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.entry(key).or_insert_with(|| self.old.get(&key).copied().unwrap_or(new))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_keeps_coming_is_kept_and_the_others_are_forgotten() {
        let (mut latest, mut others) = (Latest::default(), 1..);
        for round in 0..5 {
            assert_eq!(std::mem::replace(latest.get_or(0, 0), round + 1), round);
            others.by_ref().take(KEPT - 1).for_each(|key| _ = latest.get_or(key, 7));
        }
        assert_eq!(*latest.get_or(1, 0), 0);
    }
}
