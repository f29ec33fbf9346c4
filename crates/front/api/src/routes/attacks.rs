//! The lasting record of each rule and alert. It needs no leader.

use std::collections::BTreeMap;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_attacks::{CurveSecond, Head, Merged, Search, Steps, Unanswered};
use floodwall_controller::Holding;
use floodwall_model::{Class, Epoch, NodeName, Protocol, Time, Volume};
use floodwall_rules::{EdgeState, EdgeView};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Caller;
use super::makeup::Makeup;
use super::present::Moment;
use super::rule::{Answer, Rule, Share, Stage, Step, Story, Totals, class_shares, known};
use super::{DEFAULT_LIMIT, network};
use crate::{Api, Error, schema};

const MOST_ATTACKS: usize = 1000;
/// A description is of up to this long before its time.
const DESCRIBED_MS: i64 = 5000;
const STRAY_SHARE: f64 = 0.05;
/// The rates of two readings differ by up to this factor through the timing of the readings alone.
const STEADY: f64 = 1.05;
/// The steps of a curve if the request does not say.
const USUAL_STEPS: i64 = 1200;

impl From<Unanswered> for Error {
    fn from(_: Unanswered) -> Self {
        Self::Unavailable("no controller can read its record of attacks".into())
    }
}

/// A rule or an alert, with its totals.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Attack {
    #[serde(flatten)]
    pub rule: Rule,
    pub totals: Totals,
    /// What was done about it, period by period.
    #[serde(default)]
    pub answers: Vec<Answer>,
}

impl Attack {
    fn new(head: &Head, story: &Story) -> Self {
        Self { rule: story.rule.clone(), totals: Totals::new(head), answers: story.answers.clone() }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Attacks {
    /// The latest first.
    pub attacks: Vec<Attack>,
    /// Set if there are more. Give it as `before` to get them.
    pub next: Option<String>,
    /// The controllers that did not answer, and the one asked while it is still copying the records. There may then be more.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

/// One attack in full.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Record {
    #[serde(flatten)]
    pub attack: Attack,
    pub timeline: Vec<Step>,
    /// The least that each kind of traffic was in its busiest second of the flood. A reflection is left out if it has no
    /// more than a twentieth of the plain UDP.
    pub vectors: Vec<Share>,
    /// The edges that dropped any of it, the most first.
    pub edges: Vec<EdgeDrops>,
    /// False if their figures are lower bounds. Edges count by rule, so that is always so if the target has changed hands.
    #[serde(default)]
    pub edges_complete: bool,
    #[serde(flatten)]
    pub makeup: Makeup,
    /// The seconds from one point of the curve to the next. A point holds the busiest of its seconds.
    pub step: i64,
    pub curve: Vec<CurvePoint>,
    /// The controllers that did not answer, and the one asked while it is still copying the records. There may then be more.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EdgeDrops {
    #[schema(value_type = String)]
    pub name: NodeName,
    #[schema(value_type = schema::Volume)]
    pub dropped: Volume,
    #[schema(value_type = schema::Volume)]
    pub peak: Volume,
}

/// Null is unknown, and not zero.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct CurvePoint {
    pub epoch: i64,
    /// What the routers exported, which at many routers leaves out what they drop.
    #[schema(value_type = Option<schema::Volume>)]
    pub seen: Option<Volume>,
    #[schema(value_type = Option<schema::Volume>)]
    pub dropped: Option<Volume>,
    /// Set if the drops changed between two readings of the counters, so that they lie between `dropped` and this.
    #[schema(value_type = Option<schema::Volume>)]
    pub dropped_at_most: Option<Volume>,
    /// False if a router or an edge is missing from it.
    pub complete: bool,
}

impl Record {
    /// Gives an ended rule's story its totals, and the drops that the controllers hold only for a rule in force.
    pub(super) fn complete(self, mut story: Story) -> Story {
        if story.edges.is_empty() {
            let edges = self.edges.into_iter().map(|EdgeDrops { name, dropped, peak }| {
                let (dropped, peak) = (Some(dropped), Some(peak));
                EdgeView {
                    coarse: false,
                    name,
                    state: EdgeState::Removed,
                    installed_at: None,
                    trouble: None,
                    simulated: false,
                    dropped,
                    peak,
                }
            });
            story.edges = edges.filter(|_| story.rule.still_dropped.is_empty()).collect();
        } else {
            // A rule that is still being withdrawn has its edges' states, but no longer their drops.
            for EdgeDrops { name, dropped, peak } in self.edges {
                if let Some(edge) = story.edges.iter_mut().find(|edge| edge.name == name) {
                    (edge.dropped, edge.peak) = (Some(dropped), Some(peak));
                }
            }
        }
        let drops = self.curve.iter().filter_map(|point| Some((point.epoch, point.dropped?)));
        story.drops = drops.filter(|(_, dropped)| self.step == 1 && *dropped != Volume::ZERO).collect();
        Story { totals: Some(self.attack.totals), answers: self.attack.answers, ..story }
    }
}

pub(super) fn story_of(record: &floodwall_attacks::Record) -> Result<Story, Error> {
    let json = record.details.as_ref().map_or("", |details| &details.story);
    let mut story: Story = serde_json::from_str(json).map_err(|error| {
        Error::Unavailable(format!("the record of {} cannot be read: {error}", record.head.id))
    })?;
    if let Some(ended_at) = record.head.ended_at {
        end(&mut story, ended_at);
        story.rule.ended_because.get_or_insert_with(|| unspoken_end(&record.head).into());
    }
    story.rule.customer.clone_from(&record.head.customer);
    story.rule.incident.clone_from(&record.head.gist.incident);
    Ok(if story.rule.id == record.head.id { story } else { inherited(story, &record.head) })
}

/// Why a record has ended, if its rule has not.
fn unspoken_end(head: &Head) -> &'static str {
    if head.is_abandoned {
        "a restore removed it"
    } else {
        "its record ends here, and its rule went on in another"
    }
}

