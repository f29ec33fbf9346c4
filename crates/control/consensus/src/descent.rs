//! How a log passes from one lineage to the next.
//!
//! A restore abandons a history, whose disks may still turn up. Raft would take their entries for the restored cluster's own,
//! since terms and indexes come again. So a log counts only in the lineage that it is stamped with, and a member that has
//! another lineage's is as good as empty. The one exception founds the lineage: while no member has any entry in it, the
//! *heir* stamps its old log anew, and the others copy that.

use floodwall_model::Lineage;
use floodwall_wire::consensus::{Mark, Position};
use serde::{Deserialize, Serialize};

use crate::Charter;

/// A log's stamp.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Descent {
    pub(crate) lineage: Lineage,
    /// The lineages that this disk has left behind.
    pub(crate) earlier: Vec<Lineage>,
    /// On the heir's disk, where the log ended when it was taken over.
    pub(crate) taken_at: Option<Position>,
}

impl Descent {
    pub(crate) fn then(&self, lineage: Lineage, taken_at: Option<Position>) -> Self {
        Self { lineage, earlier: [&self.earlier[..], &[self.lineage]].concat(), taken_at }
    }
}

/// The log of another lineage that a member has on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backup {
    pub(crate) restores: usize,
    pub(crate) mark: Mark,
    pub(crate) charter: Charter,
}

impl Backup {
    /// The newer of two is the greater.
    pub(crate) fn rank(&self) -> impl Ord + use<> {
        (self.restores, self.mark.log)
    }
}
