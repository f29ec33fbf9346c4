//! Holds light traffic back until it is worth an entry.
//!
//! Where limits are high, most traffic is of no interest to detection, and sending each tick's crumbs would
//! cost more than everything else. At any moment a collector holds no more than its share of a thirty-second
//! of any limit, so all collectors together delay no more than that of any flood.

use std::collections::HashMap;
use std::hint::black_box;

use floodwall_model::{Level, Limit, Row, RowId, Volume, subnet_key};
use foldhash::fast::FixedState;

use crate::{Entry, LIMIT_SHARE};

/// The most entries held for one subnet, which bounds the search through them.
const SUBNET_ENTRIES: usize = 32;
/// The most subnets held. A wider spray is passed straight on.
const SUBNETS: usize = 1 << 15;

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

/// An entry that is light enough to hold.
#[derive(Clone, Copy)]
pub(crate) struct Light {
    pub(crate) row: RowId,
    pub(crate) leeway: Leeway,
    pub(crate) entry: Entry,
}

/// What is held for one window, by row and subnet.
#[derive(Default)]
pub(crate) struct Hold {
    places: HashMap<(RowId, u64), u32, FixedState>,
    subnets: Vec<Vec<Entry>>,
    found: Vec<Option<u32>>,
}

impl Hold {
    /// Holds entries, and releases whatever then exceeds a leeway, dated like the entry that made it so.
    pub(crate) fn add(&mut self, lights: &[Light], mut release: impl FnMut(RowId, &Entry)) {
        self.found.clear();
        for light in lights {
            let key = (light.row, subnet_key(light.entry.address));
            self.found.push(self.places.get(&key).copied().or_else(|| {
                let place = Some(self.subnets.len() as u32).filter(|place| (*place as usize) < SUBNETS)?;
                self.subnets.push(Vec::new());
                self.places.insert(key, place);
                Some(place)
            }));
        }
        // Touching every subnet first lets the cache misses overlap.
        let subnets = self.found.iter().flatten().map(|place| &self.subnets[*place as usize]);
        black_box(subnets.clone().fold(0, |sum, held| sum ^ held.len()));
        black_box(subnets.flatten().fold(false, |sum, held| sum ^ held.listed));
        for (light, place) in lights.iter().zip(&self.found) {
            match place {
                Some(place) => {
                    hold(&mut self.subnets[*place as usize], light, |entry| release(light.row, entry))
                }
                None => release(light.row, &light.entry),
            }
        }
    }

    /// Takes everything that is still held, with its row, in order of address. The subnets' memory stays for a
    /// later window, unless the table is full.
    pub(crate) fn drain(&mut self) -> Vec<(RowId, Entry)> {
        let mut entries = Vec::new();
        for ((row, _), place) in &self.places {
            entries.extend(self.subnets[*place as usize].drain(..).map(|entry| (*row, entry)));
        }
        entries.sort_unstable_by_key(|(_, entry)| (entry.address, entry.listed, entry.kind));
        if self.subnets.len() == SUBNETS {
            *self = Self::default();
        }
        entries
    }
}

#[inline]
fn hold(held: &mut Vec<Entry>, Light { leeway, entry, .. }: &Light, mut release: impl FnMut(&Entry)) {
    let same_place =
        |other: &Entry| other.listed == entry.listed && (!entry.listed || other.address == entry.address);
    let (mut host, mut subnet) = (entry.tally.count.volume(), entry.tally.count.volume());
    let mut merged = false;
    for other in held.iter_mut() {
        subnet += other.tally.count.volume();
        if same_place(other) {
            host += other.tally.count.volume();
            if other.kind == entry.kind {
                other.tally += entry.tally;
                merged = true;
            }
        }
    }
    if !merged {
        held.push(*entry);
    }
    let all = held.len() > SUBNET_ENTRIES || !subnet.within(leeway.subnet);
    if all || (entry.listed && !host.within(leeway.host)) {
        for other in held.extract_if(.., |other| all || same_place(other)) {
            release(&Entry { slices: entry.slices, ..other });
        }
    }
}
