//! One history of a cluster, from `init` or from a restore.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::v060::model::Time;

/// A restore takes counters back, so a plan's or a rule set's number means something only within its lineage.
///
/// Each restore draws one at random. Nodes learn it from their bundles and never from one another, so lineages have no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lineage(pub(crate) u64);

impl Lineage {
    /// That of a cluster which has never been restored.
    pub(crate) const FIRST: Self = Self(0);

    /// Where a counter that programs outside the cluster see goes on after a restore, if its backup had come to `last`.
    ///
    /// It is the time in milliseconds, at the next whole second. No counter rises that fast, so lineages' numbers do not meet.
    /// A wrong clock can put them out of order, and makes them meet only if it names a moment that another has used.
    pub(crate) fn first_number(last: u64, now: Time) -> u64 {
        (last.max(now.0.max(0) as u64) / 1000 + 1) * 1000 + 1
    }
}

impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
