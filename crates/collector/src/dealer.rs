//! Decides who counts each sample: the collector's own thread or, under heavy load, one of its workers.
//!
//! Counting is most of a collector's work, and the only part with no order to keep. But a sketcher may hold
//! back the collector's whole leeway of each host and subnet, so no two may hold the same subnet's traffic
//! for the same window. Hence two rules:
//!
//! - Workers divide the subnets among them by a hash.
//! - When the work changes hands, the new counters hold nothing for the windows that the old ones have seen.
//!   The old ones stay until those windows are released, and until then the work stays where it is.
//!
//! The error bound needs no such care: each sketcher's floor is a part of what it has counted itself.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, Plans, Time, subnet_key};
use floodwall_sketch::Sample;

use crate::apart::Place;
use crate::counter::{Counter, Harvest};
use crate::sightings::{Due, Page};

/// So many datagrams arriving within so long are about half of what one core can take.
const HEAVY: (usize, Duration) = (8192, Duration::from_millis(80));
/// A longer datagram counts as several.
const DATAGRAM_BYTES: usize = 1500;
/// Workers are kept this long after the load was last heavy.
const LINGER: Duration = Duration::from_secs(10);
/// Samples in a batch: 256 KiB, and a few hundred microseconds of work for each waking of a worker.
const BATCH: usize = 4096;

pub(crate) type Batch = Vec<(Option<Place>, Sample)>;

/// What the driver is to do about the workers.
pub(crate) enum Order {
    /// Start a worker for each.
    Hire(Vec<Counter>),
    /// For the worker of that number, after its earlier tasks.
    Give(usize, Task),
    /// The workers end when they have done their tasks.
    Dismiss,
}

pub(crate) enum Task {
    Count(Batch),
    Examine(Due),
    SetPlans(Plans),
    Take { tick: u64, release_through: Epoch },
}

pub(crate) enum Report {
    /// An empty batch, to be filled again.
    Counted(Batch),
    Examined(Page),
    Taken {
        tick: u64,
        harvest: Harvest,
    },
}

impl Task {
    pub(crate) fn run(self, counter: &mut Counter) -> Option<Report> {
        match self {
            Self::Count(mut batch) => {
                batch.iter().for_each(|(place, sample)| counter.add(*place, [*sample]));
                batch.clear();
                Some(Report::Counted(batch))
            }
            Self::Examine(due) => Some(Report::Examined(due.examine())),
            Self::SetPlans(plans) => {
                counter.set_plans(plans);
                None
            }
            Self::Take { tick, release_through } => {
                Some(Report::Taken { tick, harvest: counter.take(release_through) })
            }
        }
    }
}

pub(crate) struct Dealer {
    plans: Plans,
    own: Counter,
    /// How many workers to hire. With none, all is counted here at any load.
    crew: usize,
    /// The batch being filled for each worker that is hired.
    batches: Vec<Batch>,
    spare: Vec<Batch>,
    to_workers: bool,
    /// The last window of any sample so far.
    newest: Time,
    /// Until this window is released, the counters that had the work before may still hold some.
    handover: Option<Epoch>,
    load: Load,
    orders: VecDeque<Order>,
    /// The ticks not yet polled, each with how many workers it still waits for.
    ticks: VecDeque<(Harvest, usize)>,
    polled_ticks: u64,
}

/// Goes by when datagrams arrived, so reading a backlog after a pause is not taken for a heavy load.
struct Load {
    since: Instant,
    datagrams: usize,
    heavy_until: Instant,
}

impl Dealer {
    pub(crate) fn new(plans: Plans, crew: usize, now: Instant) -> Self {
        Self {
            own: Counter::new(plans.clone()),
            plans,
            crew,
            batches: Vec::new(),
            spare: Vec::new(),
            to_workers: false,
            newest: Time(i64::MIN),
            handover: None,
            load: Load { since: now, datagrams: 0, heavy_until: now },
            orders: VecDeque::new(),
            ticks: VecDeque::new(),
            polled_ticks: 0,
        }
    }

