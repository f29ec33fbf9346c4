//! Protocols, and the finer classes of traffic that a rule can match.

use std::fmt;
use std::ops::BitOr;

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

    /// The class of this protocol's traffic that has no signature.
    pub const fn plain(self) -> Class {
        [Class::Tcp, Class::Udp, Class::Icmp, Class::Gre, Class::Esp, Class::Other][self as usize]
    }

    /// Every class of this protocol.
    pub fn classes(self) -> ClassSet {
        Class::ALL.into_iter().filter(|class| class.protocol() == self).collect()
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
    /// TCP with SYN and without ACK.
    Syn,
    /// UDP fragments after the first, which have no ports.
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

    /// Classifies a flow. `later_fragment` is true for fragments after the first.
    #[inline]
    pub fn of(ip_protocol: u8, src_port: u16, tcp_flags: u8, later_fragment: bool) -> Self {
        const SYN: u8 = 0x02;
        const ACK: u8 = 0x10;
        match ip_protocol {
            6 if tcp_flags & (SYN | ACK) == SYN => Self::Syn,
            6 => Self::Tcp,
            17 if later_fragment => Self::Fragment,
            17 => {
                Self::ALL.into_iter().find(|class| class.source_port() == Some(src_port)).unwrap_or(Self::Udp)
            }
            1 | 58 => Self::Icmp,
            47 => Self::Gre,
            50 => Self::Esp,
            _ => Self::Other,
        }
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
    fn a_plain_class_brings_its_protocol_and_a_signature_does_not() {
        let set = ClassSet::from_iter([Class::Tcp, Class::Ntp]).as_matched();
        assert_eq!(set, ClassSet::from_iter([Class::Tcp, Class::Syn, Class::Ntp]));
        assert_eq!(set.protocols().collect::<Vec<_>>(), [Protocol::Tcp, Protocol::Udp]);
        assert_eq!(set.signatures().collect::<Vec<_>>(), [Class::Ntp]);
    }

    #[test]
    fn a_syn_ack_is_plain_tcp_and_a_reflector_is_known_by_its_port() {
        assert_eq!(Class::of(6, 80, 0x12, false), Class::Tcp);
        assert_eq!(Class::of(6, 123, 0x02, false), Class::Syn);
        assert_eq!(Class::of(17, 123, 0, false), Class::Ntp);
        assert_eq!(Class::of(17, 124, 0, false), Class::Udp);
    }
}
