//! What a record costs from its datagram to its place in time, on one of the carrier's collectors. It has no sockets.
//!
//! `intake_costs [LOAD]` prints the cost at the median tick. `intake_costs digest` prints a digest of every record, verdict and
//! health on the same loads, on calm and on rough paths. A change that only makes them cheaper must leave those as they are.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hasher};
use std::hint::black_box;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use floodwall_exporters::{Batch, Exporters, Place, Settings};
use floodwall_flow::Decoder;
use floodwall_model::{Instant, Time};
use floodwall_traffic::{Format, Generator, Scenario, World};
use rustix::time::{ClockId, clock_gettime};

const START: Time = Time(1_800_000_000_000);
const TICK_MS: i64 = 50;
/// Clocks settle in the first seconds, which are not timed.
const SETTLING_MS: i64 = 6_000;

/// A name, the routers' formats, and the length of their longest flows.
type Load = (&'static str, &'static [Format], u32);
const LOADS: [Load; 6] = [
    ("carrier", &[Format::Ipfix, Format::V9, Format::Sflow], 1_000),
    ("caches", &[Format::Ipfix, Format::V9, Format::Sflow], 60_000),
    ("ipfix", &[Format::Ipfix], 1_000),
    ("v9", &[Format::V9], 1_000),
    ("v5", &[Format::V5], 1_000),
    ("sflow", &[Format::Sflow], 1_000),
];

/// A datagram's microsecond of arrival, its source and its bytes.
type Arrival = (i64, SocketAddr, Vec<u8>);

/// Gives each tick's datagrams to `each`. The `path` says after how many milliseconds a router's datagram arrives, each time.
fn play(
    (_, formats, flow_ms): Load,
    (seed, seconds): (u64, u32),
    mut path: impl FnMut(u32, i64) -> Vec<i64>,
    mut each: impl FnMut(i64, &[Arrival]),
) {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/carrier.toml")).unwrap();
    (scenario.seed, scenario.routers.formats, scenario.routers.flow_ms) = (seed, formats.to_vec(), flow_ms);
    let mut generator = Generator::new(Arc::new(World::new(scenario).unwrap()), START, 0..6);
    let mut on_the_way: BTreeMap<i64, Vec<Arrival>> = BTreeMap::new();
    for now in 0..i64::from(seconds) * 1000 {
        if now % 4 == 0 {
            let mut micros = 1000 * now + now * 37 % 1000;
            generator.tick(START.plus_ms(now), |datagram| {
                micros += 5;
                for arrived in path(datagram.router, now).into_iter().map(|delay| micros + 1000 * delay) {
                    let arrival = (arrived, (datagram.source, 4000).into(), datagram.bytes.to_vec());
                    on_the_way.entry(arrived / 1000 / TICK_MS).or_default().push(arrival);
                }
            });
        }
        if (now + 1) % TICK_MS == 0 {
            let mut arrivals = on_the_way.remove(&(now / TICK_MS)).unwrap_or_default();
            arrivals.sort_by_key(|arrival| arrival.0);
            each(now + 1, &arrivals);
        }
    }
}

/// Returns the processor time that it took, less that of copying the datagrams to a warm buffer as the kernel does.
fn handle(
    exporters: &mut Exporters,
    now: i64,
    arrivals: &[Arrival],
    count: &mut dyn FnMut(&Batch<'_>),
) -> Duration {
    let mut took = Duration::ZERO;
    for read in arrivals.chunks(64) {
        let (read, began) = (read.to_vec(), worked());
        for (micros, source, payload) in &read {
            exporters.handle_datagram(*source, payload, Instant(*micros), count).unwrap();
        }
        took += worked() - began;
    }
    let began = worked();
    exporters.handle_tick(Instant(now * 1000), START.plus_ms(now), count);
    took + worked() - began
}

fn worked() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn exporters() -> Exporters {
    Exporters::new(Settings::default(), Decoder::default(), Instant(0), START)
}

fn time(load: Load) {
    let (mut exporters, mut costs, mut all) = (exporters(), Vec::new(), [0; 2]);
    play(
        load,
        (1, 40),
        |_, _| vec![0],
        |now, arrivals| {
            let mut records = 0;
            let took =
                handle(&mut exporters, now, arrivals, &mut |batch| records += black_box(batch).records.len());
            while exporters.poll_verdict().is_some() {}
            if now > SETTLING_MS {
                costs.push(took.as_nanos() as f64 / records as f64);
                all = [all[0] + records, all[1] + arrivals.len()];
            }
        },
    );
    costs.sort_by(f64::total_cmp);
    let (cost, in_a_datagram) = (costs[costs.len() / 2], all[0] as f64 / all[1] as f64);
    println!("{:8} {cost:6.1} ns a record, at {in_a_datagram:.1} records a datagram", load.0);
}

/// A rough path loses, repeats and reorders datagrams, and each router's has stalls and changes of delay.
fn digest(load: Load, seed: u64, is_rough: bool) {
    let (mut exporters, mut rng) = (exporters(), fastrand::Rng::with_seed(seed));
    let mut digest = foldhash::fast::FixedState::default().build_hasher();
    let path = |router: u32, now: i64| {
        let mut spell = fastrand::Rng::with_seed(seed << 32 | u64::from(router) << 16 | (now / 3000) as u64);
        let (length, left) = (spell.i64(0..2500), 3000 - now % 3000);
        match (if is_rough { spell.u8(..8) } else { 7 }, rng.u8(..100)) {
            (0, 0) => vec![],
            (1, 0) => vec![0, rng.i64(0..length + 1)],
            (2, _) => vec![rng.i64(0..length / 20 + 1)],
            (3, _) => vec![if left < length { left } else { 0 }],
            (4, _) => vec![length / 4],
            _ => vec![0],
        }
    };
    play(load, (seed, 20), path, |now, arrivals| {
        handle(&mut exporters, now, arrivals, &mut |batch| {
            for (record, Place { start, end, slack, rate, is_evidence, is_rest }) in batch.iter() {
                let sending = batch.sending;
                let place = (start, end, slack, rate, is_evidence, is_rest);
                digest.write(format!("{sending:?} {record:?} {place:?}").as_bytes());
            }
        });
        let verdicts = Vec::from_iter(std::iter::from_fn(|| exporters.poll_verdict()));
        let state = (verdicts, exporters.health(), exporters.take_tallies(false), exporters.seen_through());
        digest.write(format!("{state:?} {:?} {:?}", exporters.outlook(), exporters.awaited()).as_bytes());
    });
    println!(
        "{:8} seed {seed} {:5} {:016x}",
        load.0,
        if is_rough { "rough" } else { "calm" },
        digest.finish()
    );
}

fn main() {
    let argument = std::env::args().nth(1);
    for load in LOADS {
        match argument.as_deref() {
            Some("digest") => (1..=3).for_each(|seed| digest(load, seed, seed > 1)),
            Some(name) if name != load.0 => {}
            _ => time(load),
        }
    }
}
