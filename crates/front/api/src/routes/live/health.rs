//! The cluster's health, in full and in the few figures that every page shows.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use floodwall_model::{ExporterState, NodeName, Role};
use serde::Serialize;
use tokio::time::timeout;

use super::attacks::{self, RuleCounts};
use crate::Api;
use crate::cache::Life;
use crate::confine::Tenant;
use crate::routes::cluster::{self, Exporter, Exporters, Status};
use crate::routes::present::some_of;
use crate::routes::problems::{self, Problem};

/// Collectors report about once a second, and their reports are long.
const EXPORTERS_LIFE: Life = Life::millis(1500, 2500);
/// The pulse says that there is no leader, so it cannot wait for one.
const TALLY_PATIENCE: Duration = Duration::from_millis(500);

async fn exporters(api: &Api) -> Arc<Exporters> {
    let load = |_| {
        let api = api.clone();
        async move { (Arc::new(cluster::exporters(State(api)).await.0), EXPORTERS_LIFE) }
    };
    api.live.exporters.get(&(), load).await
}

#[derive(Debug, Serialize)]
pub(super) struct Health {
    #[serde(flatten)]
    status: Status,
    #[serde(flatten)]
    exporters: Arc<Exporters>,
}

pub(super) async fn health(api: &Api) -> Health {
    Health { exporters: exporters(api).await, status: cluster::status(State(api.clone())).await.0 }
}

#[derive(Debug, Serialize)]
pub(super) struct Pulse {
    controller: NodeName,
    leader: Option<NodeName>,
    /// Each controller's name and URL, for when this one fails.
    controllers: Vec<(NodeName, String)>,
    nodes: usize,
    nodes_ready: usize,
    exporters: usize,
    exporters_live: usize,
    /// The version of the newest plan, by which a page knows that what it shows of one is out of date.
    plan: Option<u64>,
    /// The plan in force blocks no flood.
    alert_only: bool,
    /// Null while the rules cannot be read.
    tally: Option<RuleCounts>,
    /// Each with its faults in one sentence.
    problems: Vec<Problem>,
}

/// A customer's has only its own rules, and of the problems only that some hide traffic.
pub(super) async fn pulse(api: &Api, customer: Option<&Tenant>) -> Pulse {
    let tally = timeout(TALLY_PATIENCE, attacks::tally(api, customer)).await.ok().and_then(Result::ok);
    let Health { status, exporters } = health(api).await;
    let controllers = status.nodes.iter().filter(|node| node.role == Role::Controller);
    let is_live = |exporter: &&Exporter| exporter.health.state == ExporterState::Live;
    let mut problems = problems::of(api, &status, &exporters.exporters);
    problems.iter_mut().for_each(|problem| problem.faults = vec![some_of(&problem.faults)]);
    if customer.is_some() {
        let hiding = problems.into_iter().find(|problem| problem.hides_traffic);
        problems = Vec::from_iter(hiding.map(|problem| Problem {
            faults: vec!["Some traffic is not being measured".into()],
            consequence: "the figures may be too low".into(),
            ..problem
        }));
    }
    Pulse {
        problems,
        plan: api.controller.plans().map(|plans| plans.newest().version),
        alert_only: api.plan().is_ok_and(|plan| plan.policy.alert_only),
        controllers: controllers.map(|node| (node.name.clone(), node.http.clone())).collect(),
        nodes: status.nodes.len(),
        nodes_ready: status.nodes.iter().filter(|node| node.ready).count(),
        exporters: exporters.exporters.len(),
        exporters_live: exporters.exporters.iter().filter(is_live).count(),
        controller: status.controller,
        leader: status.leader,
        tally,
    }
}
