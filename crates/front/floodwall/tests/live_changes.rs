//! A cluster is changed while a router exports and a flood goes on.
//!
//! Every window, those during a change too, must be exact for each customer or admit that it is partial.
//! The flood's filter must never leave the edge, and a new flood must be blocked after every change.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use floodwall_testkit::{Cluster, Spec, eventually, unix_ms, v5_datagram};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");
/// Enough rows that each shard has some. Row `n` is 198.18.n.0/24.
const ROWS: u8 = 24;

fn customers(name: &str, host_pps: &str) -> String {
    let rows = (0..ROWS).map(|row| format!("{name}-{row},198.18.{row}.0/24,{host_pps}\n"));
    format!("customer,prefix,host_pps\n{}", rows.collect::<String>())
}

#[derive(Default)]
struct Router {
    collector: String,
    /// Each address's flood, in thousands of packets every 20 ms.
    floods: BTreeMap<Ipv4Addr, u32>,
    /// The records sent in each second to each row. None is near a boundary.
    sent: BTreeMap<u64, [u64; ROWS as usize]>,
}

/// Exports a record for each row and each flood every 20 ms, until the test lets go of the router.
fn export(router: &Arc<Mutex<Router>>) {
    let router = Arc::downgrade(router);
    std::thread::spawn(move || {
        let (socket, booted) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        let mut sequence = 0;
        while let Some(router) = router.upgrade() {
            let mut router = router.lock().unwrap();
            let (now, uptime) = (unix_ms(), booted.elapsed().as_millis() as u32);
            let background =
                (0..ROWS).map(|row| (Ipv4Addr::new(198, 18, row, 100 + (uptime % 100) as u8), 1));
            let flows: Vec<_> = background
                .chain(router.floods.clone())
                .filter(|_| (60..940).contains(&(now % 1000)))
                .collect();
            let sent = router.sent.entry(now / 1000).or_default();
            flows.iter().for_each(|(dst, _)| sent[usize::from(dst.octets()[2])] += 1);
            let records: Vec<_> =
                flows.iter().map(|(dst, packets)| (sequence, dst.to_bits(), *packets)).collect();
            for records in records.chunks(30).chain(records.is_empty().then_some(&[][..])) {
                socket.send_to(&v5_datagram(sequence, uptime, records), &router.collector).unwrap();
                sequence += records.len() as u32;
            }
            drop(router);
            std::thread::sleep(Duration::from_millis(20));
        }
    });
}

struct Live {
    cluster: Cluster,
    router: Arc<Mutex<Router>>,
    /// The enforcer that is watched, and the filters that it has shown.
    edge: &'static str,
    filters: Vec<Value>,
    next_window: u64,
}

impl Live {
    fn spec() -> Spec {
        Spec { customers: customers("old", "200k"), collectors: 2, shards: 1, enforcers: 2 }
    }

    fn start(mut cluster: Cluster) -> Self {
        cluster.start_all();
        let collector = cluster.node("collector-0").flows.clone().unwrap();
        let router = Arc::new(Mutex::new(Router { collector, ..Router::default() }));
        export(&router);
        let next_window = unix_ms() / 1000 + 6;
        let mut live = Self { cluster, router, edge: "enforcer-0", filters: Vec::new(), next_window };
        live.check();
        live
    }

    fn reload(&self) {
        eventually("the reload", || self.cluster.command(&["reload"]).status.success().then_some(()));
    }

    /// Blocks one more flood, and checks every window up to a complete one that began after this call.
    fn check(&mut self) {
        let now = unix_ms() / 1000;
        self.block(Ipv4Addr::new(198, 18, self.filters.len() as u8, 7), 20);
        while !self.check_next_window() || self.next_window <= now + 1 {
            assert!(self.next_window < now + 60, "no window is complete");
        }
    }

