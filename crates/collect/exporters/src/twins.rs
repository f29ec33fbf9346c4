//! Notices two counters in what passes for one stream.
//!
//! Two exports from one socket, or two routers behind one, may have numbers so near that each looks like the other's
//! reordering. But each counter goes on in its own turn. So do the old and the new datagrams of one stream after its path
//! has become quicker, but those never use a number twice, and a lower number is never sent later.

use floodwall_flow::Header;

use crate::senders::{ahead, later};
use crate::span::SECOND;

/// How often two counters must have taken over from each other. Reordering seldom gives as many.
const TURNS: u8 = 6;

/// An unbroken run of numbers.
#[derive(Clone, Copy)]
struct Counter {
    first: u32,
    next: u32,
    last: Header,
    /// The last header before its clock moved on.
    before: Header,
}

impl Counter {
    /// Whether no delay can have made a datagram of this counter look like this one.
    fn excludes(&self, header: &Header) -> bool {
        let is_reused = ahead(header.sequence, self.first) >= 0 && ahead(header.sequence, self.next) < 0;
        let is_out_of_turn =
            |own: &Header| ahead(header.sequence, own.sequence) < 0 && later(header, own) > 0;
        (is_reused && later(header, &self.last) >= -SECOND)
            || [self.last, self.before].iter().any(is_out_of_turn)
    }
}

#[derive(Default)]
pub(crate) struct Twins {
    /// The one that was used last comes first.
    counters: [Option<Counter>; 2],
    turns: u8,
}

impl Twins {
    /// Takes a header and how many numbers its datagram uses. If it may be the lower counter's of two, returns how
    /// many numbers it has left before it meets the higher one's.
    #[inline]
    pub(crate) fn observe(&mut self, header: &Header, step: Option<u32>) -> Option<i64> {
        if step == Some(0) {
            return None;
        }
        let expects = |counter: &Option<Counter>| counter.is_some_and(|it| it.next == header.sequence);
        if expects(&self.counters[1]) {
            self.counters.swap(0, 1);
            self.turns = self.turns.saturating_add(1);
        } else if !expects(&self.counters[0]) {
            (self.counters, self.turns) = ([None, self.counters[0]], 0);
        }
        let [own, other] = &mut self.counters;
        *own = step.map(|step| Counter {
            first: own.map_or(header.sequence, |own| own.first),
            next: header.sequence.wrapping_add(step),
            last: *header,
            before: own
                .map_or(*header, |own| if later(header, &own.last) > 0 { own.last } else { own.before }),
        });
        let is_lower = |it: &Counter| ahead(header.sequence, it.next) < 0 && later(header, &it.last) >= 0;
        other.filter(|it| self.turns >= TURNS && is_lower(it)).map(|it| ahead(it.first, header.sequence))
    }

    /// Whether a datagram has proved to be the lower counter's of two. That one is then forgotten.
    #[inline]
    pub(crate) fn part_with(&mut self, header: &Header) -> bool {
        let [Some(one), Some(other)] = &self.counters else { return false };
        let parts =
            |lower: &Counter, higher: &Counter| lower.next == header.sequence && higher.excludes(header);
        let is_parted = self.turns >= TURNS && (parts(one, other) || parts(other, one));
        if is_parted {
            *self = Self::default();
        }
        is_parted
    }
}
