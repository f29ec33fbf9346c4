//! The pieces of samples since the last tick, and their sums by host.
//!
//! Nearly every record is a few packets at one of a few sampling rates. Such a record fits in its own sort
//! key, so a tick of IPv4 traffic takes eight bytes a record.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::{Count, Epoch};

use crate::radix::sort_by_high_half;
use crate::{ByKind, Entry, Kind, Sample, Slices, Tally};

/// The lanes whose memory is kept for the next batch. Prompt exporters use two or three.
const SPARE_LANES: usize = 4;
/// Sums are handed on about this many at a time, so that they never leave the nearest cache.
const CHUNK: usize = 128;

/// Pieces grouped by their place in time.
#[derive(Default)]
pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    by_time: BTreeMap<(Epoch, Slices), usize>,
    /// The time and the lane of the last piece, which are nearly always those of the next.
    current: Option<((Epoch, Slices), usize)>,
    len: usize,
    amounts: Amounts,
    sorting: Vec<u64>,
    chunk: Vec<Entry>,
}

#[derive(Default)]
struct Lane {
    /// The address, above a [`Piece`].
    v4: Vec<u64>,
    v6: Vec<(u128, Piece)>,
}

/// From the top: 5 bits of kind, and one that marks a large piece. The other 26 are then the index of its
/// tally. In a small piece they are a rate's slot, and one record's packets and bytes before scaling.
#[derive(Clone, Copy)]
struct Piece(u32);

impl Piece {
    #[inline]
    fn kind(self) -> Kind {
        Kind::from_index((self.0 >> KIND_SHIFT) as usize)
    }
}

const KIND_SHIFT: u32 = 27;
const LARGE: u32 = 1 << 26;
const RATE_SLOTS: usize = 4;
const PACKET_BITS: u32 = 6;
const BYTE_BITS: u32 = 18;

/// What pieces refer to.
#[derive(Default)]
struct Amounts {
    /// Zero marks a free slot.
    rates: [u32; RATE_SLOTS],
    large: Vec<Tally>,
}

impl Amounts {
    #[inline]
    fn small(&mut self, kind: Kind, sample: &Sample) -> Option<Piece> {
        if sample.packets >> PACKET_BITS | sample.bytes >> BYTE_BITS != 0 || sample.rate == 0 {
            return None;
        }
        let slot = self.rates.iter().position(|rate| *rate == sample.rate || *rate == 0)?;
        self.rates[slot] = sample.rate;
        let amounts =
            ((slot as u32) << PACKET_BITS | sample.packets as u32) << BYTE_BITS | sample.bytes as u32;
        Some(Piece((kind.index() as u32) << KIND_SHIFT | amounts))
    }

    fn large(&mut self, kind: Kind, tally: Tally) -> Piece {
        self.large.push(tally);
        Piece((kind.index() as u32) << KIND_SHIFT | LARGE | (self.large.len() as u32 - 1))
    }

    #[inline]
    fn tally(&self, Piece(bits): Piece) -> Tally {
        if bits & LARGE != 0 {
            return self.large[(bits % LARGE) as usize];
        }
        let rate = u64::from(self.rates[(bits >> (PACKET_BITS + BYTE_BITS)) as usize % RATE_SLOTS]);
        let (samples, bytes) = ((bits >> BYTE_BITS) % (1 << PACKET_BITS), bits % (1 << BYTE_BITS));
        let (samples, bytes) = (u64::from(samples), u64::from(bytes));
        Tally { count: Count { records: 1, packets: samples * rate, bytes: bytes * rate }, samples }
    }
}

