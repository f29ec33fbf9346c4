//! Which plans send each address to the same shard.
//!
//! A collector that has missed a plan goes on dividing its records the old way. If rows have moved, its copy of a
//! router counts on one shard while another collector's counts on the next, and neither shard can see that. Blocks
//! that were routed otherwise than their window's own plan routes are *strays*. A window takes only some of their counts, so any
//! other copy is preferred. Detection sees them whole, since it never adds shards up.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Era, MOST_ERAS, Plans, ShardId};
use floodwall_wire::routing::Versions;

/// By first version. Never empty.
pub(crate) struct Routes(BTreeMap<u64, Era>);

impl Routes {
    pub(crate) fn new(plans: &Plans) -> Self {
        let mut routes = Self(BTreeMap::new());
        routes.learn(plans);
        routes
    }

    pub(crate) fn learn(&mut self, plans: &Plans) {
        let own = plans.iter().filter_map(|plan| plan.eras().next_back());
        for era in plans.newest().eras().chain(own) {
            let known = self.0.entry(*era.versions.start()).or_insert_with(|| era.clone());
            if known.versions.end() < era.versions.end() {
                *known = era;
            }
        }
        while self.0.len() > MOST_ERAS {
            self.0.pop_first();
        }
    }

    fn era_of(&self, version: u64) -> Option<&Era> {
        self.0.range(..=version).next_back().map(|(_, era)| era).filter(|era| era.versions.contains(&version))
    }

    /// Whether a block of this window, counted under this plan, is a stray. One under a plan that has yet to
    /// come here is not, until that plan shows otherwise. One that a restore has undone never comes, and goes with the last
    /// that the backup had.
    pub(crate) fn is_stray(&self, epoch: Epoch, version: u64) -> bool {
        let due = self.0.values().rfind(|era| era.from <= epoch).or(self.0.values().next());
        let has_come = self.0.values().next_back().is_some_and(|newest| version <= *newest.versions.end());
        has_come && due != self.0.range(..=version).next_back().map(|(_, era)| era)
    }

    /// Whether a plan lies between two eras. Only one that a restore has undone can have counted anything there.
    pub(crate) fn is_undone(&self, version: u64) -> bool {
        self.era_of(version).is_none() && self.0.range(version..).next().is_some()
    }

    /// The most shards of any plan from `lowest` to `highest` that was in force by a second.
    pub(crate) fn shards(&self, epoch: Epoch, (lowest, highest): (u64, u64)) -> ShardId {
        let eras = self.0.range(..=highest).rev().map(|(_, era)| era);
        let eras = eras.take_while(|era| *era.versions.end() >= lowest);
        eras.filter(|era| era.from <= epoch).map(|era| era.shards).max().unwrap_or(0)
    }

    /// The plans that route like every one from `lowest` to `highest`.
    pub(crate) fn versions(&self, (lowest, highest): (u64, u64)) -> Versions {
        Versions {
            oldest: self.era_of(highest).map_or(highest, |era| *era.versions.start()),
            newest: self.era_of(lowest).map_or(lowest, |era| *era.versions.end()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_that_a_restore_has_undone_counts_only_in_the_seconds_before_the_restore() {
        let era = |version, from| (version, Era { versions: version..=version, from, shards: 1 });
        let routes = Routes([era(1, 0), era(2, 50), era(1001, 100)].into());
        assert_eq!([49, 99, 100].map(|epoch| routes.is_stray(epoch, 3)), [true, false, true]);
        assert!(routes.is_stray(99, 1));
        assert_eq!([2, 3, 1001, 1002].map(|version| routes.is_undone(version)), [false, true, false, false]);
    }
}
