//! The archive's tables.
//!
//! A minute is stored whole, as the agreed bytes. Reading a day of those to draw one customer would mean
//! decoding hundreds of megabytes, so each replica also derives a small head and an [`index`] for each minute.
//! A series reads one head and usually one page of the index for each minute. Peaks are kept for each hour too,
//! so that only the ends of a range need whole minutes.
//!
//! Keys have no checksum, so every value names its minute. What is derived can be made again from the minutes, which is
//! also how an index of an earlier layout is replaced.

mod reading;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::{Count, Epoch, Plan, ShardId};
use floodwall_node::guarded;
use floodwall_wire::minutes::{Candidate, Inventory, Merit, Retention, Vote};
use floodwall_wire::query::{HeldPeaks, Peak, Peaks, Status, SubjectPeaks};
use floodwall_wire::routing::Routing;
use rangemap::RangeSet;
use redb::{
    Database, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition, TableError, WriteTransaction,
};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::index::{self, ByProtocol, add};
use crate::minute::{Minute, span};
use crate::peaks::Highest;
use crate::sealed::{seal, seal_extended, unseal, unseal_extended};
use crate::versions::Versions;

pub(crate) use self::reading::Suspect;

pub(crate) const NAME: &str = floodwall_node::ARCHIVE;
pub(crate) const FORMAT: u32 = 2;

const MINUTES: TableDefinition<Epoch, &[u8]> = TableDefinition::new("minutes");
const VOTES: TableDefinition<Epoch, &[u8]> = TableDefinition::new("votes");
/// This replica's own versions of minutes that have long waited to be saved.
const CANDIDATES: TableDefinition<Epoch, &[u8]> = TableDefinition::new("candidates");
const SUPERSEDED: TableDefinition<Epoch, ()> = TableDefinition::new("superseded");
const HEADS: TableDefinition<Epoch, &[u8]> = TableDefinition::new("heads");
const PAGES: TableDefinition<(Epoch, &[u8]), &[u8]> = TableDefinition::new("pages");
/// An earlier layout of the index. It is only ever deleted from.
const ROWS: TableDefinition<(Epoch, u8), &[u8]> = TableDefinition::new("rows");
const HOURLY_PEAKS: TableDefinition<Epoch, &[u8]> = TableDefinition::new("hourly_peaks");
/// Exists from the making of a database until it has been filled from both siblings.
const NEW: TableDefinition<(), ()> = TableDefinition::new("new");
const RETENTION: TableDefinition<(), &[u8]> = TableDefinition::new("retention");
/// The version of the plan up to which the saved minutes have their marks.
const CHECKED: TableDefinition<(), &[u8]> = TableDefinition::new("checked");

pub(crate) const HOUR: Epoch = 3600;
/// The version of the index, which earlier releases did not write.
const INDEX: u8 = 1;

/// Its record's addition is the minute's routing, [`INDEX`], and its rows' prints.
#[derive(Serialize, Deserialize)]
struct Head {
    start: Epoch,
    status: Status,
    shards: ShardId,
    by_protocol: [Count; 6],
    merit: Merit,
}

/// The peaks of some of an hour's minutes. It is its record's addition, which earlier releases did not write.
#[derive(Default, Serialize, Deserialize)]
struct Hour {
    minutes: BTreeSet<Epoch>,
    peaks: Peaks,
}

impl Hour {
    fn encode(&self) -> Bytes {
        seal_extended(&0u8, self)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let without_subjects = |_| {
            let (count, addition) = unseal_extended(bytes)?;
            Ok::<_, Error>((count, (addition, SubjectPeaks::unknown())))
        };
        let without_held = |_| {
            let (count, ((minutes, rows, pieces), by_subject)): (_, ((_, Vec<Peak>, _), _)) =
                unseal_extended(bytes).or_else(without_subjects)?;
            let peaks = Peaks { held: HeldPeaks::at_most(&rows), rows, pieces, by_subject };
            Ok::<_, Error>((count, Self { minutes, peaks }))
        };
        unseal_extended(bytes)
            .or_else(without_held)
            .ok()
            .and_then(|(rows, hour): (u8, _)| (rows == 0).then_some(hour))
    }
}

/// A minute's head and pages.
struct Derived {
    start: Epoch,
    head: Bytes,
    pages: Vec<(Vec<u8>, Bytes)>,
}

