//! Turns a log into a sketch for each shard.
//!
//! Sorting by address brings each subnet's pieces together, and each host's. So there is no table to miss the cache
//! on or for a spray to fill, and the plan is consulted once for a subnet and not for a record.

use std::hint::select_unpredictable;
use std::ops::Range;

use floodwall_model::{Class, Count, Epoch, NO_ROW, Plan, Ranges, ShardId};

use crate::address::Address;
use crate::log::{Amounts, Log, Piece};
use crate::sketch::Writer;
use crate::{COLLECTOR_BOUND, Sketch};

/// Where a plan sends an address.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Route {
    /// The number of its range: a run of addresses with one row.
    range: u32,
    /// `None` if no customer has it.
    shard: Option<ShardId>,
}

fn routes_of(plan: &Plan) -> Ranges<Route> {
    let shards: Vec<_> = plan.customers.rows().iter().map(|row| plan.shard_of(row)).collect();
    let mut range = 0;
    plan.customers.owners().map(|row| {
        range += 1;
        Route { range, shard: (row != NO_ROW).then(|| shards[row as usize]) }
    })
}

/// A sum for each class, which costs nothing for the classes that do not occur.
#[derive(Default)]
pub(crate) struct ByClass {
    present: u16,
    counts: [Count; Class::ALL.len()],
}

impl ByClass {
    #[inline(always)]
    pub(crate) fn add(&mut self, class: usize, count: Count) {
        self.counts[class] += count;
        self.present |= 1 << class;
    }

    /// Takes out the sums in order of class. The iterator must be run to its end.
    #[inline(always)]
    pub(crate) fn drain(&mut self) -> impl Iterator<Item = (Class, Count)> {
        (0..self.present.count_ones()).map(move |_| {
            let class = self.present.trailing_zeros() as usize % Class::ALL.len();
            self.present &= self.present - 1;
            (Class::ALL[class], std::mem::take(&mut self.counts[class]))
        })
    }
}

/// The sums of the pieces that share a range and a subnet.
struct Counter {
    pieces: Range<u32>,
    lines: Range<u32>,
    shard: ShardId,
    starts_subnet: bool,
    /// The most that any one host has.
    most: Count,
}

#[derive(Default)]
pub(crate) struct Encoder {
    /// Of the plan that was last used.
    routes: Option<(u64, Ranges<Route>)>,
    sorting: Log,
    sums: Sums,
    writers: Vec<Writer>,
}

#[derive(Default)]
struct Sums {
    /// By family.
    counters: [Vec<Counter>; 2],
    lines: Vec<(Class, Count)>,
}

impl Encoder {
    /// Sketches a log for some windows that have one plan. Hosts stay unlisted within `spend` of the allowance: the
    /// collectors' share of the log's total, and what is `unspent` from earlier sketches. Returns what is unspent then.
    pub(crate) fn encode(
        &mut self,
        log: &mut Log,
        (epochs, plan): (Range<Epoch>, &Plan),
        (unspent, spend): (Count, fn(u64) -> u64),
        out: &mut Vec<(ShardId, Sketch)>,
    ) -> Count {
        self.routes.take_if(|(version, _)| *version != plan.version);
        let (_, routes) = self.routes.get_or_insert_with(|| (plan.version, routes_of(plan)));
        log.sort(&mut self.sorting);
        self.sums.lines.clear();
        self.sums.add_up(&log.v4, &log.amounts, routes);
        self.sums.add_up(&log.v6, &log.amounts, routes);

        let total: Count = self.sums.lines.iter().map(|(_, count)| *count).sum();
        let allowance = unspent + total.map(|amount| amount / COLLECTOR_BOUND);
        self.writers.resize_with(plan.shards.into(), Writer::default);
        self.sums.write(&log.v4, &log.amounts, allowance.map(spend), &mut self.writers);
        self.sums.write(&log.v6, &log.amounts, allowance.map(spend), &mut self.writers);

        let spent = self.writers.iter().fold(Count::ZERO, |most, writer| most.zip(writer.floor(), u64::max));
        for (shard, writer) in (0..).zip(&mut self.writers).filter(|(_, writer)| !writer.is_empty()) {
            out.push((shard, writer.finish(epochs.clone(), plan.version)));
        }
        allowance.zip(spent, u64::saturating_sub)
    }
}

