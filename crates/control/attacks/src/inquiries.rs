//! The leader's questions about where each flood comes from.
//!
//! A new flood is described from the samples that its replicas gathered to choose its matches, so collectors do nothing for
//! it. Only a flood that was missed then, or has since grown, has them asked, and those take turns. All that a new leader
//! needs to know is in the ledger.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use floodwall_controller::{Handle, Shards};
use floodwall_model::{RuleId, Time, Volume};
use floodwall_query::{Approach, Merit, Replicas};
use floodwall_rules::{Attack, Command, Description, Rule};
use floodwall_wire::query::{Glimpse, Reply, Request};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::Atlas;
use crate::describing::describe;
use crate::driver::LISTEN_EVERY;
use crate::recorder::{BATCH, in_force};

/// How long after its detection a flood's onset is asked for. The replicas thin their samples later, and then forget them.
const ONSET_AGE_MS: std::ops::Range<i64> = 1700..10_000;
/// Until this long after a second's start, a replica cannot tell a collector that is current in it from one that is behind.
const VOUCHED_MS: i64 = 2200;
const ONSETS_AT_ONCE: usize = 64;
/// The pause between two rounds of the floods that go on.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(3);
/// Another replica is asked if the first takes this long.
const PATIENCE: Duration = Duration::from_millis(400);
/// How often a replica is asked while it waits for its collectors.
const POLLS: usize = 20;

struct Inquirer<'a> {
    controller: &'a Handle,
    replicas: Replicas<Shards>,
    atlas: Mutex<Atlas>,
}

pub(crate) async fn run(controller: &Handle, mut atlas: Atlas) {
    atlas.refresh();
    let inquirer =
        Inquirer { controller, replicas: Replicas::new(Shards(controller.clone())), atlas: atlas.into() };
    tokio::join!(inquirer.follow_onsets(), inquirer.follow_growth());
}

/// When to ask for the onset of a flood.
fn due_at(detected_at: Time) -> Time {
    detected_at.plus_ms(ONSET_AGE_MS.start).max(Time::start_of(detected_at.epoch()).plus_ms(VOUCHED_MS))
}

