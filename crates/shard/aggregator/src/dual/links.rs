//! Finds the feeds that have the same records, from the clues in alarms.
//!
//! Routers in one flood often report the very same record, so one match shows little. Between kin it is enough to have
//! their parcels compared. Any other two feeds are linked only by a whole series of varied records with the same times.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_alarm::Feed;
use floodwall_model::Instant;
use floodwall_wire::dual::{Clues, Stamp};
use foldhash::HashMap;

/// A generation of clues ends at either limit. Two are kept, of 14 MiB each when full.
const GENERATION: (usize, Duration) = (220_000, Duration::from_secs(60));
/// The most feeds that are remembered for one clue.
const HOLDERS: u8 = 4;
/// A proof holds until each of the two has sent this many clues that prove nothing, and a link until each has sent this
/// many that match nothing. A feed that is silent or cut off therefore ends neither.
const PROOF_LASTS: u16 = 40;
const LINK_LASTS: u16 = 1_200;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Clue {
    Record { kin: u32, hash: u64 },
    Numbered { kin: u32, hash: u64 },
    Series(u64),
}

#[derive(Clone, Copy)]
struct Holder {
    feed: Feed,
    exporter: IpAddr,
    stamp: Option<Stamp>,
}

impl Holder {
    /// Times in different formats cannot be compared, and then the exporter must be the same.
    fn agrees_with(&self, other: &Self) -> bool {
        self.stamp.zip(other.stamp).is_none_or(|(one, another)| {
            one == another
                || (discriminant(&one) != discriminant(&another) && self.exporter == other.exporter)
        })
    }
}

/// How many clues the first feed of a pair has sent.
struct Since {
    matched: u16,
    proved: u16,
}

#[derive(Default)]
pub(super) struct Links {
    /// The newer generation first.
    seen: [HashMap<(Clue, u8), Holder>; 2],
    newer_since: Instant,
    /// Each in both orders.
    links: BTreeMap<(Feed, Feed), Since>,
}

impl Links {
    /// Returns whether two feeds have been linked or proved copies that were not before.
    ///
    /// Records with no times can come again at any time, so they link a feed only to those that it `has_met`.
    pub(super) fn add(
        &mut self,
        feed: Feed,
        clues: &Clues,
        has_met: impl Fn(Feed) -> bool,
        now: Instant,
    ) -> bool {
        if self.seen[0].len() >= GENERATION.0 || now - self.newer_since >= GENERATION.1 {
            self.seen.swap(0, 1);
            self.seen[0].clear();
            self.newer_since = now;
        }
        for ((_, other), since) in self.links.range_mut(feed.pairs()) {
            let could_match = u16::from(other.kin == feed.kin || !clues.series.is_empty());
            since.matched = since.matched.saturating_add(could_match);
            since.proved = since.proved.saturating_add(could_match);
        }
        let (kin, mut is_news) = (feed.kin, false);
        let records = clues.records.iter().map(|&hash| (Clue::Record { kin, hash }, None));
        let numbered = clues.numbered.map(|hash| (Clue::Numbered { kin, hash }, None));
        let series = clues.series.iter().map(|&(hash, stamp)| (Clue::Series(hash), Some(stamp)));
        for (clue, stamp) in records.chain(numbered).chain(series) {
            let own = Holder { feed, exporter: clues.exporter, stamp };

            let others = self
                .seen
                .iter()
                .flat_map(|seen| Self::holders(seen, clue))
                .filter(|it| it.feed != feed && it.agrees_with(&own));
            let others = others.map(|it| it.feed).filter(|other| clues.numbered.is_none() || has_met(*other));
            for other in others.collect::<Vec<_>>() {
                is_news |= self.link(feed, other, !matches!(clue, Clue::Record { .. }));
            }
            let place = Self::holders(&self.seen[0], clue).take_while(|it| it.feed != feed).count() as u8;
            self.seen[0].insert((clue, place.min(HOLDERS - 1)), own);
        }
        is_news
    }

    fn holders(seen: &HashMap<(Clue, u8), Holder>, clue: Clue) -> impl Iterator<Item = &Holder> {
        (0..HOLDERS).map_while(move |place| seen.get(&(clue, place)))
    }

    /// Returns whether that is news.
    pub(super) fn link(&mut self, one: Feed, other: Feed, is_proof: bool) -> bool {
        let is_news = !self.are_linked(one, other) || (is_proof && !self.are_proved(one, other));
        for pair in [(one, other), (other, one)] {
            let since = self.links.entry(pair).or_insert(Since { matched: 0, proved: u16::MAX });
            *since = Since { matched: 0, proved: if is_proof { 0 } else { since.proved } };
        }
        is_news
    }

    pub(super) fn of(&self, feed: Feed) -> impl Iterator<Item = Feed> {
        self.links.range(feed.pairs()).map(|((_, other), _)| *other)
    }

    pub(super) fn are_linked(&self, one: Feed, other: Feed) -> bool {
        self.links.contains_key(&(one, other))
    }

    /// Whether they have lately had more in common than chance gives.
    pub(super) fn are_proved(&self, one: Feed, other: Feed) -> bool {
        let is_fresh = |pair| self.links.get(pair).is_some_and(|since| since.proved < PROOF_LASTS);
        [(one, other), (other, one)].iter().any(is_fresh)
    }

    /// The pairs that have long had no clue in common.
    pub(super) fn lapsed(&self) -> impl Iterator<Item = (Feed, Feed)> {
        let is_old = |pair| self.links[&pair].matched >= LINK_LASTS;
        self.links.keys().copied().filter(move |&(one, other)| is_old((one, other)) && is_old((other, one)))
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Feed, Feed) -> bool) {
        self.links.retain(|(one, other), _| keep(*one, *other));
    }
}
