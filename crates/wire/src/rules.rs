//! From every controller to the other nodes.

use floodwall_model::{Filter, RuleId, Time};
use serde::{Deserialize, Serialize};

/// The committed rule set, or a change to it. Any controller may send it; the highest version wins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleUpdate {
    pub version: u64,
    /// The version that this changes. `None` if `put` is the whole set.
    pub since: Option<u64>,
    pub put: Vec<Filter>,
    pub remove: Vec<RuleId>,
}

/// Filters that a controller expects to be committed, sent straight to the enforcers.
///
/// They carry their final ids. An enforcer removes one that is not committed soon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    /// The version of the rule set against which they were judged.
    pub version: u64,
    /// When the oldest evidence behind them reached a collector.
    pub arrived_at: Time,
    pub filters: Vec<Filter>,
    /// Filters of committed rules that are about to match more.
    pub widened: Vec<Filter>,
}
