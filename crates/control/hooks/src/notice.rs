//! An event as hooks get it.

use floodwall_model::{Mitigation, Time};
use floodwall_rules::{Event, EventKind, Rule};
use serde::Serialize;
use serde_json::{Value, json};

use crate::reconciler::Gap;

/// The version of this format.
const VERSION: u32 = 1;

/// Gives a rule the form that it has in the API.
pub type Describe = fn(&Rule) -> serde_json::Value;

/// A function of the event alone, so every controller sends the same bytes.
#[derive(Serialize)]
pub(crate) struct Notice {
    version: u32,
    pub(crate) id: String,
    sequence: u64,
    /// `rule` or `alert`, a dot, and `start`, `change` or `end`. Or else `sync`.
    pub(crate) event: String,
    pub(crate) at: Time,
    /// One line for people. Chat services show a field of this name, and read markup in it, so it holds
    /// nothing that a user wrote.
    pub(crate) text: String,
    #[serde(flatten)]
    rest: Value,
}

impl Notice {
    pub(crate) fn of(event: &Event, describe: Describe) -> Self {
        let rule = &event.rule;
        let subject = kind_of(rule);
        let (kind, verb) = match event.kind {
            EventKind::Start => ("start", "started"),
            EventKind::Change => ("change", "changed"),
            EventKind::End => ("end", "ended"),
        };
        let target = crate::warning::subject(rule);
        let matched = match rule.filter.step() {
            _ if let Some(warning) = &rule.warning => warning.concern.kind().into(),
            Mitigation::Filter => protocols(rule).join(", "),
            Mitigation::Divert => "diverted".into(),
            Mitigation::Blackhole => "blackhole".into(),
        };
        Self {
            version: VERSION,
            id: format!("{}-{}", event.at.0, event.sequence),
            sequence: event.sequence,
            event: format!("{subject}.{kind}"),
            at: rule.ending.as_ref().map_or(event.at, |it| it.at),
            text: format!("floodwall {subject} {} on {target} ({matched}) {verb}", rule.id()),
            rest: json!({ "rule": describe(rule) }),
        }
    }

    pub(crate) fn sync(Gap { through, is_restore, at, open }: &Gap) -> Self {
        let (reason, words) = if *is_restore {
            ("restored", "was restored from a backup")
        } else {
            ("behind", "has dropped events that this hook was too far behind to take")
        };
        let text = format!(
            "floodwall {words}; {} rules and alerts are in force, and all others have ended",
            open.len()
        );
        let open = open.iter().map(|it| json!({ "id": it.id(), "kind": kind_of(it), "target": it.target() }));
        Self {
            version: VERSION,
            id: format!("{}-{through}", at.0),
            sequence: *through,
            event: "sync".into(),
            at: *at,
            text,
            rest: json!({ "reason": reason, "open": Vec::from_iter(open) }),
        }
    }

    pub(crate) fn json(&self) -> String {
        serde_json::to_string(self).expect("a notice has a JSON form")
    }
}

fn kind_of(rule: &Rule) -> &'static str {
    if rule.is_alert() { "alert" } else { "rule" }
}

/// The protocols that a rule's filter matches, in whole or in part.
pub(crate) fn protocols(rule: &Rule) -> Vec<&'static str> {
    rule.filter.touched().protocols().map(floodwall_model::Protocol::name).collect()
}
