//! The edge as seen from outside the node's event loop: by its HTTP API, or by a simulation.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use floodwall_model::{
    Action, Class, Filter, Instant, JsonMatch, Mitigation, NodeName, Protocol, RuleId, Time, Volume,
};
use floodwall_node::Clock;
use floodwall_wire::drops::Scope;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::watch;

use crate::edge::effect;
use crate::installed::Installed;
use crate::listed::Listed;
use crate::listings::Listings;
use crate::metrics::Metrics;
use crate::pollers::{MOST_POLLERS, Of, Poller, Source};

/// How long after its start a simulated edge's listing waits for the controllers.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(1);

/// A handle on what an enforcer's edge holds.
#[derive(Clone)]
pub struct Handle {
    pub(crate) installed: Arc<Mutex<Installed>>,
    pub(crate) clock: Clock,
    pub(crate) metrics: Metrics,
    pub(crate) started_at: Instant,
    /// A simulated edge has been given the current set since the start.
    pub(crate) is_current: watch::Sender<bool>,
    pub(crate) listed: Listed,
    pub(crate) listings: Arc<Listings>,
    pub(crate) near: Arc<OnceLock<Vec<NodeName>>>,
}

/// A filter that the edge holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InstalledFilter {
    pub filter: Arc<Filter>,
    pub installed_at: Time,
    /// What it has dropped since the enforcer started.
    pub dropped: Volume,
}

impl Handle {
    /// Names the replicas in the edge's site, which it prefers for adding up its reports. Call it before the node runs.
    pub fn set_near(&self, replicas: Vec<NodeName>) {
        _ = self.near.set(replicas);
    }

    /// What the edge drops now, by target.
    pub fn filters(&self) -> Vec<InstalledFilter> {
        in_effect(&self.installed())
    }

    /// The same, once a simulated edge is sure to have them after a kill.
    pub(crate) async fn list(&self) -> Vec<InstalledFilter> {
        let (filters, version, given) = {
            let installed = self.installed();
            let given = installed.entries.values().map(|it| (it.filter.clone(), it.installed_at));
            let given = installed.binding.settings.device().is_none().then(|| given.collect::<Vec<_>>());
            (in_effect(&installed), installed.version(), given)
        };
        // With neither a set nor a filter, it has heard nothing that it could forget.
        if let Some(given) = given.filter(|it| version.is_some() || !it.is_empty()) {
            self.listed.keep(version, given).await;
        }
        filters
    }

    /// Takes what filters have dropped since their last reports. Returns how many of the targets have one.
    pub fn add_drops(&self, drops: impl IntoIterator<Item = (IpNet, Volume)>) -> usize {
        self.count_posted((Of::Routers, Poller::Unnamed(None)), drops).unwrap_or(0)
    }

    /// The same for what the scrubbing centre has dropped of diverted traffic.
    pub fn add_scrubbed(&self, drops: impl IntoIterator<Item = (IpNet, Volume)>) -> usize {
        self.count_posted((Of::Scrubber, Poller::Unnamed(None)), drops).unwrap_or(0)
    }

    /// Has a simulated edge play one that can neither count nor export its drops.
    pub fn hide_drops(&self) {
        self.installed().plays_blind = true;
    }

    /// Has a simulated edge play one that has `exports_discarded`, and gets no counters.
    pub fn declare_export(&self) {
        self.installed().plays_exporting = true;
    }

    /// `None` if the edge has too many pollers.
    fn count_posted(
        &self,
        (of, poller): (Of, Poller),
        drops: impl IntoIterator<Item = (IpNet, Volume)>,
    ) -> Option<usize> {
        let (mut installed, now, instant) = (self.installed(), self.clock.now(), self.clock.instant());
        let poller = if installed.binding.settings.device().is_none() { Poller::Edge } else { poller };
        let drops = Vec::from_iter(drops);
        let has_drops = drops.iter().any(|(_, dropped)| *dropped != Volume::ZERO);
        let source = installed.pollers.handle_post((of, poller), has_drops, instant)?;
        let known = drops.into_iter().filter(|&(posted, dropped)| {
            let counters = installed.counters_for(of, posted).into_iter();
            counters
                .filter(|&(target, scope)| {
                    installed.handle_drops((target, scope, dropped), source, now, instant)
                })
                .count()
                > 0
        });
        Some(self.metrics.count_drops(known.map(|(_, dropped)| dropped)))
    }

    /// Takes the rises in a back end's own counters, each of which covers a part of its filter.
    pub fn count_drops(&self, drops: impl IntoIterator<Item = (IpNet, Scope, Volume)>) -> usize {
        let (mut installed, now, instant) = (self.installed(), self.clock.now(), self.clock.instant());
        let known =
            drops.into_iter().filter(|rise| installed.handle_drops(*rise, Source::default(), now, instant));
        self.metrics.count_drops(known.map(|(.., dropped)| dropped))
    }

    /// `/api/v1/filters` and `/api/v1/drops`. The caller adds the check of the token.
    pub fn routes(&self) -> Router {
        Router::new()
            .route("/api/v1/filters", get(filters))
            .route("/api/v1/drops", post(drops))
            .with_state(self.clone())
    }

