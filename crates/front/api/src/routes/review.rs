//! What an operator's block would do, before it is made.

use axum::Json;
use axum::extract::{Query, State};
use floodwall_model::{Mitigation, Volume};
use floodwall_rules::{Context, Refusal, policy};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::customers::Prefix;
use super::network;
use super::rule::Rule;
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
    let target = network(&query.target)?;
    let (existing, rules, abilities) = api
        .controller
        .read(|_, Context { ledger, .. }| {
            (ledger.rule(target).cloned(), ledger.rules().len(), ledger.abilities())
        })
        .await?;
    let plans = api.controller.plans().ok_or_else(Error::catching_up)?;
    let (plan, refuse) = (plans.newest(), |why: Refusal| Error::Refused(why.to_string()));
    let permit = policy::permit(plan, target).map_err(|why| refuse(Refusal::Forbidden(target, why)))?;
    if existing.is_none() && rules >= plan.policy.budget as usize {
        return Err(refuse(Refusal::Budget(plan.policy.budget)));
    }
    // A rule that is taken over keeps the step that its flood has brought it to.
    let first = permit.row.escalation.for_action(permit.row.action).within(abilities).step_for(Volume::ZERO);
    let mitigation = existing.as_ref().map_or(first, |rule| rule.filter.step());
    let (owner, existing) = (Prefix::new(permit.row, plan), existing.map(|rule| Rule::recorded(&rule)));
    Ok(Json(Review { target, owner, mitigation, except: permit.except, existing }))
}
