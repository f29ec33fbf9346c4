//! One machine's part: its nodes, the routers of its collectors, and the seeded faults that fall on its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::Scope;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use super::events::{Event, Writer};
use super::workload::{self, CATCHING_UP, Planned};
use super::{Setup, stages};
use crate::api::Api;
use crate::check::Kind;
use crate::cluster::{Cluster, Disk, Node, flow_addresses, load_filter, output, resolve};
use crate::record::{Clock, Harm};
use crate::routers;
use crate::scenarios::soak::Trouble;

/// The records a second for which the routers get another thread.
const THREAD_RATE: usize = 250_000;
/// When the disks that will be rolled back are copied.
const COPYING: f64 = 3.0;
const USAGE_EVERY: usize = 10;
/// A node that has not caught up in this time is taken never to.
const GIVEN_UP: f64 = 90.0;

#[derive(clap::Args)]
pub(crate) struct Options {
    floodwall: PathBuf,
    dir: PathBuf,
    /// This machine's address in the inventory.
    #[arg(long)]
    host: String,
    /// The Unix second at which traffic starts. Leave the nodes half a minute to meet.
    #[arg(long)]
    start: i64,
    /// The folder for the nodes' data.
    #[arg(long)]
    work: PathBuf,
    /// The folder for its record and the nodes' logs, which should outlive a power cut.
    #[arg(long)]
    out: PathBuf,
}

enum Action<'a> {
    CopyDisk(&'a Node),
    Begin(&'a Planned<'a>),
    Undo(&'a Planned<'a>),
    Measure,
}

struct Host<'a> {
    options: &'a Options,
    nodes: &'a [&'a Node],
    cluster: Cluster,
    clock: Clock,
    until: f64,
    api: Api,
    record: &'a Writer,
    skews: BTreeMap<&'a str, i64>,
    /// The nodes that are cut off, and whether from sending and from receiving.
    cuts: BTreeMap<&'a str, (bool, bool)>,
    down: BTreeSet<&'a str>,
    /// When each node was last measured, and its CPU seconds then.
    measured: BTreeMap<&'a str, (f64, f64)>,
}

pub(super) fn play(options: &Options) -> Result<()> {
    let (setup, clock) = (Setup::read(&options.dir)?, Clock { origin: options.start });
    let is_mine = |node: &Node| node.place.host == options.host;
    let nodes: Vec<&Node> = setup.nodes.iter().filter(|node| is_mine(node)).collect();
    ensure!(!nodes.is_empty(), "the inventory has no node on {}", options.host);
    let (plan, record) = (setup.plan(), &Writer::append(&options.out)?);
    let faults: Vec<_> = workload::faults(&setup).into_iter().chain(stages::restarts(&setup)).collect();
    let (collectors, addresses): (Vec<_>, _) =
        (setup.role("collector").collect(), flow_addresses(&setup.nodes)?);
    let routers: Vec<usize> = (0..plan.routers.len())
        .filter(|&index| is_mine(collectors[plan.routers[index].collectors[0]]))
        .collect();
    let mut host = Host {
        options,
        nodes: &nodes,
        cluster: unpack(options)?,
        clock,
        until: plan.seconds,
        api: setup.api()?,
        record,
        skews: workload::skews(&setup),
        cuts: BTreeMap::new(),
        down: BTreeSet::new(),
        measured: BTreeMap::new(),
    };
    let from = (clock.now().ceil() as i64 + 1).max(0);
    let parts = setup.load.rate as usize * routers.len() / plan.routers.len() / THREAD_RATE + 1;
    std::thread::scope(|scope| {
        let play = |part| {
            let mine: Vec<usize> = routers.iter().copied().skip(part).step_by(parts).collect();
            let (plan, addresses) = (&plan, &addresses);
            let tell = |played| record.write(&Event::Played(played));
            scope.spawn(move || routers::play(plan, addresses, clock, &mine, from, tell))
        };
        let threads: Vec<_> = (0..parts).map(play).collect();
        // The truth has all of a router's traffic, so no collector may listen before its routers send.
        if from > 0 {
            clock.sleep_until(from as f64);
        }
        if let Err(error) = host.run(&faults, scope) {
            record.finding(
                Kind::Vacuous,
                "every host plays its part",
                format!("{}: {error:#}", options.host),
            );
        }
        threads.into_iter().try_for_each(|thread| thread.join().ok().context("a router panicked")?)
    })?;
    // The observer's last requests are still on their way.
    clock.sleep_until(plan.seconds + 5.0);
    for crash in host.cluster.stop() {
        record.finding(Kind::Wrong, "no node crashes", crash);
    }
    record.write(&Event::Finished { host: Some(options.host.clone()) });
    Ok(())
}

