//! P4: a saved minute is right, never changes and is never lost, and old data is flagged as stale.

use std::collections::BTreeMap;

use floodwall_api::Error;
use floodwall_model::{Count, Epoch, NodeName, Role, Time};
use floodwall_traffic::Bounds;
use floodwall_wire::query::Status;

use super::p2_counts::{describe, exporting, is_in_doubt, state, wrong_count};
use crate::Outcome;
use crate::fault::Fault;
use crate::record::{Period, Record, Shown, Span, seconds};
use crate::script::Script;

/// Four seconds for the last window to settle, and fifteen more.
const SAVE_MS: i64 = 19_000;
/// Long enough for a replica to hear that it lacks a minute, and to fetch it.
const COPY_MS: i64 = 2000;
const STALE_MS: i64 = 5000;
/// How far a controller's idea of true time may be off, on a bad network.
const CLOCK_MS: i64 = 250;

pub(super) fn check(script: &Script, record: &Record, outcome: &mut Outcome) {
    let mut saved = BTreeMap::<Epoch, (Time, &Shown)>::new();
    for call in &record.minutes {
        let (epoch, answer) = &call.answer;
        let about = || format!("{}: {}", describe("minute", call), state(answer));
        let shown = answer.as_ref().ok().filter(|shown| shown.saved);
        if is_due(script, record, call) {
            outcome.require("P4: a minute is saved within 15 s of settling", shown.is_some(), about);
        }
        match (saved.get(epoch), shown) {
            (Some((since, first)), _) if *since < call.span.from => {
                is_kept(record, call, *since, first, outcome)
            }
            (None, Some(shown)) => {
                saved.insert(*epoch, (call.span.to, shown));
                is_right(script, record, call, shown, outcome);
                outlasts_restarts(script, record, call, shown, outcome);
            }
            _ => {}
        }
    }
    staleness_is_flagged(record, outcome);
}

/// Whether every shard has had two replicas with working disks from within the minute until its time was up.
fn is_due(script: &Script, record: &Record, call: &Period) -> bool {
    let end = Time::start_of(call.answer.0 + 60);
    let saving = Span::at(end).widened(2000, SAVE_MS + script.longest_flow_ms());
    let is_well = |name: &NodeName| record.is_reachable(name, saving) && record.has_good_disk(name, saving);
    call.span.from > saving.to
        && (0..record.shards(call.span.to)).all(|shard| record.has_majority(shard, is_well))
        && can_answer(record, call)
}

fn can_answer(record: &Record, call: &Period) -> bool {
    let Period { controller, span, answer: (epoch, answer) } = call;
    let span = *span;
    let is_slow = |fault: &Fault| matches!(fault, Fault::SlowDisk(name, _) if name == controller || record.is(Role::Aggregator, name));
    let has_disks = !record.faults_in(span.widened(3000, 0)).any(is_slow);
    record.has_every_shard(span)
        && record.is_in_touch(controller, span)
        && has_disks
        && !record.excuses_old_plan(answer, span)
        && !only_copy_may_be_away(record, *epoch, span)
}

/// Whether, in every shard, a replica is in reach that has surely had the minute since it was shown as saved.
fn has_holders(record: &Record, call: &Period, since: Time) -> bool {
    let is_well =
        |name: &NodeName, span: Span| record.is_reachable(name, span) && record.has_good_disk(name, span);
    let has_holder = |shard| {
        let replicas = || record.with_role(Role::Aggregator).filter(|member| member.shard == Some(shard));
        let spans = (since.0..call.span.from.0 - COPY_MS)
            .step_by(500)
            .map(|at| Span::at(Time(at)).widened(0, COPY_MS));
        let mut whole = spans.filter(|span| replicas().all(|member| is_well(&member.name, *span)));
        whole.any(|span| {
            let faults = record.faults_in(Span { to: call.span.to, ..span });
            replicas().any(|member| {
                is_well(&member.name, call.span.widened(3000, 0))
                    && !faults.clone().any(|fault| fault.loses_disk_of(&member.name))
            })
        })
    };
    (0..record.shards(call.span.to)).all(has_holder)
        && record.is_in_touch(&call.controller, call.span)
        && record.has_good_disk(&call.controller, call.span.widened(3000, 0))
        && !record.excuses_old_plan(&call.answer.1, call.span)
}

/// Whether one replica never had the time to copy a minute once its shard had saved it, a second has lost its disk since, and the third has
/// been out of reach from then on.
fn only_copy_may_be_away(record: &Record, minute: Epoch, call: Span) -> bool {
    let had_time = |name: &NodeName, from: Time, to: Time| {
        (from.0..to.0 - COPY_MS)
            .step_by(500)
            .map(|at| Span::at(Time(at)).widened(0, COPY_MS))
            .any(|span| record.is_reachable(name, span) && record.has_good_disk(name, span))
    };
    let settled = Time::start_of(minute + 62);
    let replicas = || record.with_role(Role::Aggregator);
    record.faults.iter().filter(|(lost, _)| (settled..call.to).contains(&lost.from)).any(|(lost, fault)| {
        let Some(loser) = replicas().find(|member| fault.loses_disk_of(&member.name)) else { return false };
        let others: Vec<_> =
            replicas().filter(|other| other.shard == loser.shard && *other != loser).collect();
        // The shard's first save after the minute's end was this minute's, or came before it.
        let mut saves =
            record.saves.iter().filter(|(_, shard)| Some(*shard) == loser.shard).map(|(at, _)| *at);
        let saved = saves.find(|at| (Time::start_of(minute + 60)..=lost.from).contains(at));
        let saved = saved.map_or(settled, |at| at.max(settled));
        [(others[0], others[1]), (others[1], others[0])].into_iter().any(|(holder, absent)| {
            !had_time(&absent.name, saved, lost.from)
                && !had_time(&holder.name, lost.from, call.to)
                && !record.is_reachable(&holder.name, call)
        })
    })
}

