//! Tokens that expire, tokens for one customer, and sign-in through nginx.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use floodwall_testkit::{Cluster, Daemon, Ports, Spec, eventually, unix_ms, v5_datagram};
use serde_json::{Value, json};

const SERVER: &str = "controller-0";
const CUSTOMERS: &str = "customer,prefix,host_pps
acme,198.18.0.0/16,20k
nestling,198.18.0.128/25,20k
rival,198.19.0.0/16,20k
";
/// Other customers and their addresses, an operator's comment, and the carrier's nodes and routers.
const SECRETS: [&str; 12] = [
    "nestling",
    "rival",
    "198.18.0.128",
    "198.18.0.200",
    "198.19.",
    "backstage",
    "collector-",
    "aggregator-",
    "controller-",
    "127.0.0.",
    "\"budget\":3000",
    "enforcer-",
];

fn start() -> Cluster {
    let spec = Spec { customers: CUSTOMERS.into(), ..Spec::default() };
    let mut cluster = Cluster::init(env!("CARGO_BIN_EXE_floodwall"), spec);
    let (file, router) = (
        cluster.dir().join("floodwall.toml"),
        "\n[[exporters.router]]\naddress = \"127.0.0.1\"\nname = \"backstage\"\ninterfaces = { 1 = \"backstage port\" }\n",
    );
    fs::write(&file, fs::read_to_string(&file).unwrap() + router).unwrap();
    cluster.start_all();
    cluster
}

fn add_token(cluster: &Cluster, words: &str) -> String {
    cluster.succeed(&Vec::from_iter(["token", "add"].into_iter().chain(words.split(' ')))).trim().into()
}

/// Waits out an election.
fn ask(cluster: &Cluster, method: &str, path: &str, body: &Value) -> (u16, Value) {
    eventually(path, || {
        Some(cluster.request(method, SERVER, &format!("/api/v1/{path}"), body))
            .filter(|it| ![0, 503].contains(&it.0))
    })
}

fn get(cluster: &Cluster, path: &str) -> Value {
    ask(cluster, "GET", path, &Value::Null).1
}

/// The id of a host's rule. An alert for a built-in limit may have stood for a moment before it, and has no description.
fn rule_on<'a>(host: &str, attacks: &'a [Value]) -> Option<&'a str> {
    attacks.iter().find(|it| it["target"] == host && it["origin"] == "automatic")?["id"].as_str()
}

/// Floods a host of each customer from the rival's addresses. Returns a second that has all three, and their attacks.
fn flood(cluster: &Cluster) -> (i64, Vec<Value>) {
    let (router, mut sequence) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
    // With equal floods, one customer's count over three datagrams would be the carrier's total over one.
    let floods = [(0xc612_0007, 5), (0xc612_00c8, 7), (0xc613_0007, 11)];
    let records = floods.map(|(host, packets)| (0xc613_0109, host, packets)).repeat(10);
    let mut epoch = None;
    eventually("every flood to be counted and described", || {
        let datagram = v5_datagram(sequence, unix_ms() as u32, &records);
        router.send_to(&datagram, cluster.node("collector-0").flows.as_ref().unwrap()).unwrap();
        sequence += 30;
        let window = cluster.get(SERVER, "/api/v1/windows/latest").1;
        epoch = window["epoch"].as_i64().filter(|_| window["rows"][2].is_object()).or(epoch);
        let attacks = get(cluster, "attacks")["attacks"].as_array()?.clone();
        let is_described = |host: &str| {
            let id = rule_on(host, &attacks)?;
            get(cluster, &format!("attacks/{id}"))["source_networks"].get(0).map(drop)
        };
        ["198.18.0.7/32", "198.18.0.200/32", "198.19.0.7/32"].into_iter().try_for_each(is_described)?;
        Some((epoch?, attacks))
    })
}

