//! A sketch as it travels, and as a replica keeps a window.
//!
//! It has a string of entries for each address family, in order of subnet. An entry starts with the gap from the last
//! one's /24 or /48, above two bits for its form. The rest of its key follows if it has any. Then comes a line for each
//! class: a byte with the class, whether another line follows and up to six records; more records; packets; bytes.
//! Packets and bytes are in one of the sketch's [units](crate::units). A counter ends with its floor.

mod reader;
mod sum;
mod thin;
mod writer;

use std::ops::Range;

use bytes::Bytes;
use floodwall_model::{Class, Count, Epoch, subnet_of};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::reader::Reader;
pub use self::writer::Writer;
use crate::LinkCounts;
use crate::address::{Address, V6};
use crate::units::Units;

/// The counter of a subnet.
const SUBNET: u64 = 0;
/// The same, whose floor is its sum, as when it holds one host.
const LONE_SUBNET: u64 = 1;
/// The counter of a row that is one address. The rest of that address follows.
const ADDRESS: u64 = 2;
/// Any other key. The rest of its address and its length follow.
const OTHER: u64 = 3;

const MORE_LINES: u8 = 1 << 4;
const RECORDS_SHIFT: u8 = 5;
const MORE_RECORDS: u64 = 7;
/// A collector rounds a floor up to a number of 32nds of its counter, in each unit.
const FLOOR_BITS: u32 = 5;

/// The plan of a sum whose parts were counted under several.
const SEVERAL_PLANS: u64 = u64::MAX;

/// Traffic to one shard in some windows. Sketches add up in any order, and their sum is a sketch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    /// It adds the same to each of these. Over several, it is the rate of some long flows.
    pub epochs: Range<Epoch>,
    /// The version of the plan under which it was counted.
    pub plan: u64,
    /// The exact sum of its entries.
    pub total: Count,
    /// The highest of its counters' floors.
    floor: Count,
    layout: Layout,
    counters: u32,
    hosts: u32,
    families: [Bytes; 2],
    #[serde(default)]
    links: Option<Box<LinkCounts>>,
    checksum: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub(crate) units: Units,
    /// A sum has exact floors, since it may be added to again and again.
    pub(crate) has_exact_floors: bool,
}

/// A listed host, or a counter of unlisted ones.
///
/// A counter holds the hosts of one row in one subnet. Its target is that subnet, or the row's prefix if that is
/// narrower. One with a wider target holds the light subnets of a spray.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub target: IpNet,
    /// Of a counter: the most that any one host has in it, or any one subnet of a spray.
    pub floor: Option<Count>,
    pub lines: &'a [(Class, Count)],
    /// Of all its lines.
    pub sum: Count,
}

impl Entry<'_> {
    /// Its subnet, or its row's prefix if that is narrower or it is a spray.
    pub(crate) fn subnet_in(&self, row: IpNet) -> IpNet {
        Some(subnet_of(self.target.addr())).filter(|it| !self.is_spray() && row.contains(it)).unwrap_or(row)
    }

    #[inline]
    pub(crate) fn is_spray(&self) -> bool {
        self.target.prefix_len()
            < if self.target.addr().is_ipv4() { u32::SUBNET_BITS } else { V6::SUBNET_BITS }
    }
}

/// What an entry is about. A counter comes before the listed hosts inside it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key<A> {
    pub(crate) address: A,
    /// A counter's prefix length, or `LISTED`.
    pub(crate) len: u8,
}

impl<A> Key<A> {
    pub(crate) const LISTED: u8 = u8::MAX;
}

impl Default for Sketch {
    fn default() -> Self {
        Writer::default().finish(0..0, 0)
    }
}

impl Sketch {
    pub(crate) fn with_only(epochs: Range<Epoch>, plan: u64, links: LinkCounts) -> Self {
        Writer::default().finish(epochs, plan).with_links(Some(links.into()))
    }

    /// The same counts, for other windows under another plan.
    pub(crate) fn repeated(&self, epochs: Range<Epoch>, plan: u64) -> Self {
        let sketch = Self { epochs, plan, ..self.clone() };
        Self { checksum: sketch.hash(), ..sketch }
    }

    fn with_links(mut self, links: Option<Box<LinkCounts>>) -> Self {
        if links.is_some() {
            self.links = links;
            self.checksum = self.hash();
        }
        self
    }

    pub fn links(&self) -> Option<&LinkCounts> {
        self.links.as_deref()
    }

    /// The sum of its counts for links. They are no part of its total.
    pub fn of_links(&self) -> Count {
        self.links().map_or(Count::ZERO, |links| links.total)
    }

    /// Both sums together, by which a replica tells that it has every sketch of a window.
    pub fn carried(&self) -> Count {
        self.total + self.of_links()
    }

    /// The bytes of its entries and its links.
    pub fn size(&self) -> usize {
        self.families.iter().map(Bytes::len).sum::<usize>() + self.links().map_or(0, LinkCounts::size)
    }

