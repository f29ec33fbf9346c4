//! Encodes sketches.

use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use floodwall_model::{Class, Count, Epoch};
use ipnet::IpNet;

use super::{
    ADDRESS, FLOOR_BITS, Key, Layout, MORE_LINES, MORE_RECORDS, OTHER, RECORDS_SHIFT, SUBNET, Sketch,
    floor_step,
};
use crate::address::{Address, V6};
use crate::units::{Divider, Units};
use crate::varint::{put, put_if, set_lowest_bit};

/// Encodes one sketch at a time.
pub struct Writer {
    divider: Divider,
    has_exact_floors: bool,
    families: [Vec<u8>; 2],
    subnets: [u64; 2],
    total: Count,
    floor: Count,
    counters: u32,
    hosts: u32,
}

impl Default for Writer {
    fn default() -> Self {
        Self::new(Layout { units: Units::ONE, has_exact_floors: false })
    }
}

impl Writer {
    pub(crate) fn new(Layout { units, has_exact_floors }: Layout) -> Self {
        let (families, subnets, total, floor) = Default::default();
        Self {
            divider: units.divider(),
            has_exact_floors,
            families,
            subnets,
            total,
            floor,
            counters: 0,
            hosts: 0,
        }
    }

    /// Call it before a sketch's first entry.
    pub(crate) fn set_units(&mut self, units: Units) {
        self.divider = units.divider();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.families.iter().all(Vec::is_empty)
    }

    /// The highest floor so far.
    pub(crate) fn floor(&self) -> Count {
        self.floor
    }

    /// Adds an entry, unless it has no lines. Entries must be in order of subnet, or their sum may repeat a key.
    /// The floor of a single address is its sum.
    #[inline]
    pub(crate) fn push<A: Address>(
        &mut self,
        Key { address, len }: Key<A>,
        floor: Count,
        lines: impl ExactSizeIterator<Item = (Class, Count)>,
    ) {
        let (out, mut left) = (&mut self.families[A::FAMILY], lines.len());
        if left == 0 {
            return;
        }
        let form = match len {
            len if len == A::SUBNET_BITS => SUBNET,
            len if len == A::BITS => ADDRESS,
            _ => OTHER,
        };
        let (start, last) = (out.len(), std::mem::replace(&mut self.subnets[A::FAMILY], address.subnet()));
        put(out, (address.subnet().wrapping_sub(last) % (1 << A::SUBNET_BITS)) << 2 | form);
        if form >= ADDRESS {
            address.put_host(out);
        }
        if form == OTHER {
            out.push(len);
        }
        let mut sum = Count::ZERO;
        for (class, count) in lines {
            let few = count.records.min(MORE_RECORDS);
            (left, sum) = (left - 1, sum + count);
            out.push(class as u8 | (u8::from(left > 0) * MORE_LINES) | (few as u8) << RECORDS_SHIFT);
            put_if(out, few == MORE_RECORDS, count.records);
            let [packets, bytes] = self.divider.amounts(count);
            put(out, packets);
            put(out, bytes);
        }
        self.total += sum;
        if len == Key::<A>::LISTED {
            return self.hosts += 1;
        }
        let floor = if form == ADDRESS { sum } else { floor.zip(sum, u64::min) };
        (self.counters, self.floor) = (self.counters + 1, self.floor.zip(floor, u64::max));
        match form {
            ADDRESS => {}
            // That makes it a `LONE_SUBNET`.
            SUBNET if floor == sum => set_lowest_bit(&mut out[start..]),
            _ if self.has_exact_floors => {
                [floor.records, floor.packets, floor.bytes].into_iter().for_each(|amount| put(out, amount));
            }
            _ => out.extend_from_slice(&floor_code(floor, sum).to_le_bytes()),
        }
    }

    /// The same for a target of either family, which is a listed host if it has no floor.
    pub fn push_any(&mut self, target: IpNet, floor: Option<Count>, lines: &[(Class, Count)]) {
        let len = floor.map_or(Key::<u32>::LISTED, |_| target.prefix_len());
        let (floor, lines) = (floor.unwrap_or_default(), lines.iter().copied());
        match target.addr() {
            IpAddr::V4(address) => self.push(Key { address: address.to_bits(), len }, floor, lines),
            IpAddr::V6(address) => self.push(Key { address: V6::from(address), len }, floor, lines),
        }
    }

    /// Ends the sketch and keeps the buffers for the next.
    pub fn finish(&mut self, epochs: Range<Epoch>, plan: u64) -> Sketch {
        let families = self.families.each_ref().map(|bytes| Bytes::copy_from_slice(bytes));
        let Self { has_exact_floors, total, floor, counters, hosts, .. } = *self;
        let layout = Layout { units: self.divider.units, has_exact_floors };
        let sketch = Sketch {
            epochs,
            plan,
            total,
            floor,
            layout,
            counters,
            hosts,
            families,
            links: None,
            checksum: 0,
        };
        self.families.iter_mut().for_each(Vec::clear);
        (self.subnets, self.total, self.floor, self.counters, self.hosts) = Default::default();
        Sketch { checksum: sketch.hash(), ..sketch }
    }
}

/// Rounds up.
#[inline]
fn floor_code(floor: Count, sum: Count) -> u16 {
    let Count { records, packets, bytes } =
        floor.zip(sum, |floor, sum| floor.saturating_sub(1) / floor_step(sum));
    (records | packets << FLOOR_BITS | bytes << (2 * FLOOR_BITS)) as u16
}
