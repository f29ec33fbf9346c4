//! Remembers which sources the replicas have found to be copies, for a replica that has had no clues of that time.
//!
//! A replica that names no group may only have restarted. But one that stops naming a group while it stays connected has seen
//! the copies part.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_wire::dual::{Shared, Source};

/// A group, or its end, is dropped if replicas have not repeated it for this long.
const GROUP_LASTS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Groups {
    /// Each source's group, or `None` if it has left one, and when a replica last said so.
    known: BTreeMap<Source, (Option<Source>, Instant)>,
    /// The sources that each connected replica has last given a group.
    named: BTreeMap<NodeName, BTreeSet<Source>>,
}

impl Groups {
    pub(crate) fn handle_ack(&mut self, replica: &NodeName, shared: &[Shared], now: Instant) {
        let grouped = shared.iter().filter(|it| it.group.is_some());
        self.known.extend(grouped.clone().map(|it| (it.source, (it.group, now))));
        let before = self.named.insert(replica.clone(), grouped.map(|it| it.source).collect());
        let is_unnamed = |source: &Source| self.named.values().all(|named| !named.contains(source));
        self.known
            .extend(before.into_iter().flatten().filter(is_unnamed).map(|source| (source, (None, now))));
        self.known.retain(|_, (_, said_at)| now - *said_at < GROUP_LASTS);
    }

    pub(crate) fn handle_lost(&mut self, replica: &NodeName) {
        self.named.remove(replica);
    }

    pub(crate) fn of(&self, source: Source) -> Option<Source> {
        self.known.get(&source)?.0
    }

    /// See [`floodwall_wire::delta::Delta::groups`].
    pub(crate) fn all(&self) -> Vec<(Source, Option<Source>)> {
        self.known.iter().map(|(source, (group, _))| (*source, *group)).collect()
    }
}
