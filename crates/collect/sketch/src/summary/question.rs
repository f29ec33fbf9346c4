//! A question about a window or a minute, each shard's findings, and their sum.

use std::cmp::Reverse;
use std::fmt;
use std::iter::Sum;
use std::net::IpAddr;
use std::ops::Add;
use std::sync::Arc;

use floodwall_model::{Class, Count, LinkId, Protocol, subnet_of};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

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
    /// Links, with all that enters by them, whoever it goes to.
    Interface,
}

/// The traffic that a breakdown covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    All,
    Customer(String),
    Network(IpNet),
    /// One customer's part of a network.
    Part(String, IpNet),
    Link(LinkId),
    /// The links that chance leaves room to be over so many thousandths of their speed in a window, and these others, which are in order.
    BusyLinks(u64, Vec<LinkId>),
}

impl Scope {
    pub fn customer(&self) -> Option<&str> {
        if let Self::Customer(name) | Self::Part(name, _) = self { Some(name) } else { None }
    }

    pub fn network(&self) -> Option<IpNet> {
        if let Self::Network(network) | Self::Part(_, network) = self { Some(*network) } else { None }
    }

    /// Whether it holds any of a customer's traffic to a target.
    pub fn overlaps(&self, customer: &str, target: IpNet) -> bool {
        !matches!(self, Self::Link(_) | Self::BusyLinks(..))
            && self.customer().is_none_or(|name| name == customer)
            && self.network().is_none_or(|network| network.contains(&target) || target.contains(&network))
    }
}

/// Which rows are wanted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Breakdown {
    pub by: By,
    pub protocol: Option<Protocol>,
    pub scope: Scope,
    /// The most rows to give.
    pub limit: usize,
}

impl Breakdown {
    /// Links are counted apart from addresses, so such a breakdown can only be by interface or by protocol.
    pub fn is_of_links(&self) -> bool {
        self.by == By::Interface || matches!(self.scope, Scope::Link(_))
    }
}

/// What is asked of one window or minute. The default asks only for its status and total.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub breakdown: Option<Breakdown>,
    /// Addresses and networks to count, each with the protocol to count if only one. Beside a breakdown of one
    /// customer's traffic, only that customer's is counted.
    pub targets: Vec<(IpNet, Option<Protocol>)>,
    /// Targets to count class by class, each without the narrower rows inside it.
    pub classes: Vec<IpNet>,
}

impl Question {
    pub fn rows(breakdown: Breakdown) -> Self {
        Self { breakdown: Some(breakdown), ..Self::default() }
    }

    pub fn counts(targets: impl IntoIterator<Item = IpNet>, protocol: Option<Protocol>) -> Self {
        Self { targets: targets.into_iter().map(|target| (target, protocol)).collect(), ..Self::default() }
    }

    pub fn classes(targets: Vec<IpNet>) -> Self {
        Self { classes: targets, ..Self::default() }
    }

    /// The one customer that it is about.
    pub fn customer(&self) -> Option<&str> {
        self.breakdown.as_ref()?.scope.customer()
    }

    /// Whether a customer's traffic in a subnet can bear on the answer. It may say so needlessly.
    pub(super) fn concerns(&self, subnet: IpNet, customer: &str) -> bool {
        const FEW: usize = 16;
        let overlaps = |target: &IpNet| target.contains(&subnet) || subnet.contains(target);
        let in_scope = self.breakdown.as_ref().is_some_and(|it| it.scope.overlaps(customer, subnet));
        in_scope
            || self.targets.len() + self.classes.len() > FEW
            || self.targets.iter().map(|(target, _)| target).chain(&self.classes).any(overlaps)
    }
}

/// What a row of a breakdown stands for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    Customer(Arc<str>),
    Network(IpNet),
    Host(IpAddr),
    Protocol(Protocol),
    Link(LinkId),
}

impl Key {
    /// The key of an address or a network.
    pub fn of(target: IpNet) -> Self {
        if is_host(target) { Self::Host(target.addr()) } else { Self::Network(target) }
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Customer(name) => name.fmt(f),
            Self::Network(network) => network.fmt(f),
            Self::Host(address) => address.fmt(f),
            Self::Protocol(protocol) => protocol.fmt(f),
            Self::Link(link) => link.fmt(f),
        }
    }
}

fn is_host(target: IpNet) -> bool {
    target.prefix_len() == target.max_prefix_len()
}

/// A count that is known to lie in an interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub upper: Count,
    /// How far the truth may be below `upper`.
    pub doubt: Count,
}

impl Bounds {
    pub(super) fn exactly(count: Count) -> Self {
        Self { upper: count, doubt: Count::ZERO }
    }

    pub fn is_exact(&self) -> bool {
        self.doubt == Count::ZERO
    }

    /// Floors of cells that do not own a host may have been added, but no host hides more than the bound.
    fn of_host(self, allowed: Count) -> Self {
        let doubt = self.doubt.zip(allowed, u64::min);
        Self { upper: self.upper.zip(self.doubt, u64::saturating_sub) + doubt, doubt }
    }
}

impl Add for Bounds {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { upper: self.upper + other.upper, doubt: self.doubt + other.doubt }
    }
}

impl Sum for Bounds {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), Add::add)
    }
}

/// One shard's answer to a [`Question`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub total: Count,
    /// The plan under which all of it was counted, if there is just one and no subnets are counted together.
    pub plain_under: Option<u64>,
    pub rows: Vec<(Key, Bounds)>,
    /// All the traffic that the breakdown covers, whatever its rows and its limit.
    pub covered: Bounds,
    pub counts: Vec<Bounds>,
    pub classes: Vec<Vec<(Class, Count)>>,
}

