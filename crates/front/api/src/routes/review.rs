//! What an operator's block would do, before it is made.

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_config::words;
use floodwall_model::{ClassSet, Mitigation, Privilege};
use floodwall_rules::{Block, Context, Refusal};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::customers::Prefix;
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
}

/// Says whose a target is and what a block on it would spare. A target that `POST /rules` refuses is refused here too.
#[utoipa::path(get, path = "/rules/review", tag = "rules", params(ReviewQuery), responses((status = OK, body = Review)))]
pub(super) async fn review(
    State(api): State<Api>,
    Query(query): Query<ReviewQuery>,
) -> Result<Json<Review>, Error> {
    let block = Block::new(network(&query.target)?, ClassSet::ALL, None, "");
    Ok(Json(outcome(&api, block, true).await?))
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
    Ok(Json(outcome(&api, new.block(privilege)?, new.replace).await?))
}

async fn outcome(api: &Api, block: Block, replaces: bool) -> Result<Review, Error> {
    let review = api.controller.read(|_, Context { ledger, plan, now, .. }| {
        let (permit, filter, _) = ledger.review(&block, replaces, now, plan)?;
        Ok::<_, Refusal>(Review {
            target: permit.target,
            owner: Prefix::new(permit.row, plan),
            mitigation: filter.step(),
            matches_text: words::matches(&filter.shown_matches()),
            existing: ledger.rule(permit.target).map(|rule| Rule::recorded(rule)),
            except: permit.except,
        })
    });
    review.await?.map_err(|why| Error::Refused(why.to_string()))
}
