//! The last committed set, on disk, so that the edge keeps its rules while no controller answers.

use floodwall_model::{Filter, Time};
use floodwall_node::{Disk, DiskError, Offloaded, Shelf};
use redb::{Database, ReadableDatabase, TableDefinition, TableError};
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
const SAVED: TableDefinition<(), &[u8]> = TableDefinition::new("rules");

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) version: u64,
    /// Each committed filter, and when this edge installed it, if it has.
    pub(crate) filters: Vec<(Filter, Option<Time>)>,
}

pub(crate) struct Store(Shelf);

impl Store {
    /// A full or failing disk must not keep an edge from blocking, so only another version's database is an error.
    pub(crate) async fn open(disk: &Disk) -> Result<(Self, Option<Saved>), DiskError> {
        let shelf = Shelf::new(disk.clone(), "rules", FORMAT);
        let saved = match shelf.load(read).await {
            Err(error @ DiskError::Database { .. }) => {
                tracing::error!(?error, "starting without the saved rules");
                None
            }
            saved => saved?,
        };
        Ok((Self(shelf), saved))
    }

    pub(crate) fn save(&self, saved: Saved) -> Offloaded<Result<(), DiskError>> {
        self.0.write(move |database| write(database, &saved))
    }
}

fn read(database: &Database) -> Result<Option<Saved>, redb::Error> {
    let bytes = match database.begin_read()?.open_table(SAVED) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(None),
        table => redb::ReadableTable::get(&table?, ())?.map(|bytes| bytes.value().to_vec()),
    };
    let saved = bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose();
    saved.map_err(|error| redb::Error::Corrupted(error.to_string()))
}

fn write(database: &Database, saved: &Saved) -> Result<(), redb::Error> {
    let bytes = postcard::to_stdvec(saved).expect("every filter has a postcard form");
    let transaction = database.begin_write()?;
    transaction.open_table(SAVED)?.insert((), &*bytes)?;
    Ok(transaction.commit()?)
}
