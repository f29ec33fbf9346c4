//! Nothing from before a restore is taken after it.

use super::*;

fn stop_all(cluster: &mut Cluster) {
    for role in ["controller", "aggregator", "collector", "enforcer"] {
        cluster.with_role(role).iter().for_each(|node| cluster.kill(&node.name));
    }
}

fn put_back(backup: &TempDir, folder: &Path) {
    fs::remove_dir_all(folder).and_then(|()| fs::create_dir(folder)).unwrap();
    copy_over(backup.path(), folder);
}

fn restore(cluster: &mut Cluster, words: &[&str]) {
    cluster.succeed(&[&["restore"], words].concat());
    cluster.token = cluster.succeed(&["token"]).trim().into();
    cluster.start_all();
}

#[test]
fn tokens_made_since_the_backup_end_with_a_restore() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let secrets = cluster.dir().join("secrets");
    let backup = copy_of(&secrets);
    let between = cluster.succeed(&["token", "--renew"]).trim().to_owned();
    cluster.token.clone_from(&between);
    cluster.start_all();
    stop_all(&mut cluster);
    cluster.with_role("controller").iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    put_back(&backup, &secrets);
    restore(&mut cluster, &[]);

    cluster.kill("controller-1");
    fs::write(secrets.join("operator.token"), &between).unwrap();
    cluster.start_all();
    cluster.token = between;
    assert_eq!(ask(&cluster, "GET", "plans", Value::Null).0, 401, "a token from before the restore");
}

#[test]
fn a_backup_needs_the_command_and_does_not_bring_back_a_named_token_that_was_revoked_since() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let token = cluster.succeed(&["token", "add", "ana", "--role", "admin"]).trim().to_owned();
    let data = Vec::from_iter(cluster.with_role("controller").into_iter().map(|node| node.data_dir));
    assert_eq!(ask(&cluster, "GET", "tokens", Value::Null).1["tokens"][0]["name"], "ana");
    cluster.kill("controller-1");
    let backup = copy_of(&data[1]);
    cluster.start_all();
    cluster.succeed(&["token", "revoke", "ana"]);
    fail_in(cluster.dir(), &["restore"], "stop the controllers first");
    stop_all(&mut cluster);
    put_back(&backup, &data[1]);
    [&data[0], &data[2]].into_iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    fail_in(cluster.dir(), &["up"], "floodwall restore");

    restore(&mut cluster, &["--from", "controller-1"]);
    assert!(cluster.succeed(&["audit"]).contains("from a backup of plan 1"));
    cluster.token = token;
    assert_eq!(ask(&cluster, "GET", "whoami", Value::Null).0, 401, "the revoked token is back");
}

#[test]
fn a_report_for_a_name_that_the_backup_lacks_covers_no_time_in_which_it_may_have_been_anothers() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let recorded_from = |cluster: &Cluster| {
        eventually("a summary", || ask(cluster, "GET", "summary", Value::Null).1["recorded_from"].as_i64())
    };
    let now = || floodwall_testkit::unix_ms() as i64 / 1000;
    eventually("some seconds of records", || (recorded_from(&cluster) < now() - 2).then_some(()));
    stop_all(&mut cluster);
    let stopped_in = now();
    restore(&mut cluster, &["--from", "controller-1"]);
    cluster.succeed(&["customer", "set", "dune", "192.0.2.0/24"]);
    let tokens = ["acme", "dune"].map(|name| cluster.succeed(&["token", "add", name, "--customer", name]));
    let begin_at_restore = tokens.map(|token| {
        cluster.token = token.trim().into();
        recorded_from(&cluster) >= stopped_in
    });
    assert_eq!(begin_at_restore, [false, true]);
}

