//! Why a window is partial.

use serde::{Deserialize, Serialize};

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
