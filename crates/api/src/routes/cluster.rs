//! The cluster's health, and reloading its files. Health needs no leader.

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use floodwall_config::{CONFIG_FILE, Config, Source};
use floodwall_model::{ExporterHealth, Member, NodeName, Plan, Role, ShardId, Time};
use floodwall_node::NodeHealth;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use super::json;
use crate::offload::offload;
use crate::{Api, Error};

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
    /// When it last came up or went down.
    #[schema(value_type = Option<i64>)]
    pub since: Option<Time>,
    /// The version of the newest plan that it holds.
    pub plan: Option<u64>,
    /// How far its clock is ahead of true time.
    pub clock_error_ms: Option<i64>,
    /// What its role reports. A collector's report is under `/exporters`.
    pub detail: Option<Value>,
}

impl Node {
    fn new(member: Member, health: Option<NodeHealth>) -> Self {
        let live = health.as_ref().filter(|health| health.up);
        let detail = live.filter(|_| member.role != Role::Collector);
        Self {
            up: live.is_some(),
            ready: live.is_some_and(|health| health.ready),
            since: health.as_ref().map(|health| health.since),
            plan: live.and_then(|health| health.plan),
            clock_error_ms: live.map(|health| health.clock_error_ms),
            detail: detail.and_then(|health| serde_json::from_str(&health.detail).ok()),
            name: member.name,
            role: member.role,
            shard: member.shard,
            http: member.http,
        }
    }
}

fn members(api: &Api) -> impl Iterator<Item = (Member, Option<NodeHealth>)> + use<> {
    let members =
        api.controller.plans().map_or_else(|| api.config.members(), |plans| plans.newest().members.clone());
    let mut roster = api.controller.roster().nodes();
    members.into_iter().map(move |member| {
        let health = roster.remove(&member.name);
        (member, health)
    })
}

/// The leader, and every node's health.
#[utoipa::path(get, path = "/status", tag = "cluster", responses((status = OK, body = Status)))]
pub(super) async fn status(State(api): State<Api>) -> Json<Status> {
    Json(Status {
        leader: api.controller.leader(),
        controller: api.controller.name().clone(),
        now: api.controller.now(),
        plan: api.controller.plans().map(|plans| plans.newest().version),
        nodes: members(&api).map(|(member, health)| Node::new(member, health)).collect(),
    })
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Exporters {
    pub exporters: Vec<Exporter>,
    /// The collectors that are down, whose exporters are therefore not listed.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

/// One router as one collector sees it: its `address`, `state`, `sampling_rates`, clock, lag and losses.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Exporter {
    #[schema(value_type = String)]
    pub collector: NodeName,
    #[serde(flatten)]
    #[schema(value_type = Object)]
    pub health: ExporterHealth,
}

/// Every router's health.
#[utoipa::path(get, path = "/exporters", tag = "cluster", responses((status = OK, body = Exporters)))]
pub(super) async fn exporters(State(api): State<Api>) -> Json<Exporters> {
    #[derive(Deserialize)]
    struct Report {
        exporters: Vec<ExporterHealth>,
    }

    let collectors = members(&api).filter(|(member, _)| member.role == Role::Collector);
    let gather = move || {
        let mut all = Exporters { exporters: Vec::new(), unheard: Vec::new() };
        for (Member { name, .. }, health) in collectors {
            match health
                .filter(|health| health.up)
                .and_then(|health| serde_json::from_str(&health.detail).ok())
            {
                Some(Report { exporters }) => all
                    .exporters
                    .extend(exporters.into_iter().map(|health| Exporter { collector: name.clone(), health })),
                None => all.unheard.push(name),
            }
        }
        all
    };
    Json(offload(gather).await)
}

/// The text of the two files.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Files {
    pub config: String,
    pub customers: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reloaded {
    /// False if the cluster already had this plan.
    pub changed: bool,
    pub version: u64,
    /// The first window counted under it.
    pub from: i64,
}

/// Applies new customers, limits, policy and nodes: those in the body, or else this controller's own files.
/// A bad file changes nothing.
#[utoipa::path(post, path = "/reload", tag = "cluster", request_body = Option<Files>,
    responses((status = OK, body = Reloaded)))]
pub(super) async fn reload(State(api): State<Api>, body: Bytes) -> Result<Json<Reloaded>, Error> {
    let config = api.config.clone();
    let plan = offload(move || read_plan(&config, &body)).await?;
    use floodwall_controller as controller;
    let deed =
        controller::Deed::new(&controller::Actor { name: "operator".into(), digest: None }, "reload", "");
    let files = controller::Files { base: controller::Base::Any, ..plan.into() };
    let controller::Reloaded { changed, version, from, .. } =
        api.controller.reload(deed, files, controller::Route::Unchecked).await?;
    Ok(Json(Reloaded { changed, version, from }))
}

fn read_plan(own: &Config, body: &Bytes) -> Result<Plan, Error> {
    let plan = if body.is_empty() {
        Config::load(own.dir()).and_then(|config| config.plan())
    } else {
        let Files { config, customers } = json(body)?;
        let customers = Source { path: "customers.csv".into(), text: customers };
        Config::parse(Source { path: CONFIG_FILE.into(), text: config })
            .and_then(|config| config.plan_with(&customers))
    };
    plan.map_err(|error| Error::Refused(error.to_string()))
}
