//! What the counting lane costs for each record, in one collector and in one replica of every shard, with no
//! sockets. `sketch_costs [RECORDS_A_SECOND [LONGEST_FLOW_S [CUSTOMERS [VICTIM_SHARE [LINKS]]]]]`
//!
//! The load follows the carrier's: Zipf over 400 addresses a customer, a tenth IPv6, four sampling rates, and flows of
//! up to a second. With a longest flow, a fifth of the flow records last up to that. A replica gets 60 such collectors.
//! Every record enters by one of the links, if there are any. A router has 500.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwall_model::routers::Router;
use floodwall_model::{Class, Headers, Interface, Plan, Plans, Time};
use floodwall_sketch::{Breakdown, By, Question, Sample, Scope, Sketch, Sketchers, Snapshot};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[path = "../tests/common/mod.rs"]
mod common;

const START: i64 = 1_800_000_000;
const SHARDS: u16 = 4;
const COLLECTORS: usize = 60;
const MEASURED: i64 = 32;
const RECORDS_A_DATAGRAM: usize = 30;
const LINKS_A_ROUTER: u32 = 500;

fn main() {
    let argument = |at, default: f64| std::env::args().nth(at).map_or(default, |text| text.parse().unwrap());
    let (rate, longest, customers) =
        (argument(1, 2e5) as i64, argument(2, 0.0) as i64, argument(3, 5e3) as u32);
    let (victim_share, links) = (argument(4, 0.4), argument(5, 0.0) as u32);
    let (routers, indexes) = (links.div_ceil(LINKS_A_ROUTER), 1..=links.clamp(1, LINKS_A_ROUTER));
    let router = |number: u32| IpAddr::from(Ipv4Addr::from_bits((10 << 24) + number));
    let v4 = |customer: u32, host: u32| Ipv4Addr::from_bits((16 << 24) + customer * 512 + host);
    let v6 = |customer: u32, low: u128| Ipv6Addr::from_bits(0x3fff << 112 | u128::from(customer) << 84 | low);
    let prefixes = (0..customers).flat_map(|n| [format!("{}/23", v4(n, 0)), format!("{}/44", v6(n, 0))]);
    let mut plan = Plan::clone(&common::plan(prefixes, SHARDS));
    let link = |index| (index, Interface { name: "link".into(), speed: Some(1 << 30) });
    let with_links =
        |number| Router { interfaces: indexes.clone().map(link).collect(), ..Router::new(router(number)) };
    plan.policy.exporters.routers = Vec::from_iter((0..routers).map(with_links)).into();
    let (plan, mut rng) = (Arc::new(plan), SmallRng::seed_from_u64(1));
    let mut draw = |now: Time, is_long: bool| {
        let is_v6 = rng.random_bool(0.1);
        let hosts = customers * if is_v6 { 40 } else { 360 };
        let rank = if rng.random_bool(victim_share) { 0 } else { f64::from(hosts).powf(rng.random()) as u64 };
        let n = (rank * 1_000_003 % u64::from(hosts)) as u32;
        let dst = match is_v6 && rank > 0 {
            true => IpAddr::from(v6(
                n % customers,
                u128::from(n / customers % 4) << 80 | (u128::from(n) * 0x9e37_79b9_7f4a),
            )),
            false => v4(n % customers, n / customers).into(),
        };
        let class = match rng.random_range(0..256) {
            ..180 => Class::Tcp,
            180..235 => Class::Udp,
            other => [Class::Syn, Class::Dns, Class::Icmp, Class::Gre, Class::Esp, Class::Ntp][other % 6],
        };
        let ms = match rng.random_range(0..30) {
            ..4 if is_long => rng.random_range(0..1000 * longest),
            4..6 => rng.random_range(0..1000),
            _ => 0,
        };
        let (packets, rate) = (rng.random_range(1..=4), [500, 1000, 2000, 4096][now.0 as usize % 4]);
        let bytes = packets * rng.random_range(60..1500);
        let shape =
            Headers { interface: Some(rng.random_range(indexes.clone())), ..Headers::default() }.into();
        Sample { class, rate, shape, ..common::sample(dst, now.plus_ms(-ms), now, packets, bytes) }
    };

    let (mut sketcher, mut sketches) = (Sketchers::new(Plans::new(plan.clone())), Vec::new());
    let (mut logging, mut sketching, mut bytes) = (Duration::ZERO, Duration::ZERO, 0);
    let warm_up = 2 * longest.min(200) + 4;
    for tick in 0..20 * (warm_up + MEASURED) {
        let now = Time::start_of(START).plus_ms(tick * 50);
        let samples: Vec<_> =
            (0..rate / 20).map(|n| draw(now.plus_ms(n * 1000 / rate), longest > 0)).collect();
        let began = Instant::now();
        for (datagram, number) in samples.chunks(RECORDS_A_DATAGRAM).zip((0..routers.max(1)).cycle()) {
            sketcher.add(router(number), datagram);
        }
        let logged = began.elapsed();
        let taken = Vec::from_iter(sketcher.take(now.plus_ms(-300).epoch() - 1, now.epoch() - longest - 3));
        if tick >= 20 * warm_up {
            (logging, sketching) = (logging + logged, sketching + began.elapsed() - logged);
            bytes += taken.iter().map(|(_, sketch)| sketch.size()).sum::<usize>();
        }
        sketches.extend(taken);
    }
    let each = |amount: f64| amount / (rate * MEASURED) as f64;
    let (logging, sketching) = (each(logging.as_nanos() as f64), each(sketching.as_nanos() as f64));
    println!(
        "collector: {logging:.1} ns to log and {sketching:.1} to sketch; {:.2} bytes",
        each(bytes as f64)
    );

    // Other seconds of this collector stand in for the other collectors.
    let (mut merging, mut answering, mut kept) = (Duration::ZERO, Duration::ZERO, 0);
    let newest = START + warm_up + MEASURED - longest - 5;
    for shard in 0..SHARDS {
        let of = |n: usize| {
            let epoch = newest - n as i64 % (MEASURED - 4);
            sketches.iter().filter(move |(to, sketch)| *to == shard && sketch.epochs.contains(&epoch))
        };
        let (seconds, rates): (Vec<_>, Vec<_>) = (0..COLLECTORS)
            .flat_map(of)
            .map(|(_, sketch)| sketch)
            .partition(|it| it.epochs.clone().count() == 1);
        // Each of a rate's windows pays its share of adding the collectors' up.
        let mut sums = Vec::new();
        for length in (1..12).map(|power| 1 << power) {
            let began = Instant::now();
            sums.push(Sketch::sum(&Vec::from_iter(
                rates.iter().copied().filter(|it| it.epochs.clone().count() == length),
            )));
            merging += began.elapsed() / length as u32;
        }
        let began = Instant::now();
        let sum =
            Snapshot::default().under(plan.clone()).plus(&Vec::from_iter(seconds.into_iter().chain(&sums)));
        let window = Snapshot::ready(sum).under(plan.clone());
        merging += began.elapsed();
        let question = Question::rows(Breakdown {
            by: By::Subnet,
            protocol: None,
            scope: Scope::All,
            limit: usize::MAX,
        });
        let began = Instant::now();
        std::hint::black_box(window.find(&question));
        (answering, kept) = (answering.max(began.elapsed()), kept + window.sum().size());
    }
    let merging = merging.as_nanos() as f64 / (rate as usize * COLLECTORS) as f64;
    println!(
        "replica: {merging:.1} ns; a window keeps {} kB; every subnet of a shard in {answering:.1?}",
        kept / 1000
    );
}
