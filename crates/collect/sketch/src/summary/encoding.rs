//! A summary's encoding on disk.
//!
//! It is the format's version and a header in postcard, then the cells one after another (see [`stored`]). A summary
//! that has lasting rows is of the next version, and has them between the two. One that has links is of the version
//! after that, and has both there.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::Count;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::{Cell, Summary, stored};

const VERSION: u8 = 2;
const WITH_LASTING_ROWS: u8 = 3;
const WITH_LINKS: u8 = 4;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedSummary {
    #[error("a summary has format {0}, and this release reads formats {VERSION} to {WITH_LINKS}")]
    Version(u8),
    #[error("a summary cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("a summary's cells are cut short, or contradict each other")]
    Inconsistent,
}

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    plan: Option<u64>,
    total: Count,
    /// Holds for every cell, on top of its own. Only older saved minutes have one.
    floor: Count,
    #[serde(borrow)]
    customers: Vec<&'a str>,
}

pub(super) fn encode(summary: &Summary) -> Bytes {
    let mut customers = Vec::new();
    let mut numbers = HashMap::<&str, u32, FixedState>::default();
    let mut number = |name| {
        *numbers.entry(name).or_insert_with(|| {
            customers.push(name);
            customers.len() as u32 - 1
        })
    };
    let neighbours = summary.cells.chunk_by(|a, b| Arc::ptr_eq(&a.customer, &b.customer));
    let owners: Vec<u32> =
        neighbours.flat_map(|cells| std::iter::repeat_n(number(&*cells[0].customer), cells.len())).collect();
    let (plan, total, floor) = (summary.plan, summary.total, Count::ZERO);
    let header = Header { plan, total, floor, customers };
    let mut bytes = match summary.lasting_rows.as_slice() {
        rows if summary.links.size() > 0 => postcard::to_stdvec(&(WITH_LINKS, header, rows, &summary.links)),
        [] => postcard::to_stdvec(&(VERSION, header)),
        rows => postcard::to_stdvec(&(WITH_LASTING_ROWS, header, rows)),
    }
    .expect("a vector has room");
    summary.cells.iter().zip(owners).for_each(|(cell, customer)| stored::write(cell, customer, &mut bytes));
    bytes.into()
}

pub(super) fn decode(bytes: &[u8]) -> Result<Summary, MalformedSummary> {
    let (version, bytes) = postcard::take_from_bytes::<u8>(bytes)?;
    if !(VERSION..=WITH_LINKS).contains(&version) {
        return Err(MalformedSummary::Version(version));
    }
    let (header, mut bytes) = postcard::take_from_bytes::<Header<'_>>(bytes)?;
    let (mut lasting_rows, mut links) = Default::default();
    if version >= WITH_LASTING_ROWS {
        (lasting_rows, bytes) = postcard::take_from_bytes(bytes)?;
    }
    if version >= WITH_LINKS {
        (links, bytes) = postcard::take_from_bytes::<crate::LinkCounts>(bytes)?;
        if links.size() == 0 && links.total != Count::ZERO {
            return Err(MalformedSummary::Inconsistent);
        }
    }
    let customers: Vec<Arc<str>> = header.customers.into_iter().map(Arc::from).collect();
    let (mut cells, customer) = (Vec::new(), |number: usize| customers.get(number).cloned());
    while !bytes.is_empty() {
        let mut cell = stored::read(&mut bytes, customer).ok_or(MalformedSummary::Inconsistent)?;
        cell.raise(header.floor);
        cells.push(cell);
    }
    let sound = |cell: &Cell| {
        cell.prefix_len <= cell.subnet.prefix_len()
            && cell.lines.is_sorted_by_key(|line| line.host)
            && cell.lines.iter().all(|line| line.host.is_none_or(|host| cell.subnet.contains(&host)))
    };
    let total: Count = cells.iter().map(|cell| cell.total()).sum();
    if total != header.total || !cells.iter().all(sound) || !cells.is_sorted_by_key(|cell| cell.subnet) {
        return Err(MalformedSummary::Inconsistent);
    }
    Ok(Summary { plan: header.plan, lasting_rows, total, cells, links })
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use floodwall_model::Class;
    use ipnet::IpNet;
    use proptest::prelude::*;

    use super::*;
    use crate::Line;

    #[test]
    fn a_total_for_links_that_are_not_there_is_refused() {
        let encoded = |total| {
            let header = Header { plan: None, total: Count::ZERO, floor: Count::ZERO, customers: Vec::new() };
            postcard::to_stdvec(&(WITH_LINKS, header, Vec::<u8>::new(), total, Vec::<u8>::new())).unwrap()
        };
        assert!(decode(&encoded(Count::ZERO)).is_ok());
        assert!(decode(&encoded(Count { records: 1, packets: 1, bytes: 60 })).is_err());
    }

    fn cell() -> impl Strategy<Value = Cell> {
        let amount = || prop_oneof![0..3u64, (0..3u64).prop_map(|n| n * 1000), any::<u64>()];
        let count = move || {
            (amount(), amount(), amount()).prop_map(|(records, packets, bytes)| Count {
                records,
                packets,
                bytes,
            })
        };
        let lines = prop::collection::vec((0..3usize, prop::sample::select(&Class::ALL), count()), 0..5);
        (any::<IpAddr>(), 0..=32u8, 0..3u8, count(), any::<bool>(), lines).prop_map(
            |(address, length, customer, floor, listed_whole, lines)| {
                let subnet = IpNet::new_assert(address, length).trunc();
                let line = |(host, class, count): (usize, _, _)| Line {
                    host: [None, Some(subnet.addr()), Some(address)][host],
                    class,
                    count,
                };
                let mut lines: Vec<_> = lines.into_iter().map(line).collect();
                lines.sort_by_key(|line| (line.host, line.class));
                Cell { floor, listed_whole, lines, ..Cell::new(customer.to_string().into(), subnet, subnet) }
            },
        )
    }

    proptest! {
        #[test]
        fn a_summary_comes_back_whole(cells in prop::collection::vec(cell(), 0..8)) {
            let summary = Summary::new(7, cells);
            prop_assert_eq!(&Summary::decode(&summary.encode()).unwrap(), &summary);
        }
    }
}
