//! Makes a record of a sampled packet, for sFlow and IPFIX's packet reports alike.

use std::hint::select_unpredictable;

use crate::cursor::Cursor;
use crate::packet::{Link, Packet};
use crate::record::is_unknown_protocol;
use crate::{Given, Record, Skip};

const TCP: u8 = 6;
const UDP: u8 = 17;
const SCTP: u8 = 132;
const IPV6_HEADER: usize = 40;
/// The most that link headers, padding and a checksum are taken to add to a packet.
pub(crate) const LINK_BYTES: u64 = 64;

/// Whether the sampled bytes reach the protocol, and its ports and flags if it has them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Transport {
    Whole,
    Cut,
}

/// Fills in what the start of a frame tells of its packet. `frame_len` is the exporter's word for its length.
#[inline(always)]
pub(crate) fn describe(
    link: Link,
    frame: &[u8],
    frame_len: Option<u64>,
    record: &mut Record,
) -> Result<Transport, Skip> {
    Packet::parse_and(
        link,
        frame,
        #[inline(always)]
        |packet| fill_in(packet, frame, frame_len, record),
    )
}

#[inline(always)]
fn fill_in(
    mut packet: Packet,
    frame: &[u8],
    frame_len: Option<u64>,
    record: &mut Record,
) -> Result<Transport, Skip> {
    if packet.is_labelled && is_pseudowire((packet.link_len, packet.len), frame, frame_len) {
        return Err(Skip::NotIp);
    }
    let by_header = (packet.link_len + packet.len) as u64;
    record.bytes = frame_len.unwrap_or(by_header);
    if record.bytes < packet.len as u64 {
        // Either length may be the wrong one, unless more was sampled than the frame is said to have.
        record.is_suspect = record.bytes >= frame.len() as u64;
        record.bytes = by_header;
    }
    // A payload length of zero stands for a long packet only in a long frame. In a short one, what follows is padding.
    if packet.dst.is_ipv6() && packet.len == IPV6_HEADER && record.bytes <= by_header + LINK_BYTES {
        packet.payload = &[];
    }
    (record.src, record.dst, record.protocol) = (packet.src, packet.dst, packet.protocol);
    record.protocol_unknown = packet.dst.is_ipv6() && is_unknown_protocol(packet.protocol, packet.dst);
    record.later_fragment = packet.fragment.is_some_and(|fragment| fragment.offset > 0);
    // Protocols come in no order, so a branch on them would often be mispredicted.
    let is = |protocol| (packet.protocol == protocol) & !record.later_fragment;
    let (is_tcp, has_ports) = (is(TCP), is(TCP) | is(UDP) | is(SCTP));
    let (src_port, dst_port, tcp_flags) = match packet.payload.first_chunk::<14>() {
        Some(&[a, b, c, d, .., flags]) => (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]), flags),
        None => {
            let mut ports = Cursor(packet.payload);
            (ports.u16().unwrap_or(0), ports.u16().unwrap_or(0), 0)
        }
    };
    record.src_port = select_unpredictable(has_ports, src_port, 0);
    record.dst_port = select_unpredictable(has_ports, dst_port, 0);
    record.tcp_flags = select_unpredictable(is_tcp, tcp_flags, 0);
    let needed = usize::from(has_ports) * 4 + usize::from(is_tcp) * 10;
    let is_cut = record.protocol_unknown | (packet.payload.len() < needed);
    record.ip_length = packet.len.try_into().unwrap_or(0);
    record.given = (Given::FRAGMENT.and(Given::PORTS.when(packet.payload.len() >= 4)))
        .and(Given::TRANSPORT_HEADER.when(!is_cut));
    Ok(if is_cut { Transport::Cut } else { Transport::Whole })
}

/// Completes a record whose sampled header was cut, from what the exporter says of the same packet.
pub(crate) fn take_transport(stated: &Record, record: &mut Record) {
    if record.protocol_unknown && !is_unknown_protocol(stated.protocol, record.dst) {
        (record.protocol, record.protocol_unknown) = (stated.protocol, false);
    }
    if stated.src_port != 0 || stated.dst_port != 0 {
        (record.src_port, record.dst_port) = (stated.src_port, stated.dst_port);
        let ports =
            Given::SRC_PORT.when(stated.src_port != 0).and(Given::DST_PORT.when(stated.dst_port != 0));
        record.given = record.given.without(Given::PORTS).and(ports);
    }
    if record.protocol == TCP {
        record.tcp_flags = stated.tcp_flags;
    }
}

/// An Ethernet pseudowire with no control word starts with a MAC address, whose first byte may be an IP header's.
/// A true IP header has a length that fills the frame, or in IPv4 a checksum that holds.
#[inline(never)]
fn is_pseudowire((link_len, len): (usize, usize), frame: &[u8], frame_len: Option<u64>) -> bool {
    let payload = &frame[link_len..];
    let words = payload.as_chunks().0.iter().map(|word| u32::from(u16::from_be_bytes(*word)));
    let sum: u32 = words.clone().take(usize::from(payload[0] & 0xf) * 2).sum();
    let spare = frame_len.map(|frame_len| frame_len.checked_sub(len as u64));
    let fills = spare.flatten().is_some_and(|spare| spare <= link_len as u64 + LINK_BYTES);
    if fills || (payload[0] >> 4 == 4 && sum.is_multiple_of(0xffff)) {
        return false;
    }
    let has_ether_type =
        matches!(words.clone().nth(6), Some(0x0800 | 0x0806 | 0x8100 | 0x86dd | 0x8847 | 0x8864 | 0x88a8));
    has_ether_type || spare == Some(None) || len < 20
}
