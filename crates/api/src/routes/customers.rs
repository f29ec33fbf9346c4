//! Who owns what.

use std::collections::BTreeMap;
use std::net::IpAddr;

use axum::Json;
use axum::extract::{Path, Query, State};
use floodwall_config::{named_limits, parse_network};
use floodwall_model::{NodeName, Plan, Row, ShardId};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::most;
use super::rule::{Rate, rate_limit};
use crate::traffic::offload;
use crate::{Api, Error};

/// A row of the customer file, with the defaults filled in.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Prefix {
    pub customer: String,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// Named as the customer file's columns are. Null is no limit.
    pub limits: BTreeMap<String, Option<u64>>,
    /// Set if its rules limit the rate, and do not drop everything.
    pub rate_limit_bps: Option<u64>,
    pub alert_only: bool,
    pub blackhole: bool,
    pub shard: ShardId,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<NodeName>,
}

impl Prefix {
    pub(super) fn new(row: &Row, plan: &Plan) -> Self {
        let limits = named_limits(&row.limits).flat_map(|(subject, limit)| {
            let Rate { pps, bps } = limit.into();
            [(format!("{subject}_pps"), pps), (format!("{subject}_bps"), bps)]
        });
        let shard = plan.shard_of(row);
        Self {
            customer: row.customer.clone(),
            prefix: row.prefix,
            limits: limits.collect(),
            rate_limit_bps: rate_limit(row.action),
            alert_only: row.alert_only || plan.policy.alert_only,
            blackhole: row.blackhole,
            shard,
            replicas: plan.replicas(shard).map(|replica| replica.name.clone()).collect(),
        }
    }
}

pub(super) fn owner(plan: &Plan, address: IpAddr) -> Result<&Row, Error> {
    let row = plan.customers.owner(address).map(|row| plan.customers.row(row));
    row.ok_or_else(|| {
        Error::NotFound(format!("{address} is no customer's, so it is neither counted nor blocked"))
    })
}

/// The row that owns an address, its limits, and the replicas that count it.
#[utoipa::path(get, path = "/lookup/{address}", tag = "customers", params(("address" = String, Path)),
    responses((status = OK, body = Prefix)))]
pub(super) async fn lookup(
    State(api): State<Api>,
    Path(address): Path<IpAddr>,
) -> Result<Json<Prefix>, Error> {
    let plan = api.plan()?;
    Ok(Json(Prefix::new(owner(&plan, address)?, &plan)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchQuery {
    /// Part of a name in any letter case, the start of a prefix, or an address or network that a row overlaps.
    q: Option<String>,
    /// Only the rows of the customer with exactly this name.
    customer: Option<String>,
    /// The most rows: 100 by default, and 0 for all.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Prefixes {
    pub rows: Vec<Prefix>,
    /// More rows match than the limit let through.
    pub more: bool,
}

/// Searches the customer file.
#[utoipa::path(get, path = "/customers", tag = "customers", params(SearchQuery),
    responses((status = OK, body = Prefixes)))]
pub(super) async fn search(
    State(api): State<Api>,
    Query(query): Query<SearchQuery>,
) -> Result<Json<Prefixes>, Error> {
    let plan = api.plan()?;
    let search = move || {
        let text = query.q.unwrap_or_default().trim().to_lowercase();
        let (network, may_be_prefix) = (parse_network(&text).ok(), text.contains(['.', ':']));
        let matches = |row: &&Row| match network {
            Some(network) => network.contains(&row.prefix) || row.prefix.contains(&network),
            None => {
                row.customer.to_lowercase().contains(&text)
                    || (may_be_prefix && row.prefix.to_string().starts_with(&text))
            }
        };
        let rows = plan.customers.rows().iter();
        let mut found = rows
            .filter(|row| query.customer.as_ref().is_none_or(|name| row.customer == *name))
            .filter(matches);
        let rows = found.by_ref().take(most(query.limit)).map(|row| Prefix::new(row, &plan)).collect();
        Prefixes { rows, more: found.next().is_some() }
    };
    Ok(Json(offload(search).await))
}
