//! What has arrived and not been looked at yet.
//!
//! Raft's messages share a connection and an inbox with evidence, so the controller takes everything in at once and
//! works it off in slices, crossings first. Consensus then never waits for longer than one slice.

use std::collections::VecDeque;

use floodwall_model::{Crossing, NodeName};
use floodwall_wire::edge::EdgeReport;
use floodwall_wire::evidence::Evidence;

/// The most crossings in a slice.
const SLICE: usize = 512;
/// Past this many crossings the oldest go. Aggregators repeat a crossing while its flood has no rule.
const CROSSINGS: usize = 200_000;
/// Past this many readings and reports, they go ahead of crossings. Without them no rule could end.
const RECORDS: usize = 4096;

pub(crate) enum Work {
    Evidence(NodeName, Evidence),
    Report(NodeName, EdgeReport),
}

#[derive(Default)]
pub(crate) struct Backlog {
    /// Each message's sender, and the version of its rule set.
    crossings: VecDeque<((NodeName, u64), Vec<Crossing>)>,
    crossing_count: usize,
    /// Every edge reports as a second ends, with a line for each flood. A new flood must not wait behind that.
    records: VecDeque<Work>,
}

impl Backlog {
    pub(crate) fn push(&mut self, work: Work) {
        let Work::Evidence(replica, Evidence::Crossings { rules_version, crossings }) = work else {
            return self.records.push_back(work);
        };
        self.crossing_count += crossings.len();
        self.crossings.push_back(((replica, rules_version), crossings));
        while self.crossing_count > CROSSINGS && self.crossings.len() > 1 {
            self.crossing_count -= self.crossings.pop_front().map_or(0, |(_, oldest)| oldest.len());
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.crossings.is_empty() && self.records.is_empty()
    }

    pub(crate) fn has_crossings(&self) -> bool {
        !self.crossings.is_empty()
    }

    /// Whether the controller must stop taking in more.
    pub(crate) fn is_full(&self) -> bool {
        self.records.len() > RECORDS
    }

    /// Messages take turns, so one with a single new flood passes one with a storm's repeats.
    pub(crate) fn pop(&mut self) -> Option<Work> {
        if self.crossings.is_empty() || self.is_full() {
            return self.records.pop_front();
        }
        let ((replica, rules_version), mut crossings) = self.crossings.pop_front()?;
        if crossings.len() > SLICE {
            let slice = crossings.split_off(crossings.len() - SLICE);
            self.crossings
                .push_back(((replica.clone(), rules_version), std::mem::replace(&mut crossings, slice)));
        }
        self.crossing_count -= crossings.len();
        Some(Work::Evidence(replica, Evidence::Crossings { rules_version, crossings }))
    }
}
