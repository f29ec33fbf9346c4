//! Keeping a FastNetMon script's bans in line with the rules.
//!
//! Such a script is an edge that cannot be read. So the ledger notes each call before it is made and when it has ended,
//! and the leader calls the script wherever that record differs from what the rules want. A lost event, a failover or a
//! hook that was away can then leave no ban behind.
//!
//! A call that a former leader began may still be running, and may take effect after the opposite one. So that one is
//! repeated, at doubling intervals, for as long as a call is waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::Time;
use floodwall_rules::{Ban, EventKind, HookNews, Ledger, Rule, Strays};
use ipnet::IpNet;

use crate::members::Members;

/// Calls run one after another, unless one has waited this long. Then all that are due begin.
const PROMPT_MS: i64 = 1000;
const MOST_RUNNING: usize = 256;
/// A call that has run this long holds up no other, and is taken to have no further effect.
const LONGEST_MS: i64 = 600_000;
const FIRST_REPEAT_MS: i64 = 5000;
/// A rule that has come and gone gets its calls only if it began this lately.
const RECENT_MS: i64 = 10_000;

#[derive(Debug)]
pub(crate) struct Call {
    pub(crate) target: IpNet,
    /// The rule to ban for. `None` unbans.
    pub(crate) rule: Option<Arc<Rule>>,
    /// What the ledger must have before the call is made.
    pub(crate) record: Ban,
}

pub(crate) struct Bans {
    hook: String,
    /// The script takes prefixes, and not only addresses.
    takes_cidr: bool,
    /// Rules that the script has yet to hear of, even if they have ended.
    begun: BTreeMap<IpNet, Arc<Rule>>,
    /// Targets that version 0.4.0, which kept no record, banned and has yet to unban.
    unrecorded: BTreeSet<IpNet>,
    members: Members,
    due_since: BTreeMap<IpNet, Time>,
    /// The calls that this process has begun, until the ledger has their ends.
    running: BTreeMap<IpNet, Ban>,
}

impl Bans {
    pub(crate) fn new(hook: &str, takes_cidr: bool) -> Self {
        let (begun, unrecorded, members, due_since, running) = Default::default();
        Self { hook: hook.into(), takes_cidr, begun, unrecorded, members, due_since, running }
    }

    /// Takes in the events after `read`.
    pub(crate) fn handle_events(&mut self, ledger: &Ledger, read: u64, now: Time) {
        let mut started = BTreeSet::new();
        for event in ledger.events_after(read).filter(|event| !event.rule.is_alert()) {
            let target = event.rule.target();
            if event.kind == EventKind::Start {
                started.insert(target);
                if self.bans(&event.rule) && now.ms_since(event.at) < RECENT_MS {
                    self.begun.insert(target, event.rule.clone());
                }
            } else if !ledger.hooks().bans.contains_key(&self.hook)
                && ledger.progress().hooks.contains_key(&self.hook)
                && !started.contains(&target)
                && !self.begun.contains_key(&target)
                && (event.kind == EventKind::End || event.rule.is_lifted())
                && self.takes(target)
            {
                self.unrecorded.insert(target);
            }
        }
    }

    /// The calls to make now, in order.
    pub(crate) fn poll_calls(&mut self, ledger: &Ledger, now: Time) -> Vec<Call> {
        let none = BTreeMap::new();
        let record = ledger.hooks().bans.get(&self.hook).unwrap_or(&none);
        self.running.retain(|_, call| now.ms_since(call.called_at) < LONGEST_MS);
        self.begun.retain(|_, rule| now.ms_since(rule.acknowledged_at) < RECENT_MS);
        self.members.follow(ledger);
        let ruled = ledger.rules().map(|rule| rule.target()).chain(self.members.replaced.keys().copied());
        let others = record.keys().chain(self.begun.keys()).chain(&self.unrecorded).copied();
        let targets: BTreeSet<_> = ruled.chain(others).filter(|it| !self.running.contains_key(it)).collect();
        let mut calls: Vec<_> =
            targets.into_iter().filter_map(|target| self.call(target, record, ledger, now)).collect();

        let since = |call: &Call| (call.target, self.due_since.get(&call.target).copied().unwrap_or(now));
        self.due_since = calls.iter().map(since).collect();
        calls.sort_by_key(|call| {
            (self.due_since[&call.target], call.rule.as_ref().map(|rule| rule.first_version))
        });
        let has_waited = self.due_since.values().any(|since| now.ms_since(*since) >= PROMPT_MS);
        let is_slow = self.running.values().any(|call| now.ms_since(call.called_at) >= PROMPT_MS);
        let most = if has_waited || is_slow { MOST_RUNNING } else { 1 };
        calls.truncate(most.saturating_sub(self.running.len()));
        calls
    }

