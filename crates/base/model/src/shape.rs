//! What a match can see of a record's packets.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Class, Protocol, Selector, subnet_of};

/// The headers of a record's packets, as far as the router has told them. It is [`Headers`] in twenty bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shape {
    protocol: Option<Protocol>,
    /// Which of the fields below are known, and the two small enums of [`Headers`]. An unknown field is zero.
    bits: u16,
    dst_port: u16,
    tcp_flags: u8,
    length: u16,
    src_port: u16,
    src: [u8; 6],
    interface: u32,
}

/// A [`Shape`], unpacked. What the router has not told, or the packet does not have, is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Headers {
    pub protocol: Option<Protocol>,
    /// Of an IPv6 address, a shape keeps the first 48 bits.
    pub src: Option<IpAddr>,
    pub src_port: Option<u16>,
    pub dst_port: Option<u16>,
    /// It includes the IP header.
    pub length: Option<u16>,
    /// The length is from the counters of a router that may count link headers or padding too.
    pub may_count_link: bool,
    /// Nor has that router shown that they are no longer than Ethernet's.
    pub may_count_more: bool,
    pub tcp_flags: Option<u8>,
    pub fragment: Fragment,
    /// Their router is known to report later fragments under these ports, so packets of any length may be such.
    pub tracks_fragments: bool,
    pub blend: Blend,
    /// Their router looks past IPv6's authentication header, so an edge may take them for another protocol.
    pub may_be_other: bool,
    /// The SNMP index of the interface by which they came in.
    pub interface: Option<u32>,
}

/// Whether a record's packets are fragments after the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fragment {
    /// Some may be. A flow cache that tracks fragments reports them under their datagram's ports.
    #[default]
    Unknown,
    No,
    /// They are, or else they are UDP with both ports zero.
    Likely,
    Yes,
}

/// How far a record's length and flags are those of a packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Blend {
    /// It has one packet.
    #[default]
    Single,
    /// They are the mean and the union of several packets'. Those were sampled, and their mean is a whole number, which samples
    /// of unlike lengths do not keep giving. So each is taken to have that length.
    Even,
    /// Any other mean and union. Whole flows that are alike always share their mean, so it says nothing of a packet's length.
    Uneven,
}

const SRC_PORT: u16 = 1;
const DST_PORT: u16 = 1 << 1;
const LENGTH: u16 = 1 << 2;
const FLAGS: u16 = 1 << 3;
const SRC_V4: u16 = 1 << 4;
const SRC_V6: u16 = 1 << 5;
const FRAGMENT_SHIFT: u32 = 6;
const BLEND_SHIFT: u32 = 8;
const MAY_COUNT_LINK: u16 = 1 << 10;
const MAY_COUNT_MORE: u16 = 1 << 11;
const TRACKS_FRAGMENTS: u16 = 1 << 12;
const MAY_BE_OTHER: u16 = 1 << 13;

/// Ethernet's header, with twelve bytes of tags, labels and checksum.
pub const LINK_BYTES: u16 = 26;
/// The same under a deep stack of labels, or in a tunnel.
pub const MOST_LINK_BYTES: u16 = 128;
/// Ethernet pads shorter packets to this.
pub const PADDED: u16 = 46;
/// The Internet carries no longer packet. One that is reported so may have been put together from fragments or segments.
pub const LONGEST_PACKET: u16 = 1500;
/// No path cuts a datagram into smaller first fragments, so its fragments are on average at least half as long.
pub const LEAST_MTU: u16 = 1280;
/// The flags that a match can ask about.
const MATCHED_FLAGS: u8 = 0x3f;

impl From<Headers> for Shape {
    #[inline(always)]
    fn from(headers: Headers) -> Self {
        let Headers {
            protocol, src, src_port, dst_port, length, tcp_flags, fragment, blend, interface, ..
        } = headers;
        let (src, family) = match src {
            Some(IpAddr::V4(src)) => (std::array::from_fn(|at| *src.octets().get(at).unwrap_or(&0)), SRC_V4),
            Some(IpAddr::V6(src)) => (std::array::from_fn(|at| src.octets()[at]), SRC_V6),
            None => ([0; 6], 0),
        };
        let bit = |is_known: bool, bit: u16| u16::from(is_known) * bit;
        Self {
            protocol,
            bits: bit(src_port.is_some(), SRC_PORT)
                | bit(dst_port.is_some(), DST_PORT)
                | bit(length.is_some(), LENGTH)
                | bit(tcp_flags.is_some(), FLAGS)
                | bit(headers.may_count_link, MAY_COUNT_LINK)
                | bit(headers.may_count_more, MAY_COUNT_MORE)
                | bit(headers.tracks_fragments, TRACKS_FRAGMENTS)
                | bit(headers.may_be_other, MAY_BE_OTHER)
                | family
                | (fragment as u16) << FRAGMENT_SHIFT
                | (blend as u16) << BLEND_SHIFT,
            dst_port: dst_port.unwrap_or(0),
            tcp_flags: tcp_flags.unwrap_or(0),
            length: length.unwrap_or(0),
            src_port: src_port.unwrap_or(0),
            src,
            interface: interface.unwrap_or(0),
        }
    }
}

