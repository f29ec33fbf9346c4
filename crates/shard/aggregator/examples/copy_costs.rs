//! What a replica spends on a large carrier's routers, apart from detection: on their clues, their parcels and its own ticks.
//!
//! `copy_costs [ROUTERS [DUAL_IN_A_HUNDRED [SECONDS]]]` plays ten routers to a collector, each with 1,400 records a second for this
//! shard. It times the decoding of the messages too. The last half of the seconds count.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use floodwall_aggregator::{Metrics, Now, Output, Replica};
use floodwall_fakes::member;
use floodwall_model::*;
use floodwall_sketch::{Sample, Sketch, Sketcher, Treatment};
use floodwall_wire::Message;
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::{Close, Delta};
use floodwall_wire::dual::*;
use floodwall_wire::replica::Exchange;
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const START: Time = Time(1_800_000_000_000);
/// Collectors tick at one of five moments in so many milliseconds, and send a delta at every second tick.
const TICK_MS: i64 = 50;
const STEP_MS: i64 = 10;
const RECORDS_IN_A_PARCEL: u64 = 140;

fn hash<const N: usize>(words: [u64; N]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

/// The least hashes of one kind among a router's records, each with its time.
fn least(router: u64, kind: u64, sent: Stretch, most: usize) -> Vec<(u64, u32)> {
    let each = (sent.from.0..=sent.to.0).map(|ms| (hash([router, kind, ms as u64]) >> 3, ms as u32));
    let mut all = Vec::from_iter(each);
    all.select_nth_unstable(most);
    all.truncate(most);
    all.sort_unstable();
    all
}

fn exporter(router: u64) -> IpAddr {
    Ipv4Addr::from_bits(0x0a00_0000 + router as u32).into()
}

fn source(router: u64) -> Source {
    hash([router]) >> 32
}

/// The routers have three formats in turn.
fn clues(router: u64, sent: Stretch) -> Clues {
    let stamp = |ms| match router % 3 {
        0 => Stamp::Agent(router as u32, ms),
        1 => Stamp::Unix(ms),
        _ => Stamp::Uptime(ms, Some((ms, 50))),
    };
    let stamped =
        |kind, most| least(router, kind, sent, most).into_iter().map(|(it, ms)| (it, stamp(ms))).collect();
    let (number, series): (_, Vec<_>) = (sent.to.0 as u32, stamped(0, 2));
    Clues {
        source: source(router),
        exporter: exporter(router),
        sent,
        is_new: sent.to.ms_since(START) < 6_000,
        group: None,
        clock_offset: 0,
        machine: [Machine::Agent, Machine::Unknown, Machine::Booted(0)][router as usize % 3],
        numbers: [number; 2],
        records: least(router, 1, sent, 2).into_iter().map(|(it, _)| it).collect(),
        numbered: router.is_multiple_of(3).then(|| least(router, 2, sent, 1)[0]),
        datagram: None,
        run: Some(Run { hash: series[0].0, number, skipped: 0 }),
        series: series.into(),
        singles: stamped(3, 6).into(),
        trail: Vec::new(),
    }
}

struct Collector {
    name: NodeName,
    /// Each with whether it exports to two collectors.
    routers: Vec<(u64, bool)>,
    alarms: u32,
    deltas: u64,
    totals: BTreeMap<Epoch, Count>,
}

impl Collector {
    fn alarm(&mut self, now: Time) -> Message {
        let sent = Stretch { from: now.plus_ms(1 - TICK_MS), to: now };
        let clues = self.routers.iter().map(|(router, _)| clues(*router, sent)).collect();
        self.alarms += 1;
        Message::Alarm(Alarm { sequence: self.alarms, read_at: now, clues, ..Alarm::default() })
    }

    /// Only the routers with two collectors have any traffic in it.
    fn delta(&mut self, now: Time, sketch: &Sketch) -> Message {
        let (sent, mut exports) =
            (Stretch { from: now.plus_ms(1 - 2 * TICK_MS), to: now }, Exports::default());
        for &(router, is_dual) in &self.routers {
            let source = source(router);
            if !is_dual {
                exports.folded.push(Folded { source, sent });
                continue;
            }
            let print = |(it, _)| (it >> 29) as u32 & !UNTIMED | u32::from(router.is_multiple_of(3));
            let prints = least(router, 4, sent, PRINTS).into_iter().map(print).collect();
            *self.totals.entry(now.epoch()).or_default() += sketch.carried();
            let (exporter, sketches) = (exporter(router), vec![sketch.clone()]);
            exports.parcels.push(Parcel { source, exporter, since: START, sent, prints, sketches });
        }
        let closed = now.epoch() - 2;
        let close = (sent.from.plus_ms(-1).epoch() < now.epoch()).then(|| {
            let total = self.totals.remove(&closed).unwrap_or_default();
            Close { epoch: closed, plan: 1, total, gaps: Vec::new(), is_never_whole: false, precision_ms: 0 }
        });
        self.deltas += 1;
        Message::Delta(Box::new(Delta {
            incarnation: 1,
            sequence: self.deltas - 1,
            kept: Default::default(),
            read_at: now,
            first_window: START.epoch(),
            seen_through: now,
            sketched_through: now.epoch() - 1,
            closed_through: closed,
            sketches: Vec::new(),
            exports,
            outlook: Vec::new(),
            closes: Vec::from_iter(close),
            attributions: Vec::new(),
            groups: Vec::new(),
        }))
    }
}

fn plans(collectors: &[Collector]) -> Plans {
    let mut members = Vec::from(["a", "b"].map(|name| member(name, Role::Aggregator, Some(0))));
    members.extend(collectors.iter().map(|it| member(&it.name, Role::Collector, None)));
    let row = Row {
        customer: "acme".into(),
        prefix: "20.0.0.0/10".parse().unwrap(),
        limits: Limits::NONE,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let customers = vec![row].into();
    Plans::new(Arc::new(Plan {
        version: 1,
        from: 0,
        customers,
        shards: 1,
        members: members.into(),
        policy: Policy::default(),
    }))
}

fn sketch(sketcher: &mut Sketcher, at: Time) -> Sketch {
    for nth in 0..RECORDS_IN_A_PARCEL {
        sketcher.add(&Sample {
            dst: Ipv4Addr::from_bits(0x1400_0000 + (hash([at.0 as u64, nth]) >> 42) as u32).into(),
            class: Class::Udp,
            treatment: Treatment::Evidence,
            shape: Shape::UNKNOWN,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            slack: Slack::NONE,
            start: at,
            end: at,
            packets: 1,
            bytes: 500,
            rate: 1000,
        });
    }
    sketcher.take_all().remove(0).1
}

/// The processor time of each kind of work.
#[derive(Default)]
struct Spent(BTreeMap<&'static str, Duration>);

impl Spent {
    fn on<T>(&mut self, kind: &'static str, work: impl FnOnce() -> T) -> T {
        let worked =
            || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
        let (before, result) = (worked(), work());
        *self.0.entry(kind).or_default() += worked() - before;
        result
    }
}

fn main() {
    let argument = |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse::<u64>().unwrap());
    let (routers, dual, seconds) = (argument(1, 2_000), argument(2, 33), argument(3, 20) as i64);
    let collector = |nth| Collector {
        name: format!("collector-{nth}").into(),
        routers: Vec::new(),
        alarms: 0,
        deltas: 0,
        totals: BTreeMap::new(),
    };
    let mut collectors = Vec::from_iter((0..routers / 10).map(collector));
    for router in 0..routers {
        let (is_dual, count) = (hash([router, 0]) % 100 < dual, collectors.len());
        (0..=usize::from(is_dual))
            .for_each(|nth| collectors[(router as usize + 3 * nth) % count].routers.push((router, is_dual)));
    }
    let at = |ms| Now { instant: Instant(ms * 1000), time: START.plus_ms(ms) };
    let plans = plans(&collectors);
    let mut sketcher = Sketcher::new(plans.clone());
    let mut replica = Replica::new("a".into(), 0, plans, Metrics::default(), at(0));
    let (mut spent, mut bytes, sibling) = (Spent::default(), [0; 2], NodeName::from("b"));
    for ms in (100..1000 * seconds).step_by(STEP_MS as usize) {
        let (now, sketch) = (at(ms), sketch(&mut sketcher, START.plus_ms(ms)));
        if ms == 500 * seconds {
            (spent, bytes) = Default::default();
        }
        let mut frames = [Vec::new(), Vec::new()];
        for (collector, phase) in collectors.iter_mut().zip((0..).map(|nth| nth * STEP_MS)) {
            let messages = [
                ((ms + phase) % TICK_MS == 0).then(|| collector.alarm(now.time)),
                ((ms + phase) % (2 * TICK_MS) == 0).then(|| collector.delta(now.time, &sketch)),
            ];
            for (frames, message) in frames.iter_mut().zip(messages) {
                frames.extend(message.map(|it| (collector.name.clone(), postcard::to_stdvec(&it).unwrap())));
            }
        }
        for ((frames, bytes), kind) in frames.iter().zip(&mut bytes).zip(["alarms", "deltas"]) {
            *bytes += frames.iter().map(|(_, frame)| frame.len()).sum::<usize>();
            let decode =
                |(from, frame): &(NodeName, Vec<u8>)| (from.clone(), postcard::from_bytes(frame).unwrap());
            let messages = spent.on("decoding", || Vec::from_iter(frames.iter().map(decode)));
            spent.on(kind, || {
                for (from, message) in messages {
                    match message {
                        Message::Alarm(alarm) => replica.handle_alarm(&from, alarm, now),
                        Message::Delta(delta) => replica.handle_delta(&from, *delta, now),
                        _ => unreachable!(),
                    }
                }
            });
        }
        spent.on("reviews", || replica.detect(now));
        if ms % 100 == 0 {
            spent.on("ticks", || replica.handle_tick(now));
            spent.on("sums", || replica.poll_summaries(now).iter().for_each(|it| _ = it.sum()));
        }
        if ms % 500 == 0 {
            spent.on("ticks", || replica.comparison(now));
        }
        while let Some(output) = replica.poll_output() {
            // Its sibling is just like it.
            if let Output::Sibling(_, beat @ Exchange::Beat(_)) = output {
                spent.on("ticks", || replica.handle_sibling(&sibling, beat, now));
            }
        }
    }
    let end = at(1000 * seconds);
    let (standing, _) = replica.window(end.time.epoch() - 5, end).unwrap();
    let copies = collectors.iter().flat_map(|it| &it.routers).filter(|(_, is_dual)| *is_dual).count() as u64;
    println!(
        "a window is {:?}, with {} of {} records",
        standing.status,
        standing.total.records,
        copies * 5 * RECORDS_IN_A_PARCEL
    );
    let per_second = |it: Duration| it.as_secs_f64() * 2000.0 / seconds as f64;
    spent.0.iter().for_each(|(kind, it)| print!("{kind} {:.1}, ", per_second(*it)));
    println!("all {:.1} ms a second", per_second(spent.0.values().sum()));
    let [alarms, deltas] = bytes.map(|it| it as i64 / 500 / seconds);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    println!("alarms {alarms} and deltas {deltas} kB a second, memory {memory}");
}
