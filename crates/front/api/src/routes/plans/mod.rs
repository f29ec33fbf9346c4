//! Reading back the plan in force and earlier ones, and replacing it.

pub(crate) mod amend;
pub mod customer;
pub mod diff;
mod losses;
mod merge;
pub(super) mod owned;
pub mod reload;
pub mod sync;
pub(super) mod texts;

use std::collections::BTreeMap;

use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use floodwall_controller::{Revision, Route};
use floodwall_model::{Epoch, NodeName, Policy, Privilege, Time};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::diff::Differences;
use self::texts::{InForce, Texts};
use super::most;
use crate::offload::offload;
use crate::{Api, Error};

/// How a folder names the plan that it is based on. It depends only on what the files say.
pub(super) fn digest_text(digest: u64) -> String {
    format!("{digest:016x}")
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Plans {
    /// The newest plan.
    pub version: u64,
    pub digest: String,
    /// The first window counted under it.
    pub from: Epoch,
    pub rows: usize,
    #[schema(value_type = Object)]
    pub policy: Policy,
    /// The controllers that last started with edited files which were not used.
    #[schema(value_type = Vec<String>)]
    pub ignored_files: Vec<NodeName>,
    /// For each node whose key has been replaced, the lowest generation that is not revoked.
    #[schema(value_type = BTreeMap<String, u32>)]
    pub key_generations: BTreeMap<NodeName, u32>,
    /// For each former node, the last generation that is revoked. A node that takes its name needs a later key.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u32>)]
    pub retired_keys: BTreeMap<NodeName, u32>,
    /// The SHA-256 of each revoked token, by which a folder can tell that its own have been renewed.
    pub revoked_tokens: Vec<String>,
    /// For an admin, the same of the folder's tokens that this controller takes.
    #[serde(default)]
    pub folder_tokens: Vec<String>,
    /// The latest first.
    pub plans: Vec<PlanRecord>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PlanRecord {
    pub version: u64,
    pub digest: String,
    #[schema(value_type = i64)]
    pub at: Time,
    /// The token's name. Empty for the files that the controllers started with.
    pub by: String,
    /// `start`, `checked`, `unchecked`, `forced`, `balanced` where the controllers only moved rows between shards, or
    /// `restored` for the first plan after a restore.
    #[schema(value_type = String)]
    pub route: Route,
    pub rows: usize,
    /// Its files can still be read.
    pub kept: bool,
    /// It changed only one customer's rows, or moved rows between shards.
    #[serde(default)]
    pub only_rows: bool,
}

impl From<(&Revision, bool)> for PlanRecord {
    fn from(
        (Revision { version, digest, at, by, route, rows, amended, .. }, kept): (&Revision, bool),
    ) -> Self {
        Self {
            version: *version,
            digest: digest_text(*digest),
            at: *at,
            by: by.clone(),
            route: *route,
            rows: *rows,
            kept,
            only_rows: amended.is_some() || *route == Route::Balanced,
        }
    }
}

/// The changes of single customers are listed among only so many of the latest plans.
const LATEST: usize = 1000;

#[derive(Deserialize, IntoParams)]
pub(super) struct ListQuery {
    /// A plan's digest. It is listed, if it is on record, even if it changed one customer over a thousand plans ago.
    with: Option<String>,
}

/// The newest plan, and the record of those before it.
#[utoipa::path(get, path = "/plans", tag = "plans", operation_id = "plans", params(ListQuery),
    responses((status = OK, body = Plans)))]
