//! The carrier's load: 12 M records a second, Zipf over 2 M addresses, at 60 collectors, with floods. Or a multiple of it.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_model::{Action, Class, Limit, Limits, Member, Plan, Plans, Policy, Role, Row, Time};
use floodwall_sketch::Sample;
use ipnet::IpNet;
use rand::prelude::*;

pub(crate) const COLLECTORS: usize = 60;
pub(crate) const ADDRESSES: u32 = 1 << 21;
pub(crate) const FIRST_ADDRESS: u32 = 10 << 24;
pub(crate) const PER_SECOND: usize = 12_000_000;
pub(crate) const TICK_MS: i64 = 20;
pub(crate) const SHARDS: u16 = 4;
pub(crate) const START: Time = Time(1_800_000_000_000);
const RATE: u32 = 1000;

pub(crate) struct Flood {
    pub(crate) victim: IpAddr,
    pub(crate) onset: Time,
    sent: u64,
}

pub(crate) struct Load {
    /// Each rank's share of the traffic and that of all before it.
    cumulative: Vec<f64>,
    /// How many carriers it is.
    times: usize,
    pub(crate) limit: u64,
    flood_rate: u64,
    pub(crate) floods: Vec<Flood>,
    rng: SmallRng,
}

fn address(rank: usize, times: usize) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_ADDRESS + (rank * 2_654_435_761 % (times * ADDRESSES as usize)) as u32).into()
}

impl Load {
    /// Floods start at random in the fifth second, at addresses that are otherwise almost idle.
    pub(crate) fn new(limit: u64, skew: f64, multiple: u64, times: usize) -> Self {
        let mut sum = 0.0;
        let weights = (1..=times as u32 * ADDRESSES).map(|rank| f64::from(rank).powf(-skew));
        let mut cumulative: Vec<f64> = weights
            .map(|weight| {
                sum += weight;
                sum
            })
            .collect();
        cumulative.iter_mut().for_each(|share| *share /= sum);
        let mut rng = SmallRng::seed_from_u64(1);
        let floods = (0..(400_000 / (limit * multiple)).clamp(10, 200) as usize)
            .map(|n| Flood {
                victim: address(2_000_000 * times + n, times),
                onset: START.plus_ms(rng.random_range(4000..5000)),
                sent: 0,
            })
            .collect();
        Self { cumulative, times, limit, flood_rate: limit * multiple, floods, rng }
    }

    /// Rows of /23, and a row of its own for each address that is usually over a third of the limit.
    pub(crate) fn plans(&self) -> Plans {
        self.plans_for(self.times * COLLECTORS, SHARDS)
    }

    pub(crate) fn plans_for(&self, collectors: usize, shards: u16) -> Plans {
        let per_second = (self.times * PER_SECOND) as f64;
        let row = |prefix: IpNet, host: u64| {
            let limit = |records: u64| Limit { pps: records * u64::from(RATE), bps: u64::MAX };
            let wide = limit(host * 10 + 100_000);
            let limits = Limits { host: limit(host), subnet: wide, prefix: wide, ..Limits::NONE };
            Row {
                customer: prefix.to_string(),
                prefix,
                limits,
                action: Action::Drop,
                alert_only: false,
                escalation: Default::default(),
            }
        };
        let networks = (0..self.times as u32 * ADDRESSES)
            .step_by(512)
            .map(|at| IpNet::new_assert(Ipv4Addr::from_bits(FIRST_ADDRESS + at).into(), 23));
        let rates = self
            .cumulative
            .iter()
            .scan(0.0, |before, share| Some((share - std::mem::replace(before, *share)) * per_second));
        let busy = rates.take_while(|rate| rate * 3.0 > self.limit as f64).enumerate();
        let rows: Vec<_> = networks
            .map(|prefix| row(prefix, self.limit))
            .chain(busy.map(|(rank, rate)| row(address(rank, self.times).into(), (rate * 4.0) as u64)))
            .collect();
        let member = |n| Member {
            name: format!("{n}").into(),
            role: Role::Collector,
            peer: String::new(),
            http: String::new(),
            shard: None,
            key_generation: 0,
        };
        let members = (0..collectors).map(member).collect();
        Plans::new(Arc::new(Plan {
            version: 0,
            from: 0,
            customers: rows.into(),
            shards,
            members,
            policy: Policy::default(),
        }))
    }

    /// Sixty collectors' records of the tick that ends at `now`.
    pub(crate) fn tick(&mut self, now: Time) -> Vec<Vec<Sample>> {
        let rng = &mut self.rng;
        let sample = |dst, class, end, bytes| Sample {
            dst,
            class,
            treatment: floodwall_sketch::Treatment::Evidence,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            start: end,
            end,
            packets: 1,
            bytes,
            rate: RATE,
        };
        let each = PER_SECOND / COLLECTORS * TICK_MS as usize / 1000;
        let mut background = |n: usize| {
            let share: f64 = rng.random();
            let dst = address(self.cumulative.partition_point(|before| *before < share), self.times);
            let class = if rng.random_ratio(3, 4) { Class::Tcp } else { Class::Udp };
            sample(
                dst,
                class,
                now.plus_ms((n * TICK_MS as usize / each) as i64 - TICK_MS),
                rng.random_range(40..1500),
            )
        };
        let mut collectors: Vec<Vec<_>> =
            (0..COLLECTORS).map(|_| (0..each).map(&mut background).collect()).collect();
        for flood in &mut self.floods {
            while let at = flood.onset.plus_ms((flood.sent * 1000 / self.flood_rate) as i64)
                && at < now
            {
                collectors[flood.sent as usize % COLLECTORS].push(sample(flood.victim, Class::Udp, at, 500));
                flood.sent += 1;
            }
        }
        collectors
    }
}

/// An address's place among the 2 M.
pub(crate) fn index(address: IpAddr) -> usize {
    match address {
        IpAddr::V4(address) => (address.to_bits() - FIRST_ADDRESS) as usize,
        IpAddr::V6(_) => unreachable!("the load is IPv4"),
    }
}
