//! Whether a feed that has stopped goes on at another collector.

use floodwall_alarm::Feed;

use super::likeness::Likeness;
use super::receivers::Receivers;

impl Receivers {
    /// The first of a feed's kin to have followed it at another collector, with no other records than its own.
    fn successor(&self, feed: Feed) -> Option<Feed> {
        let own = &self.all[feed];
        let later = self.rivals(feed).filter(|(other, it, _)| {
            feed.is_presumed_copy_of(*other) && it.follows(own) && it.has_outlasted(own)
        });
        later.min_by_key(|(_, it, _)| it.clued_at).map(|(other, ..)| other)
    }

    /// Whether a feed has stopped, and its router is heard through a copy or a successor. Of two routers behind one
    /// address that stop, nothing shows which a successor is. A copy that lacked some of its records does not stand for it.
    pub(super) fn has_moved(&self, feed: Feed) -> bool {
        let own = &self.all[feed];
        if !self.peers(feed).any(|(_, it)| it.has_outlasted(own)) {
            return false;
        }
        let is_only_heir =
            |heir| self.all.family(feed).all(|(kin, _)| kin == feed || self.successor(kin) != Some(heir));
        self.rivals(feed)
            .filter(|(_, copy, likeness)| *likeness == Likeness::Copies && copy.has_outlasted(own))
            .map(|(copy, ..)| copy)
            .chain(self.successor(feed).into_iter().filter(|heir| is_only_heir(*heir)))
            .any(|heir| !self.has_more_than(feed, heir))
    }
}
