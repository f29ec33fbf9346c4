//! Finds the IP packet in a frame, and reads its headers.
//!
//! Sampled frames are cut at any byte, so this reads as far as the bytes go: a packet needs its
//! addresses, and its ports and flags are zero if they were cut off. Tunnels are not opened, because the
//! outer header is the one that edges filter on.

use std::hint::select_unpredictable;
use std::net::IpAddr;

use crate::cursor::Cursor;
use crate::{Record, Skip};

const TCP: u8 = 6;
const UDP: u8 = 17;
const SCTP: u8 = 132;

/// The first header of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Ethernet,
    /// What follows an EtherType of this value.
    EtherType(u16),
    Ppp,
    Mpls,
    /// What follows the last label.
    MplsPayload,
    /// IPv4 or IPv6.
    Ip,
}

/// An IP packet, or as much of its start as was sampled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet<'a> {
    pub src: IpAddr,
    pub dst: IpAddr,
    /// The protocol past any IPv6 extension headers.
    pub protocol: u8,
    pub fragment: Option<Fragment>,
    /// The frame's length on the wire, going by the IP header.
    pub frame_len: usize,
    /// What follows the IP headers, without the link's padding.
    pub payload: &'a [u8],
}

/// Where a fragment belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    pub id: u32,
    /// In bytes.
    pub offset: usize,
    pub more: bool,
}

impl<'a> Packet<'a> {
    /// Fails with [`Skip::NotIp`], or with [`Skip::Malformed`] if the frame ends before the addresses.
    #[inline(always)]
    pub fn parse(link: Link, frame: &'a [u8]) -> Result<Self, Skip> {
        let mut cursor = Cursor(frame);
        if !skip_to_ip(link, &mut cursor).ok_or(Skip::Malformed)? {
            return Err(Skip::NotIp);
        }
        let link_len = frame.len() - cursor.0.len();
        match cursor.0.first().map(|byte| byte >> 4) {
            Some(4) => ipv4(cursor, link_len),
            Some(6) => ipv6(cursor, link_len),
            _ => None,
        }
        .ok_or(Skip::Malformed)
    }

    /// Fills in what the packet's headers tell of it.
    #[inline(always)]
    pub(crate) fn describe(&self, record: &mut Record) {
        (record.src, record.dst, record.protocol) = (self.src, self.dst, self.protocol);
        record.bytes = self.frame_len as u64;
        record.later_fragment = self.fragment.is_some_and(|fragment| fragment.offset > 0);
        // Protocols come in no order, so a branch on them would often be mispredicted.
        let is = |protocol| (self.protocol == protocol) & !record.later_fragment;
        let (is_tcp, has_ports) = (is(TCP), is(TCP) | is(UDP) | is(SCTP));
        let mut ports = Cursor(self.payload);
        record.src_port = select_unpredictable(has_ports, ports.u16().unwrap_or(0), 0);
        record.dst_port = select_unpredictable(has_ports, ports.u16().unwrap_or(0), 0);
        record.tcp_flags = select_unpredictable(is_tcp, self.payload.get(13).copied().unwrap_or(0), 0);
    }
}

