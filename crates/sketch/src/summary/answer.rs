//! Questions put to a summary. Every answer is the upper end of its interval.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwall_model::{Count, Plan, Protocol, subnet_of};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::cell::count;
use super::{Cell, Summary};
use crate::BOUND;

/// What a breakdown's rows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum By {
    Customer,
    Prefix,
    Subnet,
    Host,
    Protocol,
}

/// The traffic that a breakdown covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    All,
    Customer(String),
    Network(IpNet),
}

/// The most that any one host, and any one subnet, of a row received, unit by unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peak {
    pub host: Count,
    pub subnet: Count,
    pub prefix: Count,
}

impl Summary {
    /// The first `limit` rows that have traffic, the most packets first, and the sum of all of them. By host,
    /// those are the listed hosts, which include every heavy hitter.
    pub fn breakdown(
        &self,
        by: By,
        protocol: Option<Protocol>,
        scope: &Scope,
        limit: usize,
    ) -> (Vec<(String, Count)>, Count) {
        let parts = self.parts(scope);
        let counts = |(cell, part)| self.part_count(cell, part, protocol).0;
        match by {
            By::Customer => heaviest(sums(parts.map(|part| (&*part.0.customer, counts(part)))), limit),
            By::Prefix => heaviest(sums(parts.map(|part| (part.0.prefix(), counts(part)))), limit),
            By::Subnet => heaviest(self.subnets(parts, protocol), limit),
            // Under one plan and with no spray, the cell that lists a host has all of it, so no other is looked for.
            By::Host if self.plan.is_some() && !self.cells.iter().any(Cell::is_spray) => {
                let hosts = parts.flat_map(|(cell, part)| {
                    let inside = cell.hosts().filter(move |(host, _)| part.contains(host));
                    inside.map(move |(host, _)| {
                        (host, self.capped(self.part_count(cell, host.into(), protocol)).0)
                    })
                });
                heaviest(sums(hosts), limit)
            }
            By::Host => {
                let listed = parts.flat_map(|(cell, part)| cell.listed_in(part)).filter_map(|line| line.host);
                let mut hosts = sums(listed.map(|host| (host, Count::ZERO)));
                hosts.iter_mut().for_each(|(host, count)| *count = self.bounds((*host).into(), protocol).0);
                heaviest(hosts, limit)
            }
            By::Protocol => {
                let mut totals = Protocol::ALL.map(|each| (each, Count::ZERO));
                for (cell, part) in parts {
                    if part == cell.subnet {
                        cell.lines.iter().for_each(|line| {
                            totals[line.kind.class().protocol() as usize].1 += line.tally.count
                        });
                    } else {
                        totals
                            .iter_mut()
                            .for_each(|(each, total)| *total += self.part_count(cell, part, Some(*each)).0);
                    }
                }
                let wanted = totals.into_iter().filter(|(each, _)| protocol.is_none_or(|only| only == *each));
                heaviest(wanted.collect(), limit)
            }
        }
    }

    /// The traffic to the customers' addresses in `target`.
    ///
    /// There is always an answer for a host, a subnet, a row with traffic and anything wider. For another part of
    /// a subnet there is none if its unlisted hosts leave more doubt than the bound allows.
    pub fn count(&self, target: IpNet, protocol: Option<Protocol>) -> Option<Count> {
        let (upper, doubt) = self.bounds(target.trunc(), protocol);
        doubt.within(self.allowed()).then_some(upper)
    }

    /// The same, told of the rows that had no traffic and so have no cell. Their addresses are not those of the
    /// wider cell around them.
    pub fn count_under(&self, plan: &Plan, target: IpNet, protocol: Option<Protocol>) -> Option<Count> {
        let target = target.trunc();
        let owner = plan.customers.covering(target).map(|row| plan.customers.row(row).prefix);
        if self.plan != Some(plan.version) || self.around(target).any(|cell| Some(cell.prefix()) == owner) {
            return self.count(target, protocol);
        }
        let inside = self.cells_from(target).take_while(|cell| target.contains(&cell.subnet));
        Some(inside.map(|cell| cell.count(protocol)).sum())
    }

