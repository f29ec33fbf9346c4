//! Keeps the periods of the profile of usual traffic on disk, so that a restart does not lose it.
//!
//! Losing them only makes matches less exact, so a failing disk costs a line in the log.

use floodwall_alarm::SavedPeriod;
use floodwall_node::{Disk, DiskError, Offloaded, ReopeningDatabase};
use floodwall_wire::alarm::PERIODS;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

const FORMAT: u32 = 1;
/// The postcard form of each period, by its number.
const SAVED: TableDefinition<i64, &[u8]> = TableDefinition::new("periods");

/// It is open only while it is read or written. Its cache would otherwise take nearly as much memory as the profile.
fn file(disk: &Disk) -> ReopeningDatabase {
    ReopeningDatabase::new(disk.clone(), "profile", FORMAT)
}

pub(crate) struct ProfileFile {
    disk: Disk,
    write: Option<Offloaded<Result<(), DiskError>>>,
}

impl ProfileFile {
    /// Returns what an earlier run has saved too.
    pub(crate) async fn open(disk: Disk) -> (Self, Vec<SavedPeriod>) {
        let periods = file(&disk).load(read).await.inspect_err(warn).unwrap_or_default();
        (Self { disk, write: None }, periods)
    }

    /// Saves a period in the background, unless the disk is still busy with the last.
    pub(crate) fn save(&mut self, period: SavedPeriod) {
        if let Some(write) = &mut self.write {
            let Some(written) = write.try_take() else { return };
            written.unwrap_or_else(|error| warn(&error));
        }
        self.write = Some(file(&self.disk).write(move |database| write(database, &period)));
    }
}

fn warn(error: &DiskError) {
    tracing::warn!(?error, "cannot keep the usual traffic on disk; detection goes on");
}

fn read(database: &Database) -> Result<Vec<SavedPeriod>, redb::Error> {
    let table = match database.begin_read()?.open_table(SAVED) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    let each = table.iter()?.map(|entry| {
        postcard::from_bytes(entry?.1.value()).map_err(|error| redb::Error::Corrupted(error.to_string()))
    });
    each.collect()
}

fn write(database: &Database, period: &SavedPeriod) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(SAVED)?;
        table.retain_in(..=period.number - i64::from(PERIODS), |_, _| false)?;
        table.retain_in(period.number.., |_, _| false)?;
        table.insert(period.number, &*postcard::to_stdvec(period).expect("it has a postcard form"))?;
    }
    Ok(transaction.commit()?)
}
