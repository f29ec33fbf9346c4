//! The alarm lane: what collectors tell a shard for detection, and what the shard asks them to watch.
//!
//! Nothing here is spooled or resent, since evidence is useless after ten seconds.

use std::net::{Ipv4Addr, Ipv6Addr};

use floodwall_model::{Class, ClassSet, NodeName, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::dual::Source;

/// The lane's unit of time. Detection slides its one-second span a slice at a time.
pub const SLICE_MS: i64 = 25;

/// A [`Total`] starts and ends at multiples of this many slices, and goes as long again after its end.
pub const TOTAL_SLICES: i64 = 20;

/// One tick of one collector's traffic to one shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// Rises by one with each alarm for the shard, from a random start.
    pub sequence: u32,
    /// Every datagram that arrived before this is in this alarm or an earlier one.
    pub read_at: Time,
    /// The [`Watch`]es that have been carried out since the last alarm, by replica and number.
    pub answered: Vec<(NodeName, u32)>,
    /// Of the traffic that no rule matches and no doubt lies on.
    pub signs: (Signs<4>, Signs<16>),
    /// All of the watched traffic that is in no total.
    pub runs: Vec<Run>,
    pub totals: Vec<Total>,
}

impl Alarm {
    pub fn sign_count(&self) -> usize {
        self.signs.0.len() + self.signs.1.len()
    }

    pub fn sum_count(&self) -> usize {
        self.runs.iter().map(|run| run.sums.v4.len() + run.sums.v6.len()).sum()
    }

    /// Its length on the wire.
    pub fn size(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default()).unwrap_or(0)
    }
}

/// A list for each address family.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Families<V4, V6> {
    pub v4: Vec<V4>,
    pub v6: Vec<V6>,
}

impl<V4, V6> Default for Families<V4, V6> {
    fn default() -> Self {
        Self { v4: Vec::new(), v6: Vec::new() }
    }
}

impl<V4, V6> Families<V4, V6> {
    pub fn is_empty(&self) -> bool {
        self.v4.is_empty() && self.v6.is_empty()
    }
}

/// A random draw from a target's traffic. It proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sign<const N: usize> {
    /// The address to which the traffic went.
    pub host: [u8; N],
    /// The prefix length of the target: the host, its subnet or its row.
    pub length: u8,
    /// The quarter second since 1970 in which the traffic passed, modulo [`QUARTERS`].
    pub quarter: u16,
    /// How much it stands for, in parts of [`WHOLE_LOAD`]. Above 64 it is rounded up to every third number, and to 253 at most.
    pub weight: u8,
}

/// The number of quarter seconds that signs tell apart.
pub const QUARTERS: u16 = 1 << 9;
/// The weight of one second at a target's limit.
pub const WHOLE_LOAD: u16 = 640;

/// The signs of one address family, whose addresses have `N` bytes. They are most of the lane, so they are kept as they
/// are sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signs<const N: usize> {
    /// For each: the address, and two bytes with the quarter and the weight.
    #[serde(with = "serde_bytes")]
    hosts: Vec<u8>,
    /// The same, and then the prefix length.
    #[serde(with = "serde_bytes")]
    wide: Vec<u8>,
}

impl<const N: usize> Signs<N> {
    const HOST_LENGTH: u8 = 8 * N as u8;

    pub fn len(&self) -> usize {
        self.hosts.len() / (N + 2) + self.wide.len() / (N + 3)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// An empty list with room for a few more signs than this one has.
    pub fn successor(&self) -> Self {
        let [hosts, wide] = [&self.hosts, &self.wide].map(|bytes| Vec::with_capacity(bytes.len() * 5 / 4));
        Self { hosts, wide }
    }

    #[inline]
    pub fn push(&mut self, Sign { host, length, quarter, weight }: Sign<N>) {
        let code = weight.min(64) + weight.saturating_sub(64).div_ceil(3).min(63);
        let rest = (u16::from(code) * QUARTERS + quarter % QUARTERS).to_le_bytes();
        let mut bytes = [length; 19];
        bytes[..N].copy_from_slice(&host);
        bytes[N..N + 2].copy_from_slice(&rest);
        match length == Self::HOST_LENGTH {
            true => self.hosts.extend_from_slice(&bytes[..N + 2]),
            false => self.wide.extend_from_slice(&bytes[..N + 3]),
        }
    }

    #[inline]
    pub fn of_hosts(&self) -> impl Iterator<Item = Sign<N>> + Clone {
        self.hosts.chunks_exact(N + 2).map(|bytes| Self::read(bytes, Self::HOST_LENGTH))
    }

    /// Those of subnets and rows.
    #[inline]
    pub fn of_wide_targets(&self) -> impl Iterator<Item = Sign<N>> + Clone {
        self.wide.chunks_exact(N + 3).map(|bytes| Self::read(bytes, bytes[N + 2].min(Self::HOST_LENGTH)))
    }

    #[inline]
    fn read(bytes: &[u8], length: u8) -> Sign<N> {
        let (host, rest) =
            (std::array::from_fn(|at| bytes[at]), u16::from_le_bytes([bytes[N], bytes[N + 1]]));
        let code = (rest / QUARTERS) as u8;
        Sign { host, length, quarter: rest % QUARTERS, weight: code + 2 * code.saturating_sub(64) }
    }
}

/// Exact sums that have an exporter and a sampling rate in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub source: Source,
    pub rate: u32,
    /// How many slices before their arrival its records were sent, roughly.
    pub delay: u16,
    /// It was kept from before its hosts were watched.
    pub is_backfill: bool,
    pub sums: Families<Sum<Ipv4Addr>, Sum<Ipv6Addr>>,
}

