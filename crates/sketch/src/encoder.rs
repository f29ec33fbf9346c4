//! Turns a log into a sketch for each shard.
//!
//! Sorting by address brings each subnet's pieces together, and each host's. So there is no table to miss the cache
//! on or for a spray to fill, and the plan is consulted once for a subnet and not for a record.

use std::hint::select_unpredictable;
use std::ops::Range;

use floodwall_model::{Class, Count, Epoch, Plan, ShardId};

use crate::address::Address;
use crate::log::{Amounts, Log, Piece};
use crate::routes::{Route, Routes};
use crate::sketch::Writer;
use crate::{COLLECTOR_BOUND, Sketch};

/// A sum for each class, which costs nothing for the classes that do not occur.
#[derive(Default)]
#[repr(C)]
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
    routes: Option<Routes>,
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
        self.routes.take_if(|routes| routes.plan != plan.version);
        let routes = self.routes.get_or_insert_with(|| Routes::of(plan));
        log.sort(&mut self.sorting);
        self.sums.lines.clear();
        self.sums.add_up(&log.v4, &log.amounts, &routes.v4);
        self.sums.add_up(&log.v6, &log.amounts, &routes.v6);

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
    fn add_up<A: Address>(&mut self, pieces: &[(A, Piece)], amounts: &Amounts, mut routes: &[Route<A>]) {
        self.counters[A::FAMILY].clear();
        let (mut by_class, mut from) = (ByClass::default(), 0);
        while let Some(&(host, _)) = pieces.get(from) {
            let (route, first) = (Route::seek(&mut routes, host), A::first_of(host.subnet()));
            let rest = &pieces[from..];
            let (most, len) = sum(rest, route.last.min(host.last_of_subnet()), amounts, &mut by_class);
            let first_line = self.lines.len();
            self.lines.extend(by_class.drain());
            match route.shard {
                Some(shard) => self.counters[A::FAMILY].push(Counter {
                    pieces: from as u32..(from + len) as u32,
                    lines: first_line as u32..self.lines.len() as u32,
                    shard,
                    starts_subnet: route.first <= first,
                    most,
                }),
                None => self.lines.truncate(first_line),
            }
            from += len;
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
            let mut rest = pieces;
            while let Some(&(host, _)) = rest.first() {
                let (whole, len) = sum(rest, host, amounts, &mut listed);
                if whole.within(floor) {
                    most = most.zip(whole, u64::max);
                    listed.drain().for_each(|(class, count)| unlisted.add(class as usize, count));
                } else {
                    lines.splice(.., listed.drain());
                    writer.push(host, None, &lines);
                }
                rest = &rest[len..];
            }
            lines.splice(.., unlisted.drain());
            writer.push(address, Some(most), &lines);
        }
    }
}

/// Adds sorted pieces up by class, through those of `last`. Returns the most that any one host has, and how many
/// pieces those were. No processor could predict where one host's end, so this has no branch for that.
#[inline(always)]
fn sum<A: Address>(
    pieces: &[(A, Piece)],
    last: A,
    amounts: &Amounts,
    by_class: &mut ByClass,
) -> (Count, usize) {
    let (mut before, mut of_host, mut most) = (A::default(), Count::ZERO, Count::ZERO);
    for (at, &(host, piece)) in pieces.iter().enumerate() {
        if host > last {
            return (most, at);
        }
        let (count, goes_on) = (amounts.count(piece), std::mem::replace(&mut before, host) == host);
        by_class.add(piece.class(), count);
        of_host = of_host.map(|amount| select_unpredictable(goes_on, amount, 0)) + count;
        most = most.zip(of_host, u64::max);
    }
    (most, pieces.len())
}
