//! The records of the last seconds that nobody watched, for the backfill of a new watch.
//!
//! Some watch starts at nearly every tick, and reading all records each time would cost more than the rest of the lane.
//! So each tick's records are sorted into groups by a hash of their subnet, and a watch reads only its own group.

use std::ops::Range;
use std::time::Duration;

use floodwall_model::Print;
use floodwall_wire::alarm::{SLICE_MS, Tag};
use ipnet::IpNet;
use itertools::Itertools;
use prefetch_index::prefetch_index;

use super::address::{Address, spread};
use super::blocks::{Block, Blocks, Tick};
use super::filter::Filter;
use super::record::{DatagramOrigin, Record};

/// A tick has a group for about this many records, and at most two to the power of `GROUP_BITS`.
const GROUP_SIZE: usize = 8;
const GROUP_BITS: u8 = 10;
/// Up to this many groups of every tick fit the processor's cache.
const FETCHED_AHEAD: usize = 32;

/// A record, with all but its host and its print in 64 bits.
///
/// From the lowest, those are the origin's 16, the tag's 6, and one that says if the record is *large*. A small record
/// then has its length, lag, packets and bytes in the rest. A large one has 16 each for its length and lag, and
/// the next entry holds its amounts.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Entry<A> {
    host: A,
    print: Print,
    bits: u64,
}

impl<A: Address> Entry<A> {
    const BYTES: usize = size_of::<Self>();

    #[inline(always)]
    fn write(self, out: &mut [u8]) {
        let (host, rest) = out.split_at_mut(size_of::<A>());
        let (print, bits) = rest.split_at_mut(size_of::<Print>());
        self.host.write(host);
        print.copy_from_slice(&self.print.0.to_ne_bytes());
        bits.copy_from_slice(&self.bits.to_ne_bytes());
    }

    #[inline(always)]
    fn read(bytes: &[u8]) -> Self {
        Self {
            host: A::read(bytes),
            print: Print(u32::from_ne_bytes(*bytes[size_of::<A>()..].first_chunk().expect("it follows"))),
            bits: u64::from_ne_bytes(*bytes.last_chunk().expect("it ends with them")),
        }
    }
}

const IS_LARGE: u64 = 1 << 22;
const HEAD_BITS: u32 = 23;
const TIME_BITS: u32 = 9;
const PACKET_BITS: u32 = 6;
const BYTE_BITS: u32 = 17;
/// Added to a small record's lag, as a flow can seem to end a little after it arrived.
const EARLY: i16 = 16;

/// A block's body has its entries, and then where each group starts and the last one ends. There is a power of two of groups.
impl Block {
    fn starts(&self) -> &[[u8; 4]] {
        self.body[self.body.len() - 4 * (self.groups + 1)..].as_chunks().0
    }

    /// Its groups that hold these of the finest groups, which are in order.
    fn groups_of(&self, finest: &[usize]) -> impl Iterator<Item = usize> {
        finest.iter().map(|group| (group * self.groups) >> GROUP_BITS).dedup()
    }

    /// The places of their entries.
    fn places(&self, finest: &[usize]) -> impl Iterator<Item = Range<usize>> {
        let start = |group: usize| u32::from_ne_bytes(self.starts()[group]) as usize;
        self.groups_of(finest).map(move |group| start(group)..start(group + 1))
    }
}

pub(super) struct Recent<A> {
    /// This tick's, and the most slices that any of their flows has lasted.
    entries: Vec<Entry<A>>,
    longest_flow: u16,
    pub(super) blocks: Blocks,
}

impl<A: Address> Recent<A> {
    /// It keeps records for `longest` at most.
    pub(super) fn new(longest: Duration) -> Self {
        Self { entries: Vec::new(), longest_flow: 0, blocks: Blocks::new(longest) }
    }

