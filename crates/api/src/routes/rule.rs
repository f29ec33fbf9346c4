//! A rule as JSON.

use std::sync::Arc;

use floodwall_model::{Action, Class, Epoch, Level, Limit, Mitigation, Protocol, RuleId, Time, Volume};
use floodwall_rules::{EdgeView, Origin, RuleView, State};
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
    /// The second of traffic that proved the flood.
    #[schema(value_type = Option<schema::Volume>)]
    pub measured: Option<Volume>,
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
    /// The traffic seen in the latest second.
    #[schema(value_type = schema::Volume)]
    pub seen: Volume,
    /// What the edges dropped in the latest second.
    #[schema(value_type = schema::Volume)]
    pub dropping: Volume,
    /// What they have dropped since this controller started.
    #[schema(value_type = schema::Volume)]
    pub dropped: Volume,
    pub quiet_seconds: u32,
    /// The quiet seconds that end it. Null for an operator's rule.
    pub hold_seconds: Option<u32>,
    /// Why quiet seconds are not being counted.
    pub held: Option<String>,
    pub edges_installed: usize,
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
            lifted: rule.is_lifted(),
            origin,
            reason,
            level: evidence.map(|crossing| crossing.level),
            crossed: evidence.map(|crossing| crossing.limit.limit.into()),
            measured: evidence.map(|_| rule.measured()),
            detected_at: rule.detected_at,
            acknowledged_at: rule.acknowledged_at,
            installed_at: rule.installed_at,
            ended_at: rule.ending.as_ref().map(|ending| ending.at),
            ended_because: rule.ending.as_ref().map(|ending| ending.by.to_string()),
            live: None,
        }
    }
}

impl From<RuleView> for Rule {
    fn from(view: RuleView) -> Self {
        let state = match view.state {
            State::Pending => Stage::Pending,
            State::Installed => Stage::Installed,
            State::Withdrawing => Stage::Withdrawing,
            State::Alert => Stage::Alert,
        };
        let live = view.rule.ending.is_none().then(|| Live {
            limit: view.limit.map(Rate::from),
            seen: view.seen,
            dropping: view.dropping,
            dropped: view.dropped,
            quiet_seconds: view.quiet_seconds,
            hold_seconds: view.rule.hold_seconds,
            held: view.held.map(|held| held.to_string()),
            edges_installed: view.edges.0,
            edges_total: view.edges.1,
        });
        Self { state, installed_at: view.installed_at, live, ..Self::recorded(&view.rule) }
    }
}

pub(super) fn rate_limit(action: Action) -> Option<u64> {
    match action {
        Action::Drop => None,
        Action::RateLimit { bps } => Some(bps),
    }
}

/// A rule with its whole story.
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
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Step {
    #[schema(value_type = i64)]
    pub at: Time,
    pub what: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Share {
    pub key: String,
    pub packets: u64,
    pub bytes: u64,
}

impl Story {
    pub(super) fn new(
        record: &Arc<floodwall_rules::Rule>,
        view: Option<RuleView>,
        edges: Vec<EdgeView>,
        drops: Vec<(Epoch, Volume)>,
    ) -> Self {
        let traffic = record.evidence.iter().flat_map(|crossing| &crossing.traffic);
        let classes: Vec<_> =
            traffic.map(|(class, volume)| (format!("{class:?}").to_lowercase(), *volume)).collect();
        Self {
            rule: view.map_or_else(|| Rule::recorded(record), Rule::from),
            span_end: record.evidence.as_ref().map(|crossing| crossing.span_end),
            timeline: record
                .timeline
                .iter()
                .map(|step| Step { at: step.at, what: step.change.to_string() })
                .collect(),
            edges,
            drops,
            classes: shares(&classes),
            exporters: shares(&record.detail.exporters),
            source_ports: shares(&record.detail.source_ports),
            destination_ports: shares(&record.detail.destination_ports),
            source_networks: shares(&record.detail.source_networks),
        }
    }
}

fn shares(volumes: &[(impl ToString, Volume)]) -> Vec<Share> {
    let mut shares: Vec<_> = volumes
        .iter()
        .map(|(key, volume)| Share { key: key.to_string(), packets: volume.packets, bytes: volume.bytes })
        .collect();
    shares.sort_by_key(|share| std::cmp::Reverse(share.packets));
    shares
}