impl Sums {
    /// Makes the counters of one family's sorted pieces, as if no host were listed.
    fn add_up<A: Address>(&mut self, pieces: &[(A, Piece)], amounts: &Amounts, routes: &Ranges<Route>) {
        self.counters[A::FAMILY].clear();
        let (route, mut by_class, mut from) = (|host: A| routes.get(host.ip()), ByClass::default(), 0);
        for subnet in pieces.chunk_by(|a, b| a.0.subnet() == b.0.subnet()) {
            let (first, last) = (route(A::first_of(subnet[0].0.subnet())), route(subnet[subnet.len() - 1].0));
            let mut rest = subnet;
            while let Some((host, _)) = rest.first() {
                let here = if first == last { first } else { route(*host) };
                let len = if here == last {
                    rest.len()
                } else {
                    rest.partition_point(|(host, _)| route(*host) == here)
                };
                let pieces;
                (pieces, rest) = rest.split_at(len);
                if let Some(shard) = here.shard {
                    let (most, first_line) = (sum(pieces, amounts, &mut by_class), self.lines.len() as u32);
                    self.lines.extend(by_class.drain());
                    let (pieces, lines) = (from..from + len as u32, first_line..self.lines.len() as u32);
                    self.counters[A::FAMILY].push(Counter {
                        pieces,
                        lines,
                        shard,
                        starts_subnet: here == first,
                        most,
                    });
                }
                from += len as u32;
            }
        }
    }

    /// Only the few counters that hold a host over the floor have their pieces read again.
    fn write<A: Address>(
        &self,
        pieces: &[(A, Piece)],
        amounts: &Amounts,
        floor: Count,
        writers: &mut [Writer],
    ) {
        let span = |range: &Range<u32>| range.start as usize..range.end as usize;
        let (mut listed, mut unlisted, mut lines) = (ByClass::default(), ByClass::default(), Vec::new());
        for counter in &self.counters[A::FAMILY] {
            let (pieces, writer) = (&pieces[span(&counter.pieces)], &mut writers[usize::from(counter.shard)]);
            let address = if counter.starts_subnet { A::first_of(pieces[0].0.subnet()) } else { pieces[0].0 };
            if counter.most.within(floor) {
                writer.push(address, Some(counter.most), &self.lines[span(&counter.lines)]);
                continue;
            }
            let mut most = Count::ZERO;
            for host in pieces.chunk_by(|a, b| a.0 == b.0) {
                let whole = sum(host, amounts, &mut listed);
                if whole.within(floor) {
                    most = most.zip(whole, u64::max);
                    listed.drain().for_each(|(class, count)| unlisted.add(class as usize, count));
                } else {
                    lines.splice(.., listed.drain());
                    writer.push(host[0].0, None, &lines);
                }
            }
            lines.splice(.., unlisted.drain());
            writer.push(address, Some(most), &lines);
        }
    }
}

/// Adds sorted pieces up by class, and returns the most that any one host has. No processor could predict where
/// one host's pieces end, so this has no branch for that.
#[inline(always)]
fn sum<A: Address>(pieces: &[(A, Piece)], amounts: &Amounts, by_class: &mut ByClass) -> Count {
    let (mut last, mut of_host, mut most) = (A::default(), Count::ZERO, Count::ZERO);
    for &(host, piece) in pieces {
        let (count, goes_on) = (amounts.count(piece), std::mem::replace(&mut last, host) == host);
        by_class.add(piece.class(), count);
        of_host = of_host.map(|amount| select_unpredictable(goes_on, amount, 0)) + count;
        most = most.zip(of_host, u64::max);
    }
    most
}
