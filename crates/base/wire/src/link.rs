//! Between every node and every controller: time, plans and health. Replicas also pass plans on.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::{Epoch, NodeName, Privilege};
use serde::{Deserialize, Serialize};

/// To a controller, from any node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToController {
    Ping(Ping),
    /// Sent on connecting, and whenever it changes.
    Health(Health),
    /// Asks for what leads from the plan that a node holds to one that is offered.
    WantPlans(Option<PlanDigest>, PlanId),
    /// From a controller that has no leader, to a replica: asks for the first plan after this version. It holds the
    /// plan with this digest.
    WantPlanAfter(u64, PlanDigest),
    /// From a replica or a controller: the digests of the folder's tokens that it knows to be revoked, if there are any.
    /// It is sent on connecting, ahead of the health, and whenever there are more.
    Revoked(BTreeSet<String>),
}

/// From a controller, to any node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromController {
    Pong(Pong),
    /// The oldest and the newest of the plans in use, and the version of the newest that takes in no more amendments. Sent on
    /// connecting, and whenever they change.
    Offer(Vec<PlanId>, u64),
    /// The answer to a request for plans. It is decoded away from the event loop, because it may be large.
    Plan(Bytes),
    /// The plan of this version lacks the enforcer, or see [`PLAN_IN_FORCE`] and [`SUCCEEDED`]. The transport gives
    /// this in place of a connection.
    Farewell(u64),
    /// See [`Seen::changes`]. Replicas are sent it on connecting, and as it rises.
    Changes(u64),
    /// It goes with each offer to collectors and replicas, and replicas pass it on to collectors.
    Voucher(Voucher),
    /// Those that are committed. Sent on connecting, and whenever they change.
    Tokens(FolderTokens),
    /// A plan that is committed and has no date yet. Replicas are sent it, and pass it on to each other.
    Undated(Undated),
}

/// A plan's version, and the earliest second in which it may take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undated {
    pub version: u64,
    pub from: Epoch,
}

/// The digests of the two tokens in a cluster's folder, and of all that they have been renewed from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderTokens {
    pub digests: Vec<String>,
    pub replaces: BTreeSet<String>,
}

impl FolderTokens {
    /// In the order of `digests`.
    pub const PRIVILEGES: [Privilege; 2] = [Privilege::Admin, Privilege::Viewer];
}

/// A controller's signature on its offer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub offer: Vec<PlanId>,
    /// The SHA-256 over those of its plans' bytes, since a digest is easy to forge.
    pub root: [u8; 32],
    /// The controller draws it anew at each start.
    pub key: [u8; 32],
    pub signature: Vec<u8>,
}

/// The newest plan, as a controller has confirmed it with a majority since the enforcer called.
pub const PLAN_IN_FORCE: u64 = u64::MAX;
/// The enforcer's key is not the plan's, and another process has connected with that and carries every filter.
pub const SUCCEEDED: u64 = u64::MAX - 1;

/// Times are microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's monotonic clock. The pong carries it back.
    pub sent: i64,
    /// The sender's wall clock.
    pub wall: i64,
    /// What the sender takes true time to be.
    pub believed: i64,
    /// It has that from controllers that knew it, and not from a guess or its own wall clock.
    pub synced: bool,
    /// For how long its process has run.
    pub running: i64,
}

/// Times are microseconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    pub ping_sent: i64,
    /// The controller's wall clock: its vote.
    pub wall: i64,
    /// `None` until the controller has counted the votes.
    pub true_time: Option<i64>,
    /// The votes that the controller has do not settle true time, so that is its best guess.
    pub is_guess: bool,
    /// Only between controllers: what the sender knows of the others' clocks.
    pub hearsay: Vec<Hearsay>,
}

/// A third controller's clock, as the sender of a pong last saw it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hearsay {
    pub controller: NodeName,
    /// How far it is ahead of the pong's `wall`.
    pub ahead_us: i64,
    /// How long ago it was last measured.
    pub age_us: i64,
}

/// See [`floodwall_model::Plan::digest`].
pub type PlanDigest = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlanId {
    pub version: u64,
    pub digest: PlanDigest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// What its `/healthz` says.
    pub ready: bool,
    /// The version of the newest plan that it holds.
    pub plan: Option<u64>,
    pub seen: Seen,
    /// A replica's promise to complete no window from that second on, until it has that plan or a later one.
    pub awaits: Option<Undated>,
    /// The oldest second that a replica may still have to count, and so needs the plan of.
    pub counts_from: Option<Epoch>,
    /// JSON, whose shape is up to the role.
    pub detail: Arc<str>,
}

/// How far a node knows the controllers of its lineage to have come. Controllers that are behind it have lost commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The newest plan that it had when it started, or else the first that it took.
    pub first_plan: u64,
    pub plan: u64,
    /// Zero unless a controller has sent a lower version than the node holds.
    pub rules: u64,
    /// The entries of the audit log and the rules' events, together. Unlike the rule set, a replica keeps it on its disk.
    pub changes: u64,
}
