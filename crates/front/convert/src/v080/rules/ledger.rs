mod attacks;
mod automatic;
mod changes;
mod escalation;
mod hooks;
mod incidents;
pub(crate) mod notes;
mod notice;
mod operator;
mod seniority;
mod sightings;
mod vetoes;

pub(crate) use attacks::Attacks;
pub(crate) use automatic::ALERTS;
pub(crate) use hooks::{HookNews, Hooks};
pub(crate) use operator::MOST_ORDERS;
use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Abilities, Lineage, Matching, NodeName, Plan, Role, RuleId, Time, Volume};
use floodwall_wire::veto::Vetoes;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::v080::rules::journal::Journal;
use crate::v080::rules::prefix::enclosing;
use crate::v080::rules::verdict::alert_only;
use crate::v080::rules::{
    Change, Command, Description, EndedBy, Ending, EventKind, Origin, Refusal, Rule, Unblocked, policy,
};
const REMEMBERED: usize = 40_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    lineage: Lineage,
    version: u64,
    settled_at: Time,
    installed_version: u64,
    enforcers: Vec<NodeName>,
    vetoes: Vetoes,
    changes: changes::Changes,
    abilities: Abilities,
    rules: BTreeMap<IpNet, Arc<Rule>>,
    alerts: BTreeMap<IpNet, Arc<Rule>>,
    sightings: BTreeMap<IpNet, Arc<Rule>>,
    alerts_raised: u64,
    past: BTreeMap<IpNet, Past>,
    forgotten_generation: u64,
    journal: Journal,
    attacks: Attacks,
    tail: Box<notes::Tail>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Past {
    pub(crate) generation: u64,
    pub(crate) ended_at: Time,
    pub(crate) quiet_after: Option<u32>,
}

impl Ledger {
    pub(crate) fn apply(
        &mut self,
        command: &Command,
        at: Time,
        plan: &Plan,
    ) -> Result<Option<Arc<Rule>>, Refusal> {
        self.attacks.hand_over(at);
        match command {
            Command::HandOver => {}
            Command::Renew(attacks) => self.attacks.renew(attacks, at),
            Command::Decide(decisions) => self.decide(decisions, at, plan),
            Command::Installed { version, rules } => self.installed(*version, rules),
            Command::Describe(descriptions) => self.describe(descriptions),
            Command::Quiet(ended) => self.expire(ended, at, &EndedBy::Quiet),
            Command::Evict(_) if self.is_paused() => {}
            Command::Evict(ended) => self.expire(ended, at, &EndedBy::Plan(Unblocked::Budget)),
            Command::Lift(_) | Command::Sift(_) | Command::Inherit(_) if self.is_paused() => {}
            Command::Lift(rules) => self.note_each(rules, at, &Change::Lifted, plan),
            Command::Restore(rules) => self.note_each(rules, at, &Change::Restored, plan),
            Command::Escalate(_) if self.is_paused() => {}
            Command::Escalate(steps) | Command::StepDown(steps) => self.escalate(steps, at, plan),
            Command::Abilities(abilities) => self.set_abilities(*abilities, at),
            Command::SealWith(key) => _ = self.tail.seal_key.get_or_insert(*key),
            Command::Enlarge(rules) => self.enlarge(rules, at),
            Command::Acknowledged(rules) => self.acknowledged(rules),
            Command::StoodUntil(rules, until) => self.stood_until(rules, *until, plan),
            Command::Matched(attacks) => self.attacks.matched(attacks),
            Command::Peaked(rules) => self.peaked(rules, at),
            Command::Narrow(rules) => self.narrow(rules, at, plan),
            Command::Sift(rules) => self.sift(rules, at),
            Command::Inherit(rules) => self.inherit_orders(rules, at),
            Command::Notice(targets) => self.give_notice(targets, at),
            Command::Expire => self.expire_orders(at, plan),
            Command::Answered(alerts) => self.answered(alerts, at, plan),
            Command::Block(block) => return self.block(block, false, at, plan).map(Some),
            Command::Replace(block) => return self.block(block, true, at, plan).map(Some),
            Command::Withdraw(withdrawal) => return self.withdraw(withdrawal, at, plan).map(Some),
            Command::Unsuppress(target) => self.unsuppress(*target, at)?,
            Command::Pause(paused) => self.pause(*paused),
            Command::PauseHolds(version) => self.pause_holds(*version, at),
            Command::Dismiss(orphans) => self.dismiss(orphans, at),
            Command::Sight(all) => all.iter().for_each(|sighting| _ = self.sight(sighting, at, plan)),
            Command::Warn(news) => Arc::make_mut(&mut self.tail.warnings).apply(
                news,
                at,
                &mut self.alerts_raised,
                &mut self.journal,
            ),
            Command::Hooked(news) => self.hooked(news, plan),
            Command::Delivered(progress) => self.delivered(progress),
        }
        Ok(None)
    }

