//! Whether a controller may send provisional filters. Nothing here does I/O.
//!
//! An edge applies the vetoes that it has, but it may be cut off together with the controller. So a controller asks the
//! others for their *assent* at every tick, and each answers with how far it has followed the log. An assent counts once the
//! asker has come as far, and filters need those of a majority. That takes no disk and no leader.
//!
//! A host's filter goes at once, on an assent that was asked for up to [`ASSENT_HOLDS`] before its proof came. In return, an
//! operator's pause or withdrawal is acknowledged only when no controller that lacks it can still hold such an assent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_rules::ASSENT_HOLDS;
use floodwall_wire::rules::{Assent, Reached};

/// A controller whose last assent is older than this no longer knows what became of its filters, and sends none.
const IN_TOUCH_FOR: Duration = Duration::from_secs(3);

/// What a controller judges by.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub(crate) reached: Reached,
    /// How many other controllers make a majority with it.
    pub(crate) others_needed: usize,
    /// It leads, or has the longest log of a majority. So one that has not caught up knows of nothing later.
    pub(crate) is_best_informed: bool,
}

#[derive(Debug)]
struct Given {
    asked_at: Instant,
    reached: Option<Reached>,
    holders: Vec<NodeName>,
}

#[derive(Debug, Default)]
pub(crate) struct Authority {
    /// An ask's number is its instant plus this, so that no answer to an earlier life is taken for one to this.
    salt: u64,
    asked_at: Option<Instant>,
    /// Each other controller's recent answers, oldest first.
    given: BTreeMap<NodeName, VecDeque<Given>>,
    /// When this controller last gave each its assent.
    gave: BTreeMap<NodeName, Instant>,
}

impl Authority {
    pub(crate) fn new(salt: u64) -> Self {
        Self { salt, ..Self::default() }
    }

    /// What to send the other controllers, unless they have been asked since `wanted_from`.
    pub(crate) fn poll_ask(&mut self, wanted_from: Instant, now: Instant) -> Option<Assent> {
        (self.asked_at < Some(wanted_from)).then(|| {
            self.asked_at = Some(now);
            Assent::Ask(self.salt.wrapping_add_signed(now.0))
        })
    }

    /// Returns the answer to an ask. `own` is set once this controller has caught up.
    pub(crate) fn handle_message(
        &mut self,
        from: NodeName,
        message: Assent,
        own: Option<Reached>,
        now: Instant,
    ) -> Option<Assent> {
        match message {
            Assent::Ask(ask) => {
                self.gave.insert(from, now);
                Some(Assent::Give { ask, reached: own, holders: self.holders(now).cloned().collect() })
            }
            Assent::Give { ask, reached, holders } => {
                let given = self.given.entry(from).or_default();
                given.push_back(Given {
                    asked_at: Instant(ask.wrapping_sub(self.salt) as i64),
                    reached,
                    holders,
                });
                given.retain(|it| it.asked_at <= now && now - it.asked_at < IN_TOUCH_FOR);
                None
            }
        }
    }

    /// When the latest assent of a majority was asked for. `None` while the controller is out of touch.
    pub(crate) fn assented(&self, standing: Standing, now: Instant) -> Option<Instant> {
        let is_reached = |it| Reached { dated: 0, ..it } <= standing.reached;
        let counts = |it: &&Given| it.reached.map_or(standing.is_best_informed, is_reached);
        let latest = self.given.values().filter_map(|given| Some(given.iter().rfind(counts)?.asked_at));
        let mut latest: Vec<_> = latest.chain([now]).collect();
        latest.sort_unstable();
        latest.into_iter().nth_back(standing.others_needed).filter(|asked_at| now - *asked_at < IN_TOUCH_FOR)
    }

    /// How far the other controllers are known to follow what this one had `reached`.
    pub(crate) fn following(&self, reached: Reached, others_needed: usize, now: Instant) -> Following {
        let latest = self.given.iter().filter_map(|(name, given)| Some((name, given.back()?)));
        let informed: BTreeMap<_, _> = latest.filter(|(_, given)| given.reached >= Some(reached)).collect();
        if informed.len() < others_needed {
            return Following::Minority;
        }
        let holders = informed.values().flat_map(|given| &given.holders).chain(self.holders(now));
        Following::Majority {
            laggards: holders.filter(|name| !informed.contains_key(name)).cloned().collect(),
        }
    }

    fn holders(&self, now: Instant) -> impl Iterator<Item = &NodeName> {
        self.gave.iter().filter(move |(_, at)| now - **at <= ASSENT_HOLDS).map(|(name, _)| name)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Following {
    Minority,
    /// No controller that is behind can get another assent. These may have one, and this controller may be among them.
    Majority {
        laggards: Vec<NodeName>,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: i64) -> Instant {
        Instant(ms * 1000)
    }

    fn reached(rules: u64) -> Reached {
        Reached { rules, plan: 1, dated: 1 }
    }

    fn standing(rules: u64, others_needed: usize) -> Standing {
        Standing { reached: reached(rules), others_needed, is_best_informed: false }
    }

    /// Asks at that time, and gets the answer of a controller with this version of the rule set.
    fn exchange(asker: &mut Authority, other: &str, rules: Option<u64>, at: Instant) {
        let ask = asker.poll_ask(at, at).unwrap();
        let answer = Authority::new(1).handle_message("me".into(), ask, rules.map(reached), ms(0)).unwrap();
        asker.handle_message(other.into(), answer, None, at);
    }

    #[test]
    fn an_assent_counts_once_the_asker_has_come_as_far_and_until_it_is_out_of_touch() {
        let mut authority = Authority::new(7);
        exchange(&mut authority, "b", Some(5), ms(100));
        exchange(&mut authority, "b", Some(6), ms(200));
        let assented = [4, 5, 6].map(|rules| authority.assented(standing(rules, 1), ms(300)));
        assert_eq!(assented, [None, Some(ms(100)), Some(ms(200))]);
        assert_eq!(authority.assented(standing(6, 1), ms(3200)), None);
    }

    #[test]
    fn of_five_controllers_the_earlier_of_two_assents_counts() {
        let mut authority = Authority::new(7);
        exchange(&mut authority, "b", Some(5), ms(100));
        assert_eq!(authority.assented(standing(5, 2), ms(300)), None);
        exchange(&mut authority, "c", Some(5), ms(200));
        assert_eq!(authority.assented(standing(5, 2), ms(300)), Some(ms(100)));
    }

    #[test]
    fn a_controller_that_has_not_caught_up_assents_only_to_the_best_informed() {
        let mut authority = Authority::new(7);
        exchange(&mut authority, "b", None, ms(100));
        let best = Standing { is_best_informed: true, ..standing(5, 1) };
        assert_eq!([standing(5, 1), best].map(|it| authority.assented(it, ms(300))), [None, Some(ms(100))]);
    }

    #[test]
    fn an_answer_to_an_earlier_life_is_no_assent() {
        let ask = Authority::new(1 << 40).poll_ask(ms(100), ms(100)).unwrap();
        let answer = Authority::new(1).handle_message("me".into(), ask, Some(reached(5)), ms(0)).unwrap();
        let mut restarted = Authority::new(7);
        restarted.handle_message("b".into(), answer, None, ms(200));
        assert_eq!(restarted.assented(standing(5, 1), ms(200)), None);
    }
}
