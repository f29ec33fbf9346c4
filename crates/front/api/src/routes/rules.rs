//! Listing, adding and withdrawing rules. A read holds every change acknowledged before it, on any controller.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_controller::{Actor, Deed};
use floodwall_model::{Privilege, Role, Time};
use floodwall_rules::{Block, Command, Context, Decider, RuleView, Withdrawal};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::new_rule::NewRule;
use super::present::Moment;
use super::rule::{Rule, Story};
use super::warning::Kind;
use super::{attacks, json, most, network};
use crate::memory::Room;
use crate::{Api, Error};

/// The longest name or comment, which the controllers' log keeps.
const LONGEST_REMARK: usize = 500;
/// About the text of one rule.
const RULE_BYTES: usize = 1500;
/// Evidence waits while rules are viewed, and each view looks at every edge. So a batch is this many rules times edges, where a
/// rule by itself costs as much as the second number of edges.
const VIEWED_AT_ONCE: (usize, usize) = (200_000, 200);

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Rules {
    pub rules: Vec<Rule>,
    /// New floods raise alerts and are not blocked.
    pub paused: bool,
    /// The most rules that may be in force. Null for a customer's token.
    pub budget: Option<u32>,
    /// The targets that are not blocked for now, because an operator withdrew their rules.
    pub suppressions: Vec<Suppression>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Suppression {
    #[schema(value_type = String)]
    pub target: IpNet,
    #[schema(value_type = i64)]
    pub until: Time,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct Filters {
    /// Only this customer's.
    customer: Option<String>,
    /// Only those whose target overlaps this network or address.
    within: Option<String>,
    /// The most to list, or 0 for all. By default all that go on, or 100 that have ended.
    limit: Option<usize>,
}

impl Filters {
    fn wanted(&self) -> Result<impl Fn(&floodwall_rules::Rule) -> bool, Error> {
        let within = self.within.as_deref().map(network).transpose()?;
        Ok(move |rule: &floodwall_rules::Rule| {
            self.customer.as_ref().is_none_or(|customer| rule.customer == *customer)
                && within.is_none_or(|within| overlap(within, rule.target()))
        })
    }
}

pub(super) fn overlap(a: IpNet, b: IpNet) -> bool {
    a.contains(&b) || b.contains(&a)
}

/// The rules in force, and everything that is listed with them.
pub(super) struct InForce {
    pub(super) views: Vec<RuleView>,
    pub(super) moment: Moment,
    pub(super) paused: bool,
    pub(super) budget: u32,
    /// The first to end comes first.
    pub(super) suppressions: Vec<Suppression>,
}

/// Up to `most` of the rules that are wanted. The room is for showing them.
pub(super) async fn in_force(
    api: &Api,
    is_wanted: impl Fn(&floodwall_rules::Rule) -> bool,
    most: usize,
) -> Result<(InForce, Room), Error> {
    api.controller.catch_up().await?;
    let count = api.controller.peek(|ledger| ledger.rules().filter(|it| is_wanted(it)).take(most).count());
    let room = api.memory.make_room(RULE_BYTES * count).await?;
    Ok((view(api, is_wanted, most).await?, room))
}

/// For the one listing that all dashboards share.
pub(super) async fn view_all(api: &Api) -> Result<InForce, Error> {
    api.controller.catch_up().await?;
    view(api, |_| true, usize::MAX).await
}

async fn view(
    api: &Api,
    is_wanted: impl Fn(&floodwall_rules::Rule) -> bool,
    most: usize,
) -> Result<InForce, Error> {
    let read = api.controller.glance(|decider, context| {
        let suppressions =
            context.ledger.suppressions(context.now).map(|(target, until)| Suppression { target, until });
        let all = InForce {
            views: Vec::new(),
            moment: Moment::new(decider, context),
            paused: context.ledger.is_paused(),
            budget: context.plan.policy.budget,
            suppressions: suppressions.collect(),
        };
        (all, Vec::from_iter(decider.listed(context).filter(|it| is_wanted(it)).take(most).cloned()))
    });
    let (mut all, rules) = read.ok_or_else(Error::catching_up)?;
    all.views = view_each(api, &rules, Decider::view).await;
    all.suppressions.sort_by_key(|suppression| suppression.until);
    Ok(all)
}

/// However many read at once, one batch is viewed at a time, and a long one leaves the decider alone for a moment after it.
async fn view_each(
    api: &Api,
    rules: &[Arc<floodwall_rules::Rule>],
    view: impl Fn(&Decider, &Arc<floodwall_rules::Rule>, Context<'_>) -> RuleView,
) -> Vec<RuleView> {
    let edges = api.controller.plans_or_files().newest().with_role(Role::Enforcer).count();
    let (at_once, mut views) = (VIEWED_AT_ONCE.0.div_ceil(VIEWED_AT_ONCE.1 + edges), Vec::new());
    for batch in rules.chunks(at_once) {
        let _turn = api.viewing.lock().await;
        api.controller
            .glance(|decider, context| views.extend(batch.iter().map(|it| view(decider, it, context))));
        if 4 * batch.len() > at_once {
            // The lock is not fair, so evidence gets it only if it stays free.
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }
    views
}

/// The rules in force.
#[utoipa::path(get, path = "/rules", tag = "rules", operation_id = "rules",
    params(Filters), responses((status = OK, body = Rules)))]
pub(super) async fn list(
    State(api): State<Api>,
    Query(filters): Query<Filters>,
) -> Result<Json<Rules>, Error> {
    let (InForce { views, moment, paused, budget, suppressions }, _room) =
        in_force(&api, filters.wanted()?, most(filters.limit.or(Some(0)))).await?;
    let rules = views.iter().map(|view| moment.rule(view, &api.attacks)).collect();
    Ok(Json(Rules { rules, paused, budget: Some(budget), suppressions }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Alerts {
    pub alerts: Vec<Rule>,
}

pub(super) async fn show_alerts(api: &Api, alerts: &[Arc<floodwall_rules::Rule>]) -> Vec<Rule> {
    let views = view_each(api, alerts, Decider::alert).await;
    let Some(moment) = views.first().and_then(|_| api.controller.glance(Moment::new)) else {
        return Vec::new();
    };
    views.iter().map(|view| moment.rule(view, &api.attacks)).collect()
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct AlertFilters {
    /// These three are as for rules.
    customer: Option<String>,
    within: Option<String>,
    limit: Option<usize>,
    /// Only these kinds, with commas between.
    kind: Option<String>,
}

/// The floods that are going on and not blocked, and then the warnings of trouble that is under every limit, the gravest first.
#[utoipa::path(get, path = "/alerts", tag = "rules", params(AlertFilters), responses((status = OK, body = Alerts)))]
pub(super) async fn alerts(
    State(api): State<Api>,
    Query(AlertFilters { customer, within, limit, kind }): Query<AlertFilters>,
) -> Result<Json<Alerts>, Error> {
    let filters = Filters { customer, within, limit };
    let (is_wanted, most) = (filters.wanted()?, most(limit.or(Some(0))));
    let kinds =
        kind.map(|list| list.split(',').map(Kind::named).collect::<Result<Vec<_>, _>>()).transpose()?;
    let is_wanted = |alert: &floodwall_rules::Rule| {
        is_wanted(alert)
            && kinds.as_ref().is_none_or(|kinds| Kind::of(alert).is_some_and(|it| kinds.contains(&it)))
    };
    let wanted = || {
        api.controller.peek(|ledger| {
            let floods = ledger.unanswered_alerts().filter(|it| is_wanted(it)).take(most);
            (Vec::from_iter(floods.cloned()), ledger.warnings().clone())
        })
    };
    api.controller.read(|_, _| ()).await?;
    let count = {
        let (floods, warnings) = wanted();
        (floods.len() + warnings.all().filter(|it| is_wanted(it)).count()).min(most)
    };
    let _room = api.memory.make_room(RULE_BYTES * count).await?;
    let (floods, warnings) = wanted();
    let mut alerts = show_alerts(&api, &floods).await;
    let mut warnings = Vec::from_iter(warnings.all().filter(|it| is_wanted(it)));
    warnings.sort_by_cached_key(|alert| alert.warning.as_ref().map(|it| it.place()));
    alerts.extend(warnings.into_iter().take(most - floods.len()).map(|it| Rule::recorded(it)));
    Ok(Json(Alerts { alerts }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub rules: Vec<Rule>,
}

/// The latest 10,000 rules and alerts that have ended, the latest first. `/attacks` goes back further.
#[utoipa::path(get, path = "/rules/history", tag = "rules", params(Filters),
    responses((status = OK, body = History)))]
pub(super) async fn history(
    State(api): State<Api>,
    Query(filters): Query<Filters>,
) -> Result<Json<History>, Error> {
    let is_wanted = filters.wanted()?;
    let count = api.controller.peek(|ledger| ledger.history().take(most(filters.limit)).count());
    let _room = api.memory.make_room(RULE_BYTES * count).await?;
    let moment = api.controller.read(Moment::new).await?;
    let mut ended: Vec<_> = api.controller.peek(|ledger| ledger.history().cloned().collect());
    ended.retain(|rule| is_wanted(rule));
    let rules = ended.iter().take(most(filters.limit)).map(|rule| {
        let mut rule = moment.ended(rule, &api.controller);
        moment.revise_suppression(&mut rule);
        rule
    });
    Ok(Json(History { rules: rules.collect() }))
}

/// `None` if the ledger has no such rule or alert.
async fn story(api: &Api, id: &str) -> Result<Option<Story>, Error> {
    let (InForce { mut views, moment, .. }, _) = in_force(api, |rule| **rule.id() == *id, 1).await?;
    let view = views.pop();
    let Some(record) = view.as_ref().map(|view| view.rule.clone()).or_else(|| {
        api.controller.peek(|ledger| {
            ledger
                .alerts()
                .chain(ledger.sightings())
                .chain(ledger.warnings().get(id))
                .chain(ledger.history())
                .find(|rule| **rule.id() == *id)
                .cloned()
        })
    }) else {
        return Ok(None);
    };
    let mut story = Story::recorded(&record);
    if record.warning.is_some() {
        return Ok(Some(story));
    }
    if let Some(view) = view {
        story.rule = moment.rule(&view, &api.attacks);
        story.edges =
            api.controller.glance(|decider, context| decider.edges(&record, context)).unwrap_or_default();
        let (account, now) = (api.controller.account(), api.controller.now().epoch());
        story.edges.iter_mut().for_each(|edge| edge.count(&record, &account));
        let seconds =
            account.seconds(record.target()).filter(|it| (record.detected_at.epoch()..now - 1).contains(it));
        let drops = seconds.map(|epoch| (epoch, account.second(record.target(), epoch).dropping().least));
        story.drops = drops.filter(|(_, dropped)| *dropped != Default::default()).collect();
    } else if record.ending.is_none() {
        story.rule = show_alerts(api, std::slice::from_ref(&record)).await.pop().unwrap_or(story.rule);
    }
    let reasons = api.controller.peek(|ledger| moment.still_dropped(&record, ledger));
    *(if record.ending.is_some() { &mut story.rule.still_dropped } else { &mut story.would_still_drop }) =
        reasons;
    moment.revise_suppression(&mut story.rule);
    Ok(Some(story))
}

/// One rule or alert, present or past, with its timeline, its evidence and its state at each edge.
#[utoipa::path(get, path = "/rules/{id}", tag = "rules", operation_id = "rule",
    params(("id" = String, Path)),
    responses((status = OK, body = Story)))]
pub(super) async fn show(State(api): State<Api>, Path(id): Path<String>) -> Result<Json<Story>, Error> {
    let in_ledger = match story(&api, &id).await? {
        Some(story) if story.rule.ended_at.is_none() || story.rule.warning.is_some() => {
            return Ok(Json(story));
        }
        story => story,
    };
    let story = match (in_ledger, attacks::find(&api, &id, &Default::default(), Default::default()).await) {
        (story, Ok(Some((record, recorded)))) => record.complete(story.unwrap_or(recorded)),
        (Some(story), _) => story,
        (None, Ok(None)) => return Err(Error::NotFound(format!("there is no rule {id}"))),
        (None, Err(error)) => return Err(error),
    };
    Ok(Json(story))
}

/// Gives a target's rule an operator's matches, or starts one with them. Those that it has stay, and so do its flood's.
#[utoipa::path(post, path = "/rules", tag = "rules", request_body = NewRule, responses((status = OK, body = Rule)))]
pub(super) async fn block(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Extension(privilege): Extension<Privilege>,
    body: Bytes,
) -> Result<Json<Rule>, Error> {
    let new: NewRule = json(&body)?;
    let (by, comment) = remarks(&actor, new.by.clone(), new.comment.clone())?;
    let block = Block { by, comment, ..new.block(privilege)? };
    let deed = deed(&actor, "block", String::new(), &block.by, &block.comment);
    command(&api, deed, if new.replace { Command::Replace(block) } else { Command::Block(block) }).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct WithdrawalQuery {
    /// For how long floods on the target then raise only an alert. By default 300, or the rest of a longer suppression.
    suppress_seconds: Option<u32>,
    /// The `revision` of the rule, or of a review of its target. If what that stands for has changed, the withdrawal is refused.
    revision: Option<u64>,
    /// On whose behalf. The token's own name is always recorded too.
    by: Option<String>,
    comment: Option<String>,
}

/// Ends a rule now, and keeps its target from being blocked again before `suppressed_until`.
#[utoipa::path(delete, path = "/rules/{id}", tag = "rules", params(("id" = String, Path), WithdrawalQuery),
    responses((status = OK, body = Rule)))]
pub(super) async fn withdraw(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Path(id): Path<String>,
    Query(query): Query<WithdrawalQuery>,
) -> Result<Json<Rule>, Error> {
    let suppress_seconds = match query.suppress_seconds {
        Some(stated) => stated,
        None => seconds_suppressed(&api, &id).await?.max(Withdrawal::DEFAULT_SUPPRESS_SECONDS),
    };
    let (by, comment) = remarks(&actor, query.by, query.comment)?;
    let deed = deed(&actor, "withdraw", format!("suppressed for {suppress_seconds} s"), &by, &comment);
    let withdrawal = Withdrawal { id: id.into(), suppress_seconds, revision: query.revision, by, comment };
    command(&api, deed, Command::Withdraw(withdrawal)).await
}

/// What is left of the suppression of a rule's target. It cannot grow while that rule stands.
async fn seconds_suppressed(api: &Api, id: &str) -> Result<u32, Error> {
    api.controller.catch_up().await?;
    let now = api.controller.now();
    let until = api.controller.peek(|ledger| {
        ledger.suppressed_until(ledger.rules().find(|rule| **rule.id() == *id)?.target(), now)
    });
    Ok(until.map_or(0, |until| until.ms_since(now).unsigned_abs().div_ceil(1000) as u32))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pause {
    pub paused: bool,
}

/// Pauses or resumes automatic blocking. While paused, new floods raise alerts, and rules in force stay.
#[utoipa::path(put, path = "/pause", tag = "rules", request_body = Pause, responses((status = OK, body = Pause)))]
pub(super) async fn pause(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    body: Bytes,
) -> Result<Json<Pause>, Error> {
    let pause: Pause = json(&body)?;
    let deed = Deed::new(&actor, if pause.paused { "pause" } else { "resume" }, "automatic blocking");
    api.controller.command_as(deed, Command::Pause(pause.paused)).await?;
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
    Extension(actor): Extension<Actor>,
    Query(query): Query<SuppressionQuery>,
) -> Result<Json<Suppression>, Error> {
    let target = network(&query.target)?;
    api.controller.command_as(Deed::new(&actor, "unsuppress", target), Command::Unsuppress(target)).await?;
    Ok(Json(Suppression { target, until: api.controller.now() }))
}

pub(super) async fn command(api: &Api, deed: Deed, command: Command) -> Result<Json<Rule>, Error> {
    let rule = api.controller.command_as(deed, command).await?;
    let rule =
        rule.ok_or_else(|| Error::Unavailable("the leader did not say what became of the rule".into()))?;
    let moment = api.controller.glance(Moment::new).filter(|_| rule.ending.is_some());
    Ok(Json(moment.map_or_else(|| Rule::recorded(&rule), |moment| moment.ended(&rule, &api.controller))))
}

/// The audit log goes by the token, and notes any other name beside the comment.
pub(super) fn deed(actor: &Actor, action: &str, subject: String, by: &str, comment: &str) -> Deed {
    let comment = if by == actor.name { comment.into() } else { format!("{comment} ({by})").trim().into() };
    Deed { comment, ..Deed::new(actor, action, subject) }
}

/// Who signs a rule or a withdrawal, and their comment.
pub(super) fn remarks(
    actor: &Actor,
    by: Option<String>,
    comment: Option<String>,
) -> Result<(String, String), Error> {
    let (by, comment) = (by.unwrap_or_default(), comment.unwrap_or_default());
    if [&by, &comment]
        .iter()
        .any(|text| text.chars().count() > LONGEST_REMARK || text.contains(char::is_control))
    {
        return Err(Error::Invalid(format!(
            "`by` and `comment` are each one line of up to {LONGEST_REMARK} characters"
        )));
    }
    let is_own = by.is_empty() || by == actor.name;
    Ok((if is_own { actor.name.clone() } else { format!("{} for {by}", actor.name) }, comment))
}
