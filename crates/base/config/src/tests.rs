use std::fs;
use std::os::unix::fs::PermissionsExt;

use floodwall_model::Policy;
use tempfile::TempDir;

use super::*;

const SIZES: Sizes = Sizes { controllers: 3, shards: 2, collectors: 2, enforcers: 1 };

fn customers() -> SourceFile {
    SourceFile { path: "customers.csv".into(), text: "customer,prefix\nacme,198.18.0.0/16\n".into() }
}

fn create(layout: &Layout) -> (TempDir, Config) {
    let folder = tempfile::tempdir().unwrap();
    let config = Config::create(folder.path(), &customers(), layout, 7000).unwrap();
    (folder, config)
}

fn files(folder: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

fn based_on(files: [String; 2]) -> History {
    History { base: Some(files), ..History::default() }
}

#[test]
fn a_new_cluster_has_the_built_in_defaults_and_private_secrets() {
    let (folder, _) = create(&SIZES.on_loopback());
    let config = Config::load(folder.path()).unwrap();
    let plan = config.plan().unwrap();
    assert_eq!((plan.shards, plan.members.len()), (2, 12));
    assert_eq!((plan.policy, config.file.limits), (Policy::default(), LimitTable::default()));
    assert_eq!(plan.members[0].http, "http://127.0.0.1:7000");
    for file in fs::read_dir(folder.path().join("secrets")).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(Config::create(folder.path(), &customers(), &SIZES.on_loopback(), 7000).is_err());
}

#[test]
fn each_mistake_is_reported_at_its_line() {
    let (_folder, config) = create(&SIZES.on_loopback());
    // A fault in a node as a whole is reported at its `[[node]]` line, so many lines up.
    for (right, wrong, lines_up, cause) in [
        ("budget = 3000", "bugdet = 3000", 0, "unknown field `bugdet`"),
        ("budget = 3000", "budget = 0", 0, "nonzero"),
        ("# host_bps = \"2G\"", "host_bps = \"2X\"", 0, "not a rate"),
        ("# host_bps = \"2G\"", "host_bs = \"2G\"", 0, "unknown limit `host_bs`"),
        ("never_block = []", "never_block = [\"10.0.0.1/8\"]", 0, "host bits"),
        ("# link_alert = \"90%\"", "link_alert = 90", 0, "not a share"),
        ("# link_alert = \"90%\"", "link_alert = \"120%\"", 0, "not a share"),
        (
            "# [[exporters.router]]",
            "router = [{ address = '127.0.0.2', interfaces = { 1 = { name = 'x', speed = 100 } } }]",
            0,
            "not a link's speed",
        ),
        ("# unusual = \"5x\"", "unusual = \"500%\"", 0, "not a multiple"),
        ("# unusual_floor_bps = \"100M\"", "unusual_floor_bps = 100", 0, "k, M or G missing"),
        ("# warn_at = \"70%\"", "warn_at = 70", 0, "not a share"),
        ("widest_v4 = 8", "widest_v4 = 33", 0, "prefix length"),
        ("version = 1", "version = 2", 0, "reads version 1"),
        ("name = \"controller-1\"", "name = \"controller-0\"", 1, "another node has this name"),
        ("name = \"controller-1\"", "name = \"../up\"", 1, "lower-case letters"),
        ("http_port = 7002", "http_port = 7000", 4, "taken by controller-0"),
    ] {
        let line = config.source.line(config.source.text.find(right).unwrap()) - lines_up;
        let source =
            SourceFile { path: CONFIG_FILE.into(), text: config.source.text.replacen(right, wrong, 1) };
        let error = Config::parse(source).unwrap_err().to_string();
        assert!(
            error.starts_with(&format!("{CONFIG_FILE}: line {line}: ")) && error.contains(cause),
            "{error}"
        );
    }
}

#[test]
fn a_router_is_allowed_by_its_address_alone() {
    let (_folder, config) = create(&SIZES.on_loopback());
    let allowing = |list: &str| {
        let text = config.source.text.replace("\"127.0.0.0/8\"", list);
        Config::parse(SourceFile { path: CONFIG_FILE.into(), text })
            .map(|config| config.file.exporters.allowed)
    };
    assert_eq!(allowing("'10.0.0.1'").unwrap(), ["10.0.0.1/32".parse().unwrap()]);
    assert!(allowing("'router-1'").unwrap_err().to_string().contains("not a prefix"));
}

#[test]
fn two_enforcers_cannot_keep_one_real_edge() {
    let (_folder, config) = create(&Sizes { enforcers: 2, ..SIZES }.on_loopback());
    let bgp = |port, community| {
        format!("{{ kind = 'bgp', api = '127.0.0.1:{port}', flowspec.communities = ['{community}'] }}")
    };
    let (nftables, simulated) = ("{ kind = 'nftables' }".to_owned(), "{ kind = 'simulated' }".to_owned());
    for (edges, is_valid) in [
        ([nftables.clone(), nftables.clone()], false),
        ([bgp(1, "1:1"), bgp(1, "1:2")], false),
        ([bgp(1, "1:1"), bgp(2, "1:1")], true),
        ([bgp(1, "1:1"), nftables], true),
        ([simulated.clone(), simulated], true),
    ] {
        let text = edges.iter().enumerate().fold(config.source.text.clone(), |text, (index, edge)| {
            let name = format!("name = \"enforcer-{index}\"");
            text.replace(&name, &format!("{name}\nedge = {edge}"))
        });
        match Config::parse(SourceFile { path: CONFIG_FILE.into(), text }) {
            Ok(_) => assert!(is_valid, "{edges:?}"),
            Err(error) => assert!(!is_valid && error.to_string().contains("enforcer-0 keeps"), "{error}"),
        }
    }
}

#[test]
fn a_limit_in_bits_that_lacks_its_g_or_m_is_refused() {
    let read = |cell: &str| {
        let text = format!("customer,prefix,host_bps\nacme,198.18.0.0/16,{cell}\n");
        parse_customers(&SourceFile { text, ..customers() }, &LimitTable::default())
    };
    for cell in ["2", "500", "500 bps"] {
        assert!(read(cell).unwrap_err().to_string().contains("less than a packet"), "{cell}");
    }
    assert!(read("1k").is_ok());
}

#[test]
fn a_new_cluster_does_not_overwrite_another_customer_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("customers.csv");
    fs::write(&path, "the only copy").unwrap();
    assert!(Config::create(folder.path(), &customers(), &SIZES.on_loopback(), 7000).is_err());
    assert_eq!(fs::read_to_string(&path).unwrap(), "the only copy");
    fs::write(&path, customers().text).unwrap();
    Config::create(folder.path(), &customers(), &SIZES.on_loopback(), 7000).unwrap();
}

