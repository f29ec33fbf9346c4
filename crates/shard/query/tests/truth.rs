//! Random questions about random traffic, across reloads and with several shards, against the true counts.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::{LimitTable, SourceFile, parse_customers};
use floodwall_model::{
    Class, Count, Epoch, Member, Plan, Plans, Policy, Protocol, Role, Slack, Time, subnet_of,
};
use floodwall_query::{Aggregators, Period, Reader};
use floodwall_sketch::{
    Breakdown, By, Findings, Key, Question, Sample, Scope, Sketch, Sketcher, Snapshot, Summary, Treatment,
};
use floodwall_wire::query::{Backing, Part, Reply, Request, Saving, Standing, Status};
use floodwall_wire::routing::Routing;
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const MINUTE: Epoch = 6000;
/// Only the minute's first seconds have traffic, and each may have a plan of its own.
const SECONDS: i64 = 3;
const SHARDS: u16 = 3;
const CUSTOMERS: [&str; 3] = ["acme", "bolt", "cask"];
const ROWS: [&str; 8] = [
    "10.0.0.0/21",
    "10.0.1.128/25",
    "10.0.1.192/27",
    "10.0.2.0/24",
    "10.0.2.9/32",
    "10.0.3.0/26",
    "10.0.4.0/23",
    "10.1.0.0/24",
];

/// One record, and its owner at the time.
struct Truth {
    epoch: Epoch,
    address: IpAddr,
    protocol: Protocol,
    customer: String,
    row: IpNet,
    count: Count,
}

/// Healthy shards, whose replicas are named by their shard's number and a letter.
struct Shards {
    plans: Plans,
    windows: Vec<Vec<Snapshot>>,
    minutes: Vec<Summary>,
}

impl Aggregators for Shards {
    fn now(&self) -> Time {
        Time::start_of(MINUTE + 100)
    }

    fn has_true_time(&self) -> bool {
        true
    }

    fn plans(&self) -> Option<Plans> {
        Some(self.plans.clone())
    }

    async fn ask(&self, replica: &str, request: Request, _: Duration) -> Reply {
        let shard: usize = replica[..1].parse().unwrap();
        let window = |epoch: Epoch| &self.windows[shard][(epoch - MINUTE) as usize];
        let standing = |total| Standing {
            precision_ms: None,
            status: Status::Complete,
            backing: Backing::Confirmed,
            edition: 0,
            missing: Vec::new(),
            revised: false,
            shards: SHARDS,
            routing: Routing::default(),
            total,
        };
        let part = |findings: Findings| standing(findings.total).into_part(findings);
        match request {
            Request::Standing(epoch) => Reply::Standing(standing(window(epoch).sum().total)),
            Request::Window(epoch, question) => Reply::Part(part(window(epoch).find(&question))),
            Request::Saving(_) => Reply::Saving(Saving::Saved),
            Request::Minute(_, question) => {
                Reply::Part(Part { saved: true, ..part(self.minutes[shard].find(&question, None)) })
            }
            request => panic!("{request:?}"),
        }
    }
}

/// Each reload adds, removes or hands over a row, and may move one to other shards.
fn plans(rng: &mut StdRng) -> Vec<Arc<Plan>> {
    let member = |(shard, letter)| Member {
        name: format!("{shard}{letter}").into(),
        role: Role::Aggregator,
        peer: String::new(),
        http: String::new(),
        shard: Some(shard),
        key_generation: 0,
        edge: None,
    };
    let mut owners = ROWS.map(|_| CUSTOMERS.choose(rng).copied());
    let plan = |second: i64| {
        owners[rng.random_range(0..ROWS.len())] = CUSTOMERS.get(rng.random_range(0..5)).copied();
        let rows = owners.iter().zip(ROWS).filter_map(|(owner, row)| Some(format!("{},{row}\n", (*owner)?)));
        let text = format!("customer,prefix\n{}", rows.collect::<String>());
        let file = SourceFile { path: "customers.csv".into(), text };
        let mut plan = Plan {
            version: second as u64 + 1,
            from: if second == 0 { 0 } else { MINUTE + second },
            customers: parse_customers(&file, &LimitTable::default()).unwrap(),
            shards: SHARDS,
            members: (0..SHARDS).flat_map(|shard| ['a', 'b', 'c'].map(|it| member((shard, it)))).collect(),
            policy: Policy::default(),
        };
        let moved = plan.place(plan.customers.row(0)).dealt(2, SHARDS);
        plan.move_rows(rng.random_bool(0.3).then_some(moved));
        Arc::new(plan)
    };
    (0..SECONDS).map(plan).collect()
}

