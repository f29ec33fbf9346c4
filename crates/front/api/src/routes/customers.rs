//! Who owns what.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use floodwall_config::{built_in_limits, named_limits, parse_network};
use floodwall_model::{NodeName, Plan, Row, ShardId, Threshold};
use futures_util::{StreamExt, stream};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};

use super::cluster::sparsest_rate;
use super::most;
use super::rule::Rate;
use crate::advice::{SlowLimit, slow_limits};
use crate::memory::Room;
use crate::offload::offload;
use crate::{Api, Error};

/// A long list is written as its client takes it, so many rows at a time. Each is about so many bytes of text.
const PIECE: (usize, usize) = (100, 600);
/// What a search holds for each row that it finds. For one that is yet to be written, this stands for its part of the plan too.
const BYTES_A_FIND: usize = 64;
/// The rank of a row inside the network that is searched for.
const NESTED: u8 = 200;

/// A row of the customer file, with the defaults filled in.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Prefix {
    pub customer: String,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    /// Named as the customer file's columns are. Null is no limit.
    pub limits: BTreeMap<String, Option<u64>>,
    /// The limits that nobody chose. A flood over one of them raises an alert, and is not blocked.
    pub built_in: Vec<String>,
    /// Set if its rules limit the rate, and do not drop everything.
    pub rate_limit_bps: Option<u64>,
    pub alert_only: bool,
    /// `matches`, or `protocol` if its automatic rules match only whole protocols and signatures.
    #[serde(default)]
    pub filter: String,
    /// The quiet seconds after which its rules end. Null if it is not set.
    #[serde(default)]
    pub hold_s: Option<u32>,
    /// Those of `unusual`, `unusual_floor_bps` and `warn_at` that are set, as the customer file writes them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub warnings: BTreeMap<String, String>,
    /// BGP edges add these to its routes.
    #[serde(default)]
    pub communities: Vec<String>,
    /// The customer accepts a diversion to a scrubbing centre.
    pub divert: bool,
    /// The size that a flood must exceed for that. Null if every rule is diverted, or none.
    pub divert_above: Option<Rate>,
    /// The customer accepts blackhole routes, which drop everything.
    pub blackhole: bool,
    /// The size that a flood must exceed for that. Null if every rule is a blackhole, or none.
    pub blackhole_above: Option<Rate>,
    /// The shard that judges the address or network that was asked about, or else the row as a whole.
    pub shard: ShardId,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<NodeName>,
    /// Every shard that counts a part of the row.
    pub shards: Vec<ShardId>,
}

impl Prefix {
    pub(super) fn new(row: &Row, plan: &Plan) -> Self {
        Self::for_target(row, row.prefix, plan)
    }

    pub(super) fn for_target(row: &Row, target: IpNet, plan: &Plan) -> Self {
        let limits = named_limits(&row.limits).flat_map(|(subject, limit)| {
            let Rate { pps, bps } = limit.into();
            [(format!("{subject}_pps"), pps), (format!("{subject}_bps"), bps)]
        });
        let place = plan.place(row);
        let shard = place.shard_of(target);
        Self {
            customer: row.customer.clone(),
            prefix: row.prefix,
            limits: limits.collect(),
            built_in: built_in_limits(&row.limits),
            rate_limit_bps: row.action.rate_limit_bps(),
            filter: if row.by_protocol { "protocol" } else { "matches" }.into(),
            hold_s: row.limits.hold_s(),
            warnings: floodwall_config::warn_settings(row.limits.warn()).collect(),
            communities: row
                .limits
                .communities()
                .iter()
                .flat_map(|it| it.iter())
                .map(ToString::to_string)
                .collect(),
            alert_only: row.alert_only || plan.policy.alert_only,
            divert: row.escalation.divert != Threshold::Never,
            divert_above: row.escalation.divert.size().map(Rate::from),
            blackhole: row.escalation.blackhole != Threshold::Never,
            blackhole_above: row.escalation.blackhole.size().map(Rate::from),
            shard,
            replicas: plan.replicas(shard).map(|replica| replica.name.clone()).collect(),
            shards: place.shards().into_iter().collect(),
        }
    }
}

pub(super) fn owner(plan: &Plan, address: IpAddr) -> Result<&Row, Error> {
    let row = plan.customers.owner(address).map(|row| plan.customers.row(row));
    row.ok_or_else(|| {
        Error::NotFound(format!("{address} is no customer's, so it is neither counted nor blocked"))
    })
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Owner {
    #[serde(flatten)]
    pub row: Prefix,
    /// Its limits that are worth under 20 samples a second at the sparsest live sampling rate.
    pub slow_limits: Vec<SlowLimit>,
}

/// The row that owns an address, its limits, and the replicas that count it.
#[utoipa::path(get, path = "/lookup/{address}", tag = "customers", params(("address" = String, Path)),
    responses((status = OK, body = Owner)))]
