//! Which plans send each address to the same shard.
//!
//! A collector that has missed a plan goes on dividing its records the old way. If rows have moved, its copy of a
//! router counts on one shard while another collector's counts on the next, and neither shard can see that. So a
//! window's counts take only blocks that were routed as the window's own plan routes. The others are *strays*.
//! Detection still sees those, since it never adds shards up.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Plans, ShardId};
use floodwall_wire::routing::Versions;

/// Windows can outlive their plans, so this many versions are remembered.
const REMEMBERED: usize = 1024;

#[derive(Clone, Copy)]
struct Known {
    from: Epoch,
    shards: ShardId,
    /// The oldest version since which no address has moved.
    unmoved_since: u64,
}

/// By version. Never empty.
pub(crate) struct Routes(BTreeMap<u64, Known>);

impl Routes {
    pub(crate) fn new(plans: &Plans) -> Self {
        let mut routes = Self(BTreeMap::new());
        routes.learn(plans);
        routes
    }

    pub(crate) fn learn(&mut self, plans: &Plans) {
        let earlier = [None].into_iter().chain(plans.iter().map(Some));
        for (earlier, plan) in earlier.zip(plans.iter()) {
            if !self.0.contains_key(&plan.version) {
                let alike = earlier.filter(|earlier| plan.keeps_routes_of(earlier));
                let unmoved_since =
                    alike.map_or(plan.version, |earlier| self.0[&earlier.version].unmoved_since);
                self.0.insert(plan.version, Known { from: plan.from, shards: plan.shards, unmoved_since });
            }
        }
        while self.0.len() > REMEMBERED {
            self.0.pop_first();
        }
    }

    /// Whether a block of this window, counted under this plan, is a stray. One under a plan that has yet to
    /// come here is not, until that plan shows otherwise.
    pub(crate) fn is_stray(&self, epoch: Epoch, version: u64) -> bool {
        let due = self.0.values().rfind(|known| known.from <= epoch).or(self.0.values().next());
        match self.0.range(version..).next() {
            Some((found, known)) if *found == version => {
                due.is_none_or(|due| due.unmoved_since != known.unmoved_since)
            }
            later => later.is_some(),
        }
    }

    /// The most shards of any plan from `lowest` to `highest` that was in force by a second.
    pub(crate) fn shards(&self, epoch: Epoch, (lowest, highest): (u64, u64)) -> ShardId {
        let known =
            self.0.range(lowest..).take_while(|(version, _)| **version <= highest).map(|(_, known)| known);
        known.filter(|known| known.from <= epoch).map(|known| known.shards).max().unwrap_or(0)
    }

    /// The plans that route like every one from `lowest` to `highest`.
    pub(crate) fn versions(&self, (lowest, highest): (u64, u64)) -> Versions {
        let alike = self.0.range(lowest..).take_while(|(_, known)| known.unmoved_since <= lowest);
        Versions {
            oldest: self.0.get(&highest).map_or(highest, |known| known.unmoved_since),
            newest: alike.last().map_or(lowest, |(version, _)| *version),
        }
    }
}
