//! What a route says to do, as BGP path attributes (RFC 4271, 1997, 8092, 8955).

use std::net::IpAddr;

use floodwall_config::edge::{Community, RouteTarget};

use super::nlri::octets;

const COMMUNITIES: u8 = 8;
const EXTENDED_COMMUNITIES: u8 = 16;
const LARGE_COMMUNITIES: u8 = 32;
const WELL_KNOWN: u8 = 0x40;
const OPTIONAL: u8 = 0xc0;
/// The attribute's length takes two bytes.
const LONG: u8 = 0x10;

/// GoBGP takes any family's next hop in the plain attribute, and builds the multiprotocol one itself.
pub(super) fn common(next_hop: IpAddr, communities: &[Community]) -> Vec<Vec<u8>> {
    const ORIGIN: u8 = 1;
    const NEXT_HOP: u8 = 3;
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

pub(super) fn count_communities(attributes: &[Vec<u8>]) -> usize {
    let count = |attribute: &Vec<u8>| {
        let value = attribute.len().saturating_sub(if attribute[0] & LONG == 0 { 3 } else { 4 });
        match attribute[1] {
            COMMUNITIES => value / 4,
            LARGE_COMMUNITIES => value / 12,
            _ => 0,
        }
    };
    attributes.iter().map(count).sum()
}

/// Whether two routes differ in nothing but their communities.
pub(super) fn are_alike(one: &[Vec<u8>], other: &[Vec<u8>]) -> bool {
    let matters = |it: &&Vec<u8>| !matches!(it.get(1), Some(&COMMUNITIES | &LARGE_COMMUNITIES));
    one.iter().filter(matters).eq(other.iter().filter(matters))
}

/// A metric of zero, which routers take as they do none.
pub(super) fn no_metric() -> Vec<u8> {
    const MULTI_EXIT_DISC: u8 = 4;
    const NOT_PASSED_ON: u8 = 0x80;
    attribute(NOT_PASSED_ON, MULTI_EXIT_DISC, &[0; 4])
}

/// A rate of zero bytes a second discards.
pub(super) fn traffic_rate(bps: u64) -> Vec<u8> {
    const TRAFFIC_RATE_BYTES: [u8; 4] = [0x80, 0x06, 0, 0];
    let bytes = bps as f32 / 8.0;
    attribute(OPTIONAL, EXTENDED_COMMUNITIES, &[TRAFFIC_RATE_BYTES, bytes.to_be_bytes()].concat())
}

/// Sends the traffic to the VRF that imports this route target.
pub(super) fn redirect(to: RouteTarget) -> Vec<u8> {
    const REDIRECT: u8 = 0x08;
    let value = match to {
        RouteTarget::ShortAs(asn, number) => {
            [&[0x80, REDIRECT], &asn.to_be_bytes()[..], &number.to_be_bytes()].concat()
        }
        RouteTarget::Address(address, number) => {
            [&[0x81, REDIRECT], &address.octets()[..], &number.to_be_bytes()].concat()
        }
        RouteTarget::LongAs(asn, number) => {
            [&[0x82, REDIRECT], &asn.to_be_bytes()[..], &number.to_be_bytes()].concat()
        }
    };
    attribute(OPTIONAL, EXTENDED_COMMUNITIES, &value)
}

/// The extended communities that say what a FlowSpec route does.
pub(super) type Actions = Vec<[u8; 8]>;

pub(super) fn actions(attributes: &[Vec<u8>]) -> Actions {
    let extended = attributes.iter().filter(|attribute| attribute.get(1) == Some(&EXTENDED_COMMUNITIES));
    let communities = extended.flat_map(|attribute| attribute.as_rchunks().1).copied();
    communities.filter(|community: &[u8; 8]| matches!(community, [0x80..=0x82, ..])).collect()
}

/// The attributes that hold a route's standard and large communities.
pub(super) fn communities(attributes: &[Vec<u8>]) -> impl Iterator<Item = &u8> {
    attributes.iter().filter(|it| matches!(it.get(1), Some(&(COMMUNITIES | LARGE_COMMUNITIES)))).flatten()
}

/// A received route's standard and large communities.
pub(super) fn read_communities(attributes: &[Vec<u8>]) -> Vec<Community> {
    let (shorts, longs) =
        (value(attributes, COMMUNITIES).as_chunks().0, value(attributes, LARGE_COMMUNITIES).as_chunks().0);
    let standard =
        shorts.as_chunks().0.iter().map(|it: &[_; 2]| Community::Standard(it.map(u16::from_be_bytes)));
    let large = longs.as_chunks().0.iter().map(|it: &[_; 3]| Community::Large(it.map(u32::from_be_bytes)));
    standard.chain(large).collect()
}

/// Where a route comes from, as RFC 6811 has it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// The last AS of its path.
    Last(u32),
    /// Its path is empty, or stays within a confederation. So it is from the sending router's own AS, which this is.
    Own(u32),
}

/// GoBGP keeps each AS of a path in four bytes. A path that ends in a set has no origin.
pub(super) fn origin(attributes: &[Vec<u8>], senders_as: u32) -> Option<Origin> {
    const AS_PATH: u8 = 2;
    const SEQUENCE: u8 = 2;
    const CONFEDERATED: [u8; 2] = [3, 4];
    let (mut rest, mut origin) = (value(attributes, AS_PATH), Some(Origin::Own(senders_as)));
    while let [kind, count, after @ ..] = rest {
        let numbers;
        (numbers, rest) = after.split_at_checked(4 * usize::from(*count))?;
        if let Some(last) = numbers.last_chunk().filter(|_| !CONFEDERATED.contains(kind)) {
            origin = (*kind == SEQUENCE).then_some(Origin::Last(u32::from_be_bytes(*last)));
        }
    }
    origin
}

fn value(attributes: &[Vec<u8>], kind: u8) -> &[u8] {
    let attribute = attributes.iter().find(|it| it.get(1) == Some(&kind));
    attribute.and_then(|it| it.get(if it[0] & LONG == 0 { 3 } else { 4 }..)).unwrap_or_default()
}

fn attribute(flags: u8, kind: u8, value: &[u8]) -> Vec<u8> {
    let header = match (value.len() as u16).to_be_bytes() {
        [0, length] => vec![flags, kind, length],
        [high, low] => vec![flags | LONG, kind, high, low],
    };
    [&header, value].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_that_has_not_left_its_as_or_confederation_has_the_senders_origin() {
        let of = |path: &[u8]| origin(&[attribute(0x40, 2, path)], 9);
        assert_eq!([of(&[]), of(&[3, 1, 0, 0, 0, 5])], [Some(Origin::Own(9)); 2]);
        assert_eq!(of(&[3, 1, 0, 0, 0, 5, 2, 2, 0, 0, 0, 6, 0, 0, 0, 7]), Some(Origin::Last(7)));
        assert_eq!(of(&[2, 1, 0, 0, 0, 6, 1, 1, 0, 0, 0, 7]), None);
    }
}
