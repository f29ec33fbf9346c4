//! The pieces of samples since the last tick, and their sums by host.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::Epoch;

use crate::{Entry, Kind, Slices, Tally};

/// The lanes whose memory is kept for the next batch. Prompt exporters use two or three.
const SPARE_LANES: usize = 4;
/// Below this many keys, counting the digits costs more than comparing the keys.
const RADIX_FROM: usize = 512;

/// Pieces grouped by their place in time.
#[derive(Default)]
pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    by_time: BTreeMap<(Epoch, Slices), usize>,
    /// The time and the lane of the last piece, which are nearly always those of the next.
    current: Option<((Epoch, Slices), usize)>,
    tallies: Vec<Tally>,
    sorting: Vec<u64>,
}

/// Sort keys: the address, then the kind in bits 24 to 28, and the index of the tally below that.
#[derive(Default)]
struct Lane {
    v4: Vec<u64>,
    v6: Vec<(u128, u32)>,
}

impl Lanes {
    pub(crate) fn len(&self) -> usize {
        self.tallies.len()
    }

    #[inline]
    pub(crate) fn push(&mut self, epoch: Epoch, slices: Slices, address: IpAddr, kind: Kind, tally: Tally) {
        let lane = match self.current {
            Some((time, lane)) if time == (epoch, slices) => lane,
            _ => self.turn_to((epoch, slices)),
        };
        let (lane, low) = (&mut self.lanes[lane], (kind.index() << 24 | self.tallies.len()) as u32);
        match address {
            IpAddr::V4(address) => lane.v4.push(u64::from(address.to_bits()) << 32 | u64::from(low)),
            IpAddr::V6(address) => lane.v6.push((address.to_bits(), low)),
        }
        self.tallies.push(tally);
    }

    fn turn_to(&mut self, time: (Epoch, Slices)) -> usize {
        let unused = self.by_time.len();
        let lane = *self.by_time.entry(time).or_insert(unused);
        self.lanes.resize_with(self.lanes.len().max(lane + 1), Lane::default);
        self.current = Some((time, lane));
        lane
    }

    /// Replaces `entries` with the sums of the oldest window, lane by lane in order of address, and returns
    /// that window. Call it until there is none before pushing again.
    pub(crate) fn pop_window(&mut self, entries: &mut Vec<Entry>) -> Option<Epoch> {
        entries.clear();
        let Some((&(epoch, _), _)) = self.by_time.first_key_value() else {
            self.lanes.truncate(SPARE_LANES);
            self.tallies.clear();
            self.current = None;
            return None;
        };
        while let Some(next) = self.by_time.first_entry().filter(|next| next.key().0 == epoch) {
            let ((_, slices), lane) = next.remove_entry();
            self.sum_by_host(lane, slices, entries);
        }
        Some(epoch)
    }

    fn sum_by_host(&mut self, lane: usize, slices: Slices, entries: &mut Vec<Entry>) {
        let Lane { v4, v6 } = &mut self.lanes[lane];
        sort_by_host(v4, &mut self.sorting);
        v6.sort_unstable();
        let tally_of = |low: u32| self.tallies[low as usize % (1 << 24)];
        let entry = |address, low: u32, tally| Entry {
            address,
            listed: true,
            kind: Kind::from_index(low as usize >> 24),
            slices,
            tally,
        };
        for same in v4.chunk_by(|a, b| a >> 24 == b >> 24) {
            let address = Ipv4Addr::from_bits((same[0] >> 32) as u32);
            entries.push(entry(
                address.into(),
                same[0] as u32,
                same.iter().map(|key| tally_of(*key as u32)).sum(),
            ));
        }
        for same in v6.chunk_by(|a, b| a.0 == b.0 && a.1 >> 24 == b.1 >> 24) {
            let address = Ipv6Addr::from_bits(same[0].0);
            entries.push(entry(address.into(), same[0].1, same.iter().map(|key| tally_of(key.1)).sum()));
        }
        v4.clear();
        v6.clear();
    }
}

/// Sorts keys by their five high bytes, a byte at a time, skipping a byte that is the same in all.
fn sort_by_host(keys: &mut Vec<u64>, other: &mut Vec<u64>) {
    if keys.len() < RADIX_FROM {
        return keys.sort_unstable();
    }
    let mut counts = [[0u32; 256]; 5];
    for key in keys.iter() {
        counts
            .iter_mut()
            .zip(&key.to_le_bytes()[3..])
            .for_each(|(counts, digit)| counts[usize::from(*digit)] += 1);
    }
    other.resize(keys.len(), 0);
    for (starts, shift) in counts.iter_mut().zip((24..).step_by(8)) {
        if starts.contains(&(keys.len() as u32)) {
            continue;
        }
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for key in keys.iter() {
            let start = &mut starts[usize::from((key >> shift) as u8)];
            other[*start as usize] = *key;
            *start += 1;
        }
        std::mem::swap(keys, other);
    }
}
