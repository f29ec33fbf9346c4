//! What a controller's account and decider cost, and what a short budget costs customers.
//!
//! `cargo run --release -p floodwall-rules --example rule_costs`

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_account::Account;
use floodwall_model::*;
use floodwall_rules::{Context, Counts, Decider, Ledger};
use floodwall_wire::drops::{Counter, Dropped, Drops, Scope, Total};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::reading::{Export, Reading, Readings};
use ipnet::IpNet;
use xxhash_rust::xxh3::xxh3_64;

const LIMIT: Limit = Limit { pps: 100_000, bps: u64::MAX };
const START: Time = Time(1_800_000_000_000);

fn main() {
    // From the smallest up, since only the highest use of memory so far is known.
    for (rules, edges, seconds) in [(1000, 400, 60), (3000, 400, 60), (3000, 2000, 20), (100_000, 4, 190)] {
        count(rules, edges, seconds);
    }
    for (floods, addresses) in
        [(4000, 1 << 21), (10_000, 1 << 21), (50_000, 1 << 21), (4000, 1 << 16), (10_000, 1 << 16)]
    {
        cover(floods, addresses);
    }
}

/// Two million addresses in rows of /22.
fn plan(edges: usize) -> Plan {
    let row = |(index, prefix)| Row {
        customer: format!("customer-{index}"),
        prefix,
        limits: Limits { host: LIMIT, subnet: LIMIT, prefix: LIMIT, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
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
    let members = (0..edges).map(edge).collect();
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
        stopped_by: None,
        span_end: START,
        traffic: vec![(Class::Udp, Volume { packets: 2 * LIMIT.pps, bytes: 0 })],
        matched: ClassSet::NONE,
        classes: Class::Udp.into(),
        arrived_at: START,
        detected_at: START,
        fingerprint: None,
    };
    offsets.filter(|offset| taken.insert(*offset)).take(count).map(crossing).collect()
}

fn context<'a>(ledger: &'a Ledger, plans: &'a Plans, now: Time, instant: Instant) -> Context<'a> {
    Context { ledger, plan: plans.newest(), plans, is_tentative: false, now, instant }
}

/// Judges the crossings as a leader would, and commits what it decides.
fn answer(ledger: &mut Ledger, plans: &Plans, crossings: Vec<Crossing>) {
    let (mut decider, evidence) =
        (Decider::default(), Evidence::Crossings { rules_version: u64::MAX, crossings, calm_ms: 0 });
    decider.handle_evidence(evidence, context(ledger, plans, START, Instant(0)));
    for command in decider.poll_commands(context(ledger, plans, START, Instant(0))) {
        ledger.apply(&command, START, plans.newest()).expect("decisions are never refused");
    }
}

/// The time that some calls have taken, and the longest.
#[derive(Default)]
struct Stopwatch(Duration, Duration);

impl Stopwatch {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (began, result) = (std::time::Instant::now(), work());
        *self = Self(self.0 + began.elapsed(), self.1.max(began.elapsed()));
        result
    }
}

/// This thread's processor time, which a busy machine does not stretch.
fn processor_time() -> Duration {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(statistics.split(' ').next().and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

/// Every edge drops something for every rule in every second, and three replicas see all of it too.
fn count(rules: usize, edges: usize, seconds: u32) {
    let plan = Plan { policy: Policy { budget: u32::MAX, ..Policy::default() }, ..plan(edges) };
    let (plans, mut ledger) = (Plans::new(plan.clone().into()), Ledger::default());
    floods(rules, 1 << 21).chunks(500).for_each(|some| answer(&mut ledger, &plans, some.to_vec()));
    let (mut account, mut counts, mut decider) = (Account::default(), Counts::default(), Decider::default());
    let [mut counting, mut deciding] = [(); 2].map(|()| Stopwatch::default());
    let (flood, rate) =
        (Volume { packets: 2_000_000, bytes: 900_000_000 }, Volume { packets: 1000, bytes: 450_000 });
    let began = processor_time();
    for second in 0..seconds.into() {
        let (now, instant) = (START.plus_ms(second * 1000), Instant(second * 1_000_000));
        let context = context(&ledger, &plans, now, instant);
        counting.time(|| counts.handle_time(&mut account, &plan, now, instant));
        decider.follow_ledger(context);
        let counter = Counter {
            scope: Scope::WHOLE,
            added: rate,
            rate,
            backlog: Volume::ZERO,
            risen: Volume::ZERO,
            early: Volume::ZERO,
        };
        let total = Total { volume: rate.times(second as f64), ..Total::default() };
        let line = |target| Dropped { target, is_provisional: false, total, counters: [counter].into() };
        let filters = ledger.rules().map(|rule| line(rule.target())).collect();
        let drops = Drops { epoch: now.epoch() - 1, is_whole: true, filters, ..Drops::default() };
        plan.members.iter().for_each(|edge| counting.time(|| account.handle_drops(&edge.name, &drops)));
        let own = ByClass::from_iter([(Class::Udp, flood)]);
        let export = Export { judged: own.clone(), own, lacking: Some(0.0), ..Export::default() };
        for _replica in 0..3 {
            let each = ledger.rules().map(|rule| Reading {
                target: rule.target(),
                export: export.clone(),
                ..Reading::default()
            });
            let readings =
                Readings { epoch: now.epoch() - 3, readings: each.collect(), ..Readings::default() };
            counting.time(|| account.handle_readings(0, readings));
        }
        let mut is_all = false;
        while !is_all {
            let counted = counting.time(|| counts.poll(&mut account, 128, context));
            is_all = counted.is_all;
            deciding.time(|| decider.handle_counted(counted, context));
        }
    }
    let used = (processor_time() - began) / seconds;
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    let [counting, deciding] =
        [counting, deciding].map(|it| format!("{:.1?} a second, longest call {:.1?}", it.0 / seconds, it.1));
    println!(
        "{} rules, {edges} edges: {used:.1?} of processor time a second; counting {counting}; in the decider {deciding}; {memory}",
        ledger.rules().len()
    );
}

fn cover(count: usize, addresses: u32) {
    let (plan, mut ledger, floods) = (plan(400), Ledger::default(), floods(count, addresses));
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
