use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_controller::{Error, Files, Handle};
use floodwall_fakes::{DiskImage, World, member};
use floodwall_model::{
    Action, Class, ClassLimit, ClassSet, Crossing, Level, Limit, Limits, Member, Plan, Policy, Role, Row,
    RuleId, Volume,
};
use floodwall_node::{Monitor, Net, RuleSet, Uplink};
use floodwall_wire::Message;
use floodwall_wire::evidence::Evidence;
use floodwall_wire::reading::{Export, Reading, Readings};
use ipnet::IpNet;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub(crate) const CONTROLLERS: [&str; 3] = ["c0", "c1", "c2"];
pub(crate) const REPLICAS: [&str; 3] = ["a0", "a1", "a2"];
pub(crate) const EDGE: &str = "edge";
const LIMIT: Limit = Limit { pps: 1000, bps: 1_000_000_000 };

fn members() -> Vec<Member> {
    (CONTROLLERS.map(|name| member(name, Role::Controller, None)).into_iter())
        .chain(REPLICAS.map(|name| member(name, Role::Aggregator, Some(0))))
        .chain([member(EDGE, Role::Enforcer, None)])
        .collect()
}

/// A plan in which this customer owns 198.18.0.0/16.
pub(crate) fn plan(customer: &str) -> Plan {
    let row = Row {
        customer: customer.into(),
        prefix: "198.18.0.0/16".parse().unwrap(),
        limits: Limits { host: LIMIT, subnet: LIMIT, prefix: LIMIT, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let (customers, policy) = (vec![row].into(), Policy::default());
    Plan { version: 0, from: 0, customers, shards: 1, members: members().into(), policy }
}

pub(crate) fn host(last: u8) -> IpNet {
    std::net::IpAddr::from([198, 18, 0, last]).into()
}

type Held = (Arc<Plan>, Option<Arc<RuleSet>>);

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) controllers: BTreeMap<&'static str, Handle>,
    /// What each controller's machine has, from its next start on.
    pub(crate) files: BTreeMap<&'static str, Files>,
    pub(crate) monitors: BTreeMap<&'static str, Monitor>,
    pub(crate) edge: Option<floodwall_enforcer::Handle>,
    /// Each replica's newest plan, and its rule set.
    pub(crate) held: Arc<Mutex<BTreeMap<&'static str, Held>>>,
    pub(crate) replicas: BTreeMap<&'static str, Net>,
    tasks: BTreeMap<&'static str, JoinSet<()>>,
}

impl Cluster {
    pub(crate) async fn running(seed: u64) -> Self {
        let world = World::new(seed, members());
        let files = Files::from(plan("acme"));
        let files = CONTROLLERS.map(|name| (name, files.clone())).into();
        let (controllers, monitors, edge, held, replicas, tasks) = Default::default();
        let mut cluster = Self { world, controllers, files, monitors, edge, held, replicas, tasks };
        for name in CONTROLLERS.into_iter().chain(REPLICAS).chain([EDGE]) {
            cluster.start(name).await;
        }
        sleep(Duration::from_secs(3)).await;
        cluster
    }

    pub(crate) async fn start(&mut self, name: &'static str) {
        self.kill(name);
        let env = self.world.env(name);
        self.monitors.insert(name, env.monitor.clone());
        let tasks = self.tasks.entry(name).or_default();
        match env.me.role {
            Role::Controller => {
                let (handle, run) = floodwall_controller::start(env, self.files[name].clone()).await.unwrap();
                self.controllers.insert(name, handle);
                tasks.spawn(async { panic!("{}", run.await) });
            }
            Role::Enforcer => {
                let (handle, run) = floodwall_enforcer::start(env, Default::default()).await.unwrap();
                self.edge = Some(handle);
                tasks.spawn(async { match run.await {} });
            }
            _ => {
                self.replicas.insert(name, env.net.clone());
                let held = self.held.clone();
                tasks.spawn(async move {
                    let mut uplink = Uplink::start(env).await;
                    loop {
                        held.lock()
                            .unwrap()
                            .insert(name, (uplink.plans().newest().clone(), uplink.rules().cloned()));
                        uplink.next().await;
                    }
                });
            }
        }
    }

    pub(crate) fn kill(&mut self, name: &str) {
        self.world.crash(name);
        self.tasks.remove(name);
        self.controllers.remove(name);
    }

    pub(crate) async fn restart_controllers(&mut self) {
        CONTROLLERS.into_iter().for_each(|name| self.kill(name));
        for name in CONTROLLERS {
            self.start(name).await;
        }
        sleep(Duration::from_secs(8)).await;
    }

