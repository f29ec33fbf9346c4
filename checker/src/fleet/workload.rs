//! The traffic, the wrong clocks and the faults that every machine works out from the seed.

use std::collections::BTreeMap;
use std::ops::Range;

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::{Setup, Stages, stages};
use crate::cluster::Node;
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net};
use crate::plan::{Format, ICMP, Plan, SCALE, Stream, TCP, UDP, VICTIM_ROWS, protocol_name};
use crate::scenarios::soak::{CALM, Load, Trouble, trouble};
use crate::untidy::{Pace, RATES};

/// Rules outlive their floods, the more so under failovers. Covers are for the `budget` and storm scenarios to check.
pub(super) const BUDGET: usize = 30_000;
pub(super) const LIMITS: [f64; 3] = [HOST_LIMIT, SUBNET_LIMIT, PREFIX_LIMIT];
/// A flood's traffic, in limits.
pub(super) const FLOOD_LOAD: f64 = 2.05;
/// How wrong a node's clock may be throughout.
const SKEW_MS: i64 = 300;
/// The only controller whose clock is ever wrong. With a second, true time itself would be.
const WRONG_CONTROLLER: &str = "controller-2";
/// How many times the quietest router's traffic the busiest has.
const ROUTER_SPREAD: usize = 8;
/// A flood lasts 100 s on average, so 600 new ones a minute make 1,000 at once.
const FLOOD_SECONDS: Range<u32> = 4..197;
/// When a carpet over a /16 and a spray over an IPv6 /32 first come, and how often.
const WIDE_FROM: u32 = 150;
const WIDE_EVERY: usize = 300;
/// The share of all records that a hot victim has.
const HOT_SHARE: f64 = 0.4;
/// A node has this long to catch up, so no round of faults follows another sooner.
pub(super) const CATCHING_UP: f64 = 10.0;

fn last_flood(load: Load) -> f64 {
    10.0 + f64::from(load.seconds)
}

impl Setup {
    pub(super) fn plan(&self) -> Plan {
        let spared: Vec<bool> = self.role("collector").map(|node| self.is_spared(node)).collect();
        plan(self.seed, self.load, &self.stages, &spared)
    }

    pub(super) fn last_flood(&self) -> f64 {
        last_flood(self.load)
    }
}

/// `spared` says of each collector whether half of the floods avoid it.
pub(super) fn plan(seed: u64, load: Load, stages: &Stages, spared: &[bool]) -> Plan {
    let end = last_flood(load);
    let mut plan = Plan::silent(seed, end + CALM, load.routers.into(), spared.len());
    plan.budget = BUDGET;
    plan.untidy_routers(&[Format::Ipfix, Format::V9, Format::Sflow]);
    everyday(&mut plan, load, stages.wide_row);
    for router in &mut plan.routers {
        router.clock_error_ms = plan.random.random_range(-2000..2000);
        router.duplicate = 0.01;
    }
    for (index, row) in plan.customers.rows.iter_mut().take(VICTIM_ROWS).enumerate() {
        row.limits = Some(LIMITS.map(|limit| limit * [1.0, 1.0, 2.5, 5.0][index % 4]));
    }
    plan.customers.add("victim-v6", net("2001:db9::/32"), Some(LIMITS));
    plan.customers.add("victim-carpets", net("100.64.0.0/10"), Some(LIMITS));
    if let Some(during) = hot_minute(load) {
        hot_victim(&mut plan, load.rate.into(), during);
    }
    innocents(&mut plan, load.floods / 2);
    floods(&mut plan, load, stages.wide_row, spared);
    for (nth, from) in (WIDE_FROM..load.seconds).step_by(WIDE_EVERY).enumerate() {
        for row in [format!("11.{nth}.0.0/16"), format!("3fff:{nth:x}::/32")].map(|text| net(&text)) {
            plan.customers.add("victim-rows", row, Some(LIMITS));
            let onset = plan.phase(from.into());
            flood(&mut plan, row, &[UDP], PREFIX_LIMIT, onset..end.min(f64::from(from + 30)));
        }
    }
    if let Some(from) = stages.storm {
        stages::storm(&mut plan, from.into(), stages.storm_victims);
    }
    if let Some(at) = stages.reload {
        stages::new_row(&mut plan, at.into());
    }
    plan
}