    /// A filter that had left the edge and come back would differ in its `installed_at`.
    fn block(&mut self, victim: Ipv4Addr, size: u32) {
        self.router.lock().unwrap().floods.insert(victim, size);
        let kept = |filter: &Value| ["rule_id", "target", "installed_at"].map(|key| filter[key].clone());
        let filters = eventually("the flood's rule", || {
            let rules = self.cluster.get("controller-1", "/api/v1/rules").1;
            let target = format!("{victim}/32");
            rules["rules"].as_array()?.iter().find(|rule| rule["target"] == *target)?;
            let filters = self.cluster.get(self.edge, "/api/v1/filters").1["filters"].as_array()?.clone();
            filters.iter().any(|filter| filter["target"] == *target).then_some(filters)
        });
        assert_eq!(filters.len(), self.router.lock().unwrap().floods.len(), "{filters:?}");
        for before in &self.filters {
            assert!(
                filters.iter().any(|filter| kept(filter) == kept(before)),
                "{before} lapsed: {filters:?}"
            );
        }
        self.filters = filters;
    }

    /// Returns whether it is complete.
    fn check_next_window(&mut self) -> bool {
        let epoch = self.next_window;
        self.next_window += 1;
        let window = eventually(&format!("window {epoch} to settle"), || {
            let path = format!("/api/v1/windows/{epoch}?by=prefix&limit=0");
            let (status, window) = self.cluster.get(&format!("controller-{}", epoch % 3), &path);
            (status == 200 && window["status"] != "open").then_some(window)
        });
        let sent = self.router.lock().unwrap().sent.get(&epoch).copied().unwrap_or_default();
        let is_complete = window["status"] == "complete";
        for (row, sent) in sent.into_iter().enumerate() {
            let key = format!("198.18.{row}.0/24");
            let listed = window["rows"].as_array().unwrap().iter().find(|listed| listed["key"] == *key);
            let counted = listed.map_or(0, |listed| listed["records"].as_u64().unwrap());
            assert!(counted == sent || (counted < sent && !is_complete), "{key} got {sent}: {window}");
        }
        is_complete
    }

    fn watch_edge(&mut self, edge: &'static str) {
        self.edge = edge;
        self.filters = eventually("the edge's filters", || {
            let filters = self.cluster.get(edge, "/api/v1/filters").1["filters"].as_array()?.clone();
            (filters.len() == self.filters.len()).then_some(filters)
        });
    }
}

#[test]
fn new_customers_and_limits_apply_under_load_and_a_bad_file_changes_nothing() {
    let mut live = Live::start(Cluster::init(BINARY, Live::spec()));
    let file = live.cluster.dir().join("customers.csv");
    fs::write(&file, customers("new", "60k") + "typo,198.19.0.0/33,\n").unwrap();
    assert!(!live.cluster.command(&["reload"]).status.success());
    assert_eq!(live.cluster.get("controller-2", "/api/v1/lookup/198.18.3.1").1["customer"], "old-3");
    live.check();

    fs::write(&file, customers("new", "60k")).unwrap();
    live.reload();
    // This is under the old limit.
    live.block(Ipv4Addr::new(198, 18, 20, 7), 3);
    live.check();
    let window = format!("/api/v1/windows/{}?by=customer", live.next_window - 1);
    assert!(
        live.cluster.get("controller-2", &window).1["rows"][0]["key"].as_str().unwrap().starts_with("new-")
    );
}

#[test]
fn a_collector_and_an_enforcer_take_over_from_retired_ones_under_load() {
    let mut live = Live::start(Cluster::init(BINARY, Live::spec()));
    live.cluster.succeed(&["add", "collector"]);
    live.cluster.succeed(&["add", "enforcer"]);
    live.cluster.launch_all();
    live.reload();
    live.cluster.start_all();
    live.check();

    live.watch_edge("enforcer-2");
    live.router.lock().unwrap().collector = live.cluster.node("collector-2").flows.clone().unwrap();
    live.cluster.succeed(&["retire", "collector-0", "enforcer-0"]);
    live.reload();
    live.cluster.kill("collector-0");
    live.cluster.kill("enforcer-0");
    live.check();
}

