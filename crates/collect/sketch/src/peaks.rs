//! Each row's busiest seconds.

use std::collections::HashMap;
use std::sync::Arc;

use floodwall_model::{Busiest, BySubject, Count, Plan, Row, Volume, subnet_key};
use foldhash::fast::RandomState;
use ipnet::IpNet;

use crate::{Entry, Sketch};

/// A level is *held* in a minute if so many of its seconds reach it. Pulses of ten seconds in all are not.
pub const HELD_SECONDS: usize = 11;

/// The most that any one host, any one subnet and the whole of a row received in a second, unit by unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Peak {
    pub host: Count,
    pub subnet: Count,
    pub prefix: Count,
    /// The same for one host, in each set of classes that can have a limit.
    pub host_by_subject: BySubject,
}

/// The peaks of some windows.
#[derive(Clone)]
pub struct Peaks {
    plan: Arc<Plan>,
    windows: u32,
    rows: HashMap<IpNet, RowPeak, RandomState>,
    /// The rows that a change of plan has taken away, or given to another customer.
    ended: Vec<(Row, RowPeak)>,
}

/// A row's peak, and its sums so far in the window and the subnet that it was last seen in.
#[derive(Clone, Default)]
struct RowPeak {
    peak: Peak,
    busiest: Busiest<HELD_SECONDS>,
    /// The busiest host and subnet of that window.
    narrower: [Volume; 2],
    window: u32,
    subnet: u64,
    in_window: Count,
    in_subnet: Count,
    /// What any host may have in that subnet's counter.
    floor: Count,
    floor_by_subject: BySubject,
}

impl Peaks {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { plan, windows: 0, rows: HashMap::default(), ended: Vec::new() }
    }

    /// The next windows are counted under this plan.
    pub fn follow(&mut self, plan: &Arc<Plan>) {
        if plan.version == self.plan.version {
            return;
        }
        let earlier = std::mem::replace(&mut self.plan, plan.clone());
        let (was, is) = (earlier.customers.rows(), plan.customers.rows());
        for (prefix, [old, new]) in is.differing(was) {
            if let Some(old) = old.filter(|old| new.is_none_or(|new| new.customer() != old.customer())) {
                self.ended.extend(self.rows.remove(&prefix).map(|tally| (old.to_row(), tally)));
            }
        }
    }

    fn row(&self, prefix: IpNet) -> &Row {
        self.plan.customers.row_around(prefix).expect("a row that has gone is among the ended")
    }

    /// A row can come more than once, if it has gone and returned.
    fn tallies(&self) -> impl Iterator<Item = (&Row, &RowPeak)> {
        let rows = self.rows.iter().map(|(row, tally)| (self.row(*row), tally));
        rows.chain(self.ended.iter().map(|(row, tally)| (row, tally)))
    }

    /// Takes in the sum of one window.
    pub fn add(&mut self, window: &Sketch) {
        self.windows += 1;
        window.for_each(|entry| {
            if let Some(row) = self.plan.customers.rows().around(entry.target) {
                self.rows.entry(row.prefix).or_default().add(self.windows, &entry);
            }
        });
        for tally in self.rows.values_mut().filter(|tally| tally.window == self.windows) {
            let [host, subnet] = std::mem::take(&mut tally.narrower);
            tally.busiest.add([host, subnet, tally.in_window.volume()]);
        }
    }

    /// Each row's busiest seconds, in no order.
    pub fn busiest(&self) -> impl Iterator<Item = (&Row, &Busiest<HELD_SECONDS>)> {
        self.tallies().map(|(row, tally)| (row, &tally.busiest))
    }

    /// What the window that was taken in last has brought to each of its rows, by prefix and in no order.
    pub fn last_window(&self) -> impl Iterator<Item = (IpNet, Count)> {
        let seen = self.rows.iter().filter(|(_, tally)| tally.window == self.windows);
        seen.map(|(row, tally)| (*row, tally.in_window))
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (&Row, Peak)> {
        self.tallies().map(|(row, tally)| (row, tally.peak))
    }
}

impl RowPeak {
    fn add(&mut self, window: u32, entry @ &Entry { target, floor, sum, lines }: &Entry) {
        let subnet = subnet_key(target.addr());
        if (self.window, self.subnet) != (window, subnet) {
            (self.in_subnet, self.floor, self.floor_by_subject) = Default::default();
        }
        if self.window != window {
            self.in_window = Count::ZERO;
        }
        (self.window, self.subnet) = (window, subnet);
        self.in_window += sum;
        self.in_subnet += floor.filter(|_| entry.is_spray()).unwrap_or(sum);
        self.floor += floor.unwrap_or_default();
        let host = if floor.is_some() { self.floor } else { self.floor + sum };
        self.narrower =
            [self.narrower[0].larger(host.volume()), self.narrower[1].larger(self.in_subnet.volume())];
        let peak = &mut self.peak;
        peak.host = peak.host.zip(host, u64::max);
        peak.subnet = peak.subnet.zip(self.in_subnet, u64::max);
        peak.prefix = peak.prefix.zip(self.in_window, u64::max);

        let mut most = BySubject::default();
        lines.iter().for_each(|(class, count)| most.add(*class, count.volume()));
        for (own, unlisted) in most.0.iter_mut().zip(self.floor_by_subject.0) {
            *own = own.zip(floor.unwrap_or(sum).volume(), u64::min) + unlisted;
        }
        peak.host_by_subject.raise(&most);
        if floor.is_some() {
            self.floor_by_subject = most;
        }
    }
}
