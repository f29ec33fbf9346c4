//! Counters that the router has already multiplied by its sampling rate, as Open vSwitch's IPFIX does.
//!
//! Multiplied again they are far too high, and taken as unsampled each sample passes for thousands. Such a router shows
//! itself: it announces no rate, and every count of packets and bytes is a multiple of one number. Dividing by that gives
//! the samples back, and loses nothing.

use std::num::NonZeroU32;

use floodwall_flow::{Datagram, FlowTimes, Format, Record};
use floodwall_model::routers::{MAX_SAMPLING_RATE, Router, Sampling};
use num_integer::Integer;

#[derive(Default)]
pub(super) struct Scaling {
    /// What divides every counter so far. Zero before the first.
    common: u64,
    is_shown: bool,
}

impl Scaling {
    /// Whether this datagram's counters are scaled.
    #[inline]
    pub(super) fn note(&mut self, datagram: &Datagram, router: &Router) -> bool {
        if let Some(declared) = router.sampling {
            return declared == Sampling::Scaled;
        }
        if self.common == 1 || datagram.header.stream.format != Format::Ipfix {
            return false;
        }
        for record in &datagram.records {
            let is_announced = record.sampling_rate.is_some();
            self.common = if is_announced { 1 } else { self.common.gcd(&record.packets).gcd(&record.bytes) };
        }
        self.is_shown |= self.common > 1
            && match router.sampling_rate.map(NonZeroU32::get) {
                None => false,
                Some(1) => datagram.records.iter().any(is_instant),
                Some(rate) => self.common.is_multiple_of(rate.into()),
            };
        self.is_shown && self.common > 1
    }

    /// Turns a scaled record, which has the rate that was configured or announced, into its samples.
    pub(super) fn undo(&self, record: &mut Record) {
        let Some(stated) = record.sampling_rate else { return };
        let own = record.packets.gcd(&record.bytes);
        // A multiple of the true rate gives the same counts, and only weaker evidence.
        let fits = |rate: &u64| (2..=MAX_SAMPLING_RATE.into()).contains(rate) && own.is_multiple_of(*rate);
        let rate = [stated.get().into(), self.common, own].into_iter().find(fits).unwrap_or(1);
        (record.packets, record.bytes) = (record.packets / rate, record.bytes / rate);
        record.sampling_rate = NonZeroU32::new(rate as u32);
    }
}

fn is_instant(record: &Record) -> bool {
    match record.times {
        FlowTimes::Uptime { start_ms, end_ms } => start_ms == end_ms,
        FlowTimes::Unix { start_ms, end_ms } => start_ms == end_ms,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The packets and the rate of each record, from an IPFIX router that announces no rate.
    fn read(rate: u32, sampling: Option<Sampling>, counts: &[u64]) -> Vec<(u64, u32)> {
        let router =
            Router { sampling_rate: NonZeroU32::new(rate), sampling, ..Router::new([127, 0, 0, 2].into()) };
        let (mut scaling, mut datagram) = (Scaling::default(), Datagram::default());
        datagram.header.stream.format = Format::Ipfix;
        let times = FlowTimes::Unix { start_ms: 5, end_ms: 5 };
        let each = |&packets: &u64| {
            let mut record = Record { packets, bytes: packets * 600, times, ..Record::default() };
            datagram.records = vec![record];
            record.sampling_rate = router.sampling_rate;
            if scaling.note(&datagram, &router) {
                scaling.undo(&mut record);
            }
            assert_eq!(record.bytes, record.packets * 600);
            (record.packets, record.sampling_rate.unwrap().get())
        };
        counts.iter().map(each).collect()
    }

    #[test]
    fn scaled_counters_become_samples_under_the_true_rate_or_a_rate_of_one() {
        for rate in [400, 1] {
            assert_eq!(read(rate, None, &[400, 1200]), [(1, 400), (3, 400)]);
        }
    }

    #[test]
    fn plain_counters_stay_as_they_are() {
        assert_eq!(read(400, None, &[4, 4, 800]), [(4, 400), (4, 400), (800, 400)]);
        assert_eq!(read(1, None, &[1, 400]), [(1, 1), (400, 1)]);
        assert_eq!(read(400, Some(Sampling::Packets), &[400]), [(400, 400)]);
    }

    #[test]
    fn a_new_rate_at_the_router_is_counted_rightly_before_the_setting_follows() {
        assert_eq!(read(400, None, &[400, 100]), [(1, 400), (1, 100)]);
        assert_eq!(read(400, Some(Sampling::Scaled), &[400, 997]), [(1, 400), (1, 997)]);
    }
}
