use std::cmp::Reverse;

use floodwall_model::{Crossing, Volume};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

pub(crate) const MOST: usize = 20_000;
const TOP_SOURCES: usize = 10;
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub(crate) proof: Crossing,
    pub(crate) top_sources: Vec<(IpNet, Volume)>,
    #[serde(default)]
    pub(crate) repeated: Volume,
}

pub(crate) fn top(sources: impl IntoIterator<Item = (IpNet, Volume)>) -> Vec<(IpNet, Volume)> {
    let peaks = sources.into_iter().into_grouping_map().reduce(|peak, _, volume| peak.larger(volume));
    peaks.into_iter().k_smallest_by_key(TOP_SOURCES, |(source, it)| (Reverse(it.packets), *source)).collect()
}
