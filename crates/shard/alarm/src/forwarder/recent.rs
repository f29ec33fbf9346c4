//! The records of the last seconds that nobody watched, for the backfill of a new watch.
//!
//! Some watch starts at nearly every tick, and reading all records each time would cost more than the rest of the lane.
//! So each tick's records are sorted into groups by a hash of their subnet, and a watch reads only its own group.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::Time;
use floodwall_wire::alarm::Tag;
use ipnet::IpNet;
use itertools::Itertools;
use prefetch_index::prefetch_index;

use super::address::{Address, spread};
use super::filter::Filter;
use super::record::{DatagramOrigin, Record};
use crate::{HORIZON, KEPT_BYTES, SECOND};

pub(super) const LONGEST: Duration = Duration::from_secs((HORIZON / SECOND) as u64);
/// While records come late, those that they may yet meet are kept in up to this many bytes, which is 22 million IPv4 records.
const MOST_BYTES: usize = 256 << 20;
/// A burst takes a second, its lateness is rounded down, and a watch takes time.
const MARGIN: Duration = Duration::from_secs(4);
/// A tick has a group for about this many records, and at most two to the power of `GROUP_BITS`.
const GROUP_SIZE: usize = 8;
const GROUP_BITS: u8 = 10;
/// Up to this many groups of every tick fit the processor's cache.
const FETCHED_AHEAD: usize = 32;

/// The end of a tick.
#[derive(Clone)]
pub(super) struct Tick {
    /// How long the collector had been running.
    pub(super) running: Duration,
    pub(super) read_at: Time,
    /// How late records have lately come, at any collector.
    pub(super) late: Duration,
    pub(super) origins: Arc<[DatagramOrigin]>,
}

/// A record, with all but its host in 64 bits.
///
/// From the lowest, those are the origin's 16, the tag's 6, one that says if it has been sent, and one that says if it is *large*.
/// A small record then has its length, lag, packets and bytes in the rest. A large one has 16 each for its length and lag, and
/// the next entry holds its amounts.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Entry<A> {
    host: A,
    bits: u64,
}

const IS_SENT: u64 = 1 << 22;
const IS_LARGE: u64 = 1 << 23;
const HEAD_BITS: u32 = 24;
const TIME_BITS: u32 = 9;
const PACKET_BITS: u32 = 6;
const BYTE_BITS: u32 = 16;
/// Added to a small record's lag, as a flow can seem to end a little after it arrived.
const EARLY: i16 = 16;

struct Block<A> {
    tick: Tick,
    entries: Box<[Entry<A>]>,
    /// Where each group starts, and the last one ends. There is a power of two of groups.
    starts: Box<[u32]>,
}

impl<A> Block<A> {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.entries)
            + size_of_val(&*self.starts)
            + size_of_val(&*self.tick.origins)
    }

    /// The places of the groups that hold these of the finest groups, which are in order.
    fn groups<'a>(starts: &'a [u32], finest: &'a [usize]) -> impl Iterator<Item = Range<usize>> + 'a {
        let groups = finest.iter().map(|group| (group * (starts.len() - 1)) >> GROUP_BITS).dedup();
        groups.map(|group| starts[group] as usize..starts[group + 1] as usize)
    }
}

pub(super) struct Recent<A> {
    /// This tick's.
    entries: Vec<Entry<A>>,
    blocks: VecDeque<Block<A>>,
    bytes: usize,
    /// For how long they are kept at most.
    longest: Duration,
    /// The end of the last tick whose records it has forgotten.
    pub(super) kept_from: Time,
}

impl<A: Address> Recent<A> {
    pub(super) fn new(longest: Duration) -> Self {
        Self { entries: Vec::new(), blocks: VecDeque::new(), bytes: 0, longest, kept_from: Time(0) }
    }

    #[inline(always)]
    pub(super) fn push(&mut self, record: &Record<A>) {
        let Record { host, origin, amounts: [packets, bytes], lag, length, tag } = *record;
        let head = u64::from(origin) | u64::from(tag.0) << 16;
        let (early, [packets, bytes]) =
            (u64::from(lag.wrapping_add(EARLY).cast_unsigned()), [packets as u64, bytes as u64]);
        if (u64::from(length) | early) >> TIME_BITS | packets >> PACKET_BITS | bytes >> BYTE_BITS == 0 {
            let small =
                ((bytes << PACKET_BITS | packets) << TIME_BITS | early) << TIME_BITS | u64::from(length);
            self.entries.push(Entry { host, bits: head | small << HEAD_BITS });
        } else if record.amounts != [0; 2] {
            let times = u64::from(length) | u64::from(lag.cast_unsigned()) << 16;
            let amounts = u64::from((record.amounts[0] as f32).to_bits())
                | u64::from((record.amounts[1] as f32).to_bits()) << 32;
            self.entries.push(Entry { host, bits: head | IS_LARGE | times << HEAD_BITS });
            self.entries.push(Entry { host, bits: amounts });
        }
    }

