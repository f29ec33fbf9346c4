//! A window or a minute by row and subnet, as it is questioned and saved.

mod answer;
mod cell;
mod encoding;
pub(crate) mod plain;
mod question;
mod stored;
mod wanted;

use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::{Count, Plan};
use ipnet::IpNet;

pub use cell::{Cell, Line};
pub use encoding::MalformedSummary;
pub use question::{Answer, Bounds, Breakdown, By, Findings, Key, Question, Scope};
pub(crate) use question::{heaviest, sums};

use self::wanted::Wanted;
use crate::{Entry, LinkCounts, Sketch};

/// Exact counts for every subnet, and bounds for every host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The plan under which all of it was counted, if there is just one.
    plan: Option<u64>,
    /// If there are several plans, the rows that all of them have and that lie in a wider cell. They are in order.
    lasting_rows: Vec<IpNet>,
    total: Count,
    /// In order of `Cell::key`.
    cells: Vec<Cell>,
    /// Of the routers that have had any traffic on theirs. Only a minute has them here.
    links: LinkCounts,
}

impl Summary {
    /// One shard's window.
    pub fn new(plan: u64, mut cells: Vec<Cell>) -> Self {
        merge_equals(&mut cells);
        Self {
            plan: Some(plan),
            total: cells.iter().map(|cell| cell.total()).sum(),
            cells,
            ..Self::default()
        }
    }

    /// The cells of a sketch: all, or only those that one question needs. It leaves out what no row has, which takes
    /// a sketch that was counted under another plan.
    pub fn of(plan: &Plan, sketch: &Sketch, only_for: Option<&Question>) -> Self {
        let wanted = only_for.filter(|_| sketch.plan == plan.version).and_then(Wanted::by);
        Self::of_some(plan, sketch, only_for, wanted)
    }

    /// The same, of no more than is `wanted` of a sketch that was counted under this plan.
    fn of_some(plan: &Plan, sketch: &Sketch, only_for: Option<&Question>, wanted: Option<Wanted>) -> Self {
        let (mut cells, mut total) =
            (Vec::<Cell>::with_capacity(only_for.map_or(sketch.entries(), |_| 0)), Count::ZERO);
        sketch.for_each(|entry @ Entry { target, floor, lines, sum }| {
            if wanted.as_ref().is_some_and(|it| !it.has(&entry)) {
                total += sum;
                return;
            }
            let Some(row) = plan.customers.rows().around(target) else {
                return;
            };
            let subnet = entry.subnet_in(row.prefix);
            total += sum;
            if only_for.is_some_and(|question| !question.concerns(subnet, row.customer())) {
                return;
            }
            let neighbour = cells.last().map(|cell| &cell.customer).filter(|name| ***name == *row.customer());
            let customer = neighbour.cloned().unwrap_or_else(|| Arc::from(row.customer()));
            let host = floor.is_none().then(|| target.addr());
            let lines = lines.iter().map(|&(class, count)| Line { host, class, count }).collect();
            let (floor, listed_whole) = (floor.unwrap_or_default(), floor.is_none());
            cells.push(Cell { floor, listed_whole, lines, ..Cell::new(customer, row.prefix, subnet) });
        });
        merge_equals(&mut cells);
        Self { plan: Some(plan.version), total, cells, ..Self::default() }
    }

    /// Adds an empty cell for each row that has none here, and whose addresses a wider cell would otherwise seem to
    /// hold. The summary can then be read without its plan.
    pub(crate) fn with_idle_rows(mut self, plan: &Plan) -> Self {
        let idle = self
            .nested_rows(plan)
            .filter(|row| self.cells.binary_search_by_key(&row.prefix, |cell| cell.subnet).is_err());
        let idle: Vec<_> = idle.map(|row| Cell::new(row.customer().into(), row.prefix, row.prefix)).collect();
        self.cells.extend(idle);
        merge_equals(&mut self.cells);
        self
    }

    /// A plan's rows that lie in a wider cell, in order.
    fn nested_rows<'a>(&self, plan: &'a Plan) -> impl Iterator<Item = &'a floodwall_model::Entry> + use<'a> {
        let widest = floodwall_model::outermost(self.cells.iter().map(|cell| cell.subnet));
        widest
            .into_iter()
            .flat_map(|cell| plan.customers.rows().inside(cell).filter(move |row| row.prefix != cell))
    }

    /// Notes the rows that never were part of a wider one, under any of the plans that its parts were counted under.
    pub(crate) fn with_lasting_rows(mut self, plans: &[&Plan]) -> Self {
        if let (None, Some((first, others))) = (self.plan, plans.split_first()) {
            let mut gone = std::collections::BTreeSet::new();
            for (last, plan) in plans.iter().zip(others) {
                let changed = plan.customers.rows().differing(last.customers.rows());
                gone.extend(changed.filter(|(_, [_, is])| is.is_none()).map(|(row, _)| row));
            }
            let nested = self.nested_rows(first).map(|row| row.prefix);
            self.lasting_rows = nested.filter(|row| !gone.contains(row)).collect();
        }
        self
    }

    pub fn with_links(self, links: LinkCounts) -> Self {
        Self { links, ..self }
    }

    pub fn links(&self) -> &LinkCounts {
        &self.links
    }

    /// Adds the summary of other seconds.
    pub(crate) fn add(&mut self, part: Self) {
        if part.cells.is_empty() {
            return;
        }
        self.plan = part.plan.filter(|_| self.cells.is_empty() || self.plan == part.plan);
        self.total += part.total;
        self.cells.extend(part.cells);
        merge_equals(&mut self.cells);
    }

    /// All protocols together. It is exact.
    pub fn total(&self) -> Count {
        self.total
    }

    pub fn encode(&self) -> Bytes {
        encoding::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MalformedSummary> {
        encoding::decode(bytes)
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
