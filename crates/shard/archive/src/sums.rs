//! The running sum and the peaks of each minute in progress.
//!
//! Done when the minute ends, that work would fall on all replicas at once, and again on whichever is asked for that
//! minute. So each window is added soon after it comes to rest. A sum cannot give a window back, so it starts over if one
//! changes.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};

use floodwall_model::{Busiest, BySubject, Count, Epoch, Volume};
use floodwall_sketch::{HELD_SECONDS, Peaks, Snapshot, Summary};
use floodwall_wire::query::{self, HeldPeaks, Peak, Piece};
use ipnet::IpNet;
use xxhash_rust::xxh3::Xxh3Builder;

use crate::peaks::Highest;

/// The most minutes that have a sum. Beyond it the oldest loses its own.
const MAX_MINUTES: usize = 3;
/// The most windows added ahead in one go, so that a sum which keeps starting over wastes little.
const AHEAD: usize = 4;
/// Adding to a sum reads all of it, so this many windows are added at a time.
const AT_A_TIME: usize = 6;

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
pub(crate) struct Sum {
    added: Vec<Identity>,
    /// Sums of earlier windows, and the last few windows themselves.
    parts: Vec<Snapshot>,
    peaks: Option<Peaks>,
    /// How many of the parts are sums.
    summed: usize,
    /// The lowest version of their plans.
    first_plan: Option<u64>,
    /// Each second of the rows that are cut, by a digest of their places too, and by customer.
    pieces: BTreeMap<(u64, IpNet, String), Vec<Volume>>,
}

impl Sum {
    /// Adds up to `most` of the windows that it lacks, having started over if it held any but these.
    fn extend<'a>(&mut self, seconds: impl Iterator<Item = &'a WindowCounts> + Clone, most: usize) {
        // The earliest plan comes first, so that the sums are the same in whatever order the windows come to rest.
        let earliest = seconds.clone().filter_map(|second| second.identity().3).min();
        if !self.added.iter().all(|added| seconds.clone().any(|second| second.identity() == *added))
            || self.first_plan.is_some_and(|first| Some(first) != earliest)
        {
            *self = Self::default();
        }
        let mut lacking: Vec<_> = seconds.filter(|second| !self.added.contains(&second.identity())).collect();
        lacking.sort_by_key(|second| second.identity().3);
        for second in lacking.into_iter().take(most) {
            if let Some(plan) = second.counts.plan() {
                let peaks = self.peaks.get_or_insert_with(|| Peaks::new(plan.clone()));
                self.first_plan.get_or_insert(plan.version);
                peaks.follow(plan);
                peaks.add(second.counts.sum());
                for (row, count) in peaks.last_window().filter(|(row, _)| plan.is_cut(*row)) {
                    let customer = plan.customers.rows().get(row).map_or("", |it| it.customer());
                    let key = (Xxh3Builder::new().hash_one(plan.place_of(row)), row, customer.into());
                    let seconds = self.pieces.entry(key).or_insert_with(|| vec![Volume::default(); 60]);
                    seconds[second.epoch.rem_euclid(60) as usize] = count.volume();
                }
            }
            self.added.push(second.identity());
            self.parts.push(second.counts.clone());
        }
        if self.parts.len() >= self.summed + AT_A_TIME {
            self.parts = Snapshot::sums(&self.parts);
            self.summed = self.parts.len();
        }
    }

    pub(crate) fn summary(&self) -> Summary {
        Snapshot::minute(&self.parts)
    }

    pub(crate) fn peaks(&self, start: Epoch) -> query::Peaks {
        let (mut highest, mut busiest) = (Highest::default(), BTreeMap::<_, Busiest<HELD_SECONDS>>::new());
        let mut by_subject = BTreeMap::<_, BySubject>::new();
        if let Some(peaks) = &self.peaks {
            peaks
                .busiest()
                .for_each(|(row, seconds)| busiest.entry(row.prefix).or_default().add_all(seconds));
            for (row, peak) in peaks.iter() {
                let [host, subnet, prefix] = [peak.host, peak.subnet, peak.prefix].map(Count::volume);
                highest.raise(Peak { customer: row.customer.clone(), row: row.prefix, host, subnet, prefix });
                by_subject.entry(row.prefix).or_default().raise(&peak.host_by_subject);
            }
        }
        let piece = |((plan, row, customer), seconds): (&(u64, IpNet, String), &Vec<Volume>)| {
            let peak = seconds.iter().fold(Volume::ZERO, |most, second| most.larger(*second));
            Piece {
                customer: customer.clone(),
                row: *row,
                minute: start,
                plan: *plan,
                peak,
                seconds: seconds.clone(),
            }
        };
        let (pieces, by_subject) = (
            self.pieces.iter().map(piece).collect(),
            query::SubjectPeaks { rows: by_subject, is_lacking: false },
        );
        highest.extend(query::Peaks { rows: Vec::new(), pieces, by_subject, held: HeldPeaks::default() });
        let held = busiest.into_iter().map(|(row, seconds)| (row, seconds.reached(HELD_SECONDS)));
        query::Peaks { held: HeldPeaks(held.collect()), ..highest.into_peaks() }
    }
}

/// Its methods block, also on each other. Clones share the sums.
#[derive(Clone, Default)]
pub(crate) struct Sums(Arc<Mutex<BTreeMap<Epoch, Sum>>>);

impl Sums {
    fn with<T>(&self, start: Epoch, work: impl FnOnce(&mut Sum) -> T) -> T {
        let mut minutes = self.0.lock().unwrap();
        if minutes.len() == MAX_MINUTES && !minutes.contains_key(&start) {
            minutes.pop_first();
        }
        work(minutes.entry(start).or_default())
    }

