//! The traffic of one second as it came, until it is sketched.
//!
//! Adding only appends, because counters that are touched at every tick are cold at every tick. Nearly every
//! record is a few packets at one of a few sampling rates, and such an IPv4 record takes eight bytes.

use std::net::IpAddr;

use floodwall_model::{Class, Count};

use crate::Sample;
use crate::address::{Address, V6};
use crate::radix;

/// Some traffic to one host. From the top: 4 bits of class, and one that marks a large piece. The other 27 are then
/// the index of its count. In a small piece they are a rate's slot, and one record's packets and bytes before scaling.
#[derive(Clone, Copy, Default)]
pub(crate) struct Piece(u32);

const CLASS_SHIFT: u32 = 28;
const LARGE: u32 = 1 << 27;
const RATE_SLOTS: usize = 16;
const PACKET_BITS: u32 = 7;
const BYTE_BITS: u32 = 16;

impl Piece {
    #[inline]
    pub(crate) fn class(self) -> usize {
        (self.0 >> CLASS_SHIFT) as usize
    }
}

/// What pieces refer to.
#[derive(Default)]
pub(crate) struct Amounts {
    /// Zero marks a free slot.
    rates: [u32; RATE_SLOTS],
    /// The slot of the last piece, which is nearly always that of the next.
    slot: usize,
    large: Vec<Count>,
}

impl Amounts {
    #[inline(always)]
    fn small(&mut self, sample: &Sample) -> Option<Piece> {
        if sample.packets >> PACKET_BITS | sample.bytes >> BYTE_BITS != 0
            || sample.rate == 0
            || sample.is_rest
        {
            return None;
        }
        if self.rates[self.slot % RATE_SLOTS] != sample.rate {
            self.slot = self.rates.iter().position(|rate| *rate == sample.rate || *rate == 0)?;
            self.rates[self.slot] = sample.rate;
        }
        let amounts =
            ((self.slot as u32) << PACKET_BITS | sample.packets as u32) << BYTE_BITS | sample.bytes as u32;
        Some(Piece((sample.class as u32) << CLASS_SHIFT | amounts))
    }

    #[inline]
    fn large(&mut self, class: Class, count: Count) -> Piece {
        self.large.push(count);
        Piece((class as u32) << CLASS_SHIFT | LARGE | (self.large.len() as u32 - 1))
    }

    #[inline(always)]
    pub(crate) fn count(&self, Piece(bits): Piece) -> Count {
        if bits & LARGE != 0 {
            return self.large[(bits % LARGE) as usize];
        }
        let rate = u64::from(self.rates[(bits >> (PACKET_BITS + BYTE_BITS)) as usize % RATE_SLOTS]);
        let (packets, bytes) = ((bits >> BYTE_BITS) % (1 << PACKET_BITS), bits % (1 << BYTE_BITS));
        Count { records: 1, packets: u64::from(packets) * rate, bytes: u64::from(bytes) * rate }
    }
}

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) v4: Vec<(u32, Piece)>,
    pub(crate) v6: Vec<(V6, Piece)>,
    pub(crate) amounts: Amounts,
}

impl Log {
    pub(crate) fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }

    /// Adds all of a sample.
    #[inline(always)]
    pub(crate) fn add_sample(&mut self, sample: &Sample) {
        match self.amounts.small(sample) {
            Some(piece) => self.push(sample.dst, piece),
            None => self.add(sample.dst, sample.class, sample.count()),
        }
    }

    #[inline]
    pub(crate) fn add(&mut self, host: IpAddr, class: Class, count: Count) {
        let piece = self.amounts.large(class, count);
        self.push(host, piece);
    }

    #[inline(always)]
    fn push(&mut self, host: IpAddr, piece: Piece) {
        match host {
            IpAddr::V4(host) => self.v4.push((host.to_bits(), piece)),
            IpAddr::V6(host) => self.v6.push((host.into(), piece)),
        }
    }

    /// Puts the pieces in order of address. `buffer` is only that.
    pub(crate) fn sort(&mut self, buffer: &mut Self) {
        radix::sort(&mut self.v4, &mut buffer.v4, |(host, _)| u64::from(*host));
        radix::sort(&mut self.v6, &mut buffer.v6, |(host, _)| host.subnet());
        for subnet in self.v6.chunk_by_mut(|a, b| a.0.subnet() == b.0.subnet()) {
            subnet.sort_unstable_by_key(|(host, _)| *host);
        }
    }

    /// Keeps its memory.
    pub(crate) fn clear(&mut self) {
        self.v4.clear();
        self.v6.clear();
        self.amounts.large.clear();
        self.amounts.rates = [0; RATE_SLOTS];
    }
}
