//! Notices several counters in what passes for one stream.
//!
//! Two exports from one socket, or two routers behind one, may have numbers so near that each looks like the other's
//! reordering. But each counter goes on in its own turn. So do the old and the new datagrams of one stream after its path
//! has become quicker, but those never use a number twice, and a lower number is never sent later.

use crate::reading::{Reading, ahead, later};
use crate::span::SECOND;

/// How often counters must have taken over from each other. Reordering seldom gives as many.
const TURNS: u8 = 6;
/// How many counters are followed.
const MOST: usize = 16;

/// An unbroken run of numbers.
#[derive(Clone, Copy)]
struct Counter {
    first: u32,
    next: u32,
    last: Reading,
    /// The last header before its clock moved on.
    before: Reading,
    /// It has taken over from another, or been taken over from, since the last number that none expected.
    takes_turns: bool,
}

impl Counter {
    /// Whether no delay can have made a datagram of this counter look like this one.
    fn excludes(&self, header: &Reading) -> bool {
        let is_reused = ahead(header.sequence, self.first) >= 0 && ahead(header.sequence, self.next) < 0;
        let is_out_of_turn =
            |own: &Reading| ahead(header.sequence, own.sequence) < 0 && later(header, own) > 0;
        // Another router may have booted later, but a datagram that comes again has an earlier time of day too.
        let by_day = header.unix_ms.zip(self.last.unix_ms).map(|(own, last)| own - last);
        (is_reused && by_day.max(Some(later(header, &self.last))) >= Some(-SECOND))
            || [self.last, self.before].iter().any(is_out_of_turn)
    }
}

#[derive(Default)]
pub(crate) struct Twins {
    /// The one that was used last comes first.
    counters: Vec<Counter>,
    turns: u8,
}

impl Twins {
    /// Takes a header and how many numbers its datagram uses. If it may be of a lower counter than another, returns how
    /// many numbers it has left before it meets that one's: the most of any, or fewer than one if it has met some.
    #[inline]
    pub(crate) fn observe(&mut self, header: &Reading, step: Option<u32>) -> Option<i64> {
        if step == Some(0) {
            return None;
        }
        let number = header.sequence;
        match self.counters.iter().position(|it| it.next == number) {
            Some(0) => {}
            Some(place) => {
                // A late datagram goes on from an old counter too, but only once.
                let is_turn = place == 1 || self.counters[place].takes_turns;
                self.turns = if is_turn { self.turns.saturating_add(1) } else { 0 };
                self.counters[..=place].rotate_right(1);
                self.counters[..2].iter_mut().for_each(|it| it.takes_turns = true);
            }
            None => {
                self.counters.truncate(MOST - 1);
                self.counters.iter_mut().for_each(|it| it.takes_turns = false);
                let new = Counter {
                    first: number,
                    next: number,
                    last: *header,
                    before: *header,
                    takes_turns: false,
                };
                self.counters.insert(0, new);
                self.turns = 0;
            }
        }
        let is_lower = |it: &&Counter| ahead(number, it.next) < 0 && later(header, &it.last) >= 0;
        let higher = self.in_turns().skip(1).filter(is_lower).map(|it| ahead(it.first, number));
        let unused = self.take_turns().then(|| higher.max_by_key(|unused| (*unused < 1, *unused))).flatten();
        let own = &mut self.counters[0];
        if later(header, &own.last) > 0 {
            own.before = own.last;
        }
        own.last = *header;
        match step {
            Some(step) => own.next = number.wrapping_add(step),
            None => _ = self.counters.remove(0),
        }
        unused
    }

    /// Whether some may have taken turns too often for reordering.
    pub(crate) fn take_turns(&self) -> bool {
        self.turns >= TURNS
    }

    /// The counters that have taken turns too often for reordering.
    fn in_turns(&self) -> impl Iterator<Item = &Counter> {
        self.counters.iter().take_while(|it| self.take_turns() && it.takes_turns)
    }

    /// Whether a datagram has proved to be of a lower counter than another. All are then forgotten.
    #[inline]
    pub(crate) fn part_with(&mut self, header: &Reading) -> bool {
        let Some(own) = self.in_turns().position(|it| it.next == header.sequence) else { return false };
        let is_parted = self.in_turns().enumerate().any(|(place, it)| place != own && it.excludes(header));
        if is_parted {
            *self = Self::default();
        }
        is_parted
    }
}
