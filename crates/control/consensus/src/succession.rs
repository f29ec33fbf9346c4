//! A leader that cannot have its mark witnessed gives way to a majority that can.
//!
//! Heartbeats need no witness, so Raft would keep such a leader though its own writes never count. It therefore falls
//! silent for as long as some follower could commit without it, and the others hold an ordinary election. To Raft that is
//! only a loss of messages. If nobody could do better, it goes on leading.
//!
//! A leader that is well can name its successor instead, which costs no election timeout.

use std::sync::atomic::Ordering;
use std::time::Duration;

use floodwall_model::NodeName;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::link::{Request, Response};
use crate::{Charter, Consensus, Machine, witness};

const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

impl<M: Machine> Consensus<M> {
    /// Waits for a mark to be `witnessed`, and is silent meanwhile whenever another member should lead.
    pub(crate) async fn give_way_during(&self, witnessed: impl Future<Output = ()>) {
        let gives_way = &self.0.link.gives_way;
        let reconsider = async {
            loop {
                sleep(ASK_EVERY).await;
                gives_way.store(self.should_give_way().await, Ordering::Relaxed);
            }
        };
        tokio::select! {
            biased;
            () = witnessed => gives_way.store(false, Ordering::Relaxed),
            never = reconsider => never,
        }
    }

    /// If this member leads, asks the first of `heirs` that could commit without it to take over.
    pub async fn hand_over(&self, heirs: &[NodeName]) {
        let Some(seat) = self.seat().filter(|seat| seat.raft.is_leader()) else { return };
        for heir in heirs {
            if let Some(id) = seat.charter.id_of(heir)
                && self.count_able(vec![heir], || Request::CanSucceed, 2 * ASK_TIMEOUT).await > 0
            {
                tracing::info!(%heir, "handing the lead over");
                return drop(seat.raft.trigger().transfer_leader(id).await);
            }
        }
    }

    async fn should_give_way(&self) -> bool {
        let Some(seat) = self.seat().filter(|seat| seat.raft.is_leader()) else { return false };
        let followers = seat.charter.others(&self.0.me).collect();
        !witness::is_in_reach(&self.0.link, &seat.charter, &self.0.me)
            && self.count_able(followers, || Request::CanSucceed, 2 * ASK_TIMEOUT).await > 0
    }

    pub(crate) fn can_write(&self, charter: &Charter) -> bool {
        !self.0.store.is_failing()
            && !self.0.store.was_slow()
            && witness::is_in_reach(&self.0.link, charter, &self.0.me)
    }

    pub(crate) async fn can_succeed(&self, leader: &NodeName, charter: &Charter) -> bool {
        let others = charter.others(&self.0.me).filter(|other| *other != leader).collect();
        self.can_write(charter)
            && self.count_able(others, || Request::CanWrite, ASK_TIMEOUT).await >= charter.voters.len() / 2
    }

    async fn count_able(
        &self,
        members: Vec<&NodeName>,
        question: fn() -> Request,
        timeout: Duration,
    ) -> usize {
        let answers = join_all(members.into_iter().map(|to| self.0.link.call(to, question(), timeout))).await;
        answers.iter().filter(|answer| matches!(answer, Some(Response::Able(true)))).count()
    }
}