    pub(crate) fn begin_lineage(&mut self, lineage: Lineage, at: Time, plan: Option<&Plan>) {
        self.lineage = lineage;
        self.alerts_raised = self.alerts_raised.max(at.0.saturating_mul(1000).max(0) as u64);
        self.tail.seal_key = None;
        self.restore_hooks(at);
        plan.into_iter().for_each(|plan| self.expire_orders(at, plan));
    }

    pub(crate) fn apply_plan(&mut self, plan: &Plan, at: Time) {
        self.apply_plan_in(plan, &floodwall_model::EVERYWHERE, at);
    }

    pub(crate) fn apply_plan_in(&mut self, plan: &Plan, changed: &[IpNet], at: Time) {
        self.attacks.hand_over(at);
        self.review_sightings(plan, at);
        self.reassign_alerts(plan, at);
        let enforcers = || plan.with_role(Role::Enforcer).map(|member| &member.name);
        if enforcers().ne(&self.enforcers) {
            (self.enforcers, self.installed_version) = (enforcers().cloned().collect(), 0);
        }
        let is_touched = |target: &IpNet| !policy::touching(changed, *target).is_empty();
        for target in Vec::from_iter(self.rules.keys().copied().filter(is_touched)) {
            self.drop_spent_orders(target, at, plan);
            let Some(rule) = self.rule(target).cloned() else { continue };
            let is_operators = matches!(rule.origin, Origin::Operator { .. });
            let permit =
                policy::permit(plan, rule.target()).map_err(Unblocked::Forbidden).and_then(|permit| {
                    alert_only(plan, &permit).filter(|_| !is_operators).map_or(Ok(permit), Err)
                });
            match permit {
                Ok(permit) => {
                    self.review_hold(&rule, permit.row, plan);
                    let mut kept = rule.filter.clone();
                    if alert_only(plan, &permit).is_some() {
                        kept.set_matching(Matching::NONE);
                    }
                    let filter =
                        self.filter_at(rule.filter.step(), &permit, &kept, &rule.origin, &rule.orders);
                    if filter != rule.filter || permit.row.customer != rule.customer {
                        let is_kept = permit.row.customer == rule.customer;
                        let change = if is_kept { Change::Replanned } else { Change::Reassigned };
                        self.change(rule.target(), at, change, |rule| {
                            rule.filter = filter;
                            rule.customer.clone_from(&permit.row.customer);
                        });
                    }
                }
                Err(why) => drop(self.end(rule.target(), at, EndedBy::Plan(why))),
            }
        }
    }

    pub(crate) fn rules(&self) -> impl ExactSizeIterator<Item = &Arc<Rule>> {
        self.rules.values()
    }

    pub(crate) fn rule(&self, target: IpNet) -> Option<&Arc<Rule>> {
        self.rules.get(&target)
    }

    pub(crate) fn alerts(&self) -> impl ExactSizeIterator<Item = &Arc<Rule>> {
        self.alerts.values()
    }