impl Shape {
    pub const UNKNOWN: Self = Self {
        protocol: None,
        bits: 0,
        dst_port: 0,
        tcp_flags: 0,
        length: 0,
        src_port: 0,
        src: [0; 6],
        interface: 0,
    };

    #[inline(always)]
    pub fn headers(self) -> Headers {
        let (has, [a, b, c, d, e, f]) = (|bit: u16| self.bits & bit != 0, self.src);
        let src = match has(SRC_V6) {
            true => Some([a, b, c, d, e, f, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0].into()),
            false => has(SRC_V4).then_some(Ipv4Addr::new(a, b, c, d).into()),
        };
        let two_bits = |shift: u32| usize::from(self.bits >> shift) % 4;
        Headers {
            protocol: self.protocol,
            src,
            src_port: has(SRC_PORT).then_some(self.src_port),
            dst_port: has(DST_PORT).then_some(self.dst_port),
            length: has(LENGTH).then_some(self.length),
            may_count_link: has(MAY_COUNT_LINK),
            may_count_more: has(MAY_COUNT_MORE),
            tracks_fragments: has(TRACKS_FRAGMENTS),
            may_be_other: has(MAY_BE_OTHER),
            tcp_flags: has(FLAGS).then_some(self.tcp_flags),
            fragment: [Fragment::Unknown, Fragment::No, Fragment::Likely, Fragment::Yes]
                [two_bits(FRAGMENT_SHIFT)],
            blend: [Blend::Single, Blend::Even, Blend::Uneven, Blend::Uneven][two_bits(BLEND_SHIFT)],
            interface: Some(self.interface).filter(|index| *index != 0),
        }
    }
}

impl Headers {
    /// The /24 or the /48 that they came from.
    pub fn network(&self) -> Option<IpNet> {
        self.src.map(subnet_of)
    }

    #[inline]
    pub fn is_fragment(&self) -> bool {
        matches!(self.fragment, Fragment::Likely | Fragment::Yes)
    }

    /// Whether a selector hits them as they are reported. A field that is not known meets no condition.
    #[inline]
    pub fn seem_hit_by(&self, selector: &Selector) -> bool {
        let within = |range: Option<(u16, u16)>, value: Option<u16>| {
            range.is_none_or(|(first, last)| value.is_some_and(|value| (first..=last).contains(&value)))
        };
        self.protocol == Some(selector.protocol)
            && within(selector.dst_port, self.dst_port)
            && within(selector.length, self.length)
            && within(selector.src_port, self.src_port)
            && (!selector.fragment || self.is_fragment())
            && (selector.tcp_flags)
                .is_none_or(|it| self.tcp_flags.is_some_and(|flags| flags & (it.set | it.clear) == it.set))
            && selector.src.is_none_or(|range| self.src.is_some_and(|src| range.contains(&src)))
    }

    /// The least that a packet's length can be at an edge, if the record gives a packet's length. That is the most.
    #[inline]
    pub fn least_length(&self) -> Option<u16> {
        let link = if self.may_count_more { MOST_LINK_BYTES } else { LINK_BYTES };
        let least = match self.length.filter(|_| self.blend != Blend::Uneven)? {
            length if !self.may_count_link => length,
            length if length <= PADDED + link => 0,
            length => length - link,
        };
        Some(if least > LONGEST_PACKET { 0 } else { least })
    }

    /// The same, with no mean taken for a packet's length.
    #[inline]
    pub fn without_mean(self) -> Self {
        Self { blend: if self.blend == Blend::Single { Blend::Single } else { Blend::Uneven }, ..self }
    }

    /// The flags that every packet surely has. A packet may have none of those in a union.
    #[inline]
    pub fn common_flags(&self) -> u8 {
        if self.blend == Blend::Single { self.tcp_flags.unwrap_or(0) & MATCHED_FLAGS } else { 0 }
    }

