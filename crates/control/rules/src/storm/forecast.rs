//! How far the replicas' forecasts are believed.
//!
//! A host is named after a steep half second, with no test of chance, and an innocent burst looks the same. What tells a storm
//! apart is that some of the hosts which were named together go on to be proved.

use std::time::Duration;

use floodwall_model::Instant;
use itertools::Itertools;

/// Hosts that are named this close together have risen together. Signs are counted by the quarter second.
const TOGETHER: Duration = Duration::from_millis(300);
/// Each forecast that has come true, after the first, vouches for so many others.
const VOUCHES_FOR: usize = 32;

/// When the hosts were named that have since been proved, in order.
pub(super) struct Forecast(Vec<Instant>);

impl Forecast {
    pub(super) fn new(proved: impl Iterator<Item = Instant>) -> Self {
        Self(proved.sorted_unstable().collect())
    }

    /// Whether a host that was named at about this moment has been proved.
    pub(super) fn has_come_true(&self, named_at: Instant) -> bool {
        let first = self.0.partition_point(|it| *it + TOGETHER < named_at);
        self.0.get(first).is_some_and(|it| *it <= named_at + TOGETHER)
    }

    /// The most unproved hosts that may count towards a storm.
    pub(super) fn most_vouched_for(&self) -> usize {
        self.0.len().saturating_sub(1) * VOUCHES_FOR
    }
}
