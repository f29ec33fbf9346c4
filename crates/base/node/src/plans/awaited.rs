//! The committed plans whose dates a replica has yet to learn.
//!
//! A date is committed like anything else, and so may come after the second that it names. Until then the replica cannot
//! tell which plan a window is to be counted under, so it promises to complete none that the date could reach.

use std::collections::BTreeMap;

use floodwall_model::Epoch;
use floodwall_wire::link::Undated;

/// The earliest second of each, by version.
#[derive(Clone, Debug, Default)]
pub struct AwaitedPlans(BTreeMap<u64, Epoch>);

impl AwaitedPlans {
    /// Says whether it is news.
    pub fn insert(&mut self, Undated { version, from }: Undated) -> bool {
        self.0.insert(version, from).is_none()
    }

    /// A plan settles the dates of all earlier versions too.
    pub fn handle_plan(&mut self, version: u64) {
        self.0.retain(|awaited, _| *awaited > version);
    }

    /// Whether a window may not become complete.
    pub fn holds(&self, epoch: Epoch) -> bool {
        self.0.values().any(|from| *from <= epoch)
    }

    pub fn iter(&self) -> impl Iterator<Item = Undated> {
        self.0.iter().map(|(&version, &from)| Undated { version, from })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_is_held_until_every_plan_that_could_reach_it_has_come() {
        let mut awaited = AwaitedPlans::default();
        let news =
            [(2, 100), (4, 105), (2, 100)].map(|(version, from)| awaited.insert(Undated { version, from }));
        assert_eq!(news, [true, true, false]);
        let held = [1, 3, 5].map(|version| {
            awaited.handle_plan(version);
            (90..110).find(|epoch| awaited.holds(*epoch))
        });
        assert_eq!(held, [Some(100), Some(105), None]);
    }
}
