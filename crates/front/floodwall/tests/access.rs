//! Machines that have left the cluster stay out of it, whatever keys they still have.

use std::fs;
use std::time::Duration;

use floodwall_testkit::{Cluster, Spec, eventually};

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");
const MOVED: [&str; 3] = ["controller-1", "aggregator-0-1", "enforcer-0"];
/// Long enough for several attempts to connect.
const SOME_ATTEMPTS: Duration = Duration::from_secs(2);

/// How many connections a node has.
fn peers(cluster: &Cluster, name: &str) -> Option<usize> {
    let metrics =
        ureq::get(format!("{}/metrics", cluster.node(name).http)).config().proxy(None).build().call();
    let metrics = metrics.ok()?.body_mut().read_to_string().ok()?;
    metrics.lines().find_map(|line| line.strip_prefix("floodwall_peers_connected ")?.parse().ok())
}

#[track_caller]
fn assert_stays_at(cluster: &Cluster, name: &str, count: usize) {
    eventually(&format!("{name} to have {count} peers"), || (peers(cluster, name)? == count).then_some(()));
    std::thread::sleep(SOME_ATTEMPTS);
    assert_eq!(peers(cluster, name), Some(count), "{name}");
}

#[test]
fn a_replaced_machine_and_a_retired_node_are_refused_even_by_a_node_that_restarts_on_old_files() {
    let mut cluster = Cluster::init(BINARY, Spec { collectors: 2, ..Spec::default() });
    let file = cluster.dir().join("floodwall.toml");
    let place = |table: &str| match MOVED.iter().any(|name| table.contains(&format!("\nname = \"{name}\""))) {
        true => table.replace("127.0.0.1", "127.0.0.2"),
        false => table.to_owned(),
    };
    let tables: Vec<_> = fs::read_to_string(&file).unwrap().split("[[node]]").map(place).collect();
    let old_text = tables.join("[[node]]");
    fs::write(&file, &old_text).unwrap();
    cluster.start_all();
    assert_eq!(peers(&cluster, "controller-0"), Some(8));

    // The old machine runs on, with its old keys. It both dials and is dialled.
    cluster.succeed(&["replace", "127.0.0.2", "127.0.0.3"]);
    cluster.succeed(&["retire", "collector-1"]);
    cluster.succeed(&["reload"]);
    assert_stays_at(&cluster, "controller-0", 4);
    assert_stays_at(&cluster, "controller-2", 4);

    // With no other controller to give it the plan, it has only its own memory to go by.
    let new_text = fs::read_to_string(&file).unwrap();
    fs::write(&file, &old_text).unwrap();
    cluster.kill("controller-0");
    cluster.restart("controller-2");
    assert_stays_at(&cluster, "controller-2", 3);

    fs::write(&file, new_text).unwrap();
    MOVED.into_iter().for_each(|name| cluster.kill(name));
    cluster.start_all();
    assert_stays_at(&cluster, "controller-0", 7);
}

#[test]
fn a_renewed_token_replaces_the_old_one_at_each_node_that_restarts() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let renewed = cluster.succeed(&["token", "--renew"]).trim().to_owned();
    let asked = [("controller-0", "/api/v1/status"), ("enforcer-0", "/api/v1/filters")];
    for (name, path) in asked {
        cluster.restart(name);
        cluster.wait_healthy(name);
        assert_eq!(cluster.get(name, path).0, 401, "{name}");
    }
    cluster.token = renewed;
    assert_eq!(asked.map(|(name, path)| cluster.get(name, path).0), [200; 2]);
}

#[test]
fn an_edges_token_posts_drops_to_that_edge_and_is_good_for_nothing_else() {
    let mut cluster = Cluster::start(BINARY, Spec { enforcers: 2, ..Spec::default() });
    cluster.token = cluster.succeed(&["token", "--edge", "enforcer-0"]).trim().to_owned();
    let post = |name| cluster.request("POST", name, "/api/v1/drops", &serde_json::json!({"drops": []})).0;
    assert_eq!(
        [post("enforcer-0"), post("enforcer-1"), cluster.get("controller-0", "/api/v1/rules").0],
        [200, 401, 401]
    );
}
