//! A soak's routers and floods, and what its operators will do, all from the seed.

use std::net::Ipv4Addr;
use std::ops::Range;

use ipnet::IpNet;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::CALM;
use super::changes::Change;
use super::orders::order;
use super::shapes::{BARE_ACKS, PAIRS, Shape};
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net};
use crate::dealings::Order;
use crate::encode::FRAMING;
use crate::plan::{Format, Plan, Router, Sample, TICKS, UDP, protocol_name};
use crate::run::Setting;

/// One of the customers that share the rows which are added here.
pub(super) const TENANT: &str = "tenant-0";
const TENANTS: u32 = 199;
/// The records a second of a flood at just over twice a host's limit.
pub(super) const TWICE: f64 = 410.0;
/// Every third router exports to two collectors. These two are declared, and the others' records decide.
const DECLARED: (&str, &str) = (
    "allowed = [\"127.0.0.0/8\"]",
    "allowed = ['127.0.0.0/8']\nrouter = [
        { address = '127.1.0.1', name = 'ams-1', exports = 'copies' },
        { address = '127.1.0.4', name = 'fra-1', exports = 'copies' },
    ]",
);
/// The ticks between the turns of the sFlow agent that saves its samples up, and its first turn in each second.
const TURN: i64 = 25;
const FIRST_TURN: i64 = 12;
/// A fault of the simulated edge can lose or delay so many seconds of its reports.
const UNREPORTED: f64 = 12.0;

/// Traffic that the simulated edge is told it drops.
pub(super) struct Dropping {
    pub target: IpNet,
    /// In records a second.
    pub rate: f64,
    pub during: Range<f64>,
}

pub(super) struct Workload {
    pub plan: Plan,
    pub orders: Vec<Order>,
    pub changes: Vec<Change>,
    pub dropping: Vec<Dropping>,
    end: f64,
    subnets: u32,
}

pub(super) fn host_in(row: IpNet) -> IpNet {
    row.hosts().nth(7).expect("a row has many hosts").into()
}

impl Workload {
    pub(super) fn new(setting: &Setting, end: f64) -> Self {
        let (options, load) = (setting.soak, setting.soak.load);
        let mut plan = Plan::silent(setting.seed, end + CALM, load.routers.into(), options.collectors.into());
        (plan.shards, plan.enforcers) = (load.shards.into(), options.enforcers.into());
        plan.background(load.rate.into(), load.customers.into());
        plan.settings.push(DECLARED);
        for (index, router) in plan.routers.iter_mut().enumerate() {
            router.clock_error_ms = plan.random.random_range(-2000..2000);
            (router.duplicate, router.tcp_flags) = (0.01, true);
            if index % 3 == 0 {
                router.collectors.push((router.collectors[0] + 1) % plan.collectors);
            }
        }
        let mut this =
            Self { plan, orders: Vec::new(), changes: Vec::new(), dropping: Vec::new(), end, subnets: 0 };
        let acknowledging = this.plan.victim();
        this.shaped(acknowledging, &BARE_ACKS, HOST_LIMIT / 2.0, 0.0..end + CALM);
        this.innocents_through_two_collectors();
        let floods = (load.floods * load.seconds / 60) as usize;
        (0..floods).for_each(|nth| this.plain_flood(nth));
        (0..floods / 3).for_each(|nth| this.flood_on_a_service(nth));
        for six in (0..floods / 30).map(|nth| nth % 2 == 1) {
            this.carpet(six);
            this.flood_through_two_collectors(six);
            this.flood_on_a_total(six);
            this.held_flood(six);
            this.hidden_flood(six);
        }
        (0..12).for_each(|nth| this.flood_in_the_calm(nth));
        this.operators();
        this.agent_in_turns(floods / 30);
        this
    }

    /// A subnet that nothing else uses.
    fn subnet(&mut self, six: bool) -> IpNet {
        self.subnets += 1;
        if six {
            net(&format!("2001:db9:{:x}::/48", self.subnets))
        } else {
            net(&format!("{}/24", Ipv4Addr::from(0x6440_0000 + (self.subnets << 8))))
        }
    }

    /// The same, as a row of one of the tenants.
    fn row(&mut self, six: bool) -> IpNet {
        let (customer, subnet) = (format!("tenant-{}", self.subnets % TENANTS), self.subnet(six));
        self.plan.customers.add(&customer, subnet, None).prefix
    }