    #[inline(always)]
    pub(super) fn push(&mut self, record: &Record<A>) {
        let Record { host, origin, amounts: [packets, bytes], lag, length, tag, print } = *record;
        self.longest_flow = self.longest_flow.max(length);
        let head = u64::from(origin) | u64::from(tag.0) << 16;
        let (early, [packets, bytes]) =
            (u64::from(lag.wrapping_add(EARLY).cast_unsigned()), [packets as u64, bytes as u64]);
        if (u64::from(length) | early) >> TIME_BITS | packets >> PACKET_BITS | bytes >> BYTE_BITS == 0 {
            let small =
                ((bytes << PACKET_BITS | packets) << TIME_BITS | early) << TIME_BITS | u64::from(length);
            self.entries.push(Entry { host, print, bits: head | small << HEAD_BITS });
        } else if record.amounts != [0; 2] {
            let times = u64::from(length) | u64::from(lag.cast_unsigned()) << 16;
            let amounts = u64::from((record.amounts[0] as f32).to_bits())
                | u64::from((record.amounts[1] as f32).to_bits()) << 32;
            self.entries.push(Entry { host, print, bits: head | IS_LARGE | times << HEAD_BITS });
            self.entries.push(Entry { host, print, bits: amounts });
        }
    }

    /// Puts this tick's records with the earlier ones, and forgets those that are too old or have no room.
    pub(super) fn end_tick(&mut self, tick: &Tick) {
        // A long flow's signs ask for watches from its start.
        let slices = std::mem::take(&mut self.longest_flow);
        self.blocks.need(Duration::from_millis(u64::from(slices) * SLICE_MS as u64));
        self.blocks.end_tick(tick);
        if self.entries.is_empty() {
            return;
        }
        let groups = (self.entries.len() / GROUP_SIZE).next_power_of_two().min(1 << GROUP_BITS);
        let group_of =
            |entry: &Entry<A>| (finest_group(entry.host.prefix(A::LENGTHS[1])) * groups) >> GROUP_BITS;
        let (len, mut starts) = (self.entries.len() * Entry::<A>::BYTES, vec![0u32; groups + 1]);
        let mut body = Vec::with_capacity(len + size_of_val(&*starts));
        body.resize(len, 0);
        // Each place first counts the group before it, then is that group's start, and moves on to its end.
        self.entries.iter().for_each(|entry| starts[group_of(entry) + 1] += 1);
        starts.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        for entry in &self.entries {
            let place = &mut starts[group_of(entry) + 1];
            entry.write(&mut body[*place as usize * Entry::<A>::BYTES..][..Entry::<A>::BYTES]);
            *place += 1;
        }
        body.extend(starts.into_iter().flat_map(u32::to_ne_bytes));
        self.blocks.push(tick, body.into(), groups);
        let room = 4 * self.entries.len().max(256);
        self.entries.clear();
        self.entries.shrink_to(room);
    }

    /// Visits the records inside some prefixes from the newest ticks in memory, as far back as `reaches` says. Each comes with its tick, and
    /// with whether it has been sent, which may be changed.
    pub(super) fn visit(
        &mut self,
        prefixes: &[IpNet],
        reaches: impl Fn(&Tick) -> bool,
        mut each: impl FnMut(&Record<A>, &Tick, &mut bool),
    ) {
        let subnets = |prefix: &IpNet| A::prefixes(*prefix, A::LENGTHS[1], GROUP_BITS);
        let groups: Vec<usize> = match prefixes.iter().map(subnets).collect::<Option<Vec<_>>>() {
            Some(subnets) => {
                subnets.into_iter().flatten().map(finest_group).sorted_unstable().dedup().collect()
            }
            None => (0..1 << GROUP_BITS).collect(),
        };
        let (blocks, filter) = (self.blocks.newest(reaches), Filter::of(prefixes.iter().copied()));
        // All of this is cold, so the misses of one pass overlap.
        if groups.len() <= FETCHED_AHEAD {
            for block in &blocks {
                block.groups_of(&groups).for_each(|group| prefetch_index(block.starts(), group));
            }
            for block in &blocks {
                block
                    .places(&groups)
                    .for_each(|it| prefetch_index(&block.body, it.start * Entry::<A>::BYTES));
            }
        }
        for block in blocks {
            let mut sent = std::mem::take(&mut block.sent);
            for places in block.places(&groups) {
                let bytes = &block.body[places.start * Entry::<A>::BYTES..places.end * Entry::<A>::BYTES];
                let entries = bytes.chunks_exact(Entry::<A>::BYTES).map(Entry::read).zip(places);
                let mut entries = entries.filter(|(entry, _)| filter.may_contain(entry.host));
                while let Some((entry, place)) = entries.next() {
                    let mut is_sent = sent.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1);
                    each(&unpack(entry, || Some(entries.next()?.0)), &block.tick, &mut is_sent);
                    if is_sent {
                        sent.resize(block.body.len() / Entry::<A>::BYTES / 64 + 1, 0);
                        sent[place / 64] |= 1 << (place % 64);
                    }
                }
            }
            block.sent = sent;
        }
    }

    /// The same for those that have not been sent, and which `is_wanted` picks. They then count as sent.
    pub(super) fn take(
        &mut self,
        prefixes: &[IpNet],
        reaches: impl Fn(&Tick) -> bool,
        mut is_wanted: impl FnMut(A, &Tick) -> bool,
        mut each: impl FnMut(&Record<A>, DatagramOrigin),
    ) {
        self.visit(prefixes, reaches, |record, tick, is_sent| {
            if !*is_sent && is_wanted(record.host, tick) {
                *is_sent = true;
                each(record, tick.origins[usize::from(record.origin)]);
            }
        });
    }
}

