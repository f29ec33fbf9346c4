use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::json;

use crate::{BINARY, leader, refusal};

const CUSTOMERS: &str =
    "customer,prefix,host_pps,Notes\nacme,*,300k,\nacme,198.18.0.0/22,,\nbolt,198.19.0.0/24,50k,call first\n";

fn start() -> Cluster {
    Cluster::start(BINARY, Spec { customers: CUSTOMERS.into(), ..Spec::default() })
}

fn in_force(cluster: &Cluster) -> String {
    let shown = || Some(cluster.command(&["plan", "show"])).filter(|it| it.status.success());
    String::from_utf8(eventually("the plan", shown).stdout).unwrap()
}

#[test]
fn a_sync_is_quiet_unless_it_changes_something_refuses_a_cut_list_and_loses_no_note_in_a_failover() {
    let mut cluster = start();
    let path = cluster.dir().join("owners.csv");
    let file = path.to_str().unwrap();
    let whole = "Prefix,Status,Tenant\r\n198.18.0.0/22,Active,acme\r\n198.19.0.0/24,Active,bolt\r\n";
    fs::write(file, whole).unwrap();
    let quiet = cluster.command(&["sync", file]);
    assert_eq!((quiet.status.code(), quiet.stdout.len(), quiet.stderr.len()), (Some(0), 0, 0));
    for (length, cause) in
        [(0, "gives no prefix"), (whole.len() - 4, "cut short"), (whole.len() - 20, "cut short")]
    {
        fs::write(file, &whole[..length]).unwrap();
        let (code, error) = refusal(&cluster, &["sync", file]);
        assert!(code == Some(1) && error.contains(cause), "{error}");
    }

    fs::write(file, whole.replace("198.19.0.0/24,Active,bolt", "198.19.8.0/24,Active,acme")).unwrap();
    let tried = cluster.succeed(&["sync", file, "--dry-run"]);
    assert!(
        tried.contains("+ row 198.19.8.0/24 (acme): host_pps 300k") && tried.contains("1 added, 1 removed"),
        "{tried}"
    );
    assert_eq!(in_force(&cluster), CUSTOMERS);
    assert!(cluster.succeed(&["sync", file]).contains("Plan 2 is in effect"));
    assert_eq!(fs::read_to_string(cluster.dir().join("customers.csv")).unwrap(), in_force(&cluster));

    cluster.kill(&leader(&cluster, "controller-0"));
    assert!(in_force(&cluster).contains("# unlisted: bolt"));
    fs::write(file, whole).unwrap();
    cluster.succeed(&["sync", file]);
    assert_eq!(in_force(&cluster), format!("{CUSTOMERS}# unlisted:(empty) acme,198.19.8.0/24,,\n"));
}

#[test]
fn syncs_that_race_through_different_controllers_all_take_effect() {
    let cluster = &start();
    let post = move |number: usize, based_on: Option<u64>| {
        let body = json!({ "owners": format!("customer,prefix\nnew-{number},10.{number}.0.0/16\n"), "based_on": based_on });
        cluster
            .request("POST", &format!("controller-{}", number % 3), "/api/v1/sync?keep_others=true", &body)
            .0
    };
    let answer = move |number, based_on| {
        eventually("an answer", || Some(post(number, based_on)).filter(|code| ![0, 503].contains(code)))
    };
    std::thread::scope(|scope| {
        (0..6).for_each(|number| _ = scope.spawn(move || assert_eq!(answer(number, None), 200)));
    });
    assert_eq!(answer(6, Some(1)), 409);
    assert_eq!(in_force(cluster).matches("new-").count(), 6);
}

/// Answers as a routing registry does, for as long as the test runs. Returns its address.
fn registry() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let found = |data: &str| format!("A{}\n{data}\nC\n", data.len() + 1);
    std::thread::spawn(move || {
        for stream in listener.incoming().map(Result::unwrap) {
            for question in BufReader::new(&stream).lines().map_while(Result::ok) {
                let answer = match question.to_lowercase().as_str() {
                    "!!" | "!q" => continue,
                    "!s-lc" => found("RIPE"),
                    "!ias-acme,1" => found("AS1"),
                    "!ias-bolt,1" => found("AS2"),
                    "!gas1" => found("198.18.0.0/22 198.18.1.0/24"),
                    "!6as1" => found("2001:db8::/32"),
                    "!gas2" => found("198.19.0.0/24"),
                    other => {
                        if other.starts_with("!n") || other.starts_with("!s") { "C\n" } else { "D\n" }.into()
                    }
                };
                (&stream).write_all(answer.as_bytes()).unwrap();
            }
        }
    });
    address
}