    /// Whether the record may have later fragments under its ports. Any flow cache's may, if it is large enough to stand for
    /// a fragmented datagram.
    #[inline]
    pub fn may_hide_fragments(&self) -> bool {
        let least = if self.blend == Blend::Single { LEAST_MTU } else { LEAST_MTU / 2 };
        self.tracks_fragments
            || (self.fragment == Fragment::Unknown && self.length.is_none_or(|length| length >= least))
    }

    /// Whether a selector hits them as they are reported, and with any other length and flags that the record allows.
    #[inline]
    pub fn seem_stopped_by(&self, selector: &Selector) -> bool {
        self.seem_hit_by(selector)
            && selector.length.is_none_or(|(first, _)| self.least_length() >= Some(first))
            && selector.tcp_flags.is_none_or(|it| it.set & !self.common_flags() == 0)
    }

    /// What must be matched beside a selector that seems to stop them, for what flow records cannot tell apart: UDP from port zero
    /// that passes for fragments, and later fragments under their datagram's ports.
    #[inline]
    pub fn companion(&self, selector: &Selector) -> Option<Selector> {
        if selector.fragment && self.fragment == Fragment::Likely {
            return Some(Selector { fragment: false, src_port: Some((0, 0)), ..*selector });
        }
        (selector.needs_header() && self.may_hide_fragments()).then(|| Selector {
            src: selector.src,
            length: selector.length.filter(|_| self.tracks_fragments),
            fragment: true,
            ..Selector::whole(selector.protocol)
        })
    }

    /// Whether some selectors hit every packet that the record may stand for at an edge. Only such traffic counts as stopped.
    #[inline]
    pub fn are_stopped_by(&self, selectors: &[Selector]) -> bool {
        let is_stopped = |form: Self| selectors.iter().any(|it| form.seem_stopped_by(it));
        let from_port_zero = Self { src_port: Some(0), dst_port: Some(0), fragment: Fragment::No, ..*self };
        let later =
            Self { src_port: None, dst_port: None, tcp_flags: None, fragment: Fragment::Yes, ..*self };
        is_stopped(*self)
            && (self.fragment != Fragment::Likely || is_stopped(from_port_zero))
            && (!self.may_hide_fragments() || is_stopped(later))
    }

    /// Whether a selector surely hits every one of the packets, or surely none. `None` if the record leaves that open.
    #[inline]
    pub fn are_hit_by(&self, selector: &Selector) -> Option<bool> {
        if self.protocol? != selector.protocol {
            return Some(false);
        }
        let is_single = self.blend == Blend::Single;
        let within = |range: Option<(u16, u16)>, value: Option<u16>| match range {
            Some((first, last)) => value.map(|value| (first..=last).contains(&value)),
            None => Some(true),
        };
        let port =
            |range, value| within(range, if self.fragment == Fragment::Likely { Some(0) } else { value });
        let needs_header = selector.src_port.or(selector.dst_port).is_some() || selector.tcp_flags.is_some();
        let is_later = match self.fragment {
            Fragment::No | Fragment::Yes => Some(self.fragment == Fragment::Yes),
            Fragment::Unknown | Fragment::Likely => None,
        };
        // A flag that a union lacks is in no packet, and one that it has is in all only if it is the only one.
        let flags = selector.tcp_flags.map_or(Some(true), |it| match self.tcp_flags? {
            flags if flags & it.set != it.set => Some(false),
            flags if is_single || flags.is_power_of_two() => Some(flags & it.clear == 0),
            flags => (it.set == 0 && flags & it.clear == 0).then_some(true),
        });
        let src = selector.src.map_or(Some(true), |range| match self.src? {
            src @ IpAddr::V6(_) if range.prefix_len() > 48 => {
                (!subnet_of(src).contains(&range)).then_some(false)
            }
            src => Some(range.contains(&src)),
        });
        let each = [
            port(selector.src_port, self.src_port),
            port(selector.dst_port, self.dst_port),
            within(selector.length, self.length.filter(|_| is_single)),
            if selector.fragment { is_later } else { Some(true) },
            if needs_header { is_later.map(|is_later| !is_later) } else { Some(true) },
            flags,
            src,
        ];
        if each.contains(&Some(false)) { Some(false) } else { (!each.contains(&None)).then_some(true) }
    }
}

/// Some traffic of one shape. A few hundred stand for all of a target's, and give the share that any match would hit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Portion {
    pub shape: Shape,
    pub class: Class,
    /// How many sampled packets its size rests on, up to 255.
    pub samples: u8,
    /// Packets and bytes on the wire.
    pub amounts: [f32; 2],
}

