//! Turns a window's logs into a summary, taking the light hosts off the list.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Count, Row};
use floodwall_sketch::{Cell, Frozen, Kind, Line, Summary, Tally, WINDOW_BOUND};
use foldhash::fast::FixedState;

use crate::live::{self, Live};
use crate::room::BUCKETS;

/// A host with over one part in this many of its limit stays listed, so it is counted exactly, and a late
/// record can still prove a span at 1.25 times the limit.
const LIMIT_SHARE: u64 = 4;

/// The summary of a window's frozen part and its live one. `floor` is the sum of its blocks' floors.
///
/// A cell's floors add up over repeated compactions, so each may use only one part in `thrift` of what the
/// earlier ones left.
pub(crate) fn summarise(
    live: &Live,
    frozen: Option<&Frozen>,
    total: Count,
    floor: Count,
    thrift: u64,
) -> Summary {
    let bound = total.map(|amount| amount / WINDOW_BOUND);
    let mut cells = frozen.map(|frozen| frozen.thaw().into_cells()).unwrap_or_default();
    let earlier = cells.len();
    let mut names = HashMap::<&str, Arc<str>, FixedState>::default();
    let mut hosts = Hosts::default();
    for cell in live.cells.iter().filter(|cell| cell.log.len() > 0) {
        let row = live.plan.customers.row(cell.row);
        let from = cells[..earlier].partition_point(|other| other.subnet < cell.target);
        let same = cells[from..earlier].iter().take_while(|other| other.subnet == cell.target);
        let spent: Count = same.map(|other| other.floor).sum();
        let allowed = allowance(row, bound).zip(spent, u64::saturating_sub).map(|amount| amount / thrift);
        let customer = names.entry(&row.customer).or_insert_with(|| row.customer.as_str().into());
        cells.push(hosts.compact(cell, Cell::new(customer.clone(), row.prefix, cell.target), allowed));
    }
    // A spray's floor is spent from the same bound, so only the first compaction folds one.
    let spray = if frozen.is_none() { bound } else { Count::ZERO };
    Summary::new(live.plan.version, floor, cells).with_sprays_folded(spray)
}

fn allowance(row: &Row, bound: Count) -> Count {
    if row.prefix.prefix_len() == row.prefix.max_prefix_len() {
        return Count::ZERO;
    }
    let limit = row.limits.tightest_for_host();
    bound.zip(
        Count { records: u64::MAX, packets: limit.pps / LIMIT_SHARE, bytes: limit.bps / 8 / LIMIT_SHARE },
        u64::min,
    )
}

/// Working memory for summing a log by host.
#[derive(Default)]
struct Hosts {
    /// Each host's address, its total, and where its tallies start in `tallies`.
    totals: Vec<(IpAddr, Count, usize)>,
    /// A tally for each kind: first of the unlisted hosts, then of each listed one.
    tallies: Vec<Tally>,
    /// The place in `totals` of each entry's host.
    places: Vec<u32>,
    ipv6: HashMap<IpAddr, u32, FixedState>,
}

impl Hosts {
    const UNLISTED: u32 = u32::MAX;

    fn compact(&mut self, from: &live::Cell, mut cell: Cell, allowed: Count) -> Cell {
        self.sum_hosts(from);
        let mut owners = vec![None];
        for (address, total, start) in &mut self.totals {
            if total.within(allowed) {
                cell.floor = cell.floor.zip(*total, u64::max);
            } else {
                *start = owners.len() * Kind::COUNT;
                owners.push(Some(*address));
            }
        }
        self.tallies.clear();
        self.tallies.resize(owners.len() * Kind::COUNT, Tally::default());
        for (entry, place) in from.log.iter().zip(&self.places) {
            let start = self.totals.get(*place as usize).map_or(0, |(.., start)| *start);
            self.tallies[start + entry.kind().index()] += entry.tally();
        }
        for (host, tallies) in owners.into_iter().zip(self.tallies.chunks(Kind::COUNT)) {
            let kinds = tallies.iter().enumerate().filter(|(_, tally)| tally.count != Count::ZERO);
            cell.lines.extend(kinds.map(|(kind, tally)| Line {
                host,
                kind: Kind::from_index(kind),
                tally: *tally,
            }));
        }
        cell.lines.sort_by_key(|line| line.host);
        cell
    }

    fn sum_hosts(&mut self, from: &live::Cell) {
        self.totals.clear();
        self.places.clear();
        if self.ipv6.capacity() > 4 * from.log.len().max(BUCKETS) {
            self.ipv6 = HashMap::default();
        }
        self.ipv6.clear();
        let mut ipv4 = [Self::UNLISTED; BUCKETS];
        let neighbour = from.target.addr();
        for entry in from.log.iter() {
            if !entry.listed() {
                self.places.push(Self::UNLISTED);
                continue;
            }
            let place = match neighbour {
                IpAddr::V4(_) => &mut ipv4[usize::from(entry.bucket())],
                IpAddr::V6(_) => self.ipv6.entry(entry.address(neighbour)).or_insert(Self::UNLISTED),
            };
            if *place == Self::UNLISTED {
                *place = self.totals.len() as u32;
                self.totals.push((entry.address(neighbour), Count::ZERO, 0));
            }
            self.totals[*place as usize].1 += entry.tally().count;
            self.places.push(*place);
        }
    }
}
