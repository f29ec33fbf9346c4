//! When export was not steady, going by what was done to the cluster and never by what the cluster says.

use floodwall_model::{Role, Time};

use crate::fault::Fault;
use crate::record::{Record, Span};
use crate::routers::HELD_MS;
use crate::script::Script;

/// A clock's step is followed within this long.
pub(crate) const STEP_FOLLOWED_MS: i64 = 5000;
/// A record this near a window's edge may count next door.
pub(crate) const MARGIN_MS: i64 = 50;

/// Stalls with their backlogs, changes of delay, and collectors' clock steps, in the order in which they begin.
pub(crate) fn all(script: &Script, record: &Record) -> Vec<Span> {
    let mut spans: Vec<Span> = script.stalls().collect();
    for (span, fault) in &record.faults {
        match fault {
            Fault::Datagrams(faults) if faults.reordering > 0.0 => spans.push(span.widened(0, HELD_MS)),
            Fault::ClockJump(name, _) if record.is(Role::Collector, name) => {
                spans.extend([span.from, span.to].map(|step| Span::at(step).widened(0, STEP_FOLLOWED_MS)))
            }
            _ => {}
        }
    }
    spans.sort_by_key(|span| span.from);
    spans
}

pub(crate) fn any_in(script: &Script, record: &Record, span: Span) -> bool {
    let lag_ms = script.traffic.scenario().routers.longest_lag_ms() + script.longest_flow_ms();
    all(script, record).iter().any(|disturbance| disturbance.overlaps(span.widened(0, lag_ms)))
}

/// Whether a collector's true time was off by more than so much, around the window that starts at `start`.
pub(crate) fn had_wrong_time(record: &Record, start: Time, most_ms: i64) -> bool {
    let span = Span::at(start).widened(1000, 2000);
    record.with_role(Role::Collector).any(|collector| {
        let errors =
            record.clock_errors.iter().filter(|(at, name, _)| *name == collector.name && *at <= span.to);
        let before = errors.clone().rfind(|(at, ..)| *at < span.from);
        errors
            .filter(|(at, ..)| *at >= span.from)
            .chain(before)
            .any(|(.., error_ms)| error_ms.abs() > most_ms)
    })
}
