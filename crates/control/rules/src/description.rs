//! Where a flood comes from, and what its packets look like.
//!
//! It is an estimate for people, and nothing is decided from it. Its names are those of its time.

use std::collections::BTreeMap;

use floodwall_model::{Time, Volume};
use serde::{Deserialize, Serialize};

/// A way to divide a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Facet {
    Exporters,
    Interfaces,
    SourceAsns,
    SourceCountries,
    SourceNetworks,
    SourcePorts,
    DestinationPorts,
    Lengths,
    TcpFlags,
    /// Only traffic that is no single flood is divided in the rest of these ways.
    Kinds,
    Destinations,
    Customers,
}

impl Facet {
    pub fn heading(self) -> &'static str {
        match self {
            Self::Exporters => "Router",
            Self::Interfaces => "Interface",
            Self::SourceAsns => "Source AS",
            Self::SourceCountries => "Source country",
            Self::SourceNetworks => "Source network",
            Self::SourcePorts => "Source port",
            Self::DestinationPorts => "Destination port",
            Self::Lengths => "Packet length",
            Self::TcpFlags => "TCP flags",
            Self::Kinds => "Kind of traffic",
            Self::Destinations => "Destination",
            Self::Customers => "Customer",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// When the traffic passed.
    pub at: Time,
    /// A second of it.
    pub total: Volume,
    /// How many samples of equal weight it is worth. It is zero in a converted rule, which has nothing but its lists.
    pub samples: u32,
    /// No router or collector is missing from it.
    pub is_whole: bool,
    pub facets: BTreeMap<Facet, Parts>,
    /// Its rates are those of all of the flood. Otherwise a filter may have hidden some, or it filled only part of a second.
    #[serde(default)]
    pub is_full_rate: bool,
}

impl Description {
    /// Chance does not give so many times the traffic.
    pub const LARGER: f64 = 1.25;

    pub fn outgrows(&self, old: &Self) -> bool {
        !self.total.within(old.total.times(Self::LARGER))
    }

    /// From one whose volumes are those of so many seconds.
    pub fn per_second(mut self, seconds: u32) -> Self {
        let mean = |sum: u64| sum / u64::from(seconds);
        let of_both = |it: Volume| Volume { packets: mean(it.packets), bytes: mean(it.bytes) };
        for Parts { heaviest, others, unknown } in self.facets.values_mut() {
            heaviest.iter_mut().for_each(|part| part.volume = of_both(part.volume));
            (*others, *unknown) = (mean(*others), mean(*unknown));
        }
        Self { total: of_both(self.total), ..self }
    }

    /// Each share is within this much of the truth, 19 times in 20.
    pub fn margin(&self) -> f64 {
        f64::from(self.samples).sqrt().recip()
    }
}

/// Packets that have no such field, as ICMP has no port, are in none of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// The most packets first.
    pub heaviest: Vec<Part>,
    /// The packets of the parts that are too light to list.
    pub others: u64,
    /// The packets of which the routers or the databases do not say.
    pub unknown: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub key: String,
    /// The operator's or a database's own text.
    pub label: Option<String>,
    pub volume: Volume,
}
