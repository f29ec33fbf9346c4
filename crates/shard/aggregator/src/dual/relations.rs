//! Whether two peers are copies, by all that has been seen of them and all that is known.

use std::collections::BTreeSet;

use floodwall_alarm::{Feed, Relation};
use floodwall_model::Time;
use floodwall_model::routers::ExportKind;
use floodwall_wire::dual::Kinship;

use super::likeness::Likeness;
use super::maps::Families;
use super::receiver::{LATEST, Receiver};
use super::receivers::Receivers;

/// What two feeds are known to be. A collector that restarts may number its kin in another order, and then two copies could get
/// the names of two parts. So parts are believed only where they have no other kin.
pub(super) fn known_kind(all: &Families<Receiver>, one: Feed, other: Feed) -> Option<ExportKind> {
    let kind = all.get(one)?.kinships.get(other)?.kind;
    let is_third =
        |it: Feed| ![one, other].contains(&it) && [one.collector, other.collector].contains(&it.collector);
    let are_alone = || one.kin == other.kin && !all.family(one).any(|(it, _)| is_third(it));
    (kind == ExportKind::Copies || are_alone()).then_some(kind)
}

impl Receivers {
    /// Of two peers. What is known of them holds until records that could tell say otherwise.
    pub(super) fn likeness(&self, one: Feed, other: Feed) -> Likeness {
        let seen = self.seen_likeness(one, other);
        let overlap = || {
            seen == Likeness::Copies
                || self.links.overlap(one, other)
                || self.votes(one, other).overlap_with(self.votes(other, one))
        };
        let is_overturned =
            || self.links.are_proved(one, other) || (self.are_telling(one, other) && overlap());
        match known_kind(&self.all, one, other) {
            Some(ExportKind::Parts) if !is_overturned() => Likeness::Different,
            _ if seen == Likeness::Unknown && self.are_copies_by_the_record(one, other) => Likeness::Copies,
            _ => seen,
        }
    }

    /// The same for what a feed sent at a time. Parts may have been copies before they were found out, and before their clues.
    fn likeness_at(&self, feed: Feed, other: Feed, at: Time) -> Likeness {
        let own = &self.all[feed];
        let is_earlier = own.kinships.get(other).is_some_and(|it| at < it.since.min(own.clued_from));
        match self.likeness(feed, other) {
            Likeness::Different if is_earlier && feed.kin == other.kin => Likeness::Unknown,
            likeness => likeness,
        }
    }

    fn seen_likeness(&self, one: Feed, other: Feed) -> Likeness {
        if one.declared_with(other) == Some(ExportKind::Copies) {
            return Likeness::Copies;
        }
        match self.by_votes(one, other) {
            _ if self.links.are_proved(one, other) => Likeness::Copies,
            Likeness::Different | Likeness::SeemDifferent
                if !self.can_differ(one, other) || self.links.overlap(one, other) =>
            {
                Likeness::Unknown
            }
            likeness => likeness,
        }
    }

    /// Whether a miss between two peers shows anything. Only kin are sure to give a record the same print, and one machine's
    /// clocks differ only by a delay, which must be short enough to compare across.
    fn can_differ(&self, one: Feed, other: Feed) -> bool {
        let (own, peer) = (&self.all[one], &self.all[other]);
        let is_one_machine = own.is_one_machine_with(peer) == Some(true) && one.is_presumed_copy_of(other);
        one.kin == other.kin
            && !(own.is_far_from(peer) && (is_one_machine || self.links.were_proved(one, other)))
    }

    /// Whether the records of two feeds can tell copies from parts.
    pub(super) fn are_telling(&self, one: Feed, other: Feed) -> bool {
        [one, other].into_iter().all(|feed| self.all[feed].is_varied() == Some(true))
    }

    /// Whether two feeds are known to be copies, and now have too few senders to show it.
    pub(super) fn are_copies_by_the_record(&self, one: Feed, other: Feed) -> bool {
        known_kind(&self.all, one, other) == Some(ExportKind::Copies)
            && [(one, other), (other, one)].into_iter().all(|(one, other)| {
                self.all[one].is_varied() == Some(false) && !self.votes(one, other).has_missed()
            })
    }

