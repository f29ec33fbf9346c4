//! Listing, adding and withdrawing rules. A read holds every change acknowledged before it, on any controller.

use std::num::NonZeroU64;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use floodwall_model::{Action, Class, ClassSet, Protocol, Time};
use floodwall_rules::{Block, Command, Withdrawal};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::rule::{Rule, Story};
use super::{json, most, network};
use crate::{Api, Error};

/// The longest name or comment, which the controllers' log keeps.
const LONGEST_REMARK: usize = 500;
const ANONYMOUS: &str = "operator";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Rules {
    pub rules: Vec<Rule>,
    /// New floods raise alerts and are not blocked.
    pub paused: bool,
    /// The most rules that may be in force.
    pub budget: u32,
    /// The targets that are not blocked for now, because an operator withdrew their rules.
    pub suppressions: Vec<Suppression>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Suppression {
    #[schema(value_type = String)]
    pub target: IpNet,
    #[schema(value_type = i64)]
    pub until: Time,
}

/// The rules in force.
#[utoipa::path(get, path = "/rules", tag = "rules", responses((status = OK, body = Rules)))]
pub(super) async fn list(State(api): State<Api>) -> Result<Json<Rules>, Error> {
    let read = api.controller.read(|decider, context| {
        let suppressions =
            context.ledger.suppressions(context.now).map(|(target, until)| Suppression { target, until });
        (
            decider.rules(context),
            context.ledger.is_paused(),
            context.plan.policy.budget,
            suppressions.collect(),
        )
    });
    let (views, paused, budget, suppressions) = read.await?;
    Ok(Json(Rules { rules: views.into_iter().map(Rule::from).collect(), paused, budget, suppressions }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Alerts {
    pub alerts: Vec<Rule>,
}

/// The floods that are going on and not blocked.
#[utoipa::path(get, path = "/alerts", tag = "rules", responses((status = OK, body = Alerts)))]
pub(super) async fn alerts(State(api): State<Api>) -> Result<Json<Alerts>, Error> {
    let views = api.controller.read(|decider, context| decider.alerts(context)).await?;
    Ok(Json(Alerts { alerts: views.into_iter().map(Rule::from).collect() }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryQuery {
    /// Only this customer's.
    customer: Option<String>,
    /// Only those whose target overlaps this network or address.
    within: Option<String>,
    /// The most rules: 100 by default, and 0 for all.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub rules: Vec<Rule>,
}

/// The rules and alerts that have ended, the latest first.
#[utoipa::path(get, path = "/rules/history", tag = "rules", params(HistoryQuery),
    responses((status = OK, body = History)))]
pub(super) async fn history(
    State(api): State<Api>,
    Query(query): Query<HistoryQuery>,
) -> Result<Json<History>, Error> {
    let within = query.within.as_deref().map(network).transpose()?;
    let ended: Vec<_> = api.controller.read(|_, context| context.ledger.history().cloned().collect()).await?;
    let wanted = ended.iter().filter(|rule| {
        query.customer.as_ref().is_none_or(|customer| rule.customer == *customer)
            && within.is_none_or(|within| within.contains(&rule.target()) || rule.target().contains(&within))
    });
    Ok(Json(History { rules: wanted.take(most(query.limit)).map(|rule| Rule::recorded(rule)).collect() }))
}

/// One rule or alert, present or past, with its timeline, its evidence and its state at each edge.
#[utoipa::path(get, path = "/rules/{id}", tag = "rules", params(("id" = String, Path)),
    responses((status = OK, body = Story)))]
pub(super) async fn show(State(api): State<Api>, Path(id): Path<String>) -> Result<Json<Story>, Error> {
    let read = api.controller.read(|decider, context| {
        let mut views = decider.rules(context).into_iter().chain(decider.alerts(context));
        let view = views.find(|view| **view.rule.id() == *id);
        let ended = || context.ledger.history().find(|rule| **rule.id() == *id);
        let record = view.as_ref().map(|view| &view.rule).or_else(ended)?.clone();
        let at_edges = (view.is_some() && !record.is_alert())
            .then(|| (decider.edges(&record, context), decider.drops(&record, context)));
        Some((record, view, at_edges.unwrap_or_default()))
    });
    let (record, view, (edges, drops)) =
        read.await?.ok_or_else(|| Error::NotFound(format!("there is no rule {id}")))?;
    Ok(Json(Story::new(&record, view, edges, drops)))
}

/// With neither `protocols` nor `signatures`, it matches everything.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRule {
    /// An address or a network inside one row of the customer file.
    pub target: String,
    /// Protocols to match whole.
    #[schema(value_type = Option<Vec<String>>)]
    pub protocols: Option<Vec<Protocol>>,
    /// Parts of protocols to match, such as `syn` or `ntp`.
    #[schema(value_type = Option<Vec<String>>)]
    pub signatures: Option<Vec<Class>>,
    /// Let this much through at each edge. By default the row's action applies.
    #[schema(value_type = Option<u64>)]
    pub rate_limit_bps: Option<NonZeroU64>,
    /// Who asks for it.
    pub by: Option<String>,
    #[serde(alias = "reason")]
    pub comment: Option<String>,
}

/// Blocks a target until an operator withdraws the rule. It takes over an automatic rule on the same target.
#[utoipa::path(post, path = "/rules", tag = "rules", request_body = NewRule, responses((status = OK, body = Rule)))]
pub(super) async fn block(State(api): State<Api>, body: Bytes) -> Result<Json<Rule>, Error> {
    let new: NewRule = json(&body)?;
    let classes = match (new.protocols, new.signatures) {
        (None, None) => ClassSet::ALL,
        (protocols, signatures) => {
            let whole = protocols.into_iter().flatten().map(Protocol::plain);
            whole.chain(signatures.into_iter().flatten()).collect::<ClassSet>().as_matched()
        }
    };
    let action = new.rate_limit_bps.map(|bps| Action::RateLimit { bps: bps.get() });
    let (by, comment) = remarks(new.by, new.comment)?;
    command(&api, Command::Block(Block { target: network(&new.target)?, classes, action, by, comment })).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct WithdrawalQuery {
    /// For how long floods on the target then raise only an alert: 300 by default.
    suppress_seconds: Option<u32>,
    /// Who asks for it.
    by: Option<String>,
    comment: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Withdrawn {
    #[serde(flatten)]
    pub rule: Rule,
    /// The target is not blocked again before this.
    #[schema(value_type = i64)]
    pub suppressed_until: Time,
}

/// Ends a rule now, and keeps its target from being blocked again for a while.
#[utoipa::path(delete, path = "/rules/{id}", tag = "rules", params(("id" = String, Path), WithdrawalQuery),
    responses((status = OK, body = Withdrawn)))]
pub(super) async fn withdraw(
    State(api): State<Api>,
    Path(id): Path<String>,
    Query(query): Query<WithdrawalQuery>,
) -> Result<Json<Withdrawn>, Error> {
    let suppress_seconds = query.suppress_seconds.unwrap_or(Withdrawal::DEFAULT_SUPPRESS_SECONDS);
    let (by, comment) = remarks(query.by, query.comment)?;
    let withdrawal = Withdrawal { id: id.into(), suppress_seconds, by, comment };
    let Json(rule) = command(&api, Command::Withdraw(withdrawal)).await?;
    let suppressed_until = rule.ended_at.unwrap_or_default().plus_ms(1000 * i64::from(suppress_seconds));
    Ok(Json(Withdrawn { rule, suppressed_until }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pause {
    pub paused: bool,
}

/// Pauses or resumes automatic blocking. While paused, new floods raise alerts, and rules in force stay.
#[utoipa::path(put, path = "/pause", tag = "rules", request_body = Pause, responses((status = OK, body = Pause)))]
pub(super) async fn pause(State(api): State<Api>, body: Bytes) -> Result<Json<Pause>, Error> {
    let pause: Pause = json(&body)?;
    api.controller.command(Command::Pause(pause.paused)).await?;
    Ok(Json(pause))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SuppressionQuery {
    target: String,
}

/// Lets a suppressed target be blocked again.
#[utoipa::path(delete, path = "/suppressions", tag = "rules", params(SuppressionQuery),
    responses((status = OK, body = Suppression)))]
pub(super) async fn unsuppress(
    State(api): State<Api>,
    Query(query): Query<SuppressionQuery>,
) -> Result<Json<Suppression>, Error> {
    let target = network(&query.target)?;
    api.controller.command(Command::Unsuppress(target)).await?;
    Ok(Json(Suppression { target, until: api.controller.now() }))
}

async fn command(api: &Api, command: Command) -> Result<Json<Rule>, Error> {
    let rule = api.controller.command(command).await?;
    let rule =
        rule.ok_or_else(|| Error::Unavailable("the leader did not say what became of the rule".into()))?;
    Ok(Json(Rule::recorded(&rule)))
}

fn remarks(by: Option<String>, comment: Option<String>) -> Result<(String, String), Error> {
    let (by, comment) = (by.unwrap_or(ANONYMOUS.into()), comment.unwrap_or_default());
    if [&by, &comment]
        .iter()
        .any(|text| text.chars().count() > LONGEST_REMARK || text.contains(char::is_control))
    {
        return Err(Error::Invalid(format!(
            "`by` and `comment` are each one line of up to {LONGEST_REMARK} characters"
        )));
    }
    Ok((by, comment))
}
