//! A piece of a sketch as it travels.

use bytes::Bytes;
use floodwall_model::{Count, Epoch};
use serde::{Deserialize, Serialize};

/// What one collector adds to one window of one shard. Blocks add up in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub epoch: Epoch,
    /// The version of the plan under which it was counted.
    pub plan: u64,
    /// The exact sum of its entries.
    pub total: Count,
    /// How much this block raises the most that any one host can have in the unlisted counters.
    pub floor: Count,
    pub entries: Bytes,
}
