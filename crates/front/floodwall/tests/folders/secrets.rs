//! A revoked token or key stays revoked, and a controller that cannot know says so.

use super::*;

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
fn a_folder_that_renewed_its_tokens_apart_ships_none_and_its_renewal_ends_those_in_force() {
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
fn a_bundle_loses_the_secrets_of_the_nodes_that_have_left_its_host() {
    let cluster = on_two_hosts();
    cluster.succeed(&["replace", "127.0.0.1", "127.0.0.3"]);
    cluster.succeed(&["add", "enforcer", "--on", "127.0.0.1"]);
    for name in ["operator.token", "controller-0.key"] {
        assert!(!cluster.dir().join("hosts/127.0.0.1/secrets").join(name).exists(), "{name}");
    }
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

fn await_status(cluster: &Cluster, node: &str, path: &str, status: u16) {
    eventually(&format!("{status} for {path}"), || (cluster.get(node, path).0 == status).then_some(()));
}

#[test]
fn a_renewal_ends_the_old_token_and_its_stream_at_nodes_that_have_not_restarted() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let stream = ureq::get(format!("{}/api/v1/live?topics=rules", cluster.node("controller-1").http));
    let stream = stream.header("Authorization", format!("Bearer {}", cluster.token));
    let stream = stream.config().proxy(None).build().call().unwrap().into_body().into_reader();
    let renewed = cluster.succeed(&["token", "--renew"]).trim().to_owned();
    cluster.restart("controller-0");
    await_status(&cluster, "controller-1", "/api/v1/whoami", 401);
    let old = std::mem::replace(&mut cluster.token, renewed);
    assert_eq!(ask(&cluster, "POST", "rules", json!({ "target": "198.18.0.66" })).0, 200);
    BufReader::new(stream).lines().for_each(|line| assert!(!line.unwrap().contains("198.18.0.66")));
    await_status(&cluster, "enforcer-0", "/api/v1/filters", 200);
    cluster.token = old;
    assert_eq!(cluster.get("enforcer-0", "/api/v1/filters").0, 401);
}

/// Sends a request's head, and waits until the controller has accepted its token. The result sends the body, and gives the status.
fn begin(cluster: &Cluster, token: &str, path: &str, body: Value) -> Option<impl FnOnce() -> String + use<>> {
    let (address, body) = (&cluster.node("controller-1").http["http://".len()..], body.to_string());
    let mut socket = TcpStream::connect(address).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let mut status =
        move || lines.find_map(|it| Some(it.strip_prefix("HTTP/1.1 ")?[..3].to_owned())).unwrap();
    let headers =
        format!("Authorization: Bearer {token}\r\nExpect: 100-continue\r\nContent-Length: {}", body.len());
    write!(socket, "POST /api/v1/{path} HTTP/1.1\r\nHost: x\r\n{headers}\r\n\r\n").unwrap();
    (status() == "100").then_some(move || {
        socket.write_all(body.as_bytes()).unwrap();
        status()
    })
}

#[test]
fn a_request_whose_token_ends_while_it_is_under_way_neither_reads_nor_changes() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let files = json!({ "customers": Spec::default().customers, "based_on": 1 });
    let begin_all = |token: &str| {
        let requests = [
            ("tokens", json!({ "name": "late", "role": "admin" })),
            ("windows/latest/counts", json!({ "targets": ["198.18.0.7"] })),
            ("reload?dry_run=true", files.clone()),
        ];
        requests
            .into_iter()
            .map(|(path, body)| begin(&cluster, token.trim(), path, body))
            .collect::<Option<Vec<_>>>()
    };
    let add =
        |name: &str, time: &str| cluster.succeed(&["token", "add", name, "--role", "admin", "--for", time]);
    let mut under_way = eventually("a start", || begin_all(&cluster.token));
    let revoked = add("revoked", "1d");
    under_way.extend(eventually("a start", || begin_all(&revoked)));
    // A slow machine needs a longer life for the requests to begin in.
    let mut lives = (2..).map(|seconds| add(&format!("brief-{seconds}"), &format!("{seconds}s")));
    let (requests, brief) = lives.find_map(|token| Some((begin_all(&token)?, token))).unwrap();
    under_way.extend(requests);

    cluster.succeed(&["token", "revoke", "revoked"]);
    cluster.succeed(&["token", "--renew"]);
    cluster.restart("controller-0");
    await_status(&cluster, "controller-1", "/api/v1/whoami", 401);
    cluster.token = brief.trim().into();
    await_status(&cluster, "controller-1", "/api/v1/whoami", 401);
    let statuses = Vec::from_iter(under_way.into_iter().map(|finish| finish()));
    assert!(statuses.iter().all(|it| ["401", "503"].contains(&&**it)), "{statuses:?}");
    assert!(!cluster.succeed(&["token", "list"]).contains("late"));
}

#[test]
fn an_old_copy_of_a_controllers_machine_shows_a_renewed_token_nothing_with_no_leader() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let folders = [cluster.dir().join("secrets"), cluster.node("controller-1").data_dir.clone()];
    cluster.kill("controller-1");
    let copies = folders.each_ref().map(|folder| copy_of(folder));
    cluster.succeed(&["token", "--renew"]);
    cluster.start_all();
    let noted = cluster.node("aggregator-0-0").data_dir.join("revoked-tokens");
    eventually("a replica to hear of it", || noted.exists().then_some(()));
    for node in [cluster.with_role("controller"), cluster.with_role("aggregator")].concat() {
        cluster.kill(&node.name);
    }
    for (folder, copy) in folders.iter().zip(&copies) {
        fs::remove_dir_all(folder).and_then(|()| fs::rename(copy.path(), folder)).unwrap();
    }

    cluster.restart("controller-1");
    await_status(&cluster, "controller-1", "/api/v1/whoami", 200);
    assert_eq!(cluster.get("controller-1", "/api/v1/attacks").0, 503, "alone, it answers only for health");
    cluster.restart("aggregator-0-0");
    await_status(&cluster, "controller-1", "/api/v1/whoami", 503);
    assert_eq!(cluster.get("controller-1", "/api/v1/attacks").0, 503);
}
