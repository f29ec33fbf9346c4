//! Replacing who owns which prefixes, and nothing else.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_config::{Owners, SourceFile, sync_rows};
use floodwall_controller::{Actor, Base, Deed, Draft, Route};
use floodwall_model::{LargeRemoval, Plan};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::diff::Differences;
use super::digest_text;
use super::losses::{losses, orders};
use super::reload::{Reloaded, commit, unconfirmed};
use super::texts::InForce;
use crate::offload::offload;
use crate::routes::{json, most};
use crate::{Api, Error, advice};

/// For how long a sync starts again when another writer's change comes first.
const RETRY_FOR: Duration = Duration::from_secs(15);

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnerList {
    /// CSV with the columns `prefix` and either `customer` or `tenant`, or the output of `bgpq4 -j -l CUSTOMER`.
    pub owners: String,
    /// The version of the plan that a dry run was made on. If it is given and another is in force, the answer is 409.
    pub based_on: Option<u64>,
    /// With this, `owners` need only have the new prefixes. These rows go, and all others stay unless it gives them away.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub gone: Option<BTreeSet<IpNet>>,
}

struct List {
    owners: SourceFile,
    gone: Option<BTreeSet<IpNet>>,
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
pub(in crate::routes) struct SyncQuery {
    /// Only say what would change.
    #[serde(default)]
    dry_run: bool,
    /// Customers that the list does not name keep their rows.
    #[serde(default)]
    keep_others: bool,
    /// Confirms a list for which a dry run gives a `removal`.
    #[serde(default)]
    allow_removal: bool,
    /// The most differences to list: 100 by default, and 0 for as many as an answer holds.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Synced {
    #[serde(flatten)]
    pub plan: Reloaded,
    /// What the differences do not show.
    pub notes: Vec<String>,
}

/// Gives each address the owner that a list does, and keeps every limit and note. A bad list changes nothing.
#[utoipa::path(post, path = "/sync", tag = "plans", request_body = OwnerList, params(SyncQuery),
    responses((status = OK, body = Synced)))]
pub(in crate::routes) async fn sync(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Query(query): Query<SyncQuery>,
    body: Bytes,
) -> Result<Json<Synced>, Error> {
    let lane = api.plan_lane.clone();
    let work = async move {
        let OwnerList { owners, based_on, gone } = offload(move || json(&body)).await?;
        let owners = SourceFile { path: "owners".into(), text: owners };
        let (list, began) = (Arc::new(List { owners, gone }), Instant::now());
        loop {
            let attempt = attempt(&api, &actor, query, list.clone(), based_on);
            let holds = !query.dry_run && based_on.is_none();
            match if holds { api.controller.with_amendments_held(attempt).await } else { attempt.await } {
                Err(Error::Conflict(_)) if based_on.is_none() && began.elapsed() < RETRY_FOR => {}
                outcome => return outcome,
            }
        }
    };
    lane.run(work).await.map(Json)
}

async fn attempt(
    api: &Api,
    actor: &Actor,
    query: SyncQuery,
    list: Arc<List>,
    based_on: Option<u64>,
) -> Result<Synced, Error> {
    let (now, shared) = (InForce::read(api).await?, api.clone());
    let (base, seen) = (Base::Version(based_on.unwrap_or(now.version)), now.version);
    let (Synced { plan, notes }, draft) = offload(move || prepare(&shared, &now, query, &list, base)).await?;
    let Some(draft) = draft.filter(|_| !query.dry_run) else { return Ok(Synced { plan, notes }) };
    if let Some(removal) = plan.removal.filter(|_| !query.allow_removal) {
        return Err(unconfirmed(&removal));
    }
    let deed = Deed::new(actor, "sync", plan.differences.for_audit());
    let made = commit(api, deed, draft, plan.differences, seen, query.limit).await?;
    Ok(Synced { plan: Reloaded { orders: plan.orders, ..made }, notes })
}

/// A dry run's answer, and the new plan unless nothing changes.
fn prepare(
    api: &Api,
    now: &InForce,
    query: SyncQuery,
    list: &List,
    base: Base,
) -> Result<(Synced, Option<Draft>), Error> {
    let mut texts = now.with(None, None)?;
    let floodwall_config::Synced { text, mut notes, doubt } =
        sync_rows(&texts.customers, Owners::parse_with(&list.owners, list.gone.clone())?, query.keep_others)?;
    let old =
        SourceFile { text: std::mem::replace(&mut texts.customers.text, text), path: Default::default() };
    let files_differ = old.text != texts.customers.text;
    let touched = (files_differ && !query.dry_run)
        .then(|| (now.version, super::merge::touched(&old, &texts.customers)));
    let mut draft = files_differ.then(|| texts.into_draft(api, base, Route::Checked)).transpose()?;
    draft.iter_mut().for_each(|draft| draft.touched = touched.clone());
    let new: &Plan = draft.as_ref().map_or(&now.plan, |draft| draft.plan());
    let changed = new.customers.rows().differing(now.plan.customers.rows());
    notes.extend(advice::unchosen(&Vec::from_iter(changed.filter_map(|(_, [_, row])| Some(row?.to_row())))));
    let differences = Differences::between(&now.plan, new, most(query.limit));
    let removal =
        LargeRemoval::between(&now.plan.customers, &new.customers).map(|it| it.to_string()).or(doubt);
    // This comes last, so that as few rules as can be begin between it and the commit.
    let losses = draft.as_ref().and_then(|draft| losses(api, draft));
    let plan = Reloaded {
        changed: false,
        version: now.version,
        digest: digest_text(now.digest),
        from: now.plan.from,
        stale: files_differ && !api.controller.registry(|it| it.accepts(base)),
        removal: removal.into_iter().chain(losses).reduce(|first, second| format!("{first}; {second}")),
        orders: orders(api, &now.plan, new),
        files_differ,
        differences,
    };
    Ok((Synced { plan, notes }, draft))
}
