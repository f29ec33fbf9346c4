//! Recognises a datagram that arrives twice.
//!
//! An equal sequence number proves nothing: template-only messages share theirs with the next, and some
//! exporters always send zero. So this remembers a 64-bit hash of each datagram's source address and bytes.
//!
//! A hash table of them all would miss the cache several times for each datagram. But a copy has the same
//! sequence number as its original, so a datagram whose number is the highest yet of its stream is certainly
//! new. Nearly all are, and they are only appended to a log.
//!
//! A router that sends two exports from one socket may number each by itself. If the numbers are near, they pass for one
//! stream's, so a datagram that is out of turn is also compared with the last few in all but its number.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hasher};
use std::net::IpAddr;

use floodwall_flow::{Format, Header};
use foldhash::fast::FixedState;
use xxhash_rust::xxh3::xxh3_64;

use crate::span::{LONG_AGO, Ms, SECOND};

/// A generation ends at either limit. Two are kept, about 1 MiB each when full.
const GENERATION: (usize, Ms) = (65_536, 120 * SECOND);
/// Further streams have no log.
const LOGS: usize = 8_192;
/// A renumbered copy is looked for among so many of its socket's datagrams.
const RECENT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Seen {
    Never,
    FromThisPort,
    /// Its records are a copy, but its templates are news, because they are kept by port.
    FromAnotherPort,
}

pub(crate) struct Duplicates {
    current: Generation,
    previous: Generation,
    current_since: Ms,
    previous_since: Ms,
}

impl Duplicates {
    pub(crate) fn new() -> Self {
        let (current, previous) = Default::default();
        Self { current, previous, current_since: LONG_AGO, previous_since: LONG_AGO }
    }

    /// Every datagram that arrived since then is remembered.
    pub(crate) fn remembers_since(&self) -> Ms {
        self.previous_since
    }

    pub(crate) fn check(&mut self, header: &Header, payload: &[u8], arrived: Ms) -> Seen {
        let source = header.stream.source;
        if self.current.len >= GENERATION.0 || arrived - self.current_since >= GENERATION.1 {
            self.previous = std::mem::take(&mut self.current);
            self.previous.logs.values_mut().for_each(Vec::shrink_to_fit);
            (self.previous_since, self.current_since) = (self.current_since, arrived);
        }
        let address: u64 = match source.ip() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => xxh3_64(&address.octets()),
        };
        let (domain, sequence) = (header.stream.domain, header.sequence);
        let stream = address ^ u64::from(domain) << 32;
        let rest = hash_less_number(header.stream.format, payload);
        let hash = FixedState::default().hash_one((rest, sequence)) ^ address;
        let print = Print { sequence, hash, port: source.port() };
        match self.current.insert(stream, print).or_else(|| self.previous.port_of(stream, print)) {
            None => {
                // No record has fewer than eight bytes, and sFlow always counts datagrams.
                let turn = if header.stream.format == Format::Sflow { 2 } else { payload.len() as u32 / 8 };
                let is_copy = self.current.is_renumbered((stream, source.port()), rest, sequence, turn);
                if is_copy { Seen::FromThisPort } else { Seen::Never }
            }
            Some(port) if port == source.port() => Seen::FromThisPort,
            Some(_) => Seen::FromAnotherPort,
        }
    }
}

fn hash_less_number(format: Format, payload: &[u8]) -> u64 {
    let at = match format {
        Format::Ipfix => 8,
        Format::NetflowV9 => 12,
        // An sFlow agent with an IPv6 address.
        Format::Sflow if payload.get(7) == Some(&2) => 28,
        Format::NetflowV5 | Format::Sflow => 16,
    };
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(payload.get(..at).unwrap_or_default());
    hasher.write(payload.get(at + 4..).unwrap_or_default());
    hasher.finish()
}

/// The last datagrams from one socket.
#[derive(Default)]
struct Recent {
    /// Each one's hash less its number, that number, and whether the hash has come again. The oldest makes room.
    hashes: [(u64, u32, bool); RECENT],
    /// A part of each hash. They are all compared at once, and hardly ever match.
    tags: [u16; RECENT],
    added: usize,
    last_number: u32,
    /// The most by which the last datagram can have moved the number on.
    last_turn: u32,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed(2))]
struct Print {
    sequence: u32,
    hash: u64,
    /// Where it last came from.
    port: u16,
}

#[derive(Default)]
struct Generation {
    /// For each stream, the datagrams that had its highest number when they came.
    logs: HashMap<u64, Vec<Print>, FixedState>,
    /// The port of each other datagram, by hash.
    others: HashMap<u64, u16, FixedState>,
    /// By stream and port.
    recent: HashMap<(u64, u16), Box<Recent>, FixedState>,
    len: usize,
}

