//! Entries that have been decoded and not yet appended to their logs.
//!
//! Each block sweeps the whole of a shard's address space, which is far more state than a core's cache holds, so
//! appending blocks one by one misses the cache several times for every entry. Instead the blocks that arrive
//! together are dealt into parts by subnet, and appended a part at a time. A subnet's state is then fetched once
//! for all sixty collectors.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::subnet_key;
use floodwall_sketch::{Block, Entry, MalformedBlock, Tally};

use crate::log::{Origin, Packed};

const PARTS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Staged {
    pub(crate) packed: Packed,
    /// An IPv4 address, or an index into `Stage::ipv6`.
    address: u32,
}

#[derive(Default)]
pub(crate) struct Stage {
    parts: [Vec<Staged>; PARTS],
    ipv6: Vec<Ipv6Addr>,
    /// The tallies that do not fit in an entry.
    pub(crate) large: Vec<Tally>,
}

impl Stage {
    pub(crate) fn len(&self) -> usize {
        self.parts.iter().map(Vec::len).sum()
    }

    /// Adds a block's entries, and returns how many there were. A malformed block adds none.
    pub(crate) fn add(&mut self, block: &Block, origin: Origin) -> Result<usize, MalformedBlock> {
        let before = self.parts.each_ref().map(Vec::len);
        let decoded = block.decode(|entry| self.push(&entry, origin));
        if decoded.is_err() {
            self.parts.iter_mut().zip(before).for_each(|(part, before)| part.truncate(before));
        }
        decoded.map(|()| self.len() - before.iter().sum::<usize>())
    }

    #[inline(always)]
    fn push(&mut self, entry: &Entry, origin: Origin) {
        let address = match entry.address {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => {
                self.ipv6.push(address);
                self.ipv6.len() as u32 - 1
            }
        };
        // Neighbouring subnets share cache lines of the owners' table, so they go in the same part.
        let part =
            (subnet_key(entry.address) >> 3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - PARTS.ilog2());
        self.parts[part as usize]
            .push(Staged { packed: Packed::new(entry, origin, &mut self.large), address });
    }

    /// The entries, in runs short enough that what they touch stays in the cache.
    pub(crate) fn runs(&self) -> impl Iterator<Item = &[Staged]> {
        self.parts.iter().flat_map(|part| part.chunks(2048))
    }

    #[inline]
    pub(crate) fn address(&self, staged: &Staged) -> IpAddr {
        if staged.packed.is_ipv6() {
            self.ipv6[staged.address as usize].into()
        } else {
            Ipv4Addr::from_bits(staged.address).into()
        }
    }

    pub(crate) fn clear(&mut self) {
        self.parts.iter_mut().for_each(Vec::clear);
        self.ipv6.clear();
        self.large.clear();
    }
}
