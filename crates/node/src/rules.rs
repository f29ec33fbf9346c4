//! The committed rule set, on its way from the controllers to the other nodes.
//!
//! Each controller sends the whole set when a node connects, and changes after that. Controllers batch
//! changes differently, so one's change cannot be applied on top of another's. A node therefore mirrors each
//! controller's stream, which a connection delivers without gaps, and goes by the highest version. Mirrors
//! share no memory, or each change would copy the whole set.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Filter, NodeName, RuleId};
use floodwall_wire::rules::RuleUpdate;

/// The filters of the rules in force. A version always has the same content, on every controller.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleSet {
    pub version: u64,
    pub filters: BTreeMap<RuleId, Filter>,
}

impl RuleSet {
    /// The update that leads here from `earlier`, or from nothing.
    pub(crate) fn update_from(&self, earlier: Option<&Self>) -> RuleUpdate {
        let had =
            |filter: &Filter| earlier.is_some_and(|set| set.filters.get(&filter.rule_id) == Some(filter));
        let earlier_ids = earlier.into_iter().flat_map(|set| set.filters.keys());
        RuleUpdate {
            version: self.version,
            since: earlier.map(|set| set.version),
            put: self.filters.values().filter(|filter| !had(filter)).cloned().collect(),
            remove: earlier_ids.filter(|id| !self.filters.contains_key(*id)).cloned().collect(),
        }
    }

    fn apply(&mut self, update: RuleUpdate) {
        self.version = update.version;
        for id in &update.remove {
            self.filters.remove(id);
        }
        self.filters.extend(update.put.into_iter().map(|filter| (filter.rule_id.clone(), filter)));
    }
}

/// A node's copies of the controllers' rule sets.
#[derive(Default)]
pub(crate) struct Mirrors {
    mirrors: BTreeMap<NodeName, Arc<RuleSet>>,
    newest: Option<Arc<RuleSet>>,
}

impl Mirrors {
    /// Takes in an update, and says whether the newest set changed.
    pub(crate) fn handle_update(&mut self, from: &NodeName, update: RuleUpdate) -> bool {
        let base = self.mirrors.remove(from).filter(|mirror| Some(mirror.version) == update.since);
        // A change can slip into a new connection ahead of the whole set, which then follows.
        let Some(mut mirror) = base.or_else(|| update.since.is_none().then(Arc::default)) else {
            return false;
        };
        let newer = self.newest.as_ref().is_none_or(|newest| newest.version < update.version);
        if newer {
            // Without this second owner, a set that nothing else holds is changed in place.
            self.newest = None;
        }
        Arc::make_mut(&mut mirror).apply(update);
        if newer {
            self.newest = Some(mirror.clone());
        }
        self.mirrors.insert(from.clone(), mirror);
        newer
    }

    pub(crate) fn handle_down(&mut self, controller: &NodeName) {
        self.mirrors.remove(controller);
    }

    pub(crate) fn sources(&self) -> usize {
        self.mirrors.len()
    }

    pub(crate) fn newest(&self) -> Option<&Arc<RuleSet>> {
        self.newest.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_change_copies_a_set_whichever_controller_brings_it_first() {
        let mut controllers = ["a", "b", "c"].map(NodeName::from);
        let (mut mirrors, mut places) = (Mirrors::default(), Vec::new());
        for version in 1..10 {
            controllers.rotate_left(1);
            for (turn, controller) in controllers.iter().enumerate() {
                let since = (version > 1).then_some(version - 1);
                let update = RuleUpdate { version, since, put: Vec::new(), remove: Vec::new() };
                assert_eq!(mirrors.handle_update(controller, update), turn == 0);
            }
            assert_eq!(mirrors.newest().map(|set| set.version), Some(version));
            places.push(mirrors.mirrors.values().map(Arc::as_ptr).collect::<Vec<_>>());
        }
        places.dedup();
        assert_eq!(places.len(), 1);
    }
}
