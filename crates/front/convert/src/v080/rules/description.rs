use std::collections::BTreeMap;

use floodwall_model::{Time, Volume};
use serde::{Deserialize, Serialize};
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Facet {
    Exporters,
    Interfaces,
    SourceAsns,
    SourceCountries,
    SourceNetworks,
    SourcePorts,
    DestinationPorts,
    Lengths,
    TcpFlags,
    Kinds,
    Destinations,
    Customers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Description {
    pub(crate) at: Time,
    pub(crate) total: Volume,
    pub(crate) samples: u32,
    pub(crate) is_whole: bool,
    pub(crate) facets: BTreeMap<Facet, Parts>,
    #[serde(default)]
    pub(crate) is_full_rate: bool,
}

impl Description {
    pub(crate) const LARGER: f64 = 1.25;

    pub(crate) fn outgrows(&self, old: &Self) -> bool {
        !self.total.within(old.total.times(Self::LARGER))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parts {
    pub(crate) heaviest: Vec<Part>,
    pub(crate) others: u64,
    pub(crate) unknown: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) key: String,
    pub(crate) label: Option<String>,
    pub(crate) volume: Volume,
}
