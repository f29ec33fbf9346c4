//! Windows, minutes and series.

use std::ops::Range;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_model::{Count, Epoch, Protocol, Volume};
use floodwall_sketch::{By, Question, Scope};
use floodwall_wire::query::{MAX_MINUTES, Subject};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Caller;
use super::plans::owned;
use super::{json, most, network, scope, scope_for};
use crate::memory::Room;
use crate::traffic::{Breakdown, Period, Report, Series};
use crate::{Api, Error, schema};

const MOST_TARGETS: usize = 10_000;
/// About the text of one row, and how many a breakdown is taken to have where the plan does not say.
const ROW_BYTES: usize = 120;
const SOME_ROWS: usize = 5000;
/// Windows are kept for two minutes.
const MOST_SECONDS: i64 = 120;
const MOST_ROWS_A_POINT: usize = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct Filters {
    /// `customer` (the default), `prefix`, `subnet`, `host`, `protocol` or `interface`.
    #[param(value_type = Option<String>)]
    by: Option<By>,
    /// Only this protocol's traffic: `tcp`, `udp`, `icmp`, `gre`, `esp` or `other`.
    #[param(value_type = Option<String>)]
    protocol: Option<Protocol>,
    /// Only this customer's traffic.
    customer: Option<String>,
    /// Only the traffic to this network or address.
    within: Option<String>,
    /// Only what enters by this link, by its key or its name. `by` is then `protocol` by default.
    link: Option<String>,
    /// The most rows: 100 by default, and 0 for all.
    limit: Option<usize>,
}

impl Filters {
    fn breakdown(self, api: &Api) -> Result<Breakdown, Error> {
        let by = self.by.unwrap_or(if self.link.is_some() { By::Protocol } else { By::Customer });
        let scope = scope_for(api, by, self.link.as_deref(), scope(self.customer, self.within.as_deref())?)?;
        Ok(Breakdown { by, protocol: self.protocol, scope, limit: most(self.limit) })
    }
}

/// One second's traffic, the most packets first.
#[utoipa::path(get, path = "/windows/{epoch}", tag = "traffic", responses((status = OK, body = Report)),
    params(("epoch" = String, Path, description = "A Unix second, or `latest`"), Filters))]
pub(super) async fn window(
    State(api): State<Api>,
    Path(epoch): Path<String>,
    Query(filters): Query<Filters>,
) -> Result<Json<Report>, Error> {
    let breakdown = filters.breakdown(&api)?;
    let _room = room_for(&api, &breakdown).await?;
    let scope = breakdown.scope.clone();
    let view = match named_window(&api, &epoch)? {
        Some(epoch) => api.traffic.ask(Period::Window(epoch), &Question::rows(breakdown)).await?,
        None => api.traffic.latest_rows(breakdown).await?,
    };
    let mut report = with_uncounted(&api, &scope, Report::of_rows(view, api.traffic.now()));
    api.traffic.name_links(&mut report.rows, report.epoch..report.epoch + 1);
    Ok(Json(report))
}

/// How many rows a breakdown has is known only once the replicas' answers are held, so it goes by the plan.
async fn room_for(api: &Api, breakdown: &Breakdown) -> Result<Room, Error> {
    let rows = api.controller.plans_or_files().newest().customers.rows().len();
    let most = match (breakdown.by, &breakdown.scope) {
        (By::Protocol, _) => 0,
        (By::Customer | By::Prefix | By::Subnet, Scope::All) => rows.max(SOME_ROWS),
        _ => SOME_ROWS,
    };
    api.memory.make_room(ROW_BYTES * breakdown.limit.min(most)).await
}

fn with_uncounted(api: &Api, scope: &Scope, window: Report) -> Report {
    let why = (window.covered == Some(Count::ZERO)).then(|| api.traffic.uncounted(scope, window.epoch));
    Report { uncounted: why.flatten().map(String::from), ..window }
}

