//! No drain or retirement leaves a router unheard, whatever restarts and cuts come with it. Every node is the real one.
//!
//! `UPKEEP=FIRST..END` runs other seeds than the usual ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_collector::memory::MemorySocket;
use floodwall_controller::{Actor, Base, Deed, Denial, Drain, Error, Files, Handle, Route};
use floodwall_fakes::{DiskImage, World, member};
use floodwall_model::{NodeName, Plan, Role, Time};
use floodwall_node::Monitor;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::export::Format::{Ipfix, Sflow, V5};
use crate::export::{Export, Senders};
use crate::rig::{REPLICAS, plan_of};

const CONTROLLERS: [&str; 3] = ["k", "l", "m"];
const COLLECTORS: [&str; 4] = ["w", "x", "y", "z"];
const END: i64 = 75_000;

struct Cluster {
    world: World,
    plan: Plan,
    controllers: BTreeMap<&'static str, Handle>,
    monitors: BTreeMap<&'static str, Monitor>,
    sockets: Arc<Mutex<BTreeMap<&'static str, MemorySocket>>>,
    tasks: BTreeMap<&'static str, JoinSet<()>>,
}

impl Cluster {
    async fn start(seed: u64, exports: &[Export]) -> Self {
        let mut members = Vec::from(CONTROLLERS.map(|name| member(name, Role::Controller, None)));
        members.extend(COLLECTORS.map(|name| member(name, Role::Collector, None)));
        members.extend(REPLICAS.map(|name| member(name, Role::Aggregator, Some(0))));
        let (world, plan) = (World::new(seed, members.clone()), plan_of(members, 70));
        let (controllers, monitors, sockets, tasks) = Default::default();
        let mut cluster = Self { world, plan, controllers, monitors, sockets, tasks };
        for name in CONTROLLERS.into_iter().chain(REPLICAS).chain(COLLECTORS) {
            cluster.restart(name).await;
        }
        sleep(Duration::from_secs(5)).await;

        let (start, sockets) = (Instant::now(), cluster.sockets.clone());
        let each = |export: &Export| {
            let (to, from) = (COLLECTORS[export.collector], export.from);
            export
                .datagrams(cluster.world.now())
                .into_iter()
                .map(move |(at, payload)| (at, to, from, payload))
        };
        let mut datagrams = Vec::from_iter(exports.iter().flat_map(each));
        datagrams.sort_by_key(|(at, ..)| *at);
        cluster.tasks.entry("routers").or_default().spawn(async move {
            for (at, to, from, payload) in datagrams {
                sleep_until(start + Duration::from_millis(at as u64)).await;
                sockets.lock().unwrap().get(to).map(|socket| socket.deliver(from, &payload));
            }
        });
        cluster
    }

    fn kill(&mut self, name: &str) {
        self.world.crash(name);
        self.tasks.remove(name);
        self.controllers.remove(name);
        self.sockets.lock().unwrap().remove(name);
    }

    async fn restart(&mut self, name: &'static str) {
        self.kill(name);
        sleep(Duration::ZERO).await;
        let (env, tasks) = (self.world.env(name), self.tasks.entry(name).or_default());
        self.monitors.insert(name, env.monitor.clone());
        match env.me.role {
            Role::Controller => {
                let files = Files::from(self.plan.clone());
                let (handle, run) = floodwall_controller::start(env, files).await.unwrap();
                self.controllers.insert(name, handle);
                tasks.spawn(async { panic!("{}", run.await) });
            }
            Role::Aggregator => drop(tasks.spawn(floodwall_aggregator::run(env))),
            _ => {
                let socket = MemorySocket::new(env.clock.clone(), 1 << 20);
                self.sockets.lock().unwrap().insert(name, socket.clone());
                tasks.spawn(floodwall_collector::run(env, socket));
            }
        }
    }
}

fn deed(action: &str) -> Deed {
    Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, action, "")
}

fn only(name: &str) -> BTreeSet<NodeName> {
    [name.into()].into()
}