impl Lanes {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, sample: &Sample) {
        let kind = Kind::new(sample.class, sample.trusted);
        if let Some(time) = sample.within_a_second()
            && let Some(piece) = self.amounts.small(kind, sample)
        {
            self.push(time, sample.dst, piece);
        } else {
            self.add_large(kind, *sample);
        }
    }

    #[inline(never)]
    fn add_large(&mut self, kind: Kind, sample: Sample) {
        sample.spread(|epoch, slices, tally| {
            let piece = self.amounts.large(kind, tally);
            self.push((epoch, slices), sample.dst, piece);
        });
    }

    #[inline(always)]
    fn push(&mut self, time: (Epoch, Slices), address: IpAddr, piece: Piece) {
        let lane = match self.current {
            Some((current, lane)) if current == time => lane,
            _ => self.turn_to(time),
        };
        let lane = &mut self.lanes[lane];
        match address {
            IpAddr::V4(address) => lane.v4.push(u64::from(address.to_bits()) << 32 | u64::from(piece.0)),
            IpAddr::V6(address) => lane.v6.push((address.to_bits(), piece)),
        }
        self.len += 1;
    }

    fn turn_to(&mut self, time: (Epoch, Slices)) -> usize {
        let unused = self.by_time.len();
        let lane = *self.by_time.entry(time).or_insert(unused);
        self.lanes.resize_with(self.lanes.len().max(lane + 1), Lane::default);
        self.current = Some((time, lane));
        lane
    }

    pub(crate) fn oldest_window(&self) -> Option<Epoch> {
        self.by_time.first_key_value().map(|((epoch, _), _)| *epoch)
    }

    /// Hands over the sums of the oldest window, lane by lane in order of address. Call it until no window is
    /// left before adding again.
    pub(crate) fn pop_window(&mut self, mut each: impl FnMut(&mut [Entry])) {
        let epoch = self.oldest_window();
        let mut by_kind = ByKind::default();
        while let Some(next) = self.by_time.first_entry().filter(|next| Some(next.key().0) == epoch) {
            let ((_, slices), lane) = next.remove_entry();
            let Lane { v4, v6 } = &mut self.lanes[lane];
            sort_by_high_half(v4, &mut self.sorting);
            v6.sort_unstable_by_key(|(address, _)| *address);
            let (amounts, chunk) = (&self.amounts, &mut self.chunk);
            let mut sums = Sums { amounts, slices, by_kind: &mut by_kind, chunk, each: &mut each };
            for same in v4.chunk_by(|a, b| a >> 32 == b >> 32) {
                sums.host(Ipv4Addr::from_bits((same[0] >> 32) as u32).into(), same, |key| Piece(*key as u32));
            }
            for same in v6.chunk_by(|a, b| a.0 == b.0) {
                sums.host(Ipv6Addr::from_bits(same[0].0).into(), same, |key| key.1);
            }
            v4.clear();
            v6.clear();
        }
        each(&mut self.chunk);
        self.chunk.clear();
        if self.by_time.is_empty() {
            self.lanes.truncate(SPARE_LANES);
            self.amounts.large.clear();
            (self.amounts.rates, self.current, self.len) = ([0; _], None, 0);
        }
    }
}

/// Adds up one lane.
struct Sums<'a, F> {
    amounts: &'a Amounts,
    slices: Slices,
    /// Empty between hosts.
    by_kind: &'a mut ByKind,
    chunk: &'a mut Vec<Entry>,
    each: F,
}

impl<F: FnMut(&mut [Entry])> Sums<'_, F> {
    #[inline(always)]
    fn host<K>(&mut self, address: IpAddr, keys: &[K], piece_of: impl Fn(&K) -> Piece) {
        let slices = self.slices;
        let entry = |kind, tally| Entry { address, listed: true, kind, slices, tally };
        if let [only] = keys {
            let piece = piece_of(only);
            self.chunk.push(entry(piece.kind(), self.amounts.tally(piece)));
        } else {
            keys.iter()
                .map(piece_of)
                .for_each(|piece| self.by_kind.add(piece.kind(), self.amounts.tally(piece)));
            self.chunk.extend(self.by_kind.drain(entry));
        }
        if self.chunk.len() >= CHUNK {
            (self.each)(self.chunk);
            self.chunk.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Class, Time};
    use proptest::prelude::*;

    use super::*;

    /// Amounts lie on both sides of what a small piece holds, and there are more rates than slots.
    fn sample() -> impl Strategy<Value = Sample> {
        let near = |bits: u32| prop_oneof![0..3u64, (1u64 << bits) - 2..(1 << bits) + 2, any::<u64>()];
        let dst = (any::<bool>(), 0..40u8)
            .prop_map(|(v4, host)| if v4 { IpAddr::from([host; 4]) } else { IpAddr::from([host; 16]) });
        let rate = prop_oneof![0..6u32, Just(u32::MAX)];
        (dst, 0..16usize, any::<bool>(), 900..1100i64, -5..80i64, near(PACKET_BITS), near(BYTE_BITS), rate)
            .prop_map(|(dst, class, trusted, start, span, packets, bytes, rate)| {
                let (class, start, end) = (Class::ALL[class], Time(start), Time(start + span));
                Sample { dst, class, trusted, start, end, packets, bytes, rate }
            })
    }

    proptest! {
        #[test]
        fn every_host_and_kind_comes_out_once_with_its_sum(
            batches in prop::collection::vec(prop::collection::vec(sample(), 0..400), 2),
        ) {
            let mut lanes = Lanes::default();
            for samples in batches {
                let (mut expected, mut found) = (BTreeMap::<_, Tally>::new(), Vec::new());
                for sample in &samples {
                    lanes.add(sample);
                    let kind = Kind::new(sample.class, sample.trusted);
                    sample.spread(|epoch, slices, tally| {
                        *expected.entry((epoch, slices, sample.dst, kind)).or_default() += tally;
                    });
                }
                while let Some(epoch) = lanes.oldest_window() {
                    let keyed = |entry: &Entry| ((epoch, entry.slices, entry.address, entry.kind), entry.tally);
                    lanes.pop_window(|entries| found.extend(entries.iter().map(keyed)));
                }
                prop_assert_eq!(found, Vec::from_iter(expected));
            }
        }
    }
}
