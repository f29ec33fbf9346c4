//! A filter's place in the queue for an edge's routes.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v060::model::ClassSet;

/// When each part of a filter was committed. An edge that is short of routes takes the oldest parts, so its choice
/// follows from the rule set alone, and a new flood never lets an old one through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Seniority {
    /// Oldest first. A part that none of them touches is not committed yet.
    pub(crate) grants: Vec<Grant>,
    /// The pieces that were cut off another when the filter came to spare more, and in which version. Sorted.
    pub(crate) offcuts: Vec<(IpNet, u64)>,
    /// Its grants from before this version go ahead of other filters', because it was large when routes became scarcer.
    pub(crate) favoured_before: u64,
    /// The version in which it began, or last came to hit other traffic or to act otherwise.
    pub(crate) changed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grant {
    /// That of the rule set.
    pub(crate) version: u64,
    pub(crate) range: IpNet,
    pub(crate) classes: ClassSet,
    /// It may take the last tenth of the budget.
    pub(crate) is_large: bool,
}

impl Seniority {
    /// Adds a grant, unless one that is no younger holds all of it.
    pub(crate) fn grant(&mut self, new: Grant) {
        let holds = |outer: &Grant, inner: &Grant| {
            outer.version <= inner.version
                && outer.is_large >= inner.is_large
                && outer.range.contains(&inner.range)
                && inner.classes.without(outer.classes).is_empty()
        };
        if !self.grants.iter().any(|old| holds(old, &new)) {
            self.grants.retain(|old| old.version == new.version || !holds(&new, old));
            self.grants.reserve_exact(1);
            self.grants.insert(self.grants.partition_point(|old| old.version <= new.version), new);
        }
    }

    /// The version before which a piece has no turn, whatever its grants.
    pub(crate) fn cut_in(&self, piece: IpNet) -> u64 {
        self.offcuts.binary_search_by_key(&piece, |(piece, _)| *piece).map_or(0, |at| self.offcuts[at].1)
    }

    pub(crate) fn is_large(&self) -> bool {
        self.grants.iter().any(|grant| grant.is_large)
    }
}
