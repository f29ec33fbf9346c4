//! The records' tables.
//!
//! Curves are kept by minute and then by attack. A save therefore writes neighbouring pages however many attacks
//! there are, and old curves go as one range.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Epoch, NodeName, RuleId, Time};
use ipnet::IpNet;
use rangemap::RangeSet;
use redb::{
    Database, Error, Key, ReadTransaction, ReadableDatabase, ReadableTable, Table, TableDefinition,
    TableError, WriteTransaction,
};
use serde::de::DeserializeOwned;

use crate::curve::{Curve, Steps};
use crate::packing::{pack, seal, unpack, unseal};
use crate::record::{Details, Head, Record};
use crate::search::Search;
use crate::totals::Sums;

pub(crate) const NAME: &str = "attacks";
pub(crate) const FORMAT: u32 = 4;

/// A time, and an attack's id.
type IndexKey = (i64, &'static str);
type Definition = TableDefinition<'static, IndexKey, &'static [u8]>;

/// By the attack's beginning.
const HEADS: Definition = TableDefinition::new("heads");
const DETAILS: Definition = TableDefinition::new("details");
/// By the minute's first second.
const CURVES: Definition = TableDefinition::new("curves");
/// When the latest attack with each id began.
const BEGINNINGS: TableDefinition<&str, i64> = TableDefinition::new("beginnings");
/// The bytes of all values.
const SIZE: TableDefinition<(), u64> = TableDefinition::new("size");
/// Has an entry from the making of a database until it has been filled from both other controllers.
const NEW: TableDefinition<(), ()> = TableDefinition::new("new");
/// When it last copied from each other controller. That is true of this file, however old it is.
const COPIED_TO: TableDefinition<&str, i64> = TableDefinition::new("copied to");
/// The minutes in which this controller has run, by their first second.
const LIVED: TableDefinition<Epoch, ()> = TableDefinition::new("lived");

fn head_at(
    table: &impl ReadableTable<IndexKey, &'static [u8]>,
    key: (i64, &str),
) -> Result<Option<Head>, Error> {
    table.get(key)?.map(|bytes| unseal(key, bytes.value())).transpose()
}

fn unpacked<T: DeserializeOwned>(
    table: &impl ReadableTable<IndexKey, &'static [u8]>,
    key: (i64, &str),
) -> Result<Option<T>, Error> {
    table.get(key)?.map(|bytes| unpack(key, bytes.value())).transpose()
}

fn minute_of(epoch: Epoch) -> Epoch {
    epoch - epoch.rem_euclid(60)
}

/// What a stored record comes to with some news, and the minutes of its curve that the news touches.
fn combine(
    held: Option<Record>,
    mut news: Record,
    curves: &impl ReadableTable<IndexKey, &'static [u8]>,
) -> Result<(Record, BTreeMap<Epoch, Curve>), Error> {
    let (seconds, mut minutes) = (Vec::from_iter(std::mem::take(&mut news.curve.0)), BTreeMap::new());
    // The sums are always those of the curve as it is kept here.
    news.head.totals.sums = Sums::default();
    let last = seconds.last().map(|(epoch, _)| *epoch).max(news.head.totals.flood.map(|(_, last)| last));
    let mut record = match held {
        // A restored ledger can hold an attack that has ended. What comes after that end is no part of it.
        Some(held) if held.head.ends_before(&news.head, last) => return Ok((held, minutes)),
        held => held.into_iter().fold(news, |news, held| held.merge(news)),
    };
    let Head { id, began_at, totals, .. } = &mut record.head;
    for in_minute in seconds.chunk_by(|a, b| minute_of(a.0) == minute_of(b.0)) {
        let minute = minute_of(in_minute[0].0);
        let mut curve: Curve = unpacked(curves, (minute, id))?.unwrap_or_default();
        let before = Sums::of(&curve, began_at.epoch());
        curve.merge(in_minute.iter().copied());
        totals.sums.replace(&before, Sums::of(&curve, began_at.epoch()));
        totals.extend(&curve, began_at.epoch());
        minutes.insert(minute, curve);
    }
    record
        .details
        .iter()
        .for_each(|details| record.head.gist.set_vectors(&details.vectors, &record.head.totals));
    Ok((record, minutes))
}

pub(crate) struct Writer<'a> {
    heads: Table<'a, IndexKey, &'static [u8]>,
    details: Table<'a, IndexKey, &'static [u8]>,
    curves: Table<'a, IndexKey, &'static [u8]>,
    beginnings: Table<'a, &'static str, i64>,
    size: u64,
    outlived: Vec<(IpNet, RuleId)>,
}