impl Portion {
    #[inline]
    pub fn times(self, factor: f32) -> Self {
        Self { amounts: self.amounts.map(|amount| amount * factor), ..self }
    }

    /// The same after a draw, by which it stands for so many like it. Its size then rests on that one draw.
    #[inline]
    pub fn drawn(self, one_in: f32) -> Self {
        Self { samples: if one_in > 1.0 { 1 } else { self.samples }, ..self.times(one_in) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TcpFlags;

    fn syn() -> Headers {
        Headers {
            protocol: Some(Protocol::Tcp),
            src: "192.0.2.7".parse().ok(),
            src_port: Some(0),
            dst_port: Some(443),
            length: Some(60),
            may_count_link: false,
            may_count_more: false,
            tracks_fragments: false,
            may_be_other: false,
            tcp_flags: Some(0x02),
            fragment: Fragment::No,
            blend: Blend::Single,
            interface: Some(7),
        }
    }

    #[test]
    fn a_shape_keeps_its_headers_and_tells_zero_from_unknown() {
        let v6 = Headers { src: "2001:db8:1::".parse().ok(), src_port: None, blend: Blend::Uneven, ..syn() };
        for headers in [syn(), Headers { may_count_link: true, ..v6 }, v6, Headers::default()] {
            assert_eq!(Shape::from(headers).headers(), headers);
        }
        assert_eq!((Shape::from(Headers::default()), size_of::<Shape>()), (Shape::UNKNOWN, 20));
    }

    #[test]
    fn a_mean_or_an_unknown_field_leaves_a_hit_open_unless_another_field_misses() {
        let short = Selector { length: Some((40, 64)), ..Selector::whole(Protocol::Tcp) };
        let elsewhere = Selector { dst_port: Some((80, 80)), ..short };
        assert_eq!([short, elsewhere].map(|it| syn().are_hit_by(&it)), [Some(true), Some(false)]);
        for vague in [Headers { blend: Blend::Even, ..syn() }, Headers { length: None, ..syn() }] {
            assert_eq!([short, elsewhere].map(|it| vague.are_hit_by(&it)), [None, Some(false)]);
            assert_eq!(vague.seem_hit_by(&short), vague.length.is_some());
        }
    }

    #[test]
    fn a_record_is_stopped_only_if_every_packet_that_it_may_stand_for_is_hit() {
        let udp = Headers { protocol: Some(Protocol::Udp), src_port: Some(19), tcp_flags: None, ..syn() };
        let large = |length| Headers { length: Some(length), fragment: Fragment::Unknown, ..udp };
        let portless = Headers { src_port: None, dst_port: None, fragment: Fragment::Likely, ..udp };
        for (headers, too_narrow, enough) in [
            (Headers { blend: Blend::Uneven, ..syn() }, "tcp length 0-1500", "tcp flags !ack"),
            (Headers { blend: Blend::Even, ..syn() }, "tcp flags syn,!ack", "tcp flags !ack"),
            (
                Headers { tracks_fragments: true, ..udp },
                "udp src-port 19",
                "udp src-port 19; udp length 60 fragment",
            ),
            (
                Headers { blend: Blend::Even, tcp_flags: Some(0x06), ..syn() },
                "tcp flags syn",
                "tcp flags !ack",
            ),
            (large(4020), "udp length 3892-4020", "udp length 0-4020"),
            (large(1500), "udp src-port 19", "udp src-port 19; udp fragment"),
            (large(900), "udp src-port 53; udp fragment", "udp src-port 19"),
            (portless, "udp fragment", "udp fragment; udp src-port 0"),
        ] {
            let stops = |text: &str| {
                headers.are_stopped_by(&Vec::from_iter(text.split("; ").map(|it| it.parse().unwrap())))
            };
            assert_eq!([too_narrow, enough].map(stops), [false, true], "{enough}");
        }
    }

    #[test]
    fn a_union_of_flags_is_sure_only_of_what_it_lacks_or_of_a_lone_flag() {
        let opening = Selector { tcp_flags: Some(TcpFlags::SYN), ..Selector::whole(Protocol::Tcp) };
        let verdict =
            |flags| Headers { tcp_flags: Some(flags), blend: Blend::Even, ..syn() }.are_hit_by(&opening);
        assert_eq!([0x02, 0x12, 0x18].map(verdict), [Some(true), None, Some(false)]);
    }
}
