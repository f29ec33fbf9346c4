//! Services, and the floods that aim at them, by the ranges from which their packets' fields are drawn.

use std::net::IpAddr;

use rand::Rng;
use rand::rngs::StdRng;

use crate::plan::{Look, Sample, TCP, UDP};

const SYN: u8 = 0x02;
const RST: u8 = 0x04;
const PSH: u8 = 0x08;
const ACK: u8 = 0x10;

/// Ranges include both ends.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    protocol: u8,
    senders: [u16; 2],
    src_ports: [u16; 2],
    dst_ports: [u16; 2],
    lengths: [u16; 2],
    flags: &'static [u8],
    /// The share of its IPv4 packets that are later fragments.
    fragments: f64,
}

pub(super) const ANY_UDP: Shape = Shape {
    protocol: UDP,
    senders: [0, 65_535],
    src_ports: [20_000, 65_535],
    dst_ports: [1024, 65_535],
    lengths: [100, 1400],
    flags: &[0],
    fragments: 0.0,
};
pub(super) const ANY_TCP: Shape =
    Shape { protocol: TCP, flags: &[SYN, SYN | ACK, RST, ACK, PSH | ACK], ..ANY_UDP };
const GAME: Shape = Shape { dst_ports: [27_015; 2], lengths: [80, 250], ..ANY_UDP };
const DNS: Shape = Shape { dst_ports: [53; 2], lengths: [70, 120], ..ANY_UDP };
const QUIC: Shape = Shape { dst_ports: [443; 2], ..ANY_UDP };
const WEB: Shape = Shape { dst_ports: [443; 2], lengths: [60, 1400], flags: &[ACK, PSH | ACK], ..ANY_TCP };
const SYNS: Shape = Shape { lengths: [60, 80], flags: &[SYN], ..WEB };
const NTP: Shape = Shape { src_ports: [123; 2], lengths: [468; 2], ..ANY_UDP };
/// They are shorter than any frame, which shows that their routers count no link headers.
pub(super) const BARE_ACKS: Shape = Shape { lengths: [40; 2], flags: &[ACK], ..WEB };

/// A service, and the shapes that a flood on it takes one after another.
pub(super) struct Pair {
    pub service: Shape,
    pub flood: &'static [Shape],
    pub separable: bool,
}

const fn pair(service: Shape, flood: &'static [Shape]) -> Pair {
    Pair { service, flood, separable: true }
}

pub(super) const PAIRS: [Pair; 11] = [
    pair(GAME, &[Shape { lengths: [1100, 1200], ..GAME }]),
    pair(GAME, &[Shape { lengths: [600; 2], ..GAME }, Shape { lengths: [1024, 1200], ..GAME }]),
    pair(DNS, &[ANY_UDP]),
    pair(WEB, &[SYNS]),
    pair(WEB, &[Shape { flags: &[RST], ..SYNS }]),
    pair(WEB, &[Shape { src_ports: [80; 2], flags: &[SYN | ACK], ..SYNS }]),
    pair(WEB, &[NTP, SYNS]),
    pair(QUIC, &[Shape { src_ports: [53; 2], lengths: [1000, 1240], fragments: 0.5, ..ANY_UDP }]),
    pair(QUIC, &[Shape { src_ports: [10_074; 2], ..QUIC }, NTP]),
    pair(QUIC, &[Shape { senders: [0x700, 0x7ff], ..QUIC }]),
    Pair { service: DNS, flood: &[DNS], separable: false },
];

impl Shape {
    pub(super) fn protocol(&self) -> u8 {
        self.protocol
    }

    /// One of its packets, as a flow record gives it.
    pub(super) fn draw(&self, to: IpAddr, random: &mut StdRng) -> Sample {
        let [sender, src_port, dst_port, size] = [self.senders, self.src_ports, self.dst_ports, self.lengths]
            .map(|[least, most]| random.random_range(least..=most));
        let flags = self.flags[random.random_range(0..self.flags.len())];
        let look = if to.is_ipv4() && random.random_bool(self.fragments) {
            Look::Fragment
        } else {
            Look::Header { sender, src_port, dst_port, flags }
        };
        Sample { protocol: self.protocol, size, look, ..Sample::plain(to) }
    }
}
