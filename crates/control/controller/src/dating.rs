//! Gives each committed plan the second in which it takes effect.
//!
//! A plan that was dated as it was proposed could be committed after that second, when the replicas had long completed its
//! windows under the plan before. So a plan is committed with no date, and every controller tells the replicas of it. Once
//! they have promised to wait for it, the leader commits a date. If that comes late, the windows since are partial.
//!
//! Each plan costs every node some work. So when amendments keep coming, they are *gathered*: the leader commits a date, all that
//! come in the next second share it, and their one plan is handed out after that. Their writers learn the date at once.
//! So that plan is decided even if the commit that closes it is held up. Every controller then hands it out as it stands.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_consensus::Unavailable;
use floodwall_model::{Epoch, Instant, Plan, Plans, Role, Time};
use floodwall_node::NodeHealth;
use floodwall_wire::link::Undated;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::state::Change;
use crate::{Error, Handle, Registry, Reloaded};

/// A plan takes effect this many seconds after it is dated, so that every node has it in time even if it is the next
/// leader that commits the date.
const LEAD_SECONDS: Epoch = 6;
/// The same for the files that the controllers start with. They do not serve meanwhile.
const START_LEAD_SECONDS: Epoch = 3;
/// And a second later for each this many bytes of [`weight`], which is about 100,000 changed rows.
const BYTES_A_SECOND: usize = 25_000_000;
/// A small plan weighs this much, which bounds the number of kept plans too.
pub(crate) const LEAST_BYTES: usize = 400_000;
/// Plans of amendments are handed out this far apart on average, and so many in a row at once.
const BETWEEN_PLANS: Duration = Duration::from_secs(1);
const AT_ONCE: u32 = 10;
/// A plan that is due later than this was dated by a wrong clock.
const LONGEST_LEAD_SECONDS: Epoch = 60;
/// A gathered plan is usually closed with five or six seconds to go. With so few, it is handed out all the same.
const OVERDUE_SECONDS: Epoch = 3;
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// How long a change waits for its date before its outcome is called unknown.
const DATED_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    Start,
    Reload,
    /// It differs from the plan before only in some rows' places.
    Move,
    Amendment,
}

/// About how many bytes a plan adds to each node's memory, beside the one before. It is the same on every machine.
pub(crate) fn weight(plan: &Plan, before: &Plan) -> usize {
    let rows = plan.customers.rows().differing(before.customers.rows()).filter_map(|(_, [_, row])| row);
    let is_alike = plan.members == before.members && plan.policy == before.policy;
    let rest = if is_alike { 0 } else { plan.footprint_of_settings() };
    LEAST_BYTES.max(rest + rows.map(|row| row.footprint()).sum::<usize>())
}

/// A committed plan, whose `from` is only the earliest that it may get, unless it is being gathered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting<P = Arc<Plan>> {
    pub(crate) plan: P,
    pub(crate) cause: Cause,
    /// The names that it gives to new customers. They stay given if it gives way to a later plan.
    pub(crate) newcomers: BTreeSet<String>,
    pub(crate) weight: usize,
    /// What the replicas have promised, if it has its date and takes in further amendments.
    pub(crate) gathers: Option<Undated>,
}

impl<P> Waiting<P> {
    fn with<Q>(self, plan: Q) -> Waiting<Q> {
        let Self { cause, newcomers, weight, gathers, .. } = self;
        Waiting { plan, cause, newcomers, weight, gathers }
    }
}

/// Each waiting plan is stored as its difference from the one before.
pub(crate) mod stored {
    use floodwall_model::Difference;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Waiting;

