//! The parts of a filter: which packets each one hits, and what it does to them.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Action, Class, ClassSet, Protocol};

/// A packet is hit if it meets every field that is set. Ranges include both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Selector {
    pub protocol: Protocol,
    pub src: Option<IpNet>,
    pub src_port: Option<(u16, u16)>,
    pub dst_port: Option<(u16, u16)>,
    /// It includes the IP header.
    pub length: Option<(u16, u16)>,
    pub tcp_flags: Option<TcpFlags>,
    /// Only fragments after the first, which ports and flags never match.
    pub fragment: bool,
}

/// The fields of a packet that a selector can ask about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Packet {
    pub protocol: Protocol,
    pub src: IpAddr,
    pub src_port: u16,
    pub dst_port: u16,
    /// It includes the IP header.
    pub length: u16,
    pub tcp_flags: u8,
    /// It is a fragment after the first, so its ports and flags mean nothing.
    pub is_fragment: bool,
}

/// Masks of the flags byte of a TCP header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TcpFlags {
    pub set: u8,
    pub clear: u8,
}

impl TcpFlags {
    /// SYN without ACK.
    pub const SYN: Self = Self { set: 0x02, clear: 0x10 };
    /// What the signature `syn` hits. A flow of SYNs has the same record as one in which most packets have no flag at all.
    pub const NO_ACK: Self = Self { set: 0, ..Self::SYN };
}

/// One part of a filter. Where matches overlap, the stricter action wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Match {
    pub selector: Selector,
    pub action: Action,
}

impl Match {
    /// Whether `other` adds nothing to it.
    pub fn holds(self, other: Self) -> bool {
        self.action.allowed_bps() <= other.action.allowed_bps() && self.selector.holds(other.selector)
    }
}

impl Selector {
    pub const fn whole(protocol: Protocol) -> Self {
        Self {
            protocol,
            src: None,
            src_port: None,
            dst_port: None,
            length: None,
            tcp_flags: None,
            fragment: false,
        }
    }

    #[inline]
    pub fn hits(&self, packet: &Packet) -> bool {
        let within = |range: Option<(u16, u16)>, value| {
            range.is_none_or(|(first, last)| first <= value && value <= last)
        };
        let has_flags = |TcpFlags { set, clear }| packet.tcp_flags & (set | clear) == set;
        self.protocol == packet.protocol
            && if packet.is_fragment { !self.needs_header() } else { !self.fragment }
            && within(self.src_port, packet.src_port)
            && within(self.dst_port, packet.dst_port)
            && within(self.length, packet.length)
            && self.tcp_flags.is_none_or(has_flags)
            && self.src.is_none_or(|src| src.contains(&packet.src))
    }

    #[inline]
    pub(crate) fn needs_header(&self) -> bool {
        self.src_port.is_some() || self.dst_port.is_some() || self.tcp_flags.is_some()
    }

    /// Whether it hits every packet that `other` does.
    pub fn holds(self, other: Self) -> bool {
        self.and(other) == Some(other)
    }

    /// The classes of which some selectors hit every packet.
    pub fn whole_classes(selectors: impl Iterator<Item = Self>) -> ClassSet {
        let selectors = smallvec::SmallVec::<[Self; 8]>::from_iter(selectors);
        let touched = selectors.iter().fold(ClassSet::NONE, |all, it| all | it.protocol.classes());
        let is_hit = |part: Self| selectors.iter().any(|it| it.holds(part));
        touched.iter().filter(|class| Self::for_classes((*class).into()).all(is_hit)).collect()
    }

    /// Whether no packet can meet all of its fields.
    pub fn is_empty(self) -> bool {
        let has_ports = self.src_port.or(self.dst_port).is_some();
        [self.src_port, self.dst_port, self.length].into_iter().flatten().any(|(first, last)| first > last)
            || (has_ports && (self.fragment || !matches!(self.protocol, Protocol::Tcp | Protocol::Udp)))
            || (self.tcp_flags)
                .is_some_and(|it| it.set & it.clear != 0 || self.fragment || self.protocol != Protocol::Tcp)
    }

    /// The packets that both hit, if there are any.
    pub fn and(self, other: Self) -> Option<Self> {
        let range = |own: Option<(u16, u16)>, other| {
            own.into_iter().chain(other).reduce(|own, other| (own.0.max(other.0), own.1.min(other.1)))
        };
        let sources = || self.src.into_iter().chain(other.src);
        let both = Self {
            protocol: self.protocol,
            src: sources().max_by_key(IpNet::prefix_len),
            src_port: range(self.src_port, other.src_port),
            dst_port: range(self.dst_port, other.dst_port),
            length: range(self.length, other.length),
            tcp_flags: (self.tcp_flags.into_iter().chain(other.tcp_flags))
                .reduce(|own, other| TcpFlags { set: own.set | other.set, clear: own.clear | other.clear }),
            fragment: self.fragment || other.fragment,
        };
        let do_sources_nest = both.src.is_none_or(|narrower| sources().all(|it| it.contains(&narrower)));
        (self.protocol == other.protocol && do_sources_nest && !both.is_empty()).then_some(both)
    }

