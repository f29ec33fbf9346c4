//! The index from which a series is read: each minute's counts by customer, by row and by link, sorted and cut into pages.
//!
//! A customer's month is 43,200 minutes. With this index each of them costs one small page, however many customers
//! there are. A network's rows are neighbours, and are found under whatever name they had at the time.
//!
//! The database's keys have no checksum, and an entry that is not found means no traffic. So each page says which keys
//! of which minute it stands for, and a sum is believed only if its pages cover all that was asked.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use bytes::Bytes;
use floodwall_model::{Count, CustomerId, Customers, Epoch, LinkId, Volume};
use floodwall_sketch::Summary;
use floodwall_wire::query::Subject;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::owners::Owners;
use crate::sealed::{seal_extended, unseal_extended};

/// A page of this many entries is under 2 kB.
const PAGE_ENTRIES: usize = 64;
/// The key of a minute's last page, which is greater than every entry's.
pub(crate) const LAST_KEY: &[u8] = &[u8::MAX];
/// In a customer's place, it marks a network in which no wider row had traffic.
const NOBODY: &str = "";

/// In the order of `Protocol::ALL`.
pub(crate) type ByProtocol = [Count; 6];

pub(crate) fn add(sum: ByProtocol, counts: ByProtocol) -> ByProtocol {
    std::array::from_fn(|protocol| sum[protocol] + counts[protocol])
}

/// A page's addition. The ids of its entries' customers follow, except in a page of an earlier release.
#[derive(Serialize, Deserialize)]
struct Place {
    start: Epoch,
    /// It holds every entry whose key is greater than `after`, up to `through`.
    after: Vec<u8>,
    through: Vec<u8>,
    /// The keys of the rows on earlier pages that may hold a network on this one.
    around: Vec<Vec<u8>>,
}

fn customer_key(customer: &str) -> Vec<u8> {
    [&[0], customer.as_bytes()].concat()
}

fn row_key(address: IpAddr, prefix_len: u8, customer: &str) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => [&[4], &address.octets()[..], &[prefix_len], customer.as_bytes()].concat(),
        IpAddr::V6(address) => [&[6], &address.octets()[..], &[prefix_len], customer.as_bytes()].concat(),
    }
}

/// It comes after every row's.
fn link_key(link: LinkId) -> Vec<u8> {
    [&[7], &row_key(link.router, 0, NOBODY)[..], &link.index.to_be_bytes()].concat()
}

fn key_of(prefix: IpNet, customer: &str) -> Vec<u8> {
    row_key(prefix.network(), prefix.prefix_len(), customer)
}

/// A row key's prefix, and whether it is a mark.
fn row_of(key: &[u8]) -> Option<(IpNet, bool)> {
    let (address, rest): (IpAddr, _) = match key.split_first()? {
        (4, rest) => rest.split_first_chunk::<4>().map(|(octets, rest)| ((*octets).into(), rest))?,
        (6, rest) => rest.split_first_chunk::<16>().map(|(octets, rest)| ((*octets).into(), rest))?,
        _ => return None,
    };
    let (prefix_len, customer) = rest.split_first()?;
    Some((IpNet::new(address, *prefix_len).ok()?, customer == NOBODY.as_bytes()))
}

/// The keys whose entries add up to a subject. The carrier's counts are in the minute's head.
pub(crate) fn keys_of(subject: &Subject) -> Option<RangeInclusive<Vec<u8>>> {
    let only = |key: Vec<u8>| key.clone()..=key;
    Some(match subject {
        Subject::Carrier => return None,
        Subject::Customer(customer) => only(customer_key(customer)),
        Subject::Row { customer, prefix } => only(key_of(*prefix, customer)),
        Subject::Link(link) => only(link_key(*link)),
        Subject::Network(network) => key_of(*network, NOBODY)..=row_key(network.broadcast(), u8::MAX, NOBODY),
    })
}

/// A minute's pages, each under the greatest key that it can hold. The `customers` need not be those of the minute:
/// they only say which networks are likely to be asked for.
pub(crate) fn pages(
    start: Epoch,
    summary: &Summary,
    owners: &Owners,
    customers: &Customers,
) -> Vec<(Vec<u8>, Bytes)> {
    let mut entries = BTreeMap::<Vec<u8>, (ByProtocol, CustomerId)>::new();
    for (customer, prefix, counts) in summary.rows().filter(|(.., counts)| *counts != ByProtocol::default()) {
        for key in [customer_key(customer), key_of(prefix, customer)] {
            let (sum, owner) = entries.entry(key).or_default();
            (*sum, *owner) = (add(*sum, counts), owners.id_of(customer));
        }
        for nested in customers.rows().inside(prefix).map(|row| row.prefix) {
            if nested != prefix && summary.is_whole_rows(nested) {
                entries.entry(key_of(nested, NOBODY)).or_default();
            }
        }
    }
    entries.extend(
        summary.links().iter().map(|(link, counts)| (link_key(link), (counts, CustomerId::INHERITED))),
    );
    let entries = Vec::from_iter(entries);
    let mut compressor = zstd::bulk::Compressor::new(1).expect("the level is valid");
    let mut place = Place { start, after: Vec::new(), through: Vec::new(), around: Vec::new() };
    let mut page = |entries: &[(Vec<u8>, (ByProtocol, CustomerId))], through: &[u8]| {
        place.after = std::mem::replace(&mut place.through, through.into());
        let (counts, ids): (Vec<_>, Vec<_>) =
            entries.iter().map(|(key, (counts, id))| ((key, counts), *id)).unzip();
        let plain = postcard::to_stdvec(&counts).expect("writing to memory cannot fail");
        let packed = Bytes::from(compressor.compress(&plain).expect("writing to memory cannot fail"));
        let page = seal_extended(&(plain.len(), packed), &(&place, ids));
        let last = row_of(through).map(|(prefix, _)| prefix.network());
        place.around.extend(entries.iter().map(|(key, _)| key.clone()));
        place.around.retain(|key| row_of(key).zip(last).is_some_and(|((row, _), last)| row.contains(&last)));
        (through.to_vec(), page)
    };
    let (full, rest) = entries.as_chunks::<PAGE_ENTRIES>();
    let mut pages: Vec<_> = full.iter().map(|full| page(full, &full[PAGE_ENTRIES - 1].0)).collect();
    pages.push(page(rest, LAST_KEY));
    pages
}

