//! The record of attacks on real controllers whose disks are replaced.

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

/// Blocks a target, and has the edge drop 5,000 packets of it. Returns the rule's id.
fn attack(cluster: &Cluster, target: &str) -> String {
    let id = eventually("the rule to be acknowledged", || {
        let (status, rule) =
            cluster.request("POST", CONTROLLERS[0], "/api/v1/rules", &json!({"target": target}));
        (status / 100 == 2).then(|| rule["id"].as_str().unwrap().to_owned())
    });
    eventually("the filter", || {
        cluster.get("enforcer-0", "/api/v1/filters").1.to_string().contains(&id).then_some(())
    });
    // The total stays unknown if the edge did not report some second, such as the one in which it started.
    eventually("a complete second with no drops", || {
        let (_, record) = cluster.get(CONTROLLERS[0], &format!("/api/v1/attacks/{id}"));
        let is_quiet = |point: &Value| point["complete"] == true && point["dropped"]["packets"] == 0;
        record["curve"].as_array()?.iter().any(is_quiet).then_some(())
    });
    let drops = json!({"drops": [{"target": target, "packets": 5000, "bytes": 500_000}]});
    cluster.request("POST", "enforcer-0", "/api/v1/drops", &drops);
    eventually("the drops to be recorded", || (dropped(cluster, &id)? == 5000).then_some(()));
    id
}

fn dropped(cluster: &Cluster, id: &str) -> Option<u64> {
    cluster.get(CONTROLLERS[0], &format!("/api/v1/attacks/{id}")).1["totals"]["dropped"]["packets"].as_u64()
}

#[test]
fn records_of_ended_and_lasting_attacks_outlive_one_disk_after_another() {
    let mut cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let ids = ["198.18.0.7/32", "198.18.0.8/32"].map(|target| attack(&cluster, target));
    eventually("the withdrawal", || {
        let path = format!("/api/v1/rules/{}", ids[0]);
        matches!(cluster.request("DELETE", CONTROLLERS[0], &path, &Value::Null).0, 200..300 | 404)
            .then_some(())
    });
    for name in CONTROLLERS {
        cluster.kill(name);
        std::fs::remove_dir_all(&cluster.node(name).data_dir).unwrap();
        cluster.restart(name);
        cluster.wait_healthy(name);
    }
    for id in ids {
        assert_eq!(eventually("the record", || dropped(&cluster, &id)), 5000);
    }
}
