//! The audit log.
//!
//! Every snapshot holds it whole, so it needs a bound. Yet nobody may hide a deed by making more of them. So older
//! entries are compressed, and make room only once they are [`KEEP_DAYS`] old. While the log is full of younger ones, the
//! tokens that are filling it are refused.
//!
//! Programs change single rows all day, and would fill it in a day. So the oldest of those entries are first folded into
//! one for each token and page, which says how many there were and since when.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use floodwall_model::Time;
use floodwall_rules::Packed;
use serde::{Deserialize, Serialize};

use crate::Deed;

pub(crate) const KEEP_DAYS: i64 = 30;
/// At least this many of the latest entries are kept whatever their age, and are not compressed.
const RECENT: usize = 50_000;
const PAGE_ENTRIES: usize = 1000;
/// About a million entries that a program has made.
const MOST_PAGE_BYTES: usize = 16 << 20;
/// A token is filling the log if it has made more of the recent entries than this.
const FAIR_SHARE: usize = 1000;

/// The actions that put and remove one row.
pub const ROW_ACTIONS: [&str; 2] = ["set-row", "remove-row"];

/// A line of the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Rises by one with each entry.
    pub number: u64,
    pub at: Time,
    pub by: String,
    pub action: String,
    pub subject: String,
    pub comment: String,
}

/// Entries, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    latest: Time,
    packed: Packed<Arc<Entry>>,
    /// It has entries of single rows, which can be folded.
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

    /// Whether the token with this name may make another entry.
    pub(crate) fn has_room_for(&self, name: &str, now: Time) -> bool {
        bytes_of(self.pages.iter().skip_while(|page| page.is_old(now))) <= MOST_PAGE_BYTES
            || self.recent.iter().filter(|entry| entry.by == name).count() <= FAIR_SHARE
    }

    /// A page is unpacked only when its turn comes.
    pub(crate) fn into_latest_first(self) -> impl Iterator<Item = Arc<Entry>> {
        self.pages.into_iter().flat_map(|page| page.packed.unpack()).chain(self.recent).rev()
    }
}

fn bytes_of<'a>(pages: impl Iterator<Item = &'a Page>) -> usize {
    pages.map(|page| page.packed.bytes()).sum()
}

#[cfg(test)]
mod tests {
    use rand::distr::{Alphanumeric, SampleString};
    use rand::{SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::Actor;
    use crate::state::State;

    fn deed(name: &str, comment: String) -> Deed {
        Deed {
            comment,
            ..Deed::new(&Actor { name: name.into(), digest: None, key: None }, "block", "10.0.0.1/32")
        }
    }

    #[test]
    fn an_entry_outlasts_newer_ones_and_a_snapshot() {
        let mut state = State::default();
        (0..120_500).for_each(|_| state.access.record(deed("night shift", String::new()), Time(0)));
        let state: State = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
        assert!(state.access.log().map(|entry| entry.number).eq((1..=120_500).rev()));
        assert!(state.access.log.has_room_for("night shift", Time(0)));
    }

    #[test]
    fn changes_of_single_rows_never_fill_the_log_and_each_stays_counted() {
        let (mut log, mut rng) = (AuditLog::default(), SmallRng::seed_from_u64(1));
        log.record(deed("ana", "kept".into()), Time(0));
        for _ in 0..120_000 {
            let row =
                Deed { action: "set-row".into(), ..deed("feed", Alphanumeric.sample_string(&mut rng, 500)) };
            log.record(row, Time(0));
        }
        assert!(log.has_room_for("feed", Time(0)));
        let all = Vec::from_iter(log.into_latest_first());
        let count = |it: &Arc<Entry>| {
            it.subject.split_once(" changes in").map_or(1, |(count, _)| count.parse().unwrap())
        };
        assert_eq!((all.iter().map(count).sum::<usize>(), &*all[all.len() - 1].comment), (120_001, "kept"));
        assert!(all.len() < 120_000 && all.is_sorted_by(|later, earlier| later.number > earlier.number));
    }

    #[test]
    fn a_token_that_fills_the_log_is_refused_alone_until_its_entries_are_old() {
        let (mut log, mut rng) = (AuditLog::default(), SmallRng::seed_from_u64(1));
        let mut add = |log: &mut AuditLog, name, at| {
            log.record(deed(name, Alphanumeric.sample_string(&mut rng, 500)), at);
        };
        let oldest = |log: &AuditLog| log.clone().into_latest_first().last().unwrap().number;
        while log.has_room_for("night shift", Time(0)) {
            add(&mut log, "night shift", Time(0));
        }
        assert!(log.has_room_for("ana", Time(0)));
        assert_eq!(oldest(&log), 1);

        let later = Time(KEEP_DAYS * 86_400_000 + 1);
        assert!(log.has_room_for("night shift", later));
        (0..PAGE_ENTRIES).for_each(|_| add(&mut log, "night shift", later));
        assert!(oldest(&log) > 1 && bytes_of(log.pages.iter()) <= MOST_PAGE_BYTES);
    }
}
