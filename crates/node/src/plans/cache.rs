//! The plans that a node last used, so that it can start while no controller runs.
//!
//! It is only a cache. A node whose disk is full or damaged says so and carries on without it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use floodwall_model::Plan;
use floodwall_wire::link::PlanDigest;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Disk, ReopeningDatabase};

/// Values are plans as they travel, so this rises with any change to [`Plan`].
const FORMAT: u32 = 2;
const PLANS: TableDefinition<PlanDigest, &[u8]> = TableDefinition::new("plans");

pub(super) struct Cache {
    file: ReopeningDatabase,
    /// What the next write will do, until it begins. So a hung disk gathers no more than one.
    next: Weak<Mutex<Option<Write>>>,
}

#[derive(Default)]
struct Write {
    add: BTreeMap<PlanDigest, Bytes>,
    keep: Vec<PlanDigest>,
}

impl Cache {
    /// Opens the cache and reads it.
    pub(super) async fn open(disk: Disk) -> (Self, Vec<(PlanDigest, Arc<Plan>)>) {
        let file = ReopeningDatabase::new(disk, "plans", FORMAT);
        let plans = file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default();
        (Self { file, next: Weak::new() }, plans)
    }

    /// Adds a plan in the background, and removes those that are not among `keep`.
    pub(super) fn save(&mut self, digest: PlanDigest, plan: Bytes, keep: Vec<PlanDigest>) {
        let shared = self.next.upgrade().unwrap_or_default();
        let mut next = shared.lock().unwrap();
        let is_queued = next.is_some();
        let merged = next.get_or_insert_default();
        merged.add.retain(|digest, _| keep.contains(digest));
        merged.add.insert(digest, plan);
        merged.keep = keep;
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

fn read(database: &Database) -> Result<Vec<(PlanDigest, Arc<Plan>)>, redb::Error> {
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

fn write(database: &Database, Write { add, keep }: &Write) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(PLANS)?;
        table.retain(|digest, _| keep.contains(&digest))?;
        for (digest, plan) in add {
            table.insert(digest, &**plan)?;
        }
    }
    Ok(transaction.commit()?)
}
