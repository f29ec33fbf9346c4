//! The alarm lane: what collectors tell a shard for detection, and what the shard asks them to watch.
//!
//! Nothing here is spooled or resent, since evidence is useless after ten seconds.

use std::collections::BTreeMap;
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
    /// Some of its exporters steadily send their records over half a second after the flows have ended.
    pub has_slow_exporters: bool,
    /// Of the traffic that nobody watches.
    pub signs: Signs,
    /// The same for a backlog, by the half second since 1970 in which it was sent.
    pub old_signs: BTreeMap<i64, Signs>,
    /// All of the watched traffic that is in no total.
    pub runs: Vec<Run>,
    pub totals: Vec<Total>,
}

impl Alarm {
    pub fn sign_count(&self) -> usize {
        self.old_signs.values().chain([&self.signs]).map(|signs| signs.v4.len() + signs.v6.len()).sum()
    }

    pub fn sum_count(&self) -> usize {
        self.runs.iter().map(|run| run.sums.v4.len() + run.sums.v6.len()).sum()
    }

    /// Its length on the wire.
    pub fn size(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default()).unwrap_or(0)
    }
}

pub type Signs = Families<Sign<Ipv4Addr>, Sign<Ipv6Addr>>;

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

/// A random draw from a host's traffic, which stands for a hundredth of a limit or less. It proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sign<A> {
    pub host: A,
    pub tag: Tag,
    /// The packets and the bytes that it stands for.
    pub weights: [Weight; 2],
}

/// A number from 1 to 2⁶⁴, in four steps for each doubling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight(u8);

impl Weight {
    const DROPPED_BITS: u32 = 21;
    const ONE: u32 = 1f32.to_bits() >> Self::DROPPED_BITS;

    /// Rounds up or down by the low bits of `random`, so that sums of weights are right on average.
    #[inline]
    pub fn new(amount: f32, random: u32) -> Self {
        let rounded = (amount.to_bits() + random % (1 << Self::DROPPED_BITS)) >> Self::DROPPED_BITS;
        Self(rounded.saturating_sub(Self::ONE).min(u8::MAX.into()) as u8)
    }

    #[inline]
    pub fn amount(self) -> f32 {
        f32::from_bits((u32::from(self.0) + Self::ONE) << Self::DROPPED_BITS)
    }
}

/// Exact sums that have an exporter, a sampling rate and a time of arrival in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub source: Source,
    pub rate: u32,
    /// How many slices before the alarm's `read_at` its records arrived.
    pub age: i16,
    /// How many slices before that they were sent, roughly.
    pub delay: u16,
    /// It was kept from before its hosts were watched, so signs have stood for it already.
    pub is_backfill: bool,
    pub sums: Families<Sum<Ipv4Addr>, Sum<Ipv6Addr>>,
}

/// A host's traffic of one kind, spread evenly over some slices.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sum<A> {
    pub host: A,
    pub tag: Tag,
    /// How many slices before its run's arrival its last slice is.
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
    pub start: Vec<IpNet>,
    pub stop: Vec<IpNet>,
    /// The classes of some watched hosts and subnets of which totals will now do. They are sent so only while all of the
    /// shard's replicas in reach agree.
    pub totalled: Vec<(IpNet, ClassSet)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_are_right_on_average_and_stop_at_their_ends() {
        for amount in [1.0, 7.0, 6250.0, 9.4e6] {
            let sum: f32 = (0..1024).map(|draw| Weight::new(amount, draw << 11).amount() / amount).sum();
            assert!((sum / 1024.0 - 1.0).abs() < 0.001, "{amount}");
        }
        assert_eq!([0.0, f32::MAX].map(|amount| Weight::new(amount, 0)), [Weight(0), Weight(255)]);
    }
}
