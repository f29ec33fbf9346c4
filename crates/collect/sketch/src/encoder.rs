//! Turns a log into a sketch for each shard.
//!
//! Sorting by address brings each subnet's pieces together, and each host's. So there is no table to miss the cache
//! on or for a spray to fill, and the plan is consulted once for a subnet and not for a record.

use std::hint::select_unpredictable;
use std::ops::Range;

use floodwall_model::{Count, Epoch, Plan, ShardId};

use crate::address::Address;
use crate::by_class::ByClass;
use crate::log::{Log, Piece};
use crate::routes::{Route, Routes};
use crate::sketch::{Key, Writer};
use crate::{COLLECTOR_BOUND, Sketch};

/// Turns a log into sketches. It is public only as a bound of [`crate::Sketcher`].
pub trait Encode: Default {
    fn encode(
        &mut self,
        log: &mut Log,
        windows: (Range<Epoch>, &Plan),
        allowance: (Count, fn(u64) -> u64),
        out: &mut Vec<(ShardId, Sketch)>,
    ) -> Count;
}

#[derive(Default)]
pub struct Encoder {
    /// Of the plan that was last used.
    routes: Option<Routes>,
    sorting: Log,
    writers: Vec<Writer>,
}

impl Encode for Encoder {
    /// Sketches a log for some windows that have one plan. Hosts stay unlisted within `spend` of the allowance: the
    /// collectors' share of the log's total, and what is `unspent` from earlier sketches. Returns what is unspent then.
    fn encode(
        &mut self,
        log: &mut Log,
        (epochs, plan): (Range<Epoch>, &Plan),
        (unspent, spend): (Count, fn(u64) -> u64),
        out: &mut Vec<(ShardId, Sketch)>,
    ) -> Count {
        let routes = self.routes.get_or_insert_with(|| Routes::of(plan));
        routes.follow(plan);
        log.sort(&mut self.sorting);
        let total = owned(&log.v4, &log.large, routes) + owned(&log.v6, &log.large, routes);
        let allowance = unspent + total.map(|amount| amount / COLLECTOR_BOUND);

        self.writers.resize_with(plan.shards.into(), Writer::default);
        let units = log.units();
        self.writers.iter_mut().for_each(|writer| writer.set_units(units));
        let pass = Pass { large: &log.large, floor: allowance.map(spend) };
        pass.write(&log.v4, routes, &mut self.writers);
        pass.write(&log.v6, routes, &mut self.writers);

        let spent = self.writers.iter().fold(Count::ZERO, |most, writer| most.zip(writer.floor(), u64::max));
        for (shard, writer) in (0..).zip(&mut self.writers).filter(|(_, writer)| !writer.is_empty()) {
            out.push((shard, writer.finish(epochs.clone(), plan.version)));
        }
        allowance.zip(spent, u64::saturating_sub)
    }
}

/// The sum of the sorted pieces that are for customers.
fn owned<A: Address>(mut pieces: &[(A, Piece)], large: &[Count], routes: &Routes) -> Count {
    let mut total = Count::ZERO;
    while let Some(&(host, _)) = pieces.first() {
        let route = routes.at(host);
        let (run, rest) = pieces.split_at(through(pieces, route.last));
        if route.shard.is_some() {
            total += run.iter().map(|(_, piece)| piece.count(large)).sum();
        }
        pieces = rest;
    }
    total
}

/// How many of some sorted pieces are for addresses up to `last`. It costs the logarithm of the answer.
fn through<A: Address>(pieces: &[(A, Piece)], last: A) -> usize {
    let mut reach = 2;
    while pieces.get(reach).is_some_and(|(host, _)| *host <= last) {
        reach *= 4;
    }
    pieces[..reach.min(pieces.len())].partition_point(|(host, _)| *host <= last)
}

/// The unlisted hosts of one row in one subnet.
#[derive(Default)]
struct Counter {
    by_class: ByClass,
    /// The most that any one host has.
    most: Count,
}

impl Counter {
    #[inline]
    fn write<A: Address>(&mut self, key: Key<A>, writer: &mut Writer) {
        writer.push(key, std::mem::take(&mut self.most), self.by_class.drain());
    }
}

/// One pass over a sorted log.
#[derive(Clone, Copy)]
struct Pass<'a> {
    large: &'a [Count],
    /// A host with more than this is listed.
    floor: Count,
}

impl Pass<'_> {
    /// The row that is at least as wide as a subnet has one counter there, however many narrower rows cut it up.
    fn write<A: Address>(self, mut pieces: &[(A, Piece)], routes: &Routes, writers: &mut [Writer]) {
        let (mut wide, mut narrow, mut listed) = <(Counter, Counter, ByClass)>::default();
        while let Some(&(first, _)) = pieces.first() {
            let (end, mut wide_shard) = (first.last_of_subnet(), None);
            while let Some(&(host, _)) = pieces.first().filter(|(host, _)| *host <= end) {
                let Route { last, shard, prefix_len } = routes.at(host);
                let Some(shard) = shard.map(usize::from) else {
                    pieces = &pieces[through(pieces, last)..];
                    continue;
                };
                let is_narrow = prefix_len > A::SUBNET_BITS;
                let counter = if is_narrow { &mut narrow } else { &mut wide };
                while let Some(heavy) = self.count(&mut pieces, last.min(end), counter) {
                    let (own, rest) = pieces.split_at(through(pieces, heavy));
                    own.iter().for_each(|(_, piece)| listed.add(piece.class(), piece.count(self.large)));
                    writers[shard].push(
                        Key { address: heavy, len: Key::<A>::LISTED },
                        Count::ZERO,
                        listed.drain(),
                    );
                    pieces = rest;
                }
                if is_narrow {
                    narrow.write(
                        Key { address: host.truncated(prefix_len), len: prefix_len },
                        &mut writers[shard],
                    );
                } else {
                    wide_shard = Some(shard);
                }
            }
            if let Some(shard) = wide_shard {
                wide.write(
                    Key { address: A::first_of(first.subnet()), len: A::SUBNET_BITS },
                    &mut writers[shard],
                );
            }
        }
    }

    /// Moves pieces into a counter, through those of `last`. It stops before a host that must be listed, and returns it.
    /// No processor could predict where one host's pieces end, so this has no branch for that.
    #[inline(always)]
    fn count<A: Address>(self, pieces: &mut &[(A, Piece)], last: A, counter: &mut Counter) -> Option<A> {
        let (all, mut taken, mut heavy) = (*pieces, 0, None);
        let (mut before, mut of_host, mut most) = (A::default(), Count::ZERO, counter.most);
        while let Some(&(host, piece)) = all.get(taken).filter(|(host, _)| *host <= last) {
            let (count, goes_on) = (piece.count(self.large), std::mem::replace(&mut before, host) == host);
            most = most.zip(of_host, |most, ended| most.max(select_unpredictable(goes_on, 0, ended)));
            of_host = of_host.map(|amount| select_unpredictable(goes_on, amount, 0)) + count;
            if !of_host.within(self.floor) {
                for (_, piece) in all[..taken].iter().rev().take_while(|(earlier, _)| *earlier == host) {
                    counter.by_class.remove(piece.class(), piece.count(self.large));
                    taken -= 1;
                }
                (heavy, of_host) = (Some(host), Count::ZERO);
                break;
            }
            counter.by_class.add(piece.class(), count);
            taken += 1;
        }
        (*pieces, counter.most) = (&all[taken..], most.zip(of_host, u64::max));
        heavy
    }
}
