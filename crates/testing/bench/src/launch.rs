//! A cluster on this machine, in a folder of its own, with each node a child process.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use floodwall_ports::Ports;
use floodwall_traffic::World;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use ureq::Agent;

use crate::api::command;
use crate::{Api, Sizes};

const START_TIMEOUT: Duration = Duration::from_secs(90);
const STOP_TIMEOUT: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(25);
const PORTS_A_NODE: u32 = 4;
/// Tells a node to end when the thread that started it does.
const PARENT_VARIABLE: &str = "FLOODWALL_PARENT";
/// Real routers have processors of their own. From this many records a second on, simulated ones would wait for the nodes,
/// and seem to stall. So the nodes then run at a lower priority.
const HEAVY_RECORDS: u64 = 1_000_000;
const NICE: [&str; 2] = ["-n", "10"];

/// Dropping it kills the nodes and removes the folder. Nodes also die with the thread that started them.
pub struct LocalCluster {
    binary: PathBuf,
    yields_to_routers: bool,
    children: BTreeMap<String, Child>,
    folder: TempDir,
    _ports: Ports,
}

impl LocalCluster {
    /// Writes the configuration for a world's customers, in a temporary folder. No node runs yet.
    pub fn init(binary: &Path, world: &World, sizes: Sizes) -> Result<Self> {
        let Sizes { collectors, shards, enforcers } = sizes;
        let ports = (3 + u64::from(collectors) + 3 * u64::from(shards) + u64::from(enforcers))
            * u64::from(PORTS_A_NODE);
        ensure!(ports <= 10_000, "that is too many nodes for one machine's ports");
        let ports = Ports::reserve(ports as u16);
        let folder = tempfile::Builder::new().prefix("floodwall-").tempdir()?;
        let customers = folder.path().join("customers.csv");
        fs::write(&customers, world.customer_csv())?;
        let numbers = format!(
            "--collectors={collectors} --shards={shards} --enforcers={enforcers} --base-port={}",
            ports.base
        );
        let mut args = vec!["--customers".as_ref(), customers.as_os_str()];
        args.extend(numbers.split(' ').map(std::ffi::OsStr::new));
        let yields_to_routers = world.peak_rate() >= HEAVY_RECORDS;
        let cluster = Self {
            binary: binary.into(),
            yields_to_routers,
            children: BTreeMap::new(),
            folder,
            _ports: ports,
        };
        command(binary, "init", &cluster.dir(), &args)?;
        if let Some(budget) = world.scenario().cluster.budget {
            let path = cluster.dir().join("floodwall.toml");
            let text = fs::read_to_string(&path)?;
            let line =
                text.lines().find(|line| line.starts_with("budget =")).context("init wrote no budget")?;
            fs::write(&path, text.replacen(line, &format!("budget = {budget}"), 1))?;
        }
        Ok(cluster)
    }

    /// Sets a key of `[limits]`, before any node runs.
    pub fn set_limit(&self, name: &str, value: &str) -> Result<()> {
        let path = self.dir().join("floodwall.toml");
        let text = fs::read_to_string(&path)?;
        fs::write(&path, text.replacen("\n[limits]\n", &format!("\n[limits]\n{name:?} = {value:?}\n"), 1))?;
        command(&self.binary, "nodes", &self.dir(), &[]).map(drop)
    }

    /// The folder that other `floodwall` commands take.
    pub fn dir(&self) -> PathBuf {
        self.folder.path().join("cluster")
    }

    pub fn api(&self) -> Result<Api> {
        let agent = Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = agent
            .timeout_global(Some(Api::TIMEOUT))
            .max_idle_connections(256)
            .max_idle_connections_per_host(32);
        Api::attach(&self.binary, &self.dir(), agent.build().into())
    }

    /// Leaves the folder, with the nodes' logs, in place at the end.
    pub fn keep_folder(&mut self) -> &Path {
        self.folder.disable_cleanup(true);
        self.folder.path()
    }

    /// Starts every node, and returns how long they took to serve.
    pub fn start(&mut self, api: &Api, cancelled: impl Fn() -> bool) -> Result<Duration> {
        let began = Instant::now();
        api.nodes().iter().try_for_each(|node| self.spawn(&node.name))?;
        for node in api.nodes() {
            while let Err(error) = api.call(node, "/healthz", None) {
                self.check_alive()?;
                ensure!(!cancelled(), "interrupted");
                ensure!(began.elapsed() < START_TIMEOUT, "{} does not serve: {error:#}", node.name);
                sleep(POLL);
            }
        }
        Ok(began.elapsed())
    }

    /// Tells every node to end, and fails unless each exits with success.
    pub fn stop(&mut self) -> Result<()> {
        let began = Instant::now();
        self.children.keys().try_for_each(|name| self.signal(name, Signal::SIGTERM))?;
        for (name, child) in &mut self.children {
            while child.try_wait()?.is_none() {
                ensure!(began.elapsed() < STOP_TIMEOUT, "{name} does not stop");
                sleep(POLL);
            }
            let status = child.wait()?;
            ensure!(status.success(), "{name} did not stop in order ({status})");
        }
        self.children.clear();
        Ok(())
    }

    pub(crate) fn spawn(&mut self, name: &str) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log(name))?;
        let mut command = Command::new(if self.yields_to_routers { "nice".as_ref() } else { &*self.binary });
        if self.yields_to_routers {
            command.args(NICE).arg(&self.binary);
        }
        command.arg("run").arg(self.dir()).arg(name).env(PARENT_VARIABLE, std::process::id().to_string());
        // A group of its own keeps the terminal's Ctrl-C for us, so that we stop things in order.
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.children.insert(name.into(), command.spawn().with_context(|| format!("cannot start {name}"))?);
        Ok(())
    }

    pub(crate) fn kill(&mut self, name: &str) -> Result<()> {
        let mut child = self.children.remove(name).with_context(|| format!("{name} is not running"))?;
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    pub(crate) fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        let pid = self.pid(name).with_context(|| format!("{name} is not running"))?;
        Ok(kill(Pid::from_raw(pid as i32), signal)?)
    }

    pub(crate) fn pid(&self, name: &str) -> Option<u32> {
        self.children.get(name).map(Child::id)
    }

    /// Fails, with the end of its log, if a node has ended by itself.
    pub(crate) fn check_alive(&mut self) -> Result<()> {
        let mut children = self.children.iter_mut();
        let ended = children.find_map(|(name, child)| Some((name.clone(), child.try_wait().ok()??)));
        let Some((name, status)) = ended else { return Ok(()) };
        let log = fs::read_to_string(self.log(&name)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        bail!("{name} ended ({status}):\n{}", lines[lines.len().saturating_sub(5)..].join("\n"))
    }

    fn log(&self, name: &str) -> PathBuf {
        self.folder.path().join(format!("{name}.log"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.children.values_mut().for_each(|child| _ = child.kill());
        self.children.values_mut().for_each(|child| _ = child.wait());
    }
}
