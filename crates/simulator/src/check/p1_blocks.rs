//! P1: floods are blocked in time, and nothing else ever is.
//!
//! Bursts from routers with wrong clocks and late export are F1. Subnets, carpets and sprays are F2. That a
//! rule has exactly its flood's target is F3, and that repeated data blocks nothing is F4.

use floodwall_model::{NodeName, Plan, Role, Time};
use floodwall_traffic::Flood;

use crate::Outcome;
use crate::clients::spare_targets;
use crate::fault::Fault;
use crate::record::{Record, Span, seconds};
use crate::script::Script;

const BLOCK_MS: i64 = 3000;
const DETECT_MS: i64 = 1000;
/// Routers repeat their templates every five seconds, and a collector that has lost them must wait.
const TEMPLATES_MS: i64 = 5000;
/// The least multiple of a limit that must be blocked.
const SURE: f64 = 1.25;

pub(super) fn check(script: &Script, record: &Record, outcome: &mut Outcome) {
    nothing_innocent_is_blocked(script, record, outcome);
    for (number, flood) in script.attacks() {
        let Some(course) = record.truth.course(number) else { continue };
        let onset = course.onset();
        // A burst has its three seconds from the arrival of the records that prove it.
        let clock_starts = match flood.times_limit >= 2.0 {
            true => Some(onset),
            false => course.exceeded((flood.limit_pps as f64 * SURE) as u64),
        };
        // One datagram carries all of a long flow, and under steady loss the second may be the first to arrive.
        let lost_ms = if script.traffic.scenario().routers.loss_share > 0.0 { flood.flow_ms } else { 0 };
        let due = clock_starts.unwrap_or(onset.plus_ms(1000)).plus_ms(lost_ms + BLOCK_MS);
        let span = Span { from: onset, to: due };
        if can_be_seen(script, record, flood, span) {
            blocked_in_time(record, flood, span, outcome);
        }
        let is_prompt = script.traffic.scenario().routers.export_lag_ms == 0 && flood.times_limit >= 2.0;
        let around = span.widened(10_000, 0);
        if is_prompt && record.faults_in(around).count() == 0 && !script.stalls().any(|s| s.overlaps(around))
        {
            detected_in_time(record, flood, onset, outcome);
        }
    }
}

fn nothing_innocent_is_blocked(script: &Script, record: &Record, outcome: &mut Outcome) {
    let changes = record.edges.values().flatten();
    let at_edges =
        changes.flat_map(|(at, filters)| filters.iter().flatten().map(|(target, _)| (*at, *target)));
    let listed =
        record.rules().flat_map(|(span, rules)| rules.iter().map(move |rule| (span.to, rule.target())));
    let spare = spare_targets(script);
    for (at, target) in at_edges.chain(listed).filter(|(_, target)| !spare.contains(target)) {
        let guilty =
            script.attacks().any(|(_, flood)| flood.target == target && script.span_of(flood).from <= at);
        outcome.require("P1: every block has exactly a flood's target", guilty, || {
            let rule = record.rules().flat_map(|(_, rules)| rules).find(|rule| rule.target() == target);
            format!("{target} was blocked at {} for {:?}", seconds(at), rule.map(|rule| &rule.evidence))
        });
    }
    let innocents = script.traffic.floods().len() - script.attacks().count();
    (0..innocents).for_each(|_| outcome.count("P1: targets at 0.8 times their limit"));
}

/// Whether enough of the flood reached running collectors, and its shard and the controllers had majorities.
fn can_be_seen(script: &Script, record: &Record, flood: &Flood, span: Span) -> bool {
    let collectors: Vec<&NodeName> = record.with_role(Role::Collector).map(|member| &member.name).collect();
    let is_heard = |router: &&u32| {
        let mut receivers = script.traffic.collectors_of(**router, collectors.len());
        receivers.any(|collector| record.is_reachable(collectors[collector], span.widened(TEMPLATES_MS, 0)))
    };
    let heard = flood.routers().iter().filter(is_heard).count() as f64 / flood.routers().len() as f64;
    let losses = record
        .faults_in(span)
        .map(|fault| if let Fault::Datagrams(faults) = fault { faults.loss } else { 0.0 });
    if flood.flow_ms > 0 && losses.clone().any(|loss| loss > 0.0) {
        return false;
    }
    let seen = flood.times_limit * heard * (1.0 - losses.fold(0.0, f64::max));

    // While a shard is being added, the row may be on the old one or the new one.
    let customers = &script.plan.customers;
    let row = customers.row(customers.covering(flood.target).expect("floods are aimed at customers"));
    let mut plans =
        (script.plan.shards..=record.shards(span.to)).map(|shards| Plan { shards, ..script.plan.clone() });
    seen >= flood.times_limit.min(2.0)
        && !script.stalls().any(|stall| stall.overlaps(span.widened(1000, 0)))
        && plans.all(|plan| record.has_majority(plan.shard_of(row), |name| record.is_reachable(name, span)))
        && record.has_controllers(span)
}

fn blocked_in_time(record: &Record, flood: &Flood, span: Span, outcome: &mut Outcome) {
    let check = match flood.target {
        _ if flood.flow_ms > 0 => "P1: a flood in long records is blocked within 3 s of their arrival",
        _ if flood.times_limit < 2.0 => "P1: a burst of one second is blocked within 3 s",
        target if target.prefix_len() < target.max_prefix_len() => "P1: a wide flood is blocked within 3 s",
        _ if record.faults_in(span).count() > 0 => "P1: a host flood is blocked within 3 s during a fault",
        _ => "P1: a host flood is blocked within 3 s",
    };
    for (enforcer, changes) in record.edges.iter().filter(|(name, _)| record.is_reachable(name, span)) {
        let first =
            changes.iter().find(|(_, filters)| filters.iter().any(|held| held.contains_key(&flood.target)));
        outcome.require(check, first.is_some_and(|(at, _)| *at <= span.to), || {
            let at = first.map(|(at, _)| seconds(*at));
            format!("{} was due at {enforcer} from {span}, and came at {at:?}", flood.target)
        });
    }
}

fn detected_in_time(record: &Record, flood: &Flood, onset: Time, outcome: &mut Outcome) {
    let rule = record.rules().flat_map(|(_, rules)| rules).find(|rule| rule.target() == flood.target);
    let took_ms = rule.map(|rule| rule.detected_at.ms_since(onset));
    outcome.require(
        "P1: with no fault, detection takes under 1 s",
        took_ms.is_some_and(|ms| ms <= DETECT_MS),
        || format!("{} began at {}, and was detected after {took_ms:?} ms", flood.target, seconds(onset)),
    );
}