    /// What the records say of a feed beside others, where that is not yet known.
    pub(super) fn findings(&self, feed: Feed) -> impl Iterator<Item = (Feed, ExportKind)> {
        let known = &self.all[feed].kinships;
        let others = BTreeSet::from_iter(
            self.peers(feed).map(|(other, _)| other).chain(known.iter().map(|(other, _)| other)),
        );
        let others =
            others.into_iter().filter(move |other| feed < *other && feed.declared_with(*other).is_none());
        others.filter_map(move |other| {
            let (is_linked, was) = (self.links.are_linked(feed, other), known.get(other).map(|it| it.kind));
            let kind = match self.likeness(feed, other) {
                Likeness::Different => ExportKind::Parts,
                _ if !(is_linked || feed.is_presumed_copy_of(other))
                    || self.had_parted(feed, other, LATEST) =>
                {
                    was.and(Some(ExportKind::Parts))?
                }
                _ if !self.are_telling(feed, other) => return None,
                _ if self.links.are_established(feed, other) && feed.kin != other.kin => ExportKind::Copies,
                Likeness::Copies if self.by_votes(feed, other) == Likeness::Copies => ExportKind::Copies,
                _ => return None,
            };
            (was != Some(kind)).then_some((other, kind))
        })
    }

    /// Takes what two feeds are known to be.
    pub(super) fn recall(&mut self, [one, other]: [Feed; 2], fact: Kinship) {
        for (one, other) in [(one, other), (other, one)] {
            self.all.modify(one, |it| it.kinships.insert(other, fact));
        }
        match fact.kind {
            ExportKind::Copies if one.is_presumed_copy_of(other) || self.links.are_linked(one, other) => {}
            ExportKind::Copies => _ = self.links.link_by_hearsay(one, other),
            ExportKind::Parts => self.links.refute_hearsay(one, other),
        }
    }

    /// The other feeds that may have the same records.
    pub(super) fn rivals(&self, feed: Feed) -> impl Iterator<Item = (Feed, &Receiver, Likeness)> {
        self.rivals_at(feed, LATEST)
    }

    /// The same for what it sent at a time.
    pub(super) fn rivals_at(
        &self,
        feed: Feed,
        at: Time,
    ) -> impl Iterator<Item = (Feed, &Receiver, Likeness)> {
        self.peers(feed)
            .filter(move |(other, _)| !self.had_parted(feed, *other, at))
            .map(move |(other, rival)| (other, rival, self.likeness_at(feed, other, at)))
            .filter(|(.., likeness)| *likeness != Likeness::Different)
    }

    /// How a feed stands to each of its peers. Detection may not hold one back for a lag that nothing has confirmed.
    pub(super) fn relations(&self, feed: Feed) -> impl Iterator<Item = (Feed, Relation)> {
        self.peers(feed).map(move |(other, peer)| match self.likeness(feed, other) {
            _ if self.had_parted(feed, other, LATEST) => {
                let last_word = |it: &Receiver| it.has_left_group.keys().next_back().copied();
                (other, Relation::Distinct { since: last_word(&self.all[feed]).max(last_word(peer)) })
            }
            Likeness::Different => {
                (other, Relation::Distinct { since: self.alike_through.get(&(feed, other)).map(|it| it.0) })
            }
            _ if !self.links.are_linked(feed, other) && feed.declared_with(other).is_none() => {
                (other, Relation::Rival { behind_ms: 0 })
            }
            _ => (other, Relation::Rival { behind_ms: self.all[feed].lag_behind(peer).max(0) }),
        })
    }

    /// A feed's elders, but for those that it is compared with already.
    pub(super) fn strange_elders(&self, feed: Feed) -> impl Iterator<Item = Feed> {
        let peers = self.newcomers.get(&feed).into_iter().flat_map(|_| self.peers(feed));
        let peers = Vec::from_iter(peers.map(|(other, _)| other));
        self.elders(feed).filter(move |elder| !peers.contains(elder))
    }

    /// The pairs that were alike until lately, and are no longer compared.
    pub(super) fn parted(&self) -> impl Iterator<Item = ((Feed, Feed), Relation)> {
        let all = self.alike_through.iter();
        all.filter(|((one, other), _)| {
            !one.is_presumed_copy_of(*other) && !self.links.are_linked(*one, *other)
        })
        .map(|(pair, (since, _))| (*pair, Relation::Distinct { since: Some(*since) }))
    }
}