    /// Adds a few more of a minute's windows that are at rest.
    pub(crate) fn work_ahead(&self, start: Epoch, at_rest: &[WindowCounts]) {
        self.with(start, |sum| sum.extend(at_rest.iter(), AHEAD));
    }

    /// The sum of all of a minute's windows.
    pub(crate) fn of<'a>(
        &self,
        start: Epoch,
        seconds: impl Iterator<Item = &'a WindowCounts> + Clone,
    ) -> Sum {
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
    use floodwall_model::{Action, Class, Limits, Plan, Plans, Policy, Row, ShardId, Slack, Time};
    use floodwall_sketch::{Sample, Sketcher, Treatment};

    use super::*;

    fn second(epoch: Epoch, version: u64, packets: u64) -> WindowCounts {
        second_among(1, epoch, version, packets)
    }

    fn second_among(shards: ShardId, epoch: Epoch, version: u64, packets: u64) -> WindowCounts {
        let row = Row {
            customer: "acme".into(),
            prefix: "10.0.0.0/8".parse().unwrap(),
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let (customers, policy) = (vec![row].into(), Policy::default());
        let plan =
            Arc::new(Plan { version: 1, from: 0, customers, shards, members: Default::default(), policy });
        let mut sketcher = Sketcher::new(Plans::new(plan.clone()));
        sketcher.add(&Sample {
            dst: [10, 0, 0, 1].into(),
            class: Class::Udp,
            treatment: Treatment::Evidence,
            shape: floodwall_model::Shape::UNKNOWN,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            slack: Slack::NONE,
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

    /// The total, and the busiest second.
    fn packets(sums: &Sums, seconds: &[WindowCounts]) -> (u64, u64) {
        let sum = sums.of(0, seconds.iter());
        (sum.summary().total().packets, sum.peaks(0).rows[0].prefix.packets)
    }

    #[test]
    fn the_end_of_a_minute_reads_only_the_windows_that_were_not_added_ahead() {
        let (sums, mut seconds) =
            (Sums::default(), (0..60).map(|epoch| second(epoch, 0, 10)).collect::<Vec<_>>());
        (1..=58).for_each(|rested| sums.work_ahead(0, &seconds[..rested]));
        for second in &mut seconds[..58] {
            second.counts =
                Snapshot::new(|| panic!("read again")).under(second.counts.plan().unwrap().clone());
        }
        assert_eq!(packets(&sums, &seconds), (600, 10));
        seconds[59] = second(59, 1, 15);
        assert_eq!(packets(&sums, &seconds), (605, 15));
    }

    #[test]
    fn pulses_of_ten_seconds_are_not_held_however_often_the_plan_changes() {
        for (pulsed, expected) in [(0, 10), (10, 10), (11, 30)] {
            let seconds = Vec::from_iter((0..60).map(|epoch| {
                let mut it = second(epoch, 0, if epoch % 5 == 0 && epoch / 5 < pulsed { 30 } else { 10 });
                let plan = Plan { version: epoch as u64 / 2, ..Plan::clone(it.counts.plan().unwrap()) };
                it.counts = it.counts.under(Arc::new(plan));
                it
            }));
            let held = Sums::default().of(0, seconds.iter()).peaks(0).held.0;
            assert_eq!(Vec::from_iter(held.values().map(|it| it.map(|it| it.packets))), [[expected; 3]]);
        }
    }

    #[test]
    fn a_minute_with_a_plan_in_each_second_keeps_each_customers_own_and_one_sum_of_the_rest() {
        let seconds = Vec::from_iter((0..60).map(|epoch| {
            let mut it = second(epoch, 0, 10 + epoch as u64);
            let mut plan = Plan { version: epoch as u64, ..Plan::clone(it.counts.plan().unwrap()) };
            let (third, acme) = (if epoch % 20 == 19 { 0 } else { epoch + 1 }, &plan.customers.rows()[0]);
            let bolt = Row {
                customer: "bolt".into(),
                prefix: format!("10.0.{third}.0/25").parse().unwrap(),
                ..acme.clone()
            };
            plan.change_rows([(bolt.prefix, Some(bolt))].into_iter().collect());
            it.counts = it.counts.under(Arc::new(plan));
            it
        }));
        let (ahead, at_once) = (Sums::default(), Sums::default().of(0, seconds.iter()));
        (1..=50).for_each(|rested| ahead.work_ahead(0, &seconds[58 - rested..58]));
        assert_eq!(ahead.of(0, seconds.iter()).summary(), at_once.summary());
        // The first plan's, the two in which the host was bolt's, and the two that are not at rest.
        assert_eq!(at_once.parts.iter().filter(|part| part.sum().total != Count::ZERO).count(), 5);
        let peaks = at_once.peaks(0).rows.into_iter().map(|peak| (peak.customer, peak.prefix.packets));
        assert_eq!(Vec::from_iter(peaks), [("acme".into(), 68), ("bolt".into(), 69)]);
    }

    #[test]
    fn only_a_row_that_is_cut_keeps_each_of_its_seconds() {
        let pieces = |shards| {
            let seconds = [second_among(shards, 61, 0, 10), second_among(shards, 119, 0, 30)];
            Sums::default().of(60, seconds.iter()).peaks(60).pieces
        };
        let packets = Vec::from_iter(pieces(2)[0].seconds.iter().map(|second| second.packets));
        assert_eq!((packets[1], packets[59], packets.iter().sum::<u64>()), (10, 30, 40));
        assert!(pieces(1).is_empty());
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
