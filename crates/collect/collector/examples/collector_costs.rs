//! What a record costs one of the whole carrier's sixty collectors, with no sockets:
//! `collector_costs [caches] [dual] [links] [calm] [changes] [divided]`. With `changes`, ten rows change in each second. With
//! `divided`, only dividing the alarms among replicas is timed.
//!
//! The processor's caches are emptied before each tick, as the other nodes of a machine empty them. No replica runs. Each flood
//! is watched, ruled and totalled at about the times at which that happens in a cluster, and innocent targets stay watched.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use floodwall_collector::Received;
use floodwall_collector::offline::Offline;
use floodwall_flow::{Datagram, Decoder};
use floodwall_model::routers::Router;
use floodwall_model::*;
use floodwall_traffic::{Flood, Generator, Scenario, Shape, World};
use floodwall_wire::Message;
use floodwall_wire::alarm::Watch;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const START: Time = Time(1_800_000_000_000);
const TICK_MS: i64 = 50;
const SHARDS: ShardId = 4;

fn main() {
    let has = |word| std::env::args().any(|it| it == word);
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/carrier.toml")).unwrap();
    if has("caches") {
        (scenario.routers.flow_ms, scenario.routers.long_share, scenario.seconds) = (60_000, 0.2, 130);
    }
    scenario.floods.retain(|_| !has("calm"));
    let (ms, world) = (i64::from(scenario.seconds) * 1000, Arc::new(World::new(scenario).unwrap()));
    let mut plans = plans(&world, has("links"));
    let (mut collector, mut filters) = (Offline::new(plans.clone(), START), Vec::new());
    let mut generator = Generator::new(world.clone(), START, (0..7).map(|nth| nth * 61));
    let (mut others, mut all, mut ten) = (vec![0u64; 4 << 20], Cost::default(), Cost::default());
    let (mut decoder, mut decoded) = (Decoder::default(), Datagram::default());
    let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
    let from_ms = if has("caches") { 70_000 } else { 10_000 };
    for now in (TICK_MS..=ms).step_by(TICK_MS as usize) {
        let mut datagrams = Vec::new();
        for at in (now - TICK_MS + 10..=now).step_by(10).map(|ms| START.plus_ms(ms)) {
            generator
                .tick(at, |it| datagrams.push((SocketAddr::from((it.source, 999)), it.bytes.to_vec(), at)));
        }
        generator.take_truth();
        let count = |(source, payload, _): &(_, Vec<u8>, _)| {
            decoder.decode(*source, payload, &mut decoded).map_or(0, |_| decoded.records.len() as u64)
        };
        let records = datagrams.iter().map(count).sum();
        let since = |age: i64| {
            world.floods().iter().filter(move |it| (now - TICK_MS..now).contains(&(it.start_ms + age)))
        };
        let ruled = |age| since(age).filter(|it| !it.is_innocent());
        filters.extend(ruled(550).map(filter));
        let totalled = ruled(800).filter(|it| it.shape != Shape::DenseCarpet);
        let watch = Watch {
            start: since(300).map(|it| (it.target, Time(i64::MAX))).collect(),
            totalled: totalled.map(|it| (it.target, filter(it).classes.as_matched())).collect(),
            ..Watch::default()
        };
        if has("changes") && now % 1000 == 0 {
            plans.push(changed(plans.newest(), START.plus_ms(now).epoch() + 2).into());
            collector.set_plans(plans.clone());
        }
        others.iter_mut().step_by(8).for_each(|it| *it = std::hint::black_box(*it + 1));
        // Datagrams have just been copied from the kernel when they are decoded.
        let received = datagrams.iter().map(|(source, payload, at)| Received {
            source: *source,
            payload,
            arrived: Instant(at.0 * 1000),
            drops: 0,
        });
        std::hint::black_box(datagrams.iter().flat_map(|it| &it.1).fold(0, |all, it| all ^ it));

        let began = cpu_ns();
        (0..SHARDS).for_each(|shard| collector.handle_watch(&shard.to_string().into(), &watch));
        if now % 200 == 0 {
            collector.add_filters(now as u64, &std::mem::take(&mut filters));
            if !has("dual") {
                collector.handle_ack(&"0".into());
            }
        }
        let mut frames = collector.tick_for_frames(START.plus_ms(now), received);
        let mut ns = cpu_ns() - began;
        if has("divided") {
            let alarms = Vec::from_iter(frames[0].drain(..).filter_map(|frame| match frame.decode() {
                Ok(Message::Alarm(alarm)) => Some(alarm),
                _ => None,
            }));
            let began = cpu_ns();
            frames[0].extend(alarms.iter().flat_map(|alarm| collector.divide(alarm)));
            ns = cpu_ns() - began;
        }
        frames.iter().flatten().for_each(|frame| digest.update(&frame.0));
        let [alarms, deltas] = frames.map(|frames| frames.iter().map(|frame| frame.0.len() as u64).sum());
        let cost = [ns, alarms, deltas, records];
        ten.add(cost);
        all.add(if now > from_ms { cost } else { [0; 4] });
        if now % 10_000 == 0 {
            println!("to {:3} s: {}", now / 1000, std::mem::take(&mut ten));
        }
    }
    println!("from {} s: {all}; digest {:016x}", from_ms / 1000, digest.digest());
}

