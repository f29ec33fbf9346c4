//! A block that has been decoded, and found sound, before any of it is added.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_sketch::{Block, Entry, MalformedBlock, Tally};

use crate::packed::{Origin, Packed};

/// It is kept from block to block for its memory.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) v4: Vec<(Ipv4Addr, Packed)>,
    pub(crate) v6: Vec<(Ipv6Addr, Packed)>,
    /// The tallies that do not fit in an entry.
    pub(crate) large: Vec<Tally>,
}

impl Batch {
    pub(crate) fn decode(&mut self, block: &Block, origin: Origin) -> Result<(), MalformedBlock> {
        self.clear();
        block.decode(
            #[inline(always)]
            |entry| self.push(&entry, origin),
        )
    }

    pub(crate) fn fill(&mut self, entries: &[Entry], origin: Origin) {
        self.clear();
        entries.iter().for_each(|entry| self.push(entry, origin));
    }

    fn clear(&mut self) {
        self.v4.clear();
        self.v6.clear();
        self.large.clear();
    }

    #[inline(always)]
    fn push(&mut self, entry: &Entry, origin: Origin) {
        let packed = Packed::new(entry, origin, &mut self.large);
        match entry.address {
            IpAddr::V4(address) => self.v4.push((address, packed)),
            IpAddr::V6(address) => self.v6.push((address, packed)),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }
}
