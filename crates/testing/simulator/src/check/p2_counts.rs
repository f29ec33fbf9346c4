//! P2: a complete window keeps the bound, nothing counts twice (F4), and what is missing is said to be.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_api::Error;
use floodwall_model::{Count, Epoch, Missing, MissingKind, NodeName, Role, Time, subnet_of};
use floodwall_sketch::By;
use floodwall_traffic::Bounds;
use floodwall_wire::query::Status;

use crate::Outcome;
use crate::disturbances::{self, MARGIN_MS};
use crate::fault::Fault;
use crate::record::{Period, Record, Shown, Span, seconds};
use crate::script::Script;

/// No count is above the truth by more than the total divided by this.
const BOUND: u64 = 1000;
const SETTLE_MS: i64 = 4000;
/// Routers repeat their templates every five seconds, and their clocks are known five seconds later.
const LEARNING_MS: i64 = 10_100;
/// A window waits this long beyond its exporters' lag.
const SLACK_MS: i64 = 1000;
/// A router that is otherwise never silent for a tenth of a second is known to be missing after this long.
const SILENT_MS: i64 = 2500;

pub(super) fn check(script: &Script, record: &Record, outcome: &mut Outcome) {
    let totals = record.truth.totals(&script.traffic);
    let mut most_shown = BTreeMap::<Epoch, Count>::new();
    let mut complete_at = BTreeMap::<Epoch, Time>::new();
    for call in &record.windows {
        let (epoch, answer) = &call.answer;
        let about = |what: String| format!("{}: {what}", describe("window", call));
        settles(script, record, call, outcome);
        let Ok(shown) = answer else { continue };
        names_what_is_missing(script, record, &call.controller, call.span, shown, outcome);
        let truth = totals.get(epoch).copied().unwrap_or_default();
        let totals =
            || about(format!("the total is {:?} and the truth {truth:?}; {}", shown.total, state(answer)));
        most_shown
            .entry(*epoch)
            .and_modify(|most| *most = most.zip(shown.total, u64::max))
            .or_insert(shown.total);
        if shown.status == Status::Complete {
            let is_exact = truth.low.within(shown.total) && shown.total.within(truth.high);
            outcome.require("P2: a complete window's total is exact", is_exact, totals);
            let wrong = wrong_count(script, record, shown, *epoch..epoch + 1);
            outcome.require("P2: a complete window's counts keep the bound", wrong.is_none(), || {
                about(wrong.unwrap_or_default())
            });
            complete_at.entry(*epoch).or_insert(call.span.to);
        } else if !may_hold_next_door(script, record, *epoch) {
            outcome.require(
                "P2: no other window counts anything twice",
                shown.total.within(truth.high),
                totals,
            );
        }
        if shown.status == Status::Partial {
            outcome.require("P2: a partial window names what it lacks", !shown.missing.is_empty(), totals);
            if !truth.low.within(shown.total) {
                outcome.count("P2: windows that were low, and said so");
            }
        }
        if complete_at.get(epoch).is_some_and(|since| *since < call.span.from) {
            outcome
                .require("P2: complete is final", shown.status == Status::Complete, || about(state(answer)));
        }
    }
    for call in &record.latest {
        if let Ok(shown) = &call.answer {
            names_what_is_missing(script, record, &call.controller, call.span, shown, outcome);
        }
    }
    misplaced_only_once(script, record, &most_shown, &totals, outcome);
}

/// A stretch of windows that covers a disturbance, with a window on each side, holds no more than was sent.
fn misplaced_only_once(
    script: &Script,
    record: &Record,
    shown: &BTreeMap<Epoch, Count>,
    truth: &BTreeMap<Epoch, Bounds>,
    outcome: &mut Outcome,
) {
    let epochs = script.boot.epoch()..=record.end.epoch();
    let in_doubt: Vec<Epoch> = epochs.filter(|epoch| may_hold_next_door(script, record, *epoch)).collect();
    for stretch in in_doubt.chunk_by(|a, b| a + 2 >= *b) {
        let covered = stretch[0] - 1..=stretch[stretch.len() - 1] + 1;
        let held: Count = shown.range(covered.clone()).map(|(_, total)| *total).sum();
        let sent: Count = truth.range(covered.clone()).map(|(_, bounds)| bounds.high).sum();
        outcome.require(
            "P2: the windows around a disturbance hold no more than was sent",
            held.within(sent),
            || {
                let [first, last] =
                    [covered.start(), covered.end()].map(|epoch| seconds(Time::start_of(*epoch)));
                format!("windows {first} to {last} hold {held:?} of {sent:?}")
            },
        );
    }
}

