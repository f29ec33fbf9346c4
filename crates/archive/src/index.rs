//! The index from which a series is read: each minute's counts by customer and by row, sorted and cut into pages.
//!
//! A customer's month is 43,200 minutes. With this index each of them costs one small page, however many customers
//! there are. A network's rows are neighbours, and are found under whatever name they had at the time.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use bytes::Bytes;
use floodwall_model::Count;
use floodwall_wire::query::Subject;
use ipnet::IpNet;

use crate::Error;
use crate::sealed::{seal, unseal};

/// A page of this many entries is under 2 kB.
const PAGE_ENTRIES: usize = 64;
/// The key of a minute's last page, which is greater than every entry's.
pub(crate) const LAST_KEY: &[u8] = &[u8::MAX];

/// In the order of `Protocol::ALL`.
pub(crate) type ByProtocol = [Count; 6];

pub(crate) fn add(sum: ByProtocol, counts: ByProtocol) -> ByProtocol {
    std::array::from_fn(|protocol| sum[protocol] + counts[protocol])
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

/// The keys of the entries that one row adds to.
pub(crate) fn keys_of_row(customer: &str, prefix: IpNet) -> [Vec<u8>; 2] {
    [customer_key(customer), row_key(prefix.network(), prefix.prefix_len(), customer)]
}

/// The keys whose entries add up to a subject. The carrier's counts are in the minute's head.
pub(crate) fn keys_of(subject: &Subject) -> Option<RangeInclusive<Vec<u8>>> {
    let only = |key: Vec<u8>| key.clone()..=key;
    Some(match subject {
        Subject::Carrier => return None,
        Subject::Customer(customer) => only(customer_key(customer)),
        Subject::Row { customer, prefix } => only(row_key(prefix.network(), prefix.prefix_len(), customer)),
        Subject::Network(network) => {
            row_key(network.network(), network.prefix_len(), "")..=row_key(network.broadcast(), u8::MAX, "")
        }
    })
}

/// A minute's pages, each under the greatest key that it can hold.
pub(crate) fn pages<'a>(rows: impl Iterator<Item = (&'a str, IpNet, ByProtocol)>) -> Vec<(Vec<u8>, Bytes)> {
    let mut entries = BTreeMap::<Vec<u8>, ByProtocol>::new();
    for (customer, prefix, counts) in rows {
        for key in keys_of_row(customer, prefix) {
            let sum = entries.entry(key).or_default();
            *sum = add(*sum, counts);
        }
    }
    let entries = Vec::from_iter(entries);
    let mut compressor = zstd::bulk::Compressor::new(1).expect("the level is valid");
    let mut page = |entries: &[(Vec<u8>, ByProtocol)]| {
        let plain = postcard::to_stdvec(entries).expect("writing to memory cannot fail");
        seal(&(plain.len(), Bytes::from(compressor.compress(&plain).expect("writing to memory cannot fail"))))
    };
    let (full, rest) = entries.as_chunks::<PAGE_ENTRIES>();
    let mut pages: Vec<_> = full.iter().map(|full| (full[PAGE_ENTRIES - 1].0.clone(), page(full))).collect();
    pages.push((LAST_KEY.into(), page(rest)));
    pages
}

/// Reads pages. Making one costs more than reading a page, so a series uses one throughout.
#[derive(Default)]
pub(crate) struct Reader(zstd::bulk::Decompressor<'static>);

impl Reader {
    /// The sum of a page's entries that are among `keys`.
    pub(crate) fn sum(&mut self, page: &[u8], keys: &RangeInclusive<Vec<u8>>) -> Result<ByProtocol, Error> {
        let (length, packed): (usize, Bytes) = unseal(page)?;
        let plain = self.0.decompress(&packed, length).map_err(|_| Error::Damaged)?;
        let entries: Vec<(&[u8], ByProtocol)> = postcard::from_bytes(&plain).map_err(|_| Error::Damaged)?;
        let wanted =
            entries.into_iter().filter(|(key, _)| (&keys.start()[..]..=&keys.end()[..]).contains(key));
        Ok(wanted.map(|(_, counts)| counts).fold(ByProtocol::default(), add))
    }
}
