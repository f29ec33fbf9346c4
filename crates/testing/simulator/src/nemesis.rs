//! Draws faults and inflicts them.
//!
//! Each seed uses only some kinds of fault, so that the rare ones meet each other. Faults overlap freely, and
//! many are aimed at the moments that matter: a flood's start, and the saving of a minute. Only two things
//! are kept within what the guarantees assume: one controller's clock is wrong at most, and a group of replicas
//! loses a second disk only after it has been whole for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_controller::{Actor, Base, Deed, Files, Route};
use floodwall_fakes::{Conditions, DiskImage};
use floodwall_model::{Member, NodeName, Plan, Role, Row, Time};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::cluster::Cluster;
use crate::fault::{DatagramFaults, Disk, Fault};
use crate::record::Span;
use crate::script::{Climate, Script, pick, places, replicas};

/// How long a group must have been whole since it lost a disk, before it may lose another.
const REPAIR_MS: i64 = 8000;
const BACKUP_EVERY_MS: i64 = 15_000;
/// No fault begins later than this before the calm.
const LAST_FAULT_MS: i64 = 100;
const RELOAD_RETRY_MS: i64 = 3000;
const LOST_MAJORITY_MS: i64 = 12_000;

#[derive(Clone, Copy)]
enum Kind {
    Crash,
    LostDisk,
    TornWrite,
    Blackout,
    Pause,
    Isolation,
    Partition,
    Cut,
    Weather,
    Datagrams,
    BadDisk,
    Clock,
    Reload,
}

pub(crate) struct Nemesis {
    rng: StdRng,
    climate: Climate,
    kinds: Vec<Kind>,
    /// When faults begin, the next one last.
    moments: Vec<Time>,
    calm: Time,
    network: Conditions,
    active: Vec<(Span, Fault)>,
    /// Faults that are not drawn.
    staged: Vec<(Span, Fault)>,
    /// Nodes that will lose power during their next sync.
    doomed: BTreeSet<NodeName>,
    bad_clock: NodeName,
    backups: BTreeMap<NodeName, Vec<DiskImage>>,
    next_backup: Time,
    /// The plan that the operator wants, and when to send it again. Sending the present one changes nothing.
    plan: Plan,
    next_reload: Option<Time>,
}

impl Nemesis {
    /// Sets the clocks wrong and starts every node.
    pub(crate) fn new(script: &Script, cluster: &mut Cluster, mut rng: StdRng) -> Self {
        use Kind::*;
        let mut kinds = vec![Crash, Crash, LostDisk, LostDisk, Blackout, Pause, Isolation, Partition, Cut];
        kinds.extend([Weather, Datagrams, BadDisk, Clock, Reload, TornWrite]);
        kinds.shuffle(&mut rng);
        kinds.truncate(rng.random_range(2..=kinds.len()));
        kinds.extend([Reload; 2].into_iter().filter(|_| script.climate == Climate::Pieces));
        let bad_clock = pick(&mut rng, &cluster.names(|member| member.role == Role::Controller));
        for name in cluster.names(|member| member.role != Role::Controller || member.name == bad_clock) {
            let error_ms = pick(&mut rng, &[0, 0, 300, -300, 7_200_000, -7_200_000]);
            cluster.world.step_clock(&name, error_ms);
            if name == bad_clock && error_ms != 0 {
                cluster.log.lock().controller_set_wrong = Some(name);
            }
        }
        let nemesis = Self {
            moments: moments(script, &mut rng),
            rng,
            climate: script.climate,
            kinds,
            calm: script.calm,
            network: script.network,
            active: Vec::new(),
            staged: Vec::new(),
            doomed: BTreeSet::new(),
            bad_clock,
            backups: BTreeMap::new(),
            next_backup: script.routers_start,
            plan: script.plan.clone(),
            next_reload: None,
        };
        nemesis.impose(cluster);
        nemesis
    }

    pub(crate) fn stage_lost_majority(&mut self, script: &Script) {
        let nodes = script.plan.replicas(0).take(2).map(|member| member.name.clone()).collect();
        let span = Span::at(script.routers_start.plus_ms(BACKUP_EVERY_MS)).widened(0, LOST_MAJORITY_MS);
        let fault = Fault::Crash { nodes, power_cut: false, first_disk: Disk::Intact };
        self.staged.push((Span { to: span.to.min(self.calm), ..span }, fault));
    }