/// All shards' answer to a [`Question`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// All protocols together. It is exact.
    pub total: Count,
    /// The most packets first. By host they are the listed hosts, which include every heavy hitter.
    pub rows: Vec<(Key, Bounds)>,
    /// All the traffic that the breakdown covers, whatever its rows and its limit.
    pub covered: Bounds,
    /// For each target. `None` for a part of a subnet whose unlisted hosts leave more doubt than the bound allows.
    pub counts: Vec<Option<Bounds>>,
    /// For each target, the upper end of each class that it may have received.
    pub classes: Vec<Vec<(Class, Count)>>,
    /// A link's count has no bound but its own, so it may be shown with any doubt.
    is_of_links: bool,
}

impl Answer {
    /// Whether one of its figures is within 0.1% of the total of the truth. Nothing else may be shown.
    pub fn keeps_bound(&self, bounds: &Bounds) -> bool {
        self.is_of_links || bounds.doubt.within(allowed(self.total))
    }

    /// The hosts or subnets that one shard has a row for, and of which another may hold a part in no row of its own.
    /// That takes a row that moved, or a spray. Ask for these as further targets.
    pub fn divided(question: &Question, parts: &[&Findings]) -> Vec<(IpNet, Option<Protocol>)> {
        let mut plans = parts.iter().filter(|part| part.total != Count::ZERO).map(|part| part.plain_under);
        let first = plans.next().flatten();
        let (Some(breakdown), false) =
            (&question.breakdown, plans.all(|plan| plan.is_some() && plan == first))
        else {
            return Vec::new();
        };
        let keys = parts.iter().flat_map(|part| &part.rows).filter_map(|(key, _)| match key {
            Key::Host(host) => Some(IpNet::from(*host)),
            Key::Network(net) => {
                Some(*net).filter(|net| breakdown.by == By::Subnet && subnet_of(net.addr()) == *net)
            }
            _ => None,
        });
        // A subnet's row may be cut by the scope.
        let is_whole = |target: &IpNet| breakdown.scope.network().is_none_or(|scope| scope.contains(target));
        keys.filter(is_whole).map(|target| (target, breakdown.protocol)).collect()
    }

    /// Adds up the shards' findings. They were also asked for the `divided` targets, after the question's own.
    pub fn add_up(question: &Question, divided: &[(IpNet, Option<Protocol>)], parts: &[&Findings]) -> Self {
        let total: Count = parts.iter().map(|part| part.total).sum();
        let allowed = allowed(total);
        let count = |at: usize| parts.iter().filter_map(|part| part.counts.get(at).copied()).sum::<Bounds>();
        let capped = |key: &Key, bounds: Bounds| match key {
            Key::Host(_) => bounds.of_host(allowed),
            _ => bounds,
        };
        let mut rows = sums(parts.iter().flat_map(|part| part.rows.iter().cloned()));
        for (at, (target, _)) in (question.targets.len()..).zip(divided) {
            if let Ok(row) = rows.binary_search_by_key(&&Key::of(*target), |(key, _)| key) {
                rows[row].1 = count(at);
            }
        }
        let breakdown = question.breakdown.as_ref();
        let in_scope = |bounds| match breakdown.map(|breakdown| &breakdown.scope) {
            Some(Scope::Network(target) | Scope::Part(_, target)) => capped(&Key::of(*target), bounds),
            _ => bounds,
        };
        rows.iter_mut().for_each(|(key, bounds)| *bounds = in_scope(capped(key, *bounds)));
        let counts = question.targets.iter().enumerate().map(|(at, (target, _))| {
            Some(capped(&Key::of(*target), count(at))).filter(|bounds| bounds.doubt.within(allowed))
        });
        let classes = (0..question.classes.len())
            .map(|at| sums(parts.iter().filter_map(|part| part.classes.get(at)).flatten().copied()));
        Self {
            total,
            rows: heaviest(rows, breakdown.map_or(0, |breakdown| breakdown.limit)),
            covered: in_scope(parts.iter().map(|part| part.covered).sum()),
            counts: counts.collect(),
            classes: classes.collect(),
            is_of_links: breakdown.is_some_and(Breakdown::is_of_links),
        }
    }
}

fn allowed(total: Count) -> Count {
    total.map(|amount| amount / BOUND)
}

/// Each key's sum, in order of key.
pub(crate) fn sums<K: Ord, V: Add<Output = V> + Copy>(each: impl Iterator<Item = (K, V)>) -> Vec<(K, V)> {
    let add_neighbours = |rows: &mut Vec<(K, V)>| {
        rows.dedup_by(|later, earlier| {
            let same = later.0 == earlier.0;
            if same {
                earlier.1 = earlier.1 + later.1;
            }
            same
        });
    };
    // Cells are in order of address, so most of a key's are neighbours before the sort.
    let mut rows: Vec<_> = each.collect();
    add_neighbours(&mut rows);
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    add_neighbours(&mut rows);
    rows
}

/// The first `limit` rows that have traffic, the most packets first. Rows with as many keep their order.
pub(crate) fn heaviest(rows: Vec<(Key, Bounds)>, limit: usize) -> Vec<(Key, Bounds)> {
    let with_traffic = rows.iter().enumerate().filter(|(_, (_, bounds))| bounds.upper != Count::ZERO);
    let mut order: Vec<_> =
        with_traffic.map(|(at, (_, bounds))| (Reverse(bounds.upper.packets), at)).collect();
    if order.len() > limit {
        order.select_nth_unstable(limit);
        order.truncate(limit);
    }
    order.sort_unstable();
    order.into_iter().map(|(_, at)| rows[at].clone()).collect()
}
