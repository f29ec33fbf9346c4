//! A rule as JSON.

use floodwall_attacks::Head;
use floodwall_model::{
    Action, Class, ClassLimit, Epoch, Level, Limit, Mitigation, Protocol, RuleId, Time, Volume,
};
use floodwall_rules::{Change, EdgeView, EndedBy, Origin, Unblocked};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema;

/// A block rule, or an alert: a flood that is reported and not blocked.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rule {
    #[schema(value_type = String)]
    pub id: RuleId,
    #[schema(value_type = String)]
    pub target: IpNet,
    pub customer: String,
    /// `filter`; `divert`, when its traffic goes through a scrubbing centre; or `blackhole`, when all of it is dropped.
    #[schema(value_type = String)]
    pub mitigation: Mitigation,
    /// The protocols that it matches, in whole or in part. A blackhole matches all six.
    #[schema(value_type = Vec<String>)]
    pub protocols: Vec<Protocol>,
    /// Where it matches only part of a protocol, which part: `syn`, `fragment`, `dns`, `ntp` and so on.
    #[schema(value_type = Vec<String>)]
    pub signatures: Vec<Class>,
    /// The ranges inside the target that it spares.
    #[schema(value_type = Vec<String>)]
    pub except: Vec<IpNet>,
    /// Set if each edge lets this much through. Otherwise all is dropped.
    pub rate_limit_bps: Option<u64>,
    pub state: Stage,
    /// `all` or `some` of the edges that it has had were simulated, and dropped nothing. Null if none is known to be.
    pub simulated: Option<Simulated>,
    /// Its filter is off the edges, to see whether the flood goes on.
    pub lifted: bool,
    pub origin: Source,
    /// Why an alert's flood is not blocked, or who made an operator's rule and why.
    pub reason: Option<String>,
    /// `host`, `subnet` or `prefix`: the level whose limit was crossed.
    #[schema(value_type = Option<String>)]
    pub level: Option<Level>,
    /// The limit that was crossed.
    pub crossed: Option<Rate>,
    /// Its name in the customer file, without the unit: `host`, `subnet`, `prefix`, a protocol or `syn`.
    pub crossed_limit: Option<String>,
    /// The second of traffic that proved the flood. A flood is proved as soon as it is over the limit, so this is
    /// seldom its size: `/attacks` has the peak.
    #[schema(value_type = Option<schema::Volume>)]
    pub measured: Option<Volume>,
    /// The part of `measured` that the crossed limit applies to, as a multiple of that limit.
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
    /// The larger of the two as a multiple of `load_limit`.
    pub load: Option<f64>,
    /// The limit that was crossed, at its value in the plan in force, or `limit` if none was.
    pub load_limit: Option<Rate>,
    /// What the edges have dropped since this controller started. Null if none has counted.
    #[schema(value_type = Option<schema::Volume>)]
    pub dropped: Option<Volume>,
    pub quiet_seconds: u32,
    /// The quiet seconds that end it. Null for an operator's rule.
    pub hold_seconds: Option<u32>,
    /// Why quiet seconds are not being counted.
    pub held: Option<String>,
    /// The enforcers in reach that have its filter. What the unreachable ones hold is unknown.
    pub edges_installed: usize,
    pub edges_unreachable: usize,
    pub edges_total: usize,
}