fn address(rng: &mut StdRng) -> IpAddr {
    let row: IpNet = ROWS.choose(rng).unwrap().parse().unwrap();
    let IpAddr::V4(first) = row.addr() else { unreachable!() };
    let offset = rng.random_range(0..1u32 << (32 - row.prefix_len()));
    IpAddr::from((first.to_bits() + offset).to_be_bytes())
}

fn cluster(rng: &mut StdRng) -> (Shards, Vec<Truth>) {
    let each = plans(rng);
    let mut plans = Plans::new(each[0].clone());
    each[1..].iter().for_each(|plan| plans.push(plan.clone()));
    let heavy: Vec<_> = (0..12).map(|_| address(rng)).collect();
    let (mut truth, mut windows) = (Vec::new(), vec![Vec::new(); SHARDS.into()]);
    for (epoch, plan) in (MINUTE..).zip(&each) {
        let (mut sketcher, at) = (Sketcher::new(plans.clone()), Time::start_of(epoch));
        for _ in 0..8000 {
            let dst = if rng.random_bool(0.85) { *heavy.choose(rng).unwrap() } else { address(rng) };
            let (class, packets) = (*Class::ALL.choose(rng).unwrap(), rng.random_range(1..4));
            let count = Count { records: 1, packets, bytes: packets * rng.random_range(400..600) };
            sketcher.add(&Sample {
                dst,
                class,
                treatment: Treatment::Evidence,
                shape: floodwall_model::Shape::UNKNOWN,
                protocol_unknown: false,
                is_rest: false,
                print: Default::default(),
                slack: Slack::NONE,
                start: at,
                end: at,
                packets,
                bytes: count.bytes,
                rate: 1,
            });
            truth.extend(plan.customers.owner(dst).map(|row| plan.customers.row(row)).map(|row| Truth {
                epoch,
                address: dst,
                protocol: class.protocol(),
                customer: row.customer.clone(),
                row: row.prefix,
                count,
            }));
        }
        let sketches = sketcher.take_all();
        for (shard, windows) in (0..).zip(&mut windows) {
            let own: Vec<_> = sketches.iter().filter(|(to, _)| *to == shard).map(|(_, it)| it).collect();
            windows.push(Snapshot::ready(Sketch::sum(&own)).under(plan.clone()));
        }
    }
    let saved = |windows: &Vec<_>| Summary::decode(&Snapshot::minute(windows).encode()).unwrap();
    (Shards { plans, minutes: windows.iter().map(saved).collect(), windows }, truth)
}

fn breakdown(rng: &mut StdRng) -> Breakdown {
    let scope = match rng.random_range(0..4) {
        0 => Scope::All,
        1 => Scope::Customer(CUSTOMERS.choose(rng).unwrap().to_string()),
        2 => Scope::Network(ROWS.choose(rng).unwrap().parse().unwrap()),
        _ => Scope::Network(IpNet::new_assert(address(rng), rng.random_range(22..=32)).trunc()),
    };
    Breakdown {
        by: *[By::Customer, By::Prefix, By::Subnet, By::Host, By::Protocol].choose(rng).unwrap(),
        protocol: Protocol::ALL.choose(rng).copied().filter(|_| rng.random_bool(0.3)),
        scope,
        limit: *[1, 2, 5, usize::MAX].choose(rng).unwrap(),
    }
}

