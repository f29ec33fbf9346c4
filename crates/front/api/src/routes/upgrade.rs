//! Changing every node to the program that is installed on its machine.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_controller::{Actor, Deed, Survey};
use floodwall_model::{NodeName, Time};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::present::some_of;
use super::{cluster, json};
use crate::{Api, Error};

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpgrade {
    /// Nodes that are not asked. Each changes by itself once it can.
    #[serde(default)]
    pub without: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
pub(super) struct Options {
    /// Only find out whether it would be done.
    #[serde(default)]
    dry_run: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    pub version: String,
    /// How many of the nodes that were asked change their program.
    pub nodes: usize,
    /// When they do. Null after a dry run, and if all run the installed program already.
    #[schema(value_type = Option<i64>)]
    pub at: Option<Time>,
}

/// Has the program that is installed on each node's machine try that node's files. If all are the same release and accept
/// them, every node changes to it a few seconds later. Otherwise nothing changes, and the refusal says why.
#[utoipa::path(post, path = "/upgrade", tag = "cluster", operation_id = "upgrade", params(Options),
    request_body = NewUpgrade, responses((status = OK, body = Upgrade)))]
pub(super) async fn begin(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Query(Options { dry_run }): Query<Options>,
    body: Bytes,
) -> Result<Json<Upgrade>, Error> {
    let NewUpgrade { without } = if body.is_empty() { NewUpgrade::default() } else { json(&body)? };
    api.controller.catch_up().await?;
    api.controller.await_roster().await;
    let mut nodes = Vec::from_iter(cluster::members(&api).map(|(member, _)| member.name));
    if let Some(unknown) = without.iter().find(|name| nodes.iter().all(|node| **node != ***name)) {
        return Err(Error::NotFound(format!("no node is named {unknown:?}")));
    }
    nodes.retain(|node| without.iter().all(|name| **node != **name));
    let Survey { release, changing, objections } = api.controller.survey_programs(&nodes).await;
    if !objections.is_empty() {
        return Err(Error::Refused(format!("nothing was changed:{}", in_lines(objections))));
    }
    let mut upgrade = Upgrade { version: release.version.to_string(), nodes: changing, at: None };
    if !dry_run && changing > 0 {
        let comment =
            if without.is_empty() { String::new() } else { format!("without {}", some_of(&without)) };
        let deed = Deed { comment, ..Deed::new(&actor, "upgrade", format!("to {}", upgrade.version)) };
        upgrade.at = Some(api.controller.order_upgrade(deed, release).await?.at);
    }
    Ok(Json(upgrade))
}

/// Nodes with the same objection share a line.
fn in_lines(objections: BTreeMap<NodeName, String>) -> String {
    let groups = objections.into_iter().map(|(node, why)| (why, node)).into_group_map();
    groups.into_iter().map(|(why, nodes)| format!("\n  {}: {why}", nodes.join(", "))).sorted().collect()
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LastUpgrade {
    pub version: String,
    #[schema(value_type = i64)]
    pub at: Time,
    /// The nodes that are not known to have changed and to serve.
    #[schema(value_type = Vec<String>)]
    pub waiting_for: Vec<NodeName>,
}

/// The last upgrade that was ordered, and how far it has come.
#[utoipa::path(get, path = "/upgrade", tag = "cluster", operation_id = "last_upgrade",
    responses((status = OK, body = LastUpgrade)))]
pub(super) async fn last(State(api): State<Api>) -> Result<Json<LastUpgrade>, Error> {
    api.controller.catch_up().await?;
    let order = api.controller.upgrade().ok_or(Error::NotFound("no upgrade has been ordered".into()))?;
    let has_followed =
        |node: &str| api.controller.running(node).is_some_and(|it| it.followed >= Some(order.at));
    let waiting = cluster::members(&api)
        .filter(|(member, health)| !has_followed(&member.name) || health.as_ref().is_none_or(|it| !it.ready));
    let waiting_for = waiting.map(|(member, _)| member.name).collect();
    Ok(Json(LastUpgrade { version: order.release.version.to_string(), at: order.at, waiting_for }))
}
