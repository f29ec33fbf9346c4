//! The records of the last two seconds that nobody watched, for the backfill of a new watch.
//!
//! Some watch starts at nearly every tick, and reading all records each time would cost more than the rest of the lane.
//! So each record points to the one before it whose subnet has the same hash, and a watch follows only its own chain.

use std::collections::{BTreeSet, VecDeque};

use floodwall_wire::alarm::Tag;
use ipnet::IpNet;

use super::address::{Address, spread};

const CHAIN_BITS: u32 = 12;
/// Following more chains than two to the power of this takes longer than reading everything.
const MOST_CHAIN_BITS: u8 = 7;
/// Past this many records, which are 56 MiB of IPv4, the oldest go early.
const MOST_RECORDS: usize = 1 << 21;

/// A sample, less what it shares with the others of its datagram.
#[derive(Clone, Copy)]
pub(super) struct Record<A> {
    pub(super) host: A,
    /// The number of its [`Origin`](super::Origin).
    pub(super) origin: u32,
    /// Before scaling. Both are zero once it has been sent.
    pub(super) amounts: [f32; 2],
    pub(super) lag: i16,
    pub(super) length: u16,
    pub(super) tag: Tag,
}

pub(super) struct Recent<A> {
    /// Each with the number of the one before it in its chain. Numbers wrap around.
    records: VecDeque<(Record<A>, u32)>,
    first: u32,
    /// The number of each chain's newest record.
    heads: Box<[u32; 1 << CHAIN_BITS]>,
}

impl<A: Address> Recent<A> {
    pub(super) fn new() -> Self {
        Self { records: VecDeque::new(), first: 1, heads: Box::new([0; _]) }
    }

    #[inline]
    pub(super) fn push(&mut self, record: Record<A>) {
        if self.records.len() == self.records.capacity() {
            self.make_room();
        }
        let head = &mut self.heads[spread(record.host.prefix(A::LENGTHS[1]), CHAIN_BITS)];
        let number = self.first.wrapping_add(self.records.len() as u32);
        self.records.push_back((record, std::mem::replace(head, number)));
    }

    /// Grows by a quarter, since a ring touches all of its memory in time.
    #[cold]
    fn make_room(&mut self) {
        match self.records.len() {
            MOST_RECORDS.. => self.forget(MOST_RECORDS / 64),
            length => self.records.reserve_exact(length / 4 + 64),
        }
    }

    /// Forgets the records whose origins are older than `origin`.
    pub(super) fn forget_before(&mut self, origin: u32) {
        self.forget(
            self.records.partition_point(|(record, _)| record.origin.wrapping_sub(origin).cast_signed() < 0),
        );
        if self.records.len() < self.records.capacity() / 4 {
            self.records.shrink_to(2 * self.records.len());
        }
    }

    fn forget(&mut self, count: usize) {
        self.records.drain(..count);
        self.first = self.first.wrapping_add(count as u32);
    }

    /// Visits at least the records inside these prefixes.
    pub(super) fn visit(&mut self, prefixes: &BTreeSet<IpNet>, mut each: impl FnMut(&mut Record<A>)) {
        let mut chains = BTreeSet::new();
        for prefix in prefixes.iter().filter(|prefix| A::first_of(**prefix).is_some()) {
            match A::prefixes(*prefix, A::LENGTHS[1], MOST_CHAIN_BITS) {
                Some(subnets) if chains.len() < 1 << MOST_CHAIN_BITS => {
                    chains.extend(subnets.map(|subnet| spread(subnet, CHAIN_BITS)));
                }
                _ => return self.records.iter_mut().for_each(|(record, _)| each(record)),
            }
        }
        for chain in chains {
            let (mut number, mut end) = (self.heads[chain], self.records.len());
            while let place = number.wrapping_sub(self.first) as usize
                && place < end
            {
                let (record, before) = &mut self.records[place];
                each(record);
                (number, end) = (*before, place);
            }
        }
    }
}
