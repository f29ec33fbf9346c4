//! What an operator can say about exporters: the `[exporters]` table of `floodwall.toml`.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Settings {
    /// Datagrams from anywhere else are dropped unread.
    pub(crate) allowed: Vec<IpNet>,
    /// `[[exporters.router]]`. A router needs an entry only to declare it, or to correct what it sends.
    #[serde(rename = "router")]
    pub(crate) routers: Vec<Router>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { allowed: vec![IpNet::new_assert(Ipv4Addr::new(127, 0, 0, 0).into(), 8)], routers: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Router {
    /// The source address of its datagrams, or the address that an sFlow agent gives for itself.
    pub(crate) address: IpAddr,
    /// What operators call it. No two routers have the same.
    pub(crate) name: Option<String>,
    /// It also exports from these, and every setting here holds for them too.
    #[serde(default)]
    pub(crate) other_addresses: Vec<IpAddr>,
    /// If unset, its records decide.
    pub(crate) exports: Option<ExportKind>,
    /// Labels, by SNMP index.
    #[serde(default)]
    pub(crate) interfaces: BTreeMap<u32, String>,
    /// Replaces whatever rate the router announces.
    pub(crate) sampling_rate: Option<NonZeroU32>,
    /// Replaces what its export shows of how it samples.
    pub(crate) sampling: Option<Sampling>,
    /// How long its quickest datagrams take to reach a collector.
    #[serde(default)]
    pub(crate) path_delay_ms: u32,
    /// Replaces whatever active timeout the router announces.
    pub(crate) active_timeout_s: Option<NonZeroU32>,
    /// SNMP indexes. If any are listed, only traffic that came in by one of them counts.
    #[serde(default)]
    pub(crate) external_interfaces: Vec<u32>,
    /// For a router that samples only on the way out: count its egress records, and not its ingress ones.
    #[serde(default)]
    pub(crate) count_egress: bool,
    /// No window waits for it, and whatever it still sends is dropped.
    #[serde(default)]
    pub(crate) retired: bool,
    /// Its sequence numbers follow no known rule, so they are ignored and its loss is unknown.
    #[serde(default)]
    pub(crate) no_sequence: bool,
}

/// How a router's exports stand to each other. An *export* is what one of its addresses sends to one collector in one format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum ExportKind {
    /// Each has all of its records, so one counts.
    Copies,
    /// Each has other records, so they add up.
    Parts,
}

/// What a router's sampling rate applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Sampling {
    /// It counts only the packets that it samples.
    Packets,
    /// It samples packets, and multiplies its counters by the rate itself.
    Scaled,
    /// It counts every packet, and exports a sample of the flows (RFC 7014).
    Flows,
}

impl Router {
    pub(crate) fn new(address: IpAddr) -> Self {
        Self {
            address,
            name: None,
            other_addresses: Vec::new(),
            exports: None,
            interfaces: BTreeMap::new(),
            sampling_rate: None,
            sampling: None,
            path_delay_ms: 0,
            active_timeout_s: None,
            external_interfaces: Vec::new(),
            count_egress: false,
            retired: false,
            no_sequence: false,
        }
    }
}
