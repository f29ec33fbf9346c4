//! A block that has been decoded, and found sound, before any of it is added.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_sketch::{Block, Entry, MalformedBlock, Unscaled};

use crate::packed::{Notes, Origin, Packed};

/// It is kept from block to block for its memory.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) v4: Vec<(Ipv4Addr, Packed)>,
    pub(crate) v6: Vec<(Ipv6Addr, Packed)>,
    pub(crate) notes: Notes,
}

impl Batch {
    pub(crate) fn decode(
        &mut self,
        block: &Block,
        origin: Origin,
        may_shorten: bool,
    ) -> Result<(), MalformedBlock> {
        self.begin(origin, may_shorten);
        block.decode_with_rates(
            #[inline(always)]
            |entry, unscaled| self.push(&entry, unscaled),
        )
    }

    pub(crate) fn fill(&mut self, entries: &[Entry], origin: Origin) {
        self.begin(origin, false);
        entries.iter().for_each(|entry| self.push(entry, None));
    }

    fn begin(&mut self, origin: Origin, may_shorten: bool) {
        self.v4.clear();
        self.v6.clear();
        self.notes = Notes { origin, may_shorten, ..Notes::default() };
    }

    #[inline(always)]
    fn push(&mut self, entry: &Entry, unscaled: Option<Unscaled>) {
        let packed = Packed::new(entry, unscaled, &mut self.notes);
        match entry.address {
            IpAddr::V4(address) => self.v4.push((address, packed)),
            IpAddr::V6(address) => self.v6.push((address, packed)),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }
}
