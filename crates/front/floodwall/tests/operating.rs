//! The operator's commands and the HTTP API, against real processes.

use std::fs;

use floodwall_testkit::{Cluster, Spec, eventually, v5_datagram};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");

fn json_of(cluster: &Cluster, words: &[&str]) -> Value {
    serde_json::from_str(&cluster.succeed(&[words, &["--json"]].concat())).unwrap()
}

/// The exit code, and what went to standard error.
fn failure(cluster: &Cluster, words: &[&str]) -> (i32, String) {
    let output = cluster.command(words);
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

fn wait_for_filters(cluster: &Cluster, enforcer: &str, count: usize) -> Value {
    eventually("the filters", || {
        let filters = cluster.get(enforcer, "/api/v1/filters").1["filters"].take();
        (filters.as_array()?.len() == count).then_some(filters)
    })
}

fn wait_for_complete_window(cluster: &Cluster, from: i64) {
    let mut epoch = from;
    eventually("a complete window", || {
        let (code, window) = cluster.get("controller-0", &format!("/api/v1/windows/{epoch}"));
        epoch += i64::from(code == 200 && window["status"] == "partial");
        (window["status"] == "complete").then_some(())
    });
}

#[test]
fn a_rule_is_added_explained_and_withdrawn_while_the_first_controller_is_frozen() {
    let cluster = Cluster::start(BINARY, Spec::default());
    cluster.pause("controller-0");
    let add = ["rules", "add", "198.18.0.7", "--protocol=udp", "--signature=syn", "--comment=ticket 7 & <b>"];
    eventually("the others to elect a leader", || cluster.command(&add).status.success().then_some(()));
    let filters = wait_for_filters(&cluster, "enforcer-0", 1);
    let rules = json_of(&cluster, &["rules"]);
    let rule = &rules["rules"][0];
    assert_eq!((&rule["id"], &rule["target"]), (&filters[0]["rule_id"], &json!("198.18.0.7/32")));
    assert_eq!((&rule["protocols"], &rule["signatures"]), (&json!(["tcp", "udp"]), &json!(["syn"])));
    assert!(cluster.succeed(&["rules"]).contains("udp,syn"));
    eventually("the edge to confirm the rule", || {
        (json_of(&cluster, &["rules"])["rules"][0]["live"]["edges_installed"] != 0).then_some(())
    });
    assert_eq!(json_of(&cluster, &["explain", "198.18.0.7"])["blocked"], true);
    assert_eq!(json_of(&cluster, &["explain", "198.18.0.8"])["blocked"], false);

    let withdrawn = json_of(&cluster, &["rules", "withdraw", "198.18.0.7", "--suppress=10m"]);
    assert_eq!(
        withdrawn["suppressed_until"].as_i64().unwrap() - withdrawn["ended_at"].as_i64().unwrap(),
        600_000
    );
    wait_for_filters(&cluster, "enforcer-0", 0);
    assert!(cluster.succeed(&["explain", "198.18.0.7"]).contains("an operator suppressed blocking"));
    assert_eq!(json_of(&cluster, &["rules", "history"])["rules"][0]["id"], rule["id"]);
    assert!(cluster.succeed(&["rules", "show", rule["id"].as_str().unwrap()]).contains("withdrawn by"));
    cluster.succeed(&["rules", "unsuppress", "198.18.0.7"]);
    cluster.succeed(&["rules", "pause"]);
    assert!(cluster.succeed(&["explain", "198.18.0.7"]).contains("blocking is paused"));
}

#[test]
fn exit_codes_tell_a_refusal_a_lack_a_degraded_cluster_and_a_dead_one_apart() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    eventually("a healthy status", || cluster.command(&["status"]).status.success().then_some(()));
    assert!(cluster.succeed(&["top", "--by=protocol"]).contains("PROTOCOL"));
    assert_eq!(failure(&cluster, &["rules", "add", "192.0.2.1"]).0, 1);
    assert_eq!(failure(&cluster, &["top", "--by=colour"]).0, 2);
    assert_eq!(failure(&cluster, &["explain", "192.0.2.1"]).0, 5);
    assert_eq!(failure(&cluster, &["export", "--from=0", "--to=120"]).0, 5);

    cluster.kill("collector-0");
    let status = eventually("a degraded status", || {
        let output = cluster.command(&["status"]);
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains("problem: collector-0 is down").then_some(output.status)
    });
    assert_eq!(status.code(), Some(4));
    cluster.with_role("controller").iter().for_each(|controller| cluster.kill(&controller.name));
    let (code, error) = failure(&cluster, &["status"]);
    assert!(code == 3 && error.contains("controller-2 at http://"), "{error}");
}