/// A window leaves `open` in time if its shards have majorities, and as `complete` if nothing disturbed it.
fn settles(script: &Script, record: &Record, call: &Period, outcome: &mut Outcome) {
    let (epoch, answer) = &call.answer;
    let start = Time::start_of(*epoch);
    // A window waits for the longest lag recently seen, and no run outlasts that memory.
    let stalls = script
        .stalls()
        .filter(|stall| stall.from < start.plus_ms(1000 + SETTLE_MS + script.longest_flow_ms()));
    let wait_ms =
        script.longest_flow_ms() + stalls.map(|stall| stall.to.ms_since(stall.from)).max().unwrap_or(0);
    let counting = Span::at(start).widened(0, 1000 + SETTLE_MS + wait_ms);
    let learning = counting.widened(LEARNING_MS, 0);
    let is_owed = call.span.from >= counting.to
        && learning.from > script.routers_start
        && record.has_every_shard(Span { from: start, to: call.span.to })
        && record.is_reachable(&call.controller, call.span)
        && !record.excuses_old_plan(answer, call.span);
    if !is_owed {
        return;
    }
    let about = || format!("{}: {}", describe("window", call), state(answer));
    let is_settled = answer.as_ref().is_ok_and(|shown| shown.status != Status::Open);
    outcome.require("P2: a window settles within 4 s", is_settled, about);

    // A lost datagram may have held records of any window that was still waiting.
    let exported = exporting(script, *epoch).widened(SLACK_MS, SLACK_MS + wait_ms - script.longest_flow_ms());
    // A plan that is committed or handed out late takes effect in windows that were counted under the old one.
    let is_replanned = record.plans.iter().skip(1).any(|(_, plan)| plan.from <= counting.to.epoch());
    let is_undisturbed = !is_in_doubt(script, record, *epoch)
        && (!is_replanned || (record.has_controllers(learning) && record.has_every_shard(learning)))
        && !record.lost.iter().any(|(at, _)| exported.overlaps(Span::at(*at)))
        && record.with_role(Role::Collector).all(|member| record.is_reachable(&member.name, counting));
    if is_undisturbed {
        let is_complete = answer
            .as_ref()
            .is_ok_and(|shown| shown.status == Status::Complete || lacks_only_true_time(record, shown));
        outcome.require("P2: an undisturbed window is complete within 4 s", is_complete, about);
        if script.stalls().any(|stall| stall.to < start) {
            outcome.count("P2: complete windows owed after a stall");
        }
    }
}

/// Even a window that is open, or the latest, lists a router that is silent and a shard that has lost its majority.
fn names_what_is_missing(
    script: &Script,
    record: &Record,
    controller: &NodeName,
    asked: Span,
    shown: &Shown,
    outcome: &mut Outcome,
) {
    let start = Time::start_of(shown.epoch);
    let about = || {
        format!(
            "window {} from {controller} at {asked}: {:?} {:?}",
            seconds(start),
            shown.status,
            shown.missing
        )
    };
    let is_silent = |silence: Span| {
        silence.from < start && silence.from.plus_ms(SILENT_MS) <= asked.from && asked.to < silence.to
    };
    if script.silences().any(is_silent) {
        outcome.require("P2: a window lists a silent router at once", !shown.missing.is_empty(), about);
    }
    let is_down = |name: &NodeName| {
        let mut crashes = record.faults.iter().filter(|(_, fault)| matches!(fault, Fault::Crash { .. }));
        crashes.any(|(span, fault)| fault.disables(name) && span.from < start && asked.to < span.to)
    };
    if (0..script.plan.shards).any(|shard| record.has_majority(shard, is_down)) {
        let names_shard = shown.missing.iter().any(|missing| missing.kind == MissingKind::Shard);
        let holds = names_shard && shown.status != Status::Complete;
        outcome.require("P2: a window names a shard that lacks its majority", holds, about);
    }
}

pub(super) fn describe(period: &str, call: &Period) -> String {
    format!("{period} {} from {} at {}", seconds(Time::start_of(call.answer.0)), call.controller, call.span)
}

pub(super) fn state(answer: &Result<Shown, Error>) -> String {
    match answer {
        Ok(shown) => {
            let missing: Vec<_> =
                shown.missing.iter().map(|lack| format!("{} {}", lack.name, lack.reason)).collect();
            format!("{:?}{} {missing:?}", shown.status, if shown.saved { ", saved" } else { "" })
        }
        Err(error) => error.to_string(),
    }
}

/// Whether all that a window lacks is true time, when that was not to be had.
fn lacks_only_true_time(record: &Record, shown: &Shown) -> bool {
    let is_excused = |missing: &Missing| {
        let (collector, at) = (missing.name.as_str().into(), Time::start_of(shown.epoch));
        missing.reason.starts_with("true time")
            && (record.may_lack_true_time(&collector, at) || record.has_known_only_congestion(&collector, at))
    };
    shown.status == Status::Partial && !shown.missing.is_empty() && shown.missing.iter().all(is_excused)
}

