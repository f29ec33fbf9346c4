//! What the traffic to any address, network or customer is made of.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_model::{Epoch, LinkId, Plan};
use floodwall_wire::draw::{Draw, HANDOVER_SECONDS};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Caller;
use super::makeup::Makeup;
use crate::cache::{Cache, Life};
use crate::confine::Tenant;
use crate::offload::offload;
use crate::{Api, Error};

const SHARED_FOR: Life = Life::millis(1000, 1000);

/// How far back a description goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum Over {
    /// The last ten seconds.
    #[default]
    #[serde(rename = "now")]
    Now,
    #[serde(rename = "10m")]
    TenMinutes,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct DescribeQuery {
    /// An address, a network or a customer's name. By default all of `customer`'s traffic, or else everybody's.
    target: Option<String>,
    /// Only this customer's traffic.
    customer: Option<String>,
    /// In place of those, what enters by this link, by its key or its name.
    link: Option<String>,
    /// `now`, which is the last ten seconds and the default, or `10m`.
    #[param(inline)]
    over: Option<Over>,
}

/// What some traffic is made of. Its rates are those of a mean second, and are estimates as its shares are.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Portrait {
    /// How far back it goes. That is less than was asked if the collectors have just started, or a customer's token asks about
    /// addresses that have just changed hands. At zero, nothing is known.
    pub seconds: u32,
    /// Its `described` is null if no sample of the traffic was kept.
    #[serde(flatten)]
    pub makeup: Makeup,
    /// False if a router or a collector was missing, or a flow cache holds back some of those seconds.
    pub complete: bool,
}

/// A network, a customer, a link and some seconds.
type Subject = (Option<IpNet>, Option<String>, Option<LinkId>, u16);

/// Those who ask the same at about the same time share an answer, and only a few are worked out at once.
pub(crate) struct Portraits(Cache<Subject, Result<Portrait, Error>>);

impl Default for Portraits {
    fn default() -> Self {
        Self(Cache::new(256, 3))
    }
}

/// The routers, sources, ports and lengths of any traffic to customers, from samples.
#[utoipa::path(get, path = "/describe", tag = "traffic", params(DescribeQuery),
    responses((status = OK, body = Portrait)))]
pub(super) async fn describe(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(DescribeQuery { target, customer, link, over }): Query<DescribeQuery>,
) -> Result<Json<Portrait>, Error> {
    let plan = api.plan()?;
    let (network, customer) = resolve(target, customer, &plan)?;
    if link.is_some() && (network.is_some() || customer.is_some()) {
        return Err(Error::Invalid("give `link` without `target` or `customer`".into()));
    }
    let link = link.map(|name| super::links::named(&name, &plan).map(|it| it.id)).transpose()?;
    let asked = if over == Some(Over::TenMinutes) { 600 } else { 10 };
    let seconds = caller.tenant().map_or(asked, |it| own_seconds(&api, &it, network, &plan, asked));
    if seconds == 0 {
        return Ok(Json(Portrait { seconds: 0, makeup: Makeup::default(), complete: false }));
    }
    let subject = (network, customer, link, seconds);
    let load = |_| {
        let (api, plan, subject) = (api.clone(), plan.clone(), subject.clone());
        async move { (portray(api, plan, subject).await, SHARED_FOR) }
    };
    Ok(Json(api.portraits.0.get(&subject, load).await?))
}

/// A target is a customer's name unless it reads as an address or a network.
fn resolve(
    target: Option<String>,
    customer: Option<String>,
    plan: &Plan,
) -> Result<(Option<IpNet>, Option<String>), Error> {
    let Some(target) = target else { return Ok((None, customer)) };
    match super::network(&target) {
        Ok(network) => Ok((Some(network), customer)),
        Err(_) if customer.as_ref().map_or(plan.customers.has_customer(&target), |it| *it == target) => {
            Ok((None, Some(target)))
        }
        Err(error) if target.contains('/') => Err(error),
        Err(_) => Err(Error::NotFound(format!("{target:?} is no address, network or customer"))),
    }
}

/// How many of the last seconds a customer may be told of. What came before may have been another's.
fn own_seconds(api: &Api, tenant: &Tenant, network: Option<IpNet>, plan: &Plan, asked: u16) -> u16 {
    let now = api.controller.now().epoch();
    let since = now - Epoch::from(asked) - HANDOVER_SECONDS;
    let gained_in =
        api.controller.registry(|it| it.tenure().last_gain(&tenant.name, network, plan, since..now));
    let from =
        gained_in.map_or(0, |it| it + HANDOVER_SECONDS).max(tenant.held.since).max(tenant.held.restored_in);
    (now - from).clamp(0, asked.into()) as u16
}

async fn portray(
    api: Api,
    plan: Arc<Plan>,
    (network, customer, link, seconds): Subject,
) -> Result<Portrait, Error> {
    let (customers, is_wanted) =
        (&plan.customers, |name: &str| customer.as_ref().is_none_or(|it| it == name));
    let networks = match (network, &customer) {
        (Some(network), _) => {
            let mut rows = customers.row_around(network).into_iter().chain(customers.inside(network));
            Vec::from_iter(rows.any(|row| is_wanted(&row.customer)).then_some(network))
        }
        (None, None) => Vec::new(),
        (None, Some(_)) => {
            customers.rows().iter().filter(|row| is_wanted(&row.customer)).map(|row| row.prefix).collect()
        }
    };
    if networks.is_empty() && (network.is_some() || customer.is_some()) {
        return Err(Error::NotFound(
            "the customer file has no such row, so its traffic is not sampled".into(),
        ));
    }
    let draw = match link.and_then(|id| plan.policy.exporters.link_finder()(id)) {
        Some(link) => Draw::of_link(&link, Vec::new(), seconds),
        None => Draw { networks, customer, seconds, ..Draw::default() },
    };
    let drawing = api.attacks.portraits.draw(&plan, draw).await?;
    let (seconds, complete) = (drawing.seconds, drawing.is_whole);
    let description = offload(move || api.attacks.portraits.describe(drawing, &plan)).await;
    let makeup = description.map(|it| Makeup::over(&it, seconds)).unwrap_or_default();
    Ok(Portrait { seconds, makeup, complete })
}