/// One minute's traffic, the most packets first.
#[utoipa::path(get, path = "/minutes/{epoch}", tag = "traffic", responses((status = OK, body = Report)),
    params(("epoch" = i64, Path, description = "A multiple of 60"), Filters))]
pub(super) async fn minute(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(epoch): Path<Epoch>,
    Query(filters): Query<Filters>,
) -> Result<Json<Report>, Error> {
    if epoch % 60 != 0 {
        return Err(Error::Invalid(format!("a minute starts at a multiple of 60, which {epoch} is not")));
    }
    let breakdown = filters.breakdown(&api)?;
    let _room = room_for(&api, &breakdown).await?;
    let subjects = match breakdown.scope.clone() {
        Scope::All | Scope::BusyLinks(..) => vec![],
        Scope::Link(link) => vec![Subject::Link(link)],
        Scope::Customer(name) => vec![Subject::Customer(name)],
        Scope::Network(network) => vec![Subject::Network(network)],
        Scope::Part(name, network) => vec![Subject::Customer(name), Subject::Network(network)],
    };
    let view = api.traffic.ask(Period::Minute(epoch), &Question::rows(breakdown)).await?;
    if !caller.held.has_minute(epoch, &view.owners) {
        return Err(Error::NotFound("the name was another customer's then".into()));
    } else if view.superseded && caller.had_just_lost(&api, epoch) {
        return Err(Error::NotFound("that minute may hold the traffic of another customer".into()));
    }
    let mut report = Report::of_rows(view, api.traffic.now());
    api.traffic.name_links(&mut report.rows, epoch..epoch + 60);
    for subject in subjects {
        let what = if matches!(subject, Subject::Link(_)) { "a link" } else { "in the customer file" };
        if report.covered == Some(Count::ZERO) && owned::is_uncounted(&api, subject, epoch).await? {
            report.uncounted = Some(format!("It is not known to have been {what} then."));
        }
    }
    Ok(Json(report))
}

/// `None` for the latest.
fn named_window(api: &Api, epoch: &str) -> Result<Option<Epoch>, Error> {
    // Which shards a window needs is known only from the committed plan.
    api.plan()?;
    match epoch.parse() {
        Ok(epoch) => Ok(Some(epoch)),
        Err(_) if epoch == "latest" => Ok(None),
        Err(_) => Err(Error::Invalid(format!("{epoch:?} is neither a Unix second nor `latest`"))),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Targets {
    /// Up to 10,000 addresses and networks.
    targets: Vec<String>,
    #[schema(value_type = Option<String>)]
    protocol: Option<Protocol>,
}

#[derive(Deserialize, IntoParams)]
pub(super) struct CountsQuery {
    /// Only this customer's traffic.
    customer: Option<String>,
}

/// One second's traffic to each of some targets, heavy or not, in the order given.
#[utoipa::path(post, path = "/windows/{epoch}/counts", tag = "traffic", request_body = Targets,
    params(("epoch" = String, Path, description = "A Unix second, or `latest`"), CountsQuery),
    responses((status = OK, body = Report)))]
