//! What an operator can say about exporters: the `[exporters]` table of `floodwall.toml`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Interface, List};

/// A sampling rate above this is taken for a fault, such as swapped bytes, and is never applied.
pub const MAX_SAMPLING_RATE: u32 = 1 << 20;
const MAX_PATH_DELAY_MS: u32 = 5_000;
const MAX_OTHER_ADDRESSES: u32 = 255;
/// The most characters in a router's name or an interface's label.
const MAX_LABEL: usize = 100;
/// The longest active timeout that is honoured, whether configured or announced.
pub const MAX_ACTIVE_TIMEOUT_S: u32 = 3_600;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Datagrams from anywhere else are dropped unread.
    pub allowed: Vec<IpNet>,
    /// `[[exporters.router]]`. A router needs an entry only to declare it, or to correct what it sends.
    #[serde(rename = "router")]
    pub routers: List<Router>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            allowed: vec![IpNet::new_assert(Ipv4Addr::new(127, 0, 0, 0).into(), 8)],
            routers: List::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Router {
    /// The source address of its datagrams, or the address that an sFlow agent gives for itself.
    pub address: IpAddr,
    /// What operators call it. No two routers have the same.
    pub name: Option<String>,
    /// It also exports from these, and every setting here holds for them too.
    #[serde(default)]
    pub other_addresses: Vec<IpAddr>,
    /// If unset, its records decide.
    pub exports: Option<ExportKind>,
    /// By SNMP index.
    #[serde(default)]
    pub interfaces: BTreeMap<u32, Interface>,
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

/// How a router's exports stand to each other. An *export* is what one of its addresses sends to one collector in one format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ExportKind {
    /// Each has all of its records, so one counts.
    Copies,
    /// Each has other records, so they add up.
    Parts,
}

/// What the operator calls a router and one of its interfaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Names<'a> {
    pub router: Option<&'a str>,
    pub interface: Option<&'a str>,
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

    /// `address` comes first.
    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        [&self.address].into_iter().chain(&self.other_addresses).map(IpAddr::to_canonical)
    }

    pub(crate) fn labels(&self) -> impl Iterator<Item = &String> {
        self.name.iter().chain(self.interfaces.values().map(|it| &it.name))
    }

    /// Its corrections for an exporter at `address`, without what says which router that is.
    pub fn corrections_for(&self, address: IpAddr) -> Self {
        Self {
            address,
            name: None,
            other_addresses: Vec::new(),
            exports: None,
            interfaces: BTreeMap::new(),
            external_interfaces: self.external_interfaces.clone(),
            ..*self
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
    #[error("two routers are named {0:?}: give one entry all of a router's addresses, in other_addresses")]
    NamedTwice(String),
    #[error("router {address}: {label:?} is not one line of 1 to {MAX_LABEL} characters")]
    BadLabel { address: IpAddr, label: String },
    #[error("link {0} could not be counted: its index must be above 0, and among any external_interfaces")]
    Uncounted(crate::LinkId),
}

impl Settings {
    pub fn validate(&self) -> Result<(), SettingsError> {
        if self.allowed.is_empty() {
            return Err(SettingsError::NothingAllowed);
        }
        let (mut listed, mut named) = (BTreeSet::new(), BTreeSet::new());
        for router in &self.routers {
            for address in router.addresses() {
                if !listed.insert(address) {
                    return Err(SettingsError::ListedTwice(address));
                }
                if !router.retired && !self.allows(address) {
                    return Err(SettingsError::NotAllowed(address));
                }
            }
            let address = router.address.to_canonical();
            if let Some(name) = router.name.as_ref().filter(|name| !named.insert(*name)) {
                return Err(SettingsError::NamedTwice(name.clone()));
            }
            if let Some(label) = router.labels().find(|it| !is_label(it)) {
                return Err(SettingsError::BadLabel { address, label: label.clone() });
            }
            let external = &router.external_interfaces;
            let is_counted = |index| index != 0 && (external.is_empty() || external.contains(&index));
            if let Some(link) = router.links().find(|it| !is_counted(it.id.index)) {
                return Err(SettingsError::Uncounted(link.id));
            }
            for (key, value, most) in [
                ("sampling_rate", router.sampling_rate.map_or(0, u32::from), MAX_SAMPLING_RATE),
                ("the number of other_addresses", router.other_addresses.len() as u32, MAX_OTHER_ADDRESSES),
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

    /// The entry that has an address.
    pub fn router(&self, address: IpAddr) -> Option<&Router> {
        self.routers.iter().find(|router| router.addresses().any(|own| own == address))
    }

    /// Whether an address is in an entry.
    pub fn lists(&self, address: IpAddr) -> bool {
        self.router(address).is_some()
    }

    /// The names for an exporter's interface, by its SNMP index. They are the operator's own text.
    pub fn names(&self, exporter: IpAddr, interface: u32) -> Names<'_> {
        self.router(exporter.to_canonical()).map_or_else(Names::default, |router| Names {
            router: router.name.as_deref(),
            interface: router.interfaces.get(&interface).map(|it| &*it.name),
        })
    }

    /// The corrections and the name for an address, or `None` if its datagrams are not wanted.
    pub fn admit(&self, address: IpAddr) -> Option<Router> {
        if !self.allows(address) {
            return None;
        }
        match self.router(address) {
            Some(router) if router.retired => None,
            Some(router) => Some(Router { name: router.name.clone(), ..router.corrections_for(address) }),
            None => Some(Router::new(address)),
        }
    }
}

fn is_label(text: &str) -> bool {
    !text.trim().is_empty() && text.chars().count() <= MAX_LABEL && !text.contains(char::is_control)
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
            (format!("{router}rate = 5"), "unknown field"),
            (format!("{router}exports = 'both'"), "expected `copies` or `parts`"),
            (format!("{router}other_addresses = ['::ffff:127.0.0.2']"), "listed twice"),
            (format!("{router}other_addresses = ['10.0.0.1']"), "10.0.0.1 is outside"),
            (format!("{router}name = 'a'\n[[router]]\naddress = '127.0.0.3'\nname = 'a'"), "two routers are"),
            (format!("{router}name = ' '"), "is not one line"),
            (format!("{router}interfaces = {{ 1 = \"a\\nb\" }}"), "is not one line"),
            (format!("{router}interfaces = {{ eth0 = 'a' }}"), "invalid digit"),
        ] {
            let error = check(&text).unwrap_err();
            assert!(error.contains(complaint), "{error}");
        }
    }

    #[test]
    fn each_address_of_a_router_has_its_names_and_settings() {
        let text = "[[router]]\naddress = '127.0.0.2'\nother_addresses = ['127.0.0.3']\nname = 'ams-1'\n\
            sampling_rate = 7\ninterfaces = { 12 = 'transit' }";
        let settings: Settings = toml::from_str(text).unwrap();
        for address in [2, 3].map(|last| IpAddr::from([127, 0, 0, last])) {
            assert_eq!(
                settings.names(address, 12),
                Names { router: Some("ams-1"), interface: Some("transit") }
            );
            assert_eq!(settings.names(address, 13), Names { router: Some("ams-1"), interface: None });
            let own = settings.admit(address).unwrap();
            assert_eq!((own.address, own.sampling_rate), (address, NonZeroU32::new(7)));
        }
        assert_eq!(settings.names([127, 0, 0, 4].into(), 12), Names::default());
    }
}