impl Derived {
    fn from(start: Epoch, minute: &Minute, plan: &Plan) -> Result<Self, Error> {
        let (Minute { status, shards, merit, .. }, summary) = (minute, minute.summary()?);
        let by_protocol = summary.rows().map(|(.., counts)| counts).fold(ByProtocol::default(), add);
        let head = Head { start, status: *status, shards: *shards, by_protocol, merit: *merit };
        let head = seal_extended(&head, &(&minute.routing, INDEX, minute.rows()));
        Ok(Self { start, head, pages: index::pages(start, &summary, &minute.owners, &plan.customers) })
    }

    /// It takes the place of whatever the minute had.
    fn write(&self, transaction: &WriteTransaction) -> Result<(), Error> {
        let start = self.start;
        transaction.open_table(HEADS)?.insert(start, &*self.head)?;
        transaction.open_table(ROWS)?.retain_in((start, 0)..=(start, u8::MAX), |_, _| false)?;
        let mut table = transaction.open_table(PAGES)?;
        table.retain_in((start, &[][..])..=(start, index::LAST_KEY), |_, _| false)?;
        for (key, page) in &self.pages {
            table.insert((start, &key[..]), &page[..])?;
        }
        Ok(())
    }
}

pub(crate) fn hour_of(epoch: Epoch) -> Epoch {
    epoch.saturating_sub(epoch.rem_euclid(HOUR))
}

/// What a store held when it was opened.
#[derive(Default)]
pub(crate) struct Contents {
    pub(crate) inventory: Inventory,
    pub(crate) versions: Versions,
    pub(crate) checked_through: u64,
    pub(crate) votes: Vec<(Epoch, Vote)>,
    pub(crate) candidates: Vec<(Epoch, Candidate)>,
    /// The saved minutes that have an earlier release's index.
    pub(crate) unindexed: RangeSet<Epoch>,
    /// It may hold minutes that the inventory does not list.
    pub(crate) has_bad_heads: bool,
}

#[derive(Clone)]
pub(crate) struct Store(Arc<Closing>);

/// Closing a database writes to it, and so can come upon damage too.
struct Closing(Option<Arc<Database>>);

impl Drop for Closing {
    fn drop(&mut self) {
        _ = guarded(|| Ok::<_, redb::Error>(self.0.take().map(drop)));
    }
}