#[test]
fn no_route_shows_a_customers_token_anything_of_another_customer_or_of_the_carrier() {
    let mut cluster = start();
    let around = json!({"target": "198.18.0.0/24", "matches": [{"protocol": "icmp", "src": "198.19.5.0/24"}], "comment": "backstage"});
    assert_eq!(ask(&cluster, "POST", "rules", &around).1["except"][0], "198.18.0.128/25");
    let (epoch, attacks) = flood(&cluster);
    let own = eventually("the window to settle", || {
        Some(get(&cluster, &format!("windows/{epoch}?customer=acme"))).filter(|it| it["status"] != "open")
    });
    assert_ne!(own["total"], own["covered"]);
    let id = rule_on("198.18.0.7/32", &attacks).unwrap();
    let report = get(&cluster, &format!("attacks/{id}/report")).to_string();
    assert!(
        report.contains("backstage") && !report.contains("backstage port"),
        "the port may be the rival's: {report}"
    );
    cluster.token = add_token(&cluster, "portal --customer acme");

    for command in ["rules", "attacks", "incidents", "report"] {
        let output = eventually(command, || {
            let mut line = Command::new(env!("CARGO_BIN_EXE_floodwall"));
            line.arg(command).arg(cluster.dir()).env("FLOODWALL_TOKEN", &cluster.token);
            line.output().ok().filter(|output| output.status.code() != Some(3))
        });
        assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    }

    let holders = ["198.18.0.7", "198.18.0.200"]
        .map(|it| get(&cluster, &format!("customers?q={it}"))["matching"].clone());
    assert_eq!(holders, [1, 0], "a nested customer's address is not its own");

    let targets = json!({"targets": ["198.18.0.0/24"]});
    for (method, path, body) in [
        ("GET", "", &Value::Null),
        ("GET", "?within=198.18.0.0/15", &Value::Null),
        ("POST", "/counts", &targets),
    ] {
        let window = ask(&cluster, method, &format!("windows/{epoch}{path}"), body).1;
        assert_eq!(
            (&window["total"], &window["rows"][0]["packets"]),
            (&own["covered"], &own["covered"]["packets"])
        );
    }
    for attack in &attacks {
        let [answer, of_none] = [attack["id"].as_str().unwrap(), "none"].map(|id| {
            ["", "/report"].map(|end| ask(&cluster, "GET", &format!("attacks/{id}{end}"), &Value::Null))
        });
        assert!(if attack["customer"] == "acme" {
            answer.iter().all(|it| it.0 == 200)
        } else {
            answer == of_none
        });
    }
    eventually("the stream to have every open topic", || {
        let id = attacks.iter().find(|it| it["target"] == "198.18.0.0/24")?["id"].as_str()?;
        let events =
            get(&cluster, &format!("live?glance=true&topics=pulse,traffic,protocols,rules,rule&id={id}"));
        let events = events.as_str()?;
        SECRETS.iter().for_each(|secret| assert!(!events.contains(secret), "{secret} is in {events}"));
        let topics = ["pulse", "traffic", "protocols", "rules", "rule"].map(|it| format!("event: {it}\n"));
        (topics.iter().all(|it| events.contains(it)) && events.contains("src (withheld)")).then_some(())
    });

    let ids = attacks.iter().flat_map(|it| [&it["id"], &it["incident"]]).filter_map(Value::as_str);
    let others = ["1", "latest", "acme", "rival", "198.18.0.7", "198.18.0.200", "198.19.0.7"];
    let mut values = BTreeSet::from_iter(ids.chain(others).map(String::from));
    values.extend([epoch, epoch - epoch % 60].map(|it| it.to_string()));
    let queries = [
        "",
        "by=prefix",
        "by=host",
        "within=198.18.0.0/15",
        "within=198.18.0.200",
        "prefix=198.19.0.0/16",
        "customer=rival",
        "customer=acme&customer=rival",
        "q=198.18.0.0/15",
        "q=l",
        "target=acme",
        "target=rival",
        "target=198.18.0.0/16",
        "target=198.18.0.200",
        "glance=true&topics=health",
    ];
    let stories =
        attacks.iter().map(|it| format!("glance=true&topics=rule&id={}", it["id"].as_str().unwrap()));
    let (queries, mut open) = (Vec::from_iter(stories.chain(queries.map(String::from))), BTreeSet::new());
    for (route, methods) in get(&cluster, "openapi.json")["paths"].as_object().unwrap() {
        let fill = |value: &str| {
            Vec::from_iter(route.split('/').map(|it| if it.starts_with('{') { value } else { it })).join("/")
        };
        let paths = BTreeSet::from_iter(values.iter().map(|it| fill(it)));
        let paths = Vec::from_iter(
            paths.iter().flat_map(|path| queries.iter().map(move |it| format!("{path}?{it}"))),
        );
        for method in methods.as_object().unwrap().keys().map(|it| it.to_uppercase()) {
            for path in &paths {
                let (status, answer) = cluster.request(
                    &method,
                    SERVER,
                    path,
                    if route.ends_with("/counts") { &targets } else { &Value::Null },
                );
                let text = answer.as_str().map_or_else(|| answer.to_string(), String::from);
                // An answer may repeat what was asked.
                let leak = SECRETS.iter().find(|it| text.matches(**it).count() > path.matches(**it).count());
                assert_eq!(leak, None, "{method} {path}: {text}");
                assert!(!text.contains(&own["total"].to_string()), "{method} {path} has the carrier's total");
                open.extend((status == 200).then(|| format!("{method} {}", &route["/api/v1".len()..])));
            }
        }
    }
    let read = "alerts attacks attacks/{id} attacks/{id}/report customers describe incidents incidents/{id} incidents/{id}/report \
        live lookup/{address} minutes/{epoch} rules series/minutes series/seconds summary summary/report whoami windows/{epoch}";
    let expected =
        read.split(' ').map(|it| format!("GET /{it}")).chain(["POST /windows/{epoch}/counts".into()]);
    // The flood's minute may not have ended.
    open.insert("GET /minutes/{epoch}".into());
    assert_eq!(open, expected.collect());
}