    /// A simulated edge restarts from its disk, which after a power cut may lack the last filters that it listed. It catches up
    /// before it answers, if the controllers are in reach.
    async fn catch_up(&self) {
        let is_simulated = self.installed().binding.settings.device().is_none();
        let mut is_current = self.is_current.subscribe();
        tokio::select! {
            biased;
            _ = is_current.wait_for(|is_current| *is_current || !is_simulated) => {}
            () = self.clock.sleep_until(self.started_at + CATCH_UP_WITHIN) => {}
        }
    }

    pub(crate) fn installed(&self) -> MutexGuard<'_, Installed> {
        self.installed.lock().expect("a panic ends the process")
    }
}

fn in_effect(installed: &Installed) -> Vec<InstalledFilter> {
    let filters = installed.entries.values().filter_map(|entry| {
        let filter = effect(&installed.binding.settings, entry.carried.as_ref()?);
        Some(InstalledFilter {
            filter,
            installed_at: entry.installed_at,
            dropped: installed.counters.total(entry.filter.target),
        })
    });
    filters.collect()
}

#[derive(Serialize)]
struct FiltersBody<'a> {
    edge: &'static str,
    filters: Vec<FilterBody<'a>>,
}

#[derive(Serialize)]
struct FilterBody<'a> {
    rule_id: &'a RuleId,
    target: IpNet,
    mitigation: Mitigation,
    protocols: Vec<Protocol>,
    /// A protocol that has signatures here is matched only by them.
    signatures: Vec<Class>,
    matches: Vec<JsonMatch>,
    except: Vec<IpNet>,
    /// The rows inside the target that only the orders with an action of their own apply to.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    only_ordered: &'a [IpNet],
    /// The strictest of its matches'.
    action: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    rate_limit_bps: Option<u64>,
    installed_at: Time,
    dropped: Volume,
}

async fn filters(State(handle): State<Handle>) -> Response {
    handle.catch_up().await;
    match handle.listings.get(listing(&handle)).await {
        Some(body) => ([(header::CONTENT_TYPE, "application/json")], body).into_response(),
        None => refuse(StatusCode::SERVICE_UNAVAILABLE, "busy with slow readers; try again".into()),
    }
}

fn refuse(status: StatusCode, error: String) -> Response {
    (status, Json(json!({ "error": error }))).into_response()
}

async fn listing(handle: &Handle) -> Vec<u8> {
    let filters = handle.list().await;
    let bodies = filters.iter().map(|InstalledFilter { filter, installed_at, dropped }| {
        let (action, rate_limit_bps) = match filter.actions()[0] {
            Action::Drop => ("drop", None),
            Action::RateLimit { bps } => ("rate_limit", Some(bps)),
        };
        FilterBody {
            rule_id: &filter.rule_id,
            target: filter.target,
            mitigation: filter.mitigation,
            protocols: filter.touched().protocols().collect(),
            signatures: filter.touched().signatures().collect(),
            matches: filter.matches().map(JsonMatch::from).collect(),
            except: floodwall_policy::untouched(filter),
            only_ordered: filter.reach().map_or(&[], |it| &it.prefixes),
            action,
            rate_limit_bps,
            installed_at: *installed_at,
            dropped: *dropped,
        }
    });
    let edge = handle.installed().binding.settings.kind();
    serde_json::to_vec(&FiltersBody { edge, filters: bodies.collect() }).expect("filters have a JSON form")
}

#[derive(Deserialize)]
struct DropsBody<'a> {
    #[serde(borrow)]
    drops: Vec<DropBody<'a>>,
    /// They are the scrubbing centre's counters, and not the routers'.
    #[serde(default)]
    scrubber: bool,
    /// Tells apart the programs that post from one address.
    poller: Option<String>,
}

/// Scripts work amounts out as a rate times an interval, so they need not be whole.
#[derive(Deserialize)]
struct DropBody<'a> {
    #[serde(borrow)]
    target: Cow<'a, str>,
    packets: f64,
    bytes: f64,
}

async fn drops(State(handle): State<Handle>, from: Option<Extension<SocketAddr>>, body: Bytes) -> Response {
    // Reports from outside would count twice.
    if handle.installed().binding.settings.has_counters() {
        return refuse(StatusCode::CONFLICT, "this edge reads its own drop counters".into());
    }
    let DropsBody { drops, scrubber, poller } = match serde_json::from_slice(&body) {
        Ok(body) => body,
        Err(error) => return refuse(StatusCode::BAD_REQUEST, error.to_string()),
    };
    if let Some(drop) = drops.iter().find(|drop| drop.packets < 0.0 || drop.bytes < 0.0) {
        return refuse(StatusCode::BAD_REQUEST, format!("the drops for {} are negative", drop.target));
    }
    let known = drops.iter().filter_map(|drop| {
        let target = drop
            .target
            .parse::<IpNet>()
            .or_else(|_| drop.target.parse::<std::net::IpAddr>().map(IpNet::from));
        Some((target.ok()?.trunc(), Volume { packets: drop.packets as u64, bytes: drop.bytes as u64 }))
    });
    let poller = poller.map_or(Poller::Unnamed(from.map(|from| from.ip())), Poller::Named);
    let Some(counted) =
        handle.count_posted((if scrubber { Of::Scrubber } else { Of::Routers }, poller), known)
    else {
        return refuse(
            StatusCode::CONFLICT,
            format!("{MOST_POLLERS} other pollers have posted in the last ten minutes"),
        );
    };
    Json(json!({ "counted": counted, "ignored": drops.len() - counted })).into_response()
}
