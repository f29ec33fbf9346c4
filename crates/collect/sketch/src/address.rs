//! An address of either family as a number, so that one piece of code serves both.

use std::hash::Hash;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::varint::{put, take};

pub(crate) trait Address: Copy + Ord + Hash + Default {
    /// 0 for IPv4 and 1 for IPv6.
    const FAMILY: usize;
    /// The prefix length of a host, and of a subnet.
    const BITS: u8;
    const SUBNET_BITS: u8;

    fn ip(self) -> IpAddr;
    /// The number of its /24 or /48.
    fn subnet(self) -> u64;
    fn first_of(subnet: u64) -> Self;
    /// The first address of its prefix of this length, which is at least one.
    fn truncated(self, len: u8) -> Self;
    /// Writes the bits below the subnet's.
    fn put_host(self, out: &mut Vec<u8>);
    fn take_host(subnet: u64, input: &mut &[u8]) -> Option<Self>;
}

impl Address for u32 {
    const FAMILY: usize = 0;
    const BITS: u8 = 32;
    const SUBNET_BITS: u8 = 24;

    #[inline]
    fn ip(self) -> IpAddr {
        Ipv4Addr::from_bits(self).into()
    }

    #[inline]
    fn subnet(self) -> u64 {
        (self >> 8).into()
    }

    #[inline]
    fn first_of(subnet: u64) -> Self {
        (subnet as u32) << 8
    }

    #[inline]
    fn truncated(self, len: u8) -> Self {
        self & Self::MAX << (32 - len)
    }

    #[inline]
    fn put_host(self, out: &mut Vec<u8>) {
        out.push(self as u8);
    }

    fn take_host(subnet: u64, input: &mut &[u8]) -> Option<Self> {
        Some(Self::first_of(subnet) | u32::from(*input.split_off_first()?))
    }
}

/// The high and the low half. A `u128` would pad what holds it to a multiple of sixteen bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct V6(u64, u64);

impl From<Ipv6Addr> for V6 {
    fn from(address: Ipv6Addr) -> Self {
        Self((address.to_bits() >> 64) as u64, address.to_bits() as u64)
    }
}

impl Address for V6 {
    const FAMILY: usize = 1;
    const BITS: u8 = 128;
    const SUBNET_BITS: u8 = 48;

    #[inline]
    fn ip(self) -> IpAddr {
        Ipv6Addr::from_bits(u128::from(self.0) << 64 | u128::from(self.1)).into()
    }

    #[inline]
    fn subnet(self) -> u64 {
        self.0 >> 16
    }

    #[inline]
    fn first_of(subnet: u64) -> Self {
        Self(subnet << 16, 0)
    }

    #[inline]
    fn truncated(self, len: u8) -> Self {
        let mask = u128::MAX << (128 - len);
        Self(self.0 & (mask >> 64) as u64, self.1 & mask as u64)
    }

    #[inline]
    fn put_host(self, out: &mut Vec<u8>) {
        put(out, self.0 & 0xffff);
        put(out, self.1);
    }

    fn take_host(subnet: u64, input: &mut &[u8]) -> Option<Self> {
        Some(Self(subnet << 16 | take(input)? & 0xffff, take(input)?))
    }
}
