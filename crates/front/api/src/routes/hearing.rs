//! Which collectors hear each router at this moment, and the words for a change that would leave one unheard.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_controller::Unheard;
use floodwall_model::routers::ExportKind;
use floodwall_model::{NodeName, Plan};
use itertools::Itertools;

use super::cluster::Exporter;
use super::present::some_of;
use crate::Api;

/// By an exporter's address, the collectors that now get all of its traffic.
#[derive(Default)]
pub(super) struct Hearing(BTreeMap<IpAddr, BTreeSet<NodeName>>);

impl Hearing {
    /// A declared copy stands for all of its router's addresses, and a declared part for none. Nor does an export in which a
    /// replica finds less than in another.
    pub(super) fn of(api: &Api, exporters: &[Exporter]) -> Self {
        let plan = api.plan().ok();
        let routers = plan.iter().flat_map(|plan| &plan.policy.exporters.routers);
        let routers: BTreeMap<_, _> =
            routers.flat_map(|it| it.addresses().map(move |address| (address, it))).collect();
        let (mut hearing, lesser) = (Self::default(), api.controller.lesser_exports());
        // The replicas know nothing of a collector that gets only a router's counters or templates.
        let is_busy = |one: &&Exporter| one.is_live() && one.health.records_per_second > 1;
        let busy = BTreeSet::from_iter(exporters.iter().filter(is_busy).map(|one| one.health.address));
        let has_records =
            |one: &&Exporter| one.health.records_per_second > 0 || !busy.contains(&one.health.address);
        let is_whole = |one: &&Exporter| !lesser.contains(&(one.health.address, one.collector.clone()));
        let counted =
            exporters.iter().filter(|one| one.is_live() && one.health.is_readable()).filter(has_records);
        for Exporter { collector, health, .. } in counted.filter(is_whole) {
            let mut add = |address| _ = hearing.0.entry(address).or_default().insert(collector.clone());
            match routers.get(&health.address).and_then(|router| Some((router, router.exports?))) {
                Some((router, ExportKind::Copies)) => router.addresses().for_each(add),
                Some((_, ExportKind::Parts)) => {}
                None => add(health.address),
            }
        }
        hearing
    }

    pub(super) fn collectors(&self, router: IpAddr) -> impl Iterator<Item = &NodeName> {
        self.0.get(&router).into_iter().flatten()
    }

    pub(super) fn has(&self, router: IpAddr) -> bool {
        self.0.contains_key(&router)
    }
}

/// Why some collectors cannot be drained.
pub(super) fn objections(unheard: &Unheard) -> impl Iterator<Item = String> {
    unheard.iter().map(|(collector, routers)| match routers {
        Some(routers) => format!("without {collector}, no collector would hear {}", some_of(routers)),
        None => format!("it is not yet known which routers export to {collector}"),
    })
}

/// Names the routers that a plan would leave unheard.
pub(super) async fn left_unheard(api: &Api, plan: &Plan) -> Option<String> {
    let unheard = api.controller.unheard_under(plan).await;
    let routers = Vec::from_iter(unheard.values().flatten().flatten().sorted().dedup());
    match routers.is_empty() {
        true => objections(&unheard).next(),
        false => Some(format!("without the retired collectors, none would hear {}", some_of(&routers))),
    }
}

/// Names the collectors whose counts would be lost if they were retired and stopped now.
pub(super) async fn left_stranded(api: &Api, plan: &Plan) -> Option<String> {
    let stranded = api.controller.stranded_under(plan).await;
    (!stranded.is_empty()).then(|| {
        format!(
            "some shard's replicas do not hear {}, which may have the only copy of the last minutes' counts; bring those \
             replicas back first, or stop the collector to give its counts up",
            some_of(&stranded)
        )
    })
}