#[test]
fn a_tokens_terms_are_checked_and_outlive_the_leader_and_its_end_closes_its_stream() {
    let mut cluster = start();
    for (terms, status) in [
        (json!({"role": "viewer", "customer": "nobody"}), 422),
        (json!({"role": "responder", "customer": "acme"}), 400),
        (json!({"role": "viewer", "expires_in_s": 0}), 400),
        (json!({"role": "viewer", "groups": {"noc": "admin"}}), 400),
        (json!({"role": "viewer", "groups": {"isp": "customer:nobody"}}), 422),
    ] {
        let mut holder = terms;
        holder["name"] = "wrong".into();
        assert_eq!(ask(&cluster, "POST", "tokens", &holder).0, status, "{holder}");
    }
    assert_eq!(get(&cluster, "tokens")["tokens"], json!([]));
    let lasting = add_token(&cluster, "portal --customer acme --for 1d");
    cluster.token = add_token(&cluster, "brief --role admin --for 3s");
    // The stream has no other end.
    assert!([200, 401].contains(&ask(&cluster, "GET", "live?topics=pulse", &Value::Null).0));
    eventually("it to be listed as expired", || {
        cluster.succeed(&["token", "list"]).contains("expired").then_some(())
    });

    let status: Value = serde_json::from_slice(&cluster.command(&["status", "--json"]).stdout).unwrap();
    cluster.restart(status["leader"].as_str().unwrap_or(SERVER));
    assert_eq!(ask(&cluster, "GET", "whoami", &Value::Null).0, 401);
    cluster.token = lasting;
    assert_eq!(get(&cluster, "whoami"), json!({"name": "portal", "role": "viewer", "customer": "acme"}));
    add_token(&cluster, "brief --role viewer");
}

#[test]
fn metrics_need_a_token_that_is_no_customers_unless_they_are_asked_for_on_the_nodes_own_machine() {
    let cluster = start();
    let [operator, named, customer] = [
        cluster.token.clone(),
        add_token(&cluster, "scraper --role viewer"),
        add_token(&cluster, "portal --customer acme"),
    ]
    .map(|token| format!("-HAuthorization: Bearer {token}"));
    let proxied = "-HX-Forwarded-For: 192.0.2.1";
    let is_shown = |node: &str, options: &[&str]| {
        let url = format!("{}/metrics", cluster.node(node).http);
        let page = Command::new("curl").args(["-s", "--noproxy", "*", &url]).args(options).output().unwrap();
        String::from_utf8_lossy(&page.stdout).contains("# TYPE")
    };
    for node in [SERVER, "collector-0", "aggregator-0-0", "enforcer-0"] {
        assert!(is_shown(node, &[]) && is_shown(node, &[proxied, &operator]), "{node}");
        for options in [&[proxied][..], &["--http1.0"], &[proxied, &customer]] {
            assert!(!is_shown(node, options), "{node} {options:?}");
        }
    }
    eventually("a named token to read them", || is_shown(SERVER, &[proxied, &named]).then_some(()));
    eventually("a customer to be refused", || (!is_shown(SERVER, &[&customer])).then_some(()));
    let url = format!("{}/metrics/customers", cluster.node(SERVER).http);
    let page = Command::new("curl").args(["-si", "--noproxy", "*", &url]).output().unwrap();
    assert!(page.stdout.starts_with(b"HTTP/1.1 401"), "the customers' own always need one");
}

