//! An ordered map whose copies share all that neither has changed.
//!
//! Hundreds of versions of the plan are kept, which differ in a few rows each. A copy costs nothing, a change copies one
//! page and one volume, and two versions are compared by only the pages that they do not share.

use std::borrow::Borrow;
use std::fmt;
use std::sync::Arc;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

/// A page has at most this many entries, and a volume this many pages.
const MOST: usize = if cfg!(test) { 4 } else { 96 };

/// Each part but the first is behind the least key that it may hold. None is empty.
type Parts<K, T> = Vec<(K, Arc<T>)>;
type Page<K, V> = Vec<(K, V)>;
type Volume<K, V> = Parts<K, Page<K, V>>;

pub struct Paged<K, V> {
    volumes: Arc<Parts<K, Volume<K, V>>>,
    len: usize,
}

/// What turns one map into another, in order of key. `None` removes an entry.
pub type Changes<K, V> = Vec<(K, Option<V>)>;

fn part_for<K: Borrow<Q>, T, Q: Ord + ?Sized>(parts: &Parts<K, T>, key: &Q) -> usize {
    parts.get(1..).unwrap_or_default().partition_point(|(least, _)| least.borrow() <= key)
}

fn place_of<K: Borrow<Q>, V, Q: Ord + ?Sized>(page: &Page<K, V>, key: &Q) -> Result<usize, usize> {
    page.binary_search_by(|(its, _)| its.borrow().cmp(key))
}

/// Changes one part, and then halves it if it is too long, or drops it if it is empty.
fn edit_part<K: Clone, T: Clone, R>(
    parts: &mut Parts<K, Vec<(K, T)>>,
    at: usize,
    edit: impl FnOnce(&mut Vec<(K, T)>) -> R,
) -> R {
    let part = Arc::make_mut(&mut parts[at].1);
    let outcome = edit(part);
    if part.len() > MOST {
        let later = part.split_off(MOST / 2);
        parts.insert(at + 1, (later[0].0.clone(), later.into()));
    } else if part.is_empty() {
        parts.remove(at);
    }
    outcome
}

fn in_parts<K: Clone, T>(sorted: impl Iterator<Item = (K, T)>) -> Parts<K, Vec<(K, T)>> {
    let mut sorted = sorted.fuse();
    let mut part = || {
        let mut part = Vec::with_capacity(MOST * 3 / 4);
        part.extend(sorted.by_ref().take(MOST * 3 / 4));
        Some(part).filter(|it| !it.is_empty())
    };
    std::iter::from_fn(|| part().map(|part| (part[0].0.clone(), part.into()))).collect()
}

/// Of each of two lists, the parts that the other lacks.
fn apart<T>(lists: [Vec<&Arc<T>>; 2]) -> [Vec<&Arc<T>>; 2] {
    let known = lists.each_ref().map(|list| HashSet::from_iter(list.iter().map(|it| Arc::as_ptr(it))));
    [0, 1].map(|own| {
        lists[own].iter().copied().filter(|it| !known[1 - own].contains(&Arc::as_ptr(it))).collect()
    })
}

impl<K, V> Paged<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    fn pages(&self) -> impl DoubleEndedIterator<Item = &Page<K, V>> + Clone {
        self.volumes.iter().flat_map(|(_, pages)| pages.iter()).map(|(_, page)| &**page)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(K, V)> + Clone {
        self.pages().flatten()
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let (_, pages) = self.volumes.get(part_for(&self.volumes, key))?;
        let (_, page) = &pages[part_for(pages, key)];
        Some(&page[place_of(page, key).ok()?].1)
    }
}

impl<K: Ord + Clone, V: Clone> Paged<K, V> {
    /// The keys must rise.
    pub fn from_sorted(entries: impl IntoIterator<Item = (K, V)>) -> Self {
        let mut len = 0;
        let pages = in_parts(entries.into_iter().inspect(|_| len += 1));
        Self { volumes: in_parts(pages.into_iter()).into(), len }
    }

