//! Gives each committed plan the second in which it takes effect.
//!
//! A plan that was dated as it was proposed could be committed after that second, when the replicas had long completed its
//! windows under the plan before. So a plan is committed with no date, and every controller tells the replicas of it. Once
//! they have promised to wait for it, the leader commits a date. If that comes late, the windows since are partial.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_consensus::Unavailable;
use floodwall_model::{Epoch, Plan, Time};
use floodwall_node::NodeHealth;
use floodwall_wire::link::Undated;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::state::Change;
use crate::{Error, Handle, Reloaded};

/// A plan takes effect this many seconds after it is dated, so that every node has it in time even if it is the next
/// leader that commits the date.
const LEAD_SECONDS: Epoch = 6;
/// The same for the files that the controllers start with. They do not serve meanwhile.
const START_LEAD_SECONDS: Epoch = 3;
/// And a second later for each this many customer rows.
const ROWS_A_SECOND: usize = 20_000;
/// A plan that is due later than this was dated by a wrong clock.
const LONGEST_LEAD_SECONDS: Epoch = 60;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// How long a change waits for its date before its outcome is called unknown.
const DATED_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    Start,
    Reload,
    /// It differs from the plan before only in some rows' places.
    Move,
}

/// A committed plan, whose `from` is only the earliest that it may get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting {
    pub(crate) plan: Arc<Plan>,
    pub(crate) cause: Cause,
    /// The names that it gives to new customers. They stay given if it gives way to a later plan.
    pub(crate) newcomers: BTreeSet<String>,
}

impl Waiting {
    pub(crate) fn new(plan: Plan, cause: Cause, at: Time) -> Self {
        Self {
            plan: Plan { from: earliest(&plan, cause, at), ..plan }.into(),
            cause,
            newcomers: BTreeSet::new(),
        }
    }

    pub(crate) fn undated(&self) -> Undated {
        Undated { version: self.plan.version, from: self.plan.from }
    }

    /// Its date, given the replicas' promise and that of the plan before. Only an edit overtakes a plan that a wrong clock dated.
    pub(crate) fn date(&self, promised: Epoch, ahead: Epoch, at: Time) -> Epoch {
        let waits = self.cause == Cause::Move || ahead <= at.epoch() + LONGEST_LEAD_SECONDS;
        let own = earliest(&self.plan, self.cause, at).max(self.plan.from).max(promised);
        if waits { own.max(ahead) } else { own }
    }
}

fn earliest(plan: &Plan, cause: Cause, at: Time) -> Epoch {
    let least = if cause == Cause::Start { START_LEAD_SECONDS } else { LEAD_SECONDS };
    at.epoch() + least + (plan.customers.rows().len() / ROWS_A_SECOND) as Epoch
}

/// The second from which a shard completes no window without a plan, or `None` if it has yet to promise that.
///
/// A complete window needs two of the three replicas, so the promise of two is enough. A shard that is out of reach is not
/// waited for, since the plan may be the one that replaces its machines.
fn promise(version: u64, replicas: impl Iterator<Item = NodeHealth>) -> Option<Epoch> {
    let reached = Vec::from_iter(replicas.filter(|it| it.up && it.plan.is_some()));
    let promises = reached.iter().filter_map(|it| it.awaits).filter(|it| it.version >= version);
    let mut seconds = Vec::from_iter(promises.map(|it| it.from));
    seconds.sort_unstable();
    seconds.get(1).copied().or((reached.len() < 2).then_some(Epoch::MIN))
}

/// The latest waiting plan that every shard has promised for. It takes the place of the earlier ones.
fn due(handle: &Handle) -> Option<Undated> {
    handle.registry(|registry| {
        let dated = registry.dated()?;
        registry.waiting.iter().rev().find_map(|waiting| {
            let version = waiting.plan.version;
            let of_shard = |shard| {
                promise(version, dated.replicas(shard).filter_map(|it| handle.roster().get(&it.name)))
            };
            let from =
                (0..dated.shards).try_fold(Epoch::MIN, |from, shard| Some(from.max(of_shard(shard)?)))?;
            Some(Undated { version, from })
        })
    })
}

pub(crate) async fn date_plans(handle: &Handle) -> Infallible {
    let mut state = handle.0.state.clone();
    loop {
        drop(state.wait_for(|state| !state.registry.waiting.is_empty()).await);
        let leads = handle.leader().as_ref() == Some(handle.name());
        if let Some(plan) = due(handle).filter(|_| leads) {
            drop(handle.propose(Change::Date(plan)).await);
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Handle {
    /// Returns once a committed revision has its date, and puts that in.
    pub(crate) async fn await_date(&self, revision: Reloaded) -> Result<Reloaded, Error> {
        let mut state = self.0.state.clone();
        let dated = state.wait_for(|it| it.registry.has_dated(revision.version));
        let state =
            timeout(DATED_WITHIN, dated).await.ok().and_then(Result::ok).ok_or(Unavailable::Interrupted)?;
        Ok(Reloaded {
            from: state.registry.date_of(revision.version).unwrap_or(0).max(revision.from),
            ..revision
        })
    }
}
