//! The pieces of samples since the last tick, and their sums by host.

use std::collections::BTreeMap;
use std::hint::select_unpredictable;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::{Count, Epoch};

use crate::piece::{Amounts, KIND_SHIFT, Piece};
use crate::radix::sort_by_bits_from;
use crate::{Entry, Kind, Sample, Slices, Tally};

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
    pub(crate) amounts: Amounts,
}

#[derive(Default)]
pub(crate) struct Lane {
    pub(crate) v4: Vec<u64>,
    pub(crate) v6: Vec<(u128, Piece)>,
}

impl Lane {
    pub(crate) fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }

    pub(crate) fn total(&self, amounts: &Amounts) -> Count {
        let pieces = self.v4.iter().map(|key| key.piece()).chain(self.v6.iter().map(|key| key.piece()));
        pieces.map(|piece| amounts.tally(piece).count).sum()
    }
}

/// A piece with its address.
pub(crate) trait Key: Copy {
    fn address(self) -> IpAddr;
    fn piece(self) -> Piece;
    fn has_host_and_kind_of(self, other: Self) -> bool;
}

/// The address is the high half.
impl Key for u64 {
    #[inline]
    fn address(self) -> IpAddr {
        Ipv4Addr::from_bits((self >> 32) as u32).into()
    }

    #[inline]
    fn piece(self) -> Piece {
        Piece(self as u32)
    }

    #[inline]
    fn has_host_and_kind_of(self, other: Self) -> bool {
        (self ^ other) >> KIND_SHIFT == 0
    }
}

impl Key for (u128, Piece) {
    #[inline]
    fn address(self) -> IpAddr {
        Ipv6Addr::from_bits(self.0).into()
    }

    #[inline]
    fn piece(self) -> Piece {
        self.1
    }

    #[inline]
    fn has_host_and_kind_of(self, other: Self) -> bool {
        (self.0 == other.0) & (self.1.kind() == other.1.kind())
    }
}

impl Lanes {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, sample: &Sample) {
        let kind = Kind::new(sample.class, sample.treatment != crate::Treatment::Evidence);
        if let Some(time) = sample.within_a_second()
            && !sample.is_rest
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

    /// Hands over each lane of the oldest window, to be emptied. Call it until no window is left before adding again.
    pub(crate) fn pop_window(&mut self, mut each: impl FnMut(Slices, &mut Lane, &Amounts)) {
        let epoch = self.oldest_window();
        while let Some(next) = self.by_time.first_entry().filter(|next| Some(next.key().0) == epoch) {
            let ((_, slices), lane) = next.remove_entry();
            each(slices, &mut self.lanes[lane], &self.amounts);
        }
        if self.by_time.is_empty() {
            self.lanes.truncate(SPARE_LANES);
            self.amounts.forget_large();
            (self.current, self.len) = (None, 0);
        }
    }
}

/// Working memory for adding up lanes.
#[derive(Default)]
pub(crate) struct Sums {
    sorting: Vec<u64>,
    chunk: Vec<Entry>,
}

impl Sums {
    /// Empties a lane into an entry for each host and kind, in that order. A chunk of entries has one family, and
    /// whole hosts.
    #[inline]
    pub(crate) fn drain(
        &mut self,
        lane: &mut Lane,
        amounts: &Amounts,
        slices: Slices,
        mut each: impl FnMut(&[Entry]),
    ) {
        sort_by_bits_from(KIND_SHIFT, &mut lane.v4, &mut self.sorting);
        lane.v6.sort_unstable_by_key(|(address, piece)| (*address, piece.kind()));
        self.add_up(&mut lane.v4, amounts, slices, &mut each);
        self.add_up(&mut lane.v6, amounts, slices, &mut each);
    }

    /// Most hosts have one piece, and no processor could predict which do not. So every piece writes the running sum,
    /// and the place moves on when the next piece differs.
    #[inline(never)]
    fn add_up<K: Key>(
        &mut self,
        keys: &mut Vec<K>,
        amounts: &Amounts,
        slices: Slices,
        each: &mut impl FnMut(&[Entry]),
    ) {
        let entry = |key: K, tally| Entry {
            address: key.address(),
            listed: true,
            kind: key.piece().kind(),
            slices,
            tally,
        };
        let Some(&(mut last)) = keys.first() else { return };
        let (mut sum, mut place) = (Tally::default(), 0);
        self.chunk.resize(CHUNK + Kind::COUNT, entry(last, sum));
        for key in keys.drain(..) {
            if place >= CHUNK && key.address() != last.address() {
                each(&self.chunk[..=place]);
                (sum, place, last) = (Tally::default(), 0, key);
            }
            let goes_on = key.has_host_and_kind_of(last);
            let kept = |amount| select_unpredictable(goes_on, amount, 0);
            sum = Tally { count: sum.count.map(kept), samples: kept(sum.samples) };
            sum += amounts.tally(key.piece());
            place += usize::from(!goes_on);
            (self.chunk[place], last) = (entry(key, sum), key);
        }
        each(&self.chunk[..=place]);
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Class, Time};
    use proptest::prelude::*;

    use super::*;
    use crate::piece::{BYTE_BITS, PACKET_BITS, RATE_SLOTS};

    /// Amounts lie on both sides of what a small piece holds, and there are more rates than slots.
    fn sample() -> impl Strategy<Value = Sample> {
        let near = |bits: u32| prop_oneof![0..3u64, (1u64 << bits) - 2..(1 << bits) + 2, any::<u64>()];
        let dst = (any::<bool>(), 0..40u8)
            .prop_map(|(v4, host)| if v4 { IpAddr::from([host; 4]) } else { IpAddr::from([host; 16]) });
        let rate = prop_oneof![0..RATE_SLOTS as u32 + 3, Just(u32::MAX)];
        (dst, 0..16usize, any::<bool>(), 900..1100i64, -5..80i64, near(PACKET_BITS), near(BYTE_BITS), rate)
            .prop_map(|(dst, class, trusted, start, span, packets, bytes, rate)| {
                let (class, start, end) = (Class::ALL[class], Time(start), Time(start + span));
                let treatment = if trusted { crate::Treatment::Trusted } else { crate::Treatment::Evidence };
                Sample {
                    dst,
                    class,
                    treatment,
                    protocol_unknown: false,
                    is_rest: false,
                    start,
                    end,
                    packets,
                    bytes,
                    rate,
                }
            })
    }

    proptest! {
        #[test]
        fn every_host_and_kind_comes_out_once_with_its_sum(
            batches in prop::collection::vec(prop::collection::vec(sample(), 0..400), 2),
        ) {
            let (mut lanes, mut sums) = (Lanes::default(), Sums::default());
            for samples in batches {
                let (mut expected, mut found) = (BTreeMap::<_, Tally>::new(), Vec::new());
                for sample in &samples {
                    lanes.add(sample);
                    let kind = Kind::new(sample.class, sample.treatment != crate::Treatment::Evidence);
                    sample.spread(|epoch, slices, tally| {
                        *expected.entry((epoch, slices, sample.dst, kind)).or_default() += tally;
                    });
                }
                while let Some(epoch) = lanes.oldest_window() {
                    let keyed = |entry: &Entry| ((epoch, entry.slices, entry.address, entry.kind), entry.tally);
                    lanes.pop_window(|slices, lane, amounts| {
                        sums.drain(lane, amounts, slices, |entries| found.extend(entries.iter().map(keyed)));
                    });
                }
                prop_assert_eq!(found, Vec::from_iter(expected));
            }
        }
    }
}