/// Puts this host's bundle in the working folder, beside any data that is there already.
fn unpack(options: &Options) -> Result<Cluster> {
    fs::create_dir_all(&options.work)?;
    let (work, bundle) =
        (options.work.canonicalize()?, options.dir.join("cluster/hosts").join(&options.host));
    output(Command::new("cp").arg("-aT").arg(bundle).arg(work.join("cluster")))?;
    Cluster::open(&options.floodwall.canonicalize()?, &work, &options.out.join("logs"))
}

fn sync(folder: &Path) -> Result<()> {
    output(Command::new("sync").arg("--file-system").arg(folder)).map(drop)
}

impl<'a> Host<'a> {
    fn run<'scope>(&mut self, faults: &'a [Planned<'a>], scope: &'scope Scope<'scope, '_>) -> Result<()>
    where
        'a: 'scope,
    {
        self.filter_packets()?;
        for node in self.nodes {
            self.cluster.skew(&node.name, self.skews[node.name.as_str()])?;
            self.cluster.start(&node.name)?;
        }
        let (host, now) = (self.options.host.clone(), self.clock.now());
        self.record.write(&Event::Playing { host, origin: self.clock.origin, at: now });
        if now > 0.0 {
            self.nodes.iter().for_each(|node| self.expect_back(node, "a start of its host".into(), scope));
        }
        for (time, action) in self.agenda(faults, now) {
            self.clock.sleep_until(time);
            match action {
                Action::CopyDisk(node) => {
                    self.cluster.copy_disk(&node.name)?;
                    sync(&self.options.work)?;
                }
                Action::Begin(fault) => self.begin(fault)?,
                Action::Undo(fault) => {
                    self.undo(fault)?;
                    self.expect_back(fault.node, format!("{:?}", fault.trouble), scope);
                }
                Action::Measure => self.measure()?,
            }
        }
        Ok(())
    }

