//! The routes that stand for filters, in BGP's own encoding (RFC 4271, 7999, 8955, 8956).
//!
//! The parts of a FlowSpec route must all match, so a filter takes up to four: whole protocols, SYNs,
//! reflection ports and fragments. FlowSpec cannot say "except". But routers try the longer destination
//! first, and for one destination a route with a source before one without, and the first match decides. So
//! a route with no action spares a range or a trusted source. A blackhole has no such order, and is cut up
//! around what it spares.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use floodwall_config::edge::{Bgp, Blackhole, Community};
use floodwall_model::{Action, Class, ClassSet, Filter, Mitigation};
use floodwall_rules::policy;
use ipnet::IpNet;
use itertools::Itertools;

use crate::wanted::Filters;

pub(super) const UNICAST: u8 = 1;
pub(super) const FLOWSPEC: u8 = 133;

/// What a route matches.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key {
    pub(super) afi: u8,
    pub(super) safi: u8,
    pub(super) nlri: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) attributes: Vec<Vec<u8>>,
    /// It lets traffic through that a wider route would drop.
    pub(super) spares: bool,
    /// That of the filter which it is for.
    pub(super) target: IpNet,
}

/// FlowSpec component types, in the order in which a route must list them.
mod component {
    pub(super) const DESTINATION: u8 = 1;
    pub(super) const SOURCE: u8 = 2;
    pub(super) const PROTOCOL: u8 = 3;
    pub(super) const SOURCE_PORT: u8 = 6;
    pub(super) const TCP_FLAGS: u8 = 9;
    pub(super) const FRAGMENT: u8 = 12;
}

/// The bits of a FlowSpec operator.
mod operator {
    pub(super) const END: u8 = 0x80;
    pub(super) const AND: u8 = 0x40;
    pub(super) const TWO_BYTES: u8 = 0x10;
    pub(super) const LESS: u8 = 0x04;
    pub(super) const GREATER: u8 = 0x02;
    pub(super) const EQUAL: u8 = 0x01;
    /// On bit masks.
    pub(super) const NOT: u8 = 0x02;
    pub(super) const ALL_SET: u8 = 0x01;
}

pub(super) fn routes(filters: &Filters, trusted: &[IpNet], settings: &Bgp) -> BTreeMap<Key, Route> {
    let mut routes = BTreeMap::new();
    for filter in filters.values() {
        if let Some(flowspec) = &settings.flowspec {
            let sparing = Route {
                attributes: attributes(Ipv4Addr::UNSPECIFIED.into(), &flowspec.communities),
                spares: true,
                target: filter.target,
            };
            let mut blocking = Route { spares: false, ..sparing.clone() };
            blocking.attributes.push(traffic_rate(filter.action));

            // A range that one filter spares may be the very target of its owner's, and then the block wins.
            for key in spared(filter, trusted) {
                routes.entry(key).or_insert_with(|| sparing.clone());
            }
            routes.extend(
                matches(filter).iter().map(|rest| (flowspec_key(filter.target, rest), blocking.clone())),
            );
        }
        if let Some(blackhole) = blackhole(settings, filter) {
            let next_hop = if filter.target.addr().is_ipv4() {
                blackhole.next_hop_v4.into()
            } else {
                blackhole.next_hop_v6.into()
            };
            let route = Route {
                attributes: attributes(next_hop, &blackhole.communities),
                spares: false,
                target: filter.target,
            };
            for piece in policy::remainder(filter.target, &filter.except) {
                let nlri = [&[piece.prefix_len()], &prefix_bytes(piece)[..]].concat();
                routes.insert(Key { afi: afi(piece), safi: UNICAST, nlri }, route.clone());
            }
        }
    }
    routes
}

/// A blackhole drops everything, so it needs the customer's leave and cannot stand for a rate limit.
pub(super) fn blackhole<'a>(settings: &'a Bgp, filter: &Filter) -> Option<&'a Blackhole> {
    settings.blackhole.as_ref().filter(|_| filter.step() == Mitigation::Blackhole)
}

/// How many FlowSpec routes a filter takes, if it shares none with another.
pub(super) fn flowspec_count(filter: &Filter, trusted: &[IpNet]) -> usize {
    matches(filter).len() + spared(filter, trusted).count()
}

/// The routes with no action that go with a filter.
fn spared(filter: &Filter, trusted: &[IpNet]) -> impl Iterator<Item = Key> {
    let sources = trusted.iter().filter(|source| afi(**source) == afi(filter.target));
    let sources =
        sources.map(|source| flowspec_key(filter.target, &flowspec_prefix(component::SOURCE, *source)));
    filter.except.iter().map(|range| flowspec_key(*range, &[])).chain(sources)
}

