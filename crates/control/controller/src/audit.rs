//! The audit log.
//!
//! Every snapshot holds it whole, so it needs a bound. Yet nobody may hide a deed by making more of them. So older
//! entries are compressed, and make room only once they are [`KEEP_DAYS`] old. While the log is full of younger ones, the
//! tokens that are filling it are refused.
//!
//! Programs change single rows all day, and would fill it in a day. So the oldest such entries of the tokens that are
//! filling it are first folded into one for each token and page, which says how many there were and since when. Other
//! tokens' are folded only beyond [`MOST_SPARED`], so one token cannot fold another's.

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
/// So many changes of single rows by tokens that are not filling the log are kept in its pages. They take about a quarter.
const MOST_SPARED: usize = 250_000;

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
    rows: Rows,
}

/// A page's entries of single rows, which can be folded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Rows {
    None,
    Whole,
    /// So many are left, since their tokens were not filling the log.
    Spared(usize),
}

fn is_of_row(entry: &Entry) -> bool {
    ROW_ACTIONS.contains(&&*entry.action)
}

impl Page {
    fn new(entries: &[Arc<Entry>]) -> Self {
        Self {
            latest: entries.iter().map(|entry| entry.at).max().unwrap_or_default(),
            packed: Packed::new(entries),
            rows: if entries.iter().any(|entry| is_of_row(entry)) { Rows::Whole } else { Rows::None },
        }
    }

    fn spared(&self) -> usize {
        if let Rows::Spared(count) = self.rows { count } else { 0 }
    }

    fn fold(&mut self, of_token: impl Fn(&str) -> bool) {
        let (rows, mut kept): (Vec<_>, _) =
            self.packed.unpack().into_iter().partition(|entry| is_of_row(entry) && of_token(&entry.by));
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
        let spared = kept.iter().filter(|entry| is_of_row(entry)).count();
        *self = Self { rows: if spared > 0 { Rows::Spared(spared) } else { Rows::None }, ..Self::new(&kept) };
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
            self.fold(bytes);
        }
    }

    /// Folds changes of single rows until the pages fit, which now have so many bytes.
    fn fold(&mut self, mut bytes: usize) {
        let mut shares = BTreeMap::<&str, usize>::new();
        self.recent.iter().for_each(|entry| *shares.entry(&entry.by).or_default() += 1);
        while bytes > MOST_PAGE_BYTES {
            let has_too_many = self.pages.iter().map(Page::spared).sum::<usize>() > MOST_SPARED;
            let oldest = |test: fn(&Page) -> bool| self.pages.iter().position(test);
            let place = match has_too_many {
                // A token that once filled the log goes before those that made a few changes beside it.
                true => oldest(|it| it.spared() > PAGE_ENTRIES * FAIR_SHARE / RECENT)
                    .or_else(|| oldest(|it| it.spared() > 0)),
                false => oldest(|it| it.rows == Rows::Whole),
            };
            let Some(page) = place.map(|it| &mut self.pages[it]) else { return };
            bytes -= page.packed.bytes();
            page.fold(|name| has_too_many || shares.get(name).is_some_and(|it| *it > FAIR_SHARE));
            bytes += page.packed.bytes();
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
    fn a_token_folds_only_its_own_changes_of_rows() {
        for action in ["set-row", "block"] {
            let (mut log, mut rng) = (AuditLog::default(), SmallRng::seed_from_u64(1));
            (0..300).for_each(|_| {
                log.record(Deed { action: "set-row".into(), ..deed("ana", String::new()) }, Time(0))
            });
            for _ in 0..120_000 {
                let comment = Alphanumeric.sample_string(&mut rng, 500);
                log.record(Deed { action: action.into(), ..deed("feed", comment) }, Time(0));
            }
            assert_eq!(log.into_latest_first().filter(|it| it.by == "ana" && is_of_row(it)).count(), 300);
        }
    }

    #[test]
    fn many_tokens_that_change_rows_do_not_fill_the_log() {
        let (mut log, mut rng) = (AuditLog::default(), SmallRng::seed_from_u64(1));
        for nth in 0..600_000 {
            let row = deed(&format!("feed {}", nth % 60), Alphanumeric.sample_string(&mut rng, 50));
            log.record(Deed { action: "set-row".into(), ..row }, Time(0));
        }
        assert!(bytes_of(log.pages.iter()) <= MOST_PAGE_BYTES && log.pages[0].rows == Rows::None);
    }

    /// Thirty days of ten changes a second are 26 million entries, which the replicated state has no room for.
    #[test]
    #[should_panic = "its first entry was folded"]
    fn known_issue_a_token_can_fold_its_own_change_of_a_row() {
        let (mut log, mut rng) = (AuditLog::default(), SmallRng::seed_from_u64(1));
        for _ in 0..120_000 {
            let row = deed("feed", Alphanumeric.sample_string(&mut rng, 500));
            log.record(Deed { action: "set-row".into(), ..row }, Time(0));
        }
        assert_eq!(log.into_latest_first().last().unwrap().number, 1, "its first entry was folded");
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
