//! Real controller processes are killed, paused, wiped, restored from old copies and moved.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use floodwall_testkit::{Cluster, Ports, Spec, eventually};
use serde_json::{Value, json};

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

fn start() -> Cluster {
    Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default())
}

/// The leader, and then the others.
fn roles(cluster: &Cluster) -> [&'static str; 3] {
    let leads = |name: &&str| cluster.get(name, "/api/v1/status").1["leader"] == *name;
    let leader = eventually("a leader", || CONTROLLERS.into_iter().find(leads));
    let mut names = CONTROLLERS;
    names.sort_by_key(|name| *name != leader);
    names
}

/// Blocks an address, and returns the acknowledged rule's id.
fn block(cluster: &Cluster, controller: &str, address: &str) -> String {
    eventually("the rule to be acknowledged", || {
        let (status, rule) =
            cluster.request("POST", controller, "/api/v1/rules", &json!({"target": address}));
        (status / 100 == 2).then(|| rule["id"].as_str().unwrap().to_owned())
    })
}

fn ids(list: &Value, field: &str) -> BTreeSet<String> {
    list.as_array().unwrap().iter().map(|entry| entry[field].as_str().unwrap().to_owned()).collect()
}

/// A controller may take its time, but its first answer must be right.
#[track_caller]
fn assert_lists(cluster: &Cluster, controller: &str, expected: &[&String]) {
    let listing = eventually("a listing", || match cluster.get(controller, "/api/v1/rules") {
        (200, listing) => Some(listing),
        _ => None,
    });
    assert_eq!(ids(&listing["rules"], "id"), expected.iter().copied().cloned().collect());
}

fn filters(cluster: &Cluster) -> BTreeSet<String> {
    ids(&cluster.get("enforcer-0", "/api/v1/filters").1["filters"], "rule_id")
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

fn plan_version(cluster: &Cluster, controller: &str) -> Value {
    cluster.get(controller, "/api/v1/status").1["plan"].clone()
}

#[test]
fn paused_leader_never_lists_less_than_its_successor_acknowledged() {
    let cluster = start();
    let [paused, follower, _] = roles(&cluster);
    let first = block(&cluster, follower, "198.18.0.1");
    cluster.pause(paused);
    let second = block(&cluster, follower, "198.18.0.2");
    cluster.resume(paused);
    assert_lists(&cluster, paused, &[&first, &second]);
}

#[test]
fn controllers_restart_beside_a_dead_one() {
    let mut cluster = start();
    let [dead, first, second] = roles(&cluster);
    let id = block(&cluster, dead, "198.18.0.1");
    cluster.kill(dead);
    for name in [first, second] {
        cluster.restart(name);
        assert_lists(&cluster, name, &[&id]);
    }
}

#[test]
fn controller_on_an_old_or_empty_disk_waits_for_the_only_other_holder_of_a_rule() {
    let mut cluster = start();
    let mut acknowledged = Vec::new();
    for (address, wiped) in [("198.18.0.1", false), ("198.18.0.2", true)] {
        let [holder, forgetful, lagging] = roles(&cluster);
        let (folder, copy) = (cluster.node(forgetful).data_dir.clone(), cluster.dir().join(address));
        cluster.kill(forgetful);
        copy_folder(&folder, &copy);
        cluster.restart(forgetful);
        cluster.wait_healthy(forgetful);

        cluster.kill(lagging);
        acknowledged.push(block(&cluster, holder, address));
        eventually("the filter", || (filters(&cluster).len() == acknowledged.len()).then_some(()));
        cluster.kill(holder);
        cluster.kill(forgetful);
        fs::remove_dir_all(&folder).unwrap();
        if !wiped {
            fs::rename(&copy, &folder).unwrap();
        }
        cluster.restart(forgetful);
        cluster.restart(lagging);

        // Each refusal has waited for a leader for longer than an election takes.
        for name in [forgetful, lagging, forgetful] {
            let status =
                eventually("an answer", || Some(cluster.get(name, "/api/v1/rules").0).filter(|s| *s != 0));
            assert_eq!((status, cluster.get(name, "/healthz").0), (503, 503));
        }
        assert_eq!(filters(&cluster), acknowledged.iter().cloned().collect());
        cluster.restart(holder);
        CONTROLLERS.iter().for_each(|name| assert_lists(&cluster, name, &Vec::from_iter(&acknowledged)));
    }
}

#[test]
fn customers_edited_while_stopped_are_in_effect_once_the_cluster_serves() {
    let mut cluster = start();
    let id = block(&cluster, "controller-0", "198.18.0.1");
    for role in ["controller", "aggregator", "collector", "enforcer"] {
        cluster.with_role(role).iter().for_each(|node| cluster.kill(&node.name));
    }
    fs::write(cluster.dir().join("customers.csv"), "customer,prefix\ncirrus,198.18.0.0/15\n").unwrap();
    cluster.start_all();
    assert_eq!(cluster.get("controller-1", "/api/v1/lookup/198.18.0.1").1["customer"], "cirrus");
    assert_lists(&cluster, "controller-2", &[&id]);
}

#[test]
fn controller_rejoins_from_a_new_address_with_an_empty_disk() {
    let mut cluster = start();
    let id = block(&cluster, "controller-0", "198.18.0.1");
    // The others dial this one, so they must learn its address from the plan.
    let moved = "controller-2";
    cluster.kill(moved);
    fs::remove_dir_all(&cluster.node(moved).data_dir).unwrap();
    let (port, path) = (Ports::reserve(1), cluster.dir().join("floodwall.toml"));
    let mut config = fs::read_to_string(&path).unwrap();
    let node = config.find(&format!("name = \"{moved}\"")).unwrap();
    let line = node + config[node..].find("peer_port").unwrap();
    let end = line + config[line..].find('\n').unwrap();
    config.replace_range(line..end, &format!("peer_port = {}", port.base));
    fs::write(&path, config).unwrap();
    eventually("the reload", || {
        (cluster.request("POST", "controller-0", "/api/v1/reload", &Value::Null).0 == 200).then_some(())
    });

    cluster.restart(moved);
    cluster.wait_healthy(moved);
    assert_eq!(plan_version(&cluster, moved), 2);
    cluster.kill("controller-0");
    let second = block(&cluster, moved, "198.18.0.2");
    assert_lists(&cluster, "controller-1", &[&id, &second]);
}

#[test]
fn controller_with_a_damaged_log_keeps_the_file_and_catches_up() {
    let mut cluster = start();
    let id = block(&cluster, "controller-0", "198.18.0.1");
    let log = cluster.node("controller-1").data_dir.join("raft.redb");
    let damages: [fn(&mut Vec<u8>); 3] =
        [|file| file.truncate(5000), |file| file[..100].fill(7), |file| file[4096..].fill(0)];
    for damage in damages {
        cluster.kill("controller-1");
        let mut file = fs::read(&log).unwrap();
        damage(&mut file);
        fs::write(&log, &file).unwrap();
        cluster.restart("controller-1");
        assert_lists(&cluster, "controller-1", &[&id]);
        assert!(log.with_extension("damaged").exists());
        fs::remove_file(log.with_extension("damaged")).unwrap();
    }
}
