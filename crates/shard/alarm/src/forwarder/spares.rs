//! The sources of which another copy counts. Their records are in no total, and their signs go apart.
//!
//! Each alarm names them, and a replica checks that against what it knows. So the replicas need not agree.

use std::collections::BTreeMap;

use floodwall_model::NodeName;
use floodwall_wire::dual::Source;
use itertools::Itertools;

#[derive(Default)]
pub(super) struct Spares {
    /// What each replica in reach has last said.
    named: BTreeMap<NodeName, Vec<Source>>,
    has_news: bool,
    /// Those of this tick, in order.
    pub(super) sources: Vec<Source>,
}

impl Spares {
    /// `None` if the replica is out of reach.
    pub(super) fn handle(&mut self, replica: &NodeName, sources: Option<Vec<Source>>) {
        self.has_news |= self.named.get(replica) != sources.as_ref();
        _ = match sources {
            Some(sources) => self.named.insert(replica.clone(), sources),
            None => self.named.remove(replica),
        };
    }

    /// Takes those that most replicas name. Returns the ended tick's, and whether the next has others.
    pub(super) fn end_tick(&mut self) -> (Vec<Source>, bool) {
        let ended = self.sources.clone();
        if std::mem::take(&mut self.has_news) {
            let votes = self.named.values().flatten().sorted_unstable().dedup_with_count();
            self.sources =
                votes.filter(|(votes, _)| 2 * votes > self.named.len()).map(|(_, it)| *it).collect();
        }
        let changes = ended != self.sources;
        (ended, changes)
    }
}
