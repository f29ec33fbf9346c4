//! Recognises a datagram that arrives twice.
//!
//! An equal sequence number proves nothing: template-only messages share theirs with the next, and some
//! exporters always send zero. So this remembers a 64-bit hash of each datagram's source address and bytes.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use foldhash::fast::FixedState;
use xxhash_rust::xxh3::xxh3_64;

use crate::span::{LONG_AGO, Ms, SECOND};

/// A generation ends at either limit. Two are kept, about 4 MiB each when full.
const GENERATION: (usize, Ms) = (200_000, 120 * SECOND);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Seen {
    Never,
    FromThisPort,
    /// Its records are a copy, but its templates are news, because they are kept by port.
    FromAnotherPort,
}

pub(crate) struct Duplicates {
    current: HashMap<u64, u16, FixedState>,
    previous: HashMap<u64, u16, FixedState>,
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

    pub(crate) fn check(&mut self, source: SocketAddr, payload: &[u8], arrived: Ms) -> Seen {
        if self.current.len() >= GENERATION.0 || arrived - self.current_since >= GENERATION.1 {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            (self.previous_since, self.current_since) = (self.current_since, arrived);
        }
        let address: u64 = match source.ip() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => xxh3_64(&address.octets()),
        };
        let hash = xxh3_64(payload) ^ address;
        match self.current.insert(hash, source.port()).or_else(|| self.previous.get(&hash).copied()) {
            None => Seen::Never,
            Some(port) if port == source.port() => Seen::FromThisPort,
            Some(_) => Seen::FromAnotherPort,
        }
    }
}