#[test]
fn shards_are_added_under_load_and_rules_outlive_the_move_of_their_rows() {
    let mut live = Live::start(Cluster::init(BINARY, Live::spec()));
    (10..16).for_each(|row| live.block(Ipv4Addr::new(198, 18, row, 7), 20));
    for _ in 0..2 {
        live.cluster.succeed(&["add", "shard"]);
        live.cluster.launch_all();
        live.reload();
        live.check();
    }
    let shard =
        |row| live.cluster.get("controller-0", &format!("/api/v1/lookup/198.18.{row}.7")).1["shard"].clone();
    assert!((10..16).any(|row| shard(row) != 0));

    // A rule whose new shard did not tell of its flood would now go as quiet, and one that has ended must.
    let ended = live.filters.pop().unwrap();
    live.router.lock().unwrap().floods.retain(|victim, _| ended["target"] != *format!("{victim}/32"));
    eventually("the ended flood's rule to go", || {
        live.check_next_window();
        let filters = live.cluster.get(live.edge, "/api/v1/filters").1;
        filters["filters"].as_array()?.iter().all(|filter| filter["target"] != ended["target"]).then_some(())
    });
    live.block(Ipv4Addr::new(198, 18, 23, 7), 20);
}

#[test]
fn a_machine_with_a_controller_and_a_replica_is_replaced_under_load() {
    let (cluster, lost) = (Cluster::init(BINARY, Live::spec()), ["controller-0", "aggregator-0-0"]);
    let file = cluster.dir().join("floodwall.toml");
    let move_lost =
        |table: &str| match lost.iter().any(|name| table.contains(&format!("\nname = \"{name}\""))) {
            true => table.replace("127.0.0.1", "127.0.0.2"),
            false => table.to_owned(),
        };
    let tables: Vec<_> = fs::read_to_string(&file).unwrap().split("[[node]]").map(move_lost).collect();
    fs::write(&file, tables.join("[[node]]")).unwrap();
    let mut live = Live::start(cluster);

    for name in lost {
        live.cluster.kill(name);
        fs::remove_dir_all(&live.cluster.node(name).data_dir).unwrap();
    }
    live.block(Ipv4Addr::new(198, 18, 20, 7), 20);
    live.cluster.succeed(&["replace", "127.0.0.2", "127.0.0.3"]);
    live.reload();
    live.cluster.start_all();
    live.check();

    // The newcomers are full members: the cluster now does without two of the others.
    live.cluster.kill("controller-2");
    live.cluster.kill("aggregator-0-1");
    live.block(Ipv4Addr::new(198, 18, 21, 7), 20);
}

#[test]
fn every_node_restarts_in_turn_under_load() {
    let mut live = Live::start(Cluster::init(BINARY, Live::spec()));
    for role in ["controller", "aggregator", "collector", "enforcer"] {
        for node in live.cluster.with_role(role) {
            live.cluster.restart(&node.name);
            live.cluster.wait_healthy(&node.name);
        }
        live.check();
    }
}

#[test]
fn five_controllers_block_and_reload_under_load_without_any_two_of_them() {
    let mut live = Live::start(Cluster::init_with_controllers(BINARY, Live::spec(), 5));
    let file = live.cluster.dir().join("customers.csv");
    for (round, lost) in
        [["controller-0", "controller-2"], ["controller-3", "controller-4"]].iter().enumerate()
    {
        lost.iter().for_each(|name| live.cluster.kill(name));
        live.block(Ipv4Addr::new(198, 18, 20 + round as u8, 7), 20);
        fs::write(&file, customers(&format!("round{round}"), "200k")).unwrap();
        live.reload();
        live.cluster.start_all();
        live.check();
        let owner = live.cluster.get(lost[0], "/api/v1/lookup/198.18.3.1").1["customer"].clone();
        assert_eq!(owner, format!("round{round}-3"));
    }
}
