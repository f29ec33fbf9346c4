//! No folder, bundle or request undoes an acknowledged change or brings a revoked secret back, against real processes.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");
const OTHER_HOST: &str = "127.0.0.2";

fn read(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap()
}

fn append(folder: &Path, name: &str, text: &str) {
    fs::write(folder.join(name), read(folder, name) + text).unwrap();
}

/// Overwrites files and deletes none, as the manual's `rsync -a` does.
fn copy_over(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().flatten().filter(|entry| entry.file_name() != "data") {
        assert!(Command::new("cp").arg("-a").arg(entry.path()).arg(to).status().unwrap().success());
    }
}

fn copy_of(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_over(folder, copy.path());
    copy
}

fn run_in(folder: &Path, words: &[&str]) -> Output {
    Command::new(BINARY).arg(words[0]).arg(folder).args(&words[1..]).output().unwrap()
}

#[track_caller]
fn succeed_in(folder: &Path, words: &[&str]) {
    let output = run_in(folder, words);
    assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
}

#[track_caller]
fn fail_in(folder: &Path, words: &[&str], why: &str) {
    let output = run_in(folder, words);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(why), "{words:?}: {said}");
}

fn ask(cluster: &Cluster, method: &str, path: &str, body: Value) -> (u16, Value) {
    let answer = || cluster.request(method, "controller-1", &format!("/api/v1/{path}"), &body);
    eventually("an answer", || Some(answer()).filter(|it| it.0 != 503))
}

fn in_force(cluster: &Cluster, part: &str) -> String {
    ask(cluster, "GET", "plans/current", Value::Null).1[part].as_str().unwrap().into()
}

fn add_customer(cluster: &Cluster, name: &str, prefix: &str) {
    let based_on = &ask(cluster, "GET", "plans", Value::Null).1["version"];
    let body = json!({ "based_on": based_on, "rows": [{ "prefix": prefix }] });
    assert_eq!(ask(cluster, "PUT", &format!("customers/{name}"), body).0, 200);
}

/// A folder that has bundles, since one enforcer is on another address.
fn on_two_hosts() -> Cluster {
    let cluster = Cluster::init(BINARY, Spec::default());
    cluster.succeed(&["add", "enforcer", "--on", OTHER_HOST]);
    cluster
}

fn key_generation(folder: &Path) -> u32 {
    let text = read(folder, "floodwall.toml");
    text.lines().find_map(|line| line.strip_prefix("key_generation = ")).unwrap().parse().unwrap()
}

#[test]
fn a_change_that_leaves_the_plan_alone_reaches_every_folder_and_no_older_one_undoes_it() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let second = copy_of(cluster.dir());
    append(cluster.dir(), "floodwall.toml", "edge.kind = 'simulated'\nedge.hides_drops = true\n");
    cluster.succeed(&["reload"]);
    assert!(cluster.succeed(&["audit", "--action=reload"]).contains("plan 2"));

    append(second.path(), "customers.csv", "# checked in January\n");
    fail_in(second.path(), &["reload"], "not based on plan 2");
    succeed_in(second.path(), &["plan", "pull"]);
    succeed_in(second.path(), &["reload"]);
    assert!(in_force(&cluster, "config").contains("hides_drops = true"));
    cluster.succeed(&["plan", "pull"]);
    assert!(read(cluster.dir(), "customers.csv").contains("January"));
}

#[test]
fn an_older_copy_of_a_file_does_not_borrow_the_base_of_the_folder_that_it_is_saved_in() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let copy = read(cluster.dir(), "customers.csv") + "dune,192.0.2.0/24\n";
    let save_copy = || fs::write(cluster.dir().join("customers.csv"), &copy).unwrap();
    add_customer(&cluster, "cirrus", "203.0.113.0/24");
    cluster.succeed(&["plan", "pull"]);
    save_copy();
    fail_in(cluster.dir(), &["reload"], "customers.csv may be an older copy");
    assert_eq!(cluster.request("POST", "controller-1", "/api/v1/reload", &Value::Null).0, 409);

    cluster.succeed(&["plan", "pull"]);
    assert!(read(cluster.dir(), "customers.csv").contains("cirrus"));
    assert_eq!(read(cluster.dir(), "customers.csv.mine1"), copy);
    save_copy();
    cluster.succeed(&["reload", "--force"]);
    append(cluster.dir(), "customers.csv", "elm,198.51.100.0/24\n");
    cluster.succeed(&["reload"]);
}

