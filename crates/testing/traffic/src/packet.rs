//! One sampled packet, and the mix of protocols and sizes in ordinary traffic.

use std::net::IpAddr;

use floodwall_model::{Class, ClassSet};

/// Classes of ordinary traffic, in 256ths.
const MIX: [(Class, usize); 10] = [
    (Class::Tcp, 180),
    (Class::Udp, 55),
    (Class::Syn, 5),
    (Class::Dns, 5),
    (Class::Ntp, 1),
    (Class::Fragment, 1),
    (Class::Icmp, 3),
    (Class::Gre, 2),
    (Class::Esp, 3),
    (Class::Other, 1),
];

const CLASS_OF_BYTE: [Class; 256] = {
    let mut table = [Class::Tcp; 256];
    let (mut entry, mut next) = (0, 0);
    while entry < MIX.len() {
        let end = next + MIX[entry].1;
        while next < end {
            table[next] = MIX[entry].0;
            next += 1;
        }
        entry += 1;
    }
    table
};

/// The share of ordinary packets that is in these classes.
pub(crate) fn ordinary_share(classes: ClassSet) -> f64 {
    MIX.iter().filter(|(class, _)| classes.contains(*class)).map(|(_, share)| *share as f64 / 256.0).sum()
}

/// The smallest packet sent: IPv6 and TCP headers.
const MIN_SIZE: u16 = 60;

pub(crate) const ETHERNET_LEN: u16 = 14;
pub(crate) const CHECKSUM_LEN: u16 = 4;
/// What a frame adds to its IP packet.
pub(crate) const FRAME_OVERHEAD: u16 = ETHERNET_LEN + CHECKSUM_LEN;

pub(crate) const MAX_SIZE: u16 = 1500;
/// More than the bits of any packet with its Ethernet framing.
pub(crate) const MAX_FRAME_BITS: u64 = 1600 * 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Packet {
    pub(crate) dst: IpAddr,
    pub(crate) class: Class,
    /// IP bytes.
    pub(crate) size: u16,
    /// Decides the source address and the ports.
    pub(crate) noise: u64,
}

impl Packet {
    /// Ordinary traffic: half is full-sized, a quarter is bare acknowledgements, the rest lies between.
    #[inline]
    pub(crate) fn ordinary(dst: IpAddr, noise: u64) -> Self {
        let class = CLASS_OF_BYTE[noise as usize & 0xff];
        let spread = (noise >> 10) as u16;
        let size = match class {
            Class::Syn | Class::Dns | Class::Ntp | Class::Icmp => MIN_SIZE + spread % 64,
            _ => [MIN_SIZE, MIN_SIZE + spread % 1440, MAX_SIZE, MAX_SIZE][(noise >> 8) as usize & 3],
        };
        Self { dst, class, size, noise }
    }

    /// Flood traffic, of a size that is typical for its vector.
    pub(crate) fn attack(dst: IpAddr, class: Class, noise: u64) -> Self {
        Self { dst, class, size: Self::attack_size(class), noise }
    }

    pub(crate) fn attack_size(class: Class) -> u16 {
        match class {
            Class::Syn | Class::Tcp | Class::Icmp => MIN_SIZE,
            Class::Ntp => 468,
            Class::Ssdp => 320,
            Class::Dns | Class::Fragment | Class::Memcached | Class::Cldap => 1400,
            _ => 512,
        }
    }

    #[inline]
    pub(crate) fn ip_protocol(&self) -> u8 {
        const SCTP: u8 = 132;
        let icmp = if self.dst.is_ipv4() { 1 } else { 58 };
        [6, 17, icmp, 47, 50, SCTP][self.class.protocol() as usize]
    }

    #[inline]
    pub(crate) fn tcp_flags(&self) -> u8 {
        match self.class {
            Class::Syn => 0x02,
            Class::Tcp => 0x10,
            _ => 0,
        }
    }

    /// The fragment offset, in eight-byte units.
    #[inline]
    pub(crate) fn fragment_offset(&self) -> u16 {
        if self.class == Class::Fragment { 185 } else { 0 }
    }

    /// The source and destination ports, as on the wire.
    #[inline]
    pub(crate) fn ports(&self) -> [u8; 4] {
        let ephemeral = 0x8000 | u32::from((self.noise >> 24) as u16);
        let ports = match (self.class, self.class.source_port()) {
            (_, Some(reflector)) => u32::from(reflector) << 16 | ephemeral,
            (Class::Tcp | Class::Syn | Class::Udp, None) => ephemeral << 16 | 443,
            _ => 0,
        };
        ports.to_be_bytes()
    }

    /// An address in 128.0.0.0/2, which holds no simulated customer.
    #[inline]
    pub(crate) fn src_v4(&self) -> [u8; 4] {
        (0x8000_0000 | (self.noise >> 34) as u32).to_be_bytes()
    }

    /// An address in 2001:db8::/32, which holds no simulated customer.
    #[inline]
    pub(crate) fn src_v6(&self) -> [u8; 16] {
        (0x2001_0db8 << 96 | u128::from(self.noise) << 32 | 1).to_be_bytes()
    }
}
