//! Planned work: the nodes that an operator has said may stop, and until when.
//!
//! A drained node goes on with its job for as long as it runs, and nothing that is counted or blocked depends on a drain. It
//! only keeps the lead elsewhere, and tells health, hooks and monitoring what to expect.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Member, NodeName, Plan, Role, Time};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::state::{Outcome, Request};
use crate::{Deed, Denial, Error, Handle, Unavailable};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Commits wait during a handover, so one that fails is not repeated at once.
const HAND_OVER_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drain {
    /// The name of a site, a machine or a node.
    pub target: String,
    pub nodes: BTreeSet<NodeName>,
    pub until: Time,
    pub by: String,
    pub comment: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drains {
    /// Some may have run out.
    all: Vec<Arc<Drain>>,
    /// How many there have ever been.
    begun: u64,
}

impl Drains {
    pub fn in_force(&self, now: Time) -> impl Iterator<Item = &Drain> {
        self.all.iter().map(|drain| &**drain).filter(move |drain| now < drain.until)
    }

    /// When a node's last drain runs out, if it is drained.
    pub fn until(&self, node: &str, now: Time) -> Option<Time> {
        self.in_force(now).filter(|drain| drain.nodes.contains(node)).map(|drain| drain.until).max()
    }

    /// Two drains that are each safe may cost a majority together, so one is refused if another has begun since it was `judged`.
    pub(crate) fn begin(&mut self, drain: Drain, judged: u64, at: Time) -> Result<(), Denial> {
        if judged != self.begun {
            return Err(Denial::OtherDrain);
        }
        self.all.retain(|old| at < old.until && old.target != drain.target);
        self.all.push(drain.into());
        self.begun += 1;
        Ok(())
    }

    /// A drain is of the machines that its nodes were on. Returns the targets of those that a plan leaves with no node.
    pub(crate) fn follow_plan(&mut self, earlier: &Plan, plan: &Plan, at: Time) -> Vec<String> {
        let stays =
            |new: &Member| earlier.members.iter().any(|old| old.name == new.name && host(old) == host(new));
        let has_moved = |name: &NodeName| plan.members.iter().any(|new| new.name == *name && !stays(new));
        for drain in self.all.iter_mut().filter(|drain| drain.nodes.iter().any(has_moved)) {
            Arc::make_mut(drain).nodes.retain(|name| !has_moved(name));
        }
        let ended = self.all.extract_if(.., |drain| drain.nodes.is_empty());
        ended.filter(|drain| at < drain.until).map(|drain| drain.target.clone()).collect()
    }

    pub(crate) fn end(&mut self, target: &str) {
        self.all.retain(|drain| drain.target != target);
    }
}

/// Its HTTP server's URL, less the scheme and the port.
fn host(member: &Member) -> Option<&str> {
    Some(member.http.split_once("://")?.1.rsplit_once(':')?.0)
}

impl Handle {
    /// The drains as far as this controller has them.
    pub fn drains(&self) -> Drains {
        self.0.state.borrow().drains.clone()
    }

    /// Commits a drain that has been found safe `beside` these. It replaces any of the same target.
    /// Returns the nodes and the end that were committed, which for a repeat are the first try's.
    pub async fn begin_drain(
        &self,
        deed: Deed,
        drain: Drain,
        beside: &Drains,
    ) -> Result<(Vec<NodeName>, Time), Error> {
        match self.request(deed, Request::BeginDrain(drain, beside.begun)).await? {
            Outcome::Drained(nodes, until) => Ok((nodes, until)),
            _ => Err(Unavailable::Rejoining.into()),
        }
    }

    pub async fn end_drain(&self, deed: Deed, target: String) -> Result<(), Error> {
        self.request(deed, Request::EndDrain(target)).await.map(drop)
    }
}

/// Hands the lead on whenever this controller has it while it is drained. It still campaigns, as no other may be able to win.
pub(crate) async fn keep_lead_away(handle: &Handle) -> Infallible {
    let mut states = handle.0.consensus.state();
    loop {
        let is_drained = |drains: &Drains, name: &str| drains.until(name, handle.now()).is_some();
        drop(states.wait_for(|state| is_drained(&state.drains, handle.name())).await);
        if handle.leader().as_ref() != Some(handle.name()) {
            sleep(LOOK_EVERY).await;
            continue;
        }
        let (plans, drains) = (handle.plans_or_files(), handle.drains());
        let controllers = plans.newest().with_role(Role::Controller).map(|it| it.name.clone());
        let serves = |name: &NodeName| handle.roster().get(name).is_some_and(|it| it.up && it.ready);
        let heirs = Vec::from_iter(controllers.filter(|name| serves(name) && !is_drained(&drains, name)));
        handle.0.consensus.hand_over(&heirs).await;
        sleep(HAND_OVER_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_runs_out_or_is_replaced_and_is_refused_if_another_came_since_it_was_judged() {
        let drain = |node: &str, until| {
            let (nodes, (by, comment)) = ([node.into()].into(), Default::default());
            Drain { target: node.into(), nodes, until: Time(until), by, comment }
        };
        let mut drains = Drains::default();
        drains.begin(drain("a", 100), 0, Time(0)).unwrap();
        assert_eq!(drains.begin(drain("b", 100), 0, Time(0)), Err(Denial::OtherDrain));
        drains.begin(drain("a", 50), 1, Time(0)).unwrap();
        assert_eq!([49, 50].map(|at| drains.until("a", Time(at))), [Some(Time(50)), None]);
    }
}
