//! One source of configuration, named tokens and the audit log, against real processes.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");
const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

fn edit(file: &Path, change: impl FnOnce(String) -> String) {
    fs::write(file, change(fs::read_to_string(file).unwrap())).unwrap();
}

/// A second folder for the same cluster, as the one from which a fleet is managed.
fn copy_of(cluster: &Cluster) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for name in ["floodwall.toml", "customers.csv"] {
        fs::copy(cluster.dir().join(name), copy.path().join(name)).unwrap();
    }
    std::os::unix::fs::symlink(cluster.dir().join("secrets"), copy.path().join("secrets")).unwrap();
    copy
}

fn run_in(folder: &Path, words: &[&str]) -> Output {
    Command::new(BINARY).arg(words[0]).arg(folder).args(&words[1..]).output().unwrap()
}

fn ask(cluster: &Cluster, method: &str, path: &str, body: Value) -> (u16, Value) {
    eventually("an answer", || {
        Some(cluster.request(method, "controller-1", &format!("/api/v1/{path}"), &body))
            .filter(|it| it.0 != 503)
    })
}

fn customers(cluster: &Cluster) -> String {
    ask(cluster, "GET", "plans/current", Value::Null).1["customers"].as_str().unwrap().into()
}

fn restart_controllers(cluster: &mut Cluster) {
    CONTROLLERS.into_iter().for_each(|name| cluster.kill(name));
    cluster.start_all();
}

#[test]
fn stale_files_replace_the_plan_neither_by_a_restart_nor_by_a_reload_unless_forced() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let fleet = copy_of(&cluster);
    edit(&fleet.path().join("customers.csv"), |text| text + "cirrus,203.0.113.0/24\n");
    assert!(run_in(fleet.path(), &["reload"]).status.success());

    let hook = "\n[[hook]]\nname = 'noc'\ncommand = ['/bin/true']\n";
    edit(&cluster.dir().join("floodwall.toml"), |text| text + hook);
    restart_controllers(&mut cluster);
    assert!(customers(&cluster).contains("cirrus"));
    assert_eq!(ask(&cluster, "POST", "reload", Value::Null).0, 409);
    let refusal = String::from_utf8(cluster.command(&["reload"]).stderr).unwrap();
    assert!(refusal.contains("not based on plan 2"), "{refusal}");
    assert!(cluster.succeed(&["reload", "--dry-run"]).contains("- row 203.0.113.0/24 (cirrus)"));

    // Once the folder has caught up, its edits count again, by a restart too. The hook is kept.
    cluster.succeed(&["plan", "pull"]);
    edit(&cluster.dir().join("customers.csv"), |text| text + "dune,192.0.2.0/24\n");
    restart_controllers(&mut cluster);
    assert!(customers(&cluster).contains("cirrus,203.0.113.0/24\ndune"));
    assert!(cluster.succeed(&["plan", "show", "--config"]).contains("noc"));
    assert!(cluster.succeed(&["plan", "diff", "3"]).starts_with("+ row 192.0.2.0/24 (dune)"));
    assert!(!cluster.succeed(&["plan"]).contains("not based on it"));

    assert!(!run_in(fleet.path(), &["reload"]).status.success());
    assert!(run_in(fleet.path(), &["reload", "--force"]).status.success());
    assert!(!customers(&cluster).contains("dune"));
}

#[test]
fn one_customer_is_changed_under_a_version_check_and_no_older_file_undoes_it() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let first = ask(&cluster, "GET", "plans/1", Value::Null).1;
    let (path, rows) =
        ("customers/Orange%20%2F%20B", json!([{ "prefix": "203.0.113.0/24", "host_bps": "5G" }]));
    let put =
        |based_on, rows: &Value| ask(&cluster, "PUT", path, json!({ "based_on": based_on, "rows": rows }));
    assert_eq!(put(1, &rows).1["version"], 2);
    assert_eq!(put(1, &rows).1["changed"], false);
    assert_eq!(put(1, &json!([{ "prefix": "203.0.113.0/24" }])).0, 409);
    assert_eq!(put(2, &json!([{ "prefix": "198.19.0.0/16" }])).0, 422);
    assert_eq!(put(2, &json!([{ "prefix": "203.0.113.0/24", "host_bsp": "5G" }])).0, 422);
    assert_eq!(ask(&cluster, "GET", path, Value::Null).1, json!({ "based_on": 2, "rows": rows }));

    let old = json!({ "config": first["config"], "customers": first["customers"] });
    assert_eq!(ask(&cluster, "POST", "reload", old.clone()).0, 409);
    let tried = ask(&cluster, "POST", "reload?dry_run=true", old).1;
    assert_eq!(
        (&tried["stale"], &tried["diff"]["removed"], &tried["version"]),
        (&json!(true), &json!(1), &json!(2))
    );
    assert!(!cluster.command(&["reload"]).status.success());

    let said =
        cluster.succeed(&["customer", "set", "Orange / B", "203.0.113.0/24", "host_bps=", "udp_bps=1G"]);
    assert!(said.contains("host_bps 5G -> unset") && said.contains("udp_bps unset -> 1G"), "{said}");
    assert_eq!(fs::read_to_string(cluster.dir().join("customers.csv")).unwrap(), customers(&cluster));
    assert_eq!(ask(&cluster, "DELETE", &format!("{path}?based_on=2"), Value::Null).0, 409);
    assert_eq!(ask(&cluster, "DELETE", &format!("{path}?based_on=3"), Value::Null).1["diff"]["removed"], 1);
}

