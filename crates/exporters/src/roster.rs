//! What a collector remembers of its exporters across a restart.
//!
//! Without it, a restart would turn a silent router's partial windows into complete ones, and take the router off the
//! list that operators see.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::Epoch;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) names: BTreeSet<IpAddr>,
    /// The lags, in milliseconds, that are too long to be learned again while a stream warms up. A router whose flows
    /// last a minute shows that only when one ends, and until then its windows would be called complete too soon.
    pub(crate) lags: BTreeMap<IpAddr, i64>,
    /// When each silent exporter was last heard.
    pub(crate) silent_since: BTreeMap<IpAddr, Epoch>,
    /// The source of each sFlow agent that goes by its own address.
    pub(crate) sources: BTreeMap<IpAddr, IpAddr>,
    /// The former address of each router that has moved.
    pub(crate) former_names: BTreeMap<IpAddr, IpAddr>,
}

impl Roster {
    /// Reads its postcard form. Version 0.3.0 saved only the first two fields, and an empty map is one zero byte.
    pub fn from_saved(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(&[bytes, &[0; 3]].concat())
    }
}
