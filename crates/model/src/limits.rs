//! The limits of a row of the customer file.

use serde::{Deserialize, Serialize};

use crate::{ClassSet, Volume};

/// How wide a target is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    Host,
    Subnet,
    Prefix,
}

/// Packets and bits a second on the wire. Both are above zero; `u64::MAX` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limit {
    pub pps: u64,
    pub bps: u64,
}

impl Limit {
    /// One second's traffic as a multiple of this limit, in whichever unit is nearer to it.
    pub fn load(self, second: Volume) -> f64 {
        (second.packets as f64 / self.pps as f64).max(second.bytes as f64 * 8.0 / self.bps as f64)
    }

    /// The lower of two limits, unit by unit.
    pub fn tighter(self, other: Self) -> Self {
        Self { pps: self.pps.min(other.pps), bps: self.bps.min(other.bps) }
    }
}

/// A limit on only some of one host's traffic, such as its UDP or its SYNs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClassLimit {
    pub classes: ClassSet,
    pub limit: Limit,
}

/// A row's limits, with the defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    pub host: Limit,
    pub subnet: Limit,
    pub prefix: Limit,
    /// Optional limits for each host, beside `host`.
    pub by_class: Vec<ClassLimit>,
}

impl Limits {
    /// The lowest limit on any of a host's traffic, unit by unit.
    pub fn tightest_for_host(&self) -> Limit {
        self.by_class.iter().map(|by_class| by_class.limit).fold(self.host, Limit::tighter)
    }
}
