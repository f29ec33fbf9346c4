//! Clients write and read through random members while nodes crash, forget and are cut off.
//!
//! `FLOODWALL_SEEDS=1000..2000` runs other seeds.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_consensus::Consensus;
use floodwall_fakes::{Conditions, DiskImage};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::{Cluster, List, WITNESSES, read};

const STEPS: u64 = 300;
/// Writes at once, in every fourth run. Two such bursts bring on a snapshot and a purge of the log.
const BURST: u64 = 300;

/// What clients have been told.
#[derive(Default)]
struct Record {
    acknowledged: BTreeSet<u64>,
    longest: Vec<u64>,
}

/// A read must hold every write acknowledged before it and extend every read that ended before it.
async fn check_read(member: &Consensus<List>, record: &Mutex<Record>) -> bool {
    let (acknowledged, seen) = {
        let record = record.lock().unwrap();
        (record.acknowledged.clone(), record.longest.len())
    };
    let Ok(list) = read(member).await else { return false };
    let numbers: BTreeSet<u64> = list.iter().copied().collect();
    assert_eq!(numbers.len(), list.len(), "a write was applied twice");
    assert!(acknowledged.is_subset(&numbers), "an acknowledged write is missing");
    assert!(list.len() >= seen, "a read went back in time");
    let longest = &mut record.lock().unwrap().longest;
    assert!(list.starts_with(longest) || longest.starts_with(&list), "two histories");
    if list.len() > longest.len() {
        *longest = list;
    }
    true
}

async fn write(member: Consensus<List>, number: u64, record: Arc<Mutex<Record>>) {
    if member.propose(|| number).await.is_ok() {
        record.lock().unwrap().acknowledged.insert(number);
    }
}

struct Run {
    cluster: Cluster,
    rng: StdRng,
    copies: Vec<(&'static str, DiskImage)>,
    /// Those that have forgotten something and not caught up since.
    forgetful: BTreeSet<&'static str>,
}

impl Run {
    async fn inject_fault(&mut self) {
        let (cluster, rng) = (&mut self.cluster, &mut self.rng);
        self.forgetful
            .retain(|name| cluster.members.get(name).is_none_or(|m| !m.standing().borrow().caught_up));
        let may_forget = self.forgetful.len() < cluster.controllers.len() / 2;
        let name = *cluster.controllers.choose(rng).unwrap();
        match rng.random_range(0..40) {
            0 | 1 => cluster.kill(name),
            2 | 3 => cluster.start(name).await,
            4 => cluster.kill(WITNESSES.choose(rng).unwrap()),
            5 => cluster.world.isolate(name),
            6 => cluster
                .world
                .cut(name, cluster.controllers.choose(rng).filter(|to| **to != name).unwrap_or(&"w0")),
            7 | 8 => self.copies.push((name, cluster.world.disk_image(name))),
            9..=11 if may_forget => {
                let copies = self.copies.iter().rev().filter(|(of, _)| *of == name);
                let copy = copies.map(|(_, image)| image.clone()).nth(rng.random_range(0..2));
                self.forgetful.insert(name);
                cluster.start_from(name, copy.unwrap_or_default()).await;
            }
            12 => cluster.world.set_disk_latency(name, Duration::from_millis(rng.random_range(0..60))),
            13..=15 => cluster.world.heal(),
            16..=18 => cluster.start_all().await,
            _ => {}
        }
    }
}

async fn run(seed: u64) -> Vec<u64> {
    let mut rng = StdRng::seed_from_u64(seed);
    let cluster = Cluster::new(seed, if seed.is_multiple_of(3) { 5 } else { 3 });
    let delay = Duration::from_millis(*[0, 2, 40].choose(&mut rng).unwrap());
    cluster.world.set_conditions(Conditions { delay, jitter: delay / 2, loss: 0.01 });
    let mut run = Run { cluster, rng, copies: Vec::new(), forgetful: BTreeSet::new() };
    run.cluster.start_all().await;
    run.cluster.leader().await;

    let record = Arc::new(Mutex::new(Record::default()));
    let mut clients = JoinSet::new();
    for number in 0..STEPS {
        run.inject_fault().await;
        let through = run.cluster.controllers.choose(&mut run.rng).unwrap();
        if let Some(member) = run.cluster.members.get(through).cloned() {
            if seed % 4 == 1 && number % 20 == 0 {
                for number in (0..BURST).map(|extra| STEPS + number * BURST + extra) {
                    clients.spawn(write(member.clone(), number, record.clone()));
                }
            }
            let record = record.clone();
            clients.spawn(async move {
                if number % 3 == 0 {
                    check_read(&member, &record).await;
                } else {
                    write(member, number, record).await;
                }
            });
        }
        sleep(Duration::from_millis(run.rng.random_range(0..700))).await;
    }

    run.cluster.world.heal();
    run.cluster.start_all().await;
    sleep(Duration::from_secs(10)).await;
    clients.join_all().await;
    for (name, member) in &run.cluster.members {
        assert!(check_read(member, &record).await, "{name} does not answer after healing");
    }
    run.cluster.assert_nothing_stopped();
    std::mem::take(&mut record.lock().unwrap().longest)
}

fn simulate(seed: u64) -> Vec<u64> {
    println!("seed {seed}");
    floodwall_fakes::seeded_runtime(seed).start_paused(true).build().unwrap().block_on(run(seed))
}

#[test]
fn nothing_acknowledged_is_lost_and_the_group_recovers() {
    let seeds = std::env::var("FLOODWALL_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").expect("FLOODWALL_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let committed: Vec<usize> = seeds.map(|seed| simulate(seed).len()).collect();
    let mean = committed.iter().sum::<usize>() / committed.len();
    println!("{mean} writes committed in the mean run");
    assert!(mean > 20, "the faults left too little working for the checks to mean anything");
}

#[test]
#[cfg(tokio_unstable)]
fn same_seed_gives_the_same_history() {
    for seed in 6..9 {
        assert_eq!(simulate(seed), simulate(seed));
    }
}