pub(crate) fn write(
    database: &Database,
    change: impl FnOnce(&mut Writer<'_>) -> Result<(), Error>,
) -> Result<(), Error> {
    let transaction: WriteTransaction = database.begin_write()?;
    {
        let mut size = transaction.open_table(SIZE)?;
        let mut writer = Writer {
            heads: transaction.open_table(HEADS)?,
            details: transaction.open_table(DETAILS)?,
            curves: transaction.open_table(CURVES)?,
            beginnings: transaction.open_table(BEGINNINGS)?,
            size: size.get(())?.map_or(0, |size| size.value()),
            outlived: Vec::new(),
        };
        change(&mut writer)?;
        size.insert((), writer.size)?;
    }
    Ok(transaction.commit()?)
}

/// Sets or removes a value, and keeps `size` in step.
fn put<K: Key>(
    table: &mut Table<'_, K, &'static [u8]>,
    size: &mut u64,
    key: K::SelfType<'_>,
    value: Option<&[u8]>,
) -> Result<(), Error> {
    let old = match value {
        Some(value) => table.insert(key, value)?,
        None => table.remove(key)?,
    };
    *size = (*size + value.map_or(0, <[u8]>::len) as u64)
        .saturating_sub(old.map_or(0, |old| old.value().len()) as u64);
    Ok(())
}

impl Writer<'_> {
    pub(crate) fn without_curve(&self, id: &str) -> Result<Option<Record>, Error> {
        let Some(key) = self.beginnings.get(id)?.map(|at| (at.value(), id)) else { return Ok(None) };
        let details = unpacked(&self.details, key)?;
        Ok(head_at(&self.heads, key)?.map(|head| Record { head, details, curve: Curve::default() }))
    }

    pub(crate) fn merge(&mut self, news: Record) -> Result<(), Error> {
        let (id, goes_on) = (news.head.id.clone(), news.head.ended_at.is_none());
        let key = (news.head.began_at.0, &*id);
        let details = if news.details.is_some() { unpacked(&self.details, key)? } else { None };
        let held = head_at(&self.heads, key)?.map(|head| Record {
            head,
            details: details.clone(),
            curve: Curve::default(),
        });
        let (Record { head, details: merged, .. }, minutes) = combine(held, news, &self.curves)?;
        self.outlived.extend((goes_on && head.ended_at.is_some()).then(|| (head.target, id.clone())));
        if self.beginnings.get(&*id)?.is_none_or(|latest| latest.value() < key.0) {
            self.beginnings.insert(&*id, key.0)?;
        }
        for (minute, curve) in minutes {
            put(&mut self.curves, &mut self.size, (minute, &id), Some(&pack((minute, &id), &curve)))?;
        }
        if let Some(details) = merged.filter(|merged| Some(merged) != details.as_ref()) {
            put(&mut self.details, &mut self.size, key, Some(&pack(key, &details)))?;
        }
        put(&mut self.heads, &mut self.size, key, Some(&seal(key, &head)))
    }

    fn delete(&mut self, ids: &BTreeSet<String>) -> Result<(), Error> {
        for table in [&mut self.heads, &mut self.details, &mut self.curves] {
            table.retain(|(_, id), bytes| {
                let stays = !ids.contains(id);
                self.size = self.size.saturating_sub(if stays { 0 } else { bytes.len() as u64 });
                stays
            })?;
        }
        Ok(self.beginnings.retain(|id, _| !ids.contains(id))?)
    }

    /// Deletes the attacks that were over by `cutoff`, and the earlier minutes of the others.
    fn delete_before(&mut self, cutoff: Time) -> Result<(), Error> {
        let mut over = Vec::new();
        for entry in self.heads.range(..(cutoff.0, ""))? {
            let (key, bytes) = entry?;
            let head: Head = unseal(key.value(), bytes.value())?;
            over.extend((head.last_known() < cutoff).then(|| head.key()));
        }
        for (began_at, id) in over {
            put(&mut self.heads, &mut self.size, (began_at.0, &id), None)?;
            put(&mut self.details, &mut self.size, (began_at.0, &id), None)?;
            if self.beginnings.get(&*id)?.is_some_and(|at| at.value() == began_at.0) {
                self.beginnings.remove(&*id)?;
            }
        }
        let size = &mut self.size;
        Ok(self.curves.retain_in(..(minute_of(cutoff.epoch()), ""), |_, bytes| {
            *size = size.saturating_sub(bytes.len() as u64);
            false
        })?)
    }
}

/// The records that have no end. It reads every head, and so finds any that is damaged.
pub(crate) fn unfinished(database: &Database) -> Result<Vec<Record>, Error> {
    search(database, &Search { from: Some(Time(i64::MAX)), limit: usize::MAX, ..Search::default() })
}