    /// Gives `c0` a backup and the other controllers empty disks, declares the restore, and restarts every node.
    pub(crate) async fn restore(&mut self, backup: DiskImage) {
        CONTROLLERS.into_iter().for_each(|name| self.world.restore_disk(name, DiskImage::default()));
        self.world.restore_disk("c0", backup);
        self.world.declare_restore(None);
        for name in REPLICAS.into_iter().chain([EDGE]) {
            self.start(name).await;
        }
        self.restart_controllers().await;
    }

    /// The leader, and then the others.
    pub(crate) fn roles(&self) -> [&'static str; 3] {
        let leader = self.controllers.values().find_map(Handle::leader).expect("a leader");
        let mut names = CONTROLLERS;
        names.sort_by_key(|name| **name != *leader);
        names
    }

    /// Every replica proves a flood, once.
    pub(crate) fn flood(&self, target: IpNet) {
        self.prove(target, ClassSet::NONE, Class::Udp);
    }

    /// The same for a flood that gets past what the target's rule matches.
    pub(crate) fn prove(&self, target: IpNet, matched: ClassSet, class: Class) {
        self.prove_as_of(u64::MAX, target, matched, class);
    }

    /// The same from replicas that have only this version of the rule set.
    pub(crate) fn prove_as_of(&self, rules_version: u64, target: IpNet, matched: ClassSet, class: Class) {
        let now = self.world.now();
        let crossing = Crossing {
            target,
            level: Level::Host,
            limit: ClassLimit { classes: ClassSet::ALL, limit: LIMIT },
            plan: self.held.lock().unwrap().values().map(|(plan, _)| plan.version).max().unwrap(),
            built_in: false,
            stopped_by: None,
            span_end: now,
            traffic: vec![(class, Volume { packets: 2000, bytes: 200_000 })],
            matched,
            classes: matched | class.protocol().classes(),
            arrived_at: now,
            detected_at: now,
            fingerprint: None,
        };
        let message =
            Message::Evidence(Evidence::Crossings { rules_version, crossings: vec![crossing], calm_ms: 0 });
        self.replicas.values().for_each(|net| net.broadcast_role(Role::Controller, &message));
    }

    /// A second in which the edge drops this many packets for the target, and no replica sees any.
    pub(crate) async fn unexported_second(&self, target: IpNet, packets: u64) {
        self.edge.as_ref().unwrap().add_drops([(target, Volume { packets, bytes: 0 })]);
        let export = Export { lacking: Some(0.0), ..Export::default() };
        let (epoch, readings) =
            (self.world.now().epoch() - 2, vec![Reading { target, export, ..Reading::default() }]);
        let message =
            Message::Evidence(Evidence::Readings(Readings { epoch, readings, ..Readings::default() }));
        self.replicas.values().for_each(|net| net.broadcast_role(Role::Controller, &message));
        sleep(Duration::from_secs(1)).await;
    }

    pub(crate) fn filters(&self) -> BTreeMap<IpNet, RuleId> {
        let filters = self.edge.iter().flat_map(floodwall_enforcer::Handle::filters);
        filters.map(|installed| (installed.filter.target, installed.filter.rule_id.clone())).collect()
    }

    pub(crate) async fn rules(&self, controller: &str) -> Result<BTreeMap<IpNet, RuleId>, Error> {
        let handle = &self.controllers[controller];
        handle
            .read(|_, context| {
                context.ledger.rules().map(|rule| (rule.target(), rule.id().clone())).collect()
            })
            .await
    }

    pub(crate) async fn assert_filters_stay(&self, seconds: u32) {
        let filters = self.filters();
        for hundredth in 0..seconds * 100 {
            sleep(Duration::from_millis(10)).await;
            assert_eq!(self.filters(), filters, "after {hundredth}0 ms");
        }
    }

    pub(crate) fn disk_with_only_plans(&self, name: &str) -> DiskImage {
        let (mut image, whole) = (DiskImage::default(), self.world.disk_image(name));
        whole
            .files()
            .filter(|(file, _)| *file == "plans")
            .for_each(|(file, bytes)| image.insert(file, &bytes));
        image
    }

    /// How long it takes from now until the edge has a filter for the target.
    pub(crate) async fn time_to_filter(&self, target: IpNet) -> Duration {
        let began = Instant::now();
        while !self.filters().contains_key(&target) {
            assert!(began.elapsed() < Duration::from_secs(10), "{target} was not blocked");
            sleep(Duration::from_millis(1)).await;
        }
        began.elapsed()
    }
}
