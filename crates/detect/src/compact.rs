//! Turns a window's logs into a summary, taking the light hosts off the list.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Count, Row};
use floodwall_sketch::{Cell, Frozen, Kind, Line, Summary, Tally, WINDOW_BOUND};
use foldhash::fast::FixedState;

use crate::live::Live;
use crate::log::Log;
use crate::room::BUCKETS;

/// A host with over one part in this many of its limit stays listed, so it is counted exactly, and a late
/// record can still prove a span at 1.25 times the limit.
const LIMIT_SHARE: u64 = 4;
/// A log this short is quicker to sort than to sum by bucket.
const SHORT_LOG: usize = 12;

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
    let mut sums = Sums::default();
    for from in live.cells.iter().filter(|cell| cell.log.len() > 0) {
        let row = live.plan.customers.row(from.row);
        let first = cells[..earlier].partition_point(|other| other.subnet < from.target);
        let same = cells[first..earlier].iter().take_while(|other| other.subnet == from.target);
        let spent: Count = same.map(|other| other.floor).sum();
        let allowed = allowance(row, bound).zip(spent, u64::saturating_sub).map(|amount| amount / thrift);
        let customer = names.entry(&row.customer).or_insert_with(|| row.customer.as_str().into());
        let mut cell = Cell::new(customer.clone(), row.prefix, from.target);
        sums.fill(&mut cell, &from.log, allowed);
        cells.push(cell);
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

/// Working memory for summing a log.
#[derive(Default)]
struct Sums {
    /// Each listed host with a tally for each kind, after the same for the unlisted ones.
    hosts: Vec<(Option<IpAddr>, [Tally; Kind::COUNT])>,
    lines: Vec<Line>,
}

impl Sums {
    fn fill(&mut self, cell: &mut Cell, log: &Log, allowed: Count) {
        let neighbour = cell.subnet.addr();
        let mut floor = Count::ZERO;
        if log.len() <= SHORT_LOG {
            self.lines.extend(log.iter().map(|entry| entry.line(neighbour)));
        } else {
            floor = self.sum_by_bucket(log, neighbour, allowed);
        }
        cell.lines = self.lines.drain(..).collect();
        cell.unlist_within(allowed);
        cell.floor = cell.floor.zip(floor, u64::max);
    }

    /// Adds lines for a log, unlisting the buckets within `allowed`. Returns the most that one of those held.
    fn sum_by_bucket(&mut self, log: &Log, neighbour: IpAddr, allowed: Count) -> Count {
        let mut totals = [Count::ZERO; BUCKETS];
        log.iter()
            .filter(|entry| entry.listed())
            .for_each(|entry| totals[usize::from(entry.bucket())] += entry.tally().count);
        let light = totals.iter().filter(|total| total.within(allowed));
        let floor = light.fold(Count::ZERO, |most, total| most.zip(*total, u64::max));

        // Each bucket's place in `hosts`. A heavy one gets its place at its first entry.
        let mut places = totals.map(|total| total.within(allowed).then_some(0u16));
        self.hosts.push((None, Default::default()));
        for entry in log.iter() {
            let place = usize::from(match &mut places[usize::from(entry.bucket())] {
                _ if !entry.listed() => 0,
                place => *place.get_or_insert_with(|| {
                    self.hosts.push((Some(entry.address(neighbour)), Default::default()));
                    self.hosts.len() as u16 - 1
                }),
            });
            let (host, tallies) = &mut self.hosts[place];
            // IPv6 hosts share buckets.
            if neighbour.is_ipv6() && host.is_some_and(|host| host != entry.address(neighbour)) {
                self.lines.push(entry.line(neighbour));
            } else {
                tallies[entry.kind().index()] += entry.tally();
            }
        }
        for (host, tallies) in &self.hosts {
            let kinds = tallies.iter().enumerate().filter(|(_, tally)| tally.count != Count::ZERO);
            self.lines.extend(kinds.map(|(kind, tally)| Line {
                host: *host,
                kind: Kind::from_index(kind),
                tally: *tally,
            }));
        }
        self.hosts.clear();
        floor
    }
}
