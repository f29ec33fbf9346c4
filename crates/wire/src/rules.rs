//! From every controller to the other nodes.

use floodwall_model::{Filter, RuleId};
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
