use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::v080::rules::Packed;
use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::v080::controller::Deed;

pub(crate) const KEEP_DAYS: i64 = 30;
const RECENT: usize = 50_000;
const PAGE_ENTRIES: usize = 1000;
const MOST_PAGE_BYTES: usize = 16 << 20;
pub(crate) const ROW_ACTIONS: [&str; 2] = ["set-row", "remove-row"];
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) number: u64,
    pub(crate) at: Time,
    pub(crate) by: String,
    pub(crate) action: String,
    pub(crate) subject: String,
    pub(crate) comment: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    latest: Time,
    packed: Packed<Arc<Entry>>,
    #[serde(default)]
    has_rows: bool,
}

fn is_of_row(entry: &Entry) -> bool {
    ROW_ACTIONS.contains(&&*entry.action)
}

impl Page {
    fn new(entries: &[Arc<Entry>]) -> Self {
        Self {
            latest: entries.iter().map(|entry| entry.at).max().unwrap_or_default(),
            packed: Packed::new(entries),
            has_rows: entries.iter().any(|entry| is_of_row(entry)),
        }
    }

    fn fold(&mut self) {
        let (rows, mut kept): (Vec<_>, _) =
            self.packed.unpack().into_iter().partition(|entry| is_of_row(entry));
        let mut by_token = BTreeMap::<_, Vec<_>>::new();
        rows.iter().for_each(|entry| by_token.entry(&entry.by).or_default().push(entry));
        kept.extend(by_token.into_values().map(|all| {
            let (first, last) = (all[0], all[all.len() - 1]);
            let subject = format!(
                "{} changes in {} s, from entry {}",
                all.len(),
                last.at.ms_since(first.at) / 1000,
                first.number
            );
            Arc::new(Entry { action: "change-rows".into(), subject, ..Entry::clone(last) })
        }));
        kept.sort_by_key(|entry| entry.number);
        *self = Self::new(&kept);
    }

    fn is_old(&self, now: Time) -> bool {
        now.ms_since(self.latest) > KEEP_DAYS * 86_400_000
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AuditLog {
    recent: VecDeque<Arc<Entry>>,
    pub(crate) pages: VecDeque<Page>,
}

impl AuditLog {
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
            for page in self.pages.iter_mut().filter(|page| page.has_rows) {
                if bytes <= MOST_PAGE_BYTES {
                    break;
                }
                bytes -= page.packed.bytes();
                page.fold();
                bytes += page.packed.bytes();
            }
        }
    }
}

fn bytes_of<'a>(pages: impl Iterator<Item = &'a Page>) -> usize {
    pages.map(|page| page.packed.bytes()).sum()
}
