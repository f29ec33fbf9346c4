//! The interfaces at which a packet can pass prerouting again.
//!
//! It passes once for each bridge that calls netfilter, and once more for a VRF. A rate limit that was charged at each pass
//! would spend all of its tokens on the first, so each of these interfaces has tokens of its own. Every pass is limited,
//! whichever way the packet really goes, and all other interfaces share one limit.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

/// One interface, as `ip -json -details link` lists it.
#[derive(Deserialize)]
pub(super) struct Interface {
    ifindex: u32,
    ifname: String,
    /// Its peer, or the one that it is made on, if that is in this namespace.
    link: Option<String>,
    master: Option<String>,
    #[serde(default)]
    linkinfo: Info,
}

#[derive(Default, Deserialize)]
struct Info {
    #[serde(default)]
    info_kind: String,
}

/// The indexes of the VRFs, and of all but the oldest among bridges that are joined to one another.
pub(super) fn later_passes(all: &[Interface]) -> BTreeSet<u32> {
    let vrfs = all.iter().filter(|it| it.linkinfo.info_kind == "vrf");
    let (mut later, mut neighbours) = (BTreeSet::from_iter(vrfs.map(|it| it.ifindex)), joined_bridges(all));
    while let Some((_, mut reached)) = neighbours.pop_first() {
        while let Some(bridge) = reached.pop_first() {
            if let Some(further) = neighbours.remove(&bridge) {
                later.insert(bridge);
                reached.extend(further);
            }
        }
    }
    later
}

fn joined_bridges(all: &[Interface]) -> BTreeMap<u32, BTreeSet<u32>> {
    let by_name = BTreeMap::from_iter(all.iter().map(|it| (&it.ifname, it)));
    let named = |name: &Option<String>| by_name.get(name.as_ref()?).copied();
    let bridge_of = |it: &Interface| {
        let mut both = [it].into_iter().chain(named(&it.master));
        Some(both.find(|it| it.linkinfo.info_kind == "bridge")?.ifindex)
    };
    let mut neighbours = BTreeMap::<_, BTreeSet<_>>::new();
    let pairs = all.iter().filter_map(|it| bridge_of(it).zip(bridge_of(named(&it.link)?)));
    for (one, other) in pairs.filter(|(one, other)| one != other) {
        neighbours.entry(one).or_default().insert(other);
        neighbours.entry(other).or_default().insert(one);
    }
    neighbours
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each line is a name, a kind, a master and a link. Their indexes count from one.
    fn passes(lines: &[&str]) -> Vec<u32> {
        let all = lines.iter().zip(1..).map(|(line, ifindex)| {
            let mut words = line.split(' ').map(String::from);
            let [name, kind, master, link] = std::array::from_fn(|_| words.next());
            Interface {
                ifindex,
                ifname: name.unwrap(),
                link,
                master,
                linkinfo: Info { info_kind: kind.unwrap() },
            }
        });
        later_passes(&Vec::from_iter(all)).into_iter().collect()
    }

    #[test]
    fn bridges_are_joined_by_a_pair_of_ports_or_by_a_vlan() {
        let bridges = ["guest-a bridge", "outer bridge", "guest-b bridge", "apart bridge"];
        let ports = ["a0 veth outer a1", "a1 veth guest-a a0", "outer.5 vlan guest-b outer"];
        assert_eq!(passes(&[&bridges[..], &ports].concat()), [2, 3]);
    }

    #[test]
    fn bridges_on_the_vlans_of_one_card_are_not_joined_and_a_vrf_is_a_later_pass() {
        let lines =
            ["eth bond", "a bridge red", "b bridge", "eth.1 vlan a eth", "eth.2 vlan b eth", "red vrf"];
        assert_eq!(passes(&lines), [6]);
    }
}
