//! Protocols, and the finer classes of traffic that a rule can match.

use std::fmt;
use std::hint::select_unpredictable;
use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};

/// The protocols by which windows are broken down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Udp,
    Icmp,
    Gre,
    Esp,
    Other,
}

impl Protocol {
    pub const ALL: [Self; 6] = [Self::Tcp, Self::Udp, Self::Icmp, Self::Gre, Self::Esp, Self::Other];

    pub const fn name(self) -> &'static str {
        ["tcp", "udp", "icmp", "gre", "esp", "other"][self as usize]
    }

    /// Its number in the IP header. Each address family has its own ICMP, and the other's number is `Other` there.
    pub const fn number(self, is_v4: bool) -> Option<u8> {
        [Some(6), Some(17), Some(if is_v4 { 1 } else { 58 }), Some(47), Some(50), None][self as usize]
    }

    /// The class of this protocol's traffic that has no signature.
    pub const fn plain(self) -> Class {
        [Class::Tcp, Class::Udp, Class::Icmp, Class::Gre, Class::Esp, Class::Other][self as usize]
    }

    /// Every class of this protocol.
    pub fn classes(self) -> ClassSet {
        const BY_PROTOCOL: [ClassSet; 6] = {
            let (mut sets, mut next) = ([ClassSet::NONE; 6], 0);
            while next < Class::ALL.len() {
                sets[Class::ALL[next].protocol() as usize].0 |= 1 << Class::ALL[next] as u8;
                next += 1;
            }
            sets
        };
        BY_PROTOCOL[self as usize]
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A protocol's plain traffic, or one flood signature within it. Each packet has exactly one class.
///
/// Sketches count by class, so the evidence that proves a flood also names its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Class {
    Tcp,
    Udp,
    Icmp,
    Gre,
    Esp,
    Other,
    /// TCP without ACK, which is nearly always a SYN.
    Syn,
    /// UDP fragments after the first, which have no ports. Flow records cannot tell them from UDP with both
    /// ports zero, so edges match source port zero too.
    Fragment,
    Dns,
    Ntp,
    Memcached,
    Ssdp,
    Cldap,
    Chargen,
    Snmp,
    WsDiscovery,
}

impl fmt::Display for Class {
    /// The name by which files and the API know it.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

static BY_IP_PROTOCOL: [Class; 256] = {
    let mut table = [Class::Other; 256];
    (table[6], table[17], table[47], table[50]) = (Class::Tcp, Class::Udp, Class::Gre, Class::Esp);
    (table[1], table[58]) = (Class::Icmp, Class::Icmp);
    table
};

/// Each reflection class with its port, at the port's low bits.
static BY_SOURCE_PORT: [(u16, Class); 32] = {
    let (mut table, mut next) = ([(0, Class::Udp); 32], 0);
    while next < Class::ALL.len() {
        if let Some(port) = Class::ALL[next].source_port() {
            let slot = port as usize % table.len();
            assert!(table[slot].0 == 0, "two ports share a slot: the table must be larger");
            table[slot] = (port, Class::ALL[next]);
        }
        next += 1;
    }
    table
};

impl Class {
    pub const ALL: [Self; 16] = [
        Self::Tcp,
        Self::Udp,
        Self::Icmp,
        Self::Gre,
        Self::Esp,
        Self::Other,
        Self::Syn,
        Self::Fragment,
        Self::Dns,
        Self::Ntp,
        Self::Memcached,
        Self::Ssdp,
        Self::Cldap,
        Self::Chargen,
        Self::Snmp,
        Self::WsDiscovery,
    ];

    /// The protocol number by which a flow is classified. ICMPv6 over IPv4 and ICMP over IPv6 are `Other`: no host
    /// answers them, and some routers cannot match them as ICMP.
    #[inline]
    pub fn number_in_family(ip_protocol: u8, is_v4: bool) -> u8 {
        select_unpredictable(ip_protocol == select_unpredictable(is_v4, 58, 1), u8::MAX, ip_protocol)
    }