#[test]
fn an_older_copy_is_known_whatever_a_pull_brings_at_once_and_whatever_it_puts_back() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let (folder, second) = (cluster.dir(), copy_of(cluster.dir()));
    let reload = |folder: &Path, text: &str| {
        fs::write(folder.join("customers.csv"), text).unwrap();
        run_in(folder, &["reload"]).status.success()
    };
    add_customer(&cluster, "cirrus", "203.0.113.0/24");
    let between = in_force(&cluster, "customers");
    add_customer(&cluster, "dune", "192.0.2.0/24");
    let both = in_force(&cluster, "customers");
    succeed_in(folder, &["plan", "pull"]);
    assert!(!reload(folder, &between), "it lacks dune");

    let edited = both.replace("cirrus", "cumulus");
    assert!(reload(folder, &edited));
    succeed_in(second.path(), &["plan", "pull"]);
    fs::write(second.path().join("customers.csv"), &both).unwrap();
    succeed_in(second.path(), &["reload", "--force"]);
    succeed_in(folder, &["plan", "pull"]);
    assert!(!reload(folder, &between), "it still lacks dune");
    assert!(reload(folder, &both.replace("dune", "drift")));
}

#[test]
fn a_folder_that_lacks_a_new_hook_neither_gets_it_by_a_pull_nor_removes_it() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let second = copy_of(cluster.dir());
    append(cluster.dir(), "floodwall.toml", "\n[[hook]]\nname = 'noc'\ncommand = ['/bin/true']\n");
    cluster.succeed(&["reload"]);
    succeed_in(second.path(), &["plan", "pull"]);
    assert!(!read(second.path(), "floodwall.toml").contains("'noc'"));
    fail_in(second.path(), &["reload"], "hooks-in-force.toml");
    append(second.path(), "floodwall.toml", &read(second.path(), "hooks-in-force.toml"));
    succeed_in(second.path(), &["reload"]);
    assert!(in_force(&cluster, "config").contains("'noc'"));
}

#[test]
fn files_that_name_no_base_replace_only_the_first_plan() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let first = in_force(&cluster, "customers");
    let post = |path, row: &str| ask(&cluster, "POST", path, json!({ "customers": first.clone() + row }));
    assert_eq!(post("reload", "cirrus,203.0.113.0/24\n").0, 200);
    let (code, refusal) = post("reload", "dune,192.0.2.0/24\n");
    assert!(code == 409 && refusal["error"].as_str().unwrap().contains("`based_on`"), "{refusal}");
    assert_eq!(post("reload?force=true", "dune,192.0.2.0/24\n").0, 200);
}

#[test]
fn a_stale_folder_goes_live_only_if_it_has_no_edits() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let edited = copy_of(cluster.dir());
    append(edited.path(), "customers.csv", "dune,192.0.2.0/24\n");
    add_customer(&cluster, "cirrus", "203.0.113.0/24");
    fail_in(edited.path(), &["plan", "go-live"], "edits that are not in force");
    cluster.succeed(&["plan", "go-live"]);
}

#[test]
fn a_pull_waits_for_the_command_that_has_the_folder() {
    let cluster = Cluster::start(BINARY, Spec::default());
    add_customer(&cluster, "cirrus", "203.0.113.0/24");
    let turn = fs::File::open(cluster.dir()).unwrap();
    turn.lock().unwrap();
    let mut pull = Command::new(BINARY).arg("plan").arg(cluster.dir()).arg("pull").spawn().unwrap();
    eventually("the pull to wait", || {
        assert!(pull.try_wait().unwrap().is_none(), "it did not wait");
        let locks = fs::read_to_string("/proc/locks").unwrap();
        locks
            .lines()
            .any(|line| line.contains("->") && line.contains(&format!(" {} ", pull.id())))
            .then_some(())
    });
    assert!(!read(cluster.dir(), "customers.csv").contains("cirrus"));
    drop(turn);
    assert!(pull.wait().unwrap().success() && read(cluster.dir(), "customers.csv").contains("cirrus"));
}