    /// From a random tick for some of `lengths`, to `spare` seconds before the end at the latest.
    fn time(&mut self, lengths: Range<u32>, spare: f64) -> Range<f64> {
        let length = f64::from(self.plan.random.random_range(lengths));
        let latest = (self.end - spare - length - 1.0).max(20.0);
        let second = self.plan.random.random_range(20..=latest as u32);
        let from = self.plan.phase(second.into());
        from..(from + length).min(self.end - spare)
    }

    /// Every tenth has an innocent beside it, and another tenth get an operator's matches too.
    fn plain_flood(&mut self, nth: usize) {
        let plan = &mut self.plan;
        let from = plan.random.random_range(8..self.end as u32 - 3).into();
        let until = self.end.min(from + f64::from(plan.random.random_range(4..60)));
        let victim = plan.host_flood(from, until);
        match nth % 10 {
            0 => {
                let innocent = plan.victim();
                plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, from..until);
            }
            1 => self.orders.push(order(victim, from + 5.0, true, &mut plan.random)),
            _ => {}
        }
    }

    /// Traffic through every router. sFlow gives the same packets' lengths with their frames.
    fn shaped(&mut self, to: IpNet, shape: &Shape, rate: f64, during: Range<f64>) {
        let plan = &mut self.plan;
        let row = plan.customers.owner(to.addr()).map(|row| row as u32);
        let formats: Vec<Format> = plan.routers.iter().map(|router| router.format).collect();
        for framing in [0, FRAMING] {
            let drawn = (0..251).map(|_| shape.draw(to.addr(), &mut plan.random));
            let table = drawn.map(|it| Sample { row, size: it.size + framing, ..it }).collect();
            let stream = plan.stream(table, rate, during.clone());
            let all = stream.routers.len();
            stream.routers.retain(|&router| (formats[router] == Format::Sflow) == (framing > 0));
            stream.rate *= stream.routers.len() as f64 / all as f64;
        }
    }

    /// The simulated edge drops a tenth of it, which stays in the export.
    fn flood_on_a_service(&mut self, nth: usize) {
        let (pair, target) = (&PAIRS[nth % PAIRS.len()], host_in(self.row(nth.is_multiple_of(3))));
        let (during, first) = (self.time(12..60, 0.0), self.plan.streams.len());
        self.shaped(target, &pair.service, HOST_LIMIT * 0.4, during.start - 18.0..during.end + 30.0);
        let service = if pair.separable { first..self.plan.streams.len() } else { 0..0 };
        let rate = TWICE * f64::from(self.plan.random.random_range(1..4));
        let each = (during.end - during.start) / pair.flood.len() as f64;
        for (shape, turn) in pair.flood.iter().zip(0..) {
            let from = during.start + each * f64::from(turn);
            self.shaped(target, shape, rate, from..from + each);
        }
        self.dropping.push(Dropping {
            target,
            rate: TWICE / 10.0,
            during: during.start + 2.0..during.end - 1.0,
        });
        let block = self.plan.block(target, during);
        block.protocols = pair.flood.iter().map(|shape| protocol_name(shape.protocol())).collect();
        block.protocols.dedup();
        (block.prompt, block.service) = (true, service);
    }

    fn carpet(&mut self, six: bool) {
        let (target, during) = (self.row(six), self.time(6..30, 0.0));
        self.plan.flood(target, SUBNET_LIMIT * 2.05, during).prompt = true;
    }

    /// Each passes one router, so it is over its limit as soon as both copies count.
    fn innocents_through_two_collectors(&mut self) {
        let plan = &mut self.plan;
        for router in (0..plan.routers.len()).step_by(3).flat_map(|router| [router; 2]) {
            let innocent = plan.victim();
            plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..plan.seconds).routers = vec![router];
        }
    }

    /// It passes one router, so only that router's other copy shows it while a collector is away.
    fn flood_through_two_collectors(&mut self, six: bool) {
        let (target, during) = (host_in(self.row(six)), self.time(6..30, 0.0));
        let plan = &mut self.plan;
        plan.flood(target, TWICE, during).prompt = true;
        let mut routers = plan.last_stream().routers.clone();
        routers.retain(|&router| plan.routers[router].collectors.len() == 2);
        plan.last_stream().routers = routers.choose(&mut plan.random).copied().into_iter().collect();
    }

    /// One host has twice its customer's total and under half of its own limit. The customer's other row stays open.
    fn flood_on_a_total(&mut self, six: bool) {
        let ([target, other], during) =
            ([six, !six].map(|six| host_in(self.row(six))), self.time(6..30, 0.0));
        for row in self.plan.customers.rows.iter_mut().rev().take(2) {
            row.customer = format!("total-{}", self.subnets);
            row.limits = Some([SUBNET_LIMIT, SUBNET_LIMIT, PREFIX_LIMIT]);
            row.more.insert("customer_pps", "200k");
        }
        self.plan.traffic(other, UDP, HOST_LIMIT * 0.2, during.start - 18.0..during.end + 30.0);
        self.plan.flood(target, TWICE, during);
    }

    fn held_flood(&mut self, six: bool) {
        let (target, during) = (host_in(self.row(six)), self.time(6..30, 30.0));
        self.plan.customers.rows.last_mut().expect("just added").more.insert("hold", "90s");
        self.plan.flood(target, TWICE, during).longer_hold = 30.0;
    }

    /// After six seconds only the simulated edge's drops show it.
    fn hidden_flood(&mut self, six: bool) {
        let (target, during) = (host_in(self.row(six)), self.time(40..90, UNREPORTED));
        let block = self.plan.flood(target, TWICE, during.start..during.start + 6.0);
        (block.during.end, block.leeway) = (during.end - UNREPORTED, 2.0 * UNREPORTED);
        self.dropping.push(Dropping { target, rate: TWICE, during: during.start + 2.0..during.end });
    }

    /// Any fault in a rule's life takes the upper ends off its record's figures. This one meets none, and ends in time to
    /// be read. The simulated edge drops none of it, a quarter or half.
    fn flood_in_the_calm(&mut self, nth: u32) {
        let (target, from) = (host_in(self.row(nth % 2 == 1)), self.plan.phase(self.end + 9.0));
        let until = self.end + 14.0;
        self.plan.flood(target, TWICE, from..until).prompt = true;
        self.dropping.push(Dropping {
            target,
            rate: TWICE * f64::from(nth % 3) / 4.0,
            during: from + 1.5..until - 0.5,
        });
    }

    fn operators(&mut self) {
        for (nth, at) in (10..self.end as u32).step_by(7).enumerate() {
            let target = host_in(self.row(nth % 2 == 1));
            self.orders.push(order(target, at.into(), false, &mut self.plan.random));
        }
        self.orders.sort_by(|a, b| a.at.total_cmp(&b.at));
        for (nth, at) in (15..(self.end - Change::LENGTH) as u32).step_by(20).enumerate() {
            let rows = [(); 2].map(|()| self.subnet(nth % 3 == 2));
            self.changes.push(Change::new(&mut self.plan, nth, at.into(), rows));
        }
    }

    /// One more sFlow agent, with two collectors and 250 ms of slack. A span that takes in five turns of its innocent
    /// is over that host's limit by more than chance.
    fn agent_in_turns(&mut self, floods: usize) {
        let (agent, first) = (self.plan.routers.len(), self.plan.streams.len());
        let innocent = host_in(self.row(false));
        self.plan.customers.rows.last_mut().expect("just added").limits =
            Some([2000.0, PREFIX_LIMIT, PREFIX_LIMIT]);
        self.plan.traffic(innocent, UDP, 1700.0, 0.0..self.end + CALM);
        for nth in 0..floods {
            let (target, during) = (host_in(self.row(nth % 2 == 1)), self.time(6..30, 0.0));
            let during = during.start.floor()..during.end.floor();
            self.plan.traffic(target, UDP, TWICE, during.clone());
            self.plan.block(target, during.start + FIRST_TURN as f64 / TICKS as f64..during.end).prompt =
                true;
        }
        let plan = &mut self.plan;
        plan.routers.push(Router { chassis: agent, uptime_ms: 500_000, ..plan.routers[3].clone() });
        plan.slack_ms = (TURN * 1000 / TICKS) as u64;
        for stream in &mut plan.streams[first..] {
            let turns_before = |at: i64| (at + TURN - 1 - FIRST_TURN) / TURN;
            let before = |at| ((turns_before(at) * TURN) as f64 * stream.rate / TICKS as f64) as u32;
            (stream.drawn, stream.routers) = (Some((0..=TICKS).map(before).collect()), vec![agent]);
        }
    }
}
