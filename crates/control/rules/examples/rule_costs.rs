//! What a controller's decider costs at the carrier's size, and what a short budget costs customers.
//!
//! `cargo run --release -p floodwall-rules --example rule_costs`

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::*;
use floodwall_rules::{Context, Decider, Ledger};
use floodwall_wire::edge::{Dropped, Drops, EdgeReport};
use floodwall_wire::evidence::{Evidence, Reading};
use ipnet::IpNet;
use xxhash_rust::xxh3::xxh3_64;

const LIMIT: Limit = Limit { pps: 100_000, bps: u64::MAX };
const START: Time = Time(1_800_000_000_000);

fn main() {
    for (rules, packets, lag) in
        [(1000, 1000, 0), (1000, 0, 0), (3000, 1000, 0), (1000, 0, 10), (1000, 0, 40)]
    {
        decide(rules, packets, lag);
    }
    for (floods, addresses) in
        [(4000, 1 << 21), (10_000, 1 << 21), (50_000, 1 << 21), (4000, 1 << 16), (10_000, 1 << 16)]
    {
        cover(floods, addresses);
    }
}

/// 400 edges, and 2 million addresses in rows of /22.
fn plan() -> Plan {
    let row = |(index, prefix)| Row {
        customer: format!("customer-{index}"),
        prefix,
        limits: Limits { host: LIMIT, subnet: LIMIT, prefix: LIMIT, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        escalation: Default::default(),
    };
    let space = IpNet::new_assert([10, 0, 0, 0].into(), 11);
    let rows: Vec<_> = space.subnets(22).into_iter().flatten().enumerate().map(row).collect();
    let edge = |index| Member {
        name: format!("enforcer-{index}").into(),
        role: Role::Enforcer,
        peer: String::new(),
        http: String::new(),
        shard: None,
        key_generation: 0,
        edge: None,
    };
    let members = (0..400).map(edge).collect();
    Plan { version: 1, from: 0, customers: rows.into(), shards: 1, members, policy: Policy::default() }
}

/// Distinct hosts at random among the first `addresses`.
fn floods(count: usize, addresses: u32) -> Vec<Crossing> {
    let mut taken = BTreeSet::new();
    let offsets = (0u64..).map(|draw| xxh3_64(&draw.to_le_bytes()) as u32 % addresses);
    let crossing = |offset: u32| Crossing {
        target: IpAddr::from(((10 << 24) + offset).to_be_bytes()).into(),
        level: Level::Host,
        limit: ClassLimit { classes: ClassSet::ALL, limit: LIMIT },
        plan: 1,
        built_in: false,
        span_end: START,
        traffic: vec![(Class::Udp, Volume { packets: 2 * LIMIT.pps, bytes: 0 })],
        matched: ClassSet::NONE,
        classes: Class::Udp.into(),
        arrived_at: START,
        detected_at: START,
    };
    offsets.filter(|offset| taken.insert(*offset)).take(count).map(crossing).collect()
}

fn context<'a>(ledger: &'a Ledger, plans: &'a Plans, now: Time, instant: Instant) -> Context<'a> {
    Context { ledger, plan: plans.newest(), plans, is_tentative: false, now, instant }
}

/// Judges the crossings as a leader would, and commits what it decides.
fn answer(ledger: &mut Ledger, plans: &Plans, crossings: Vec<Crossing>) {
    let (mut decider, evidence) =
        (Decider::default(), Evidence::Crossings { rules_version: u64::MAX, crossings });
    decider.handle_evidence(&"a".into(), evidence, context(ledger, plans, START, Instant(0)));
    for command in decider.poll_commands(context(ledger, plans, START, Instant(0))) {
        ledger.apply(&command, START, plans.newest()).expect("decisions are never refused");
    }
}

/// A minute in which every edge drops `packets` a second for every rule, after five seconds of flood. From
/// then on their reports come late, each edge's by its own part of `lag` seconds.
fn decide(rules: usize, packets: u64, lag: usize) {
    let (plan, mut ledger, mut decider) = (plan(), Ledger::default(), Decider::default());
    let plans = Plans::new(plan.clone().into());
    answer(&mut ledger, &plans, floods(rules, 1 << 21));
    let (mut busy, mut longest) = (Duration::ZERO, Duration::ZERO);
    let mut timed = |work: &mut dyn FnMut()| {
        let began = std::time::Instant::now();
        work();
        (busy, longest) = (busy + began.elapsed(), longest.max(began.elapsed()));
    };
    for tenth in 0..600 {
        let (now, instant) = (START.plus_ms(tenth * 100), Instant(tenth * 100_000));
        let context = context(&ledger, &plans, now, instant);
        timed(&mut || decider.handle_tick(context));
        if tenth % 10 != 0 {
            continue;
        }
        let rate = Volume { packets: if tenth < 50 { 1000 } else { packets }, bytes: 0 };
        let filters = ledger.filters().map(|filter| Dropped {
            target: filter.target,
            rate,
            backlog: Volume::ZERO,
            added: rate,
        });
        let drops = Drops {
            epoch: now.epoch() - 1,
            filters: filters.filter(|_| rate.packets > 0).collect(),
            uncounted: Vec::new(),
        };
        let mut report = EdgeReport { drops: Some(drops), ..EdgeReport::default() };
        let is_heard = |(index, _): &(usize, _)| !(5..5 + index % (lag + 1)).contains(&(tenth as usize / 10));
        for (index, edge) in plan.members.iter().enumerate().filter(is_heard) {
            let late_by = if tenth < 50 { 0 } else { index % (lag + 1) };
            report.drops.iter_mut().for_each(|drops| drops.epoch = now.epoch() - 1 - late_by as Epoch);
            timed(&mut || decider.handle_edge(&edge.name, &report, context));
        }
        for replica in ["a", "b", "c"].map(NodeName::from) {
            let readings = ledger.filters().map(|filter| {
                let (seen, missing, detail) = Default::default();
                Reading {
                    target: filter.target,
                    seen,
                    busiest: Vec::new(),
                    in_second: Vec::new(),
                    with_unruled: Vec::new(),
                    usual: Vec::new(),
                    allowance: Some(Volume::ZERO),
                    missing_part: 0.0,
                    missing,
                    detail,
                }
            });
            let evidence = Evidence::Readings {
                epoch: now.epoch() - 3,
                missing: Vec::new(),
                readings: readings.collect(),
            };
            timed(&mut || decider.handle_evidence(&replica, evidence.clone(), context));
        }
    }
    println!(
        "{rules} rules, {packets} drops a second at each edge, up to {lag} s late: {:.1?} a second, longest call {longest:.1?}",
        busy / 60
    );
}

fn cover(count: usize, addresses: u32) {
    let (plan, mut ledger, floods) = (plan(), Ledger::default(), floods(count, addresses));
    let (plans, began) = (Plans::new(plan.clone().into()), std::time::Instant::now());
    answer(&mut ledger, &plans, floods.clone());
    let took = began.elapsed();
    let blocked: usize = ledger.filters().map(|filter| 1 << (32 - filter.target.prefix_len())).sum();
    let unblocked = ledger.alerts().len();

    // For comparison: whole subnets, those with the most floods first, with every flood known beforehand.
    let mut subnets: Vec<_> = floods.iter().map(|flood| subnet_of(flood.target.addr())).collect();
    subnets.sort();
    let mut sizes: Vec<_> = subnets.chunk_by(IpNet::eq).map(<[_]>::len).filter(|size| *size > 1).collect();
    sizes.sort();
    let (mut rules, mut innocent, places) = (count, 0, floodwall_rules::policy::places(&plan.policy, false));
    while let Some(size) = sizes.pop().filter(|_| rules > places) {
        (rules, innocent) = (rules + 1 - size, innocent + 256 - size);
    }
    println!(
        "{count} floods among {addresses} addresses: {unblocked} unblocked, {} innocent addresses, {took:.1?}; by whole subnets {innocent}, and {} rules too many",
        blocked + unblocked - count,
        rules.saturating_sub(places),
    );
}
