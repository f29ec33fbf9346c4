//! From an aggregator to every controller.

use std::net::IpAddr;

use floodwall_model::Crossing;
use serde::{Deserialize, Serialize};

use crate::reading::Readings;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Evidence {
    /// Sent at once, and again a few times a second until the aggregator sees a rule that answers it or
    /// the evidence is ten seconds old. They take account of the rule set up to `rules_version`.
    Crossings {
        rules_version: u64,
        crossings: Vec<Crossing>,
        /// For at least this long, the aggregator has lost no collector. So its site has not been cut off meanwhile.
        calm_ms: u32,
    },
    /// Hosts whose signs have just risen so steeply that they are on course to be floods. That proves nothing, but many of them
    /// show a storm before its first proof.
    Rising(Vec<IpAddr>),
    Readings(Readings),
}
