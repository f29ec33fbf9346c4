//! A cluster of real processes, and the things that can be done to one.
//!
//! A scenario's cluster lives in the namespaces that the suite made for it. Each node runs under a group id of its
//! own, which is how the packet filter tells whose connection is whose on one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs::{self, File};
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

const FIRST_GROUP: u32 = 50_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Node {
    pub name: String,
    pub role: String,
    pub http: String,
    pub data_dir: PathBuf,
    pub flows: Option<String>,
    pub shard: Option<usize>,
    #[serde(default)]
    pub place: Place,
}

/// What `floodwall.toml` says of a node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Place {
    pub host: String,
    #[serde(default)]
    pub site: String,
    pub peer_port: Option<u16>,
}

/// The disk on which a node starts again.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(crate) enum Disk {
    Own,
    Old,
    Empty,
    /// Every file is there, and holds rubbish.
    Damaged,
}

#[derive(Deserialize)]
struct Settings {
    node: Vec<Placed>,
}

#[derive(Deserialize)]
struct Placed {
    name: String,
    #[serde(flatten)]
    place: Place,
}

pub(crate) struct Cluster {
    pub binary: PathBuf,
    folder: PathBuf,
    pub nodes: Vec<Node>,
    pub token: String,
    logs: PathBuf,
    running: BTreeMap<String, Child>,
    /// Senders and receivers between which packets are lost.
    cuts: BTreeSet<(String, String)>,
}

