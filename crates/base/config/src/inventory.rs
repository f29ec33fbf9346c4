//! Places a cluster's nodes on machines.
//!
//! The members of a quorum (the controllers, or one shard's replicas) go to different machines, and to
//! sites as evenly as the machines allow, so that losing one site leaves a majority.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use floodwall_model::{Role, ShardId};
use ipnet::IpNet;
use serde::Deserialize;
use toml::Spanned;

use crate::network::networks;
use crate::node::{REPLICAS, check_host};
use crate::{Error, SourceFile};

/// A machine, and the site that it is in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Machine {
    pub host: String,
    pub site: Option<String>,
}

impl Machine {
    pub fn loopback() -> Self {
        Self { host: "127.0.0.1".into(), site: None }
    }
}

/// A node that has a machine, and as yet no name or ports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    pub role: Role,
    pub shard: Option<ShardId>,
    pub machine: Machine,
}

/// Where a new cluster's nodes go, and where its routers are.
#[derive(Clone, Debug)]
pub struct Layout {
    pub nodes: Vec<Placement>,
    /// The ranges from which routers may export.
    pub exporters: Vec<IpNet>,
}

/// How many nodes a cluster on one machine has.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub controllers: u16,
    pub shards: ShardId,
    pub collectors: u16,
    pub enforcers: u16,
}

