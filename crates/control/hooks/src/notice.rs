//! An event as hooks get it.

use floodwall_model::{Mitigation, Time};
use floodwall_rules::{Event, EventKind, Rule};
use serde::Serialize;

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
    /// `rule` or `alert`, a dot, and `start`, `change` or `end`.
    pub(crate) event: String,
    at: Time,
    /// One line for people. Chat services show a field of this name, and read markup in it, so it holds
    /// nothing that a user wrote.
    text: String,
    rule: serde_json::Value,
}

impl Notice {
    pub(crate) fn of(event: &Event, describe: Describe) -> Self {
        let rule = &event.rule;
        let subject = if rule.is_alert() { "alert" } else { "rule" };
        let (kind, verb) = match event.kind {
            EventKind::Start => ("start", "started"),
            EventKind::Change => ("change", "changed"),
            EventKind::End => ("end", "ended"),
        };
        let matched = match rule.filter.step() {
            Mitigation::Filter => protocols(rule).join(", "),
            Mitigation::Divert => "diverted".into(),
            Mitigation::Blackhole => "blackhole".into(),
        };
        Self {
            version: VERSION,
            // The sequence alone would start again if every controller lost its disk.
            id: format!("{}-{}", event.at.0, event.sequence),
            sequence: event.sequence,
            event: format!("{subject}.{kind}"),
            at: event.at,
            text: format!("floodwall {subject} {} on {} ({matched}) {verb}", rule.id(), rule.target()),
            rule: describe(rule),
        }
    }

    pub(crate) fn json(&self) -> String {
        serde_json::to_string(self).expect("a notice has a JSON form")
    }
}

/// The protocols that a rule's filter matches, in whole or in part.
pub(crate) fn protocols(rule: &Rule) -> Vec<&'static str> {
    rule.filter.classes.protocols().map(floodwall_model::Protocol::name).collect()
}
