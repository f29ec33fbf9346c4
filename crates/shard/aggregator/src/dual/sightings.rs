//! Remembers which feeds have had each hash.
//!
//! A replica sees up to a million of them a second, and nearly none comes again. So they go into a log in the order of their coming,
//! and a table leads to the newest in each of its slots, which leads to the one before. Forgetting the oldest touches neither.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::iter::successors;

use floodwall_model::Instant;
use floodwall_wire::dual::Stamp;
use foldhash::fast::RandomState;

/// The most feeds that are remembered for one hash.
pub(super) const HOLDERS: usize = 4;
/// The log grows and shrinks by so many entries.
const PAGE: usize = 256;

/// A number for a feed, which no other gets while anything of it is remembered.
pub(super) type FeedId = u32;
const NOBODY: FeedId = FeedId::MAX;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Sighting {
    pub(super) by: FeedId,
    pub(super) stamp: Option<Stamp>,
    /// The low bits of when it was sent, which tell a series that has come again from an alarm that has.
    pub(super) sent: u32,
}

#[derive(Clone, Copy)]
enum Kind {
    None,
    Uptime,
    UptimeAndUnix,
    Unix,
    Agent,
    Header,
}

/// Half of a cache line.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Entry {
    hash: u64,
    /// The number of the entry before it in its slot.
    before: u32,
    by: FeedId,
    sent: u32,
    times: [u32; 2],
    doubt: u16,
    kind: Kind,
    /// Which of its hash's holders it is.
    place: u8,
}

impl Entry {
    fn new(hash: u64, Sighting { by, stamp, sent }: Sighting, place: u8) -> Self {
        let (kind, times, doubt) = match stamp {
            None => (Kind::None, [0; 2], 0),
            Some(Stamp::Uptime(ms, None)) => (Kind::Uptime, [ms, 0], 0),
            Some(Stamp::Uptime(ms, Some((unix, doubt)))) => (Kind::UptimeAndUnix, [ms, unix], doubt),
            Some(Stamp::Unix(ms)) => (Kind::Unix, [ms, 0], 0),
            Some(Stamp::Agent(agent, ms)) => (Kind::Agent, [agent, ms], 0),
            Some(Stamp::Header(second)) => (Kind::Header, [second, 0], 0),
        };
        Self { hash, before: 0, by, sent, times, doubt, kind, place }
    }

    fn sighting(&self) -> Sighting {
        let [first, second] = self.times;
        let stamp = match self.kind {
            Kind::None => None,
            Kind::Uptime => Some(Stamp::Uptime(first, None)),
            Kind::UptimeAndUnix => Some(Stamp::Uptime(first, Some((second, self.doubt)))),
            Kind::Unix => Some(Stamp::Unix(first)),
            Kind::Agent => Some(Stamp::Agent(first, second)),
            Kind::Header => Some(Stamp::Header(first)),
        };
        Sighting { by: self.by, stamp, sent: self.sent }
    }
}

/// It has all from the last `REACH_S` seconds. The newest `SPARE` stay beyond that, for up to `LONGEST_S` seconds.
pub(super) struct Sightings<const REACH_S: i64, const SPARE: u32, const LONGEST_S: i64> {
    /// The first has the entry `oldest`.
    pages: VecDeque<Vec<Entry>>,
    /// Entries are numbered as they come, and the numbers wrap.
    oldest: u32,
    next: u32,
    /// The number of the newest entry in each slot. There are a power of two.
    slots: Vec<u32>,
    hasher: RandomState,
    /// Each second in which it has been aged, and the next number then.
    seconds: VecDeque<(i64, u32)>,
}

impl<const REACH_S: i64, const SPARE: u32, const LONGEST_S: i64> Default
    for Sightings<REACH_S, SPARE, LONGEST_S>
{
    fn default() -> Self {
        let (pages, hasher, seconds) = Default::default();
        Self { pages, oldest: PAGE as u32, next: PAGE as u32, slots: vec![0; PAGE], hasher, seconds }
    }
}

impl<const REACH_S: i64, const SPARE: u32, const LONGEST_S: i64> Sightings<REACH_S, SPARE, LONGEST_S> {
    /// How many entries there are before this one. It is no less than the log's length for one that is forgotten.
    fn rank(&self, number: u32) -> u32 {
        number.wrapping_sub(self.oldest)
    }

    fn position(&self, number: u32) -> (usize, usize) {
        ((self.rank(number) as usize + self.oldest as usize % PAGE) / PAGE, number as usize % PAGE)
    }

    fn entry_mut(&mut self, number: u32) -> &mut Entry {
        let (page, line) = self.position(number);
        &mut self.pages[page][line]
    }

    fn slot(&self, hash: u64) -> usize {
        self.hasher.hash_one(hash) as usize & (self.slots.len() - 1)
    }

    /// The entries in a hash's slot with their numbers, the newest first.
    #[inline]
    fn chain(&self, hash: u64) -> impl Iterator<Item = (u32, &Entry)> {
        let older = |number: u32, than: u32| {
            (self.rank(number) < self.rank(than)).then(|| {
                let (page, line) = self.position(number);
                (number, &self.pages[page][line])
            })
        };
        successors(older(self.slots[self.slot(hash)], self.next), move |(number, it)| {
            older(it.before, *number)
        })
    }

