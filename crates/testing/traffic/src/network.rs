//! The simulated carrier's customers, and limits under which their ordinary traffic is innocent.
//!
//! Under Zipf the busiest addresses pass any ordinary limit. As an operator would, we give each of those
//! a row of its own with a limit that fits, and size subnet and prefix limits from what remains.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::{Action, Limit, Limits, Row, subnet_of};
use ipnet::{IpNet, Ipv4Net};

use crate::flood::address_in;
use crate::hosts::Hosts;
use crate::packet::MAX_FRAME_BITS;
use crate::random::Dice;
use crate::scenario::{FloodSpec, NetworkSpec, ScenarioError, Shape, require};
use crate::sizing::Sizing;

const V4_BASE: u32 = 0x0a00_0000;
/// The broadband customer's prefix, above those of the ordinary customers.
const BROADBAND: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(80, 0, 0, 0), 11);
/// Subscribers are more alike than other addresses are.
const BROADBAND_ZIPF: f64 = 0.3;
/// Where the customers made for wide floods begin.
const V4_WIDE_BASE: u32 = 0x6000_0000;
const V6_BASE: u128 = 0x3fff << 112;
const V6_WIDE_BASE: u128 = 0x3fff_0800 << 96;
const V6_PREFIX_LEN: u8 = 44;
/// When scattered, a prefix lies at random in a space this many times its size.
const SCATTER: u64 = 16;
/// Customers made for wide floods; each takes a /16 or an IPv6 /32.
const WIDE_CUSTOMERS_MAX: usize = 20_000;
const STORM_VICTIMS_A_CUSTOMER: u32 = 10;
const STORM_ROW_LEN: u8 = 20;
/// Who owns a row inside a customer's prefix.
#[derive(Clone, Copy)]
enum Owner {
    Same,
    Neighbour,
    Largest,
}
/// With `deep_rows`, a prefix is cut into two to the power of the first number of parts, and the second says which is a row.
const DEEP_V4: [(u8, usize, Owner); 5] = [
    (2, 1, Owner::Neighbour),
    (4, 4, Owner::Same),
    (6, 17, Owner::Neighbour),
    (4, 8, Owner::Largest),
    (5, 2, Owner::Same),
];
const DEEP_V6: [(u8, usize, Owner); 3] =
    [(4, 1, Owner::Neighbour), (12, 1 << 8, Owner::Same), (20, 1 << 16, Owner::Neighbour)];
/// The offset, in each customer's prefix, of an address that has no background. A flood on it, with
/// the traffic that it gives its victim, is all that the address gets, so its truth needs no other record.
const VICTIM_OFFSET: u32 = 1;

/// A row with these limits for a host, a subnet and the whole. Its packet limits bind before its bit limits.
fn row(customer: String, prefix: IpNet, pps: [f64; 3]) -> Row {
    let [host, subnet, whole] = pps.map(|pps| {
        let pps = pps.ceil() as u64;
        Limit { pps, bps: pps.saturating_mul(MAX_FRAME_BITS) }
    });
    let limits = Limits { host, subnet, prefix: whole, ..Limits::NONE };
    Row {
        customer,
        prefix,
        limits,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    }
}

pub(crate) struct Background {
    pub(crate) v4: Hosts<Ipv4Addr>,
    pub(crate) v6: Hosts<Ipv6Addr>,
    pub(crate) broadband: Option<Hosts<Ipv4Addr>>,
}

/// The background's records a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rates {
    pub(crate) v4: f64,
    pub(crate) v6: f64,
    pub(crate) broadband: f64,
}

pub(crate) struct Network {
    pub(crate) background: Background,
    /// Each customer's IPv4 prefix, ascending.
    v4_prefixes: Vec<IpNet>,
    v6_prefixes: Vec<IpNet>,
    sizing: Sizing,
    /// The limits for a host, which customers take in turn.
    host_pps: Vec<f64>,
    nested_share: f64,
    has_deep_rows: bool,
    /// Customers that no flood has had yet, in random order.
    unattacked: Vec<usize>,
    wide_rows: Vec<Row>,
    /// The victims that a storm may still take in its latest customer.
    storm_victims: Vec<IpNet>,
    /// The rows in which victims move about, and how many victims there have been.
    pulsed_rows: Vec<IpNet>,
    pulsed: usize,
}