/// Ends a story where its record ends.
fn end(story: &mut Story, ended_at: Time) {
    // A flood that is exported late can be blocked after its target has changed hands.
    let ended_at = ended_at.max(story.rule.detected_at);
    if story.rule.ended_at != Some(ended_at) {
        // Its rule went on, and may have ended by the time that a controller told this story.
        story.rule.suppressed_until.take_if(|_| story.rule.ended_because.is_some());
        story.rule.ended_because = None;
        let last = ended_at.max(story.rule.installed_at.unwrap_or(story.rule.acknowledged_at));
        story.timeline.retain(|step| step.at <= last);
        if story.makeup.described.as_ref().is_some_and(|it| it.at > ended_at) {
            story.makeup = Makeup::default();
        }
    }
    (story.rule.state, story.rule.ended_at) = (Stage::Ended, Some(ended_at));
}

/// A rule's story for a later owner of its target, who is told nothing of the flood that an earlier one got.
fn inherited(story: Story, head: &Head) -> Story {
    let rule = Rule { id: head.id.clone(), ..story.rule.inherited(head.began_at) };
    let is_its_own =
        story.makeup.described.as_ref().is_some_and(|it| it.at.ms_since(head.began_at) > DESCRIBED_MS);
    Story {
        rule,
        span_end: None,
        timeline: story.timeline.into_iter().filter(|step| step.at >= head.began_at).collect(),
        classes: Vec::new(),
        makeup: if is_its_own { story.makeup } else { Makeup::default() },
        ..story
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchQuery {
    /// Only those that had not ended by this Unix second.
    from: Option<Epoch>,
    /// Only those that began before this Unix second.
    to: Option<Epoch>,
    /// Only those of the customer with exactly this name.
    customer: Option<String>,
    /// Only those of this incident.
    incident: Option<String>,
    /// Only those whose target overlaps this network or address.
    within: Option<String>,
    /// Part of a customer's name or of a target, or an address or network that the target overlaps.
    q: Option<String>,
    /// The `next` of the page before.
    before: Option<String>,
    /// The most attacks: 100 by default, and up to 1,000.
    limit: Option<usize>,
}

/// Searches the rules and alerts, present and past, for as long as minutes are kept.
#[utoipa::path(get, path = "/attacks", tag = "attacks", operation_id = "attacks",
    params(SearchQuery), responses((status = OK, body = Attacks)))]
pub(super) async fn search(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<SearchQuery>,
) -> Result<Json<Attacks>, Error> {
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT);
    if !(1..=MOST_ATTACKS).contains(&limit) {
        return Err(Error::Invalid(format!("`limit` is from 1 to {MOST_ATTACKS}; follow `next` for more")));
    }
    if query.from.zip(query.to).is_some_and(|(from, to)| from > to) {
        return Err(Error::Invalid("the period ends before it begins".into()));
    }
    let cursor = |text: String| {
        let key = text.split_once('-').and_then(|(time, id)| Some((Time(time.parse().ok()?), id.into())));
        key.ok_or_else(|| Error::Invalid("`before` takes the `next` of an earlier answer".into()))
    };
    let time = |epoch: Epoch| Time(epoch.saturating_mul(1000));
    let search = Search {
        from: query.from.map(time),
        to: query.to,
        before: query.before.map(cursor).transpose()?,
        customer: query.customer,
        held: caller.held,
        incident: query.incident.map(Into::into),
        within: query.within.as_deref().map(network).transpose()?,
        text: query.q.unwrap_or_default().trim().to_lowercase(),
        limit: limit + 1,
    };
    let Merged { value: mut found, unheard } = api.attacks.search(search).await?;
    let next = (found.len() > limit)
        .then(|| format!("{}-{}", found[limit - 1].head.began_at.0, found[limit - 1].head.id));
    found.truncate(limit);
    let mut attacks = Vec::new();
    for record in found.iter().filter(|record| record.details.is_some()) {
        attacks.push(Attack::new(&record.head, &story_of(record)?));
    }
    note_still_dropped(&api, &mut attacks);
    Ok(Json(Attacks { attacks, next, unheard }))
}

