//! What happened: the rules that ended, and the events that hooks have yet to hear.

use std::collections::VecDeque;
use std::sync::Arc;

use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::Rule;

/// How many ended rules and alerts are kept.
const HISTORY: usize = 10_000;
/// How many undelivered events are kept. Past this the oldest go, which shows as a gap in the sequence.
const UNDELIVERED: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EventKind {
    Start,
    Change,
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Counts from one, and is the same on every controller.
    pub sequence: u64,
    pub kind: EventKind,
    pub at: Time,
    /// The rule or alert as it was just after the event.
    pub rule: Arc<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journal {
    pub(crate) history: VecDeque<Arc<Rule>>,
    pub(crate) undelivered: VecDeque<Event>,
    sequence: u64,
}

impl Journal {
    pub(crate) fn record(&mut self, kind: EventKind, at: Time, rule: &Arc<Rule>) {
        self.sequence += 1;
        let event = Event { sequence: self.sequence, kind, at, rule: rule.clone() };
        push_bounded(&mut self.undelivered, event, UNDELIVERED);
        if kind == EventKind::End {
            push_bounded(&mut self.history, rule.clone(), HISTORY);
        }
    }

    pub(crate) fn delivered(&mut self, through: u64) {
        let count = self.undelivered.partition_point(|event| event.sequence <= through);
        self.undelivered.drain(..count);
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, bound: usize) {
    if queue.len() == bound {
        queue.pop_front();
    }
    queue.push_back(item);
}
