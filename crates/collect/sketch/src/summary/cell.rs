//! One row's traffic in one subnet.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Class, ClassSet, Count, subnet_of};
use ipnet::IpNet;

/// One class of traffic to a listed host, or to the cell's unlisted ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    pub host: Option<IpAddr>,
    pub class: Class,
    pub count: Count,
}

impl Line {
    fn key(&self) -> (Option<IpAddr>, Class) {
        (self.host, self.class)
    }
}

/// The addresses that one row owns in one /24 or /48.
///
/// A cell wider than that holds the light subnets of a spray, and its floor bounds each of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell {
    pub customer: Arc<str>,
    /// The subnet, or the row's prefix if that is narrower.
    pub subnet: IpNet,
    pub(super) prefix_len: u8,
    /// The most that any one host has in the unlisted lines.
    pub floor: Count,
    /// The hosts that are listed have nothing in the unlisted lines.
    pub listed_whole: bool,
    /// In order of host and class, so the unlisted come first.
    pub lines: Vec<Line>,
}

impl Cell {
    pub fn new(customer: Arc<str>, prefix: IpNet, subnet: IpNet) -> Self {
        let prefix_len = prefix.prefix_len();
        Self { customer, subnet, prefix_len, floor: Count::ZERO, listed_whole: true, lines: Vec::new() }
    }

    /// The row's prefix.
    pub fn prefix(&self) -> IpNet {
        IpNet::new_assert(self.subnet.addr(), self.prefix_len).trunc()
    }

    pub(super) fn key(&self) -> (IpNet, u8, &str) {
        (self.subnet, self.prefix_len, &self.customer)
    }

    pub(super) fn is_spray(&self) -> bool {
        self.subnet.prefix_len() < subnet_of(self.subnet.addr()).prefix_len()
    }

    pub(super) fn total(&self) -> Count {
        count(&self.lines, ClassSet::ALL)
    }

    pub(super) fn unlisted(&self) -> &[Line] {
        &self.lines[..self.lines.partition_point(|line| line.host.is_none())]
    }

    /// The lines of the listed hosts inside `target`.
    pub(super) fn listed_in(&self, target: IpNet) -> &[Line] {
        let from = self.lines.partition_point(|line| line.host < Some(target.network()));
        &self.lines[from..self.lines.partition_point(|line| line.host <= Some(target.broadcast()))]
    }

    /// Takes in a floor that holds for its whole summary.
    pub(super) fn raise(&mut self, floor: Count) {
        let rise = floor.zip(count(self.unlisted(), ClassSet::ALL), u64::min);
        self.floor += rise;
        self.listed_whole &= rise == Count::ZERO;
    }

    /// Adds the same cell of other seconds, or more of its lines.
    pub(super) fn merge(&mut self, other: &Self) {
        self.floor += other.floor;
        self.listed_whole = self.floor == Count::ZERO;
        let (known, mut place) = (self.lines.len(), 0);
        for line in &other.lines {
            place += self.lines[place..known].iter().take_while(|own| own.key() < line.key()).count();
            match self.lines[place..known].first_mut().filter(|own| own.key() == line.key()) {
                Some(own) => own.count += line.count,
                None => self.lines.push(*line),
            }
        }
        if self.lines.len() > known {
            self.sum_equal_lines();
        }
    }

    fn sum_equal_lines(&mut self) {
        self.lines.sort_by_key(Line::key);
        self.lines.dedup_by(|later, earlier| {
            let same = later.key() == earlier.key();
            if same {
                earlier.count += later.count;
            }
            same
        });
    }
}

pub(super) fn count(lines: &[Line], classes: ClassSet) -> Count {
    let wanted = |line: &&Line| classes.contains(line.class);
    lines.iter().filter(wanted).map(|line| line.count).sum()
}
