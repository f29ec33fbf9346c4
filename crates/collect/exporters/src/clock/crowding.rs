//! Whether a stream's newest stamps are as crowded as a step back would make them.
//!
//! A second fault can cancel what headers and the order of flows show of a step, or a part of it. But a step does harm only
//! by giving some second a third more than its time, and it does that to all of a router's flows alike. No delay undoes that.

use super::front::{Ends, THIN};
use crate::span::{LONG_AGO, Ms, SECOND};

const BIN: Ms = 125;
const IN_A_SECOND: usize = (SECOND / BIN) as usize;
/// The oldest third says what is usual. The flows of the rest may still be leaving.
const BINS: usize = 6 * IN_A_SECOND;

/// How many flows have ended in each bin, oldest first.
pub(super) struct Crowding {
    bins: [f32; BINS],
    latest: i64,
}

impl Crowding {
    pub(super) const NONE: Self = Self { bins: [0.0; BINS], latest: LONG_AGO };

    /// Takes a datagram's flows as if their ends were spread evenly, which costs nothing for each record.
    #[inline]
    pub(super) fn observe(&mut self, Ends { earliest, latest, records, .. }: Ends) {
        let [first, last] = [earliest, latest].map(|end| end.0.div_euclid(BIN));
        if last > self.latest {
            let passed = (last - self.latest).min(BINS as i64) as usize;
            self.bins.rotate_left(passed);
            self.bins[BINS - passed..].fill(0.0);
            self.latest = last;
        }
        let (length, newer) = ((last - first + 1) as usize, (self.latest - last) as usize);
        let each = records as f32 / length as f32;
        self.bins.iter_mut().rev().skip(newer).take(length).for_each(|count| *count += each);
    }

    /// Whether a second has a fifth more flows than before, beyond chance. A step at most doubles them, so more is a flood.
    /// A thin stream's do not beat chance even then.
    pub(super) fn is_like_a_step(&self) -> bool {
        let sum = |bins: &[f32]| bins.iter().sum::<f32>();
        let (older, newer) = self.bins.split_at(BINS / 3);
        let usual = sum(older) * IN_A_SECOND as f32 / older.len() as f32;
        let chance = |mean: f32| 3.0 * mean.sqrt();
        let fullest = |bins: usize| newer.windows(bins).map(sum).fold(0.0, f32::max);
        usual > THIN as f32
            && fullest(IN_A_SECOND) > usual + chance(usual).max(usual / 5.0)
            && fullest(IN_A_SECOND / 2) < usual + chance(usual).max(usual / 5.0)
    }
}
