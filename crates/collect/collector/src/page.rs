//! The records of some datagrams in a row, cut down to what an attribution needs.
//!
//! An IPv4 record takes 15 bytes and an IPv6 one 27, of which only the destination is read again unless a rule holds it.

use floodwall_model::{Class, Epoch};

#[derive(Clone, Default)]
pub(crate) struct Page {
    pub(crate) epoch: Epoch,
    pub(crate) runs: Vec<ExporterRun>,
    pub(crate) v4: Family<u32>,
    pub(crate) v6: Family<u128>,
}

/// The records of one family.
#[derive(Clone, Default)]
pub(crate) struct Family<A> {
    pub(crate) destinations: Vec<A>,
    pub(crate) rests: Vec<Rest>,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Rest {
    /// Seconds from the page's epoch to the flow's last.
    pub(crate) epoch_offset: i16,
    pub(crate) class: Class,
    /// Scaled, and for a long flow one second's share.
    pub(crate) packets: f32,
    pub(crate) bytes: f32,
}

/// Records in a row from one exporter.
#[derive(Clone, Copy)]
pub(crate) struct ExporterRun {
    /// Its number in the tallies.
    pub(crate) exporter: u32,
    /// The place of its first, for IPv4 and IPv6.
    pub(crate) starts: [u32; 2],
}

impl Page {
    pub(crate) fn len(&self) -> usize {
        self.runs.len() + self.v4.rests.len() + self.v6.rests.len()
    }

    /// Returns a copy with no room to spare. The page that is written to stays the same, and so stays in the cache.
    pub(crate) fn take(&mut self) -> Self {
        let copy = self.clone();
        self.runs.clear();
        self.v4.clear();
        self.v6.clear();
        copy
    }
}

impl<A> Family<A> {
    #[inline(always)]
    pub(crate) fn push(&mut self, destination: A, rest: Rest) {
        self.destinations.push(destination);
        self.rests.push(rest);
    }

    fn clear(&mut self) {
        self.destinations.clear();
        self.rests.clear();
    }
}