    /// The entries from a key on.
    pub fn from_key<'a>(&'a self, key: &K) -> impl Iterator<Item = &'a (K, V)> + Clone + use<'a, K, V> {
        let volumes = &self.volumes[part_for(&self.volumes, key)..];
        let pages = volumes.first().map_or(&[][..], |(_, pages)| &pages[part_for(pages, key)..]);
        let first =
            pages.first().map_or(&[][..], |(_, page)| &page[place_of(page, key).unwrap_or_else(|at| at)..]);
        let later = pages.iter().skip(1).chain(volumes.iter().skip(1).flat_map(|(_, pages)| pages.iter()));
        first.iter().chain(later.flat_map(|(_, page)| page.iter()))
    }

    fn edit<Q: Ord + ?Sized, R>(&mut self, key: &Q, edit: impl FnOnce(&mut Page<K, V>) -> R) -> R
    where
        K: Borrow<Q>,
    {
        let volume = part_for(&self.volumes, key);
        edit_part(Arc::make_mut(&mut self.volumes), volume, |pages| {
            edit_part(pages, part_for(pages, key), edit)
        })
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if self.is_empty() {
            *self = Self::from_sorted([(key, value)]);
            return None;
        }
        let old = self.edit(&key, |page| match place_of(page, &key) {
            Ok(at) => Some(std::mem::replace(&mut page[at].1, value)),
            Err(at) => {
                page.insert(at, (key.clone(), value));
                None
            }
        });
        self.len += usize::from(old.is_none());
        old
    }

    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.get(key)?;
        self.len -= 1;
        self.edit(key, |page| Some(page.remove(place_of(page, key).ok()?).1))
    }

    pub fn apply(&mut self, changes: Changes<K, V>) {
        for (key, value) in changes {
            match value {
                Some(value) => self.insert(key, value),
                None => self.remove(&key),
            };
        }
    }

    /// Every key in a page that the two do not share, in order, with its value in the earlier map and in this one.
    pub(crate) fn unshared<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (&'a K, [Option<&'a V>; 2])> {
        let most = if Arc::ptr_eq(&self.volumes, &earlier.volumes) { 0 } else { usize::MAX };
        let volumes =
            apart([earlier, self].map(|map| map.volumes.iter().take(most).map(|it| &it.1).collect()));
        let pages =
            apart(volumes.map(|all| all.into_iter().flat_map(|it| it.iter().map(|it| &it.1)).collect()));
        let mut sides = pages.map(|all| all.into_iter().flat_map(|page| page.iter()).peekable());
        std::iter::from_fn(move || {
            let key = sides.iter_mut().filter_map(|side| side.peek().copied()).map(|it| &it.0).min()?;
            Some((key, sides.each_mut().map(|side| side.next_if(|it| it.0 == *key).map(|it| &it.1))))
        })
    }

    pub fn changes_since(&self, earlier: &Self) -> Changes<K, V>
    where
        V: PartialEq,
    {
        let changed = self.unshared(earlier).filter(|(_, [was, is])| was != is);
        changed.map(|(key, [_, is])| (key.clone(), is.cloned())).collect()
    }
}

impl<K, V> Clone for Paged<K, V> {
    fn clone(&self) -> Self {
        Self { volumes: self.volumes.clone(), len: self.len }
    }
}

impl<K, V> Default for Paged<K, V> {
    fn default() -> Self {
        Self { volumes: Arc::default(), len: 0 }
    }
}

impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for Paged<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self::from_sorted(std::collections::BTreeMap::from_iter(entries))
    }
}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for Paged<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(key, value)| (key, value))).finish()
    }
}

impl<K: Serialize, V: Serialize> Serialize for Paged<K, V> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(Vec::from_iter(self.iter().map(|(key, value)| (key, value))))
    }
}

impl<'de, K: Deserialize<'de> + Ord + Clone, V: Deserialize<'de> + Clone> Deserialize<'de> for Paged<K, V> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        std::collections::BTreeMap::deserialize(deserializer).map(Self::from_sorted)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_version_stays_a_plain_map_and_any_two_give_their_difference(
            first in prop::collection::btree_map(any::<u8>(), 0..3u8, 0..100),
            steps in prop::collection::vec(prop::collection::vec((any::<u8>(), prop::option::of(0..3u8)), 0..80), 1..6),
            from: u8,
        ) {
            let mut versions = vec![(Paged::from_sorted(first.clone()), first)];
            for step in steps {
                let (mut paged, mut plain): (_, BTreeMap<_, _>) = versions.last().unwrap().clone();
                paged.apply(step.clone());
                step.into_iter().for_each(|(key, value)| _ = value.map(|it| plain.insert(key, it)).or_else(|| Some(plain.remove(&key))));
                versions.push((paged, plain));
            }
            for (paged, plain) in &versions {
                prop_assert!(paged.from_key(&from).map(|(key, value)| (key, value)).eq(plain.range(from..)));
                prop_assert!((0..=255).all(|key| paged.get(&key) == plain.get(&key)) && paged.len() == plain.len());
                for (other, known) in &versions {
                    let differing = (0..=255).filter(|key| plain.get(key) != known.get(key));
                    prop_assert_eq!(paged.changes_since(other), Vec::from_iter(differing.map(|key| (key, plain.get(&key).copied()))));
                }
            }
        }
    }

    #[test]
    fn one_change_leaves_the_other_pages_shared() {
        let earlier = Paged::from_sorted((0..1000).map(|key| (key, ())));
        let mut later = earlier.clone();
        later.remove(&500);
        assert!(later.unshared(&earlier).count() <= MOST);
    }
}
