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
    /// The lineages that the cluster has left behind, as far as its members knew when this one joined.
    pub(crate) earlier: Vec<Lineage>,
    /// On the heir's disk, where the log ended when it was taken over.
    pub(crate) taken_at: Option<Position>,
}

impl Descent {
    /// Every lineage that is known to have come before this one.
    pub(crate) fn before(&self, lineage: Lineage) -> Vec<Lineage> {
        self.earlier.iter().copied().chain([self.lineage]).filter(|known| *known != lineage).collect()
    }
}

/// The log of another lineage that a member has on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backup {
    pub(crate) lineage: Lineage,
    pub(crate) earlier: Vec<Lineage>,
    pub(crate) mark: Mark,
    pub(crate) charter: Charter,
}
