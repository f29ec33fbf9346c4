//! Finds the IP packet in a frame, and reads its headers.
//!
//! Sampled frames are cut at any byte, so this reads as far as the bytes go: a packet needs its
//! addresses, and its ports and flags are zero if they were cut off. Tunnels are not opened, because the
//! outer header is the one that edges filter on.

use std::net::IpAddr;

use crate::Skip;
use crate::cursor::Cursor;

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
    /// How many bytes come before the IP header.
    pub link_len: usize,
    /// The packet's length by its header. Segmentation offload leaves it zero in IPv4.
    pub len: usize,
    /// It follows MPLS labels, which do not say what they carry.
    pub is_labelled: bool,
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
    /// Fails with [`Skip::NotIp`] or [`Skip::Unreadable`], or with [`Skip::Malformed`] if the frame ends before the addresses.
    pub fn parse(link: Link, frame: &'a [u8]) -> Result<Self, Skip> {
        Self::parse_and(link, frame, Ok)
    }

    /// The same, and goes on with `then`. That is compiled once for each family, so the packet never needs to be in memory.
    #[inline(always)]
    pub(crate) fn parse_and<T>(
        link: Link,
        frame: &'a [u8],
        mut then: impl FnMut(Self) -> Result<T, Skip>,
    ) -> Result<T, Skip> {
        let (cursor, is_labelled) = match (link, frame.get(12..)) {
            (Link::Ethernet, Some([0x08, 0x00, rest @ ..] | [0x86, 0xdd, rest @ ..])) => {
                (Cursor(rest), false)
            }
            _ => {
                let mut cursor = Cursor(frame);
                let is_labelled = skip_to_ip(link, &mut cursor).unwrap_or(Err(Skip::Malformed))?;
                (cursor, is_labelled)
            }
        };
        let link_len = frame.len() - cursor.0.len();
        match cursor.0.first().map(|byte| byte >> 4) {
            Some(4) => then(ipv4(cursor, link_len, is_labelled).ok_or(Skip::Malformed)?),
            Some(6) => then(ipv6(cursor, link_len, is_labelled).ok_or(Skip::Malformed)?),
            _ => Err(Skip::Malformed),
        }
    }
}

/// Why a frame of this EtherType gives no IP packet. A type that is not known may be a tag with a customer's packet
/// behind it, or the sign of a header that was sampled wrongly.
pub(crate) fn not_ip(ether_type: u16) -> Skip {
    match ether_type {
        // An 802.3 length (spanning tree, IS-IS, CDP), ARP, wake-on-LAN, DEC's and Apple's protocols, RARP and IPX.
        ..=1500 | 0x0806 | 0x0842 | 0x6000..=0x6007 | 0x809b | 0x80f3 | 0x8035 | 0x8137 => Skip::NotIp,
        // Flow control, LACP, PPPoE discovery, 802.1X, LLDP, registration, PTP, CFM, FCoE and loopback tests.
        0x8808 | 0x8809 | 0x8863 | 0x888e | 0x88cc | 0x88f5..=0x88f7 | 0x8902 | 0x8906 | 0x8914 | 0x9000 => {
            Skip::NotIp
        }
        // IS-IS in jumbo frames, and bridged traffic: provider backbones, TRILL.
        0x8870 | 0x22f4 | 0x88e7 | 0x22f3 => Skip::NotIp,
        _ => Skip::Unreadable,
    }
}

/// Steps over link headers to an IP header, and returns whether the last of them was an MPLS label.
#[inline]
fn skip_to_ip(mut link: Link, cursor: &mut Cursor) -> Option<Result<bool, Skip>> {
    loop {
        link = match link {
            Link::Ip | Link::EtherType(0x0800 | 0x86dd) => return Some(Ok(false)),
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
            Link::EtherType(other) => return Some(Err(not_ip(other))),
            Link::Ppp => match cursor.u16()? {
                0xff03 => Link::Ppp,
                // Cisco's HDLC, which a POS link may carry in its place.
                0x0f00 => Link::EtherType(cursor.u16()?),
                0x0021 | 0x0057 => Link::Ip,
                0x0281 | 0x0283 => Link::Mpls,
                // Control protocols, and OSI.
                0x8000.. | 0x0023 => return Some(Err(Skip::NotIp)),
                _ => return Some(Err(Skip::Unreadable)),
            },
            Link::Mpls => {
                const BOTTOM_OF_STACK: u32 = 0x100;
                while cursor.u32()? & BOTTOM_OF_STACK == 0 {}
                Link::MplsPayload
            }
            // Labels do not name their payload. Anything else is a pseudowire, which is not routed.
            Link::MplsPayload => {
                return Some(
                    matches!(cursor.0.first()?, 0x45..=0x4f | 0x60..=0x6f).then_some(true).ok_or(Skip::NotIp),
                );
            }
        };
    }
}

#[inline(always)]
fn ipv4(mut cursor: Cursor<'_>, link_len: usize, is_labelled: bool) -> Option<Packet<'_>> {
    let whole = cursor.0;
    let [first, second, third, src, dst] = cursor.words()?;
    let (header_len, total_len) = ((first >> 24 & 0xf) as usize * 4, usize::from(first as u16));
    let (id, fragmentation, protocol) = (second >> 16, second as u16, (third >> 16) as u8);
    let (offset, more) = (usize::from(fragmentation & 0x1fff) * 8, fragmentation & 0x2000 != 0);
    // Segmentation offload leaves the length zero.
    let end = if total_len == 0 { whole.len() } else { total_len.min(whole.len()) };
    Some(Packet {
        src: src.to_be_bytes().into(),
        dst: dst.to_be_bytes().into(),
        protocol,
        fragment: (more || offset > 0).then_some(Fragment { id, offset, more }),
        link_len,
        len: total_len,
        is_labelled,
        payload: whole.get(header_len.max(20)..end).unwrap_or_default(),
    })
}

#[inline(always)]
fn ipv6(mut cursor: Cursor<'_>, link_len: usize, is_labelled: bool) -> Option<Packet<'_>> {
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
        link_len,
        len: 40 + payload_len,
        is_labelled,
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
