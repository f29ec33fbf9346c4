//! A `[[node]]` table, and what the nodes must satisfy together.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;

use floodwall_model::{Member, Role, ShardId};
use serde::Deserialize;
use toml::Spanned;

use crate::{Error, SourceFile, edge};

/// Aggregators for each shard.
pub(crate) const REPLICAS: usize = 3;

/// One process of the cluster.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// Aggregators only.
    pub shard: Option<ShardId>,
    /// The address or DNS name of its machine.
    pub host: String,
    /// A group of machines that can fail together.
    pub site: Option<String>,
    listen: Option<IpAddr>,
    /// `floodwall add` draws it, and `floodwall replace` raises it, which revokes the node's earlier keys.
    #[serde(default)]
    key_generation: u32,
    http_port: NonZeroU16,
    /// Aggregators and controllers only. The others dial them.
    peer_port: Option<NonZeroU16>,
    /// Collectors only.
    flows_port: Option<NonZeroU16>,
    /// Enforcers only. Left out, the edge is simulated.
    pub edge: Option<edge::Settings>,
}

impl Node {
    pub fn member(&self) -> Member {
        let scheme = if self.listen_address().is_loopback() { "http" } else { "https" };
        Member {
            name: self.name.as_str().into(),
            role: self.role,
            peer: self.peer_port.map(|port| self.authority(port)).unwrap_or_default(),
            http: format!("{scheme}://{}", self.authority(self.http_port)),
            shard: self.shard,
            key_generation: self.key_generation,
            edge: (self.role == Role::Enforcer).then(|| self.edge.clone().unwrap_or_default().digest()),
        }
    }

    pub(crate) fn with_key_generation(&self, key_generation: u32) -> Self {
        Self { key_generation, ..self.clone() }
    }

    /// The `host:port` to which routers export, if this is a collector.
    pub fn flows(&self) -> Option<String> {
        self.flows_port.map(|port| self.authority(port))
    }

    pub fn peer_listen(&self) -> Option<SocketAddr> {
        self.peer_port.map(|port| (self.listen_address(), port.get()).into())
    }

    pub fn http_listen(&self) -> SocketAddr {
        (self.listen_address(), self.http_port.get()).into()
    }

    pub fn flows_listen(&self) -> Option<SocketAddr> {
        self.flows_port.map(|port| (self.listen_address(), port.get()).into())
    }

    pub(crate) fn ports(&self) -> impl Iterator<Item = u16> {
        [Some(self.http_port), self.peer_port, self.flows_port].into_iter().flatten().map(NonZeroU16::get)
    }

    /// A machine known by a DNS name listens on all its IPv4 addresses, as the name may move among them.
    fn listen_address(&self) -> IpAddr {
        let named = if self.host == "localhost" { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        self.listen.or(self.host.parse().ok()).unwrap_or(named.into())
    }

    fn authority(&self, port: NonZeroU16) -> String {
        match self.host.parse::<Ipv6Addr>() {
            Ok(address) => format!("[{address}]:{port}"),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    fn check(&self) -> Result<(), String> {
        if !is_dns_name(&self.name) || self.name.contains(|c: char| c == '.' || c.is_ascii_uppercase()) {
            return Err("a name is up to 63 lower-case letters, digits and hyphens".into());
        }
        check_host(&self.host)?;
        if self.shard.is_some() != (self.role == Role::Aggregator) {
            return Err("aggregators, and only they, have a `shard`".into());
        }
        if self.peer_port.is_some() != matches!(self.role, Role::Aggregator | Role::Controller) {
            return Err("aggregators and controllers, and only they, have a `peer_port`".into());
        }
        if self.flows_port.is_some() != (self.role == Role::Collector) {
            return Err("collectors, and only they, have a `flows_port`".into());
        }
        if self.edge.is_some() && self.role != Role::Enforcer {
            return Err("only an enforcer has an `edge`".into());
        }
        Ok(())
    }
}

pub(crate) fn check_host(host: &str) -> Result<(), String> {
    match host.parse::<IpAddr>() {
        Ok(address) if !address.is_unspecified() => Ok(()),
        Err(_) if is_dns_name(host) => Ok(()),
        _ => Err(format!("{host:?} is not an address or DNS name at which a machine can be reached")),
    }
}

fn is_dns_name(text: &str) -> bool {
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && label.trim_matches('-') == label
            && label.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
    };
    let ends_in_number = text.rsplit('.').next().is_some_and(|last| last.bytes().all(|b| b.is_ascii_digit()));
    text.split('.').all(is_label) && !ends_in_number
}

/// Checks each node, and that together they make a cluster.
pub(crate) fn check_all(nodes: &[Spanned<Node>], source: &SourceFile) -> Result<(), Error> {
    let (mut names, mut ports, mut edges) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
    let mut shards: BTreeMap<ShardId, Vec<usize>> = BTreeMap::new();
    for (offset, node) in nodes.iter().map(|node| (node.span().start, node.get_ref())) {
        let refuse = |cause: String| source.error(offset, format!("node {:?}: {cause}", node.name));
        node.check().map_err(refuse)?;
        if !names.insert(&node.name) {
            return Err(refuse("another node has this name".into()));
        }
        for port in node.ports() {
            if let Some(other) = ports.insert((&node.host, port), &node.name) {
                return Err(refuse(format!("port {port} of {} is taken by {other}", node.host)));
            }
        }
        if let Some(edge) = node.edge.as_ref().and_then(edge::Settings::device)
            && let Some(other) = edges.insert((&node.host, edge), &node.name)
        {
            return Err(refuse(format!(
                "{other} keeps {edge} on {}, and each would undo the other's work",
                node.host
            )));
        }
        if let Some(shard) = node.shard {
            shards.entry(shard).or_default().push(offset);
        }
    }
    for (expected, (shard, replicas)) in shards.iter().enumerate() {
        let refuse = |cause: String| source.error(replicas[0], cause);
        if usize::from(*shard) != expected {
            return Err(refuse(format!("there is a shard {shard} but no shard {expected}")));
        }
        if replicas.len() != REPLICAS {
            return Err(refuse(format!("shard {shard} has {} aggregators, not {REPLICAS}", replicas.len())));
        }
    }
    let count = |role| nodes.iter().filter(|node| node.get_ref().role == role).count();
    if let Some(role) = [Role::Collector, Role::Aggregator].into_iter().find(|role| count(*role) == 0) {
        return Err(Error::in_file(&source.path, format!("the cluster has no {role}")));
    }
    match count(Role::Controller) {
        3 | 5 => Ok(()),
        count => Err(Error::in_file(&source.path, format!("there must be 3 or 5 controllers, not {count}"))),
    }
}