/// Reads pages. Making one costs more than reading a page, so a series uses one throughout.
#[derive(Default)]
pub(crate) struct Reader(zstd::bulk::Decompressor<'static>);

impl Reader {
    /// Visits the pages that hold some keys, which must be the first of a minute's `pages`. Each comes with its entries and their ids.
    fn walk(
        &mut self,
        start: Epoch,
        pages: impl Iterator<Item = Result<Bytes, Error>>,
        keys: &RangeInclusive<Vec<u8>>,
        mut visit: impl FnMut(&Place, &[(&[u8], ByProtocol)], &[CustomerId]),
    ) -> Result<(), Error> {
        let mut covered = None;
        for page in pages {
            let page = page?;
            let without_ids =
                |_| unseal_extended(&page).map(|(entries, place)| (entries, (place, Vec::new())));
            let ((length, packed), (place, ids)): ((usize, Bytes), (Place, Vec<CustomerId>)) =
                unseal_extended(&page).or_else(without_ids)?;
            let follows = covered.map_or(place.after < *keys.start(), |covered| place.after == covered);
            if place.start != start || !follows {
                break;
            }
            let plain = self.0.decompress(&packed, length).map_err(|_| Error::Damaged)?;
            let entries: Vec<(&[u8], ByProtocol)> =
                postcard::from_bytes(&plain).map_err(|_| Error::Damaged)?;
            visit(&place, &entries, &ids);
            if place.through >= *keys.end() {
                return Ok(());
            }
            covered = Some(place.through);
        }
        Err(Error::Damaged)
    }

    /// Each customer's traffic, from all of a minute's pages.
    pub(crate) fn customers(
        &mut self,
        start: Epoch,
        pages: impl Iterator<Item = Result<Bytes, Error>>,
    ) -> Result<Vec<(String, Volume)>, Error> {
        let mut all = Vec::new();
        self.walk(start, pages, &(customer_key("")..=vec![1]), |_, entries, _| {
            all.extend(entries.iter().filter_map(|(key, counts)| {
                let name = str::from_utf8(key.strip_prefix(&[0])?).ok()?;
                Some((name.into(), counts.iter().copied().sum::<Count>().volume()))
            }));
        })?;
        Ok(all)
    }

    /// The sum of a minute's entries among `keys`, from its `pages` in order, starting with the first that can hold one.
    /// The id of the last one's customer comes with it. `None` if the keys are those of a `network` of which a wider row has a part.
    pub(crate) fn sum(
        &mut self,
        start: Epoch,
        pages: impl Iterator<Item = Result<Bytes, Error>>,
        keys: &RangeInclusive<Vec<u8>>,
        network: Option<IpNet>,
    ) -> Result<Option<(ByProtocol, Option<CustomerId>)>, Error> {
        let (mut sum, mut owner) = (ByProtocol::default(), None);
        // Of the wider rows and the marks that hold the network, the narrowest decides.
        let mut narrowest = None;
        self.walk(start, pages, keys, |place, entries, ids| {
            for (at, (key, counts)) in entries.iter().enumerate() {
                if (&keys.start()[..]..=&keys.end()[..]).contains(key) {
                    (sum, owner) =
                        (add(sum, *counts), Some(ids.get(at).copied().unwrap_or(CustomerId::INHERITED)));
                }
            }
            if let Some(network) = network {
                let all = place.around.iter().map(Vec::as_slice).chain(entries.iter().map(|(key, _)| *key));
                let holding = all.filter_map(row_of).filter(|(prefix, is_mark)| {
                    prefix.contains(&network) && (*is_mark || *prefix != network)
                });
                narrowest =
                    narrowest.max(holding.map(|(prefix, is_mark)| (prefix.prefix_len(), !is_mark)).max());
            }
        })?;
        Ok(narrowest.is_none_or(|(_, is_row)| !is_row).then_some((sum, owner)))
    }
}
