//! The rules in force, and what became of the others.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

const REMEMBERED: usize = 40_000;

#[derive(Clone, Default, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) version: u64,
    pub(crate) barrier: u64,
    pub(crate) settled_at: Time,
    pub(crate) installed_version: u64,
    pub(crate) paused: bool,
    pub(crate) abilities: Abilities,
    pub(crate) rules: BTreeMap<IpNet, Arc<Rule>>,
    pub(crate) alerts: BTreeMap<IpNet, Arc<Rule>>,
    pub(crate) alerts_raised: u64,
    pub(crate) past: BTreeMap<IpNet, Past>,
    pub(crate) forgotten_generation: u64,
    pub(crate) journal: Journal,
    pub(crate) tail: Tail,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Past {
    pub(crate) generation: u64,
    pub(crate) ended_at: Time,
    pub(crate) suppressed_until: Time,
    pub(crate) quiet_after: Option<u32>,
}

impl Ledger {
    pub(crate) fn apply(&mut self, command: &Command, at: Time, plan: &Plan) -> Option<Option<Arc<Rule>>> {
        match command {
            Command::Decide(decisions) => self.decide(decisions, at, plan),
            Command::AnswerV030(crossings) => self.replay_answers(crossings, at, plan),
            Command::Installed { version, rules } => self.installed(*version, rules),
            Command::Describe(details) => self.describe(details),
            Command::Quiet(ended) => self.expire(ended, at, &EndedBy::Quiet),
            Command::Evict(ended) => self.expire(ended, at, &EndedBy::Plan(Unblocked::Budget)),
            Command::Lift(_) | Command::FitV030(_) if self.paused => {}
            Command::Lift(rules) => self.note_each(rules, at, &Change::Lifted, plan),
            Command::Restore(rules) => self.note_each(rules, at, &Change::Restored, plan),
            Command::FitV030(rules) => self.replay_fit(*rules, at, plan),
            Command::Escalate(_) if self.paused => {}
            Command::Escalate(steps) | Command::StepDown(steps) => self.escalate(steps, at, plan),
            Command::Abilities(abilities) => self.abilities = *abilities,
            Command::SealWith(key) => _ = self.tail.seal_key.get_or_insert(*key),
            Command::Acknowledged(rules) => self.acknowledged(rules),
            Command::Peaked(rules) => self.peaked(rules, at),
            Command::Shared(rules) => self.shared(rules),
            Command::Narrow(rules) => self.narrow(rules, at),
            Command::Answered(alerts) => self.answered(alerts, at),
            Command::Block(block) => return self.block(block, at, plan).map(Some),
            Command::Replace(block) => return self.replace(block, at, plan).map(Some),
            Command::Withdraw(withdrawal) => return self.withdraw(withdrawal, at).map(Some),
            Command::Unsuppress(target) => self.unsuppress(*target, at)?,
            Command::Pause(paused) => {
                self.paused = *paused;
                self.raise_barrier(self.version);
            }
            Command::Hooked(news) => self.hooked(news, plan),
            Command::DateAlerts => {
                self.alerts_raised = self.alerts_raised.max(at.0.saturating_mul(1000).max(0) as u64);
            }
            Command::Delivered(progress) => self.journal.delivered(progress),
            Command::Outrank(other) => {
                if *other > self.version {
                    self.doubt_bans();
                }
                self.raise_barrier(*other);
            }
        }
        Some(None)
    }

