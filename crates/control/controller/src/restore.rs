//! Begins the lineage that a restore has declared, and refuses to go on after a restore that nobody declared.
//!
//! Nodes remember how far the controllers have come. If one has seen more than is committed, commits have been lost, and their
//! numbers would be given out again. Any node can be breached or have a stranger's data folder, so one's word only raises a
//! problem. That of two replicas, which could make up floods in any case, stops the controllers from answering.

use std::convert::Infallible;
use std::time::Duration;

use floodwall_consensus::{Trouble, Unavailable};
use floodwall_model::{Member, NodeName, Role, Time};
use tokio::time::sleep;

use crate::state::{Change, Proposal};
use crate::{Error, Handle};

const RETRY_AFTER: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Handle {
    /// The connected nodes that have seen changes which the controllers lack.
    pub fn nodes_ahead(&self) -> Vec<NodeName> {
        self.0.ahead.borrow().clone()
    }

    /// When the last restore began the present lineage.
    pub fn restored_at(&self) -> Option<Time> {
        self.0.state.borrow().restored_at
    }

    /// The names under which nodes have lately called with another authority's keys.
    pub fn outsiders(&self) -> Vec<NodeName> {
        self.0.net.outsiders()
    }

    /// Fails while this controller knows that commits are lost, since one of them may have ended any token.
    pub fn vouch_for_tokens(&self) -> Result<(), Error> {
        match self.trouble() {
            Some(lost @ Trouble::Undeclared) => Err(Unavailable::Halted(lost).into()),
            _ => Ok(()),
        }
    }

    /// Fails while this controller has been alone since it started. Its disk and its bundle may then both be old copies.
    pub async fn await_witness(&self) -> Result<(), Error> {
        let heard = async {
            while !self.0.roster.has_witness() {
                sleep(RETRY_AFTER).await;
            }
        };
        tokio::select! { biased; () = heard => Ok(()), caught_up = self.catch_up() => caught_up }
    }

    pub(crate) fn trouble(&self) -> Option<Trouble> {
        self.has_lost_commits().then_some(Trouble::Undeclared).or(self.0.consensus.trouble())
    }

    /// Returns once the state holds all that this lineage has committed before the call.
    pub(crate) async fn barrier(&self) -> Result<(), Unavailable> {
        let lacks = || self.0.state.borrow().lacks();
        let suspects = self.0.roster.beyond(lacks());
        self.0.consensus.barrier().await?;
        let ahead = suspects.into_iter().filter(|(_, seen)| lacks()(*seen));
        self.0.ahead.send_replace(ahead.map(|(name, _)| name).collect());
        self.may_commit()
    }

    pub(crate) fn may_commit(&self) -> Result<(), Unavailable> {
        if self.has_lost_commits() {
            return Err(Unavailable::Halted(Trouble::Undeclared));
        }
        self.has_begun().then_some(()).ok_or(Unavailable::Rejoining)
    }

    /// Until then the state is a backup's, with its tokens and its numbers.
    pub(crate) fn has_begun(&self) -> bool {
        self.0.state.borrow().lineage == self.0.lineage
    }

    fn has_lost_commits(&self) -> bool {
        let is_replica =
            |name: &&NodeName| self.0.configured.with_role(Role::Aggregator).any(|it| it.name == **name);
        self.0.ahead.borrow().iter().filter(is_replica).nth(1).is_some()
    }
}

/// Returns once the controller has true time, and has caught up with a lineage that has begun.
pub(crate) async fn catch_up(handle: &Handle) {
    let shared = &handle.0;
    while handle.barrier().await.is_err() || !shared.clock.is_synced() {
        let is_due = shared.consensus.standing().borrow().caught_up && !handle.has_begun();
        if is_due && shared.clock.is_synced() && !handle.has_lost_commits() {
            let begin = || Proposal {
                at: handle.now(),
                change: Change::Begin(shared.lineage, shared.is_from_backup),
            };
            drop(shared.consensus.propose(begin).await);
        }
        sleep(RETRY_AFTER).await;
    }
}

/// After an upgrade, commits that the earlier release's state was its last, once most of a shard's replicas bear that out.
pub(crate) async fn confirm_upgrade(handle: &Handle) -> Infallible {
    let mut state = handle.0.state.clone();
    loop {
        drop(state.wait_for(|it| it.registry.holders.unconfirmed_from.is_some()).await);
        sleep(LOOK_EVERY).await;
        let has_plan =
            |it: &&Member| handle.0.roster.get(&it.name).is_some_and(|it| it.up && it.plan.is_some());
        let is_heard = handle.0.configured.replicas(0).filter(has_plan).nth(1).is_some();
        if is_heard && handle.barrier().await.is_ok() && handle.nodes_ahead().is_empty() {
            drop(handle.propose(Change::ConfirmUpgrade).await);
        }
    }
}

pub(crate) async fn watch_for_nodes_ahead(handle: &Handle) -> Infallible {
    let mut reported = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let lacks = handle.0.state.borrow().lacks();
        if handle.0.roster.beyond(lacks).is_empty() {
            handle.0.ahead.send_replace(Vec::new());
        } else {
            _ = handle.barrier().await;
        }
        if std::mem::replace(&mut reported, handle.nodes_ahead()) != reported && !reported.is_empty() {
            tracing::error!(nodes = reported.join(", "), "by these nodes' word, {}", Trouble::Undeclared);
        }
    }
}
