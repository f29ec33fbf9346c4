//! Why a window is partial.

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// What `Missing::name` names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MissingKind {
    /// A collector, by node name.
    Collector,
    /// A router, by address.
    Exporter,
    /// A shard, by number.
    Shard,
}

/// One thing that a window lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Missing {
    pub kind: MissingKind,
    pub name: String,
    pub reason: String,
}

impl Missing {
    /// A shard has lost its majority.
    pub fn majority_of(shard: ShardId) -> Self {
        Self {
            kind: MissingKind::Shard,
            name: shard.to_string(),
            reason: "only one replica is reachable".into(),
        }
    }
}
