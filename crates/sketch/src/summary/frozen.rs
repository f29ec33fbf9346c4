//! A summary's encoding, in memory, on the wire and on disk.
//!
//! It is the format's version and a header in postcard, then the cells one after another (see [`stored`]). Each
//! cell can be read alone, so a question about one customer or address decodes no other's.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::Count;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::{Cell, Question, Summary, stored};

const VERSION: u8 = 2;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedSummary {
    #[error("a summary has format {0}, and this release reads format {VERSION}")]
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
    /// Holds for every cell, on top of its own. Only release 0.3.0 wrote one.
    floor: Count,
    #[serde(borrow)]
    customers: Vec<&'a str>,
}

/// An encoded summary whose cells can be looked up.
#[derive(Clone, Debug)]
pub struct Frozen {
    bytes: Bytes,
    offsets: Vec<u32>,
    total: Count,
}

impl Frozen {
    pub fn new(summary: &Summary) -> Self {
        let mut customers = Vec::new();
        let mut numbers = HashMap::<&str, u32, FixedState>::default();
        let mut number = |name| {
            *numbers.entry(name).or_insert_with(|| {
                customers.push(name);
                customers.len() as u32 - 1
            })
        };
        let neighbours = summary.cells.chunk_by(|a, b| Arc::ptr_eq(&a.customer, &b.customer));
        let owners: Vec<u32> = neighbours
            .flat_map(|cells| std::iter::repeat_n(number(&*cells[0].customer), cells.len()))
            .collect();
        let (plan, total, floor) = (summary.plan, summary.total, Count::ZERO);
        let mut bytes = postcard::to_extend(&Header { plan, total, floor, customers }, vec![VERSION])
            .expect("a vector has room");
        let mut offsets = Vec::with_capacity(owners.len());
        for (cell, customer) in summary.cells.iter().zip(owners) {
            offsets.push(bytes.len() as u32);
            stored::write(cell, customer, &mut bytes);
        }
        Self { bytes: bytes.into_boxed_slice().into(), offsets, total }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn total(&self) -> Count {
        self.total
    }

    pub fn thaw(&self) -> Summary {
        decode(&self.bytes).expect("a frozen summary was encoded here")
    }

    /// Only the cells of a window that a question needs, under the total of them all.
    pub fn thaw_for(&self, question: &Question) -> Summary {
        let Header { plan, total, customers, .. } =
            postcard::from_bytes(&self.bytes[1..]).expect("a frozen summary was encoded here");
        let mut shared = vec![None::<Arc<str>>; customers.len()];
        let cells = self.offsets.iter().filter_map(|offset| {
            let mut bytes = &self.bytes[*offset as usize..];
            let (subnet, number) = stored::peek(bytes)?;
            question.concerns(subnet, customers[number]).then_some(())?;
            let customer = shared[number].get_or_insert_with(|| customers[number].into());
            stored::read(&mut bytes, |_| Some(customer.clone()))
        });
        Summary { plan, total, cells: cells.collect() }
    }
}

pub(super) fn decode(bytes: &[u8]) -> Result<Summary, MalformedSummary> {
    let (version, bytes) = postcard::take_from_bytes::<u8>(bytes)?;
    if version != VERSION {
        return Err(MalformedSummary::Version(version));
    }
    let (header, mut bytes) = postcard::take_from_bytes::<Header<'_>>(bytes)?;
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
    Ok(Summary { plan: header.plan, total, cells })
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use floodwall_model::Class;
    use ipnet::IpNet;
    use proptest::prelude::*;

    use super::*;
    use crate::Line;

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
