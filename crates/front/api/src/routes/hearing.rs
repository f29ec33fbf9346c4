//! Which collectors hear each router.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use axum::extract::State;
use floodwall_model::routers::ExportKind;
use floodwall_model::{ExporterState, NodeName, Plan, Role, ShardId};
use itertools::Itertools;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::cluster::{self, Exporter};
use super::present::some_of;
use crate::Api;

/// Two collectors measure one export's rate over different seconds, so a difference must show so many times in a row.
const LOOKS: usize = 4;
/// A replica that has just started, and hears every collector, has compared the exports by then.
const COMPARES_WITHIN: Duration = Duration::from_secs(6);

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

    /// What may be relied on when some collectors are to be stopped, or why nothing may. It waits for replicas that have
    /// just started, or only now hear one of them.
    pub(super) async fn assured(api: &Api, leaves: impl Fn(&NodeName) -> bool) -> Result<Self, String> {
        let doubt_about = |exporters: &[Exporter]| {
            let live = exporters.iter().filter(|it| it.is_live()).map(|it| &it.collector);
            doubt(reports(api).collect(), live.filter(|it| leaves(it)))
        };
        let until = Instant::now() + COMPARES_WITHIN;
        while doubt_about(&exports(api).await).is_some() && Instant::now() < until {
            sleep(Duration::from_millis(100)).await;
        }
        let mut exporters = full_exports(api).await;
        if let Some(doubt) = doubt_about(&exports(api).await).filter(|_| !exporters.is_empty()) {
            return Err(doubt);
        }
        // The replicas have not yet said whether a new export is a copy.
        exporters.retain(|it| it.health.state != ExporterState::WarmingUp);
        let cut_off = cut_off(reports(api));
        exporters.retain(|it| !cut_off.contains(&it.collector));
        Ok(Self::of(api, &exporters))
    }

    pub(super) fn collectors(&self, router: IpAddr) -> impl Iterator<Item = &NodeName> {
        self.0.get(&router).into_iter().flatten()
    }

    pub(super) fn has(&self, router: IpAddr) -> bool {
        self.0.contains_key(&router)
    }
}

/// What a replica says of the exports.
#[derive(Clone, Default, Deserialize)]
struct Report {
    unheard_collectors: Vec<NodeName>,
    has_compared_exports: bool,
    lesser_exports: Vec<(IpAddr, NodeName)>,
}

/// Each replica's shard, and its report if it runs.
fn reports(api: &Api) -> impl Iterator<Item = (Option<ShardId>, Option<Report>)> {
    cluster::members(api).filter(|(member, _)| member.role == Role::Aggregator).map(|(member, health)| {
        (member.shard, health.filter(|it| it.up).and_then(|it| serde_json::from_str(&it.detail).ok()))
    })
}

fn lesser_exports(api: &Api) -> BTreeSet<(IpAddr, NodeName)> {
    reports(api).filter_map(|(_, report)| report).flat_map(|report| report.lesser_exports).collect()
}

/// Why the replicas cannot say what the other collectors lack of the exports that the leaving ones get.
fn doubt<'a>(
    reports: Vec<(Option<ShardId>, Option<Report>)>,
    mut leaving: impl Iterator<Item = &'a NodeName>,
) -> Option<String> {
    if !has_each_compared(reports.iter().cloned()) {
        let why = "a shard's replicas are down, or have only just started to compare what the collectors get";
        return Some(why.into());
    }
    let cut_off = cut_off(reports.into_iter());
    leaving.find(|name| cut_off.contains(*name)).map(|name| {
        format!("the replicas do not hear {name}, and so cannot compare what it gets (reconnect it first)")
    })
}

/// A shard compares only the records of its own rows, so no other can speak for it.
fn has_each_compared(reports: impl Iterator<Item = (Option<ShardId>, Option<Report>)>) -> bool {
    let replicas = reports.map(|(shard, report)| (shard, report.is_some_and(|it| it.has_compared_exports)));
    replicas.into_grouping_map().max().into_values().all(|has_compared| has_compared)
}

