//! An attack's report for the customer.

use axum::Extension;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};

use super::attacks::{CurveQuery, must_find};
use crate::confine::Whose;
use crate::{Api, Error, report};

/// A report for the customer: one HTML file with a plot, which loads nothing else and holds no operator's remarks.
#[utoipa::path(get, path = "/attacks/{id}/report", tag = "attacks", params(("id" = String, Path)),
    responses((status = OK, content_type = "text/html", body = String)))]
pub(super) async fn report(State(api): State<Api>, Path(id): Path<String>) -> Result<Response, Error> {
    let mut record = must_find(&api, &id, CurveQuery::whole(report::POINTS)).await?;
    report::hide_other_customers(&mut record, &api.plan()?.customers);
    let headers = [
        (header::CONTENT_TYPE, "text/html; charset=utf-8"),
        (header::CONTENT_SECURITY_POLICY, report::POLICY),
    ];
    let html = report::render(&record, api.controller.now());
    Ok((Extension(Whose(record.attack.rule.customer)), headers, html).into_response())
}