#[test]
fn a_stale_bundle_does_not_borrow_the_base_of_the_one_that_it_overwrites() {
    let stale = on_two_hosts();
    let newer = copy_of(stale.dir());
    fs::write(newer.path().join("based-on"), "00000000000000aa\n").unwrap();
    succeed_in(newer.path(), &["token", "--renew"]);
    let host = copy_of(&newer.path().join("hosts/127.0.0.1"));
    assert!(read(host.path(), "based-on").starts_with("00000000000000aa"));
    copy_over(&stale.dir().join("hosts/127.0.0.1"), host.path());
    assert!(!read(host.path(), "based-on").starts_with("00000000000000aa"));
}

#[test]
fn edits_count_at_each_restart_of_controllers_that_cannot_write_their_base() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    // Even root cannot write the file's draft now.
    fs::create_dir(cluster.dir().join("based-on.new")).unwrap();
    cluster.start_all();
    for row in ["cirrus,203.0.113.0/24\n", "dune,192.0.2.0/24\n"] {
        append(cluster.dir(), "customers.csv", row);
        cluster.with_role("controller").iter().for_each(|node| cluster.kill(&node.name));
        cluster.start_all();
        eventually("the edit", || in_force(&cluster, "customers").contains(row).then_some(()));
        eventually("the base", || (!cluster.succeed(&["plan"]).contains("not based")).then_some(()));
    }
}

#[test]
fn a_rewritten_file_keeps_its_link_and_its_mode_under_any_umask() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let (link, real) = (cluster.dir().join("customers.csv"), cluster.dir().join("real.csv"));
    fs::rename(&link, &real).and_then(|()| symlink(&real, &link)).unwrap();
    fs::set_permissions(&real, fs::Permissions::from_mode(0o644)).unwrap();
    add_customer(&cluster, "cirrus", "203.0.113.0/24");
    let pull = ["-c", r#"umask 077 && exec "$0" plan "$1" pull"#, BINARY];
    assert!(Command::new("sh").args(pull).arg(cluster.dir()).status().unwrap().success());
    assert_eq!(fs::metadata(&link).unwrap().permissions().mode() & 0o777, 0o644);
    assert!(link.is_symlink() && read(cluster.dir(), "real.csv").contains("cirrus"));
}

#[test]
fn a_controller_takes_renewed_tokens_whatever_an_enforcer_has_left_on_its_host() {
    let mut cluster = on_two_hosts();
    let left = read(cluster.dir(), "hosts/127.0.0.2/secrets/token-digests");
    let renewed = cluster.succeed(&["token", "--renew"]).trim().to_owned();
    fs::write(cluster.dir().join("secrets/token-digests"), left).unwrap();
    cluster.start_all();
    assert_eq!(ask(&cluster, "GET", "whoami", Value::Null).0, 401);
    cluster.token = renewed;
    assert_eq!(ask(&cluster, "GET", "whoami", Value::Null).0, 200);
}

#[test]
fn a_stale_copy_of_the_secrets_does_not_bring_a_revoked_token_back() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let secrets = cluster.dir().join("secrets");
    let stale = copy_of(&secrets);
    cluster.succeed(&["token", "--renew"]);
    cluster.start_all();
    fs::remove_dir_all(&secrets).and_then(|()| fs::rename(stale.path(), &secrets)).unwrap();
    for (node, path) in [("controller-1", "/api/v1/whoami"), ("enforcer-0", "/api/v1/filters")] {
        cluster.restart(node);
        cluster.wait_healthy(node);
        assert_eq!(cluster.get(node, path).0, 401, "{node}");
    }
}

