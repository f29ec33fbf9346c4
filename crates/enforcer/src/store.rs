//! The last committed set, on disk, so that the edge keeps its rules while no controller answers.

use std::sync::Arc;

use floodwall_model::{Filter, Time};
use floodwall_node::{Disk, DiskError, Offloaded};
use redb::{Database, ReadableDatabase, TableDefinition, TableError};
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
const SAVED: TableDefinition<(), &[u8]> = TableDefinition::new("rules");

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Open(#[from] DiskError),
    #[error("cannot use the saved rules: {0}")]
    Database(#[from] redb::Error),
    #[error("the saved rules are damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) version: u64,
    /// Each committed filter, and when this edge installed it, if it has.
    pub(crate) filters: Vec<(Filter, Option<Time>)>,
}

pub(crate) struct Store {
    disk: Disk,
    database: Arc<Database>,
}

impl Store {
    pub(crate) async fn open(disk: &Disk) -> Result<(Self, Option<Saved>), StoreError> {
        let database = disk.open("rules", FORMAT).await?;
        let reader = database.clone();
        let bytes = disk.offload(move || read(&reader)).await?;
        let saved = bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose()?;
        Ok((Self { disk: disk.clone(), database }, saved))
    }

    pub(crate) fn save(&self, saved: Saved) -> Offloaded<Result<(), StoreError>> {
        let database = self.database.clone();
        self.disk.offload(move || Ok(write(&database, &postcard::to_stdvec(&saved)?)?))
    }
}

fn read(database: &Database) -> Result<Option<Vec<u8>>, redb::Error> {
    match database.begin_read()?.open_table(SAVED) {
        Ok(table) => Ok(redb::ReadableTable::get(&table, ())?.map(|bytes| bytes.value().to_vec())),
        Err(TableError::TableDoesNotExist(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

fn write(database: &Database, bytes: &[u8]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    transaction.open_table(SAVED)?.insert((), bytes)?;
    Ok(transaction.commit()?)
}