#[test]
fn a_retired_name_is_not_reused_and_a_refused_change_writes_nothing() {
    let (folder, config) = create(&SIZES.on_loopback());
    let collector = Placement { role: Role::Collector, shard: None, machine: Machine::loopback() };
    let config = config.retire(&["collector-1".into()]).unwrap().add(&[collector], [].into()).unwrap();
    let added = config.nodes().last().unwrap();
    assert_eq!(added.name, "collector-2");
    assert!(config.secrets().credentials(added).is_ok());
    assert!(config.retire(&["collector-0".into(), "collector-2".into()]).is_err());
    assert!(config.retire(&["controller-0".into()]).is_err());
    assert_eq!(Config::load(folder.path()).unwrap().source.text, config.source.text);
    assert!(config.source.text.contains("# The most rules in force at once."));
}

#[test]
fn a_shard_that_is_added_again_has_the_names_and_so_the_data_folders_of_its_replicas() {
    let (_folder, config) = create(&SIZES.on_loopback());
    let shard = config.nodes().filter_map(|node| node.shard).max().map(|last| last + 1);
    let replicas =
        [(); 3].map(|()| Placement { role: Role::Aggregator, shard, machine: Machine::loopback() });
    let names = |config: &Config| Vec::from_iter(config.nodes().map(|node| node.name.clone()));
    let first = config.add(&replicas, [].into()).unwrap();
    fs::write(&config.source.path, &config.source.text).unwrap();
    let again = config.add(&replicas, [].into()).unwrap();
    assert_eq!(names(&again), names(&first));
    let last = again.nodes().last().unwrap();
    assert_eq!(again.secrets().generation(last).unwrap(), last.member().key_generation);
}