impl Generation {
    /// Whether a datagram is a recent one under a number that is more than a `turn` from the last, and from that
    /// one's own, since other datagrams may have overtaken it. A router that sends the same bytes over and over may reorder
    /// them, so only the first repeat can be a copy.
    fn is_renumbered(&mut self, socket: (u64, u16), rest: u64, number: u32, turn: u32) -> bool {
        if self.recent.len() >= LOGS && !self.recent.contains_key(&socket) {
            return false;
        }
        let recent = self.recent.entry(socket).or_default();
        if recent.tags.iter().fold(false, |any, tag| any | (*tag == rest as u16))
            && let Some((_, own, has_repeated)) =
                recent.hashes.iter_mut().take(recent.added).find(|(hash, ..)| *hash == rest)
        {
            let is_far = |other: u32| number.wrapping_sub(other).cast_signed().unsigned_abs() > turn;
            let is_next = number.wrapping_sub(recent.last_number) <= recent.last_turn;
            let is_out_of_turn = is_far(recent.last_number) && !is_next;
            if !std::mem::replace(has_repeated, true) && is_out_of_turn && is_far(*own) {
                return true;
            }
        } else {
            let place = recent.added % RECENT;
            (recent.hashes[place], recent.tags[place]) = ((rest, number, false), rest as u16);
            recent.added += 1;
        }
        (recent.last_number, recent.last_turn) = (number, turn);
        false
    }

    /// Returns the port from which the same datagram came before.
    fn insert(&mut self, stream: u64, print: Print) -> Option<u16> {
        let has_log = self.logs.len() < LOGS || self.logs.contains_key(&stream);
        let earlier = match has_log.then(|| self.logs.entry(stream).or_default()) {
            Some(log) if is_ahead(log, print) => {
                log.push(print);
                None
            }
            Some(log) if let Some(at) = place_in(log, print) => {
                Some(std::mem::replace(&mut log[at], print).port)
            }
            _ => self.others.insert(print.hash, print.port),
        };
        self.len += usize::from(earlier.is_none());
        earlier
    }

    fn port_of(&self, stream: u64, print: Print) -> Option<u16> {
        match self.logs.get(&stream) {
            Some(log) if is_ahead(log, print) => None,
            Some(log) if let Some(at) = place_in(log, print) => Some(log[at].port),
            _ => self.others.get(&{ print.hash }).copied(),
        }
    }
}

fn is_ahead(log: &[Print], print: Print) -> bool {
    log.last().is_none_or(|last| last.sequence < print.sequence)
}

fn place_in(log: &[Print], print: Print) -> Option<usize> {
    log.binary_search_by_key(&{ print.sequence }, |other| other.sequence)
        .ok()
        .filter(|at| log[*at].hash == print.hash)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn ipfix(domain: u32, sequence: u32, body: u32) -> Vec<u8> {
        [0x000a_0014, 0, sequence, domain, body].map(u32::to_be_bytes).concat()
    }

    fn port(port: u16) -> SocketAddr {
        SocketAddr::from(([192, 0, 2, 1], port))
    }

    #[test]
    fn two_datagrams_in_a_row_that_differ_only_in_number_are_no_copies_though_another_overtakes_the_second() {
        let mut duplicates = Duplicates::new();
        let datagrams = [(100, 1, false), (112, 2, false), (101, 1, false), (113, 3, false), (150, 3, true)];
        for (sequence, body, is_copy) in datagrams {
            let payload = ipfix(0, sequence, body);
            let seen = duplicates.check(&Header::read(port(1), &payload).unwrap(), &payload, 0);
            assert_eq!(seen != Seen::Never, is_copy, "{sequence}");
        }
    }

    #[test]
    fn a_short_datagram_that_comes_again_in_its_turn_after_a_long_one_is_no_copy() {
        let mut duplicates = Duplicates::new();
        let long = [ipfix(0, 102, 2), vec![0; 1360]].concat();
        for payload in [ipfix(0, 100, 1), long, ipfix(0, 142, 1)] {
            assert_eq!(duplicates.check(&Header::read(port(1), &payload).unwrap(), &payload, 0), Seen::Never);
        }
    }

    #[test]
    fn a_copy_is_known_in_both_generations_however_its_original_was_numbered() {
        let numbers = [5, 6, 6, 9, 7, 0, u32::MAX, 1];
        let originals = (0..).zip(numbers).map(|(body, sequence)| ipfix(0, sequence, body));
        let past_the_logs = (1..=LOGS as u32 + 1).map(|domain| ipfix(domain, 1, 0));
        let all: Vec<_> = originals.chain(past_the_logs).collect();
        let mut duplicates = Duplicates::new();
        let mut check = |from, arrived, expected| {
            for payload in &all {
                assert_eq!(
                    duplicates.check(&Header::read(port(from), payload).unwrap(), payload, arrived),
                    expected,
                    "{payload:?}"
                );
            }
        };
        check(1, 0, Seen::Never);
        check(1, 0, Seen::FromThisPort);
        check(2, 0, Seen::FromAnotherPort);
        check(2, GENERATION.1, Seen::FromThisPort);
    }
}
