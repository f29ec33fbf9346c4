//! A rule as JSON.

use floodwall_config::words;
use floodwall_model::{
    Action, Bounds, Class, ClassLimit, ClassSet, Epoch, JsonMatch, Level, Limit, Match, Mitigation, Protocol,
    RuleId, Selector, Time, Volume,
};
use floodwall_rules::{Attack, Change, EdgeView, EndedBy, LaterFlood, Measure, Origin, Unblocked};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::makeup::Makeup;
pub use super::totals::Totals;
use super::warning::{Kind, Warning};
use crate::schema;

/// A block rule, or an alert: a flood that is reported and not blocked.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rule {
    #[schema(value_type = String)]
    pub id: RuleId,
    #[schema(value_type = String)]
    pub target: IpNet,
    /// Empty for an alert on a subnet that no row owns.
    pub customer: String,
    /// What an alert is for. A rule has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<Kind>,
    /// The figures of an alert that is for no flood.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<Warning>,
    /// `outbound` for an alert on what the target sends.
    #[serde(default)]
    pub direction: Direction,
    /// For an outbound alert, the customer's addresses that have sent the most while over their limits, each with its peak.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub top_sources: Vec<Share>,
    /// A customer's attacks that overlap, or follow within five minutes, share this. Null for a rule that no flood began.
    #[schema(value_type = Option<String>)]
    pub incident: Option<RuleId>,
    /// `filter`; `divert`, when its traffic goes through a scrubbing centre; or `blackhole`, when all of it is dropped.
    #[schema(value_type = String)]
    pub mitigation: Mitigation,
    /// The protocols that it matches, in whole or in part. A blackhole matches all six.
    #[schema(value_type = Vec<String>)]
    pub protocols: Vec<Protocol>,
    /// Where it matches only part of a protocol, which part: `syn`, `fragment`, `dns`, `ntp` and so on.
    #[schema(value_type = Vec<String>)]
    pub signatures: Vec<Class>,
    /// The whole filter. A packet is hit if it meets every field of any match: `protocol`, `src`, `src_port`, `dst_port`,
    /// `length`, `tcp_flags` and `fragment`. A match drops, unless it has `rate_limit_bps`.
    #[serde(default)]
    #[schema(value_type = Vec<schema::Match>)]
    pub matches: Vec<JsonMatch>,
    /// The same in one line.
    #[serde(default)]
    pub matches_text: String,
    /// The share of the target's usual traffic that its automatic matches hit, from 0 to 1. Null if that is not known.
    pub collateral: Option<f64>,
    /// False if its flood imitates the service, so that no match can stop the one and spare the other. Null if not known.
    pub separable: Option<bool>,
    /// What operators have asked for. Any other match is its flood's.
    #[serde(default)]
    pub orders: Vec<Order>,
    /// When the last of its orders runs out. Null if it has none, or one that does not.
    #[schema(value_type = Option<i64>)]
    pub expires_at: Option<Time>,
    /// It changes whenever an operator gives the rule orders. A withdrawal or a replacement may name the one that it means.
    #[serde(default)]
    pub revision: u64,
    /// The ranges inside the target that it spares.
    #[schema(value_type = Vec<String>)]
    pub except: Vec<IpNet>,
    /// The rows inside the target that only the orders with an action of their own apply to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub only_ordered: Vec<IpNet>,
    /// Set if no match drops: the least that each edge lets through of any.
    pub rate_limit_bps: Option<u64>,
    pub state: Stage,
    /// `all` or `some` of the edges that it has had were simulated, and dropped nothing. Null if none is known to be.
    pub simulated: Option<Simulated>,
    /// Its filter is off the edges, to see whether the flood goes on.
    pub lifted: bool,
    pub origin: Source,
    /// Why an alert's flood is not blocked, or who made an operator's rule and why.
    pub reason: Option<String>,
    /// For an alert, the target of the wider rule that drops its flood.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub dropped_by: Option<IpNet>,
    /// `host`, `subnet`, `prefix`, `customer`, `outbound` or `unlisted`: the level whose limit was crossed.
    #[schema(value_type = Option<String>)]
    pub level: Option<Level>,
    /// The limit that was crossed.
    pub crossed: Option<Rate>,
    /// Its name in the customer file, without the unit: that level, a protocol or `syn`.
    pub crossed_limit: Option<String>,
    /// The second of traffic that proved the flood. A flood is proved as soon as it is over the limit, so this is
    /// seldom its size: `/attacks` has the peak.
    #[schema(value_type = Option<schema::Volume>)]
    pub measured: Option<Volume>,
    /// The part of `measured` that the crossed limit applies to, as a multiple of that limit. Null for a customer's
    /// total, of which `measured` is only this target's part.
    pub measured_load: Option<f64>,
    #[schema(value_type = i64)]
    pub detected_at: Time,
    #[schema(value_type = i64)]
    pub acknowledged_at: Time,
    /// When the last enforcer had it.
    #[schema(value_type = Option<i64>)]
    pub installed_at: Option<Time>,
    #[schema(value_type = Option<i64>)]
    pub ended_at: Option<Time>,
    pub ended_because: Option<String>,
    /// For a withdrawn rule, and for an alert that follows it: its target is not blocked again before this.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<i64>)]
    pub suppressed_until: Option<Time>,
    /// For a rule that has ended, whatever still keeps traffic from its target.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub still_dropped: Vec<String>,
    /// How it fares now. Null once it has ended.
    pub live: Option<Live>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    #[default]
    Inbound,
    Outbound,
}

