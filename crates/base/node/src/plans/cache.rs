//! The plans that a node last used, so that it can start while no controller runs, and the revocations that it keeps for
//! controllers that are restored from a backup.
//!
//! It is only a cache. A node whose disk is full or damaged says so and carries on without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use floodwall_model::Plan;
use floodwall_wire::link::PlanDigest;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Disk, ReopeningDatabase};

/// Values are plans as they travel, so this rises with any change to [`Plan`].
const FORMAT: u32 = 3;
const PLANS: TableDefinition<PlanDigest, &[u8]> = TableDefinition::new("plans");
const REVOKED: TableDefinition<&[u8], ()> = TableDefinition::new("revoked");

pub(crate) struct Cache {
    file: ReopeningDatabase,
    /// What the next write will do, until it begins. So a hung disk gathers no more than one.
    next: Weak<Mutex<Option<Write>>>,
    revoked: BTreeSet<Bytes>,
}

#[derive(Default)]
struct Write {
    add: BTreeMap<PlanDigest, Bytes>,
    /// `None` keeps all.
    keep: Option<Vec<PlanDigest>>,
    revoked: BTreeSet<Bytes>,
}

impl Cache {
    /// Opens the cache and reads it.
    pub(super) async fn open(disk: Disk) -> (Self, Vec<(PlanDigest, Arc<Plan>)>) {
        let file = ReopeningDatabase::new(disk, "plans", FORMAT);
        let read = |database: &Database| Ok((read_plans(database)?, read_revoked(database)?));
        let (plans, revoked) = file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default();
        (Self { file, next: Weak::new(), revoked }, plans)
    }

    /// Adds a plan in the background, and removes those that are not among `keep`.
    pub(super) fn save(&mut self, digest: PlanDigest, plan: Bytes, keep: Vec<PlanDigest>) {
        self.queue(|merged| {
            merged.add.retain(|digest, _| keep.contains(digest));
            merged.add.insert(digest, plan);
            merged.keep = Some(keep);
        });
    }

    pub(crate) fn revoked(&self) -> &BTreeSet<Bytes> {
        &self.revoked
    }

    /// Keeps sealed revocations for good.
    pub(crate) fn keep_revoked(&mut self, revocations: Vec<Bytes>) {
        let known = self.revoked.len();
        self.revoked.extend(revocations.iter().map(|sealed| Bytes::copy_from_slice(sealed)));
        if self.revoked.len() > known {
            self.queue(|_| {});
        }
    }

    fn queue(&mut self, change: impl FnOnce(&mut Write)) {
        let shared = self.next.upgrade().unwrap_or_default();
        let mut next = shared.lock().unwrap();
        let is_queued = next.is_some();
        let merged = next.get_or_insert_default();
        // Every write has them all, since an earlier one may have failed.
        merged.revoked.clone_from(&self.revoked);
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

fn read_revoked(database: &Database) -> Result<BTreeSet<Bytes>, redb::Error> {
    let table = match database.begin_read()?.open_table(REVOKED) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(BTreeSet::new()),
        table => table?,
    };
    table.iter()?.map(|entry| Ok(Bytes::copy_from_slice(entry?.0.value()))).collect()
}

fn write(database: &Database, Write { add, keep, revoked }: &Write) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(PLANS)?;
        table.retain(|digest, _| keep.as_ref().is_none_or(|keep| keep.contains(&digest)))?;
        for (digest, plan) in add {
            table.insert(digest, &**plan)?;
        }
    }
    if !revoked.is_empty() {
        let mut table = transaction.open_table(REVOKED)?;
        for sealed in revoked {
            table.insert(&**sealed, ())?;
        }
    }
    Ok(transaction.commit()?)
}
