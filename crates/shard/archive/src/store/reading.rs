//! Series and peaks of the saved minutes.
//!
//! The caller names the minutes, so one that the database fails to find is an error and not a gap. What is derived from
//! a minute is used only if it proves whole. Otherwise the minute itself is read, which is slower and as right.

use bytes::Bytes;
use floodwall_model::{Count, Epoch, Plan, Protocol, Volume};
use floodwall_sketch::{BOUND, Question};
use floodwall_wire::query::{Peaks, Point, Precision, Subject};
use redb::{ReadOnlyTable, ReadTransaction, ReadableTable};

use super::{HEADS, HOURLY_PEAKS, Head, Hour, PAGES, Store, hour_of};
use crate::Error;
use crate::index::{self, ByProtocol, add};
use crate::minute::Minute;
use crate::peaks::Highest;
use crate::sealed::unseal_extended;

/// Is told of each minute that has something wrong with it.
pub(crate) type Suspect<'a> = &'a mut dyn FnMut(Epoch);

/// A name can be there more than once.
type Customers = Vec<(String, Volume)>;

impl Store {
    pub(crate) fn series(
        &self,
        subject: &Subject,
        starts: &[Epoch],
        suspect: Suspect<'_>,
    ) -> Result<Vec<Point>, Error> {
        let mut reader = index::Reader::default();
        let point = |&start: &Epoch| {
            let indexed = self.view(|transaction| indexed_point(transaction, &mut reader, start, subject));
            if let Ok(Some(point)) = indexed {
                return Ok(point);
            }
            let point = self.read(start).and_then(|(_, minute)| point_of(start, &minute, subject));
            if indexed.is_err() || point.is_err() {
                suspect(start);
            }
            point
        };
        starts.iter().map(point).collect()
    }

    pub(crate) fn customers(
        &self,
        starts: &[Epoch],
        suspect: Suspect<'_>,
    ) -> Result<Vec<(Point, Customers)>, Error> {
        let mut reader = index::Reader::default();
        let minute = |&start: &Epoch| {
            let indexed = self.view(|transaction| {
                let pages = transaction.open_table(PAGES)?;
                Ok((head_in(transaction, start)?, reader.customers(start, pages_from(&pages, start, &[])?)?))
            });
            indexed.or_else(|_| {
                suspect(start);
                let (_, minute) = self.read(start)?;
                let row = |(name, _, counts): (&str, _, ByProtocol)| {
                    (name.into(), counts.into_iter().sum::<Count>().volume())
                };
                Ok((
                    point_of(start, &minute, &Subject::Carrier)?,
                    minute.summary()?.rows().map(row).collect(),
                ))
            })
        };
        starts.iter().map(minute).collect()
    }

    pub(crate) fn peaks(&self, starts: &[Epoch], plan: &Plan, suspect: Suspect<'_>) -> Result<Peaks, Error> {
        let mut highest = Highest::default();
        for starts in starts.chunk_by(|a, b| hour_of(*a) == hour_of(*b)) {
            match self.hour(starts).inspect_err(|_| suspect(starts[0]))? {
                Some(peaks) => highest.extend(peaks),
                None => {
                    for &start in starts {
                        let minute = self.read(start);
                        highest.add_minute(start, minute.inspect_err(|_| suspect(start))?.1, plan);
                    }
                }
            }
        }
        Ok(highest.into_peaks())
    }

    /// The peaks of some minutes of one hour, if that hour's record is of just these.
    pub(crate) fn hour(&self, starts: &[Epoch]) -> Result<Option<Peaks>, Error> {
        self.view(|transaction| {
            let hour = transaction
                .open_table(HOURLY_PEAKS)?
                .get(hour_of(starts[0]))?
                .and_then(|held| Hour::decode(held.value()));
            Ok(hour.filter(|hour| hour.minutes.iter().eq(starts)).map(|hour| hour.peaks))
        })
    }

    /// Checks the head and every page of a minute.
    pub(crate) fn verify_index(&self, start: Epoch) -> Result<(), Error> {
        self.view(|transaction| {
            head_in(transaction, start)?;
            let keys = vec![0]..=index::LAST_KEY.into();
            index::Reader::default()
                .sum(start, pages_from(&transaction.open_table(PAGES)?, start, &[])?, &keys, None)
                .map(drop)
        })
    }
}