#[test]
fn the_manuals_nginx_signs_users_in_by_their_groups() {
    let (mut cluster, ports) = (start(), Ports::reserve(1));
    let token = add_token(&cluster, "sso --role admin --group noc=responder --group isp-*=customer:*");
    let (dir, address) =
        (cluster.dir().join("secrets").display().to_string(), format!("127.0.0.1:{}", ports.base));
    let recipe = include_str!("../../../../docs/sign-in.md")
        .split("```")
        .find_map(|it| it.strip_prefix("nginx"))
        .unwrap();
    let site = Vec::from_iter(recipe.lines().filter(|line| !line.trim().starts_with("ssl_"))).join("\n");
    let site = site.replace("443 ssl", &address).replace("CONTROLLER", &cluster.node(SERVER).http);
    let site = site.replace("TOKEN", &token).replace("/etc/nginx", &dir);
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|it| format!("{it}_temp_path {dir}/{it};"))
        .concat();
    let head = format!("daemon off; master_process off; pid {dir}/nginx.pid; events {{}}");
    fs::write(format!("{dir}/nginx.conf"), format!("{head} http {{ access_log off; {temporary} {site} }}"))
        .unwrap();
    fs::write(format!("{dir}/floodwall.users"), "ana:{PLAIN}a\nbob:{PLAIN}b\neve:{PLAIN}e\n").unwrap();
    let _nginx = Daemon::start(&format!("/usr/sbin/nginx -e stderr -c {dir}/nginx.conf"));

    let curl = |login: &str, path: &str, more: &[&str]| {
        eventually(path, || {
            let options = [
                "-s",
                "--noproxy",
                "*",
                "-w",
                "%{http_code}",
                "-u",
                login,
                &format!("http://{address}/{path}"),
            ];
            let mut body =
                String::from_utf8(Command::new("curl").args(options).args(more).output().unwrap().stdout)
                    .ok()?;
            let status: u16 = body.split_off(body.len() - 3).parse().ok()?;
            (![0, 503].contains(&status))
                .then(|| (status, serde_json::from_str(&body).unwrap_or(Value::Null)))
        })
    };
    let claim = ["-H", "X-Forwarded-User: ana", "-H", "X-Forwarded-Groups: noc"];
    assert_eq!(curl("ana:a", "api/v1/whoami", &[]).1, json!({"name": "ana via sso", "role": "responder"}));
    assert_eq!(
        curl("bob:b", "api/v1/whoami", &claim).1,
        json!({"name": "bob via sso", "role": "viewer", "customer": "acme"})
    );
    for (login, path, status) in [
        ("ana:wrong", "api/v1/whoami", 401),
        ("eve:e", "api/v1/whoami", 403),
        ("ana:a", "api/v1/tokens", 403),
        ("bob:b", "api/v1/status", 403),
        ("bob:b", "metrics", 404),
    ] {
        assert_eq!(curl(login, path, &claim).0, status, "{login} {path}");
    }
    let block = ["-d", r#"{"target": "198.18.0.7"}"#, "-H", "X-Requested-With: curl"];
    assert_eq!(
        [curl("ana:a", "api/v1/rules", &block[..2]).0, curl("bob:b", "api/v1/rules", &block).0],
        [403; 2]
    );
    assert_eq!(curl("ana:a", "api/v1/rules", &block).0, 200);
    assert_eq!(get(&cluster, "audit?action=block")["entries"][0]["by"], "ana via sso");
    // nginx by itself answers 413 to over 1 MiB, before it asks for a password.
    let large = ["-H", "Content-Length: 100000000", "-d", ""];
    assert_eq!(curl("ana:wrong", "api/v1/sync", &large).0, 401);

    cluster.token = token;
    assert_eq!(ask(&cluster, "GET", "rules", &Value::Null).0, 403, "it is good for nothing without a user");
    cluster.succeed(&["token", "revoke", "sso"]);
    assert_eq!(curl("ana:a", "api/v1/whoami", &[]).0, 401);
}
