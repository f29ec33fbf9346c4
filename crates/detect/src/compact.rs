//! Turns a window's logs into a summary, taking the light hosts off the list.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Count, Plan, Row, RowId};
use floodwall_sketch::{ByKind, Cell, Frozen, Line, Summary, WINDOW_BOUND};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::hosts::BUCKETS;
use crate::log::{Log, Slots};
use crate::room::is_host;

/// A host with over one part in this many of its limit stays listed, so it is counted exactly, and a late
/// record can still prove a span at 1.25 times the limit.
const LIMIT_SHARE: u64 = 4;

/// What a window's live part held at one moment.
pub(crate) struct Contents {
    pub(crate) plan: Arc<Plan>,
    pub(crate) log: Log,
    /// The row and the target of each cell.
    pub(crate) cells: Vec<(RowId, IpNet)>,
}

/// The summary of a window's frozen part and its live one. `floor` is the sum of its blocks' floors.
///
/// A cell's floors add up over repeated compactions, so each may use only one part in `thrift` of what the
/// earlier ones left.
pub(crate) fn summarise(
    live: &Contents,
    frozen: Option<&Frozen>,
    total: Count,
    floor: Count,
    thrift: u64,
) -> Summary {
    let bound = total.map(|amount| amount / WINDOW_BOUND);
    let mut cells = frozen.map(|frozen| frozen.thaw().into_cells()).unwrap_or_default();
    let earlier = cells.len();
    let mut names = HashMap::<&str, Arc<str>, FixedState>::default();
    let mut sums = Sums::new();
    live.log.for_each_cell(|place, slots| {
        let (row, target) = live.cells[place as usize];
        let row = live.plan.customers.row(row);
        let first = cells[..earlier].partition_point(|other| other.subnet < target);
        let same = cells[first..earlier].iter().take_while(|other| other.subnet == target);
        let spent: Count = same.map(|other| other.floor).sum();
        let allowed = allowance(row, bound).zip(spent, u64::saturating_sub).map(|amount| amount / thrift);
        let neighbour =
            cells[earlier..].last().map(|cell| &cell.customer).filter(|name| ***name == row.customer);
        let customer = neighbour
            .unwrap_or_else(|| names.entry(&row.customer).or_insert_with(|| row.customer.as_str().into()));
        let mut cell = Cell::new(customer.clone(), row.prefix, target);
        sums.fill(&mut cell, slots, allowed);
        if !cell.lines.is_empty() {
            cells.push(cell);
        }
    });
    // A spray's floor is spent from the same bound, so only the first compaction folds one.
    let spray = if frozen.is_none() { bound } else { Count::ZERO };
    Summary::new(live.plan.version, floor, cells).with_sprays_folded(spray)
}

fn allowance(row: &Row, bound: Count) -> Count {
    let limit = row.limits.tightest_for_host();
    bound.zip(
        Count { records: u64::MAX, packets: limit.pps / LIMIT_SHARE, bytes: limit.bps / 8 / LIMIT_SHARE },
        u64::min,
    )
}

/// Working memory for summing a cell's entries. Between cells it holds nothing.
struct Sums {
    /// Of each bucket's listed entries.
    totals: [Count; BUCKETS],
    unlisted: ByKind,
    /// The first host of each bucket that is too heavy to unlist.
    heavy: Vec<(Option<IpAddr>, ByKind)>,
    heavy_buckets: Vec<u8>,
    lines: Vec<Line>,
}

impl Sums {
    fn new() -> Self {
        Self {
            totals: [Count::ZERO; BUCKETS],
            unlisted: ByKind::default(),
            heavy: vec![(None, ByKind::default()); BUCKETS],
            heavy_buckets: Vec::new(),
            lines: Vec::new(),
        }
    }

    /// Gives a cell its lines, unlisting the hosts within `allowed`.
    fn fill(&mut self, cell: &mut Cell, slots: Slots<'_>, allowed: Count) {
        let entries = slots.entries(cell.subnet).filter(|entry| entry.origin().is_counted());
        let line = |host| move |kind, tally| Line { host, kind, tally };
        if is_host(cell.subnet) {
            let (_, listed) = &mut self.heavy[0];
            for entry in entries {
                if entry.listed() { &mut *listed } else { &mut self.unlisted }
                    .add(entry.kind(), entry.tally());
            }
            cell.lines =
                self.unlisted.drain(line(None)).chain(listed.drain(line(Some(cell.subnet.addr())))).collect();
            return;
        }
        for entry in entries.clone().filter(|entry| entry.listed()) {
            self.totals[usize::from(entry.bucket())] += entry.tally().count;
        }
        let mut floor = Count::ZERO;
        for entry in entries.clone() {
            let total = if entry.listed() { self.totals[usize::from(entry.bucket())] } else { Count::ZERO };
            if total.within(allowed) {
                floor = floor.zip(total, u64::max);
                self.unlisted.add(entry.kind(), entry.tally());
                continue;
            }
            let (host, sums) = &mut self.heavy[usize::from(entry.bucket())];
            if host.is_none() {
                *host = Some(entry.address());
                self.heavy_buckets.push(entry.bucket());
            }
            // IPv6 hosts share buckets.
            if cell.subnet.addr().is_ipv4() || *host == Some(entry.address()) {
                sums.add(entry.kind(), entry.tally());
            } else {
                self.lines.push(entry.line());
            }
        }
        entries.for_each(|entry| self.totals[usize::from(entry.bucket())] = Count::ZERO);

        self.lines.extend(self.unlisted.drain(line(None)));
        let has_heavy = !self.heavy_buckets.is_empty();
        for bucket in self.heavy_buckets.drain(..) {
            let (host, sums) = &mut self.heavy[usize::from(bucket)];
            self.lines.extend(sums.drain(line(host.take())));
        }
        cell.lines = self.lines.drain(..).collect();
        if has_heavy {
            cell.unlist_within(allowed);
        }
        cell.floor = cell.floor.zip(floor, u64::max);
    }
}
