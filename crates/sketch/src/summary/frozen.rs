//! A summary's encoding, in memory, on the wire and on disk.
//!
//! It is postcard: the format's version, a header, then the cells one after another. Each cell can be read
//! alone, so a late record costs the decoding of its own subnet and not of its window.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::Count;
use foldhash::fast::FixedState;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::{Cell, Line, Summary};

const VERSION: u8 = 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MalformedSummary {
    #[error("a summary has format {0}, and this release reads format {VERSION}")]
    Version(u8),
    #[error("a summary cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("a summary's cells contradict each other")]
    Inconsistent,
}

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    plan: Option<u64>,
    total: Count,
    floor: Count,
    #[serde(borrow)]
    customers: Vec<&'a str>,
}

#[derive(Serialize, Deserialize)]
struct StoredCell<'a> {
    subnet: IpNet,
    prefix_len: u8,
    customer: u32,
    floor: Count,
    listed_whole: bool,
    lines: Cow<'a, [Line]>,
}

impl StoredCell<'_> {
    fn into_cell(self, customer: Arc<str>) -> Cell {
        let Self { subnet, prefix_len, floor, listed_whole, .. } = self;
        Cell { customer, subnet, prefix_len, floor, listed_whole, lines: self.lines.into_owned() }
    }
}

/// An encoded summary whose cells can be looked up.
#[derive(Clone, Debug)]
pub struct Frozen {
    bytes: Bytes,
    offsets: Vec<u32>,
    total: Count,
    floor: Count,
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
        let owners: Vec<u32> = summary.cells.iter().map(|cell| number(&*cell.customer)).collect();
        let Summary { plan, total, floor, .. } = *summary;
        let mut bytes = append(vec![VERSION], &Header { plan, total, floor, customers });
        let mut offsets = Vec::with_capacity(owners.len());
        for (cell, customer) in summary.cells.iter().zip(owners) {
            let Cell { subnet, prefix_len, floor, listed_whole, .. } = *cell;
            offsets.push(bytes.len() as u32);
            let lines = Cow::Borrowed(&cell.lines[..]);
            bytes = append(bytes, &StoredCell { subnet, prefix_len, customer, floor, listed_whole, lines });
        }
        Self { bytes: bytes.into_boxed_slice().into(), offsets, total, floor }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn total(&self) -> Count {
        self.total
    }

    /// The sum of the floors of the blocks in it.
    pub fn floor(&self) -> Count {
        self.floor
    }

    pub fn thaw(&self) -> Summary {
        decode(&self.bytes).expect("a frozen summary was encoded here")
    }

    /// The cells of the row with this prefix that lie inside `within`. Their customers are left blank.
    pub fn cells(&self, prefix: IpNet, within: IpNet) -> impl Iterator<Item = Cell> {
        let first = self.offsets.partition_point(|offset| self.read::<IpNet>(*offset) < within);
        self.offsets[first..]
            .iter()
            .take_while(move |offset| within.contains(&self.read::<IpNet>(**offset)))
            .filter(move |offset| self.read::<(IpNet, u8)>(**offset).1 == prefix.prefix_len())
            .map(|offset| self.read::<StoredCell<'_>>(*offset).into_cell(Arc::default()))
    }

    /// Reads a cell, or its first fields.
    fn read<'a, T: Deserialize<'a>>(&'a self, offset: u32) -> T {
        postcard::from_bytes(&self.bytes[offset as usize..]).expect("a frozen summary was encoded here")
    }
}

fn append(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("a vector has room")
}

pub(super) fn decode(bytes: &[u8]) -> Result<Summary, MalformedSummary> {
    let (version, bytes) = postcard::take_from_bytes::<u8>(bytes)?;
    if version != VERSION {
        return Err(MalformedSummary::Version(version));
    }
    let (header, mut bytes) = postcard::take_from_bytes::<Header<'_>>(bytes)?;
    let customers: Vec<Arc<str>> = header.customers.into_iter().map(Arc::from).collect();
    let mut cells = Vec::new();
    while !bytes.is_empty() {
        let cell: StoredCell<'_>;
        (cell, bytes) = postcard::take_from_bytes(bytes)?;
        let customer = customers.get(cell.customer as usize).ok_or(MalformedSummary::Inconsistent)?;
        cells.push(cell.into_cell(customer.clone()));
    }
    let sound = |cell: &Cell| {
        cell.prefix_len <= cell.subnet.prefix_len() && cell.lines.is_sorted_by_key(|line| line.host)
    };
    let total: Count = cells.iter().map(|cell| cell.count(None)).sum();
    if total != header.total || !cells.iter().all(sound) || !cells.is_sorted_by_key(|cell| cell.subnet) {
        return Err(MalformedSummary::Inconsistent);
    }
    Ok(Summary { plan: header.plan, total, floor: header.floor, cells })
}
