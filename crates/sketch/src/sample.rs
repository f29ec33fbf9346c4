//! A flow record as the sketch sees it, and how a long one is spread over seconds.

use std::net::IpAddr;

use floodwall_model::{Class, Count, Epoch, Time};

use crate::{Slices, Tally};

/// No window is kept for more seconds than this after it ends.
const OLDEST_SHARE: Epoch = 180;

/// What a sample may do beside being counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// It may start a rule, and hold one.
    Evidence,
    /// Its time is in doubt. It holds a rule, but starts none.
    Doubted,
    /// Its source is on the trusted list, so it counts towards no limit.
    Trusted,
}

/// A flow record or packet sample, in true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    pub dst: IpAddr,
    pub class: Class,
    pub treatment: Treatment,
    /// The router did not say which protocol it is, so only a rule for all of them stops it.
    pub protocol_unknown: bool,
    /// It is the rest of a record that another sample counts, and adds only packets and bytes.
    pub is_rest: bool,
    /// However long ago. The shares of windows that are no longer kept are left out.
    pub start: Time,
    pub end: Time,
    /// As exported, before scaling.
    pub packets: u64,
    /// As exported, before scaling.
    pub bytes: u64,
    pub rate: u32,
}

impl Sample {
    /// Its window and slices, unless it reaches into several windows.
    #[inline]
    pub(crate) fn within_a_second(&self) -> Option<(Epoch, Slices)> {
        let (start, end) = (self.start.min(self.end), self.end);
        (start.epoch() == end.epoch())
            .then(|| (end.epoch(), Slices { first: start.slice(), last: end.slice() }))
    }

    /// Calls `piece` with each second's share. The shares add up exactly, and the last holds the record.
    #[inline]
    pub(crate) fn spread(&self, mut piece: impl FnMut(Epoch, Slices, Tally)) {
        let scale = |amount: u64| amount.saturating_mul(self.rate.into());
        let (records, packets, bytes) = (u64::from(!self.is_rest), scale(self.packets), scale(self.bytes));
        if let Some((epoch, slices)) = self.within_a_second() {
            let tally = Tally { count: Count { records, packets, bytes }, samples: self.packets };
            return piece(epoch, slices, tally);
        }
        let (start, end) = (self.start, self.end);
        let before = |amount: u64, moment: Time| {
            (u128::from(amount) * moment.ms_since(start) as u128 / end.ms_since(start) as u128) as u64
        };
        for epoch in start.epoch().max(end.epoch() - OLDEST_SHARE)..=end.epoch() {
            let (from, to) = (start.max(Time::start_of(epoch)), end.min(Time::start_of(epoch + 1)));
            let share = |amount| before(amount, to) - before(amount, from);
            let count = Count {
                records: if epoch == end.epoch() { records } else { 0 },
                packets: share(packets),
                bytes: share(bytes),
            };
            let slices = Slices { first: from.slice(), last: to.plus_ms(-1).max(from).slice() };
            piece(epoch, slices, Tally { count, samples: share(self.packets) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_flow_is_spread_in_proportion_and_its_record_counts_last() {
        let dst = IpAddr::from([10, 0, 0, 1]);
        let (start, end) = (Time(1500), Time(4500));
        let sample = Sample {
            dst,
            class: Class::Udp,
            treatment: Treatment::Evidence,
            protocol_unknown: false,
            is_rest: false,
            start,
            end,
            packets: 10,
            bytes: 7,
            rate: 10,
        };
        let mut pieces = Vec::new();
        sample.spread(|epoch, slices, Tally { count, .. }| {
            pieces.push((epoch, slices.first, slices.last, count.records, count.packets, count.bytes));
        });
        let expected =
            [(1, 10, 19, 0, 16, 11), (2, 0, 19, 0, 34, 24), (3, 0, 19, 0, 33, 23), (4, 0, 9, 1, 17, 12)];
        assert_eq!(pieces, expected);
        for start in [start, end] {
            Sample { is_rest: true, start, ..sample }
                .spread(|_, _, tally| assert_eq!(tally.count.records, 0));
        }
    }
}
