//! Which collectors hear each router.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use axum::extract::State;
use floodwall_model::routers::ExportKind;
use floodwall_model::{ExporterState, NodeName, Plan, Role};
use itertools::Itertools;
use serde::Deserialize;

use super::cluster::{self, Exporter};
use super::present::some_of;
use crate::Api;

/// Two collectors measure one export's rate over different seconds, so a difference must show so many times in a row.
const LOOKS: usize = 4;

/// By an exporter's address, the collectors that now get all of its traffic.
#[derive(Default)]
pub(super) struct Hearing(pub(super) BTreeMap<IpAddr, BTreeSet<NodeName>>);

impl Hearing {
    /// A declared copy stands for all of its router's addresses, and a declared part for none. Nor does an export in which a
    /// replica finds less than in another.
    pub(super) fn of(api: &Api, exporters: &[Exporter]) -> Self {
        let plan = api.plan().ok();
        let routers = plan.iter().flat_map(|plan| &plan.policy.exporters.routers);
        let routers: BTreeMap<_, _> =
            routers.flat_map(|it| it.addresses().map(move |address| (address, it))).collect();
        let (mut hearing, lesser) = (Self::default(), lesser_exports(api));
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

    /// What may be relied on when a collector is to be stopped.
    pub(super) async fn assured(api: &Api) -> Self {
        let mut exporters = full_exports(api).await;
        // The replicas have not yet said whether a new export is a copy.
        exporters.retain(|it| it.health.state != ExporterState::WarmingUp);
        Self::of(api, &exporters)
    }

    pub(super) fn collectors(&self, router: IpAddr) -> impl Iterator<Item = &NodeName> {
        self.0.get(&router).into_iter().flatten()
    }

    pub(super) fn has(&self, router: IpAddr) -> bool {
        self.0.contains_key(&router)
    }
}

fn lesser_exports(api: &Api) -> BTreeSet<(IpAddr, NodeName)> {
    #[derive(Deserialize)]
    struct Report {
        lesser_exports: Vec<(IpAddr, NodeName)>,
    }
    let replicas = cluster::members(api).filter(|(member, _)| member.role == Role::Aggregator);
    let running = replicas.filter_map(|(_, health)| health.filter(|it| it.up));
    let reports = running.filter_map(|it| serde_json::from_str::<Report>(&it.detail).ok());
    reports.flat_map(|report| report.lesser_exports).collect()
}

/// The routers that a collector had when this controller last heard it, or else when it was drained.
pub(super) fn routers_of(api: &Api, collector: &NodeName) -> Option<BTreeSet<IpAddr>> {
    let Some(last) = cluster::last_routers(api, collector) else {
        return api
            .controller
            .drains()
            .in_force(api.controller.now())
            .find_map(|it| it.nodes.get(collector).cloned());
    };
    Some(last.iter().filter(|it| it.state != ExporterState::Gone).map(|it| it.address).collect())
}

/// Names the routers that only the collectors which a plan retires, or drained ones, hear in full.
pub(super) async fn left_unheard(api: &Api, plan: &Plan) -> Option<String> {
    let stays = |name: &NodeName| plan.with_role(Role::Collector).any(|it| it.name == *name);
    api.plan().ok()?.with_role(Role::Collector).find(|it| !stays(&it.name))?;
    let hearing = Hearing::assured(api).await;
    let exporters = cluster::exporters(State(api.clone())).await.0.exporters;
    let left =
        exporters.iter().filter(|it| it.is_live() && !stays(&it.collector)).map(|it| it.health.address);
    let (drains, now) = (api.controller.drains(), api.controller.now());
    let goes_on =
        |name: &NodeName| stays(name) && !drains.in_force(now).any(|it| it.nodes.contains_key(name));
    let unheard = BTreeSet::from_iter(left.filter(|router| !hearing.collectors(*router).any(goes_on)));
    (!unheard.is_empty()).then(|| {
        format!("without the retired collectors, none would hear {}", some_of(&Vec::from_iter(unheard)))
    })
}

/// The exports, less those that steadily have fewer records than another collector gets from the same address.
async fn full_exports(api: &Api) -> Vec<Exporter> {
    let look = async || cluster::exporters(State(api.clone())).await.0.exporters;
    let mut exporters = look().await;
    let mut thin = thin_exports(&exporters);
    for _ in 1..LOOKS {
        if !thin.is_empty() {
            tokio::time::sleep(Duration::from_secs(1)).await;
            thin = &thin & &thin_exports(&look().await);
        }
    }
    exporters.retain(|it| !thin.contains(&(it.health.address, it.collector.clone())));
    exporters
}

/// Those that lack over a tenth, beyond what chance explains.
fn thin_exports(exporters: &[Exporter]) -> BTreeSet<(IpAddr, NodeName)> {
    let live = exporters.iter().filter(|it| it.is_live());
    let most =
        live.clone().map(|it| (it.health.address, it.health.records_per_second)).into_grouping_map().max();
    let thin = live.filter(|Exporter { health, .. }| {
        let most = most[&health.address] as f64;
        (health.records_per_second as f64) < 0.9 * most - 2.0 * most.sqrt()
    });
    thin.map(|it| (it.health.address, it.collector.clone())).collect()
}
