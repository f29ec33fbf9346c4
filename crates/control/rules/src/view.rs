//! Rules as the operator sees them: the ledger's facts joined with what this controller has heard.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_account::Account;
use floodwall_model::{Action, ClassSet, Limit, NodeName, Time, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::quiet::overall_limit;
use crate::{Context, Decider, Held, Override, Rule, sight};

/// A withdrawn rule is listed for no longer than this, even if an edge has yet to remove it.
const WITHDRAWING_MS: i64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Not yet at every enforcer, or lifted.
    Pending,
    Installed,
    /// Ended, and still at an enforcer that can be reached.
    Withdrawing,
    /// A flood that is not blocked. Never among the rules in force.
    Alert,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RuleView {
    pub rule: Arc<Rule>,
    pub state: State,
    /// Known here a moment before the ledger has it.
    pub installed_at: Option<Time>,
    /// The limit on all of the target's traffic.
    pub limit: Option<Limit>,
    /// What the edges have dropped, as far as they have told this controller.
    pub dropped: Volume,
    /// How far it is towards `rule.hold_seconds`.
    pub quiet_seconds: u32,
    /// Why that count is not running.
    pub held: Option<Held>,
    /// How many enforcers have its filter as it now is, and how many there are.
    pub edges: (usize, usize),
    /// The wider rules that stop what its rate limits would let through.
    pub overrides: Vec<Override>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EdgeState {
    Pending,
    Installed,
    Removed,
    Unreachable,
}

/// One rule at one edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeView {
    pub name: NodeName,
    pub state: EdgeState,
    /// The edge is known to be simulated now.
    pub simulated: bool,
    /// It is short of routes, and matches whole protocols and signatures in place of the rule's fingerprint.
    #[serde(default)]
    pub coarse: bool,
    pub installed_at: Option<Time>,
    /// Why the edge does not hold what it should.
    pub trouble: Option<String>,
    /// `None` until it has been [counted](Self::count), or if the edge may have dropped something and has counted nothing.
    pub dropped: Option<Volume>,
    /// The most that it dropped in a second, or `None` likewise.
    pub peak: Option<Volume>,
}

impl EdgeView {
    pub fn count(&mut self, rule: &Rule, account: &Account) {
        let at_edge = account.at_edge(rule.target(), rule.id(), &self.name);
        (self.dropped, self.peak) = at_edge.map(|it| (it.dropped, it.peak)).unzip();
    }
}

impl Decider {
    /// The rules in force by target, then those being withdrawn. A target is listed once.
    pub fn rules(&self, context: Context<'_>) -> Vec<RuleView> {
        self.listed(context).map(|rule| self.view(rule, context)).collect()
    }

    /// The rules behind those views, for a caller that views a storm's a few at a time.
    pub fn listed<'a>(&self, context: Context<'a>) -> impl Iterator<Item = &'a Arc<Rule>> + use<'a> {
        let ledger = context.ledger;
        let reachable = self.edges.by_name.values().filter(|edge| edge.is_reachable(context.instant));
        let removed_through = reachable.filter_map(|edge| edge.version()).min().unwrap_or(u64::MAX);
        let mut listed = BTreeSet::new();
        let withdrawing = ledger
            .history()
            .take_while(move |rule| {
                rule.ending.as_ref().is_some_and(|ending| {
                    ending.version > removed_through && context.now.ms_since(ending.at) < WITHDRAWING_MS
                })
            })
            .filter(move |rule| {
                !rule.is_alert() && ledger.rule(rule.target()).is_none() && listed.insert(rule.target())
            });

        ledger.rules().chain(withdrawing)
    }

    /// One of the ledger's alerts: a flood that is going on and not blocked.
    pub fn alert(&self, alert: &Arc<Rule>, context: Context<'_>) -> RuleView {
        RuleView {
            rule: alert.clone(),
            state: State::Alert,
            installed_at: None,
            limit: overall_limit(alert, &Default::default(), context.plan),
            dropped: Volume::ZERO,
            quiet_seconds: self.quiet_seconds(alert, context),
            held: None,
            edges: (0, self.edges.by_name.len()),
            overrides: Vec::new(),
        }
    }

    pub fn alerts(&self, context: Context<'_>) -> Vec<RuleView> {
        context.ledger.alerts().map(|alert| self.alert(alert, context)).collect()
    }

    /// The enforcers that are out of reach, each with the version of the rule set that it last reported.
    pub fn unreachable_edges(&self, context: Context<'_>) -> Vec<(NodeName, Option<u64>)> {
        let unreachable = self.edges.by_name.iter().filter(|(_, edge)| !edge.is_reachable(context.instant));
        unreachable.map(|(name, edge)| (name.clone(), edge.version())).collect()
    }

    /// The same for those in reach that cannot set their edges. Routers can keep their routes meanwhile.
    pub fn failing_edges(&self, context: Context<'_>) -> Vec<(NodeName, Option<u64>)> {
        let failing =
            self.edges.by_name.iter().filter(|(_, it)| it.is_reachable(context.instant) && it.is_failing());
        failing.map(|(name, edge)| (name.clone(), edge.version())).collect()
    }

    /// What edges in reach drop of an address's traffic by a part of a rule's filter, while they lack the whole.
    pub fn dropped_in_part(&self, target: IpNet, address: IpAddr, context: Context<'_>) -> ClassSet {
        let in_reach = self.edges.by_name.values().filter(|edge| edge.is_reachable(context.instant));
        let parts = in_reach.filter_map(|edge| {
            edge.parts.get(edge.parts.binary_search_by_key(&target, |part| part.target).ok()?)
        });
        let holding = parts.filter(|part| !part.except.iter().any(|spared| spared.contains(&address)));
        holding.fold(ClassSet::NONE, |all, part| all | part.classes)
    }

    /// A rule's state at each edge.
    pub fn edges(&self, rule: &Rule, context: Context<'_>) -> Vec<EdgeView> {
        let edges = self.edges.by_name.iter().map(|(name, edge)| {
            let version = edge.version().unwrap_or(0);
            let state = match &rule.ending {
                _ if !edge.is_reachable(context.instant) => EdgeState::Unreachable,
                Some(ending) if version >= ending.version => EdgeState::Removed,
                _ if version >= rule.version && rule.is_lifted() => EdgeState::Removed,
                _ if edge.has(rule) == Some(true) => EdgeState::Installed,
                _ => EdgeState::Pending,
            };
            let installed_at = edge.has_since(rule);
            EdgeView {
                name: name.clone(),
                state,
                // An edge's older installations are forgotten, but none was later than the last edge's.
                installed_at: installed_at.map(|at| rule.installed_at.map_or(at, |last| at.min(last))),
                trouble: edge.trouble.clone(),
                simulated: edge.abilities.is_some_and(|it| it.kinds.simulated),
                coarse: rule.ending.is_none() && edge.coarse.binary_search(&rule.target()).is_ok(),
                dropped: None,
                peak: None,
            }
        });
        edges.collect()
    }

    pub fn view(&self, rule: &Arc<Rule>, context: Context<'_>) -> RuleView {
        let mut rule = rule.clone();
        // The ledger has the correction only one commit later.
        if let Some(at) = self.late_commit(&rule, context.now) {
            Arc::make_mut(&mut rule).redate(at);
        }
        let rule = &rule;
        let installed_at = rule.installed_at;
        // The ledger speaks for the edges that this controller has not heard, if they were members when it was written.
        let was_everywhere =
            rule.installed_at.is_some() && rule.version <= context.ledger.installed_version();
        let each = || self.edges.by_name.values().map(|edge| edge.has(rule));
        let having = each().filter(|has| *has == Some(true)).count();
        let is_everywhere = (having > 0 || was_everywhere) && each().all(|has| has.unwrap_or(was_everywhere));
        RuleView {
            rule: rule.clone(),
            state: match rule.ending {
                Some(_) => State::Withdrawing,
                None if is_everywhere && installed_at.is_some() && !rule.is_lifted() => State::Installed,
                None => State::Pending,
            },
            installed_at,
            limit: overall_limit(rule, context.ledger.notes(rule.target()), context.plan),
            dropped: self.watch_of(rule).map_or(Volume::ZERO, |watch| watch.standing.dropped),
            quiet_seconds: self.quiet_seconds(rule, context),
            held: self.held(rule),
            edges: (if rule.is_lifted() { 0 } else { having }, self.edges.by_name.len()),
            overrides: match rule.filter.actions()[1] {
                Action::Drop => Vec::new(),
                _ => sight::overrides(context.ledger, rule.target(), rule.filter.matches()),
            },
        }
    }
}