    pub(crate) fn alert(&self, target: IpNet) -> Option<&Arc<Rule>> {
        self.alerts.get(&target)
    }

    pub(crate) fn alerts_in(&self, range: IpNet) -> impl Iterator<Item = &Arc<Rule>> {
        self.alerts
            .range(range..)
            .take_while(move |(target, _)| range.contains(*target))
            .map(|(_, alert)| alert)
    }

    pub(crate) fn abilities(&self) -> Abilities {
        self.abilities
    }

    pub(crate) fn past(&self, target: IpNet) -> Option<&Past> {
        self.past.get(&target)
    }

    pub(crate) fn answering(&self, target: IpNet) -> Option<&Arc<Rule>> {
        let mut around = target;
        loop {
            let (nearest, rule) = self.rules.range(..=around).next_back()?;
            let is_spared = || policy::is_spared(&rule.filter.except, target);
            if !nearest.contains(&target) {
                // Any rule that holds the target and sorts before this one holds this one too.
                around = enclosing(*nearest, target)?;
            } else if *nearest == target || (self.is_cover(rule) && !is_spared()) {
                return Some(rule);
            } else {
                around = nearest.supernet()?;
            }
        }
    }

    pub(crate) fn stopping(&self, target: IpNet, plan: &Plan) -> Option<&Arc<Rule>> {
        self.answering(target).filter(|rule| {
            rule.target() == target
                || (plan.customers.row_around(target))
                    .is_none_or(|row| rule.filter.action.allowed_bps() <= row.action.allowed_bps())
        })
    }

    pub(crate) fn is_cover(&self, rule: &Rule) -> bool {
        self.notes(rule.target()).is_cover(&rule.filter, &rule.origin)
    }

    pub(crate) fn next_id(&self, target: IpNet) -> RuleId {
        let generation = self.past(target).map_or(self.forgotten_generation, |past| past.generation);
        format!("r{:016x}", xxh3_64_with_seed(target.to_string().as_bytes(), generation ^ self.lineage.0))
            .into()
    }

    fn acknowledged(&mut self, rules: &[(IpNet, RuleId, Time)]) {
        for (target, id, at) in rules {
            if let Some(rule) =
                self.rules.get_mut(target).filter(|rule| rule.id() == id && rule.installed_at.is_none())
            {
                Arc::make_mut(rule).redate(*at);
            }
        }
    }

    fn stood_until(&mut self, rules: &[RuleId], until: Time, plan: &Plan) {
        let named = std::collections::BTreeSet::from_iter(rules);
        for rule in
            self.journal.history.iter_mut().rev().filter(|it| named.contains(it.id())).take(named.len())
        {
            Arc::make_mut(rule).postpone_end(until);
            self.attacks.postpone_end(rule, until, plan);
        }
        let untold = self.journal.recent_rules().filter(|it| it.ending.is_some() && named.contains(it.id()));
        untold.for_each(|rule| Arc::make_mut(rule).postpone_end(until));
    }

    fn peaked(&mut self, rules: &[(IpNet, RuleId, Volume)], at: Time) {
        for (target, id, dropped) in rules {
            if let Some(rule) = self.rules.get_mut(target).filter(|rule| rule.id() == id) {
                Arc::make_mut(rule).note_peak(at, *dropped);
            }
        }
    }

    fn installed(&mut self, version: u64, rules: &[(IpNet, Time)]) {
        self.installed_version = self.installed_version.max(version.min(self.version));
        for (target, at) in rules {
            if let Some(rule) = self.rules.get_mut(target)
                && rule.installed_at.is_none()
                && rule.first_version <= version
            {
                let rule = Arc::make_mut(rule);
                let at = rule.acknowledged_at.max(*at);
                rule.installed_at = Some(at);
                rule.note(at, Change::Installed);
            }
        }
    }

