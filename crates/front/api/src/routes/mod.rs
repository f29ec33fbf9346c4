//! The handlers, each beside the JSON that it reads and writes.

pub mod access;
pub mod attacks;
pub mod backup;
mod baseline;
mod by_hand;
pub mod cluster;
pub mod customers;
pub mod describe;
pub mod drains;
pub mod explain;
mod hearing;
pub mod history;
pub mod hits;
pub mod incidents;
pub mod limits;
pub mod links;
pub(crate) mod live;
pub mod makeup;
pub mod new_rule;
pub mod period;
pub mod plans;
mod present;
pub mod problems;
mod report;
pub mod review;
pub mod rule;
pub mod rules;
pub mod summary;
mod totals;
pub mod traffic;
pub mod upgrade;
pub mod warning;

use axum::body::Bytes;
use floodwall_config::parse_network;
use floodwall_sketch::{By, Scope};
use ipnet::IpNet;
use serde::de::DeserializeOwned;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{Api, Error};

/// How many rows an answer has if the request does not say.
const DEFAULT_LIMIT: usize = 100;

pub(crate) fn all() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(plans::reload::reload))
        .routes(routes!(plans::sync::sync))
        .routes(routes!(plans::list))
        .routes(routes!(plans::show))
        .routes(routes!(plans::changes))
        .routes(routes!(plans::customer::show, plans::customer::put, plans::customer::remove))
        .routes(routes!(plans::customer::put_row, plans::customer::remove_row))
        .route(
            "/customers/{name}/rows/{prefix}/{length}",
            axum::routing::put(plans::customer::put_row).delete(plans::customer::remove_row),
        )
        .routes(routes!(limits::suggest::suggest))
        .routes(routes!(limits::preview::preview))
        .routes(routes!(access::whoami))
        .routes(routes!(access::tokens, access::add_token))
        .routes(routes!(access::revoke_token))
        .routes(routes!(access::audit))
        .routes(routes!(traffic::window))
        .routes(routes!(traffic::counts))
        .routes(routes!(traffic::minute))
        .routes(routes!(traffic::seconds))
        .routes(routes!(history::minutes))
        .routes(routes!(traffic::peaks))
        .routes(routes!(describe::describe))
        .routes(routes!(links::list))
        .routes(routes!(links::relieve))
        .routes(routes!(rules::list, rules::block))
        .routes(routes!(rules::history))
        .routes(routes!(review::review, review::try_out))
        .routes(routes!(rules::show, rules::withdraw))
        .routes(routes!(rules::alerts))
        .routes(routes!(rules::pause))
        .routes(routes!(rules::unsuppress))
        .routes(routes!(attacks::search))
        .routes(routes!(attacks::show))
        .routes(routes!(report::report))
        .routes(routes!(incidents::incidents))
        .routes(routes!(incidents::incident))
        .routes(routes!(report::incident_report))
        .routes(routes!(period::summary))
        .routes(routes!(report::period_report))
        .routes(routes!(customers::lookup))
        .routes(routes!(customers::search))
        .routes(routes!(explain::explain))
        .routes(routes!(cluster::status))
        .routes(routes!(cluster::exporters))
        .routes(routes!(drains::list, drains::begin))
        .routes(routes!(drains::end))
        .routes(routes!(upgrade::last, upgrade::begin))
        .routes(routes!(backup::database))
        .routes(routes!(backup::note))
        .routes(routes!(problems::list))
        .routes(routes!(live::watch))
}

/// Reads a JSON body whatever its content type says, as `curl -d` does not say JSON.
fn json<T: DeserializeOwned>(body: &Bytes) -> Result<T, Error> {
    serde_json::from_slice(body).map_err(|error| Error::Invalid(format!("the request's body: {error}")))
}

fn network(text: &str) -> Result<IpNet, Error> {
    parse_network(text).map_err(Error::Invalid)
}

fn scope(customer: Option<String>, within: Option<&str>) -> Result<Scope, Error> {
    match (customer, within) {
        (None, None) => Ok(Scope::All),
        (Some(customer), None) => Ok(Scope::Customer(customer)),
        (None, Some(within)) => Ok(Scope::Network(network(within)?)),
        (Some(customer), Some(within)) => Ok(Scope::Part(customer, network(within)?)),
    }
}

/// The scope of a breakdown, which may be of links. Those are counted apart from addresses.
fn scope_for(api: &Api, by: By, link: Option<&str>, scope: Scope) -> Result<Scope, Error> {
    match (link, by) {
        (Some(_), _) | (_, By::Interface) if scope != Scope::All => {
            Err(Error::Invalid("a link is counted whole, and not by customer or network".into()))
        }
        (None, _) => Ok(scope),
        (Some(link), By::Interface | By::Protocol) => Ok(Scope::Link(links::id_of(link, api)?)),
        (Some(_), _) => {
            Err(Error::Invalid("a link is broken down by protocol; `describe` has its customers".into()))
        }
    }
}

/// The most rows to give for a request's `limit`, where zero means all.
fn most(limit: Option<usize>) -> usize {
    match limit.unwrap_or(DEFAULT_LIMIT) {
        0 => usize::MAX,
        limit => limit,
    }
}
