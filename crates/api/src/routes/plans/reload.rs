//! Replacing the plan with that of new files.

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_config::Config;
use floodwall_controller::{Actor, Base, Deed, Files, Route};
use floodwall_model::Plan;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::diff::Differences;
use super::digest_text;
use super::texts::{InForce, Texts};
use crate::offload::offload;
use crate::routes::{json, most};
use crate::{Api, Error};

/// A plan, by its version or by its digest.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "`based_on` is a plan's version or digest")]
pub enum PlanName {
    Version(u64),
    Digest(String),
}

impl PlanName {
    /// The plan that a folder's files were edited from.
    pub fn base_of(config: &Config) -> Result<Self, floodwall_config::Error> {
        Ok(config.base()?.map_or(Self::Version(1), |digest| Self::Digest(digest_text(digest))))
    }

    fn base(&self) -> Result<Base, Error> {
        match self {
            Self::Version(version) => Ok(Base::Version(*version)),
            Self::Digest(text)
                if text.len() == 16
                    && let Ok(digest) = u64::from_str_radix(text, 16) =>
            {
                Ok(Base::Digest(digest))
            }
            Self::Digest(_) => {
                Err(Error::Invalid("`based_on` is a plan's version, as a number, or digest".into()))
            }
        }
    }
}

/// New files. One that is left out stays as it is in the plan in force.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFiles {
    /// The text of `floodwall.toml`.
    pub config: Option<String>,
    /// The text of the customer file.
    pub customers: Option<String>,
    /// Sets `alert_only` in the configuration's `[policy]`.
    pub alert_only: Option<bool>,
    /// The plan that the files were edited from. The answer is 409 if another is in force.
    pub based_on: Option<PlanName>,
}

#[derive(Deserialize, IntoParams)]
pub(in crate::routes) struct ReloadQuery {
    /// Only say what would change.
    #[serde(default)]
    dry_run: bool,
    /// Replace the plan in force even if the files are not based on it.
    #[serde(default)]
    force: bool,
    /// The most differences to list: 100 by default, and 0 for as many as an answer holds.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reloaded {
    /// False if the cluster already had this plan, and in a dry run.
    pub changed: bool,
    /// The newest plan.
    pub version: u64,
    pub digest: String,
    /// The first window counted under it.
    pub from: i64,
    /// In a dry run: the files are not based on the plan in force, so a reload would be refused.
    pub stale: bool,
    /// How the files differ from the plan that was in force.
    #[serde(rename = "diff")]
    pub differences: Differences,
}

/// Applies new customers, limits, policy and nodes: those in the body, or else this controller's own files.
/// A bad file changes nothing.
#[utoipa::path(post, path = "/reload", tag = "plans", request_body = Option<NewFiles>, params(ReloadQuery),
    responses((status = OK, body = Reloaded)))]
pub(in crate::routes) async fn reload(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Query(query): Query<ReloadQuery>,
    body: Bytes,
) -> Result<Json<Reloaded>, Error> {
    api.plan_lane.clone().run(run(api, actor, query, body)).await.map(Json)
}

async fn run(api: Api, actor: Actor, query: ReloadQuery, body: Bytes) -> Result<Reloaded, Error> {
    let (now, shared, is_own) = (InForce::read(&api).await?, api.clone(), body.is_empty());
    let (now, mut files, mut route, differences) = offload(move || {
        let (texts, based_on) = if is_own { own_files(&shared.config)? } else { posted_files(&now, body)? };
        let mut files = texts.into_files(based_on.as_ref().map_or(Ok(Base::Version(1)), PlanName::base)?)?;
        let differences = Differences::between(&now.plan, &files.plan, most(query.limit));
        if based_on.is_none() && undoes_nothing(&shared, &now, &files.plan, &differences) {
            files.base = Base::Digest(now.digest);
        }
        Ok::<_, Error>((now, files, based_on.map_or(Route::Unchecked, |_| Route::Checked), differences))
    })
    .await?;

    let stale = differences.total() > 0 && !api.controller.registry(|registry| registry.accepts(files.base));
    if query.dry_run {
        api.controller.check_plan(&files.plan)?;
        let (version, from, digest) = (now.plan.version, now.plan.from, digest_text(now.digest));
        return Ok(Reloaded { changed: false, version, digest, from, stale, differences });
    }
    if query.force && !api.controller.registry(|registry| registry.accepts(files.base)) {
        (files.base, route) = (Base::Any, Route::Forced);
    }
    let action = if route == Route::Forced { "forced-reload" } else { "reload" };
    let reloaded = commit(&api, Deed::new(&actor, action, &differences), files, route, differences).await?;
    if is_own && let Ok(digest) = u64::from_str_radix(&reloaded.digest, 16) {
        // If the folder is read-only, its next reload is refused as stale, which loses nothing.
        drop(offload(move || api.config.set_base(digest)).await);
    }
    Ok(reloaded)
}

pub(super) async fn commit(
    api: &Api,
    deed: Deed,
    files: Files,
    route: Route,
    differences: Differences,
) -> Result<Reloaded, Error> {
    let floodwall_controller::Reloaded { changed, version, digest, from } =
        api.controller.reload(deed, files, route).await?;
    Ok(Reloaded { changed, version, digest: digest_text(digest), from, stale: false, differences })
}

fn own_files(own: &Config) -> Result<(Texts, Option<PlanName>), Error> {
    let config = Config::load(own.dir())?;
    let base = PlanName::base_of(&config)?;
    Ok((Texts { customers: config.customers_source()?, config }, Some(base)))
}

fn posted_files(now: &InForce, body: Bytes) -> Result<(Texts, Option<PlanName>), Error> {
    let NewFiles { config, customers, alert_only, based_on } = json(&body)?;
    drop(body);
    let carries_no_file = config.is_none() && customers.is_none();
    let mut texts = now.with(config, customers)?;
    if let Some(alert_only) = alert_only {
        texts.config = texts.config.with_alert_only(alert_only)?;
    }
    Ok((texts, based_on.or(carries_no_file.then_some(PlanName::Version(now.plan.version)))))
}

/// Whether files that name no base can be taken. A script that is the only one to change the cluster need not
/// track versions. Nor need files that are the plan in force and more rows, unless they are an earlier plan.
fn undoes_nothing(api: &Api, now: &InForce, plan: &Plan, differences: &Differences) -> bool {
    let is_earlier = || {
        let digest = floodwall_controller::digest(plan);
        api.controller.registry(|registry| registry.revisions().any(|past| past.digest == digest))
    };
    let new_rows = plan.customers.rows().len().saturating_sub(now.plan.customers.rows().len());
    now.route == Some(Route::Unchecked) || differences.total() == new_rows && !is_earlier()
}