#[test]
fn retiring_a_node_that_a_pull_brought_makes_no_older_copy() {
    let (_folder, mut config) = create(&SIZES.on_loopback());
    let (both, customers) = (config.source.text.clone(), config.customers_source().unwrap());
    config = config.retire(&["collector-1".into()]).unwrap();
    let old = [config.source.text.clone(), customers.text.clone()];
    config.pull(based_on(old), [both, customers.text.clone()], 1).unwrap();
    assert_eq!(config.retire(&["collector-1".into()]).unwrap().older_copy(&customers), None);
}

#[test]
fn a_bundle_holds_only_its_own_hosts_secrets_and_follows_a_replacement() {
    let mut layout = SIZES.on_loopback();
    for (index, node) in layout.nodes.iter_mut().enumerate() {
        node.machine = Machine { host: format!("192.0.2.{index}"), site: Some(format!("site{}", index % 3)) };
    }
    let (_folder, config) = create(&layout);
    let config =
        config.replace_host("192.0.2.9", &Machine { host: "2001:db8::9".into(), site: None }).unwrap();
    let bundle = config.refresh_bundles().unwrap().unwrap().join("2001:db8::9");
    assert_eq!(files(&bundle), ["floodwall.toml", "secrets", "this-host"]);
    assert_eq!(
        files(&bundle.join("secrets")),
        ["authority.crt", "collector-0.key", "collector-0.pem", "token-digests"]
    );
    let bundle = Config::load(&bundle).unwrap();
    assert_eq!(
        bundle.local_nodes().unwrap().iter().map(|node| &node.name).collect::<Vec<_>>(),
        ["collector-0"]
    );
    assert_eq!(bundle.node("collector-0").unwrap().member().http, "https://[2001:db8::9]:7000");
    assert_eq!(bundle.site_risks(), [""; 0]);
}

#[test]
fn a_folder_whose_own_replacement_lost_to_another_writes_no_bundles_with_its_certificate() {
    let mut layout = SIZES.on_loopback();
    for (index, node) in layout.nodes.iter_mut().enumerate() {
        node.machine = Machine { host: format!("192.0.2.{index}"), site: None };
    }
    let (folder, config) = create(&layout);
    let own = config.replace_host("192.0.2.9", &Machine { host: "192.0.2.77".into(), site: None }).unwrap();
    fs::write(&own.source().path, own.source().text.replace("192.0.2.77", "192.0.2.88")).unwrap();
    let error = Config::load(folder.path()).unwrap().refresh_bundles().unwrap_err().to_string();
    assert!(error.contains("is not for 192.0.2.88"), "{error}");
}

#[test]
fn a_renewed_token_is_private_whatever_the_old_file_was_and_a_failed_write_keeps_the_old_one() {
    let (folder, config) = create(&SIZES.on_loopback());
    let path = folder.path().join("secrets/operator.token");
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    config.secrets().renew_tokens(&[]).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    let token = config.secrets().operator_token().unwrap();
    fs::create_dir(path.with_added_extension("new")).unwrap();
    config.secrets().renew_tokens(&[]).unwrap_err();
    assert_eq!(config.secrets().operator_token().unwrap(), token);
}

#[test]
fn a_renewal_that_fails_at_any_file_and_is_run_again_revokes_the_first_tokens() {
    for name in ["revoked-tokens", "operator.token", "read-only.token"] {
        let (folder, config) = create(&SIZES.on_loopback());
        let secrets = config.secrets();
        let first = secrets.token_digests(Role::Controller).unwrap();
        let obstacle = folder.path().join("secrets").join(name).with_added_extension("new");
        fs::create_dir(&obstacle).unwrap();
        secrets.renew_tokens(&[]).unwrap_err();
        let operators = secrets.token_digests(Role::Controller).unwrap().remove(0);
        assert_eq!(operators, first[0], "the second try needs the token in force, after a failure at {name}");
        fs::remove_dir(obstacle).unwrap();
        secrets.renew_tokens(&[]).unwrap();

        let (revoked, _) = secrets.revoked_tokens(folder.path(), [].into());
        assert!(first.iter().all(|digest| revoked.contains(digest)), "after a failure at {name}");
        secrets.check_tokens().unwrap();
    }
}

