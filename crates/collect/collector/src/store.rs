//! The collector's disk: what it has learned of its exporters, and the spool of deltas.
//!
//! Nothing here is needed for a right answer. Losing it costs partial windows, so a failing disk is
//! reported and retried, and never stops the collector.

use std::sync::Arc;

use floodwall_model::Time;
use floodwall_node::{Disk, DiskError, Frame};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::old_spool;
use crate::outbox::{DeltaId, SpoolChanges};

const NAME: &str = "collector";
/// The version of the tables below, and of what is encoded in them. Spooled deltas are in the wire format,
/// but a change to any other message must not cost a collector its database.
const FORMAT: u32 = 1;
/// When it was saved, and the postcard form of what was learned.
const LEARNED: TableDefinition<(), (i64, &[u8])> = TableDefinition::new("learned");
/// Shard, incarnation and sequence number; and the frame.
const SPOOL: TableDefinition<(u16, u64, u64), &[u8]> = TableDefinition::new("sketch_spool");
/// The same, as release 0.3.0 wrote it. It only ever shrinks.
const OLD_SPOOL: TableDefinition<(u16, u64, u64), &[u8]> = TableDefinition::new("spool");

/// What an earlier incarnation left.
#[derive(Default)]
pub(crate) struct Saved {
    pub(crate) learned: Option<(Time, Vec<u8>)>,
    pub(crate) spool: Vec<(DeltaId, Frame)>,
}

/// An open database. An error consumes it, because redb must be opened again after one.
pub(crate) struct Store(Arc<Database>);

impl Store {
    pub(crate) async fn open(disk: &Disk) -> Result<Self, DiskError> {
        Ok(Self(disk.open(NAME, FORMAT).await?))
    }

    /// Opens and reads it. A damaged file, as a copy from a running node can be, counts as a wiped one.
    pub(crate) async fn load(disk: &Disk) -> Result<(Self, Saved), DiskError> {
        let read = |database| {
            let store = Self(database);
            store.read().map(|saved| (store, saved))
        };
        disk.load(NAME, FORMAT, read).await
    }

    pub(crate) async fn save(
        self,
        disk: &Disk,
        learned: Option<(Time, Vec<u8>)>,
        spool: SpoolChanges,
    ) -> Result<Self, DiskError> {
        disk.offload(move || self.write(learned, spool).map(|()| self)).await.map_err(failed)
    }

    fn read(&self) -> Result<Saved, redb::Error> {
        let transaction = self.0.begin_read()?;
        let learned = match transaction.open_table(LEARNED) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(Saved::default()),
            table => table?.get(())?.map(|entry| (Time(entry.value().0), entry.value().1.to_vec())),
        };
        let mut spool = Vec::new();
        for (table, is_old) in [(SPOOL, false), (OLD_SPOOL, true)] {
            let table = match transaction.open_table(table) {
                Err(TableError::TableDoesNotExist(_)) => continue,
                table => table?,
            };
            for entry in table.iter()? {
                let (key, frame) = entry?;
                let (shard, incarnation, sequence) = key.value();
                let frame = if is_old {
                    old_spool::convert(frame.value())
                } else {
                    Some(Frame(frame.value().to_vec().into()))
                };
                // An empty frame is given up like any other that is damaged.
                spool.push((
                    DeltaId { shard, incarnation, sequence },
                    frame.unwrap_or(Frame(Default::default())),
                ));
            }
        }
        Ok(Saved { learned, spool })
    }

    fn write(&self, learned: Option<(Time, Vec<u8>)>, changes: SpoolChanges) -> Result<(), redb::Error> {
        let transaction = self.0.begin_write()?;
        if changes.clear {
            transaction.delete_table(SPOOL)?;
            transaction.delete_table(OLD_SPOOL)?;
        }
        {
            let mut table = transaction.open_table(LEARNED)?;
            if let Some((saved_at, bytes)) = learned {
                table.insert((), (saved_at.0, bytes.as_slice()))?;
            }
            let mut spool = transaction.open_table(SPOOL)?;
            for (id, frame) in changes.insert {
                spool.insert((id.shard, id.incarnation, id.sequence), &frame.0[..])?;
            }
            let mut old_spool = transaction.open_table(OLD_SPOOL)?;
            for id in changes.remove {
                old_spool.remove((id.shard, id.incarnation, id.sequence))?;
                spool.remove((id.shard, id.incarnation, id.sequence))?;
            }
        }
        Ok(transaction.commit()?)
    }
}

fn failed(source: redb::Error) -> DiskError {
    DiskError::Database { name: NAME.into(), source }
}
