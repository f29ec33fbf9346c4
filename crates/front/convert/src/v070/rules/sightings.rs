//! The floods that a `Lookout` has proved. Each gets an alert, and none passes through the code that makes rules.
//!
//! No account is kept of their traffic. What is known of it is in their proofs, which the leader commits every few seconds.

use std::cmp::Reverse;

use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::v070::model::{Crossing, Volume};

/// The most such alerts at once.
pub(crate) const MOST: usize = 20_000;
const TOP_SOURCES: usize = 10;

/// The latest word on a flood that a lookout has proved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub(crate) proof: Crossing,
    /// For an outbound flood, the customer's addresses that have sent the most while over their limits, each with its peak.
    pub(crate) top_sources: Vec<(IpNet, Volume)>,
}

/// The heaviest few, each with the most that it is listed with.
pub(crate) fn top(sources: impl IntoIterator<Item = (IpNet, Volume)>) -> Vec<(IpNet, Volume)> {
    let peaks = sources.into_iter().into_grouping_map().reduce(|peak, _, volume| peak.larger(volume));
    peaks.into_iter().k_smallest_by_key(TOP_SOURCES, |(source, it)| (Reverse(it.packets), *source)).collect()
}
