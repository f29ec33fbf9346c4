//! Nodes are added, replaced and retired from several folders.

use super::*;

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
fn a_folder_that_lacks_only_changes_of_single_rows_can_change_the_nodes() {
    let mut cluster = on_two_hosts();
    cluster.start_all();
    cluster.succeed(&["reload"]);
    assert_eq!(ask(&cluster, "PUT", "customers/cirrus/rows/203.0.113.0/24", json!({})).0, 200);
    cluster.succeed(&["add", "enforcer", "--on", OTHER_HOST]);
    cluster.succeed(&["reload", "--merge"]);
    assert!(in_force(&cluster, "customers").contains("cirrus"));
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
