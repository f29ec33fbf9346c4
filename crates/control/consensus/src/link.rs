//! What controllers ask of each other and of their witnesses.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::NodeName;
use floodwall_node::{Frame, Net};
use floodwall_wire::Message;
use floodwall_wire::consensus::{Mark, Note};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use crate::rejoin::Account;
use crate::transfer::Piece;
use crate::types::{LogId, SnapshotMeta, Types, Vote, encode};
use crate::{Calls, Charter};

/// Larger packets take the bulk lane, so that heartbeats pass them.
const BULK_BYTES: usize = 64 << 10;
/// A call's timeout grows by a second for each of these that it carries.
const SLOWEST_BYTES_A_SECOND: usize = 250_000;

#[derive(Serialize, Deserialize)]
pub(crate) enum Packet {
    Request(u64, Request),
    Response(u64, Response),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, SnapshotMeta, Piece),
    /// To the leader: commit this command.
    Propose(Bytes),
    /// To the leader: confirm with a majority that you still lead.
    Confirm,
    /// Say what you hold. Answered even by a member that has not rejoined.
    Account,
    /// Witness this mark of mine.
    Note(Mark),
    /// Say whether you could have a write synced and witnessed.
    CanWrite,
    /// From the leader: say whether you and a majority that leaves me out could.
    CanSucceed,
    /// From the leader: this member is to campaign at once.
    HandOver(TransferLeaderRequest<Types>),
    /// From the leader: say whether you still wait for its answer to your call with this id.
    Awaits(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Appended(Option<LogId>),
    /// The entries do not follow on from the log, which has these ids instead.
    Conflict(LogId, Option<Vec<LogId>>),
    Outvoted(Vote),
    Voted(VoteResponse<Types>),
    /// A snapshot's piece that is not its last.
    Kept,
    Installed(Vote),
    Committed(Bytes),
    /// Everything that was committed before the request is at or below `index`.
    Confirmed {
        index: u64,
        account: Account,
    },
    Account(Account),
    Noted,
    /// The request had no effect: the member does not lead, or has not rejoined.
    Refused,
    /// The request may or may not take effect.
    Interrupted,
    Able(bool),
}

pub(crate) struct Link {
    pub(crate) net: Net,
    pub(crate) controllers: Calls<Response>,
    pub(crate) witnesses: Calls<Option<Mark>>,
    /// Raft's requests are held back, so that another member is elected.
    pub(crate) gives_way: AtomicBool,
}

impl Link {
    pub(crate) async fn call(&self, to: &NodeName, request: Request, timeout: Duration) -> Option<Response> {
        let bytes = match &request {
            Request::Append(append) => append.entries.iter().map(crate::store::command_bytes).sum(),
            Request::Snapshot(_, _, Piece { bytes, .. }) | Request::Propose(bytes) => bytes.len(),
            _ => 0,
        };
        let timeout = timeout + Duration::from_secs((bytes / SLOWEST_BYTES_A_SECOND) as u64);
        self.controllers.call(to, timeout, |id| self.send(to, &Packet::Request(id, request))).await
    }

    /// Whether this member and those that it is connected to are a majority.
    pub(crate) fn reaches_majority(&self, charter: &Charter) -> bool {
        charter.voters.iter().filter(|it| self.net.backlog(it).is_some()).count() >= charter.voters.len() / 2
    }

    pub(crate) fn send(&self, to: &str, packet: &Packet) -> bool {
        // Raft offers a dead member the same entries or snapshot five times a second.
        if self.net.backlog(to).is_none() {
            return false;
        }
        let frame = Frame::new(&Message::Consensus(encode(packet)));
        if frame.0.len() > BULK_BYTES {
            self.net.send_bulk(to, &frame)
        } else {
            self.net.send_frame(to, &frame)
        }
    }

    /// Gives a witness a mark, if there is one, and returns what the witness then holds.
    pub(crate) async fn note(
        &self,
        to: &NodeName,
        mark: Option<Mark>,
        timeout: Duration,
    ) -> Option<Option<Mark>> {
        self.witnesses.call(to, timeout, |id| self.net.send(to, &Message::Note(Note { id, mark }))).await
    }
}