impl Network {
    pub(crate) fn new(
        spec: &NetworkSpec,
        sizing: Sizing,
        host_pps: Vec<f64>,
        dice: Dice,
    ) -> Result<Self, ScenarioError> {
        let customers = spec.customers;
        let v6_count = ((f64::from(spec.addresses) * spec.ipv6_share) as u32).clamp(1, spec.addresses - 1);
        let broadband_count = ((f64::from(spec.addresses - v6_count) * spec.broadband_share) as u32)
            .min(spec.addresses - v6_count - 1)
            .min(BROADBAND.hostmask().to_bits());
        let v4_count = spec.addresses - v6_count - broadband_count;
        let first_host = VICTIM_OFFSET + 1;
        let v4_size = (v4_count.div_ceil(customers) + first_host).next_power_of_two();
        let scatter = if spec.scattered { SCATTER } else { 1 };
        let space = u64::from(customers) * scatter * u64::from(v4_size);
        require(space < u64::from(V4_WIDE_BASE - V4_BASE) / 2, "the customers' prefixes do not fit in IPv4")?;

        let slot = move |customer: u32| u64::from(customer) * scatter + dice.below(customer.into(), scatter);
        let v4_start = move |customer| V4_BASE.next_multiple_of(v4_size) + slot(customer) as u32 * v4_size;
        let v6_start = move |customer| V6_BASE + (u128::from(slot(customer)) << (128 - V6_PREFIX_LEN));
        let v4 = move |n| Ipv4Addr::from(v4_start(n % customers) + first_host + n / customers);
        // IPv6 hosts have random interface identifiers, in four /48s of each customer.
        let v6 = move |n: u32| {
            let identifier = dice.fork(1).bits(n.into()) | 1 << 63;
            Ipv6Addr::from(
                v6_start(n % customers) | u128::from(n / customers % 4) << 80 | u128::from(identifier),
            )
        };
        let v4_prefix = |c| IpNet::new_assert(Ipv4Addr::from(v4_start(c)).into(), 32 - v4_size.ilog2() as u8);
        let v6_prefix = |c| IpNet::new_assert(Ipv6Addr::from(v6_start(c)).into(), V6_PREFIX_LEN);
        // An odd stride scatters the subscribers over the whole prefix.
        let subscribers = (0..broadband_count).map(|n| {
            BROADBAND.network() | (BROADBAND.hostmask() & Ipv4Addr::from(n.wrapping_mul(0x9e37_79b1)))
        });
        let mut unattacked: Vec<usize> = (0..customers as usize).collect();
        dice.fork(2).shuffle(&mut unattacked);
        Ok(Self {
            background: Background {
                v4: Hosts::numbered(v4_count, v4, spec.zipf, dice.fork(3)),
                v6: Hosts::numbered(v6_count, v6, spec.zipf, dice.fork(4)),
                broadband: (broadband_count > 0)
                    .then(|| Hosts::new(subscribers.collect(), BROADBAND_ZIPF, dice.fork(5))),
            },
            v4_prefixes: (0..customers).map(v4_prefix).collect(),
            v6_prefixes: (0..customers).map(v6_prefix).collect(),
            sizing,
            host_pps,
            nested_share: spec.nested_share,
            has_deep_rows: spec.deep_rows,
            unattacked,
            wide_rows: Vec::new(),
            storm_victims: Vec::new(),
            pulsed_rows: Vec::new(),
            pulsed: 0,
        })
    }

