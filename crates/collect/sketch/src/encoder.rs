//! Turns a log into a sketch for each shard.
//!
//! Sorting by address brings each subnet's pieces together, and each host's. So there is no table to miss the cache
//! on or for a spray to fill, and the plan is consulted in the order of its addresses.

use std::hint::select_unpredictable;
use std::ops::Range;

use floodwall_model::{Count, EVERYWHERE, Epoch, Plan, ShardId};
use ipnet::IpNet;

use crate::address::Address;
use crate::by_class::ByClass;
use crate::log::{Log, Piece};
use crate::routes::{Route, RoutesByPlan};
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

    /// Prefixes outside which it sketches a log alike under two plans.
    fn changed(&self, earlier: &Plan, later: &Plan) -> Vec<IpNet>;
}

#[derive(Default)]
pub struct Encoder {
    routes: RoutesByPlan,
    sorting: Log,
    /// That of each piece of the log in hand, for IPv4 and IPv6.
    found: [Vec<Route>; 2],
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
        let routes = self.routes.of(plan, epochs.start);
        log.sort(&mut self.sorting);
        let [v4, v6] = &mut self.found;
        routes.find(&log.v4, v4);
        routes.find(&log.v6, v6);
        let total = owned(&log.v4, &log.large, v4) + owned(&log.v6, &log.large, v6);
        let allowance = unspent + total.map(|amount| amount / COLLECTOR_BOUND);

        self.writers.resize_with(plan.shards.into(), Writer::default);
        let units = log.units();
        self.writers.iter_mut().for_each(|writer| writer.set_units(units));
        let pass = Pass { large: &log.large, floor: allowance.map(spend) };
        pass.write(&log.v4, v4, &mut self.writers);
        pass.write(&log.v6, v6, &mut self.writers);

        let spent = self.writers.iter().fold(Count::ZERO, |most, writer| most.zip(writer.floor(), u64::max));
        for (shard, writer) in (0..).zip(&mut self.writers).filter(|(_, writer)| !writer.is_empty()) {
            out.push((shard, writer.finish(epochs.clone(), plan.version)));
        }
        allowance.zip(spent, u64::saturating_sub)
    }

    fn changed(&self, earlier: &Plan, later: &Plan) -> Vec<IpNet> {
        if earlier.shards == later.shards { later.changed_since(earlier) } else { EVERYWHERE.into() }
    }
}

/// The sum of the pieces that are for customers.
fn owned<A>(pieces: &[(A, Piece)], large: &[Count], routes: &[Route]) -> Count {
    let own = pieces.iter().zip(routes).filter(|(_, route)| route.is_some());
    own.map(|((_, piece), _)| piece.count(large)).sum()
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
    fn write<A: Address>(self, pieces: &[(A, Piece)], routes: &[Route], writers: &mut [Writer]) {
        let (mut wide, mut narrow, mut listed) = <(Counter, Counter, ByClass)>::default();
        let mut next = 0;
        while let Some(&(first, _)) = pieces.get(next) {
            let (subnet, mut wide_shard) = (first.subnet(), None);
            while let Some(&(host, _)) = pieces.get(next).filter(|(host, _)| host.subnet() == subnet) {
                let Some((shard, narrow_len)) = routes[next] else {
                    next += 1;
                    continue;
                };
                let (writer, is_narrow) = (&mut writers[usize::from(shard)], narrow_len > 0);
                let (counter, len) =
                    if is_narrow { (&mut narrow, narrow_len) } else { (&mut wide, A::SUBNET_BITS) };
                let (key, route) = (Key { address: host.truncated(len), len }, routes[next]);
                let own = |place: usize| {
                    let is_own = |(host, _): &&(A, Piece)| {
                        (host.truncated(len) == key.address) & (routes[place] == route)
                    };
                    pieces.get(place).filter(is_own).copied()
                };
                while let Some(heavy) = self.count(own, &mut next, counter) {
                    while let Some((_, piece)) = pieces.get(next).filter(|(host, _)| *host == heavy) {
                        listed.add(piece.class(), piece.count(self.large));
                        next += 1;
                    }
                    writer.push(Key { address: heavy, len: Key::<A>::LISTED }, Count::ZERO, listed.drain());
                }
                if is_narrow {
                    narrow.write(key, writer);
                } else {
                    wide_shard = Some(usize::from(shard));
                }
            }
            if let Some(shard) = wide_shard {
                wide.write(Key { address: A::first_of(subnet), len: A::SUBNET_BITS }, &mut writers[shard]);
            }
        }
    }

    /// Moves pieces into a counter from the `next` on, as long as they are its `own`. It stops before a host that must be listed,
    /// and returns it. No processor could predict where one host's pieces end, so this has no branch for that.
    #[inline(always)]
    fn count<A: Address>(
        self,
        own: impl Fn(usize) -> Option<(A, Piece)>,
        next: &mut usize,
        counter: &mut Counter,
    ) -> Option<A> {
        let (first, mut taken, mut heavy) = (*next, *next, None);
        let (mut before, mut of_host, mut most) = (A::default(), Count::ZERO, counter.most);
        while let Some((host, piece)) = own(taken) {
            let (count, goes_on) = (piece.count(self.large), std::mem::replace(&mut before, host) == host);
            most = most.zip(of_host, |most, ended| most.max(select_unpredictable(goes_on, 0, ended)));
            of_host = of_host.map(|amount| select_unpredictable(goes_on, amount, 0)) + count;
            if !of_host.within(self.floor) {
                for (_, piece) in
                    (first..taken).rev().map_while(&own).take_while(|(earlier, _)| *earlier == host)
                {
                    counter.by_class.remove(piece.class(), piece.count(self.large));
                    taken -= 1;
                }
                (heavy, of_host) = (Some(host), Count::ZERO);
                break;
            }
            counter.by_class.add(piece.class(), count);
            taken += 1;
        }
        (*next, counter.most) = (taken, most.zip(of_host, u64::max));
        heavy
    }
}
