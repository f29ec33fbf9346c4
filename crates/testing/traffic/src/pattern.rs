//! Packets of one kind: how to draw one, and exactly how many of them some matches let through.
//!
//! Sources, ports and lengths are uniform in their ranges, so a pattern is a box in four dimensions, and so is a match.
//! Cutting the one by the others gives the share that passes with no sampling error. That matters for a flood at
//! thousands of times its limit.

use std::net::IpAddr;

use floodwall_model::{Protocol, Selector};
use ipnet::IpNet;

use crate::packet::{Packet, source_address};

const SYN: u8 = 0x02;
const ACK: u8 = 0x10;
const EPHEMERAL: (u16, u16) = (32_768, 65_535);
const HTTPS: (u16, u16) = (443, 443);
const LENGTHS: (u16, u16) = (60, 1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pattern {
    pub(crate) protocol: Protocol,
    is_fragment: bool,
    tcp_flags: u8,
    pub(crate) src_port: (u16, u16),
    pub(crate) dst_port: (u16, u16),
    length: (u16, u16),
    /// The least of its sources, and the bits in which they differ.
    source: u64,
    free_bits: u64,
    /// The length of its headers in IPv4 and in IPv6. No packet is shorter.
    headers: [u16; 2],
}

/// Sources, source ports, destination ports and lengths, each from its first to its last.
type Ranges = [(u128, u128); 4];

/// A part of some traffic, for each packet of the whole.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Part {
    pub(crate) packets: f64,
    pub(crate) bytes: f64,
}

impl Pattern {
    /// What a match leaves open is as in a web server's traffic. Sources are in 128.0.0.0/2, which holds no simulated customer.
    pub(crate) fn new(like: Selector) -> Result<Self, &'static str> {
        let (source, prefix_len) = match like.src {
            None => (1 << 63, 2),
            Some(IpNet::V4(net)) => (u64::from(net.network().to_bits()) << 32, net.prefix_len()),
            Some(IpNet::V6(_)) => return Err("a source is written in IPv4, for IPv6 targets too"),
        };
        let length = like.length.unwrap_or(LENGTHS);
        if length.1 > LENGTHS.1 {
            return Err("a packet has at most 1500 bytes");
        }
        let is_tcp = like.protocol == Protocol::Tcp && !like.fragment;
        let has_ports = is_tcp || (like.protocol == Protocol::Udp && !like.fragment);
        let ports = |range: Option<_>, usual| if has_ports { range.unwrap_or(usual) } else { (0, 0) };
        Ok(Self {
            protocol: like.protocol,
            is_fragment: like.fragment,
            tcp_flags: like.tcp_flags.map_or(if is_tcp { ACK } else { 0 }, |flags| flags.set),
            src_port: ports(like.src_port, EPHEMERAL),
            dst_port: ports(like.dst_port, HTTPS),
            length,
            source,
            free_bits: u64::MAX >> prefix_len,
            headers: [20, 40].map(|ip| ip + if is_tcp { 20 } else { 8 }),
        })
    }

    /// The same packets from one network of 65,536 IPv4 addresses, or one IPv6 /48, which `bits` choose.
    pub(crate) fn in_one_network(self, bits: u64) -> Self {
        let free_bits = self.free_bits & u64::MAX >> 16;
        Self { source: self.source | bits & self.free_bits & !free_bits, free_bits, ..self }
    }

    /// Packets that are all just like one.
    pub(crate) fn only(self, packet: &Packet) -> Self {
        let [src_port, dst_port, length] = [packet.src_port, packet.dst_port, packet.size].map(|it| (it, it));
        Self { src_port, dst_port, length, source: packet.source, free_bits: 0, ..self }
    }

    /// Whether it opens connections.
    pub(crate) fn is_opening(&self) -> bool {
        self.tcp_flags & SYN != 0
    }

    #[inline]
    fn lengths(&self, is_v4: bool) -> (u16, u16) {
        let least = self.headers[usize::from(!is_v4)];
        (self.length.0.max(least), self.length.1.max(least))
    }

    /// `noise` and `more` are independent random bits. It takes only the top 24 of `more`.
    #[inline]
    pub(crate) fn draw(&self, dst: IpAddr, noise: u64, more: u64) -> Packet {
        let within = |(first, last): (u16, u16), bits: u64| {
            first + (((bits & 0xff_ffff) * (u64::from(last - first) + 1)) >> 24) as u16
        };
        Packet {
            dst,
            protocol: self.protocol,
            is_fragment: self.is_fragment,
            tcp_flags: self.tcp_flags,
            src_port: within(self.src_port, noise >> 20),
            dst_port: within(self.dst_port, noise),
            size: within(self.lengths(dst.is_ipv4()), more >> 40),
            source: self.source | noise & self.free_bits,
        }
    }

    /// The part of it that none of `matches` hits.
    pub(crate) fn passing(&self, matches: &[Selector], is_v4: bool) -> Part {
        let sources = [self.source, self.source | self.free_bits].map(|it| number(source_address(it, is_v4)));
        let whole = [sources.into(), wide(self.src_port), wide(self.dst_port), wide(self.lengths(is_v4))];
        let hit: Vec<Ranges> = matches.iter().filter_map(|it| self.hit_by(it, is_v4)).collect();
        let (left, all) = (outside(whole, &hit), size(whole));
        Part { packets: left.packets / all, bytes: left.bytes / all }
    }

    /// Where a match hits packets of this kind, if it can.
    fn hit_by(&self, it: &Selector, is_v4: bool) -> Option<Ranges> {
        let needs_header = it.src_port.is_some() || it.dst_port.is_some() || it.tcp_flags.is_some();
        let can_hit = it.protocol == self.protocol
            && if self.is_fragment { !needs_header } else { !it.fragment }
            && it
                .tcp_flags
                .is_none_or(|it| self.tcp_flags & it.set == it.set && self.tcp_flags & it.clear == 0)
            && it.src.is_none_or(|src| src.addr().is_ipv4() == is_v4);
        let sources = it.src.map(|src| (number(src.network()), number(src.broadcast())));
        let ranges = [sources, it.src_port.map(wide), it.dst_port.map(wide), it.length.map(wide)];
        can_hit.then(|| ranges.map(|range| range.unwrap_or((0, u128::MAX))))
    }
}

fn number(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn wide((first, last): (u16, u16)) -> (u128, u128) {
    (first.into(), last.into())
}

fn size(ranges: Ranges) -> f64 {
    ranges.iter().map(|(first, last)| (last - first + 1) as f64).product()
}

/// The points of `own` that are in none of `others`, and the sum of their lengths.
fn outside(mut own: Ranges, others: &[Ranges]) -> Part {
    let overlaps = |other: &Ranges| own.iter().zip(other).all(|(own, it)| own.0 <= it.1 && it.0 <= own.1);
    let Some(place) = others.iter().position(overlaps) else {
        return Part { packets: size(own), bytes: size(own) * (own[3].0 + own[3].1) as f64 / 2.0 };
    };
    let mut sum = Part::default();
    for (field, (first, last)) in others[place].into_iter().enumerate() {
        let (from, to) = own[field];
        for slice in [(from < first).then(|| (from, first - 1)), (last < to).then(|| (last + 1, to))] {
            let Some(slice) = slice else { continue };
            own[field] = slice;
            let part = outside(own, &others[place + 1..]);
            sum = Part { packets: sum.packets + part.packets, bytes: sum.bytes + part.bytes };
        }
        own[field] = (from.max(first), to.min(last));
    }
    sum
}
