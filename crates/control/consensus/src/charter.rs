//! Who votes and who witnesses.

use floodwall_model::{NodeName, Plan, Role};
use serde::{Deserialize, Serialize};

/// The names that are fixed at a cluster's first start. Machines and addresses may change under them.
///
/// A member on an old disk must ask the same witnesses that it last told, so the list never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The controllers, sorted. A controller's place here is its Raft id.
    pub(crate) voters: Vec<NodeName>,
    /// The replicas of each shard that the cluster started with, sorted.
    pub(crate) panels: Vec<Vec<NodeName>>,
}

impl Charter {
    /// The charter of a cluster that first starts with this plan.
    pub fn of(plan: &Plan) -> Self {
        fn sorted<'a>(members: impl Iterator<Item = &'a floodwall_model::Member>) -> Vec<NodeName> {
            let mut names: Vec<_> = members.map(|member| member.name.clone()).collect();
            names.sort();
            names
        }
        let panels = (0..plan.shards).map(|shard| sorted(plan.replicas(shard)));
        Self {
            voters: sorted(plan.with_role(Role::Controller)),
            panels: panels.filter(|panel| !panel.is_empty()).collect(),
        }
    }

    /// Why the cluster cannot move to this plan, if it cannot.
    pub fn objection(&self, plan: &Plan) -> Option<String> {
        let proposed = Self::of(plan);
        if proposed.voters != self.voters {
            return Some(format!(
                "the controllers must stay {}; to replace a machine, keep its name and change its address",
                self.voters.join(", ")
            ));
        }
        let gone = self.witnesses().find(|name| !proposed.witnesses().any(|kept| kept == *name))?;
        Some(format!(
            "the aggregator {gone} is a witness for the controllers and must stay; to replace its machine, \
             keep its name and change its address"
        ))
    }

    pub(crate) fn id_of(&self, name: &str) -> Option<u64> {
        self.voters.iter().position(|voter| **voter == *name).map(|place| place as u64)
    }

    pub(crate) fn name_of(&self, id: u64) -> Option<&NodeName> {
        self.voters.get(usize::try_from(id).ok()?)
    }

    pub(crate) fn others<'a>(&'a self, me: &'a str) -> impl Iterator<Item = &'a NodeName> {
        self.voters.iter().filter(move |voter| ***voter != *me)
    }

    pub(crate) fn witnesses(&self) -> impl Iterator<Item = &NodeName> {
        self.panels.iter().flatten()
    }

    /// For each panel, whether `holds` is true of most of its members.
    pub(crate) fn majorities(&self, holds: impl Fn(&NodeName) -> bool) -> impl Iterator<Item = bool> {
        self.panels.iter().map(move |panel| panel.iter().filter(|name| holds(name)).count() > panel.len() / 2)
    }
}