    fn describe(&mut self, descriptions: &[(IpNet, RuleId, Description)]) {
        for (target, id, new) in descriptions {
            let mut there = self.rules.get_mut(target).into_iter().chain(self.alerts.get_mut(target));
            let is_news = |old: &Arc<Description>| old.at < new.at || new.outgrows(old);
            if let Some(rule) = there.find(|it| it.id() == id && it.description.as_ref().is_none_or(is_news))
            {
                Arc::make_mut(rule).description = Some(new.clone().into());
            }
        }
    }

    fn start(&mut self, mut rule: Rule) -> Arc<Rule> {
        let (target, at) = (rule.target(), rule.acknowledged_at);
        self.end_alert(target, at, EndedBy::Replaced(rule.id().clone()));
        self.version += 1;
        [rule.first_version, rule.version, rule.revision] = [self.version; 3];
        rule.edge_kinds = self.abilities.kinds;
        rule.queue(None);
        self.enrol(&mut rule);
        self.touch(target, at);
        let rule = Arc::new(rule);
        self.journal.record(EventKind::Start, at, &rule);
        self.rules.insert(target, rule.clone());
        self.follow(&rule, at);
        rule
    }

    fn change(
        &mut self,
        target: IpNet,
        at: Time,
        change: Change,
        edit: impl FnOnce(&mut Rule),
    ) -> Option<Arc<Rule>> {
        let shared = self.rules.get_mut(&target)?;
        self.version += 1;
        let rule = Arc::make_mut(shared);
        let before = rule.filter.clone();
        edit(rule);
        rule.version = self.version;
        rule.queue(Some(&before));
        rule.note(at, change);
        self.journal.record(EventKind::Change, at, shared);
        let changed = shared.clone();
        self.touch(target, at);
        self.follow(&changed, at);
        Some(changed)
    }

    fn end(&mut self, target: IpNet, at: Time, by: EndedBy) -> Option<Arc<Rule>> {
        let rule = self.rules.remove(&target)?;
        self.tail.notes.remove(&target);
        self.version += 1;
        self.touch_end(target, rule.id().clone(), at);
        let past = Past {
            generation: self.version,
            ended_at: at,
            quiet_after: rule.hold_seconds.filter(|_| by == EndedBy::Quiet),
        };
        self.past.insert(target, past);
        // An operator's own rule can stand on a suppressed target.
        let standing = self.suppressed_until(target, at).unwrap_or_default();
        match by {
            // It had no fresh evidence behind it, so any that there is shows its flood to be back.
            EndedBy::Quiet => self.veto(target, at.plus_ms(-policy::FRESH_MS), standing, at),
            EndedBy::Operator { suppressed_until, .. } => self.veto(target, at, suppressed_until, at),
            _ => self.veto(target, at, standing, at),
        }
        if self.past.len() > REMEMBERED {
            self.forget_older_half();
        }
        Some(self.close(rule, at, by))
    }

    fn end_alert(&mut self, target: IpNet, at: Time, by: EndedBy) {
        if let Some(alert) = self.alerts.remove(&target) {
            self.touch(target, at);
            self.close(alert, at, by);
        }
    }

    fn close(&mut self, mut shared: Arc<Rule>, at: Time, by: EndedBy) -> Arc<Rule> {
        let rule = Arc::make_mut(&mut shared);
        rule.note(at, Change::Ended(by.clone()));
        rule.ending = Some(Ending { at, by, version: self.version });
        self.journal.record(EventKind::End, at, &shared);
        self.follow(&shared, at);
        shared
    }

    fn forget_older_half(&mut self) {
        let mut generations: Vec<_> = self.past.values().map(|past| past.generation).collect();
        let middle = *generations.select_nth_unstable(REMEMBERED / 2).1;
        self.past
            .retain(|target, past| past.generation > middle || self.vetoes.by_target.contains_key(target));
        self.version += 1;
        self.forgotten_generation = self.version;
    }
}
