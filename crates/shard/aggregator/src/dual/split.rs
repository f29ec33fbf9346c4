//! The routers for which no one collector can stand in for another.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::Instant;

use super::likeness::Likeness;
use super::receivers::Receivers;

impl Receivers {
    /// The exporters with a feed of which one of their other collectors has no copy.
    pub(super) fn split_exporters(&self, now: Instant) -> Vec<IpAddr> {
        let feeds = self.all.keys().filter_map(|feed| Some((self.sender(*feed, now)?, *feed)));
        let mut collectors = BTreeMap::<_, BTreeSet<_>>::new();
        for (exporter, feed) in feeds.clone() {
            collectors.entry(exporter).or_default().insert(feed.collector);
        }
        let split = feeds.filter(|(exporter, feed)| {
            let peers = self.peers(*feed).map(|(other, _)| other);
            let copies = peers.filter(|other| self.likeness(*feed, *other) != Likeness::Different);
            !collectors[exporter].is_subset(&copies.chain([*feed]).map(|it| it.collector).collect())
        });
        BTreeSet::from_iter(split.map(|(exporter, _)| exporter)).into_iter().collect()
    }
}
