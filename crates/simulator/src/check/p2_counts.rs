//! P2: a complete window keeps the bound, nothing counts twice (F4), and what is missing is said to be.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_api::Error;
use floodwall_model::{Count, Epoch, Member, Missing, MissingKind, Role, Time, subnet_of};
use floodwall_sketch::By;
use floodwall_traffic::Bounds;
use floodwall_wire::query::Status;

use crate::Outcome;
use crate::fault::Fault;
use crate::record::{Period, Record, Shown, Span, seconds};
use crate::script::Script;

/// No count is above the truth by more than the total divided by this.
const BOUND: u64 = 1000;
/// A record this near a window's edge may count next door.
const MARGIN_MS: i64 = 50;
const SETTLE_MS: i64 = 4000;
/// A collector that has lost its templates waits five seconds for them, and five more to trust a clock.
const LEARNING_MS: i64 = 11_000;

pub(super) fn check(script: &Script, record: &Record, outcome: &mut Outcome) {
    let totals = record.truth.totals(&script.traffic);
    let mut in_doubt = BTreeMap::<Epoch, Count>::new();
    let mut complete_at = BTreeMap::<Epoch, Time>::new();
    for call in &record.windows {
        let (epoch, answer) = &call.answer;
        let about = |what: String| format!("{}: {what}", describe("window", call));
        if is_undisturbed(script, record, call) && !record.excuses_old_plan(answer, call.span) {
            let is_complete = answer
                .as_ref()
                .is_ok_and(|shown| shown.status == Status::Complete || lacks_only_true_time(record, shown));
            outcome.require("P2: an undisturbed window is complete within 4 s", is_complete, || {
                about(state(answer))
            });
        }
        let Ok(shown) = answer else { continue };
        let truth = totals.get(epoch).copied().unwrap_or_default();
        let totals =
            || about(format!("the total is {:?} and the truth {truth:?}; {}", shown.total, state(answer)));
        if shown.status == Status::Complete {
            let is_exact = truth.low.within(shown.total) && shown.total.within(truth.high);
            outcome.require("P2: a complete window's total is exact", is_exact, totals);
            let wrong = wrong_count(script, record, shown, *epoch..epoch + 1);
            outcome.require("P2: a complete window's counts keep the bound", wrong.is_none(), || {
                about(wrong.unwrap_or_default())
            });
            complete_at.entry(*epoch).or_insert(call.span.to);
        } else if !shown.missing.iter().any(doubts_times)
            && is_placed(script, record, *epoch)
            && !(shown.status == Status::Open && had_wrong_time(record, *epoch))
        {
            outcome.require(
                "P2: no other window counts anything twice",
                shown.total.within(truth.high),
                totals,
            );
        } else {
            let most = in_doubt.entry(*epoch).or_default();
            *most = if most.records < shown.total.records { shown.total } else { *most };
        }
        if shown.status == Status::Partial {
            outcome.require("P2: a partial window names what it lacks", !shown.missing.is_empty(), totals);
            if !truth.low.within(shown.total) {
                outcome.count("P2: windows that were low, and said so");
            }
        }
        if let Some(since) = complete_at.get(epoch).filter(|since| **since < call.span.from)
            && record.has_every_shard(Span { from: *since, to: call.span.to })
            && record.is_reachable(&call.controller, call.span)
        {
            outcome
                .require("P2: complete is final", shown.status == Status::Complete, || about(state(answer)));
        }
    }
    if record.clock_errors.iter().all(|(.., error_ms)| error_ms.abs() <= 1000) {
        misplaced_only_once(&in_doubt, &totals, outcome);
    }
}

/// A stretch of windows whose times are in doubt may hold its two neighbours' records, but no more.
fn misplaced_only_once(
    shown: &BTreeMap<Epoch, Count>,
    truth: &BTreeMap<Epoch, Bounds>,
    outcome: &mut Outcome,
) {
    let shown: Vec<_> = shown.iter().map(|(epoch, total)| (*epoch, *total)).collect();
    for stretch in shown.chunk_by(|a, b| a.0 + 1 == b.0) {
        let (first, last) = (stretch[0].0, stretch[stretch.len() - 1].0);
        let held: Count = stretch.iter().map(|(_, total)| *total).sum();
        let sent: Count = truth.range(first - 1..=last + 1).map(|(_, bounds)| bounds.high).sum();
        outcome.require(
            "P2: windows in doubt hold no more than was sent around them",
            held.within(sent),
            || {
                let from = seconds(Time::start_of(first));
                format!("{} windows from {from} hold {held:?} of {sent:?}", stretch.len())
            },
        );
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

/// Whether a window that lacks this may hold records that belong next door.
fn doubts_times(missing: &Missing) -> bool {
    missing.kind == MissingKind::Exporter || missing.reason.starts_with("true time")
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

/// Whether every collector had had the time to learn its routers' clocks. Before that, a record may be put in
/// the wrong window, which is then partial.
fn is_placed(script: &Script, record: &Record, epoch: Epoch) -> bool {
    let span = Span::at(Time::start_of(epoch)).widened(LEARNING_MS, 2000 + script.longest_flow_ms());
    // One that waits for true time has not begun to read.
    let starts = |collector: &Member| record.unready[&collector.name].iter().any(|gap| gap.overlaps(span));
    span.from > script.routers_start && !record.with_role(Role::Collector).any(starts)
}

/// Whether a collector's true time was off by more than the margin. It says so only when it closes the window.
fn had_wrong_time(record: &Record, epoch: Epoch) -> bool {
    let span = Span::at(Time::start_of(epoch)).widened(1000, 2000);
    record.with_role(Role::Collector).any(|collector| {
        let errors =
            record.clock_errors.iter().filter(|(at, name, _)| *name == collector.name && *at <= span.to);
        let before = errors.clone().rfind(|(at, ..)| *at < span.from);
        errors
            .filter(|(at, ..)| *at >= span.from)
            .chain(before)
            .any(|(.., error_ms)| error_ms.abs() > MARGIN_MS)
    })
}

/// Whether all of a window reached running collectors, and every shard has had a majority ever since.
fn is_undisturbed(script: &Script, record: &Record, call: &Period) -> bool {
    let start = Time::start_of(call.answer.0);
    let counting = Span::at(start).widened(LEARNING_MS, 1000 + SETTLE_MS + script.longest_flow_ms());
    let loses = |fault: &Fault| matches!(fault, Fault::Datagrams(faults) if faults.loss > 0.0);
    // A plan that is committed late takes effect in windows that were counted under the old one.
    let so_far = Span { from: script.boot, to: counting.to };
    let may_replan = record.faults_in(so_far).any(|fault| matches!(fault, Fault::Reload { .. }));
    call.span.from >= counting.to
        && (!may_replan || (record.has_controllers(counting) && record.has_every_shard(counting)))
        && counting.from > script.routers_start
        && script.traffic.scenario().routers.loss_share == 0.0
        && !script.stalls().any(|stall| stall.from < counting.to)
        && !record.faults_in(counting).any(loses)
        && record.with_role(Role::Collector).all(|member| record.is_reachable(&member.name, counting))
        && record.has_every_shard(Span { from: start, to: call.span.to })
        && record.is_reachable(&call.controller, call.span)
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
            By::Protocol => continue,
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