    pub(crate) fn apply_plan(&mut self, plan: &Plan, at: Time) {
        self.raise_barrier(self.version);
        self.installed_version = 0;
        for rule in self.rules.clone().into_values() {
            let is_operators = matches!(rule.origin, Origin::Operator { .. });
            let permit =
                policy::permit(plan, rule.target()).map_err(Unblocked::Forbidden).and_then(|permit| {
                    let alert_only = !is_operators && (plan.policy.alert_only || permit.row.alert_only);
                    if alert_only { Err(Unblocked::AlertOnly) } else { Ok(permit) }
                });
            match permit {
                Ok(permit) => {
                    let filter = self.filter_at(rule.filter.step(), &permit, &rule.filter, &rule.origin);
                    if filter != rule.filter || permit.row.customer != rule.customer {
                        self.change(rule.target(), at, Change::Replanned, |rule| {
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

    pub(crate) fn has_suppression_in(&self, range: IpNet, now: Time) -> bool {
        let mut inside = self.past.range(range..).take_while(|(target, _)| range.contains(*target));
        inside.any(|(_, past)| past.suppressed_until > now)
    }

    pub(crate) fn rules_in(
        &self,
        targets: impl RangeBounds<IpNet>,
    ) -> impl DoubleEndedIterator<Item = &Rule> {
        self.rules.range(targets).map(|(_, rule)| &**rule)
    }

    pub(crate) fn past(&self, target: IpNet) -> Option<&Past> {
        self.past.get(&target)
    }

    pub(crate) fn answering(&self, target: IpNet) -> Option<&Arc<Rule>> {
        let mut around = target;
        loop {
            let (nearest, rule) = self.rules.range(..=around).next_back()?;
            let is_spared = || rule.filter.except.iter().any(|spared| spared.contains(&target));
            if !nearest.contains(&target) {
                around = enclosing(*nearest, target)?;
            } else if *nearest == target || (rule.origin == Origin::Cover && !is_spared()) {
                return Some(rule);
            } else {
                around = nearest.supernet()?;
            }
        }
    }

    pub(crate) fn next_id(&self, target: IpNet) -> RuleId {
        let generation = self.past(target).map_or(self.forgotten_generation, |past| past.generation);
        format!("r{:016x}", xxh3_64_with_seed(target.to_string().as_bytes(), generation)).into()
    }

    fn raise_barrier(&mut self, above: u64) {
        if after_restriction(above) > self.version {
            self.version = after_restriction(above);
            self.barrier = self.version;
        }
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

    fn describe(&mut self, details: &[(IpNet, Detail)]) {
        for (target, detail) in details {
            if let Some(rule) = self.rules.get_mut(target).filter(|rule| rule.detail == Detail::default()) {
                Arc::make_mut(rule).detail = detail.clone();
            }
        }
    }

    pub(crate) fn start(&mut self, mut rule: Rule) -> Arc<Rule> {
        let (target, at) = (rule.target(), rule.acknowledged_at);
        self.end_alert(target, at, EndedBy::Replaced(rule.id().clone()));
        self.version += 1;
        (rule.first_version, rule.version) = (self.version, self.version);
        let rule = Arc::new(rule);
        self.journal.record(EventKind::Start, at, &rule);
        self.rules.insert(target, rule.clone());
        rule
    }

    pub(crate) fn change(
        &mut self,
        target: IpNet,
        at: Time,
        change: Change,
        edit: impl FnOnce(&mut Rule),
    ) -> Option<Arc<Rule>> {
        let shared = self.rules.get_mut(&target)?;
        self.version += 1;
        let rule = Arc::make_mut(shared);
        edit(rule);
        rule.version = self.version;
        rule.note(at, change);
        self.journal.record(EventKind::Change, at, shared);
        Some(shared.clone())
    }

    pub(crate) fn end(&mut self, target: IpNet, at: Time, by: EndedBy) -> Option<Arc<Rule>> {
        let rule = self.rules.remove(&target)?;
        self.tail.notes.remove(&target);
        self.version = after_restriction(self.version);
        let past = Past {
            generation: self.version,
            ended_at: at,
            suppressed_until: match by {
                EndedBy::Operator { suppressed_until, .. } => suppressed_until,
                _ => Time::default(),
            },
            quiet_after: rule.hold_seconds.filter(|_| by == EndedBy::Quiet),
        };
        self.past.insert(target, past);
        if self.past.len() > REMEMBERED {
            self.forget_older_half(at);
        }
        Some(self.close(rule, at, by))
    }

    pub(crate) fn end_alert(&mut self, target: IpNet, at: Time, by: EndedBy) {
        if let Some(alert) = self.alerts.remove(&target) {
            self.close(alert, at, by);
        }
    }

    fn close(&mut self, mut shared: Arc<Rule>, at: Time, by: EndedBy) -> Arc<Rule> {
        let rule = Arc::make_mut(&mut shared);
        rule.note(at, Change::Ended(by.clone()));
        rule.ending = Some(Ending { at, by, version: self.version });
        self.journal.record(EventKind::End, at, &shared);
        shared
    }

    fn forget_older_half(&mut self, now: Time) {
        let mut generations: Vec<_> = self.past.values().map(|past| past.generation).collect();
        let middle = *generations.select_nth_unstable(REMEMBERED / 2).1;
        self.past.retain(|_, past| past.generation > middle || past.suppressed_until > now);
        self.version = after_restriction(self.version);
        self.forgotten_generation = self.version;
    }
}

/// The version after a change that can forbid a block. Those were counted above a version's low 16 bits.
fn after_restriction(version: u64) -> u64 {
    (version | 0xffff) + 1
}