/// A host's traffic of one kind, spread evenly over some slices.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sum<A> {
    pub host: A,
    pub tag: Tag,
    /// How many slices before the alarm's `read_at` it arrived.
    pub age: i16,
    /// How many slices before that its last slice is.
    pub lag: i16,
    /// How many slices it has before its last.
    pub length: u16,
    /// Before scaling.
    pub packets: u64,
    /// Before scaling.
    pub bytes: u64,
}

/// Some of the traffic that a host's or a subnet's rule matches, spread evenly. It holds the rule, and proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Total {
    pub target: IpNet,
    pub tag: Tag,
    /// How many slices before the alarm's `read_at` its last slice is.
    pub lag: i16,
    /// How many slices it has before its last.
    pub length: u16,
    /// Scaled.
    pub packets: u64,
    /// Scaled.
    pub bytes: u64,
}

/// A class of traffic, and how far it may be believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(pub u8);

impl Tag {
    const DOUBTED: u8 = 1 << 4;
    const PROTOCOL_UNKNOWN: u8 = 1 << 5;

    #[inline]
    pub fn new(class: Class, is_doubted: bool, protocol_unknown: bool) -> Self {
        let flag = |is_set, bit| u8::from(is_set) * bit;
        Self(class as u8 | flag(is_doubted, Self::DOUBTED) | flag(protocol_unknown, Self::PROTOCOL_UNKNOWN))
    }

    #[inline]
    pub fn class(self) -> Class {
        Class::ALL[usize::from(self.0) % Class::ALL.len()]
    }

    /// Doubted traffic holds a rule, and starts none.
    #[inline]
    pub fn is_doubted(self) -> bool {
        self.0 & Self::DOUBTED != 0
    }

    pub fn doubted(self) -> Self {
        Self(self.0 | Self::DOUBTED)
    }

    /// What a rule must match to be sure of stopping it.
    #[inline]
    pub fn needs(self) -> ClassSet {
        if self.0 & Self::PROTOCOL_UNKNOWN == 0 { self.class().into() } else { ClassSet::ALL }
    }
}

/// A change to the prefixes for which a replica wants exact sums. A collector sends all replicas what any wants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// Rises with each one.
    pub number: u32,
    /// The replica wants nothing but `start`. The first on each connection says so.
    pub replaces: bool,
    /// Each with a time. The sums start with what arrived then, or a few seconds ago if that is earlier.
    pub start: Vec<(IpNet, Time)>,
    pub stop: Vec<IpNet>,
    /// For how many seconds records should be kept, as other exporters' records of the same time may come that late.
    pub kept: u8,
    /// The classes of some watched hosts and subnets of which totals will now do. They are sent so only while all of the
    /// shard's replicas in reach agree.
    pub totalled: Vec<(IpNet, ClassSet)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signs_come_back_as_they_were_pushed_but_for_their_limits() {
        let host = Sign { host: [10, 1, 2, 3], length: 32, quarter: 511, weight: 3 };
        let mut signs = Signs::default();
        [host, Sign { length: 24, quarter: 513, weight: 255, ..host }]
            .into_iter()
            .for_each(|it| signs.push(it));
        let signs: Signs<4> = postcard::from_bytes(&postcard::to_stdvec(&signs).unwrap()).unwrap();
        assert_eq!(signs.len(), 2);
        assert!(signs.of_hosts().eq([host]));
        assert!(signs.of_wide_targets().eq([Sign { length: 24, quarter: 1, weight: 253, ..host }]));
    }
}