/// Goes by this controller's own ledger, so that it needs no leader.
fn note_still_dropped(api: &Api, attacks: &mut [Attack]) {
    let Some(moment) = api.controller.glance(Moment::new) else { return };
    attacks.iter_mut().for_each(|attack| moment.revise_suppression(&mut attack.rule));
    let mut by_id: std::collections::HashMap<_, _> =
        attacks.iter_mut().map(|attack| (attack.rule.id.clone(), &mut attack.rule)).collect();
    api.controller.peek(|ledger| {
        for ended in ledger.history() {
            if let Some(rule) = by_id.get_mut(ended.id()) {
                rule.still_dropped = moment.still_dropped(ended, ledger);
            }
        }
    });
}

#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct CurveQuery {
    /// The curve's first Unix second. By default two seconds before the flood.
    from: Option<Epoch>,
    /// The second after its last. By default the rule's end.
    to: Option<Epoch>,
    /// The most points: 1,200 by default, and up to 3,600. A longer curve has several seconds to a point.
    points: Option<i64>,
}

impl CurveQuery {
    /// The whole curve, in at most so many points.
    pub(super) fn whole(points: i64) -> Self {
        Self { points: Some(points), ..Self::default() }
    }
}

/// A few samples of a flood from random ports fall on a reflection's port, and are no vector of it.
fn vectors(mut by_class: BTreeMap<Class, Volume>) -> Vec<Share> {
    let plain = by_class.get(&Class::Udp).copied().unwrap_or_default().times(STRAY_SHARE);
    by_class.retain(|class, it| class.protocol() != Protocol::Udp || it.larger(plain) != plain);
    class_shares(by_class)
}

/// `None` if there is no such attack, or if some of it is from before `since`.
pub(super) async fn find(
    api: &Api,
    id: &str,
    held: &Holding,
    query: CurveQuery,
) -> Result<Option<(Record, Story)>, Error> {
    let points = query.points.unwrap_or(USUAL_STEPS);
    if !(1..=Steps::MOST).contains(&points) {
        return Err(Error::Invalid(format!("`points` is from 1 to {}", Steps::MOST)));
    }
    let mut steps = Steps::default();
    let choose = |all: std::ops::Range<Epoch>| {
        let from = query.from.unwrap_or(all.start).clamp(all.start, all.end);
        steps = Steps::over(from..query.to.unwrap_or(all.end).clamp(from, all.end), points);
        // A second's last drops are counted in the next.
        Steps { epochs: from..steps.epochs.end + Epoch::from(steps.step == 1), ..steps }
    };
    let Merged { value, unheard } = api.attacks.get(id, choose).await?;
    let Some((record, _)) = value.filter(|(it, _)| it.head.is_within(held)) else { return Ok(None) };
    let story = story_of(&record)?;
    let details = record.details.unwrap_or_default();
    let edges =
        details.edges.into_iter().map(|(name, at)| EdgeDrops { name, dropped: at.dropped, peak: at.peak });
    let mut edges: Vec<_> = edges.collect();
    edges.sort_by_key(|edge| std::cmp::Reverse(edge.dropped.packets));
    let is_alert = record.head.gist.is_alert;
    let curve = steps.epochs.step_by(steps.step as usize).map(|epoch| {
        let second = record.curve.0.get(&epoch).copied().unwrap_or(CurveSecond::UNKNOWN);
        let has_next = record.head.ended_at.is_none_or(|at| epoch < at.epoch());
        let bounds = match steps.step == 1 && has_next && !is_alert {
            true => record.curve.dropped_in(epoch),
            false => second.dropping,
        };
        let dropped = known(bounds);
        let is_apart = |most: &Volume| !most.within(bounds.least.times(STEADY));
        let dropped_at_most = bounds.most.filter(is_apart);
        CurvePoint {
            epoch,
            seen: known(second.seen),
            dropped_at_most,
            dropped: dropped.filter(|it| !record.head.totals.lacks_drops || *it != Volume::ZERO),
            complete: second.is_complete() && bounds.most.is_some(),
        }
    });
    let mut attack = [Attack::new(&record.head, &story)];
    note_still_dropped(api, &mut attack);
    let [attack] = attack;
    let by_edge: Volume = edges.iter().map(|edge| edge.dropped).sum();
    let record = Record {
        edges_complete: attack.totals.dropped_complete
            && attack.totals.dropped.unwrap_or_default().within(by_edge),
        attack,
        timeline: story.timeline.clone(),
        vectors: vectors(details.vectors),
        edges,
        makeup: story.makeup.clone(),
        step: steps.step,
        curve: curve.collect(),
        unheard,
    };
    Ok(Some((record, story)))
}