    /// Puts this tick's records with the earlier ones, and forgets those that are too old or have no room.
    pub(super) fn end_tick(&mut self, tick: &Tick) {
        let is_over = |block: &Block<A>, bytes: usize| {
            let age = tick.running - block.tick.running;
            let is_awaited = !tick.late.is_zero() && age < tick.late + MARGIN;
            age >= self.longest || bytes > if is_awaited { MOST_BYTES } else { KEPT_BYTES }
        };
        while let Some(block) = self.blocks.pop_front_if(|block| is_over(block, self.bytes)) {
            self.bytes -= block.bytes();
            self.kept_from = block.tick.read_at;
        }
        if self.entries.is_empty() {
            return;
        }
        let groups = (self.entries.len() / GROUP_SIZE).next_power_of_two().min(1 << GROUP_BITS);
        let group_of =
            |entry: &Entry<A>| (finest_group(entry.host.prefix(A::LENGTHS[1])) * groups) >> GROUP_BITS;
        let (mut entries, mut starts): (Box<[_]>, Box<[u32]>) =
            (self.entries[..].into(), vec![0; groups + 1].into());
        // Each place first counts the group before it, then is that group's start, and moves on to its end.
        self.entries.iter().for_each(|entry| starts[group_of(entry) + 1] += 1);
        starts.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        for entry in &self.entries {
            let place = &mut starts[group_of(entry) + 1];
            entries[*place as usize] = *entry;
            *place += 1;
        }
        self.entries.clear();
        self.entries.shrink_to(4 * entries.len().max(256));
        let block = Block { tick: tick.clone(), entries, starts };
        self.bytes += block.bytes();
        self.blocks.push_back(block);
    }

    /// Visits the records inside some prefixes from the newest ticks, as far back as `reaches` says. Each comes with its tick, and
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
        let count = self.blocks.iter().rev().take_while(|block| reaches(&block.tick)).count();
        let (from, filter) = (self.blocks.len() - count, Filter::of(prefixes.iter().copied()));
        // All of this is cold, so the misses of one pass overlap.
        if groups.len() <= FETCHED_AHEAD {
            for Block { starts, .. } in self.blocks.range(from..) {
                groups
                    .iter()
                    .for_each(|group| prefetch_index(starts, (group * (starts.len() - 1)) >> GROUP_BITS));
            }
            for Block { entries, starts, .. } in self.blocks.range(from..) {
                Block::<A>::groups(starts, &groups).for_each(|places| prefetch_index(entries, places.start));
            }
        }
        for Block { tick, entries, starts } in self.blocks.range_mut(from..) {
            for places in Block::<A>::groups(starts, &groups) {
                let mut entries = entries[places].iter_mut().filter(|it| filter.may_contain(it.host));
                while let Some(entry) = entries.next() {
                    let (record, mut is_sent) =
                        (unpack(*entry, || entries.next().copied()), entry.bits & IS_SENT != 0);
                    each(&record, tick, &mut is_sent);
                    entry.bits |= u64::from(is_sent) * IS_SENT;
                }
            }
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

/// The group of a subnet's number, in a tick that has all groups.
#[inline]
fn finest_group(subnet: u64) -> usize {
    spread(subnet, GROUP_BITS.into())
}

#[inline]
fn unpack<A>(Entry { host, bits }: Entry<A>, next: impl FnOnce() -> Option<Entry<A>>) -> Record<A> {
    let (origin, tag, mut rest) = (bits as u16, Tag((bits >> 16) as u8 % 64), bits >> HEAD_BITS);
    if bits & IS_LARGE != 0 {
        let both = next().map_or(0, |entry| entry.bits);
        let amounts = [both as u32, (both >> 32) as u32].map(|bits| f32::from_bits(bits) as i64);
        return Record { host, origin, amounts, lag: (rest >> 16) as i16, length: rest as u16, tag };
    }
    let mut field = |bits: u32| {
        let all = rest;
        rest >>= bits;
        all % (1 << bits)
    };
    let (length, lag, packets, bytes) =
        (field(TIME_BITS), field(TIME_BITS), field(PACKET_BITS), field(BYTE_BITS));
    let amounts = [packets as i64, bytes as i64];
    Record { host, origin, amounts, lag: lag as i16 - EARLY, length: length as u16, tag }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use itertools::iproduct;

    use super::*;

    #[test]
    fn small_and_large_records_come_back_whole_and_only_once() {
        let amounts = [[1, 64], [63, 65_535], [64, 4000], [2, 65_536], [3 << 36, 5 << 43]];
        let all = iproduct!(amounts, [-17, -16, 0, 495, 496, i16::MAX], [0, 511, 512, u16::MAX], [0, 63]);
        let records: Vec<_> = (all.zip(0..))
            .map(|((amounts, lag, length, tag), n)| {
                let host = Ipv4Addr::new(10, 0, n % 3, n);
                Record { host, origin: n.into(), amounts, lag, length, tag: Tag(tag) }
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
