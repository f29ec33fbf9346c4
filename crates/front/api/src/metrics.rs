//! How many requests each route gets, how they end, and how long they take.

use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use floodwall_node::Monitor;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// Routes are labelled by their patterns, so the number of series is bounded.
#[derive(Clone)]
pub(crate) struct Metrics {
    requests: Family<[(&'static str, String); 2], Counter>,
    seconds: Family<[(&'static str, String); 1], Histogram>,
}

impl Metrics {
    pub(crate) fn register(monitor: &Monitor) -> Self {
        let buckets: fn() -> Histogram = || Histogram::new(exponential_buckets(0.001, 4.0, 7));
        let metrics = Self { requests: Family::default(), seconds: Family::new_with_constructor(buckets) };
        monitor.register(
            "api_requests",
            "API requests answered, by route and status",
            metrics.requests.clone(),
        );
        monitor.register(
            "api_request_seconds",
            "How long API requests took, by route",
            metrics.seconds.clone(),
        );
        metrics
    }
}

pub(crate) async fn record(
    State(metrics): State<Metrics>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let started = Instant::now();
    let response = next.run(request).await;
    let route = ("route", route.as_str().to_owned());
    metrics.requests.get_or_create(&[route.clone(), ("status", response.status().as_str().into())]).inc();
    metrics.seconds.get_or_create(&[route]).observe(started.elapsed().as_secs_f64());
    response
}
