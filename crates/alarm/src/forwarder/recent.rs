//! The records of the last seconds that nobody watched, for the backfill of a new watch.
//!
//! Some watch starts at nearly every tick, and reading all records each time would cost more than the rest of the lane.
//! So each tick's records are sorted into groups by a hash of their subnet, and a watch reads only its own group.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::Time;
use floodwall_wire::alarm::Tag;
use ipnet::IpNet;

use super::address::{Address, spread};
use super::filter::Filter;
use super::record::{Origin, Record};
use crate::{FREE_BYTES, HORIZON, SECOND};

const LONGEST: Duration = Duration::from_secs((HORIZON / SECOND) as u64);
const GROUP_BITS: u8 = 7;
const GROUPS: usize = 1 << GROUP_BITS;
/// A tick with fewer records than this is not sorted.
const FEWEST_SORTED: usize = 64;
/// Past this many bytes the oldest ticks go early. They hold four million IPv4 records.
const MOST_BYTES: usize = 48 << 20;

/// The end of a tick.
#[derive(Clone)]
pub(super) struct Tick {
    /// How long the collector had been running.
    pub(super) running: Duration,
    pub(super) read_at: Time,
    pub(super) origins: Arc<[Origin]>,
}

/// A record, with all but its host in 64 bits, which are zero once it has been sent.
///
/// From the lowest, those are the origin's 16, the tag's 6, and one that says if the record is *large*. A small record
/// then has its length, lag, packets and bytes in [`SMALL`] bits. A large one has 16 each for its length and lag, and
/// the next entry holds its amounts.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Entry<A> {
    host: A,
    bits: u64,
}

const IS_LARGE: u64 = 1 << 22;
const SMALL: [u32; 4] = [9, 9, 6, 17];
/// Added to a small record's lag, as a flow can seem to end a little after it arrived.
const EARLY: i16 = 16;

struct Block<A> {
    tick: Tick,
    entries: Box<[Entry<A>]>,
    /// Where each group ends, if they are sorted.
    ends: Option<Box<[u32; GROUPS]>>,
}

impl<A> Block<A> {
    fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.entries) + size_of_val(&*self.tick.origins)
    }
}

pub(super) struct Recent<A> {
    /// This tick's.
    entries: Vec<Entry<A>>,
    blocks: VecDeque<Block<A>>,
    bytes: usize,
}

impl<A: Address> Recent<A> {
    pub(super) fn new() -> Self {
        Self { entries: Vec::new(), blocks: VecDeque::new(), bytes: 0 }
    }

    #[inline]
    pub(super) fn push(&mut self, Record { host, origin, amounts, lag, length, tag }: Record<A>) {
        let head = u64::from(origin) | u64::from(tag.0) << 16;
        let [packets, bytes] = amounts.map(|amount| u64::from(amount as u32));
        let fields = [length.into(), lag.wrapping_add(EARLY).cast_unsigned().into(), packets, bytes];
        let (mut small, mut excess) = (0, 0);
        for (field, bits) in fields.into_iter().zip(SMALL).rev() {
            (small, excess) = (small << bits | field, excess | field >> bits);
        }
        if excess == 0 {
            return self.entries.push(Entry { host, bits: head | small << 23 });
        } else if amounts == [0.0; 2] {
            return;
        }
        let times = u64::from(length) | u64::from(lag.cast_unsigned()) << 16;
        let [packets, bytes] = amounts.map(|amount| u64::from(amount.to_bits()));
        self.entries
            .extend([head | IS_LARGE | times << 23, packets | bytes << 32].map(|bits| Entry { host, bits }));
    }

    /// Puts this tick's records with the earlier ones, and forgets those that need no longer be `kept`.
    pub(super) fn end_tick(&mut self, tick: &Tick, kept: Duration) {
        while let Some(block) = self.blocks.pop_front_if(|block| {
            let kept = if self.bytes > FREE_BYTES { kept } else { LONGEST };
            tick.running - block.tick.running >= kept || self.bytes > MOST_BYTES
        }) {
            self.bytes -= block.bytes();
        }
        if self.entries.is_empty() {
            return;
        }
        let mut entries: Box<[_]> = self.entries[..].into();
        let ends = (entries.len() >= FEWEST_SORTED).then(|| {
            let mut places = Box::new([0; GROUPS]);
            self.entries.iter().for_each(|entry| places[group_of(entry.host)] += 1);
            places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
            for entry in &self.entries {
                let place = &mut places[group_of(entry.host)];
                entries[*place as usize] = *entry;
                *place += 1;
            }
            places
        });
        self.entries.clear();
        self.entries.shrink_to(4 * entries.len().max(FEWEST_SORTED));
        let block = Block { tick: tick.clone(), entries, ends };
        self.bytes += block.bytes();
        self.blocks.push_back(block);
    }