    /// Classifies a flow. `later_fragment` is true for fragments after the first, and flags of zero are not known.
    ///
    /// Protocols and ports follow each other at random, so this has no branch.
    #[inline]
    pub fn of(ip_protocol: u8, src_port: u16, tcp_flags: u8, later_fragment: bool) -> Self {
        const ACK: u8 = 0x10;
        let (port, reflection) = BY_SOURCE_PORT[usize::from(src_port) % BY_SOURCE_PORT.len()];
        let udp = select_unpredictable(port == src_port, reflection, Self::Udp);
        let udp = select_unpredictable(later_fragment, Self::Fragment, udp);
        let tcp = select_unpredictable((tcp_flags != 0) & (tcp_flags & ACK == 0), Self::Syn, Self::Tcp);
        let plain = BY_IP_PROTOCOL[usize::from(ip_protocol)];
        select_unpredictable(plain == Self::Tcp, tcp, select_unpredictable(plain == Self::Udp, udp, plain))
    }

    #[inline]
    pub const fn protocol(self) -> Protocol {
        match self {
            Self::Tcp | Self::Syn => Protocol::Tcp,
            Self::Icmp => Protocol::Icmp,
            Self::Gre => Protocol::Gre,
            Self::Esp => Protocol::Esp,
            Self::Other => Protocol::Other,
            _ => Protocol::Udp,
        }
    }

    /// The UDP source port by which an edge matches this class.
    pub const fn matched_port(self) -> Option<u16> {
        if matches!(self, Self::Fragment) { Some(0) } else { self.source_port() }
    }

    /// The UDP source port of a reflection class.
    #[inline]
    pub const fn source_port(self) -> Option<u16> {
        match self {
            Self::Dns => Some(53),
            Self::Ntp => Some(123),
            Self::Memcached => Some(11211),
            Self::Ssdp => Some(1900),
            Self::Cldap => Some(389),
            Self::Chargen => Some(19),
            Self::Snmp => Some(161),
            Self::WsDiscovery => Some(3702),
            _ => None,
        }
    }
}

/// A set of classes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClassSet(u16);

impl ClassSet {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u16::MAX);

    #[inline]
    pub const fn contains(self, class: Class) -> bool {
        self.0 & (1 << class as u8) != 0
    }

    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub const fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = Class> {
        Class::ALL.into_iter().filter(move |class| self.contains(*class))
    }

    /// What an edge drops when told to drop this set. Plain traffic has no signature to match on, so a
    /// plain class brings its whole protocol.
    pub fn as_matched(self) -> Self {
        self.whole_protocols().map(Protocol::classes).fold(self, BitOr::bitor)
    }

    /// The protocols that the set touches, in whole or in part.
    pub fn protocols(self) -> impl Iterator<Item = Protocol> {
        Protocol::ALL.into_iter().filter(move |protocol| self.0 & protocol.classes().0 != 0)
    }

    /// The protocols that an edge drops whole for this set.
    pub fn whole_protocols(self) -> impl Iterator<Item = Protocol> {
        Protocol::ALL.into_iter().filter(move |protocol| self.contains(protocol.plain()))
    }

    /// The signatures that an edge matches one by one, because their protocol is not dropped whole.
    pub fn signatures(self) -> impl Iterator<Item = Class> {
        self.iter().filter(move |class| !self.contains(class.protocol().plain()))
    }
}

impl From<Class> for ClassSet {
    fn from(class: Class) -> Self {
        Self(1 << class as u8)
    }
}

impl BitAnd for ClassSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for ClassSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<Class> for ClassSet {
    fn from_iter<I: IntoIterator<Item = Class>>(classes: I) -> Self {
        classes.into_iter().map(Self::from).fold(Self::NONE, BitOr::bitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_is_shown_by_the_name_that_an_operator_types() {
        assert_eq!(Class::WsDiscovery.to_string(), "ws_discovery");
    }

    #[test]
    fn a_plain_class_brings_its_protocol_and_a_signature_does_not() {
        let set = ClassSet::from_iter([Class::Tcp, Class::Ntp]).as_matched();
        assert_eq!(set, ClassSet::from_iter([Class::Tcp, Class::Syn, Class::Ntp]));
        assert_eq!(set.protocols().collect::<Vec<_>>(), [Protocol::Tcp, Protocol::Udp]);
        assert_eq!(set.signatures().collect::<Vec<_>>(), [Class::Ntp]);
    }

    #[test]
    fn a_syn_ack_is_plain_tcp_and_a_reflector_is_known_by_its_port() {
        assert_eq!(Class::of(6, 80, 0x12, false), Class::Tcp);
        assert_eq!(
            [0x02, 0x04, 0].map(|it| Class::of(6, 123, it, false)),
            [Class::Syn, Class::Syn, Class::Tcp]
        );
        assert_eq!(Class::of(17, 123, 0, false), Class::Ntp);
        assert_eq!(Class::of(17, 124, 0, false), Class::Udp);
    }
}
