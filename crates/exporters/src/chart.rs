//! The map from one clock's stamps to monotonic time, which never squeezes traffic together.
//!
//! An estimate of a clock's offset falls when it improves, when the clock steps ahead, and when a delay that was
//! taken for part of it ends. Records placed by each estimate as it comes would land on one another, and could be
//! blocked. So records are placed by a chart, which follows the estimate under two rules:
//!
//! - A stamp that has been passed keeps its place. Flows may then come in any order, and be of any length.
//! - Further on, placed time runs at most one part in [`RATIO`] slower than the stamps.
//!
//! A fall that is too large to be made up in that way is *cut*: that many stamps get no place, and their traffic is
//! no evidence. If the clock stepped ahead, they are the ones that it skipped, and hold little. If a delay ended,
//! they are the ones whose time was already filled. The chart need not know which.

use floodwall_flow::Record;

use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A second then holds at most 1.067 seconds' traffic. Of the 1.11 that 0.9 times a limit allows, the rest is for
/// traffic that comes in lumps.
const RATIO: Ms = 16;
/// A smaller change of the estimate is not followed.
const JITTER: Ms = 2;
/// A cut that closely follows another is this much longer. A sliver between them may hold a whole record.
const SLIVER: Ms = 20;
/// Beyond this many the oldest is forgotten. A poor crystal takes an hour to use them.
const MAX_LEGS: usize = 256;

/// Where a record's traffic goes.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) span: Span,
    /// The part of its traffic that belongs there. The rest is counted near it, and is no evidence.
    pub(crate) kept: f32,
}

impl Place {
    pub(crate) const fn whole(span: Span) -> Self {
        Self { span, kept: 1.0 }
    }

    pub(crate) const fn nowhere(near: Span) -> Self {
        Self { span: near, kept: 0.0 }
    }
}

/// Divides records, in whole packets.
#[derive(Default)]
pub(crate) struct Thinner {
    /// Turns by the golden ratio, so that rounding favours no destination, in whatever order they come.
    dither: f32,
}

impl Thinner {
    /// Returns the part `kept` and the rest, which add up to the record. Neither is empty.
    pub(crate) fn divide(&mut self, record: &Record, kept: f32) -> (Option<Record>, Option<Record>) {
        self.dither = (self.dither + 0.618_034).fract();
        let packets = (record.packets as f64 * f64::from(kept) + f64::from(self.dither)) as u64;
        if packets == 0 {
            return (None, Some(*record));
        } else if packets >= record.packets {
            return (Some(*record), None);
        }
        let bytes = (u128::from(record.bytes) * u128::from(packets) / u128::from(record.packets)) as u64;
        let rest = Record { packets: record.packets - packets, bytes: record.bytes - bytes, ..*record };
        (Some(Record { packets, bytes, ..*record }), Some(rest))
    }
}

/// The stamps from `from` up to the next leg's cut.
#[derive(Clone, Copy)]
struct Leg {
    from: i64,
    /// So many stamps before `from` have no place.
    cut: Ms,
    /// The offset at `from`, and the one to which it sinks.
    offset: Ms,
    target: Ms,
}

impl Leg {
    #[inline(always)]
    fn offset_at(&self, stamp: i64) -> Ms {
        self.target.max(self.offset - (stamp - self.from).max(0) / RATIO)
    }
}

pub(crate) struct Chart {
    earlier: Vec<Leg>,
    last: Leg,
    /// Stamps up to here keep their places.
    front: i64,
    /// The last stamp that was cut.
    last_cut: i64,
}

impl Chart {
    pub(crate) fn new(offset: Ms) -> Self {
        Self {
            earlier: Vec::new(),
            last: Leg { from: LONG_AGO, cut: 0, offset, target: offset },
            front: LONG_AGO,
            last_cut: LONG_AGO,
        }
    }

    /// How much later than the estimate says the next stamps will be placed.
    pub(crate) fn lateness(&self) -> Ms {
        self.last.offset_at(self.front) - self.last.target
    }

    /// How far the traffic placed so far reaches.
    pub(crate) fn filled(&self) -> Ms {
        self.at(self.front)
    }

