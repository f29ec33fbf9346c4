//! Enough edges and rules for replicas to add the reports up, under the faults that bear on that.
//!
//! Every edge drops another amount for each rule in each second. No controller may ever hold a bound that the truth is outside, and
//! each must end with every second exact.

use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_fakes::{Conditions, World, member};
use floodwall_model::{
    Action, Bounds, ClassSet, Epoch, Limit, Limits, NodeName, Plan, Policy, Role, Row, Volume,
};
use floodwall_rules::{Block, Command};
use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::cluster::Cluster;

const EDGES: u64 = 20;
const RULES: u8 = 150;
const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
const REPLICAS: [&str; 3] = ["aggregator-0", "aggregator-1", "aggregator-2"];
/// Drops are posted for this many seconds, and the faults are over by their end.
const SECONDS: Epoch = 30;

fn edge(number: u64) -> NodeName {
    format!("enforcer-{number}").into()
}

fn target(rule: u8) -> IpNet {
    IpAddr::from([198, 18, 0, rule]).into()
}

/// Some edges have none of a rule's flood.
fn dropped(edge: u64, rule: u8, epoch: Epoch) -> Volume {
    let packets = (edge + u64::from(rule)) % 7 * (100 + edge + epoch as u64 % 13);
    Volume { packets, bytes: 100 * packets }
}

fn plan() -> Plan {
    let members = (CONTROLLERS.map(|name| member(name, Role::Controller, None)).into_iter())
        .chain(REPLICAS.map(|name| member(name, Role::Aggregator, Some(0))))
        .chain((0..EDGES).map(|number| member(&edge(number), Role::Enforcer, None)));
    let limit = Limit { pps: 1_000_000, bps: u64::MAX };
    let row = Row {
        customer: "acme".into(),
        prefix: "198.18.0.0/16".parse().unwrap(),
        limits: Limits { host: limit, subnet: limit, prefix: limit, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let (customers, members) = (vec![row].into(), Vec::from_iter(members).into_iter().collect());
    Plan { version: 0, from: 0, customers, shards: 1, members, policy: Policy::default() }
}

struct Run {
    cluster: Cluster,
    seconds: Range<Epoch>,
}

impl Run {
    async fn start(seed: u64) -> Self {
        let plan = plan();
        let mut cluster = Cluster::new(World::new(seed, plan.members.to_vec()), &plan);
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(40), ..Conditions::default() });
        plan.members.iter().for_each(|member| cluster.set_running(&member.name, true));
        sleep(Duration::from_secs(10)).await;
        let controller = &cluster.api(CONTROLLERS[0]).unwrap().controller;
        let block = |rule| {
            let (controller, block) =
                (controller.clone(), Block::new(target(rule), ClassSet::ALL, None, "operator"));
            async move { controller.command(Command::Block(block)).await.unwrap() }
        };
        tokio::task::JoinSet::from_iter((0..RULES).map(block)).join_all().await;
        let first = cluster.world.now().epoch() + 5;
        Self { cluster, seconds: first..first + SECONDS }
    }

    /// `faults` is called ten times a second, with the tenths that have passed. Returns by how many seconds the slowest
    /// controller was behind at most.
    async fn play(&mut self, mut faults: impl FnMut(&mut Cluster, i64)) -> Epoch {
        let (start, mut lag) = (floodwall_model::Time::start_of(self.seconds.start), 0);
        sleep(Duration::from_millis(start.ms_since(self.cluster.world.now()) as u64)).await;
        for tenth in 0..10 * (SECONDS + 35) {
            let epoch = self.seconds.start + tenth / 10;
            if self.seconds.contains(&epoch) {
                faults(&mut self.cluster, tenth);
            } else if tenth == 10 * SECONDS {
                self.cluster.world.heal();
                REPLICAS.iter().for_each(|name| self.cluster.set_running(&(*name).into(), true));
            }
            for number in (0..EDGES).filter(|_| tenth % 10 == 5 && self.seconds.contains(&epoch)) {
                let drops = (0..RULES).map(|rule| (target(rule), dropped(number, rule, epoch)));
                assert_eq!(self.cluster.edge(&edge(number)).unwrap().add_drops(drops), usize::from(RULES));
            }
            if tenth % 10 == 9 {
                lag = lag.max(self.first_unknown(tenth as u8 % RULES).map_or(0, |first| epoch - first));
            }
            sleep(Duration::from_millis(100)).await;
        }
        (0..RULES).for_each(|rule| assert_eq!(self.first_unknown(rule), None));
        self.assert_totals();
        lag
    }

    /// Checks all that the controllers hold of a rule, and returns the first second that one of them does not know.
    fn first_unknown(&self, rule: u8) -> Option<Epoch> {
        let unknown = CONTROLLERS.iter().flat_map(|name| {
            let account = self.cluster.api(name).unwrap().controller.account();
            Vec::from_iter(self.seconds.clone().filter(|epoch| {
                let truth: Volume = (0..EDGES).map(|edge| dropped(edge, rule, *epoch)).sum();
                let held = account.second(target(rule), *epoch).dropped();
                assert!(held.least.within(truth), "{name} counts {held:?} of {truth:?} in {epoch}");
                assert!(
                    held.most.is_none() || held == Bounds::exactly(truth),
                    "{name}: {held:?} for {truth:?}"
                );
                held.most.is_none()
            }))
        });
        unknown.min()
    }

    fn assert_totals(&self) {
        for (name, rule) in CONTROLLERS.iter().flat_map(|name| (0..RULES).map(move |rule| (name, rule))) {
            let controller = &self.cluster.api(name).unwrap().controller;
            let id = controller.peek(|ledger| ledger.rule(target(rule)).unwrap().id().clone());
            let of = |edge| self.seconds.clone().map(|epoch| dropped(edge, rule, epoch)).sum::<Volume>();
            let account = controller.account();
            assert_eq!(account.dropped(target(rule), &id), (0..EDGES).map(of).sum());
            for number in 0..EDGES {
                assert_eq!(account.at_edge(target(rule), &id, &edge(number)).unwrap().dropped, of(number));
            }
        }
    }
}

