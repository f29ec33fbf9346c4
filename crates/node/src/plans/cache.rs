//! The plans that a node last used, so that it can start while no controller runs.
//!
//! It is only a cache. A node whose disk is full or damaged says so and carries on without it.

use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::Plan;
use floodwall_wire::link::PlanDigest;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Disk, ReopeningDatabase};

/// Values are plans as they travel, so this rises with any change to [`Plan`].
const FORMAT: u32 = 2;
const PLANS: TableDefinition<PlanDigest, &[u8]> = TableDefinition::new("plans");

pub(super) struct Cache(ReopeningDatabase);

impl Cache {
    /// Opens the cache and reads it.
    pub(super) async fn open(disk: Disk) -> (Self, Vec<(PlanDigest, Arc<Plan>)>) {
        let file = ReopeningDatabase::new(disk, "plans", FORMAT);
        let plans = file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default();
        (Self(file), plans)
    }

    /// Adds a plan in the background, and removes those that are not among `keep`.
    pub(super) fn save(&self, digest: PlanDigest, plan: Bytes, keep: Vec<PlanDigest>) {
        self.0.write(move |database| write(database, digest, &plan, &keep).inspect_err(|error| warn(error)));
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

fn write(
    database: &Database,
    digest: PlanDigest,
    plan: &[u8],
    keep: &[PlanDigest],
) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(PLANS)?;
        table.retain(|digest, _| keep.contains(&digest))?;
        table.insert(digest, plan)?;
    }
    Ok(transaction.commit()?)
}