    /// Each row's customer, prefix and exact count for each of `Protocol::ALL`.
    pub fn rows(&self) -> impl Iterator<Item = (&str, IpNet, [Count; 6])> {
        let mut rows = BTreeMap::<_, [Count; 6]>::new();
        for cell in &self.cells {
            let row = rows.entry((cell.prefix(), &*cell.customer)).or_default();
            cell.lines.iter().for_each(|line| row[line.kind.class().protocol() as usize] += line.tally.count);
        }
        rows.into_iter().map(|((prefix, customer), counts)| (customer, prefix, counts))
    }

    /// Each row's customer and prefix with its busiest host and subnet, in order of prefix.
    pub fn peaks(&self) -> impl Iterator<Item = (&str, IpNet, Peak)> {
        let peak = |cell: &Cell| {
            let (whole, unlisted) = (cell.count(None), count(cell.unlisted(), None));
            let listed = cell.hosts().map(|(host, _)| self.part_count(cell, host.into(), None).0);
            let host =
                listed.fold((self.floor + cell.floor).zip(unlisted, u64::min), |a, b| a.zip(b, u64::max));
            Peak { host, subnet: if cell.is_spray() { cell.floor } else { whole }, prefix: whole }
        };
        let mut rows: Vec<_> =
            self.cells.iter().map(|cell| (&*cell.customer, cell.prefix(), peak(cell))).collect();
        rows.sort_by_key(|(_, prefix, _)| *prefix);
        rows.dedup_by(|(_, prefix, later), (_, same, peak)| {
            if prefix == same {
                (peak.host, peak.subnet) =
                    (peak.host.zip(later.host, u64::max), peak.subnet.zip(later.subnet, u64::max));
                peak.prefix += later.prefix;
            }
            prefix == same
        });
        rows.into_iter()
    }

    fn allowed(&self) -> Count {
        self.total.map(|amount| amount / BOUND)
    }

    /// A spray's light subnets show as one row under their prefix, and add their floor to the others.
    fn subnets<'a>(
        &'a self,
        parts: impl Iterator<Item = (&'a Cell, IpNet)>,
        protocol: Option<Protocol>,
    ) -> Vec<(IpNet, Count)> {
        let key = |cell: &Cell| if cell.is_spray() { cell.subnet } else { subnet_of(cell.subnet.addr()) };
        let mut rows = sums(parts.map(|(cell, part)| (key(cell), self.part_count(cell, part, protocol).0)));
        if self.cells.iter().any(Cell::is_spray) {
            for (subnet, count) in &mut rows {
                *count += self.around(*subnet).map(|spray| self.part_count(spray, *subnet, protocol).0).sum();
            }
        }
        rows
    }

    /// The upper end for `target`, and how far the truth may be below it.
    fn bounds(&self, target: IpNet, protocol: Option<Protocol>) -> (Count, Count) {
        let parts = self.overlapping(target).map(|(cell, part)| self.part_count(cell, part, protocol));
        let (upper, doubt) =
            parts.fold((Count::ZERO, Count::ZERO), |sum, part| (sum.0 + part.0, sum.1 + part.1));
        if target.prefix_len() < target.max_prefix_len() {
            (upper, doubt)
        } else {
            self.capped((upper, doubt))
        }
    }

    /// Floors of cells that do not own a host may have been added, but no host hides more than the bound.
    fn capped(&self, (upper, doubt): (Count, Count)) -> (Count, Count) {
        let capped = doubt.zip(self.allowed(), u64::min);
        (upper.zip(doubt, u64::saturating_sub) + capped, capped)
    }

