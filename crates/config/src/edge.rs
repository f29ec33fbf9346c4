//! An enforcer's `edge`: where its filters go.

use std::fmt;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Deserializer, Serialize, de};

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum Settings {
    /// Holds filters in memory, and is told its drops over HTTP.
    Simulated {
        /// A hook does the blocking, and the routers do not export what it blocks.
        #[serde(default)]
        hides_drops: bool,
    },
    /// This machine's packet filter.
    Nftables {},
    /// FlowSpec and blackhole routes, announced through GoBGP.
    Bgp(#[serde(deserialize_with = "usable")] Bgp),
}

impl Default for Settings {
    fn default() -> Self {
        Self::Simulated { hides_drops: false }
    }
}

impl Settings {
    /// What it takes charge of on its machine.
    pub fn device(&self) -> Option<Device> {
        match self {
            Self::Simulated { .. } => None,
            Self::Nftables {} => Some(Device::Nftables),
            Self::Bgp(bgp) => Some(Device::Gobgp(bgp.api)),
        }
    }

    /// Whether the enforcer reads the edge's own counters.
    pub fn has_counters(&self) -> bool {
        matches!(self, Self::Nftables {})
    }

    /// Whether what it drops shows nowhere, unless its counters are posted.
    pub fn hides_drops(&self) -> bool {
        match self {
            Self::Simulated { hides_drops } => *hides_drops,
            Self::Nftables {} => false,
            Self::Bgp(bgp) => !bgp.exports_discarded,
        }
    }
}

/// Something on an enforcer's machine in which filters outlive it. Enforcers save these, so new kinds go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Device {
    Nftables,
    Gobgp(SocketAddr),
}

impl fmt::Display for Device {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Nftables => f.write_str("nftables"),
            Self::Gobgp(api) => write!(f, "the GoBGP at {api}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bgp {
    /// GoBGP's gRPC address.
    pub api: SocketAddr,
    pub flowspec: Option<Flowspec>,
    pub blackhole: Option<Blackhole>,
    /// The operator's word that every router behind this edge samples traffic before it discards it.
    #[serde(default)]
    pub exports_discarded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flowspec {
    #[serde(default)]
    pub communities: Vec<Community>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Blackhole {
    /// The addresses that the routers discard traffic for.
    pub next_hop_v4: Ipv4Addr,
    pub next_hop_v6: Ipv6Addr,
    #[serde(default = "Community::for_blackholes")]
    pub communities: Vec<Community>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Community {
    Standard([u16; 2]),
    /// RFC 8092.
    Large([u32; 3]),
}

impl Community {
    const BLACKHOLE: Self = Self::Standard([65535, 666]);
    const NO_EXPORT: Self = Self::Standard([65535, 65281]);

    /// RFC 7999 asks that a blackhole route be kept from spreading.
    fn for_blackholes() -> Vec<Self> {
        vec![Self::BLACKHOLE, Self::NO_EXPORT]
    }
}

impl TryFrom<String> for Community {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        fn parts<T: std::str::FromStr, const N: usize>(text: &str) -> Option<[T; N]> {
            text.split(':').map(|part| part.parse().ok()).collect::<Option<Vec<T>>>()?.try_into().ok()
        }
        match text.as_str() {
            "blackhole" => Ok(Self::BLACKHOLE),
            "no-export" => Ok(Self::NO_EXPORT),
            _ => parts(&text).map(Self::Standard).or(parts(&text).map(Self::Large)).ok_or_else(|| {
                format!(
                    "`{text}` is not a community such as 64500:666, 4200000000:1:666, blackhole or no-export"
                )
            }),
        }
    }
}

fn usable<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bgp, D::Error> {
    let bgp = Bgp::deserialize(deserializer)?;
    if !bgp.api.ip().is_loopback() {
        Err(de::Error::custom("GoBGP's API has no authentication, so `api` must be on loopback"))
    } else if bgp.flowspec.is_none() && bgp.blackhole.is_none() {
        Err(de::Error::custom("a BGP edge needs `flowspec = {}`, `blackhole = { ... }` or both"))
    } else {
        Ok(bgp)
    }
}
