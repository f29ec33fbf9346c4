//! The collector's disk: what it has learned of its exporters, and the spool of deltas.
//!
//! Nothing here is needed for a right answer. Losing it costs partial windows, so a failing disk is
//! reported and retried, and never stops the collector.

use std::sync::Arc;

use floodwall_model::Time;
use floodwall_node::{Disk, DiskError, Frame};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::outbox::{DeltaId, SavedMinutes, SpoolChanges};

const NAME: &str = "collector";
/// The version of the tables below, and of what is encoded in them. Spooled deltas are in the wire format,
/// but a change to any other message must not cost a collector its database.
const FORMAT: u32 = 4;
/// When it was saved, and the postcard form of what was learned.
const LEARNED: TableDefinition<(), (i64, &[u8])> = TableDefinition::new("learned");
/// Shard, incarnation and sequence number; and the frame.
const SPOOL: TableDefinition<(u16, u64, u64), &[u8]> = TableDefinition::new("sketch_spool");
/// A shard and the start of a run of its saved minutes; and the end of that run.
const MINUTES: TableDefinition<(u16, i64), i64> = TableDefinition::new("saved_minutes");

/// What an earlier incarnation left.
#[derive(Default)]
pub(crate) struct Saved {
    pub(crate) learned: Option<(Time, Vec<u8>)>,
    pub(crate) spool: Vec<(DeltaId, Frame)>,
    pub(crate) minutes: SavedMinutes,
}

/// An open database. An error consumes it, because redb must be opened again after one.
#[derive(Clone)]
pub(crate) struct Store(Arc<Database>);

impl Store {
    pub(crate) async fn open(disk: &Disk) -> Result<Self, DiskError> {
        Ok(Self(disk.open(NAME, FORMAT).await?))
    }

    /// Opens and reads it. A damaged file, as a copy from a running node can be, counts as a wiped one.
    pub(crate) async fn load(disk: &Disk) -> Result<(Option<Self>, Saved), DiskError> {
        let (database, saved) = disk.read(NAME, FORMAT, Self::read).await?;
        Ok((database.map(Self), saved))
    }

    pub(crate) async fn save(
        self,
        disk: &Disk,
        learned: Option<(Time, Vec<u8>)>,
        spool: SpoolChanges,
    ) -> Result<Self, DiskError> {
        disk.offload(move || self.write(learned, spool).map(|()| self)).await.map_err(failed)
    }

    fn read(database: &Database) -> Result<Saved, redb::Error> {
        let transaction = database.begin_read()?;
        let learned = match transaction.open_table(LEARNED) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(Saved::default()),
            table => table?.get(())?.map(|entry| (Time(entry.value().0), entry.value().1.to_vec())),
        };
        let mut spool = Vec::new();
        for entry in transaction.open_table(SPOOL)?.iter()? {
            let (key, frame) = entry?;
            let (shard, incarnation, sequence) = key.value();
            spool.push((DeltaId { shard, incarnation, sequence }, Frame(frame.value().to_vec().into())));
        }
        let mut minutes = SavedMinutes::new();
        for entry in transaction.open_table(MINUTES)?.iter()? {
            let (key, end) = entry?;
            let (shard, start) = key.value();
            minutes.entry(shard).or_default().extend(Some(start..end.value()).filter(|run| !run.is_empty()));
        }
        Ok(Saved { learned, spool, minutes })
    }

    /// Blocks.
    pub(crate) fn write(
        &self,
        learned: Option<(Time, Vec<u8>)>,
        changes: SpoolChanges,
    ) -> Result<(), redb::Error> {
        let transaction = self.0.begin_write()?;
        if changes.clear {
            transaction.delete_table(SPOOL)?;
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
            for id in changes.remove {
                spool.remove((id.shard, id.incarnation, id.sequence))?;
            }
            let mut minutes = transaction.open_table(MINUTES)?;
            minutes.retain(|_, _| changes.saved.is_none())?;
            for (shard, runs) in changes.saved.unwrap_or_default() {
                for run in runs {
                    minutes.insert((shard, run.start), run.end)?;
                }
            }
        }
        Ok(transaction.commit()?)
    }
}

fn failed(source: redb::Error) -> DiskError {
    DiskError::Database { name: NAME.into(), source }
}