    /// The cells in a scope, each with the part of it that is.
    fn parts<'a>(&'a self, scope: &'a Scope) -> Box<dyn Iterator<Item = (&'a Cell, IpNet)> + 'a> {
        let all = self.cells.iter().map(|cell| (cell, cell.subnet));
        match scope {
            Scope::All => Box::new(all),
            Scope::Customer(name) => Box::new(all.filter(move |(cell, _)| *cell.customer == **name)),
            Scope::Network(target) => Box::new(self.overlapping(target.trunc())),
        }
    }

    fn overlapping(&self, target: IpNet) -> impl Iterator<Item = (&Cell, IpNet)> {
        let mut inside =
            self.cells_from(target).take_while(move |cell| target.contains(&cell.subnet)).peekable();
        // Under one plan the narrowest cell that holds the target owns all of it that narrower ones do not.
        let mut owned = self.plan.is_some() && inside.peek().is_some_and(|cell| cell.subnet == target);
        let around = self.around(target).filter(move |cell| {
            let counts = !owned || cell.is_spray();
            owned = self.plan.is_some();
            counts
        });
        inside.map(|cell| (cell, cell.subnet)).chain(around.map(move |cell| (cell, target)))
    }

    /// The cells that are wider than `target` and hold it, the narrowest first.
    fn around(&self, target: IpNet) -> impl Iterator<Item = &Cell> {
        // Only a row of over 65,536 subnets has a spray's cell, so most lengths need no search.
        let subnet_len = subnet_of(target.addr()).prefix_len();
        let mut end = self.cells.partition_point(|cell| cell.subnet < target);
        let mut wider = target.supernet();
        std::iter::from_fn(move || {
            loop {
                let (net, before) = (wider?, self.cells[..end].last()?);
                if before.subnet == net {
                    end -= 1;
                    return Some(before);
                } else if before.subnet < net {
                    wider = net.supernet();
                } else if net.prefix_len() < subnet_len && net.prefix_len() + 16 >= subnet_len {
                    wider = IpNet::new(net.addr(), subnet_len - 17).ok().as_ref().map(IpNet::trunc);
                } else {
                    end = self.cells[..end].partition_point(|cell| cell.subnet <= net);
                }
            }
        })
    }

    fn cells_from(&self, first: IpNet) -> impl Iterator<Item = &Cell> {
        self.cells[self.cells.partition_point(|cell| cell.subnet < first)..].iter()
    }

    /// The upper end for one part of a cell, and how far the truth may be below it.
    fn part_count(&self, cell: &Cell, part: IpNet, protocol: Option<Protocol>) -> (Count, Count) {
        if part == cell.subnet {
            return (cell.count(protocol), Count::ZERO);
        }
        let listed = cell.listed_in(part);
        let unit_len =
            if cell.is_spray() { subnet_of(part.addr()).prefix_len() } else { part.max_prefix_len() };
        let units = 2u64.saturating_pow(unit_len.saturating_sub(part.prefix_len()).into());
        let floor = match (cell.is_spray(), units == 1 && cell.listed_whole && !listed.is_empty()) {
            (true, _) => cell.floor,
            (false, true) => self.floor,
            (false, false) => self.floor + cell.floor,
        };
        let doubt =
            floor.map(|amount| amount.saturating_mul(units)).zip(count(cell.unlisted(), protocol), u64::min);
        (count(listed, protocol) + doubt, doubt)
    }
}

/// Each key's sum, in order of key.
fn sums<K: Ord>(counts: impl Iterator<Item = (K, Count)>) -> Vec<(K, Count)> {
    let add_neighbours = |rows: &mut Vec<(K, Count)>| {
        rows.dedup_by(|later, earlier| {
            let same = later.0 == earlier.0;
            if same {
                earlier.1 += later.1;
            }
            same
        });
    };
    // Cells are in order of address, so most of a key's are neighbours before the sort.
    let mut rows: Vec<_> = counts.collect();
    add_neighbours(&mut rows);
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    add_neighbours(&mut rows);
    rows
}

/// Rows with as many packets keep their order.
fn heaviest<K: ToString>(rows: Vec<(K, Count)>, limit: usize) -> (Vec<(String, Count)>, Count) {
    let with_traffic = rows.iter().enumerate().filter(|(_, (_, count))| *count != Count::ZERO);
    let mut order: Vec<_> = with_traffic.map(|(at, (_, count))| (Reverse(count.packets), at)).collect();
    order.sort_unstable();
    let shown = order.into_iter().take(limit).map(|(_, at)| (rows[at].0.to_string(), rows[at].1));
    (shown.collect(), rows.iter().map(|(_, count)| *count).sum())
}