fn everyday(plan: &mut Plan, load: Load, has_wide_row: bool) {
    let wide = if has_wide_row { f64::from(load.rate) / 3.0 } else { 0.0 };
    plan.background(f64::from(load.rate) - wide, load.customers.into());
    // The last stream gives each router a datagram in every tick. It is nobody's, so its weight does not matter.
    let ticking = plan.streams.pop().map(|stream| Stream { scale: 4096, ..stream });
    if has_wide_row {
        stages::wide_row(plan, wide);
    }
    let weights: Vec<usize> =
        plan.routers.iter().map(|_| plan.random.random_range(1..=ROUTER_SPREAD)).collect();
    for stream in &mut plan.streams {
        let turns = stream.routers.iter().flat_map(|&router| std::iter::repeat_n(router, weights[router]));
        stream.routers = turns.collect();
        stream.routers.shuffle(&mut plan.random);
    }
    plan.untidy_streams();
    plan.streams.extend(ticking);
}

/// Hosts, and a tenth as many /24s, each in a row inside another's. They are sampled at random, and are at 0.75 times
/// their limits for the 0.89 of each second in which they send.
fn innocents(plan: &mut Plan, count: u32) {
    plan.customers.add("landlord", net("198.18.0.0/15"), Some(LIMITS));
    for index in 0..count.min(512) {
        let row = net(&format!("198.{}.{}.0/24", 18 + index / 256, index % 256));
        plan.customers.add(&format!("innocent-{index}"), row, Some(LIMITS));
        let (to, limit) = if index % 10 == 0 { (row, SUBNET_LIMIT) } else { (row.addr().into(), HOST_LIMIT) };
        plan.wire(to, &[TCP, UDP], limit * 0.75 * 0.89, 0.0..plan.seconds, &RATES, Pace::RandomInner);
    }
}

fn floods(plan: &mut Plan, load: Load, has_wide_row: bool, spared: &[bool]) {
    let (count, end) = (load.floods * load.seconds / 60, last_flood(load));
    let limit_of = |plan: &Plan, target: IpNet| {
        let row = plan.customers.owner(target.addr()).and_then(|row| plan.customers.rows[row].limits);
        row.expect("each victim's row has limits")[usize::from(target.prefix_len() == 24)]
    };
    for index in 0..count {
        let from = plan.phase((8.0 + (end - 12.0) * f64::from(index) / f64::from(count)).floor());
        let until = end.min(from.floor() + f64::from(plan.random.random_range(FLOOD_SECONDS)));
        let target = match (index % 10, index / 10) {
            (0, nth) if has_wide_row && nth % 4 == 0 => stages::wide_victim(nth, true),
            (0, nth) => net(&format!("100.{}.{}.0/24", 64 + nth / 256, nth % 256)),
            (1, _) => net(&format!("2001:db9:{:x}::{:x}", index % 65_536, 1 + index / 65_536)),
            (2, nth) if has_wide_row => stages::wide_victim(nth, false),
            _ => plan.victim(),
        };
        let limit = limit_of(plan, target);
        let own = (from.floor() - 10.0).max(0.0)..until + 5.0;
        plan.wire(target, &[TCP], limit * 0.1, own, &RATES[1..2], Pace::EvenInner);
        let mix = [UDP, TCP, if target.addr().is_ipv4() { ICMP } else { 58 }, 47, 50];
        let first = plan.streams.len();
        flood(plan, target, if index % 8 == 3 { &mix } else { &mix[..1] }, limit, from..until);
        if spared.contains(&true) && plan.random.random_bool(0.5) {
            for stream in &mut plan.streams[first..] {
                stream.routers.retain(|&router| !spared[plan.routers[router].collectors[0]]);
            }
            plan.blocks.last_mut().expect("the flood has one").avoids_site = true;
        }
        if index % 10 == 0 {
            let innocent = plan.victim();
            let rate = limit_of(plan, innocent) * 0.85;
            plan.wire(innocent, &[UDP], rate, from.floor()..until, &RATES[1..2], Pace::EvenInner);
        }
    }
}