    pub(crate) fn serialize<S: Serializer>(all: &[Waiting], serializer: S) -> Result<S::Ok, S::Error> {
        let steps = Difference::chain(all.iter().map(|it| &it.plan));
        Vec::from_iter(all.iter().zip(steps).map(|(it, step)| it.clone().with(step))).serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Waiting>, D::Error> {
        let all = Vec::<Waiting<Difference>>::deserialize(deserializer)?;
        let plans = Difference::unchain(all.iter().map(|it| it.plan.clone()).collect());
        let plans = plans.ok_or(serde::de::Error::custom("the plans do not follow one another"))?;
        Ok(all.into_iter().zip(plans).map(|(it, plan)| it.with(plan)).collect())
    }
}

impl Waiting {
    pub(crate) fn new(plan: Plan, before: &Plan, cause: Cause, at: Time) -> Self {
        let weight = weight(&plan, before);
        let plan = Plan { from: earliest(weight, cause, at), ..plan }.into();
        Self { plan, cause, newcomers: BTreeSet::new(), weight, gathers: None }
    }

    pub(crate) fn undated(&self) -> Undated {
        self.gathers.unwrap_or(Undated { version: self.plan.version, from: self.plan.from })
    }

    /// Takes the place of the plan before it. The whole is a move or an amendment only if both are.
    fn absorb(mut self, earlier: Self) -> Self {
        self.newcomers.extend(earlier.newcomers);
        self.weight = self.weight.max(earlier.weight);
        if self.cause == Cause::Move {
            self.cause = earlier.cause;
        }
        self
    }

    fn dated(mut self, from: Epoch) -> Self {
        Arc::make_mut(&mut self.plan).from = from;
        self
    }

    /// Its date, given the replicas' promise and that of the plan before. Only an edit overtakes a plan that a wrong clock dated.
    fn date(&self, promised: Epoch, ahead: Epoch, at: Time) -> Epoch {
        let waits = self.cause == Cause::Move || ahead <= at.epoch() + LONGEST_LEAD_SECONDS;
        let own = earliest(self.weight, self.cause, at).max(self.plan.from).max(promised);
        if waits { own.max(ahead) } else { own }
    }
}

fn earliest(weight: usize, cause: Cause, at: Time) -> Epoch {
    let least = if cause == Cause::Start { START_LEAD_SECONDS } else { LEAD_SECONDS };
    at.epoch() + least + (weight / BYTES_A_SECOND) as Epoch
}

impl Registry {
    /// The plan that has its date, and is yet to be handed out.
    pub fn gathered(&self) -> Option<&Arc<Plan>> {
        self.waiting.first().filter(|it| it.gathers.is_some()).map(|it| &it.plan)
    }

    pub(crate) fn is_overdue(&self, now: Time) -> bool {
        self.gathered().is_some_and(|plan| plan.from - now.epoch() <= OVERDUE_SECONDS)
    }

    /// The plans as they will be once the gathered one is closed, unless another amendment joins it.
    pub(crate) fn with_gathered(&self, restored_in: Epoch) -> Option<Plans> {
        let (promised, mut closed) = (self.waiting.first()?.gathers?, self.clone());
        closed.date(promised, restored_in, Time::start_of(promised.from));
        closed.plans
    }

    /// Adds an amendment's plan. It joins the one that is being gathered, unless that one's date has come too near.
    pub(crate) fn wait(&mut self, new: Waiting, at: Time) {
        let is_open = |last: &mut Waiting| {
            last.gathers.is_some() && last.plan.from + 1 >= earliest(new.weight, new.cause, at)
        };
        let joined = match self.waiting.pop_if(is_open) {
            Some(last) => Waiting { gathers: last.gathers, ..new.dated(last.plan.from) }.absorb(last),
            None => new,
        };
        self.waiting.push(joined);
    }

    /// Takes the first so many waiting plans as one, with its date.
    fn take(&mut self, count: usize, promised: Undated, at: Time) -> Option<Waiting> {
        let ahead = self.dated()?.from;
        let all = self.waiting.drain(..count).reduce(|earlier, later| later.absorb(earlier))?;
        let from = if all.gathers.is_some() { all.plan.from } else { all.date(promised.from, ahead, at) };
        Some(all.dated(from))
    }