    /// Whether nothing has been placed by it.
    pub(crate) fn is_blank(&self) -> bool {
        self.front == LONG_AGO
    }

    /// Fixes the places of all stamps up to this one.
    pub(crate) fn pass(&mut self, stamp: i64) {
        self.front = self.front.max(stamp);
    }

    /// Follows a new estimate. If that would leave records later than `tolerated`, the difference is cut.
    pub(crate) fn steer(&mut self, target: Ms, tolerated: Ms) {
        if self.is_blank() {
            *self = Self::new(target);
        }
        if (target - self.last.target).abs() <= JITTER {
            return;
        }
        let offset = self.last.offset_at(self.front);
        let fall = offset - target;
        let cut = if fall > tolerated.max(self.lateness()) { fall } else { 0 };
        if cut == 0 && fall >= 0 && self.lateness() > 0 {
            self.last.target = target;
            return;
        }
        if self.earlier.len() == MAX_LEGS {
            self.earlier.remove(0);
        }
        self.earlier.push(self.last);
        let offset = target.max(offset - cut);
        let is_sliver = cut > 0 && (1..SECOND).contains(&(self.front - self.last_cut));
        let cut = if is_sliver { cut + SLIVER } else { cut };
        self.last = Leg { from: self.front + 1 + cut, cut, offset, target };
        if cut > 0 {
            self.front += cut;
            self.last_cut = self.front;
        }
    }

    /// Where a stamp goes. One that was cut is taken to the cut.
    #[inline(always)]
    pub(crate) fn at(&self, stamp: i64) -> Ms {
        let leg = if stamp >= self.last.from { &self.last } else { self.leg_of(stamp) };
        stamp.max(leg.from.min(stamp + leg.cut)) + leg.offset_at(stamp)
    }

    fn leg_of(&self, stamp: i64) -> &Leg {
        if stamp >= self.last.from - self.last.cut {
            return &self.last;
        }
        let begun = self.earlier.partition_point(|leg| leg.from - leg.cut <= stamp);
        self.earlier.get(begun.saturating_sub(1)).unwrap_or(&self.last)
    }

    /// How many of these stamps were cut.
    pub(crate) fn cut_from(&self, stamps: Span) -> Ms {
        let legs = [&self.last].into_iter().chain(self.earlier.iter().rev());
        legs.take_while(|leg| leg.from > stamps.from)
            .map(|leg| (leg.from.min(stamps.to + 1) - (leg.from - leg.cut).max(stamps.from)).max(0))
            .sum()
    }

    /// Places a flow, and fixes the places of all stamps up to its end.
    #[inline(always)]
    pub(crate) fn place(&mut self, stamps: Span) -> Place {
        self.pass(stamps.to);
        let span = Span { from: self.at(stamps.from), to: self.at(stamps.to) };
        if stamps.from >= self.last.from {
            return Place::whole(span);
        }
        Place { span, kept: 1.0 - self.cut_from(stamps) as f32 / (stamps.to - stamps.from + 1) as f32 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_the_estimate_moves_no_stamp_changes_its_place_and_no_second_is_overfilled() {
        let noise = |seed: i64, below: u64| (xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) % below) as i64;
        for run in 0..50 {
            let (mut chart, mut offset, mut placed) = (Chart::new(0), 0, Vec::new());
            for stamp in 0..10_000 {
                let seed = run * 100_000 + stamp * 4;
                if noise(seed, 100) == 0 {
                    offset += 20 - noise(seed + 1, 2 << noise(seed + 2, 9));
                    chart.steer(offset, noise(seed + 3, 500));
                }
                let place = chart.place(Span::at(stamp));
                placed.extend((place.kept > 0.0).then_some((stamp, place.span.to)));
            }
            assert!(placed.iter().all(|(stamp, moment)| chart.at(*stamp) == *moment), "run {run}");
            assert!(placed.is_sorted_by_key(|(_, moment)| moment), "run {run}");
            assert!(placed.windows(1_069).all(|run| run[1_068].1 - run[0].1 >= 1_000), "run {run}");
        }
    }
}