    /// Inflicts these faults and no others.
    #[cfg(test)]
    pub(crate) fn stage_only(&mut self, faults: Vec<(Span, Fault)>) {
        (self.staged, self.moments) = (faults, Vec::new());
    }

    pub(crate) fn datagram_faults(&self) -> DatagramFaults {
        let of = |fault: &Fault| if let Fault::Datagrams(faults) = fault { Some(*faults) } else { None };
        self.faults().find_map(of).unwrap_or_default()
    }

    pub(crate) fn step(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        if now >= self.next_backup && now < self.calm {
            self.next_backup = now.plus_ms(BACKUP_EVERY_MS);
            for name in cluster.names(|_| true) {
                self.backups.entry(name.clone()).or_default().push(cluster.world.disk_image(&name));
            }
        }
        let ended: Vec<_> = self.active.extract_if(.., |(span, _)| span.to <= now).collect();
        for (_, fault) in ended {
            if let Fault::ClockJump(name, by_ms) = fault {
                cluster.world.step_clock(&name, -by_ms);
            }
            self.impose(cluster);
        }
        let torn: Vec<_> = self.doomed.extract_if(.., |name| cluster.world.has_torn(name)).collect();
        for name in torn {
            self.inflict(
                Fault::Crash { nodes: vec![name], power_cut: true, first_disk: Disk::Torn },
                cluster,
            );
        }
        if now.plus_ms(LAST_FAULT_MS) >= self.calm {
            std::mem::take(&mut self.doomed).iter().for_each(|name| cluster.world.set_tearing(name, false));
        }
        let due: Vec<_> = self.staged.extract_if(.., |(span, _)| span.from <= now).collect();
        for (span, fault) in due {
            self.inflict_for(span, fault, cluster);
        }
        while self.moments.pop_if(|moment| *moment <= now).is_some() {
            match self.draw(cluster) {
                Fault::Crash { nodes, first_disk: Disk::Torn, .. } => {
                    cluster.world.set_tearing(&nodes[0], true);
                    self.doomed.extend(nodes);
                }
                fault => self.inflict(fault, cluster),
            }
        }
        if self.next_reload.take_if(|at| *at <= now).is_some() {
            self.next_reload = Some(now.plus_ms(RELOAD_RETRY_MS));
            let (controller, plan) = (self.any(cluster, Role::Controller), self.plan.clone());
            let deed = Deed::new(&Actor { name: "nemesis".into(), digest: None, key: None }, "reload", "");
            let files = Files { base: Base::Any, ..plan.into() };
            cluster.request(&controller, |api| async move {
                drop(api.controller.reload(deed, files, Route::Forced).await);
            });
        }
    }

    fn inflict(&mut self, fault: Fault, cluster: &mut Cluster) {
        let now = cluster.world.now();
        let longest = pick(&mut self.rng, &[300, 3000, 3000, 12_000, 12_000, 40_000, 90_000]);
        let span = Span { from: now, to: now.plus_ms(self.rng.random_range(10..longest)).min(self.calm) };
        self.inflict_for(span, fault, cluster);
    }

    fn inflict_for(&mut self, span: Span, fault: Fault, cluster: &mut Cluster) {
        tracing::info!("{span}: {fault:?}");
        self.begin(&fault, cluster);
        cluster.log.lock().faults.push((span, fault.clone()));
        self.active.push((span, fault));
        self.impose(cluster);
    }

    fn faults(&self) -> impl Iterator<Item = &Fault> {
        self.active.iter().map(|(_, fault)| fault)
    }

    fn any(&mut self, cluster: &Cluster, role: Role) -> NodeName {
        pick(&mut self.rng, &cluster.names(|member| member.role == role))
    }

    /// Any node, and often the leader or a collector.
    fn victim(&mut self, cluster: &Cluster) -> Member {
        let aim = if self.climate == Climate::RoughExport && self.rng.random_bool(0.6) {
            Some(self.any(cluster, Role::Collector))
        } else {
            cluster.leader().filter(|_| self.rng.random_bool(0.2))
        };
        let aim = cluster.members.iter().find(|member| Some(&member.name) == aim.as_ref());
        aim.cloned().unwrap_or_else(|| pick(&mut self.rng, &cluster.members))
    }

