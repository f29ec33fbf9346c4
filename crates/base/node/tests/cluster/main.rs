//! Nodes with no role, in memory and in paused time.

mod disk;
mod network;
mod plans;
mod relay;
mod rules;
mod time;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_fakes::{World, member};
use floodwall_model::{Member, Plan, Plans, Policy, Role};
use floodwall_node::{Clock, Downlink, Input, Monitor, Roster, RuleSet, Uplink};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

const CONTROLLERS: [&str; 3] = ["ctl-a", "ctl-b", "ctl-c"];
const EDGES: [&str; 3] = ["edge-1", "edge-2", "edge-3"];
const COLLECTOR: &str = "collector";

fn members() -> Vec<Member> {
    let controllers = CONTROLLERS.map(|name| member(name, Role::Controller, None));
    let edges = EDGES.map(|name| member(name, Role::Enforcer, None));
    [&controllers[..], &edges, &[member(COLLECTOR, Role::Collector, None)]].concat()
}

fn plan(version: u64, from: i64, members: Vec<Member>) -> Arc<Plan> {
    Arc::new(Plan {
        version,
        from,
        customers: Vec::new().into(),
        shards: 1,
        members: members.into(),
        policy: Policy::default(),
    })
}

async fn wait_ms(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

type Order = Box<dyn FnOnce(&mut Downlink) + Send>;

/// What an uplink has given its role.
#[derive(Clone, Default)]
struct Seen {
    plans: Option<Plans>,
    rules: Vec<Arc<RuleSet>>,
}

struct Node {
    task: JoinHandle<()>,
    clock: Clock,
    monitor: Monitor,
    seen: Arc<Mutex<Seen>>,
    controller: Option<(mpsc::UnboundedSender<Order>, Roster)>,
}

struct Cluster {
    world: World,
    nodes: BTreeMap<&'static str, Node>,
}

impl Cluster {
    fn new(seed: u64) -> Self {
        Self { world: World::new(seed, members()), nodes: BTreeMap::new() }
    }

    /// Starts nodes. Controllers publish plan 1.
    fn start(&mut self, names: &[&'static str]) {
        for name in names {
            self.crash(name);
            let env = self.world.env(name);
            let (clock, monitor) = (env.clock.clone(), env.monitor.clone());
            let seen = Arc::<Mutex<Seen>>::default();
            let (task, controller) = if env.me.role == Role::Controller {
                let (downlink, (orders, taken)) = (Downlink::new(env), mpsc::unbounded_channel());
                let roster = downlink.roster();
                (tokio::spawn(run_controller(downlink, taken)), Some((orders, roster)))
            } else {
                (tokio::spawn(run_edge(env, seen.clone())), None)
            };
            self.nodes.insert(name, Node { task, clock, monitor, seen, controller });
        }
    }

    fn start_all(&mut self) {
        self.start(&[CONTROLLERS, EDGES].concat());
    }

    fn crash(&mut self, name: &str) {
        self.world.crash(name);
        if let Some(node) = self.nodes.remove(name) {
            node.task.abort();
        }
    }

    fn order(&self, controller: &str, order: impl FnOnce(&mut Downlink) + Send + 'static) {
        self.nodes[controller].controller.as_ref().unwrap().0.send(Box::new(order)).unwrap();
    }

    fn roster(&self, controller: &str) -> &Roster {
        &self.nodes[controller].controller.as_ref().unwrap().1
    }

    fn seen(&self, name: &str) -> Seen {
        self.nodes[name].seen.lock().unwrap().clone()
    }
}

async fn run_controller(mut downlink: Downlink, mut orders: mpsc::UnboundedReceiver<Order>) {
    downlink.publish_plans(Plans::new(plan(1, 0, members())));
    loop {
        tokio::select! {
            biased;
            Some(order) = orders.recv() => order(&mut downlink),
            _ = downlink.next() => {}
        }
    }
}

async fn run_edge(env: floodwall_node::Env, seen: Arc<Mutex<Seen>>) {
    let mut uplink = Uplink::start(env).await;
    seen.lock().unwrap().plans = Some(uplink.plans().clone());
    loop {
        match uplink.next().await {
            Input::Plans(plans) => seen.lock().unwrap().plans = Some(plans),
            Input::Rules(rules, _) => seen.lock().unwrap().rules.push(rules),
            _ => {}
        }
    }
}
