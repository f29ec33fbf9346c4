//! One flow record or packet sample, in the same shape for every format.

use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// Traffic as its exporter reported it: not scaled, and in the exporter's own time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub src: IpAddr,
    pub dst: IpAddr,
    /// The IP protocol number, past any IPv6 extension headers.
    pub protocol: u8,
    /// The exporter does not say which protocol it was, so `protocol` stands for any.
    pub protocol_unknown: bool,
    pub src_port: u16,
    pub dst_port: u16,
    /// For a flow, the union of its packets' flags.
    pub tcp_flags: u8,
    /// Tells apart flows that differ only in their type of service, VLAN or ICMP type.
    #[serde(skip)]
    pub variant: u8,
    /// A fragment after the first, which has no ports.
    pub later_fragment: bool,
    pub packets: u64,
    /// IP bytes in a flow record; the frame's length in a packet sample.
    pub bytes: u64,
    /// A sampled packet's length by its IP header, or zero.
    #[serde(skip)]
    pub ip_length: u16,
    #[serde(skip)]
    pub given: Given,
    /// One packet in this many was sampled. `None` while the exporter has not said, or has said zero.
    pub sampling_rate: Option<NonZeroU32>,
    /// The rate is one of flows, and `packets` are all of this one's (RFC 7014).
    #[serde(skip)]
    pub is_sampled_whole: bool,
    pub times: FlowTimes,
    /// The one of its two times that it does not give. `times` has the other in its place.
    #[serde(skip)]
    pub lacks: Option<FlowEnd>,
    pub direction: Direction,
    /// The SNMP index of the interface by which the traffic came in, or zero if unknown.
    pub input: u32,
    /// The same for the interface by which it left.
    pub output: u32,
    /// It is the other way of a two-way flow, which also has a record of its own.
    pub is_reverse: bool,
    /// Its lengths or times contradict each other. It is counted as well as can be, and is no evidence of a flood.
    pub is_suspect: bool,
}

impl Default for Record {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl Record {
    /// Both addresses of a sampled frame that is not of routed IP, such as a pseudowire's. It is in no routable network.
    pub const UNROUTED: IpAddr = IpAddr::V6(std::net::Ipv6Addr::new(0, 0, 0, 0, 0, 0, 0, 0xffff));

    /// Otherwise it counts only towards its link.
    #[inline]
    pub fn is_routed(&self) -> bool {
        self.dst != Self::UNROUTED || self.src != Self::UNROUTED
    }

    pub(crate) const EMPTY: Self = Self {
        src: IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        dst: IpAddr::V4(Ipv4Addr::UNSPECIFIED),
        protocol: 0,
        protocol_unknown: false,
        src_port: 0,
        dst_port: 0,
        tcp_flags: 0,
        variant: 0,
        later_fragment: false,
        packets: 0,
        bytes: 0,
        ip_length: 0,
        given: Given(0),
        sampling_rate: None,
        times: FlowTimes::Unknown,
        lacks: None,
        direction: Direction::Unknown,
        input: 0,
        output: 0,
        is_reverse: false,
        is_sampled_whole: false,
        is_suspect: false,
    };
}

/// The fields of a [`Record`] that its exporter has filled in. The others are zero, which then says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Given(u8);

impl Given {
    pub const SRC_PORT: Self = Self(1);
    pub const DST_PORT: Self = Self(1 << 1);
    pub const PORTS: Self = Self::SRC_PORT.and(Self::DST_PORT);
    /// The ports and the flags are from the packet's own header, so even zeros are true.
    pub const TRANSPORT_HEADER: Self = Self(1 << 2);
    /// `later_fragment` is stated, and no guess from the ports.
    pub const FRAGMENT: Self = Self(1 << 3);
    /// `bytes` counts no link headers.
    pub const IP_BYTES: Self = Self(1 << 4);
    /// Later fragments may be given the ports of their datagram. In IPv6 only pmacct does that, which also gives the protocol
    /// behind an authentication header.
    pub const DATAGRAMS_PORTS: Self = Self(1 << 5);

    #[inline]
    pub const fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[inline]
    pub const fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    #[inline]
    pub(crate) fn when(self, is_so: bool) -> Self {
        Self(self.0 * u8::from(is_so))
    }
}

/// Whether a protocol number leaves open what the packets were. A flow mask without the protocol leaves it zero, and a
/// router may stop at one of IPv6's extension headers, behind which an edge goes on.
#[inline]
pub(crate) fn is_unknown_protocol(protocol: u8, dst: IpAddr) -> bool {
    (protocol == 0) | (dst.is_ipv6() & matches!(protocol, 43 | 44 | 60))
}

/// Flow caches have no flag for a later fragment. They report it with both ports zero.
#[inline]
pub(crate) fn looks_like_fragment(protocol: u8, src_port: u16, dst_port: u16) -> bool {
    const UDP: u8 = 17;
    // One comparison, since a branch on the protocol is often mispredicted.
    u16::from(protocol ^ UDP) | src_port | dst_port == 0
}

/// When a flow's first and last packets passed, by the exporter's clock and unchecked: the end may lie
/// before the start, or in the future. A record with only one of the two has it as both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowTimes {
    /// A flow record that carries no time.
    Unknown,
    /// A flow record that says only how long it lasted.
    Lasting { ms: u32 },
    /// A packet sample with no time of its own. It was taken as its datagram was sent.
    AtExport,
    /// Milliseconds of uptime, which wrap. IPFIX headers have no uptime: see [`Datagram::boot_unix_ms`].
    ///
    /// [`Datagram::boot_unix_ms`]: crate::Datagram::boot_unix_ms
    Uptime { start_ms: u32, end_ms: u32 },
    /// Unix milliseconds. Fields in seconds, in NTP format and relative to the header are all converted.
    Unix { start_ms: i64, end_ms: i64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowEnd {
    Start,
    End,
}

/// On which side of the router the traffic was observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// The record does not say.
    Unknown,
    /// Field 61 is 0, or an sFlow sample's data source is its input interface, or its packet went to the device itself.
    Ingress,
    /// Field 61 is 1, or an sFlow sample's data source is only its output interface, or its packet came from the device itself.
    Egress,
}
