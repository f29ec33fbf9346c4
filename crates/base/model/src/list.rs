//! The lists whose length an operator sets. Each flood asks about them, so no question may go through all of one.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

/// A vector that keeps what has been worked out from it, until it is changed. Its copies share both.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct List<T> {
    items: Arc<Vec<T>>,
    #[serde(skip)]
    known: Arc<Known>,
}

#[derive(Clone, Debug, Default)]
struct Known {
    digest: OnceLock<u64>,
    print: OnceLock<u64>,
    outermost: OnceLock<Vec<IpNet>>,
}

impl<T: Hash> List<T> {
    pub fn digest(&self) -> u64 {
        *self.known.digest.get_or_init(|| {
            let mut hasher = Xxh3Default::new();
            self.items.hash(&mut hasher);
            hasher.finish()
        })
    }
}

impl<T: Serialize> List<T> {
    pub(crate) fn print(&self) -> u64 {
        *self.known.print.get_or_init(|| crate::print_of(&self.items))
    }
}

impl List<IpNet> {
    /// Of the [`outermost`] ranges, those that are [`touching`] a target.
    pub fn touching(&self, target: IpNet) -> &[IpNet] {
        touching(self.known.outermost.get_or_init(|| outermost(self.items.iter().copied())), target)
    }
}

/// The ranges that lie inside no other of them, sorted.
pub fn outermost(ranges: impl IntoIterator<Item = IpNet>) -> Vec<IpNet> {
    let mut ranges: Vec<_> = ranges.into_iter().map(|range| range.trunc()).collect();
    ranges.sort();
    ranges.dedup_by(|inner, outer| outer.contains(&*inner));
    ranges
}

/// The one range that holds a target, or else those inside it. The ranges must be sorted, with none inside another.
pub fn touching(ranges: &[IpNet], target: IpNet) -> &[IpNet] {
    let later = &ranges[ranges.partition_point(|range| range.broadcast() < target.network())..];
    &later[..later.partition_point(|range| range.network() <= target.broadcast())]
}

impl<T> From<Vec<T>> for List<T> {
    fn from(items: Vec<T>) -> Self {
        Self { items: items.into(), known: Arc::default() }
    }
}

impl<T, const N: usize> From<[T; N]> for List<T> {
    fn from(items: [T; N]) -> Self {
        Vec::from(items).into()
    }
}

impl<T> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Vec::from_iter(items).into()
    }
}

impl<'a, T> IntoIterator for &'a List<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.items.iter()
    }
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> Deref for List<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.items
    }
}

impl<T: Clone> DerefMut for List<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        self.known = Arc::default();
        Arc::make_mut(&mut self.items)
    }
}

impl<T: PartialEq> PartialEq for List<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.items, &other.items) || self.items == other.items
    }
}

impl<T: Eq> Eq for List<T> {}

impl<T: Hash> Hash for List<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest().hash(hasher);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_once_however_often_it_is_hashed_and_again_when_it_changes() {
        #[derive(Clone)]
        struct Counted<'a>(&'a std::cell::Cell<u32>);
        impl Hash for Counted<'_> {
            fn hash<H: Hasher>(&self, _: &mut H) {
                self.0.update(|count| count + 1);
            }
        }
        let reads = std::cell::Cell::new(0);
        let mut list = List::from(vec![Counted(&reads)]);
        let digests = [list.digest(), list.digest()];
        assert_eq!((reads.get(), digests[0]), (1, digests[1]));
        list.push(Counted(&reads));
        assert_ne!(list.digest(), digests[0]);
    }
}
