//! Rules as the operator sees them: the ledger's facts joined with what this controller has heard.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{ClassSet, Epoch, Limit, NodeName, Time, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Context, Decider, Held, Rule, account};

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
    /// What the edges have dropped since this controller started.
    pub dropped: Volume,
    /// How far it is towards `rule.hold_seconds`.
    pub quiet_seconds: u32,
    /// Why that count is not running.
    pub held: Option<Held>,
    /// How many enforcers have its filter as it now is, and how many there are.
    pub edges: (usize, usize),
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
    pub installed_at: Option<Time>,
    /// Why the edge does not hold what it should.
    pub trouble: Option<String>,
    /// `None` if it has counted nothing, and there were seconds that it could not count.
    pub dropped: Option<Volume>,
    /// The most that it dropped in a second, or `None` likewise.
    pub peak: Option<Volume>,
}

impl Decider {
    /// The rules in force by target, then those being withdrawn. A target is listed once.
    pub fn rules(&self, context: Context<'_>) -> Vec<RuleView> {
        let ledger = context.ledger;
        let reachable = self.edges.by_name.values().filter(|edge| edge.is_reachable(context.instant));
        let removed_through = reachable.filter_map(|edge| edge.version()).min().unwrap_or(u64::MAX);
        let mut listed = BTreeSet::new();
        let withdrawing = ledger
            .history()
            .take_while(|rule| {
                rule.ending.as_ref().is_some_and(|ending| {
                    ending.version > removed_through && context.now.ms_since(ending.at) < WITHDRAWING_MS
                })
            })
            .filter(|rule| {
                !rule.is_alert() && ledger.rule(rule.target()).is_none() && listed.insert(rule.target())
            });

        ledger.rules().chain(withdrawing).map(|rule| self.view(rule, context)).collect()
    }

    /// One of the ledger's alerts: a flood that is going on and not blocked.
    pub fn alert(&self, alert: &Arc<Rule>, context: Context<'_>) -> RuleView {
        RuleView {
            rule: alert.clone(),
            state: State::Alert,
            installed_at: None,
            limit: account::overall_limit(alert, context.plan),
            dropped: Volume::ZERO,
            quiet_seconds: self.quiet_seconds(alert, context.instant),
            held: None,
            edges: (0, self.edges.by_name.len()),
        }
    }

    pub fn alerts(&self, context: Context<'_>) -> Vec<RuleView> {
        context.ledger.alerts().map(|alert| self.alert(alert, context)).collect()
    }

    /// What all edges dropped for a rule in each recent second that had drops and that all have had time to report.
    pub fn drops(&self, rule: &Rule, context: Context<'_>) -> Vec<(Epoch, Volume)> {
        let seconds = self.watch_of(rule).into_iter().flat_map(|watch| &watch.tally.drops);
        seconds
            .map(|(epoch, counted)| (*epoch, counted.all))
            .filter(|(epoch, _)| *epoch < context.now.epoch() - 1)
            .collect()
    }

    /// The enforcers that are out of reach, each with the version of the rule set that it last reported.
    pub fn unreachable_edges(&self, context: Context<'_>) -> Vec<(NodeName, Option<u64>)> {
        let unreachable = self.edges.by_name.iter().filter(|(_, edge)| !edge.is_reachable(context.instant));
        unreachable.map(|(name, edge)| (name.clone(), edge.version())).collect()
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

    /// A rule's state and drops at each edge.
    pub fn edges(&self, rule: &Rule, context: Context<'_>) -> Vec<EdgeView> {
        let watch = self.watch_of(rule);
        let edges = self.edges.by_name.iter().map(|(name, edge)| {
            let version = edge.version().unwrap_or(0);
            let state = match &rule.ending {
                _ if !edge.is_reachable(context.instant) => EdgeState::Unreachable,
                Some(ending) if version >= ending.version => EdgeState::Removed,
                _ if version >= rule.version && rule.is_lifted() => EdgeState::Removed,
                _ if edge.has(rule) == Some(true) => EdgeState::Installed,
                _ => EdgeState::Pending,
            };
            let share = watch.map(|watch| watch.tally.share(edge.index)).unwrap_or_default();
            let installed_at = edge.has_since(rule);
            let is_known = !share.was_uncounted || share.total != Volume::ZERO;
            EdgeView {
                name: name.clone(),
                state,
                // An edge's older installations are forgotten, but none was later than the last edge's.
                installed_at: installed_at.map(|at| rule.installed_at.map_or(at, |last| at.min(last))),
                trouble: edge.trouble.clone(),
                simulated: edge.abilities.is_some_and(|it| it.kinds.simulated),
                dropped: is_known.then_some(share.total),
                peak: is_known.then_some(share.peak),
            }
        });
        edges.collect()
    }

    fn view(&self, rule: &Arc<Rule>, context: Context<'_>) -> RuleView {
        let mut rule = rule.clone();
        // The ledger has the correction only one commit later.
        if let Some(at) = self.late_commit(&rule, context.now) {
            Arc::make_mut(&mut rule).redate(at);
        }
        let rule = &rule;
        let installed_at =
            rule.installed_at.or_else(|| Some(self.edges.installed_at(rule)?.max(rule.acknowledged_at)));
        // The ledger speaks for the edges that this controller has not heard, if they were members when it was written.
        let was_everywhere =
            rule.installed_at.is_some() && rule.version <= context.ledger.installed_version();
        let each = || self.edges.by_name.values().map(|edge| edge.has(rule));
        let having = each().filter(|has| *has == Some(true)).count();
        let is_everywhere = (having > 0 || was_everywhere) && each().all(|has| has.unwrap_or(was_everywhere));
        let tally = self.watch_of(rule).map(|watch| &watch.tally);
        RuleView {
            rule: rule.clone(),
            state: match rule.ending {
                Some(_) => State::Withdrawing,
                None if is_everywhere && installed_at.is_some() && !rule.is_lifted() => State::Installed,
                None => State::Pending,
            },
            installed_at,
            limit: account::overall_limit(rule, context.plan),
            dropped: tally.map_or(Volume::ZERO, |tally| tally.dropped),
            quiet_seconds: self.quiet_seconds(rule, context.instant),
            held: match rule.hold_seconds {
                None => Some(Held::Operator),
                Some(_) => tally.map_or(Some(Held::Flood), |tally| tally.held.clone()),
            },
            edges: (if rule.is_lifted() { 0 } else { having }, self.edges.by_name.len()),
        }
    }
}
