//! The plans that a node last used, so that it can start while no controller runs, and how many changes it has seen
//! the controllers commit.
//!
//! It is only a cache. A node whose disk is full or damaged says so and carries on without it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use floodwall_model::{Lineage, Plan};
use floodwall_wire::link::PlanDigest;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Disk, ReopeningDatabase, stamp};

/// Values are plans as they travel, so this rises with any change to [`Plan`].
const FORMAT: u32 = 4;
const PLANS: TableDefinition<PlanDigest, &[u8]> = TableDefinition::new("plans");
const CHANGES: TableDefinition<(), u64> = TableDefinition::new("changes");

pub(crate) struct Cache {
    file: ReopeningDatabase,
    /// What the next write will do, until it begins. So a hung disk gathers no more than one.
    next: Weak<Mutex<Option<Write>>>,
    lineage: Lineage,
    pub(crate) changes: u64,
}

#[derive(Default)]
struct Write {
    add: BTreeMap<PlanDigest, Bytes>,
    /// `None` keeps all.
    keep: Option<Vec<PlanDigest>>,
    lineage: Lineage,
    changes: u64,
}

impl Cache {
    /// Opens the cache, and returns its plans with the lineage that they are of.
    pub(super) async fn open(disk: Disk, lineage: Lineage) -> (Self, Lineage, Vec<(PlanDigest, Arc<Plan>)>) {
        let file = ReopeningDatabase::new(disk, "plans", FORMAT);
        let read = |database: &Database| {
            Ok((stamp::read(database)?, read_plans(database)?, read_changes(database)?))
        };
        let (found, plans, changes) =
            file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default();
        let changes = if found == lineage { changes } else { 0 };
        (Self { file, next: Weak::new(), lineage, changes }, found, plans)
    }

    /// Adds a plan in the background, and removes those that are not among `keep`.
    pub(super) fn save(&mut self, digest: PlanDigest, plan: Bytes, keep: Vec<PlanDigest>) {
        self.queue(|merged| {
            merged.add.retain(|digest, _| keep.contains(digest));
            merged.add.insert(digest, plan);
            merged.keep = Some(keep);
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
            let shared = shared.clone();
            self.file.write(move |database| {
                let next = shared.lock().unwrap().take().unwrap_or_default();
                write(database, &next).inspect_err(|error| warn(error))
            });
        }
    }
}

fn warn(error: &(dyn std::error::Error + 'static)) {
    tracing::warn!(error, "plans are not cached, so this node will need a controller to start");
}

fn read_plans(database: &Database) -> Result<Vec<(PlanDigest, Arc<Plan>)>, redb::Error> {
    let table = match database.begin_read()?.open_table(PLANS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    let mut plans = Vec::new();
    for entry in table.iter()? {
        let (digest, bytes) = entry?;
        if xxh3_64(bytes.value()) == digest.value() {
            plans.extend(super::decode(bytes.value()).ok().map(|plan| (digest.value(), plan)));
        }
    }
    Ok(plans)
}

fn read_changes(database: &Database) -> Result<u64, redb::Error> {
    match database.begin_read()?.open_table(CHANGES) {
        Err(TableError::TableDoesNotExist(_)) => Ok(0),
        table => Ok(ReadableTable::get(&table?, ())?.map_or(0, |changes| changes.value())),
    }
}

fn write(database: &Database, Write { add, keep, lineage, changes }: &Write) -> Result<(), redb::Error> {
    let is_own = stamp::read(database)? == *lineage;
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(PLANS)?;
        table.retain(|digest, _| is_own && keep.as_ref().is_none_or(|keep| keep.contains(&digest)))?;
        for (digest, plan) in add {
            table.insert(digest, &**plan)?;
        }
    }
    transaction.open_table(CHANGES)?.insert((), changes)?;
    stamp::write(&transaction, *lineage)?;
    Ok(transaction.commit()?)
}