#[test]
fn every_route_refuses_a_parameter_that_it_does_not_know() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let (_, document) = cluster.get("controller-1", "/api/v1/openapi.json");
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            let path = format!("{}?dry_rum=true", path.replace(['{', '}'], ""));
            let (code, answer) = cluster.request(&method.to_uppercase(), "controller-1", &path, &Value::Null);
            assert!(code == 400 && answer["error"].as_str().unwrap().contains("dry_rum"), "{path}: {answer}");
        }
    }
    assert_eq!(cluster.get("enforcer-0", "/api/v1/filters?target=198.18.0.7").0, 400);
}

#[test]
fn a_named_token_acts_within_its_role_under_its_own_name_until_it_is_revoked() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let operator = cluster.token.clone();
    let [viewer, responder] = [("wall", "viewer"), ("ana", "responder")]
        .map(|(name, role)| cluster.succeed(&["token", "add", name, "--role", role]).trim().to_owned());
    let block = json!({ "target": "198.18.0.7", "by": "bo", "comment": "ticket 7" });

    cluster.token = viewer;
    assert_eq!(ask(&cluster, "GET", "plans/current", Value::Null).1["config"], Value::Null);
    assert_eq!(ask(&cluster, "POST", "rules", block.clone()).0, 403);
    cluster.token = responder.clone();
    for (method, path) in [("POST", "reload"), ("GET", "tokens"), ("DELETE", "customers/acme?based_on=1")] {
        assert_eq!(ask(&cluster, method, path, Value::Null).0, 403, "{path}");
    }
    let rule = ask(&cluster, "POST", "rules", block).1;
    assert!(rule["reason"].as_str().unwrap().contains("ana for bo"), "{rule}");
    let id = rule["id"].as_str().unwrap();
    assert_eq!(ask(&cluster, "DELETE", &format!("rules/{id}"), Value::Null).0, 200);
    assert_eq!(ask(&cluster, "PUT", "pause", json!({ "paused": true })).0, 200);

    let url = format!("{}/api/v1/live?topics=pulse", cluster.node("controller-2").http);
    let stream = ureq::get(url).header("Authorization", format!("Bearer {responder}")).config().proxy(None);
    let mut stream = stream.timeout_global(Some(std::time::Duration::from_secs(60))).build().call().unwrap();
    cluster.succeed(&["token", "revoke", "ana"]);
    assert_eq!(CONTROLLERS.map(|name| cluster.get(name, "/api/v1/whoami").0), [401; 3]);
    stream.body_mut().read_to_string().expect("the stream ends");

    cluster.token = operator;
    restart_controllers(&mut cluster);
    let audit = ask(&cluster, "GET", "audit?by=ana", Value::Null).1;
    let entries = audit["entries"].as_array().unwrap();
    assert_eq!(entries.iter().map(|it| &it["action"]).collect::<Vec<_>>(), ["pause", "withdraw", "block"]);
    assert!(entries[2]["subject"].as_str().unwrap().starts_with(&format!("198.18.0.7/32 {id}")));
    assert!(cluster.succeed(&["audit", "--action=revoke-token"]).contains("ana"));
}

#[test]
fn status_and_explain_say_which_limits_are_slow_or_never_block() {
    let customers = "customer,prefix,host_pps\nacme,198.18.0.0/16,8k\n".into();
    let mut cluster = Cluster::init(BINARY, Spec { customers, ..Spec::default() });
    let router = "\n[[exporters.router]]\naddress = '127.0.0.2'\nsampling_rate = 4000\n";
    edit(&cluster.dir().join("floodwall.toml"), |text| text + router);
    cluster.start_all();
    for words in [&["status"][..], &["explain", "198.18.0.7"], &["check"]] {
        eventually("the notes", || {
            let said = String::from_utf8(cluster.command(words).stdout).unwrap();
            (said.contains("twice the limit would take 14") && said.contains("obody chose")).then_some(())
        });
    }
}
