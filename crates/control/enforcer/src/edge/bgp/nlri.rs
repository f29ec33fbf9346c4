//! What a route matches, in BGP's own encoding (RFC 4271, 8955, 8956).
//!
//! Named protocols share a route only in a slow edge's covers, because Nokia SR OS refuses most lists of them.

use std::net::IpAddr;

use floodwall_model::{Protocol, Selector, TcpFlags};
use ipnet::IpNet;
use itertools::Itertools;

pub(super) const UNICAST: u8 = 1;
pub(super) const FLOWSPEC: u8 = 133;
/// The most source ports in one route. With two IPv6 addresses that makes 234 bytes. From 240 on, a route's length takes
/// two bytes, which GoBGP 3 reads and writes wrongly.
pub(super) const MOST_PORTS: usize = 64;

/// What a route matches.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    pub(super) const DESTINATION_PORT: u8 = 5;
    pub(super) const SOURCE_PORT: u8 = 6;
    pub(super) const TCP_FLAGS: u8 = 9;
    pub(super) const LENGTH: u8 = 10;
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
        match (self.safi, &*self.nlri) {
            (UNICAST, [length, bytes @ ..]) => read_address(self.afi, *length, &mut &*bytes),
            (FLOWSPEC, [_, bytes @ ..]) => read_prefix(component::DESTINATION, self.afi, &mut &*bytes),
            _ => None,
        }
    }

    /// The selectors from which [`matching`] makes this route, if it does. All traffic is the six protocols.
    pub(super) fn selectors(&self, single_protocols: bool) -> Option<Vec<Selector>> {
        use component::{DESTINATION_PORT, FRAGMENT, LENGTH, PROTOCOL, SOURCE, SOURCE_PORT, TCP_FLAGS};
        let bytes = &mut self.after_destination()?;
        let src = read_prefix(SOURCE, self.afi, bytes);
        if bytes.is_empty() {
            return Some(Protocol::ALL.map(|it| Selector { src, ..Selector::whole(it) }).into());
        }
        let [numbers, dst_ports, src_ports, flags, lengths, fragment] =
            [PROTOCOL, DESTINATION_PORT, SOURCE_PORT, TCP_FLAGS, LENGTH, FRAGMENT]
                .map(|it| read_terms(it, bytes).unwrap_or_default());
        let named = |number: u16| {
            Protocol::ALL.into_iter().find(|it| it.number(self.afi == 1).map(u16::from) == Some(number))
        };
        let numbers = read_ranges(&numbers).flat_map(|(first, last)| first..=last.min(u8::MAX.into()));
        let protocols = numbers.map(|it| named(it).unwrap_or(Protocol::Other)).unique().collect_vec();
        let mask = |not| {
            let masks = flags.iter().filter(|(operator, _)| operator & operator::NOT == not);
            masks.fold(0, |all, (_, mask)| all | *mask as u8)
        };
        let common = Selector {
            protocol: *protocols.first()?,
            src,
            src_port: None,
            dst_port: read_ranges(&dst_ports).next(),
            length: read_ranges(&lengths).next(),
            tcp_flags: (!flags.is_empty()).then(|| TcpFlags { set: mask(0), clear: mask(operator::NOT) }),
            fragment: !fragment.is_empty(),
        };
        let by_port = read_ranges(&src_ports).map(|it| Selector { src_port: Some(it), ..common });
        let by_protocol = protocols[1..].iter().map(|&protocol| Selector { protocol, ..common });
        let selectors = by_port.pad_using(1, |_| common).chain(by_protocol).collect_vec();
        matching(src, self.destination()?, &selectors, single_protocols).contains(self).then_some(selectors)
    }

    fn after_destination(&self) -> Option<&[u8]> {
        let mut bytes = self.nlri.get(1..).filter(|_| self.safi == FLOWSPEC)?;
        read_prefix(component::DESTINATION, self.afi, &mut bytes)?;
        Some(bytes)
    }

    pub(super) fn family(&self) -> (u8, u8) {
        (self.afi, self.safi)
    }
}

