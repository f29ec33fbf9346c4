//! What a route matches, in BGP's own encoding (RFC 4271, 8955, 8956).
//!
//! The components of a FlowSpec route must all match, so a filter takes a route for each whole protocol, and one each
//! for SYNs, reflection ports and fragments. Named protocols never share a route, because Nokia SR OS refuses most
//! lists of them.

use std::net::IpAddr;

use floodwall_model::{Class, ClassSet, Protocol};
use ipnet::IpNet;
use itertools::Itertools;

pub(super) const UNICAST: u8 = 1;
pub(super) const FLOWSPEC: u8 = 133;

/// What a route matches.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key {
    pub(super) afi: u8,
    pub(super) safi: u8,
    pub(super) nlri: Vec<u8>,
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

impl Key {
    pub(super) fn unicast(prefix: IpNet) -> Self {
        Self {
            afi: afi(prefix),
            safi: UNICAST,
            nlri: [&[prefix.prefix_len()], &prefix_bytes(prefix)[..]].concat(),
        }
    }

    /// All traffic to a destination.
    pub(super) fn to(destination: IpNet) -> Self {
        flowspec_key(destination, &[])
    }

    /// All traffic from a source to a destination.
    pub(super) fn between(source: IpNet, destination: IpNet) -> Self {
        flowspec_key(destination, &flowspec_prefix(component::SOURCE, source))
    }

    /// `None` for a route of a form that floodwall does not make.
    pub(super) fn destination(&self) -> Option<IpNet> {
        let (length, bytes) = match (self.safi, self.afi, &*self.nlri) {
            (UNICAST, _, [length, bytes @ ..])
            | (FLOWSPEC, 1, [_, component::DESTINATION, length, bytes @ ..])
            | (FLOWSPEC, 2, [_, component::DESTINATION, length, 0, bytes @ ..]) => (*length, bytes),
            _ => return None,
        };
        let (mut octets, size) = ([0; 16], usize::from(length.div_ceil(8)));
        octets.get_mut(..size)?.copy_from_slice(bytes.get(..size)?);
        let address = if self.afi == 1 { IpAddr::from(*octets.first_chunk::<4>()?) } else { octets.into() };
        IpNet::new(address, length).ok()
    }

    /// The classes that a FlowSpec route to this target was made for.
    pub(super) fn classes(&self, target: IpNet, single_protocols: bool) -> ClassSet {
        let is_for = |classes: &ClassSet| {
            matching(target, *classes, single_protocols).iter().any(|(_, key)| key == self)
        };
        let start = flowspec_key(target, &of(17, vec![component::SOURCE_PORT])).nlri;
        let Some(mut terms) = self.nlri[1..].strip_prefix(&start[1..]) else {
            let signatures = [Class::Syn.into(), Class::Fragment.into(), ClassSet::ALL];
            let mut kinds = Protocol::ALL.map(Protocol::classes).into_iter().chain(signatures);
            return kinds.find(is_for).unwrap_or_default();
        };
        let mut ports = Vec::new();
        while let [operator, rest @ ..] = terms
            && let Some((port, rest)) =
                rest.split_at_checked(1 + usize::from(operator & operator::TWO_BYTES != 0))
        {
            ports.push(port.iter().fold(0, |port, byte| port << 8 | u16::from(*byte)));
            terms = rest;
        }
        ClassSet::ALL
            .iter()
            .filter(|class| class.matched_port().is_some_and(|it| ports.contains(&it)))
            .collect()
    }
}

