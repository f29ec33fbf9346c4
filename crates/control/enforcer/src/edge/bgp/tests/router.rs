//! A router after RFC 8955, which shares no code with the encoder.

use std::cmp::Reverse;

use super::super::routes::Routes;
use crate::edge::specimens::Packet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Pass,
    Allow(u64),
    Redirect,
}

/// A type, a prefix's length, and the bytes of the prefix or the terms. Their order is that of section 5.1.
type Component = (u8, Reverse<u8>, Vec<u8>);
/// A route that has run out of components goes after one that has not.
const END: u8 = u8::MAX;

pub(super) struct Router(Vec<(Vec<Component>, Verdict)>);

impl Router {
    pub(super) fn new(routes: &Routes) -> Self {
        let verdict = |attribute: &Vec<u8>| match attribute[1..] {
            [16, 8, 0x80, 6, _, _, a, b, c, d] => {
                Some(Verdict::Allow(f32::from_be_bytes([a, b, c, d]) as u64 * 8))
            }
            [16, 8, _, 8, ..] => Some(Verdict::Redirect),
            _ => None,
        };
        let each = routes.iter().map(|(key, route)| {
            (
                components(&key.nlri[1..], key.afi),
                route.attributes.iter().find_map(verdict).unwrap_or(Verdict::Pass),
            )
        });
        let mut routes: Vec<_> = each.collect();
        routes.sort_by(|one, other| one.0.cmp(&other.0));
        Self(routes)
    }

    pub(super) fn verdict(&self, packet: Packet) -> Verdict {
        self.verdict_with(packet.protocol.number(true).unwrap(), packet)
    }

    pub(super) fn verdict_with(&self, protocol: u8, packet: Packet) -> Verdict {
        let has_ports = [6, 17].contains(&protocol) && !packet.is_later_fragment;
        let meets = |(kind, Reverse(length), bytes): &Component| {
            let bit = |bytes: &[u8], at: u8| bytes[usize::from(at / 8)] << (at % 8) >> 7;
            let holds = |address| {
                let octets = super::super::nlri::octets(address);
                (0..*length).all(|at| bit(&octets, at) == bit(bytes, at))
            };
            match *kind {
                1 => holds(packet.dst),
                2 => holds(packet.src),
                3 => meets(bytes, protocol.into(), false),
                5 => has_ports && meets(bytes, packet.dst_port, false),
                6 => has_ports && meets(bytes, packet.src_port, false),
                9 => has_ports && protocol == 6 && meets(bytes, packet.flags.into(), true),
                10 => meets(bytes, packet.length, false),
                12 => meets(bytes, 2 * u16::from(packet.is_later_fragment), true),
                END => true,
                _ => panic!("component {kind}"),
            }
        };
        self.0
            .iter()
            .find(|(route, _)| route.iter().all(meets))
            .map_or(Verdict::Pass, |(_, verdict)| *verdict)
    }
}

fn components(mut bytes: &[u8], afi: u8) -> Vec<Component> {
    let mut components = Vec::new();
    while let [kind, rest @ ..] = bytes {
        let (length, rest) = if *kind <= 2 { (rest[0], &rest[usize::from(afi)..]) } else { (0, rest) };
        let size = match kind {
            1 | 2 => usize::from(length.div_ceil(8)),
            _ => terms(rest).map(|(operator, _)| 1 + (1 << (operator >> 4 & 3))).sum(),
        };
        components.push((*kind, Reverse(length), rest[..size].to_vec()));
        bytes = &rest[size..];
    }
    assert!(components.is_sorted_by(|one, next| one.0 < next.0));
    components.push((END, Reverse(0), Vec::new()));
    components
}

fn terms(bytes: &[u8]) -> impl Iterator<Item = (u8, u16)> {
    let mut left = Some(bytes);
    std::iter::from_fn(move || {
        let (operator, rest) = left?.split_first()?;
        let (value, rest) = rest.split_at(1 << (operator >> 4 & 3));
        left = (operator & 0x80 == 0).then_some(rest);
        Some((*operator, value.iter().fold(0, |high, low| high << 8 | u16::from(*low))))
    })
}

fn meets(bytes: &[u8], field: u16, is_mask: bool) -> bool {
    let mut groups: Vec<bool> = Vec::new();
    for (operator, value) in terms(bytes) {
        let has = |bit: u8| operator & bit != 0;
        let hit = match is_mask {
            true => has(2) != if has(1) { field & value == value } else { field & value != 0 },
            false => (has(4) && field < value) || (has(2) && field > value) || (has(1) && field == value),
        };
        if has(0x40) { *groups.last_mut().unwrap() &= hit } else { groups.push(hit) }
    }
    groups.contains(&true)
}
