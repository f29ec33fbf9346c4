//! The contents of `floodwall.toml`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use floodwall_model::{Limit, List, Percent, Policy, routers};
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, de};
use toml::Spanned;

use crate::network::{networks, parse_network};
use crate::{Hook, LimitTable, Node};

/// The version of this format.
pub(crate) const VERSION: u32 = 1;

/// `floodwall.toml`. `template.toml` explains each key.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    pub(crate) version: Spanned<u32>,
    pub(crate) customers: PathBuf,
    #[serde(default)]
    pub limits: LimitTable,
    #[serde(default = "Policy::default", with = "PolicyTable")]
    pub policy: Policy,
    #[serde(default, deserialize_with = "exporters")]
    pub exporters: routers::Settings,
    #[serde(default, rename = "hook", deserialize_with = "crate::hook::distinct")]
    pub hooks: Vec<Hook>,
    #[serde(default)]
    pub(crate) geoip: GeoipTable,
    #[serde(rename = "node")]
    pub(crate) nodes: Vec<Spanned<Node>>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct GeoipTable {
    pub(crate) files: Vec<PathBuf>,
}

#[derive(Deserialize)]
#[serde(remote = "Policy", default = "Policy::default", deny_unknown_fields)]
struct PolicyTable {
    #[serde(deserialize_with = "networks")]
    never_block: List<IpNet>,
    #[serde(deserialize_with = "networks")]
    trusted: List<IpNet>,
    alert_only: bool,
    #[serde(deserialize_with = "above_zero")]
    budget: u32,
    #[serde(deserialize_with = "prefix_length::<32, _>")]
    widest_v4: u8,
    #[serde(deserialize_with = "prefix_length::<128, _>")]
    widest_v6: u8,
    #[serde(deserialize_with = "above_zero")]
    retention_days: u32,
    /// These two are among the limits.
    #[serde(skip)]
    unlisted: Option<Limit>,
    #[serde(skip)]
    link_alert: Option<Percent>,
    /// It has a table of its own.
    #[serde(skip)]
    exporters: routers::Settings,
}

#[derive(Deserialize)]
#[serde(remote = "routers::Settings", default = "routers::Settings::default", deny_unknown_fields)]
struct ExportersTable {
    #[serde(deserialize_with = "sources")]
    allowed: Vec<IpNet>,
    #[serde(rename = "router")]
    routers: List<routers::Router>,
}

/// Unlike other lists of networks, this one has always taken a prefix with host bits.
fn sources<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<IpNet>, D::Error> {
    let source = |text: &String| text.parse().or_else(|_| parse_network(text)).map_err(de::Error::custom);
    Vec::<String>::deserialize(deserializer)?.iter().map(source).collect()
}

fn exporters<'de, D: Deserializer<'de>>(deserializer: D) -> Result<routers::Settings, D::Error> {
    let settings = ExportersTable::deserialize(deserializer)?;
    settings.validate().map_err(de::Error::custom)?;
    Ok(settings)
}

fn above_zero<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    NonZeroU32::deserialize(deserializer).map(NonZeroU32::get)
}

fn prefix_length<'de, const BITS: u8, D: Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
    match u8::deserialize(deserializer)? {
        length if length <= BITS => Ok(length),
        length => Err(de::Error::custom(format!("{length} is not a prefix length from 0 to {BITS}"))),
    }
}
