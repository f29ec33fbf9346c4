//! A block's entry in 16 bytes, with where and when it came from.

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv6Addr};

use floodwall_model::{Count, Epoch, Time};
use floodwall_sketch::{Entry, Kind, Slices, Tally};
use foldhash::fast::FixedState;

use crate::room::Weight;

const LAG_STEP_MS: i64 = 250;
/// In an origin, above the collector.
const UNCOUNTED: u32 = 1 << 21;

/// Which collector a block came from, and how long after its window's start its records arrived there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin(u32);

impl Origin {
    /// Collectors from 2,047 up share a number, and lags are capped at 255 s.
    pub(crate) fn new(collector: u16, epoch: Epoch, arrived_at: Time) -> Self {
        let lag = arrived_at.ms_since(Time::start_of(epoch)).saturating_add(LAG_STEP_MS - 1) / LAG_STEP_MS;
        Self(u32::from(collector.min(2047)) << 10 | lag.clamp(0, 1023) as u32)
    }

    /// The same, for entries that are judged but are in no summary.
    pub(crate) fn uncounted(self) -> Self {
        Self(self.0 | UNCOUNTED)
    }

    #[inline]
    pub(crate) fn is_counted(self) -> bool {
        self.0 & UNCOUNTED == 0
    }

    pub(crate) fn collector(self) -> u16 {
        ((self.0 & !UNCOUNTED) >> 10) as u16
    }

    /// Rounded up to a quarter of a second.
    pub(crate) fn arrived_at(self, epoch: Epoch) -> Time {
        Time::start_of(epoch).plus_ms(i64::from(self.0 & 1023) * LAG_STEP_MS)
    }
}

/// The bucket of a host within its subnet.
#[inline]
pub(crate) fn bucket_of(address: IpAddr) -> u8 {
    match address {
        IpAddr::V4(address) => address.octets()[3],
        IpAddr::V6(address) => FixedState::default().hash_one(address.to_bits()) as u8,
    }
}

/// An entry without its subnet, or the IPv6 address of the entry before.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Packed {
    /// From the top: the origin in 22 bits, the first and the last slice in five each, then a byte each for the
    /// samples, the records, the flags and the bucket.
    about: u64,
    /// Bytes above packets. For a tally that does not fit, its index in a list of large ones.
    amounts: u64,
}

/// The flags, beside the kind's five bits.
const ADDRESSED: u64 = 1 << 13;
const LISTED: u64 = 1 << 14;
const LARGE: u64 = 1 << 15;

impl Packed {
    #[inline(always)]
    pub(crate) fn new(entry: &Entry, origin: Origin, large: &mut Vec<Tally>) -> Self {
        let Tally { count, samples } = entry.tally;
        let when = origin.0 << 10 | u32::from(entry.slices.first) << 5 | u32::from(entry.slices.last);
        let about = u64::from(when) << 32
            | (u64::from(entry.listed) * LISTED)
            | (entry.kind.index() as u64) << 8
            | u64::from(bucket_of(entry.address));
        if (count.records | samples) >> 8 | (count.packets | count.bytes) >> 32 != 0 {
            large.push(entry.tally);
            return Self { about: about | LARGE, amounts: large.len() as u64 - 1 };
        }
        Self {
            about: about | samples << 24 | count.records << 16,
            amounts: count.bytes << 32 | count.packets,
        }
    }

    /// The same entry, with its tally moved to another list of large ones if it is in one.
    #[inline]
    pub(crate) fn moved(self, from: &[Tally], to: &mut Vec<Tally>) -> Self {
        if self.about & LARGE == 0 {
            return self;
        }
        to.push(self.tally(from));
        Self { amounts: to.len() as u64 - 1, ..self }
    }

    /// The same entry, and its address to store after it.
    #[inline]
    pub(crate) fn with_address(self, address: Ipv6Addr) -> [Self; 2] {
        let bits = address.to_bits();
        [
            Self { about: self.about | ADDRESSED, ..self },
            Self { about: (bits >> 64) as u64, amounts: bits as u64 },
        ]
    }

    #[inline]
    pub(crate) fn has_address(self) -> bool {
        self.about & ADDRESSED != 0
    }

    #[inline]
    pub(crate) fn as_address(self) -> Ipv6Addr {
        Ipv6Addr::from_bits(u128::from(self.about) << 64 | u128::from(self.amounts))
    }

    #[inline]
    pub(crate) fn bucket(self) -> u8 {
        self.about as u8
    }

    #[inline]
    pub(crate) fn listed(self) -> bool {
        self.about & LISTED != 0
    }

    #[inline]
    pub(crate) fn kind(self) -> Kind {
        Kind::from_index((self.about >> 8) as usize)
    }

    #[inline]
    pub(crate) fn slices(self) -> Slices {
        Slices { first: (self.about >> 37 & 31) as u8, last: (self.about >> 32 & 31) as u8 }
    }

    #[inline]
    pub(crate) fn origin(self) -> Origin {
        Origin((self.about >> 42) as u32)
    }

    #[inline]
    pub(crate) fn weight(self, large: &[Tally]) -> Weight {
        if self.about & LARGE != 0 {
            return self.tally(large).count.volume().into();
        }
        Weight { packets: self.amounts as u32 as f32, bytes: (self.amounts >> 32) as u32 as f32 }
    }

    #[inline]
    pub(crate) fn tally(self, large: &[Tally]) -> Tally {
        if self.about & LARGE != 0 {
            return large[self.amounts as usize];
        }
        let (packets, bytes) = (self.amounts % (1 << 32), self.amounts >> 32);
        let count = Count { records: self.about >> 16 & 0xff, packets, bytes };
        Tally { count, samples: self.about >> 24 & 0xff }
    }
}
