//! The promises, each judged from the record of a finished run.
//!
//! What must never happen is checked always. What must happen in time is checked whenever the record shows
//! that the nodes it needs were reachable, and for all of them after the faults are healed.

mod p1_blocks;
mod p2_counts;
mod p3_rules;
mod p4_minutes;

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use floodwall_model::{Member, Role, Time};
use xxhash_rust::xxh3::Xxh3;

use crate::fault::{Disk, Fault};
use crate::record::{Record, Span, seconds};
use crate::script::Script;
use crate::{Outcome, STEP_MS};

/// Every node is ready this soon after the last fault is healed.
const RECOVERY_MS: i64 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: &'static str,
    pub detail: String,
}

/// How often each check applied and each fault was inflicted.
pub type Counters = BTreeMap<&'static str, u64>;

impl Outcome {
    /// Counts one application of a check.
    pub(crate) fn require(&mut self, check: &'static str, holds: bool, detail: impl FnOnce() -> String) {
        self.count(check);
        if !holds {
            self.violations.push(Violation { check, detail: detail() });
        }
    }

    pub(crate) fn count(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }
}

pub(crate) fn all(script: &Script, record: &Record) -> Outcome {
    let mut outcome = Outcome { fingerprint: fingerprint(record), ..Outcome::default() };
    record.faults.iter().for_each(|(_, fault)| outcome.count(fault.name()));
    outcome.counters.insert("simulated seconds", (record.end.ms_since(script.boot) / 1000) as u64);
    nodes_recover(script, record, &mut outcome);
    nodes_catch_up(record, &mut outcome);
    time_is_true(record, &mut outcome);
    p1_blocks::check(script, record, &mut outcome);
    p2_counts::check(script, record, &mut outcome);
    p3_rules::check(script, record, &mut outcome);
    p4_minutes::check(script, record, &mut outcome);
    outcome
}

/// Without this, a node that never came back would excuse every later check.
fn nodes_recover(script: &Script, record: &Record, outcome: &mut Outcome) {
    for (name, gaps) in &record.unready {
        let late = gaps.iter().find(|gap| gap.to.ms_since(script.calm) > RECOVERY_MS);
        outcome.require("every node is ready soon after healing", late.is_none(), || {
            format!("{name} was not ready from {}", late.expect("it was late"))
        });
    }
    for (at, name, why) in &record.exits {
        let is_full = |fault: &Fault| matches!(fault, Fault::FullDisk(full) if full == name);
        let is_dying = |fault: &Fault| matches!(fault, Fault::Crash { nodes, first_disk: Disk::Torn, .. } if nodes[0] == *name);
        let excused = record.faults_in(Span::at(*at).widened(2000, 0)).any(is_full)
            || record.faults_in(Span::at(*at).widened(0, STEP_MS)).any(is_dying);
        outcome.require("only a full disk stops a node", excused, || {
            format!("{name} at {}: {why}", seconds(*at))
        });
    }
}

/// Many checks excuse a node that says it is catching up, so it may not say that for longer than it must.
fn nodes_catch_up(record: &Record, outcome: &mut Outcome) {
    for (member, _) in &record.members {
        let is_replicated = matches!(member.role, Role::Controller | Role::Aggregator);
        let is_peer = |peer: &&Member| *peer == member || (is_replicated && peer.shard == member.shard);
        let could_catch_up = |span: &Span| {
            let is_well = |name| record.is_in_touch(name, *span) && record.has_good_disk(name, *span);
            let has_leader = record.has_controllers(*span) && record.has_every_shard(*span);
            record.with_role(member.role).filter(is_peer).all(|peer| is_well(&peer.name))
                && if member.role == Role::Controller { !record.is_congested(*span) } else { has_leader }
        };
        for gap in &record.unready[&member.name] {
            let starts = (gap.from.0..gap.to.0 - RECOVERY_MS).step_by(500);
            let idle = starts.map(|from| Span::at(Time(from)).widened(0, RECOVERY_MS)).find(could_catch_up);
            outcome.require(
                "a node is ready soon after it can reach those that it needs",
                idle.is_none(),
                || {
                    format!(
                        "{} was not ready from {gap}, and had them from {}",
                        member.name,
                        idle.expect("it was idle")
                    )
                },
            );
        }
    }
}

/// Only one controller's clock is ever wrong, so it must not be followed.
fn time_is_true(record: &Record, outcome: &mut Outcome) {
    let wrong = record.clock_errors.iter().find(|(.., error_ms)| error_ms.abs() > 1000);
    outcome.require("one wrong controller does not move true time", wrong.is_none(), || {
        format!("{:?}", wrong.map(|(at, name, error_ms)| (seconds(*at), name, error_ms)))
    });
}

fn fingerprint(record: &Record) -> u64 {
    struct Hash(Xxh3);
    impl Write for Hash {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            self.0.update(text.as_bytes());
            Ok(())
        }
    }
    let mut hash = Hash(Xxh3::new());
    let listed: Vec<_> = record.rules().map(|(span, rules)| (span, rules.len())).collect();
    let shown = record.windows.iter().chain(&record.minutes).map(|call| {
        (call.span, call.answer.1.as_ref().map(|shown| (shown.status, shown.total, shown.rows.len())))
    });
    let seen = (&record.faults, &record.unready, &record.edges, listed, shown.collect::<Vec<_>>());
    write!(hash, "{seen:?}").expect("hashing cannot fail");
    hash.0.digest()
}
