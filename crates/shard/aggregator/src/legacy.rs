//! The windows that no collector may be there to send again, kept on disk until their minute is saved.
//!
//! After a restart of all replicas, the collectors send the counts of the unsaved minutes again, but a retired one never
//! returns, and one that has stopped may return too late. So a replica writes such windows as it would hand them to a sibling, and
//! takes them back in the same way at its start. A replica whose disk fails says so and goes on without.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Lineage};
use floodwall_node::{Disk, DiskError, Offloaded, ReopeningDatabase, stamp};
use floodwall_sketch::{Sketch, Snapshot};
use floodwall_wire::replica::WindowCopy;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::{Now, Replica};

const NAME: &str = "legacy";
/// Values are windows as they travel, so this rises with any change to [`WindowCopy`] or [`Sketch`].
const FORMAT: u32 = 1;
const WINDOWS: TableDefinition<Epoch, &[u8]> = TableDefinition::new("windows");
/// One write takes so many, so that a minute's windows are not all added up at once.
const AT_ONCE: usize = 8;

type Stored = Vec<(Epoch, (WindowCopy, Sketch))>;

pub(crate) struct Legacy {
    file: ReopeningDatabase,
    lineage: Lineage,
    /// The version of each window that has been written. `None` for those of an earlier life.
    written: BTreeMap<Epoch, Option<u64>>,
    write: Option<Offloaded<Result<(), DiskError>>>,
}

impl Legacy {
    /// Returns the windows of its earlier lives too.
    pub(crate) async fn open(disk: Disk, lineage: Lineage) -> (Self, Stored) {
        let stored = match disk.peek(NAME, FORMAT, move |database| read(&database, lineage)).await {
            Err(error) if error.is_absence() => Stored::new(),
            Err(error) => {
                drop(disk.set_aside(NAME, &format!("{error:?}")).await);
                Stored::new()
            }
            Ok(stored) => stored,
        };
        let written = stored.iter().map(|(epoch, _)| (*epoch, None)).collect();
        (Self { file: ReopeningDatabase::new(disk, NAME, FORMAT), lineage, written, write: None }, stored)
    }

    /// Starts a write, if the disk is not up to date and the last has ended.
    pub(crate) fn handle_tick(&mut self, replica: &mut Replica, now: Now) {
        match self.write.as_mut().map(Offloaded::try_take) {
            Some(None) => return,
            Some(Some(Err(error))) => {
                tracing::warn!(?error, "a retired collector's counts are only in memory until they are saved")
            }
            _ => {}
        }
        let count = self.written.len();
        self.written.retain(|epoch, _| replica.may_save(*epoch, now));
        let has_forgotten = self.written.len() < count;
        let is_new = |(epoch, version): &(Epoch, u64)| self.written.get(epoch) != Some(&Some(*version));
        let new = Vec::from_iter(replica.unrepeatable_windows(now).filter(is_new).take(AT_ONCE));
        self.write = (has_forgotten || !new.is_empty()).then(|| {
            let job = self.job(replica, &new);
            self.file.write(job)
        });
    }

    /// For a replica that stops. It blocks. In an upgrade, floods pass meanwhile, and the collectors are sure to return.
    pub(crate) fn write_last(&mut self, replica: &mut Replica, is_upgrade: bool, now: Now) {
        let is_new = |(epoch, version): &(Epoch, u64)| self.written.get(epoch) != Some(&Some(*version));
        let new = Vec::from_iter(replica.windows_to_leave(!is_upgrade, now).filter(is_new));
        let job = self.job(replica, &new);
        if let Some(Err(error)) = (!new.is_empty()).then(|| self.file.write_last(job)) {
            tracing::error!(?error, "cannot keep the windows whose minutes are not saved yet");
        }
    }

    /// What writes some more windows, and deletes those that have been forgotten.
    fn job(
        &mut self,
        replica: &mut Replica,
        new: &[(Epoch, u64)],
    ) -> impl FnOnce(&Database) -> Result<(), redb::Error> + use<> {
        self.written.extend(new.iter().map(|(epoch, version)| (*epoch, Some(*version))));
        let new = Vec::from_iter(new.iter().filter_map(|(epoch, _)| Some((*epoch, replica.export(*epoch)?))));
        let (kept, lineage) = (Vec::from_iter(self.written.keys().copied()), self.lineage);
        move |database| write(database, &new, &kept, lineage)
    }
}

fn read(database: &Database, lineage: Lineage) -> Result<Stored, redb::Error> {
    let table = match database.begin_read()?.open_table(WINDOWS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Stored::new()),
        _ if stamp::read(database)? != lineage => return Ok(Stored::new()),
        table => table?,
    };
    let each = table.iter()?.map(|entry| {
        let (epoch, sealed) = entry?;
        let (bytes, _) = (sealed.value().split_last_chunk())
            .filter(|(bytes, sum)| checksum(epoch.value(), bytes) == **sum)
            .ok_or_else(|| redb::Error::Corrupted("a window's checksum is wrong".into()))?;
        let window =
            postcard::from_bytes(bytes).map_err(|error| redb::Error::Corrupted(error.to_string()))?;
        Ok((epoch.value(), window))
    });
    each.collect()
}

/// `kept` is sorted.
fn write(
    database: &Database,
    new: &[(Epoch, (WindowCopy, Snapshot))],
    kept: &[Epoch],
    lineage: Lineage,
) -> Result<(), redb::Error> {
    let is_own = stamp::read(database)? == lineage;
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(WINDOWS)?;
        table.retain(|epoch, _| is_own && kept.binary_search(&epoch).is_ok())?;
        for (epoch, (copy, counts)) in new {
            let mut bytes = postcard::to_stdvec(&(copy, counts.sum())).expect("a window has a postcard form");
            bytes.extend(checksum(*epoch, &bytes));
            table.insert(epoch, &*bytes)?;
        }
    }
    stamp::write(&transaction, lineage)?;
    Ok(transaction.commit()?)
}

fn checksum(epoch: Epoch, bytes: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, epoch.cast_unsigned()).to_le_bytes()
}
