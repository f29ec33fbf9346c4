//! Which of the senders that were missing in a second have come back soon after.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_account::{KEPT_SECONDS, short_gap};
use floodwall_model::Epoch;
use floodwall_wire::reading::Sender;

#[derive(Default)]
pub(super) struct Returns {
    /// By second and in order, the senders that were not heard, and whether each has come back.
    unheard: BTreeMap<Epoch, Vec<(Sender, bool)>>,
    /// The seconds that have gained a return.
    revised: BTreeSet<Epoch>,
}

impl Returns {
    pub(super) fn handle_second(&mut self, epoch: Epoch, mut unheard: Vec<Sender>) {
        unheard.sort_unstable();
        unheard.dedup();
        if self.unheard.get(&epoch).is_some_and(|known| known.iter().map(|(it, _)| it).eq(&unheard)) {
            return;
        }
        self.unheard.insert(epoch, unheard.into_iter().map(|it| (it, false)).collect());
        // True time can step either way.
        self.unheard.retain(|other, _| (other - epoch).abs() <= 2 * KEPT_SECONDS);
        self.revised.retain(|it| self.unheard.contains_key(it));
        let near = self.unheard.range(epoch - short_gap::LONGEST..=epoch + short_gap::LONGEST);
        let all =
            near.flat_map(|(second, all)| all.iter().enumerate().map(move |(at, it)| (*second, at, *it)));
        let back = all.filter(|(second, _, (sender, is_back))| !is_back && self.is_back(*sender, *second));
        for (second, at, _) in Vec::from_iter(back) {
            self.unheard.entry(second).and_modify(|all| all[at].1 = true);
            self.revised.insert(second);
        }
    }

    pub(super) fn has_returned(&self, sender: Sender, epoch: Epoch) -> bool {
        self.unheard.get(&epoch).is_some_and(|all| all.binary_search(&(sender, true)).is_ok())
    }

    pub(super) fn take_revised(&mut self) -> BTreeSet<Epoch> {
        std::mem::take(&mut self.revised)
    }

    /// A router is not heard while its collector is not. A collector shows nothing until the routers that it had are heard again.
    fn is_back(&self, sender: Sender, epoch: Epoch) -> bool {
        let collector = (sender.0, None);
        let before = (epoch - short_gap::LONGEST..epoch).rfind(|it| self.was_heard(collector, *it));
        let has_its_routers = |second: Epoch| {
            let mut own = self.unheard[&second].iter().filter(|(it, _)| it.0 == sender.0);
            own.all(|(router, _)| before.is_some_and(|before| !self.was_heard(*router, before)))
        };
        let was_heard = |second| {
            self.was_heard(collector, second)
                && if sender == collector { has_its_routers(second) } else { self.was_heard(sender, second) }
        };
        short_gap::around(epoch, was_heard).is_some()
    }

    fn was_heard(&self, sender: Sender, epoch: Epoch) -> bool {
        self.unheard.get(&epoch).is_some_and(|all| all.binary_search_by_key(&sender, |(it, _)| *it).is_err())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUTER: Sender = (1, Some(7));

    #[test]
    fn a_collector_has_returned_only_with_the_routers_that_it_had() {
        let (mut returns, collector, dead) = (Returns::default(), (1, None), (1, Some(8)));
        let seconds = [vec![dead], vec![collector], vec![ROUTER, dead], vec![dead]];
        for (epoch, unheard) in (0..).zip(seconds) {
            returns.handle_second(epoch, unheard);
            assert_eq!(returns.has_returned(collector, 1), epoch == 3);
        }
    }

    #[test]
    fn a_router_has_returned_once_it_and_its_collector_are_heard_after_a_short_gap() {
        for (gap, has_returned) in [(short_gap::LONGEST, true), (short_gap::LONGEST + 1, false)] {
            let mut returns = Returns::default();
            returns.handle_second(0, vec![]);
            (1..gap).for_each(|epoch| returns.handle_second(epoch, vec![ROUTER]));
            returns.handle_second(gap, vec![(1, None)]);
            assert!(!returns.has_returned(ROUTER, 1) && returns.take_revised().is_empty());
            returns.handle_second(gap + 1, vec![(1, Some(8))]);
            assert_eq!(returns.has_returned(ROUTER, 1), has_returned);
            assert_eq!(returns.take_revised().contains(&1), has_returned);
        }
    }
}
