//! The traffic of one second as it came, until it is sketched.
//!
//! Adding touches only the end of the log, because counters that are touched at every tick are cold at every tick.
//! A piece of IPv4 traffic takes twelve bytes, and holds up to fifteen records of a host that is very busy.

use std::hint::select_unpredictable;
use std::net::IpAddr;

use floodwall_model::{Class, Count};
use ipnet::IpNet;

use crate::address::{Address, V6};
use crate::radix;
use crate::units::Units;

/// Some traffic to one host. From the top: 4 bits of class, one that marks a large piece, and then records, packets
/// and bytes, each under a bit that shows when a sum overflows. A large piece has the index of its count there instead.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(crate) struct Piece(u64);

const CLASS_SHIFT: u32 = 60;
const LARGE: u64 = 1 << 59;
/// The lowest bit of each amount, and how many it has.
const RECORDS: (u32, u32) = (54, 4);
const PACKETS: (u32, u32) = (33, 20);
const BYTES: (u32, u32) = (0, 32);
const OVERFLOW: u64 = 1 << (RECORDS.0 + RECORDS.1) | 1 << (PACKETS.0 + PACKETS.1) | 1 << BYTES.1;

/// How many of the latest pieces can be added to, as a power of two.
const RECENT_BITS: u32 = 5;

impl Piece {
    #[inline(always)]
    pub(crate) fn class(self) -> usize {
        (self.0 >> CLASS_SHIFT) as usize
    }

    /// `large` is that of its log.
    #[inline(always)]
    pub(crate) fn count(self, large: &[Count]) -> Count {
        let bits = self.0;
        if bits & LARGE != 0 {
            return large[(bits % LARGE) as usize];
        }
        let field = |(lowest, len): (u32, u32)| (bits >> lowest) % (1 << len);
        Count { records: field(RECORDS), packets: field(PACKETS), bytes: field(BYTES) }
    }
}

#[derive(Default)]
pub struct Log {
    pub(crate) v4: Vec<(u32, Piece)>,
    pub(crate) v6: Vec<(V6, Piece)>,
    pub(crate) large: Vec<Count>,
    units: Units,
    /// The last rate that those have been told of.
    rate: u32,
    /// By a hash of its host and class, the place of a recent piece in either family.
    recent: [u32; 1 << RECENT_BITS],
}

impl Log {
    pub(crate) fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }

    /// `rate` divides the packets and the bytes.
    #[inline(always)]
    pub(crate) fn add(&mut self, host: IpAddr, class: Class, count: Count, rate: u32) {
        if std::mem::replace(&mut self.rate, rate) != rate {
            self.units.note(rate);
        }
        let Count { records, packets, bytes } = count;
        let amounts = if records >> RECORDS.1 | packets >> PACKETS.1 | bytes >> BYTES.1 == 0 {
            records << RECORDS.0 | packets << PACKETS.0 | bytes
        } else {
            self.add_large(count)
        };
        let piece = Piece((class as u64) << CLASS_SHIFT | amounts);
        let slot =
            |bits: u32| ((bits ^ class as u32).wrapping_mul(0x9e37_79b9) >> (32 - RECENT_BITS)) as usize;
        match host {
            IpAddr::V4(host) => {
                push(&mut self.v4, &mut self.recent[slot(host.to_bits())], host.to_bits(), piece)
            }
            IpAddr::V6(host) => {
                push(&mut self.v6, &mut self.recent[slot(host.to_bits() as u32)], host.into(), piece)
            }
        }
    }

    #[cold]
    fn add_large(&mut self, count: Count) -> u64 {
        self.large.push(count);
        LARGE | (self.large.len() as u64 - 1)
    }

    pub(crate) fn units(&self) -> Units {
        // Sums of pieces this large may saturate, and then nothing divides them.
        let may_saturate = self.large.iter().any(|count| count.packets.max(count.bytes) >> 38 != 0);
        if may_saturate { Units::ONE } else { self.units }
    }

    /// Puts the pieces in order of address. `buffer` is only that.
    pub(crate) fn sort(&mut self, buffer: &mut Self) {
        radix::sort(&mut self.v4, &mut buffer.v4, |(host, _)| u64::from(*host));
        radix::sort(&mut self.v6, &mut buffer.v6, |(host, _)| host.subnet());
        for subnet in self.v6.chunk_by_mut(|a, b| a.0.subnet() == b.0.subnet()) {
            subnet.sort_unstable_by_key(|(host, _)| *host);
        }
    }

    /// Takes out the pieces inside some prefixes, which must be sorted, with none inside another.
    pub(crate) fn split_off(&mut self, prefixes: &[IpNet]) -> Self {
        if prefixes.is_empty() {
            return Self::default();
        }
        let (mut v4, mut v6) = (Vec::new(), Vec::new());
        for prefix in prefixes {
            match prefix {
                IpNet::V4(it) => v4.push((it.network().to_bits(), it.broadcast().to_bits())),
                IpNet::V6(it) => v6.push((V6::from(it.network()), V6::from(it.broadcast()))),
            }
        }
        let (v4, v6) = (extract(&mut self.v4, &v4), extract(&mut self.v6, &v6));
        Self { v4, v6, large: self.large.clone(), ..*self }
    }

    /// Keeps its memory.
    pub(crate) fn clear(&mut self) {
        self.v4.clear();
        self.v6.clear();
        self.large.clear();
        (self.units, self.rate) = Default::default();
    }
}

/// `ranges` are in order, each with its first address and its last.
fn extract<A: Address>(pieces: &mut Vec<(A, Piece)>, ranges: &[(A, A)]) -> Vec<(A, Piece)> {
    let is_inside = |(host, _): &mut (A, Piece)| {
        ranges.get(ranges.partition_point(|(_, last)| last < host)).is_some_and(|(first, _)| first <= host)
    };
    pieces.extract_if(.., is_inside).collect()
}

/// Adds a piece to the `recent` one if it fits there, and otherwise appends it. No processor could predict which.
#[inline(always)]
fn push<A: Address>(pieces: &mut Vec<(A, Piece)>, recent: &mut u32, host: A, Piece(new): Piece) {
    let end = pieces.len();
    pieces.push((host, Piece(new)));
    let place = (*recent as usize).min(end);
    let (other, Piece(old)) = pieces[place];
    let sum = old.wrapping_add(new % LARGE);
    let misfit = (old ^ new) >> CLASS_SHIFT | (old | new) & LARGE | sum & OVERFLOW;
    let fits = (place < end) & (other == host) & (misfit == 0);
    pieces[place].1 = Piece(select_unpredictable(fits, sum, old));
    pieces.truncate(end + usize::from(!fits));
    *recent = select_unpredictable(fits, place, end) as u32;
}
