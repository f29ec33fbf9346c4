//! From a controller to a replica, and back. The controller adds the shards' answers up.

use bytes::Bytes;
use floodwall_model::{Epoch, Missing};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub id: u64,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The newest ended second for which the replica has heard from a collector.
    Latest,
    Window(Epoch),
    Minute(Epoch),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub id: u64,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Latest(Epoch),
    Part(Part),
    /// It no longer exists, or never did.
    NotFound,
    /// This replica cannot answer rightly, and why. Another may.
    Unavailable(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// More may arrive.
    Open,
    /// The bound holds.
    Complete,
    Partial,
}

/// One shard's part of a window or a minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub status: Status,
    pub missing: Vec<Missing>,
    /// A record came after the window was complete.
    pub revised: bool,
    /// Minutes only: the same bytes are synced on two replicas.
    pub saved: bool,
    /// Minutes only: data came after it was saved.
    pub superseded: bool,
    /// An encoded `floodwall_sketch::Summary`.
    pub summary: Bytes,
}
