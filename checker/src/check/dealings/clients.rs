//! What those who change plans, a customer and a hook were told.

use std::collections::{BTreeMap, BTreeSet};

use super::{Soak, judged};
use crate::check::{Kind, Report};
use crate::dealings::Dealings;
use crate::record::NO_ANSWER;

/// A failover, with one request to the failed leader and one that was passed on to it, each of which times out.
const ACKNOWLEDGING: f64 = 15.0;
/// A hook has so long to hear of an end.
const TELLING: f64 = 3.0;

pub(super) fn check(soak: &Soak, report: &mut Report) {
    changes(soak.dealings, report);
    glimpses(soak.dealings, report);
    events(soak, report);
}

fn changes(dealings: &Dealings, report: &mut Report) {
    for change in &dealings.changes {
        if change.from.is_none() || change.during.end - change.during.start > ACKNOWLEDGING {
            report.add(Kind::Late, "a majority takes a change of plan", format!("{change:.2?}"));
        }
        if change.from.is_some() && change.kept.iter().any(|rows| *rows != change.rows) {
            report.add(Kind::Wrong, "an acknowledged change of plan is never lost", format!("{change:.2?}"));
        }
    }
    judged(
        report,
        dealings.changes.iter().filter(|it| it.from.is_some()).count(),
        "acknowledged changes of plan",
    );
}

fn glimpses(Dealings { glimpses, customer, .. }: &Dealings, report: &mut Report) {
    for glimpse in glimpses {
        let is_right = [NO_ANSWER, 503, if glimpse.allowed { 200 } else { 403 }].contains(&glimpse.code);
        if !is_right || glimpse.customers.iter().any(|name| name != customer) {
            report.add(
                Kind::Wrong,
                "a customer's token shows that customer, and nothing else",
                format!("{glimpse:.2?}"),
            );
        }
    }
    judged(
        report,
        glimpses.iter().filter(|it| !it.customers.is_empty()).count(),
        "answers that name a token's customer",
    );
}

fn events(soak: &Soak, report: &mut Report) {
    const HEARS: &str = "a hook hears of every start and end, with no gap";
    let mut told = BTreeMap::new();
    for event in &soak.dealings.events {
        let next = told.last_key_value().map_or(event.sequence, |(last, _)| last + 1);
        let what = (event.rule.as_str(), event.event.as_str());
        if *told.entry(event.sequence).or_insert(what) != what || event.sequence > next {
            report.add(
                Kind::Wrong,
                HEARS,
                format!("event {} is {what:?}, where {next} was due", event.sequence),
            );
        }
    }
    let mut last_listed = BTreeMap::new();
    for controller in &soak.record.rules {
        for sighting in &controller.sightings {
            let last = last_listed.entry(sighting.rule.id.as_str()).or_insert(0.0);
            *last = controller.polls[sighting.polls.end - 1].end.max(*last);
        }
    }
    let heard: BTreeSet<_> = told.values().collect();
    for (id, last) in last_listed {
        let has_ended = last < soak.dealings.closing - TELLING;
        if !heard.contains(&(id, "rule.start")) || has_ended && !heard.contains(&(id, "rule.end")) {
            report.add(Kind::Wrong, HEARS, format!("{id}, listed until {last:.2}"));
        }
    }
    judged(report, told.len(), "events at the hook");
}
