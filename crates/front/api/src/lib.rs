//! The HTTP API that every controller serves, whether or not it leads.
//!
//! [`traffic`] answers questions about windows and minutes from the aggregators. [`routes`] holds the
//! handlers and the JSON that they speak, from which the OpenAPI document is generated.

pub mod advice;
mod auth;
mod cache;
mod confine;
mod customer_metrics;
mod document;
mod error;
mod memory;
mod metrics;
mod offload;
mod once;
mod parameters;
mod proxy;
pub mod report;
pub mod routes;
mod schema;
pub mod slack;
pub mod traffic;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::{any, get};
use axum::{Json, Router, middleware};
use floodwall_config::Config;
use floodwall_controller::Handle;
use floodwall_model::Plan;
use floodwall_node::Monitor;
use floodwall_node::http::Scrapers;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;

pub use self::error::{Error, Failure};
pub use self::once::IDEMPOTENCY_KEY;
use self::traffic::Traffic;

/// What the handlers share.
#[derive(Clone)]
pub struct Api {
    controller: Handle,
    gate: auth::Gate,
    turns: confine::Turns,
    traffic: Arc<Traffic>,
    attacks: Arc<floodwall_attacks::Attacks>,
    /// The files that this controller started from.
    config: Arc<Config>,
    live: Arc<routes::live::Live>,
    portraits: Arc<routes::describe::Portraits>,
    memory: memory::Budgets,
    /// Held while rules are viewed, for which evidence waits.
    viewing: Arc<tokio::sync::Mutex<()>>,
    /// For work on whole customer files.
    plan_lane: memory::Lane,
    loaded: routes::plans::amend::LoadedFiles,
    /// For reading every row's saved peaks, which must not keep a reload waiting.
    history_lane: memory::Lane,
    failed_backup: routes::backup::LastFailure,
}

impl Api {
    pub fn new(controller: Handle, attacks: Arc<floodwall_attacks::Attacks>, config: Config) -> Self {
        Self {
            attacks,
            gate: auth::Gate::new(controller.clone()),
            traffic: Traffic::new(controller.clone()),
            controller,
            config: config.into(),
            turns: confine::Turns::default(),
            live: Arc::default(),
            portraits: Arc::default(),
            memory: memory::Budgets::default(),
            viewing: Arc::default(),
            plan_lane: memory::Lane::default(),
            loaded: Default::default(),
            history_lane: memory::Lane::default(),
            failed_backup: Default::default(),
        }
    }

    /// Who may read this controller's `/metrics`.
    pub fn scrapers(&self) -> impl Scrapers + use<> {
        self.gate.clone()
    }

    /// Everything under `/api/v1`, and the customers' metrics. Only the OpenAPI document needs no token.
    pub fn router(self, monitor: &Monitor) -> Router {
        let (routes, document) = OpenApiRouter::with_openapi(document::Head::openapi())
            .nest("/api/v1", routes::all())
            .split_for_parts();
        let document = Arc::new(serde_json::json!(document::complete(document)));
        // A request meets these layers from the last to the first.
        routes
            .route_layer(middleware::from_fn(once::identify))
            .route_layer(middleware::from_fn_with_state(self.memory.clone(), memory::bound))
            .route_layer(middleware::from_fn_with_state(document.clone(), parameters::refuse_unknown))
            .route_layer(middleware::from_fn_with_state(self.clone(), confine::confine))
            .route_layer(middleware::from_fn_with_state(self.gate.clone(), auth::authorize))
            .route_layer(middleware::from_fn_with_state(metrics::Metrics::register(monitor), metrics::record))
            .route("/metrics/customers", customer_metrics::route())
            .route("/api/v1/openapi.json", get(Json(document)))
            .route("/api/{*unknown}", any(|| async { Error::NotFound("the API has no such path".into()) }))
            .layer(DefaultBodyLimit::disable())
            .layer(middleware::map_response(error::as_json))
            .with_state(self)
    }

    /// The plan under which the present second is counted.
    fn plan(&self) -> Result<Arc<Plan>, Error> {
        let plans = self.controller.plans().ok_or_else(Error::catching_up)?;
        Ok(plans.at(self.controller.now().epoch()).clone())
    }
}