    /// The target of one of a group's floods.
    pub(crate) fn pick_target(&mut self, spec: &FloodSpec, ipv6_host: bool) -> Result<IpNet, ScenarioError> {
        let Some(rows) = spec.rows else { return self.pick_new(spec.shape, ipv6_host) };
        while self.pulsed_rows.len() < rows as usize {
            self.storm_victims.clear();
            let first = self.pick_new(Shape::Storm, false)?;
            self.pulsed_rows.push(IpNet::new_assert(first.addr(), STORM_ROW_LEN));
        }
        self.storm_victims.clear();
        let (place, turn) = (self.pulsed % rows as usize, (self.pulsed / rows as usize) as u128);
        self.pulsed += 1;
        // An odd stride gives a row's victims different addresses until it has been all round.
        Ok(address_in(self.pulsed_rows[place], (turn + 7 * place as u128) * 0x9e37_79b1).into())
    }

    /// A target that shares its customer with no other flood. A wide one gets a new customer.
    fn pick_new(&mut self, shape: Shape, ipv6_host: bool) -> Result<IpNet, ScenarioError> {
        let n = self.wide_rows.len();
        // They step over the routers' own addresses, in 127.0.0.0/8.
        let v4 = V4_WIDE_BASE + ((n as u32) << 16);
        let v4 = IpAddr::from(Ipv4Addr::from(if v4 >> 24 < 127 { v4 } else { v4 + (1 << 24) }));
        let (prefix, target_len) = match shape {
            Shape::Host => return self.pick_host(ipv6_host),
            Shape::Storm if let Some(victim) = self.storm_victims.pop() => return Ok(victim),
            Shape::Storm => (IpNet::new_assert(v4, STORM_ROW_LEN), 32),
            Shape::Subnet => (IpNet::new_assert(v4, 16), 24),
            Shape::Carpet | Shape::DenseCarpet => (IpNet::new_assert(v4, 16), 16),
            Shape::Spray => {
                (IpNet::new_assert(Ipv6Addr::from(V6_WIDE_BASE + ((n as u128) << 96)).into(), 32), 32)
            }
        };
        require(n < WIDE_CUSTOMERS_MAX, "there are more than 20,000 customers of wide floods and storms")?;
        let (host, hosts) = match shape {
            Shape::DenseCarpet => (self.host_pps[0], 250.0),
            _ => (self.host_pps[n % self.host_pps.len()], 50.0),
        };
        self.wide_rows.push(row(format!("wide-{n}"), prefix, [host, 5.0 * host, hosts * host]));
        if shape == Shape::Storm {
            let in_subnet = |subnet: u32| IpNet::from(address_in(prefix, (subnet << 8).into()));
            self.storm_victims.extend((1..STORM_VICTIMS_A_CUSTOMER).map(in_subnet));
        }
        Ok(IpNet::new_assert(prefix.addr(), target_len))
    }

    fn pick_host(&mut self, ipv6: bool) -> Result<IpNet, ScenarioError> {
        let Some(customer) = self.unattacked.pop() else {
            return Err(ScenarioError::Invalid("there are more host floods than network.customers".into()));
        };
        let prefixes = if ipv6 { &self.v6_prefixes } else { &self.v4_prefixes };
        Ok(address_in(prefixes[customer], VICTIM_OFFSET.into()).into())
    }

    /// The customer file under which this much background is innocent.
    pub(crate) fn rows(&self, rates: Rates) -> Vec<Row> {
        let Background { v4, v6, broadband } = &self.background;
        let ordinary = |n: usize| (format!("customer-{n:04}"), self.host_pps[n % self.host_pps.len()]);
        let mut rows = self.wide_rows.clone();
        let v4_rows = self.add_rows(&self.v4_prefixes, ordinary, v4, rates.v4, &mut rows);
        let (resold, mut deep) = (self.resold(&rows[v4_rows..]), self.deep(&rows[v4_rows..], &DEEP_V4));
        rows.extend(resold);
        let v6_rows = self.add_rows(&self.v6_prefixes, ordinary, v6, rates.v6, &mut rows);
        deep.extend(self.deep(&rows[v6_rows..], &DEEP_V6));
        let around = self.v6_prefixes.iter().filter(|_| self.has_deep_rows);
        let around: BTreeSet<_> = around.map(|it| IpNet::new_assert(it.addr(), 32).trunc()).collect();
        deep.extend(around.into_iter().map(|prefix| row("registry".into(), prefix, [self.host_pps[0]; 3])));
        rows.extend(deep);
        if let Some(subscribers) = broadband {
            let customer = |_| ("broadband".to_owned(), self.host_pps.iter().copied().fold(0.0, f64::max));
            self.add_rows(&[BROADBAND.into()], customer, subscribers, rates.broadband, &mut rows);
        }
        rows
    }

