//! Edges' reports on their way through a replica, which adds them up.
//!
//! Every edge has a line for every rule each second, and no controller can take 2,000 times that. So an edge gives its second to
//! a replica in its site as a [`Share`], and the controllers get a [`Sum`] that names the edges in it. A controller takes a sum
//! whole, and only if it has none of those edges' seconds yet. It asks the edges for whatever it then lacks, so a replica keeps
//! nothing, and losing one costs only time.

use bytes::Bytes;
use floodwall_model::{Epoch, NodeName};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::drops::{Counter, Drops, Total};

/// One edge's second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub epoch: Epoch,
    /// The controller that has asked for it again. Otherwise it is for all.
    pub to: Option<NodeName>,
    /// The encoded [`Drops`], which no thread that a block waits for has to read.
    pub drops: Bytes,
}

/// One second of several edges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// Each with the [head](Drops::head) of its report. Lines name them by their places here.
    pub edges: Vec<(NodeName, Drops)>,
    pub lines: Vec<Line>,
    /// The controllers that the replica cannot reach. The others pass it on to them.
    pub pass_to: Vec<NodeName>,
}

/// What the edges of one kind have dropped for one rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub of: Subject,
    pub edges: Places,
    /// The oldest rule set with which one of them ended the second.
    pub version: u64,
    /// One of them had the filter ahead of its commit.
    pub is_provisional: bool,
    /// One of them had no room for the rule's fingerprint.
    pub was_coarse: bool,
    /// Each scope's sum, and how many counters are in it.
    pub counters: SmallVec<[(Counter, u32); 1]>,
    /// The totals that were not withheld, each with its edge's place.
    pub totals: Vec<(u32, Total)>,
}

/// What counters must have in common to be added up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Subject {
    pub target: IpNet,
    /// The rule's mark. `None` for the edges that list the target as uncounted.
    pub rule: Option<u16>,
    /// The edges export what they drop, and none of these counters holds other addresses' packets.
    pub is_exported: bool,
    pub is_kernels: bool,
}

/// A set of places in a list, as bits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places(SmallVec<[u64; 2]>);

impl Places {
    pub fn insert(&mut self, place: usize) {
        if self.0.len() <= place / 64 {
            self.0.resize(place / 64 + 1, 0);
        }
        self.0[place / 64] |= 1 << (place % 64);
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    pub fn contains(&self, place: usize) -> bool {
        self.0.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }
}
