//! The running sum of each minute in progress.
//!
//! Adding up sixty windows is seconds of work on a busy shard. Done when the minute ends, it would fall on all three
//! replicas at once, and again on whichever is asked for that minute. So each window is added soon after it comes to
//! rest, and a minute costs only its last few. A sum cannot give a window back, so it starts over if one changes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use floodwall_model::{Count, Epoch};
use floodwall_sketch::{Snapshot, Summary};
use floodwall_wire::query::Peak;
use ipnet::IpNet;

use crate::minute::raise_peak;

/// The most minutes that have a sum. Beyond it the oldest loses its own.
const MAX_SUMS: usize = 3;
/// The most windows added ahead in one go, so that a sum which keeps starting over wastes little.
const AHEAD: usize = 4;

/// One window's counts.
#[derive(Clone, Debug)]
pub struct Second {
    pub epoch: Epoch,
    /// Changes whenever the counts do.
    pub version: u64,
    pub total: Count,
    /// It is not expected to change again.
    pub at_rest: bool,
    pub counts: Snapshot,
}

impl Second {
    fn identity(&self) -> (Epoch, u64, Count) {
        (self.epoch, self.version, self.total)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Sum {
    added: Vec<(Epoch, u64, Count)>,
    pub(crate) summary: Summary,
    pub(crate) peaks: BTreeMap<IpNet, Peak>,
}

impl Sum {
    /// Adds up to `most` of the windows that it lacks, having started over if it held any but these.
    fn extend<'a>(&mut self, seconds: impl Iterator<Item = &'a Second> + Clone, most: usize) {
        if !self.added.iter().all(|added| seconds.clone().any(|second| second.identity() == *added)) {
            *self = Self::default();
        }
        let lacking: Vec<_> = seconds.filter(|second| !self.added.contains(&second.identity())).collect();
        for second in lacking.into_iter().take(most) {
            let counts = second.counts.frozen().thaw();
            for (customer, row, peak) in counts.peaks() {
                let [host, subnet, prefix] = [peak.host, peak.subnet, peak.prefix].map(Count::volume);
                raise_peak(
                    &mut self.peaks,
                    Peak { customer: customer.to_owned(), row, host, subnet, prefix },
                );
            }
            self.summary.add(&counts);
            self.added.push(second.identity());
        }
    }
}

/// Its methods block, also on each other. Clones share the sums.
#[derive(Clone, Default)]
pub(crate) struct Sums(Arc<Mutex<BTreeMap<Epoch, Sum>>>);

impl Sums {
    fn with<T>(&self, start: Epoch, work: impl FnOnce(&mut Sum) -> T) -> T {
        let mut sums = self.0.lock().unwrap();
        if sums.len() == MAX_SUMS && !sums.contains_key(&start) {
            sums.pop_first();
        }
        work(sums.entry(start).or_default())
    }

    /// Adds a few more of a minute's windows that are at rest.
    pub(crate) fn work_ahead(&self, start: Epoch, at_rest: &[Second]) {
        self.with(start, |sum| sum.extend(at_rest.iter(), AHEAD));
    }

    /// The sum of all of a minute's windows.
    pub(crate) fn of<'a>(&self, start: Epoch, seconds: impl Iterator<Item = &'a Second> + Clone) -> Sum {
        let mut sum = self.with(start, |sum| {
            sum.extend(seconds.clone().filter(|second| second.at_rest), usize::MAX);
            sum.clone()
        });
        sum.extend(seconds, usize::MAX);
        sum
    }

    pub(crate) fn forget(&self, start: Epoch) {
        self.0.lock().unwrap().remove(&start);
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Class;
    use floodwall_sketch::{Cell, Frozen, Line};

    use super::*;

    fn second(epoch: Epoch, version: u64, packets: u64) -> Second {
        let subnet = "10.0.0.0/24".parse().unwrap();
        let (mut cell, total) = (Cell::new("acme".into(), subnet, subnet), Count { packets, ..Count::ZERO });
        let count = total;
        cell.lines.push(Line { host: None, class: Class::Udp, count });
        let counts = Snapshot::ready(Frozen::new(&Summary::new(1, vec![cell])));
        Second { epoch, version, total, at_rest: epoch < 58, counts }
    }

    /// The total, and the busiest second.
    fn packets(sums: &Sums, seconds: &[Second]) -> (u64, u64) {
        let sum = sums.of(0, seconds.iter());
        (sum.summary.total().packets, sum.peaks.values().next().unwrap().prefix.packets)
    }

    #[test]
    fn the_end_of_a_minute_reads_only_the_windows_that_were_not_added_ahead() {
        let (sums, mut seconds) =
            (Sums::default(), (0..60).map(|epoch| second(epoch, 0, 10)).collect::<Vec<_>>());
        (1..=58).for_each(|rested| sums.work_ahead(0, &seconds[..rested]));
        seconds[..58].iter_mut().for_each(|second| second.counts = Snapshot::new(|| panic!("read again")));
        assert_eq!(packets(&sums, &seconds), (600, 10));
        seconds[59] = second(59, 1, 15);
        assert_eq!(packets(&sums, &seconds), (605, 15));
    }

    #[test]
    fn a_window_that_changes_or_goes_after_it_was_added_leaves_nothing_behind() {
        let (sums, mut seconds) = (Sums::default(), [second(0, 0, 10), second(1, 0, 30)]);
        sums.work_ahead(0, &seconds);
        seconds[1] = second(1, 1, 20);
        assert_eq!(packets(&sums, &seconds), (30, 20));
        assert_eq!(packets(&sums, &seconds[..1]), (10, 10));
    }
}