/// One thing that an operator has asked of a rule.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Order {
    /// A match as the command line takes it, or else `divert` or `blackhole`.
    pub what: String,
    pub rate_limit_bps: Option<u64>,
    pub by: String,
    /// The reason that was given with it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub comment: String,
    #[schema(value_type = Option<i64>)]
    pub expires_at: Option<Time>,
    /// BGP edges add these to its routes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub communities: Vec<String>,
}

impl Order {
    fn new(order: &floodwall_rules::Order, by_row: Action) -> Self {
        let (what, rate_limit_bps) = match order.measure {
            Measure::Match { selector, action } => {
                (selector.to_string(), action.unwrap_or(by_row).rate_limit_bps())
            }
            Measure::Step { step, .. } => (step.to_string(), None),
        };
        let communities = order.communities.iter().map(ToString::to_string).collect();
        let comment = order.comment.clone().unwrap_or_default();
        Self { what, rate_limit_bps, by: order.by.clone(), comment, expires_at: order.until, communities }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Stage {
    Pending,
    Installed,
    Withdrawing,
    Alert,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    Automatic,
    /// One rule for several neighbouring floods, because the budget was short.
    Cover,
    Operator,
    Alert,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Simulated {
    All,
    Some,
}

/// Packets and bits a second. Null is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rate {
    pub pps: Option<u64>,
    pub bps: Option<u64>,
}

impl From<Limit> for Rate {
    fn from(limit: Limit) -> Self {
        let finite = |rate| (rate != floodwall_config::rate::UNLIMITED).then_some(rate);
        Self { pps: finite(limit.pps), bps: finite(limit.bps) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Live {
    /// The id of its record under `/attacks`. That is the rule's own until its target changes hands.
    #[schema(value_type = String)]
    pub attack_id: RuleId,
    /// The limit on all of the target's traffic.
    pub limit: Option<Rate>,
    /// The traffic seen in the latest second. Null if no replica has said.
    #[schema(value_type = Option<schema::Volume>)]
    pub seen: Option<Volume>,
    /// False if `seen` is a lower bound: it lacks some router's records, or may be only what a rate limit lets through.
    pub seen_complete: bool,
    /// What the edges dropped in the latest second. Null if none has counted it.
    #[schema(value_type = Option<schema::Volume>)]
    pub dropping: Option<Volume>,
    /// False if some edge has not counted it, so that `dropping` is a lower bound.
    pub dropping_complete: bool,
    /// The least that was sent at the target in that second, whether it was seen, dropped or both.
    #[schema(value_type = Option<schema::Volume>)]
    pub offered: Option<Volume>,
    /// The most that it can have been. Behind a rate limit that is more. Null if a router or an edge is missing.
    #[schema(value_type = Option<schema::Volume>)]
    pub offered_at_most: Option<Volume>,
    /// The least and the most that the traffic under `load_limit` was, as multiples of that limit.
    pub load: Option<f64>,
    pub load_at_most: Option<f64>,
    /// Of the target's limits in the plan in force, the one that it is furthest over, or nearest to.
    pub load_limit: Option<Rate>,
    /// Its name, as in `crossed_limit`.
    pub load_limit_name: Option<String>,
    /// What the edges have dropped since this controller started. Null if none has counted.
    #[schema(value_type = Option<schema::Volume>)]
    pub dropped: Option<Volume>,
    pub quiet_seconds: u32,
    /// The quiet seconds that end it. Null for an operator's rule.
    pub hold_seconds: Option<u32>,
    /// Why quiet seconds are not being counted.
    pub held: Option<String>,
    /// The enforcers in reach that have its filter. What the unreachable ones hold is unknown. A customer gets null for these counts.
    pub edges_installed: Option<usize>,
    pub edges_unreachable: Option<usize>,
    pub edges_total: Option<usize>,
    /// No enforcer in reach has its filter, and some cannot be reached.
    pub unconfirmed: bool,
    /// Each says how a wider rule stops traffic that one of its rate limits would let through.
    #[serde(default)]
    pub overridden: Vec<String>,
}

impl Rule {
    /// What the ledger alone says of a rule.
    pub fn recorded(rule: &floodwall_rules::Rule) -> Self {
        let (origin, reason) = match &rule.origin {
            Origin::Automatic => (Source::Automatic, None),
            Origin::Cover => (Source::Cover, None),
            Origin::Operator { by, comment, .. } => {
                let words = |by: &str, comment: &str| match comment {
                    "" => by.to_owned(),
                    _ => format!("{by}: {comment}"),
                };
                let orders = rule.orders.iter().filter(|it| it.comment.is_some() || it.by != *by);
                let each = orders.map(|it| words(&it.by, it.comment.as_deref().unwrap_or_default()));
                (Source::Operator, Some(each.chain([words(by, comment)]).unique().join("; ")))
            }
            Origin::Alert(why) => {
                (Source::Alert, Some(rule.warning.as_ref().map_or_else(|| why.to_string(), |it| it.words())))
            }
        };
        let state = match (&rule.ending, origin, rule.installed_at) {
            (Some(_), ..) => Stage::Ended,
            (None, Source::Alert, _) => Stage::Alert,
            (None, _, Some(_)) if !rule.is_lifted() => Stage::Installed,
            (None, ..) => Stage::Pending,
        };
        let evidence = rule.evidence.as_ref();
        let (matches, fingerprint) = (rule.filter.shown_matches(), rule.filter.fingerprint.as_ref());
        let ends: Option<Vec<_>> = rule.orders.iter().map(|order| order.until).collect();
        let collateral = rule.collateral();
        Self {
            id: rule.id().clone(),
            target: rule.target(),
            customer: rule.customer.clone(),
            kind: Kind::of(rule),
            warning: rule.warning.as_deref().map(Warning::from),
            direction: if rule.is_outbound() { Direction::Outbound } else { Direction::Inbound },
            top_sources: rule
                .top_sources()
                .map(|(address, it)| Share::new(address.to_string(), it))
                .collect(),
            incident: rule.incident.clone(),
            mitigation: rule.filter.step(),
            protocols: rule.filter.stopped().protocols().collect(),
            signatures: rule.filter.stopped().signatures().collect(),
            except: floodwall_rules::policy::untouched(&rule.filter),
            only_ordered: rule.filter.reach().map(|it| it.prefixes.clone()).unwrap_or_default(),
            matches_text: words::matches(&matches),
            matches: matches.into_iter().map(JsonMatch::from).collect(),
            collateral: collateral
                .map(|share| if rule.filter.step() == Mitigation::Blackhole { 1.0 } else { share }),
            separable: fingerprint.map(|it| it.is_separable),
            orders: rule.orders.iter().map(|order| Order::new(order, rule.filter.action)).collect(),
            expires_at: ends.and_then(|ends| ends.into_iter().max()),
            revision: rule.revision,
            rate_limit_bps: rule.filter.actions()[0]
                .rate_limit_bps()
                .filter(|_| !rule.filter.touched().is_empty()),
            state,
            simulated: (rule.edge_kinds.simulated).then_some(if rule.edge_kinds.real {
                Simulated::Some
            } else {
                Simulated::All
            }),
            lifted: rule.is_lifted(),
            origin,
            reason,
            dropped_by: rule.dropped_by(),
            level: evidence.map(|crossing| crossing.level),
            crossed: evidence.map(|crossing| crossing.limit.limit.into()),
            crossed_limit: evidence.map(|crossing| limit_name(crossing.level, crossing.limit)),
            measured: evidence.map(|_| rule.measured()),
            measured_load: measured_load(rule),
            detected_at: rule.detected_at,
            acknowledged_at: rule.acknowledged_at,
            installed_at: rule.installed_at,
            ended_at: rule.ending.as_ref().map(|ending| ending.at),
            ended_because: rule.ending.as_ref().map(|ending| ending.by.to_string()),
            suppressed_until: match (&rule.origin, rule.ending.as_ref().map(|ending| &ending.by)) {
                (Origin::Alert(Unblocked::Suppressed { until }), None)
                | (_, Some(EndedBy::Operator { suppressed_until: until, .. })) => Some(*until),
                _ => None,
            },
            still_dropped: Vec::new(),
            live: None,
        }
    }

    /// As it is for a later owner of its target, who is told nothing of an earlier one's flood, limits or usual traffic.
    pub(super) fn inherited(self, from: Time) -> Self {
        Self {
            level: None,
            crossed: None,
            crossed_limit: None,
            measured: None,
            measured_load: None,
            collateral: None,
            separable: None,
            detected_at: self.detected_at.max(from),
            acknowledged_at: self.acknowledged_at.max(from),
            installed_at: self.installed_at.map(|at| at.max(from)),
            ..self
        }
    }

    /// What it matches, such as `tcp,ntp` or `all over 100 Mbps`.
    pub fn matches(&self) -> String {
        if !self.matches_text.is_empty() {
            return self.matches_text.clone();
        }
        // A converted record has only its protocols and signatures.
        let is_whole = |protocol: &&Protocol| self.signatures.iter().all(|one| one.protocol() != **protocol);
        let signatures = self.signatures.iter().copied().collect();
        let classes = self.protocols.iter().filter(is_whole).fold(signatures, |all, it| all | it.classes());
        in_words(classes, self.rate_limit_bps.map_or(Action::Drop, |bps| Action::RateLimit { bps }))
    }
}

fn in_words(classes: ClassSet, action: Action) -> String {
    words::matches(&Vec::from_iter(Selector::for_classes(classes).map(|selector| Match { selector, action })))
}

/// The lower end of some bounds, unless nothing is known.
pub(super) fn known(bounds: Bounds) -> Option<Volume> {
    (bounds != Bounds::UNKNOWN).then_some(bounds.least)
}

pub(super) fn limit_name(level: Level, ClassLimit { classes, .. }: ClassLimit) -> String {
    match (Vec::from_iter(classes.whole_protocols()).as_slice(), classes.iter().next()) {
        ([protocol], _) => protocol.to_string(),
        ([], Some(class)) => class.to_string(),
        _ => format!("{level:?}").to_lowercase(),
    }
}

/// The part of a second's traffic that a limit applies to.
pub(super) fn limited(limit: ClassLimit, by_class: &[(Class, Volume)]) -> Volume {
    by_class.iter().filter(|(class, _)| limit.classes.contains(*class)).map(|(_, volume)| *volume).sum()
}

pub(super) fn measured_load(rule: &floodwall_rules::Rule) -> Option<f64> {
    rule.evidence
        .as_ref()
        .filter(|crossing| crossing.level != Level::Customer)
        .map(|crossing| crossing.limit.limit.load(limited(crossing.limit, &crossing.traffic)))
}

/// A rule with its whole story. The record of attacks keeps this JSON, so a new field must have a default.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Story {
    #[serde(flatten)]
    pub rule: Rule,
    /// The end of the one-second span that proved the flood.
    #[schema(value_type = Option<i64>)]
    pub span_end: Option<Time>,
    pub timeline: Vec<Step>,
    /// What was done about the attack, period by period.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub answers: Vec<Answer>,
    /// Each enforcer's `name`, `state`, `installed_at`, `trouble`, `dropped` and `peak`.
    #[schema(value_type = Vec<Object>)]
    pub edges: Vec<EdgeView>,
    /// Pairs of a second and what the edges dropped in it, over the last two minutes.
    #[schema(value_type = Vec<schema::SecondAndVolume>)]
    pub drops: Vec<(Epoch, Volume)>,
    /// The proving second's traffic, by signature or plain protocol. The flood may have filled only a part of that second.
    pub classes: Vec<Share>,
    #[serde(flatten)]
    pub makeup: Makeup,
    /// For a rule in force, whatever would still keep traffic from its target if it were withdrawn now.
    pub would_still_drop: Vec<String>,
    /// For one that has ended, its peak, volume and duration.
    pub totals: Option<Totals>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Step {
    #[schema(value_type = i64)]
    pub at: Time,
    pub what: String,
    /// Set if the rule moved to `filter`, `divert` or `blackhole` with this step.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub mitigation: Option<Mitigation>,
    /// Set if this step says that a flood or a reload changed the rule.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub changes_filter: bool,
}

/// A period in which one rule treated an attack in one way. An alert can be answered by a wider rule.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    #[schema(value_type = i64)]
    pub from: Time,
    #[schema(value_type = Option<i64>)]
    pub until: Option<Time>,
    #[schema(value_type = String)]
    pub rule_id: RuleId,
    #[schema(value_type = String)]
    pub target: IpNet,
    #[schema(value_type = String)]
    pub mitigation: Mitigation,
    /// What it stopped, such as `tcp,ntp` or `all over 100 Mbps`.
    pub stopped: String,
}

/// The story that an attack's record keeps.
pub fn tell(rule: &floodwall_rules::Rule, attack: &Attack) -> String {
    let answers = attack.answers.iter().map(|it| Answer {
        from: it.from,
        until: it.until,
        rule_id: it.rule.clone(),
        target: it.target,
        mitigation: it.step,
        stopped: if it.matches.is_empty() {
            in_words(it.classes, it.action)
        } else {
            words::matches(&it.matches)
        },
    });
    let mut story = Story { answers: answers.collect(), ..Story::recorded(rule) };
    if let Some(flood) = attack.later_flood.filter(|_| attack.proved_in(rule).is_some()) {
        let LaterFlood { detected_at, acknowledged_at, installed_at, .. } = flood;
        story.rule = Rule { id: attack.id.clone(), detected_at, acknowledged_at, installed_at, ..story.rule };
        story.timeline.retain(|step| step.at >= attack.began_at);
    }
    serde_json::to_string(&story).expect("a story has a JSON form")
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Share {
    pub key: String,
    /// Its name, in the operator's or a database's own words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    pub packets: u64,
    pub bytes: u64,
    /// Its part of the flood's packets, from 0 to 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub share: Option<f64>,
}

impl Share {
    pub(super) fn new(key: String, Volume { packets, bytes }: Volume) -> Self {
        Self { key, label: None, packets, bytes, share: None }
    }

    pub fn volume(&self) -> Volume {
        Volume { packets: self.packets, bytes: self.bytes }
    }
}

fn makeup(rule: &floodwall_rules::Rule) -> Makeup {
    rule.description.as_deref().map(Makeup::of).unwrap_or_default()
}

/// A rule as JSON hooks get it.
pub fn for_hooks(rule: &floodwall_rules::Rule) -> serde_json::Value {
    #[derive(Serialize)]
    struct Both {
        #[serde(flatten)]
        rule: Rule,
        #[serde(flatten)]
        makeup: Makeup,
    }
    let makeup = rule.own_description().map(Makeup::of).unwrap_or_default();
    let rule = rule.inherited_at().into_iter().fold(Rule::recorded(rule), Rule::inherited);
    serde_json::json!(Both { rule, makeup })
}

impl Story {
    /// What the ledger alone says of a rule.
    pub(crate) fn recorded(record: &floodwall_rules::Rule) -> Self {
        Self {
            rule: Rule::recorded(record),
            span_end: record.evidence.as_ref().map(|crossing| crossing.span_end),
            timeline: record
                .timeline
                .iter()
                .map(|step| Step {
                    at: step.at,
                    what: match &step.change {
                        Change::Peaked(peak) => {
                            format!("its drops peaked at {}", floodwall_config::rate::traffic(*peak))
                        }
                        change => change.to_string(),
                    },
                    mitigation: if let Change::Stepped { to, .. } = step.change { Some(to) } else { None },
                    changes_filter: matches!(
                        step.change,
                        Change::Widened { .. }
                            | Change::Refitted(_)
                            | Change::Expired(_)
                            | Change::Narrowed { .. }
                            | Change::Sifted { .. }
                            | Change::Replanned
                            | Change::Reassigned
                    ),
                })
                .collect(),
            answers: Vec::new(),
            edges: Vec::new(),
            drops: Vec::new(),
            classes: class_shares(record.evidence.iter().flat_map(|crossing| crossing.traffic.clone())),
            makeup: makeup(record),
            would_still_drop: Vec::new(),
            totals: None,
        }
    }
}

pub(super) fn class_shares(by_class: impl IntoIterator<Item = (Class, Volume)>) -> Vec<Share> {
    let mut shares =
        Vec::from_iter(by_class.into_iter().map(|(class, volume)| Share::new(class.to_string(), volume)));
    shares.sort_by_key(|share| std::cmp::Reverse(share.packets));
    shares
}
