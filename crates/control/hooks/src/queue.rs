//! The order in which a hook's due calls are made: the gravest first, and among equals the one that has waited longest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwall_model::{Mitigation, Time};
use floodwall_rules::{Origin, Rule, Subject};
use serde::Serialize;

/// As PagerDuty names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Severity {
    Info,
    Warning,
    Error,
    Critical,
}

impl Severity {
    /// `is_uncarried` says that no edge has the rule.
    pub(crate) fn of(rule: &Rule, is_uncarried: bool) -> Self {
        match (&rule.origin, rule.filter.step()) {
            _ if rule.dropped_by().is_some() || rule.warning.is_some() => Self::Warning,
            _ if is_uncarried => Self::Critical,
            (Origin::Alert(_), _) | (_, Mitigation::Blackhole) => Self::Critical,
            (_, Mitigation::Divert) => Self::Error,
            (Origin::Operator { .. }, Mitigation::Filter) if rule.filter.classes.is_empty() => Self::Info,
            (_, Mitigation::Filter) => Self::Warning,
        }
    }
}

/// A call with no severity, such as one about an attack that is over, goes after all that have one.
type Place = (Reverse<Option<Severity>>, u64);

#[derive(Default)]
pub(crate) struct Queue {
    in_order: BTreeMap<Place, Subject>,
    /// Each subject's place, and since when it has waited.
    places: BTreeMap<Subject, (Place, Time)>,
    arrivals: u64,
}

impl Queue {
    /// A subject that waits already keeps its seniority.
    pub(crate) fn put(&mut self, subject: Subject, severity: Option<Severity>, now: Time) {
        self.arrivals += 1;
        let (arrival, since) = self.remove(&subject).unwrap_or((self.arrivals, now));
        self.in_order.insert((Reverse(severity), arrival), subject.clone());
        self.places.insert(subject, ((Reverse(severity), arrival), since));
    }

    /// Returns the number and the time of its arrival.
    pub(crate) fn remove(&mut self, subject: &Subject) -> Option<(u64, Time)> {
        let (place, since) = self.places.remove(subject)?;
        self.in_order.remove(&place);
        Some((place.1, since))
    }

    pub(crate) fn get(&self, position: usize) -> Option<&Subject> {
        self.in_order.values().nth(position)
    }

    /// The severity that a waiting subject was put with.
    pub(crate) fn severity_of(&self, subject: &Subject) -> Option<Severity> {
        self.places.get(subject)?.0.0.0
    }

    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    /// How long the subject that has waited longest has done so.
    pub(crate) fn longest_wait_ms(&self, now: Time) -> i64 {
        self.places.values().map(|(_, since)| now.ms_since(*since)).max().unwrap_or(0)
    }
}
