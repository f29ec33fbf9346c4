//! A block that has been decoded, and found sound, before any of it is added.

use std::net::IpAddr;

use floodwall_model::{Volume, subnet_key};
use floodwall_sketch::{Block, Entry, MalformedBlock, Tally};

use crate::packed::{Origin, Packed};

#[derive(Clone, Copy)]
pub(crate) struct Decoded {
    pub(crate) packed: Packed,
    pub(crate) subnet: u64,
    pub(crate) address: IpAddr,
}

/// It is kept from block to block for its memory.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) entries: Vec<Decoded>,
    /// The tallies that do not fit in an entry.
    pub(crate) large: Vec<Tally>,
}

impl Batch {
    pub(crate) fn decode(&mut self, block: &Block, origin: Origin) -> Result<(), MalformedBlock> {
        self.entries.clear();
        self.large.clear();
        block.decode(|entry| self.push(&entry, origin))
    }

    pub(crate) fn fill(&mut self, entries: &[Entry], origin: Origin) {
        self.entries.clear();
        self.large.clear();
        entries.iter().for_each(|entry| self.push(entry, origin));
    }

    #[inline(always)]
    fn push(&mut self, entry: &Entry, origin: Origin) {
        let packed = Packed::new(entry, origin, &mut self.large);
        self.entries.push(Decoded { packed, subnet: subnet_key(entry.address), address: entry.address });
    }

    #[inline]
    pub(crate) fn volume(&self, entry: &Decoded) -> Volume {
        entry.packed.tally(&self.large).count.volume()
    }
}
