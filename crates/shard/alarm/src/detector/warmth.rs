//! Decides from signs which targets to watch.
//!
//! Signs are counted by the quarter second in which their traffic passed. So it makes no difference how late they come,
//! in how many parts, or in what heaps. A target is *warm* where four quarters in a row hold 0.855 times its
//! limit. Some four hold seven eighths of any burst of 1.5 times for a second, which is more by five standard deviations of
//! the coarsest signs. Any lasting flood is more too. Fewer quarters will do for a steeper rise, which gives the collectors
//! time to answer before the flood can be proved.
//!
//! Each quarter has a count-min table of bytes, so a target that shares its cells can only become warm too soon.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::Time;
use floodwall_wire::alarm::{QUARTERS, SLICE_MS};
use foldhash::quality::FixedState;
use itertools::Itertools;
use prefetch_index::prefetch_index;

use super::marks::{BATCH, Mark};
use crate::{HORIZON, KEPT_BYTES, LEAST_KEPT, QUARTER, SECOND};

/// The weight in one to four quarters that makes a target warm. A quarter at the limit has 160.
const WARM: [u16; 4] = [224, 339, 448, 547];
/// A quarter with less than this is not added to its neighbours. If they are warm with it, they are warm alone.
const NOTABLE: u8 = 96;
/// A table doubles when it has had this many signs for each cell.
const SIGNS_PER_CELL: usize = 2;
/// A sign counts once more for each time that it adds this weight. A few heavy ones would otherwise fill every cell.
const HEAVY: u8 = 8;
const FEWEST_CELLS: usize = 1 << 12;
const MOST_CELLS: usize = 1 << 20;
/// A notable target is looked at each time that its weight passes a multiple of this, which is 1.5% of what makes it warm.
const STEP: u8 = 8;
/// A table that expects no more signs keeps only the cells over this weight, and takes the others to have it.
const LIGHT: u8 = 24;
const REPORTS: usize = 1 << 14;
/// Signs are expected to come as late as any has in this time.
pub(super) const LATENESS_MS: i64 = 600_000;

/// The prefix of some length around a host was warm in a quarter second, counted from 1970.
pub(super) struct Warm {
    pub(super) host: IpAddr,
    pub(super) length: u8,
    pub(super) quarter: i64,
    /// It was warm within half a second, and so over its limit in that time.
    pub(super) is_steep: bool,
}

#[derive(Default)]
struct Table {
    quarter: i64,
    /// A power of two of them. There are none while it is packed, or has no quarter.
    cells: Vec<u8>,
    /// How many cells it had before it was packed, and the heavy ones. Each is its place above a byte for its weight.
    packed: Option<(usize, Box<[u32]>)>,
    signs: usize,
    counted_at: Time,
}

impl Table {
    #[inline]
    fn get(&self, quarter: i64, hash: u64) -> u16 {
        let [first, second] = match &self.packed {
            _ if self.quarter != quarter => [0; 2],
            None => places(hash, self.cells.len()).map(|place| self.cells.get(place).copied().unwrap_or(0)),
            Some((cells, heavy)) => places(hash, *cells).map(|place| {
                heavy.binary_search_by_key(&place, |it| *it as usize >> 8).map_or(LIGHT, |at| heavy[at] as u8)
            }),
        };
        first.min(second).into()
    }

    /// Raises neither cell further than it must. Returns the target's weight before and after.
    #[inline]
    fn add(&mut self, hash: u64, weight: u8) -> [u8; 2] {
        let [first, second] = places(hash, self.cells.len());
        let (of_first, of_second) = (self.cells[first], self.cells[second]);
        let before = of_first.min(of_second);
        let sum = before.saturating_add(weight);
        (self.cells[first], self.cells[second]) = (of_first.max(sum), of_second.max(sum));
        self.signs += 1 + usize::from((sum - before) / HEAVY);
        [before, sum]
    }

