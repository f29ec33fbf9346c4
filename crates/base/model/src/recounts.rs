//! When plans changed what is counted.
//!
//! Replicas and collectors that are cut off from the controllers go on counting by a plan that has been replaced. By the
//! time that they return, the plans which they missed may be forgotten. So every plan carries this short history.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Plan};

/// That is a week if every minute has a change, in about 200 kB.
const MOST_MINUTES: usize = 7 * 1440;

/// The plans that began in one minute, and counted otherwise than those before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recount {
    pub minute: Epoch,
    /// A bit for each second in which one began.
    seconds: u64,
    /// That of the last of them.
    pub version: u64,
}

impl Plan {
    /// Oldest first.
    pub fn recounts(&self) -> impl DoubleEndedIterator<Item = &Recount> {
        self.customers.recounts.values()
    }

    /// With a history that an earlier release stored.
    pub fn with_history(mut self, recounts: Vec<Recount>, eras: Vec<crate::Era>) -> Self {
        self.customers.recounts = recounts.into_iter().map(|it| (it.version, it)).collect();
        self.customers.eras = eras.into_iter().map(|it| (*it.versions.start(), it)).collect();
        self
    }

    /// Takes over the history of the plan that it replaces. Its own version and first second must be set.
    pub fn following(mut self, earlier: &Self) -> Self {
        self.follow_eras(earlier);
        self.customers.recounts = earlier.customers.recounts.clone();
        if self.counting() != earlier.counting() {
            let (all, second) = (&mut self.customers.recounts, self.from.rem_euclid(60));
            let minute = self.from - second;
            let last = all.values().next_back().copied();
            let before = last.filter(|last| last.minute == minute && last.seconds < 2 << second);
            let seconds = before.and_then(|last| all.remove(&last.version)).map_or(0, |last| last.seconds);
            all.insert(
                self.version,
                Recount { minute, seconds: seconds | 1 << second, version: self.version },
            );
            let oldest = all.iter().next().filter(|_| all.len() > MOST_MINUTES).map(|(version, _)| *version);
            oldest.and_then(|version| all.remove(&version));
        }
        self
    }

    /// Whether it, or a plan before it, changed what is counted after this second.
    pub fn has_recounted_since(&self, epoch: Epoch) -> bool {
        let last = |it: &Recount| it.minute + Epoch::from(it.seconds.checked_ilog2().unwrap_or(0));
        self.recounts().next_back().is_some_and(|it| last(it) > epoch)
    }

    /// The first second that an earlier plan, with this version and first second, would count wrongly.
    pub fn outdates(&self, version: u64, from: Epoch) -> Option<Epoch> {
        let later = self.recounts().rev().take_while(|recount| recount.version > version);
        let first = |&Recount { minute, seconds, .. }: &Recount| {
            let is_later = |second: &Epoch| minute + second > from || seconds >> second == 1;
            (0..60).filter(|second| seconds >> second & 1 == 1).find(is_later).map(|second| minute + second)
        };
        later.filter_map(first).min()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::{Plan, Policy};

    proptest! {
        #[test]
        fn the_newest_plan_alone_tells_from_when_each_earlier_one_is_outdated(
            steps in prop::collection::vec((1..90_i64, any::<bool>()), 1..30),
        ) {
            let (customers, policy) = (Vec::new().into(), Policy::default());
            let mut plans = vec![Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy }];
            for (wait, recounts) in &steps {
                let last = plans.last().unwrap();
                let mut next = Plan { version: last.version + 1, from: last.from + wait, ..last.clone() };
                next.policy.exporters.allowed.extend(recounts.then(ipnet::IpNet::default));
                plans.push(next.following(last));
            }
            for (at, plan) in plans.iter().enumerate() {
                let first = plans[at..].iter().find(|later| later.counting() != plan.counting());
                prop_assert_eq!(plans.last().unwrap().outdates(plan.version, plan.from), first.map(|it| it.from));
            }
        }
    }
}