impl Rule {
    /// What the ledger alone says of a rule.
    pub fn recorded(rule: &floodwall_rules::Rule) -> Self {
        let (origin, reason) = match &rule.origin {
            Origin::Automatic => (Source::Automatic, None),
            Origin::Cover => (Source::Cover, None),
            Origin::Operator { by, comment, .. } if comment.is_empty() => {
                (Source::Operator, Some(by.clone()))
            }
            Origin::Operator { by, comment, .. } => (Source::Operator, Some(format!("{by}: {comment}"))),
            Origin::Alert(why) => (Source::Alert, Some(why.to_string())),
        };
        let state = match (&rule.ending, origin, rule.installed_at) {
            (Some(_), ..) => Stage::Ended,
            (None, Source::Alert, _) => Stage::Alert,
            (None, _, Some(_)) if !rule.is_lifted() => Stage::Installed,
            (None, ..) => Stage::Pending,
        };
        let evidence = rule.evidence.as_ref();
        Self {
            id: rule.id().clone(),
            target: rule.target(),
            customer: rule.customer.clone(),
            mitigation: rule.filter.step(),
            protocols: rule.filter.stopped().protocols().collect(),
            signatures: rule.filter.stopped().signatures().collect(),
            except: rule.filter.except.clone(),
            rate_limit_bps: rate_limit(rule.filter.action),
            state,
            simulated: (rule.edge_kinds.simulated).then_some(if rule.edge_kinds.real {
                Simulated::Some
            } else {
                Simulated::All
            }),
            lifted: rule.is_lifted(),
            origin,
            reason,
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

    /// What it matches, such as `tcp,ntp` or `all over 100 Mbps`.
    pub fn matches(&self) -> String {
        let is_whole = |protocol: &&Protocol| self.signatures.iter().all(|one| one.protocol() != **protocol);
        let whole = self.protocols.iter().filter(is_whole).map(Protocol::to_string);
        let names: Vec<_> = whole.chain(self.signatures.iter().map(Class::to_string)).collect();
        let is_everything = self.signatures.is_empty() && names.len() == Protocol::ALL.len();
        let what = if is_everything { "all".into() } else { names.join(",") };
        match self.rate_limit_bps {
            Some(bps) => format!("{what} over {}", floodwall_config::rate::scaled(bps as f64, "bps")),
            None => what,
        }
    }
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
        .map(|crossing| crossing.limit.limit.load(limited(crossing.limit, &crossing.traffic)))
}

pub(super) fn rate_limit(action: Action) -> Option<u64> {
    match action {
        Action::Drop => None,
        Action::RateLimit { bps } => Some(bps),
    }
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
    /// Each enforcer's `name`, `state`, `installed_at`, `trouble`, `dropped` and `peak`.
    #[schema(value_type = Vec<Object>)]
    pub edges: Vec<EdgeView>,
    /// Pairs of a second and what the edges dropped in it, over the last two minutes.
    #[schema(value_type = Vec<(i64, schema::Volume)>)]
    pub drops: Vec<(Epoch, Volume)>,
    /// The proving second's traffic, by signature or plain protocol.
    pub classes: Vec<Share>,
    /// The routers that carried one second of the flood, and its heaviest ports and source networks.
    pub exporters: Vec<Share>,
    pub source_ports: Vec<Share>,
    pub destination_ports: Vec<Share>,
    pub source_networks: Vec<Share>,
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
    /// Set if the rule may have had another action before this step, such as a rate limit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_change_action: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Share {
    pub key: String,
    pub packets: u64,
    pub bytes: u64,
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
                    what: step.change.to_string(),
                    mitigation: if let Change::Stepped { to, .. } = step.change { Some(to) } else { None },
                    changes_filter: matches!(
                        step.change,
                        Change::Widened { .. } | Change::Narrowed { .. } | Change::Replanned
                    ),
                    may_change_action: matches!(step.change, Change::Replanned | Change::TakenOver { .. }),
                })
                .collect(),
            edges: Vec::new(),
            drops: Vec::new(),
            classes: class_shares(record.evidence.iter().flat_map(|crossing| crossing.traffic.clone())),
            exporters: shares(&record.detail.exporters),
            source_ports: shares(&record.detail.source_ports),
            destination_ports: shares(&record.detail.destination_ports),
            source_networks: shares(&record.detail.source_networks),
            would_still_drop: Vec::new(),
            totals: None,
        }
    }
}

pub(super) fn class_shares(by_class: impl IntoIterator<Item = (Class, Volume)>) -> Vec<Share> {
    shares(&Vec::from_iter(by_class.into_iter().map(|(class, volume)| (class.to_string(), volume))))
}

fn shares(volumes: &[(impl ToString, Volume)]) -> Vec<Share> {
    let mut shares: Vec<_> = volumes
        .iter()
        .map(|(key, volume)| Share { key: key.to_string(), packets: volume.packets, bytes: volume.bytes })
        .collect();
    shares.sort_by_key(|share| std::cmp::Reverse(share.packets));
    shares
}

/// What an attack came to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    /// The most that was sent at the target in one second. Null if nothing was measured.
    #[schema(value_type = Option<schema::Volume>)]
    pub peak: Option<Volume>,
    /// The whole flood: what was seen while it was over the limit, or what was dropped, whichever is more.
    #[schema(value_type = Option<schema::Volume>)]
    pub volume: Option<Volume>,
    /// Behind a rate limit, or if the rule may have had one, what was seen and what was dropped together. That is the whole
    /// flood if the routers do not export what they drop. Null for other rules, and if some second lacks a router or an edge.
    #[schema(value_type = Option<schema::Volume>)]
    pub volume_at_most: Option<Volume>,
    /// What all edges dropped. Null for an alert, and if no edge is known to have counted.
    #[schema(value_type = Option<schema::Volume>)]
    pub dropped: Option<Volume>,
    /// The first second that was over the limit, if any was.
    pub flood_from: Option<i64>,
    /// For how long from then it was over the limit, any pauses included.
    pub flood_seconds: Option<u64>,
    /// False if the figures are lower bounds: some second lacks a router or an edge, or `volume_at_most` is set.
    pub complete: bool,
}

impl Totals {
    pub(super) fn new(head: &Head, Story { rule, timeline, .. }: &Story) -> Self {
        let (totals, complete) = (&head.totals, head.is_complete());
        let known = |volume: Volume| (complete || volume != Volume::ZERO).then_some(volume);
        let may_have_been_limited = timeline.iter().any(|step| step.may_change_action);
        let is_split =
            (may_have_been_limited || rule.rate_limit_bps.is_some()) && totals.dropped != Volume::ZERO;
        Self {
            volume_at_most: (is_split && complete).then(|| totals.seen + totals.dropped),
            peak: known(totals.peak),
            volume: known(totals.volume()),
            dropped: known(totals.dropped).filter(|_| rule.origin != Source::Alert),
            flood_from: totals.flood.map(|(first, _)| first),
            flood_seconds: totals.flood_seconds(),
            complete: complete && !is_split,
        }
    }
}
