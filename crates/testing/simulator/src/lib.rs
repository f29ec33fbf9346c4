//! A whole cluster on one thread, under faults that a seed decides.
//!
//! The nodes are the real ones, Raft and redb included. Only sockets, files and oscillators are replaced,
//! and time jumps to the next timer. A seed draws a `script` (cluster, routers, floods). While the `routers`
//! export, the `nemesis` breaks things and `clients` ask questions, and all of it goes into a `record`. Then
//! everything is healed, and once the cluster has had time to converge, `check` judges the record against
//! what the routers really sent.

mod batch;
#[cfg(test)]
mod changing_rows;
mod check;
mod clients;
mod cluster;
mod disturbances;
mod fault;
#[cfg(test)]
mod late_plans;
mod nemesis;
#[cfg(test)]
mod old_folders;
#[cfg(test)]
mod pairs;
mod record;
#[cfg(test)]
mod restarts;
mod routers;
mod script;
mod siege;
#[cfg(test)]
mod sites;
#[cfg(test)]
mod staged;
#[cfg(test)]
mod storms;
#[cfg(test)]
mod sums;

use std::time::Duration;

use floodwall_fakes::{World, seeded_runtime};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

pub use self::batch::{SeedBatch, run_many};
pub use self::check::{Counters, Violation};
use self::clients::Clients;
use self::cluster::Cluster;
use self::nemesis::Nemesis;
use self::record::Record;
use self::routers::Routers;
pub use self::script::FIRST_SERVICE;
use self::script::{Climate, Script};
pub use self::siege::{FIRST_MIXED_SIEGE, FIRST_RAID, FIRST_SIEGE, PULSED_SIEGES};

/// How often routers export and faults may begin or end. The nodes' own timers fire in between.
const STEP_MS: i64 = 10;

/// What one seed showed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub violations: Vec<Violation>,
    pub counters: Counters,
    /// A hash of everything that was observed, and when. It is the same on every replay.
    pub fingerprint: u64,
}

/// Plays one seed and judges it. A panic in any node is passed on.
pub fn run(seed: u64) -> Outcome {
    if (FIRST_SIEGE..FIRST_SERVICE).contains(&seed) { siege::run(seed) } else { run_with(seed, |_, _| {}) }
}

/// The same, with two of a shard's replicas down for a while. The drawn faults do that only when two crashes happen to meet.
pub fn run_without_a_majority(seed: u64) -> Outcome {
    run_with(seed, Nemesis::stage_lost_majority)
}

fn run_with(seed: u64, stage: impl FnOnce(&mut Nemesis, &Script)) -> Outcome {
    let (script, record) = record(seed, stage);
    check::all(&script, &record)
}

fn record(seed: u64, stage: impl FnOnce(&mut Nemesis, &Script)) -> (Script, Record) {
    let mut rng = StdRng::seed_from_u64(seed);
    let script = Script::draw(Climate::of(seed), &mut rng);
    let record = runtime(seed).block_on(play(&script, rng, stage));
    (script, record)
}

fn runtime(seed: u64) -> tokio::runtime::Runtime {
    let mut runtime = seeded_runtime(seed);
    #[cfg(tokio_unstable)]
    runtime.unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    runtime.start_paused(true).build().expect("a runtime without I/O needs no resources")
}

async fn play(script: &Script, mut rng: StdRng, stage: impl FnOnce(&mut Nemesis, &Script)) -> Record {
    let world = World::new(rng.random(), script.plan.members.to_vec());
    tracing::info!("{script}");
    sleep(Duration::from_millis(script.boot.ms_since(world.now()) as u64)).await;

    let mut cluster = Cluster::new(world.clone(), &script.plan);
    let mut nemesis = Nemesis::new(script, &mut cluster, StdRng::from_rng(&mut rng));
    stage(&mut nemesis, script);
    let mut routers = Routers::new(script, StdRng::from_rng(&mut rng));
    let mut clients = Clients::new(script, StdRng::from_rng(&mut rng));
    while !clients.are_done(&cluster) {
        nemesis.step(&mut cluster);
        routers.step(&cluster, nemesis.datagram_faults());
        cluster.observe();
        clients.step(&mut cluster);
        sleep(Duration::from_millis(STEP_MS as u64)).await;
    }
    let mut record = std::mem::take(&mut *cluster.log.lock());
    (record.truth, record.end) = (routers.into_truth(), world.now());
    record
}
