//! The routers for which no one collector can stand in for another.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_alarm::Feed;
use floodwall_model::Instant;

use super::likeness::Likeness;
use super::receivers::{PRESENCE, Receivers};

impl Receivers {
    /// The exporters with a feed of which one of their other collectors has no copy.
    pub(super) fn split_exporters(&self, now: Instant) -> Vec<IpAddr> {
        let sending =
            self.all.iter().filter(|(_, it)| it.clued_at.is_some_and(|[_, last]| now - last < PRESENCE));
        let feeds = sending
            .filter(|(feed, _)| !self.has_moved(**feed))
            .filter_map(|(feed, it)| Some((it.exporter?, *feed)));
        let mut collectors = BTreeMap::<_, BTreeSet<_>>::new();
        for (exporter, feed) in feeds.clone() {
            collectors.entry(exporter).or_default().insert(feed.collector);
        }
        let split = feeds.filter(|(exporter, feed)| {
            let peers = self.peers(*feed).map(|(other, _)| other);
            let copies = peers.filter(|other| self.passes_for_copy(*feed, *other, now));
            !collectors[exporter].is_subset(&copies.chain([*feed]).map(|it| it.collector).collect())
        });
        BTreeSet::from_iter(split.map(|(exporter, _)| exporter)).into_iter().collect()
    }

    /// Peers that have not had the time to show a difference must be proved alike.
    fn passes_for_copy(&self, one: Feed, other: Feed, now: Instant) -> bool {
        match self.likeness(one, other) {
            Likeness::Copies => true,
            Likeness::Different | Likeness::SeemDifferent => false,
            Likeness::Unknown => self.sender(one, now).and(self.sender(other, now)).is_some(),
        }
    }
}