    /// For some of these rows, the second eighth of the prefix as another customer's, under the same limits.
    fn resold(&self, rows: &[Row]) -> Vec<Row> {
        let nested = rows.iter().take((rows.len() as f64 * self.nested_share) as usize);
        let resell = |row: &Row| {
            let length = Some(row.prefix.prefix_len() + 3).filter(|length| *length < 32)?;
            let prefix = row.prefix.subnets(length).ok()?.nth(1)?;
            Some(Row { customer: format!("client-of-{}", row.customer), prefix, ..row.clone() })
        };
        nested.filter_map(resell).collect()
    }

    /// The rows inside these, under the same limits.
    fn deep(&self, rows: &[Row], parts: &[(u8, usize, Owner)]) -> Vec<Row> {
        let inside = |position: usize, (bits, part, owner): (u8, usize, Owner)| {
            let outer = &rows[position];
            let host_bits = outer.prefix.max_prefix_len().checked_sub(outer.prefix.prefix_len() + bits)?;
            let first = address_in(outer.prefix, (part as u128) << host_bits);
            let customer = match owner {
                Owner::Same => outer.customer.clone(),
                Owner::Neighbour => rows[(position + 1) % rows.len()].customer.clone(),
                Owner::Largest => "largest".to_owned(),
            };
            let prefix = IpNet::new_assert(first, outer.prefix.prefix_len() + bits);
            (host_bits > 0).then(|| Row { customer, prefix, ..outer.clone() })
        };
        let positions = (0..rows.len()).filter(|_| self.has_deep_rows);
        positions.flat_map(|position| parts.iter().filter_map(move |part| inside(position, *part))).collect()
    }

    /// Adds the busy addresses' rows and then the prefixes' rows, and returns where the latter begin.
    /// `customer` gives the name and the host limit that go with a prefix's position.
    fn add_rows(
        &self,
        prefixes: &[IpNet],
        customer: impl Fn(usize) -> (String, f64),
        hosts: &Hosts<impl Copy + Into<IpAddr>>,
        records_per_second: f64,
        rows: &mut Vec<Row>,
    ) -> usize {
        let customers: Vec<_> = (0..prefixes.len()).map(customer).collect();
        let mut subnets = vec![BTreeMap::<IpNet, f64>::new(); prefixes.len()];
        for (address, rate) in hosts.rates(records_per_second).take_while(|(_, rate)| *rate > 0.0) {
            let position = prefixes.partition_point(|prefix| prefix.addr() <= address) - 1;
            let ((name, host), needed) = (&customers[position], self.sizing.fit(rate));
            if needed > *host {
                rows.push(row(name.clone(), address.into(), [needed; 3]));
            } else {
                *subnets[position].entry(subnet_of(address)).or_default() += rate;
            }
        }
        let (first, tail) = (rows.len(), hosts.tail_share() * records_per_second / prefixes.len() as f64);
        for (((name, host), subnets), prefix) in customers.into_iter().zip(subnets).zip(prefixes) {
            // A flood on one host counts towards the wider targets until it reaches that host's limit.
            let subnet = self.sizing.fit(subnets.values().copied().fold(0.0, f64::max) + tail) + 4.0 * host;
            let whole = self.sizing.fit(subnets.values().sum::<f64>() + tail) + 2.0 * subnet;
            rows.push(row(name, *prefix, [host, subnet, whole]));
        }
        first
    }
}
