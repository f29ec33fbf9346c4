//! Refuses a query parameter that the OpenAPI document does not give its route, so that none is ever ignored.

use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;

use crate::Error;

pub(crate) async fn refuse_unknown(
    State(document): State<Arc<Value>>,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, Error> {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    let operation = &document["paths"][route.as_str()][method.as_str().to_lowercase()];
    let parameters = operation["parameters"].as_array().into_iter().flatten();
    let known: Vec<_> =
        parameters.filter(|it| it["in"] == "query").filter_map(|it| it["name"].as_str()).collect();
    match given.iter().find(|(name, _)| !known.contains(&name.as_str())) {
        Some((name, _)) if operation.is_object() => {
            let known = if known.is_empty() { "none".into() } else { known.join(", ") };
            Err(Error::Invalid(format!("unknown parameter {name:?}; this route takes {known}")))
        }
        _ => Ok(next.run(request).await),
    }
}