    /// The number of its entries, if it is sound.
    pub(crate) fn entries(&self) -> usize {
        (self.counters as usize + self.hosts as usize).min(self.size())
    }

    /// Whether it is as it was made. It is read long after it is acknowledged, so damage in a spool must show first.
    pub fn is_sound(&self) -> bool {
        self.checksum == self.hash()
    }

    fn hash(&self) -> u64 {
        let Self { epochs, plan, total, floor, layout, counters, hosts, .. } = self;
        let head = postcard::to_stdvec(&(epochs, plan, total, floor, layout, counters, hosts));
        let links = self.links().map(|it| postcard::to_stdvec(it).expect("a vector has room"));
        let parts = [&head.expect("a vector has room")[..], &self.families[0], &self.families[1]];
        parts.into_iter().chain(links.as_deref()).fold(0, |hash, part| xxh3_64_with_seed(part, hash))
    }

    /// Calls `each` with the entries in turn.
    #[inline]
    pub fn for_each(&self, mut each: impl FnMut(Entry<'_>)) {
        self.read::<u32>(&mut each);
        self.read::<V6>(&mut each);
    }

    #[inline]
    fn read<A: Address>(&self, each: &mut impl FnMut(Entry<'_>)) -> Option<()> {
        let (mut reader, mut lines) = (Reader::<A>::new(self)?, Vec::with_capacity(Class::ALL.len()));
        loop {
            lines.clear();
            let Key { address, len } = reader.key()?;
            let (sum, floor) = reader.counts(len, |class, count| lines.push((Class::ALL[class], count)))?;
            let target = IpNet::new_assert(address.ip(), len.min(A::BITS));
            each(Entry { target, floor: (len != Key::<A>::LISTED).then_some(floor), lines: &lines, sum });
            reader.advance()?;
        }
    }
}

fn floor_step(sum: u64) -> u64 {
    sum.div_ceil(1 << FLOOR_BITS).max(1)
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use floodwall_model::subnet_of;
    use proptest::prelude::*;

    use super::*;

    fn count() -> impl Strategy<Value = Count> {
        let amount = || prop_oneof![0..9u64, 0..100_000u64, any::<u64>()];
        (amount(), amount(), amount()).prop_map(|(records, packets, bytes)| Count { records, packets, bytes })
    }

    fn target() -> impl Strategy<Value = (IpNet, Option<Count>)> {
        let host = || any::<IpAddr>();
        prop_oneof![
            (host().prop_map(IpNet::from), prop::option::of(count())),
            (host().prop_map(subnet_of), count().prop_map(Some)),
            (
                (host(), 0..=32u8).prop_map(|(at, len)| IpNet::new_assert(at, len).trunc()),
                count().prop_map(Some)
            ),
        ]
    }

    proptest! {
        #[test]
        fn entries_come_back_as_written_with_no_floor_lowered(
            entries in prop::collection::vec(
                (target(), prop::collection::vec((prop::sample::select(&Class::ALL), count()), 1..4)),
                0..30,
            ),
            unit in prop_oneof![Just(1), 1..5000u64],
            has_exact_floors: bool,
        ) {
            let mut units = Units::default();
            units.note(unit as u32);
            let (mut entries, mut writer) = (entries, Writer::new(Layout { units, has_exact_floors }));
            entries.sort_by_key(|((target, _), _)| target.addr().is_ipv6());
            for ((target, floor), lines) in &mut entries {
                for (_, count) in lines.iter_mut() {
                    (count.packets, count.bytes) = (count.packets / unit * unit, count.bytes / unit * unit);
                }
                let sum: Count = lines.iter().map(|(_, count)| *count).sum();
                let is_address = target.prefix_len() == target.max_prefix_len();
                *floor = floor.map(|floor| if is_address { sum } else { floor.zip(sum, u64::min) });
                writer.push_any(*target, *floor, lines);
            }
            let (highest, mut written) = (writer.floor(), entries.iter());
            let sketch = writer.finish(0..1, 0);
            sketch.for_each(|entry| {
                let ((target, floor), lines) = written.next().unwrap();
                assert_eq!((entry.target, entry.lines, entry.floor.is_some()), (*target, &lines[..], floor.is_some()));
                assert!(floor.zip(entry.floor).is_none_or(|(least, read)| least.within(read) && read.within(highest)));
                assert!(!has_exact_floors || entry.floor == *floor);
            });
            prop_assert!(written.next().is_none() && sketch.is_sound());
        }

        #[test]
        fn other_bytes_are_not_sound_and_can_be_read_safely(bytes in prop::collection::vec(any::<u8>(), 1..200)) {
            let sketch = Sketch { families: [bytes.clone().into(), bytes.into()], ..Sketch::default() };
            Sketch::sum(&[&sketch, &sketch]).for_each(|entry| assert!(!entry.lines.is_empty()));
            prop_assert!(!sketch.is_sound());
        }
    }
}
