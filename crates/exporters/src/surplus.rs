//! Doubts the records that a hidden fault would add to a stream's usual pace.
//!
//! While a stream is delayed, its arrivals say nothing of how its stamps should advance. A fault that hides there, such
//! as a step back, shows only as more records than usual for their stamps. So does a flood, but the fault's surplus is
//! limited by its size. That many records are no evidence, and those after them are.

use crate::span::{Ms, SECOND};

/// Records may come this much faster than usual, and be this far ahead of that pace.
const PACE: f32 = 1.15;
const AHEAD: f32 = 120.0;

/// Fewer records than this, on top of innocent traffic, do not beat chance.
pub(crate) const LEAST: f32 = 50.0;

pub(crate) struct Surplus {
    rate: f32,
    /// How many more records keep to the pace, and how many more may be doubted.
    allowed: f32,
    doubtful: f32,
    /// The records and the progress of the present second, and whether the last one kept to the pace.
    second: (usize, Ms),
    pub(crate) is_calm: bool,
}

impl Surplus {
    /// `rate` is the usual number of records in a millisecond, and `hidden` the size of the fault.
    pub(crate) fn new(rate: f32, hidden: Ms) -> Self {
        Self { rate, allowed: rate * AHEAD, doubtful: rate * hidden as f32, second: (0, 0), is_calm: false }
    }

    /// Whether records that advance the stamps by `progress` are evidence.
    pub(crate) fn admits(&mut self, records: usize, progress: Ms) -> bool {
        self.second = (self.second.0 + records, self.second.1 + progress);
        if self.second.1 >= SECOND {
            let (records, length) = std::mem::take(&mut self.second);
            self.is_calm = records as f32 <= PACE * self.rate * length as f32;
        }
        let earned = PACE * self.rate * progress as f32;
        self.allowed = self.allowed.min(self.rate * AHEAD) + earned;
        let is_evidence = self.allowed >= records as f32 / 2.0 || self.doubtful <= 0.0;
        *if is_evidence { &mut self.allowed } else { &mut self.doubtful } -= records as f32;
        is_evidence
    }
}
