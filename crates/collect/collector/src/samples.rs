//! Samples on their way from the exporters to the lanes.
//!
//! Each lane goes through a batch in a loop of its own. Under a heavy load, the lanes do so on other threads while
//! the next batch is decoded.

use std::net::IpAddr;
use std::ops::Range;

use floodwall_alarm::Forwarder;
use floodwall_model::Time;
use floodwall_sketch::Sample;
use floodwall_wire::dual::Source;

use crate::apart::SourceIndex;
use crate::counting::Counting;

/// What the samples of one datagram share.
pub(crate) struct DatagramRun {
    pub(crate) exporter: IpAddr,
    pub(crate) source: Source,
    /// That of the source, if it is kept apart.
    pub(crate) place: Option<SourceIndex>,
    pub(crate) sent: Time,
    /// They are flow records, and not packet samples.
    pub(crate) are_flows: bool,
    pub(crate) arrived: Time,
    /// Where its samples begin.
    pub(crate) first: usize,
}

#[derive(Default)]
pub(crate) struct Samples {
    pub(crate) runs: Vec<DatagramRun>,
    pub(crate) all: Vec<Sample>,
}

impl Samples {
    fn by_run(&self) -> impl Iterator<Item = (&DatagramRun, &[Sample])> {
        let range = |nth: usize| Range {
            start: self.runs[nth].first,
            end: self.runs.get(nth + 1).map_or(self.all.len(), |next| next.first),
        };
        self.runs.iter().enumerate().map(move |(nth, run)| (run, &self.all[range(nth)]))
    }

    pub(crate) fn forward(&self, forwarder: &mut Forwarder) {
        for (run, samples) in self.by_run() {
            forwarder.set_exporter(run.exporter);
            forwarder.begin(run.source, run.sent, run.arrived);
            forwarder.add_to_links(run.exporter, samples, run.arrived);
            match run.are_flows {
                true => samples.iter().for_each(|sample| forwarder.add_flow(sample)),
                false => samples.iter().for_each(|sample| forwarder.add(sample)),
            }
        }
    }

    /// Leaves out what was sent in the time that is `uncounted`.
    pub(crate) fn count(&self, counting: &mut Counting, uncounted: &Range<Time>) {
        for (run, samples) in self.by_run().filter(|(run, _)| !uncounted.contains(&run.sent)) {
            counting.add(run.exporter, run.place, samples);
        }
    }

    /// Room for more than `room` samples is not kept.
    pub(crate) fn clear(&mut self, room: usize) {
        self.runs.clear();
        self.runs.shrink_to(room);
        self.all.clear();
        self.all.shrink_to(room);
    }
}
