//! One benchmark run: plays the routers, and records the cluster's answers on threads beside them.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use floodwall_model::{Role, Time};
use floodwall_traffic::{World, wall_clock};
use nix::sys::signal::Signal;
use nix::unistd::Pid;

use crate::api::ask_each;
use crate::deadline::{Deadline, joined};
use crate::lanes::Lanes;
use crate::recording::{Observations, Rule};
use crate::sweeps::Sweeps;
use crate::usage::{ProcessUsage, Usage, proportional_bytes};
use crate::windows::{self, WARM_UP_SECONDS};
use crate::{Api, LocalCluster, Node, Recording, Traffic, breakdowns, dashboards, drops, hold, writers};

/// A storm's sweep takes long, so the first starts a millisecond sooner for each so many floods.
const SWEPT_PER_MS: i64 = 7;
const SWEPT_MOST: usize = 200_000;
/// How often one edge is asked for its filters. An edge does not say when a filter widened.
const POLL_EVERY_MS: i64 = 25;
/// Floods that start this near the death or pause of a node are reported apart as well.
const NEAR_FAULT_MS: i64 = 1000;
/// How long after the routers stop a block may still come.
const LINGER_MS: i64 = 3000;
/// How often the nodes of a cluster that is not ours are asked what they use.
const SCRAPE_EVERY_MS: i64 = 10_000;

/// A node is given by its name, by a role for its first node, or as `leader`.
#[derive(Clone, Debug)]
pub enum FaultKind {
    Kill(String),
    Pause(String),
    /// Every aggregator gets only this part of the CPU that it was using.
    Hold(Role, f64),
}

/// Something that fails in mid-run, and comes back.
#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    /// In milliseconds from the start.
    pub during: Range<i64>,
}

impl Fault {
    fn node(&self) -> Option<&str> {
        match &self.kind {
            FaultKind::Kill(node) | FaultKind::Pause(node) => Some(node),
            FaultKind::Hold(..) => None,
        }
    }
}

pub struct BenchRun<'a> {
    pub api: &'a Api,
    pub world: &'a Arc<World>,
    pub start: Time,
    /// The positions of the collectors whose routers this process plays.
    pub collectors: Range<usize>,
    /// The positions of the enforcers that it tells of their drops, and whose filters it lists.
    pub edges: Range<usize>,
    /// When to list those filters once more. An edge that is wiped forgets when it got them.
    pub list_at: Option<Time>,
    /// The one address from which they all export, in place of the scenario's.
    pub from: Option<Ipv4Addr>,
    pub dashboards: u32,
    /// In order, and one at a time.
    pub faults: Vec<Fault>,
    pub interrupted: &'a AtomicBool,
}

