use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{NodeName, Plan, Role};
use floodwall_wire::dual::{Export, Kinships};
use serde::{Deserialize, Serialize};

type StandIns = BTreeSet<NodeName>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hearing {
    collectors: BTreeMap<NodeName, Arc<BTreeMap<IpAddr, StandIns>>>,
    pub(crate) kinships: Arc<Kinships>,
    version: u64,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct News {
    based_on: u64,
    collectors: BTreeMap<NodeName, BTreeMap<IpAddr, Option<StandIns>>>,
    kinships: Kinships,
}

pub(crate) type Unheard = BTreeMap<NodeName, Option<Vec<IpAddr>>>;

impl Hearing {
    pub(crate) fn unheard(&self, leaving: &BTreeSet<NodeName>, is_drained: impl Fn(&str) -> bool) -> Unheard {
        let stays = |other: &NodeName| !leaving.contains(other) && !is_drained(other);
        let needs = leaving.iter().map(|collector| {
            let routers = self.collectors.get(collector).map(|routers| {
                let alone = routers.iter().filter(|(_, stand_ins)| !stand_ins.iter().any(stays));
                Vec::from_iter(alone.map(|(router, _)| *router))
            });
            (collector.clone(), routers)
        });
        needs.filter(|(_, routers)| routers.as_ref().is_none_or(|it| !it.is_empty())).collect()
    }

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

pub(crate) fn collectors_of(plan: &Plan) -> BTreeSet<NodeName> {
    plan.with_role(Role::Collector).map(|member| member.name.clone()).collect()
}