pub(super) async fn list(
    State(api): State<Api>,
    Extension(privilege): Extension<Privilege>,
    Query(ListQuery { with }): Query<ListQuery>,
) -> Result<Json<Plans>, Error> {
    let with = with.and_then(|text| u64::from_str_radix(&text, 16).ok());
    let is_listed = |(nth, (it, _)): &(usize, (&Revision, bool))| {
        *nth < LATEST || it.amended.is_none() || Some(it.digest) == with
    };
    api.controller.catch_up().await?;
    let revoked_tokens = api.controller.access(|access| access.revoked().cloned().collect());
    let folder_tokens =
        if privilege == Privilege::Admin { api.controller.folder_tokens() } else { Vec::new() };
    let plans = api.controller.registry(|registry| {
        let newest = registry.newest()?;
        // One that waits for its date is not in effect yet, however long it has waited.
        let is_dated = registry.gathered().or(registry.dated())?.version == newest.version;
        Some(Plans {
            version: registry.version(),
            digest: digest_text(registry.digest()),
            from: if is_dated { newest.from } else { newest.from.max(api.controller.now().epoch() + 1) },
            rows: newest.customers.rows().len(),
            policy: newest.policy.clone(),
            ignored_files: registry.ignored().cloned().collect(),
            key_generations: (newest.members.iter().filter(|member| member.key_generation > 0))
                .map(|member| (member.name.clone(), member.key_generation))
                .collect(),
            retired_keys: registry.retired().clone(),
            revoked_tokens,
            folder_tokens,
            plans: (registry.record_of_revisions().with_kept().enumerate().filter(is_listed))
                .map(|(_, it)| it.into())
                .collect(),
        })
    });
    plans.map(Json).ok_or_else(Error::catching_up)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PlanFiles {
    pub version: u64,
    pub digest: String,
    /// `floodwall.toml`. Only an admin gets it, since a hook's address may hold a secret. Null too for a plan of
    /// version 0.3.0 whose files the cluster has not seen since.
    pub config: Option<String>,
    pub customers: String,
}

/// A plan's files, as they were written.
#[utoipa::path(get, path = "/plans/{version}", tag = "plans", operation_id = "plan",
    responses((status = OK, body = PlanFiles)),
    params(("version" = String, Path, description = "A number, or `current`")))]
pub(super) async fn show(
    State(api): State<Api>,
    Extension(privilege): Extension<Privilege>,
    Path(version): Path<String>,
) -> Result<Response, Error> {
    let lane = api.plan_lane.clone();
    let work = async move {
        let now = InForce::read(&api).await?;
        let version = now.number(&version)?;
        if version == now.version && now.texts.is_none() {
            let customers =
                offload(move || floodwall_config::write_customers(now.plan.customers.rows())).await;
            return Ok(PlanFiles { version, digest: digest_text(now.digest), config: None, customers });
        }
        let (digest, packed) = texts::kept(&api, version)?;
        let [config, customers] = offload(move || packed.unpack()).await;
        let config = (privilege == Privilege::Admin).then_some(config);
        Ok(PlanFiles { version, digest: digest_text(digest), config, customers })
    };
    lane.run(async { work.await.map(|files| Json(files).into_response()) }).await
}

#[derive(Deserialize, IntoParams)]
pub(super) struct ChangesQuery {
    /// The plan to compare with. By default the one before.
    since: Option<u64>,
    /// The most differences: 100 by default, and 0 for as many as an answer holds.
    limit: Option<usize>,
}

/// What a plan changed.
#[utoipa::path(get, path = "/plans/{version}/changes", tag = "plans", responses((status = OK, body = Differences)),
    params(("version" = String, Path, description = "A number, or `current`"), ChangesQuery))]
pub(super) async fn changes(
    State(api): State<Api>,
    Path(version): Path<String>,
    Query(query): Query<ChangesQuery>,
) -> Result<Json<Differences>, Error> {
    let lane = api.plan_lane.clone();
    let work = async move {
        let version = InForce::read(&api).await?.number(&version)?;
        changes_of(&api, version, query).await
    };
    lane.run(work).await.map(Json)
}

async fn changes_of(api: &Api, version: u64, query: ChangesQuery) -> Result<Differences, Error> {
    let before = api.controller.registry(|it| it.revisions().map(|it| it.version).rfind(|it| *it < version));
    let (_, old) = texts::kept(api, query.since.or(before).unwrap_or(0))?;
    let (_, new) = texts::kept(api, version)?;
    offload(move || {
        let old = Texts::unpack(&old)?.plan()?;
        Ok(Differences::between(&old, &Texts::unpack(&new)?.plan()?, most(query.limit)))
    })
    .await
}