#[test]
fn a_bad_request_gets_a_json_error_and_the_read_only_token_changes_nothing() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let many = |count| json!({ "targets": vec!["2001:db8:100:ffff:ffff:ffff:ffff:ffff/128"; count] });
    for (method, path, body, expected) in [
        ("GET", "windows/latest?by=colour", Value::Null, 400),
        ("GET", "windows/latest?protcol=udp", Value::Null, 400),
        ("GET", "windows/soon", Value::Null, 400),
        ("GET", "windows/-9223372036854775808", Value::Null, 404),
        ("GET", "windows/9223372036854775807", Value::Null, 404),
        ("GET", "minutes/61", Value::Null, 400),
        ("GET", "minutes/60", Value::Null, 404),
        ("GET", "series/seconds?from=0", Value::Null, 400),
        ("GET", "lookup/192.0.2.1", Value::Null, 404),
        ("GET", "nothing", Value::Null, 404),
        ("POST", "windows/latest/counts", many(10_001), 400),
        ("POST", "windows/latest/counts", json!({ "targets": ["198.18.0.1/24"] }), 400),
        ("POST", "rules", json!({ "target": "198.18.0.1", "protocol": "udp" }), 400),
        ("POST", "rules", json!({ "target": "198.18.0.1", "protocols": [] }), 422),
        ("POST", "rules", json!({ "target": "0.0.0.0/0" }), 422),
        ("POST", "reload", json!({ "config": "version = 1", "customers": "" }), 422),
        ("DELETE", "rules/none", Value::Null, 404),
        ("PUT", "rules", Value::Null, 405),
    ] {
        let (code, answer) = eventually("an answer", || {
            Some(cluster.request(method, "controller-1", &format!("/api/v1/{path}"), &body))
                .filter(|(code, _)| *code != 503)
        });
        assert!(code == expected && answer["error"].is_string(), "{method} {path}: {code} {answer}");
    }

    cluster.token = cluster.succeed(&["token", "--read-only"]).trim().into();
    let counts = eventually("counts", || {
        let (code, answer) =
            cluster.request("POST", "controller-1", "/api/v1/windows/latest/counts", &many(10_000));
        (code != 503).then_some(answer)
    });
    assert_eq!(counts["rows"].as_array().unwrap().len(), 10_000);
    assert_eq!(
        cluster.request("POST", "controller-1", "/api/v1/rules", &json!({ "target": "198.18.0.1" })).0,
        403
    );

    cluster.token = "wrong".into();
    let (_, document) = cluster.get("controller-1", "/api/v1/openapi.json");
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/api/v1/windows/{epoch}/counts"));
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            let path = path.replace(['{', '}'], "");
            assert_eq!(
                cluster.request(&method.to_uppercase(), "controller-1", &path, &Value::Null).0,
                401,
                "{path}"
            );
        }
    }
}

#[test]
fn a_reload_is_in_effect_when_it_returns_and_a_bad_file_changes_nothing() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let file = cluster.dir().join("customers.csv");
    fs::write(&file, "customer,prefix,host_pps\nzed,198.18.0.0/16,lots\n").unwrap();
    let (code, error) = failure(&cluster, &["reload"]);
    assert!(code == 1 && error.contains("customers.csv: line 2: host_pps"), "{error}");
    assert_eq!(cluster.request("POST", "controller-2", "/api/v1/reload", &Value::Null).0, 422);
    assert_eq!(cluster.get("controller-2", "/api/v1/lookup/198.18.0.1").1["customer"], "acme");

    fs::write(&file, "customer,prefix,host_pps\nZed,198.18.0.0/16,2k\n").unwrap();
    let slow = "host_pps = 2k is worth 2.0 samples a second at 1:1000 sampling, so a flood at twice the limit would take 14";
    assert!(cluster.succeed(&["check"]).contains(slow));
    assert_eq!(json_of(&cluster, &["reload"])["changed"], true);
    let owner = &json_of(&cluster, &["explain", "198.18.0.1"])["owner"];
    assert_eq!((&owner["customer"], &owner["limits"]["host_pps"]), (&json!("Zed"), &json!(2_000)));
    assert_eq!(json_of(&cluster, &["reload"])["changed"], false);
}

