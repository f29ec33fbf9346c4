//! The routers for which no one collector can stand in for another.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_alarm::Feed;

use super::likeness::Likeness;
use super::receivers::{PRESENCE, Receivers};

impl Receivers {
    /// The exporters with a feed of which one of their other collectors has no copy. A feed counts however young or sparse
    /// it is, until it has moved or is forgotten.
    pub(super) fn split_exporters(&self) -> Vec<IpAddr> {
        let feeds = self.all.iter().filter(|(feed, _)| !self.has_moved(**feed));
        let feeds = Vec::from_iter(feeds.filter_map(|(feed, it)| Some((it.exporter?, *feed)))).into_iter();
        let mut collectors = BTreeMap::<_, BTreeSet<_>>::new();
        for (exporter, feed) in feeds.clone() {
            collectors.entry(exporter).or_default().insert(feed.collector);
        }
        let split = feeds.filter(|(exporter, feed)| {
            let peers = self.peers(*feed).map(|(other, _)| other);
            let copies = peers.filter(|other| self.has_all_of(*other, *feed));
            !collectors[exporter].is_subset(&copies.chain([*feed]).map(|it| it.collector).collect())
        });
        BTreeSet::from_iter(split.map(|(exporter, _)| exporter)).into_iter().collect()
    }

    /// Feeds that this shard cannot compare pass once they have had the time to show a difference, and have shown none.
    fn has_all_of(&self, copy: Feed, feed: Feed) -> bool {
        let misses = |one, other| self.votes(one, other).is_often_missed();
        let is_tried = |one, other| {
            self.all[&one].clued_at.is_some_and(|[first, last]| last - first >= PRESENCE)
                && !misses(one, other)
        };
        match self.likeness(feed, copy) {
            // Only kin are sure to give a record the same print.
            Likeness::Copies if feed.kin == copy.kin && misses(feed, copy) => false,
            // Copies that stamp a few records differently each seem to have more.
            Likeness::Copies => !self.has_more_than(feed, copy) || self.has_more_than(copy, feed),
            Likeness::Different | Likeness::SeemDifferent => false,
            Likeness::Unknown => is_tried(feed, copy) && is_tried(copy, feed),
        }
    }
}
