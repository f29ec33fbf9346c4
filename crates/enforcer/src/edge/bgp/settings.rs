//! The settings of a BGP edge.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use floodwall_model::{Action, ClassSet, Filter};
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Settings(Unchecked);

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    /// GoBGP's gRPC address.
    api: SocketAddr,
    flowspec: Option<Flowspec>,
    blackhole: Option<Blackhole>,
    /// The operator's word that every router behind this edge samples traffic before it discards it.
    #[serde(default)]
    exports_discarded: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Flowspec {
    #[serde(default)]
    pub(super) communities: Vec<Community>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Blackhole {
    /// The addresses that the routers discard traffic for.
    pub(super) next_hop_v4: Ipv4Addr,
    pub(super) next_hop_v6: Ipv6Addr,
    #[serde(default = "Community::for_blackholes")]
    pub(super) communities: Vec<Community>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub(super) enum Community {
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

impl TryFrom<Unchecked> for Settings {
    type Error = &'static str;

    fn try_from(settings: Unchecked) -> Result<Self, Self::Error> {
        if !settings.api.ip().is_loopback() {
            Err("GoBGP's API has no authentication, so `api` must be on loopback")
        } else if settings.flowspec.is_none() && settings.blackhole.is_none() {
            Err("a BGP edge needs `flowspec = {}`, `blackhole = { ... }` or both")
        } else {
            Ok(Self(settings))
        }
    }
}

impl Settings {
    pub(crate) fn api(&self) -> SocketAddr {
        self.0.api
    }

    pub(crate) fn exports_discarded(&self) -> bool {
        self.0.exports_discarded
    }

    pub(super) fn flowspec(&self) -> Option<&Flowspec> {
        self.0.flowspec.as_ref()
    }

    pub(super) fn has_blackhole(&self) -> bool {
        self.0.blackhole.is_some()
    }

    /// A blackhole drops everything, so it needs the customer's leave and cannot stand for a rate limit.
    pub(super) fn blackhole(&self, filter: &Filter) -> Option<&Blackhole> {
        self.0.blackhole.as_ref().filter(|_| filter.blackhole && filter.action == Action::Drop)
    }

    pub(crate) fn as_held(&self, filter: &Arc<Filter>) -> Option<Arc<Filter>> {
        match self.blackhole(filter) {
            Some(_) => Some(Arc::new(Filter { classes: ClassSet::ALL, ..Filter::clone(filter) })),
            None => self.flowspec().map(|_| filter.clone()),
        }
    }
}
