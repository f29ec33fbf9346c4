//! Measures the transport alone: every sender sends each receiver a message every 20 ms, over real TLS on
//! loopback, with a thread and a runtime for each node.
//!
//! `cargo run --release -p floodwall-process --example fanout -- SENDERS RECEIVERS BYTES [bulk|urgent]`
//!
//! With a lane named, each sender also sends each receiver 20 MB a second in that lane.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use floodwall_keys::Authority;
use floodwall_model::{Member, Role};
use floodwall_node::{Env, Event, Frame};
use floodwall_process::{self as process, Settings};
use floodwall_testkit::Ports;
use floodwall_wire::Message;
use floodwall_wire::link::FromController;
use rustix::time::{ClockId, clock_gettime};

const PERIOD: Duration = Duration::from_millis(20);
const WARM_UP: Duration = Duration::from_secs(2);
const MEASURED: Duration = Duration::from_secs(10);
const LARGE: usize = 20_000_000;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize| arguments.get(index).and_then(|text| text.parse::<u16>().ok());
    let (Some(senders), Some(receivers), Some(bytes)) = (number(0), number(1), number(2)) else {
        return eprintln!("usage: fanout SENDERS RECEIVERS BYTES [bulk|urgent]");
    };
    let lane = arguments.get(3).map(String::as_str);

    // Only a controller may send opaque bytes, so the senders have that role.
    let ports = Ports::reserve(senders);
    let member = |role, index: u16| Member {
        peer: format!("127.0.0.1:{}", ports.base + index),
        ..floodwall_fakes::member(&format!("{role}-{index}"), role, None)
    };
    let senders: Vec<_> = (0..senders).map(|index| member(Role::Controller, index)).collect();
    let receivers: Vec<_> = (0..receivers).map(|index| member(Role::Enforcer, index)).collect();
    let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    let handover = process::Handover::fresh().unwrap();
    let start = |me: &Member, members: &[Member]| {
        process::start(
            Settings {
                me: me.clone(),
                members: members.to_vec(),
                credentials: authority.issue(me, &[]).unwrap(),
                data_dir: folder.path().join(&*me.name),
                peer_listen: (me.role != Role::Collector).then(|| me.peer.parse().unwrap()),
            },
            &handover,
        )
    };

    std::thread::scope(|scope| {
        for (me, phase) in senders.iter().zip(0..) {
            let (env, phase) = (start(me, &receivers), PERIOD * phase / senders.len() as u32);
            scope.spawn(move || {
                run(Role::Collector, async { send(env.await.unwrap(), phase, bytes.into(), lane).await })
            });
        }
        let spawn =
            |env| scope.spawn(|| run(Role::Aggregator, async { receive(Result::unwrap(env.await)).await }));
        let threads: Vec<_> = receivers.iter().map(|me| start(me, &senders)).map(spawn).collect();
        let cpu = measure_cpu();
        report(threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect(), cpu);
    });
}

/// Runs `node` on the runtime that a role has.
fn run<T>(role: Role, node: impl Future<Output = T>) -> T {
    let mut result = None;
    let keep = async {
        result = Some(node.await);
        std::io::Result::Ok(())
    };
    process::block_on(role, keep, std::future::pending(), async {}).unwrap();
    result.expect("the run was not interrupted")
}

/// A message that starts with the time at which it was made.
fn stamped(length: usize) -> Frame {
    let mut bytes = vec![0; length.max(8)];
    bytes[..8].copy_from_slice(&(START.elapsed().as_micros() as u64).to_be_bytes());
    Frame::new(&Message::FromController(FromController::Plan(bytes.into())))
}

async fn send(env: Env, phase: Duration, bytes: usize, lane: Option<&str>) {
    let large = lane.map(|lane| (lane == "bulk", stamped(LARGE)));
    let mut ticker = tokio::time::interval_at((*START + phase).into(), PERIOD);
    for tick in 0..(WARM_UP + MEASURED).div_duration_f32(PERIOD) as u32 + 25 {
        ticker.tick().await;
        for to in env.net.connected(Role::Enforcer) {
            match &large {
                Some((true, large)) if tick % 50 == 0 => env.net.send_bulk(&to, large),
                Some((false, large)) if tick % 50 == 0 => env.net.send_frame(&to, large),
                _ => false,
            };
            env.net.send_frame(&to, &stamped(bytes));
        }
    }
}

/// Returns the delay of each small message, in microseconds.
async fn receive(mut env: Env) -> Vec<u64> {
    let mut delays = Vec::new();
    while START.elapsed() < WARM_UP + MEASURED {
        if let Event::Message(_, Message::FromController(FromController::Plan(bytes))) =
            env.inbox.recv().await
            && bytes.len() < LARGE
            && START.elapsed() > WARM_UP
        {
            delays
                .push(START.elapsed().as_micros() as u64 - u64::from_be_bytes(*bytes.first_chunk().unwrap()));
        }
    }
    delays
}

fn measure_cpu() -> Duration {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    std::thread::sleep(WARM_UP.saturating_sub(START.elapsed()));
    let before = cpu();
    std::thread::sleep(MEASURED);
    cpu() - before
}

fn report(mut delays: Vec<u64>, cpu: Duration) {
    delays.sort_unstable();
    let at = |share: f64| delays[((delays.len() - 1) as f64 * share) as usize];
    println!(
        "{:.0} messages/s, {:.2} cores, {:.1} µs of CPU a message; delay p50 {} µs, p99 {} µs, max {} µs",
        delays.len() as f64 / MEASURED.as_secs_f64(),
        cpu.div_duration_f64(MEASURED),
        cpu.as_secs_f64() * 1e6 / delays.len() as f64,
        at(0.5),
        at(0.99),
        at(1.0),
    );
}