#[test]
fn a_second_folder_ships_no_revoked_token_and_a_controller_that_is_given_one_refuses_it() {
    let mut cluster = on_two_hosts();
    let second = copy_of(cluster.dir());
    let revoked = std::mem::take(&mut cluster.token);
    cluster.token = cluster.succeed(&["token", "--renew"]).trim().into();
    cluster.start_all();
    fail_in(second.path(), &["token", "--renew"], "the controllers refuse this token");
    let valid = cluster.token.clone();
    let as_admin = |words: &[&str]| {
        let mut command = Command::new(BINARY);
        command
            .arg(words[0])
            .arg(second.path())
            .args(&words[1..])
            .env("FLOODWALL_TOKEN", &valid)
            .output()
            .unwrap()
    };
    let added = as_admin(&["add", "enforcer", "--on", OTHER_HOST]);
    assert!(String::from_utf8(added.stderr).unwrap().contains("tokens have been revoked"));
    assert_eq!(read(second.path(), "floodwall.toml"), read(cluster.dir(), "floodwall.toml"));
    assert!(as_admin(&["plan", "pull"]).status.success());
    let replaced = as_admin(&["replace", OTHER_HOST, OTHER_HOST]);

    cluster.kill("controller-1");
    fs::remove_dir_all(&cluster.node("controller-1").data_dir).unwrap();
    fs::remove_file(cluster.dir().join("secrets/revoked-tokens")).unwrap();
    fs::write(cluster.dir().join("secrets/operator.token"), &revoked).unwrap();
    cluster.start_all();
    cluster.token = revoked;
    assert_eq!(ask(&cluster, "POST", "rules", json!({ "target": "198.18.0.66" })).0, 401);
    assert!(String::from_utf8(replaced.stderr).unwrap().contains("tokens have been revoked"));
    assert!(as_admin(&["token", "--renew"]).status.success());
}

#[test]
fn a_folder_whose_tokens_a_restore_has_left_behind_ships_none_and_its_renewal_ends_those_in_force() {
    let mut cluster = on_two_hosts();
    let second = copy_of(cluster.dir());
    assert!(run_in(second.path(), &["token", "--renew"]).status.success());
    cluster.token = cluster.succeed(&["token", "--renew"]).trim().into();
    cluster.start_all();
    let as_admin = |words: &[&str]| {
        let mut command = Command::new(BINARY);
        command.arg(words[0]).arg(second.path()).args(&words[1..]);
        command.env("FLOODWALL_TOKEN", &cluster.token).output().unwrap()
    };
    for words in [&["reload"][..], &["add", "enforcer", "--on", OTHER_HOST]] {
        let said = String::from_utf8(as_admin(words).stderr).unwrap();
        assert!(said.contains("are not those in force"), "{words:?}: {said}");
    }
    assert!(as_admin(&["token", "--renew"]).status.success());
    assert!(
        read(second.path(), "secrets/revoked-tokens").contains(&floodwall_keys::token_digest(&cluster.token))
    );
    assert!(as_admin(&["reload"]).status.success(), "the controllers have yet to restart");
}

#[test]
#[should_panic(expected = "from before the restore")]
fn known_issue_tokens_made_since_the_backup_end_with_the_renewal_in_a_restore() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let backup = copy_of(cluster.dir());
    let between = cluster.succeed(&["token", "--renew"]).trim().to_owned();
    cluster.token.clone_from(&between);
    cluster.start_all();
    for node in ["controller-0", "controller-1", "controller-2"] {
        cluster.kill(node);
        fs::remove_dir_all(&cluster.node(node).data_dir).unwrap();
    }
    fs::remove_file(cluster.dir().join("secrets/revoked-tokens")).unwrap();
    for file in ["secrets/operator.token", "secrets/read-only.token"] {
        fs::copy(backup.path().join(file), cluster.dir().join(file)).unwrap();
    }
    cluster.token = cluster.succeed(&["token", "--renew"]).trim().into();
    cluster.start_all();

    cluster.kill("controller-1");
    fs::write(cluster.dir().join("secrets/operator.token"), &between).unwrap();
    cluster.start_all();
    cluster.token = between;
    assert_eq!(ask(&cluster, "GET", "plans", Value::Null).0, 401, "a token from before the restore");
}

