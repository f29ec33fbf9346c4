use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_model::{Epoch, Plan, Time};
use floodwall_wire::link::Undated;
use serde::{Deserialize, Serialize};

use crate::v080::controller::Registry;
const LEAD_SECONDS: Epoch = 6;
const START_LEAD_SECONDS: Epoch = 3;
const BYTES_A_SECOND: usize = 25_000_000;
const LEAST_BYTES: usize = 400_000;
const LONGEST_LEAD_SECONDS: Epoch = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    Start,
    Reload,
    Move,
    Amendment,
}

pub(crate) fn weight(plan: &Plan, before: &Plan) -> usize {
    let rows = plan.customers.rows().differing(before.customers.rows()).filter_map(|(_, [_, row])| row);
    let is_alike = plan.members == before.members && plan.policy == before.policy;
    let rest = if is_alike { 0 } else { plan.footprint_of_settings() };
    LEAST_BYTES.max(rest + rows.map(|row| row.footprint()).sum::<usize>())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Waiting<P = Arc<Plan>> {
    pub(crate) plan: P,
    pub(crate) cause: Cause,
    pub(crate) newcomers: BTreeSet<String>,
    pub(crate) weight: usize,
    pub(crate) gathers: Option<Undated>,
}

impl<P> Waiting<P> {
    fn with<Q>(self, plan: Q) -> Waiting<Q> {
        let Self { cause, newcomers, weight, gathers, .. } = self;
        Waiting { plan, cause, newcomers, weight, gathers }
    }
}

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
    pub(crate) fn gathered(&self) -> Option<&Arc<Plan>> {
        self.waiting.first().filter(|it| it.gathers.is_some()).map(|it| &it.plan)
    }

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

    fn take(&mut self, count: usize, promised: Undated, at: Time) -> Option<Waiting> {
        let ahead = self.dated()?.from;
        let all = self.waiting.drain(..count).reduce(|earlier, later| later.absorb(earlier))?;
        let from = if all.gathers.is_some() { all.plan.from } else { all.date(promised.from, ahead, at) };
        Some(all.dated(from))
    }

    pub(crate) fn take_due(&mut self, promised: Undated, at: Time) -> Option<Waiting> {
        let count = self.waiting.partition_point(|it| it.undated().version <= promised.version);
        self.take(if self.gathered().is_some() { count.min(1) } else { count }, promised, at)
    }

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
