//! The types that openraft is instantiated with, and its timing.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use floodwall_wire::consensus::{Ballot, Position};
use openraft::impls::TokioRuntime;
use openraft::type_config::alias::{EntryOf, LeaderIdOf, LogIdOf, SnapshotMetaOf, VoteOf};
use openraft::{Config, EmptyNode, SnapshotPolicy};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};

/// Tokio, with election timeouts drawn from the node's own seed.
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types: D = Encoded, R = Option<Bytes>, Node = EmptyNode, AsyncRuntime = Runtime
);

pub(crate) type Entry = EntryOf<Types>;
pub(crate) type LeaderId = LeaderIdOf<Types>;
pub(crate) type LogId = LogIdOf<Types>;
pub(crate) type SnapshotMeta = SnapshotMetaOf<Types>;
pub(crate) type Vote = VoteOf<Types>;

/// A command as the log holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Encoded {
    Own(Bytes),
    /// See [`crate::inheritance`].
    Inherited(Bytes),
}

impl Encoded {
    pub(crate) fn len(&self) -> usize {
        let (Self::Own(bytes) | Self::Inherited(bytes)) = self;
        bytes.len()
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.len())
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("replicated types have a postcard form").into()
}

pub(crate) fn ballot(leader: &LeaderId) -> Ballot {
    Ballot { term: leader.term, candidate: leader.node_id }
}

pub(crate) fn position(log_id: Option<&LogId>) -> Position {
    log_id.map(|id| Position { ballot: ballot(&id.leader_id), index: id.index }).unwrap_or_default()
}

/// The least silence after which a follower campaigns: the lease, and then the shortest timeout.
pub(crate) const LEADER_SILENCE: Duration = Duration::from_millis(ELECTION_MAX_MS + ELECTION_MIN_MS);

pub(crate) const ELECTION_MIN_MS: u64 = 500;
const ELECTION_MAX_MS: u64 = 700;

pub(crate) fn config() -> Config {
    Config {
        heartbeat_interval: 100,
        election_timeout_min: ELECTION_MIN_MS,
        election_timeout_max: ELECTION_MAX_MS,
        enable_pre_vote: Some(true),
        // Turned on when the member has caught up.
        enable_elect: false,
        // The disk may be an old copy from a term in which this member led, and wrote more.
        enable_leader_restore: Some(false),
        // Only lets a leader resend to a member that forgot. The safety comes from `rejoin`.
        allow_log_reversion: Some(true),
        // A single delay would double up to a second.
        backoff: Some("50ms ...200ms".into()),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(500),
        max_in_snapshot_log_to_keep: 100,
        install_snapshot_timeout: 60_000,
        ..Config::default()
    }
}
