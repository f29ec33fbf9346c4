//! The nodes: starting them as `floodwall run` does, killing them, and looking at them from outside.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use floodwall_api::traffic::Traffic;
use floodwall_collector::memory::MemorySocket;
use floodwall_config::edge::Settings;
use floodwall_controller::{Files, Handle};
use floodwall_fakes::World;
use floodwall_model::{Member, NodeName, Plan, Role, Time};
use floodwall_node::{Clock, Env, Monitor};
use tokio::task::JoinSet;
use tracing::Instrument;

use crate::STEP_MS;
use crate::record::{Log, Span};

/// Small enough that a pause of some seconds overflows it.
const SOCKET_BYTES: u32 = 128 << 10;
/// How long a node that stopped by itself stays down, as under systemd.
const RESTART_MS: i64 = 1000;

/// What a controller's HTTP handlers call.
#[derive(Clone)]
pub(crate) struct Api {
    pub(crate) controller: Handle,
    pub(crate) traffic: Arc<Traffic>,
    pub(crate) attacks: Arc<floodwall_attacks::Attacks>,
}

/// What a running node offers to the outside.
enum Port {
    Flows(MemorySocket),
    Api(Api),
    Edge(floodwall_enforcer::Handle),
}

struct Process {
    monitor: Monitor,
    clock: Clock,
    /// How far its idea of true time was off when that was last logged.
    clock_error_ms: Option<i64>,
    /// Its health report when that was last read, and the saved minutes in it.
    health: (Arc<str>, u64),
    port: Arc<OnceLock<Port>>,
    exited_at: Arc<OnceLock<Time>>,
    /// The role, and the requests that it is serving. They end when this is dropped.
    tasks: JoinSet<()>,
}

/// How the nodes that start from now on are set up.
#[derive(Clone)]
pub(crate) struct Machines {
    pub(crate) edge: Settings,
    pub(crate) socket_bytes: u32,
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) log: Log,
    pub(crate) members: Vec<Member>,
    /// Its controllers keep the record of attacks.
    pub(crate) keeps_records: bool,
    pub(crate) machines: Machines,
    files: Files,
    running: BTreeMap<NodeName, Process>,
}

impl Cluster {
    /// No node runs yet.
    pub(crate) fn new(world: World, plan: &Plan) -> Self {
        let files = Files::from(plan.clone());
        let (log, members, running) = Default::default();
        let machines = Machines { edge: Settings::default(), socket_bytes: SOCKET_BYTES };
        let mut cluster = Self { world, log, members, keeps_records: false, machines, files, running };
        plan.members.iter().for_each(|member| cluster.add(member.clone()));
        cluster
    }

    pub(crate) fn add(&mut self, member: Member) {
        self.world.add(member.clone());
        self.log.lock().members.push((member.clone(), self.world.now()));
        self.members.push(member);
    }

    pub(crate) fn names(&self, wanted: impl Fn(&Member) -> bool) -> Vec<NodeName> {
        self.members.iter().filter(|member| wanted(member)).map(|member| member.name.clone()).collect()
    }

    pub(crate) fn set_running(&mut self, name: &NodeName, running: bool) {
        match (self.running.contains_key(name), running) {
            (false, true) => self.start(name),
            (true, false) => {
                self.world.crash(name);
                self.running.remove(name);
            }
            _ => {}
        }
    }

    fn start(&mut self, name: &NodeName) {
        let _node = tracing::error_span!("node", %name).entered();
        let env = floodwall_convert::attach(self.world.env(name));
        let (port, exited_at, tasks) = Default::default();
        let mut process = Process {
            monitor: env.monitor.clone(),
            clock: env.clock.clone(),
            clock_error_ms: None,
            health: Default::default(),
            port,
            exited_at,
            tasks,
        };
        let role =
            serve(env, self.files.clone(), self.machines.clone(), self.keeps_records, process.port.clone());
        let (world, log, exited_at) = (self.world.clone(), self.log.clone(), process.exited_at.clone());
        let node = name.clone();
        let supervised = async move {
            let why = role.await.err().unwrap_or_default();
            log.lock().exits.push((*exited_at.get_or_init(|| world.now()), node.clone(), why));
            world.crash(&node);
        };
        process.tasks.spawn(self.world.processor(name).run(supervised).in_current_span());
        self.running.insert(name.clone(), process);
    }

    fn port(&self, name: &str) -> Option<&Port> {
        self.running.get(name).filter(|process| process.exited_at.get().is_none())?.port.get()
    }

    pub(crate) fn socket(&self, collector: &str) -> Option<&MemorySocket> {
        if let Port::Flows(socket) = self.port(collector)? { Some(socket) } else { None }
    }

    pub(crate) fn edge(&self, enforcer: &str) -> Option<&floodwall_enforcer::Handle> {
        if let Port::Edge(edge) = self.port(enforcer)? { Some(edge) } else { None }
    }