#[test]
fn a_controller_with_a_faulty_customer_file_starts_only_if_it_has_run_before() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    append(cluster.dir(), "customers.csv", "dune,192.0.2.0/33\n");
    cluster.with_role("controller").iter().for_each(|node| cluster.kill(&node.name));
    cluster.start_all();
    assert_eq!(ask(&cluster, "GET", "lookup/198.18.0.7", Value::Null).1["customer"], "acme");
    let is_reported = || ask(&cluster, "GET", "plans", Value::Null).1["ignored_files"].get(2).map(drop);
    eventually("the three to be reported", is_reported);

    cluster.kill("controller-0");
    fs::remove_dir_all(&cluster.node("controller-0").data_dir).unwrap();
    fail_in(cluster.dir(), &["run", "controller-0"], "customers.csv: line");
}

#[test]
fn older_files_do_not_bring_a_retired_node_back_with_its_key() {
    let mut cluster = on_two_hosts();
    cluster.start_all();
    let older = read(cluster.dir(), "floodwall.toml");
    cluster.succeed(&["retire", "enforcer-1"]);
    cluster.succeed(&["reload"]);
    fs::write(cluster.dir().join("floodwall.toml"), older).unwrap();
    fail_in(cluster.dir(), &["reload", "--force"], "enforcer-1 was retired");
    cluster.succeed(&["replace", OTHER_HOST, OTHER_HOST]);
    cluster.succeed(&["reload"]);
}

#[test]
fn a_new_key_revokes_those_that_the_file_has_forgotten() {
    let cluster = on_two_hosts();
    let older = read(cluster.dir(), "floodwall.toml");
    let generations = [(); 3].map(|()| {
        fs::write(cluster.dir().join("floodwall.toml"), &older).unwrap();
        cluster.succeed(&["replace", OTHER_HOST, OTHER_HOST]);
        key_generation(cluster.dir())
    });
    assert!(generations.is_sorted_by(|a, b| a < b), "{generations:?}");
}

#[test]
fn a_new_key_in_a_restored_folder_revokes_those_made_since_the_backup() {
    let cluster = on_two_hosts();
    let backup = copy_of(cluster.dir());
    cluster.succeed(&["replace", OTHER_HOST, OTHER_HOST]);
    std::thread::sleep(std::time::Duration::from_millis(1100));
    succeed_in(backup.path(), &["replace", OTHER_HOST, OTHER_HOST]);
    assert!(key_generation(backup.path()) > key_generation(cluster.dir()));
}

#[test]
fn a_folder_with_revoked_keys_ships_none() {
    let mut cluster = on_two_hosts();
    cluster.start_all();
    let second = copy_of(cluster.dir());
    let older = read(second.path(), "floodwall.toml");
    cluster.succeed(&["replace", OTHER_HOST, OTHER_HOST]);
    cluster.succeed(&["reload"]);
    succeed_in(second.path(), &["plan", "pull"]);
    for words in [&["check"][..], &["reload"], &["token", "--renew"]] {
        fail_in(second.path(), words, "key for enforcer-1 has been revoked");
    }
    fs::write(second.path().join("floodwall.toml"), older).unwrap();
    fail_in(second.path(), &["reload"], "key for enforcer-1 has been revoked");
    copy_over(&cluster.dir().join("secrets"), &second.path().join("secrets"));
    succeed_in(second.path(), &["check"]);
}

#[test]
fn a_stale_folder_writes_no_bundles_while_the_cluster_can_tell() {
    let mut cluster = on_two_hosts();
    cluster.start_all();
    cluster.succeed(&["reload"]);
    let second = copy_of(cluster.dir());
    cluster.succeed(&["replace", OTHER_HOST, OTHER_HOST]);
    cluster.succeed(&["reload"]);
    let before = read(second.path(), "floodwall.toml");
    for words in [
        &["token", "--renew"][..],
        &["add", "collector", "--on", OTHER_HOST],
        &["retire", "enforcer-0"],
        &["replace", OTHER_HOST, "127.0.0.3"],
    ] {
        fail_in(second.path(), words, "not based on plan");
    }
    assert_eq!(read(second.path(), "floodwall.toml"), before);
}