async fn drain(controller: &Handle, name: &str) -> Result<(), Error> {
    let (by, comment) = Default::default();
    let drain = Drain { target: name.into(), nodes: only(name), until: Time(i64::MAX), by, comment };
    controller.begin_drain(deed("drain"), drain, &controller.drains()).await.map(drop)
}

async fn retire(controller: &Handle, name: &str) -> Result<(), Error> {
    let Some(mut plan) = controller.registry(|it| it.newest().map(|plan| Plan::clone(plan))) else {
        return Ok(());
    };
    plan.members.retain(|member| *member.name != *name);
    let files = Files { base: Base::Version(controller.registry(|it| it.version())), ..plan.into() };
    controller.reload(deed("reload"), files, Route::Checked).await.map(drop)
}

/// The collectors that are neither retired nor drained.
fn staying(controller: &Handle) -> BTreeSet<usize> {
    let (plan, drains) = (controller.plans().unwrap().newest().clone(), controller.drains());
    let stays = |name: &str| {
        plan.members.iter().any(|it| *it.name == *name) && drains.until(name, controller.now()).is_none()
    };
    (0..COLLECTORS.len()).filter(|place| stays(COLLECTORS[*place])).collect()
}

/// Each part of a router's traffic, with the collectors that get all of it.
fn routers(dice: &mut fastrand::Rng) -> (Vec<Export>, Vec<Vec<usize>>) {
    let (mut exports, mut parts) = (Vec::new(), Vec::new());
    for nth in 0..2 {
        let mut places = [0, 1, 2, 3];
        dice.shuffle(&mut places);
        let [one, other, third, _] = places;
        // It may pause for the rest of the run.
        let during = 0..if dice.u8(..4) == 0 { dice.i64(12_000..40_000) } else { END };
        let first = Export {
            collector: one,
            from: ([127, 0, 0, 20 + nth], 4000).into(),
            agent: 20 + u32::from(nth),
            seed: 10 * u64::from(nth),
            in_a_datagram: 6,
            ..Export::new([V5, Ipfix, Sflow][dice.usize(..3)], during)
        };
        let second = Export { collector: other, in_a_datagram: 5, ..first.second() };
        let (more, heard) = match dice.u8(..7) {
            0 => (vec![], vec![vec![one]]),
            1 => (vec![Export { lacks_one_in: Some(20), ..second }], vec![vec![one]]),
            2 => (vec![Export { seed: first.seed + 1, ..second }], vec![vec![one], vec![other]]),
            3 => (vec![second.clone(), Export { collector: third, ..second }], vec![vec![one, other, third]]),
            _ => (vec![second], vec![vec![one, other]]),
        };
        exports.extend([first].into_iter().chain(more));
        parts.extend(heard);
    }
    (exports, parts)
}

/// Returns how many of the collectors that had a router have gone.
async fn run(seed: u64) -> usize {
    let mut dice = fastrand::Rng::with_seed(seed);
    let (exports, parts) = routers(&mut dice);
    let (mut cluster, mut operators) = (Cluster::start(seed, &exports).await, JoinSet::new());
    let all = Vec::from_iter(CONTROLLERS.into_iter().chain(REPLICAS).chain(COLLECTORS));
    let (start, mut gone) = (Instant::now(), BTreeSet::new());
    sleep(Duration::from_secs(2)).await;
    while start.elapsed() < Duration::from_millis(END as u64 - 5_000) {
        let collector = COLLECTORS[dice.usize(..4)];
        match dice.u8(..14) {
            0 => cluster.kill(collector),
            1 => cluster.restart(collector).await,
            2 => {
                cluster.kill(collector);
                cluster.world.restore_disk(collector, DiskImage::default());
                cluster.restart(collector).await;
            }
            3 => cluster.world.isolate(all[dice.usize(..all.len())]),
            4 => REPLICAS.into_iter().for_each(|replica| cluster.world.cut(collector, replica)),
            5 | 6 => cluster.world.heal(),
            7 => {
                for name in if dice.bool() { REPLICAS } else { CONTROLLERS } {
                    cluster.restart(name).await;
                }
            }
            // Two operators act at once. One may skip the look at the nodes' health, since the log must do without it.
            _ => {
                for _ in 0..2 {
                    let controller = cluster.controllers[CONTROLLERS[dice.usize(..3)]].clone();
                    let (name, looks, retires) = (COLLECTORS[dice.usize(..4)], dice.bool(), dice.bool());
                    operators.spawn(async move {
                        if !looks || controller.unheard_without(&only(name)).await.is_empty() {
                            drop(if retires {
                                retire(&controller, name).await
                            } else {
                                drain(&controller, name).await
                            });
                        }
                    });
                }
            }
        }
        sleep(Duration::from_millis(dice.u64(..4_000))).await;
        for controller in cluster.controllers.values().filter(|it| it.plans().is_some()) {
            let staying = staying(controller);
            let is_heard = |part: &Vec<usize>| part.iter().any(|it| staying.contains(it));
            assert!(parts.iter().all(is_heard), "seed {seed}: {staying:?} stay, of {parts:?}");
            gone.extend(exports.iter().map(|it| it.collector).filter(|it| !staying.contains(it)));
        }
    }
    gone.len()
}

