//! Moves, nests, renames and removes customers and ends tokens, in an order that a seed chooses, and asks every route with
//! every kind of token. `SEED` picks another history.

mod book;
mod sweep;

use std::net::UdpSocket;

use floodwall_testkit::{Cluster, Spec, eventually, unix_ms, v5_datagram};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use self::book::{Book, Customer, Step};
use self::sweep::{Login, Sweep};

const SERVER: &str = "controller-0";

struct Run {
    cluster: Cluster,
    book: Book,
    sweep: Sweep,
    router: (UdpSocket, u32),
    /// By customer: a token of its own, a proxy's group that names it, and one that a pattern maps to it.
    logins: Vec<[Login; 3]>,
}

/// Leaves out what a rule matches, which is in force for whoever has its target.
fn without_filters(value: Value) -> Value {
    let is_kept = |name: &str| !["matches", "matches_text", "stopped", "what"].contains(&name);
    match value {
        Value::Array(items) => items.into_iter().map(without_filters).collect(),
        Value::Object(all) => {
            all.into_iter().filter(|it| is_kept(&it.0)).map(|it| (it.0, without_filters(it.1))).collect()
        }
        plain => plain,
    }
}

impl Run {
    fn operate(&self, method: &str, path: &str, body: Value) -> Value {
        let ask = || self.cluster.request(method, SERVER, &format!("/api/v1/{path}"), &body);
        eventually(path, || Some(ask()).filter(|it| it.0 == 200)).1
    }

    fn add_token(&self, name: &str, mut terms: Value, group: &str) -> Login {
        terms["name"] = name.into();
        Login::new(self.operate("POST", "tokens", terms)["token"].as_str().unwrap(), group)
    }

    fn sign_up(&mut self) {
        for (number, name) in self.book.names.iter().enumerate().skip(self.logins.len()) {
            let kinds = [
                ("own", json!({"role": "viewer", "customer": name})),
                (
                    "group",
                    json!({"role": "admin", "groups": {format!("isp-{name}"): format!("customer:{name}")}}),
                ),
                ("pattern", json!({"role": "admin", "groups": {"isp-*": "customer:*"}})),
            ];
            self.logins.push(kinds.map(|(kind, terms)| {
                self.add_token(&format!("{kind}{number}"), terms, &format!("isp-{name}"))
            }));
        }
    }

    /// Floods a new host in every row, until each flood is counted and described.
    fn flood(&mut self) {
        let floods = self.book.plan_floods();
        let hosts = Vec::from_iter(floods.iter().map(|it| it.host.to_string()));
        let datagrams =
            Vec::from_iter(floods.iter().map(|it| [(it.source.to_bits(), it.host.to_bits(), 5); 10]));
        eventually("every flood to be counted and described", || {
            for records in &datagrams {
                let datagram = v5_datagram(self.router.1, unix_ms() as u32, records);
                self.router
                    .0
                    .send_to(&datagram, self.cluster.node("collector-0").flows.as_ref().unwrap())
                    .unwrap();
                self.router.1 += records.len() as u32;
            }
            let get = |path: &str| self.cluster.get(SERVER, &format!("/api/v1/{path}")).1;
            let attacks = get("attacks")["attacks"].as_array()?.clone();
            for host in &hosts {
                // An alert that gave way to a rule at once has no description.
                let mut lasting =
                    attacks.iter().filter(|it| it["origin"] != "alert" || it["ended_at"].is_null());
                let id = lasting.find(|it| it["target"] == format!("{host}/32"))?["id"].as_str()?;
                get(&format!("attacks/{id}"))["source_networks"].get(0)?;
            }
            let window = get("windows/latest?by=host");
            let epoch = window["epoch"]
                .as_i64()
                .filter(|_| hosts.iter().all(|it| window.to_string().contains(it)))?;
            self.sweep.epochs.extend([epoch, epoch - epoch % 60].map(|it| it.to_string()));
            let ids = attacks.iter().flat_map(|it| [&it["id"], &it["incident"]]);
            self.sweep.ids.extend(ids.filter_map(Value::as_str).map(String::from));
            Some(())
        });
        self.sweep.hosts.extend(hosts);
    }

    fn check(&self, customer: Customer, request: &str, text: &str) {
        for part in text.split("\ndata: ") {
            let json = serde_json::from_str(part.lines().next().unwrap_or_default()).ok();
            let is_on_traffic = ["/windows", "/minutes", "/series"].iter().any(|it| request.contains(it));
            let secrets = self.book.secrets(customer, !is_on_traffic, json.is_none());
            let shown = json.map_or(part.into(), |it| without_filters(it).to_string());
            let leak = secrets.iter().find(|it| shown.contains(*it));
            assert_eq!(leak, None, "customer {customer} asked {request}, and got {part}");
            for count in ["installed", "unreachable", "total"].map(|it| format!("\"edges_{it}\":")) {
                assert!(
                    shown.split(&count).skip(1).all(|it| it.starts_with("null")),
                    "{request} shows {count}"
                );
            }
        }
    }

