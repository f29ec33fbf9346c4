//! Decides for how long each tick's records are kept, and which of them are in memory.
//!
//! Most are never read again. They wait for the late half of a burst from a router that has not been late before. So those that
//! no watch has lately reached back to may go to a shelf, from which they are recalled in a tick or two. Without a shelf, or with
//! one that takes nothing, they all stay in memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::Time;

use super::record::DatagramOrigin;
use crate::{HORIZON, KEPT_BYTES, LEAST_KEPT, SECOND};

pub(super) const LONGEST: Duration = Duration::from_secs((HORIZON / SECOND) as u64);
/// While records come late, those that they may yet meet are kept in up to this many bytes, which is 17 million IPv4 records.
const MOST_BYTES: usize = 256 << 20;
/// A burst takes a second, its lateness is rounded down, and a watch takes time.
const MARGIN: Duration = Duration::from_secs(4);
/// What has been needed is taken to be needed again for one to two times this long.
const NEEDED_FOR: Duration = Duration::from_secs(600);
/// Fewer bytes are not worth a file, and a collector that keeps fewer than the second number needs none.
const LEAST_SHELVED: usize = 1 << 20;
const FEW_KEPT: usize = 4 << 20;
/// What has not come back from the shelf in this time is lost.
const LONGEST_RECALL: Duration = Duration::from_secs(5);

/// The end of a tick.
#[derive(Clone)]
pub(super) struct Tick {
    /// How long the collector had been running.
    pub(super) running: Duration,
    pub(super) read_at: Time,
    /// How late records have lately come, at any collector.
    pub(super) late: Duration,
    pub(super) origins: Arc<[DatagramOrigin]>,
}

/// A tick's records.
pub(super) struct Block {
    pub(super) tick: Tick,
    /// It never changes, and is empty while it is only on the shelf.
    pub(super) body: Bytes,
    /// The memory that it takes with its body.
    bytes: usize,
    pub(super) groups: usize,
    /// A bit for each record that has been sent, as far as any has.
    pub(super) sent: Vec<u64>,
}

/// The kept records of one address family. Their blocks are numbered as they come.
pub struct Blocks {
    all: VecDeque<Block>,
    /// The number of the oldest, of the oldest that is in memory, and of the oldest that is not on the shelf.
    first: u64,
    first_held: u64,
    first_unshelved: u64,
    bytes: usize,
    /// For how long they are kept at most.
    longest: Duration,
    /// The end of the last tick whose records it has forgotten.
    pub(super) kept_from: Time,
    /// As of the last tick.
    running: Duration,
    /// How far back records have been needed, in this stretch of time and in the one before.
    needed: [Duration; 2],
    /// The time of arrival from which they are being recalled, and since when.
    recall: Option<(Time, Duration)>,
}

impl Blocks {
    pub(super) fn new(longest: Duration) -> Self {
        let (all, first, first_held, first_unshelved, bytes, kept_from, running, needed, recall) =
            Default::default();
        Self { all, first, first_held, first_unshelved, bytes, longest, kept_from, running, needed, recall }
    }

    /// Forgets those that are too old or have no room, and lets those go from memory that are on the shelf and not needed.
    pub(super) fn end_tick(&mut self, tick: &Tick) {
        let stretch = |running: Duration| running.as_secs() / NEEDED_FOR.as_secs();
        if stretch(std::mem::replace(&mut self.running, tick.running)) != stretch(tick.running) {
            self.needed = [Duration::ZERO, self.needed[0]];
        }
        self.need(tick.late);
        while self.all.front().is_some_and(|block| {
            let age = tick.running - block.tick.running;
            let is_awaited = !tick.late.is_zero() && age < tick.late + MARGIN;
            age >= self.longest || self.bytes > if is_awaited { MOST_BYTES } else { KEPT_BYTES }
        }) {
            self.forget_before(self.first + 1);
        }
        if self.recall.is_some_and(|(_, since)| tick.running - since >= LONGEST_RECALL) {
            self.forget_before(self.first_held);
        }
        self.recall = self.recall.filter(|(from, _)| self.lacks(*from));
        while self.first_held < self.first_unshelved && self.is_idle(self.get(self.first_held)) {
            self.all[(self.first_held - self.first) as usize].body = Bytes::new();
            self.first_held += 1;
        }
    }

    fn forget_before(&mut self, number: u64) {
        for block in self.all.drain(..number.saturating_sub(self.first) as usize) {
            (self.bytes, self.kept_from) = (self.bytes - block.bytes, block.tick.read_at);
        }
        for first in [&mut self.first, &mut self.first_held, &mut self.first_unshelved] {
            *first = number.max(*first);
        }
    }

    fn get(&self, number: u64) -> &Block {
        &self.all[(number - self.first) as usize]
    }

    fn is_idle(&self, block: &Block) -> bool {
        let needed = self.needed[0].max(self.needed[1]) + MARGIN;
        self.running - block.tick.running > needed.max(Duration::from_secs(LEAST_KEPT.into()))
    }

    pub(super) fn push(&mut self, tick: &Tick, body: Bytes, groups: usize) {
        let bytes = size_of::<Block>() + body.len() + size_of_val(&*tick.origins);
        self.all.push_back(Block { tick: tick.clone(), body, bytes, groups, sent: Vec::new() });
        self.bytes += bytes;
    }

    /// The newest that are in memory, as far back as `reaches` says.
    pub(super) fn newest(&mut self, reaches: impl Fn(&Tick) -> bool) -> Vec<&mut Block> {
        let held = self.all.range_mut((self.first_held - self.first) as usize..);
        let mut newest = Vec::from_iter(held.rev().take_while(|block| reaches(&block.tick)));
        newest.reverse();
        newest
    }

