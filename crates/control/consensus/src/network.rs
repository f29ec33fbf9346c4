//! openraft's network, over the [`Link`].

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::NodeName;
use openraft::EmptyNode;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use tokio::time::Instant;

use crate::Charter;
use crate::link::{Link, Request, Response};
use crate::machine::Snapshot;
use crate::rejoin::CAMPAIGN;
use crate::transfer::pieces;
use crate::types::{Types, Vote};

const APPEND_TIMEOUT: Duration = Duration::from_secs(2);
/// For each piece.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Network {
    link: Arc<Link>,
    charter: Arc<Charter>,
    /// This member's latest campaign, and when it first asked for a vote in it.
    campaign: Arc<Mutex<Option<(Vote, Instant)>>>,
}

impl Network {
    pub(crate) fn new(link: Arc<Link>, charter: Charter) -> Self {
        Self { link, charter: Arc::new(charter), campaign: Arc::default() }
    }

    fn campaign_began(&self, vote: Vote) -> Instant {
        let mut campaign = self.campaign.lock().unwrap_or_else(PoisonError::into_inner);
        match *campaign {
            Some((latest, began)) if latest.leader_id >= vote.leader_id => began,
            _ => campaign.insert((vote, Instant::now())).1,
        }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Client {
        let to = self.charter.name_of(target).expect("the membership is made from the charter").clone();
        Client { network: self.clone(), to }
    }
}

pub(crate) struct Client {
    network: Network,
    to: NodeName,
}

impl Client {
    async fn call(&self, request: Request, timeout: Duration) -> Option<Response> {
        // A leader that has lost its majority falls silent, so that those who still hear it can elect another.
        let Network { link, charter, .. } = &self.network;
        if link.gives_way.load(Ordering::Relaxed) || !link.reaches_majority(charter) {
            return None;
        }
        self.network.link.call(&self.to, request, timeout).await
    }

    fn unreachable(&self) -> Unreachable<Types> {
        Unreachable::new(&io::Error::other(format!("{} is unreachable or has not rejoined", self.to)))
    }
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.call(Request::Append(request), APPEND_TIMEOUT).await {
            Some(Response::Appended(matching)) => Ok(Ok(matching)),
            Some(Response::Conflict(log_id, hint)) => {
                Ok(Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }))
            }
            Some(Response::Outvoted(vote)) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(self.unreachable().into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(Request::PreVote(request), CAMPAIGN).await {
            Some(Response::Voted(response)) => Ok(response),
            _ => Err(self.unreachable().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let began = self.network.campaign_began(request.vote);
        match self.call(Request::Vote(request), CAMPAIGN).await {
            // A paused process finds its answer before its timeout, so the clock is read again.
            Some(Response::Voted(response)) if began.elapsed() <= CAMPAIGN => Ok(response),
            _ => Err(self.unreachable().into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call(Request::HandOver(request), APPEND_TIMEOUT).await {
            Some(Response::Able(true)) => Ok(Ok(())),
            _ => Err(self.unreachable().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = async {
            for piece in pieces(snapshot.snapshot) {
                match self.call(Request::Snapshot(vote, snapshot.meta.clone(), piece), SNAPSHOT_TIMEOUT).await
                {
                    Some(Response::Kept) => {}
                    Some(Response::Installed(vote)) => return Ok(SnapshotResponse { vote }),
                    _ => break,
                }
            }
            Err(self.unreachable().into())
        };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            response = send => response,
        }
    }
}
