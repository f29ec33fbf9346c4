//! From an enforcer to every controller.

use floodwall_model::{Epoch, RuleId, Time, Volume};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EdgeReport {
    /// The edge has had this version of the rule set installed since `at`.
    Installed { version: u64, at: Time },
    /// What its filters dropped in one second. Sent every second; a filter left out dropped nothing.
    Drops { epoch: Epoch, drops: Vec<(RuleId, Volume)> },
}
