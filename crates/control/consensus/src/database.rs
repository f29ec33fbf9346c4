//! A member's durable state, and its form in redb.

use std::collections::BTreeMap;

use bytes::Bytes;
use floodwall_model::NodeName;
use floodwall_wire::consensus::Mark;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Charter;
use crate::descent::Descent;
use crate::types::{Entry, LogId, SnapshotMeta, Vote, ballot, encode, position};

pub(crate) const NAME: &str = "raft";
/// Covers the commands and snapshots inside, too.
pub(crate) const FORMAT: u32 = 5;

const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
/// The latest [`Change`] of each kind that replaces a value.
const LATEST: TableDefinition<&str, &[u8]> = TableDefinition::new("latest");

/// One step of the durable state. Repeating a run of them changes nothing.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    Charter(Charter),
    Vote(Vote),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    Snapshot(SnapshotMeta, Bytes),
    /// The marks that this member holds for other controllers.
    Noted(BTreeMap<NodeName, Mark>),
    /// Removes the snapshot and every entry.
    Clear,
    Descent(Descent),
}

/// Everything in the database. Snapshots keep the log short enough to hold in memory.
#[derive(Clone, Default)]
pub(crate) struct Contents {
    pub(crate) descent: Descent,
    pub(crate) charter: Option<Charter>,
    pub(crate) vote: Option<Vote>,
    pub(crate) log: BTreeMap<u64, Entry>,
    pub(crate) purged: Option<LogId>,
    pub(crate) snapshot: Option<(SnapshotMeta, Bytes)>,
    pub(crate) noted: BTreeMap<NodeName, Mark>,
}

impl Contents {
    pub(crate) fn apply(&mut self, change: Change) {
        match change {
            Change::Charter(charter) => self.charter = Some(charter),
            Change::Descent(descent) => self.descent = descent,
            Change::Vote(vote) => self.vote = Some(vote),
            Change::Append(entries) => {
                self.log.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)));
            }
            Change::Truncate(from) => drop(self.log.split_off(&from)),
            Change::Purge(through) => {
                self.log = self.log.split_off(&(through.index + 1));
                self.purged = Some(through);
            }
            Change::Snapshot(meta, state) => self.snapshot = Some((meta, state)),
            Change::Noted(noted) => self.noted = noted,
            Change::Clear => (self.log, self.purged, self.snapshot) = Default::default(),
        }
    }

    /// The changes that turn any database into this one.
    pub(crate) fn as_changes(&self) -> Vec<Change> {
        let values = [
            Some(Change::Clear),
            Some(Change::Descent(self.descent.clone())),
            self.charter.clone().map(Change::Charter),
            self.vote.map(Change::Vote),
            self.purged.map(Change::Purge),
            self.snapshot.clone().map(|(meta, state)| Change::Snapshot(meta, state)),
        ];
        let log = [Change::Append(self.log.values().cloned().collect())];
        values.into_iter().flatten().chain(log).chain([Change::Noted(self.noted.clone())]).collect()
    }

    /// Whether the snapshot and the log together reach back to the first entry.
    fn has_beginning(&self) -> bool {
        let first_lacking = self.snapshot_id().map_or(0, |id| id.index + 1);
        let first_kept = self.log.keys().next().copied().or(self.purged.map(|id| id.index + 1));
        first_kept.is_none_or(|first| first <= first_lacking)
    }

    pub(crate) fn last_log_id(&self) -> Option<LogId> {
        self.log.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    pub(crate) fn snapshot_id(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id)
    }

    pub(crate) fn mark(&self) -> Mark {
        Mark {
            ballot: self.vote.map(|vote| ballot(&vote.leader_id)).unwrap_or_default(),
            log: position(self.last_log_id().max(self.snapshot_id()).as_ref()),
        }
    }
}

/// A value with a checksum of its own. redb checks its pages only at a start, and would copy a page that was damaged since
/// under a fresh checksum.
fn seal(value: &impl Serialize) -> Vec<u8> {
    let bytes = encode(value);
    [&bytes, &xxh3_64(&bytes).to_le_bytes()[..]].concat()
}

fn unseal<T: DeserializeOwned>(stored: &[u8]) -> Result<T, redb::Error> {
    let (value, sum) =
        postcard::take_from_bytes(stored).map_err(|error| redb::Error::Corrupted(error.to_string()))?;
    let is_sound = sum == xxh3_64(&stored[..stored.len() - sum.len()]).to_le_bytes();
    is_sound.then_some(value).ok_or_else(|| redb::Error::Corrupted("a value fails its checksum".into()))
}

