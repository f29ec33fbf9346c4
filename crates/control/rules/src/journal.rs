//! What happened: the rules that ended, and the events that hooks have yet to hear.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::Rule;

/// How many ended rules and alerts are kept.
const HISTORY: usize = 10_000;
/// How many undelivered events are all kept. Older ones are thinned out, which shows as gaps in the sequence.
const UNDELIVERED: usize = 10_000;
/// A hook may be told of this many events beyond its committed position, and no more.
pub const UNCOMMITTED_EVENTS: usize = 1000;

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

/// The last event that each hook has had, as sequence numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub hooks: BTreeMap<String, u64>,
    /// Where a hook that is not named begins.
    pub others: u64,
}

impl Progress {
    pub fn of(&self, hook: &str) -> u64 {
        self.hooks.get(hook).copied().unwrap_or(self.others)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journal {
    pub(crate) history: VecDeque<Arc<Rule>>,
    pub(crate) undelivered: VecDeque<Event>,
    pub(crate) sequence: u64,
    pub(crate) progress: Progress,
}

impl Journal {
    pub(crate) fn record(&mut self, kind: EventKind, at: Time, rule: &Arc<Rule>) {
        self.sequence += 1;
        let event = Event { sequence: self.sequence, kind, at, rule: rule.clone() };
        self.undelivered.push_back(event);
        if self.sequence.is_multiple_of(UNDELIVERED as u64) {
            self.thin_out();
        }
        if kind == EventKind::End {
            if self.history.len() == HISTORY {
                self.history.pop_front();
            }
            self.history.push_back(rule.clone());
        }
    }

    /// Drops the older events that no hook needs to end in step: a change that a later event of its rule overtakes, and
    /// a rule that came and went with no hook between. So what is left is bounded by how many can be in force at once.
    fn thin_out(&mut self) {
        let events = &self.undelivered;
        let older = events.len().saturating_sub(UNDELIVERED);
        let next_for = |through: &u64| events.partition_point(|event| event.sequence <= *through);
        let nexts: Vec<_> =
            self.progress.hooks.values().chain([&self.progress.others]).map(next_for).collect();
        let (mut starts, mut changes, mut is_kept) =
            (HashMap::new(), HashMap::new(), vec![true; events.len()]);
        for (place, event) in events.range(..older).enumerate() {
            let id = event.rule.id();
            if let Some(overtaken) = changes.remove(id) {
                is_kept[overtaken] = false;
            }
            match event.kind {
                EventKind::Start => _ = starts.insert(id, place),
                EventKind::Change => _ = changes.insert(id, place),
                EventKind::End => {
                    if let Some(start) = starts.remove(id)
                        && nexts.iter().all(|next| place < *next || next + UNCOMMITTED_EVENTS <= start)
                    {
                        (is_kept[start], is_kept[place]) = (false, false);
                    }
                }
            }
        }
        let mut is_kept = is_kept.into_iter();
        self.undelivered.retain(|_| is_kept.next() == Some(true));
    }

    /// A hook that `news` does not name may be another controller's, so its events are kept for it until
    /// some of them have been dropped.
    pub(crate) fn delivered(&mut self, news: &Progress) {
        let (gone, progress) = (self.sequence - self.undelivered.len() as u64, &mut self.progress);
        progress.hooks.retain(|_, through| *through >= gone);
        for (hook, through) in &news.hooks {
            let known = progress.hooks.entry(hook.clone()).or_default();
            *known = (*known).max(*through);
        }
        progress.others = progress.others.max(news.others);
        let through = progress.hooks.values().fold(progress.others, |least, through| least.min(*through));
        let count = self.undelivered.partition_point(|event| event.sequence <= through);
        self.undelivered.drain(..count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn progress(hooks: &[(&str, u64)], others: u64) -> Progress {
        Progress { hooks: hooks.iter().map(|(hook, through)| (hook.to_string(), *through)).collect(), others }
    }

    #[test]
    fn a_late_report_takes_no_hook_back_and_an_unnamed_hook_keeps_its_place() {
        let mut journal = Journal::default();
        journal.delivered(&progress(&[("old", 2), ("noc", 7)], 2));
        journal.delivered(&progress(&[("noc", 9)], 9));
        journal.delivered(&progress(&[("noc", 8)], 8));
        assert_eq!(["old", "noc", "new"].map(|hook| journal.progress.of(hook)), [2, 9, 9]);
    }

    #[test]
    fn an_unnamed_hook_is_forgotten_once_its_next_event_is_gone() {
        let mut journal = Journal { sequence: 5, progress: progress(&[("old", 4)], 4), ..Journal::default() };
        journal.delivered(&progress(&[], 5));
        assert_eq!(journal.progress, progress(&[], 5));
    }
}