fn lag_under(seed: u64, faults: impl FnMut(&mut Cluster, i64)) -> Epoch {
    crate::runtime(seed).block_on(async { Run::start(seed).await.play(faults).await })
}

fn cut_both_ways(world: &World, one: &str, other: &str) {
    world.cut(one, other);
    world.cut(other, one);
}

#[test]
fn a_controller_gets_each_second_promptly_and_in_far_fewer_bytes_than_the_edges_send() {
    let mut received = Vec::new();
    let lag = lag_under(1, |cluster, tenth| {
        if [50, 250].contains(&tenth) {
            let by_replicas = REPLICAS.iter().map(|name| cluster.received_bytes(name)).sum();
            received.push([cluster.received_bytes(CONTROLLERS[0]), by_replicas]);
        }
    });
    let [by_controller, by_replicas] = [0, 1].map(|role| received[1][role] - received[0][role]);
    assert!(
        lag <= 1 && 10 * by_controller < 7 * by_replicas,
        "{lag} s, {by_controller} of {by_replicas} bytes"
    );
}

#[test]
fn the_loss_of_a_replica_that_adds_up_costs_only_seconds() {
    for (tenth_of_loss, is_silent) in [(100, false), (101, false), (100, true), (103, true)] {
        let lag = lag_under(2, |cluster, tenth| match (tenth == tenth_of_loss, is_silent) {
            (true, true) => cluster.world.isolate(REPLICAS[0]),
            (true, false) => cluster.set_running(&REPLICAS[0].into(), false),
            (false, _) => {}
        });
        assert!(lag <= 7, "{lag} s");
    }
}

#[test]
fn edges_leave_a_replica_that_reaches_no_controller() {
    let lag = lag_under(3, |cluster, tenth| {
        if tenth == 50 {
            CONTROLLERS.iter().for_each(|name| cut_both_ways(&cluster.world, REPLICAS[1], name));
        }
    });
    assert!(lag <= 8, "{lag} s");
}

#[test]
fn edges_that_can_reach_no_replica_report_directly() {
    let lag = lag_under(4, |cluster, _| {
        (0..EDGES).for_each(|number| REPLICAS.iter().for_each(|name| cluster.world.cut(&edge(number), name)));
    });
    assert!(lag <= 8, "{lag} s");
}

#[test]
fn a_controller_that_reaches_only_the_other_controllers_has_the_sums_passed_on() {
    let mut behind = None;
    lag_under(5, |cluster, tenth| {
        if tenth == 50 {
            let others = cluster.names(|member| member.role != Role::Controller);
            others.iter().for_each(|name| cut_both_ways(&cluster.world, CONTROLLERS[2], name));
        }
        let (now, account) =
            (cluster.world.now().epoch(), cluster.api(CONTROLLERS[2]).unwrap().controller.account());
        behind = (2..10).find(|ago| account.second(target(1), now - ago).dropped().most.is_some());
    });
    assert_eq!(behind, Some(2));
}

#[test]
fn no_second_counts_twice_or_passes_for_whole_under_drawn_cuts_and_crashes() {
    for seed in 10..13 {
        let mut rng = StdRng::seed_from_u64(seed);
        lag_under(seed, |cluster, _| {
            let (replica, controller) =
                (*REPLICAS.choose(&mut rng).unwrap(), CONTROLLERS.choose(&mut rng).unwrap());
            match rng.random_range(0..60) {
                0 | 1 => cluster.set_running(&replica.into(), false),
                2..6 => cluster.set_running(&replica.into(), true),
                6..9 => cluster.world.cut(replica, controller),
                9..18 => cluster.world.cut(&edge(rng.random_range(0..EDGES)), replica),
                18..21 => cluster.world.cut(&edge(rng.random_range(0..EDGES)), controller),
                21 | 22 => cluster.world.heal(),
                _ => {}
            }
        });
    }
}