    fn draw(&mut self, cluster: &Cluster) -> Fault {
        let victim = self.victim(cluster);
        let group = cluster.names(|member| (member.role, member.shard) == (victim.role, victim.shard));
        let (node, mut others) = (victim.name.clone(), cluster.names(|member| *member != victim));
        let lost_disk = self.lost_disk(cluster, &victim, &group);
        let rng = &mut self.rng;
        others.shuffle(rng);
        let power_cut = rng.random();
        match pick(rng, &self.kinds) {
            Kind::Crash => Fault::Crash { nodes: vec![node], power_cut, first_disk: Disk::Intact },
            Kind::LostDisk => Fault::Crash { nodes: vec![node], power_cut, first_disk: lost_disk },
            Kind::TornWrite => Fault::Crash { nodes: vec![node], power_cut: true, first_disk: Disk::Torn },
            Kind::Blackout => {
                let everywhere = rng.random_bool(0.3);
                let others = others.into_iter().filter(|other| everywhere || group.contains(other));
                let nodes = [node].into_iter().chain(others).collect();
                Fault::Crash { nodes, power_cut, first_disk: pick(rng, &[Disk::Intact, lost_disk]) }
            }
            Kind::Pause => Fault::Pause(node),
            Kind::Isolation => Fault::Partition(vec![node]),
            Kind::Partition => {
                others.truncate(rng.random_range(1..=others.len() / 2));
                Fault::Partition([node].into_iter().chain(others).collect())
            }
            Kind::Cut => Fault::Cut { from: node, to: others.remove(0) },
            Kind::Weather => {
                let [delay, jitter] = [100, 200].map(|most| Duration::from_millis(rng.random_range(0..most)));
                Fault::Weather(Conditions { delay, jitter, loss: pick(rng, &[0.0, 0.01, 0.1]) })
            }
            Kind::Datagrams => Fault::Datagrams(DatagramFaults {
                loss: pick(rng, &[0.0, 0.0, 0.01, 0.2]),
                duplication: pick(rng, &[0.0, 0.05, 1.0]),
                reordering: pick(rng, &[0.0, 0.1]),
            }),
            Kind::BadDisk if rng.random() => Fault::FullDisk(node),
            Kind::BadDisk => Fault::SlowDisk(node, Duration::from_millis(rng.random_range(5..1500))),
            Kind::Clock => {
                let node = if victim.role == Role::Controller { self.bad_clock.clone() } else { node };
                let sign = pick(rng, &[-1, 1]);
                match rng.random() {
                    true => Fault::ClockJump(node, sign * pick(rng, &[40, 300, 5000, 40 * 86_400_000])),
                    false => Fault::ClockDrift(node, sign * rng.random_range(20..200)),
                }
            }
            Kind::Reload => Fault::Reload { add_shard: self.plan.shards < 3 && rng.random() },
        }
    }

    /// What may become of a node's disk now.
    fn lost_disk(&mut self, cluster: &Cluster, victim: &Member, group: &[NodeName]) -> Disk {
        let (record, now) = (cluster.log.lock(), cluster.world.now());
        let last_loss = record.faults.iter().rfind(|(_, fault)| {
            matches!(fault, Fault::Crash { nodes, first_disk: Disk::Wiped | Disk::OldCopy, .. }
                if group.contains(&nodes[0]))
        });
        let is_whole = |from: Time| {
            let span = Span::at(from).widened(0, REPAIR_MS);
            span.to <= now
                && !record.is_congested(span)
                && group
                    .iter()
                    .all(|name| record.is_reachable(name, span) && record.has_good_disk(name, span))
        };
        let is_repaired = matches!(victim.role, Role::Collector | Role::Enforcer)
            || last_loss.is_none_or(|(span, _)| (span.to.0..now.0).step_by(1000).map(Time).any(is_whole));
        if is_repaired { pick(&mut self.rng, &[Disk::Wiped, Disk::OldCopy]) } else { Disk::Intact }
    }

