//! The audit log.
//!
//! Every snapshot holds it whole, so it needs a bound. Yet nobody may hide a deed by making more of them. So older
//! entries are compressed, and make room only once they are `KEEP_DAYS` old. While the log is full of younger ones, the
//! tokens that are filling it are refused.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v070::controller::Deed;
use crate::v070::model::Time;
use crate::v070::rules::Packed;

pub(crate) const KEEP_DAYS: i64 = 30;
/// At least this many of the latest entries are kept whatever their age, and are not compressed.
const RECENT: usize = 50_000;
const PAGE_ENTRIES: usize = 1000;
/// About a million entries that a program has made.
const MOST_PAGE_BYTES: usize = 16 << 20;

/// A line of the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Rises by one with each entry.
    pub(crate) number: u64,
    pub(crate) at: Time,
    pub(crate) by: String,
    pub(crate) action: String,
    pub(crate) subject: String,
    pub(crate) comment: String,
}

/// Entries, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    latest: Time,
    pub(crate) packed: Packed<Arc<Entry>>,
}

impl Page {
    fn new(entries: &[Arc<Entry>]) -> Self {
        Self {
            latest: entries.iter().map(|entry| entry.at).max().unwrap_or_default(),
            packed: Packed::new(entries),
        }
    }

    fn is_old(&self, now: Time) -> bool {
        now.ms_since(self.latest) > KEEP_DAYS * 86_400_000
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AuditLog {
    pub(crate) recent: VecDeque<Arc<Entry>>,
    /// The entries before those.
    pub(crate) pages: VecDeque<Page>,
}

impl AuditLog {
    /// How many entries there have ever been.
    pub(crate) fn count(&self) -> u64 {
        self.recent.back().map_or(0, |last| last.number)
    }

    pub(crate) fn record(&mut self, Deed { by, action, subject, comment }: Deed, at: Time) {
        let number = self.count() + 1;
        self.recent.push_back(Arc::new(Entry { number, at, by: by.name, action, subject, comment }));
        if self.recent.len() >= RECENT + PAGE_ENTRIES {
            self.pages.push_back(Page::new(&Vec::from_iter(self.recent.drain(..PAGE_ENTRIES))));
            let mut bytes = bytes_of(self.pages.iter());
            while let Some(page) = self.pages.pop_front_if(|it| bytes > MOST_PAGE_BYTES && it.is_old(at)) {
                bytes -= page.packed.bytes();
            }
        }
    }
}

fn bytes_of<'a>(pages: impl Iterator<Item = &'a Page>) -> usize {
    pages.map(|page| page.packed.bytes()).sum()
}
