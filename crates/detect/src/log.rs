//! The entries that one row received in one subnet in one second, at 16 bytes each.

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::{Count, Epoch, Time, Volume};
use floodwall_sketch::{Entry, Kind, Line, Slices, Tally};
use foldhash::fast::FixedState;

use crate::stage::{Stage, Staged};

const LAG_STEP_MS: i64 = 250;

/// Which collector a block came from, and how long after its window's start its records arrived there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin(u32);

impl Origin {
    /// Collectors from 4,095 up share a number, and lags are capped at 255 s.
    pub(crate) fn new(collector: u16, epoch: Epoch, arrived_at: Time) -> Self {
        let lag = arrived_at.ms_since(Time::start_of(epoch)).saturating_add(LAG_STEP_MS - 1) / LAG_STEP_MS;
        Self(u32::from(collector.min(4095)) << 10 | lag.clamp(0, 1023) as u32)
    }

    pub(crate) fn collector(self) -> u16 {
        (self.0 >> 10) as u16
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

#[derive(Clone, Copy, Debug)]
pub(crate) struct Packed {
    /// The origin in the high 22 bits, then the first and the last slice in five each.
    when: u32,
    /// For a tally that does not fit, its index in a list of large ones.
    packets: u32,
    bytes: u32,
    bucket: u8,
    /// The kind, `IPV6`, `LISTED` and `LARGE`.
    flags: u8,
    records: u8,
    samples: u8,
}

const IPV6: u8 = 1 << 5;
const LISTED: u8 = 1 << 6;
const LARGE: u8 = 1 << 7;

impl Packed {
    #[inline(always)]
    pub(crate) fn new(entry: &Entry, origin: Origin, large: &mut Vec<Tally>) -> Self {
        let Tally { count, samples } = entry.tally;
        let mut packed = Self {
            when: origin.0 << 10 | u32::from(entry.slices.first) << 5 | u32::from(entry.slices.last),
            packets: count.packets as u32,
            bytes: count.bytes as u32,
            bucket: bucket_of(entry.address),
            flags: entry.kind.index() as u8
                | (u8::from(entry.listed) * LISTED)
                | (u8::from(entry.address.is_ipv6()) * IPV6),
            records: count.records as u8,
            samples: samples as u8,
        };
        if (count.records | samples) >> 8 != 0 || (count.packets | count.bytes) >> 32 != 0 {
            (packed.flags, packed.packets) = (packed.flags | LARGE, large.len() as u32);
            large.push(entry.tally);
        }
        packed
    }

    #[inline]
    pub(crate) fn is_ipv6(self) -> bool {
        self.flags & IPV6 != 0
    }

    #[inline]
    pub(crate) fn bucket(self) -> u8 {
        self.bucket
    }

    #[inline]
    pub(crate) fn listed(self) -> bool {
        self.flags & LISTED != 0
    }

    #[inline]
    pub(crate) fn kind(self) -> Kind {
        Kind::from_index(self.flags.into())
    }

    #[inline]
    pub(crate) fn tally(self, large: &[Tally]) -> Tally {
        let Self { flags, records, samples, packets, bytes, .. } = self;
        if flags & LARGE != 0 {
            return large[packets as usize];
        }
        Tally {
            count: Count { records: records.into(), packets: packets.into(), bytes: bytes.into() },
            samples: samples.into(),
        }
    }
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub(crate) struct Log {
    packed: Vec<Packed>,
    /// Each entry's address, in an IPv6 subnet.
    ipv6: Vec<Ipv6Addr>,
    /// The tallies that do not fit in an entry.
    large: Vec<Tally>,
}

impl Log {
    pub(crate) fn len(&self) -> usize {
        self.packed.len()
    }

    /// Reads from the end of the log, to bring it into the cache.
    #[inline]
    pub(crate) fn touch(&self) -> u8 {
        self.packed.last().map_or(0, |packed| packed.flags)
    }

    #[inline]
    pub(crate) fn push(&mut self, staged: &Staged, stage: &Stage) {
        let mut packed = staged.packed;
        if packed.flags & LARGE != 0 {
            self.large.push(packed.tally(&stage.large));
            packed.packets = self.large.len() as u32 - 1;
        }
        if self.packed.len() == self.packed.capacity() {
            // The logs are most of an aggregator's memory, so they grow by a quarter and not by doubling.
            self.packed.reserve_exact(self.packed.len() / 4 + 4);
        }
        self.packed.push(packed);
        if let IpAddr::V6(address) = stage.address(staged) {
            self.ipv6.push(address);
        }
    }

    /// Empties the log for a later second, keeping about as much memory as this one needed.
    pub(crate) fn clear(&mut self) {
        let used = self.packed.len();
        self.packed.clear();
        self.ipv6.clear();
        self.large = Vec::new();
        if self.packed.capacity() > used * 2 + 16 {
            self.packed.shrink_to(used);
            self.ipv6.shrink_to(used);
        }
    }

    #[inline]
    pub(crate) fn iter(&self) -> impl Iterator<Item = Logged<'_>> {
        self.packed.iter().enumerate().map(|(index, packed)| Logged { log: self, index, packed })
    }
}

/// An entry in a log. Each field is unpacked when it is asked for.
#[derive(Clone, Copy)]
pub(crate) struct Logged<'a> {
    log: &'a Log,
    index: usize,
    packed: &'a Packed,
}

impl Logged<'_> {
    #[inline]
    pub(crate) fn bucket(self) -> u8 {
        self.packed.bucket
    }

    #[inline]
    pub(crate) fn listed(self) -> bool {
        self.packed.listed()
    }

    #[inline]
    pub(crate) fn kind(self) -> Kind {
        self.packed.kind()
    }

    /// `neighbour` is any address of the log's subnet.
    #[inline]
    pub(crate) fn address(self, neighbour: IpAddr) -> IpAddr {
        match neighbour {
            IpAddr::V4(neighbour) => {
                Ipv4Addr::from_bits(neighbour.to_bits() & !0xff | u32::from(self.bucket())).into()
            }
            IpAddr::V6(_) => self.log.ipv6[self.index].into(),
        }
    }

    #[inline]
    pub(crate) fn slices(self) -> Slices {
        Slices { first: (self.packed.when >> 5 & 31) as u8, last: (self.packed.when & 31) as u8 }
    }

    #[inline]
    pub(crate) fn origin(self) -> Origin {
        Origin(self.packed.when >> 10)
    }

    #[inline]
    pub(crate) fn tally(self) -> Tally {
        self.packed.tally(&self.log.large)
    }

    #[inline]
    pub(crate) fn line(self, neighbour: IpAddr) -> Line {
        Line { host: self.listed().then(|| self.address(neighbour)), kind: self.kind(), tally: self.tally() }
    }

    #[inline]
    pub(crate) fn volume(self) -> Volume {
        self.tally().count.volume()
    }
}