/// Nanoseconds, bytes of alarms, bytes of deltas, and records.
#[derive(Default)]
struct Cost([u64; 4]);

impl Cost {
    fn add(&mut self, more: [u64; 4]) {
        self.0.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
    }
}

impl std::fmt::Display for Cost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [ns, alarms, deltas, _] = self.0.map(|it| it as f64 / self.0[3] as f64);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let memory = status.lines().find(|line| line.starts_with("RssAnon")).unwrap_or_default();
        write!(
            f,
            "{} records, each {ns:.1} ns, {alarms:.2} B of alarms, {deltas:.2} B of deltas; {memory}",
            self.0[3]
        )
    }
}

fn cpu_ns() -> u64 {
    let now = clock_gettime(ClockId::ThreadCPUTime);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

/// Its matches must read a record's length, as fine ones do.
fn filter(flood: &Flood) -> Filter {
    let protocols = Protocol::ALL.into_iter().filter(|it| flood.carries(*it));
    let selectors = protocols.clone().map(|it| Selector { length: Some((0, 1600)), ..Selector::whole(it) });
    let classes = protocols.map(Protocol::plain).collect();
    let fingerprint = Fingerprint { selectors: selectors.collect(), ..Fingerprint::coarse(1, classes) };
    Filter { classes, fingerprint: Some(fingerprint.into()), ..Filter::dropping("rule".into(), flood.target) }
}

/// The next plan, in which five rows have gone and five have another setting.
fn changed(earlier: &Plan, from: Epoch) -> Plan {
    let (mut plan, rows) =
        (Plan { version: earlier.version + 1, from, ..earlier.clone() }, earlier.customers.rows());
    let picked = rows.entries().skip(from as usize * 7919 % (rows.len() / 10)).step_by(rows.len() / 10);
    let change = |(nth, row): (usize, &Entry)| {
        (row.prefix, (nth % 2 == 0).then(|| Row { by_protocol: !row.cells().by_protocol, ..row.to_row() }))
    };
    plan.change_rows(picked.enumerate().map(change).collect());
    plan
}

/// Each shard has one replica, whose name is the shard's number.
fn plans(world: &World, has_links: bool) -> Plans {
    let member = |name: String, role, shard| {
        let (peer, http) = Default::default();
        Member { name: name.into(), role, peer, http, shard, key_generation: 0, edge: None }
    };
    let replicas = (0..SHARDS).map(|shard| member(shard.to_string(), Role::Aggregator, Some(shard)));
    let collectors = (0..60).map(|nth| member(format!("c{nth}"), Role::Collector, None));
    let mut policy = Policy::default();
    let link = |index| (index, Interface { name: "link".into(), speed: Some(100_000_000_000) });
    let router = |nth| Router {
        interfaces: BTreeMap::from_iter((1..=50).map(link)),
        ..Router::new(world.router_address(nth).into())
    };
    policy.exporters.routers = Vec::from_iter((0..400).filter(|_| has_links).map(router)).into();
    let (customers, members) = (world.customers().clone(), replicas.chain(collectors).collect());
    Plans::new(Arc::new(Plan { version: 1, from: 0, customers, shards: SHARDS, members, policy }))
}