fn true_rows<'a>(records: impl Iterator<Item = &'a Truth>, breakdown: &Breakdown) -> BTreeMap<Key, Count> {
    let mut rows = BTreeMap::<Key, Count>::new();
    for record in records.filter(|record| breakdown.protocol.is_none_or(|only| only == record.protocol)) {
        let key = match (&breakdown.scope, breakdown.by) {
            (Scope::Customer(name), _) if *name != record.customer => continue,
            (Scope::Network(network), _) if !network.contains(&record.address) => continue,
            (_, By::Customer) => Key::Customer(record.customer.as_str().into()),
            (_, By::Prefix) => Key::Network(record.row),
            (_, By::Subnet) => Key::Network(subnet_of(record.address)),
            (_, By::Host) => Key::Host(record.address),
            (_, By::Interface) => continue,
            (_, By::Protocol) => Key::Protocol(record.protocol),
        };
        *rows.entry(key).or_default() += record.count;
    }
    rows
}

/// Asks random questions, of which only those that `is_wanted` are put.
async fn check(is_wanted: impl Fn(&Breakdown, bool) -> bool) {
    let mut answered = 0;
    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (shards, truth) = cluster(&mut rng);
        let (plans, reader) = (shards.plans.clone(), Reader::new(shards));
        for _ in 0..300 {
            let (breakdown, epoch) = (breakdown(&mut rng), MINUTE + rng.random_range(0..SECONDS));
            let (period, epochs) = match rng.random() {
                true => (Period::Window(epoch), epoch..epoch + 1),
                false => (Period::Minute(MINUTE), MINUTE..MINUTE + SECONDS),
            };
            if !is_wanted(&breakdown, matches!(period, Period::Minute(_))) {
                continue;
            }
            let case = format!("seed {seed}, {period}, {breakdown:?}");
            // Only a part of a subnet may be refused, and not one that is a host or was a row throughout.
            let is_row = |network: IpNet, epoch| {
                plans.at(epoch).customers.rows().iter().any(|row| row.prefix == network)
            };
            let may_refuse = matches!(breakdown.scope, Scope::Network(network)
                if (25..32).contains(&network.prefix_len()) && !epochs.clone().all(|epoch| is_row(network, epoch)));
            let answer = match reader.ask(period, &Question::rows(breakdown.clone())).await {
                Err(_) if may_refuse => continue,
                view => view.expect(&case).answer,
            };
            answered += 1;
            let records = || truth.iter().filter(|record| epochs.contains(&record.epoch));
            assert_eq!(answer.total, records().map(|record| record.count).sum(), "{case}");
            let (mut rest, slack) = (true_rows(records(), &breakdown), answer.total.map(|all| all / 1000));
            for (key, bounds) in &answer.rows {
                let truth = rest.remove(key).unwrap_or_default();
                let most = truth + slack.zip(bounds.doubt, u64::min);
                assert!(
                    truth.within(bounds.upper) && bounds.upper.within(most),
                    "{case}: {key} had {truth:?}, and is shown with {bounds:?}"
                );
            }
            let last = answer.rows.get(breakdown.limit - 1).map_or(0, |(_, bounds)| bounds.upper.packets);
            let unlisted = if breakdown.by == By::Host { slack.packets } else { 0 };
            let left_out = rest.iter().find(|(_, count)| count.packets > last + unlisted);
            assert_eq!(left_out, None, "{case}");
        }
    }
    assert!(answered > 100);
}

#[tokio::test(start_paused = true)]
async fn the_shards_rows_are_added_before_they_are_cut() {
    check(|breakdown, _| breakdown.scope == Scope::All).await;
}

#[tokio::test(start_paused = true)]
async fn a_customer_is_shown_only_what_it_got_while_it_was_the_owner() {
    check(|breakdown, is_minute| is_minute && matches!(breakdown.scope, Scope::Customer(_))).await;
    check(|breakdown, is_minute| !is_minute && matches!(breakdown.scope, Scope::Customer(_))).await;
}

#[tokio::test(start_paused = true)]
async fn a_network_in_a_window_keeps_the_bound_or_is_refused() {
    check(|breakdown, is_minute| !is_minute && matches!(breakdown.scope, Scope::Network(_))).await;
}

#[tokio::test(start_paused = true)]
async fn a_network_in_a_minute_with_reloads_keeps_the_bound_or_is_refused() {
    check(|breakdown, is_minute| is_minute && matches!(breakdown.scope, Scope::Network(_))).await;
}
