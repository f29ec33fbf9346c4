//! A window or a minute after merging: what is kept of it, questioned, and saved.

mod answer;
mod cell;
mod frozen;
mod merge;
mod question;
mod snapshot;
mod stored;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::Count;

pub use answer::Peak;
pub use cell::{Cell, Line};
pub use frozen::{Frozen, MalformedSummary};
pub use question::{Answer, Bounds, Breakdown, By, Findings, Key, Question, Scope};
pub use snapshot::Snapshot;

use crate::MINUTE_BOUND;

/// The most subnets of one row that are kept apart: all those of an IPv6 /32 or an IPv4 /8. In a wider spray
/// the light ones are counted together.
const ROW_SUBNETS: usize = 1 << 16;

/// Exact counts for every subnet, and bounds for every host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The plan under which all of it was counted, if there is just one.
    plan: Option<u64>,
    total: Count,
    /// In order of `Cell::key`.
    cells: Vec<Cell>,
}

impl Summary {
    /// One shard's window.
    pub fn new(plan: u64, mut cells: Vec<Cell>) -> Self {
        merge_equals(&mut cells);
        Self { plan: Some(plan), total: cells.iter().map(|cell| cell.total()).sum(), cells }
    }

    /// Adds the summary of another second, or of more of the same. Most of one second's cells are in the next, so both are
    /// walked together and added in place.
    pub fn add(&mut self, part: &Self) {
        if part.cells.is_empty() {
            return;
        }
        self.plan = part.plan.filter(|_| self.cells.is_empty() || self.plan == part.plan);
        self.total += part.total;
        let (known, mut place) = (self.cells.len(), 0);
        for cell in &part.cells {
            place += self.cells[place..known].iter().take_while(|own| own.key() < cell.key()).count();
            match self.cells[place..known].first_mut().filter(|own| own.key() == cell.key()) {
                Some(own) => own.merge(cell),
                None => self.cells.push(cell.clone()),
            }
        }
        if self.cells.len() > known {
            self.cells.sort_by(|a, b| a.key().cmp(&b.key()));
        }
    }

    /// Drops from the list the hosts that are too light to matter in a minute.
    pub fn for_archive(mut self) -> Self {
        let allowed = self.total.map(|amount| amount / MINUTE_BOUND);
        self.cells.iter_mut().for_each(|cell| cell.unlist_within(allowed));
        self.with_sprays_folded(allowed)
    }

    /// In each row with too many subnets, counts those within `allowed` together.
    fn with_sprays_folded(mut self, allowed: Count) -> Self {
        if self.cells.len() <= ROW_SUBNETS {
            return self;
        }
        let mut subnets = BTreeMap::<_, usize>::new();
        self.cells.iter().for_each(|cell| *subnets.entry(cell.prefix()).or_default() += 1);
        let mut sprays = BTreeMap::<(_, Arc<str>), Cell>::new();
        let light = |cell: &mut Cell| {
            subnets[&cell.prefix()] > ROW_SUBNETS && !cell.is_spray() && cell.total().within(allowed)
        };
        for cell in self.cells.extract_if(.., light) {
            let spray = sprays.entry((cell.prefix(), cell.customer.clone()));
            spray
                .or_insert_with(|| Cell::new(cell.customer.clone(), cell.prefix(), cell.prefix()))
                .swallow(cell);
        }
        self.cells.extend(sprays.into_values());
        merge_equals(&mut self.cells);
        self
    }

    /// All protocols together. It is exact.
    pub fn total(&self) -> Count {
        self.total
    }

    pub fn into_cells(self) -> Vec<Cell> {
        self.cells
    }

    pub fn encode(&self) -> Bytes {
        Frozen::new(self).bytes().clone()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MalformedSummary> {
        frozen::decode(bytes)
    }
}

fn merge_equals(cells: &mut Vec<Cell>) {
    cells.sort_by(|a, b| a.key().cmp(&b.key()));
    cells.dedup_by(|later, earlier| {
        let same = later.key() == earlier.key();
        if same {
            earlier.merge(later);
        }
        same
    });
}
