use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::v080::rules::{Packed, Rule};
const HISTORY: usize = 10_000;
const RECENT: usize = 4000;
const PAGE_EVENTS: usize = 1000;
const MOST_PAGES: usize = 1000;
const MOST_PAGE_BYTES: usize = 96 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum EventKind {
    Start,
    Change,
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Event {
    pub(crate) sequence: u64,
    pub(crate) kind: EventKind,
    pub(crate) at: Time,
    pub(crate) rule: Arc<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) hooks: BTreeMap<String, u64>,
    pub(crate) others: u64,
}

impl Progress {
    pub(crate) fn of(&self, hook: &str) -> u64 {
        self.hooks.get(hook).copied().unwrap_or(self.others)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Page {
    last: u64,
    events: Packed<Event>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journal {
    pub(crate) history: VecDeque<Arc<Rule>>,
    recent: VecDeque<Event>,
    pub(crate) sequence: u64,
    pub(crate) progress: Progress,
    pages: VecDeque<Page>,
    pub(crate) dropped: u64,
}

impl Journal {
    pub(crate) fn record(&mut self, kind: EventKind, at: Time, rule: &Arc<Rule>) {
        self.sequence += 1;
        let event = Event { sequence: self.sequence, kind, at, rule: rule.clone() };
        self.recent.push_back(event);
        if self.recent.len() >= RECENT + PAGE_EVENTS {
            let events = Vec::from_iter(self.recent.drain(..PAGE_EVENTS));
            self.pages
                .push_back(Page { last: events[PAGE_EVENTS - 1].sequence, events: Packed::new(&events) });
            let mut bytes = 0;
            let kept = self.pages.iter().rev().take(MOST_PAGES).take_while(|page| {
                bytes += page.events.bytes();
                bytes <= MOST_PAGE_BYTES
            });
            let excess = self.pages.len() - kept.count();
            self.dropped = self.pages.drain(..excess).fold(self.dropped, |_, page| page.last);
        }
        if kind == EventKind::End {
            if self.history.len() == HISTORY {
                self.history.pop_front();
            }
            self.history.push_back(rule.clone());
        }
    }

    pub(crate) fn recent_rules(&mut self) -> impl Iterator<Item = &mut Arc<Rule>> {
        self.recent.iter_mut().map(|it| &mut it.rule)
    }

    pub(crate) fn delivered(&mut self, news: &Progress) {
        let (gone, progress) = (self.dropped, &mut self.progress);
        progress.hooks.retain(|_, through| *through >= gone);
        for (hook, through) in &news.hooks {
            let known = progress.hooks.entry(hook.clone()).or_default();
            *known = (*known).max(*through);
        }
        progress.others = progress.others.max(news.others);
        let through = progress.hooks.values().fold(progress.others, |least, through| least.min(*through));
        self.pages.drain(..self.pages.partition_point(|page| page.last <= through));
        self.recent.drain(..self.recent.partition_point(|event| event.sequence <= through));
    }
}