    /// Has the processor fetch what some hashes lead to side by side, and not one at a time as each is looked up.
    pub(super) fn fetch(&self, hashes: impl Iterator<Item = u64> + Clone) {
        black_box(hashes.clone().fold(0, |any, hash| any | self.slots[self.slot(hash)]));
        black_box(hashes.filter_map(|hash| self.chain(hash).next()).fold(0, |any, (_, it)| any | it.hash));
    }

    /// The last sightings of a hash, the newest first.
    #[inline]
    pub(super) fn of(&self, hash: u64) -> impl Iterator<Item = Sighting> {
        self.chain(hash).filter(move |(_, it)| it.hash == hash).take(HOLDERS).map(|(_, it)| it.sighting())
    }

    /// Adds a sighting beside all earlier ones.
    pub(super) fn push(&mut self, hash: u64, sighting: Sighting) {
        self.append(Entry::new(hash, sighting, 0));
    }

    /// Adds a sighting in place of its feed's last. The first feeds to have a hash keep their places, and all others share the last.
    #[inline]
    pub(super) fn put(&mut self, hash: u64, sighting: Sighting) {
        // Each holder's number and feed, and the entry that leads to it.
        let (mut holders, mut newer) = ([None; HOLDERS], None);
        for (number, entry) in self.chain(hash) {
            if entry.hash == hash {
                holders[usize::from(entry.place)] = Some((number, entry.by, newer));
            }
            newer = Some(number);
        }
        let own = holders.iter().position(|it| it.is_some_and(|(_, by, _)| by == sighting.by));
        let place = own.or_else(|| holders.iter().position(Option::is_none)).unwrap_or(HOLDERS - 1);
        if let Some((number, _, newer)) = holders[place] {
            let (slot, last) = (self.slot(hash), self.entry_mut(number));
            last.by = NOBODY;
            let before = last.before;
            match newer {
                Some(newer) => self.entry_mut(newer).before = before,
                None => self.slots[slot] = before,
            }
        }
        self.append(Entry::new(hash, sighting, place as u8));
    }

    #[inline]
    fn append(&mut self, entry: Entry) {
        if (self.next as usize).is_multiple_of(PAGE) {
            self.add_page();
        }
        let slot = self.slot(entry.hash);
        let before = std::mem::replace(&mut self.slots[slot], self.next);
        self.pages.back_mut().expect("it has a page with room").push(Entry { before, ..entry });
        self.next = self.next.wrapping_add(1);
    }

    #[cold]
    fn add_page(&mut self) {
        self.pages.push_back(Vec::with_capacity(PAGE));
        if self.rank(self.next) as usize <= self.slots.len() * 3 / 4 {
            return;
        }
        self.slots = vec![self.oldest.wrapping_sub(1); 2 * self.slots.len()];
        let first = self.oldest - self.oldest % PAGE as u32;
        for (entry, nth) in self.pages.iter_mut().flatten().zip(0..).filter(|(it, _)| it.by != NOBODY) {
            let slot = self.hasher.hash_one(entry.hash) as usize & (self.slots.len() - 1);
            entry.before = std::mem::replace(&mut self.slots[slot], first.wrapping_add(nth));
        }
    }

    /// Call it before adding anything.
    #[inline]
    pub(super) fn age(&mut self, now: Instant) {
        let second = now.0.div_euclid(1_000_000);
        if self.seconds.back().is_none_or(|(last, _)| *last < second) {
            self.begin(second);
        }
    }

    #[cold]
    fn begin(&mut self, second: i64) {
        self.seconds.push_back((second, self.next));
        while let Some(&(_, end)) = self.seconds.get(1) {
            let (age, left) = (second - self.seconds[0].0, self.next.wrapping_sub(end));
            if age <= if left >= SPARE { REACH_S } else { LONGEST_S } && self.rank(end) > 0 {
                break;
            }
            self.pages.drain(..self.position(end).0);
            self.oldest = end;
            self.seconds.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn by(by: FeedId, sent: u32) -> Sighting {
        Sighting { by, stamp: Some(Stamp::Uptime(sent, Some((7, 9)))), sent }
    }

    #[test]
    fn the_first_feeds_keep_their_places_and_the_others_share_one() {
        let mut all = Sightings::<1, 1, 1>::default();
        for (feed, sent) in [1, 2, 1, 3, 4, 5, 6, 2].into_iter().zip(0..) {
            all.put(7, by(feed, sent));
            // Other hashes share its slot, and make the table grow.
            (100..2_000).for_each(|hash| all.put(hash, by(9, sent)));
        }
        assert_eq!(Vec::from_iter(all.of(7)), [by(2, 7), by(6, 6), by(3, 3), by(1, 2)]);
        assert!((100..2_000).all(|hash| all.of(hash).eq([by(9, 7)])));
    }

    #[test]
    fn all_within_reach_stay_and_the_spare_ones_for_longer_even_as_their_numbers_wrap() {
        let seconds_kept = |each: u64| {
            let first = 0u32.wrapping_sub(4 * PAGE as u32);
            let mut all = Sightings::<3, 1_000, 20> { oldest: first, next: first, ..Default::default() };
            for second in 0..50 {
                all.age(Instant(second as i64 * 1_000_000));
                (0..each).for_each(|nth| all.push(second * each + nth, by(1, 0)));
            }
            let kept = (0..50 * each).rev().take_while(|hash| all.of(*hash).count() == 1).count();
            assert!(all.pages.len() <= kept / PAGE + 2);
            kept as u64 / each
        };
        assert_eq!([2_000, 100, 30].map(seconds_kept), [4, 11, 21]);
    }
}