/// For each route of a filter, its components after the destination.
fn matches(filter: &Filter) -> Vec<Vec<u8>> {
    use operator::{ALL_SET, AND, EQUAL, NOT};
    const SYN: u16 = 0x02;
    const ACK: u16 = 0x10;
    const LATER_FRAGMENT: u16 = 0x02;

    if filter.classes == ClassSet::ALL {
        return vec![Vec::new()];
    }
    let of = |protocol, rest: Vec<u8>| [terms(component::PROTOCOL, &[(EQUAL, protocol)]), rest].concat();
    let signatures: ClassSet = filter.classes.signatures().collect();
    let ports: Vec<_> =
        signatures.iter().filter_map(Class::matched_port).sorted().map(|port| (EQUAL, port)).collect();
    let protocols = whole_protocols(filter.classes);
    [
        (!protocols.is_empty()).then(|| terms(component::PROTOCOL, &protocols)),
        (!ports.is_empty()).then(|| of(17, terms(component::SOURCE_PORT, &ports))),
        signatures
            .contains(Class::Syn)
            .then(|| of(6, terms(component::TCP_FLAGS, &[(ALL_SET, SYN), (AND | NOT | ALL_SET, ACK)]))),
        signatures
            .contains(Class::Fragment)
            .then(|| of(17, terms(component::FRAGMENT, &[(ALL_SET, LATER_FRAGMENT)]))),
    ]
    .into_iter()
    .flatten()
    .collect()
}

/// The IP protocol numbers that a set drops whole, as values and ranges.
fn whole_protocols(classes: ClassSet) -> Vec<(u8, u16)> {
    use operator::{AND, EQUAL, GREATER, LESS};
    let numbers =
        (0..=u8::MAX).filter(|number| classes.contains(Class::of(*number, 0, 0, false))).map(u16::from);
    let ranges = numbers.map(|number| (number, number)).coalesce(|left, right| {
        if left.1 + 1 == right.0 { Ok((left.0, right.1)) } else { Err((left, right)) }
    });
    let range_terms = |(first, last)| {
        if first == last {
            vec![(EQUAL, first)]
        } else {
            vec![(GREATER | EQUAL, first), (AND | LESS | EQUAL, last)]
        }
    };
    ranges.flat_map(range_terms).collect()
}

fn terms(component: u8, terms: &[(u8, u16)]) -> Vec<u8> {
    let mut bytes = vec![component];
    for (index, (operator, value)) in terms.iter().enumerate() {
        let operator = if index + 1 == terms.len() { operator | operator::END } else { *operator };
        match value.to_be_bytes() {
            [0, low] => bytes.extend([operator, low]),
            [high, low] => bytes.extend([operator | operator::TWO_BYTES, high, low]),
        }
    }
    bytes
}

fn flowspec_key(destination: IpNet, rest: &[u8]) -> Key {
    let components = [&flowspec_prefix(component::DESTINATION, destination), rest].concat();
    // No route here comes near 240 bytes, from where the length would take two.
    Key { afi: afi(destination), safi: FLOWSPEC, nlri: [&[components.len() as u8], &components[..]].concat() }
}

fn flowspec_prefix(component: u8, net: IpNet) -> Vec<u8> {
    let offset = net.addr().is_ipv6().then_some(0);
    [component, net.prefix_len()].into_iter().chain(offset).chain(prefix_bytes(net)).collect()
}

fn prefix_bytes(net: IpNet) -> Vec<u8> {
    octets(net.addr())[..usize::from(net.prefix_len().div_ceil(8))].to_vec()
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().to_vec(),
        IpAddr::V6(address) => address.octets().to_vec(),
    }
}

pub(super) fn afi(net: IpNet) -> u8 {
    if net.addr().is_ipv4() { 1 } else { 2 }
}

const WELL_KNOWN: u8 = 0x40;
const OPTIONAL: u8 = 0xc0;

/// GoBGP takes any family's next hop in the plain attribute, and builds the multiprotocol one itself.
pub(super) fn attributes(next_hop: IpAddr, communities: &[Community]) -> Vec<Vec<u8>> {
    const ORIGIN: u8 = 1;
    const NEXT_HOP: u8 = 3;
    const COMMUNITIES: u8 = 8;
    const LARGE_COMMUNITIES: u8 = 32;
    const IGP: u8 = 0;

    let (mut standard, mut large) = (Vec::new(), Vec::new());
    for community in communities {
        match community {
            Community::Standard(parts) => standard.extend(parts.iter().flat_map(|part| part.to_be_bytes())),
            Community::Large(parts) => large.extend(parts.iter().flat_map(|part| part.to_be_bytes())),
        }
    }
    [
        (WELL_KNOWN, ORIGIN, vec![IGP]),
        (WELL_KNOWN, NEXT_HOP, octets(next_hop)),
        (OPTIONAL, COMMUNITIES, standard),
        (OPTIONAL, LARGE_COMMUNITIES, large),
    ]
    .into_iter()
    .filter(|(.., value)| !value.is_empty())
    .map(|(flags, kind, value)| attribute(flags, kind, &value))
    .collect()
}

/// A rate of zero bytes a second discards.
fn traffic_rate(action: Action) -> Vec<u8> {
    const EXTENDED_COMMUNITIES: u8 = 16;
    const TRAFFIC_RATE_BYTES: [u8; 4] = [0x80, 0x06, 0, 0];
    let bytes = match action {
        Action::Drop => 0.0,
        Action::RateLimit { bps } => bps as f32 / 8.0,
    };
    attribute(OPTIONAL, EXTENDED_COMMUNITIES, &[TRAFFIC_RATE_BYTES, bytes.to_be_bytes()].concat())
}

fn attribute(flags: u8, kind: u8, value: &[u8]) -> Vec<u8> {
    const LONG: u8 = 0x10;
    let header = match (value.len() as u16).to_be_bytes() {
        [0, length] => vec![flags, kind, length],
        [high, low] => vec![flags | LONG, kind, high, low],
    };
    [&header, value].concat()
}
