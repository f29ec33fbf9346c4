//! When a customer's name is known to have been its present holder's.

use std::ops::Range;

use floodwall_model::Epoch;
use serde::{Deserialize, Serialize};

/// The default is all time.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    /// Before this second, the name may have been somebody else's.
    pub since: Epoch,
    /// So it may from the second after each backup's last change to that of its restore, whose changes are lost.
    pub forgotten: Vec<(Epoch, Epoch)>,
}

impl Holding {
    /// Whether it has the window or the minute that starts in this second.
    pub fn has_period(&self, start: Epoch) -> bool {
        let overlaps = |&(from, to): &(Epoch, Epoch)| (from - from.rem_euclid(60)..to).contains(&start);
        start >= self.since && !self.forgotten.iter().any(overlaps)
    }

    /// Whether what lasted from one second to another lies wholly in a forgotten time. Anything else was known to the
    /// backup, or has been since the restore.
    pub fn has_forgotten(&self, first: Epoch, last: Epoch) -> bool {
        self.forgotten.iter().any(|&(from, to)| from <= first && last <= to)
    }

    /// Whether any of these seconds is forgotten.
    pub fn has_gap_in(&self, seconds: &Range<Epoch>) -> bool {
        self.forgotten.iter().any(|&(from, to)| from < seconds.end && seconds.start < to)
    }
}