fn head_in(transaction: &ReadTransaction, start: Epoch) -> Result<Point, Error> {
    let heads = transaction.open_table(HEADS)?;
    let held = heads.get(start)?.ok_or(Error::Damaged)?;
    let routing_only =
        |_| unseal_extended(held.value()).map(|(head, routing)| (head, (routing, 0u8, Vec::new())));
    let (Head { start: epoch, status, shards, by_protocol, .. }, (routing, _, rows)) =
        unseal_extended(held.value()).or_else(routing_only)?;
    (epoch == start)
        .then_some(Point {
            epoch,
            status,
            shards,
            routing,
            rows,
            owner: None,
            by_protocol,
            precision: Precision::Exact,
        })
        .ok_or(Error::Damaged)
}

fn pages_from<'a>(
    table: &'a ReadOnlyTable<(Epoch, &'static [u8]), &'static [u8]>,
    start: Epoch,
    key: &[u8],
) -> Result<impl Iterator<Item = Result<Bytes, Error>> + use<'a>, Error> {
    let pages = table.range((start, key)..)?;
    Ok(pages.map(|entry| Ok(Bytes::copy_from_slice(entry?.1.value()))))
}

/// `None` if the index cannot tell.
fn indexed_point(
    transaction: &ReadTransaction,
    reader: &mut index::Reader,
    start: Epoch,
    subject: &Subject,
) -> Result<Option<Point>, Error> {
    let point = head_in(transaction, start)?;
    if let Subject::Link(link) = subject {
        let mut entry = |link| {
            let (pages, keys) =
                (transaction.open_table(PAGES)?, index::keys_of(&Subject::Link(link)).ok_or(Error::Damaged)?);
            let found = reader.sum(start, pages_from(&pages, start, keys.start())?, &keys, None)?;
            Ok::<_, Error>(found.and_then(|(counts, entry)| entry.map(|_| counts)))
        };
        let (by_protocol, precision) = of_link(entry(*link)?, entry(link.unknown())?);
        return Ok(Some(Point { by_protocol, precision, ..point }));
    }
    let Some(keys) = index::keys_of(subject) else { return Ok(Some(point)) };
    let network = if let Subject::Network(network) = subject { Some(*network) } else { None };
    let sum = reader.sum(
        start,
        pages_from(&transaction.open_table(PAGES)?, start, keys.start())?,
        &keys,
        network,
    )?;
    Ok(sum.map(|(by_protocol, owner)| Point {
        by_protocol,
        owner: owner.filter(|_| network.is_none()),
        ..point
    }))
}

/// From its own counts if it has any, and those of its router's records that name no interface.
fn of_link(own: Option<ByProtocol>, unknown: Option<ByProtocol>) -> (ByProtocol, Precision) {
    match (own, unknown) {
        (None, _) => (ByProtocol::default(), Precision::Unknown),
        (Some(own), None) => (own, Precision::Exact),
        (Some(own), Some(unknown)) => (add(own, unknown), Precision::UpperBound),
    }
}

fn point_of(epoch: Epoch, minute: &Minute, subject: &Subject) -> Result<Point, Error> {
    let (summary, mut precision) = (minute.summary()?, Precision::Exact);
    let of_rows = |is_part: &dyn Fn(&str, _) -> bool| {
        let rows = summary.rows().filter(|(customer, prefix, _)| is_part(customer, *prefix));
        rows.map(|(.., counts)| counts).fold(ByProtocol::default(), add)
    };
    let by_protocol = match subject {
        Subject::Carrier => of_rows(&|_, _| true),
        Subject::Customer(name) => of_rows(&|customer, _| customer == name),
        Subject::Row { customer: name, prefix: row } => {
            of_rows(&|customer, prefix| customer == name && prefix == *row)
        }
        Subject::Link(link) => {
            let entry = |link| summary.links().iter().find(|it| it.0 == link).map(|it| it.1);
            let counts;
            (counts, precision) = of_link(entry(*link), entry(link.unknown()));
            counts
        }
        Subject::Network(network) => {
            let targets = Protocol::ALL.map(|protocol| (*network, Some(protocol))).into();
            let counts = summary.find(&Question { targets, ..Question::default() }, None).counts;
            // Of a part of a subnet, a minute may know too little.
            let doubt = counts.iter().map(|count| count.doubt).sum::<Count>();
            if !doubt.within(summary.total().map(|amount| amount / BOUND)) {
                precision = Precision::Unknown;
            } else if doubt != Count::ZERO {
                precision = Precision::UpperBound;
            }
            std::array::from_fn(|protocol| counts[protocol].upper)
        }
    };
    let owner = match subject {
        Subject::Customer(name) | Subject::Row { customer: name, .. }
            if by_protocol != ByProtocol::default() =>
        {
            Some(minute.owners.id_of(name))
        }
        _ => None,
    };
    Ok(Point {
        epoch,
        owner,
        status: minute.status,
        shards: minute.shards,
        routing: minute.routing.clone(),
        rows: minute.rows(),
        by_protocol,
        precision,
    })
}
