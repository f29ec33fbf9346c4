//! Failures that someone else caused during a run, as they tell the judge of them afterwards.
//!
//! An outage excuses delay at the edges that it took away, and unanswered requests if it says so. It excuses no wrong
//! count and no false, lost or withdrawn block.

use std::path::Path;

use anyhow::{Context, Result};
use floodwall_model::Time;
use serde::Deserialize;

/// How long a node that is back has to catch up.
const RECOVERY_MS: i64 = 10_000;
/// Floods that began this long before an outage were still on their way to a block.
const IN_FLIGHT_MS: i64 = 1000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    pub(crate) what: String,
    pub(crate) from: Time,
    pub(crate) to: Time,
    /// The enforcers that were down or cut off.
    #[serde(default)]
    pub(crate) enforcers: Vec<String>,
    /// It left no controller able to answer, as the loss of most of a shard's replicas does.
    #[serde(default)]
    pub(crate) stops_answers: bool,
    /// Those enforcers came back on empty disks, so they no longer show when they first had a filter.
    #[serde(default)]
    pub(crate) wiped: bool,
    /// The share of the export that still reached a collector.
    pub(crate) export_left: Option<f64>,
}

impl Outage {
    /// Reads a JSON list of outages.
    pub fn load(path: &Path) -> Result<Vec<Self>> {
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Whether a moment lies in the outage, just before it, or in the recovery from it.
    pub(crate) fn touches(&self, moment: Time) -> bool {
        (self.from.plus_ms(-IN_FLIGHT_MS)..=self.to.plus_ms(RECOVERY_MS)).contains(&moment)
    }

    pub(crate) fn has_wiped_by(&self, moment: Time) -> bool {
        self.wiped && self.from <= moment
    }
}
