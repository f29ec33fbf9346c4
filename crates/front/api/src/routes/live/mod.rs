//! Server push for the dashboard.
//!
//! A viewer names topics. Each distinct topic is worked out and encoded once a second, just after the second
//! ends, and every viewer of it is sent the same bytes. With no viewer, nothing runs.

mod attacks;
mod feed;
mod health;
mod seconds;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use floodwall_model::Privilege;
use floodwall_model::{Protocol, Time};
use floodwall_sketch::By;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Mutex;
use utoipa::IntoParams;

use self::attacks::{Only, Order, Readings, Selection};
use self::feed::{Feed, Feeds, event};
use self::seconds::Seconds;
use super::access::Caller;
use super::cluster::Exporters;
use super::scope;
use crate::cache::Cache;
use crate::confine::Tenant;
use crate::traffic::Breakdown;
use crate::{Api, Error};

/// How long after a second's end the feeds tick. Prompt exporters have been sketched by then.
const TICK_MS: i64 = 150;
/// The most rows in a second of a chart.
const ROWS: usize = 40;
/// How long a glance lasts, and how long its feeds are kept for the viewer's next.
const GLANCE: Duration = Duration::from_millis(300);
const KEPT_AFTER_GLANCE: Duration = Duration::from_secs(3);

/// What the viewers of one controller share.
pub(crate) struct Live {
    feeds: Feeds<Topic>,
    /// They are kept apart, so that customers cannot use up the operators' room.
    customers_feeds: Feeds<Topic>,
    readings: Readings,
    exporters: Cache<(), Arc<Exporters>>,
    /// Held while any chart's past is being filled in.
    filling: Mutex<()>,
}

