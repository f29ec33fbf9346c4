//! The alert rules and the Grafana dashboard, against a running cluster.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::UdpSocket;
use std::process::{Child, Command, Stdio};

use floodwall_testkit::{Cluster, Ports, Spec, eventually};
use serde_json::{Value, json};

const ALERTS: &str = include_str!("../../../../monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../monitoring/grafana.json");
const RUNBOOK: &str = include_str!("../../../../docs/monitoring.md");
const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");

struct Running(Child);

impl Running {
    fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A cluster with something to count under every label: routers, a stray datagram, a hook and a request.
fn busy_cluster() -> (Cluster, Running) {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let mut config = fs::OpenOptions::new().append(true).open(cluster.dir().join("floodwall.toml")).unwrap();
    writeln!(config, "\n[[hook]]\nname = 'noc'\ncommand = ['/bin/true']").unwrap();
    cluster.start_all();
    let flows = cluster.node("collector-0").flows.as_ref().unwrap();
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"not a flow", flows).unwrap();
    cluster.get("controller-0", "/api/v1/status");
    let routers = Running::start(Command::new(BINARY).arg("sim").arg(cluster.dir()).arg("--seconds=300"));
    (cluster, routers)
}

fn metric_names(text: &str) -> BTreeSet<String> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words
        .filter(|word| word.strip_prefix("floodwall_").is_some_and(|rest| !rest.is_empty()))
        .map(String::from)
        .collect()
}

fn alert_names() -> Vec<&'static str> {
    ALERTS.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect()
}

#[test]
fn every_alert_has_a_runbook_entry_and_a_test() {
    let entries: Vec<_> = RUNBOOK.lines().filter_map(|line| line.strip_prefix("### ")).collect();
    assert_eq!(alert_names(), entries);
    let tests = include_str!("../../../../monitoring/alerts.test.yml");
    assert!(entries.iter().all(|name| tests.contains(&format!("alertname: {name}\n"))));
    let scripts = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../regressions/alerts")).unwrap();
    let scripts = String::from_iter(scripts.filter_map(|it| fs::read_to_string(it.unwrap().path()).ok()));
    let uncaused = entries.iter().find(|name| !scripts.contains(&format!(" {name}=")));
    assert_eq!(uncaused, None, "no script causes this alert on real processes");
}

#[test]
fn every_metric_in_the_alerts_and_the_dashboard_is_served() {
    let (cluster, _routers) = busy_cluster();
    eventually("a drain", || {
        cluster.command(&["drain", "enforcer-0", "--for=1h"]).status.success().then_some(())
    });
    let mut unseen = metric_names(&[ALERTS, DASHBOARD].concat());
    assert!(unseen.len() > 30);
    eventually("every metric", || {
        let before = unseen.len();
        let pages =
            ["collector-0", "aggregator-0-0", "controller-0", "enforcer-0"].map(|node| (node, "/metrics"));
        for (node, page) in pages.into_iter().chain([("controller-0", "/metrics/customers")]) {
            let text = cluster.get(node, page).1;
            let samples: Vec<_> = text.as_str()?.lines().filter(|line| !line.starts_with('#')).collect();
            unseen = &unseen - &metric_names(&samples.join("\n"));
        }
        if unseen.len() < before {
            println!("not seen yet: {unseen:?}");
        }
        unseen.is_empty().then_some(())
    });
}

#[test]
#[ignore = "needs prometheus"]
fn prometheus_scrapes_every_node_fills_every_panel_and_notices_a_dead_shard() {
    let (mut cluster, _routers) = busy_cluster();
    let (dir, ports) = (cluster.dir().to_owned(), Ports::reserve(1));
    fs::write(dir.join("targets.json"), cluster.succeed(&["nodes", "--prometheus"])).unwrap();
    fs::write(dir.join("alerts.yml"), ALERTS).unwrap();
    let config = json!({
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [
            {"job_name": "floodwall", "file_sd_configs": [{"files": ["targets.json"]}]},
            {
                "job_name": "floodwall-customers", "metrics_path": "/metrics/customers",
                "authorization": {"credentials": cluster.succeed(&["token", "--read-only"]).trim()},
                "file_sd_configs": [{"files": ["targets.json"]}],
                "relabel_configs": [{"source_labels": ["role"], "regex": "controller", "action": "keep"}],
            },
        ],
    });
    fs::write(dir.join("prometheus.yml"), config.to_string()).unwrap();
    let address = format!("127.0.0.1:{}", ports.base);
    let _prometheus = Running::start(Command::new("prometheus").current_dir(&dir).args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=series",
        &format!("--web.listen-address={address}"),
    ]));
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let wait_for = |query: &str| {
        eventually(query, || {
            let request = agent.get(format!("http://{address}/api/v1/query")).query("query", query);
            let answer: Value =
                serde_json::from_reader(request.call().ok()?.into_body().into_reader()).ok()?;
            answer["data"]["result"].get(0).cloned()
        })
    };

    wait_for("sum(floodwall_ready) == 8");
    wait_for("floodwall_controller_install_seconds_count > 0");
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten() {
        wait_for(&target["expr"].as_str().unwrap().replace("$__rate_interval", "30s"));
    }

    let alert = r#"ALERTS{alertname="FloodwallShardWithoutMajority", shard="0"}"#;
    wait_for(&format!("absent({alert})"));
    cluster.kill("aggregator-0-0");
    cluster.kill("aggregator-0-1");
    wait_for(alert);
}
