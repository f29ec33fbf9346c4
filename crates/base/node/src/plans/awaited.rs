//! The committed plans whose dates a replica has yet to learn.
//!
//! A date is committed like anything else, and so may come after the second that it names. Until then the replica cannot
//! tell which plan a window is to be counted under, so it promises to complete none that the date could reach.
//!
//! Only a *closed* plan ends a promise. The newest that a node holds may still take in amendments whose commits are late.

use std::collections::BTreeMap;

use floodwall_model::{Epoch, Plans};
use floodwall_wire::link::Undated;

#[derive(Clone, Debug, Default)]
pub struct AwaitedPlans {
    /// The earliest second of each, by version.
    promises: BTreeMap<u64, Epoch>,
    /// The versions of the plan before the newest that is held, and of that one.
    held: (u64, u64),
    /// That of the newest plan which a controller has called closed.
    closed: u64,
    /// A closed plan of this version has been held. It settles the dates of all earlier versions too.
    settled: u64,
}

impl AwaitedPlans {
    /// Says whether it is news.
    pub fn insert(&mut self, Undated { version, from }: Undated) -> bool {
        version > self.settled && self.promises.insert(version, from).is_none()
    }

    pub fn handle_plans(&mut self, plans: &Plans) {
        self.held = (plans.iter().nth_back(1).map_or(0, |it| it.version), plans.newest().version);
        self.settled = self.settled.min(self.held.1);
        self.settle();
    }

    pub fn handle_closed(&mut self, version: u64) {
        if version >= self.held.1 {
            self.closed = version;
            self.settle();
        }
    }

    fn settle(&mut self) {
        let (before, newest) = self.held;
        self.settled = self.settled.max(if newest == self.closed { newest } else { before });
        self.promises.retain(|awaited, _| *awaited > self.settled);
    }

    /// Whether a window may not become complete.
    pub fn holds(&self, epoch: Epoch) -> bool {
        self.promises.values().any(|from| *from <= epoch)
    }

    pub fn iter(&self) -> impl Iterator<Item = Undated> {
        self.promises.iter().map(|(&version, &from)| Undated { version, from })
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Plan;

    use super::*;

    fn plans(versions: &[u64]) -> Plans {
        let (customers, members, policy) = Default::default();
        let plan = Plan { version: 0, from: 0, customers, shards: 1, members, policy };
        Plans::of(versions.iter().map(|&version| Plan { version, ..plan.clone() }.into())).unwrap()
    }

    fn first_held(awaited: &AwaitedPlans) -> Option<Epoch> {
        (90..110).find(|epoch| awaited.holds(*epoch))
    }

    #[test]
    fn a_window_is_held_until_every_plan_that_could_reach_it_has_come() {
        let mut awaited = AwaitedPlans::default();
        let news =
            [(2, 100), (4, 105), (2, 100)].map(|(version, from)| awaited.insert(Undated { version, from }));
        assert_eq!(news, [true, true, false]);
        let held = [1, 3, 5].map(|version| {
            awaited.handle_closed(version);
            awaited.handle_plans(&plans(&[version]));
            first_held(&awaited)
        });
        assert_eq!(held, [Some(100), Some(105), None]);
    }

    #[test]
    fn a_plan_that_may_take_in_more_amendments_ends_no_promise() {
        for last in [3, 4] {
            let mut awaited = AwaitedPlans::default();
            awaited.insert(Undated { version: 2, from: 100 });
            awaited.handle_closed(1);
            awaited.handle_plans(&plans(&[1, 3]));
            assert_eq!(first_held(&awaited), Some(100));
            awaited.handle_closed(last);
            assert_eq!(first_held(&awaited).is_some(), last != 3);
            awaited.handle_plans(&plans(&[1, last]));
            assert_eq!(first_held(&awaited), None);
        }
    }
}