#[test]
fn a_downloaded_file_is_reloaded_only_while_its_plan_is_in_force() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let first = in_force(&cluster, "customers");
    let save = |row| {
        fs::write(cluster.dir().join("customers.csv"), format!("# Based on plan 1\n{first}{row}")).unwrap();
    };
    save("cirrus,203.0.113.0/24\n");
    cluster.succeed(&["reload"]);
    append(cluster.dir(), "customers.csv", "elm,198.51.100.0/24\n");
    cluster.succeed(&["reload"]);
    save("dune,192.0.2.0/24\n");
    fail_in(cluster.dir(), &["reload"], "not based on plan 3");
    cluster.succeed(&["reload", "--force"]);
}

/// Runs a node from another folder than the cluster's, until it is dropped.
struct Stray(std::process::Child);

impl Stray {
    fn start(folder: &Path, name: &str) -> Self {
        let log = fs::File::create(folder.join("log")).unwrap();
        Self(Command::new(BINARY).arg("run").arg(folder).arg(name).stderr(log).spawn().unwrap())
    }
}

impl Drop for Stray {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_node_that_another_folder_added_under_the_same_name_is_refused() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let second = copy_of(cluster.dir());
    cluster.succeed(&["add", "collector", "--on", OTHER_HOST]);
    succeed_in(second.path(), &["add", "collector", "--on", "127.0.0.3"]);
    cluster.succeed(&["reload"]);
    let _twin = Stray::start(second.path(), "collector-1");
    let log = eventually("an answer from the cluster", || {
        Some(read(second.path(), "log"))
            .filter(|log| log.contains("as a member") || log.contains("plans received"))
    });
    assert!(!log.contains("plans received"), "the twin was admitted");
    succeed_in(second.path(), &["plan", "pull"]);
    fail_in(second.path(), &["reload"], "key for collector-1");
}

#[test]
fn a_folder_that_never_knew_a_former_node_can_give_its_name_out_again() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let second = copy_of(cluster.dir());
    cluster.succeed(&["add", "collector", "--on", OTHER_HOST]);
    cluster.succeed(&["replace", OTHER_HOST, OTHER_HOST]);
    cluster.succeed(&["reload"]);
    cluster.succeed(&["retire", "collector-1"]);
    cluster.succeed(&["reload"]);
    succeed_in(second.path(), &["plan", "pull"]);
    succeed_in(second.path(), &["add", "collector"]);
    succeed_in(second.path(), &["reload"]);
    assert!(in_force(&cluster, "config").contains("collector-1"));
}

#[test]
fn a_replaced_enforcer_clears_its_edge_once_its_successor_runs() {
    let mut cluster = on_two_hosts();
    cluster.start_all();
    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    let holds =
        |cluster: &Cluster| cluster.get("enforcer-1", "/api/v1/filters").1["filters"].get(0).is_some();
    eventually("the filter", || holds(&cluster).then_some(()));
    let moved = copy_of(cluster.dir());
    succeed_in(moved.path(), &["replace", OTHER_HOST, "127.0.0.3"]);
    succeed_in(moved.path(), &["reload"]);
    assert!(holds(&cluster), "nothing has taken its place yet");
    let _successor = Stray::start(moved.path(), "enforcer-1");
    eventually("the old edge to be cleared", || (!holds(&cluster)).then_some(()));
}

#[test]
fn a_replaced_enforcer_keeps_its_filters_while_its_successors_edge_fails() {
    let mut cluster = on_two_hosts();
    cluster.start_all();
    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    let holds = || cluster.get("enforcer-1", "/api/v1/filters").1["filters"].get(0).is_some();
    eventually("the filter", || holds().then_some(()));
    let (moved, silent) = (copy_of(cluster.dir()), TcpListener::bind("127.0.0.1:0").unwrap());
    succeed_in(moved.path(), &["replace", OTHER_HOST, "127.0.0.3"]);
    let edge =
        format!("edge.kind = 'bgp'\nedge.api = '{}'\nedge.flowspec = {{}}\n", silent.local_addr().unwrap());
    append(moved.path(), "floodwall.toml", &edge);
    succeed_in(moved.path(), &["reload"]);
    let _successor = Stray::start(moved.path(), "enforcer-1");
    eventually("the new edge to fail", || {
        read(moved.path(), "log").contains("the edge is failing").then_some(())
    });
    // The old enforcer calls each controller twice a second.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(holds());
}