/// The body of a block with small and large records in many groups.
pub(super) fn sample_body<A: Address>(host: impl Fn(u32) -> A) -> Vec<u8> {
    let mut recent = Recent::new(Duration::MAX);
    for nth in 1..64u8 {
        let (host, amounts) = (host(u32::from(nth) * 0x0101_0101), [nth.into(), 1 << (nth / 2)]);
        let (origin, lag, length, tag) = (nth.into(), (nth / 2).into(), (nth / 3).into(), Tag(nth));
        recent.push(&Record { host, origin, amounts, lag, length, tag, print: Print(nth.into()) });
    }
    let (running, read_at, late) = Default::default();
    recent.end_tick(&Tick { running, read_at, late, origins: [].into() });
    recent.blocks.needed_ones().flat_map(|block| block.body.to_vec()).collect()
}

/// The group of a subnet's number, in a tick that has all groups.
#[inline]
fn finest_group(subnet: u64) -> usize {
    spread(subnet, GROUP_BITS.into())
}

#[inline]
fn unpack<A>(Entry { host, print, bits }: Entry<A>, next: impl FnOnce() -> Option<Entry<A>>) -> Record<A> {
    let (origin, tag, mut rest) = (bits as u16, Tag((bits >> 16) as u8 % 64), bits >> HEAD_BITS);
    if bits & IS_LARGE != 0 {
        let both = next().map_or(0, |entry| entry.bits);
        let amounts = [both as u32, (both >> 32) as u32].map(|bits| f32::from_bits(bits) as i64);
        return Record { host, origin, amounts, lag: (rest >> 16) as i16, length: rest as u16, tag, print };
    }
    let mut field = |bits: u32| {
        let all = rest;
        rest >>= bits;
        all % (1 << bits)
    };
    let (length, lag, packets, bytes) =
        (field(TIME_BITS), field(TIME_BITS), field(PACKET_BITS), field(BYTE_BITS));
    let amounts = [packets as i64, bytes as i64];
    Record { host, origin, amounts, lag: lag as i16 - EARLY, length: length as u16, tag, print }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use floodwall_model::Time;
    use itertools::iproduct;

    use super::*;
    use crate::forwarder::blocks::LONGEST;

    #[test]
    fn small_and_large_records_come_back_whole_and_only_once() {
        let amounts = [[1, 64], [63, 131_071], [64, 4000], [2, 131_072], [3 << 36, 5 << 43]];
        let all = iproduct!(amounts, [-17, -16, 0, 495, 496, i16::MAX], [0, 511, 512, u16::MAX], [0, 63]);
        let records: Vec<_> = (all.zip(0..))
            .map(|((amounts, lag, length, tag), n)| {
                let host = Ipv4Addr::new(10, 0, n % 3, n);
                Record { host, origin: n.into(), amounts, lag, length, tag: Tag(tag), print: Print(n.into()) }
            })
            .collect();
        let mut recent = Recent::new(LONGEST);
        records.iter().for_each(|record| recent.push(record));
        let origins = vec![DatagramOrigin::default(); 256].into();
        recent.end_tick(&Tick { running: Duration::ZERO, read_at: Time(0), late: Duration::ZERO, origins });

        let subnet: IpNet = "10.0.1.0/24".parse().unwrap();
        let (is_inside, mut taken) = (|host: Ipv4Addr| host.octets()[2] == 1, Vec::new());
        for _ in 0..2 {
            recent.take(&[subnet], |_| true, |_, _| true, |record, _| taken.push(*record));
        }
        assert_eq!(taken, records.into_iter().filter(|record| is_inside(record.host)).collect::<Vec<_>>());
    }
}
