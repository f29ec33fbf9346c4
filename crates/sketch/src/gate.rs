//! The count-min sketch that decides which traffic may wait at the collector.
//!
//! A count-min estimate is never below the truth. The gate admits a piece only if the estimates for its host and for
//! its subnet both stay within their leeways, so what it has admitted of either certainly does. A collision can only
//! send light traffic on at once, never keep heavy traffic back. Its size is fixed, however many addresses are
//! sprayed.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::net::IpAddr;

use floodwall_model::subnet_key;
use foldhash::fast::FixedState;
use prefetch_index::prefetch_index;

const LINES: usize = 4096;
const COUNTERS: usize = 16;
/// What a counter reads when a whole leeway is used up.
const FULL: u32 = 65_000;

pub(crate) struct Gate {
    lines: Box<[Line]>,
}

/// A subnet's counter lies in one cache line with those of its hosts.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Line {
    subnets: [u16; COUNTERS],
    hosts: [u16; COUNTERS],
}

/// The place of a host and its subnet in every gate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Hashed {
    subnet: u16,
    host: u8,
}

impl Hashed {
    #[inline]
    pub(crate) fn of(address: IpAddr) -> Self {
        let subnet = FixedState::default().hash_one(subnet_key(address));
        let host = match address {
            IpAddr::V4(host) => u64::from(host.to_bits()).wrapping_add(subnet >> 16),
            IpAddr::V6(host) => FixedState::default().hash_one(host.to_bits()),
        };
        Self { subnet: subnet as u16, host: host as u8 }
    }

    #[inline]
    fn line(self) -> usize {
        usize::from(self.subnet) / COUNTERS % LINES
    }
}

/// What a piece adds to its host's counter and to its subnet's.
#[derive(Clone, Copy)]
pub(crate) struct Weight([u32; 2]);

impl Weight {
    pub(crate) const TOO_MUCH: Self = Self([FULL + 1; 2]);

    /// From the parts that it is of the two leeways.
    #[inline]
    pub(crate) fn of(parts: [f32; 2]) -> Self {
        // Adding 2^23 leaves the nearest whole number in the low bits, and costs a third of what `as` does.
        let whole = |amount: f32| (amount + (1 << 23) as f32).to_bits() % (1 << 23);
        Self(parts.map(|part| whole(if part < 1.0 { part } else { 1.0 } * FULL as f32) + 1))
    }
}

impl Gate {
    pub(crate) fn new() -> Self {
        Self { lines: vec![Line::default(); LINES].into() }
    }

    #[inline]
    pub(crate) fn prefetch(&self, place: Hashed) {
        prefetch_index(&self.lines, place.line());
    }

    /// Admits a piece, if its host and its subnet then stay within their leeways.
    #[inline]
    pub(crate) fn admit(&mut self, place: Hashed, Weight([of_host, of_subnet]): Weight) -> bool {
        let Line { subnets, hosts } = &mut self.lines[place.line()];
        let host = &mut hosts[usize::from(place.host) % COUNTERS];
        let subnet = &mut subnets[usize::from(place.subnet) % COUNTERS];
        let after = [u32::from(*host) + of_host, u32::from(*subnet) + of_subnet];
        let fits = after[0].max(after[1]) <= FULL;
        *host = select_unpredictable(fits, after[0] as u16, *host);
        *subnet = select_unpredictable(fits, after[1] as u16, *subnet);
        fits
    }
}
