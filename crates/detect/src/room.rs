//! How much more traffic a target can take before it must be looked at.

use floodwall_model::{Class, ClassLimit, Limit, Row, Volume};
use ipnet::IpNet;

/// Packets and bytes, near enough to take off a room.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weight {
    pub(crate) packets: f32,
    pub(crate) bytes: f32,
}

impl From<Volume> for Weight {
    #[inline]
    fn from(Volume { packets, bytes }: Volume) -> Self {
        Self { packets: packets as f32, bytes: bytes as f32 }
    }
}

/// Turns traffic into a part of one second's limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale {
    per_packet: f32,
    per_byte: f32,
}

impl Scale {
    pub(crate) fn of(limit: Limit) -> Self {
        Self { per_packet: 1.0 / limit.pps as f32, per_byte: 8.0 / limit.bps as f32 }
    }

    /// The loads of parts add up to no less than the load of their sum.
    #[inline]
    pub(crate) fn load(self, weight: impl Into<Weight>) -> f32 {
        let weight = weight.into();
        let (packets, bytes) = (weight.packets * self.per_packet, weight.bytes * self.per_byte);
        if packets > bytes { packets } else { bytes }
    }

    /// A bound on what some traffic adds to a host's load, under this limit or any of `by_class`.
    #[inline]
    pub(crate) fn host_load(self, by_class: &[ClassLimit], class: Class, weight: Weight) -> f32 {
        let limits = by_class.iter().filter(|limit| limit.classes.contains(class));
        limits.map(|limit| Self::of(limit.limit).load(weight)).fold(self.load(weight), f32::max)
    }
}

/// The part of a limit that is known to be free in every span, rounded down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Room(u16);

impl Room {
    /// For a target that is judged on a timer, because it is already over its limit.
    pub(crate) const MUTED: Self = Self(u16::MAX);
    pub(crate) const FULL: Self = Self(Self::LIMIT as u16);
    const LIMIT: f32 = 65_000.0;

    /// What is left when the busiest span has this load.
    #[inline]
    pub(crate) fn above(load: f32) -> Self {
        Self(((1.0 - load) * Self::LIMIT) as u16)
    }

    /// The part of the limit that is not known to be free.
    pub(crate) fn load(self) -> f32 {
        1.0 - f32::from(self.0) / Self::LIMIT
    }

    /// As a part of the limit.
    pub(crate) fn free(self) -> f32 {
        if self == Self::MUTED { f32::INFINITY } else { f32::from(self.0) / Self::LIMIT }
    }

    /// How much more this is than another room.
    pub(crate) fn beyond(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// What the next second starts with, given the room that the second before this one took up. A target that is
    /// over its limit must be looked at again there.
    pub(crate) fn carried_over(self, credit: Self) -> Self {
        if self == Self::MUTED { Self::default() } else { Self(self.0 + credit.0) }
    }

    /// Takes a load off. False if there was not room for it.
    #[inline]
    pub(crate) fn take(&mut self, load: f32) -> bool {
        let needed =
            ((load * Self::LIMIT).min(Self::LIMIT + 1.0) as i32 as u16 + 1) * u16::from(*self != Self::MUTED);
        let had_room = self.0 >= needed;
        self.0 = self.0.saturating_sub(needed);
        had_room
    }
}

pub(crate) fn is_host(target: IpNet) -> bool {
    target.prefix_len() == target.max_prefix_len()
}

/// The limit on all the traffic of any one of a row's hosts.
pub(crate) fn host_limit(row: &Row) -> Limit {
    row.limit(row.prefix.addr().into())
}