/// Steps over link headers. `Some(false)` if they lead to something other than IP.
#[inline]
fn skip_to_ip(mut link: Link, cursor: &mut Cursor) -> Option<bool> {
    loop {
        link = match link {
            Link::Ip | Link::EtherType(0x0800 | 0x86dd) => return Some(true),
            Link::Ethernet => {
                cursor.take(12)?;
                Link::EtherType(cursor.u16()?)
            }
            // VLAN tags: 802.1Q, 802.1ad, and the values in use before 802.1ad.
            Link::EtherType(0x8100 | 0x88a8 | 0x9100 | 0x9200) => {
                cursor.take(2)?;
                Link::EtherType(cursor.u16()?)
            }
            Link::EtherType(0x8847 | 0x8848) => Link::Mpls,
            // A PPPoE session.
            Link::EtherType(0x8864) => {
                cursor.take(6)?;
                Link::Ppp
            }
            // An 802.3 length, then LLC and SNAP.
            Link::EtherType(..=1500) if cursor.0.starts_with(&[0xaa, 0xaa, 3, 0, 0, 0]) => {
                cursor.take(6)?;
                Link::EtherType(cursor.u16()?)
            }
            Link::EtherType(_) => return Some(false),
            Link::Ppp => match cursor.u16()? {
                0xff03 => Link::Ppp,
                // Cisco's HDLC, which a POS link may carry in its place.
                0x0f00 => Link::EtherType(cursor.u16()?),
                0x0021 | 0x0057 => Link::Ip,
                0x0281 | 0x0283 => Link::Mpls,
                _ => return Some(false),
            },
            Link::Mpls => {
                const BOTTOM_OF_STACK: u32 = 0x100;
                while cursor.u32()? & BOTTOM_OF_STACK == 0 {}
                Link::MplsPayload
            }
            // Labels do not name their payload. Anything else is a pseudowire, which is not routed.
            Link::MplsPayload => return Some(matches!(cursor.0.first()?, 0x45..=0x4f | 0x60..=0x6f)),
        };
    }
}

#[inline(always)]
fn ipv4(mut cursor: Cursor<'_>, link_len: usize) -> Option<Packet<'_>> {
    let whole = cursor.0;
    let header_len = usize::from(cursor.u16()? >> 8 & 0xf) * 4;
    let (total_len, id, fragmentation) = (usize::from(cursor.u16()?), cursor.u16()?, cursor.u16()?);
    let [_ttl, protocol, _, _] = cursor.array()?;
    let (offset, more) = (usize::from(fragmentation & 0x1fff) * 8, fragmentation & 0x2000 != 0);
    // Segmentation offload leaves the length zero.
    let end = if total_len == 0 { whole.len() } else { total_len.min(whole.len()) };
    Some(Packet {
        src: cursor.array::<4>()?.into(),
        dst: cursor.array::<4>()?.into(),
        protocol,
        fragment: (more || offset > 0).then_some(Fragment { id: id.into(), offset, more }),
        frame_len: link_len + total_len,
        payload: whole.get(header_len.max(20)..end).unwrap_or_default(),
    })
}

#[inline]
fn ipv6(mut cursor: Cursor<'_>, link_len: usize) -> Option<Packet<'_>> {
    const HOP_BY_HOP: u8 = 0;
    const ROUTING: u8 = 43;
    const FRAGMENT: u8 = 44;
    const DESTINATION_OPTIONS: u8 = 60;

    cursor.take(4)?;
    let payload_len = usize::from(cursor.u16()?);
    let [protocol, _hop_limit] = cursor.array()?;
    let mut packet = Packet {
        src: cursor.array::<16>()?.into(),
        dst: cursor.array::<16>()?.into(),
        protocol,
        fragment: None,
        frame_len: link_len + 40 + payload_len,
        payload: cursor.0.get(..payload_len).filter(|_| payload_len > 0).unwrap_or(cursor.0),
    };
    while packet.fragment.is_none_or(|fragment| fragment.offset == 0) {
        let (next, len) = match (packet.protocol, packet.payload) {
            (HOP_BY_HOP | ROUTING | DESTINATION_OPTIONS, &[next, len, ..]) => {
                (next, usize::from(len) * 8 + 8)
            }
            (FRAGMENT, &[next, _, high, low, a, b, c, d, ..]) => {
                let offset = usize::from(u16::from_be_bytes([high, low]) & !7);
                packet.fragment =
                    Some(Fragment { id: u32::from_be_bytes([a, b, c, d]), offset, more: low & 1 != 0 });
                (next, 8)
            }
            _ => break,
        };
        packet.protocol = next;
        packet.payload = packet.payload.get(len..).unwrap_or_default();
    }
    Some(packet)
}