    pub(crate) fn api(&self, controller: &str) -> Option<&Api> {
        if let Port::Api(api) = self.port(controller)? { Some(api) } else { None }
    }

    #[cfg(test)]
    pub(crate) fn received_bytes(&self, name: &str) -> u64 {
        let metrics = self.running[name].monitor.metrics();
        let value =
            metrics.lines().find_map(|line| line.strip_prefix("floodwall_peer_received_bytes_total "));
        value.expect("every node has that metric").parse().expect("it is a number")
    }

    pub(crate) fn leader(&self) -> Option<NodeName> {
        self.running.keys().find_map(|name| self.api(name)?.controller.leader())
    }

    /// Has a controller serve a request, which pauses and dies with it.
    pub(crate) fn request<F>(&mut self, controller: &str, handler: impl FnOnce(Api) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if let Some(api) = self.api(controller).cloned()
            && let Some(process) = self.running.get_mut(controller)
        {
            while process.tasks.try_join_next().is_some() {}
            process.tasks.spawn(self.world.processor(controller).run(handler(api)));
        }
    }

    /// Notes which nodes have the wrong time or are not ready, and restarts those that stopped by themselves.
    pub(crate) fn observe(&mut self) {
        let now = self.world.now();
        for (name, process) in self.running.iter_mut().filter(|(_, process)| process.clock.is_synced()) {
            let error_ms = process.clock.now().ms_since(now);
            if process.clock_error_ms.is_none_or(|logged| error_ms.abs_diff(logged) > 15) {
                tracing::info!("{name} has true time wrong by {error_ms} ms");
                process.clock_error_ms = Some(error_ms);
                self.log.lock().clock_errors.push((now, name.clone(), error_ms));
            }
        }
        self.observe_saves();
        self.observe_plans();
        let is_due =
            |process: &Process| process.exited_at.get().is_some_and(|at| now.ms_since(*at) > RESTART_MS);
        for name in self.names(|member| self.running.get(&member.name).is_some_and(is_due)) {
            self.start(&name);
        }
        let is_ready = |process: &Process| process.monitor.is_ready() && process.exited_at.get().is_none();
        for name in self.names(|member| !self.running.get(&member.name).is_some_and(is_ready)) {
            let mut record = self.log.lock();
            let gaps = record.unready.entry(name).or_default();
            match gaps.last_mut().filter(|gap| now.ms_since(gap.to) <= STEP_MS) {
                Some(gap) => gap.to = now,
                None => gaps.push(Span::at(now)),
            }
        }
    }

    fn observe_plans(&self) {
        for plans in self.running.keys().filter_map(|name| self.api(name)?.controller.plans()) {
            let known = &mut self.log.lock().plans;
            let newest = known.last().map(|(_, plan)| plan.version);
            let newer = plans.iter().filter(|plan| Some(plan.version) > newest);
            known.extend(newer.map(|plan| (self.world.now(), plan.clone())));
        }
    }

    fn observe_saves(&mut self) {
        for (name, shard) in self.members.iter().filter_map(|member| Some((&member.name, member.shard?))) {
            let Some(process) = self.running.get_mut(name) else { continue };
            let detail = process.monitor.detail();
            if detail != process.health.0 {
                tracing::debug!("{name} reports {detail}");
                let health: serde_json::Value = serde_json::from_str(&detail).expect("health detail is JSON");
                let saved = health["archive"]["saved_minutes"].as_u64().unwrap_or(0);
                if saved > std::mem::replace(&mut process.health, (detail, saved)).1 {
                    self.log.lock().saves.push((self.world.now(), shard));
                }
            }
        }
    }
}

async fn serve(
    env: Env,
    files: Files,
    machines: Machines,
    keeps_records: bool,
    port: Arc<OnceLock<Port>>,
) -> Result<(), String> {
    match env.me.role {
        Role::Collector => {
            let socket = MemorySocket::new(env.clock.clone(), machines.socket_bytes);
            port.get_or_init(|| Port::Flows(socket.clone()));
            floodwall_collector::run(env, socket).await;
        }
        Role::Aggregator => floodwall_aggregator::run(env).await,
        Role::Controller => {
            let started = floodwall_controller::start(env, files).await;
            let (controller, run) = started.map_err(|error| format!("{error:?}"))?;
            let (attacks, keep) = floodwall_attacks::keep(
                controller.clone(),
                floodwall_api::routes::rule::tell,
                Default::default(),
            );
            port.get_or_init(|| {
                Port::Api(Api { traffic: Traffic::new(controller.clone()), controller, attacks })
            });
            tokio::select! {
                biased;
                error = run => return Err(error.to_string()),
                () = keep, if keeps_records => {}
            }
        }
        Role::Enforcer => {
            let started = floodwall_enforcer::start(env, machines.edge).await;
            let (edge, run) = started.map_err(|error| format!("{error:?}"))?;
            port.get_or_init(|| Port::Edge(edge));
            match run.await {}
        }
    }
    Ok(())
}
