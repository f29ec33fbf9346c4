//! Keeps on a replica's disk which exports are copies or parts, since it can hear the collectors before any controller.

use floodwall_node::{Disk, ReopeningDatabase};
use floodwall_wire::dual::Kinships;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use tokio::sync::watch;
use tokio::task::JoinSet;

const FORMAT: u32 = 1;
const KINSHIPS: TableDefinition<(), &[u8]> = TableDefinition::new("kinships");

pub(crate) struct SavedKinships {
    all: watch::Sender<Kinships>,
    /// Ends when it is dropped.
    _saver: JoinSet<()>,
}

impl SavedKinships {
    pub(crate) async fn open(disk: Disk) -> Self {
        let file = ReopeningDatabase::new(disk, "kinships", FORMAT);
        let (all, mut changes) =
            watch::channel(file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default());
        let mut saver = JoinSet::new();
        saver.spawn(async move {
            while changes.changed().await.is_ok() {
                let all = changes.borrow_and_update().clone();
                drop(
                    file.write(move |database| write(database, &all)).await.inspect_err(|error| warn(error)),
                );
            }
        });
        Self { all, _saver: saver }
    }

    pub(crate) fn get(&self) -> Kinships {
        self.all.borrow().clone()
    }

    pub(crate) fn set(&self, known: &Kinships) {
        if *self.all.borrow() != *known {
            self.all.send_replace(known.clone());
        }
    }
}

fn warn(error: &(dyn std::error::Error + 'static)) {
    tracing::warn!(
        error,
        "after a restart, this replica will need a controller to say which exports are copies"
    );
}

fn read(database: &Database) -> Result<Kinships, redb::Error> {
    let table = match database.begin_read()?.open_table(KINSHIPS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Kinships::new()),
        table => table?,
    };
    let saved = table.get(())?.map(|bytes| postcard::from_bytes(bytes.value())).transpose();
    Ok(saved.map_err(|error| redb::Error::Corrupted(error.to_string()))?.unwrap_or_default())
}

fn write(database: &Database, all: &Kinships) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let bytes = postcard::to_stdvec(all).expect("every fact has a postcard form");
    transaction.open_table(KINSHIPS)?.insert((), &*bytes)?;
    Ok(transaction.commit()?)
}
