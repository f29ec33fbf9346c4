//! Whose attack the command line picks, against real processes.

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::Value;

#[test]
fn an_address_or_a_network_stands_for_its_own_customers_latest_attack() {
    let customers = "customer,prefix\nacme,198.18.0.0/16\nbolt,198.18.0.0/24\ncask,198.18.6.0/24\n".into();
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec { customers, ..Spec::default() });
    let shown = |words: &[&str]| {
        let output = cluster.command(&[&["attacks", "--json"], words].concat());
        let attack: Value = serde_json::from_slice(&output.stdout).ok()?;
        attack["target"].as_str().map(String::from)
    };
    for target in ["198.18.0.7/32", "198.18.0.0/16", "198.18.0.9/32"] {
        eventually("the rule", || cluster.command(&["rules", "add", target]).status.success().then_some(()));
        eventually("its record", || shown(&["show", target]).filter(|shown| shown == target));
    }
    assert_eq!(shown(&["show", "198.18.0.7"]).unwrap(), "198.18.0.7/32");
    assert_eq!(shown(&["show", "198.18.0.0/16"]).unwrap(), "198.18.0.0/16");
    assert_eq!(shown(&["show", "198.18.9.9"]).unwrap(), "198.18.0.0/16");
    assert_eq!(shown(&["show", "198.18.6.1"]), None);
    assert_eq!(shown(&["show", "198.0.0.0/8"]), None);
    assert_eq!(shown(&["--customer=bolt", "show", "198.0.0.0/8"]).unwrap(), "198.18.0.9/32");
    assert_eq!(shown(&["--to=1000", "show", "198.18.0.7"]), None);

    assert!(!cluster.succeed(&["explain", "198.18.6.1"]).contains("198.18.0.0/16"));
    let withdraw = ["rules", "withdraw", "198.18.0.0/16", "--suppress=10m"];
    cluster.succeed(&withdraw);
    assert!(cluster.succeed(&["explain", "198.18.9.9"]).contains("suppressed"));
    let spared = cluster.succeed(&["explain", "198.18.6.1"]);
    assert!(!spared.contains("suppressed"), "{spared}");
}

#[test]
fn a_rule_names_everyone_with_an_order_and_the_audit_log_tells_a_replacement() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let order = |by: &str, what: &str, replace: bool| {
        let body =
            serde_json::json!({ "target": "198.18.0.7", "matches": [what], "by": by, "replace": replace });
        let (code, rule) = cluster.request("POST", "controller-0", "/api/v1/rules", &body);
        (code == 200).then(|| ["ana", "bob"].map(|name| rule["reason"].to_string().contains(name)))
    };
    assert_eq!(eventually("an order", || order("ana", "icmp", false)), [true, false]);
    assert_eq!(eventually("another", || order("bob", "esp", false)), [true, true]);
    assert!(!cluster.succeed(&["audit"]).contains("replacing"));
    assert_eq!(eventually("a replacement", || order("bob", "gre", true)), [false, true]);
    assert!(cluster.succeed(&["audit"]).contains("gre, replacing all earlier orders"));
}

#[test]
fn each_order_keeps_its_own_reason_and_the_audit_log_names_those_that_a_replacement_removed() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let order = |by: &str, what: &str, comment: &str, replace: bool| {
        let body = serde_json::json!({ "target": "198.18.0.7", "matches": [what], "by": by, "comment": comment, "replace": replace });
        eventually("an order", || {
            let (code, rule) = cluster.request("POST", "controller-0", "/api/v1/rules", &body);
            (code == 200).then_some(rule)
        })
    };
    order("ana", "icmp", "pings", false);
    let rule = order("bob", "esp", "tunnels", false);
    assert_eq!(
        [0, 1].map(|place| rule["orders"][place]["comment"].as_str()),
        [Some("pings"), Some("tunnels")]
    );
    assert!(["pings", "tunnels"].iter().all(|it| rule["reason"].to_string().contains(it)), "{rule}");
    order("bob", "gre", "", true);
    let log = cluster.succeed(&["audit"]);
    assert!(
        log.contains("removed icmp by operator for ana") && log.contains("removed esp by operator for bob"),
        "{log}"
    );
}
