//! Configuration and customer files on their way to the cluster, from a reload or from a controller's start.

use crate::v060::model::Plan;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The plan that some files were edited from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Base {
    Version(u64),
    /// A [`Revision::digest`](crate::v060::controller::Revision::digest).
    Digest(u64),
    /// The operator forces them over whatever plan is in force.
    Any,
    /// A controller could not read its customer file, so its files become no plan.
    Faulty,
}

/// How a plan came to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Route {
    /// The controllers started with its files.
    Start,
    /// A reload or an edit that named the plan which it replaced.
    Checked,
    /// A reload through the API that named no plan.
    Unchecked,
    Forced,
    /// The controllers moved rows between shards. The files are those of the plan before.
    Balanced,
    /// A restore began a lineage. The files are those of the plan before, which was the backup's last.
    Restored,
}

impl Route {
    /// Whether the controllers made the plan from the files of the one before.
    pub(crate) fn keeps_files(self) -> bool {
        matches!(self, Self::Balanced | Self::Restored)
    }
}

/// The texts of the configuration file and the customer file, compressed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PackedTexts(pub(crate) [Bytes; 2]);

impl PackedTexts {
    pub(crate) fn size(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

/// Files that have no version yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub(crate) plan: Plan,
    /// Names what the plan says.
    pub(crate) meaning: u64,
    /// Names the texts, which hold more than the plan does.
    pub(crate) digest: u64,
    pub(crate) base: Base,
    pub(crate) route: Route,
    pub(crate) texts: Option<PackedTexts>,
}