pub(super) async fn must_find(
    api: &Api,
    id: &str,
    held: &Holding,
    query: CurveQuery,
) -> Result<Record, Error> {
    if let Some((record, _)) = find(api, id, held, query).await? {
        return Ok(record);
    }
    // A controller that is cut off, or has just come back, would not have heard of it.
    api.controller.catch_up().await?;
    let found = find(api, id, held, query).await?;
    found
        .map(|(record, _)| record)
        .ok_or_else(|| Error::NotFound(format!("there is no record of an attack {id}")))
}

/// One attack's curve by the second, its totals, its vectors and its edges.
#[utoipa::path(get, path = "/attacks/{id}", tag = "attacks", operation_id = "attack",
    params(("id" = String, Path), CurveQuery),
    responses((status = OK, body = Record)))]
pub(super) async fn show(
    State(api): State<Api>,
    Path(id): Path<String>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<CurveQuery>,
) -> Result<Json<Record>, Error> {
    Ok(Json(must_find(&api, &id, &caller.held, query).await?))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_record_that_a_change_of_hands_ended_never_has_its_rules_later_reason() {
        let reason = |record_ended_at: i64| {
            let story = json!({
                "id": "r1", "target": "198.18.0.7/32", "customer": "bolt", "mitigation": "filter", "protocols": [],
                "signatures": [], "except": [], "state": "ended", "lifted": false, "origin": "automatic", "detected_at": 0,
                "acknowledged_at": 0, "ended_at": 9000, "ended_because": "ana withdrew it", "suppressed_until": 99_000,
                "timeline": [], "exporters": [], "source_ports": [], "destination_ports": [], "source_networks": [],
                "edges": [], "drops": [], "classes": [], "would_still_drop": [],
            });
            let mut story: Story = serde_json::from_value(story).unwrap();
            end(&mut story, Time(record_ended_at));
            (story.rule.ended_because, story.rule.suppressed_until)
        };
        assert_eq!(reason(9000), (Some("ana withdrew it".into()), Some(Time(99_000))));
        assert_eq!(reason(4999), (None, None));
    }

    #[test]
    fn a_rule_that_is_being_withdrawn_shows_each_edges_state_with_the_drops_on_record() {
        let dropped = Volume { packets: 30, bytes: 3000 };
        let edge = |name: &str, state| EdgeView {
            coarse: false,
            name: name.into(),
            state,
            installed_at: None,
            trouble: None,
            simulated: false,
            dropped: Some(Volume::ZERO),
            peak: Some(Volume::ZERO),
        };
        let with_rule = |edges, extra: serde_json::Value| {
            let mut all = json!({
                "id": "r1", "target": "198.18.0.7/32", "customer": "acme", "mitigation": "filter",
                "protocols": ["udp"], "signatures": [], "except": [], "state": "withdrawing", "lifted": false,
                "origin": "automatic", "detected_at": 0, "acknowledged_at": 0, "ended_at": 9000, "timeline": [],
                "exporters": [], "source_ports": [], "destination_ports": [], "source_networks": [], "edges": edges,
            });
            all.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
            all
        };
        let story = with_rule(
            json!([edge("busy", EdgeState::Installed), edge("idle", EdgeState::Removed)]),
            json!({ "drops": [], "classes": [], "would_still_drop": [] }),
        );
        let record = with_rule(
            json!([{ "name": "busy", "dropped": dropped, "peak": dropped }]),
            json!({
                "totals": { "complete": true, "dropped_complete": true }, "vectors": [], "step": 1, "unheard": [],
                "curve": [{ "epoch": 4, "dropped": dropped, "complete": true }],
            }),
        );
        let record: Record = serde_json::from_value(record).unwrap();
        let story = record.complete(serde_json::from_value(story).unwrap());
        let edges: Vec<_> = story.edges.iter().map(|edge| (edge.state, edge.dropped, edge.peak)).collect();
        let nothing = Some(Volume::ZERO);
        assert_eq!(
            edges,
            [(EdgeState::Installed, Some(dropped), Some(dropped)), (EdgeState::Removed, nothing, nothing)]
        );
        assert_eq!(story.drops, [(4, dropped)]);
    }
}
