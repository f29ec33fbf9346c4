//! An enforcer's HTTP API, on a real cluster.

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};

#[test]
fn an_edge_lists_its_filter_and_its_drops_reach_the_rule_while_bad_reports_count_for_nothing() {
    let mut cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let rule = cluster.request("POST", "controller-0", "/api/v1/rules", &json!({"target": "198.18.0.7"})).1;
    let filters = || cluster.get("enforcer-0", "/api/v1/filters").1["filters"].take();
    let filter = eventually("the filter", || filters().get(0).cloned());
    assert_eq!(
        json!([filter["rule_id"], filter["target"], filter["protocols"], filter["except"]]),
        json!([rule["id"], "198.18.0.7/32", ["tcp", "udp", "icmp", "gre", "esp", "other"], []]),
    );

    let report = |cluster: &Cluster, drops: Value| {
        cluster.request("POST", "enforcer-0", "/api/v1/drops", &json!({ "drops": drops }))
    };
    let drop = |target: &str, packets: Value| json!({"target": target, "packets": packets, "bytes": 100});
    let good = drop("198.18.0.7/32", json!(5));
    for bad in [drop("198.18.0.7", json!(-1)), drop("198.18.0.7", json!("many")), json!({})] {
        assert_eq!(report(&cluster, json!([good, bad])).0, 400, "{bad}");
    }
    let mixed =
        json!([good, drop("198.18.0.7", json!(2.0)), drop("198.18.0.8", json!(9)), drop("?", json!(9))]);
    assert_eq!(report(&cluster, mixed), (200, json!({"counted": 2, "ignored": 2})));
    eventually("the drops to reach a controller", || {
        let rules = cluster.get("controller-1", "/api/v1/rules").1;
        (rules["rules"][0]["live"]["dropped"] == json!({"packets": 7, "bytes": 200})).then_some(())
    });

    cluster.token = "wrong".into();
    assert_eq!(
        (cluster.get("enforcer-0", "/api/v1/filters").0, report(&cluster, json!([good])).0),
        (401, 401)
    );
}

#[test]
fn an_enforcer_sets_damaged_databases_aside_and_gets_its_filters_back() {
    let mut cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    let (folder, junk) = (cluster.node("enforcer-0").data_dir.clone(), vec![0x55; 1 << 16]);
    cluster.kill("enforcer-0");
    for name in ["rules", "plans"] {
        std::fs::write(folder.join(format!("{name}.redb")), &junk).unwrap();
    }

    cluster.restart("enforcer-0");
    eventually("the filter", || cluster.get("enforcer-0", "/api/v1/filters").1["filters"].get(0).cloned());
    for name in ["rules", "plans"] {
        assert!(std::fs::read(folder.join(format!("{name}.damaged"))).unwrap() == junk, "{name}");
    }
}

#[test]
fn a_retired_enforcer_leaves_no_filter_behind() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec { enforcers: 2, ..Spec::default() });
    let filters = |name| cluster.get(name, "/api/v1/filters").1["filters"].as_array().unwrap().len();
    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    eventually("the filters", || (["enforcer-0", "enforcer-1"].map(filters) == [1, 1]).then_some(()));
    cluster.succeed(&["retire", "enforcer-1"]);
    cluster.succeed(&["reload"]);
    eventually("one to go", || (["enforcer-0", "enforcer-1"].map(filters) == [1, 0]).then_some(()));
}

#[test]
fn an_enforcer_on_stale_files_says_so_and_calls_no_rule_installed() {
    let mut cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let mut files = cluster.get("controller-0", "/api/v1/plans/current").1;
    let simulated = files["config"].as_str().unwrap().to_owned();
    let real = simulated.replace("edge.kind = \"simulated\"\n", "");
    files["config"] =
        real.replace("role = \"enforcer\"", "role = \"enforcer\"\nedge.kind = \"nftables\"").into();
    let reload = |cluster: &Cluster, config: &Value| {
        let based_on = &cluster.get("controller-0", "/api/v1/plans").1["version"];
        let body = json!({ "config": config, "customers": files["customers"], "based_on": based_on });
        assert_eq!(cluster.request("POST", "controller-0", "/api/v1/reload", &body).0, 200);
    };
    reload(&cluster, &files["config"]);
    cluster.restart("enforcer-0");
    let is_outdated = || cluster.get("controller-0", "/api/v1/status").1.to_string().contains("another edge");
    eventually("the warning", || is_outdated().then_some(()));

    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    eventually("the filter", || cluster.get("enforcer-0", "/api/v1/filters").1["filters"].get(0).cloned());
    std::thread::sleep(std::time::Duration::from_secs(2));
    let state = || cluster.get("controller-0", "/api/v1/rules").1["rules"][0]["state"].take();
    assert_eq!(state(), "pending");

    reload(&cluster, &simulated.into());
    eventually("the rule", || (state() == "installed" && !is_outdated()).then_some(()));
}

#[test]
fn a_simulated_edge_is_called_simulated_wherever_it_shows() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let rule = cluster.request("POST", "controller-0", "/api/v1/rules", &json!({"target": "198.18.0.7"})).1;
    let id = rule["id"].as_str().unwrap();
    let says = |words: &[&str], text: &str| {
        eventually(text, || {
            String::from_utf8_lossy(&cluster.command(words).stdout).contains(text).then_some(())
        });
    };
    assert_eq!(cluster.get("enforcer-0", "/api/v1/filters").1["edge"], "simulated");
    says(&["status"], "these edges are simulated, and drop nothing: enforcer-0");
    says(&["rules", "--json"], r#""simulated": "all""#);
    says(&["rules"], "simulated");
    says(&["rules", "show", id], "installed (simulated)");
    says(&["explain", "198.18.0.7"], "every edge is simulated");
    cluster.succeed(&["rules", "withdraw", id]);
    says(
        &["attacks", "report", id, "--output", "-"],
        "Every edge was simulated, so none dropped any traffic.",
    );
}