impl Store {
    pub(crate) fn open(database: Arc<Database>) -> Result<(Self, Contents), redb::Error> {
        // A table that is not as this format defines it has had its name or its type damaged.
        let damage = |error| match error {
            TableError::Storage(error) => redb::Error::from(error),
            error => redb::Error::Corrupted(error.to_string()),
        };
        if matches!(database.begin_read()?.open_table(HEADS), Err(TableError::TableDoesNotExist(_))) {
            let transaction = database.begin_write()?;
            for table in [MINUTES, VOTES, HEADS, HOURLY_PEAKS] {
                transaction.open_table(table).map_err(damage)?;
            }
            transaction.open_table(SUPERSEDED).map_err(damage)?;
            transaction.open_table(ROWS).map_err(damage)?;
            transaction.open_table(PAGES).map_err(damage)?;
            transaction.open_table(NEW).map_err(damage)?;
            transaction.commit()?;
        }
        if matches!(database.begin_read()?.open_table(PAGES), Err(TableError::TableDoesNotExist(_))) {
            let mut transaction = database.begin_write()?;
            transaction.set_quick_repair(true);
            transaction.open_table(PAGES).map_err(damage)?;
            transaction.commit()?;
        }
        let transaction = database.begin_read()?;
        transaction.open_table(PAGES).map_err(damage)?;
        for table in [MINUTES, VOTES, HEADS, HOURLY_PEAKS] {
            transaction.open_table(table).map_err(damage)?;
        }
        transaction.open_table(ROWS).map_err(damage)?;
        let mut contents = Contents::default();
        contents.inventory.is_new = match transaction.open_table(NEW) {
            Err(TableError::TableDoesNotExist(_)) => false,
            table => table.map(|_| true).map_err(damage)?,
        };
        let value_of = |table: TableDefinition<(), &[u8]>| match transaction.open_table(table) {
            Err(TableError::TableDoesNotExist(_)) => Ok::<_, redb::Error>(Vec::new()),
            table => {
                Ok(table.map_err(damage)?.get(())?.map(|held| held.value().to_vec()).unwrap_or_default())
            }
        };
        // If these are damaged, the first comes back from a sibling and the second is worked out again.
        contents.inventory.retention = unseal(&value_of(RETENTION)?).unwrap_or_default();
        contents.checked_through = unseal(&value_of(CHECKED)?).unwrap_or_default();
        for entry in transaction.open_table(HEADS)?.iter()? {
            // A minute that is not listed here is fetched again.
            let (start, head) = entry?;
            if let Some(sound) = unseal::<Head>(head.value()).ok().filter(|head| head.start == start.value())
            {
                contents.versions.insert(sound.start, sound.merit);
                contents.inventory.saved.insert(span(start.value()));
                if !matches!(unseal_extended::<Head, (Routing, u8)>(head.value()), Ok((_, (_, INDEX)))) {
                    contents.unindexed.insert(span(start.value()));
                }
            } else {
                contents.has_bad_heads = true;
            }
        }
        for entry in transaction.open_table(SUPERSEDED).map_err(damage)?.iter()? {
            // No flipped bit leaves a multiple of 60. A mark that is lost comes back from a sibling.
            let start = entry?.0.value();
            contents.inventory.superseded.extend((start % 60 == 0).then(|| span(start)));
        }
        for entry in transaction.open_table(VOTES)?.iter()? {
            // A damaged vote is a forgotten one, which agreement allows for.
            let (start, vote) = entry.map(|(start, vote)| (start.value(), unseal::<Vote>(vote.value())))?;
            let vote = vote.ok().filter(|vote| Minute::decode(start, &vote.value).is_ok());
            contents.votes.extend(vote.map(|vote| (start, vote)));
        }
        match transaction.open_table(CANDIDATES) {
            Err(TableError::TableDoesNotExist(_)) => {}
            table => {
                for entry in table.map_err(damage)?.iter()? {
                    let (start, held) =
                        entry.map(|(start, held)| (start.value(), unseal::<Candidate>(held.value())))?;
                    let held = held.ok().filter(|held| Minute::decode(start, &held.value).is_ok());
                    contents.candidates.extend(held.map(|held| (start, held)));
                }
            }
        }
        Ok((Self(Arc::new(Closing(Some(database)))), contents))
    }

    fn database(&self) -> &Database {
        self.0.0.as_ref().expect("it is taken only as it is dropped")
    }

    fn view<T>(&self, look: impl FnOnce(&ReadTransaction) -> Result<T, Error>) -> Result<T, Error> {
        guarded(|| look(&self.database().begin_read()?))
    }

    /// Returns once the change is synced.
    fn write(&self, change: impl FnOnce(&WriteTransaction) -> Result<(), Error>) -> Result<(), Error> {
        guarded(|| {
            let mut transaction = self.database().begin_write()?;
            // Otherwise a restart after a crash walks a month of minutes.
            transaction.set_quick_repair(true);
            change(&transaction)?;
            Ok(transaction.commit()?)
        })
    }

    pub(crate) fn mark_filled(&self) -> Result<(), Error> {
        self.write(|transaction| Ok(transaction.delete_table(NEW).map(drop)?))
    }

    pub(crate) fn set_retention(&self, retention: Retention) -> Result<(), Error> {
        self.write(|transaction| {
            Ok(transaction.open_table(RETENTION)?.insert((), &*seal(&retention)).map(drop)?)
        })
    }

    pub(crate) fn set_checked_through(&self, version: u64) -> Result<(), Error> {
        self.write(|transaction| {
            Ok(transaction.open_table(CHECKED)?.insert((), &*seal(&version)).map(drop)?)
        })
    }

    pub(crate) fn vote(&self, start: Epoch, vote: &Vote) -> Result<(), Error> {
        self.write(|transaction| {
            transaction.open_table(VOTES)?.insert(start, &*seal(vote))?;
            Ok(())
        })
    }

    pub(crate) fn set_candidate(&self, start: Epoch, candidate: Option<&Candidate>) -> Result<(), Error> {
        self.write(|transaction| {
            let mut table = transaction.open_table(CANDIDATES)?;
            match candidate {
                Some(candidate) => table.insert(start, &*seal(candidate))?,
                None => table.remove(start)?,
            };
            Ok(())
        })
    }