impl Sizes {
    /// Puts every node on loopback.
    pub fn on_loopback(self) -> Layout {
        let some = |role, shard, count| vec![Placement { role, shard, machine: Machine::loopback() }; count];
        let mut nodes = some(Role::Controller, None, self.controllers.into());
        nodes.extend((0..self.shards).flat_map(|shard| some(Role::Aggregator, Some(shard), REPLICAS)));
        nodes.extend(some(Role::Collector, None, self.collectors.into()));
        nodes.extend(some(Role::Enforcer, None, self.enforcers.into()));
        Layout { nodes, exporters: floodwall_model::routers::Settings::default().allowed }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Inventory {
    #[serde(deserialize_with = "networks")]
    exporters: Vec<IpNet>,
    #[serde(rename = "host")]
    hosts: Vec<Spanned<Host>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Host {
    address: String,
    site: Option<String>,
    /// It may run a controller.
    #[serde(default)]
    controller: bool,
    /// The most aggregators that it may run.
    #[serde(default)]
    aggregators: u16,
    #[serde(default)]
    collectors: u16,
    #[serde(default)]
    enforcers: u16,
}

/// Places nodes on the hosts of an inventory file. With no `shards`, it makes as many as there is room for.
pub fn place(inventory: &SourceFile, controllers: u16, shards: Option<ShardId>) -> Result<Layout, Error> {
    let Inventory { exporters, hosts } = inventory.toml()?;
    let mut hosts = check_hosts(hosts, inventory)?;
    crate::site::unify(hosts.iter_mut().filter_map(|host| host.site.as_mut()));
    let on = |index: usize, role, shard| {
        let machine = Machine { host: hosts[index].address.clone(), site: hosts[index].site.clone() };
        Placement { role, shard, machine }
    };
    let refuse = |cause: String| Error::in_file(&inventory.path, cause);

    let mut room: Vec<u16> = hosts.iter().map(|host| host.controller.into()).collect();
    let chosen = quorum(&hosts, &mut room, controllers.into()).map_err(|why| {
        refuse(format!("cannot place {controllers} controllers on the hosts with `controller = true`: {why}"))
    })?;
    let mut nodes: Vec<_> = chosen.into_iter().map(|host| on(host, Role::Controller, None)).collect();

    let mut room: Vec<u16> = hosts.iter().map(|host| host.aggregators).collect();
    for shard in 0..shards.unwrap_or(ShardId::MAX) {
        match quorum(&hosts, &mut room, REPLICAS) {
            Ok(chosen) => {
                nodes.extend(chosen.into_iter().map(|host| on(host, Role::Aggregator, Some(shard))))
            }
            Err(_) if shards.is_none() && shard > 0 => break,
            Err(why) => return Err(refuse(format!("cannot place shard {shard}'s three aggregators: {why}"))),
        }
    }
    for (index, host) in hosts.iter().enumerate() {
        nodes.extend((0..host.collectors).map(|_| on(index, Role::Collector, None)));
        nodes.extend((0..host.enforcers).map(|_| on(index, Role::Enforcer, None)));
    }
    if hosts.iter().all(|host| host.collectors == 0) {
        return Err(refuse("no host has `collectors`".into()));
    }
    Ok(Layout { nodes, exporters })
}

fn check_hosts(hosts: Vec<Spanned<Host>>, source: &SourceFile) -> Result<Vec<Host>, Error> {
    let mut addresses = BTreeSet::new();
    for host in &hosts {
        let address = &host.get_ref().address;
        check_host(address).map_err(|cause| source.error(host.span().start, cause))?;
        if !addresses.insert(address.parse::<IpAddr>().map_err(|_| address.to_lowercase())) {
            return Err(source.error(host.span().start, format!("{address} is listed twice")));
        }
    }
    Ok(hosts.into_iter().map(Spanned::into_inner).collect())
}

/// Chooses `size` hosts and takes a place from the `room` of each. Among equals, the site and host with the
/// most room go first, which leaves the most choice for the next quorum.
fn quorum(hosts: &[Host], room: &mut [u16], size: usize) -> Result<Vec<usize>, String> {
    let mut chosen: Vec<usize> = Vec::new();
    let together = |a: usize, b: usize| hosts[a].site == hosts[b].site;
    while chosen.len() < size {
        let rank = |host: &usize| {
            let neighbours = chosen.iter().filter(|other| together(*host, **other)).count();
            let site = (0..hosts.len()).filter(|other| together(*host, *other));
            (neighbours, Reverse(site.map(|other| u32::from(room[other])).sum::<u32>()), Reverse(room[*host]))
        };
        let free = (0..hosts.len()).filter(|host| room[*host] > 0 && !chosen.contains(host));
        let host = free.min_by_key(rank).ok_or_else(|| format!("only {} hosts have room", chosen.len()))?;
        room[host] -= 1;
        chosen.push(host);
    }
    let sites = hosts.iter().map(|host| &host.site).collect::<BTreeSet<_>>().len();
    match majority_site(chosen.iter().map(|host| hosts[*host].site.as_deref())) {
        Some(site) if sites >= REPLICAS => Err(format!("site {site} would hold a majority of them")),
        _ => Ok(chosen),
    }
}

/// The site whose loss would cost a quorum its majority, if there is one.
pub(crate) fn majority_site<'a>(sites: impl Iterator<Item = Option<&'a str>>) -> Option<&'a str> {
    let sites: Vec<_> = sites.collect();
    let holds = |site: &&str| sites.iter().filter(|other| **other == Some(*site)).count();
    sites.iter().copied().flatten().find(|site| 2 * holds(site) > sites.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn inventory(hosts: &[(&str, u16)]) -> SourceFile {
        let table = |(index, (site, aggregators)): (usize, &(&str, u16))| {
            format!(
                "[[host]]\naddress = \"h{index}\"\nsite = \"{site}\"\ncontroller = true\n\
                 aggregators = {aggregators}\ncollectors = 1\n"
            )
        };
        let tables: String = hosts.iter().enumerate().map(table).collect();
        SourceFile { path: "hosts.toml".into(), text: format!("exporters = [\"10.0.0.0/8\"]\n{tables}") }
    }

    #[test]
    fn no_site_gets_a_majority_of_any_quorum() {
        let hosts = inventory(&[("a", 2), ("a", 2), ("a", 2), ("b", 3), ("b", 1), ("c", 2), ("d", 2)]);
        let nodes = place(&hosts, 5, None).unwrap().nodes;
        let quorums =
            (0..4).map(|shard| (Role::Aggregator, Some(shard), 3)).chain([(Role::Controller, None, 5)]);
        for (role, shard, size) in quorums {
            let members: Vec<_> =
                nodes.iter().filter(|node| (node.role, node.shard) == (role, shard)).collect();
            assert_eq!(members.iter().map(|node| &node.machine.host).collect::<BTreeSet<_>>().len(), size);
            assert_eq!(majority_site(members.iter().map(|node| node.machine.site.as_deref())), None);
        }
    }

    #[test]
    fn two_spellings_are_not_two_sites_or_two_machines() {
        let mut hosts = inventory(&[("north", 1), ("North", 1), ("south", 1), ("west", 1)]);
        let nodes = place(&hosts, 3, None).unwrap().nodes;
        for role in [Role::Controller, Role::Aggregator] {
            let is_there =
                |node: &&Placement| node.role == role && ["h0", "h1"].contains(&&*node.machine.host);
            assert_eq!(nodes.iter().filter(is_there).count(), 1);
        }
        hosts.text = hosts.text.replace("h1", "H0");
        assert!(place(&hosts, 3, None).unwrap_err().to_string().ends_with("H0 is listed twice"));
    }

    #[test]
    fn shards_that_cannot_be_spread_are_refused() {
        let error = place(&inventory(&[("a", 2), ("a", 2), ("b", 2), ("c", 1)]), 3, Some(2)).unwrap_err();
        assert!(
            error.to_string().ends_with("shard 1's three aggregators: site a would hold a majority of them")
        );
        let error = place(&inventory(&[("a", 3), ("a", 3), ("a", 0)]), 3, None).unwrap_err();
        assert!(error.to_string().ends_with("only 2 hosts have room"));
    }
}
