//! Which targets a FastNetMon script should have banned.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_model::{Action, ManualMatch, Selector};
use floodwall_rules::{Event, Ledger, Rule};
use ipnet::IpNet;

use crate::members::Members;
use crate::reconciler::Wish;

pub(crate) struct Bans {
    /// The script takes prefixes, and not only addresses.
    takes_cidr: bool,
    members: Members,
    /// The hosts whose rules have only orders that a ban would undo.
    spared_hosts: BTreeSet<IpNet>,
}

impl Bans {
    pub(crate) fn new(takes_cidr: bool) -> Self {
        Self { takes_cidr, members: Members::default(), spared_hosts: BTreeSet::new() }
    }

    /// Returns the other targets that these events bear on. With none given, anything may have changed.
    pub(crate) fn follow(&mut self, ledger: &Ledger, events: Option<&[&Event]>) -> Vec<IpNet> {
        let changed = match events {
            Some(events) => Vec::from_iter(events.iter().map(|event| event.rule.target())),
            None => ledger.rules().map(|rule| rule.target()).chain(self.spared_hosts.clone()).collect(),
        };
        for host in changed.into_iter().filter(|target| is_host(*target)) {
            let is_spared = ledger.rule(host).is_some_and(|rule| !rule.is_lifted() && !self.bans(rule));
            _ = if is_spared { self.spared_hosts.insert(host) } else { self.spared_hosts.remove(&host) };
        }
        let bears_on_a_cover = |event: &&Event| {
            let target = event.rule.target();
            let mut around = std::iter::successors(target.supernet(), IpNet::supernet);
            !event.rule.is_alert() && (!is_host(target) || around.any(|net| self.members.wide.contains(&net)))
        };
        if events.is_some_and(|events| !events.iter().any(bears_on_a_cover))
            && !self.members.lacks_a_flood(ledger)
        {
            return Vec::new();
        }
        let before = std::mem::replace(&mut self.members, Members::of(ledger));
        before.replaced.keys().chain(self.members.replaced.keys()).copied().collect()
    }

    pub(crate) fn wish(&self, target: IpNet, is_banned: impl Fn(IpNet) -> bool, ledger: &Ledger) -> Wish {
        let own = ledger.rule(target).filter(|rule| self.bans(rule));
        let cover =
            self.cover(target, ledger).filter(|cover| !is_banned(cover.target()) || !self.bans(cover));
        let member = self.members.replaced.get(&target).map(|(member, _)| member);
        let stand_in =
            member.filter(|member| self.bans(member) && cover.is_some_and(|cover| !self.bans(cover)));
        match own.or(stand_in) {
            Some(rule) => Wish::On(rule.clone()),
            None if cover.is_some() => Wish::Wait,
            None => Wish::Off,
        }
    }

    /// The targets of the rules in force for which the script cannot be called.
    pub(crate) fn passed_over(&self, ledger: &Ledger) -> impl Iterator<Item = IpNet> {
        let rules =
            self.members.wide.iter().chain(&self.spared_hosts).filter_map(|target| ledger.rule(*target));
        rules.filter(|rule| !rule.is_lifted() && !self.bans(rule)).map(|rule| rule.target())
    }

    /// A script usually blackholes what it is given, so it hears of no prefix unless its operator has asked for that.
    pub(crate) fn takes(&self, target: IpNet) -> bool {
        self.takes_cidr || is_host(target)
    }

    /// A ban would hide a flood as well as any edge's filter, so it is lifted with that. It cannot spare part of a prefix, and
    /// would undo an operator's order for only part of a protocol, for a rate limit, or for a diversion.
    pub(crate) fn bans(&self, rule: &Rule) -> bool {
        let is_whole = |it: &ManualMatch| {
            it.selector == Selector::whole(it.selector.protocol)
                && it.action.is_none_or(|it| it == Action::Drop)
        };
        (!rule.filter.classes.is_empty() || rule.filter.ordered().iter().any(is_whole))
            && self.takes(rule.target())
            && !rule.is_alert()
            && !rule.is_lifted()
            && rule.filter.except.is_empty()
    }

    /// The cover that replaced a target's rule. If the history has forgotten that rule, any cover around it may have.
    fn cover<'a>(&self, target: IpNet, ledger: &'a Ledger) -> Option<&'a Arc<Rule>> {
        let cover = match self.members.replaced.get(&target) {
            _ if ledger.rule(target).is_some() => None,
            Some((_, cover)) => ledger.rule(*cover),
            None if self.members.remembered.contains(&target) => None,
            None => ledger.answering(target),
        };
        cover.filter(|cover| {
            !cover.is_lifted() && floodwall_model::touching(&cover.filter.except, target).is_empty()
        })
    }
}

pub(crate) fn is_host(target: IpNet) -> bool {
    target.prefix_len() == target.max_prefix_len()
}