/// When a window's records leave steady routers.
pub(super) fn exporting(script: &Script, epoch: Epoch) -> Span {
    let lag_ms = script.traffic.scenario().routers.longest_lag_ms() + script.longest_flow_ms();
    Span::at(Time::start_of(epoch)).widened(0, 1000 + lag_ms)
}

/// Whether a window overlaps a disturbance, or the seconds in which a collector learns its routers. It may then be
/// partial, and hold records that belong next door.
pub(super) fn is_in_doubt(script: &Script, record: &Record, epoch: Epoch) -> bool {
    let exported = exporting(script, epoch).widened(SLACK_MS, SLACK_MS);
    let learning = exporting(script, epoch).widened(LEARNING_MS, SLACK_MS);
    // A collector that waits for true time has not begun to read. Each lost datagram may have been its templates.
    let is_learning = |gap: &Span| {
        let mut until = gap.to;
        while record.lost.iter().any(|(at, _)| (until..until.plus_ms(LEARNING_MS / 2)).contains(at)) {
            until = until.plus_ms(LEARNING_MS / 2);
        }
        Span { to: until, ..*gap }.overlaps(learning)
    };
    let mut starts = record.with_role(Role::Collector).flat_map(|collector| &record.unready[&collector.name]);
    is_learning(&Span { from: script.boot, to: script.routers_start })
        || starts.any(is_learning)
        || disturbances::all(script, record).iter().any(|disturbance| disturbance.overlaps(exported))
        || disturbances::had_wrong_time(record, Time::start_of(epoch), MARGIN_MS)
}

/// Whether a window that is not complete may hold records that belong next door. A collector's clock shares the margin with
/// its routers', so a lesser error is enough for that.
fn may_hold_next_door(script: &Script, record: &Record, epoch: Epoch) -> bool {
    is_in_doubt(script, record, epoch)
        || disturbances::had_wrong_time(record, Time::start_of(epoch), MARGIN_MS / 2)
}

/// The first row or count of these seconds that is out of bounds, or heavy hitter that is not listed.
pub(super) fn wrong_count(
    script: &Script,
    record: &Record,
    shown: &Shown,
    epochs: Range<Epoch>,
) -> Option<String> {
    let (mut hosts, mut rows) = (BTreeMap::<IpAddr, Bounds>::new(), BTreeMap::<String, Bounds>::new());
    for epoch in epochs {
        let tally = record.truth.tally(&script.traffic, epoch, shown.protocol);
        tally.hosts.into_iter().for_each(|(host, truth)| *hosts.entry(host).or_default() += truth);
        for (protocol, truth) in tally.protocols.into_iter().filter(|_| shown.by == By::Protocol) {
            *rows.entry(protocol.to_string()).or_default() += truth;
        }
    }
    let customers = &script.plan.customers;
    for (host, truth) in &hosts {
        let row = customers.row(customers.owner(*host).expect("routers send only to customers"));
        let key = match shown.by {
            By::Host => host.to_string(),
            By::Subnet => subnet_of(*host).to_string(),
            By::Prefix => row.prefix.to_string(),
            By::Customer => row.customer.clone(),
            By::Protocol | By::Interface => continue,
        };
        *rows.entry(key).or_default() += *truth;
    }
    let slack = shown.total.map(|amount| amount / BOUND);
    let judge = |key: &str, count: Count, truth: Bounds| {
        let holds = truth.low.within(count) && count.within(truth.high + slack);
        (!holds).then(|| format!("{key} has {count:?}, and the truth is {truth:?}"))
    };
    let by_name = shown.counts.iter().find_map(|(target, count)| {
        let mut truth = Bounds::default();
        hosts.range(target.network()..=target.broadcast()).for_each(|(_, host)| truth += *host);
        judge(&target.to_string(), *count, truth)
    });
    // A spray's light subnets are shown as one row, under the spray's own prefix.
    let is_spray = |key: &str| shown.by == By::Subnet && key.contains(':') && !key.ends_with("/48");
    let listed = shown.rows.iter().filter(|row| !is_spray(&row.key)).find_map(|row| {
        let count = Count { records: row.records, packets: row.packets, bytes: row.bytes };
        judge(&row.key, count, rows.remove(&row.key).unwrap_or_default())
    });
    let has_spray = shown.rows.iter().any(|row| is_spray(&row.key));
    let unlisted_may_have = if shown.by == By::Host || has_spray { slack.packets } else { 0 };
    let unlisted = rows.iter().find(|(_, truth)| truth.low.packets > unlisted_may_have);
    by_name.or(listed).or(unlisted.map(|(key, truth)| format!("{key} is not listed, and has {truth:?}")))
}