#[test]
fn a_bad_customer_file_reaches_no_bundle() {
    let cluster = on_two_hosts();
    fs::write(cluster.dir().join("customers.csv"), "").unwrap();
    fail_in(cluster.dir(), &["token", "--renew"], "no header");
    assert!(read(cluster.dir(), "hosts/127.0.0.1/customers.csv").contains("acme"));
}

#[test]
fn a_bundle_loses_the_secrets_of_the_nodes_that_have_left_its_host() {
    let cluster = on_two_hosts();
    cluster.succeed(&["replace", "127.0.0.1", "127.0.0.3"]);
    cluster.succeed(&["add", "enforcer", "--on", "127.0.0.1"]);
    for name in ["operator.token", "controller-0.key"] {
        assert!(!cluster.dir().join("hosts/127.0.0.1/secrets").join(name).exists(), "{name}");
    }
}

#[test]
fn a_new_cluster_does_not_start_on_the_data_of_another() {
    let (mut old, mut new) =
        (Cluster::start(BINARY, Spec::default()), Cluster::init(BINARY, Spec::default()));
    old.kill("controller-0");
    fs::create_dir(new.dir().join("data")).unwrap();
    fs::rename(&old.node("controller-0").data_dir, &new.node("controller-0").data_dir).unwrap();
    new.restart("controller-0");
    eventually("the refusal", || {
        assert_eq!(new.get("controller-0", "/healthz").0, 0, "it has started");
        fs::read_to_string(new.log("controller-0")).unwrap().contains("another cluster's").then_some(())
    });
}

#[test]
fn a_change_whose_answer_is_lost_is_not_reported_as_refused() {
    let cluster = Cluster::start(BINARY, Spec::default());
    cluster.succeed(&["token", "add", "ana", "--role", "viewer"]);
    let folder = losing_an_answer(&cluster);
    assert_eq!(run_in(folder.path(), &["token", "revoke", "ana"]).status.code(), Some(3));
    assert!(!cluster.succeed(&["token", "list"]).contains("ana"));
}

#[test]
fn a_reload_whose_answer_was_lost_does_not_say_that_nothing_changed() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let folder = losing_an_answer(&cluster);
    append(folder.path(), "customers.csv", "elm,198.51.100.0/24\n");
    for expected in ["Plan 2 is in effect", "Nothing changed"] {
        let output = run_in(folder.path(), &["reload"]);
        assert!(String::from_utf8_lossy(&output.stdout).contains(expected), "{output:?}");
    }
}

/// A copy of the cluster's folder, whose commands lose the answer to their first change.
fn losing_an_answer(cluster: &Cluster) -> TempDir {
    let (folder, is_lost) = (copy_of(cluster.dir()), Arc::<AtomicBool>::default());
    let text =
        cluster.with_role("controller").iter().fold(read(folder.path(), "floodwall.toml"), |text, node| {
            let port = node.http.rsplit(':').next().unwrap();
            let relay = relay_to(&cluster.node("controller-0").http, is_lost.clone());
            text.replace(&format!("http_port = {port}"), &format!("http_port = {relay}"))
        });
    fs::write(folder.path().join("floodwall.toml"), text).unwrap();
    folder
}

/// Passes on requests, and loses the answer to the first that is no `GET`. Returns its port.
fn relay_to(url: &str, has_lost: Arc<AtomicBool>) -> u16 {
    let (listener, to) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.replace("http://", ""));
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut request = BufReader::new(&client);
            let lines = (&mut request).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let head: String = lines.map(|line| line + "\r\n").collect();
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let mut body = request.take(length.unwrap_or(0));
            let (Ok(mut server), mut answer) = (TcpStream::connect(&to), Vec::new()) else { return };
            _ = write!(server, "{head}connection: close\r\n\r\n")
                .and_then(|()| std::io::copy(&mut body, &mut server))
                .and_then(|_| server.read_to_end(&mut answer));
            if head.starts_with("GET") || has_lost.swap(true, Ordering::SeqCst) {
                _ = client.write_all(&answer);
            }
        }
    });
    port
}

