//! Replacing the plan with that of new files.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_config::{Config, SourceFile};
use floodwall_controller::{Actor, Base, Deed, Draft, Route};
use floodwall_model::LargeRemoval;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::diff::Differences;
use super::losses::orders;
use super::merge::{merge, touched};
use super::texts::{InForce, Texts};
use super::{ChangesQuery, changes_of, digest_text};
use crate::offload::offload;
use crate::routes::hearing::{left_stranded, left_unheard};
use crate::routes::{json, most};
use crate::{Api, Error};

/// A router that has just been pointed at another collector is known to have moved by then.
const MOVES_SHOW_WITHIN: Duration = Duration::from_secs(8);

/// A plan, by its version or by its digest.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "`based_on` is a plan's version or digest")]
pub enum PlanName {
    Version(u64),
    Digest(String),
}

impl PlanName {
    /// The plan that a folder's files were edited from.
    pub fn base_of(config: &Config, customers: &SourceFile) -> Self {
        config.base_with(customers).map_or(Self::Version(1), |digest| Self::Digest(digest_text(digest)))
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
    /// The plan that the files were edited from. The answer is 409 if another is in force. Files that name none
    /// can replace only the first plan.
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
    /// If the files are based on an earlier plan, make only their own edits in the plan in force. The answer is 409 if a customer
    /// that they change has changed since.
    #[serde(default)]
    merge: bool,
    /// Confirms a file that leaves the addresses of over 100 rows, or of over ten that are most of the plan, without an owner.
    /// It also confirms retiring a collector that alone hears a router.
    #[serde(default)]
    allow_removal: bool,
    /// The most differences to list: 100 by default, and 0 for as many as an answer holds.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reloaded {
    /// False if the cluster already had these files, and in a dry run.
    pub changed: bool,
    /// The newest plan.
    pub version: u64,
    pub digest: String,
    /// The first window counted under it.
    pub from: i64,
    /// In a dry run: the files are not based on the plan in force, so a reload would be refused.
    pub stale: bool,
    /// In a dry run: why a reload would need `allow_removal`, or null.
    pub removal: Option<String>,
    /// The operators' orders that the new plan ends, or hands to another customer.
    #[serde(default)]
    pub orders: Vec<String>,
    /// They were not the files in force. `diff` shows only how their plans differ, and so no notes, hooks or edges.
    pub files_differ: bool,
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
    if query.force && query.merge {
        return Err(Error::Invalid("give `force` or `merge`, and not both".into()));
    }
    // Such a request is made on whatever plan is in force.
    let names_nothing = body.len() < 100 && json::<NewFiles>(&body).is_ok_and(|it| it.based_on.is_none());
    let (lane, controller) = (api.plan_lane.clone(), api.controller.clone());
    let holds = !query.dry_run && (query.force || query.merge || names_nothing);
    let work = run(api, actor, query, body);
    lane.run(async move { if holds { controller.with_amendments_held(work).await } else { work.await } })
        .await
        .map(Json)
}

async fn run(api: Api, actor: Actor, query: ReloadQuery, body: Bytes) -> Result<Reloaded, Error> {
    let (now, shared, is_own) = (InForce::read(&api).await?, api.clone(), body.is_empty());
    let (now, mut draft, own, differences, removal, orders) = offload(move || {
        let (texts, based_on) = if is_own { own_files(&shared.config)? } else { posted_files(&now, body)? };
        let (base, route) = match based_on {
            Some(name) => (name.base()?, Route::Checked),
            None => (Base::Version(1), Route::Unchecked),
        };
        let merges =
            query.merge && route == Route::Checked && !shared.controller.registry(|it| it.accepts(base));
        let own = (is_own && !merges).then(|| texts.config.clone());
        let in_force = (merges || !query.dry_run).then(|| now.with(None, None));
        let (texts, base) = match &in_force {
            Some(Ok(in_force)) if merges => {
                (merge(&shared, base, texts, in_force)?, Base::Version(now.version))
            }
            _ => (texts, base),
        };
        let touched =
            in_force.and_then(Result::ok).map(|it| (now.version, touched(&it.customers, &texts.customers)));
        let mut draft = texts.into_draft(&shared, base, route)?;
        draft.touched = touched;
        let differences = Differences::between(&now.plan, draft.plan(), most(query.limit));
        let removal = LargeRemoval::between(&now.plan.customers, &draft.plan().customers);
        let orders = orders(&shared, &now.plan, draft.plan());
        Ok::<_, Error>((now, draft, own, differences, removal.map(|it| it.to_string()), orders))
    })
    .await?;

    let (files_differ, is_based) = api.controller.registry(|it| (!it.has(&draft), it.accepts(draft.base)));
    let stale = files_differ && !is_based;
    if query.dry_run {
        api.controller.check_plan(draft.plan())?;
        let removal = removal.or(left_unheard(&api, draft.plan()).await);
        let (version, from, digest) = (now.version, now.plan.from, digest_text(now.digest));
        return Ok(Reloaded {
            changed: false,
            version,
            digest,
            from,
            stale,
            removal,
            orders,
            files_differ,
            differences,
        });
    }
    if query.force && !is_based {
        // It overrides what was in force when it was asked for, and nothing that is committed before its turn comes.
        (draft.base, draft.route) = (Base::Version(now.version), Route::Forced);
    } else if stale && draft.route == Route::Unchecked {
        return Err(Error::Conflict(format!(
            "these files name no plan, and could undo what was changed since they were read; send `based_on`, the \
             version that they were edited from (plan {} is in force), or `?force=true`",
            now.version
        )));
    }
    if query.force || !stale {
        check_counts(&api, &draft).await?;
    }
    if !query.allow_removal && (query.force || !stale) {
        removal.map_or(Ok(()), |removal| Err(unconfirmed(&removal)))?;
        check_routers(&api, &draft).await?;
    }
    draft.allows_removal = query.allow_removal;
    let action = if draft.route == Route::Forced { "forced-reload" } else { "reload" };
    let alert_only = draft.plan().policy.alert_only;
    let subject = match differences.total() {
        0 => "only notes or settings outside the plan".into(),
        _ if alert_only == now.plan.policy.alert_only => differences.for_audit(),
        _ if alert_only => format!("blocking turned off (alert_only); {}", differences.for_audit()),
        _ => format!("blocking turned on; {}", differences.for_audit()),
    };
    let reloaded =
        commit(&api, Deed::new(&actor, action, subject), draft, differences, now.version, query.limit)
            .await?;
    if let (Some(own), Ok(digest)) = (own, u64::from_str_radix(&reloaded.digest, 16)) {
        // If this fails, the folder's next reload is refused as stale, which loses nothing.
        drop(offload(move || own.note_base(digest)).await);
    }
    Ok(Reloaded { orders, ..reloaded })
}

async fn check_routers(api: &Api, draft: &Draft) -> Result<(), Error> {
    let Some(unheard) = lasting(|| left_unheard(api, draft.plan())).await else { return Ok(()) };
    Err(Error::Refused(format!(
        "{unheard}; point the routers elsewhere first, or confirm it with `--allow-removal` (`?allow_removal=true`)"
    )))
}

/// `--allow-removal` does not confirm this, since an outage makes a retirement need that for its routers anyway.
async fn check_counts(api: &Api, draft: &Draft) -> Result<(), Error> {
    lasting(|| left_stranded(api, draft.plan())).await.map_or(Ok(()), |why| Err(Error::Refused(why)))
}

/// An objection that does not pass by itself within a few seconds.
async fn lasting<F: Future<Output = Option<String>>>(objection: impl Fn() -> F) -> Option<String> {
    let until = Instant::now() + MOVES_SHOW_WITHIN;
    loop {
        let why = objection().await?;
        if Instant::now() >= until {
            return Some(why);
        }
        sleep(Duration::from_millis(250)).await;
    }
}

pub(super) fn unconfirmed(removal: &str) -> Error {
    Error::Refused(format!(
        "{removal}; if that is what you mean, confirm it with `--allow-removal` (`?allow_removal=true`)"
    ))
}

/// The `differences` are from the plan `seen`. A repeat gets those of its first try instead.
pub(super) async fn commit(
    api: &Api,
    deed: Deed,
    draft: Draft,
    differences: Differences,
    seen: u64,
    limit: Option<usize>,
) -> Result<Reloaded, Error> {
    answer(api, api.controller.commit(deed, draft).await?, differences, seen, limit).await
}

pub(super) async fn answer(
    api: &Api,
    floodwall_controller::Reloaded { changed, version, digest, from }: floodwall_controller::Reloaded,
    differences: Differences,
    seen: u64,
    limit: Option<usize>,
) -> Result<Reloaded, Error> {
    let differences = match changed {
        false => Differences::default(),
        true if version <= seen => changes_of(api, version, ChangesQuery { since: None, limit }).await?,
        true => differences,
    };
    let digest = digest_text(digest);
    Ok(Reloaded {
        changed,
        version,
        digest,
        from,
        stale: false,
        removal: None,
        orders: Vec::new(),
        files_differ: changed,
        differences,
    })
}

fn own_files(own: &Config) -> Result<(Texts, Option<PlanName>), Error> {
    let config = Config::load(own.dir())?;
    config.check_hooks()?;
    let customers = config.customers_source()?;
    let base = PlanName::base_of(&config, &customers);
    Ok((Texts { customers, config }, Some(base)))
}

fn posted_files(now: &InForce, body: Bytes) -> Result<(Texts, Option<PlanName>), Error> {
    let NewFiles { config, customers, alert_only, based_on } = json(&body)?;
    drop(body);
    let carries_no_file = config.is_none() && customers.is_none();
    let mut texts = now.with(config, customers)?;
    if let Some(alert_only) = alert_only {
        texts.config = texts.config.with_alert_only(alert_only)?;
    }
    Ok((texts, based_on.or(carries_no_file.then_some(PlanName::Version(now.version)))))
}
