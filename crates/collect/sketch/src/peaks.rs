//! Each row's busiest seconds.

use std::collections::HashMap;
use std::sync::Arc;

use floodwall_model::{Count, Plan, Row, RowId, subnet_key};
use foldhash::fast::RandomState;

use crate::{Entry, Sketch};

/// The most that any one host, any one subnet and the whole of a row received in a second, unit by unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Peak {
    pub host: Count,
    pub subnet: Count,
    pub prefix: Count,
}

/// The peaks of some windows that have one plan.
#[derive(Clone)]
pub struct Peaks {
    plan: Arc<Plan>,
    windows: u32,
    rows: HashMap<RowId, RowPeak, RandomState>,
}

/// A row's peak, and its sums so far in the window and the subnet that it was last seen in.
#[derive(Clone, Default)]
struct RowPeak {
    peak: Peak,
    window: u32,
    subnet: u64,
    in_window: Count,
    in_subnet: Count,
    /// What any host may have in that subnet's counter.
    floor: Count,
}

impl Peaks {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { plan, windows: 0, rows: HashMap::default() }
    }

    /// Takes in the sum of one window.
    pub fn add(&mut self, window: &Sketch) {
        self.windows += 1;
        window.for_each(|entry| {
            if let Some(row) = self.plan.customers.covering(entry.target) {
                self.rows.entry(row).or_default().add(self.windows, &entry);
            }
        });
    }

    /// What the window that was taken in last has brought to each of its rows, in no order.
    pub fn last_window(&self) -> impl Iterator<Item = (&Row, Count)> {
        let seen = self.rows.iter().filter(|(_, tally)| tally.window == self.windows);
        seen.map(|(row, tally)| (self.plan.customers.row(*row), tally.in_window))
    }

    /// In no order.
    pub fn iter(&self) -> impl Iterator<Item = (&Row, Peak)> {
        self.rows.iter().map(|(row, tally)| (self.plan.customers.row(*row), tally.peak))
    }
}

impl RowPeak {
    fn add(&mut self, window: u32, entry @ &Entry { target, floor, sum, .. }: &Entry) {
        let subnet = subnet_key(target.addr());
        if (self.window, self.subnet) != (window, subnet) {
            (self.in_subnet, self.floor) = Default::default();
        }
        if self.window != window {
            self.in_window = Count::ZERO;
        }
        (self.window, self.subnet) = (window, subnet);
        self.in_window += sum;
        self.in_subnet += floor.filter(|_| entry.is_spray()).unwrap_or(sum);
        self.floor += floor.unwrap_or_default();
        let host = if floor.is_some() { self.floor } else { self.floor + sum };
        let Peak { host: most, subnet, prefix } = self.peak;
        self.peak = Peak {
            host: most.zip(host, u64::max),
            subnet: subnet.zip(self.in_subnet, u64::max),
            prefix: prefix.zip(self.in_window, u64::max),
        };
    }
}
