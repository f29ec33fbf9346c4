//! The traffic of one second as it came, until it is sketched.
//!
//! Adding only appends, because counters that are touched at every tick are cold at every tick. Nearly every piece
//! of IPv4 traffic takes twelve bytes.

use std::net::IpAddr;

use floodwall_model::{Class, Count};

use crate::address::{Address, V6};
use crate::radix;
use crate::varint::gcd;

/// Some traffic to one host. From the top: 4 bits of class, one that marks a large piece, one for a record, packets
/// and bytes. A large piece has the index of its count in place of the last three.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(crate) struct Piece(u64);

const CLASS_SHIFT: u32 = 60;
const LARGE: u64 = 1 << 59;
const PACKET_BITS: u32 = 24;
const BYTE_BITS: u32 = 34;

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
        Count {
            records: bits >> (PACKET_BITS + BYTE_BITS) & 1,
            packets: (bits >> BYTE_BITS) % (1 << PACKET_BITS),
            bytes: bits % (1 << BYTE_BITS),
        }
    }
}

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) v4: Vec<(u32, Piece)>,
    pub(crate) v6: Vec<(V6, Piece)>,
    pub(crate) large: Vec<Count>,
    /// It divides all the packets and bytes. Zero while there are none.
    pub(crate) unit: u64,
}

impl Log {
    pub(crate) fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }

    /// `unit` divides the packets and the bytes.
    #[inline(always)]
    pub(crate) fn add(&mut self, host: IpAddr, class: Class, count: Count, unit: u32) {
        if self.unit != 1 && self.unit != unit.into() {
            self.unit = gcd(unit.into(), self.unit);
        }
        let Count { records, packets, bytes } = count;
        let amounts = if records >> 1 | packets >> PACKET_BITS | bytes >> BYTE_BITS == 0 {
            (records << PACKET_BITS | packets) << BYTE_BITS | bytes
        } else {
            self.add_large(count)
        };
        let piece = Piece((class as u64) << CLASS_SHIFT | amounts);
        match host {
            IpAddr::V4(host) => self.v4.push((host.to_bits(), piece)),
            IpAddr::V6(host) => self.v6.push((host.into(), piece)),
        }
    }

    #[cold]
    fn add_large(&mut self, count: Count) -> u64 {
        // Sums of pieces this large may saturate, and then nothing divides them.
        if count.packets.max(count.bytes) >> 40 != 0 {
            self.unit = 1;
        }
        self.large.push(count);
        LARGE | (self.large.len() as u64 - 1)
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
        self.large.clear();
        self.unit = 0;
    }
}
