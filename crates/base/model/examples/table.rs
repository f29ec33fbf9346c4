//! Measures the table of rows: the look-up under uneven traffic, and what a plan of ten changes costs in time and memory.
//!
//! `cargo run --release -p floodwall-model --example table -- ROWS`

use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Instant;

use floodwall_model::{Difference, Entry, Limits, Place, Plan, Row};
use ipnet::IpNet;
use xxhash_rust::xxh3::xxh3_64;

/// As large as a collector's route.
type Route = [u32; 4];

fn random(number: u64, below: u32) -> u32 {
    (xxh3_64(&number.to_le_bytes()) % u64::from(below)) as u32
}

fn row(customer: u32, prefix: IpNet, pps: u64) -> Row {
    let (action, escalation, mut limits) = (Default::default(), Default::default(), Limits::NONE);
    limits.host.pps = pps;
    Row {
        customer: format!("c{customer}"),
        prefix,
        limits,
        action,
        alert_only: false,
        by_protocol: false,
        escalation,
    }
}

/// An address in one of the families of ten rows.
fn address(family: u32, offset: u32, is_v6: bool) -> IpAddr {
    match is_v6 {
        true => Ipv6Addr::from_bits(u128::from(0x2400_0000 + family) << 96 | u128::from(offset) << 78).into(),
        false => Ipv4Addr::from_bits((20 << 24) + 4096 * family + offset).into(),
    }
}

/// They nest four deep, in both families.
fn rows(family: u32) -> impl Iterator<Item = Row> {
    let v4 = [(0, 20), (0, 22), (0, 24), (0, 26), (2048, 24), (3072, 24)].map(|(at, bits)| (at, bits, false));
    let all = v4.into_iter().chain([32, 40, 48, 56].map(|bits| (0, bits, true)));
    all.map(move |(at, bits, is_v6)| row(family, IpNet::new_assert(address(family, at, is_v6), bits), 1000))
}

fn route(row: &Entry, _: &Place, shard: u16) -> Route {
    [row.cells().limits.host.pps as u32, row.prefix.prefix_len().into(), shard.into(), 0]
}

fn resident_mib() -> u64 {
    let pages = std::fs::read_to_string("/proc/self/statm").expect("it runs on Linux");
    pages.split(' ').nth(1).and_then(|it| it.parse::<u64>().ok()).unwrap_or(0) / 256
}

fn main() {
    let families = std::env::args().nth(1).map_or(500_000, |it| it.parse().expect("a number of rows")) / 10;
    let (members, policy, customers) = Default::default();
    let mut first = Plan { version: 1, from: 0, customers, shards: 16, members, policy };
    first.change_rows((0..families).flat_map(rows).map(|row| (row.prefix, Some(row))).collect());
    let bytes = postcard::to_stdvec(&Difference::between(None, &first)).unwrap();
    let (before, began) = (resident_mib(), Instant::now());
    let mut plan = postcard::from_bytes::<Difference>(&bytes).unwrap().apply(None).unwrap();
    println!(
        "whole: {} bytes, read in {:.0?}, {} MiB",
        bytes.len(),
        began.elapsed(),
        resident_mib() - before
    );
    let began = Instant::now();
    let mut routes = plan.charted(Route::default(), route);
    println!("all routes: {:.0?}", began.elapsed());

    for is_v6 in [false, true] {
        // Half of the traffic goes to an eighth of the families, which are scattered.
        let busy = |n| (f64::from(random(n, 1 << 20)) / f64::from(1 << 20)).powi(3) * f64::from(families);
        let hosts = Vec::from_iter(
            (0..2_000_000).map(|n| address(random(busy(n) as u64, families), random(!n, 4096), is_v6)),
        );
        let mut found = Vec::new();
        let pass = |_| {
            let began = Instant::now();
            hosts.chunks(256).for_each(|batch| routes.find(batch, |host| *host, black_box(&mut found)));
            began.elapsed().as_secs_f64() * 1e9 / hosts.len() as f64
        };
        let paged = (0..15).map(pass).fold(f64::MAX, f64::min);
        println!("IPv{}: {paged:.1} ns a look-up", if is_v6 { 6 } else { 4 });
    }

    let (before, began, mut kept) = (resident_mib(), Instant::now(), Vec::new());
    for version in 2..362 {
        let change = |n| {
            let (family, offset) = (random(10 * version + n, families), 1024 * random(n, 3));
            let prefix =
                IpNet::new_assert(address(family, offset, n > 6), if n > 6 { 48 } else { 24 }).trunc();
            (prefix, Some(row(family, prefix, version)).filter(|_| n % 3 > 0))
        };
        let mut next = Plan { version, ..plan.clone() };
        next.change_rows((0..10).map(change).collect());
        next.chart(&mut routes, next.changed_since(&plan), Route::default(), route);
        kept.push(std::mem::replace(&mut plan, next));
    }
    println!("360 plans of ten changes: {:.0?} each, {} MiB", began.elapsed() / 360, resident_mib() - before);
}
