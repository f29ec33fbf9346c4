//! Several writers change single rows and customers, and only those of one customer make each other stale.

use super::*;

fn version(cluster: &Cluster) -> Value {
    ask(cluster, "GET", "plans", Value::Null).1["version"].clone()
}

#[test]
fn a_row_has_its_own_route_and_the_file_keeps_its_notes_and_order() {
    let cluster = Cluster::start(BINARY, Spec::default());
    append(cluster.dir(), "customers.csv", "# checked in January\n");
    cluster.succeed(&["reload"]);
    let (before, first) = (in_force(&cluster, "customers"), version(&cluster));
    let row = |method, path: &str, body| ask(&cluster, method, &format!("customers/{path}"), body);
    let (status, answer) =
        row("PUT", "cirrus/rows/203.0.113.0/25", json!({ "host_pps": "5k", "customer_pps": "1M" }));
    assert_eq!((status, &answer["diff"]["added"]), (200, &json!(1)), "{answer}");
    assert_eq!(row("PUT", "cirrus/rows/203.0.113.128%2F25", json!({})).0, 200);
    assert_eq!(row("PUT", "cirrus/rows/203.0.113.128/25", json!({})).1["changed"], false);
    assert_eq!(row("PUT", &format!("dune/rows/2001:db8:77::/48?based_on={first}"), json!({})).0, 200);

    let changed = in_force(&cluster, "customers");
    let line = format!("line {}", changed.lines().count() + 1);
    for (method, path, body, status, why) in [
        ("PUT", &*format!("cirrus/rows/192.0.2.0/24?based_on={first}"), json!({}), 409, "not based on"),
        ("PUT", "dune/rows/203.0.113.0/25", json!({}), 422, "belongs to"),
        ("PUT", "dune/rows/192.0.2.0/24", json!({ "host_pps": "lots" }), 422, &line),
        ("PUT", "dune/rows/192.0.2.0/24", json!({ "host_ppps": "5k" }), 422, "not a setting"),
        ("PUT", "cirrus/rows/192.0.2.0/24", json!({ "customer_pps": "2M" }), 422, "together"),
        ("PUT", "dune/rows/192.0.2.0/24", json!({ "prefix": "192.0.2.0/25" }), 400, "another prefix"),
        ("PUT", "dune/rows/192.0.2.0/99", json!({}), 400, "192.0.2.0/99"),
        ("DELETE", "dune/rows/203.0.113.0/25", Value::Null, 404, "has no row"),
    ] {
        let (got, answer) = row(method, path, body);
        assert!(got == status && answer["error"].as_str().unwrap().contains(why), "{path}: {got} {answer}");
    }
    assert_eq!(in_force(&cluster, "customers"), changed);

    assert_eq!(row("DELETE", "cirrus/rows/203.0.113.0/25", Value::Null).0, 200);
    let left = json!([{ "prefix": "203.0.113.128/25" }, { "prefix": "*", "customer_pps": "1M" }]);
    assert_eq!(row("GET", "cirrus", Value::Null).1["rows"], left);
    assert!(
        in_force(&cluster, "customers")
            .lines()
            .skip(1)
            .zip(before.lines().skip(1))
            .all(|(is, was)| is == was)
    );
    assert_eq!(ask(&cluster, "GET", &format!("plans/{first}"), Value::Null).1["customers"], before);
    cluster.succeed(&["plan", "pull"]);
    let tried: Value = serde_json::from_str(&cluster.succeed(&["reload", "--dry-run", "--json"])).unwrap();
    assert_eq!(tried["files_differ"], false, "the files that it gives out mean the plan in force");
}

#[test]
fn a_merge_applies_only_the_folders_own_edits_and_makes_only_their_customers_writers_stale() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let second = copy_of(cluster.dir());
    add_customer(&cluster, "cirrus", "203.0.113.0/24");
    let read_at = version(&cluster);
    append(cluster.dir(), "customers.csv", "# new this week\ndune,192.0.2.0/24\n");
    fail_in(cluster.dir(), &["reload"], "--merge");
    cluster.succeed(&["reload", "--merge"]);
    let merged = in_force(&cluster, "customers");
    assert!(["cirrus", "dune", "this week"].iter().all(|it| merged.contains(it)));
    assert_eq!(read(cluster.dir(), "customers.csv"), merged);

    append(second.path(), "customers.csv", "cirrus,198.51.100.0/24\n");
    fail_in(second.path(), &["reload", "--merge"], "\"cirrus\" has been changed in both");
    let put = |name: &str, prefix: &str| {
        let body = json!({ "based_on": read_at, "rows": [{ "prefix": prefix, "host_pps": "9k" }] });
        ask(&cluster, "PUT", &format!("customers/{name}"), body).0
    };
    assert_eq!([put("dune", "192.0.2.0/24"), put("cirrus", "203.0.113.0/24")], [409, 200]);
}
