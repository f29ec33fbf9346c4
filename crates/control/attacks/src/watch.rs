//! The times in which some controller was recording. Only in those does no record mean no attack.
//!
//! A whole restore loses the records since the backup, while the replicas keep that time's minutes. Each controller
//! keeps the union of all their times, so these outlive any one disk as the records do.

use std::ops::Range;

use floodwall_model::{Epoch, Member, Time};
use rangemap::RangeSet;
use redb::{Database, Error, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::peers::Attacks;

/// The end of each stretch, by its start.
const WATCHED: TableDefinition<Epoch, Epoch> = TableDefinition::new("watched");
/// The times are noted twice in this long.
const NOTED_WITHIN_SECONDS: i64 = 60;
/// A proof stays fresh for so long, so a flood in a break that is no longer still gets its record.
const BRIEF_SECONDS: i64 = 10;

/// The times of which no attack can have a record.
#[derive(Clone, Debug, Default)]
pub struct Unwatched {
    /// The first second that was watched.
    before: Epoch,
    breaks: Vec<Range<Epoch>>,
}

impl Unwatched {
    /// The first second that was watched.
    pub fn first_watched(&self) -> Epoch {
        self.before
    }

    /// Whether some seconds had a break, or were all before the first that was watched.
    pub fn touches(&self, seconds: &Range<Epoch>) -> bool {
        seconds.end <= self.before
            || self.breaks.iter().any(|it| it.start < seconds.end && seconds.start < it.end)
    }
}

impl Attacks {
    /// As far as the controllers in reach know.
    pub async fn unwatched(&self) -> Unwatched {
        let (mut watched, now) = (self.watched().await.value, self.controller.now().epoch());
        if watched.is_empty() {
            watched.insert(self.first_watch(now));
        }
        watched.insert(self.since_last_note(&watched, now));
        let before = watched.first().map_or(now, |first| first.start);
        let breaks = watched.gaps(&(before..now)).filter(|gap| gap.end - gap.start > BRIEF_SECONDS).collect();
        Unwatched { before, breaks }
    }

    /// The seconds that the next note would add. A controller makes one whenever it begins to record.
    pub(crate) fn since_last_note(&self, watched: &RangeSet<Epoch>, now: Epoch) -> Range<Epoch> {
        let last = watched.last().map_or(now, |it| it.end.min(now));
        (if self.is_recording() && now - last <= NOTED_WITHIN_SECONDS { last } else { now })..now + 1
    }

    /// Where no controller has noted any time, the cluster is new or ran a version that may have kept no records.
    fn first_watch(&self, now: Epoch) -> Range<Epoch> {
        let began = self.controller.registry(|registry| registry.tenure().began());
        (if (0..=60 + NOTED_WITHIN_SECONDS).contains(&now.saturating_sub(began)) { began } else { now })
            ..now + 1
    }

    /// Whether any flood would now get a record, which takes a replica to prove it and a leader to commit it.
    pub(crate) fn is_recording(&self) -> bool {
        let (controller, plans) = (&self.controller, self.controller.plans_or_files());
        let is_up = |replica: &Member| controller.is_up(&replica.name);
        controller.has_true_time()
            && controller.leader().is_some()
            && !self.is_full.load(std::sync::atomic::Ordering::Relaxed)
            && (0..plans.newest().shards)
                .all(|shard| plans.newest().replicas(shard).map(is_up).max() != Some(false))
    }
}

/// Notes that this controller is recording, and has been since `noted_at` unless that is long ago or unset.
pub(crate) async fn note(attacks: &Attacks, noted_at: &mut Option<Time>) -> Option<()> {
    let (all, now) = (attacks.watched().await, attacks.controller.now());
    let mut watched = all.value;
    if watched.is_empty() {
        watched.insert(all.unheard.is_empty().then(|| attacks.first_watch(now.epoch()))?);
    }
    let since =
        noted_at.replace(now).filter(|at| (0..2000 * NOTED_WITHIN_SECONDS).contains(&now.ms_since(*at)));
    watched.insert(since.unwrap_or(now).epoch()..now.epoch() + 1);
    attacks.on_disk(move |database| add(database, watched)).await
}

pub(crate) fn read(database: &Database) -> Result<RangeSet<Epoch>, Error> {
    let table = match database.begin_read()?.open_table(WATCHED) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(RangeSet::new()),
        table => table?,
    };
    let stretches = table.iter()?.map(|entry| entry.map(|(start, end)| start.value()..end.value()));
    Ok(stretches.filter(|it| !it.as_ref().is_ok_and(Range::is_empty)).collect::<Result<_, _>>()?)
}

pub(crate) fn add(database: &Database, mut watched: RangeSet<Epoch>) -> Result<(), Error> {
    watched.extend(read(database)?);
    let transaction = database.begin_write()?;
    transaction.delete_table(WATCHED)?;
    let mut table = transaction.open_table(WATCHED)?;
    for stretch in watched {
        table.insert(stretch.start, stretch.end)?;
    }
    drop(table);
    Ok(transaction.commit()?)
}