    /// The narrowest selector that hits all that either does, if they are of one protocol.
    pub fn around(self, other: Self) -> Option<Self> {
        let range = |own: Option<(u16, u16)>, other: Option<(u16, u16)>| {
            own.zip(other).map(|(own, other)| (own.0.min(other.0), own.1.max(other.1)))
        };
        (self.protocol == other.protocol).then(|| Self {
            protocol: self.protocol,
            src: std::iter::successors(self.src, IpNet::supernet)
                .find(|it| other.src.is_some_and(|other| it.contains(&other))),
            src_port: range(self.src_port, other.src_port),
            dst_port: range(self.dst_port, other.dst_port),
            length: range(self.length, other.length),
            tcp_flags: (self.tcp_flags.zip(other.tcp_flags))
                .map(|(own, other)| TcpFlags { set: own.set & other.set, clear: own.clear & other.clear })
                .filter(|it| it.set | it.clear != 0),
            fragment: self.fragment && other.fragment,
        })
    }

    /// The signature that it lies within, or else every class of its protocol.
    pub fn classes(self) -> ClassSet {
        let all = self.protocol.classes();
        if self == Self::whole(self.protocol) {
            return all;
        }
        let holds = |class: &Class| Self::for_classes((*class).into()).any(|it| it.holds(self));
        let may_hold = |class: &Class| {
            self.fragment || self.tcp_flags.is_some() || class.matched_port() == self.src_port.map(|it| it.0)
        };
        all.without(self.protocol.plain().into())
            .iter()
            .filter(may_hold)
            .find(holds)
            .map_or(all, ClassSet::from)
    }

    /// The selectors, with no packet in common, that hit what an edge drops for these classes.
    pub fn for_classes(classes: ClassSet) -> impl Iterator<Item = Self> {
        let signatures = classes.signatures().flat_map(|class| {
            let whole = Self::whole(class.protocol());
            let by_port = class.matched_port().map(|port| Self { src_port: Some((port, port)), ..whole });
            let by_header = match class {
                Class::Syn => Some(Self { tcp_flags: Some(TcpFlags::NO_ACK), ..whole }),
                Class::Fragment => Some(Self { fragment: true, ..whole }),
                _ => None,
            };
            by_header.into_iter().chain(by_port)
        });
        classes.whole_protocols().map(Self::whole).chain(signatures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_never_hit_a_later_fragment_and_a_length_does() {
        let first = Packet {
            protocol: Protocol::Udp,
            src: [192, 0, 2, 1].into(),
            src_port: 53,
            dst_port: 4000,
            length: 1500,
            tcp_flags: 0,
            is_fragment: false,
        };
        for (text, expected) in [
            ("udp src-port 0-53", [true, false]),
            ("udp fragment", [false, true]),
            ("udp src 192.0.2.0/24 length 1500", [true, true]),
            ("udp length 0-1499", [false, false]),
            ("tcp", [false, false]),
        ] {
            let selector: Selector = text.parse().unwrap();
            assert_eq!(
                [first, Packet { is_fragment: true, ..first }].map(|it| selector.hits(&it)),
                expected,
                "{text}"
            );
        }
    }

    #[test]
    fn the_signature_syn_hits_all_that_has_no_ack() {
        let classes = |text: &str| text.parse::<Selector>().unwrap().classes();
        assert!(Selector::for_classes(Class::Syn.into()).eq(["tcp flags !ack".parse().unwrap()]));
        assert_eq!(["tcp flags rst,!ack", "tcp flags syn,!ack"].map(classes), [Class::Syn.into(); 2]);
        assert_eq!(["tcp flags rst", "tcp flags syn"].map(classes), [Protocol::Tcp.classes(); 2]);
    }

    #[test]
    fn a_whole_protocol_stands_for_its_signatures_and_fragments_take_two_selectors() {
        let classes = ClassSet::from_iter([Class::Tcp, Class::Syn, Class::Fragment]);
        let udp = Selector::whole(Protocol::Udp);
        let fragments = [Selector { fragment: true, ..udp }, Selector { src_port: Some((0, 0)), ..udp }];
        let expected: Vec<_> = [Selector::whole(Protocol::Tcp)].into_iter().chain(fragments).collect();
        assert_eq!(Selector::for_classes(classes).collect::<Vec<_>>(), expected);
    }
}