    /// Takes out the records inside some prefixes from the newest ticks, as far back as `reaches` says.
    pub(super) fn take(
        &mut self,
        prefixes: &[IpNet],
        reaches: impl Fn(&Tick) -> bool,
        mut each: impl FnMut(&Record<A>, Origin),
    ) {
        let groups = prefixes.iter().fold(0u128, |groups, prefix| {
            let subnets = A::prefixes(*prefix, A::LENGTHS[1], GROUP_BITS);
            subnets
                .map_or(u128::MAX, |all| all.fold(groups, |set, it| set | 1 << spread(it, GROUP_BITS.into())))
        });
        let groups: Vec<usize> = (0..GROUPS).filter(|group| groups >> group & 1 == 1).collect();
        let filter = Filter::of(prefixes.iter().copied());
        let blocks = self.blocks.iter_mut().rev().take_while(|block| reaches(&block.tick));
        for Block { tick, entries, ends } in blocks {
            let mut read = |entries: &mut [Entry<A>]| {
                let mut entries =
                    entries.iter_mut().filter(|entry| filter.may_contain(entry.host) && entry.bits != 0);
                while let Some(record) = take_record(&mut entries) {
                    each(&record, tick.origins[usize::from(record.origin)]);
                }
            };
            let Some(ends) = ends else {
                read(entries);
                continue;
            };
            for group in &groups {
                let start = group.checked_sub(1).map_or(0, |before| ends[before]);
                read(&mut entries[start as usize..ends[*group] as usize]);
            }
        }
    }
}

#[inline]
fn group_of<A: Address>(host: A) -> usize {
    spread(host.prefix(A::LENGTHS[1]), GROUP_BITS.into())
}

/// Unpacks the next record, and marks it as sent.
#[inline]
fn take_record<'a, A: Address + 'a>(
    entries: &mut impl Iterator<Item = &'a mut Entry<A>>,
) -> Option<Record<A>> {
    let mut take =
        || entries.next().map(|entry| std::mem::replace(entry, Entry { host: entry.host, bits: 0 }));
    let Entry { host, bits } = take()?;
    let (origin, tag, mut rest) = (bits as u16, Tag((bits >> 16) as u8 % 64), bits >> 23);
    if bits & IS_LARGE != 0 {
        let both = take()?.bits;
        let amounts = [both as u32, (both >> 32) as u32].map(f32::from_bits);
        return Some(Record { host, origin, amounts, lag: (rest >> 16) as i16, length: rest as u16, tag });
    }
    let [length, lag, packets, bytes] = SMALL.map(|bits| {
        let field = rest % (1 << bits);
        rest >>= bits;
        field
    });
    let amounts = [packets as f32, bytes as f32];
    Some(Record { host, origin, amounts, lag: lag as i16 - EARLY, length: length as u16, tag })
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use itertools::iproduct;

    use super::*;

    #[test]
    fn small_and_large_records_come_back_whole_and_only_once() {
        let amounts = [[1.0, 64.0], [63.0, 131_071.0], [64.0, 4000.0], [2.0, 131_072.0], [3e12, 5e15]];
        let all = iproduct!(amounts, [-17, -16, 0, 495, 496, i16::MAX], [0, 511, 512, u16::MAX], [0, 63]);
        let records: Vec<_> = (all.zip(0..))
            .map(|((amounts, lag, length, tag), n)| {
                let host = Ipv4Addr::new(10, 0, n % 3, n);
                Record { host, origin: n.into(), amounts, lag, length, tag: Tag(tag) }
            })
            .collect();
        let mut recent = Recent::new();
        records.iter().for_each(|record| recent.push(*record));
        let origins = vec![Origin::default(); 256].into();
        recent.end_tick(&Tick { running: Duration::ZERO, read_at: Time(0), origins }, LONGEST);

        let subnet: IpNet = "10.0.1.0/24".parse().unwrap();
        let (is_inside, mut taken) = (|host: Ipv4Addr| host.octets()[2] == 1, Vec::new());
        for _ in 0..2 {
            recent.take(&[subnet], |_| true, |record, _| taken.push(*record));
        }
        assert_eq!(taken, records.into_iter().filter(|record| is_inside(record.host)).collect::<Vec<_>>());
    }
}
