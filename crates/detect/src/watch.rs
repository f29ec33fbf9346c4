//! What a subnet, a row or a host with a row of its own keeps between judgements.
//!
//! A target at two thirds of its limit uses up its room twice a second, and has the most entries to read. So a
//! watch also sums its load by quarters of a second. Five quarters in a row cover any span, which gives a new room
//! without a judgement to any even traffic under 0.8 of its limit.

use floodwall_model::SLICES;
use floodwall_sketch::Slices;

use crate::room::{Room, Scale};

const QUARTER: u8 = SLICES as u8 / 4;
/// Covers the rounding in a sum of many small loads.
const MARGIN: f32 = 1.01;

/// A number for each quarter of a second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Quarters([f32; 4]);

impl Quarters {
    /// The part in each quarter of something that is spread evenly over these slices.
    pub(crate) fn shares(Slices { first, last }: Slices) -> Self {
        let inside = |start: u8| (last + 1).min(start + QUARTER).saturating_sub(first.max(start));
        Self([0, 1, 2, 3].map(|quarter| f32::from(inside(quarter * QUARTER)) / f32::from(last - first + 1)))
    }

    #[inline]
    pub(crate) fn add(&mut self, load: f32, shares: Self) {
        self.0 = std::array::from_fn(|quarter| self.0[quarter] + load * shares.0[quarter]);
    }

    /// No less than the load of the whole second.
    pub(crate) fn load(self) -> f32 {
        self.0.iter().sum::<f32>() * MARGIN
    }

    /// No less than the load of any span that ends in this second.
    pub(crate) fn busiest_span(self, before: Self) -> f32 {
        let span = |end: usize| before.0[end..].iter().chain(&self.0[..=end]).sum::<f32>();
        (0..4).map(span).fold(0.0, f32::max) * MARGIN
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Alarm {
    Off,
    /// Its own room has run out.
    Own,
    /// So has the room of one of its hosts.
    Host,
}

#[derive(Debug)]
pub(crate) struct Watch {
    pub(crate) scale: Scale,
    /// This second's loads.
    pub(crate) quarters: Quarters,
    /// The part of the limit that is free in the spans that end in this second. It is infinite while muted.
    room: f32,
    pub(crate) alarm: Alarm,
    /// Entries came since it was last judged.
    pub(crate) changed: bool,
}

impl Watch {
    pub(crate) fn new(scale: Scale, room: Room) -> Self {
        Self { scale, quarters: Quarters::default(), room: room.free(), alarm: Alarm::Off, changed: false }
    }

    /// Adds a load, which `shares` spreads over this second. False if there was not room for it.
    #[inline]
    pub(crate) fn take(&mut self, load: f32, shares: Quarters) -> bool {
        self.changed = true;
        self.quarters.add(load, shares);
        // The epsilon is more than rounding can lose.
        self.room -= load + f32::EPSILON;
        self.room >= 0.0
    }

    /// True if no alarm was on.
    pub(crate) fn raise(&mut self, alarm: Alarm) -> bool {
        let alarm = self.alarm.max(alarm);
        std::mem::replace(&mut self.alarm, alarm) == Alarm::Off
    }

    pub(crate) fn renew(&mut self, room: Room) {
        (self.room, self.alarm) = (room.free(), Alarm::Off);
    }

    /// Leaves it no room if it is muted, so that its next entry has it judged.
    pub(crate) fn unmute(&mut self) {
        if self.room == Room::MUTED.free() {
            self.room = 0.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_span_holds_more_than_the_quarters_say(
            entries in prop::collection::vec((0..2usize, 0..20u8, 0..20u8, 0.0..0.2f32), 0..40),
        ) {
            let (mut quarters, mut slices) = ([Quarters::default(); 2], [0.0; 2 * SLICES]);
            for (second, a, b, load) in entries {
                let (first, last) = (a.min(b), a.max(b));
                quarters[second].add(load, Quarters::shares(Slices { first, last }));
                for slice in first..=last {
                    slices[second * SLICES + usize::from(slice)] += load / f32::from(last - first + 1);
                }
            }
            for span in slices[1..].windows(SLICES) {
                prop_assert!(span.iter().sum::<f32>() <= quarters[1].busiest_span(quarters[0]));
            }
        }
    }
}