/// The collectors that half or more of some shard's running replicas do not hear. A new replica may have heard none yet.
fn cut_off(reports: impl Iterator<Item = (Option<ShardId>, Option<Report>)>) -> BTreeSet<NodeName> {
    let running =
        reports.filter_map(|(shard, report)| Some((shard, report.filter(|it| it.has_compared_exports)?)));
    let of_shard = |reports: Vec<Report>| {
        let (replicas, unheard) = (reports.len(), reports.into_iter().flat_map(|it| it.unheard_collectors));
        unheard.counts().into_iter().filter(move |(_, count)| 2 * count >= replicas).map(|(name, _)| name)
    };
    running.into_group_map().into_values().flat_map(of_shard).collect()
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
    let in_force = api.plan().ok()?;
    // One that is away may be back in a moment, so it goes by its last report.
    let left = || {
        let leaving = in_force.with_role(Role::Collector).filter(|it| !stays(&it.name));
        let exports = leaving.filter_map(|it| cluster::last_routers(api, &it.name)).flatten();
        BTreeSet::from_iter(exports.filter(cluster::is_live).map(|it| it.address))
    };
    left().first()?;
    let hearing = match Hearing::assured(api, |name| !stays(name)).await {
        Ok(hearing) => hearing,
        Err(doubt) => return Some(doubt),
    };
    let (drains, now) = (api.controller.drains(), api.controller.now());
    let goes_on =
        |name: &NodeName| stays(name) && !drains.in_force(now).any(|it| it.nodes.contains_key(name));
    let unheard =
        Vec::from_iter(left().into_iter().filter(|router| !hearing.collectors(*router).any(goes_on)));
    (!unheard.is_empty())
        .then(|| format!("without the retired collectors, none would hear {}", some_of(&unheard)))
}

async fn exports(api: &Api) -> Vec<Exporter> {
    cluster::exporters(State(api.clone())).await.0.exporters
}

/// The exports, less those that steadily have fewer records than another collector gets from the same address.
async fn full_exports(api: &Api) -> Vec<Exporter> {
    let mut exporters = exports(api).await;
    let mut thin = thin_exports(&exporters);
    for _ in 1..LOOKS {
        if !thin.is_empty() {
            sleep(Duration::from_secs(1)).await;
            thin = &thin & &thin_exports(&exports(api).await);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_collector_is_cut_off_unless_most_running_replicas_of_each_shard_hear_it() {
        let replica = |(shard, unheard): (ShardId, Option<&str>)| {
            let report = |names: &str| Report {
                unheard_collectors: names.chars().map(|it| it.to_string().into()).collect(),
                has_compared_exports: true,
                lesser_exports: Vec::new(),
            };
            (Some(shard), unheard.map(report))
        };
        let replicas =
            [(0, Some("xy")), (0, Some("x")), (0, Some("")), (1, Some("z")), (1, Some("")), (1, None)];
        assert_eq!(cut_off(replicas.into_iter().map(replica)), ["x".into(), "z".into()].into());
    }

    #[test]
    fn nothing_is_known_to_stand_in_for_a_leaving_collector_that_the_replicas_do_not_hear() {
        let report =
            Report { unheard_collectors: vec!["x".into()], has_compared_exports: true, ..Report::default() };
        let is_doubted = |leaving: &str| {
            doubt(vec![(Some(0), Some(report.clone()))], [&leaving.into()].into_iter()).is_some()
        };
        assert_eq!(["x", "y"].map(is_doubted), [true, false]);
    }

    #[test]
    fn no_export_is_relied_on_until_a_running_replica_of_each_shard_has_compared_them() {
        let has_compared = |replicas: [Option<bool>; 4]| {
            let report = |has_compared_exports| Report { has_compared_exports, ..Report::default() };
            has_each_compared([0, 0, 1, 1].map(Some).into_iter().zip(replicas.map(|it| it.map(report))))
        };
        assert!(has_compared([Some(true), None, Some(false), Some(true)]));
        assert!(!has_compared([Some(true), Some(true), Some(false), None]));
        assert!(!has_compared([Some(true), Some(true), None, None]));
    }
}
