//! The archive's tables.
//!
//! A minute is stored whole, as the agreed bytes. Reading a day of those to draw one customer would mean
//! decoding hundreds of megabytes, so each replica also derives a small head and an [`index`] for each minute.
//! A series reads one head and usually one page of the index for each minute. Peaks are kept for each hour too,
//! so that only the ends of a range need whole minutes.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::{Count, Epoch, ShardId};
use floodwall_wire::minutes::{Inventory, Merit, Vote};
use floodwall_wire::query::{Peak, Point, Status, Subject};
use ipnet::IpNet;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError, WriteTransaction};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::index::{self, ByProtocol, add};
use crate::minute::{Minute, span};
use crate::sealed::{seal, seal_extended, unseal, unseal_extended};
use crate::sums::raise_peak;

pub(crate) const NAME: &str = floodwall_node::ARCHIVE;
pub(crate) const FORMAT: u32 = 1;

const MINUTES: TableDefinition<Epoch, &[u8]> = TableDefinition::new("minutes");
const VOTES: TableDefinition<Epoch, &[u8]> = TableDefinition::new("votes");
const SUPERSEDED: TableDefinition<Epoch, ()> = TableDefinition::new("superseded");
const HEADS: TableDefinition<Epoch, &[u8]> = TableDefinition::new("heads");
const PAGES: TableDefinition<(Epoch, &[u8]), &[u8]> = TableDefinition::new("pages");
/// The index of the minutes that version 0.3.0 saved: their rows, dealt into buckets by customer.
const ROWS: TableDefinition<(Epoch, u8), &[u8]> = TableDefinition::new("rows");
const HOURLY_PEAKS: TableDefinition<Epoch, &[u8]> = TableDefinition::new("hourly_peaks");

const HOUR: Epoch = 3600;
const BUCKETS: u64 = 64;

/// Its record's addition is the minute's routing.
#[derive(Serialize, Deserialize)]
struct Head {
    start: Epoch,
    status: Status,
    shards: ShardId,
    by_protocol: [Count; 6],
    merit: Merit,
}

type Bucket = Vec<(String, IpNet, [Count; 6])>;

fn bucket_of(customer: &str) -> u8 {
    (xxh3_64(customer.as_bytes()) % BUCKETS) as u8
}

fn hour_of(epoch: Epoch) -> Epoch {
    epoch.saturating_sub(epoch.rem_euclid(HOUR))
}

/// What a store held when it was opened.
pub(crate) struct Contents {
    pub(crate) inventory: Inventory,
    pub(crate) votes: Vec<(Epoch, Vote)>,
}

#[derive(Clone)]
pub(crate) struct Store(Arc<Database>);

impl Store {
    pub(crate) fn open(database: Arc<Database>) -> Result<(Self, Contents), redb::Error> {
        let store = Self(database);
        // A table that is not as this format defines it has had its name or its type damaged.
        let damage = |error| match error {
            TableError::Storage(error) => redb::Error::from(error),
            error => redb::Error::Corrupted(error.to_string()),
        };
        if matches!(store.0.begin_read()?.open_table(HEADS), Err(TableError::TableDoesNotExist(_))) {
            let transaction = store.0.begin_write()?;
            for table in [MINUTES, VOTES, HEADS, HOURLY_PEAKS] {
                transaction.open_table(table).map_err(damage)?;
            }
            transaction.open_table(SUPERSEDED).map_err(damage)?;
            transaction.open_table(ROWS).map_err(damage)?;
            transaction.commit()?;
        }
        if matches!(store.0.begin_read()?.open_table(PAGES), Err(TableError::TableDoesNotExist(_))) {
            let transaction = store.0.begin_write()?;
            transaction.open_table(PAGES).map_err(damage)?;
            transaction.commit()?;
        }
        let transaction = store.0.begin_read()?;
        transaction.open_table(PAGES).map_err(damage)?;
        for table in [MINUTES, VOTES, HEADS, HOURLY_PEAKS] {
            transaction.open_table(table).map_err(damage)?;
        }
        transaction.open_table(ROWS).map_err(damage)?;
        let mut contents = Contents { inventory: Inventory::default(), votes: Vec::new() };
        for entry in transaction.open_table(HEADS)?.iter()? {
            // Keys have no checksum. A minute that is not listed here is fetched again.
            let (start, head) = entry?;
            if unseal::<Head>(head.value()).is_ok_and(|head| head.start == start.value()) {
                contents.inventory.saved.insert(span(start.value()));
            }
        }
        for entry in transaction.open_table(SUPERSEDED).map_err(damage)?.iter()? {
            contents.inventory.superseded.insert(span(entry?.0.value()));
        }
        for entry in transaction.open_table(VOTES)?.iter()? {
            // A damaged vote is a forgotten one, which agreement allows for.
            let (start, vote) = entry?;
            contents.votes.extend(unseal(vote.value()).ok().map(|vote| (start.value(), vote)));
        }
        Ok((store, contents))
    }

