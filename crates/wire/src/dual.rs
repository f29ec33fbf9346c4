//! What lets a replica count a router once when it exports to two collectors.

use std::net::IpAddr;

use floodwall_model::Time;
use floodwall_sketch::Sketch;
use serde::{Deserialize, Serialize};

/// A hash of an exporter's address, format and domain: what its export has in common at every destination.
pub type Source = u32;

/// The most fingerprints in a parcel.
pub const PRINTS: usize = 32;

/// When some datagrams were sent. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub from: Time,
    pub to: Time,
}

impl Stretch {
    pub fn cover(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), to: self.to.max(other.to) }
    }

    /// Whether the two overlap, or come within `ms` of each other.
    pub fn is_within(self, ms: i64, other: Self) -> bool {
        self.from.ms_since(other.to) <= ms && other.from.ms_since(self.to) <= ms
    }
}

/// Whose traffic a delta carries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exports {
    /// The sources that no other collector is known to have. They are summed in the delta's own sketches.
    pub folded: Vec<Folded>,
    /// The sources that are new or shared. The delta's closes count these sketches too.
    pub parcels: Vec<Parcel>,
}

/// Some of a source's datagrams, whose records are in a delta's own sketches or will be in a later one's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Folded {
    pub source: Source,
    pub sent: Stretch,
}

/// One source's traffic since the last delta, kept apart so that a replica can leave it out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub source: Source,
    pub exporter: IpAddr,
    /// Since when this collector has had the source. The collector that has had it longest is preferred.
    pub since: Time,
    pub sent: Stretch,
    /// The least hashes of its records, for all shards together, in ascending order.
    pub prints: Vec<u32>,
    pub sketches: Vec<Sketch>,
}
