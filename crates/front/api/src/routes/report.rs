//! The reports for customers: on an attack, an incident or a period.

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use floodwall_controller::Holding;

use super::access::Caller;
use super::attacks::{CurveQuery, Record, must_find};
use super::incidents;
use super::period::{self, PeriodQuery};
use crate::confine::Whose;
use crate::{Api, Error, report};

/// A report for the customer: one HTML file with a plot, which loads nothing else and holds no operator's remarks.
#[utoipa::path(get, path = "/attacks/{id}/report", tag = "attacks", params(("id" = String, Path)),
    responses((status = OK, content_type = "text/html", body = String)))]
pub(super) async fn report(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Response, Error> {
    let record = reported(&api, &id, &caller).await?;
    let html = report::render(&record, api.controller.now());
    Ok((Extension(Whose(record.attack.rule.customer)), page(html)).into_response())
}

/// The same for all attacks of an incident.
#[utoipa::path(get, path = "/incidents/{id}/report", tag = "attacks", params(("id" = String, Path)),
    responses((status = OK, content_type = "text/html", body = String)))]
pub(super) async fn incident_report(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Response, Error> {
    let incident = incidents::find(&api, &id, &caller).await?;
    let largest = reported(&api, &incident.largest, &caller).await?;
    let html = report::summaries::of_incident(&incident, &largest, api.controller.now());
    Ok((Extension(Whose(incident.incident.customer)), page(html)).into_response())
}

/// `/summary` as one HTML file. With `customer`, it names no other.
#[utoipa::path(get, path = "/summary/report", tag = "attacks", params(PeriodQuery),
    responses((status = OK, content_type = "text/html", body = String)))]
pub(super) async fn period_report(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<PeriodQuery>,
) -> Result<Response, Error> {
    let held = Holding { since: query.held_from(&api).max(caller.held.since), ..caller.held };
    let is_anothers = query.namesakes(&api)?;
    let summary = period::find(&api, query, held, is_anothers).await?;
    Ok(page(report::summaries::of_period(&summary, api.controller.now())))
}

/// An operator who sends a report may name routers and edges. A customer who fetches it is not told of them.
async fn reported(api: &Api, id: &str, caller: &Caller) -> Result<Record, Error> {
    let mut record = must_find(api, id, &caller.held, CurveQuery::whole(report::POINTS)).await?;
    report::hide_other_customers(&mut record, &api.plan()?.customers);
    if caller.customer.is_some() {
        (record.makeup.exporters, record.makeup.interfaces, record.edges) = Default::default();
    }
    Ok(record)
}

fn page(html: String) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/html; charset=utf-8"),
        (header::CONTENT_SECURITY_POLICY, report::POLICY),
    ];
    (headers, html).into_response()
}
