//! What a controller keeps on disk about the controllers' clocks.
//!
//! It only helps to break a tie, so a controller whose disk is full or damaged says so and carries on without it.

use std::collections::BTreeMap;

use floodwall_model::NodeName;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::{Disk, ReopeningDatabase};

const FORMAT: u32 = 1;
const ERRORS: TableDefinition<&str, i64> = TableDefinition::new("errors");
/// A smaller change is not worth a write: clocks that close make no tie.
const NOTABLE_US: u64 = 100_000;

/// How far each controller's wall clock was last known to be ahead of true time. One that is not listed was right.
pub(crate) type ClockErrors = BTreeMap<NodeName, i64>;

pub(crate) struct SavedErrors {
    /// `None` until the disk has been read.
    errors: watch::Sender<Option<ClockErrors>>,
    /// Ends when it is dropped.
    _keeper: JoinSet<()>,
}

impl SavedErrors {
    /// Reads the saved errors in the background.
    pub(crate) fn open(disk: Disk) -> Self {
        let (errors, mut keeper) = (watch::Sender::default(), JoinSet::new());
        keeper.spawn(keep(ReopeningDatabase::new(disk, "clocks", FORMAT), errors.clone()));
        Self { errors, _keeper: keeper }
    }

    pub(crate) fn errors(&self) -> watch::Ref<'_, Option<ClockErrors>> {
        self.errors.borrow()
    }

    /// Writes nothing while the clocks stay as they were.
    pub(crate) fn note(&self, name: &NodeName, error_us: i64) {
        self.errors.send_if_modified(|errors| {
            let is_news =
                |errors: &&mut ClockErrors| errors.get(name).unwrap_or(&0).abs_diff(error_us) > NOTABLE_US;
            errors.as_mut().filter(is_news).map(|errors| errors.insert(name.clone(), error_us)).is_some()
        });
    }
}

async fn keep(file: ReopeningDatabase, errors: watch::Sender<Option<ClockErrors>>) {
    errors.send_replace(Some(file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default()));
    let mut changes = errors.subscribe();
    while changes.changed().await.is_ok() {
        let errors = changes.borrow_and_update().clone().unwrap_or_default();
        drop(file.write(move |database| write(database, &errors)).await.inspect_err(|error| warn(error)));
    }
}

fn warn(error: &(dyn std::error::Error + 'static)) {
    tracing::warn!(error, "this controller will not remember which clock was wrong");
}

fn read(database: &Database) -> Result<ClockErrors, redb::Error> {
    let table = match database.begin_read()?.open_table(ERRORS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(ClockErrors::new()),
        table => table?,
    };
    table.iter()?.map(|entry| Ok(entry.map(|(name, error)| (name.value().into(), error.value()))?)).collect()
}

fn write(database: &Database, errors: &ClockErrors) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(ERRORS)?;
        for (name, error) in errors {
            table.insert(&**name, error)?;
        }
    }
    Ok(transaction.commit()?)
}