impl BenchRun<'_> {
    /// Plays the whole scenario. Faults need a `cluster` of our own.
    pub fn record(&self, cluster: Option<&mut LocalCluster>) -> Result<Recording> {
        let (api, start) = (self.api, self.start);
        let faulted: Vec<&Node> = self.faults.iter().filter_map(|fault| self.find(fault.node()?)).collect();
        let is_spared = |node: &&Node| faulted.iter().all(|faulted| faulted.name != node.name);
        let enforcers: Vec<&Node> = api.with_role(Role::Enforcer).filter(is_spared).collect();
        let edges = enforcers.get(self.edges.start..self.edges.end.min(enforcers.len())).unwrap_or_default();
        let obeyed = *edges.first().context("the benchmark needs an enforcer that stays up")?;
        let mut traffic =
            Traffic::start(api, self.world, start, self.collectors.clone(), self.from, Some(obeyed))?;
        let (deadline, counters) = (&Deadline::new(self.interrupted), traffic.drops());
        let (mut rules, seen) = thread::scope(|scope| {
            let first_sweep =
                start.plus_ms(-(self.world.floods().len().min(SWEPT_MOST) as i64) / SWEPT_PER_MS);
            let sweeps = Sweeps { api, edges, first: self.edges.start as u32, also_at: self.list_at };
            let rules = scope.spawn(move || sweeps.watch(first_sweep..self.last_block(), deadline));
            scope.spawn(|| self.poll(&mut traffic, deadline));
            scope.spawn(|| {
                let mut due = start;
                while due < self.last_block() && deadline.sleep_until(due) {
                    drops::report(api, &counters, edges);
                    due = due.plus_ms(drops::report_every_ms(edges.len())).max(wall_clock());
                }
            });
            let seen = self.is_watcher().then(|| self.watch(cluster, deadline)).transpose();
            if seen.is_err() {
                deadline.give_up();
            }
            seen.map(|seen| (joined(rules), seen))
        })?;
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        rules.values_mut().filter(|_| edges.len() < enforcers.len()).for_each(Rule::condense);
        let (truth, pace, sightings) = traffic.finish();
        let observations = seen.map(|seen| Observations {
            enforcers: enforcers.iter().map(|node| node.name.clone()).collect(),
            rules: std::mem::take(&mut rules),
            sightings,
            lanes: Lanes::read(api),
            ..seen
        });
        Ok(Recording {
            scenario: self.world.scenario().clone(),
            start,
            truth,
            pace,
            observations,
            swept: rules,
        })
    }

    /// Of several processes, the one with the first edge watches the cluster.
    fn is_watcher(&self) -> bool {
        self.edges.start == 0
    }

    /// Keeps the routers' filters those of their edge.
    fn poll(&self, traffic: &mut Traffic, deadline: &Deadline) {
        // Only the watcher's polls are timed.
        let (mut due, laziness) = (self.start, if self.is_watcher() { 1 } else { 5 });
        while deadline.sleep_until(due) && !(traffic.is_finished() && due > self.last_block()) {
            let began = wall_clock();
            traffic.poll();
            // A storm's listing takes long, and the edge has other things to do.
            due = began.plus_ms(laziness * POLL_EVERY_MS.max(2 * wall_clock().ms_since(began)));
        }
    }

    /// Uses the cluster as its operators would, and makes the faults.
    fn watch(&self, cluster: Option<&mut LocalCluster>, deadline: &Deadline) -> Result<Observations> {
        let (api, start) = (self.api, self.start);
        let steady = start.plus_ms(WARM_UP_SECONDS * 1000);
        let mut seen = Observations {
            collectors: api.collectors()?.len(),
            shards: api.nodes().iter().filter_map(|node| node.shard).collect::<BTreeSet<_>>().len(),
            ..Default::default()
        };
        thread::scope(|scope| {
            let windows = scope.spawn(|| windows::watch(api, self.world, start, deadline));
            let breakdowns = scope.spawn(|| breakdowns::watch(api, self.world, start, deadline));
            let changes = scope.spawn(|| writers::write(api, self.world, steady..self.end(), deadline));
            let dashboard = |n| {
                scope.spawn(move || dashboards::watch(api, n, self.dashboards, steady, self.end(), deadline))
            };
            let dashboards: Vec<_> = (0..self.dashboards).map(dashboard).collect();
            let supervised = match cluster {
                Some(cluster) => {
                    let pids =
                        api.nodes().iter().filter_map(|node| Some((node.role, cluster.pid(&node.name)?)));
                    let pids: Vec<_> = pids.map(|(role, pid)| (role, Pid::from_raw(pid as i32))).collect();
                    let held = scope.spawn(move || self.hold(&pids, deadline));
                    let supervised = self.supervise(cluster, deadline, &mut seen);
                    supervised.and_then(|()| joined(held)).map(|held| seen.faults.extend(held))
                }
                None => {
                    seen.usage = self.scrape(steady, deadline);
                    Ok(())
                }
            };
            if supervised.is_err() {
                deadline.give_up();
            }
            (seen.answers, seen.unanswered) = joined(windows);
            (seen.random_breakdown_ms, seen.changes) = (joined(breakdowns), joined(changes));
            for timing in dashboards.into_iter().flat_map(joined) {
                seen.dashboard_ms.extend(timing);
                seen.dashboard_failures += u64::from(timing.is_none());
            }
            supervised
        })?;
        Ok(seen)
    }

    fn end(&self) -> Time {
        self.start.plus_ms(i64::from(self.world.scenario().seconds) * 1000)
    }

    fn last_block(&self) -> Time {
        self.end().plus_ms(LINGER_MS + self.world.scenario().routers.longest_lag_ms())
    }

    fn find(&self, wanted: &str) -> Option<&Node> {
        self.api.nodes().iter().find(|node| node.name == wanted || node.role.to_string() == wanted)
    }

    /// Holds the nodes of a role back, if that is the run's first fault, and returns what was done and when.
    fn hold(&self, pids: &[(Role, Pid)], deadline: &Deadline) -> Result<Option<(String, Range<Time>)>> {
        let Some(Fault { kind: FaultKind::Hold(role, part), during }) = self.faults.first() else {
            return Ok(None);
        };
        let during = self.start.plus_ms(during.start)..self.start.plus_ms(during.end);
        let pids: Vec<Pid> = pids.iter().filter(|(its, _)| its == role).map(|(_, pid)| *pid).collect();
        hold::hold(&pids, *part, during.clone(), deadline)?;
        Ok(Some((format!("{role}s held to {part} of their CPU"), during)))
    }

    /// Asks the nodes what they use, from `due` to the end.
    fn scrape(&self, mut due: Time, deadline: &Deadline) -> Usage {
        let nodes: Vec<&Node> = self.api.nodes().iter().collect();
        let mut usage = Usage::default();
        while due <= self.end() && deadline.sleep_until(due) {
            let began = wall_clock();
            let readings = ask_each(&nodes, |node| ProcessUsage::of_metrics(&self.api.metrics(node)?));
            let readings = nodes.iter().zip(readings);
            usage.sample(
                began,
                readings.filter_map(|(node, reading)| Some((&*node.name, node.role, reading?))),
            );
            due = began.plus_ms(SCRAPE_EVERY_MS);
        }
        usage
    }

    /// Samples the nodes' use of the machine each second, and makes the faults.
    fn supervise(
        &self,
        cluster: &mut LocalCluster,
        deadline: &Deadline,
        seen: &mut Observations,
    ) -> Result<()> {
        let mut usage = Usage::default();
        let mut victim = String::new();
        for second in 0..=i64::from(self.world.scenario().seconds) {
            let ms = second * 1000;
            if !deadline.sleep_until(self.start.plus_ms(ms)) {
                break;
            }
            cluster.check_alive()?;
            if second >= WARM_UP_SECONDS {
                let read = |node: &Node| ProcessUsage::of_process(cluster.pid(&node.name)?);
                let nodes = self.api.nodes().iter();
                usage.sample(
                    wall_clock(),
                    nodes.filter_map(|node| Some((&*node.name, node.role, read(node)?))),
                );
                usage.sample_own();
            }
            let is_due = |fault: &&Fault| fault.during.start < ms + 1000 && ms <= fault.during.end;
            let Some((fault, node)) =
                self.faults.iter().find(is_due).and_then(|fault| Some((fault, fault.node()?)))
            else {
                continue;
            };
            let (during, is_kill) = (&fault.during, matches!(fault.kind, FaultKind::Kill(_)));
            if (ms..ms + 1000).contains(&during.start) {
                victim = match self.find(node) {
                    Some(node) => node.name.clone(),
                    None if node == "leader" => self.api.leader()?,
                    None => anyhow::bail!("the cluster has no node {node}"),
                };
                deadline.sleep_until(self.start.plus_ms(during.start));
                let done = match is_kill {
                    true => cluster.kill(&victim).map(|()| "killed"),
                    false => cluster.signal(&victim, Signal::SIGSTOP).map(|()| "paused"),
                };
                let near = wall_clock().plus_ms(-NEAR_FAULT_MS)..wall_clock().plus_ms(NEAR_FAULT_MS);
                seen.faults.push((format!("{victim} {}", done?), near));
            }
            if (ms..ms + 1000).contains(&during.end) {
                match is_kill {
                    true => cluster.spawn(&victim)?,
                    false => cluster.signal(&victim, Signal::SIGCONT)?,
                }
            }
        }
        let pids = self.api.nodes().iter().filter_map(|node| cluster.pid(&node.name));
        usage.proportional_bytes = pids.map(proportional_bytes).sum();
        seen.usage = usage;
        Ok(())
    }
}