#[tokio::test(start_paused = true)]
async fn no_mix_of_drains_retirements_restarts_and_cuts_leaves_a_router_unheard() {
    let seeds = std::env::var("UPKEEP").unwrap_or("0..8".into());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse().unwrap());
    let mut gone = 0;
    for seed in first..end {
        gone += run(seed).await;
    }
    println!("{gone} collectors with routers were drained or retired");
    assert!(gone > 0, "everything was refused");
}

/// A router with copies at `w` and `x`, which have been compared.
async fn with_copies() -> Cluster {
    let first = Export { in_a_datagram: 6, ..Export::new(Ipfix, 0..END) };
    let cluster = Cluster::start(1, &[first.clone(), first.second()]).await;
    sleep(Duration::from_secs(8)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn of_a_drain_and_a_retirement_that_rely_on_each_other_the_log_refuses_one() {
    let cluster = with_copies().await;
    let outcomes =
        tokio::join!(drain(&cluster.controllers["k"], "w"), retire(&cluster.controllers["l"], "x"));
    let refusal = Err(Denial::Unheard.into());
    assert!(outcomes == (Ok(()), refusal.clone()) || outcomes == (refusal, Ok(())), "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_proof_outlasts_its_collector_and_a_restart_of_every_other_node() {
    let mut cluster = with_copies().await;
    cluster.kill("w");
    for name in CONTROLLERS.into_iter().chain(REPLICAS).chain(["x"]) {
        cluster.restart(name).await;
    }
    sleep(Duration::from_secs(12)).await;
    let controller = &cluster.controllers["k"];
    let router = [127, 0, 0, 9].into();
    assert_eq!(controller.unheard_without(&only("x")).await, [("x".into(), Some(vec![router]))].into());
    assert_eq!(controller.unheard_without(&only("w")).await, [].into());
    assert_eq!(retire(controller, "w").await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn the_log_keeps_which_exports_are_copies_and_gets_no_entry_while_nothing_changes() {
    let first = Export { senders: Senders::Then(9_000, 1), in_a_datagram: 6, ..Export::new(V5, 0..END) };
    let mut cluster = Cluster::start(1, &[first.clone(), first.elsewhere()]).await;
    let log_bytes = |cluster: &Cluster| {
        let metrics = cluster.monitors["k"].metrics();
        metrics.lines().find(|it| !it.starts_with('#') && it.contains("log_bytes")).unwrap().to_owned()
    };
    sleep(Duration::from_secs(12)).await;
    let before = log_bytes(&cluster);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(log_bytes(&cluster), before);

    let all = Vec::from_iter(CONTROLLERS.into_iter().chain(REPLICAS).chain(COLLECTORS));
    all.iter().for_each(|name| cluster.kill(name));
    REPLICAS.into_iter().for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
    for name in all {
        cluster.restart(name).await;
    }
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster.controllers["k"].peek(|ledger| ledger.rules().len()), 0);
}
