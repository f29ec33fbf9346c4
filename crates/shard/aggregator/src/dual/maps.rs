//! Maps by feed, in which a look-up costs the same among thousands of routers as among a few.

use std::collections::BTreeSet;
use std::ops::Index;

use floodwall_alarm::Feed;
use foldhash::HashMap;
use smallvec::SmallVec;

/// A few feeds in order, and most often one.
pub(super) struct Few<V>(SmallVec<[(Feed, V); 1]>);

impl<V> Default for Few<V> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<V> FromIterator<(Feed, V)> for Few<V> {
    fn from_iter<I: IntoIterator<Item = (Feed, V)>>(each: I) -> Self {
        let mut few = Self::default();
        each.into_iter().for_each(|(feed, value)| few.insert(feed, value));
        few
    }
}

impl<V> Few<V> {
    fn place(&self, feed: Feed) -> Result<usize, usize> {
        self.0.binary_search_by_key(&feed, |(it, _)| *it)
    }

    pub(super) fn get(&self, feed: Feed) -> Option<&V> {
        self.0.iter().find(|(it, _)| *it == feed).map(|(_, value)| value)
    }

    pub(super) fn get_mut(&mut self, feed: Feed) -> Option<&mut V> {
        self.0.iter_mut().find(|(it, _)| *it == feed).map(|(_, value)| value)
    }

    pub(super) fn get_or_insert_with(&mut self, feed: Feed, make: impl FnOnce() -> V) -> &mut V {
        let place = self.place(feed).unwrap_or_else(|place| {
            self.0.insert(place, (feed, make()));
            place
        });
        &mut self.0[place].1
    }

    pub(super) fn insert(&mut self, feed: Feed, value: V) {
        match self.place(feed) {
            Ok(place) => self.0[place].1 = value,
            Err(place) => self.0.insert(place, (feed, value)),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Feed, &V)> + Clone {
        self.0.iter().map(|(feed, value)| (*feed, value))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (Feed, &mut V)> {
        self.0.iter_mut().map(|(feed, value)| (*feed, value))
    }

    pub(super) fn retain(&mut self, mut keep: impl FnMut(Feed, &V) -> bool) {
        self.0.retain(|(feed, value)| keep(*feed, value));
    }
}

/// Any number of feeds, with kin side by side.
pub(super) struct Families<V> {
    by_kin: HashMap<u32, Few<V>>,
    in_order: BTreeSet<u32>,
}

impl<V> Default for Families<V> {
    fn default() -> Self {
        Self { by_kin: HashMap::default(), in_order: BTreeSet::new() }
    }
}

impl<V> Families<V> {
    pub(super) fn get(&self, feed: Feed) -> Option<&V> {
        self.by_kin.get(&feed.kin)?.get(feed)
    }

    pub(super) fn get_mut(&mut self, feed: Feed) -> Option<&mut V> {
        self.by_kin.get_mut(&feed.kin)?.get_mut(feed)
    }

    /// If the feed is there.
    pub(super) fn modify(&mut self, feed: Feed, change: impl FnOnce(&mut V)) {
        self.get_mut(feed).map(change);
    }

    pub(super) fn has(&self, feed: Feed) -> bool {
        self.get(feed).is_some()
    }

    pub(super) fn get_or_insert_with(&mut self, feed: Feed, make: impl FnOnce() -> V) -> &mut V {
        let family = self.by_kin.entry(feed.kin).or_insert_with(|| {
            self.in_order.insert(feed.kin);
            Few::default()
        });
        family.get_or_insert_with(feed, make)
    }

    /// A feed's kin and itself.
    pub(super) fn family(&self, feed: Feed) -> impl Iterator<Item = (Feed, &V)> + Clone {
        self.by_kin.get(&feed.kin).map_or(&[][..], |it| &it.0).iter().map(|(feed, value)| (*feed, value))
    }

    pub(super) fn family_mut(&mut self, feed: Feed) -> impl Iterator<Item = (Feed, &mut V)> {
        self.by_kin.get_mut(&feed.kin).into_iter().flat_map(Few::iter_mut)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Feed, &V)> + Clone {
        self.in_order.iter().flat_map(|kin| self.by_kin[kin].iter())
    }

    pub(super) fn feeds(&self) -> impl Iterator<Item = Feed> {
        self.iter().map(|(feed, _)| feed)
    }

    /// In no order.
    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.by_kin.values_mut().flat_map(|family| family.iter_mut().map(|(_, value)| value))
    }

    /// In no order.
    pub(super) fn retain(&mut self, mut keep: impl FnMut(Feed, &V) -> bool) {
        self.by_kin.retain(|kin, family| {
            family.retain(&mut keep);
            !family.0.is_empty() || !self.in_order.remove(kin)
        });
    }
}

impl<V> Index<Feed> for Families<V> {
    type Output = V;

    fn index(&self, feed: Feed) -> &V {
        self.get(feed).expect("the feed is heard")
    }
}

/// Pairs of feeds, by the first.
pub(super) struct Pairs<V>(HashMap<Feed, Few<V>>);

impl<V> Default for Pairs<V> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<V> Pairs<V> {
    pub(super) fn get(&self, (one, other): (Feed, Feed)) -> Option<&V> {
        self.0.get(&one)?.get(other)
    }

    pub(super) fn get_mut(&mut self, (one, other): (Feed, Feed)) -> Option<&mut V> {
        self.0.get_mut(&one)?.get_mut(other)
    }

    pub(super) fn get_or_insert_with(
        &mut self,
        (one, other): (Feed, Feed),
        make: impl FnOnce() -> V,
    ) -> &mut V {
        self.0.entry(one).or_default().get_or_insert_with(other, make)
    }

    /// If the pair is there.
    pub(super) fn modify(&mut self, pair: (Feed, Feed), change: impl FnOnce(&mut V)) {
        self.get_mut(pair).map(change);
    }

    pub(super) fn remove(&mut self, (one, other): (Feed, Feed)) {
        self.0.entry(one).and_modify(|others| others.retain(|it, _| it != other));
    }

    /// The second feeds beside a first, in order.
    pub(super) fn of(&self, feed: Feed) -> impl Iterator<Item = (Feed, &V)> + Clone {
        self.0.get(&feed).map_or(&[][..], |it| &it.0).iter().map(|(feed, value)| (*feed, value))
    }

    pub(super) fn of_mut(&mut self, feed: Feed) -> impl Iterator<Item = (Feed, &mut V)> {
        self.0.get_mut(&feed).into_iter().flat_map(Few::iter_mut)
    }

    /// In no order.
    pub(super) fn pairs(&self) -> impl Iterator<Item = (Feed, Feed)> {
        self.0.iter().flat_map(|(one, others)| others.iter().map(|(other, _)| (*one, other)))
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Feed, Feed) -> bool) {
        self.0.retain(|one, others| {
            others.retain(|other, _| keep(*one, other));
            !others.0.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn families_are_in_order_of_feed_whatever_the_order_of_their_coming_and_going() {
        let feeds =
            [(9, 1), (2, 7), (9 | 1 << 32, 0), (5, 0), (9, 0)].map(|(source, id)| Feed::new(source, id));
        let mut all = Families::default();
        feeds.into_iter().for_each(|feed| *all.get_or_insert_with(feed, || 0) += 1);
        all.retain(|feed, _| feed.kin != 5);
        assert_eq!(Vec::from_iter(all.feeds()), [1, 4, 2, 0].map(|place| feeds[place]));
        assert_eq!([2, 5, 9].map(|kin| all.family(Feed::new(kin, 3)).count()), [1, 0, 3]);
    }
}
