//! A sketch as it travels, and its encoding.
//!
//! It has a string of entries for each address family, in order of address. An entry starts with the gap from the
//! last one's /24 or /48, above two bits for its form. The rest of its address follows if it has any. Then comes a
//! line for each class: a byte with the class, whether another line follows and up to six records; more records;
//! packets; bytes. A counter ends with its floor, as a number of 32nds of its sum in each unit.

use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use floodwall_model::{Class, Count, Epoch};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::address::{Address, V6};
use crate::varint::{put, put_if, take, take_or};

/// The counter of a subnet's first address, and of those after it that have the same row.
const COUNTER: u64 = 0;
/// The same, whose floor is its sum, as when it holds one host.
const LONE_COUNTER: u64 = 1;
/// The counter of the subnet's addresses that have the same row as the one that follows.
const INNER_COUNTER: u64 = 2;
const HOST: u64 = 3;

const MORE_LINES: u8 = 1 << 4;
const RECORDS_SHIFT: u8 = 5;
const MORE_RECORDS: u64 = 7;
const FLOOR_BITS: u32 = 5;

/// What one collector adds to some windows of one shard. Sketches add up in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    /// It adds the same to each of these. Over several, it is the rate of some long flows.
    pub epochs: Range<Epoch>,
    /// The version of the plan under which it was counted.
    pub plan: u64,
    /// The exact sum of its entries.
    pub total: Count,
    /// No host has more than this in its counters.
    floor: Count,
    families: [Bytes; 2],
    checksum: u64,
}

/// A listed host, or the counter of the other hosts that share a row and a subnet with `address`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub address: IpAddr,
    /// Of a counter: the most that any one host has in it.
    pub floor: Option<Count>,
    pub lines: &'a [(Class, Count)],
}

impl Sketch {
    /// The bytes of its entries.
    pub fn size(&self) -> usize {
        self.families.iter().map(Bytes::len).sum()
    }

    /// Whether it is as it was made. It is read long after it is acknowledged, so damage in a spool must show first.
    pub fn is_sound(&self) -> bool {
        self.checksum == self.hash()
    }

    fn hash(&self) -> u64 {
        let head = postcard::to_stdvec(&(&self.epochs, self.plan, self.total, self.floor));
        let parts = [&head.expect("a vector has room")[..], &self.families[0], &self.families[1]];
        parts.iter().fold(0, |hash, part| xxh3_64_with_seed(part, hash))
    }