    /// The targets to call the script for after a restore: the `lost` ones, and all in the record if that `is_stale`.
    pub(crate) fn doubts(&self, ledger: &Ledger, is_stale: bool, lost: &[IpNet]) -> HookNews {
        let recorded =
            ledger.hooks().bans.get(&self.hook).filter(|_| is_stale).into_iter().flat_map(BTreeMap::keys);
        let targets = recorded.chain(lost.iter().filter(|target| self.takes(**target)));
        HookNews::Doubted(self.hook.clone(), targets.copied().collect())
    }

    pub(crate) fn handle_begun(&mut self, call: &Call) {
        self.begun.remove(&call.target);
        self.unrecorded.remove(&call.target);
        self.running.insert(call.target, call.record);
    }

    /// What the ledger should have for a call that has ended, unless it has been given up on.
    pub(crate) fn ending(&self, target: IpNet, record: Ban) -> Option<(IpNet, Option<Ban>)> {
        let is_kept = record.is_on || record.stray.is_some();
        let ended = is_kept.then_some(Ban { has_ended: true, ..record });
        (self.running.get(&target) == Some(&record)).then_some((target, ended))
    }

    pub(crate) fn handle_recorded(&mut self, target: IpNet) {
        self.running.remove(&target);
    }

    fn call(&self, target: IpNet, record: &BTreeMap<IpNet, Ban>, ledger: &Ledger, now: Time) -> Option<Call> {
        let last = record.get(&target);
        let was_on = last.map_or(self.unrecorded.contains(&target), |last| last.is_on);
        let own = ledger.rule(target).filter(|rule| self.bans(rule));
        let cover = self.unbanned_cover(target, record, ledger);
        let member = self.members.replaced.get(&target).map(|(member, _)| member);
        let stand_in =
            member.filter(|member| self.bans(member) && cover.is_some_and(|cover| !self.bans(cover)));
        let rule = own.or(stand_in).or(self.begun.get(&target).filter(|_| !was_on));
        if rule.is_none() && was_on && cover.is_some() {
            return None;
        }
        let is_on = rule.is_some();
        let like = |is_on| if is_on { Strays::Bans } else { Strays::Unbans };
        let unseen = last.filter(|last| !last.has_ended).map(|last| (like(last.is_on), last.called_at));
        let stray = (unseen.into_iter().chain(last.and_then(|last| last.stray)))
            .reduce(|new, old| (if new.0 == old.0 { new.0 } else { Strays::Both }, new.1.max(old.1)));
        let is_repeat_due = last.zip(stray).is_some_and(|(last, (strays, since))| {
            if strays == like(is_on) {
                // An unban's record is kept for a later ban's sake, and only a call's end takes it from the ledger.
                return !is_on && now.ms_since(since) >= LONGEST_MS;
            }
            now.ms_since(last.called_at) >= last.called_at.ms_since(since).max(FIRST_REPEAT_MS)
        });
        let stray = stray.filter(|(_, since)| now.ms_since(*since) < LONGEST_MS);
        let packets = rule.map(|rule| rule.measured().packets).or(last.map(|last| last.packets)).unwrap_or(0);
        let record = Ban { is_on, called_at: now, has_ended: false, packets, stray };
        (is_on != was_on || unseen.is_some() || is_repeat_due).then(|| Call {
            target,
            rule: rule.cloned(),
            record,
        })
    }

    /// The cover that replaced a target's rule, while that has no ban of its own. If the history has forgotten that rule,
    /// any cover around it may have.
    fn unbanned_cover<'a>(
        &self,
        target: IpNet,
        record: &BTreeMap<IpNet, Ban>,
        ledger: &'a Ledger,
    ) -> Option<&'a Arc<Rule>> {
        let cover = match self.members.replaced.get(&target) {
            _ if ledger.rule(target).is_some() => None,
            Some((_, cover)) => ledger.rule(*cover),
            None if self.members.remembered.contains(&target) => None,
            None => ledger.answering(target),
        };
        cover.filter(|cover| {
            !cover.is_lifted()
                && !cover
                    .filter
                    .except
                    .iter()
                    .any(|spared| target.contains(spared) || spared.contains(&target))
                && !record.get(&cover.target()).is_some_and(|ban| ban.is_on && ban.has_ended)
        })
    }

    /// A script usually blackholes what it is given, so it hears of no prefix unless its operator has asked for that.
    fn takes(&self, target: IpNet) -> bool {
        self.takes_cidr || target.prefix_len() == target.max_prefix_len()
    }

    /// A ban would hide a flood as well as any edge's filter, so it is lifted with that. It cannot spare part of a prefix.
    fn bans(&self, rule: &Rule) -> bool {
        self.takes(rule.target()) && !rule.is_lifted() && rule.filter.except.is_empty()
    }
}

#[cfg(test)]
mod tests;
