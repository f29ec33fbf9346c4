//! Holds light traffic back until its second is over.
//!
//! Where limits are high, most traffic is of no interest to detection, and sending each tick's crumbs would cost more
//! than everything else. So the first traffic of each host and subnet in a second waits, up to the collector's share
//! of a thirty-second of its limit, and whatever comes after that goes on at once. Waiting is an append, and nothing
//! is looked up again until the release. That sorts it all, so it knows each host's sum exactly, and takes those that
//! are within the collector's floor off the list.
//!
//! What is released is spread over its second, which misdates at most one leeway.

use floodwall_model::{Count, RowId, ShardId, subnet_key};
use prefetch_index::prefetch_index;

use crate::gate::{Gate, Hashed, Weight};
use crate::lanes::{Key, Lane, Sums};
use crate::piece::Amounts;
use crate::routes::Routes;
use crate::{ByKind, Entry, GATE_BOUND, Slices};

/// Pieces are judged this many at a time, so that their cache misses overlap.
const CHUNK: usize = 128;
/// With this many pieces, which are 2 to 8 MiB, a hold is released early.
const MOST: usize = 1 << 18;

/// What is held for one window.
pub(crate) struct Hold {
    gate: Gate,
    lane: Lane,
    /// This collector's traffic in the window, but for what is still held.
    pub(crate) sent: Count,
    /// The most that the releases so far have left unlisted of any host.
    floor: Count,
    found: Vec<(ShardId, u32)>,
}

impl Hold {
    /// `lane` is empty, and given for its memory.
    pub(crate) fn new(lane: Lane) -> Self {
        Self { gate: Gate::new(), lane, sent: Count::ZERO, floor: Count::ZERO, found: Vec::new() }
    }

    pub(crate) fn into_lane(self) -> Lane {
        self.lane
    }

    pub(crate) fn is_full(&self) -> bool {
        self.lane.len() >= MOST
    }

    /// Takes from a lane the pieces that may wait.
    pub(crate) fn sift(&mut self, lane: &mut Lane, amounts: &Amounts, routes: &Routes) {
        let mut sieve = Sieve { gate: &mut self.gate, found: &mut self.found, amounts, routes };
        sieve.sift(&mut lane.v4, &mut self.lane.v4);
        sieve.sift(&mut lane.v6, &mut self.lane.v6);
    }

    /// Releases everything, and returns the most that this leaves unlisted of any host.
    pub(crate) fn release(
        &mut self,
        sums: &mut Sums,
        amounts: &Amounts,
        routes: &Routes,
        mut send: impl FnMut(ShardId, &Entry),
    ) -> Count {
        let bound = (self.sent + self.lane.total(amounts)).map(|amount| amount / GATE_BOUND);
        let (allowed, mut floor) = (bound.zip(self.floor, u64::saturating_sub), Count::ZERO);
        let (mut counter, owners) = (Counter::default(), routes.owners());
        sums.drain(&mut self.lane, amounts, Slices::WHOLE, |entries| {
            routes.find(entries, |entry| entry.address, &mut self.found);
            let mut first = 0;
            for host in entries.chunk_by(|a, b| a.address == b.address) {
                let ((shard, range), count) = (self.found[first], host.iter().map(|entry| entry.tally.count));
                let count: Count = count.sum();
                first += host.len();
                if !count.within(allowed) {
                    host.iter().for_each(|entry| send(shard, entry));
                    continue;
                }
                floor = floor.zip(count, u64::max);
                let place = (owners[range as usize].row, subnet_key(host[0].address));
                if counter.place != Some(place) {
                    counter.flush(&mut send);
                    let address = routes.start_of_subnet(host[0].address, range).unwrap_or(host[0].address);
                    (counter.place, counter.line) =
                        (Some(place), Some((shard, Entry { address, listed: false, ..host[0] })));
                }
                host.iter().for_each(|entry| counter.sums.add(entry.kind, entry.tally));
            }
        });
        counter.flush(&mut send);
        self.floor += floor;
        floor
    }
}

/// The unlisted hosts of one row in one subnet.
#[derive(Default)]
struct Counter {
    place: Option<(RowId, u64)>,
    /// Where its entries go, and all of them but the kind and the tally.
    line: Option<(ShardId, Entry)>,
    sums: ByKind,
}

impl Counter {
    fn flush(&mut self, send: &mut impl FnMut(ShardId, &Entry)) {
        if let Some((shard, line)) = self.line {
            self.sums
                .drain(|kind, tally| Entry { kind, tally, ..line })
                .for_each(|entry| send(shard, &entry));
        }
    }
}

struct Sieve<'a> {
    gate: &'a mut Gate,
    found: &'a mut Vec<(ShardId, u32)>,
    amounts: &'a Amounts,
    routes: &'a Routes,
}

impl Sieve<'_> {
    /// Whether a piece waits is as good as random, so it is written to both lists, and only one of them grows.
    fn sift<K: Key>(&mut self, keys: &mut Vec<K>, held: &mut Vec<K>) {
        let (mut places, mut weights, mut passed) =
            ([Hashed::default(); CHUNK], [Weight::TOO_MUCH; CHUNK], 0);
        let owners = self.routes.owners();
        for start in (0..keys.len()).step_by(CHUNK) {
            let (chunk, mut waiting) = (&keys[start..keys.len().min(start + CHUNK)], held.len());
            self.routes.find(chunk, |key| key.address(), self.found);
            for ((key, (_, range)), place) in chunk.iter().zip(&*self.found).zip(&mut places) {
                *place = Hashed::of(key.address());
                self.gate.prefetch(*place);
                prefetch_index(owners, *range as usize);
            }
            for ((key, (_, range)), weight) in chunk.iter().zip(&*self.found).zip(&mut weights) {
                let (volume, leeway) =
                    (self.amounts.small_volume(key.piece()), &owners[*range as usize].leeway);
                *weight = volume.map_or(Weight::TOO_MUCH, |volume| Weight::of(leeway.parts(volume)));
            }
            held.extend_from_slice(chunk);
            for ((at, place), weight) in (start..start + chunk.len()).zip(&places).zip(&weights) {
                let (key, waits) = (keys[at], self.gate.admit(*place, *weight));
                (keys[passed], held[waiting]) = (key, key);
                passed += usize::from(!waits);
                waiting += usize::from(waits);
            }
            held.truncate(waiting);
        }
        keys.truncate(passed);
    }
}
