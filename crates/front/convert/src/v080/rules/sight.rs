use std::fmt;

use floodwall_model::{Action, Filter, Match, Mitigation, Protocol, RuleId, Selector, Time};
use ipnet::IpNet;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::v080::rules::policy::{self, Permit};
use crate::v080::rules::{Ledger, Measure, Refusal, Rule};
const OF_REVIEW: u64 = 1 << 52;
const OF_RULE: u64 = (1 << 20) - 1;
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Override {
    pub(crate) rule: RuleId,
    pub(crate) target: IpNet,
    pub(crate) limited: Match,
    pub(crate) action: Action,
    pub(crate) is_whole: bool,
}

impl fmt::Display for Override {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = if self.action == Action::Drop { "drops" } else { "has a lower limit for" };
        let part = if self.is_whole { "all" } else { "some" };
        write!(f, "the rule on {} {verb} {part} of {}", self.target, self.limited.selector)
    }
}

pub(crate) struct Sight<'a> {
    pub(crate) ledger: &'a Ledger,
    pub(crate) permit: &'a Permit<'a>,
    pub(crate) at: Time,
}

pub(crate) fn wider_rules(ledger: &Ledger, target: IpNet) -> impl Iterator<Item = &Rule> {
    let around = std::iter::successors(target.supernet(), IpNet::supernet).filter_map(|net| ledger.rule(net));
    around
        .map(|rule| &**rule)
        .filter(move |rule| !policy::is_spared(&policy::untouched(&rule.filter), target))
}

fn matches_inside(wider: &Filter, target: IpNet) -> impl Iterator<Item = Match> {
    let all = (!policy::is_spared(&wider.except, target)).then(|| wider.shown_matches());
    let reach = wider.reach().filter(|it| !policy::touching(&it.prefixes, target).is_empty());
    all.into_iter().flatten().chain(reach.into_iter().flat_map(|it| it.matches.clone()))
}

pub(crate) fn overrides(
    ledger: &Ledger,
    target: IpNet,
    matches: impl Iterator<Item = Match>,
) -> Vec<Override> {
    let strongest = |limited: Match| {
        let all = wider_rules(ledger, target).flat_map(|rule| {
            let stricter = matches_inside(&rule.filter, target).filter(move |it| {
                it.action.allowed_bps() < limited.action.allowed_bps()
                    && it.selector.and(limited.selector).is_some()
            });
            stricter.map(move |it| Override {
                rule: rule.id().clone(),
                target: rule.target(),
                limited,
                action: it.action,
                is_whole: it.holds(limited)
                    && policy::matches_at(&rule.filter, target, ledger.abilities().kinds).contains(&it),
            })
        });
        all.min_by_key(|it| (!it.is_whole, it.action.allowed_bps()))
    };
    matches.filter(|it| it.action != Action::Drop).filter_map(strongest).collect()
}

impl Sight<'_> {
    pub(crate) fn overrides(&self, asked: &[Measure]) -> Vec<Override> {
        let matches = asked.iter().filter_map(|it| it.as_match(self.permit.row.action));
        overrides(self.ledger, self.permit.target, matches)
    }

    pub(crate) fn revision(&self, asked: Option<&[Measure]>) -> u64 {
        let Self { ledger, permit: Permit { target, row, except, .. }, at } = *self;
        let of_rule = |it: &Rule| (it.id().clone(), it.exact_revision(), it.filter.step(), it.filter.action);
        let rule = ledger.rule(*target);
        let steps = [Mitigation::Divert, Mitigation::Blackhole].map(|it| ledger.abilities().has(it));
        // How far an order reaches into the spared ranges does not depend on what it matches.
        let any = Match { selector: Selector::whole(Protocol::Udp), action: Action::Drop };
        let reached = self.permit.reach(vec![any]).map(|it| it.prefixes);
        let owner = (&row.customer, row.prefix, row.action, row.escalation, steps, &except[..], reached);
        let wider = asked.map(|it| self.overrides(it));
        let wider = wider.ok_or_else(|| Vec::from_iter(wider_rules(ledger, *target).map(of_rule)));
        let shown = (target, owner, rule.map(|it| of_rule(it)), ledger.suppressed_until(*target, at), wider);
        let digest = xxh3_64(&postcard::to_stdvec(&shown).expect("replicated types have a postcard form"));
        OF_REVIEW | (digest % OF_REVIEW) & !OF_RULE | rule.map_or(0, |it| it.exact_revision() & OF_RULE)
    }

    pub(crate) fn check(&self, seen: Option<u64>, asked: &[Measure]) -> Result<(), Refusal> {
        let (target, Some(seen)) = (self.permit.target, seen) else { return Ok(()) };
        let (rule, is_of_review) = (self.ledger.rule(target), seen >= OF_REVIEW);
        let newest = rule.and_then(|rule| rule.orders.iter().max_by_key(|order| order.since));
        let is_same_rule = match rule {
            _ if is_of_review => seen & OF_RULE == rule.map_or(0, |it| it.exact_revision() & OF_RULE),
            Some(rule) if [rule.revision, rule.exact_revision()].contains(&seen) => true,
            _ => seen == 0 && newest.is_none(),
        };
        match rule.zip(newest) {
            Some((rule, newest)) if !is_same_rule => {
                Err(Refusal::Revised { id: rule.id().clone(), by: newest.by.clone() })
            }
            _ if !is_same_rule && seen & OF_RULE > 0 => Err(Refusal::Outdated(target)),
            _ if is_of_review && [Some(asked), None].iter().any(|it| self.revision(*it) == seen) => Ok(()),
            _ if !is_of_review && is_same_rule => Ok(()),
            _ => Err(Refusal::Unreviewed(target)),
        }
    }
}
