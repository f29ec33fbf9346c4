//! The committed rule set, on its way from the controllers to the other nodes.
//!
//! Each controller sends the whole set when a node connects, and changes after that. A node keeps one copy, and applies
//! whichever controller's change comes first.

use std::collections::BTreeMap;

use floodwall_model::{Filter, RuleId};
use floodwall_wire::rules::RuleUpdate;

/// The filters of the rules in force. A version always has the same content, on every controller.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleSet {
    pub version: u64,
    pub filters: BTreeMap<RuleId, Filter>,
}

impl RuleSet {
    /// Whether an update makes a copy newer, or gives a node its first.
    pub(crate) fn is_advanced_by(copy: Option<&Self>, update: &RuleUpdate) -> bool {
        let version = copy.map(|set| set.version);
        update.follows_on(version) && version != Some(update.version)
    }

    pub(crate) fn apply(&mut self, update: RuleUpdate) {
        self.version = update.version;
        if update.since.is_none() {
            self.filters.clear();
        }
        for removal in &update.remove {
            self.filters.remove(&removal.id);
        }
        self.filters.extend(update.put.into_iter().map(|filter| (filter.rule_id.clone(), filter)));
    }
}

impl From<RuleSet> for RuleUpdate {
    fn from(set: RuleSet) -> Self {
        Self { version: set.version, put: set.filters.into_values().collect(), ..Self::default() }
    }
}