    /// The part of a fault that happens once.
    fn begin(&mut self, fault: &Fault, cluster: &mut Cluster) {
        match fault {
            Fault::Crash { nodes, first_disk: disk @ (Disk::Wiped | Disk::OldCopy), .. } => {
                let backups = self.backups.get(&nodes[0]).filter(|_| *disk == Disk::OldCopy);
                let image = backups.map(|backups| pick(&mut self.rng, backups));
                cluster.world.restore_disk(&nodes[0], image.unwrap_or_default());
            }
            Fault::ClockJump(name, by_ms) => cluster.world.step_clock(name, *by_ms),
            Fault::Reload { add_shard: false } if self.climate == Climate::Pieces => {
                let (controller, places) =
                    (self.any(cluster, Role::Controller), places(&self.plan, &mut self.rng));
                cluster.request(&controller, |api| async move {
                    let Some(plans) = api.controller.plans() else { return };
                    drop(api.controller.move_rows(plans.newest().version, places).await);
                });
            }
            Fault::Reload { add_shard } => {
                let mut rows = self.plan.customers.rows().to_vec();
                let prefix = format!("100.64.{}.0/24", rows.len()).parse().expect("there are few rows");
                rows.push(Row { customer: "newcomer".into(), prefix, ..rows[0].clone() });
                self.plan.customers = rows.into();
                if *add_shard {
                    replicas(self.plan.shards).into_iter().for_each(|member| cluster.add(member));
                    (self.plan.shards, self.plan.members) =
                        (self.plan.shards + 1, cluster.members.clone().into());
                }
                self.next_reload = Some(cluster.world.now());
            }
            _ => {}
        }
    }

    /// Puts the network and every machine in the state that the active faults ask for.
    fn impose(&self, cluster: &mut Cluster) {
        let (world, names) = (cluster.world.clone(), cluster.names(|_| true));
        world.heal();
        world.set_conditions(self.network);
        for name in &names {
            world.set_disk_full(name, false);
            world.set_disk_latency(name, Duration::from_millis(1));
            world.set_drift(name, 0);
        }
        for fault in self.faults() {
            match fault {
                Fault::Crash { nodes, power_cut: true, .. } => {
                    nodes.iter().for_each(|name| world.isolate(name))
                }
                Fault::Partition(side) => {
                    for outside in names.iter().filter(|name| !side.contains(name)) {
                        side.iter().for_each(|inside| world.cut(inside, outside));
                        side.iter().for_each(|inside| world.cut(outside, inside));
                    }
                }
                Fault::Cut { from, to } => world.cut(from, to),
                Fault::Weather(conditions) => world.set_conditions(*conditions),
                Fault::FullDisk(name) => world.set_disk_full(name, true),
                Fault::SlowDisk(name, latency) => world.set_disk_latency(name, *latency),
                Fault::ClockDrift(name, ppm) => world.set_drift(name, *ppm),
                _ => {}
            }
        }
        for name in &names {
            let is_down =
                self.faults().any(|fault| matches!(fault, Fault::Crash { .. }) && fault.disables(name));
            let is_paused =
                self.faults().any(|fault| matches!(fault, Fault::Pause(_)) && fault.disables(name));
            cluster.set_running(name, !is_down);
            world.processor(name).set_paused(is_paused);
        }
    }
}

/// When faults begin, the last one first.
fn moments(script: &Script, rng: &mut StdRng) -> Vec<Time> {
    let stormy = script.routers_start.plus_ms(3000).0..script.calm.plus_ms(-LAST_FAULT_MS).0;
    let count = if matches!(script.climate, Climate::Mixed | Climate::Pieces | Climate::Services) {
        pick(rng, &[0, 1, 3, 6, 12, 24])
    } else {
        24
    };
    let mut moments: Vec<_> = (0..count).map(|_| Time(rng.random_range(stormy.clone()))).collect();
    for (_, flood) in script.attacks() {
        if rng.random_bool(0.3) {
            moments.push(script.span_of(flood).from.plus_ms(rng.random_range(-500..1000)));
        }
    }
    for minute in 1..=3 {
        let end = Time::start_of((script.boot.epoch() / 60 + minute) * 60);
        moments.extend((0..rng.random_range(0..3)).map(|_| end.plus_ms(rng.random_range(1000..9000))));
    }
    moments.retain(|moment| stormy.contains(&moment.0));
    moments.sort_by(|a, b| b.cmp(a));
    moments
}