    /// Stores the agreed bytes of a minute, and indexes them. They take the place of any others.
    pub(crate) fn save(&self, start: Epoch, value: &[u8], plan: &Plan) -> Result<(), Error> {
        let minute = Minute::decode(start, value)?;
        let derived = Derived::from(start, &minute, plan)?;
        self.write(|transaction| {
            transaction.open_table(MINUTES)?.insert(start, value)?;
            transaction.open_table(VOTES)?.remove(start)?;
            transaction.open_table(CANDIDATES)?.remove(start)?;
            let mut hours = transaction.open_table(HOURLY_PEAKS)?;
            let held = hours.get(hour_of(start))?.and_then(|held| Hour::decode(held.value()));
            // The peaks of a copy that is replaced cannot be taken out of its hour's, which are made again later.
            let held = held.filter(|hour| !hour.minutes.contains(&start));
            let (Hour { mut minutes, peaks }, mut highest) = (held.unwrap_or_default(), Highest::default());
            minutes.insert(start);
            highest.extend(peaks);
            highest.add_minute(start, minute, plan);
            hours.insert(hour_of(start), &*Hour { minutes, peaks: highest.into_peaks() }.encode())?;
            derived.write(transaction)
        })
    }

    /// Makes some minutes' heads and pages again.
    pub(crate) fn reindex(&self, minutes: &[(Epoch, Minute)], plan: &Plan) -> Result<(), Error> {
        let derived = minutes.iter().map(|(start, minute)| Derived::from(*start, minute, plan));
        let derived = derived.collect::<Result<Vec<_>, _>>()?;
        self.write(|transaction| derived.iter().try_for_each(|derived| derived.write(transaction)))
    }

    /// Replaces an hour's record with the peaks of these minutes of it.
    pub(crate) fn set_hour(&self, starts: &[Epoch], peaks: Peaks) -> Result<(), Error> {
        let hour = Hour { minutes: starts.iter().copied().collect(), peaks }.encode();
        self.write(|transaction| {
            transaction.open_table(HOURLY_PEAKS)?.insert(hour_of(starts[0]), &*hour)?;
            Ok(())
        })
    }

    pub(crate) fn supersede(&self, starts: &[Epoch]) -> Result<(), Error> {
        self.write(|transaction| {
            let mut table = transaction.open_table(SUPERSEDED)?;
            for start in starts {
                table.insert(start, ())?;
            }
            Ok(())
        })
    }

    /// Deletes everything about the minutes that start before `end`.
    pub(crate) fn delete_before(&self, end: Epoch) -> Result<(), Error> {
        self.write(|transaction| {
            for table in [MINUTES, VOTES, CANDIDATES, HEADS, HOURLY_PEAKS] {
                transaction.open_table(table)?.retain_in(..end, |_, _| false)?;
            }
            transaction.open_table(SUPERSEDED)?.retain_in(..end, |_, ()| false)?;
            transaction.open_table(PAGES)?.retain_in(..(end, &[][..]), |_, _| false)?;
            Ok(transaction.open_table(ROWS)?.retain_in(..(end, 0), |_, _| false)?)
        })
    }

    /// The agreed bytes of a minute that the inventory lists, and what they say.
    pub(crate) fn read(&self, start: Epoch) -> Result<(Bytes, Minute), Error> {
        self.view(|transaction| minute_in(transaction, start))
    }
}

fn minute_in(transaction: &ReadTransaction, start: Epoch) -> Result<(Bytes, Minute), Error> {
    let value =
        Bytes::copy_from_slice(transaction.open_table(MINUTES)?.get(start)?.ok_or(Error::Damaged)?.value());
    let minute = Minute::decode(start, &value)?;
    Ok((value, minute))
}

/// The database has an error type for each kind of call, and `?` converts only one step.
macro_rules! disk_errors {
    ($($error:ident),*) => {$(
        impl From<redb::$error> for Error {
            fn from(error: redb::$error) -> Self {
                Self::Disk(error.into())
            }
        }
    )*};
}
disk_errors!(TransactionError, TableError, StorageError, CommitError);
