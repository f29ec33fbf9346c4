//! `floodwall up`, on one folder and on an inventory's bundles.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use floodwall_testkit::{Cluster, Ports, Spec, eventually};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");

struct Up {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Up {
    fn start(dir: &Path) -> Self {
        let mut process = Command::new(BINARY).arg("up").arg(dir).stdout(Stdio::piped()).spawn().unwrap();
        Self { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    /// `up` prints a line every ten seconds while it waits, so this gives up after about two minutes.
    fn wait_for(&mut self, words: &str) {
        assert!(
            self.lines.by_ref().take(12).any(|line| line.unwrap().contains(words)),
            "no line says {words:?}"
        );
    }

    fn node(&self, name: &str) -> Pid {
        let id = self.process.id();
        let children = fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap();
        let runs = |child: &&str| {
            fs::read_to_string(format!("/proc/{child}/cmdline")).unwrap().ends_with(&format!("{name}\0"))
        };
        Pid::from_raw(children.split_whitespace().find(runs).unwrap().parse().unwrap())
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn listens(cluster: &Cluster, node: &str) -> bool {
    TcpStream::connect(cluster.node(node).http.trim_start_matches("http://")).is_ok()
}

#[test]
fn up_outlasts_a_killed_node_and_stops_even_a_paused_one() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let mut up = Up::start(cluster.dir());
    up.wait_for("ready");
    for path in ["windows/latest", "rules", "status"] {
        assert_eq!(cluster.get("controller-2", &format!("/api/v1/{path}")).0, 200, "{path}");
    }
    cluster.succeed(&["status"]);
    kill(up.node("aggregator-0-0"), Signal::SIGKILL).unwrap();
    up.wait_for("aggregator-0-0 ended");
    fs::remove_dir_all(&cluster.node("aggregator-0-0").data_dir).unwrap();
    cluster.restart("aggregator-0-0");
    cluster.wait_healthy("aggregator-0-0");

    kill(up.node("enforcer-0"), Signal::SIGSTOP).unwrap();
    kill(Pid::from_raw(up.process.id() as i32), Signal::SIGTERM).unwrap();
    assert!(up.process.wait().unwrap().success());
    assert!(!listens(&cluster, "enforcer-0") && !listens(&cluster, "controller-0"));
}

#[test]
fn no_node_outlives_an_up_that_is_killed() {
    let cluster = Cluster::init(BINARY, Spec::default());
    let mut up = Up::start(cluster.dir());
    up.wait_for("ready");
    drop(up);
    for node in
        ["controller", "aggregator", "collector", "enforcer"].iter().flat_map(|role| cluster.with_role(role))
    {
        eventually("the node to end", || (!listens(&cluster, &node.name)).then_some(()));
    }
}

#[test]
fn a_port_in_use_stops_up_and_is_named() {
    let cluster = Cluster::init(BINARY, Spec::default());
    let address = cluster.node("enforcer-0").http.trim_start_matches("http://");
    let _taken = TcpListener::bind(address).unwrap();
    let output = cluster.command(&["up"]);
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains("enforcer-0") && error.contains(address), "{error}");
    assert!(!listens(&cluster, "controller-0"));
}

/// Each loopback address stands for a machine.
#[test]
fn bundles_make_one_cluster_whose_rule_survives_the_replacement_of_a_machine() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(8));
    let floodwall =
        |line: &str| Command::new(BINARY).current_dir(folder.path()).args(line.split(' ')).output().unwrap();
    let succeed = |line: &str| {
        let output = floodwall(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    let mut inventory = "exporters = [\"127.0.0.0/8\"]\n".to_owned();
    for (host, site) in (2..7).zip("aabbc".chars()) {
        inventory += &format!(
            "[[host]]\naddress = \"127.0.0.{host}\"\nsite = \"{site}\"\ncontroller = true\naggregators = 1\n"
        );
    }
    inventory += "[[host]]\naddress = \"127.0.0.7\"\nsite = \"c\"\ncollectors = 1\nenforcers = 1\n";
    fs::write(folder.path().join("hosts.toml"), inventory).unwrap();
    fs::write(folder.path().join("c.csv"), Spec::default().customers).unwrap();
    succeed(&format!(
        "init fleet --customers c.csv --inventory hosts.toml --controllers 5 --base-port {}",
        ports.base
    ));

    let start = |host| Up::start(&folder.path().join(format!("fleet/hosts/127.0.0.{host}")));
    let mut machines: Vec<_> = (2..8).map(start).collect();
    machines.iter_mut().for_each(|machine| machine.wait_for("ready"));
    succeed("check fleet/hosts/127.0.0.7");
    succeed("rules fleet add 198.18.0.7");

    drop(machines.remove(0));
    succeed("replace fleet 127.0.0.2 127.0.0.8");
    eventually("the reload", || floodwall("reload fleet").status.success().then_some(()));
    let mut replacement = start(8);
    replacement.wait_for("ready");
    eventually("a healthy status", || floodwall("status fleet").status.success().then_some(()));
    let rules: Value = serde_json::from_slice(&succeed("rules fleet/hosts/127.0.0.8 --json")).unwrap();
    assert_eq!(rules["rules"][0]["target"], "198.18.0.7/32");
}

#[test]
fn a_long_log_is_set_aside_and_its_node_writes_on_at_the_start_of_the_file() {
    let cluster = Cluster::init(BINARY, Spec::default());
    let (log, long) = (cluster.dir().join("logs/enforcer-0.log"), "an old line\n".repeat(1 << 20));
    fs::create_dir_all(log.parent().unwrap()).unwrap();
    fs::write(&log, &long).unwrap();
    let mut up = Up::start(cluster.dir());
    up.wait_for("ready");
    eventually("the log to be rotated", || (fs::metadata(&log).ok()?.len() < 10_000).then_some(()));
    assert!(fs::read_to_string(log.with_added_extension("1")).unwrap().starts_with(&long));
    kill(up.node("enforcer-0"), Signal::SIGTERM).unwrap();
    up.wait_for("enforcer-0 ended");
    let new = fs::read_to_string(&log).unwrap();
    assert!(new.contains("stopping") && new.len() < 10_000, "{new}");
}
