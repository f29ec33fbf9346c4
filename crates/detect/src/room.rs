//! How much more traffic a target can take before it must be looked at.

use floodwall_model::{Class, ClassLimit, Limit, Volume};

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
    pub(crate) fn load(self, volume: Volume) -> f32 {
        let float = |amount: u64| amount.min(i64::MAX as u64) as i64 as f32;
        let (packets, bytes) = (float(volume.packets) * self.per_packet, float(volume.bytes) * self.per_byte);
        if packets > bytes { packets } else { bytes }
    }

    /// A bound on what some traffic adds to a host's load, under this limit or any of `by_class`.
    #[inline]
    pub(crate) fn host_load(self, by_class: &[ClassLimit], class: Class, volume: Volume) -> f32 {
        let limits = by_class.iter().filter(|limit| limit.classes.contains(class));
        limits.map(|limit| Self::of(limit.limit).load(volume)).fold(self.load(volume), f32::max)
    }
}

/// The part of a limit that is known to be free in every span, rounded down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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

    /// What the next second starts with. A target that is over its limit must be looked at again there.
    pub(crate) fn carried_over(self) -> Self {
        if self == Self::MUTED { Self::default() } else { self }
    }

    /// Takes a load off. False if there was not room for it.
    #[inline]
    pub(crate) fn take(&mut self, load: f32) -> bool {
        if *self == Self::MUTED {
            return true;
        }
        let left = self.0.checked_sub(((load * Self::LIMIT) as u16).saturating_add(1));
        self.0 = left.unwrap_or(0);
        left.is_some()
    }
}

/// A subnet's hosts fall into this many buckets. An IPv4 host has one to itself.
pub(crate) const BUCKETS: usize = 256;

/// The rooms of a subnet's hosts. While the whole subnet is light, one room does for all.
#[derive(Clone, Debug, Default)]
pub(crate) struct HostRooms {
    shared: Room,
    each: Option<Box<[Room; BUCKETS]>>,
}

impl HostRooms {
    #[inline]
    pub(crate) fn take(&mut self, bucket: u8, load: f32) -> bool {
        match &mut self.each {
            Some(each) => each[usize::from(bucket)].take(load),
            None => self.shared.take(load),
        }
    }

    /// Reads a host's room, to bring it into the cache.
    #[inline]
    pub(crate) fn touch(&self, bucket: u8) -> u16 {
        self.each.as_ref().map_or(0, |each| each[usize::from(bucket)].0)
    }

    pub(crate) fn share(&mut self, room: Room) {
        *self = Self { shared: room, each: None };
    }

    pub(crate) fn set_each(&mut self, rooms: &[Room; BUCKETS]) {
        match &mut self.each {
            Some(each) => **each = *rooms,
            None => self.each = Some(Box::new(*rooms)),
        }
    }

    /// Takes over the rooms that the second before ended with.
    pub(crate) fn inherit(&mut self, earlier: &Self) {
        match &earlier.each {
            Some(each) => self.set_each(&each.map(Room::carried_over)),
            None => self.share(earlier.shared.carried_over()),
        }
    }
}
