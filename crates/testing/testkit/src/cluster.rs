//! A cluster of real processes, driven through the operator's commands and the HTTP API.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use crate::{Ports, eventually};

/// Ports kept beyond the first nodes', for nodes that a test adds.
const SPARE_PORTS: u16 = 16;

/// What to pass to `floodwall init`.
#[derive(Clone, Debug)]
pub struct Spec {
    /// The text of the customer file.
    pub customers: String,
    pub collectors: u16,
    pub shards: u16,
    pub enforcers: u16,
}

impl Default for Spec {
    fn default() -> Self {
        let customers = "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,200k,2G\n\
                         acme,2001:db8:100::/40,200k,2G\nbolt,198.19.0.0/16,200k,2G\n";
        Self { customers: customers.into(), collectors: 1, shards: 1, enforcers: 1 }
    }
}

/// An entry of `floodwall nodes --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub http: String,
    pub data_dir: PathBuf,
    pub flows: Option<String>,
    pub shard: Option<u16>,
}

/// Dropping it kills its nodes, and prints the ends of their logs if the test is failing.
pub struct Cluster {
    pub token: String,
    /// Environment variables for the nodes that are started from now on.
    pub env: Vec<(&'static str, String)>,
    binary: PathBuf,
    folder: TempDir,
    nodes: Vec<Node>,
    running: BTreeMap<String, Child>,
    agent: ureq::Agent,
    _ports: Ports,
}

impl Cluster {
    /// Writes a cluster and starts it.
    pub fn start(binary: impl Into<PathBuf>, spec: Spec) -> Self {
        let mut cluster = Self::init(binary, spec);
        cluster.start_all();
        cluster
    }

    /// Writes a cluster and starts nothing, so that its files can be edited first.
    pub fn init(binary: impl Into<PathBuf>, spec: Spec) -> Self {
        Self::init_with_controllers(binary, spec, 3)
    }

    pub fn init_with_controllers(binary: impl Into<PathBuf>, spec: Spec, controllers: u16) -> Self {
        let ports = Ports::reserve(
            2 * (controllers + 3 * spec.shards + spec.collectors + spec.enforcers) + SPARE_PORTS,
        );
        let (folder, base) = (tempfile::tempdir().unwrap(), ports.base);
        let customers = folder.path().join("given.csv");
        fs::write(&customers, spec.customers).unwrap();
        let agent = (ureq::Agent::config_builder().proxy(None).http_status_as_error(false))
            // A node may close a connection on which it has refused a request without reading its body.
            .max_idle_connections(0)
            .timeout_global(Some(Duration::from_secs(15)))
            .build()
            .into();
        let (token, env, nodes, running) = Default::default();
        let mut cluster =
            Self { token, env, binary: binary.into(), folder, nodes, running, agent, _ports: ports };
        cluster.succeed(&[
            "init",
            &format!("--customers={}", customers.display()),
            &format!("--controllers={controllers}"),
            &format!("--collectors={}", spec.collectors),
            &format!("--shards={}", spec.shards),
            &format!("--enforcers={}", spec.enforcers),
            &format!("--base-port={base}"),
        ]);
        cluster.token = cluster.succeed(&["token"]).trim().into();
        cluster.read_nodes();
        cluster
    }

    /// Starts every configured node that is not running, and waits until all serve.
    pub fn start_all(&mut self) {
        self.launch_all();
        self.nodes.iter().for_each(|node| self.wait_healthy(&node.name));
    }

    /// The same without the wait, for nodes that are not yet members.
    pub fn launch_all(&mut self) {
        self.read_nodes();
        for node in self.nodes.clone() {
            if !self.running.contains_key(&node.name) {
                self.restart(&node.name);
            }
        }
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).unwrap_or_else(|| panic!("no node {name}"))
    }

    pub fn with_role(&self, role: &str) -> Vec<Node> {
        self.nodes.iter().filter(|node| node.role == role).cloned().collect()
    }

    /// Runs `floodwall SUBCOMMAND DIR REST...`.
    pub fn command(&self, words: &[&str]) -> Output {
        Command::new(&self.binary).arg(words[0]).arg(self.dir()).args(&words[1..]).output().unwrap()
    }

    /// The same, for a command that must succeed. Returns what it printed.
    #[track_caller]
    pub fn succeed(&self, words: &[&str]) -> String {
        let output = self.command(words);
        assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Kills a node if it runs, and starts it, without waiting for it to serve. The kernel ends the node
    /// when the calling thread ends, so that no test leaves one behind.
    pub fn restart(&mut self, name: &str) {
        self.kill(name);
        let log = OpenOptions::new().create(true).append(true).open(self.log(name)).unwrap();
        let mut command = Command::new(&self.binary);
        command.arg("run").arg(self.dir()).arg(name).env("FLOODWALL_PARENT", std::process::id().to_string());
        command.envs(self.env.clone()).stdout(log.try_clone().unwrap()).stderr(log);
        self.running.insert(name.into(), command.spawn().unwrap());
    }

    /// Ends a node with SIGKILL.
    pub fn kill(&mut self, name: &str) {
        if let Some(mut child) = self.running.remove(name) {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    pub fn pause(&self, name: &str) {
        kill(self.pid(name), Signal::SIGSTOP).unwrap();
    }

    pub fn resume(&self, name: &str) {
        kill(self.pid(name), Signal::SIGCONT).unwrap();
    }

    pub fn wait_healthy(&self, name: &str) {
        eventually(&format!("{name} to serve"), || (self.get(name, "/healthz").0 == 200).then_some(()));
    }

    pub fn get(&self, node: &str, path: &str) -> (u16, Value) {
        self.request("GET", node, path, &Value::Null)
    }

    /// Returns the status (0 if the node did not answer) and the body (a string if it is not JSON).
    pub fn request(&self, method: &str, node: &str, path: &str, body: &Value) -> (u16, Value) {
        let request = (ureq::http::Request::builder().method(method))
            .uri(format!("{}{path}", self.node(node).http))
            .header("Authorization", format!("Bearer {}", self.token));
        let response = match body {
            Value::Null => self.agent.run(request.body(()).unwrap()),
            _ => self
                .agent
                .run(request.header("Content-Type", "application/json").body(body.to_string()).unwrap()),
        };
        let answer = response.and_then(|mut response| {
            Ok((response.status().as_u16(), response.body_mut().with_config().read_to_string()?))
        });
        let (status, text) = answer.unwrap_or_else(|error| (0, error.to_string()));
        (status, serde_json::from_str(&text).unwrap_or(Value::String(text)))
    }

    fn read_nodes(&mut self) {
        self.nodes = serde_json::from_str(&self.succeed(&["nodes", "--json"])).unwrap();
    }

    pub fn pid(&self, name: &str) -> Pid {
        Pid::from_raw(self.running[name].id() as i32)
    }

    /// The file that holds what a node has printed.
    pub fn log(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.log"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        while let Some(name) = self.running.keys().next().cloned() {
            self.kill(&name);
        }
        if std::thread::panicking() {
            for node in &self.nodes {
                let log = fs::read_to_string(self.log(&node.name)).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(15)..].join("\n"));
            }
        }
    }
}