    /// Returns once the change is synced.
    fn write(&self, change: impl FnOnce(&WriteTransaction) -> Result<(), Error>) -> Result<(), Error> {
        let mut transaction = self.0.begin_write()?;
        // Otherwise a restart after a crash walks a month of minutes.
        transaction.set_quick_repair(true);
        change(&transaction)?;
        Ok(transaction.commit()?)
    }

    pub(crate) fn vote(&self, start: Epoch, vote: &Vote) -> Result<(), Error> {
        self.write(|transaction| {
            transaction.open_table(VOTES)?.insert(start, &*seal(vote))?;
            Ok(())
        })
    }

    /// Stores the agreed bytes of a minute, and indexes them.
    pub(crate) fn save(&self, start: Epoch, value: &[u8]) -> Result<(), Error> {
        let minute = Minute::decode(start, value)?;
        let Minute { status, shards, merit, .. } = minute;
        let summary = minute.summary()?;
        let rows = Vec::from_iter(summary.rows());
        let by_protocol = rows.iter().map(|(.., counts)| *counts).fold(ByProtocol::default(), add);
        let (head, pages) =
            (Head { start, status, shards, by_protocol, merit }, index::pages(rows.into_iter()));
        self.write(|transaction| {
            transaction.open_table(MINUTES)?.insert(start, value)?;
            transaction.open_table(VOTES)?.remove(start)?;
            transaction.open_table(HEADS)?.insert(start, &*seal_extended(&head, &minute.routing))?;
            raise_hour(transaction, hour_of(start), &minute.peaks)?;
            // A minute is saved again when its first copy has proved damaged.
            transaction.open_table(ROWS)?.retain_in((start, 0)..=(start, u8::MAX), |_, _| false)?;
            let mut table = transaction.open_table(PAGES)?;
            table.retain_in((start, &[][..])..=(start, index::LAST_KEY), |_, _| false)?;
            for (key, page) in &pages {
                table.insert((start, &key[..]), &page[..])?;
            }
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
            for table in [MINUTES, VOTES, HEADS, HOURLY_PEAKS] {
                transaction.open_table(table)?.retain_in(..end, |_, _| false)?;
            }
            transaction.open_table(SUPERSEDED)?.retain_in(..end, |_, ()| false)?;
            transaction.open_table(PAGES)?.retain_in(..(end, &[][..]), |_, _| false)?;
            Ok(transaction.open_table(ROWS)?.retain_in(..(end, 0), |_, _| false)?)
        })
    }

    /// The agreed bytes of a minute that the inventory lists, and what they say.
    pub(crate) fn read(&self, start: Epoch) -> Result<(Bytes, Minute), Error> {
        let table = self.0.begin_read()?.open_table(MINUTES)?;
        let value = Bytes::copy_from_slice(table.get(start)?.ok_or(Error::Damaged)?.value());
        let minute = Minute::decode(start, &value)?;
        Ok((value, minute))
    }

    /// Checks every record of a minute.
    pub(crate) fn verify(&self, start: Epoch) -> Result<(), Error> {
        self.read(start)?;
        self.merit(start)?;
        if let Some(hour) = self.0.begin_read()?.open_table(HOURLY_PEAKS)?.get(hour_of(start))? {
            unseal::<Vec<Peak>>(hour.value())?;
        }
        for entry in self.0.begin_read()?.open_table(ROWS)?.range((start, 0)..(start + 1, 0))? {
            unseal::<Bucket>(entry?.1.value())?;
        }
        for entry in
            self.0.begin_read()?.open_table(PAGES)?.range((start, &[][..])..=(start, index::LAST_KEY))?
        {
            unseal::<(usize, Bytes)>(entry?.1.value())?;
        }
        // This fails if the minute has no index at all.
        self.series(&Subject::Customer(String::new()), span(start)).map(drop)
    }

    pub(crate) fn merit(&self, start: Epoch) -> Result<Merit, Error> {
        let table = self.0.begin_read()?.open_table(HEADS)?;
        Ok(unseal::<Head>(table.get(start)?.ok_or(Error::Damaged)?.value())?.merit)
    }

