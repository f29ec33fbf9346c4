//! The plans that a node last used, so that it can start while no controller runs, and how many changes it has seen
//! the controllers commit.
//!
//! It is only a cache. A node whose disk is full or damaged says so and carries on without it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use floodwall_model::{Difference, Lineage, Plan};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use xxhash_rust::xxh3::xxh3_64;

use super::steps::{apply, begins_whole, decode_step, encode_step};
use crate::{Disk, ReopeningDatabase, stamp};

/// Values are plans as they travel, under their checksums, so this rises with any change to [`Plan`].
const FORMAT: u32 = 4;
const PLANS: TableDefinition<u64, &[u8]> = TableDefinition::new("plans");
const CHANGES: TableDefinition<(), u64> = TableDefinition::new("changes");

/// What a difference costs on disk and at a start, beside its bytes.
const STEP_BYTES: usize = 1000;
/// More than controllers ever offer.
const MOST_PLANS: usize = 5000;

/// What makes the cache hold some plans.
pub(crate) struct Addition {
    steps: Vec<Bytes>,
    /// They begin with a whole plan, and take the place of all that it has.
    replaces: bool,
}

impl Addition {
    /// For plans that these steps have led to. A cache that is full begins again, which takes a while.
    pub(super) fn new(plans: &[Arc<Plan>], steps: Vec<Bytes>, is_full: bool) -> Self {
        let is_whole = steps.first().is_some_and(|step| begins_whole(step));
        if is_whole || !is_full {
            return Self { steps, replaces: is_whole };
        }
        let steps =
            plans.iter().scan(None, |last, plan| Some(encode_step(last.replace(&**plan), plan).into()));
        Self { steps: steps.collect(), replaces: true }
    }
}

pub(crate) struct Cache {
    /// How many more bytes of differences it takes before it is written afresh. It has room for as many as it began with.
    room: usize,

    /// A write has failed, so later differences may have nothing to follow.
    has_failed: Arc<AtomicBool>,
    file: ReopeningDatabase,
    /// What the next write will do, until it begins. So a hung disk gathers no more than one.
    next: Weak<Mutex<Option<Write>>>,
    lineage: Lineage,
    pub(crate) changes: u64,
}

#[derive(Default)]
struct Write {
    add: Vec<Bytes>,
    replaces: bool,
    lineage: Lineage,
    changes: u64,
}

impl Cache {
    /// Opens the cache, and returns its plans with the lineage that they are of.
    pub(super) async fn open(disk: Disk, lineage: Lineage, is_edge: bool) -> (Self, Lineage, Vec<Arc<Plan>>) {
        let file = ReopeningDatabase::new(disk.clone(), "plans", FORMAT);
        let read = |database: &Database| {
            Ok((stamp::read(database)?, read_steps(database)?, read_changes(database)?))
        };
        let (found, steps, changes) =
            file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default();
        let plans = disk.compute(move || follow(steps, is_edge)).await;
        let changes = if found == lineage { changes } else { 0 };
        (
            Self { room: 0, has_failed: Arc::default(), file, next: Weak::new(), lineage, changes },
            found,
            plans,
        )
    }

    pub(super) fn is_full(&self) -> bool {
        self.room == 0 || self.has_failed.load(Relaxed)
    }

    /// It writes in the background.
    pub(super) fn save(&mut self, Addition { steps, replaces }: Addition) {
        let bytes = steps.iter().map(|step| STEP_BYTES + step.len()).sum();
        self.room = if replaces { bytes } else { self.room.saturating_sub(bytes) };
        self.has_failed.fetch_and(!replaces, Relaxed);
        self.queue(|merged| {
            merged.add.retain(|_| !replaces);
            merged.add.extend(steps);
            merged.replaces |= replaces;
        });
    }

    pub(crate) fn note_changes(&mut self, changes: u64) {
        if changes > self.changes {
            self.changes = changes;
            self.queue(|_| {});
        }
    }

    fn queue(&mut self, change: impl FnOnce(&mut Write)) {
        let shared = self.next.upgrade().unwrap_or_default();
        let mut next = shared.lock().unwrap();
        let is_queued = next.is_some();
        let merged = next.get_or_insert_default();
        (merged.lineage, merged.changes) = (self.lineage, self.changes);
        change(merged);
        if !is_queued {
            self.next = Arc::downgrade(&shared);
            let (shared, has_failed) = (shared.clone(), self.has_failed.clone());
            self.file.write(move |database| {
                let next = shared.lock().unwrap().take().unwrap_or_default();
                write(database, &next).inspect_err(|error| {
                    has_failed.store(true, Relaxed);
                    warn(error);
                })
            });
        }
    }
}

fn warn(error: &(dyn std::error::Error + 'static)) {
    tracing::warn!(error, "plans are not cached, so this node will need a controller to start");
}

fn read_steps(database: &Database) -> Result<Vec<Difference>, redb::Error> {
    let table = match database.begin_read()?.open_table(PLANS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    let mut steps = Vec::new();
    for entry in table.iter()? {
        let (checksum, bytes) = entry?;
        if xxh3_64(bytes.value()) == checksum.value() {
            steps.extend(decode_step(bytes.value()));
        }
    }
    Ok(steps)
}

fn follow(mut steps: Vec<Difference>, is_edge: bool) -> Vec<Arc<Plan>> {
    let mut plans = Vec::<Arc<Plan>>::new();
    steps.sort_by_key(|step| step.version);
    for step in steps {
        plans.extend(apply(step, &plans, is_edge).map(Arc::new));
        plans.drain(..plans.len().saturating_sub(if is_edge { 1 } else { MOST_PLANS }));
    }
    plans
}

fn read_changes(database: &Database) -> Result<u64, redb::Error> {
    match database.begin_read()?.open_table(CHANGES) {
        Err(TableError::TableDoesNotExist(_)) => Ok(0),
        table => Ok(ReadableTable::get(&table?, ())?.map_or(0, |changes| changes.value())),
    }
}

fn write(database: &Database, Write { add, replaces, lineage, changes }: &Write) -> Result<(), redb::Error> {
    let is_own = stamp::read(database)? == *lineage;
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(PLANS)?;
        if *replaces || !is_own {
            table.retain(|_, _| false)?;
        }
        for step in add {
            table.insert(xxh3_64(step), &**step)?;
        }
    }
    transaction.open_table(CHANGES)?.insert((), changes)?;
    stamp::write(&transaction, *lineage)?;
    Ok(transaction.commit()?)
}
