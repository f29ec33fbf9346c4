//! What happened: the rules that ended, and the events that hooks have yet to hear.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v070::model::Time;
use crate::v070::rules::{Packed, Progress, Rule};

/// How many ended rules and alerts are kept.
const HISTORY: usize = 10_000;
/// At least this many of the latest undelivered events are not compressed.
const RECENT: usize = 4000;
const PAGE_EVENTS: usize = 1000;
/// A hook that is further behind than this many pages misses the oldest.
const MOST_PAGES: usize = 1000;
/// The same, so that a snapshot still fits in one message.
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
    /// Counts from one, and is the same on every controller.
    pub(crate) sequence: u64,
    pub(crate) kind: EventKind,
    pub(crate) at: Time,
    /// The rule or alert as it was just after the event.
    pub(crate) rule: Arc<Rule>,
}

/// Events that a hook which is far behind has yet to hear.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    last: u64,
    pub(crate) events: Packed<Event>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Journal {
    pub(crate) history: VecDeque<Arc<Rule>>,
    /// The latest undelivered events.
    recent: VecDeque<Event>,
    pub(crate) sequence: u64,
    pub(crate) progress: Progress,
    /// The undelivered events before the recent ones.
    pub(crate) pages: VecDeque<Page>,
    /// The last event that was dropped undelivered.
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

    /// Only the entry of the log that made an event may change its rule, but for the date of an end.
    pub(crate) fn recent_rules(&mut self) -> impl Iterator<Item = &mut Arc<Rule>> {
        self.recent.iter_mut().map(|it| &mut it.rule)
    }

    /// A hook that `news` does not name may be another controller's, so its events are kept for it until
    /// some of them have been dropped.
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