/// The FlowSpec routes for up to [`MOST_PORTS`] selectors that differ only in their source ports or only in their protocols,
/// or for all traffic if there is none. `source` takes the place of theirs.
pub(super) fn matching(
    source: Option<IpNet>,
    destination: IpNet,
    selectors: &[Selector],
    single_protocols: bool,
) -> Vec<Key> {
    use operator::{ALL_SET, AND, NOT};
    const LATER_FRAGMENT: u16 = 0x02;

    let source = source.map(|it| flowspec_prefix(component::SOURCE, it)).unwrap_or_default();
    let Some(&Selector { protocol, dst_port, length, tcp_flags, fragment, .. }) = selectors.first() else {
        return vec![flowspec_key(destination, &source)];
    };
    let TcpFlags { set, clear } = tcp_flags.unwrap_or(TcpFlags { set: 0, clear: 0 });
    let each_clear = (0..8).map(|bit| (NOT | ALL_SET, clear & 1 << bit));
    let flags = [(ALL_SET, set)].into_iter().chain(each_clear).filter(|(_, mask)| *mask != 0).enumerate();
    let flags =
        flags.map(|(place, (operator, mask))| (operator | if place > 0 { AND } else { 0 }, mask.into()));
    let rest = [
        terms(component::DESTINATION_PORT, &ranges(dst_port)),
        terms(component::SOURCE_PORT, &ranges(selectors.iter().filter_map(|it| it.src_port))),
        terms(component::TCP_FLAGS, &flags.collect_vec()),
        terms(component::LENGTH, &ranges(length)),
        terms(component::FRAGMENT, fragment.then_some((ALL_SET, LATER_FRAGMENT)).as_slice()),
    ]
    .concat();
    let key = |numbers: Vec<_>| {
        flowspec_key(
            destination,
            &[&source[..], &terms(component::PROTOCOL, &ranges(numbers)), &rest].concat(),
        )
    };
    if selectors.iter().all(|it| it.protocol == protocol) {
        return numbers(destination, protocol, single_protocols).into_iter().map(key).collect();
    }
    let all = selectors.iter().flat_map(|it| numbers(destination, it.protocol, false).concat());
    vec![key(all.sorted().collect())]
}

/// How many routes [`matching`] makes.
pub(super) fn count(destination: IpNet, selectors: &[Selector], single_protocols: bool) -> usize {
    selectors
        .first()
        .filter(|_| single_protocols)
        .map_or(1, |it| numbers(destination, it.protocol, true).len())
}

/// The ranges of protocol numbers in each of a protocol's routes.
fn numbers(destination: IpNet, protocol: Protocol, single_protocols: bool) -> Vec<Vec<(u16, u16)>> {
    let (is_v4, range) = (destination.addr().is_ipv4(), |number: u8| (u16::from(number), u16::from(number)));
    if let Some(number) = protocol.number(is_v4) {
        return vec![vec![range(number)]];
    }
    let named = Protocol::ALL.map(|it| it.number(is_v4));
    let others = (0..=u8::MAX).filter(|number| !named.contains(&Some(*number))).map(range);
    if single_protocols {
        return others.map(|one| vec![one]).collect();
    }
    let join = |left: (u16, u16), right: (u16, u16)| {
        if left.1 + 1 == right.0 { Ok((left.0, right.1)) } else { Err((left, right)) }
    };
    vec![others.coalesce(join).collect()]
}

/// The terms that match any of these ranges.
fn ranges(ranges: impl IntoIterator<Item = (u16, u16)>) -> Vec<(u8, u16)> {
    use operator::{AND, EQUAL, GREATER, LESS};
    let range_terms = |(first, last)| {
        if first == last {
            vec![(EQUAL, first)]
        } else {
            vec![(GREATER | EQUAL, first), (AND | LESS | EQUAL, last)]
        }
    };
    ranges.into_iter().flat_map(range_terms).collect()
}

/// A component with no terms is left out.
fn terms(component: u8, terms: &[(u8, u16)]) -> Vec<u8> {
    let mut bytes = Vec::from_iter(terms.first().map(|_| component));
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
    Key { afi: afi(destination), safi: FLOWSPEC, nlri: [&[components.len() as u8], &components[..]].concat() }
}

fn flowspec_prefix(component: u8, net: IpNet) -> Vec<u8> {
    let offset = net.addr().is_ipv6().then_some(0);
    [component, net.prefix_len()].into_iter().chain(offset).chain(prefix_bytes(net)).collect()
}

/// Takes a component from the front of `bytes`, if it is there.
fn read_prefix(component: u8, afi: u8, bytes: &mut &[u8]) -> Option<IpNet> {
    let ((1, [length, rest @ ..]) | (2, [length, 0, rest @ ..])) = (afi, bytes.strip_prefix(&[component])?)
    else {
        return None;
    };
    *bytes = rest;
    read_address(afi, *length, bytes)
}

fn read_address(afi: u8, length: u8, bytes: &mut &[u8]) -> Option<IpNet> {
    let (mut octets, size) = ([0; 16], usize::from(length.div_ceil(8)));
    octets.get_mut(..size)?.copy_from_slice(bytes.split_off(..size)?);
    let address = if afi == 1 { IpAddr::from(*octets.first_chunk::<4>()?) } else { octets.into() };
    IpNet::new(address, length).ok()
}

fn read_terms(component: u8, bytes: &mut &[u8]) -> Option<Vec<(u8, u16)>> {
    *bytes = bytes.strip_prefix(&[component])?;
    let mut terms = Vec::new();
    while terms.last().is_none_or(|(operator, _)| operator & operator::END == 0) {
        let operator = *bytes.split_off_first()?;
        let value = bytes.split_off(..if operator & operator::TWO_BYTES == 0 { 1 } else { 2 })?;
        terms.push((operator, value.iter().fold(0, |high, low| high << 8 | u16::from(*low))));
    }
    Some(terms)
}

fn read_ranges(terms: &[(u8, u16)]) -> impl Iterator<Item = (u16, u16)> {
    terms.chunk_by(|_, (next, _)| next & operator::AND != 0).map(|it| (it[0].1, it[it.len() - 1].1))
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
