//! Nominate, then report exactly.
//!
//! A collector withholds a host's first records of each second, up to its share of 0.6 of the limit, so a
//! flood shows at least the other 0.4. The aggregator nominates a host that shows 0.2, and every collector
//! then releases what it withheld and lists the host exactly for two seconds.
//!
//! The costs are flattered: the aggregator's side is one array, and the withheld traffic is charged six bytes
//! for each subnet and protocol a second, though subnets could not be detected on so little.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use floodwall_model::Time;
use floodwall_sketch::{Sample, Sketcher};
use foldhash::fast::FixedState;

use crate::load::{ADDRESSES, COLLECTORS, Load, index};

const SUBNET_BYTES: usize = (ADDRESSES as usize / 256) * 2 * 6;
const NOMINATION_BYTES: usize = 3;

/// What a collector withholds of each host in one second: how many records, and their sum.
type Withheld = HashMap<IpAddr, Sample, FixedState>;

pub(crate) struct Nominations {
    floor: u64,
    threshold: u64,
    round_trip_ms: i64,
    /// This second's and the last one's, for each collector.
    withheld: Vec<[Withheld; 2]>,
    /// What the aggregator has seen of each host this second and the last.
    shown: Vec<[u32; 2]>,
    /// From when and until when each host is listed exactly.
    exact: Vec<(Time, Time)>,
    /// Nominations on their way, with the time at which they reach the collectors.
    sent: VecDeque<(Time, IpAddr)>,
    epoch: i64,
}

impl Nominations {
    pub(crate) fn new(load: &Load, round_trip_ms: i64) -> Self {
        Self {
            floor: load.limit * 6 / 10 / COLLECTORS as u64,
            threshold: load.limit / 5,
            round_trip_ms,
            withheld: vec![Default::default(); COLLECTORS],
            shown: vec![[0; 2]; ADDRESSES as usize],
            exact: vec![Default::default(); ADDRESSES as usize],
            sent: VecDeque::new(),
            epoch: 0,
        }
    }

    /// One collector's tick. Returns the bytes that it costs beside the sketcher's blocks.
    pub(crate) fn collect(
        &mut self,
        collector: usize,
        samples: &[Sample],
        now: Time,
        sketcher: &mut Sketcher,
    ) -> usize {
        let mut bytes = 0;
        if std::mem::replace(&mut self.epoch, now.epoch()) != now.epoch() {
            self.shown.iter_mut().for_each(|shown| *shown = [0, shown[0]]);
            self.withheld.iter_mut().for_each(|seconds| {
                seconds.swap(0, 1);
                seconds[0].clear();
            });
            bytes += SUBNET_BYTES * COLLECTORS;
        }
        let arrived = self.sent.partition_point(|(at, _)| *at < now);
        for (_, host) in self.sent.range(..arrived) {
            bytes += NOMINATION_BYTES;
            self.withheld[collector]
                .iter_mut()
                .filter_map(|second| second.remove(host))
                .for_each(|sum| sketcher.add(&sum));
        }
        if collector == COLLECTORS - 1 {
            self.sent.drain(..arrived);
        }
        for sample in samples {
            let (from, until) = self.exact[index(sample.dst)];
            let mut shown = *sample;
            if !(from < now && now <= until) {
                let sum = self.withheld[collector][0].entry(sample.dst).or_insert(Sample {
                    packets: 0,
                    bytes: 0,
                    ..*sample
                });
                (sum.packets, sum.bytes) = (sum.packets + sample.packets, sum.bytes + sample.bytes);
                if sum.packets <= self.floor {
                    continue;
                }
                (shown.packets, shown.bytes) =
                    (std::mem::take(&mut sum.packets), std::mem::take(&mut sum.bytes));
            }
            sketcher.add(&shown);
            self.show(sample.dst, shown.packets, now);
        }
        bytes
    }

    fn show(&mut self, host: IpAddr, packets: u64, now: Time) {
        let (shown, (from, until)) = (&mut self.shown[index(host)], &mut self.exact[index(host)]);
        shown[0] += packets as u32;
        if u64::from(shown[0] + shown[1]) > self.threshold && until.ms_since(now) < 500 {
            let arrival = now.plus_ms(self.round_trip_ms);
            *from = if *until < now { arrival } else { *from };
            *until = arrival.plus_ms(2000);
            self.sent.push_back((arrival, host));
        }
    }
}
