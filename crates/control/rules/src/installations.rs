//! Following new rules until every edge has them, with work in proportion to how many are new.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_model::{NodeName, RuleId, Time};
use ipnet::IpNet;

use crate::{Command, Context, Decider, Ledger, Rule};

/// A rule is dated from its proposal, unless its commit came more than this much later.
const PROMPT_COMMIT_MS: i64 = 100;
/// For how long after it learns of a rule a controller may correct that date.
const REDATE_FOR_MS: i64 = 10_000;
/// How many rules are looked at in one turn, and so the most in one command.
const AT_ONCE: usize = 8192;

#[derive(Debug, Default)]
pub(crate) struct Installations {
    /// The target and first version of each rule that the ledger does not call installed. Those whose turn it is are last.
    waiting: VecDeque<(IpNet, u64)>,
    /// The targets of the standing rules whose matches for a later flood the ledger does not call installed.
    widened: BTreeSet<IpNet>,
    /// The last version of the rule set in which a filter began or changed.
    last_change: u64,
    /// From detection to installation, for the rules that have left since this was last taken.
    took_ms: Vec<i64>,
}

impl Installations {
    pub(crate) fn handle_start(&mut self, rule: &Rule) {
        self.waiting.extend(rule.installed_at.is_none().then(|| (rule.target(), rule.first_version)));
    }

    pub(crate) fn handle_change(&mut self, rule: &Rule, ledger: &Ledger) {
        self.widened.extend(unmatched(ledger, rule.target()).map(|_| rule.target()));
        self.last_change = self.last_change.max(rule.version);
    }

    pub(crate) fn take_turn(&mut self, ledger: &Ledger) {
        self.widened.retain(|target| unmatched(ledger, *target).is_some());
        for named in Vec::from_iter(self.waiting.drain(..self.waiting.len().min(AT_ONCE))) {
            let Some(rule) = find(ledger, named) else { continue };
            match rule.installed_at {
                None => self.waiting.push_back(named),
                Some(at) => {
                    self.took_ms.extend(rule.evidence.is_some().then(|| at.ms_since(rule.detected_at)))
                }
            }
        }
    }

    fn in_turn<'a>(&self, ledger: &'a Ledger) -> impl Iterator<Item = &'a Arc<Rule>> {
        self.waiting.iter().rev().take(AT_ONCE).filter_map(|named| find(ledger, *named))
    }
}

fn find(ledger: &Ledger, (target, first_version): (IpNet, u64)) -> Option<&Arc<Rule>> {
    ledger.rule(target).filter(|rule| rule.first_version == first_version)
}

/// A target's attack and the version of its later flood's matches, while those stand and some edge may lack them.
fn unmatched(ledger: &Ledger, target: IpNet) -> Option<(&RuleId, u64)> {
    let attack = ledger.attacks().of(ledger.rule(target).filter(|it| !it.filter.classes.is_empty())?)?;
    Some((&attack.id, attack.later_flood.filter(|it| it.installed_at.is_none())?.version))
}

impl Decider {
    /// How many rules are not at every edge yet, and the milliseconds that others have taken since the last call.
    pub fn poll_installations(&mut self) -> (usize, Vec<i64>) {
        (self.installations.waiting.len(), std::mem::take(&mut self.installations.took_ms))
    }

    /// The edges that the newest rules are not reaching.
    pub fn stalled_edges(&self, now: Time) -> impl Iterator<Item = &NodeName> {
        let edges = self.edges.by_name.iter();
        edges.filter(move |(_, edge)| edge.is_stalled(self.installations.last_change, now)).map(|it| it.0)
    }

    /// How many rules each edge in reach says that it lacks, whether it has lost them or never had them.
    pub fn lacking_rules(&self, context: Context<'_>) -> impl Iterator<Item = (&NodeName, usize)> {
        let in_reach = self.edges.by_name.iter().filter(move |(_, edge)| edge.is_reachable(context.instant));
        in_reach.map(move |(name, edge)| (name, edge.lacking(context.ledger)))
    }

    /// The rules that no edge carries.
    pub fn uncarried_rules(&self, Context { ledger, .. }: Context<'_>) -> Vec<Arc<Rule>> {
        let mut edges = Vec::from_iter(self.edges.by_name.values());
        edges.sort_by_key(|edge| (edge.lacking(ledger), Reverse(edge.version())));
        if edges
            .first()
            .is_some_and(|best| best.lacking(ledger) == 0 && best.version() >= Some(ledger.version()))
        {
            return Vec::new();
        }
        ledger
            .rules()
            .filter(|rule| !rule.is_lifted() && !edges.iter().any(|edge| edge.carries(rule)))
            .cloned()
            .collect()
    }

    /// When a new rule was committed, if that was well after its proposal. This controller's own news may have
    /// been slow to come, so an edge that had the rule earlier knows better, and one that was cut off knows nothing.
    pub(crate) fn late_commit(&self, rule: &Rule, now: Time) -> Option<Time> {
        let is_late = |at: &Time| at.ms_since(rule.acknowledged_at) > PROMPT_COMMIT_MS;
        let watch = self.watch_of(rule).filter(|watch| !watch.is_inherited(self.since))?;
        let is_new = rule.installed_at.is_none() && now.ms_since(watch.known_since) < REDATE_FOR_MS;
        let known = Some(watch.known_since).filter(|at| is_new && is_late(at))?;
        if !self.edges.were_heard_throughout(rule.acknowledged_at.epoch() - 1..known.epoch() - 1) {
            return None;
        }
        Some(self.edges.first_installed_at(rule.first_version).map_or(known, |at| at.min(known)))
            .filter(is_late)
    }

    pub(crate) fn datings(&self, context: Context<'_>) -> Option<Command> {
        let late: Vec<_> = (self.installations.in_turn(context.ledger))
            .filter_map(|rule| Some((rule.target(), rule.id().clone(), self.late_commit(rule, context.now)?)))
            .collect();
        (!late.is_empty()).then_some(Command::Acknowledged(late))
    }

    pub(crate) fn later_installations(&self, context: Context<'_>) -> Option<Command> {
        let matched = self.installations.widened.iter().filter_map(|target| {
            let (attack, version) = unmatched(context.ledger, *target)?;
            Some((*target, attack.clone(), self.edges.installed_at(*target, version)?))
        });
        let matched = Vec::from_iter(matched.take(AT_ONCE));
        (!matched.is_empty()).then_some(Command::Matched(matched))
    }

    pub(crate) fn installations(&self, context: Context<'_>) -> Option<Command> {
        let ledger = context.ledger;
        let version = self.edges.common_version().min(ledger.version());
        let is_news = ledger.installed_version() < version.min(self.installations.last_change);
        let known = self.edges.commonly_known_version();
        let rules: Vec<_> = (self.installations.in_turn(ledger))
            .filter(|rule| rule.installed_at.is_none() && rule.first_version <= known)
            .filter_map(|rule| {
                Some((rule.target(), self.edges.installed_at(rule.target(), rule.first_version)?))
            })
            .collect();
        // A paced edge can have a rule ahead of older changes.
        let newest =
            rules.iter().filter_map(|(target, _)| ledger.rule(*target)).map(|it| it.first_version).max();
        if newest > Some(version) {
            return Some(Command::InstalledAhead { known: known.min(ledger.version()), rules });
        }
        (!rules.is_empty() || is_news).then_some(Command::Installed { version, rules })
    }
}
