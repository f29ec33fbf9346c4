use std::collections::BTreeSet;

use bytes::Bytes;
use floodwall_model::Plan;
use serde::{Deserialize, Serialize};

use crate::v080::controller::Touched;
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Base {
    Version(u64),
    Digest(u64),
    Any,
    Faulty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Route {
    Start,
    Checked,
    Unchecked,
    Forced,
    Balanced,
    Restored,
}

impl Route {
    pub(crate) fn keeps_files(self) -> bool {
        matches!(self, Self::Balanced | Self::Restored)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PackedTexts {
    loaded: [Bytes; 2],
    pub(crate) revisions: floodwall_config::Revisions,
}

impl PackedTexts {
    pub(crate) fn size(&self) -> usize {
        self.loaded.iter().map(Bytes::len).sum::<usize>() + 80 * self.revisions.len()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub(crate) plan: Plan,
    pub(crate) meaning: u64,
    pub(crate) digest: u64,
    pub(crate) base: Base,
    pub(crate) route: Route,
    pub(crate) texts: Option<PackedTexts>,
    pub(crate) rowless: BTreeSet<String>,
    pub(crate) allows_removal: bool,
    pub(crate) touched: Option<(u64, Touched)>,
}