/// Runs the manual's script that uses a program, in the cluster's folder.
fn follow_recipe(cluster: &Cluster, program: &str, server: (&str, &str)) -> bool {
    let manual = include_str!("../../../../../docs/sync.md");
    let mut recipes = manual.split("```").filter_map(|block| block.strip_prefix("sh\n#!/bin/sh"));
    let recipe = recipes.find(|recipe| recipe.contains(program)).unwrap().replace("DIR", ".");
    let programs = r#"bgpq4() { command bgpq4 -h "$REGISTRY" "$@"; }; floodwall() { "$BINARY" "$@"; }"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{programs}\n{recipe}")]).envs([
        server,
        ("BINARY", BINARY),
        ("no_proxy", "*"),
    ]);
    shell.current_dir(cluster.dir()).status().unwrap().success()
}

#[test]
#[ignore = "needs bgpq4"]
fn the_manuals_recipe_for_bgpq4_adds_the_new_prefix_and_no_more_specific_route() {
    let cluster = start();
    assert!(follow_recipe(&cluster, "bgpq4", ("REGISTRY", &registry())));
    assert_eq!(in_force(&cluster), format!("{CUSTOMERS}acme,2001:db8::/32,,\n"));
}

/// Serves the first so many of two pages as NetBox's API does, and then fails. Returns its URL.
fn netbox(served: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let of = |name: &str, prefix: &str| json!({ "prefix": prefix, "vrf": null, "tenant": { "id": 1, "name": name } });
    let pages = [
        json!({ "next": url, "results": [{ "prefix": "198.18.0.0/15", "tenant": null }, of("acme", "198.18.0.0/22")] }),
        json!({ "next": null, "results": [of("bolt", "198.19.0.0/24"), of("Cora, Inc.", "198.19.1.0/24")] }),
    ];
    std::thread::spawn(move || {
        for (number, stream) in listener.incoming().map(Result::unwrap).enumerate() {
            BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
            let status = if number < served { 200 } else { 502 };
            (&stream).write_all(format!("HTTP/1.0 {status} \r\n\r\n{}", pages[number]).as_bytes()).unwrap();
        }
    });
    url
}

#[test]
#[ignore = "needs curl and jq"]
fn the_manuals_recipe_for_netbox_syncs_only_if_every_page_came() {
    let cluster = start();
    assert!(!follow_recipe(&cluster, "jq", ("NETBOX", &netbox(1))));
    assert_eq!(in_force(&cluster), CUSTOMERS);
    assert!(follow_recipe(&cluster, "jq", ("NETBOX", &netbox(2))));
    assert_eq!(in_force(&cluster), format!("{CUSTOMERS}\"Cora, Inc.\",198.19.1.0/24,,\n"));
}

#[test]
fn a_sync_ends_no_rule_and_revokes_no_token_until_that_is_confirmed() {
    let cluster = start();
    let path = cluster.dir().join("owners.csv");
    let file = path.to_str().unwrap();
    cluster.succeed(&["rules", "add", "198.18.0.7"]);
    cluster.succeed(&["token", "add", "portal", "--customer", "bolt"]);
    for (list, named) in [
        ("acme,198.18.1.0/24\nbolt,198.19.0.0/24\n", "on 198.18.0.7/32"),
        ("acme,198.18.0.0/22\n", "revoke these tokens: portal"),
    ] {
        fs::write(file, format!("customer,prefix\n{list}")).unwrap();
        let tried = cluster.succeed(&["sync", file, "--dry-run"]);
        assert!(tried.contains("needs --allow-removal") && tried.contains(named), "{tried}");
        let (code, error) = refusal(&cluster, &["sync", file]);
        assert!(code == Some(1) && error.contains(named), "{error}");
        assert_eq!(in_force(&cluster), CUSTOMERS);
    }
    fs::write(file, "customer,prefix\nacme,198.18.0.0/23\nbolt,198.19.0.0/24\n").unwrap();
    cluster.succeed(&["sync", file]);
    assert!(cluster.succeed(&["rules"]).contains("198.18.0.7"));
    fs::write(file, "customer,prefix\nacme,198.18.1.0/24\nbolt,198.19.0.0/24\n").unwrap();
    cluster.succeed(&["sync", file, "--allow-removal"]);
    assert!(!cluster.succeed(&["rules"]).contains("198.18.0.7"));
}