pub(crate) fn read(database: &Database) -> Result<Contents, redb::Error> {
    let transaction = database.begin_read()?;
    match transaction.open_table(LATEST) {
        Err(TableError::TableDoesNotExist(_)) => Ok(Contents::default()),
        latest => read_tables(&latest?, &transaction.open_table(LOG)?),
    }
}

pub(crate) fn read_in(transaction: &WriteTransaction) -> Result<Contents, redb::Error> {
    read_tables(&transaction.open_table(LATEST)?, &transaction.open_table(LOG)?)
}

fn read_tables(
    latest: &impl ReadableTable<&'static str, &'static [u8]>,
    log: &impl ReadableTable<u64, &'static [u8]>,
) -> Result<Contents, redb::Error> {
    let mut contents = Contents::default();
    for row in latest.iter()? {
        contents.apply(unseal(row?.1.value())?);
    }
    for row in log.iter()? {
        let (index, entry) = row?;
        let entry: Entry = unseal(entry.value())?;
        if entry.log_id.index != index.value() {
            return Err(redb::Error::Corrupted("an entry is not in its place".into()));
        }
        contents.log.insert(index.value(), entry);
    }
    if !contents.has_beginning() {
        return Err(redb::Error::Corrupted("the log has no beginning".into()));
    }
    Ok(contents)
}

/// Writes the changes in one synced transaction.
pub(crate) fn write(database: &Database, changes: &[Change]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    write_in(&transaction, changes)?;
    Ok(transaction.commit()?)
}

pub(crate) fn write_in(transaction: &WriteTransaction, changes: &[Change]) -> Result<(), redb::Error> {
    let mut log = transaction.open_table(LOG)?;
    let mut latest = transaction.open_table(LATEST)?;
    for change in changes {
        let key = match change {
            Change::Append(entries) => {
                for entry in entries {
                    log.insert(entry.log_id.index, &*seal(entry))?;
                }
                continue;
            }
            Change::Truncate(from) => {
                log.retain_in(*from.., |_, _| false)?;
                continue;
            }
            Change::Clear => {
                log.retain(|_, _| false)?;
                latest.retain(|key, _| !["purged", "snapshot"].contains(&key))?;
                continue;
            }
            Change::Purge(through) => {
                log.retain_in(..=through.index, |_, _| false)?;
                "purged"
            }
            Change::Charter(_) => "charter",
            Change::Descent(_) => "descent",
            Change::Vote(_) => "vote",
            Change::Snapshot(..) => "snapshot",
            Change::Noted(_) => "noted",
        };
        latest.insert(key, &*seal(change))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use redb::backends::InMemoryBackend;

    use super::*;
    use crate::types::LeaderId;

    #[test]
    fn an_entry_that_was_damaged_under_a_sound_page_counts_as_damaged() {
        let entry =
            Entry { log_id: LogId::new(LeaderId { term: 1, node_id: 0 }, 0), payload: EntryPayload::Blank };
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        write(&database, &[Change::Append(vec![entry.clone()])]).unwrap();
        let log = database.begin_read().unwrap().open_table(LOG).unwrap();
        let stored = log.get(0).unwrap().unwrap().value().to_vec();
        let opens_with = |index: u64, bytes: &[u8]| {
            let transaction = database.begin_write().unwrap();
            transaction.open_table(LOG).unwrap().insert(index, bytes).unwrap();
            transaction.commit().unwrap();
            read(&database).is_ok()
        };
        for bit in 0..stored.len() * 8 {
            let mut damaged = stored.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!opens_with(0, &damaged), "bit {bit}");
        }
        assert!(!opens_with(0, &encode(&entry)), "with no checksum");
        assert!(opens_with(0, &stored) && !opens_with(1, &stored));
    }

    #[test]
    fn a_log_with_no_beginning_counts_as_damaged() {
        let id = |index| LogId::new(LeaderId { term: 1, node_id: 0 }, index);
        let entry = |index| Change::Append(vec![Entry { log_id: id(index), payload: EntryPayload::Blank }]);
        let snapshot =
            Change::Snapshot(SnapshotMeta { last_log_id: Some(id(6)), ..Default::default() }, Bytes::new());
        for (changes, is_whole) in [
            (vec![entry(0), entry(1)], true),
            (vec![snapshot, Change::Purge(id(6)), entry(7)], true),
            (vec![entry(7)], false),
            (vec![Change::Purge(id(6))], false),
        ] {
            let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
            write(&database, &changes).unwrap();
            assert_eq!(matches!(read(&database), Err(redb::Error::Corrupted(_))), !is_whole);
        }
    }
}
