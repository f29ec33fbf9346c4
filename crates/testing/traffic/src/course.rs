//! How one flood's records left the routers, and when they first showed a crossing or proved a flood.

use floodwall_model::Time;
use floodwall_model::chance::{Samples, spans_ms};
use serde::{Deserialize, Serialize};

use crate::sample::{Sample, SampleOrigin};

/// Records to a flood's target that left one router together, with the same flow times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Departure {
    start: Time,
    end: Time,
    sent_at: Time,
    samples: u32,
    sampling: u32,
}

/// The exported records of one flood and of its target's own traffic, for as long as the flood is followed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Course {
    onset: Option<Time>,
    departures: Vec<Departure>,
}

/// The running sum of the samples, millisecond by millisecond.
struct Sums(Vec<Samples>);

impl Sums {
    /// The samples of each span of `ms` milliseconds.
    fn spans(&self, ms: i64) -> impl Iterator<Item = Samples> {
        self.0.iter().enumerate().map(move |(end, sum)| *sum - self.0[end.saturating_sub(ms as usize)])
    }

    fn crosses(&self, packets: u64) -> bool {
        // The half packet absorbs the rounding of spread flows.
        self.spans(1000).any(|span| span.sum > packets as f64 + 0.5)
    }

    fn beats_chance(&self, limit_pps: u64) -> bool {
        let mut lengths = spans_ms().take_while(|ms| *ms <= self.0.len() as i64 + 200);
        lengths.any(|ms| self.spans(ms).any(|span| span.beat_chance(limit_pps as f64, ms as f64 / 1000.0)))
    }
}

impl Course {
    pub(crate) fn note(&mut self, sample: &Sample, sent_at: Time) {
        let Sample { origin, packets: samples, sampling, start, end, .. } = *sample;
        if matches!(origin, SampleOrigin::Flood(_)) {
            self.onset.get_or_insert(sent_at);
        }
        match self.departures.last_mut() {
            Some(last)
                if (last.start, last.end, last.sent_at, last.sampling) == (start, end, sent_at, sampling) =>
            {
                last.samples += samples
            }
            _ => self.departures.push(Departure { start, end, sent_at, samples, sampling }),
        }
    }

    pub(crate) fn join(&mut self, other: Self) {
        self.onset = self.onset.into_iter().chain(other.onset).min();
        self.departures.extend(other.departures);
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.onset.is_some()
    }

    /// When the flood's first record left a router.
    pub fn onset(&self) -> Time {
        self.onset.expect("the truth shows only courses that have begun")
    }

    /// When the exported records first held more than `packets` in some one-second span.
    pub fn exceeded(&self, packets: u64) -> Option<Time> {
        self.first_moment(|sums| sums.crosses(packets))
    }

    /// When an ideal detector, which judges each record as it is exported, would have proved the flood:
    /// the limit is crossed, and some span holds more samples than chance gives.
    pub fn proved(&self, limit_pps: u64) -> Option<Time> {
        self.first_moment(|sums| sums.crosses(limit_pps) && sums.beats_chance(limit_pps))
    }

    /// The first moment of sending by which the records satisfy `holds`, which more records never undo.
    fn first_moment(&self, holds: impl Fn(&Sums) -> bool) -> Option<Time> {
        let mut moments: Vec<Time> = self.departures.iter().map(|departure| departure.sent_at).collect();
        moments.sort_unstable();
        moments.dedup();
        moments.get(moments.partition_point(|moment| !holds(&self.sums_by(*moment)))).copied()
    }

    fn sums_by(&self, moment: Time) -> Sums {
        let sent = || self.departures.iter().filter(|departure| departure.sent_at <= moment);
        let first = sent().map(|departure| departure.start).min().unwrap_or(moment);
        let last = sent().map(|departure| departure.end).max().unwrap_or(moment);
        // Each departure raises the rate at its first millisecond, and lowers it after its last.
        let mut sums = vec![Samples::default(); last.ms_since(first) as usize + 3];
        for departure in sent() {
            let to = departure.end.ms_since(first) as usize + 2;
            let ms = departure.end.ms_since(departure.start).max(1) as usize;
            let rate =
                Samples::of_packets(f64::from(departure.samples) / ms as f64, departure.sampling.into());
            sums[to - ms] += rate;
            sums[to] += rate * -1.0;
        }
        let (mut rate, mut total) = (Samples::default(), Samples::default());
        for sum in &mut sums {
            rate += *sum;
            total += rate;
            *sum = total;
        }
        Sums(sums)
    }
}
