//! Which division of the addresses among the shards some counts follow.
//!
//! Each shard chooses by itself between two collectors' copies of a router. Their counts may be added up only
//! if no address could have gone to one shard from one collector, and to another from the other. A shard that
//! was cut off cannot know that it missed a plan, so its answers say what it went by, and the controller checks.

use floodwall_model::Epoch;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

/// The versions of the plans that route as some counts were routed, as far as their replica knows.
/// `oldest` is the greater if no one plan is known to suit them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: u64,
    pub newest: u64,
}

/// The versions for each second that has counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routing(RangeMap<Epoch, Versions>);

impl Routing {
    pub fn of_window(epoch: Epoch, versions: Versions) -> Self {
        Self([(epoch..epoch + 1, versions)].into_iter().collect())
    }

    /// Takes in the seconds of `other`.
    pub fn extend(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    /// Whether, in any second, some of `all` follow a plan that may route otherwise and is newer.
    pub fn is_outdated_among<'a>(&self, mut all: impl Iterator<Item = &'a Self>) -> bool {
        all.any(|other| {
            self.0.iter().any(|(seconds, ours)| {
                other.0.overlapping(seconds).any(|(_, theirs)| theirs.oldest > ours.newest)
            })
        })
    }
}