    #[cold]
    fn make_room(&mut self, quarter: i64, cells: usize) {
        if let Some((cells, heavy)) = self.packed.take().filter(|_| self.quarter == quarter) {
            self.cells = vec![LIGHT; cells];
            heavy.iter().for_each(|it| self.cells[*it as usize >> 8] = *it as u8);
        } else if self.quarter != quarter || self.cells.is_empty() {
            *self = Self { quarter, cells: vec![0; cells], ..Self::default() };
        } else if self.cells.len() < MOST_CELLS {
            self.cells.extend_from_within(..);
        } else {
            self.signs /= 2;
        }
    }

    fn pack(&mut self) {
        if self.cells.len() > FEWEST_CELLS {
            let cells = std::mem::take(&mut self.cells);
            let heavy = (0_u32..).zip(&cells).filter(|(_, weight)| **weight > LIGHT);
            let heavy = heavy.map(|(place, weight)| place << 8 | u32::from(*weight)).collect();
            self.packed = Some((cells.len(), heavy));
        }
    }

    fn bytes(&self) -> usize {
        self.cells.len() + self.packed.as_ref().map_or(0, |(_, heavy)| size_of_val(&**heavy))
    }
}

/// A target's two cells in a table of so many. They share a cache line.
#[inline]
fn places(hash: u64, cells: usize) -> [usize; 2] {
    let first = hash as usize & cells.wrapping_sub(1);
    [first, first ^ ((hash >> 58) as usize | 1)]
}

pub(super) struct Warmth {
    /// By quarter, modulo their number.
    tables: Box<[Table; QUARTERS as usize]>,
    /// How many cells a new table gets.
    cells: usize,
    /// For how many seconds signs are kept even with no room, and until when.
    kept: (u8, Time),
    /// Hashes of what has lately been found warm, so that each further sign does not say so again.
    reports: Box<[[u32; 2]; REPORTS]>,
}

impl Default for Warmth {
    fn default() -> Self {
        let tables = Box::new(std::array::from_fn(|_| Table::default()));
        Self { tables, cells: FEWEST_CELLS, kept: (LEAST_KEPT, Time(0)), reports: Box::new([[0; 2]; _]) }
    }
}

impl Warmth {
    /// Counts a batch of marks, none of which is of a quarter after `newest`, and adds to `warm` the targets that they make so.
    #[inline]
    pub(super) fn count<const N: usize>(
        &mut self,
        marks: &[Mark<N>],
        (newest, now): (i64, Time),
        warm: &mut Vec<Warm>,
    ) where
        IpAddr: From<[u8; N]>,
    {
        let quarter_of =
            |mark: &Mark<N>| newest - (newest - i64::from(mark.quarter)).rem_euclid(QUARTERS.into());
        for mark in marks {
            let cells = &self.tables[place(mark.quarter.into())].cells;
            prefetch_index(cells, places(mark.hash, cells.len())[0]);
        }
        let (mut risen, mut count) = ([0_u8; BATCH], 0);
        for (nth, mark) in (0..).zip(marks) {
            let [before, own] = self.add(mark.hash, quarter_of(mark), mark.weight, now);
            risen[count % BATCH] = nth;
            count += usize::from((own >= NOTABLE) & ((own / STEP != before / STEP) | (own == u8::MAX)));
        }
        for mark in risen[..count].iter().map(|nth| &marks[usize::from(*nth)]) {
            if self.is_newly_warm(mark.hash, quarter_of(mark), now) {
                let (quarter, is_steep) = (quarter_of(mark), self.is_steep(mark.hash, quarter_of(mark)));
                warm.push(Warm { host: mark.host.into(), length: mark.length, quarter, is_steep });
            }
        }
    }

    /// Returns the target's weight in this quarter, before and after.
    #[inline(always)]
    fn add(&mut self, hash: u64, quarter: i64, weight: u8, now: Time) -> [u8; 2] {
        let table = &mut self.tables[place(quarter)];
        if table.quarter != quarter || table.signs >= SIGNS_PER_CELL * table.cells.len() {
            table.make_room(quarter, self.cells);
            self.cells = self.cells.max(table.cells.len());
        }
        table.counted_at = now;
        table.add(hash, weight)
    }

