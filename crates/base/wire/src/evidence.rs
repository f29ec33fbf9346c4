//! From an aggregator to every controller.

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
    },
    Readings(Readings),
}
