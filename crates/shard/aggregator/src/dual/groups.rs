//! What collectors remember of which feeds are copies, for a replica that has had no clues of that time.

use floodwall_alarm::Feed;
use floodwall_model::Time;
use floodwall_wire::dual::Source;

use super::audit::OVERDUE_MS;
use super::likeness::Likeness;
use super::receiver::{LATEST, Receiver};
use super::receivers::Receivers;

impl Receivers {
    /// Returns whether that has linked two feeds that were not before.
    pub(super) fn join(&mut self, feed: Feed, group: Source) -> bool {
        let members = self.all.iter().filter(|(other, it)| *other != feed && it.group == Some(group));
        members.fold(false, |is_news, (other, _)| self.links.link_by_hearsay(feed, other) | is_news)
    }

    /// Takes the group that a feed had when a delta was made, unless its clues are of that time and speak for themselves.
    /// Returns whether that has linked it.
    pub(super) fn recall_group(&mut self, feed: Feed, group: Option<Source>, read_at: Time) -> bool {
        let Some(receiver) = self.all.get_mut(feed) else { return false };
        let is_unclued = receiver.clued_at.is_none() || receiver.clued_through.ms_since(read_at) > OVERDUE_MS;
        if receiver.had_left_group(read_at) != group.is_none() {
            receiver.has_left_group.insert(read_at, group.is_none());
        }
        let news = group.filter(|group| is_unclued && receiver.group.replace(*group) != Some(*group));
        news.is_some_and(|group| self.join(feed, group))
    }

    /// Whether only their collectors' word has linked two feeds, and that no longer held at a time.
    pub(super) fn had_parted(&self, one: Feed, other: Feed, at: Time) -> bool {
        self.are_hearsay_at(one, other, at)
            && !one.is_presumed_copy_of(other)
            && [one, other].into_iter().any(|feed| self.all.get(feed).is_some_and(|it| it.had_left_group(at)))
    }

    /// Clues say nothing of the time before them.
    pub(super) fn are_hearsay_at(&self, one: Feed, other: Feed, at: Time) -> bool {
        let is_unclued = |feed| self.all.get(feed).is_some_and(|it| !it.began_here && at < it.clued_from);
        self.links.are_hearsay(one, other) || is_unclued(one) || is_unclued(other)
    }

    /// Whether a feed has been heard with no group, and its clues are not here to say since when it has had one.
    pub(super) fn is_new_group(&self, feed: Feed, read_at: Time) -> bool {
        let is_new = |it: &Receiver| it.group.is_none() || it.had_left_group(read_at);
        self.all.get(feed).is_some_and(|it| read_at < it.clued_from && is_new(it))
    }

    /// See [`floodwall_wire::dual::Shared::group`].
    pub(super) fn group(&self, feed: Feed) -> Option<Source> {
        let copies = self.links.of(feed).filter(|other| {
            self.links.are_lasting(feed, *other)
                && !self.had_parted(feed, *other, LATEST)
                && self.likeness(feed, *other) != Likeness::Different
        });
        copies.map(|other| other.source().min(feed.source())).min()
    }
}
