//! The leader's questions about where each flood comes from.
//!
//! A new flood is described from the samples that its replicas gathered to choose its matches, so collectors do nothing for
//! it. They are asked about a flood that was missed then, has grown, or may have moved, and those take turns. All that a new leader
//! needs to know is in the ledger.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use floodwall_controller::{Handle, Shards};
use floodwall_model::{Limit, RuleId, Selector, Time};
use floodwall_query::{Approach, Merit, Replicas};
use floodwall_rules::{Attack, Command, Description, EndedBy, Rule};
use floodwall_wire::query::{Glimpse, Reply, Request};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::describing::{calibrate, describe, flood_selectors};
use crate::driver::LISTEN_EVERY;
use crate::following::{Trail, shows_full_rates};
use crate::recorder::{BATCH, in_force};
use crate::{Atlas, Present};

/// How long after its detection a flood's onset is asked for. The replicas thin their samples later, and then forget them.
const ONSET_AGE_MS: std::ops::Range<i64> = 1700..10_000;
/// Until this long after a second's start, a replica cannot tell a collector that is current in it from one that is behind.
const VOUCHED_MS: i64 = 2200;
/// A later look is of the last three seconds, so only from this long after a proof has its flood filled them.
const FILLED_MS: i64 = 4000;
const ONSETS_AT_ONCE: usize = 64;
/// The pause between two rounds of the floods that go on.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(3);
/// Another replica is asked if the first takes this long.
const PATIENCE: Duration = Duration::from_millis(400);
/// How often a replica is asked while it waits for its collectors.
const POLLS: usize = 20;

/// Each has rounds of its own, so that no flood which lacks a description waits for those that have one.
#[derive(Clone, Copy)]
enum Reason {
    Growth,
    Move,
}

struct Inquirer<'a> {
    controller: &'a Handle,
    replicas: Replicas<Shards>,
    atlas: Arc<Mutex<Atlas>>,
}

pub(crate) async fn run(controller: &Handle, atlas: Arc<Mutex<Atlas>>) {
    atlas.lock().unwrap_or_else(PoisonError::into_inner).refresh();
    let inquirer = Inquirer { controller, replicas: Replicas::new(Shards(controller.clone())), atlas };
    tokio::join!(inquirer.follow_onsets(), inquirer.follow(Reason::Growth), inquirer.follow(Reason::Move));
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
                let own = self.rule_of(&attack).map(|rule| (rule.clone(), rule));
                let (flood, holder) = own.or_else(|| self.blocked_by_hand(&attack))?;
                let first = flood.evidence.as_ref().map(|it| it.span_end);
                let proved = attack.later_flood.map(|it| it.span_end).or(first)?;
                let is_wanted = holder.description.as_ref().is_none_or(|it| it.at < proved);
                is_wanted.then_some(async move { Some((holder, self.onset(&flood, proved).await?)) })
            });
            let onsets = join_all(rules.take(ONSETS_AT_ONCE)).await;
            self.commit(onsets.into_iter().flatten().collect()).await;
        }
    }

    /// An alert that has ended, and the operator's rule that took its place. A script can be quicker than a description.
    fn blocked_by_hand(&self, attack: &Attack) -> Option<(Arc<Rule>, Arc<Rule>)> {
        self.controller.peek(|ledger| {
            let rule = ledger
                .rule(attack.target)
                .filter(|it| it.evidence.is_none() && it.customer == attack.customer)?;
            let alert = ledger.history().find(|it| *it.id() == attack.rule)?;
            (alert.ending.as_ref()?.by == EndedBy::Replaced(rule.id().clone()))
                .then(|| (alert.clone(), rule.clone()))
        })
    }

    async fn onset(&self, rule: &Rule, proved: Time) -> Option<Description> {
        let glimpse = self.ask(rule, Some(proved)).await??;
        self.describe(&glimpse, &self.selectors(rule, &glimpse, false), proved)
    }

    async fn follow(&self, reason: Reason) {
        let mut trails = BTreeMap::<RuleId, Trail>::new();
        loop {
            sleep(BETWEEN_ROUNDS).await;
            let (mut serial, earlier) = (0, std::mem::take(&mut trails));
            while self.leads() {
                let attacks = self.next_attacks(&mut serial, BATCH);
                for attack in &attacks {
                    let Some(rule) = self.rule_of(attack) else { continue };
                    let mut trail = earlier.get(&attack.id).copied().unwrap_or_default();
                    self.look_again(rule, &mut trail, reason).await;
                    trails.insert(attack.id.clone(), trail);
                }
                if attacks.len() < BATCH {
                    break;
                }
                sleep(LISTEN_EVERY).await;
            }
        }
    }

    /// A look that fails leaves the trail as it was, so the next round tries again.
    async fn look_again(&self, rule: Arc<Rule>, trail: &mut Trail, reason: Reason) -> Option<()> {
        let (now, old) = (self.controller.now(), rule.description.as_deref());
        let (epoch, second) = self.controller.account().latest(rule.target(), now.epoch())?;
        let plans = self.controller.plans_or_files();
        let present = || Present::of(&rule, plans.at(now.epoch()), &self.controller.account(), now.epoch());
        let size = second.exported(rule.filter.stopped());
        let is_due = match reason {
            Reason::Growth => trail.has_grown(old, size),
            Reason::Move => trail.may_have_moved(old?, &present(), now),
        };
        (is_due && epoch > rule.proved_at().epoch()).then_some(())?;
        let (mut glimpse, present) = (self.glimpse(&rule).await?, present());
        let shows_all = shows_full_rates(&present);
        let is_full_rate = shows_all && glimpse.is_whole && now.ms_since(rule.proved_at()) >= FILLED_MS;
        let selectors = self.selectors(&rule, &glimpse, old.is_none() && shows_all);
        calibrate(&mut glimpse, &selectors, |classes| second.exported(classes));
        let new = self.describe(&glimpse, &selectors, now).map(|it| Description { is_full_rate, ..it });
        let news = new.filter(|new| old.is_none_or(|old| trail.prefers(old, new, &present)));
        self.commit(Vec::from_iter(news.map(|it| (rule.clone(), it))))
            .await
            .then(|| trail.handle_look(now, size))
    }

    /// Waits while a replica asks its collectors.
    async fn glimpse(&self, rule: &Rule) -> Option<Glimpse> {
        for _ in 0..POLLS {
            sleep(LISTEN_EVERY).await;
            if let Some(glimpse) = self.ask(rule, None).await? {
                return Some(glimpse);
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

    fn selectors(&self, rule: &Rule, glimpse: &Glimpse, is_blind: bool) -> Vec<Selector> {
        let (plans, target) = (self.controller.plans_or_files(), rule.target());
        let limit = plans.newest().customers.row_around(target).map_or(Limit::NONE, |row| row.limit(target));
        flood_selectors(&rule.filter, glimpse, limit, is_blind)
    }

    fn describe(&self, glimpse: &Glimpse, selectors: &[Selector], at: Time) -> Option<Description> {
        let plans = self.controller.plans_or_files();
        let mut atlas = self.atlas.lock().unwrap_or_else(PoisonError::into_inner);
        atlas.refresh();
        describe((glimpse, at), selectors, &plans.newest().policy.exporters, |source| atlas.home_of(source))
    }

    /// Says whether the ledger now has them.
    async fn commit(&self, news: Vec<(Arc<Rule>, Description)>) -> bool {
        let news = Vec::from_iter(news.into_iter().map(|(rule, it)| (rule.target(), rule.id().clone(), it)));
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
