//! Where a flood comes from and what it looks like, as JSON and as tables.

use std::collections::BTreeMap;

use floodwall_model::{Time, Volume};
pub use floodwall_rules::Facet;
use floodwall_rules::{Description, Parts};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::rule::Share;
use crate::schema;

/// The heaviest parts of one second of a flood. They are estimates.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Makeup {
    /// The routers by which it came in. A `label` is a router's declared name.
    pub exporters: Vec<Share>,
    /// Each is a router's address, `#` and an SNMP index. A `label` has the declared names of both.
    pub interfaces: Vec<Share>,
    /// Such as `AS64500`, with its name as the `label`. These and the countries' ISO codes need a database under `[geoip]`.
    pub source_asns: Vec<Share>,
    pub source_countries: Vec<Share>,
    /// Each is a /24 or a /48, or wider if the sources are scattered.
    pub source_networks: Vec<Share>,
    pub source_ports: Vec<Share>,
    pub destination_ports: Vec<Share>,
    /// Such as `468`, or `1024-1279` if the lengths are scattered.
    pub lengths: Vec<Share>,
    /// Such as `syn,ack`, or `none`.
    pub tcp_flags: Vec<Share>,
    /// Such as `ntp`, `syn` or `udp`. An attack has neither these nor `destinations`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub kinds: Vec<Share>,
    /// Each is a host, or a wider network if the traffic is scattered.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub destinations: Vec<Share>,
    /// For a link, the ten that get the most bytes by it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub customers: Vec<Share>,
    /// What the lists rest on. Null if the flood has not been described, or that was not recorded.
    pub described: Option<Described>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Described {
    /// When the traffic passed.
    #[schema(value_type = i64)]
    pub at: Time,
    /// The second of traffic that each `share` is of.
    #[schema(value_type = schema::Volume)]
    pub traffic: Volume,
    /// How many samples of equal weight the shares are worth.
    pub samples: u32,
    /// Each share is within this much of the truth, 19 times in 20.
    pub margin: f64,
    /// False if a router or a collector was missing or had yet to export, so that the shares are only of the rest.
    pub complete: bool,
    /// False if `traffic` and each part's `packets` and `bytes` are lower bounds: the flood had only begun, or the edges
    /// may have kept some of it out of the export.
    #[serde(default)]
    pub rates_complete: bool,
    /// By list, the share of the parts that are too light to name.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub others: BTreeMap<Facet, f64>,
    /// By list, the share of which the routers or the databases do not say.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub unknown: BTreeMap<Facet, f64>,
}

impl Makeup {
    pub(super) fn of(description: &Description) -> Self {
        Self::over(description, 1)
    }

    /// From a description whose volumes are those of so many seconds.
    pub(super) fn over(description: &Description, seconds: u32) -> Self {
        let &Description { at, total, samples, is_whole, ref facets, is_full_rate } = description;
        let rounded = |share: f64| (share * 1000.0).round() / 1000.0;
        let share = |packets: u64| rounded(packets as f64 / total.packets as f64);
        // A lower bound must hold whatever the luck of the draw.
        let is_bound = !is_full_rate && samples > 0;
        let divisor = f64::from(seconds) * if is_bound { 1.0 + 2.0 * description.margin() } else { 1.0 };
        let shown = |it: Volume| it.times(divisor.recip());
        let list = |facet| {
            let parts = facets.get(&facet).into_iter().flat_map(|parts| &parts.heaviest);
            Vec::from_iter(parts.map(|part| Share {
                label: part.label.clone(),
                share: (samples > 0).then(|| share(part.volume.packets)),
                ..Share::new(part.key.clone(), shown(part.volume))
            }))
        };
        let rest = |packets: fn(&Parts) -> u64| {
            let some = facets.iter().filter(|(_, parts)| packets(parts) > 0);
            some.map(|(facet, parts)| (*facet, share(packets(parts)))).collect()
        };
        Self {
            exporters: list(Facet::Exporters),
            interfaces: list(Facet::Interfaces),
            source_asns: list(Facet::SourceAsns),
            source_countries: list(Facet::SourceCountries),
            source_networks: list(Facet::SourceNetworks),
            source_ports: list(Facet::SourcePorts),
            destination_ports: list(Facet::DestinationPorts),
            lengths: list(Facet::Lengths),
            tcp_flags: list(Facet::TcpFlags),
            kinds: list(Facet::Kinds),
            destinations: list(Facet::Destinations),
            customers: list(Facet::Customers),
            described: (samples > 0).then(|| Described {
                at,
                traffic: shown(total),
                samples,
                margin: rounded(description.margin()),
                complete: is_whole,
                rates_complete: is_full_rate,
                others: rest(|parts| parts.others),
                unknown: rest(|parts| parts.unknown),
            }),
        }
    }

    /// The lists of which anything is known. Each ends with its `others` and its `unknown`, which have only a share.
    pub fn tables(&self) -> impl Iterator<Item = (Facet, Vec<Line<'_>>)> {
        let lists = [
            (Facet::Customers, &self.customers),
            (Facet::Kinds, &self.kinds),
            (Facet::Destinations, &self.destinations),
            (Facet::Exporters, &self.exporters),
            (Facet::Interfaces, &self.interfaces),
            (Facet::SourceAsns, &self.source_asns),
            (Facet::SourceCountries, &self.source_countries),
            (Facet::SourceNetworks, &self.source_networks),
            (Facet::SourcePorts, &self.source_ports),
            (Facet::DestinationPorts, &self.destination_ports),
            (Facet::Lengths, &self.lengths),
            (Facet::TcpFlags, &self.tcp_flags),
        ];
        lists.into_iter().filter_map(|(facet, shares)| {
            let described = self.described.as_ref();
            let bound = if described.is_some_and(|it| it.rates_complete) { "" } else { "≥ " };
            let mut lines = Vec::from_iter(shares.iter().map(|it| Line::Named(it, bound)));
            let others = if lines.is_empty() { "various" } else { "others" };
            lines.extend(described.and_then(|it| Some(Line::Rest(others, *it.others.get(&facet)?))));
            lines.first()?;
            lines.extend(described.and_then(|it| Some(Line::Rest("unknown", *it.unknown.get(&facet)?))));
            Some((facet, lines))
        })
    }
}

pub enum Line<'a> {
    /// With what goes before its traffic.
    Named(&'a Share, &'static str),
    Rest(&'static str, f64),
}

impl Line<'_> {
    /// Its name, its share and its traffic, of which the last two may be empty.
    pub fn cells(&self, name: impl Fn(&Share) -> String, traffic: impl Fn(Volume) -> String) -> [String; 3] {
        let percent = floodwall_config::words::percent;
        match *self {
            Self::Named(it, bound) => [
                name(it),
                it.share.map(percent).unwrap_or_default(),
                format!("{bound}{}", traffic(it.volume())),
            ],
            Self::Rest(name, share) => [name.into(), percent(share), String::new()],
        }
    }
}

impl Described {
    /// How far the shares can be trusted.
    pub fn caveat(&self, moment: impl Fn(Time) -> String) -> String {
        let lack = if self.complete { "" } else { " Some routers' traffic may be missing from them." };
        format!("Shares are of the packets at {}, {}.{lack}", moment(self.at), self.precision())
    }

    pub fn precision(&self) -> String {
        format!("from {} samples, to within {} points", self.samples, (100.0 * self.margin).ceil())
    }
}
