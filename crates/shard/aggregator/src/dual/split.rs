//! The collectors that cannot stand in for a router's others.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use floodwall_alarm::Feed;
use floodwall_wire::dual::Comparison;

use super::likeness::Likeness;
use super::receiver::PRESENCE;
use super::receivers::Receivers;

/// Two exports are compared for as long as a new one warms up.
pub(crate) const COMPARED_AFTER: Duration = Duration::from_secs(5);

/// Whose export a feed is.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Router {
    Declared { kin: u32 },
    At(IpAddr),
}

impl Receivers {
    /// An export is lesser if its collector has no whole copy of some other feed of its router. A feed counts however young or
    /// sparse it is, until it has moved or is forgotten.
    pub(super) fn comparison(&self, is_compared: impl Fn(Feed) -> bool) -> Comparison {
        let mut routers = BTreeMap::<_, Vec<_>>::new();
        for (feed, receiver) in self.all.iter().filter(|(feed, _)| !self.has_moved(*feed)) {
            let Some(exporter) = receiver.exporter else { continue };
            let router =
                if feed.is_declared() { Router::Declared { kin: feed.kin } } else { Router::At(exporter) };
            routers.entry(router).or_default().push((feed, exporter));
        }
        let mut comparison = Comparison::default();
        let export = |(feed, exporter): &(Feed, IpAddr)| (*exporter, self.all[*feed].rank.1.clone());
        for feeds in
            routers.values().filter(|feeds| feeds.iter().any(|(it, _)| it.collector != feeds[0].0.collector))
        {
            let is_at = |collector, feed: Feed| {
                feed.collector == collector
                    || self
                        .peers(feed)
                        .any(|(copy, _)| copy.collector == collector && self.has_all_of(copy, feed))
            };
            let mut collectors = BTreeSet::from_iter(feeds.iter().map(|(feed, _)| feed.collector));
            collectors.retain(|collector| !feeds.iter().all(|(feed, _)| is_at(*collector, *feed)));
            let theirs = feeds.iter().filter(|(feed, _)| collectors.contains(&feed.collector));
            comparison.lesser.extend(theirs.map(export));
            comparison.compared.extend(feeds.iter().filter(|(feed, _)| is_compared(*feed)).map(export));
        }
        comparison
    }

    /// Feeds that this shard cannot compare pass once they have had the time to show a difference, and have shown none.
    fn has_all_of(&self, copy: Feed, feed: Feed) -> bool {
        let misses = |one, other| self.votes(one, other).is_often_missed();
        let is_tried = |one, other| {
            self.all[one].clued_at.is_some_and(|[first, last]| last - first >= PRESENCE)
                && !misses(one, other)
        };
        match self.likeness(feed, copy) {
            _ if self.surplus(feed, copy).is_possible(self.all[feed].heard_at) => false,
            // Only kin are sure to give a record the same print.
            Likeness::Copies => feed.kin != copy.kin || !misses(feed, copy),
            Likeness::Different | Likeness::SeemDifferent => false,
            Likeness::Unknown => is_tried(feed, copy) && is_tried(copy, feed),
        }
    }
}
