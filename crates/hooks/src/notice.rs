//! An event as hooks get it.

use floodwall_api::routes::rule::Rule;
use floodwall_model::Time;
use floodwall_rules::{Event, EventKind};
use serde::Serialize;

/// The version of this format.
const VERSION: u32 = 1;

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
    pub(crate) rule: Rule,
}

impl Notice {
    pub(crate) fn of(event: &Event) -> Self {
        let rule = Rule::recorded(&event.rule);
        let subject = if event.rule.is_alert() { "alert" } else { "rule" };
        let (kind, verb) = match event.kind {
            EventKind::Start => ("start", "started"),
            EventKind::Change => ("change", "changed"),
            EventKind::End => ("end", "ended"),
        };
        let protocols: Vec<_> = rule.protocols.iter().map(ToString::to_string).collect();
        Self {
            version: VERSION,
            // The sequence alone would start again if every controller lost its disk.
            id: format!("{}-{}", event.at.0, event.sequence),
            sequence: event.sequence,
            event: format!("{subject}.{kind}"),
            at: event.at,
            text: format!(
                "floodwall {subject} {} on {} ({}) {verb}",
                rule.id,
                rule.target,
                protocols.join(", ")
            ),
            rule,
        }
    }

    pub(crate) fn json(&self) -> String {
        serde_json::to_string(self).expect("a notice has a JSON form")
    }
}
