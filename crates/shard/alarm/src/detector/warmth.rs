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

use floodwall_model::{Time, subnet_of};
use floodwall_wire::alarm::{QUARTERS, SLICE_MS, Sign, Signs};
use foldhash::quality::FixedState;
use itertools::Itertools;
use prefetch_index::prefetch_index;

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
/// Signs are counted this many at a time, so that their cache misses overlap.
const BATCH: usize = 32;
const REPORTS: usize = 1 << 14;
/// Signs are expected to come as late as any has in this time.
pub(super) const LATENESS_MS: i64 = 600_000;

/// The prefix of some length around a host was warm in a quarter second, counted from 1970.
pub(super) struct Warm {
    pub(super) host: IpAddr,
    pub(super) length: u8,
    pub(super) quarter: i64,
}

/// A sign's weight on one target.
#[derive(Clone, Copy)]
struct Mark<const N: usize> {
    hash: u64,
    host: [u8; N],
    length: u8,
    quarter: u16,
    weight: u8,
}

#[derive(Default)]
struct Table {
    quarter: i64,
    /// A power of two of them, or none.
    cells: Vec<u8>,
    signs: usize,
    counted_at: Time,
}

impl Table {
    /// A target's two cells, which share a cache line.
    #[inline]
    fn places(&self, hash: u64) -> [usize; 2] {
        let first = hash as usize & self.cells.len().wrapping_sub(1);
        [first, first ^ ((hash >> 58) as usize | 1)]
    }

    #[inline]
    fn get(&self, quarter: i64, hash: u64) -> u16 {
        let ([first, second], cell) =
            (self.places(hash), |place: usize| self.cells.get(place).copied().unwrap_or(0));
        if self.quarter == quarter { cell(first).min(cell(second)).into() } else { 0 }
    }

    /// Raises neither cell further than it must, and returns the target's new weight.
    #[inline]
    fn add(&mut self, hash: u64, weight: u8) -> u8 {
        let [first, second] = self.places(hash);
        let (of_first, of_second) = (self.cells[first], self.cells[second]);
        let sum = of_first.min(of_second).saturating_add(weight);
        (self.cells[first], self.cells[second]) = (of_first.max(sum), of_second.max(sum));
        self.signs += 1 + usize::from((sum - of_first.min(of_second)) / HEAVY);
        sum
    }

    #[cold]
    fn make_room(&mut self, quarter: i64, cells: usize) {
        if self.quarter != quarter || self.cells.is_empty() {
            *self = Self { quarter, cells: vec![0; cells], ..Self::default() };
        } else if self.cells.len() < MOST_CELLS {
            self.cells.extend_from_within(..);
        } else {
            self.signs /= 2;
        }
    }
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
    /// Counts some signs, none of which is of a quarter after `newest`, and adds to `warm` the targets that they make so.
    #[inline]
    pub(super) fn count<const N: usize>(
        &mut self,
        signs: &Signs<N>,
        (newest, now): (i64, Time),
        warm: &mut Vec<Warm>,
    ) where
        IpAddr: From<[u8; N]>,
    {
        let mut settle = |this: &mut Self, marks: &[Mark<N>]| {
            for Mark { hash, host, length, quarter, weight } in marks.iter().copied() {
                let quarter = newest - (newest - i64::from(quarter)).rem_euclid(QUARTERS.into());
                let own = this.add(hash, quarter, weight, now);
                if own >= NOTABLE && this.is_newly_warm(hash, quarter, now) {
                    warm.push(Warm { host: host.into(), length, quarter });
                }
            }
        };
        let (mut marks, mut count) =
            ([Mark { hash: 0, host: [0; N], length: 0, quarter: 0, weight: 0 }; BATCH + 2], 0);
        let subnet_length = subnet_of([0; N].into()).prefix_len();
        signs.for_each(
            #[inline(always)]
            |Sign { host, quarter, weights, row_length }| {
                let table = &self.tables[usize::from(quarter % QUARTERS)];
                let mut mark = |length: u8, weight: u8| {
                    if weight > 0 {
                        let hash = hash_of(host, length);
                        prefetch_index(&table.cells, table.places(hash)[0]);
                        marks[count] = Mark { hash, host, length, quarter, weight };
                        count += 1;
                    }
                };
                mark(8 * N as u8, weights[0]);
                mark(subnet_length, weights[1]);
                mark(row_length, weights[2]);
                if count >= BATCH {
                    settle(self, &marks[..std::mem::take(&mut count)]);
                }
            },
        );
        settle(self, &marks[..count]);
    }

    /// Returns the target's new weight in this quarter.
    #[inline(always)]
    fn add(&mut self, hash: u64, quarter: i64, weight: u8, now: Time) -> u8 {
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

    /// Lets go of the quarters beyond the horizon, and of the oldest that have no room, unless more of them is expected.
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
            bytes += table.cells.len();
            let is_expected = now.ms_since(table.counted_at) / 1000 < self.kept.0.into();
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

/// A hash of the prefix of some length around a host.
#[inline(always)]
fn hash_of<const N: usize>(host: [u8; N], length: u8) -> u64 {
    let mut bytes = [0; 16];
    bytes[16 - N..].copy_from_slice(&host);
    let (address, host_bits) = (u128::from_be_bytes(bytes), (8 * N as u32).saturating_sub(length.into()));
    match N {
        4 => FixedState::default().hash_one(address as u64 >> host_bits | u64::from(length) << 32),
        _ => FixedState::default().hash_one(address.unbounded_shr(host_bits) ^ u128::from(length) << 120),
    }
}
