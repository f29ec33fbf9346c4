//! No folder or request undoes an acknowledged change.

use super::*;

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
fn controllers_do_not_start_with_files_that_lack_a_hook_in_force() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let second = copy_of(cluster.dir());
    append(second.path(), "floodwall.toml", "\n[[hook]]\nname = 'noc'\ncommand = ['/bin/true']\n");
    succeed_in(second.path(), &["reload"]);
    cluster.succeed(&["plan", "pull"]);
    (0..3).for_each(|number| cluster.kill(&format!("controller-{number}")));
    cluster.start_all();
    assert!(in_force(&cluster, "config").contains("'noc'"));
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

#[test]
fn a_change_whose_answer_is_lost_is_not_reported_as_refused() {
    let cluster = Cluster::start(BINARY, Spec::default());
    cluster.succeed(&["token", "add", "ana", "--role", "viewer"]);
    let folder = losing_an_answer(&cluster);
    assert_eq!(run_in(folder.path(), &["token", "revoke", "ana"]).status.code(), Some(0));
    assert!(!cluster.succeed(&["token", "list"]).contains("ana"));
    assert_eq!(cluster.succeed(&["audit"]).matches("revoke-token").count(), 1);
    // Only the lost answer had the new token.
    let folder = losing_an_answer(&cluster);
    assert_eq!(run_in(folder.path(), &["token", "add", "ana", "--role", "viewer"]).status.code(), Some(3));
    assert!(cluster.succeed(&["token", "list"]).contains("ana"));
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
fn a_customer_file_that_was_cut_short_is_applied_only_once_it_is_confirmed() {
    let mut cluster = Cluster::init(BINARY, Spec::default());
    let rows = |count| {
        (0..count).fold("customer,prefix\n".to_owned(), |all, n| format!("{all}c{n},198.18.{n}.0/24\n"))
    };
    let path = cluster.dir().join("customers.csv");
    fs::write(&path, rows(200)).unwrap();
    cluster.start_all();
    fs::write(&path, rows(29)).unwrap();
    fail_in(cluster.dir(), &["reload"], "171 of the 200 rows");
    fail_in(cluster.dir(), &["reload", "--force"], "--allow-removal");
    assert!(cluster.succeed(&["reload", "--dry-run"]).contains("needs --allow-removal"));
    assert_eq!(ask(&cluster, "POST", "reload", json!({ "customers": rows(29), "based_on": 1 })).0, 422);
    cluster.with_role("controller").iter().for_each(|node| cluster.kill(&node.name));
    cluster.start_all();
    assert_eq!(in_force(&cluster, "customers"), rows(200));
    cluster.succeed(&["reload", "--allow-removal"]);
    assert_eq!(in_force(&cluster, "customers"), rows(29));
}

#[test]
fn check_names_the_bundles_that_lack_an_edit() {
    let cluster = on_two_hosts();
    for (file, hosts) in [("floodwall.toml", "127.0.0.1, 127.0.0.2"), ("customers.csv", "127.0.0.1")] {
        append(cluster.dir(), file, "\n");
        assert!(cluster.succeed(&["check"]).contains(&format!("the bundles for {hosts} are stale")));
        cluster.succeed(&["bundle"]);
        assert!(!cluster.succeed(&["check"]).contains("stale"));
    }
}

fn restart_controllers(cluster: &mut Cluster) {
    let controllers = cluster.with_role("controller");
    for node in &controllers {
        cluster.kill(&node.name);
        cluster.restart(&node.name);
    }
    controllers.iter().for_each(|node| cluster.wait_healthy(&node.name));
}

#[test]
fn an_edit_that_was_taken_back_does_not_return_with_the_files_that_made_it() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    append(cluster.dir(), "customers.csv", "cirrus,203.0.113.0/24\n");
    cluster.succeed(&["reload"]);
    append(cluster.dir(), "customers.csv", "dune,192.0.2.0/24\n");
    let bundle = ["customers.csv", "based-on"].map(|name| (name, read(cluster.dir(), name)));
    cluster.succeed(&["reload"]);
    cluster.succeed(&["customer", "remove", "dune"]);

    fs::remove_file(cluster.dir().join("pulled")).unwrap();
    bundle.iter().for_each(|(name, text)| fs::write(cluster.dir().join(name), text).unwrap());
    restart_controllers(&mut cluster);
    assert!(!in_force(&cluster, "customers").contains("dune"));
}

#[test]
fn an_edit_that_a_restart_took_back_can_be_made_again_by_a_restart() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let plain = read(cluster.dir(), "customers.csv");
    for row in ["dune,192.0.2.0/24\n", "", "dune,192.0.2.0/24\n"] {
        fs::write(cluster.dir().join("customers.csv"), plain.clone() + row).unwrap();
        restart_controllers(&mut cluster);
        assert_eq!(in_force(&cluster, "customers"), plain.clone() + row);
    }
}

#[test]
fn files_that_a_reload_refuses_are_refused_at_a_restart_too() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let download = format!("# Based on plan 1\n{}", read(cluster.dir(), "customers.csv"));
    append(cluster.dir(), "customers.csv", "cirrus,203.0.113.0/24\n");
    cluster.succeed(&["reload"]);
    fs::write(cluster.dir().join("customers.csv"), download).unwrap();
    fail_in(cluster.dir(), &["reload"], "was downloaded from plan 1");
    assert_eq!(cluster.request("POST", "controller-1", "/api/v1/reload", &Value::Null).0, 409);
    restart_controllers(&mut cluster);
    assert!(in_force(&cluster, "customers").contains("cirrus"));

    fs::write(cluster.dir().join("customers.csv"), in_force(&cluster, "customers")).unwrap();
    let config = read(cluster.dir(), "floodwall.toml").replace("trusted = []", "trusted = ['192.0.2.1']");
    let config = config.replace("budget = 3000", "budget = 1")
        + "edge.kind = 'bgp'\nedge.api = '127.0.0.1:50051'\nedge.flowspec = {}\n";
    fs::write(cluster.dir().join("floodwall.toml"), config).unwrap();
    fail_in(cluster.dir(), &["check"], "no IPv4 rule fits");
    restart_controllers(&mut cluster);
    assert!(!in_force(&cluster, "config").contains("'192.0.2.1'"));
}

#[test]
fn a_download_that_kept_its_line_can_be_edited_but_not_replaced_by_a_second_one() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let download = format!("# Based on plan 1\n{}", read(cluster.dir(), "customers.csv"));
    let save = |rows| fs::write(cluster.dir().join("customers.csv"), format!("{download}{rows}")).unwrap();
    save("cirrus,203.0.113.0/24\n");
    assert_eq!(ask(&cluster, "POST", "reload", Value::Null).0, 200);
    save("dune,192.0.2.0/24\n");
    assert_eq!(ask(&cluster, "POST", "reload", Value::Null).0, 409);
    fail_in(cluster.dir(), &["reload"], "was downloaded from plan 1");
    save("cirrus,203.0.113.0/24\ndune,192.0.2.0/24\n");
    cluster.succeed(&["reload"]);
}

#[test]
fn only_a_reload_retires_a_collector() {
    let mut cluster = Cluster::start(BINARY, Spec { collectors: 2, ..Spec::default() });
    cluster.succeed(&["retire", "collector-1"]);
    restart_controllers(&mut cluster);
    assert!(in_force(&cluster, "config").contains("name = \"collector-1\""));
    cluster.succeed(&["reload"]);
    assert!(!in_force(&cluster, "config").contains("name = \"collector-1\""));
}
