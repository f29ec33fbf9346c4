//! The attacks that began in a period, summed up for one customer or for all. It needs no leader.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_attacks::{Head, Search};
use floodwall_controller::Holding;
use floodwall_model::{CustomerId, Epoch, NodeName, Row, Time};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Caller;
use super::by_hand::BlockedByHand;
use super::summary::{Brief, Digest, Digester, Fate, Sum, keep_first};
use crate::{Api, Error};

const DAY: Epoch = 86_400;
const USUAL_DAYS: Epoch = 30;
const MOST_LARGEST: usize = 10;
const MOST_CUSTOMERS: usize = 100;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct PeriodQuery {
    /// The period's first Unix second. By default 30 days before its end.
    from: Option<Epoch>,
    /// The second after its last. By default the next.
    to: Option<Epoch>,
    /// Only the attacks of the customer with exactly this name.
    customer: Option<String>,
}

impl PeriodQuery {
    /// Where a report for one customer begins, so that it has nothing of an earlier one with that name.
    pub(super) fn held_from(&self, api: &Api) -> Epoch {
        let since = self.customer.as_ref().map(|name| api.controller.reused_from(name));
        since.filter(|since| self.to.is_none_or(|to| *since < to)).unwrap_or(0)
    }

    /// Tells the attacks that such a report leaves out, since they are a namesake's. One with no id counts as that if its
    /// time is forgotten and its target is not this customer's.
    pub(super) fn namesakes(&self, api: &Api) -> Result<impl Fn(&Head) -> bool + use<>, Error> {
        let is_latest = |name: &&String| self.to.is_none_or(|to| api.controller.reused_from(name) < to);
        let holder = |name: &String| {
            api.plan().map(|plan| (plan, Holding { since: 0, ..api.controller.holding_of(name) }))
        };
        let holder = self.customer.as_ref().filter(is_latest).map(holder).transpose()?;
        Ok(move |head: &Head| {
            holder.as_ref().is_some_and(|(plan, held)| {
                let is_own =
                    |row: &Row| row.customer == head.customer && head.customer_id == CustomerId::INHERITED;
                !head.is_within(held) && !plan.customers.row_around(head.target).is_some_and(is_own)
            })
        })
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PeriodSummary {
    pub from: i64,
    pub to: i64,
    pub customer: Option<String>,
    /// Set if the period begins before the records do. Earlier attacks may be missing.
    pub recorded_from: Option<i64>,
    /// No controller was recording for a while after that, or a restore has lost whose the name was, so attacks may be missing.
    pub has_gaps: bool,
    pub summary: Digest,
    /// The days in UTC on which any began.
    pub days: Vec<DaySum>,
    /// The 100 that had the most attacks. It is empty for one customer.
    pub customers: Vec<CustomerSum>,
    /// The ten with the highest peaks in bytes.
    pub largest: Vec<Brief>,
    /// The controllers that did not answer, and the one asked while it is still copying the records. There may then be more.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DaySum {
    pub epoch: i64,
    #[serde(flatten)]
    pub sum: Sum,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct CustomerSum {
    pub customer: String,
    #[serde(flatten)]
    pub sum: Sum,
}

/// Sums up the attacks that began in a period: their number, sizes and vectors, and their time to block.
#[utoipa::path(get, path = "/summary", tag = "attacks", params(PeriodQuery), responses((status = OK, body = PeriodSummary)))]
pub(super) async fn summary(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<PeriodQuery>,
) -> Result<Json<PeriodSummary>, Error> {
    Ok(Json(find(&api, query, caller.held, |_| false).await?))
}

pub(super) async fn find(
    api: &Api,
    PeriodQuery { from, to, customer }: PeriodQuery,
    held: Holding,
    is_anothers: impl Fn(&Head) -> bool,
) -> Result<PeriodSummary, Error> {
    let (now, plans) = (api.controller.now().epoch(), api.controller.plans_or_files());
    let to = to.unwrap_or(now + 1);
    let from = from.unwrap_or(to.saturating_sub(USUAL_DAYS * DAY));
    if from >= to {
        return Err(Error::Invalid("the period ends before it begins".into()));
    }
    let (mut all, mut largest) = (Digester::default(), BTreeMap::new());
    let (mut days, mut customers) = (BTreeMap::<_, Sum>::new(), BTreeMap::<_, Sum>::new());
    // Either record of a flood that was blocked by hand can lie outside the period. Behind late export, a record can end
    // a while before it begins.
    let search = Search {
        from: Some(Time::start_of(from.clamp(0, now) - 3600)),
        customer: customer.clone(),
        held: held.clone(),
        ..Search::default()
    };
    let mut add = |attack: Brief| {
        if !(from..to).contains(&attack.began_at.epoch()) {
            return;
        }
        all.add(&attack);
        days.entry(attack.began_at.epoch().div_euclid(DAY) * DAY).or_default().add(&attack);
        if customer.is_none() {
            customers.entry(attack.customer.clone()).or_default().add(&attack);
        }
        if attack.outcome != Fate::Outbound {
            keep_first(&mut largest, MOST_LARGEST, attack.rank(), attack);
        }
    };
    let (mut by_hand, mut has_left_out) = (BlockedByHand::default(), false);
    let survey = api.attacks.survey(search, |head| {
        if is_anothers(&head) {
            has_left_out |= (from..to).contains(&head.onset());
        } else if head.is_attack() && (head.onset() < to || !head.gist.was_proved) {
            by_hand.sift(head).into_iter().for_each(&mut add);
        }
    });
    let (unheard, unwatched) = tokio::join!(survey, api.attacks.unwatched());
    by_hand.finish().for_each(add);
    // A misspelt name must not read as a quiet month.
    if let Some(name) = customer.as_ref().filter(|_| unheard.is_ok() && days.is_empty())
        && !api.plan()?.customers.has_customer(name)
    {
        return Err(Error::NotFound(format!("no customer is named {name:?}")));
    }
    // A client's "30 days ago" is a moment earlier than ours, so a minute is allowed.
    let expired_before = now - Epoch::from(plans.newest().policy.retention_days) * DAY - 60;
    let recorded_from = unwatched.first_watched().max(expired_before).max(held.since);
    let mut customers =
        Vec::from_iter(customers.into_iter().map(|(customer, sum)| CustomerSum { customer, sum }));
    customers.sort_by_key(|it| Reverse(it.sum.attacks));
    customers.truncate(MOST_CUSTOMERS);
    let recorded = from.max(recorded_from)..to;
    Ok(PeriodSummary {
        from,
        to,
        customer,
        recorded_from: (from < recorded_from).then_some(recorded_from),
        has_gaps: recorded_from < to
            && (has_left_out || held.has_gap_in(&recorded) || unwatched.touches(&recorded)),
        summary: all.finish(),
        days: days.into_iter().map(|(epoch, sum)| DaySum { epoch, sum }).collect(),
        customers,
        largest: largest.into_values().collect(),
        unheard: unheard?,
    })
}