    fn is_warm(&self, hash: u64, quarter: i64) -> bool {
        let at = |step: i64| self.tables[place(quarter + step)].get(quarter + step, hash);
        // Beside its own: the sums of the nearest one, two and three quarters, before it and after it.
        let sums = |side: i64| {
            let (first, second, third) = (at(side), at(2 * side), at(3 * side));
            [first, first + second, first + second + third]
        };
        let (own, [b1, b2, b3], [a1, a2, a3]) = (at(0), sums(-1), sums(1));
        (own >= WARM[0])
            | (own + b1.max(a1) >= WARM[1])
            | (own + b2.max(a2).max(b1 + a1) >= WARM[2])
            | (own + b3.max(a3).max(b2 + a1).max(b1 + a2) >= WARM[3])
    }

    fn is_steep(&self, hash: u64, quarter: i64) -> bool {
        let at = |step: i64| self.tables[place(quarter + step)].get(quarter + step, hash);
        at(0) >= WARM[0] || at(0) + at(-1).max(at(1)) >= WARM[1]
    }

    /// Whether a target is warm in a quarter, and that has not been said in this second.
    fn is_newly_warm(&mut self, hash: u64, quarter: i64, now: Time) -> bool {
        let report = FixedState::default().hash_one((hash, quarter, now.epoch()));
        let (place, report) = (hash as usize % REPORTS, report as u32);
        let is_new = self.reports[place][quarter as usize % 2] != report && self.is_warm(hash, quarter);
        if is_new {
            self.reports[place][quarter as usize % 2] = report;
        }
        is_new
    }

    /// Packs the quarters of which no more is expected. Lets go of the oldest of those that have no room, and of all beyond the horizon.
    pub(super) fn forget_old(&mut self, now: Time) {
        let longest = i64::from(HORIZON / SECOND);
        let age = |table: &Table, at: Time| at.ms_since(Time(table.quarter * QUARTER * SLICE_MS)) / 1000;
        // Three seconds more leave time for the rest of a burst, and for a watch.
        let needed = self.tables.iter().map(|table| age(table, table.counted_at) + 3).max().unwrap_or(0);
        let needed = needed.clamp(LEAST_KEPT.into(), longest) as u8;
        if needed >= self.kept.0 || now >= self.kept.1 {
            self.kept = (needed, now.plus_ms(LATENESS_MS));
        }
        let mut bytes = 0;
        for table in self.tables.iter_mut().sorted_unstable_by_key(|table| Reverse(table.counted_at)) {
            let is_expected = now.ms_since(table.counted_at) / 1000 < self.kept.0.into();
            if !is_expected {
                table.pack();
            }
            bytes += table.bytes();
            if age(table, now) > longest || bytes > KEPT_BYTES && !is_expected {
                *table = Table::default();
            }
        }
        let signs = self.tables.iter().map(|table| table.signs).max().unwrap_or(0);
        self.cells = (signs / SIGNS_PER_CELL).next_power_of_two().clamp(FEWEST_CELLS, MOST_CELLS);
    }
}

#[inline]
fn place(quarter: i64) -> usize {
    quarter as usize % usize::from(QUARTERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_quarter_takes_little_room_and_never_has_less_of_a_target() {
        let (mut table, mut random) = (Table::default(), fastrand::Rng::with_seed(1));
        table.make_room(7, 1 << 16);
        let targets =
            Vec::from_iter((0..50_000).map(|nth| (random.u64(..), if nth < 500 { 100 } else { 4 })));
        targets.iter().for_each(|(hash, weight)| _ = table.add(*hash, *weight));
        let weights = |table: &Table| Vec::from_iter(targets.iter().map(|(hash, _)| table.get(7, *hash)));
        let owed = Vec::from_iter(weights(&table).into_iter().map(|it| it.max(LIGHT.into())));
        table.pack();
        assert!(table.bytes() < 1 << 13 && weights(&table) == owed);
        table.make_room(7, FEWEST_CELLS);
        assert!(table.packed.is_none() && weights(&table) == owed);
    }
}