    /// Calls `each` with the entries in turn.
    #[inline]
    pub fn for_each(&self, mut each: impl FnMut(Entry<'_>)) {
        self.read::<u32>(&mut each);
        self.read::<V6>(&mut each);
    }

    #[inline]
    fn read<A: Address>(&self, each: &mut impl FnMut(Entry<'_>)) -> Option<()> {
        let (input, mut subnet) = (&mut &self.families[A::FAMILY][..], 0u64);
        let mut lines = [(Class::Other, Count::ZERO); Class::ALL.len()];
        while !input.is_empty() {
            let step = take(input)?;
            let form = step & 3;
            subnet = subnet.wrapping_add(step >> 2);
            let address =
                if form < INNER_COUNTER { A::first_of(subnet) } else { A::take_host(subnet, input)? };
            let (mut len, mut sum) = (0, Count::ZERO);
            loop {
                let head = *input.split_off_first()?;
                let few = u64::from(head >> RECORDS_SHIFT);
                let records = take_or(input, few == MORE_RECORDS, few)?;
                let count = Count { records, packets: take(input)?, bytes: take(input)? };
                *lines.get_mut(len)? = (Class::ALL[usize::from(head % MORE_LINES)], count);
                (len, sum) = (len + 1, sum + count);
                if head & MORE_LINES == 0 {
                    break;
                }
            }
            let floor = match form {
                HOST => None,
                LONE_COUNTER => Some(sum),
                _ => {
                    let code;
                    (code, *input) = input.split_first_chunk()?;
                    Some(floor_of(u16::from_le_bytes(*code), sum))
                }
            };
            let floor = floor.map(|floor| floor.zip(self.floor, u64::min));
            each(Entry { address: address.ip(), floor, lines: &lines[..len] });
        }
        Some(())
    }
}

fn floor_step(sum: u64) -> u64 {
    sum.div_ceil(1 << FLOOR_BITS).max(1)
}

/// Rounds up.
fn floor_code(floor: Count, sum: Count) -> u16 {
    let Count { records, packets, bytes } =
        floor.zip(sum, |floor, sum| floor.saturating_sub(1) / floor_step(sum));
    (records | packets << FLOOR_BITS | bytes << (2 * FLOOR_BITS)) as u16
}

fn floor_of(code: u16, sum: Count) -> Count {
    let steps = |unit: u32| u64::from(code >> (unit * FLOOR_BITS)) % (1 << FLOOR_BITS) + 1;
    let steps = Count { records: steps(0), packets: steps(1), bytes: steps(2) };
    steps.zip(sum, |steps, sum| steps.saturating_mul(floor_step(sum)).min(sum))
}

/// Encodes one sketch at a time.
#[derive(Default)]
pub(crate) struct Writer {
    families: [Vec<u8>; 2],
    subnets: [u64; 2],
    total: Count,
    floor: Count,
}

impl Writer {
    pub(crate) fn is_empty(&self) -> bool {
        self.families.iter().all(Vec::is_empty)
    }

    /// The highest floor so far.
    pub(crate) fn floor(&self) -> Count {
        self.floor
    }

    /// Adds an [`Entry`], unless it has no lines. Entries in order of address are the shortest.
    #[inline]
    pub(crate) fn push<A: Address>(&mut self, address: A, floor: Option<Count>, lines: &[(Class, Count)]) {
        if lines.is_empty() {
            return;
        }
        let (out, sum) =
            (&mut self.families[A::FAMILY], lines.iter().map(|(_, count)| *count).sum::<Count>());
        let form = match floor {
            None => HOST,
            Some(_) if address != A::first_of(address.subnet()) => INNER_COUNTER,
            Some(floor) if floor == sum => LONE_COUNTER,
            Some(_) => COUNTER,
        };
        let last = std::mem::replace(&mut self.subnets[A::FAMILY], address.subnet());
        put(out, address.subnet().wrapping_sub(last) << 2 | form);
        if form >= INNER_COUNTER {
            address.put_host(out);
        }
        for (at, (class, count)) in lines.iter().enumerate() {
            let (few, more) = (count.records.min(MORE_RECORDS), at + 1 < lines.len());
            out.push(*class as u8 | (u8::from(more) * MORE_LINES) | (few as u8) << RECORDS_SHIFT);
            put_if(out, few == MORE_RECORDS, count.records);
            put(out, count.packets);
            put(out, count.bytes);
        }
        self.total += sum;
        if let Some(floor) = floor {
            self.floor = self.floor.zip(floor, u64::max);
            if form != LONE_COUNTER {
                out.extend(floor_code(floor, sum).to_le_bytes());
            }
        }
    }

    /// The same for an address of either family.
    pub(crate) fn push_any(&mut self, address: IpAddr, floor: Option<Count>, lines: &[(Class, Count)]) {
        match address {
            IpAddr::V4(address) => self.push(address.to_bits(), floor, lines),
            IpAddr::V6(address) => self.push(V6::from(address), floor, lines),
        }
    }

    /// Ends the sketch and keeps the buffers for the next.
    pub(crate) fn finish(&mut self, epochs: Range<Epoch>, plan: u64) -> Sketch {
        let families = self.families.each_ref().map(|bytes| Bytes::copy_from_slice(bytes));
        let sketch = Sketch { epochs, plan, total: self.total, floor: self.floor, families, checksum: 0 };
        self.families.iter_mut().for_each(Vec::clear);
        (self.subnets, self.total, self.floor) = Default::default();
        Sketch { checksum: sketch.hash(), ..sketch }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn count() -> impl Strategy<Value = Count> {
        let amount = || prop_oneof![0..9u64, 0..100_000u64, any::<u64>()];
        (amount(), amount(), amount()).prop_map(|(records, packets, bytes)| Count { records, packets, bytes })
    }

    proptest! {
        #[test]
        fn entries_come_back_as_written_with_no_floor_lowered(
            entries in prop::collection::vec((
                prop_oneof![any::<IpAddr>(), any::<IpAddr>().prop_map(|host| floodwall_model::subnet_of(host).addr())],
                prop::option::of(count()),
                prop::collection::vec((prop::sample::select(&Class::ALL), count()), 1..4),
            ), 0..30),
        ) {
            let (mut entries, mut writer) = (entries, Writer::default());
            entries.sort_by_key(|(address, ..)| address.is_ipv6());
            for (address, floor, lines) in &mut entries {
                *floor = floor.map(|floor| floor.zip(lines.iter().map(|(_, count)| *count).sum(), u64::min));
                writer.push_any(*address, *floor, lines);
            }
            let (highest, mut written) = (writer.floor(), entries.iter());
            let sketch = writer.finish(0..1, 0);
            sketch.for_each(|entry| {
                let (address, floor, lines) = written.next().unwrap();
                assert_eq!((entry.address, entry.lines, entry.floor.is_some()), (*address, &lines[..], floor.is_some()));
                assert!(floor.zip(entry.floor).is_none_or(|(least, read)| least.within(read) && read.within(highest)));
            });
            prop_assert!(written.next().is_none() && sketch.is_sound());
        }

        #[test]
        fn other_bytes_are_not_sound_and_can_be_read_safely(bytes in prop::collection::vec(any::<u8>(), 1..200)) {
            let families = [bytes.clone().into(), bytes.into()];
            let sketch = Sketch { families, ..Writer::default().finish(0..1, 0) };
            sketch.for_each(|entry| assert!(!entry.lines.is_empty()));
            prop_assert!(!sketch.is_sound());
        }
    }
}
