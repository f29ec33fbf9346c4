//! Two real collectors and three real replicas in a simulated world.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwall_collector::memory::MemorySocket;
use floodwall_fakes::{World, member};
use floodwall_model::routers::{ExportKind, Router};
use floodwall_model::{Action, ClassSet, Epoch, Filter, Limit, Limits, Plan, Plans, Policy, Role, Row, Time};
use floodwall_node::{Downlink, Env, Event, Monitor, Net, RuleSet};
use floodwall_sketch::{Breakdown, By, Question, Scope};
use floodwall_wire::Message;
use floodwall_wire::dual::{Comparison, Kinships};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::query::{Part, Query, Reply, Request, Status};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};

use crate::export::{Export, PPS};

pub(crate) const COLLECTORS: [&str; 2] = ["x", "y"];
pub(crate) const REPLICAS: [&str; 3] = ["a", "b", "c"];

pub(crate) struct Rig {
    pub(crate) world: World,
    controller: Downlink,
    plans: Plans,
    /// That of the first replica.
    monitor: Monitor,
    comparison: Comparison,
    /// What any replica has found. If this rig `gives_kinships`, as a controller would, each gets them as it connects.
    kinships: Kinships,
    pub(crate) gives_kinships: bool,
    /// What its questions break traffic down by.
    pub(crate) by: By,
    net: Net,
    sockets: [MemorySocket; 2],
    /// The replicas, and then the collectors.
    nodes: Vec<JoinHandle<()>>,
    start: (Instant, Time),
    /// By the time of arrival, in milliseconds from the start.
    datagrams: BTreeMap<i64, Vec<(usize, Vec<u8>)>>,
    exports: Vec<Export>,
    /// When the first crossing came.
    pub(crate) crossed_at: Option<i64>,
    /// What the crossings have asked to have blocked.
    pub(crate) classes: ClassSet,
    /// The most packets that any replica has read for a ruled target in one second, and that second.
    pub(crate) peak: (u64, i64),
    /// The lowest upper end that any replica has given each second's packets.
    pub(crate) at_most: BTreeMap<i64, u64>,
    /// The part of a flood that each second may lack, as it was last read.
    pub(crate) lacking: BTreeMap<i64, Option<f32>>,
}

pub(crate) fn one_router(exports: &[Export], kind: ExportKind) -> Router {
    let addresses: std::collections::BTreeSet<_> = exports.iter().map(|export| export.from.ip()).collect();
    let mut addresses = addresses.into_iter();
    let router = Router::new(addresses.next().unwrap());
    Router { other_addresses: addresses.collect(), exports: Some(kind), ..router }
}

