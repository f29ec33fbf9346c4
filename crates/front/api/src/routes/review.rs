//! What an operator's block would do, before it is made.

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_config::words;
use floodwall_model::{ClassSet, Mitigation, Privilege, Selector, Time};
use floodwall_rules::{Block, Context, Ledger, Measure, Refusal, Sight};
use floodwall_wire::query::Shapes;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::customers::Prefix;
use super::hits::Hits;
use super::new_rule::NewRule;
use super::rule::Rule;
use super::{json, network};
use crate::{Api, Error};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct ReviewQuery {
    /// An address or a network.
    target: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Review {
    #[schema(value_type = String)]
    pub target: IpNet,
    /// The narrowest row that holds all of the target.
    pub owner: Prefix,
    /// How the rule would begin, given what the row accepts and the edges can do: `filter`, `divert` or `blackhole`.
    #[schema(value_type = String)]
    pub mitigation: Mitigation,
    /// All that the rule would then match, in one line.
    pub matches_text: String,
    /// The ranges inside the target that the rule would spare: other customers' and never-block ones.
    #[schema(value_type = Vec<String>)]
    pub except: Vec<IpNet>,
    /// The rule that the target has now, which the block would take over.
    pub existing: Option<Rule>,
    /// Send it with the block, which is then refused if the rule, the owner, the row's action, the suppression or
    /// `overridden` has changed. In answer to a `GET`, it stands for every wider rule.
    pub revision: u64,
    /// Each says how a wider rule would stop traffic that a rate limit of the request's lets through.
    #[serde(default)]
    pub overridden: Vec<String>,
    /// Until then floods on the target raise only an alert, with the block or without it.
    #[schema(value_type = Option<i64>)]
    pub suppressed_until: Option<Time>,
    /// How much traffic the request's own matches would hit. Null for a diversion or a blackhole, and in answer to a `GET`.
    pub hits: Option<Hits>,
}

/// Says whose a target is and what a block on it would spare. A target that `POST /rules` refuses is refused here too.
#[utoipa::path(get, path = "/rules/review", tag = "rules", params(ReviewQuery), responses((status = OK, body = Review)))]
pub(super) async fn review(
    State(api): State<Api>,
    Query(query): Query<ReviewQuery>,
) -> Result<Json<Review>, Error> {
    let block = Block::new(network(&query.target)?, ClassSet::ALL, None, "");
    Ok(Json(outcome(&api, &block, true, None).await?))
}

/// The same for a whole request to `POST /rules`, which is refused here if it would be there. It changes nothing.
#[utoipa::path(post, path = "/rules/review", tag = "rules", request_body = NewRule,
    responses((status = OK, body = Review)))]
pub(super) async fn try_out(
    State(api): State<Api>,
    Extension(privilege): Extension<Privilege>,
    body: Bytes,
) -> Result<Json<Review>, Error> {
    let new: NewRule = json(&body)?;
    let block = new.block(privilege)?;
    let mut review = outcome(&api, &block, new.replace, Some(&block.measures)).await?;
    if review.mitigation != Mitigation::Blackhole && new.mitigation == Mitigation::Filter {
        let selectors = block.measures.iter().filter_map(|measure| match measure {
            Measure::Match { selector, .. } => Some(*selector),
            Measure::Step { .. } => None,
        });
        review.hits = Some(hits(&api, &review, &Vec::from_iter(selectors)).await?);
    }
    Ok(Json(review))
}

/// A block must not wait for the aggregators, so a review does without them.
async fn hits(
    api: &Api,
    Review { target, except, .. }: &Review,
    selectors: &[Selector],
) -> Result<Hits, Error> {
    let hits = match api.traffic.shapes(*target).await {
        Ok(shapes) if has_other_flood(api, *target) => Hits::of(selectors, &Shapes { usual: None, ..shapes }),
        Ok(shapes) => Hits::of(selectors, &shapes),
        Err(error) => return Ok(Hits { doubt: Some(error.to_string()), ..Hits::default() }),
    };
    let plan = api.plan()?;
    let is_taken = |row: IpNet| row != *target && !except.iter().any(|spared| spared.contains(&row));
    let doubt = if plan.is_spread(*target) || plan.customers.inside(*target).any(|row| is_taken(row.prefix)) {
        Some("the figures are of only a part of the target's addresses")
    } else {
        let is_too_fine = |it: &Selector| it.src.is_some_and(|src| src.prefix_len() > 48);
        selectors.iter().any(is_too_fine).then_some("samples keep only the first 48 bits of an IPv6 source")
    };
    let limit = plan.customers.row_around(*target).map(|row| row.limit(*target));
    let is_under = limit.zip(hits.traffic).is_some_and(|(limit, now)| limit.load(now) < 1.0);
    let may_be_service =
        hits.flood.is_some() && is_under && !api.controller.peek(|it| flooded(it).any(|it| it == *target));
    let doubt = doubt
        .or(may_be_service
            .then_some("its traffic is under its limit, so what has risen may be a new service"));
    Ok(Hits { doubt: hits.doubt.or(doubt.map(String::from)), ..hits })
}

/// The targets that have proved floods.
fn flooded(ledger: &Ledger) -> impl Iterator<Item = IpNet> {
    ledger.rules().chain(ledger.alerts()).filter(|it| !it.filter.classes.is_empty()).map(|it| it.target())
}

/// Whether a target inside or around this one has a flood. This one's past may then lack the flooded target's service.
fn has_other_flood(api: &Api, target: IpNet) -> bool {
    api.controller.peek(|ledger| {
        flooded(ledger).any(|it| it != target && target.contains(&it))
            || (flooded(ledger).any(|it| it.contains(&target)) && flooded(ledger).all(|it| it != target))
    })
}

/// `asked` is `None` if only the target is reviewed.
async fn outcome(
    api: &Api,
    block: &Block,
    replaces: bool,
    asked: Option<&[Measure]>,
) -> Result<Review, Error> {
    let review = api.controller.read(|_, Context { ledger, plan, now, .. }| {
        let (permit, filter, _) = ledger.review(block, replaces, now, plan)?;
        let sight = Sight { ledger, permit: &permit, at: now };
        Ok::<_, Refusal>(Review {
            target: permit.target,
            owner: Prefix::new(permit.row, plan),
            mitigation: filter.step(),
            matches_text: words::matches(&filter.shown_matches()),
            existing: ledger.rule(permit.target).map(|rule| Rule::recorded(rule)),
            revision: sight.revision(asked),
            overridden: sight.overrides(&block.measures).iter().map(ToString::to_string).collect(),
            suppressed_until: ledger.suppressed_until(permit.target, now),
            except: floodwall_rules::policy::untouched(&filter),
            hits: None,
        })
    });
    review.await?.map_err(|why| Error::Refused(why.to_string()))
}
