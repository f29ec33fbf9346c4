//! The committed record of who hears each router, by which the log decides drains and retirements.
//!
//! A router enters a collector's list at its first report, and leaves only when that running collector no longer expects it. So
//! no pause, cut or restart erases it. The leader commits what its `survey` finds to have changed.

mod survey;
mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{NodeName, Plan, Role};
use floodwall_wire::dual::{Export, Kinships};
use serde::{Deserialize, Serialize};

pub(crate) use self::watching::{Comparisons, keep_recorded};

/// The other collectors that have been proved to get all of an export.
type StandIns = BTreeSet<NodeName>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hearing {
    /// Each collector's routers. One that is not here may have any, as after an upgrade or a restore.
    collectors: BTreeMap<NodeName, Arc<BTreeMap<IpAddr, StandIns>>>,
    /// Only of exports that are in `collectors`.
    pub(crate) kinships: Arc<Kinships>,
    /// Rises with each change.
    version: u64,
}

/// How the cluster differs from one version of the record.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct News {
    based_on: u64,
    /// A router with `None` has left that collector.
    collectors: BTreeMap<NodeName, BTreeMap<IpAddr, Option<StandIns>>>,
    kinships: Kinships,
}

impl News {
    fn is_empty(&self) -> bool {
        self.collectors.is_empty() && self.kinships.is_empty()
    }
}

/// The collectors that cannot be spared, each with the routers that need it, or with `None` if its routers are not known.
pub type Unheard = BTreeMap<NodeName, Option<Vec<IpAddr>>>;

impl Hearing {
    /// Who would be unheard after some departures, if no collector that `is_drained` is relied on either.
    ///
    /// A drained collector whose stand-in leaves needs no look of its own, since that one's stand-in then has its export too.
    pub(crate) fn unheard(&self, departures: &Departures, is_drained: impl Fn(&str) -> bool) -> Unheard {
        let stays = |other: &NodeName| departures.spare(other) && !is_drained(other);
        let needs = departures.leaving.iter().map(|collector| {
            let routers = self.collectors.get(collector).map(|routers| {
                let alone = routers.iter().filter(|(_, stand_ins)| !stand_ins.iter().any(stays));
                Vec::from_iter(alone.map(|(router, _)| *router))
            });
            (collector.clone(), routers)
        });
        needs.filter(|(_, routers)| routers.as_ref().is_none_or(|it| !it.is_empty())).collect()
    }

    pub(crate) fn routers_of(&self, collector: &str) -> Option<BTreeSet<IpAddr>> {
        Some(self.collectors.get(collector)?.keys().copied().collect())
    }

    /// News that was held up, as by a paused leader, could undo later news, and so is passed over.
    pub(crate) fn apply(&mut self, News { based_on, collectors, kinships }: News) {
        if based_on != self.version {
            return;
        }
        self.version += 1;
        for (collector, changes) in collectors {
            let routers = Arc::make_mut(self.collectors.entry(collector.clone()).or_default());
            let mut left = BTreeSet::new();
            for (router, stand_ins) in changes {
                match stand_ins {
                    Some(stand_ins) => drop(routers.insert(router, stand_ins)),
                    None => left.extend(routers.remove(&router).map(|_| router)),
                }
            }
            self.forget_kinships(|it| left.contains(&it.exporter) && it.collector == collector);
        }
        if !kinships.is_empty() {
            Arc::make_mut(&mut self.kinships).extend(kinships);
        }
    }

    /// Forgets the collectors that a plan retires. One that it adds has no router yet, if the `earlier` collectors are known.
    pub(crate) fn follow_plan(&mut self, earlier: Option<&BTreeSet<NodeName>>, plan: &Plan) {
        let members = collectors_of(plan);
        if earlier == Some(&members) {
            return;
        }
        self.version += 1;
        self.collectors.retain(|name, _| members.contains(name));
        for routers in self.collectors.values_mut() {
            Arc::make_mut(routers).values_mut().for_each(|it| it.retain(|name| members.contains(name)));
        }
        let added = earlier.into_iter().flat_map(|earlier| members.difference(earlier));
        self.collectors.extend(added.map(|name| (name.clone(), Arc::default())));
        self.forget_kinships(|it| !members.contains(&it.collector));
    }

    /// A backup's lists may lack routers, and its proofs may no longer hold.
    pub(crate) fn forget_routers(&mut self) {
        self.version += 1;
        self.collectors.clear();
    }

    fn forget_kinships(&mut self, is_gone: impl Fn(&Export) -> bool) {
        if self.kinships.keys().flatten().any(&is_gone) {
            Arc::make_mut(&mut self.kinships).retain(|pair, _| !pair.iter().any(&is_gone));
        }
    }
}

/// The collectors that a change takes away.
#[derive(Clone, Default)]
pub(crate) struct Departures {
    /// Each of their routers needs a stand-in.
    pub(crate) leaving: BTreeSet<NodeName>,
    /// Those that get another address or key, which cuts them off until they are started anew. They stand in for nobody.
    pub(crate) replaced: BTreeSet<NodeName>,
}

impl Departures {
    pub(crate) fn of_nodes(plan: &Plan, nodes: &BTreeSet<NodeName>) -> Self {
        Self { leaving: &collectors_of(plan) & nodes, ..Self::default() }
    }

    fn spare(&self, collector: &NodeName) -> bool {
        !self.leaving.contains(collector) && !self.replaced.contains(collector)
    }

    pub(crate) fn between(old: &Plan, new: &Plan) -> Self {
        let changed =
            old.with_role(Role::Collector).filter(|it| !new.with_role(Role::Collector).any(|new| new == *it));
        let (leaving, changed) =
            (&collectors_of(old) - &collectors_of(new), changed.map(|it| it.name.clone()));
        Self { replaced: changed.filter(|it| !leaving.contains(it)).collect(), leaving }
    }
}

pub(crate) fn collectors_of(plan: &Plan) -> BTreeSet<NodeName> {
    plan.with_role(Role::Collector).map(|member| member.name.clone()).collect()
}
