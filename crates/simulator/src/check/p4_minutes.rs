//! P4: a saved minute is right, never changes and is never lost, and old data is flagged as stale.

use std::collections::BTreeMap;

use floodwall_api::Error;
use floodwall_model::{Epoch, NodeName, Time};
use floodwall_traffic::Bounds;
use floodwall_wire::query::Status;

use super::p2_counts::{describe, state, wrong_count};
use crate::Outcome;
use crate::fault::{Disk, Fault};
use crate::record::{Period, Record, Shown, Span, seconds};
use crate::script::Script;

/// Four seconds for the last window to settle, and fifteen more.
const SAVE_MS: i64 = 19_000;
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
    let is_well = |name: &NodeName| {
        record.is_reachable(name, saving)
            && !record.faults_in(saving).any(|fault| fault.hinders_disk_of(name))
    };
    call.span.from > saving.to
        && (0..record.shards(call.span.to)).all(|shard| record.has_majority(shard, is_well))
        && can_answer(record, call.span, &call.controller)
}

fn can_answer(record: &Record, span: Span, controller: &NodeName) -> bool {
    let has_disks =
        !record.faults_in(span.widened(3000, 0)).any(|fault| matches!(fault, Fault::SlowDisk(..)));
    record.has_every_shard(span) && record.is_reachable(controller, span) && has_disks
}

fn is_right(script: &Script, record: &Record, call: &Period, shown: &Shown, outcome: &mut Outcome) {
    if shown.status != Status::Complete {
        let holds = shown.status == Status::Partial && !shown.missing.is_empty();
        return outcome
            .require("P4: a partial minute names what it lacks", holds, || describe("minute", call));
    }
    let epochs = shown.epoch..shown.epoch + 60;
    let mut truth = Bounds::default();
    record.truth.totals().range(epochs.clone()).for_each(|(_, second)| truth += *second);
    let is_exact = truth.low.within(shown.total) && shown.total.within(truth.high);
    let wrong = wrong_count(script, record, shown, epochs);
    outcome.require("P4: a complete minute keeps the bound", is_exact && wrong.is_none(), || {
        format!("{}: {:?} for {truth:?}; {wrong:?}", describe("minute", call), shown.total)
    });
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
            let excused = !is_denied && !can_answer(record, call.span, &call.controller);
            return outcome.require(
                "P4: a saved minute is out of reach only while its replicas are",
                excused,
                about,
            );
        }
    }
    let loses_disk = |fault: &Fault| {
        matches!(fault, Fault::Crash { nodes, first_disk: Disk::Wiped | Disk::OldCopy, .. }
            if nodes[0].starts_with("aggregator"))
    };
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
        let mut collectors = record.with_role(floodwall_model::Role::Collector);
        if collectors.any(|member| record.is_reachable(&member.name, call.span))
            && record.has_every_shard(call.span)
            && record.is_reachable(&call.controller, call.span)
        {
            let is_fresh = call.answer.as_ref().is_ok_and(|shown| !shown.stale);
            outcome.require("P4: with majorities, the latest window is fresh", is_fresh, about);
        }
    }
}