/// Does some work, in a database that may be without its tables. `None` if the work met a damaged value. The records
/// that have one are then deleted, and the database counts as new until it has been refilled.
pub(crate) fn mending<T>(
    database: &Database,
    work: impl FnOnce(&Database) -> Result<T, Error>,
) -> Result<Option<T>, Error> {
    if matches!(database.begin_read()?.open_table(HEADS), Err(TableError::TableDoesNotExist(_))) {
        set_new(database, true)?;
        write(database, |_| Ok(()))?;
    }
    let damage = match work(database) {
        Err(damage @ Error::Corrupted(_)) => damage,
        outcome => return outcome.map(Some),
    };
    let transaction = database.begin_read()?;
    let mut ids = damaged(&transaction, HEADS, unseal::<Head>)?;
    ids.extend(damaged(&transaction, DETAILS, unpack::<Details>)?);
    ids.extend(damaged(&transaction, CURVES, unpack::<Curve>)?);
    if ids.is_empty() {
        return Err(damage);
    }
    tracing::error!(?ids, "records of attacks are damaged, and will be copied from the other controllers");
    set_new(database, true)?;
    write(database, |writer| writer.delete(&ids)).map(|()| None)
}

/// The ids under which a table has a value that cannot be read.
fn damaged<T>(
    transaction: &ReadTransaction,
    table: Definition,
    read: impl Fn((i64, &str), &[u8]) -> Result<T, Error>,
) -> Result<BTreeSet<String>, Error> {
    let mut ids = BTreeSet::new();
    for entry in transaction.open_table(table)?.iter()? {
        let (key, bytes) = entry?;
        ids.extend(read(key.value(), bytes.value()).is_err().then(|| key.value().1.to_owned()));
    }
    Ok(ids)
}

pub(crate) fn is_new(database: &Database) -> Result<bool, Error> {
    match database.begin_read()?.open_table(NEW) {
        Err(TableError::TableDoesNotExist(_)) => Ok(false),
        table => Ok(table?.get(())?.is_some()),
    }
}

pub(crate) fn set_new(database: &Database, is_new: bool) -> Result<(), Error> {
    let transaction = database.begin_write()?;
    if is_new {
        transaction.open_table(NEW)?.insert((), ())?;
        transaction.delete_table(COPIED_TO)?;
    } else {
        transaction.delete_table(NEW)?;
    }
    Ok(transaction.commit()?)
}

pub(crate) fn copied_to(database: &Database) -> Result<BTreeMap<NodeName, Time>, Error> {
    let table = match database.begin_read()?.open_table(COPIED_TO) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(BTreeMap::new()),
        table => table?,
    };
    table.iter()?.map(|entry| Ok(entry.map(|(peer, at)| (peer.value().into(), Time(at.value())))?)).collect()
}

/// A database that has just lost records stays without.
pub(crate) fn set_copied_to(database: &Database, copied_to: &BTreeMap<NodeName, Time>) -> Result<(), Error> {
    if is_new(database)? {
        return Ok(());
    }
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(COPIED_TO)?;
    for (peer, at) in copied_to {
        table.insert(&**peer, at.0)?;
    }
    drop(table);
    Ok(transaction.commit()?)
}

/// Notes that the controller runs, and returns the time before which records are too old to keep. As with saved
/// minutes, that takes a whole retention of running as well as the clock's word.
pub(crate) fn age_to(database: &Database, now: Time, retention_days: u32) -> Result<Option<Time>, Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(LIVED)?;
    table.insert(minute_of(now.epoch()), ())?;
    let minutes = table.iter()?.map(|entry| entry.map(|(start, _)| start.value()..start.value() + 60));
    let lived: RangeSet<Epoch> = minutes.collect::<Result<_, _>>()?;
    let oldest = floodwall_archive::expiry(&lived, retention_days, now);
    table.retain_in(..oldest, |_, ()| false)?;
    drop(table);
    transaction.commit()?;
    Ok((oldest > Epoch::MIN).then(|| Time::start_of(oldest)))
}

/// Returns the attacks that are said to go on, and whose stored records have ended.
pub(crate) fn merge(database: &Database, records: Vec<Record>) -> Result<Vec<(IpNet, RuleId)>, Error> {
    let mut outlived = Vec::new();
    write(database, |writer| {
        records.into_iter().try_for_each(|record| writer.merge(record))?;
        outlived = std::mem::take(&mut writer.outlived);
        Ok(())
    })?;
    Ok(outlived)
}