    pub(crate) fn series(&self, subject: &Subject, starts: Range<Epoch>) -> Result<Vec<Point>, Error> {
        let transaction = self.0.begin_read()?;
        let (pages, buckets) = (transaction.open_table(PAGES)?, transaction.open_table(ROWS)?);
        let (keys, mut reader) = (index::keys_of(subject), index::Reader::default());
        let mut points = Vec::new();
        for entry in transaction.open_table(HEADS)?.range(starts)? {
            let (key, head) = entry?;
            let (Head { start, status, shards, by_protocol, .. }, routing) = unseal_extended(head.value())?;
            // Under a damaged key, it would stand beside the copy that was fetched in its place.
            if key.value() != start {
                continue;
            }
            let mut point = Point { epoch: start, status, shards, routing, by_protocol };
            if let Some(keys) = &keys {
                point.by_protocol = match sum_of_pages(&pages, &mut reader, start, keys)? {
                    Some(sum) => sum,
                    None if by_protocol == ByProtocol::default() => by_protocol,
                    None => sum_of_buckets(&buckets, start, subject, keys)?,
                };
            }
            points.push(point);
        }
        Ok(points)
    }

    pub(crate) fn peaks(&self, starts: Range<Epoch>) -> Result<Vec<Peak>, Error> {
        let transaction = self.0.begin_read()?;
        let (hours, minutes) = (transaction.open_table(HOURLY_PEAKS)?, transaction.open_table(MINUTES)?);
        let mut peaks = BTreeMap::new();
        let mut from = starts.start;
        while from < starts.end {
            let to = starts.end.min(hour_of(from).saturating_add(HOUR));
            match hours.get(from)? {
                Some(hour) if to - from == HOUR => {
                    unseal::<Vec<Peak>>(hour.value())?
                        .into_iter()
                        .for_each(|peak| raise_peak(&mut peaks, peak));
                }
                _ => raise_by_minutes(&mut peaks, &minutes, from..to)?,
            }
            from = to;
        }
        Ok(peaks.into_values().collect())
    }
}

/// `None` if the minute has no pages.
fn sum_of_pages(
    pages: &impl ReadableTable<(Epoch, &'static [u8]), &'static [u8]>,
    reader: &mut index::Reader,
    start: Epoch,
    keys: &RangeInclusive<Vec<u8>>,
) -> Result<Option<ByProtocol>, Error> {
    let mut sum = None;
    for entry in pages.range((start, &keys.start()[..])..=(start, index::LAST_KEY))? {
        let (key, page) = entry?;
        sum = Some(add(sum.unwrap_or_default(), reader.sum(page.value(), keys)?));
        if key.value().1 >= &keys.end()[..] {
            break;
        }
    }
    Ok(sum)
}

/// The same for a minute that version 0.3.0 saved. One that had traffic and has no bucket has lost its index.
fn sum_of_buckets(
    buckets: &impl ReadableTable<(Epoch, u8), &'static [u8]>,
    start: Epoch,
    subject: &Subject,
    keys: &RangeInclusive<Vec<u8>>,
) -> Result<ByProtocol, Error> {
    buckets.range((start, 0)..=(start, u8::MAX))?.next().ok_or(Error::Damaged)??;
    let (first, last) = match subject {
        Subject::Customer(customer) | Subject::Row { customer, .. } => {
            (bucket_of(customer), bucket_of(customer))
        }
        Subject::Carrier | Subject::Network(_) => (0, u8::MAX),
    };
    let mut sum = ByProtocol::default();
    for entry in buckets.range((start, first)..=(start, last))? {
        for (customer, prefix, counts) in unseal::<Bucket>(entry?.1.value())? {
            if index::keys_of_row(&customer, prefix).iter().any(|key| keys.contains(key)) {
                sum = add(sum, counts);
            }
        }
    }
    Ok(sum)
}

fn raise_by_minutes(
    peaks: &mut BTreeMap<IpNet, Peak>,
    minutes: &impl ReadableTable<Epoch, &'static [u8]>,
    starts: Range<Epoch>,
) -> Result<(), Error> {
    for entry in minutes.range(starts)? {
        let (start, value) = entry?;
        Minute::decode(start.value(), value.value())?
            .peaks
            .into_iter()
            .for_each(|peak| raise_peak(peaks, peak));
    }
    Ok(())
}

/// Raises an hour's peaks by those of one of its minutes. A damaged hour is made again from its minutes.
fn raise_hour(transaction: &WriteTransaction, hour: Epoch, minute: &[Peak]) -> Result<(), Error> {
    let mut hours = transaction.open_table(HOURLY_PEAKS)?;
    let held = hours.remove(hour)?.and_then(|held| unseal::<Vec<Peak>>(held.value()).ok());
    let mut peaks = BTreeMap::new();
    match held {
        Some(held) => held.into_iter().chain(minute.to_vec()).for_each(|peak| raise_peak(&mut peaks, peak)),
        None => match raise_by_minutes(&mut peaks, &transaction.open_table(MINUTES)?, hour..hour + HOUR) {
            Err(Error::Damaged) => return Ok(()),
            result => result?,
        },
    }
    hours.insert(hour, &*seal(&peaks.into_values().collect::<Vec<_>>()))?;
    Ok(())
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
