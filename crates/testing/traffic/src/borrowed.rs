//! Traffic for an operator's own customer file. Its limits are given, so the background is made to fit them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::{Customers, Level, Row};
use ipnet::IpNet;

use crate::flood::address_in;
use crate::hosts::Hosts;
use crate::network::Background;
use crate::packet::MAX_FRAME_BITS;
use crate::random::Dice;
use crate::scenario::{NetworkSpec, ScenarioError, Shape, require};
use crate::sizing::Sizing;

fn random_row(customers: &Customers, dice: Dice) -> &Row {
    &customers.rows()[dice.below(0, customers.rows().len() as u64) as usize]
}

fn random_host(customers: &Customers, dice: Dice) -> IpAddr {
    address_in(random_row(customers, dice).prefix, u128::from(dice.bits(1)) << 64 | u128::from(dice.bits(2)))
}

/// Random addresses of the customers, who must not be none, and the share of them that is IPv6.
pub(crate) fn background(customers: &Customers, spec: &NetworkSpec, dice: Dice) -> (Background, f64) {
    let hosts: BTreeSet<IpAddr> =
        (0..spec.addresses).map(|n| random_host(customers, dice.fork(n.into()))).collect();
    let (mut v4, mut v6) = (Vec::new(), Vec::new());
    for host in hosts {
        match host {
            IpAddr::V4(host) => v4.push(host),
            IpAddr::V6(host) => v6.push(host),
        }
    }
    let ipv6_share = if v4.is_empty() || v6.is_empty() { f64::from(v4.is_empty()) } else { spec.ipv6_share };
    // A family that no customer has gets traffic only from v5 routers, and it is nobody's.
    v4.extend(v4.is_empty().then_some(Ipv4Addr::UNSPECIFIED));
    v6.extend(v6.is_empty().then_some(Ipv6Addr::UNSPECIFIED));
    let (v4, v6) = (Hosts::new(v4, spec.zipf, dice), Hosts::new(v6, spec.zipf, dice));
    (Background { v4, v6, broadband: None }, ipv6_share)
}

/// The most records a second, up to `wanted`, at which the background keeps under every limit.
pub(crate) fn innocent_rate(
    customers: &Customers,
    background: &Background,
    ipv6_share: f64,
    sizing: &Sizing,
    wanted: u64,
) -> u64 {
    // Each target's limit in packets, and its share of the background.
    let mut targets = BTreeMap::<(Level, IpNet), (f64, f64)>::new();
    for (host, share) in background.v4.rates(1.0 - ipv6_share).chain(background.v6.rates(ipv6_share)) {
        let Some(row) = customers.owner(host).map(|row| customers.row(row)) else { continue };
        for level in [Level::Host, Level::Subnet, Level::Prefix] {
            let target = row.target(level, host);
            let limit = row.limit(target);
            let pps = limit.pps.min(limit.bps / MAX_FRAME_BITS) as f64;
            targets.entry((level, target)).or_insert((pps, 0.0)).1 += share;
        }
    }
    let fits = |rate: &u64| targets.values().all(|(limit, share)| sizing.fit(share * *rate as f64) <= *limit);
    std::iter::successors(Some(wanted), |rate| (*rate > 0).then(|| rate * 3 / 4)).find(fits).unwrap_or(0)
}

pub(crate) fn pick_target(customers: &Customers, shape: Shape, dice: Dice) -> Result<IpNet, ScenarioError> {
    require(shape == Shape::Host, "with a customer file of your own, a wide flood needs a target")?;
    Ok(random_host(customers, dice).into())
}
