//! Holds light traffic back until it is worth an entry.
//!
//! Where limits are high, most traffic is of no interest to detection, and sending each tick's crumbs would
//! cost more than everything else. At any moment a collector holds no more than its share of a thirty-second
//! of any limit, so all collectors together delay no more than that of any flood.

use std::collections::HashMap;

use floodwall_model::{Level, Limit, Row, RowId, Volume, subnet_key};
use foldhash::fast::FixedState;

use crate::{Entry, LIMIT_SHARE};

/// How much of one host, and of one subnet, of a row a collector may keep from the aggregators.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leeway {
    pub(crate) host: Volume,
    subnet: Volume,
}

impl Leeway {
    pub(crate) fn of(row: &Row, collectors: u64) -> Self {
        let share = |limit: Limit, parts: u64| {
            let parts = parts.saturating_mul(LIMIT_SHARE * collectors.max(1));
            Volume { packets: limit.pps / parts, bytes: limit.bps / 8 / parts }
        };
        let subnet_bits = row.target(Level::Subnet, row.prefix.addr()).prefix_len() - row.prefix.prefix_len();
        let subnet = share(row.limits.subnet, 1).zip(share(row.limits.prefix, 1 << subnet_bits), u64::min);
        Self { host: share(row.limits.tightest_for_host(), 1).zip(subnet, u64::min), subnet }
    }
}

/// What is held for one window, by row and subnet.
#[derive(Default)]
pub(crate) struct Hold {
    subnets: HashMap<(RowId, u64), Vec<Entry>, FixedState>,
}

impl Hold {
    /// The most entries held for one subnet, which bounds the search through them.
    const SUBNET_ENTRIES: usize = 32;
    /// The most subnets held. A wider spray is passed straight on.
    const SUBNETS: usize = 1 << 15;

    /// Holds `entry`, and releases whatever then exceeds the leeway, dated like `entry`.
    pub(crate) fn add(&mut self, row: RowId, leeway: Leeway, entry: Entry, mut release: impl FnMut(&Entry)) {
        if self.subnets.len() >= Self::SUBNETS {
            return release(&entry);
        }
        let held = self.subnets.entry((row, subnet_key(entry.address))).or_default();
        let same_place =
            |other: &Entry| other.listed == entry.listed && (!entry.listed || other.address == entry.address);
        match held.iter_mut().find(|other| same_place(other) && other.kind == entry.kind) {
            Some(other) => other.tally += entry.tally,
            None => held.push(entry),
        }
        let volume = |entry: &Entry| entry.tally.count.volume();
        let all = held.len() > Self::SUBNET_ENTRIES
            || !held.iter().map(volume).sum::<Volume>().within(leeway.subnet);
        if all
            || (entry.listed
                && !held
                    .iter()
                    .filter(|other| same_place(other))
                    .map(volume)
                    .sum::<Volume>()
                    .within(leeway.host))
        {
            for other in held.extract_if(.., |other| all || same_place(other)) {
                release(&Entry { slices: entry.slices, ..other });
            }
        }
    }

    /// Everything that is still held, with its row, in order of address.
    pub(crate) fn into_entries(self) -> Vec<(RowId, Entry)> {
        let with_row = |((row, _), held): (_, Vec<Entry>)| held.into_iter().map(move |entry| (row, entry));
        let mut entries: Vec<_> = self.subnets.into_iter().flat_map(with_row).collect();
        entries.sort_unstable_by_key(|(_, entry)| (entry.address, entry.listed, entry.kind));
        entries
    }
}