#[test]
fn an_edit_does_not_open_a_file_that_was_made_private() {
    let (folder, config) = create(&SIZES.on_loopback());
    let path = folder.path().join(CONFIG_FILE);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    config.retire(&["collector-1".into()]).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
#[ignore = "needs root"]
fn secrets_that_root_writes_stay_readable_by_the_clusters_user() {
    use std::os::unix::fs::{MetadataExt, chown};
    let (folder, config) = create(&SIZES.on_loopback());
    let path = |name| folder.path().join("secrets").join(name);
    ["", "operator.token"].into_iter().for_each(|name| chown(path(name), Some(4321), Some(4321)).unwrap());
    config.secrets().renew_tokens(&[]).unwrap();
    config
        .add(&[Placement { role: Role::Enforcer, shard: None, machine: Machine::loopback() }], [].into())
        .unwrap();
    assert_eq!(
        ["operator.token", "enforcer-1.key"].map(|name| fs::metadata(path(name)).unwrap().uid()),
        [4321; 2]
    );
}

#[test]
fn a_pull_keeps_what_only_this_folder_changed_and_sets_aside_what_both_sides_did() {
    let (folder, config) = create(&SIZES.on_loopback());
    let old = [config.source.text.clone(), customers().text];
    let hooked = format!("{}\n[[hook]]\nname = 'noc'\ncommand = ['true']\n", old[0]);
    fs::write(&config.source.path, &hooked).unwrap();
    let mut config = Config::load(folder.path()).unwrap();
    let with = |row: &str| [old[0].clone(), format!("{}{row}", old[1])];
    assert_eq!(config.base(), None);
    assert!(config.pull(based_on(old.clone()), with("bolt,10.0.0.0/8"), 7).unwrap().is_empty());
    assert_eq!(fs::read_to_string(&config.source.path).unwrap(), hooked);
    assert_eq!((config.plan().unwrap().customers.rows().len(), config.base()), (2, Some(7)));

    let theirs =
        old[0].replace("budget = 3000", "budget = 9") + "[[hook]]\nname = 'x'\ncommand = ['false']\n";
    assert!(config.pull(based_on(old.clone()), [theirs, old[1].clone()], 7).unwrap().is_empty());
    assert_eq!(config.file.policy.budget, 9);
    assert_eq!(config.file.hooks.iter().map(|hook| &hook.name).collect::<Vec<_>>(), ["noc"]);

    config.write_customers("my own").unwrap();
    let set_aside = config.pull(based_on(with("bolt,10.0.0.0/8")), with("cirrus,10.0.0.0/8"), 8).unwrap();
    assert_eq!(fs::read_to_string(&set_aside[0]).unwrap(), "my own");
    assert!(config.customers_source().unwrap().text.contains("cirrus"));
}

#[test]
fn a_move_back_to_a_machine_that_a_pull_left_is_no_older_copy() {
    let (_folder, mut config) = create(&SIZES.on_loopback());
    let old = [config.source.text.clone(), customers().text];
    let moved = old[0].replace("127.0.0.1", "127.0.0.9").replace("role = ", "key_generation = 5\nrole = ");
    config.pull(based_on(old.clone()), [moved, old[1].clone()], 7).unwrap();
    let home = Machine { host: "127.0.0.1".into(), site: None };
    assert_eq!(config.replace_host("127.0.0.9", &home).unwrap().older_copy(&customers()), None);

    fs::write(&config.source.path, &old[0]).unwrap();
    assert!(Config::load(&config.dir).unwrap().older_copy(&customers()).is_some());
}

#[test]
fn a_configuration_that_would_take_gigabytes_to_parse_is_refused() {
    for text in [format!("a = [{}]", "{a.b.c=1},".repeat(40_000)), format!("a = [{}]", "1,".repeat(3 << 20))]
    {
        let error = Config::parse(SourceFile { path: CONFIG_FILE.into(), text }).unwrap_err().to_string();
        assert!(error.contains("over 4 MiB of text, or over 100000 tables"), "{error}");
    }
}
