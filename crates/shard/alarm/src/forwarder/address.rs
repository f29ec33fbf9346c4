//! What lets one piece of code serve both address families at each one's own width.

use std::hash::Hash;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_wire::alarm::{Families, Sign, Signs, Sum};
use ipnet::IpNet;

use crate::QUARTER;

pub(super) trait Address: Copy + Ord + Hash + Into<IpAddr> {
    /// The prefix lengths of a host, a subnet and a block of subnets.
    const LENGTHS: [u8; 3];

    /// The network's first address, if it is of this family.
    fn first_of(net: IpNet) -> Option<Self>;

    /// A number for the prefix of this length that holds the address. Short of a host, neighbours' differ by one.
    fn prefix(self, length: u8) -> u64;

    /// The first address of its prefix of this length.
    fn truncated(self, length: u8) -> Self;

    /// `out` has its length.
    fn write(self, out: &mut [u8]);

    /// The one with which some bytes start.
    fn read(bytes: &[u8]) -> Self;

    /// Adds a sign of traffic to the address.
    fn sign(self, signs: &mut (Signs<4>, Signs<16>), slice: u64, weights: [u8; 3], row_length: u8);

    fn sums(of: &mut Families<Sum<Ipv4Addr>, Sum<Ipv6Addr>>) -> &mut Vec<Sum<Self>>;

    /// The numbers of the prefixes of this length that overlap `net`, unless they are more than `2^most_bits`.
    fn prefixes(net: IpNet, length: u8, most_bits: u8) -> Option<impl Iterator<Item = u64>> {
        let (first, bits) = (Self::first_of(net)?.prefix(length), length.saturating_sub(net.prefix_len()));
        (bits <= most_bits).then(|| (0..1 << bits).map(move |step| first.wrapping_add(step)))
    }
}

impl Address for Ipv4Addr {
    const LENGTHS: [u8; 3] = [32, 24, 16];

    fn first_of(net: IpNet) -> Option<Self> {
        if let IpNet::V4(net) = net { Some(net.network()) } else { None }
    }

    #[inline]
    fn prefix(self, length: u8) -> u64 {
        u64::from(self.to_bits()) >> (32 - length)
    }

    #[inline]
    fn truncated(self, length: u8) -> Self {
        Self::from_bits(self.to_bits() & !u32::MAX.unbounded_shr(length.into()))
    }

    #[inline(always)]
    fn write(self, out: &mut [u8]) {
        out.copy_from_slice(&self.octets());
    }

    #[inline(always)]
    fn read(bytes: &[u8]) -> Self {
        Self::from_octets(*bytes.first_chunk().expect("they start with an address"))
    }

    #[inline(always)]
    fn sign(self, signs: &mut (Signs<4>, Signs<16>), slice: u64, weights: [u8; 3], row_length: u8) {
        signs.0.push(Sign {
            host: self.octets(),
            quarter: (slice / QUARTER as u64) as u16,
            weights,
            row_length,
        });
    }

    fn sums(of: &mut Families<Sum<Ipv4Addr>, Sum<Ipv6Addr>>) -> &mut Vec<Sum<Self>> {
        &mut of.v4
    }
}

impl Address for Ipv6Addr {
    const LENGTHS: [u8; 3] = [128, 48, 32];

    fn first_of(net: IpNet) -> Option<Self> {
        if let IpNet::V6(net) = net { Some(net.network()) } else { None }
    }

    #[inline]
    fn prefix(self, length: u8) -> u64 {
        let bits = self.to_bits().unbounded_shr((128 - length).into());
        bits as u64 ^ spread((bits >> 64) as u64, 64) as u64
    }

    #[inline]
    fn truncated(self, length: u8) -> Self {
        Self::from_bits(self.to_bits() & !u128::MAX.unbounded_shr(length.into()))
    }

    #[inline(always)]
    fn write(self, out: &mut [u8]) {
        out.copy_from_slice(&self.octets());
    }

    #[inline(always)]
    fn read(bytes: &[u8]) -> Self {
        Self::from_octets(*bytes.first_chunk().expect("they start with an address"))
    }

    #[inline(always)]
    fn sign(self, signs: &mut (Signs<4>, Signs<16>), slice: u64, weights: [u8; 3], row_length: u8) {
        signs.1.push(Sign {
            host: self.octets(),
            quarter: (slice / QUARTER as u64) as u16,
            weights,
            row_length,
        });
    }

    fn sums(of: &mut Families<Sum<Ipv4Addr>, Sum<Ipv6Addr>>) -> &mut Vec<Sum<Self>> {
        &mut of.v6
    }
}

/// Fibonacci hashing to so many bits. A collision only ever costs a closer look.
#[inline]
pub(super) fn spread(number: u64, bits: u32) -> usize {
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prefix_of_no_bits_holds_every_address() {
        assert_eq!(Ipv4Addr::BROADCAST.prefix(0), Ipv4Addr::UNSPECIFIED.prefix(0));
        assert_eq!(Ipv6Addr::from_bits(u128::MAX).prefix(0), Ipv6Addr::UNSPECIFIED.prefix(0));
    }
}