fn is_right(script: &Script, record: &Record, call: &Period, shown: &Shown, outcome: &mut Outcome) {
    if shown.status != Status::Complete {
        let holds = shown.status == Status::Partial && !shown.missing.is_empty();
        return outcome
            .require("P4: a partial minute names what it lacks", holds, || describe("minute", call));
    }
    let epochs = shown.epoch..shown.epoch + 60;
    let mut truth = Bounds::default();
    record.truth.totals(&script.traffic).range(epochs.clone()).for_each(|(_, second)| truth += *second);
    let is_exact = truth.low.within(shown.total) && shown.total.within(truth.high);
    let wrong = wrong_count(script, record, shown, epochs);
    outcome.require("P4: a complete minute keeps the bound", is_exact && wrong.is_none(), || {
        format!("{}: {:?} for {truth:?}; {wrong:?}", describe("minute", call), shown.total)
    });
}

/// While the collectors run and nothing is cut off, no crash of any number of other nodes costs a minute its counts.
fn outlasts_restarts(script: &Script, record: &Record, call: &Period, shown: &Shown, outcome: &mut Outcome) {
    let unsaved = Span { from: Time::start_of(shown.epoch), to: call.span.to };
    let crashes = |fault: &Fault, role| record.with_role(role).filter(|it| fault.disables(&it.name)).count();
    let is_harmless = |fault: &Fault| match fault {
        Fault::Crash { .. } => crashes(fault, Role::Collector) == 0,
        fault => matches!(fault, Fault::FullDisk(_) | Fault::SlowDisk(..) | Fault::ClockDrift(..)),
    };
    if !record.faults_in(unsaved).all(is_harmless) {
        return;
    }
    let totals = record.truth.totals(&script.traffic);
    let lost_some = |epoch| {
        record.lost.iter().any(|(at, _)| exporting(script, epoch).widened(1000, 1000).overlaps(Span::at(*at)))
    };
    let sure = totals
        .range(shown.epoch..shown.epoch + 60)
        .filter(|(epoch, _)| !is_in_doubt(script, record, **epoch) && !lost_some(**epoch));
    let least: Count = sure.map(|(_, truth)| truth.low).sum();
    outcome.require(
        "P4: a minute has all that running collectors counted",
        least.within(shown.total),
        || format!("{}: {:?} of {least:?}; {}", describe("minute", call), shown.total, state(&call.answer.1)),
    );
    if record.faults_in(unsaved).any(|fault| crashes(fault, Role::Aggregator) >= 3) {
        outcome.count("P4: minutes that outlasted a crash of all three replicas");
    }
}

fn is_kept(record: &Record, call: &Period, since: Time, first: &Shown, outcome: &mut Outcome) {
    let about =
        || format!("{}, saved by {}: {}", describe("minute", call), seconds(since), state(&call.answer.1));
    match &call.answer.1 {
        Ok(shown) if shown.saved => {
            let is_same = (shown.status, shown.total, &shown.missing)
                == (first.status, first.total, &first.missing)
                && (shown.protocol != first.protocol || shown.counts == first.counts);
            outcome.require("P4: a saved minute never changes", is_same, about);
        }
        answer => {
            let is_denied = matches!(answer, Err(Error::NotFound(_)));
            let excused = !is_denied && !can_answer(record, call) && !has_holders(record, call, since);
            return outcome.require(
                "P4: a saved minute is out of reach only while its replicas are",
                excused,
                about,
            );
        }
    }
    let loses_disk = |fault: &Fault| record.with_role(Role::Aggregator).any(|m| fault.loses_disk_of(&m.name));
    if record
        .faults
        .iter()
        .any(|(span, fault)| (since..call.span.from).contains(&span.from) && loses_disk(fault))
    {
        outcome.count("P4: saved minutes read after a replica lost its disk");
    }
}

fn staleness_is_flagged(record: &Record, outcome: &mut Outcome) {
    for call in &record.latest {
        let about = || {
            format!(
                "{} at {}: {:?}",
                call.controller,
                call.span,
                call.answer.as_ref().map(|shown| seconds(Time::start_of(shown.epoch)))
            )
        };
        if let Ok(shown) = &call.answer {
            let age_ms = call.span.to.ms_since(Time::start_of(shown.epoch + 1));
            let holds = age_ms >= -CLOCK_MS && (shown.stale || age_ms <= STALE_MS + CLOCK_MS);
            outcome.require("P4: the latest window is under 5 s old, or flagged", holds, about);
            if shown.stale {
                outcome.count("P4: answers flagged as stale");
            }
        }
        let mut collectors = record.with_role(Role::Collector);
        if collectors.any(|member| record.is_reachable(&member.name, call.span))
            && record.has_every_shard(call.span)
            && record.is_reachable(&call.controller, call.span)
            && !record.excuses_old_plan(&call.answer, call.span)
        {
            let is_fresh = call.answer.as_ref().is_ok_and(|shown| !shown.stale);
            outcome.require("P4: with majorities, the latest window is fresh", is_fresh, about);
        }
    }
}