    /// What is left to do here after `now`, in order.
    fn agenda(&self, faults: &'a [Planned<'a>], now: f64) -> Vec<(f64, Action<'a>)> {
        let (mut agenda, mut copied) = (Vec::new(), BTreeSet::new());
        for fault in faults.iter().filter(|f| f.node.place.host == self.options.host && f.during.start > now)
        {
            agenda.extend([
                (fault.during.start, Action::Begin(fault)),
                (fault.during.end, Action::Undo(fault)),
            ]);
            let name = &fault.node.name;
            if fault.trouble == Trouble::Restart(Disk::Old)
                && !self.cluster.has_copy(name)
                && copied.insert(name)
            {
                agenda.push((
                    (now.max(0.0) + COPYING).min(fault.during.start - 0.1),
                    Action::CopyDisk(fault.node),
                ));
            }
        }
        let times = (0..self.until as usize).step_by(USAGE_EVERY).map(|second| second as f64);
        agenda.extend(times.filter(|&time| time > now).map(|time| (time, Action::Measure)));
        agenda.sort_by(|a, b| a.0.total_cmp(&b.0));
        agenda
    }

    fn begin(&mut self, fault: &'a Planned) -> Result<()> {
        let name = fault.node.name.as_str();
        let (record, at) = (self.record, self.clock.now());
        let harmed = |harm| {
            record.write(&Event::Harmed { node: name.into(), harm, how: format!("{:?}", fault.trouble), at });
        };
        match fault.trouble {
            Trouble::Restart(_) => {
                harmed(Harm::Down);
                self.down.insert(name);
                self.measured.remove(name);
                if let Err(crash) = self.cluster.kill(name) {
                    record.finding(Kind::Wrong, "no node crashes", crash.to_string());
                }
                Ok(())
            }
            Trouble::Pause => {
                harmed(Harm::Paused);
                self.cluster.signal(name, Signal::SIGSTOP)
            }
            Trouble::Cut { sending, receiving } => {
                harmed(Harm::Cut);
                self.cuts.insert(name, (sending, receiving));
                self.filter_packets()
            }
            // It is not recorded as a fault, since it excuses nothing.
            Trouble::ClockStep(error_ms) => self.cluster.skew(name, error_ms),
        }
    }

    fn undo(&mut self, fault: &Planned) -> Result<()> {
        let name = fault.node.name.as_str();
        match fault.trouble {
            Trouble::Restart(disk) => {
                self.cluster.change_disk(name, disk)?;
                self.cluster.start(name)?;
                self.down.remove(name);
            }
            Trouble::Pause => self.cluster.signal(name, Signal::SIGCONT)?,
            Trouble::Cut { .. } => {
                self.cuts.remove(name);
                self.filter_packets()?;
            }
            Trouble::ClockStep(_) => return self.cluster.skew(name, self.skews[name]),
        }
        self.record.write(&Event::Mended { node: name.into(), at: self.clock.now() });
        Ok(())
    }

    fn expect_back<'scope>(&self, node: &'a Node, after: String, scope: &'scope Scope<'scope, '_>)
    where
        'a: 'scope,
    {
        let (api, clock, record) = (self.api.clone(), self.clock, self.record);
        let (began, url) = (clock.now(), format!("{}/healthz", node.http));
        let until = self.until.min(began + GIVEN_UP);
        scope.spawn(move || {
            let mut failed = began;
            while failed < until {
                let asked = clock.now();
                if matches!(api.send("GET", &url, None), Ok((200, _))) {
                    break;
                }
                failed = asked;
                clock.sleep_until(asked + 0.25);
            }
            record.write(&Event::Returned(began..clock.now()));
            if failed > began + CATCHING_UP {
                let kind = if failed < until { Kind::Late } else { Kind::Wrong };
                let evidence =
                    format!("{} did not serve from {began:.2} to {failed:.2}, after {after}", node.name);
                record.finding(kind, "a node comes back by itself", evidence);
            }
        });
    }

    fn measure(&mut self) -> Result<()> {
        for name in self.nodes.iter().map(|node| node.name.as_str()).filter(|name| !self.down.contains(name))
        {
            let (now, (cpu, mib)) = (self.clock.now(), self.cluster.usage(name)?);
            if let Some((then, before)) = self.measured.insert(name, (now, cpu)) {
                self.record.write(&Event::Usage {
                    node: name.into(),
                    during: then..now,
                    cpu: cpu - before,
                    mib,
                });
            }
        }
        Ok(())
    }

    /// Drops a cut node's packets at this machine, on the connections that it opened and on its peer port.
    fn filter_packets(&self) -> Result<()> {
        let address = resolve((self.options.host.as_str(), 0))?.ip();
        let (mut leaving, mut arriving) = (String::new(), String::new());
        for (name, &(sending, receiving)) in &self.cuts {
            let sides = [(sending, &mut leaving, "original", "s"), (receiving, &mut arriving, "reply", "d")];
            for (_, drops, direction, end) in sides.into_iter().filter(|side| side.0) {
                writeln!(drops, "ct mark {} ct direction {direction} drop", self.cluster.group(name))?;
                if let Some(port) = self.cluster.node(name).place.peer_port {
                    writeln!(drops, "ip {end}addr {address} tcp {end}port {port} drop")?;
                }
            }
        }
        let chains = format!(
            "{}chain leaving {{ type filter hook postrouting priority 0\n{leaving}\n}}
            chain arriving {{ type filter hook input priority 0\n{arriving}\n}}",
            self.cluster.marking_chains()
        );
        load_filter(&self.options.work, &format!("checker-{address}"), &chains)
    }
}
