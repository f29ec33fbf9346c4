//! How long plans are kept.
//!
//! Traffic belongs to the plan of its own second, and counts can wait an hour for their shard. So a plan goes only once a majority
//! of every shard's replicas have said that they will count none of its seconds again.

use std::convert::Infallible;
use std::time::Duration;

use floodwall_model::{Epoch, Plan, Time, UNSAVED_FOR};
use tokio::time::sleep;

use crate::dating::{LEAST_BYTES, weight};
use crate::state::Change;
use crate::{Handle, Registry, Rejection};

/// A plan is always kept while a window this recent was counted under it.
const KEEP_SECONDS: Epoch = 300;
/// Old plans go together at such intervals, since the oldest that is kept must be encoded whole.
const FORGET_EVERY: Epoch = 60;
/// Every node holds the kept plans in memory. Beyond two plans, the recent ones may take this many bytes together. So may all
/// that are not small.
const MOST_KEPT_BYTES: usize = 360_000_000;
const LOOK_EVERY: Duration = Duration::from_secs(5);

impl Registry {
    /// Fails if the recent plans would take too much memory with one more.
    pub(crate) fn check_room(&self, plan: &Plan, at: Time) -> Result<(), Rejection> {
        let Some((plans, newest)) = self.plans.as_ref().zip(self.newest()) else { return Ok(()) };
        let oldest = plans.at(at.epoch() - KEEP_SECONDS).version;
        let kept = self.weights.iter().filter(|(version, _)| *version > oldest).map(|(_, bytes)| *bytes);
        let taken: usize = kept.chain(self.waiting.iter().map(|it| it.weight)).sum();
        (taken == 0 || taken + weight(plan, newest) <= MOST_KEPT_BYTES)
            .then_some(())
            .ok_or(Rejection::TooFrequent)
    }

    /// The version of the oldest plan to keep, if the shards need those from a second on.
    fn oldest_to_keep(&self, needed_from: Epoch, at: Time) -> Option<u64> {
        let version_at = |epoch: Epoch| {
            Some(self.plans.as_ref()?.at(epoch.div_euclid(FORGET_EVERY) * FORGET_EVERY).version)
        };
        let mut taken = 0;
        let too_heavy = self.weights.iter().rev().find(|(_, bytes)| {
            taken += bytes.saturating_sub(LEAST_BYTES);
            taken > MOST_KEPT_BYTES
        });
        let needed = version_at(needed_from.max(at.epoch() - UNSAVED_FOR.as_secs() as Epoch))?;
        Some(too_heavy.map_or(needed, |it| it.0.max(needed)).min(version_at(at.epoch() - KEEP_SECONDS)?))
    }

    pub(crate) fn forget_plans(&mut self, needed_from: Epoch, at: Time) {
        if let Some((oldest, plans)) = self.oldest_to_keep(needed_from, at).zip(self.plans.as_mut()) {
            plans.keep_from(oldest);
            self.weights.retain(|(version, _)| *version > oldest);
        }
    }
}

/// The oldest second that some shard may still count. A replica that says nothing may count any.
fn needed_from(plan: &Plan, handle: &Handle) -> Epoch {
    let of_shard = |shard| {
        let health = plan.replicas(shard).filter_map(|it| handle.roster().get(&it.name));
        let mut seconds = Vec::from_iter(health.filter(|it| it.up).filter_map(|it| it.counts_from));
        seconds.sort_unstable();
        seconds.into_iter().nth_back(1).unwrap_or(Epoch::MIN)
    };
    (0..plan.shards).map(of_shard).min().unwrap_or(Epoch::MIN)
}

pub(crate) async fn forget_plans(handle: &Handle) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        let due = handle.registry(|registry| {
            let plans = registry.plans.as_ref()?;
            let before = needed_from(plans.newest(), handle);
            (registry.oldest_to_keep(before, handle.now())? > plans.oldest().version).then_some(before)
        });
        if let Some(before) = due.filter(|_| handle.leader().as_ref() == Some(handle.name())) {
            drop(handle.propose(Change::ForgetPlans(before)).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::link::Undated;

    use super::*;
    use crate::dating::Cause;

    const NOW: Epoch = 6000;

    /// Plan N takes effect in minute N.
    fn registry() -> Registry {
        let (mut registry, (customers, members, policy)) = (Registry::default(), Default::default());
        let plan = Plan { version: 0, from: 0, customers, shards: 1, members, policy };
        for at in (1..NOW / 60).map(|minute| Time::start_of(60 * minute)) {
            registry.adopt(plan.clone(), 0, Cause::Reload, at);
            registry.date(Undated { version: u64::MAX, from: 0 }, 0, at);
        }
        registry
    }

    fn oldest(mut registry: Registry, needed_from: Epoch) -> u64 {
        registry.forget_plans(needed_from, Time::start_of(NOW));
        registry.plans.unwrap().oldest().version
    }

    #[test]
    fn a_plan_is_kept_while_a_shard_may_count_its_seconds_from_five_minutes_to_an_hour() {
        assert_eq!([NOW, 4800, Epoch::MIN].map(|needed_from| oldest(registry(), needed_from)), [94, 79, 39]);
    }

    #[test]
    fn old_plans_that_would_fill_the_memory_go_all_the_same() {
        let mut registry = registry();
        registry.weights.iter_mut().for_each(|(_, bytes)| *bytes += MOST_KEPT_BYTES / 10);
        assert_eq!(oldest(registry, Epoch::MIN), 89);
    }
}
