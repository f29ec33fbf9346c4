//! What an operator can say about exporters: the `[exporters]` table of `floodwall.toml`.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A sampling rate above this is taken for a fault, such as swapped bytes, and is never applied.
pub const MAX_SAMPLING_RATE: u32 = 1 << 20;
const MAX_PATH_DELAY_MS: u32 = 5_000;
/// The longest active timeout that is honoured, whether configured or announced.
pub const MAX_ACTIVE_TIMEOUT_S: u32 = 3_600;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Datagrams from anywhere else are dropped unread.
    pub allowed: Vec<IpNet>,
    /// `[[exporters.router]]`. A router needs an entry only to correct what it sends.
    #[serde(rename = "router")]
    pub routers: Vec<Router>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { allowed: vec![IpNet::new_assert(Ipv4Addr::new(127, 0, 0, 0).into(), 8)], routers: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Router {
    /// The source address of its datagrams, or the address that an sFlow agent gives for itself.
    pub address: IpAddr,
    /// Replaces whatever rate the router announces.
    pub sampling_rate: Option<NonZeroU32>,
    /// Replaces what its export shows of how it samples.
    pub sampling: Option<Sampling>,
    /// How long its quickest datagrams take to reach a collector.
    #[serde(default)]
    pub path_delay_ms: u32,
    /// Replaces whatever active timeout the router announces.
    pub active_timeout_s: Option<NonZeroU32>,
    /// SNMP indexes. If any are listed, only traffic that came in by one of them counts.
    #[serde(default)]
    pub external_interfaces: Vec<u32>,
    /// For a router that samples only on the way out: count its egress records, and not its ingress ones.
    #[serde(default)]
    pub count_egress: bool,
    /// No window waits for it, and whatever it still sends is dropped.
    #[serde(default)]
    pub retired: bool,
    /// Its sequence numbers follow no known rule, so they are ignored and its loss is unknown.
    #[serde(default)]
    pub no_sequence: bool,
}

/// What a router's sampling rate applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sampling {
    /// It counts only the packets that it samples.
    Packets,
    /// It samples packets, and multiplies its counters by the rate itself.
    Scaled,
    /// It counts every packet, and exports a sample of the flows (RFC 7014).
    Flows,
}

impl Router {
    /// A router of which the operator has said nothing.
    pub fn new(address: IpAddr) -> Self {
        Self {
            address,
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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingsError {
    #[error("exporters.allowed is empty, so no router could export")]
    NothingAllowed,
    #[error("router {0} is listed twice")]
    ListedTwice(IpAddr),
    #[error("router {0} is outside exporters.allowed")]
    NotAllowed(IpAddr),
    #[error("router {address}: {key} may be at most {most}")]
    TooLarge { address: IpAddr, key: &'static str, most: u32 },
}

impl Settings {
    pub fn validate(&self) -> Result<(), SettingsError> {
        if self.allowed.is_empty() {
            return Err(SettingsError::NothingAllowed);
        }
        let mut listed = BTreeSet::new();
        for router in &self.routers {
            let address = router.address.to_canonical();
            if !listed.insert(address) {
                return Err(SettingsError::ListedTwice(address));
            }
            if !router.retired && !self.allows(address) {
                return Err(SettingsError::NotAllowed(address));
            }
            for (key, value, most) in [
                ("sampling_rate", router.sampling_rate.map_or(0, u32::from), MAX_SAMPLING_RATE),
                ("path_delay_ms", router.path_delay_ms, MAX_PATH_DELAY_MS),
                ("active_timeout_s", router.active_timeout_s.map_or(0, u32::from), MAX_ACTIVE_TIMEOUT_S),
            ] {
                if value > most {
                    return Err(SettingsError::TooLarge { address, key, most });
                }
            }
        }
        Ok(())
    }

    fn allows(&self, address: IpAddr) -> bool {
        self.allowed.iter().any(|range| range.contains(&address))
    }

    /// Whether an address has an entry of its own.
    pub fn lists(&self, address: IpAddr) -> bool {
        self.routers.iter().any(|router| router.address.to_canonical() == address)
    }

    /// The settings for an address, or `None` if its datagrams are not wanted.
    pub fn admit(&self, address: IpAddr) -> Option<Router> {
        if !self.allows(address) {
            return None;
        }
        match self.routers.iter().find(|router| router.address.to_canonical() == address) {
            Some(router) => (!router.retired).then(|| router.clone()),
            None => Some(Router::new(address)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(text: &str) -> Result<(), String> {
        let settings: Settings = toml::from_str(text).map_err(|error| error.message().to_owned())?;
        settings.validate().map_err(|error| error.to_string())
    }

    #[test]
    fn an_empty_table_allows_loopback_only() {
        let settings: Settings = toml::from_str("").unwrap();
        assert!(settings.admit("127.9.9.9".parse().unwrap()).is_some());
        assert!(settings.admit("192.0.2.1".parse().unwrap()).is_none());
    }

    #[test]
    fn mistakes_are_refused_by_name() {
        let router = "[[router]]\naddress = '127.0.0.2'\n";
        assert_eq!(check(router), Ok(()));
        for (text, complaint) in [
            ("allowed = []".to_owned(), "is empty"),
            (router.repeat(2), "listed twice"),
            (format!("allowed = ['10.0.0.0/8']\n{router}"), "outside exporters.allowed"),
            (format!("{router}sampling_rate = 16777216"), "sampling_rate may be at most"),
            (format!("{router}sampling_rate = 0"), "nonzero"),
            (format!("{router}sampling = 5"), "unknown field"),
        ] {
            let error = check(&text).unwrap_err();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