pub(super) async fn counts(
    State(api): State<Api>,
    Path(epoch): Path<String>,
    Query(CountsQuery { customer }): Query<CountsQuery>,
    body: Bytes,
) -> Result<Json<Report>, Error> {
    let Targets { targets, protocol } = json(&body)?;
    if targets.len() > MOST_TARGETS {
        return Err(Error::Invalid(format!("{} targets are more than {MOST_TARGETS}", targets.len())));
    }
    let targets = targets.iter().map(|target| network(target)).collect::<Result<Vec<_>, _>>()?;
    let breakdown = customer.map(|name| Breakdown {
        by: By::Customer,
        protocol: None,
        scope: Scope::Customer(name),
        limit: 0,
    });
    let question = Question { breakdown, ..Question::counts(targets.iter().copied(), protocol) };
    let view = match named_window(&api, &epoch)? {
        Some(epoch) => api.traffic.ask(Period::Window(epoch), &question).await?,
        None => api.traffic.latest(&question).await?,
    };
    let report = Report::of_counts(view, &targets, api.traffic.now())?;
    Ok(Json(match &question.breakdown {
        Some(breakdown) => with_uncounted(&api, &breakdown.scope, report),
        None => Report { covered: None, ..report },
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SecondsQuery {
    /// The first second. By default a minute before `to`, and at most two minutes before.
    from: Option<Epoch>,
    /// The second after the last. By default the present one.
    to: Option<Epoch>,
    /// As for a window, but `protocol` by default.
    #[param(value_type = Option<String>)]
    by: Option<By>,
    #[param(value_type = Option<String>)]
    protocol: Option<Protocol>,
    customer: Option<String>,
    within: Option<String>,
    link: Option<String>,
    /// The most rows in each point: 10 by default, and up to 100.
    limit: Option<usize>,
}

/// A breakdown for each of the recent seconds.
#[utoipa::path(get, path = "/series/seconds", tag = "traffic", params(SecondsQuery),
    responses((status = OK, body = Series)))]
pub(super) async fn seconds(
    State(api): State<Api>,
    Query(query): Query<SecondsQuery>,
) -> Result<Json<Series>, Error> {
    let SecondsQuery { from, to, by, protocol, customer, within, link, limit } = query;
    let filters = Filters {
        by: by.or(Some(By::Protocol)),
        protocol,
        customer,
        within,
        link,
        limit: limit.or(Some(10)),
    };
    let breakdown = filters.breakdown(&api)?;
    if breakdown.limit > MOST_ROWS_A_POINT {
        return Err(Error::Invalid(format!("a series' limit is from 1 to {MOST_ROWS_A_POINT}")));
    }
    Ok(Json(api.traffic.seconds(&breakdown, span(&api, from, to, 60, MOST_SECONDS)?).await))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct PeaksQuery {
    /// A Unix second. By default, and at most, a day before `to`.
    from: Option<Epoch>,
    /// By default the present.
    to: Option<Epoch>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Peaks {
    /// A row that changed its customer's name is here under each.
    pub peaks: Vec<Peak>,
}

/// The most that one second brought to any host of a row, to any of its subnets, and to all of it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Peak {
    pub customer: String,
    #[schema(value_type = String)]
    pub row: IpNet,
    #[schema(value_type = schema::Volume)]
    pub host: Volume,
    #[schema(value_type = schema::Volume)]
    pub subnet: Volume,
    #[schema(value_type = schema::Volume)]
    pub prefix: Volume,
}

/// Each row's busiest seconds in the saved minutes.
#[utoipa::path(get, path = "/peaks", tag = "traffic", params(PeaksQuery), responses((status = OK, body = Peaks)))]
pub(super) async fn peaks(
    State(api): State<Api>,
    Query(query): Query<PeaksQuery>,
) -> Result<Json<Peaks>, Error> {
    let day = 60 * MAX_MINUTES;
    let _room = api.memory.make_room(ROW_BYTES * api.plan()?.customers.rows().len()).await?;
    let peaks = api.traffic.peaks(span(&api, query.from, query.to, day, day)?).await?.into_iter();
    let peaks = peaks.map(|crate::traffic::Peak { customer, row, host, subnet, prefix }| Peak {
        customer,
        row,
        host,
        subnet,
        prefix,
    });
    Ok(Json(Peaks { peaks: peaks.collect() }))
}

pub(super) fn span(
    api: &Api,
    from: Option<Epoch>,
    to: Option<Epoch>,
    usual: i64,
    longest: i64,
) -> Result<Range<Epoch>, Error> {
    // A series adds up every shard of the committed plan.
    api.plan()?;
    let to = to.unwrap_or(api.traffic.now().epoch());
    let from = from.unwrap_or(to.saturating_sub(usual));
    if !(0..=longest).contains(&to.saturating_sub(from)) {
        return Err(Error::Invalid(format!("`from` must be between 0 and {longest} seconds before `to`")));
    }
    Ok(from..to)
}
