//! Where a flood comes from, and what its packets look like.
//!
//! It is an estimate for people, and nothing is decided from it. Its names are those of its time.

use std::collections::BTreeMap;

use crate::v060::model::{Time, Volume};
use serde::{Deserialize, Serialize};

use crate::v060::rules::Rule;

/// A later description must be of so many times the traffic, which chance does not give.
const LARGER: f64 = 1.25;

/// A way to divide a flood.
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
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Description {
    /// When the traffic passed.
    pub(crate) at: Time,
    /// A second of it.
    pub(crate) total: Volume,
    /// How many samples of equal weight it is worth. It is zero in a converted rule, which has nothing but its lists.
    pub(crate) samples: u32,
    /// No router or collector is missing from it.
    pub(crate) is_whole: bool,
    pub(crate) facets: BTreeMap<Facet, Parts>,
}

impl Description {
    pub(crate) fn is_news_to(&self, rule: &Rule) -> bool {
        rule.description.as_ref().is_none_or(|old| !self.total.within(old.total.times(LARGER)))
    }
}

/// Packets that have no such field, as ICMP has no port, are in none of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parts {
    /// The most packets first.
    pub(crate) heaviest: Vec<Part>,
    /// The packets of the parts that are too light to list.
    pub(crate) others: u64,
    /// The packets of which the routers or the databases do not say.
    pub(crate) unknown: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) key: String,
    /// The operator's or a database's own text.
    pub(crate) label: Option<String>,
    pub(crate) volume: Volume,
}