/// Deletes what is older than `cutoff`, and returns the records' bytes before and after that.
pub(crate) fn expire(database: &Database, cutoff: Time) -> Result<(u64, u64), Error> {
    let (mut before, mut left) = (0, 0);
    write(database, |writer| {
        before = writer.size;
        writer.delete_before(cutoff).map(|()| left = writer.size)
    })?;
    Ok((before, left))
}

fn with_details(transaction: &ReadTransaction, head: Head) -> Result<Record, Error> {
    let details: Option<Details> = unpacked(&transaction.open_table(DETAILS)?, (head.began_at.0, &head.id))?;
    Ok(Record { head, details, curve: Curve::default() })
}

/// The matching records, without their curves.
pub(crate) fn search(database: &Database, search: &Search) -> Result<Vec<Record>, Error> {
    let transaction = database.begin_read()?;
    let (found, _) = scan(&transaction, search, usize::MAX)?;
    found.into_iter().map(|head| with_details(&transaction, head)).collect()
}

/// The matching heads among the next so many, and the search for the rest if there are more.
pub(crate) fn heads(
    database: &Database,
    search: &Search,
    most_read: usize,
) -> Result<(Vec<Head>, Option<Search>), Error> {
    scan(&database.begin_read()?, search, most_read)
}

fn scan(
    transaction: &ReadTransaction,
    search: &Search,
    most_read: usize,
) -> Result<(Vec<Head>, Option<Search>), Error> {
    let (mut found, start) = (Vec::new(), search.start());
    for (read, entry) in (1..).zip(transaction.open_table(HEADS)?.range(..search.end())?.rev()) {
        let (key, bytes) = entry?;
        if found.len() == search.limit || key.value().0 < start {
            break;
        }
        let head: Head = unseal(key.value(), bytes.value())?;
        let rest = (read == most_read).then(|| Search { before: Some(head.key()), ..search.clone() });
        found.extend(Some(head).filter(|head| search.matches(head)));
        if rest.is_some() {
            return Ok((found, rest));
        }
    }
    Ok((found, None))
}

/// Those of `heads` whose records may know something that this store does not.
///
/// A head does not show which incomplete seconds its curve has. So where a record has gaps, a new database takes every
/// copy of it, and any other takes those that `is_due` picks.
pub(crate) fn news_among(
    database: &Database,
    heads: Vec<Head>,
    is_due: impl Fn(&Head) -> bool,
) -> Result<Vec<Head>, Error> {
    let (table, mut news) = (database.begin_read()?.open_table(HEADS)?, Vec::new());
    let is_new = is_new(database)?;
    for head in heads {
        // Two damaged files may have kept different parts of a record.
        let may_lack =
            |held: &Head| (is_new && held.is_part()) || ((is_new || is_due(&head)) && held.has_gaps());
        if head_at(&table, (head.began_at.0, &head.id))?
            .is_none_or(|held| held.is_behind(&head) || may_lack(&held))
        {
            news.push(head);
        }
    }
    Ok(news)
}

/// The latest record with this id, with `unsaved` merged in, and a part of its curve.
pub(crate) fn get(
    database: &Database,
    id: &str,
    steps: &Steps,
    unsaved: Option<Record>,
) -> Result<Option<Record>, Error> {
    let saved = database.begin_read()?.open_table(BEGINNINGS)?.get(id)?.map(|at| Time(at.value()));
    let began_at = unsaved.as_ref().map(|record| record.head.began_at).or(saved);
    began_at.map_or(Ok(None), |began_at| get_begun(database, id, began_at, steps, unsaved))
}

/// The same for the record that began at this time.
pub(crate) fn get_begun(
    database: &Database,
    id: &str,
    began_at: Time,
    steps: &Steps,
    unsaved: Option<Record>,
) -> Result<Option<Record>, Error> {
    let transaction = database.begin_read()?;
    let head = head_at(&transaction.open_table(HEADS)?, (began_at.0, id))?;
    let saved = head.map(|head| with_details(&transaction, head)).transpose()?;
    let (curves, mut failure) = (transaction.open_table(CURVES)?, Ok(()));
    let (mut record, mut newer) = match (saved, unsaved.filter(|record| record.head.began_at == began_at)) {
        (saved, Some(unsaved)) => combine(saved, unsaved, &curves)?,
        (Some(saved), None) => (saved, BTreeMap::new()),
        (None, None) => return Ok(None),
    };
    let minutes = (minute_of(steps.epochs.start)..steps.epochs.end).step_by(60);
    let seconds = minutes.flat_map(|minute| {
        let saved = || unpacked(&curves, (minute, id)).map_err(|error| failure = Err(error)).ok().flatten();
        newer.remove(&minute).or_else(saved).unwrap_or_default().0
    });
    record.curve = steps.sample(seconds);
    failure.map(|()| Some(record))
}