/// One export carries so many hundredths of its limit for a host.
pub(crate) fn plan_of(members: Vec<floodwall_model::Member>, percent: u64) -> Plan {
    let [host, wider] = [PPS * 100 / percent, 1 << 30].map(|pps| Limit { pps, bps: u64::MAX });
    let row = Row {
        customer: "acme".into(),
        prefix: "10.0.0.0/16".parse().unwrap(),
        limits: Limits { host, subnet: wider, prefix: wider, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    Plan {
        version: 1,
        from: 0,
        customers: vec![row].into(),
        shards: 1,
        members: members.into(),
        policy: Policy::default(),
    }
}

fn part_in(reply: Reply) -> Part {
    match reply {
        Reply::Part(part) => part,
        other => panic!("the replica answered {other:?}"),
    }
}

fn spawn_replica(world: &World, env: Env) -> JoinHandle<()> {
    tokio::spawn(world.processor(&env.me.name).run(floodwall_aggregator::run(env)))
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.nodes.iter().for_each(JoinHandle::abort);
    }
}

impl Rig {
    /// One export carries so many hundredths of the limit.
    pub(crate) async fn start(exports: &[Export], percent: u64) -> Self {
        let mut members = vec![member("controller", Role::Controller, None)];
        members.extend(COLLECTORS.map(|name| member(name, Role::Collector, None)));
        members.extend(REPLICAS.map(|name| member(name, Role::Aggregator, Some(0))));
        let (world, plan) = (World::new(1, members.clone()), plan_of(members, percent));
        let env = world.env("controller");
        let (net, mut controller) = (env.net.clone(), Downlink::new(env));
        let plans = Plans::new(Arc::new(plan));
        controller.publish_plans(plans.clone());
        controller.publish_rules(RuleSet { version: 1, filters: BTreeMap::new(), ..RuleSet::default() });
        let replicas = REPLICAS.map(|name| world.env(name));
        let monitor = replicas[0].monitor.clone();
        let mut nodes = Vec::from(replicas.map(|env| spawn_replica(&world, env)));
        let sockets = COLLECTORS.map(|name| {
            let env = world.env(name);
            let socket = MemorySocket::new(env.clock.clone(), 1 << 20);
            nodes.push(tokio::spawn(floodwall_collector::run(env, socket.clone())));
            socket
        });
        let start = (Instant::now() + Duration::from_secs(3), world.now().plus_ms(3000));
        let mut datagrams = BTreeMap::<_, Vec<_>>::new();
        for (place, export) in exports.iter().enumerate() {
            for (at, payload) in export.datagrams(start.1) {
                datagrams.entry(at).or_default().push((place, payload));
            }
        }
        Self {
            world,
            controller,
            plans,
            monitor,
            comparison: Comparison::default(),
            kinships: Kinships::new(),
            gives_kinships: false,
            by: By::Subnet,
            net,
            sockets,
            nodes,
            start,
            datagrams,
            exports: exports.to_vec(),
            crossed_at: None,
            classes: ClassSet::NONE,
            peak: (0, 0),
            at_most: BTreeMap::new(),
            lacking: BTreeMap::new(),
        }
    }

    /// The same where all the exports are declared to be one router's.
    pub(crate) async fn declared(exports: &[Export], percent: u64, kind: ExportKind) -> Self {
        let mut rig = Self::start(exports, percent).await;
        rig.declare(vec![one_router(exports, kind)]);
        rig
    }

    /// From the second after next.
    pub(crate) fn declare(&mut self, routers: Vec<Router>) {
        self.change_plan(|plan| plan.policy.exporters.routers = routers.into());
    }

    /// The grounds of the first replica's suspicions.
    pub(crate) fn suspicions(&self) -> Vec<String> {
        let detail = self.monitor.detail();
        detail
            .split(r#""ground":""#)
            .skip(1)
            .filter_map(|rest| Some(rest.split_once('"')?.0.into()))
            .collect()
    }

    /// Whether the first replica would let each collector stand in for the other.
    pub(crate) fn stand_ins(&self) -> [bool; 2] {
        COLLECTORS.map(|name| self.comparison.lesser.iter().all(|(_, lesser)| **lesser != *name))
    }

    pub(crate) fn has_compared_exports(&self) -> bool {
        self.comparison.compared.len() == COLLECTORS.len()
    }

    /// Runs until `ms`, or until a replica answers.
    async fn run(&mut self, ms: i64) -> Option<Reply> {
        loop {
            let next = self.datagrams.first_key_value().map_or(ms, |(at, _)| ms.min(*at));
            match timeout_at(self.start.0 + Duration::from_millis(next as u64), self.controller.next()).await
            {
                Ok(Event::Message(_, Message::Answer(answer))) => return Some(answer.reply),
                Ok(Event::Message(_, Message::Evidence(Evidence::Crossings { crossings, .. }))) => {
                    self.classes =
                        crossings.iter().fold(self.classes, |all, crossing| all | crossing.classes);
                    self.crossed_at.get_or_insert(self.now());
                }
                Ok(Event::Message(_, Message::Evidence(Evidence::Readings(all)))) => {
                    let packets = all.readings.iter().map(|it| it.export.own.sum(ClassSet::ALL).packets);
                    self.peak = self.peak.max((packets.max().unwrap_or(0), all.epoch - self.start.1.epoch()));
                    for export in all.readings.iter().map(|it| &it.export) {
                        self.lacking.insert(all.epoch - self.start.1.epoch(), export.lacking);
                        let Some(more) = export.more else { continue };
                        let known = self.at_most.entry(all.epoch - self.start.1.epoch()).or_insert(u64::MAX);
                        *known = (export.own.sum(ClassSet::ALL) + more).packets.min(*known);
                    }
                }
                Ok(Event::Message(replica, Message::Comparison(comparison))) => {
                    self.kinships.extend(comparison.findings.clone());
                    if *replica.name == *REPLICAS[0] {
                        self.comparison = comparison;
                    }
                }
                Ok(Event::Up(peer)) if self.gives_kinships && peer.role == Role::Aggregator => {
                    self.net.send(&peer.name, &Message::Kinships(self.kinships.clone()));
                }
                Ok(_) => {}
                Err(_) if next == ms => return None,
                Err(_) => {
                    for (place, payload) in self.datagrams.remove(&next).unwrap() {
                        let Export { collector, from, .. } = self.exports[place];
                        assert!(self.sockets[collector].deliver(from, &payload));
                    }
                }
            }
        }
    }

    fn now(&self) -> i64 {
        self.world.now().ms_since(self.start.1)
    }

    pub(crate) async fn run_until(&mut self, ms: i64) {
        assert!(self.run(ms).await.is_none());
    }

    /// As a controller does, it forgets the plans of over five minutes ago.
    pub(crate) fn change_plan(&mut self, change: impl FnOnce(&mut Plan)) {
        let (last, now) = (self.plans.newest().clone(), self.world.now().epoch());
        let mut plan = Plan { version: last.version + 1, from: now + 2, ..Plan::clone(&last) };
        change(&mut plan);
        self.plans.push(Arc::new(plan.following(&last)));
        self.plans.forget_before(now - 300);
        self.controller.publish_plans(self.plans.clone());
    }

    pub(crate) fn block_victim(&mut self) {
        let filter = Filter::dropping("rule".into(), "10.0.0.1/32".parse().unwrap());
        let filters = [(filter.rule_id.clone(), filter)].into();
        self.controller.publish_rules(RuleSet { version: 2, filters, ..RuleSet::default() });
    }

    pub(crate) fn kill_collector(&mut self, place: usize) {
        self.nodes[REPLICAS.len() + place].abort();
        self.world.crash(COLLECTORS[place]);
    }

    pub(crate) fn start_collector(&mut self, place: usize) {
        let env = self.world.env(COLLECTORS[place]);
        self.sockets[place] = MemorySocket::new(env.clock.clone(), 1 << 20);
        self.nodes[REPLICAS.len() + place] =
            tokio::spawn(floodwall_collector::run(env, self.sockets[place].clone()));
    }

    pub(crate) fn kill_replica(&mut self, place: usize) {
        self.nodes[place].abort();
        self.world.crash(REPLICAS[place]);
    }

    pub(crate) async fn restart_replicas(&mut self) {
        (0..3).for_each(|place| self.kill_replica(place));
        for place in 0..3 {
            self.restart_replica(place).await;
        }
    }

    pub(crate) async fn restart_replica(&mut self, place: usize) {
        self.kill_replica(place);
        sleep(Duration::ZERO).await;
        self.nodes[place] = spawn_replica(&self.world, self.world.env(REPLICAS[place]));
    }

    pub(crate) async fn part(&mut self, replica: &str, second: i64) -> Part {
        part_in(self.reply(replica, second).await)
    }

    pub(crate) async fn reply(&mut self, replica: &str, second: i64) -> Reply {
        self.ask(replica, Request::Window, self.start.1.epoch() + second).await
    }

    /// The minute of the start is the zeroth.
    pub(crate) async fn minute(&mut self, replica: &str, nth: i64) -> Part {
        part_in(self.ask(replica, Request::Minute, (self.start.1.epoch() / 60 + nth) * 60).await)
    }

    async fn ask(&mut self, replica: &str, request: fn(Epoch, Question) -> Request, epoch: Epoch) -> Reply {
        let rows = Breakdown { by: self.by, protocol: None, scope: Scope::All, limit: 1 };
        let request = request(epoch, Question::rows(rows));
        assert!(self.net.send(replica, &Message::Query(Query { id: 0, request })));
        self.run(self.now() + 5000).await.expect("the replica answers")
    }

    /// What every replica has in some seconds: whether it is complete, and how many exports' worth, in tenths.
    pub(crate) async fn windows(&mut self, seconds: Range<i64>) -> Vec<(bool, u64)> {
        let mut windows = Vec::new();
        for (second, replica) in seconds.flat_map(|second| REPLICAS.map(|replica| (second, replica))) {
            let part = self.part(replica, second).await;
            windows
                .push((part.status == Status::Complete, (10 * part.findings.total.packets + PPS / 2) / PPS));
        }
        windows.dedup();
        windows
    }
}
