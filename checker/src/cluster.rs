//! A cluster of real processes, and the things that can be done to one.
//!
//! It lives in the network, mount and process namespaces that the suite made for this run. Each node runs under
//! a group id of its own, which is how the packet filter tells whose connection is whose on one loopback.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;

use crate::plan::Plan;

const FIRST_GROUP: u32 = 50_000;

#[derive(Clone, Deserialize)]
pub(crate) struct Node {
    pub name: String,
    pub role: String,
    pub http: String,
    pub data_dir: PathBuf,
    pub flows: Option<SocketAddr>,
    pub shard: Option<usize>,
}

#[derive(Deserialize)]
struct Settings {
    node: Vec<Ports>,
}

#[derive(Deserialize)]
struct Ports {
    name: String,
    peer_port: Option<u16>,
}

pub(crate) struct Cluster {
    binary: PathBuf,
    folder: PathBuf,
    pub nodes: Vec<Node>,
    pub token: String,
    peer_ports: BTreeMap<String, u16>,
    running: BTreeMap<String, Child>,
    /// Senders and receivers between which packets are lost.
    cuts: BTreeSet<(String, String)>,
}

pub(crate) fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

impl Cluster {
    pub(crate) fn init(binary: &Path, folder: &Path, plan: &Plan) -> Result<Self> {
        output(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        for part in ["logs", "skew", "copies"] {
            fs::create_dir_all(folder.join(part))?;
        }
        let (dir, customers) = (folder.join("cluster"), folder.join("customers.csv"));
        fs::write(&customers, plan.customers.csv())?;
        let sizes = [("collectors", plan.collectors), ("shards", plan.shards), ("enforcers", plan.enforcers)];
        let sizes = sizes.map(|(role, count)| format!("--{role}={count}"));
        output(Command::new(binary).arg("init").arg(&dir).arg("--customers").arg(customers).args(sizes))?;
        let mut cluster = Self {
            binary: binary.into(),
            folder: folder.into(),
            nodes: Vec::new(),
            token: String::new(),
            peer_ports: BTreeMap::new(),
            running: BTreeMap::new(),
            cuts: BTreeSet::new(),
        };
        cluster.token = output(&mut cluster.command("token"))?.trim().into();
        cluster.read_nodes()?;
        for (old, new) in &plan.settings {
            cluster.edit_settings(old, new)?;
        }
        for name in &plan.small_disks {
            let disk = &cluster.node(name).data_dir;
            fs::create_dir_all(disk)?;
            output(Command::new("mount").args(["-t", "tmpfs", "-o", "size=32m", "disk"]).arg(disk))?;
        }
        for (name, error_ms) in &plan.skews {
            cluster.skew(name, *error_ms)?;
        }
        Ok(cluster)
    }

    /// `floodwall VERB DIR`.
    pub(crate) fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.arg(verb).arg(self.folder.join("cluster")).stdin(Stdio::null());
        command
    }

    pub(crate) fn edit_settings(&self, old: &str, new: &str) -> Result<()> {
        let path = self.folder.join("cluster/floodwall.toml");
        let settings = fs::read_to_string(&path)?;
        ensure!(settings.contains(old), "floodwall.toml has no `{old}`");
        Ok(fs::write(path, settings.replacen(old, new, 1))?)
    }

    pub(crate) fn read_nodes(&mut self) -> Result<()> {
        self.nodes = serde_json::from_str(&output(self.command("nodes").arg("--json"))?)?;
        let settings: Settings =
            toml::from_str(&fs::read_to_string(self.folder.join("cluster/floodwall.toml"))?)?;
        self.peer_ports =
            settings.node.into_iter().filter_map(|node| Some((node.name, node.peer_port?))).collect();
        self.filter_packets()
    }

