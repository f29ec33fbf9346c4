//! The peaks of each minute in progress.
//!
//! Finding them means looking up every row of sixty windows. Done when the minute ends, that would fall on all
//! replicas at once. So each window is read soon after it comes to rest. A peak cannot give a window back, so the
//! peaks start over if one changes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use floodwall_model::{Count, Epoch};
use floodwall_sketch::{Peaks, Snapshot};
use floodwall_wire::query::Peak;
use ipnet::IpNet;

/// The most minutes that have running peaks. Beyond it the oldest loses its own.
const MAX_MINUTES: usize = 3;
/// The most windows read ahead in one go, so that peaks which keep starting over waste little.
const AHEAD: usize = 4;

/// One window's counts.
#[derive(Clone, Debug)]
pub struct WindowCounts {
    pub epoch: Epoch,
    /// Changes whenever the counts do.
    pub version: u64,
    pub total: Count,
    /// It is not expected to change again.
    pub at_rest: bool,
    pub counts: Snapshot,
}

type Identity = (Epoch, u64, Count, Option<u64>);

impl WindowCounts {
    fn identity(&self) -> Identity {
        (self.epoch, self.version, self.total, self.counts.plan().map(|plan| plan.version))
    }
}

#[derive(Clone, Default)]
struct Running {
    read: Vec<Identity>,
    /// By the version of their plan.
    peaks: BTreeMap<u64, Peaks>,
}

impl Running {
    /// Reads up to `most` of the windows that it lacks, having started over if it held any but these.
    fn extend<'a>(&mut self, seconds: impl Iterator<Item = &'a WindowCounts> + Clone, most: usize) {
        if !self.read.iter().all(|read| seconds.clone().any(|second| second.identity() == *read)) {
            *self = Self::default();
        }
        let lacking: Vec<_> = seconds.filter(|second| !self.read.contains(&second.identity())).collect();
        for second in lacking.into_iter().take(most) {
            if let Some(plan) = second.counts.plan() {
                self.peaks
                    .entry(plan.version)
                    .or_insert_with(|| Peaks::new(plan.clone()))
                    .add(second.counts.sum());
            }
            self.read.push(second.identity());
        }
    }
}

/// Its methods block, also on each other. Clones share the peaks.
#[derive(Clone, Default)]
pub(crate) struct RunningPeaks(Arc<Mutex<BTreeMap<Epoch, Running>>>);

impl RunningPeaks {
    fn with<T>(&self, start: Epoch, work: impl FnOnce(&mut Running) -> T) -> T {
        let mut minutes = self.0.lock().unwrap();
        if minutes.len() == MAX_MINUTES && !minutes.contains_key(&start) {
            minutes.pop_first();
        }
        work(minutes.entry(start).or_default())
    }

    /// Reads a few more of a minute's windows that are at rest.
    pub(crate) fn work_ahead(&self, start: Epoch, at_rest: &[WindowCounts]) {
        self.with(start, |running| running.extend(at_rest.iter(), AHEAD));
    }

    /// The peaks of all of a minute's windows, in order of row.
    pub(crate) fn of<'a>(
        &self,
        start: Epoch,
        seconds: impl Iterator<Item = &'a WindowCounts> + Clone,
    ) -> Vec<Peak> {
        let mut running = self.with(start, |running| {
            running.extend(seconds.clone().filter(|second| second.at_rest), usize::MAX);
            running.clone()
        });
        running.extend(seconds, usize::MAX);
        let mut peaks = BTreeMap::new();
        for (row, peak) in running.peaks.values().flat_map(Peaks::iter) {
            let [host, subnet, prefix] = [peak.host, peak.subnet, peak.prefix].map(Count::volume);
            raise_peak(
                &mut peaks,
                Peak { customer: row.customer.clone(), row: row.prefix, host, subnet, prefix },
            );
        }
        peaks.into_values().collect()
    }

    pub(crate) fn forget(&self, start: Epoch) {
        self.0.lock().unwrap().remove(&start);
    }
}

/// Raises a row's entry to `peak`, unit by unit.
pub(crate) fn raise_peak(peaks: &mut BTreeMap<IpNet, Peak>, peak: Peak) {
    match peaks.get_mut(&peak.row).filter(|held| held.customer == peak.customer) {
        Some(held) => {
            held.host = peak.host.zip(held.host, u64::max);
            held.subnet = peak.subnet.zip(held.subnet, u64::max);
            held.prefix = peak.prefix.zip(held.prefix, u64::max);
        }
        None => drop(peaks.insert(peak.row, peak)),
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, Class, Limits, Plan, Plans, Policy, Row, Time};
    use floodwall_sketch::{Sample, Sketcher, Treatment};

    use super::*;

    fn second(epoch: Epoch, version: u64, packets: u64) -> WindowCounts {
        let row = Row {
            customer: "acme".into(),
            prefix: "10.0.0.0/24".parse().unwrap(),
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            escalation: Default::default(),
        };
        let (customers, policy) = (vec![row].into(), Policy::default());
        let plan = Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy });
        let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
        sketcher.add(&Sample {
            dst: [10, 0, 0, 1].into(),
            class: Class::Udp,
            treatment: Treatment::Evidence,
            protocol_unknown: false,
            is_rest: false,
            start: Time(0),
            end: Time(0),
            packets,
            bytes: 0,
            rate: 1,
        });
        let sum = sketcher.take_all().remove(0).1;
        WindowCounts {
            epoch,
            version,
            total: sum.total,
            at_rest: epoch < 58,
            counts: Snapshot::ready(sum).under(plan),
        }
    }

    fn busiest(peaks: &RunningPeaks, seconds: &[WindowCounts]) -> u64 {
        peaks.of(0, seconds.iter())[0].prefix.packets
    }

    #[test]
    fn the_end_of_a_minute_reads_only_the_windows_that_were_not_read_ahead() {
        let (peaks, mut seconds) =
            (RunningPeaks::default(), (0..60).map(|epoch| second(epoch, 0, 10)).collect::<Vec<_>>());
        (1..=58).for_each(|rested| peaks.work_ahead(0, &seconds[..rested]));
        for second in &mut seconds[..58] {
            second.counts =
                Snapshot::new(|| panic!("read again")).under(second.counts.plan().unwrap().clone());
        }
        assert_eq!(busiest(&peaks, &seconds), 10);
        seconds[59] = second(59, 1, 15);
        assert_eq!(busiest(&peaks, &seconds), 15);
    }

    #[test]
    fn a_window_that_changes_or_goes_after_it_was_read_leaves_nothing_behind() {
        let (peaks, mut seconds) = (RunningPeaks::default(), [second(0, 0, 10), second(1, 0, 30)]);
        peaks.work_ahead(0, &seconds);
        seconds[1] = second(1, 1, 20);
        assert_eq!(busiest(&peaks, &seconds), 20);
        assert_eq!(busiest(&peaks, &seconds[..1]), 10);
    }
}