pub(super) async fn lookup(
    State(api): State<Api>,
    Path(address): Path<IpAddr>,
) -> Result<Json<Owner>, Error> {
    api.controller.catch_up().await?;
    let plan = api.plan()?;
    let row = owner(&plan, address)?;
    let slow = sparsest_rate(&api).await.into_iter().flat_map(|rate| slow_limits(row, rate));
    Ok(Json(Owner { row: Prefix::for_target(row, address.into(), &plan), slow_limits: slow.collect() }))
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
    #[schema(value_type = Vec<Prefix>)]
    pub rows: Vec<Box<RawValue>>,
    /// More rows match than the limit let through.
    pub more: bool,
    /// How many rows match.
    pub matching: usize,
    /// The network that `q` was read as, if any.
    #[schema(value_type = Option<String>)]
    pub network: Option<IpNet>,
}

/// The network that the first octets or groups of an address stand for, such as `198.18.3`.
fn network_begun(text: &str) -> Option<IpNet> {
    let text = text.trim_end_matches(['.', ':']);
    let whole = match (text.split('.').count(), text.split(':').count()) {
        (2, 1) => format!("{text}.0.0/16"),
        (3, 1) => format!("{text}.0/24"),
        (1, groups @ 2..=7) => format!("{text}::/{}", 16 * groups),
        _ => return None,
    };
    whole.parse().ok()
}

/// Searches the customer file. The best match comes first: the owner of an address, or the exact name.
#[utoipa::path(get, path = "/customers", tag = "customers", operation_id = "customers",
    params(SearchQuery),
    responses((status = OK, body = Prefixes)))]
pub(super) async fn search(
    State(api): State<Api>,
    Query(query): Query<SearchQuery>,
) -> Result<Response, Error> {
    api.controller.catch_up().await?;
    let plan = api.plan()?;
    let search = move || {
        let text = query.q.unwrap_or_default().trim().to_lowercase();
        let network = parse_network(&text).ok().or_else(|| floodwall_attacks::network_in(&text));
        let may_be_prefix = text.contains(['.', ':']);
        let begun = network.or_else(|| network_begun(&text));
        // The best match has the lowest rank: a whole name before a part, and the owner before wider and nested rows.
        let by_name = |row: &Row| match row.customer.to_lowercase() {
            name if name == text => Some(0),
            name if name.starts_with(&text) => Some(1),
            name => name.contains(&text).then_some(2),
        };
        // A customer's wider row does not hold what another customer has inside it.
        let owner = begun.and_then(|network| plan.customers.row_around(network));
        let is_anothers = query.customer.as_ref().zip(owner).is_some_and(|(name, row)| row.customer != *name);
        let by_address = |row: &Row| match begun {
            Some(network) if row.prefix.contains(&network) => {
                (!is_anothers).then(|| 131 - row.prefix.prefix_len())
            }
            Some(network) if network.contains(&row.prefix) => Some(NESTED),
            _ => (network.is_none() && may_be_prefix && row.prefix.to_string().starts_with(&text))
                .then_some(u8::MAX),
        };
        let rank = |row: &Row| network.is_none().then(|| by_name(row)).flatten().or_else(|| by_address(row));
        let mut found: Vec<_> = (plan.customers.rows().iter())
            .filter(|row| query.customer.as_ref().is_none_or(|name| row.customer == *name))
            .filter_map(|row| Some((rank(row)?, row)))
            .collect();
        found.sort_by_key(|(rank, _)| *rank);
        // A customer with many rows must not push the other names off the list.
        let mut listed = HashSet::new();
        let (firsts, rest): (Vec<_>, Vec<_>) =
            found.iter().partition(|(rank, row)| *rank <= 2 && listed.insert(&row.customer));
        let found = [firsts, rest].concat();
        let is_by_address = found.first().is_some_and(|(rank, _): &(u8, &Row)| (3..=NESTED).contains(rank));
        let network = network.or(begun.filter(|_| is_by_address));
        let (matching, most) = (found.len(), most(query.limit));
        let rows = Vec::from_iter(found.iter().take(most).map(|(_, row)| row.prefix));
        let rest = Prefixes { more: matching > most, matching, network, rows: Vec::new() };
        let room = api.memory.keep_room(BYTES_A_FIND * rows.len() + PIECE.1 * rows.len().min(PIECE.0))?;
        Ok(([(header::CONTENT_TYPE, "application/json")], written(rows, &rest, plan, room)).into_response())
    };
    offload(search).await
}

/// An answer that has these rows in place of its own, which are none.
fn written(rows: Vec<IpNet>, rest: &Prefixes, plan: Arc<Plan>, room: Room) -> Body {
    const OPENING: &str = r#"{"rows":["#;
    let closing = serde_json::to_vec(rest).expect("it has a JSON form").split_off(OPENING.len());
    let starts = (0..rows.len()).step_by(PIECE.0);
    let pieces = starts.map(move |start| {
        let (mut text, _room) = (Vec::new(), &room);
        for (place, prefix) in rows.iter().enumerate().skip(start).take(PIECE.0) {
            let row = plan.customers.row_around(*prefix).expect("it was found in this plan");
            text.extend((place > 0).then_some(b','));
            serde_json::to_writer(&mut text, &Prefix::new(row, &plan)).expect("a row has a JSON form");
        }
        text
    });
    let all = [OPENING.into()].into_iter().chain(pieces).chain([closing]);
    Body::from_stream(stream::iter(all).then(async |piece: Vec<u8>| {
        tokio::task::yield_now().await;
        Ok::<_, Infallible>(piece)
    }))
}
