//! One history of a cluster, from `init` or from a restore.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A restore takes counters back, so a plan's or a rule set's number means something only within its lineage.
///
/// Each restore draws one at random. Nodes learn it from their bundles and never from one another, so lineages have no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage(pub u64);

impl Lineage {
    /// That of a cluster which has never been restored.
    pub const FIRST: Self = Self(0);
}

impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