/// The FlowSpec routes that together match these classes of traffic to a target, each with the classes that it is for.
pub(super) fn matching(target: IpNet, classes: ClassSet, single_protocols: bool) -> Vec<(ClassSet, Key)> {
    use operator::{ALL_SET, AND, EQUAL, NOT};
    const SYN: u16 = 0x02;
    const ACK: u16 = 0x10;
    const LATER_FRAGMENT: u16 = 0x02;

    if classes == ClassSet::ALL {
        return vec![(classes, Key::to(target))];
    }
    let mut matches = Vec::new();
    for protocol in classes.whole_protocols() {
        let numbers =
            (0..=u8::MAX).filter(|number| Class::of(*number, 0, 0, false) == Class::Other).map(u16::from);
        let each = match protocol {
            Protocol::Tcp => vec![of(6, Vec::new())],
            Protocol::Udp => vec![of(17, Vec::new())],
            Protocol::Icmp => vec![of(if target.addr().is_ipv4() { 1 } else { 58 }, Vec::new())],
            Protocol::Gre => vec![of(47, Vec::new())],
            Protocol::Esp => vec![of(50, Vec::new())],
            Protocol::Other if single_protocols => numbers.map(|number| of(number, Vec::new())).collect(),
            Protocol::Other => vec![terms(component::PROTOCOL, &ranges(numbers))],
        };
        matches.extend(each.into_iter().map(|rest| (protocol.classes(), rest)));
    }
    let signatures: ClassSet = classes.signatures().collect();
    let by_port: ClassSet = signatures.iter().filter(|class| class.matched_port().is_some()).collect();
    let ports: Vec<_> =
        by_port.iter().filter_map(Class::matched_port).sorted().map(|port| (EQUAL, port)).collect();
    if !ports.is_empty() {
        matches.push((by_port, of(17, terms(component::SOURCE_PORT, &ports))));
    }
    let syn = of(6, terms(component::TCP_FLAGS, &[(ALL_SET, SYN), (AND | NOT | ALL_SET, ACK)]));
    let fragment = of(17, terms(component::FRAGMENT, &[(ALL_SET, LATER_FRAGMENT)]));
    for (class, rest) in [(Class::Syn, syn), (Class::Fragment, fragment)] {
        matches.extend(signatures.contains(class).then(|| ([class].into_iter().collect(), rest)));
    }
    matches.iter().map(|(classes, rest)| (*classes, flowspec_key(target, rest))).collect()
}

/// The route for ICMPv6 over IPv4, or ICMP over IPv6, if these classes call for one. No host answers such packets, but
/// a flood can be made of them, and they count as `icmp`.
pub(super) fn misplaced_icmp(target: IpNet, classes: ClassSet) -> Option<Key> {
    let is_due = classes != ClassSet::ALL && classes.contains(Class::Icmp);
    is_due.then(|| flowspec_key(target, &of(if target.addr().is_ipv4() { 58 } else { 1 }, Vec::new())))
}

/// The components that match a protocol, followed by the `rest`.
fn of(protocol: u16, rest: Vec<u8>) -> Vec<u8> {
    [terms(component::PROTOCOL, &[(operator::EQUAL, protocol)]), rest].concat()
}

/// The terms that match these rising numbers, as values and ranges.
fn ranges(numbers: impl Iterator<Item = u16>) -> Vec<(u8, u16)> {
    use operator::{AND, EQUAL, GREATER, LESS};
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

pub(super) fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().to_vec(),
        IpAddr::V6(address) => address.octets().to_vec(),
    }
}

pub(super) fn afi(net: IpNet) -> u8 {
    if net.addr().is_ipv4() { 1 } else { 2 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_routes_for_any_two_classes_tell_those_classes() {
        for (target, single_protocols) in [("10.0.0.7/32", false), ("2001:db8::/47", true)] {
            let target = target.parse().unwrap();
            for (first, second) in ClassSet::ALL.iter().cartesian_product(ClassSet::ALL.iter().collect_vec())
            {
                let classes = ClassSet::from_iter([first, second]).as_matched();
                let routes =
                    matching(target, classes, single_protocols).into_iter().dedup_by(|a, b| a.0 == b.0);
                let told =
                    routes.fold(ClassSet::NONE, |all, (_, key)| all | key.classes(target, single_protocols));
                assert_eq!(told, classes);
            }
        }
    }
}
