//! Planned work on a site, a machine or a node.

mod safety;

use std::collections::BTreeSet;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use floodwall_controller::{Actor, Deed};
use floodwall_model::{NodeName, Time};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::plans::texts::InForce;
use super::{cluster, hearing, json, rules};
use crate::offload::offload;
use crate::{Api, Error};

/// A drain that is forgotten must not quiet alarms for good.
const LONGEST_SECONDS: u32 = 7 * 86_400;
const LEADER_MOVES_WITHIN: Duration = Duration::from_secs(12);

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Drain {
    /// A site, a machine or a node.
    pub target: String,
    #[schema(value_type = Vec<String>)]
    pub nodes: Vec<NodeName>,
    #[schema(value_type = i64)]
    pub until: Time,
    pub by: String,
    pub comment: String,
}

impl From<&floodwall_controller::Drain> for Drain {
    fn from(
        floodwall_controller::Drain { target, nodes, until, by, comment }: &floodwall_controller::Drain,
    ) -> Self {
        let nodes = nodes.iter().cloned().collect();
        Self { target: target.clone(), nodes, until: *until, by: by.clone(), comment: comment.clone() }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Drains {
    pub drains: Vec<Drain>,
}

pub(super) fn in_force(api: &Api) -> Vec<Drain> {
    api.controller.drains().in_force(api.controller.now()).map(Drain::from).collect()
}

/// The drains in force.
#[utoipa::path(get, path = "/drains", tag = "cluster", operation_id = "drains", responses((status = OK, body = Drains)))]
pub(super) async fn list(State(api): State<Api>) -> Result<Json<Drains>, Error> {
    api.controller.catch_up().await?;
    Ok(Json(Drains { drains: in_force(&api) }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDrain {
    /// The name of a node, or else of a site, or else a machine's `host`.
    pub target: String,
    /// Up to a week.
    pub expires_in_s: u32,
    pub comment: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Drained {
    #[serde(flatten)]
    pub drain: Drain,
    /// What stopping its nodes would still cost.
    pub warnings: Vec<String>,
}

/// Moves the leader away from some nodes, and quiets the alarms that their stopping would raise. It is refused if that would
/// lose a majority or leave a router unheard. Another drain of the same target is replaced.
#[utoipa::path(post, path = "/drains", tag = "cluster", operation_id = "begin_drain", request_body = NewDrain,
    responses((status = OK, body = Drained)))]
pub(super) async fn begin(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    body: Bytes,
) -> Result<Json<Drained>, Error> {
    let NewDrain { target, expires_in_s, comment } = json(&body)?;
    let (by, comment) = rules::remarks(&actor, None, comment)?;
    if !(1..=LONGEST_SECONDS).contains(&expires_in_s) {
        return Err(Error::Invalid("a drain lasts from one second to seven days".into()));
    }
    let (target, names) = resolve(&api, target).await?;
    let others = api.controller.drains();
    let refusal = |why: &str| Error::Refused(format!("{target} cannot be drained: {why}"));
    let leaving = BTreeSet::from_iter(names.iter().cloned());
    let unheard = api.controller.unheard_without(&leaving).await;
    let Json(status) = cluster::status(State(api.clone())).await;
    let mut objections = safety::objections(&status.nodes, &leaving);
    objections.extend(hearing::objections(&unheard));
    if !objections.is_empty() {
        return Err(refusal(&objections.join("; ")));
    }
    let mut warnings = Vec::from_iter(safety::edges_left_behind(&status.nodes, &leaving));

    let deed = Deed {
        comment: comment.clone(),
        ..Deed::new(&actor, "drain", format!("{target} for {expires_in_s} s"))
    };
    let until = status.now.plus_ms(1000 * i64::from(expires_in_s));
    let new = floodwall_controller::Drain { target, nodes: leaving, until, by, comment };
    let mut drain = Drain::from(&new);
    (drain.nodes, drain.until) = api.controller.begin_drain(deed, new, &others).await?;
    let moved = async {
        while api.controller.leader().is_none_or(|leader| names.contains(&leader)) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    if timeout(LEADER_MOVES_WITHIN, moved).await.is_err() {
        warnings.push(
            "no other controller has taken the lead yet, so look at `floodwall status` before you stop one"
                .into(),
        );
    }
    Ok(Json(Drained { drain, warnings }))
}

/// Ends a drain now, and returns it.
#[utoipa::path(delete, path = "/drains/{target}", tag = "cluster", operation_id = "end_drain",
    params(("target" = String, Path)), responses((status = OK, body = Drain)))]
pub(super) async fn end(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Path(mut target): Path<String>,
) -> Result<Json<Drain>, Error> {
    api.controller.catch_up().await?;
    // A node may have been retired since it was drained.
    if in_force(&api).iter().all(|drain| drain.target != target) {
        (target, _) = resolve(&api, target).await?;
    }
    let drain = in_force(&api).into_iter().find(|drain| drain.target == target);
    let drain = drain.ok_or_else(|| Error::NotFound(format!("{target} has no drain of its own")))?;
    api.controller.end_drain(Deed::new(&actor, "end-drain", &target), target).await?;
    Ok(Json(Drain { until: api.controller.now(), ..drain }))
}

/// A target's name and nodes in the plan in force.
async fn resolve(api: &Api, target: String) -> Result<(String, Vec<NodeName>), Error> {
    let now = InForce::read(api).await?;
    if !api.controller.has_true_time() {
        return Err(Error::catching_up());
    }
    let find = move || {
        let config = now.config()?;
        let Some((name, nodes)) = config.nodes_at(&target) else {
            let sites = config.nodes().filter_map(|node| node.site.as_ref()).unique().join(", ");
            let hint = if sites.is_empty() { String::new() } else { format!("; the sites are {sites}") };
            return Err(Error::NotFound(format!("no site, machine or node is named {target:?}{hint}")));
        };
        Ok((name.into(), nodes.iter().map(|node| node.name.as_str().into()).collect()))
    };
    offload(find).await
}
