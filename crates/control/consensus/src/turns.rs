//! The order in which the leader logs the commands that members propose.
//!
//! A command that another member passes on can arrive after that member has given it up, and its caller has gone on to a
//! later one. So each command takes its place in a queue as it arrives, and only then is its member asked whether it still
//! waits. If it does, any command that is made after it gives up finds this one ahead of it, or finds another leader.

use bytes::Bytes;
use floodwall_model::NodeName;
use futures_util::StreamExt;
use futures_util::future::try_join;
use openraft::raft::WriteOption;
use tokio::task::coop::unconstrained;

use crate::link::{Request, Response};
use crate::member::CONFIRM_TIMEOUT;
use crate::types::Encoded;
use crate::{Consensus, Leadership, Machine};

impl<M: Machine> Consensus<M> {
    /// `call` is the member that passed the command on, if one did, and the id of its call.
    pub(crate) async fn commit_in_turn(&self, command: Bytes, call: Option<(&NodeName, u64)>) -> Response {
        let Some(leadership) = self.0.standing.borrow().leadership else { return Response::Refused };
        // Otherwise a busy task could be made to yield before it has its place.
        let turn = async { Ok(unconstrained(self.0.turns.lock()).await) };
        let awaited = async {
            let Some((from, id)) = call else { return Ok(()) };
            let answer = self.0.link.call(from, Request::Awaits(id), CONFIRM_TIMEOUT).await;
            matches!(answer, Some(Response::Able(true))).then_some(()).ok_or(())
        };
        match try_join(turn, awaited).await {
            Ok((turn, ())) => self.commit(leadership, command, turn).await,
            Err(()) => Response::Refused,
        }
    }

    /// `turn` is held until the command has its place in the log.
    pub(crate) async fn commit(&self, leadership: Leadership, command: Bytes, turn: impl Send) -> Response {
        let Some(seat) = self.seat() else { return Response::Refused };
        let only_as = WriteOption::expect_leader(leadership.0);
        let Ok(mut results) = seat.raft.client_write_many([Encoded::Own(command)], only_as).await else {
            return Response::Interrupted;
        };
        drop(turn);
        match results.next().await {
            Some(Ok(Ok(written))) => written.response.map_or(Response::Interrupted, Response::Committed),
            _ => Response::Interrupted,
        }
    }
}