    pub(crate) fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).unwrap_or_else(|| panic!("no node is called {name}"))
    }

    /// The names that start with `prefix`.
    pub(crate) fn names(&self, prefix: &str) -> Vec<String> {
        self.nodes.iter().map(|node| node.name.clone()).filter(|name| name.starts_with(prefix)).collect()
    }

    fn group(&self, name: &str) -> u32 {
        FIRST_GROUP + self.nodes.iter().take_while(|node| node.name != name).count() as u32
    }

    pub(crate) fn start(&mut self, name: &str) -> Result<()> {
        let log =
            File::options().create(true).append(true).open(self.folder.join(format!("logs/{name}.log")))?;
        let mut command = self.command("run");
        command.arg(name).gid(self.group(name));
        command.env("FLOODWALL_CLOCK_SKEW_DIR", self.folder.join("skew"));
        let child = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        self.running.insert(name.into(), child);
        Ok(())
    }

    pub(crate) fn kill(&mut self, name: &str) -> Result<()> {
        let mut child = self.running.remove(name).with_context(|| format!("{name} is not running"))?;
        if let Some(status) = child.try_wait()? {
            bail!("{name} ended by itself, with {status}");
        }
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    pub(crate) fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.running[name].id() as i32), signal)?)
    }

    /// Stops every node, and describes those that had ended by themselves.
    pub(crate) fn stop(&mut self) -> Vec<String> {
        let names: Vec<String> = self.running.keys().cloned().collect();
        names.iter().filter_map(|name| self.kill(name).err()).map(|error| error.to_string()).collect()
    }

    /// A node's CPU seconds so far, and its resident MiB.
    pub(crate) fn usage(&self, name: &str) -> Result<(f64, f64)> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.running[name].id()))?;
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let fields: Vec<f64> =
            after_name.split_whitespace().map(|field| field.parse().unwrap_or(0.0)).collect();
        Ok(((fields[11] + fields[12]) / 100.0, fields[21] / 256.0))
    }

    pub(crate) fn skew(&self, name: &str, error_ms: i64) -> Result<()> {
        let draft = self.folder.join("skew.draft");
        fs::write(&draft, error_ms.to_string())?;
        Ok(fs::rename(draft, self.folder.join("skew").join(name))?)
    }

    pub(crate) fn wipe(&self, name: &str) -> Result<()> {
        let data = &self.node(name).data_dir;
        if data.exists() {
            fs::remove_dir_all(data)?;
        }
        Ok(())
    }

    /// Copies a running node's data folder as a snapshot would, by holding the node still meanwhile.
    pub(crate) fn copy_disk(&self, name: &str) -> Result<()> {
        let copy = self.folder.join("copies").join(name);
        self.signal(name, Signal::SIGSTOP)?;
        output(Command::new("cp").arg("-aT").arg(&self.node(name).data_dir).arg(copy))?;
        self.signal(name, Signal::SIGCONT)
    }

    pub(crate) fn restore_disk(&self, name: &str) -> Result<()> {
        self.wipe(name)?;
        let copy = self.folder.join("copies").join(name);
        output(Command::new("cp").arg("-aT").arg(copy).arg(&self.node(name).data_dir)).map(drop)
    }

    /// Takes all the room that is left on one of the plan's small disks, or gives it back.
    pub(crate) fn fill_disk(&self, name: &str, full: bool) -> Result<()> {
        let ballast = self.node(name).data_dir.join("ballast");
        if !full {
            return Ok(fs::remove_file(ballast)?);
        }
        ensure!(fs::write(ballast, vec![1; 33 << 20]).is_err(), "{name} is not on a small disk");
        Ok(())
    }

    pub(crate) fn cut(&mut self, senders: &[String], receivers: &[String]) -> Result<()> {
        for sender in senders {
            self.cuts.extend(receivers.iter().map(|receiver| (sender.clone(), receiver.clone())));
        }
        self.filter_packets()
    }

    pub(crate) fn heal(&mut self, name: &str) -> Result<()> {
        self.cuts.retain(|(sender, receiver)| sender != name && receiver != name);
        self.filter_packets()
    }

    /// Marks each connection with the group that opened it, and drops on arrival, so that senders see no error.
    fn filter_packets(&self) -> Result<()> {
        let mut drops = String::new();
        for (sender, receiver) in &self.cuts {
            for (client, server, side) in [(sender, receiver, "dport"), (receiver, sender, "sport")] {
                if let Some(port) = self.peer_ports.get(server) {
                    writeln!(drops, "tcp {side} {port} ct mark {} drop", self.group(client))?;
                }
            }
        }
        let groups = (FIRST_GROUP..).take(self.nodes.len());
        let marks = groups.map(|group| format!("{group} : {group}")).collect::<Vec<_>>().join(", ");
        let rules = format!(
            "table ip cuts
            delete table ip cuts
            table ip cuts {{
                chain flows {{ type filter hook output priority raw; meta l4proto udp notrack; }}
                chain opened {{ type filter hook output priority 0
                    tcp flags == syn ct mark set meta skgid map {{ {marks} }}; }}
                chain arrived {{ type filter hook input priority 0; meta l4proto udp accept\n{drops}\n}}
            }}\n"
        );
        let path = self.folder.join("cuts.nft");
        fs::write(&path, rules)?;
        output(Command::new("nft").arg("-f").arg(path)).map(drop)
    }
}