#[test]
fn a_controller_that_is_alone_cannot_tell_whether_a_named_token_is_valid() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    cluster.token = cluster.succeed(&["token", "add", "ana", "--role", "viewer"]).trim().into();
    assert_eq!(ask(&cluster, "GET", "whoami", Value::Null).0, 200);
    ["controller-0", "controller-2"].into_iter().for_each(|name| cluster.kill(name));
    assert_eq!(cluster.get("controller-1", "/api/v1/whoami").0, 503, "it may have been revoked since");
    cluster.token = "fw_made-since".into();
    assert_eq!(cluster.get("controller-1", "/api/v1/whoami").0, 503);
}

#[test]
fn a_controller_that_is_alone_cannot_tell_that_an_attack_has_no_record_or_who_owns_an_address() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    assert_eq!(ask(&cluster, "GET", "attacks/r-7", Value::Null).0, 404);
    ["controller-0", "controller-2"].into_iter().for_each(|name| cluster.kill(name));
    for path in ["lookup/198.18.0.7", "customers", "attacks/r-7"] {
        assert_eq!(cluster.get("controller-1", &format!("/api/v1/{path}")).0, 503, "{path}");
    }
}

#[test]
fn after_a_power_cut_a_majority_admits_a_node_that_its_files_lack() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let older = read(cluster.dir(), "floodwall.toml");
    cluster.succeed(&["add", "enforcer"]);
    cluster.succeed(&["reload"]);
    cluster.start_all();
    for role in ["controller", "aggregator", "collector", "enforcer"] {
        cluster.with_role(role).iter().for_each(|node| cluster.kill(&node.name));
    }
    cluster.restart("enforcer-1");
    let metrics = |cluster: &Cluster| cluster.get("enforcer-1", "/metrics");
    eventually("the enforcer to start", || (metrics(&cluster).0 == 200).then_some(()));
    fs::write(cluster.dir().join("floodwall.toml"), older).unwrap();
    ["controller-0", "controller-1"].into_iter().for_each(|name| cluster.restart(name));
    eventually("a controller to admit it", || {
        let text = metrics(&cluster).1;
        text.as_str()?.contains("peers_connected 2").then_some(())
    });
}

#[test]
fn a_restore_does_not_bring_back_a_named_token_that_was_revoked_since_the_backup() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let token = cluster.succeed(&["token", "add", "ana", "--role", "admin"]).trim().to_owned();
    let controllers = cluster.with_role("controller");
    controllers.iter().for_each(|node| cluster.kill(&node.name));
    let backups: Vec<_> = controllers.iter().map(|node| copy_of(&node.data_dir)).collect();
    cluster.start_all();
    cluster.succeed(&["token", "revoke", "ana"]);
    for (node, backup) in controllers.iter().zip(&backups) {
        cluster.kill(&node.name);
        fs::remove_dir_all(&node.data_dir).and_then(|()| fs::rename(backup.path(), &node.data_dir)).unwrap();
    }
    cluster.start_all();
    cluster.token = token;
    assert_eq!(ask(&cluster, "GET", "whoami", Value::Null).0, 401, "the revoked token is back");
}

#[test]
fn the_command_line_does_not_trust_a_controller_whose_key_has_been_replaced() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let role = "role = \"controller\"\n";
    let text = read(cluster.dir(), "floodwall.toml").replace(role, &format!("{role}listen = '0.0.0.0'\n"));
    fs::write(cluster.dir().join("floodwall.toml"), text).unwrap();
    cluster.launch_all();
    assert!(cluster.node("controller-0").http.starts_with("https"));
    eventually("an answer", || cluster.command(&["rules"]).status.success().then_some(()));
    cluster.succeed(&["replace", "127.0.0.1", "127.0.0.1"]);
    cluster.succeed(&["reload"]);
    let said = String::from_utf8(cluster.command(&["rules"]).stderr).unwrap();
    assert!(said.contains("certificate"), "the token was sent to a revoked key: {said}");
}
