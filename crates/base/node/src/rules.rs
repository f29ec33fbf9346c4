//! The committed rule set, on its way from the controllers to the other nodes.
//!
//! Each controller sends the whole set when a node connects, and changes after that. A node keeps one copy, and applies
//! whichever controller's change comes first.
//!
//! A version's number says what the set holds only within one history, and a restore from a backup starts another. A
//! connection never outlasts a history. So a controller's changes count only once the node has taken a whole set over the
//! same connection.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Filter, NodeName, RuleId};
use floodwall_wire::rules::RuleUpdate;
use floodwall_wire::veto::Vetoes;
use ipnet::IpNet;

/// The filters of the rules in force. A version always has the same content, on every controller.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleSet {
    pub version: u64,
    pub filters: BTreeMap<RuleId, Filter>,
    pub vetoes: Vetoes,
}

/// Some targets, each with the filter that it now has.
pub type RuleChanges = BTreeMap<IpNet, Option<Filter>>;

impl RuleSet {
    /// Whether an update of the same history makes a copy newer, or gives a node its first.
    pub(crate) fn is_advanced_by(copy: Option<&Self>, update: &RuleUpdate) -> bool {
        Self::is_advanced_from(copy.map(|set| set.version), update)
    }

    fn is_advanced_from(version: Option<u64>, update: &RuleUpdate) -> bool {
        update.follows_on(version) && version != Some(update.version)
    }

    /// What an update would change, unless it is a whole set.
    pub(crate) fn changes(&self, update: &RuleUpdate) -> Option<RuleChanges> {
        update.since?;
        let ids = update.remove.iter().map(|it| &it.id).chain(update.put.iter().map(|it| &it.rule_id));
        let gone = ids.filter_map(|id| Some((self.filters.get(id)?.target, None)));
        let mut changes = RuleChanges::from_iter(gone);
        changes.extend(update.put.iter().map(|filter| (filter.target, Some(filter.clone()))));
        Some(changes)
    }

    pub(crate) fn apply(&mut self, update: RuleUpdate) {
        if update.since.is_none() {
            *self = Self::default();
        }
        self.version = update.version;
        self.vetoes.apply(update.vetoes);
        for removal in &update.remove {
            self.filters.remove(&removal.id);
        }
        self.filters.extend(update.put.into_iter().map(|filter| (filter.rule_id.clone(), filter)));
    }
}

impl From<RuleSet> for RuleUpdate {
    fn from(RuleSet { version, filters, vetoes }: RuleSet) -> Self {
        Self { version, put: filters.into_values().collect(), vetoes, ..Self::default() }
    }
}

/// Sorts out which of the controllers' updates a node may apply to its copy.
#[derive(Debug, Default)]
pub struct RuleFeed {
    /// The controllers whose whole set the node has taken.
    in_step: BTreeSet<NodeName>,
    /// The sets of those that are below the node's copy, because they lag or were restored.
    behind: BTreeMap<NodeName, RuleSet>,
}

impl RuleFeed {
    /// Returns what to apply to the copy, whose version is `held`. A whole set may differ from a copy of its version.
    pub fn handle_update(
        &mut self,
        from: &NodeName,
        update: RuleUpdate,
        held: Option<u64>,
    ) -> Option<RuleUpdate> {
        if self.in_step.contains(from) {
            return RuleSet::is_advanced_from(held, &update).then_some(update);
        }
        if update.since.is_some() && !self.behind.contains_key(from) {
            return None;
        }
        let (mut set, settled_at) = (self.behind.remove(from).unwrap_or_default(), update.settled_at);
        set.apply(update);
        if Some(set.version) < held {
            self.behind.insert(from.clone(), set);
            return None;
        }
        self.in_step.insert(from.clone());
        Some(RuleUpdate { settled_at, ..set.into() })
    }

    pub fn handle_down(&mut self, controller: &NodeName) {
        self.in_step.remove(controller);
        self.behind.remove(controller);
    }

    /// How many connected controllers have sent their set.
    pub fn sources(&self) -> usize {
        self.in_step.len() + self.behind.len()
    }

    /// The node's [`Seen::rules`](floodwall_wire::link::Seen::rules).
    pub fn floor(&self, held: Option<u64>) -> u64 {
        held.filter(|_| !self.behind.is_empty()).unwrap_or(0)
    }
}