#[test]
fn controllers_that_ask_for_the_command_show_nothing_stored_to_a_token_that_was_renewed_since_the_backup() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let secrets = cluster.dir().join("secrets");
    let data = Vec::from_iter(cluster.with_role("controller").into_iter().map(|node| node.data_dir));
    stop_all(&mut cluster);
    let (old_token, old_secrets, old_data) = (cluster.token.clone(), copy_of(&secrets), copy_of(&data[1]));
    cluster.token = cluster.succeed(&["token", "--renew"]).trim().into();
    cluster.start_all();
    cluster.succeed(&["token", "add", "ana", "--role", "viewer"]);
    stop_all(&mut cluster);
    put_back(&old_secrets, &secrets);
    put_back(&old_data, &data[1]);
    [&data[0], &data[2]].into_iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    cluster.token = old_token;
    cluster.launch_all();

    let get = |path| cluster.request("GET", "controller-1", path, &Value::Null);
    eventually("controller-1 to ask for the command", || {
        get("/api/v1/rules").1.to_string().contains("floodwall restore").then_some(())
    });
    let (status, body) = get("/api/v1/attacks");
    assert!(status == 503 && body.to_string().contains("floodwall restore"), "{status} {body}");
    assert_eq!(get("/api/v1/status").0, 200);
}

#[test]
fn a_key_from_before_a_restore_is_refused_and_named_though_no_data_folder_is_left() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let secrets = cluster.dir().join("secrets");
    let before = copy_of(&secrets);
    restore(&mut cluster, &[]);
    put_back(&before, &secrets);
    cluster.restart("collector-0");
    eventually("the collector to be named", || {
        let problems = ask(&cluster, "GET", "problems", Value::Null).1.to_string();
        let faults = ["collector-0 calls with keys from before a restore", "collector-0 is down"];
        faults.iter().all(|fault| problems.contains(fault)).then_some(())
    });
    cluster.kill("controller-0");
    fail_in(cluster.dir(), &["run", "controller-0"], "this bundle is from before a restore");
}

#[test]
fn a_backup_of_the_running_cluster_brings_back_its_folder_plan_and_rules_after_all_is_lost() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let (elsewhere, sought) = (tempfile::tempdir().unwrap(), "floodwall_controller_backup_age_seconds ");
    let file = elsewhere.path().join("backup.tar").display().to_string();
    let age = |cluster: &Cluster| -> Option<f64> {
        cluster
            .get("controller-0", "/metrics")
            .1
            .as_str()?
            .lines()
            .find_map(|it| it.strip_prefix(sought))?
            .parse()
            .ok()
    };
    let alert_only = json!({ "alert_only": true, "based_on": 1 });
    assert_eq!(ask(&cluster, "POST", "reload", alert_only).0, 200);
    assert_eq!(ask(&cluster, "POST", "rules", json!({ "target": "198.18.0.7" })).0, 200);
    let config = fs::read(cluster.dir().join("floodwall.toml")).unwrap();
    assert_eq!(age(&cluster), Some(f64::INFINITY));
    eventually("a backup", || cluster.command(&["backup", "-o", &file]).status.success().then_some(()));
    eventually("its age", || age(&cluster).filter(|it| it.is_finite()));
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&fs::metadata(&file).unwrap()) & 0o777, 0o600);
    assert_eq!(fs::read(cluster.dir().join("floodwall.toml")).unwrap(), config);
    assert_eq!(ask(&cluster, "POST", "rules", json!({ "target": "198.18.0.8" })).0, 200);

    stop_all(&mut cluster);
    put_back(&tempfile::tempdir().unwrap(), cluster.dir());
    restore(&mut cluster, &["--from", &file]);
    let rules = ask(&cluster, "GET", "rules", Value::Null).1;
    assert_eq!(
        Vec::from_iter(rules["rules"].as_array().unwrap().iter().map(|it| &it["target"])),
        ["198.18.0.7/32"]
    );
    assert!(fs::read_to_string(cluster.dir().join("floodwall.toml")).unwrap().contains("alert_only = true"));
    assert_eq!(ask(&cluster, "GET", "plans", Value::Null).1["policy"]["alert_only"], true);
}