impl Default for Live {
    fn default() -> Self {
        Self {
            feeds: Feeds::default(),
            customers_feeds: Feeds::default(),
            readings: Cache::new(1, 4),
            exporters: Cache::new(1, 1),
            filling: Mutex::new(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    /// The carrier's, or one customer's.
    Pulse(Option<Tenant>),
    Health,
    Traffic(Breakdown),
    Protocols(Breakdown),
    Rules(Selection),
    Rule(String),
}

impl Topic {
    async fn produce(self, api: Api, feed: Feed) {
        loop {
            // An event is stamped with the time before its work, so that slow work shows as old data.
            let at = api.controller.now();
            let event = match &self {
                Self::Traffic(rows) => return Seconds::produce(api, "traffic", rows.clone(), feed).await,
                Self::Protocols(rows) => return Seconds::produce(api, "protocols", rows.clone(), feed).await,
                Self::Pulse(whose) => event("pulse", at, Ok(health::pulse(&api, whose.as_ref()).await)),
                Self::Health => event("health", at, Ok(health::health(&api).await)),
                Self::Rules(selection) => event("rules", at, selection.page(&api).await),
                Self::Rule(id) => event("rule", at, attacks::story(&api, id).await),
            };
            feed.put(0, event);
            next_tick(&api, at).await;
        }
    }
}

/// Waits for the tick in the second after `last`'s, but never for long: true time can step.
async fn next_tick(api: &Api, last: Time) {
    let wait_ms = Time::start_of(last.epoch() + 1).ms_since(api.controller.now()) + TICK_MS;
    tokio::time::sleep(Duration::from_millis(wait_ms.clamp(0, 1000 + TICK_MS).unsigned_abs())).await;
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct LiveQuery {
    /// Any of `pulse`, `health`, `traffic`, `protocols`, `rules` and `rule`, with commas between.
    topics: String,
    /// For `traffic`: as for a window.
    #[param(value_type = Option<String>)]
    by: Option<By>,
    /// For `traffic`: only this protocol.
    #[param(value_type = Option<String>)]
    protocol: Option<Protocol>,
    /// For `traffic`, `protocols` and `rules`: only this customer's.
    customer: Option<String>,
    /// For `traffic`, `protocols` and `rules`: only this network's or address's.
    within: Option<String>,
    /// For `traffic` and `protocols`: only what enters by this link.
    link: Option<String>,
    /// For `rules`: part of a customer's name or of a target.
    q: Option<String>,
    /// For `rules`: `alerts` or `manual`.
    #[param(value_type = Option<String>)]
    only: Option<Only>,
    /// For `rules`: `newest` (the default), `packets`, `bits` or `target`.
    #[param(value_type = Option<String>)]
    order: Option<Order>,
    /// For `rules`: which hundred, from 0.
    page: Option<usize>,
    /// For `rule`: its id.
    id: Option<String>,
    /// End the stream after a moment, for a browser that has no connection to spare.
    #[serde(default)]
    glance: bool,
}

impl LiveQuery {
    fn topic(&self, name: &str, api: &Api, caller: &Caller) -> Result<Topic, Error> {
        let scope = scope(self.customer.clone(), self.within.as_deref())?;
        let breakdown = |by, protocol| {
            let scope = super::scope_for(api, by, self.link.as_deref(), scope.clone())?;
            Ok::<_, Error>(Breakdown { by, protocol, scope, limit: ROWS })
        };
        Ok(match name {
            "pulse" => Topic::Pulse(caller.tenant()),
            "health" => Topic::Health,
            "traffic" => Topic::Traffic(breakdown(self.by.unwrap_or(By::Customer), self.protocol)?),
            "protocols" => Topic::Protocols(breakdown(By::Protocol, None)?),
            "rules" => Topic::Rules(Selection {
                scope,
                tenant: caller.tenant(),
                text: self.q.as_deref().unwrap_or_default().trim().to_lowercase(),
                only: self.only,
                order: self.order.unwrap_or_default(),
                page: self.page.unwrap_or(0),
            }),
            "rule" => Topic::Rule(self.id.clone().ok_or(Error::Invalid("`rule` needs an `id`".into()))?),
            _ => return Err(Error::Invalid(format!("there is no topic {name:?}"))),
        })
    }
}

/// Server-sent events, as the dashboard gets them: `hello`, and then each topic's once a second.
///
/// An event's data is `{"at", "value"}` or `{"at", "error"}`. For `traffic` and `protocols` the value is a
/// series' point, sent for each second of the last two minutes and again as it settles.
#[utoipa::path(get, path = "/live", tag = "dashboard", params(LiveQuery),
    responses((status = OK, content_type = "text/event-stream", body = String)))]
pub(super) async fn watch(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<LiveQuery>,
) -> Result<Response, Error> {
    let topics = query.topics.split(',').map(|name| query.topic(name, &api, &caller));
    let topics = topics.collect::<Result<BTreeSet<_>, _>>()?;
    let table = if caller.customer.is_some() { &api.live.customers_feeds } else { &api.live.feeds };
    let subscribe = || {
        let feeds = topics.iter().map(|topic| {
            table.watch(caller.customer.as_deref(), topic.clone(), |feed| {
                topic.clone().produce(api.clone(), feed)
            })
        });
        feeds.collect::<Result<Vec<_>, _>>().map(stream::select_all)
    };
    let mut feeds = subscribe()?.boxed();
    if query.glance {
        let kept = subscribe()?;
        tokio::spawn(async {
            tokio::time::sleep(KEPT_AFTER_GLANCE).await;
            drop(kept);
        });
        feeds = feeds.take_until(tokio::time::sleep(GLANCE)).boxed();
    }
    let hello = event(
        "hello",
        api.controller.now(),
        Ok(json!({ "operator": caller.role >= Privilege::Responder, "customer": caller.customer })),
    );
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-store"),
        // Without this, nginx in front would hold the events back.
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    let events = stream::iter([hello]).chain(feeds).map(Ok::<_, Infallible>);
    Ok((headers, Body::from_stream(events)).into_response())
}
