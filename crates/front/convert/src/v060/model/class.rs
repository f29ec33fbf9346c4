//! Protocols, and the finer classes of traffic that a rule can match.

use std::fmt;
use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};

/// The protocols by which windows are broken down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Protocol {
    Tcp,
    Udp,
    Icmp,
    Gre,
    Esp,
    Other,
}

impl Protocol {
    pub(crate) const ALL: [Self; 6] = [Self::Tcp, Self::Udp, Self::Icmp, Self::Gre, Self::Esp, Self::Other];

    pub(crate) const fn name(self) -> &'static str {
        ["tcp", "udp", "icmp", "gre", "esp", "other"][self as usize]
    }

    /// The class of this protocol's traffic that has no signature.
    pub(crate) const fn plain(self) -> Class {
        [Class::Tcp, Class::Udp, Class::Icmp, Class::Gre, Class::Esp, Class::Other][self as usize]
    }

    /// Every class of this protocol.
    pub(crate) fn classes(self) -> ClassSet {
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

/// A protocol's plain traffic, or one flood signature within it. Each packet has exactly one class.
///
/// Sketches count by class, so the evidence that proves a flood also names its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub(crate) enum Class {
    Tcp,
    Udp,
    Icmp,
    Gre,
    Esp,
    Other,
    /// TCP with SYN and without ACK.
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

impl Class {
    pub(crate) const ALL: [Self; 16] = [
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

    pub(crate) const fn protocol(self) -> Protocol {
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
    pub(crate) const fn matched_port(self) -> Option<u16> {
        if matches!(self, Self::Fragment) { Some(0) } else { self.source_port() }
    }

    /// The UDP source port of a reflection class.
    pub(crate) const fn source_port(self) -> Option<u16> {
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
pub(crate) struct ClassSet(u16);

impl ClassSet {
    pub(crate) const NONE: Self = Self(0);
    pub(crate) const ALL: Self = Self(u16::MAX);

    pub(crate) const fn contains(self, class: Class) -> bool {
        self.0 & (1 << class as u8) != 0
    }

    pub(crate) const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) const fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = Class> {
        Class::ALL.into_iter().filter(move |class| self.contains(*class))
    }

    /// What an edge drops when told to drop this set. Plain traffic has no signature to match on, so a
    /// plain class brings its whole protocol.
    pub(crate) fn as_matched(self) -> Self {
        self.whole_protocols().map(Protocol::classes).fold(self, BitOr::bitor)
    }

    /// The protocols that the set touches, in whole or in part.
    pub(crate) fn protocols(self) -> impl Iterator<Item = Protocol> {
        Protocol::ALL.into_iter().filter(move |protocol| self.0 & protocol.classes().0 != 0)
    }

    /// The protocols that an edge drops whole for this set.
    pub(crate) fn whole_protocols(self) -> impl Iterator<Item = Protocol> {
        Protocol::ALL.into_iter().filter(move |protocol| self.contains(protocol.plain()))
    }

    /// The signatures that an edge matches one by one, because their protocol is not dropped whole.
    pub(crate) fn signatures(self) -> impl Iterator<Item = Class> {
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

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Display for Class {
    /// The name by which files and the API know it.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