pub(crate) fn output(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

pub(crate) fn ip(words: &str) -> Result<()> {
    output(Command::new("ip").args(words.split(' '))).map(drop)
}

pub(crate) fn resolve(address: impl ToSocketAddrs) -> Result<SocketAddr> {
    address.to_socket_addrs()?.find(SocketAddr::is_ipv4).context("a host has no IPv4 address")
}

/// Where each collector takes flows.
pub(crate) fn flow_addresses(nodes: &[Node]) -> Result<Vec<SocketAddr>> {
    nodes.iter().filter_map(|node| node.flows.as_ref()).map(resolve).collect()
}

/// Replaces the first `old` in the `floodwall.toml` of `dir`.
pub(crate) fn edit_settings(dir: &Path, old: &str, new: &str) -> Result<()> {
    let path = dir.join("floodwall.toml");
    let settings = fs::read_to_string(&path)?;
    ensure!(settings.contains(old), "floodwall.toml has no `{old}`");
    Ok(fs::write(path, settings.replacen(old, new, 1))?)
}

/// The nodes of the cluster in `dir`.
pub(crate) fn nodes(binary: &Path, dir: &Path) -> Result<Vec<Node>> {
    let mut nodes: Vec<Node> =
        serde_json::from_str(&output(Command::new(binary).arg("nodes").arg(dir).arg("--json"))?)?;
    let settings: Settings = toml::from_str(&fs::read_to_string(dir.join("floodwall.toml"))?)?;
    for Placed { name, place } in settings.node {
        nodes
            .iter_mut()
            .find(|node| node.name == name)
            .with_context(|| format!("{name} is not listed"))?
            .place = place;
    }
    Ok(nodes)
}

/// Replaces the packet filter's table called `name`, by way of a file in `folder`.
pub(crate) fn load_filter(folder: &Path, name: &str, chains: &str) -> Result<()> {
    let path = folder.join("cuts.nft");
    fs::write(&path, format!("table ip {name}\ndelete table ip {name}\ntable ip {name} {{\n{chains}\n}}\n"))?;
    output(Command::new("nft").arg("-f").arg(path)).map(drop)
}

impl Cluster {
    /// The cluster, or one host's bundle of it, in the folder `cluster` of `folder`. No node runs yet.
    pub(crate) fn open(binary: &Path, folder: &Path, logs: &Path) -> Result<Self> {
        for part in [logs, &folder.join("skew"), &folder.join("copies")] {
            fs::create_dir_all(part)?;
        }
        Ok(Self {
            binary: binary.into(),
            folder: folder.into(),
            nodes: nodes(binary, &folder.join("cluster"))?,
            token: String::new(),
            logs: logs.into(),
            running: BTreeMap::new(),
            cuts: BTreeSet::new(),
        })
    }

    pub(crate) fn init(binary: &Path, folder: &Path, plan: &Plan) -> Result<Self> {
        ip("link set lo up")?;
        let (dir, customers) = (folder.join("cluster"), folder.join("customers.csv"));
        fs::write(&customers, plan.customers.csv())?;
        let sizes = [
            ("collectors", plan.collectors),
            ("shards", plan.shards),
            ("enforcers", plan.enforcers),
            ("controllers", plan.controllers),
        ];
        let mut sizes = sizes.map(|(role, count)| format!("--{role}={count}")).to_vec();
        if let Some(inventory) = &plan.inventory {
            fs::write(folder.join("hosts.toml"), inventory)?;
            sizes = vec![format!("--inventory={}", folder.join("hosts.toml").display())];
        }
        output(Command::new(binary).arg("init").arg(&dir).arg("--customers").arg(customers).args(sizes))?;
        let mut cluster = Self::open(binary, folder, &folder.join("logs"))?;
        cluster.token = output(&mut cluster.command("token"))?.trim().into();
        cluster.filter_packets()?;
        // Rows without limits of their own go by the defaults, which block only once they are stated.
        let stated = fs::read_to_string(dir.join("floodwall.toml"))?;
        for key in ["host_pps", "host_bps", "subnet_pps", "subnet_bps", "prefix_pps", "prefix_bps"] {
            if !stated.contains(&format!("\n{key} =")) {
                cluster.edit_settings(&format!("# {key} ="), &format!("{key} ="))?;
            }
        }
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
        edit_settings(&self.folder.join("cluster"), old, new)
    }

    pub(crate) fn read_nodes(&mut self) -> Result<()> {
        self.nodes = nodes(&self.binary, &self.folder.join("cluster"))?;
        self.filter_packets()
    }

    pub(crate) fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).unwrap_or_else(|| panic!("no node is called {name}"))
    }

    /// The names that start with `prefix`.
    pub(crate) fn names(&self, prefix: &str) -> Vec<String> {
        self.nodes.iter().map(|node| node.name.clone()).filter(|name| name.starts_with(prefix)).collect()
    }

    pub(crate) fn group(&self, name: &str) -> u32 {
        FIRST_GROUP + self.nodes.iter().take_while(|node| node.name != name).count() as u32
    }

    pub(crate) fn start(&mut self, name: &str) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.logs.join(format!("{name}.log")))?;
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

    fn wipe(&self, name: &str) -> Result<()> {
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

    pub(crate) fn has_copy(&self, name: &str) -> bool {
        self.folder.join("copies").join(name).exists()
    }

    pub(crate) fn change_disk(&self, name: &str, disk: Disk) -> Result<()> {
        if disk == Disk::Damaged {
            for file in fs::read_dir(&self.node(name).data_dir)? {
                let file = file?;
                fs::write(file.path(), vec![0x5a; file.metadata()?.len() as usize])?;
            }
        } else if disk != Disk::Own {
            self.wipe(name)?;
        }
        if disk == Disk::Old {
            let copy = self.folder.join("copies").join(name);
            output(Command::new("cp").arg("-aT").arg(copy).arg(&self.node(name).data_dir))?;
        }
        Ok(())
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

    /// Drops on arrival, so that senders see no error.
    fn filter_packets(&self) -> Result<()> {
        let mut drops = String::new();
        for (sender, receiver) in &self.cuts {
            for (client, server, side) in [(sender, receiver, "dport"), (receiver, sender, "sport")] {
                if let Some(port) = self.node(server).place.peer_port {
                    writeln!(drops, "tcp {side} {port} ct mark {} drop", self.group(client))?;
                }
            }
        }
        let arrived = format!(
            "chain arrived {{ type filter hook input priority 0; meta l4proto udp accept\n{drops}\n}}"
        );
        load_filter(&self.folder, "cuts", &(self.marking_chains() + &arrived))
    }

    /// Chains that mark each connection with the group that opened it.
    pub(crate) fn marking_chains(&self) -> String {
        let groups = (FIRST_GROUP..).take(self.nodes.len());
        let marks = groups.map(|group| format!("{group} : {group}")).collect::<Vec<_>>().join(", ");
        format!(
            "chain flows {{ type filter hook output priority raw; meta l4proto udp notrack; }}
            chain opened {{ type filter hook output priority 0
                tcp flags == syn ct mark set meta skgid map {{ {marks} }}; }}\n"
        )
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
    }
}