    pub(crate) fn workers(&self) -> usize {
        self.batches.len()
    }

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        self.give_all(|| Task::SetPlans(plans.clone()));
        self.own.set_plans(plans.clone());
        self.plans = plans;
    }

    #[inline]
    pub(crate) fn handle_datagram(&mut self, len: usize, arrived: Instant) {
        if arrived - self.load.since > HEAVY.1 {
            (self.load.since, self.load.datagrams) = (arrived, 0);
        }
        self.load.datagrams += 1 + len / DATAGRAM_BYTES;
        if self.load.datagrams >= HEAVY.0 {
            self.handle_heavy_load(arrived);
        }
    }

    /// Also to be called when the socket drops, which a slow machine's does below [`HEAVY`].
    pub(crate) fn handle_heavy_load(&mut self, now: Instant) {
        self.load.heavy_until = now + LINGER;
        if self.crew > 0 && self.batches.is_empty() && self.handover.is_none() {
            let unheld_through = self.newest.epoch();
            let counters = (0..self.crew).map(|_| self.own.successor(self.plans.clone(), unheld_through));
            self.orders.push_back(Order::Hire(counters.collect()));
            self.batches.resize_with(self.crew, || Batch::with_capacity(BATCH));
            (self.to_workers, self.handover) = (true, Some(unheld_through));
        }
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, place: Option<Place>, samples: impl IntoIterator<Item = Sample>) {
        let mut newest = self.newest;
        let samples = samples.into_iter().inspect(|sample| newest = newest.max(sample.end));
        if self.to_workers {
            samples.for_each(|sample| {
                let hash = subnet_key(sample.dst).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
                let worker = ((hash * self.crew as u64) >> 32) as usize;
                self.batches[worker].push((place, sample));
                if self.batches[worker].len() == BATCH {
                    self.give_batch(worker);
                }
            });
        } else {
            self.own.add(place, samples);
        }
        self.newest = newest;
    }

    #[inline(never)]
    fn give_batch(&mut self, worker: usize) {
        if !self.batches[worker].is_empty() {
            let empty = self.spare.pop().unwrap_or_else(|| Batch::with_capacity(BATCH));
            let full = std::mem::replace(&mut self.batches[worker], empty);
            self.orders.push_back(Order::Give(worker, Task::Count(full)));
        }
    }

    fn give_all(&mut self, task: impl Fn() -> Task) {
        for worker in 0..self.workers() {
            self.give_batch(worker);
            self.orders.push_back(Order::Give(worker, task()));
        }
    }

    /// Has a page of sightings examined. Returns it if that is done already.
    pub(crate) fn examine(&mut self, due: Due) -> Option<Page> {
        if !self.to_workers {
            return Some(due.examine());
        }
        // Always the same worker, so that the tallies stay in one cache.
        self.orders.push_back(Order::Give(0, Task::Examine(due)));
        None
    }

    /// Asks for everything added so far, but for what is held back from windows after `release_through`.
    /// Each call brings one harvest from [`Self::poll_harvest`], in order.
    pub(crate) fn handle_tick(&mut self, release_through: Epoch, now: Instant) {
        let tick = self.polled_ticks + self.ticks.len() as u64;
        self.give_all(|| Task::Take { tick, release_through });
        self.ticks.push_back((self.own.take(release_through), self.batches.len()));

        if self.handover.take_if(|through| *through <= release_through).is_some() && !self.to_workers {
            self.orders.push_back(Order::Dismiss);
            (self.batches, self.spare) = Default::default();
        }
        if self.to_workers && self.handover.is_none() && now >= self.load.heavy_until {
            self.own = self.own.successor(self.plans.clone(), self.newest.epoch());
            (self.to_workers, self.handover) = (false, Some(self.newest.epoch()));
        }
    }

    /// Returns a page that has been examined.
    pub(crate) fn handle_report(&mut self, report: Report) -> Option<Page> {
        match report {
            Report::Examined(page) => return Some(page),
            Report::Counted(batch) => self.spare.extend(self.to_workers.then_some(batch)),
            Report::Taken { tick, harvest } => {
                let (sum, awaited) = &mut self.ticks[(tick - self.polled_ticks) as usize];
                sum.merge(harvest);
                *awaited -= 1;
            }
        }
        None
    }

    #[inline]
    pub(crate) fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    pub(crate) fn poll_harvest(&mut self) -> Option<Harvest> {
        let (harvest, _) = self.ticks.pop_front_if(|(_, awaited)| *awaited == 0)?;
        self.polled_ticks += 1;
        Some(harvest)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::IpAddr;

    use floodwall_model::{Action, Class, Limit, Limits, Plan, Policy, Row};
    use floodwall_sketch::LIMIT_SHARE;

    use super::*;

    /// The packets of one subnet that the collector may hold back.
    const LEEWAY: u64 = 16;

    fn dealer() -> Dealer {
        let limit = Limit { pps: LEEWAY * LIMIT_SHARE, bps: u64::MAX };
        let prefix = Limit { pps: u64::MAX, ..limit };
        let row = Row {
            customer: "acme".into(),
            prefix: "10.0.0.0/16".parse().unwrap(),
            limits: Limits { host: limit, subnet: limit, prefix, ..Limits::NONE },
            action: Action::Drop,
            alert_only: false,
            escalation: Default::default(),
        };
        let (customers, policy) = (vec![row].into(), Policy::default());
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy };
        Dealer::new(Plans::new(plan.into()), 3, Instant(0))
    }

    /// Carries out the orders, and returns the reports with the last worker's first.
    fn work(dealer: &mut Dealer, counters: &mut Vec<Counter>) -> Vec<Report> {
        let mut reports = Vec::new();
        while let Some(order) = dealer.poll_order() {
            match order {
                Order::Hire(hired) => *counters = hired,
                Order::Give(worker, task) => reports.extend(task.run(&mut counters[worker])),
                Order::Dismiss => counters.clear(),
            }
        }
        reports.into_iter().rev().collect()
    }

    #[test]
    fn however_the_work_changes_hands_no_subnet_is_short_of_more_than_one_leeway() {
        let (mut dealer, mut counters) = (dealer(), Vec::new());
        let (mut owed, mut workers, mut most_owed) = (BTreeMap::new(), vec![0], 0);
        for tick in 0..1400 {
            let (now, time) = (Instant(tick * 25_000), Time(tick * 25));
            for subnet in (0..64).filter(|_| tick < 1300) {
                // In the middle of a second and of a tick; and again just as the workers are due to go.
                if [15, 417, 550].contains(&tick) && subnet == 30 {
                    dealer.handle_heavy_load(now);
                }
                let (dst, class) = (IpAddr::from([10, 0, subnet, tick as u8 % 4]), Class::Udp);
                let (start, end) = (time, time);
                dealer.add(
                    None,
                    [Sample {
                        dst,
                        class,
                        treatment: floodwall_sketch::Treatment::Evidence,
                        protocol_unknown: false,
                        is_rest: false,
                        start,
                        end,
                        packets: 1,
                        bytes: 1,
                        rate: 1,
                    }],
                );
                *owed.entry((time.epoch(), subnet_key(dst))).or_insert(0) += 1;
            }
            let release_through = time.plus_ms(-100).epoch() - 1;
            dealer.handle_tick(release_through, now);
            for report in work(&mut dealer, &mut counters) {
                assert!(matches!(report, Report::Counted(_)) || dealer.poll_harvest().is_none());
                dealer.handle_report(report);
            }
            for (_, block) in dealer.poll_harvest().unwrap().common {
                let pay = |entry: floodwall_sketch::Entry| {
                    *owed.get_mut(&(block.epoch, subnet_key(entry.address))).unwrap() -=
                        entry.tally.count.packets;
                };
                block.decode(pay).unwrap();
            }
            owed.retain(|_, packets| *packets > 0);
            assert!(owed.iter().all(|((epoch, _), packets)| *epoch > release_through && *packets <= LEEWAY));
            most_owed = owed.values().copied().fold(most_owed, u64::max);
            workers.push(counters.len());
        }
        workers.dedup();
        // The gate rounds up, so the packet that would just fill a leeway goes on.
        assert_eq!((workers, owed.len(), most_owed), (vec![0, 3, 0, 3, 0], 0, LEEWAY - 1));
    }

    #[test]
    fn workers_are_hired_for_datagrams_that_arrive_fast_and_not_for_many_that_waited() {
        for (microseconds_apart, workers) in [(20, 0), (5, 3)] {
            let mut dealer = dealer();
            (0..100_000).for_each(|count| dealer.handle_datagram(1400, Instant(count * microseconds_apart)));
            assert_eq!(dealer.workers(), workers);
        }
    }
}