impl Inquirer<'_> {
    fn leads(&self) -> bool {
        self.controller.leader().as_ref() == Some(self.controller.name())
    }

    /// Up to so many attacks that have changed since a serial number, which is moved past them.
    fn next_attacks(&self, serial: &mut u64, most: usize) -> Vec<Arc<Attack>> {
        self.controller.peek(|ledger| {
            let changed = ledger.attacks().changed_after(*serial).take(most);
            changed.inspect(|(number, _)| *serial = *number).map(|(_, attack)| attack.clone()).collect()
        })
    }

    fn rule_of(&self, attack: &Attack) -> Option<Arc<Rule>> {
        // A sighting's traffic is in no replica's samples.
        let is_open = attack.ended_at.is_none() && !attack.is_sighting;
        is_open.then(|| self.controller.peek(|ledger| in_force(ledger, attack).cloned()))?
    }

    async fn follow_onsets(&self) {
        let (mut serial, mut waiting) = (0, BTreeMap::new());
        loop {
            sleep(LISTEN_EVERY).await;
            if !self.leads() {
                continue;
            }
            let now = self.controller.now();
            let changed = self.next_attacks(&mut serial, 16 * BATCH).into_iter();
            waiting.extend(changed.map(|attack| ((due_at(attack.detected_at()), attack.id.clone()), attack)));
            let due = waiting.extract_if(..(now, RuleId::default()), |_, _| true);
            let due = due.filter(|(_, attack)| ONSET_AGE_MS.contains(&now.ms_since(attack.detected_at())));
            let rules = due.filter_map(|(_, attack)| {
                let rule = self.rule_of(&attack).filter(|it| it.description.is_none())?;
                let first = rule.evidence.as_ref().map(|it| it.span_end);
                Some((rule, attack.later_flood.map(|it| it.span_end).or(first)?))
            });
            let rules = Vec::from_iter(rules.take(ONSETS_AT_ONCE));
            let glimpses = join_all(rules.into_iter().map(|(rule, proved)| self.onset(rule, proved))).await;
            self.commit(glimpses.into_iter().flatten().collect()).await;
        }
    }

    async fn onset(&self, rule: Arc<Rule>, proved: Time) -> Option<(Arc<Rule>, Glimpse, Time)> {
        let glimpse = self.ask(&rule, Some(proved)).await??;
        Some((rule, glimpse, proved))
    }

    async fn follow_growth(&self) {
        // What the account showed of each flood when the collectors were last asked about it.
        let mut asked_at = BTreeMap::<RuleId, Volume>::new();
        loop {
            sleep(BETWEEN_ROUNDS).await;
            let (mut serial, earlier) = (0, std::mem::take(&mut asked_at));
            while self.leads() {
                let attacks = self.next_attacks(&mut serial, BATCH);
                for rule in Vec::from_iter(attacks.iter().filter_map(|attack| self.rule_of(attack))) {
                    let before = earlier.get(rule.id()).copied();
                    let size = self.look_again(&rule, before.unwrap_or_default()).await.or(before);
                    asked_at.extend(size.map(|size| (rule.id().clone(), size)));
                }
                if attacks.len() < BATCH {
                    break;
                }
                sleep(LISTEN_EVERY).await;
            }
        }
    }

    /// Describes a flood that has outgrown both its description and `before`. Returns its size if it has.
    async fn look_again(&self, rule: &Arc<Rule>, before: Volume) -> Option<Volume> {
        let now = self.controller.now();
        let (epoch, second) = self.controller.account().latest(rule.target(), now.epoch())?;
        let size = second.seen(rule.filter.stopped()).least;
        let known = rule.description.iter().fold(before, |most, it| most.larger(it.total));
        if epoch <= rule.proved_at().epoch() || size.within(known.times(Description::LARGER)) {
            return None;
        }
        for _ in 0..POLLS {
            sleep(LISTEN_EVERY).await;
            if let Some(glimpse) = self.ask(rule, None).await? {
                return self.commit(vec![(rule.clone(), glimpse, now)]).await.then_some(size);
            }
        }
        None
    }

    /// `None` if no replica can answer, and `Some(None)` while one is asking its collectors.
    async fn ask(&self, rule: &Rule, proved: Option<Time>) -> Option<Option<Glimpse>> {
        let epoch = proved.unwrap_or(self.controller.now()).epoch();
        let shard = self.controller.plans()?.at(epoch).shard_for(rule.target())?;
        let judge = |reply| match reply {
            Reply::Glimpse(glimpse) if glimpse.is_some() || proved.is_none() => {
                Some((Merit::Enough, glimpse))
            }
            _ => None,
        };
        let (request, approach) = (
            Request::Glimpse(rule.target(), proved),
            Approach::OneFirst { patience: PATIENCE, replica: None },
        );
        Some(self.replicas.ask(shard, &request, approach, judge).await.ok()??.0)
    }

    /// Says whether the ledger now has all that these glimpses can tell it.
    async fn commit(&self, glimpses: Vec<(Arc<Rule>, Glimpse, Time)>) -> bool {
        let mut news = Vec::new();
        if !glimpses.is_empty() {
            let plans = self.controller.plans_or_files();
            let mut atlas = self.atlas.lock().unwrap_or_else(PoisonError::into_inner);
            atlas.refresh();
            news.extend(glimpses.iter().filter_map(|(rule, glimpse, at)| {
                let routers = &plans.newest().policy.exporters;
                let new = describe((glimpse, *at), &rule.filter, routers, |source| atlas.home_of(source))?;
                new.is_news_to(rule).then(|| (rule.target(), rule.id().clone(), new))
            }));
        }
        news.is_empty() || self.controller.command(Command::Describe(news)).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_onset_is_asked_for_after_the_next_second_has_ended_and_before_a_page_stops_waiting() {
        for at in (100_000..101_000).map(Time) {
            assert!(due_at(at).epoch() > at.epoch() + 1 && due_at(at).ms_since(at) < 2500, "{at:?}");
        }
    }
}
