//! The rules that ended, and the events that hooks had yet to hear.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::*;

const HISTORY: usize = 10_000;
const UNDELIVERED: usize = 10_000;
pub(crate) const UNCOMMITTED_EVENTS: usize = 1000;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum EventKind {
    Start,
    Change,
    End,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Event {
    pub(crate) sequence: u64,
    pub(crate) kind: EventKind,
    pub(crate) at: Time,
    pub(crate) rule: Arc<Rule>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) hooks: BTreeMap<String, u64>,
    pub(crate) others: u64,
}

#[derive(Clone, Default, Deserialize)]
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