#[test]
fn nodes_and_a_shard_join_and_a_collector_retires_while_a_rule_stays() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    for addition in ["collector", "enforcer", "shard"] {
        cluster.succeed(&["add", addition]);
    }
    let from = json_of(&cluster, &["reload"])["from"].as_i64().unwrap();
    cluster.start_all();
    assert_eq!(wait_for_filters(&cluster, "enforcer-1", 1)[0]["target"], "198.18.0.7/32");
    // On a busy machine the new shard starts after its plan does, and rightly refuses the windows from before that.
    wait_for_complete_window(&cluster, from.max(floodwall_testkit::unix_ms() as i64 / 1000 + 1));

    cluster.succeed(&["retire", "collector-0", "enforcer-0"]);
    let from = json_of(&cluster, &["reload"])["from"].as_i64().unwrap();
    cluster.kill("collector-0");
    cluster.kill("enforcer-0");
    wait_for_complete_window(&cluster, from + 2);
    eventually("a healthy status", || cluster.command(&["status"]).status.success().then_some(()));
    assert_eq!(json_of(&cluster, &["rules"])["rules"][0]["state"], "installed");
}

#[test]
fn status_fails_while_nothing_that_a_router_sends_can_be_counted() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let router = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (started, mut sequence) = (std::time::Instant::now(), 0);
    let status = eventually("the router to be a problem", || {
        let mut datagram =
            v5_datagram(sequence, started.elapsed().as_millis() as u32, &[(1, 0xc612_0007, 1)]);
        datagram[22..24].fill(0);
        router.send_to(&datagram, cluster.node("collector-0").flows.as_ref().unwrap()).unwrap();
        sequence += 1;
        let output = cluster.command(&["status"]);
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains("problem: router 127.0.0.1 is not counted: has not announced").then_some(output.status)
    });
    assert_eq!(status.code(), Some(4));
}

#[test]
fn a_reload_names_a_column_that_it_does_not_read() {
    let cluster = Cluster::start(BINARY, Spec::default());
    fs::write(cluster.dir().join("customers.csv"), "customer,prefix,monitor_only\nacme,198.18.0.0/16,yes\n")
        .unwrap();
    let (code, warnings) = failure(&cluster, &["reload"]);
    assert!(code == 0 && warnings.contains("the column \"monitor_only\" is not read"), "{warnings}");
}

#[test]
fn check_refuses_a_host_that_was_changed_by_hand_and_its_advice_mends_that() {
    let cluster = Cluster::init(BINARY, Spec::default());
    let path = cluster.dir().join("floodwall.toml");
    let collector = |host| format!("role = \"collector\"\nhost = \"{host}\"");
    let text = fs::read_to_string(&path).unwrap().replace(&collector("127.0.0.1"), &collector("192.0.2.1"));
    fs::write(path, text).unwrap();
    let (code, error) = failure(&cluster, &["check"]);
    assert!(code == 1 && error.contains("floodwall replace DIR 192.0.2.1 192.0.2.1"), "{error}");
    cluster.succeed(&["replace", "192.0.2.1", "192.0.2.1"]);
    cluster.succeed(&["check"]);
}

#[test]
fn simulated_floods_are_not_played_at_a_cluster_with_a_real_edge() {
    let cluster = Cluster::init(BINARY, Spec::default());
    let (path, role) = (cluster.dir().join("floodwall.toml"), "role = \"enforcer\"");
    let text = fs::read_to_string(&path).unwrap();
    for edge in ["{ kind = 'nftables' }", "{ kind = 'simulated', hides_drops = true }"] {
        fs::write(&path, text.replace(role, &format!("{role}\nedge = {edge}"))).unwrap();
        let (code, error) = failure(&cluster, &["sim", "--seconds=1"]);
        assert!(code == 1 && error.contains("enforcer-0 has a real edge"), "{error}");
    }
}

#[test]
fn status_counts_a_router_once_though_two_collectors_hear_it() {
    let cluster = Cluster::start(BINARY, Spec { collectors: 2, ..Spec::default() });
    let router = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for collector in cluster.with_role("collector") {
        router.send_to(&v5_datagram(0, 1000, &[(1, 0xc612_0007, 1)]), collector.flows.unwrap()).unwrap();
    }
    let text = eventually("both collectors to report it", || {
        let text = String::from_utf8(cluster.command(&["status", "--exporters"]).stdout).unwrap();
        (text.matches("netflow_v5").count() == 2).then_some(text)
    });
    assert!(text.contains("Routers: 1."), "{text}");
}