pub(super) fn hot_minute(load: Load) -> Option<Range<f64>> {
    load.hot_victim.map(|from| f64::from(from)..f64::from(from + 60))
}

/// A flood takes the place of a share of the everyday traffic, so that the rate of records stays the same.
fn hot_victim(plan: &mut Plan, rate: f64, during: Range<f64>) {
    let mut later = Vec::new();
    for stream in plan.streams.iter_mut().filter(|stream| stream.inner) {
        let less = stream.rate * (1.0 - HOT_SHARE);
        later.push(Stream { rate: less, during: during.clone(), ..stream.clone() });
        later.push(Stream { during: during.end..stream.during.end, ..stream.clone() });
        stream.during.end = during.start;
    }
    plan.streams.extend(later);
    let victim = plan.victim();
    for sampling in RATES {
        let thousands = rate * HOT_SHARE / RATES.len() as f64 * f64::from(sampling) / SCALE as f64;
        plan.wire(victim, &[UDP], thousands, during.clone(), &[sampling], Pace::EvenInner);
    }
    plan.block(victim, during);
}

/// It is sampled at random while it is being proved. Then it keeps clear of the boundaries, so that totals stay exact.
fn flood(plan: &mut Plan, target: IpNet, protocols: &[u8], limit: f64, during: Range<f64>) {
    let proved = during.start.ceil() + 1.0;
    plan.wire(target, protocols, limit * FLOOD_LOAD, during.start..proved, &RATES, Pace::Random);
    plan.wire(target, protocols, limit * FLOOD_LOAD, proved..during.end, &RATES, Pace::EvenInner);
    let block = plan.block(target, during);
    (block.prompt, block.protocols) = (true, protocols.iter().copied().map(protocol_name).collect());
    // Three of five leave 0.82 times the limit, and the target's own traffic.
    block.enough = (protocols.len() > 1).then_some(3);
}

/// Each node's clock error in milliseconds.
pub(super) fn skews(setup: &Setup) -> BTreeMap<&str, i64> {
    let mut random = StdRng::seed_from_u64(setup.seed.rotate_left(32));
    let mut skews = BTreeMap::new();
    for Node { name, role, .. } in &setup.nodes {
        let error = match role.as_str() {
            "controller" => SKEW_MS * i64::from(name == WRONG_CONTROLLER),
            _ => random.random_range(-SKEW_MS..=SKEW_MS),
        };
        skews.insert(name.as_str(), error);
    }
    skews
}

pub(super) struct Planned<'a> {
    pub node: &'a Node,
    pub trouble: Trouble,
    pub during: Range<f64>,
}

/// Rounds of faults. As in `soak`, a round harms at most one node of each shard and of each other role.
pub(super) fn faults(setup: &Setup) -> Vec<Planned<'_>> {
    let mut random = StdRng::seed_from_u64(!setup.seed);
    let replicas = |shard| setup.nodes.iter().filter(|node| node.shard == Some(shard)).collect();
    let mut groups: Vec<Vec<&Node>> = (0..setup.load.shards.into()).map(replicas).collect();
    groups.extend([setup.role("controller").collect(), setup.role("collector").collect(), setup.edges()]);
    let (mut faults, mut time) = (Vec::new(), f64::from(setup.faults_from));
    while time + 10.0 < last_flood(setup.load) {
        let longest = random.random_range(0.0..7.0) + 3.0;
        for group in &groups {
            let Some(&(mut node)) = group.choose(&mut random).filter(|_| random.random_bool(0.5)) else {
                continue;
            };
            let trouble = trouble(&mut random);
            if node.role == "controller" && matches!(trouble, Trouble::ClockStep(_)) {
                node = group.iter().find(|node| node.name == WRONG_CONTROLLER).unwrap_or(&node);
            }
            let during = time + random.random_range(0.0..1.5)..time + longest - random.random_range(0.0..1.5);
            faults.push(Planned { node, trouble, during });
        }
        time += longest + CATCHING_UP + random.random_range(1.0..10.0);
    }
    faults
}
