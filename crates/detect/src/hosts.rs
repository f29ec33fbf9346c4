//! The rooms of all the hosts of one window, side by side.

use prefetch_index::prefetch_index;

use crate::room::Room;

/// A subnet's hosts fall into this many buckets. An IPv4 host has one to itself.
pub(crate) const BUCKETS: usize = 256;
/// While a subnet's hosts have no more load than this between them, one room does for all.
const SHARED_LOAD: f32 = 0.3;

/// Where a subnet's hosts have their rooms: one for each bucket, or one for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Berth(u32);

impl Berth {
    /// A room that never runs out, for a cell whose one host is watched as the cell.
    pub(crate) const NONE: Self = Self(0);

    fn is_shared(self) -> bool {
        self.0 & 1 == 0
    }

    #[inline]
    fn of(self, bucket: u8) -> usize {
        (self.0 >> 1) as usize + usize::from(bucket) * (self.0 & 1) as usize
    }

    fn all(self) -> std::ops::RangeInclusive<usize> {
        self.of(0)..=self.of(u8::MAX)
    }
}

/// What a judgement found of a subnet's buckets.
pub(crate) struct Judged {
    pub(crate) rooms: [Room; BUCKETS],
    /// What the traffic of this second alone leaves.
    pub(crate) ceilings: [Room; BUCKETS],
}

pub(crate) struct HostRooms {
    rooms: Vec<Room>,
    /// For each room, how much larger it would be without the second before.
    credits: Vec<Room>,
}

impl Default for HostRooms {
    fn default() -> Self {
        Self { rooms: vec![Room::MUTED], credits: vec![Room::default()] }
    }
}

impl HostRooms {
    /// In bytes.
    pub(crate) fn size(&self) -> usize {
        2 * size_of_val(&self.rooms[..])
    }

    /// For hosts that have had no traffic in this second.
    pub(crate) fn add_shared(&mut self, room: Room) -> Berth {
        self.add(&[room])
    }

    fn add(&mut self, rooms: &[Room]) -> Berth {
        let berth = Berth((self.rooms.len() as u32) << 1 | u32::from(rooms.len() > 1));
        self.rooms.extend_from_slice(rooms);
        self.credits.extend(rooms.iter().map(|room| Room::FULL.beyond(*room)));
        berth
    }

    /// For hosts that had the berth `from` in the second before, and none of whose rooms ran out there.
    pub(crate) fn inherit(&mut self, earlier: &Self, from: Berth) -> Berth {
        let carried = |at: usize| earlier.rooms[at].carried_over(earlier.credits[at]);
        if from.is_shared() {
            return self.add_shared(carried(from.of(0)));
        }
        let rooms: [Room; BUCKETS] = std::array::from_fn(|bucket| carried(from.of(0) + bucket));
        match shared(&rooms) {
            Some(room) => self.add_shared(room),
            None => self.add(&rooms),
        }
    }

    pub(crate) fn set(&mut self, berth: &mut Berth, Judged { rooms, ceilings }: &Judged) {
        if berth.is_shared() {
            if let Some((room, ceiling)) = shared(rooms).zip(ceilings.iter().min()) {
                (self.rooms[berth.of(0)], self.credits[berth.of(0)]) = (room, ceiling.beyond(room));
                return;
            }
            *berth = self.add(rooms);
        }
        self.rooms[berth.all()].copy_from_slice(rooms);
        let credits = self.credits[berth.all()].iter_mut().zip(ceilings.iter().zip(rooms));
        credits.for_each(|(credit, (ceiling, room))| *credit = ceiling.beyond(*room));
    }

    /// Leaves no room to the hosts that are muted, so that their next entry has them judged.
    pub(crate) fn unmute(&mut self, berth: Berth) {
        if berth != Berth::NONE {
            let muted = self.rooms[berth.all()].iter_mut().filter(|room| **room == Room::MUTED);
            muted.for_each(|room| *room = Room::default());
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, berth: Berth, bucket: u8) {
        prefetch_index(&self.rooms, berth.of(bucket));
    }

    #[inline]
    pub(crate) fn room(&mut self, berth: Berth, bucket: u8) -> &mut Room {
        &mut self.rooms[berth.of(bucket)]
    }
}

/// One room that does for all of these, if they are light enough to share.
fn shared(rooms: &[Room; BUCKETS]) -> Option<Room> {
    let light =
        rooms.iter().map(|room| room.load()).sum::<f32>() <= SHARED_LOAD && !rooms.contains(&Room::MUTED);
    rooms.iter().copied().min().filter(|_| light)
}