    /// Those that a watch is likely to reach, oldest first.
    pub(super) fn needed_ones(&self) -> impl Iterator<Item = &Block> {
        self.all.range((self.first_held - self.first) as usize..).skip_while(|block| self.is_idle(block))
    }

    /// Forgets all the others.
    pub(super) fn forget_idle(&mut self) {
        let idle = self.all.iter().take_while(|block| self.is_idle(block)).count();
        self.forget_before(self.first + idle as u64);
    }

    /// Says that a watch may come to reach so far back.
    pub(super) fn need(&mut self, depth: Duration) {
        self.needed[0] = self.needed[0].max(depth);
    }

    /// Says that a watch reaches back to a time of arrival.
    pub(super) fn want(&mut self, from: Time, tick: &Tick) {
        self.need(Duration::from_millis(tick.read_at.ms_since(from).clamp(0, i32::MAX.into()) as u64));
        if self.lacks(from) {
            let (earlier, since) = self.recall.unwrap_or((from, tick.running));
            self.recall = Some((from.min(earlier), since));
        }
    }

    /// Whether any of the records that have arrived since some time are only on the shelf.
    pub(super) fn lacks(&self, from: Time) -> bool {
        self.first < self.first_held && self.get(self.first_held - 1).tick.read_at >= from
    }

    /// The number of the oldest block. The shelf may forget those before it.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The blocks to write to the shelf, in order.
    pub fn due_for_shelf(&self) -> Vec<(u64, Bytes)> {
        let unshelved = self.all.range((self.first_unshelved - self.first) as usize..);
        let idle = unshelved.take_while(|block| self.bytes > FEW_KEPT && self.is_idle(block));
        match idle.clone().map(|block| block.body.len()).sum::<usize>() {
            ..LEAST_SHELVED => Vec::new(),
            _ => (self.first_unshelved..).zip(idle.map(|block| block.body.clone())).collect(),
        }
    }

    /// Call it in the order of [`Self::due_for_shelf`].
    pub fn handle_shelved(&mut self, number: u64) {
        self.first_unshelved += u64::from(number == self.first_unshelved);
    }

    /// The blocks to read from the shelf, the newest first.
    pub fn due_for_recall(&self) -> impl Iterator<Item = u64> {
        let is_wanted =
            |number: &u64| self.recall.is_some_and(|(from, _)| self.get(*number).tick.read_at >= from);
        (self.first..self.first_held).rev().take_while(is_wanted)
    }

    /// Call it in the order of [`Self::due_for_recall`]. A block that cannot be read is lost, with all before it.
    pub fn handle_recalled(&mut self, number: u64, body: Option<Bytes>) {
        match body {
            _ if number < self.first || number + 1 != self.first_held => {}
            Some(body) => (self.all[(number - self.first) as usize].body, self.first_held) = (body, number),
            None => self.forget_before(self.first_held),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gets a block of a mebibyte in each second.
    struct Rig(Blocks, i64);

    impl Rig {
        fn tick(&self) -> Tick {
            let running = Duration::from_secs(self.1 as u64);
            Tick { running, read_at: Time::start_of(self.1), late: Duration::ZERO, origins: [].into() }
        }

        fn play(&mut self, seconds: i64, has_shelf: bool) {
            for _ in 0..seconds {
                self.1 += 1;
                let tick = self.tick();
                self.0.end_tick(&tick);
                self.0.push(&tick, vec![1; 1 << 20].into(), 1);
                for (number, _) in self.0.due_for_shelf().into_iter().filter(|_| has_shelf) {
                    self.0.handle_shelved(number);
                }
            }
        }

        fn held(&mut self) -> usize {
            let count = self.0.all.iter().filter(|block| !block.body.is_empty()).count();
            assert_eq!(count, self.0.newest(|_| true).len());
            count
        }

        fn want(&mut self, second: i64) {
            self.0.want(Time::start_of(second), &self.tick());
        }
    }

    #[test]
    fn a_shelf_changes_what_is_in_memory_and_not_what_is_kept() {
        let [mut with, mut without] = [(); 2].map(|()| Rig(Blocks::new(LONGEST), 0));
        with.play(100, true);
        without.play(100, false);
        assert_eq!([with.held(), without.held()], [13, 64]);
        assert_eq!(with.0.kept_from, without.0.kept_from);
    }

    #[test]
    fn what_a_watch_has_reached_comes_back_and_that_depth_stays_in_memory_for_a_while() {
        let mut rig = Rig(Blocks::new(LONGEST), 0);
        rig.play(40, true);
        rig.want(10);
        assert!(rig.0.lacks(Time::start_of(10)));
        for number in Vec::from_iter(rig.0.due_for_recall()) {
            rig.0.handle_recalled(number, Some(vec![1].into()));
        }
        assert_eq!((rig.held(), rig.0.lacks(Time::start_of(10))), (31, false));
        rig.play(600, true);
        assert_eq!(rig.held(), 36);
        rig.play(600, true);
        assert_eq!(rig.held(), 13);
    }

    #[test]
    fn what_cannot_be_read_or_never_comes_back_is_said_to_be_forgotten() {
        for fails_at_once in [true, false] {
            let mut rig = Rig(Blocks::new(LONGEST), 0);
            rig.play(40, true);
            rig.want(10);
            match fails_at_once {
                true => rig.0.handle_recalled(rig.0.first_held - 1, None),
                false => rig.play(5, true),
            }
            assert_eq!((rig.0.lacks(Time(0)), rig.0.kept_from), (false, Time::start_of(27)));
        }
    }
}