    /// Changes the plan, and watches the rules and alerts from its commit until it has taken effect.
    fn change(&mut self, steps: &[Step], rng: &mut StdRng) {
        steps.iter().for_each(|step| self.book.take(*step, rng));
        let plan = self.operate("POST", "reload?force=true", json!({ "customers": self.book.file() }));
        self.sign_up();
        eventually("the plan to take effect", || {
            let is_over =
                self.operate("GET", "windows/latest", Value::Null)["epoch"].as_i64() >= plan["from"].as_i64();
            // A namesake is not answered until then, so the earliest customers are asked first.
            for (customer, [login, ..]) in self.logins.iter().enumerate() {
                for path in ["/api/v1/rules", "/api/v1/alerts", "/api/v1/customers"] {
                    self.check(customer, path, &self.sweep.ask(login, "GET", path).1);
                }
            }
            is_over.then_some(())
        });
    }

    /// Returns a token of each kind that has ended.
    fn end_tokens(&mut self) -> Vec<Login> {
        let mut ended = vec![
            self.add_token("expired", json!({"role": "admin", "expires_in_s": 1}), ""),
            self.add_token("revoked", json!({"role": "admin"}), ""),
            self.add_token("proxy", json!({"role": "admin", "groups": {"noc": "admin"}}), "noc"),
        ];
        for name in ["revoked", "proxy"] {
            self.operate("DELETE", &format!("tokens/{name}"), Value::Null);
        }
        for words in [&["token"][..], &["token", "--read-only"], &["token", "--edge", "enforcer-0"]] {
            ended.push(Login::new(&self.cluster.succeed(words), ""));
        }
        self.cluster.token = self.cluster.succeed(&["token", "--renew"]).trim().into();
        self.cluster.restart("controller-2");
        self.operate("GET", "whoami", Value::Null);
        ended
    }

    fn sweep_as_customer(&self, customer: Customer, login: &Login) {
        let mut shown = String::new();
        self.sweep.run(login, |request, _, text| {
            self.check(customer, request, text);
            shown += if request.starts_with("get /api/v1/attacks?") { text } else { "" };
        });
        for flood in self.book.floods.iter().filter(|it| it.victim == customer) {
            assert!(
                shown.contains(&flood.host.to_string()),
                "customer {customer} lacks its flood on {}",
                flood.host
            );
        }
    }

    fn sweep_as_refused(&self, login: &Login, expected: u16) {
        self.sweep.run(login, |request, status, _| assert_eq!(status, expected, "{request} with {login:?}"));
    }
}

#[test]
fn no_customer_sees_anything_of_anothers_and_no_ended_token_does_anything() {
    let rng = &mut StdRng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
    let book = Book::new();
    let cluster =
        Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec { customers: book.file(), ..Spec::default() });
    let (url, document) = (cluster.node(SERVER).http.clone(), cluster.get(SERVER, "/api/v1/openapi.json").1);
    let sweep = Sweep { url, document, ids: [].into(), hosts: Vec::new(), epochs: ["latest".into()].into() };
    let mut run = Run {
        cluster,
        book,
        sweep,
        router: (UdpSocket::bind("127.0.0.1:0").unwrap(), 0),
        logins: Vec::new(),
    };
    run.sign_up();
    let ended = run.end_tokens();
    run.flood();
    let mut steps = [Step::Move, Step::Nest, Step::Rename];
    steps.shuffle(rng);
    // Each plan has one of those, so that no customer changes all its addresses at once.
    for plan in [&[steps[0]][..], &[Step::Remove, steps[1]], &[steps[2], Step::Reuse]] {
        run.change(plan, rng);
        run.flood();
    }

    let (run, audit) = (&run, || run.operate("GET", "audit", Value::Null));
    let before = audit();
    std::thread::scope(|threads| {
        for (customer, logins) in run.logins.iter().enumerate() {
            if run.book.is_latest(customer) {
                logins
                    .iter()
                    .for_each(|login| _ = threads.spawn(move || run.sweep_as_customer(customer, login)));
            } else {
                run.sweep_as_refused(&logins[0], 401);
                run.sweep_as_refused(&logins[1], 403);
            }
        }
        ended.iter().for_each(|login| run.sweep_as_refused(login, 401));
    });
    assert_eq!(audit(), before);
}
