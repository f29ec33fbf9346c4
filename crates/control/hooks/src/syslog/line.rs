//! An event as one message of RFC 5424.
//!
//! Structured data would need an enterprise number, so the fields follow as `name="value"`, which every SIEM reads. What users
//! wrote stands only inside those quotes, and is cut so that a message stays under the 2,048 bytes that receivers must take.

use floodwall_config::words;
use floodwall_controller::Entry;
use floodwall_model::Time;
use floodwall_rules::{EndedBy, Event, EventKind, Origin};

use crate::notice::Notice;
use crate::queue::Severity;
use crate::reconciler::Gap;

const DAEMON: u8 = 3;
const AUDIT: u8 = 13;
const NOTICE: u8 = 5;
/// The bytes that a short value, a long one, and all values together may take once they are escaped.
const SHORT: usize = 300;
const LONG: usize = 700;
const ALL: usize = 1800;

struct Line {
    head: String,
    fields: String,
}

impl Line {
    fn new(host: &str, [facility, severity]: [u8; 2], at: Time, kind: &str, id: String) -> Self {
        let time = jiff::Timestamp::from_millisecond(at.0).map_or("-".into(), |it| format!("{it:.3}"));
        let head = format!("<{}>1 {time} {host} floodwall - {kind} -", 8 * facility + severity);
        Self { head, fields: format!("event=\"{kind}\" id=\"{id}\"") }
    }

    /// An empty value is left out.
    fn with(mut self, name: &str, value: impl ToString, most: usize) -> Self {
        let (mut text, most) = (String::new(), most.min(ALL.saturating_sub(self.fields.len())));
        for letter in value.to_string().chars() {
            if text.len() + 8 > most {
                text += "...";
                break;
            }
            match letter {
                '"' | '\\' => text.extend(['\\', letter]),
                _ if letter.is_control() || ['\u{2028}', '\u{2029}'].contains(&letter) => text.push(' '),
                _ => text.push(letter),
            }
        }
        self.fields.extend((!text.is_empty()).then(|| format!(" {name}=\"{text}\"")));
        self
    }

    fn end(self) -> String {
        let mark = if self.fields.is_ascii() { "" } else { "\u{feff}" };
        format!("{} {mark}{}", self.head, self.fields)
    }
}

pub(super) fn of_event(host: &str, event: &Event) -> String {
    let (rule, Notice { id, event: kind, at, .. }) =
        (&event.rule, Notice::of(event, |_| serde_json::Value::Null));
    let severity = match Severity::of(rule, false) {
        _ if event.kind == EventKind::End => NOTICE,
        Severity::Critical => 2,
        Severity::Error => 3,
        Severity::Warning => 4,
        Severity::Info => NOTICE,
    };
    let line = Line::new(host, [DAEMON, severity], at, &kind, id).with("rule", rule.id(), SHORT);
    if let Some(warning) = &rule.warning {
        let line = line.with("kind", warning.concern.kind(), SHORT).with("name", &warning.name, LONG);
        return line.with("text", crate::warning::headline(rule, warning), LONG).end();
    }
    let mut line = line.with("target", rule.target(), SHORT).with("customer", &rule.customer, LONG).with(
        "incident",
        rule.incident.as_deref().unwrap_or_default(),
        SHORT,
    );
    if let Some(peak) = rule.with_own_flood().map(|it| it.peak).filter(|it| it.packets > 0) {
        line = line.with("pps", peak.packets, SHORT).with("bps", peak.bytes.saturating_mul(8), SHORT);
    }
    line = match (&rule.origin, rule.ending.as_ref().map(|it| &it.by)) {
        (Origin::Alert(why), _) => return line.with("not_blocked", why, SHORT).end(),
        (_, Some(EndedBy::Operator { by, comment, .. })) | (Origin::Operator { by, comment }, _) => {
            line.with("by", by, SHORT).with("comment", comment, SHORT)
        }
        _ => line,
    };
    let edges = if rule.edge_kinds.simulated && !rule.edge_kinds.real { "simulated" } else { "" };
    let line = line.with("mitigation", rule.filter.step(), SHORT).with("edges", edges, SHORT);
    line.with("matches", words::matches(&rule.filter.shown_matches()), LONG).end()
}

pub(super) fn of_gap(host: &str, gap: &Gap) -> String {
    let Notice { id, event: kind, at, .. } = Notice::sync(gap);
    let line = Line::new(host, [DAEMON, 4], at, &kind, id);
    line.with("reason", if gap.is_restore { "restored" } else { "behind" }, SHORT)
        .with("open", gap.open.len(), SHORT)
        .end()
}

pub(super) fn of_entry(host: &str, Entry { number, at, by, action, subject, comment }: &Entry) -> String {
    let line = Line::new(host, [AUDIT, NOTICE], *at, "audit", format!("{}-a{number}", at.0))
        .with("number", number, SHORT);
    line.with("by", by, SHORT)
        .with("action", action, SHORT)
        .with("subject", subject, LONG)
        .with("comment", comment, LONG)
        .end()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(text: &str) -> String {
        let [by, subject, comment] = [text; 3].map(String::from);
        of_entry(
            "controller-0",
            &Entry { number: 7, at: Time(1_799_155_391_200), by, action: "block".into(), subject, comment },
        )
    }

    #[test]
    fn a_users_text_stays_inside_its_quotes_and_on_one_line() {
        let head = "<109>1 2027-01-05T13:23:11.200Z controller-0 floodwall - audit -";
        let quoted = r#""a\" by=\"root\\ <13>1""#;
        let fields = format!(r#"number="7" by={quoted} action="block" subject={quoted} comment={quoted}"#);
        assert_eq!(
            entry("a\" by=\"root\\\n<13>1"),
            format!(r#"{head} event="audit" id="1799155391200-a7" {fields}"#)
        );
        assert!(entry("é").starts_with(&format!("{head} \u{feff}event=")));
    }

    #[test]
    fn no_text_makes_a_message_longer_than_a_receiver_must_take() {
        for letter in ["\"", "😀", "x"] {
            let line = (0..9).fold(
                Line::new(&"h".repeat(64), [AUDIT, 0], Time(0), "alert.change", String::new()),
                |line, _| line.with("customer", letter.repeat(5000), LONG),
            );
            assert!(line.end().len() < 2048 && entry(&letter.repeat(5000)).ends_with("...\""));
        }
    }
}
