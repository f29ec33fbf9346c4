//! The cluster's health, which needs no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use axum::Json;
use axum::extract::State;
use floodwall_model::{ExporterHealth, ExporterState, Member, NodeName, Role, ShardId, Suspicion, Time};
use floodwall_node::NodeHealth;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use super::drains::{self, Drain};
use super::hearing::Hearing;
use crate::Api;
use crate::offload::offload;

/// The cluster as one controller sees it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[schema(value_type = Option<String>)]
    pub leader: Option<NodeName>,
    /// The controller that answers.
    #[schema(value_type = String)]
    pub controller: NodeName,
    #[schema(value_type = i64)]
    pub now: Time,
    /// The version of the newest plan: the customers, members and policy. Null while it catches up.
    pub plan: Option<u64>,
    pub nodes: Vec<Node>,
    /// The planned work that is in force.
    pub drains: Vec<Drain>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    #[schema(value_type = String)]
    pub name: NodeName,
    #[schema(value_type = String)]
    pub role: Role,
    pub shard: Option<ShardId>,
    pub http: String,
    /// It is connected to this controller.
    pub up: bool,
    /// It has caught up and serves.
    pub ready: bool,
    /// That of the program that it runs.
    pub version: Option<String>,
    /// When it last came up or went down.
    #[schema(value_type = Option<i64>)]
    pub since: Option<Time>,
    /// The version of the newest plan that it holds.
    pub plan: Option<u64>,
    /// How far its clock is ahead of true time.
    pub clock_error_ms: Option<i64>,
    /// Until when it is expected to be away, if it is drained.
    #[schema(value_type = Option<i64>)]
    pub drained_until: Option<Time>,
    /// What its role reports. A collector's report is under `/exporters`.
    pub detail: Option<Value>,
}

impl Node {
    fn new(
        member: Member,
        health: Option<NodeHealth>,
        drained_until: Option<Time>,
        version: Option<String>,
    ) -> Self {
        let live = health.as_ref().filter(|health| health.up);
        let detail = live.filter(|_| member.role != Role::Collector);
        Self {
            up: live.is_some(),
            ready: live.is_some_and(|health| health.ready),
            since: health.as_ref().map(|health| health.since),
            plan: live.and_then(|health| health.plan),
            clock_error_ms: live.map(|health| health.clock_error_ms),
            detail: detail.and_then(|health| serde_json::from_str(&health.detail).ok()),
            drained_until,
            version,
            name: member.name,
            role: member.role,
            shard: member.shard,
            http: member.http,
        }
    }
}

pub(super) fn members(api: &Api) -> impl Iterator<Item = (Member, Option<NodeHealth>)> + use<> {
    let members =
        api.controller.plans().map_or_else(|| api.config.members(), |plans| plans.newest().members.to_vec());
    let mut roster = api.controller.roster().nodes();
    members.into_iter().map(move |member| {
        let health = roster.remove(&member.name);
        (member, health)
    })
}

/// The leader, and every node's health.
#[utoipa::path(get, path = "/status", tag = "cluster", responses((status = OK, body = Status)))]
pub(super) async fn status(State(api): State<Api>) -> Json<Status> {
    api.controller.await_roster().await;
    let (drains, now) = (api.controller.drains(), api.controller.now());
    let others = api.controller.other_releases();
    let node = |(member, health): (Member, _)| {
        let until = drains.until(&member.name, now);
        let release =
            api.controller.running(&member.name).map(|it| it.release).or(others.get(&member.name).cloned());
        Node::new(member, health, until, release.map(|it| it.version.to_string()))
    };
    Json(Status {
        leader: api.controller.leader(),
        controller: api.controller.name().clone(),
        now,
        plan: api.controller.plans().map(|plans| plans.newest().version),
        nodes: members(&api).map(node).collect(),
        drains: drains::in_force(&api),
    })
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Exporters {
    pub exporters: Vec<Exporter>,
    /// The collectors that are down, whose exporters are therefore not listed.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

/// One router as one collector sees it: its `address`, `name`, `state`, `sampling_rates`, clock, lag and losses.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Exporter {
    #[schema(value_type = String)]
    pub collector: NodeName,
    /// No other collector gets this export, so this one cannot be drained.
    pub only_collector: bool,
    #[serde(flatten)]
    #[schema(value_type = Object)]
    pub health: ExporterHealth,
}

impl Exporter {
    pub(super) fn is_live(&self) -> bool {
        matches!(self.health.state, ExporterState::Live | ExporterState::WarmingUp)
    }
}

#[derive(Deserialize)]
struct Report {
    exporters: Vec<ExporterHealth>,
}

/// What the replicas suspect, under each of the two exporters.
fn suspicions(replicas: impl Iterator<Item = NodeHealth>) -> BTreeMap<IpAddr, BTreeSet<Suspicion>> {
    #[derive(Deserialize)]
    struct Report {
        suspicions: Vec<Suspicion>,
    }
    let reports =
        replicas.filter(|it| it.up).filter_map(|it| serde_json::from_str::<Report>(&it.detail).ok());
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for one in reports.flat_map(|report| report.suspicions) {
        for way in [one, Suspicion { exporter: one.other, other: one.exporter, ..one }] {
            all.entry(way.exporter).or_default().insert(way);
        }
    }
    all
}

/// Every router's health.
#[utoipa::path(get, path = "/exporters", tag = "cluster", responses((status = OK, body = Exporters)))]
pub(super) async fn exporters(State(api): State<Api>) -> Json<Exporters> {
    let (collectors, others): (Vec<_>, Vec<_>) =
        members(&api).partition(|(member, _)| member.role == Role::Collector);
    let gather = move || {
        let mut all = Exporters { exporters: Vec::new(), unheard: Vec::new() };
        for (Member { name, .. }, health) in collectors {
            match health
                .filter(|health| health.up)
                .and_then(|health| serde_json::from_str(&health.detail).ok())
            {
                Some(Report { exporters }) => {
                    all.exporters.extend(exporters.into_iter().map(|health| Exporter {
                        collector: name.clone(),
                        only_collector: false,
                        health,
                    }))
                }
                None => all.unheard.push(name),
            }
        }
        let replicas = others.into_iter().filter(|(member, _)| member.role == Role::Aggregator);
        let suspicions = suspicions(replicas.filter_map(|(_, health)| health));
        let hearing = Hearing::of(&api, &all.exporters);
        for Exporter { collector, only_collector, health } in &mut all.exporters {
            *only_collector = health.state != ExporterState::Gone
                && hearing.collectors(health.address).all(|it| it == collector);
            health
                .warnings
                .extend(suspicions.get(&health.address).into_iter().flatten().map(Suspicion::warning));
        }
        all
    };
    Json(offload(gather).await)
}

/// The sparsest sampling among the routers that are heard or configured.
pub(crate) async fn sparsest_rate(api: &Api) -> Option<u32> {
    let plan = api.plan().ok()?;
    let configured = plan.policy.exporters.routers.iter().filter_map(|router| router.sampling_rate);
    let Json(heard) = exporters(State(api.clone())).await;
    heard.exporters.into_iter().flat_map(|it| it.health.sampling_rates).chain(configured.map(u32::from)).max()
}