    /// The plan to hand out for a promise: the gathered one, or else the last up to that version.
    pub(crate) fn take_due(&mut self, promised: Undated, at: Time) -> Option<Waiting> {
        let count = self.waiting.partition_point(|it| it.undated().version <= promised.version);
        self.take(if self.gathered().is_some() { count.min(1) } else { count }, promised, at)
    }

    /// Dates the amendments that wait first, and begins to gather more with them.
    pub(crate) fn gather(&mut self, promised: Undated, at: Time) {
        let first = self.waiting.first().map(Waiting::undated).filter(|it| it.version <= promised.version);
        let count = self.waiting.iter().take_while(|it| it.cause == Cause::Amendment).count();
        // It is handed out up to a second later.
        if self.gathered().is_none()
            && let Some(first) = first
            && let Some(all) = self.take(count, promised, at.plus_ms(1000))
        {
            self.waiting.insert(0, Waiting { gathers: Some(first), ..all });
        }
    }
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
            let version = waiting.undated().version;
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
    // When the plans so far would all have been handed out, had they kept their distance.
    let mut busy_until: Option<Instant> = None;
    loop {
        drop(state.wait_for(|state| !state.registry.waiting.is_empty()).await);
        let (leads, now) = (handle.leader().as_ref() == Some(handle.name()), handle.0.clock.instant());
        let (gathered, are_amendments) = handle.registry(|it| {
            (
                it.waiting.first().and_then(|it| it.gathers),
                it.waiting.iter().all(|it| it.cause == Cause::Amendment),
            )
        });
        let is_early =
            are_amendments && busy_until.is_some_and(|until| until > now + BETWEEN_PLANS * AT_ONCE);
        match gathered.or_else(|| due(handle)).filter(|_| leads) {
            Some(plan) if !is_early => {
                busy_until = Some(
                    busy_until.map_or(now, |it| it.max(now)).min(now + BETWEEN_PLANS * AT_ONCE)
                        + BETWEEN_PLANS,
                );
                drop(handle.propose(Change::Date(plan)).await);
            }
            Some(plan) if gathered.is_none() => drop(handle.propose(Change::Gather(plan)).await),
            _ => {}
        }
        sleep(LOOK_EVERY).await;
    }
}

impl Handle {
    /// Returns once a majority know a committed revision's date, and puts that in. No filter is then sent against it.
    pub(crate) async fn await_date(&self, revision: Reloaded) -> Result<Reloaded, Error> {
        let (mut state, mut date) = (self.0.state.clone(), None);
        let dated = state.wait_for(|it| {
            date = it.registry.date_of(revision.version);
            date.is_some()
        });
        drop(timeout(DATED_WITHIN, dated).await);
        let from = date.ok_or(Unavailable::Interrupted)?.max(revision.from);
        // A plan that replaces the controllers' keys cuts them off from one another, so nobody could confirm it.
        let keeps_controllers = self.registry(|it| it.plans.clone()).is_some_and(|plans| {
            let [was, is] = [plans.at(self.now().epoch()), plans.newest()];
            was.with_role(Role::Controller).eq(is.with_role(Role::Controller))
        });
        if revision.changed && keeps_controllers {
            self.await_followers(Duration::ZERO).await?;
        }
        Ok(Reloaded { from, ..revision })
    }

    /// Returns once this controller has handed out the amendments that are being gathered, if they bear on something. Until
    /// then they are acknowledged, and not among its [plans](Self::plans).
    pub async fn await_gathered(&self, bears: impl FnOnce(&Plan, &Plan) -> bool) {
        let both = self.registry(|it| it.gathered().cloned().zip(it.dated().cloned()));
        if let Some((gathered, _)) = both.filter(|(gathered, dated)| bears(gathered, dated)) {
            let mut plans = self.0.plans.subscribe();
            let has_come =
                plans.wait_for(|it| it.as_ref().is_some_and(|it| it.newest().version >= gathered.version));
            drop(timeout(DATED_WITHIN, has_come).await);
        }
    }
}
