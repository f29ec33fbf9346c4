//! One sampled packet.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::Protocol;

const ETHERNET_LEN: u16 = 14;
pub(crate) const CHECKSUM_LEN: u16 = 4;
/// Ethernet pads a shorter packet to this length.
const PADDED_LEN: u16 = 46;

/// More than the bits of any packet with its Ethernet framing.
pub(crate) const MAX_FRAME_BITS: u64 = 1600 * 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Packet {
    pub(crate) dst: IpAddr,
    pub(crate) protocol: Protocol,
    /// It is a fragment after the first, and its ports and flags are zero.
    pub(crate) is_fragment: bool,
    pub(crate) tcp_flags: u8,
    pub(crate) src_port: u16,
    pub(crate) dst_port: u16,
    /// IP bytes.
    pub(crate) size: u16,
    /// See [`source_address`].
    pub(crate) source: u64,
}

/// In IPv4 it is the first 32 bits of `source`. In IPv6 all 64 follow 2001:db8::/32, which holds no simulated customer.
#[inline]
pub(crate) fn source_address(source: u64, is_v4: bool) -> IpAddr {
    if is_v4 { source_v4(source).into() } else { source_v6(source).into() }
}

#[inline]
fn source_v4(source: u64) -> Ipv4Addr {
    ((source >> 32) as u32).into()
}

#[inline]
fn source_v6(source: u64) -> Ipv6Addr {
    (0x2001_0db8 << 96 | u128::from(source) << 32 | 1).into()
}

impl Packet {
    /// What a match sees of it.
    #[inline]
    pub(crate) fn headers(&self) -> floodwall_model::Packet {
        let Self { protocol, is_fragment, tcp_flags, src_port, dst_port, size: length, .. } = *self;
        let src = source_address(self.source, self.dst.is_ipv4());
        floodwall_model::Packet { protocol, src, src_port, dst_port, length, tcp_flags, is_fragment }
    }

    /// The bytes of its Ethernet frame.
    #[inline]
    pub(crate) fn frame_len(&self) -> u16 {
        ETHERNET_LEN + self.size.max(PADDED_LEN) + CHECKSUM_LEN
    }

    #[inline]
    pub(crate) fn ip_protocol(&self) -> u8 {
        const SCTP: u8 = 132;
        let icmp = if self.dst.is_ipv4() { 1 } else { 58 };
        [6, 17, icmp, 47, 50, SCTP][self.protocol as usize]
    }

    /// The fragment offset, in eight-byte units.
    #[inline]
    pub(crate) fn fragment_offset(&self) -> u16 {
        185 * u16::from(self.is_fragment)
    }

    /// The source and destination ports, as on the wire.
    #[inline]
    pub(crate) fn ports(&self) -> [u8; 4] {
        (u32::from(self.src_port) << 16 | u32::from(self.dst_port)).to_be_bytes()
    }

    #[inline]
    pub(crate) fn src_v4(&self) -> [u8; 4] {
        source_v4(self.source).octets()
    }

    #[inline]
    pub(crate) fn src_v6(&self) -> [u8; 16] {
        source_v6(self.source).octets()
    }
}
