//! Hooks on real controllers, heard by a listener and by scripts that the tests set up.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex};

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{AppendHeaders, IntoResponse};
use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};
use tokio::sync::oneshot;

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

/// A webhook's receiver, which answers with whatever status the test has set.
struct Listener {
    url: String,
    heard: Arc<Heard>,
    _runtime: tokio::runtime::Runtime,
}

struct Heard {
    status: AtomicU16,
    /// The next request takes this, and is not heard until its sender is dropped.
    detour: Mutex<Option<oneshot::Receiver<()>>>,
    requests: Mutex<Vec<(StatusCode, HeaderMap, Value)>>,
}

impl Listener {
    fn answering(status: u16) -> Self {
        async fn hear(
            State(heard): State<Arc<Heard>>,
            headers: HeaderMap,
            body: String,
        ) -> impl IntoResponse {
            let detour = heard.detour.lock().unwrap().take();
            if let Some(detour) = detour {
                _ = detour.await;
            }
            let status = StatusCode::from_u16(heard.status.load(Ordering::SeqCst)).unwrap();
            heard.requests.lock().unwrap().push((status, headers, serde_json::from_str(&body).unwrap()));
            (status, AppendHeaders((status == StatusCode::TOO_MANY_REQUESTS).then_some(("Retry-After", "5"))))
        }
        let heard =
            Arc::new(Heard { status: status.into(), detour: Mutex::default(), requests: Mutex::default() });
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let socket = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", socket.local_addr().unwrap());
        runtime.spawn(
            axum::serve(socket, axum::Router::new().fallback(hear).with_state(heard.clone())).into_future(),
        );
        Self { url, heard, _runtime: runtime }
    }

    /// The different events that got this status, in the order in which each first came, once there are `count`.
    fn events(&self, status: u16, count: usize) -> Vec<Value> {
        eventually(&format!("{count} events answered with {status}"), || {
            let (mut by_id, mut events) = (BTreeMap::new(), Vec::new());
            for (_, headers, event) in self.heard.requests.lock().unwrap().iter().filter(|it| it.0 == status)
            {
                assert_eq!(event["id"], headers["idempotency-key"].to_str().unwrap());
                match by_id.insert(event["id"].to_string(), event.clone()) {
                    Some(earlier) => assert_eq!(&earlier, event, "a repeat differs"),
                    None => events.push(event.clone()),
                }
            }
            (events.len() >= count).then_some(events)
        })
    }
}

fn init(spec: Spec, hooks: &str) -> Cluster {
    let cluster = Cluster::init(env!("CARGO_BIN_EXE_floodwall"), spec);
    let mut config = fs::OpenOptions::new().append(true).open(cluster.dir().join("floodwall.toml")).unwrap();
    writeln!(config, "\n{hooks}").unwrap();
    cluster
}

/// The leader, and another.
fn roles(cluster: &Cluster) -> (&'static str, &'static str) {
    let leads = |name: &&str| cluster.get(name, "/api/v1/status").1["leader"] == *name;
    let leader = eventually("a leader", || CONTROLLERS.into_iter().find(leads));
    (leader, CONTROLLERS.into_iter().find(|name| *name != leader).unwrap())
}

/// Makes an operator's rule, and returns its id.
fn block(cluster: &Cluster, controller: &str, rule: Value) -> String {
    eventually("the rule to be acknowledged", || {
        let (status, rule) = cluster.request("POST", controller, "/api/v1/rules", &rule);
        (status / 100 == 2).then(|| rule["id"].as_str().unwrap().to_owned())
    })
}

fn withdraw(cluster: &Cluster, controller: &str, id: &str) {
    let request = || cluster.request("DELETE", controller, &format!("/api/v1/rules/{id}"), &Value::Null).0;
    eventually("the withdrawal", || matches!(request(), 200..300 | 404).then_some(()));
}

fn metric(cluster: &Cluster, node: &str, name: &str) -> Option<u64> {
    let name = format!("{name} ");
    cluster.get(node, "/metrics").1.as_str()?.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}

fn backlog(cluster: &Cluster, node: &str, hook: &str) -> Option<u64> {
    metric(cluster, node, &format!("floodwall_hook_backlog{{hook=\"{hook}\"}}"))
}

/// How many leaders there have been. Only a new one may repeat an event.
fn leaders(cluster: &Cluster) -> usize {
    let won = |node| metric(cluster, node, "floodwall_controller_elections_won_total").unwrap_or(0);
    CONTROLLERS.map(won).iter().sum::<u64>() as usize
}

/// The different lines of a file that a script writes, once one of them contains `last`.
fn lines_through(cluster: &Cluster, file: &str, last: &str) -> Vec<String> {
    eventually(&format!("{last:?} in {file}"), || {
        let text = fs::read_to_string(cluster.dir().join(file)).ok()?;
        let mut seen = BTreeSet::new();
        let lines = text.lines().filter(|line| seen.insert(*line)).map(String::from).collect();
        (text.contains(last) && text.ends_with('\n')).then_some(lines)
    })
}

#[test]
fn each_hook_hears_every_event_in_order_across_a_leader_kill_whatever_the_others_do() {
    let (healthy, failing) = (Listener::answering(200), Listener::answering(503));
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let hooks = format!(
        "[[hook]]\nname = 'mute'\nurl = 'http://{}'\ntimeout_s = 600\n\
         [[hook]]\nname = 'healthy'\nurl = '{}'\n[[hook]]\nname = 'failing'\nurl = '{}'",
        mute.local_addr().unwrap(),
        healthy.url,
        failing.url
    );
    let mut cluster = init(Spec::default(), &hooks);
    cluster.start_all();
    let (leader, survivor) = roles(&cluster);
    let target = |host| json!({"target": format!("198.18.0.{host}"), "protocols": ["tcp"]});

    let mut ids: Vec<_> = (0..10).map(|host| block(&cluster, survivor, target(host))).collect();
    healthy.events(200, 10);
    failing.events(503, 1);
    eventually("a follower to know how far each hook is", || {
        (backlog(&cluster, survivor, "failing")? >= 10 && backlog(&cluster, survivor, "healthy")? == 0)
            .then_some(())
    });
    let firsts = || healthy.heard.requests.lock().unwrap().iter().filter(|it| it.2["sequence"] == 1).count();
    let firsts_before = firsts();
    assert!(firsts_before <= leaders(&cluster), "one leader sent an event twice");
    ids.extend((10..40).map(|host| block(&cluster, survivor, target(host))));
    cluster.kill(leader);
    ids.extend((40..50).map(|host| block(&cluster, survivor, target(host))));
    block(&cluster, survivor, json!({"target": "198.18.0.0", "protocols": ["tcp", "udp"]}));
    withdraw(&cluster, survivor, &ids[0]);
    eventually("the edge to hold every rule while two hooks are stuck", || {
        (cluster.get("enforcer-0", "/api/v1/filters").1["filters"].as_array()?.len() == 49).then_some(())
    });

    let events = eventually("the end", || {
        Some(healthy.events(200, 52)).filter(|all| all[all.len() - 1]["event"] == "rule.end")
    });
    let sequences: Vec<_> = events.iter().map(|event| event["sequence"].as_u64().unwrap()).collect();
    assert_eq!(sequences, (1..=events.len() as u64).collect::<Vec<_>>());
    let started = events.iter().filter(|event| event["event"] == "rule.start");
    assert_eq!(started.map(|event| event["rule"]["id"].as_str().unwrap()).collect::<Vec<_>>(), ids);
    let change = &events[events.len() - 2];
    assert_eq!(
        (&change["event"], &change["rule"]["protocols"]),
        (&json!("rule.change"), &json!(["tcp", "udp"]))
    );
    assert_eq!(firsts(), firsts_before, "the new leader went back to where a failing hook was");

    failing.heard.status.store(200, Ordering::SeqCst);
    assert_eq!(failing.events(200, events.len()), events);
}

#[test]
fn an_event_outlives_a_stop_of_every_controller_and_secrets_stay_out_of_the_logs() {
    let listener = Listener::answering(401);
    let mut cluster =
        init(Spec::default(), "[[hook]]\nname = 'noc'\nurl_file = 'noc.url'\ntoken_file = 'noc.token'");
    assert!(cluster.succeed(&["check"]).contains("noc.url"));
    fs::write(cluster.dir().join("secrets/noc.url"), format!("{}/hush-path\n", listener.url)).unwrap();
    fs::write(cluster.dir().join("secrets/noc.token"), "hush-token\n").unwrap();
    cluster.env.push(("FLOODWALL_LOG", "trace,openraft=info".into()));
    cluster.start_all();
    block(&cluster, "controller-0", json!({"target": "198.18.0.1"}));
    let unauthorised = listener.events(401, 1);
    assert_eq!(listener.heard.requests.lock().unwrap()[0].1["authorization"], "Bearer hush-token");
    let logs =
        |cluster: &Cluster| CONTROLLERS.map(|name| fs::read_to_string(cluster.log(name)).unwrap()).concat();
    eventually("the failure to be logged", || logs(&cluster).contains("401 Unauthorized").then_some(()));

    CONTROLLERS.iter().for_each(|name| cluster.kill(name));
    listener.heard.status.store(422, Ordering::SeqCst);
    cluster.start_all();
    assert_eq!(listener.events(422, 1)[0], unauthorised[0]);
    // A rejected event holds up no other.
    block(&cluster, "controller-0", json!({"target": "198.18.0.2"}));
    listener.events(422, 2);
    assert!(!logs(&cluster).contains("hush"));
}

#[test]
fn scripts_get_json_or_fastnetmons_arguments_and_users_text_stays_text() {
    let customer = "$(touch spoilt); `touch spoilt`";
    let spec = Spec { customers: format!("customer,prefix\n{customer},198.18.0.0/16\n"), ..Spec::default() };
    let mut cluster = init(
        spec,
        r#"
        [[hook]]
        name = "json"
        command = ["/bin/sh", "-c", "[ -e failed-once ] || { touch failed-once; exit 1; }; cat >> json.txt"]
        [[hook]]
        name = "hosts"
        format = "fastnetmon"
        command = ["/bin/sh", "-c", 'cat >> details.txt; echo "$*" >> hosts.txt; exit 1', "notify"]
        [[hook]]
        name = "all"
        format = "fastnetmon-cidr"
        command = ["/bin/sh", "-c", 'echo "$*" >> all.txt', "notify"]
        [[hook]]
        name = "stuck"
        timeout_s = 1
        command = ["/bin/sh", "-c", "sleep 600 & echo $! >> sleepers.txt; wait"]
        "#,
    );
    cluster.start_all();
    block(&cluster, "controller-0", json!({"target": "198.18.3.0/24", "comment": customer}));
    let id = block(&cluster, "controller-0", json!({"target": "198.18.0.7"}));
    withdraw(&cluster, "controller-0", &id);

    let calls = lines_through(&cluster, "all.txt", "unban");
    assert_eq!(
        calls,
        ["198.18.3.0/24 incoming 0 ban", "198.18.0.7 incoming 0 ban", "198.18.0.7 incoming 0 unban"]
    );
    let with_repeats = fs::read_to_string(cluster.dir().join("all.txt")).unwrap();
    assert!(with_repeats.lines().count() <= calls.len() * leaders(&cluster), "{with_repeats}");
    assert_eq!(lines_through(&cluster, "hosts.txt", "unban"), calls[1..]);
    assert_eq!(lines_through(&cluster, "details.txt", customer)[0], "IP: 198.18.0.7");
    let first: Value = serde_json::from_str(&lines_through(&cluster, "json.txt", "rule.end")[0]).unwrap();
    assert_eq!((&first["sequence"], &first["rule"]["customer"]), (&json!(1), &json!(customer)));
    assert!(!cluster.dir().join("spoilt").exists());

    // A timeout kills what the script has started, too. Where nothing reaps orphans, a zombie is left.
    let sleeper = format!("/proc/{}/cmdline", lines_through(&cluster, "sleepers.txt", "\n")[0]);
    eventually("the sleeper to die", || fs::read(&sleeper).unwrap_or_default().is_empty().then_some(()));
}

#[test]
fn a_flood_that_is_only_reported_reaches_webhooks_as_an_alert_and_bans_nothing() {
    let listener = Listener::answering(204);
    let hooks = format!(
        "[[hook]]\nname = 'noc'\nurl = '{}'\n[[hook]]\nname = 'ban'\nformat = 'fastnetmon'\n\
         command = ['/bin/sh', '-c', 'echo $1 $4 >> bans.txt', 'notify']",
        listener.url
    );
    let customers = "customer,prefix,alert_only\nacme,198.18.0.0/16,yes\n".into();
    let mut cluster = init(Spec { customers, ..Spec::default() }, &hooks);
    cluster.start_all();
    flood_until_heard(&cluster, &listener);
    let alert = &listener.events(204, 1)[0];
    assert_eq!((&alert["event"], &alert["rule"]["target"]), (&json!("alert.start"), &json!("198.18.0.7/32")));

    block(&cluster, "controller-0", json!({"target": "198.18.0.9"}));
    assert_eq!(lines_through(&cluster, "bans.txt", "198.18.0.9")[0], "198.18.0.9 ban");
}

#[test]
fn a_slow_fastnetmon_script_is_called_once_holds_up_no_other_ban_and_is_not_overtaken_by_its_unban() {
    // A ban of 198.18.0.1 lasts until the test ends it. A script with a time limit is killed, and not called again.
    let mut cluster = init(
        Spec::default(),
        r#"
        [[hook]]
        name = "slow"
        format = "fastnetmon"
        command = ["/bin/sh", "-c", """echo $1 $4 >> calls.txt
            while [ $1$4 = 198.18.0.1ban -a -e hold ]; do sleep 0.1; done; echo $1 $4 done >> calls.txt""", "notify"]
        [[hook]]
        name = "limited"
        format = "fastnetmon"
        timeout_s = 1
        command = ["/bin/sh", "-c", "echo $1 $4 >> limited.txt; sleep 600", "notify"]
        "#,
    );
    fs::write(cluster.dir().join("hold"), "").unwrap();
    cluster.start_all();
    let id = block(&cluster, "controller-0", json!({"target": "198.18.0.1"}));
    lines_through(&cluster, "calls.txt", "198.18.0.1 ban");
    let began = std::time::Instant::now();
    withdraw(&cluster, "controller-0", &id);
    block(&cluster, "controller-0", json!({"target": "198.18.0.2"}));
    let mut calls = vec!["198.18.0.1 ban", "198.18.0.2 ban", "198.18.0.2 ban done"];
    assert_eq!(lines_through(&cluster, "calls.txt", calls[2]), calls);

    // Longer than any other script may take by default.
    std::thread::sleep(std::time::Duration::from_secs(11).saturating_sub(began.elapsed()));
    fs::remove_file(cluster.dir().join("hold")).unwrap();
    calls.extend(["198.18.0.1 ban done", "198.18.0.1 unban", "198.18.0.1 unban done"]);
    assert_eq!(lines_through(&cluster, "calls.txt", calls[5]), calls);
    lines_through(&cluster, "limited.txt", "unban");
    for (file, lines) in [("calls.txt", calls.len()), ("limited.txt", 3)] {
        let with_repeats = fs::read_to_string(cluster.dir().join(file)).unwrap();
        assert!(with_repeats.lines().count() <= lines * leaders(&cluster), "{with_repeats}");
    }
}

#[test]
fn slack_and_pagerduty_hear_the_customer_the_rate_the_blackhole_and_a_link() {
    const KEY: &str = "0123456789abcdef0123456789abcdef";
    let [slack, pagerduty, plain] = [200, 202, 200].map(Listener::answering);
    let hooks = format!(
        "[[hook]]\nname = 'chat'\nformat = 'slack'\nurl = '{}'\n[[hook]]\nname = 'plain'\nurl = '{}'\n\
         [[hook]]\nname = 'pager'\nformat = 'pagerduty'\nurl = '{}'\ntoken_file = 'pager.key'\n\
         dashboard_url = 'https://floodwall.example.net/'",
        slack.url, plain.url, pagerduty.url
    );
    let customers = "customer,prefix,host_pps,blackhole\n<!channel> & Co,198.18.0.0/16,200k,yes\n".into();
    let mut cluster = init(Spec { customers, ..Spec::default() }, &hooks);
    fs::write(cluster.dir().join("secrets/pager.key"), "short\n").unwrap();
    assert!(cluster.succeed(&["check"]).contains("32 characters"));
    fs::write(cluster.dir().join("secrets/pager.key"), format!("{KEY}\n")).unwrap();
    cluster.start_all();
    flood_until_heard(&cluster, &plain);
    let start = &plain.events(200, 1)[0];
    let (id, rule) = (start["rule"]["id"].as_str().unwrap(), &start["rule"]);
    assert_eq!((&rule["mitigation"], rule["protocols"].as_array().unwrap().len()), (&json!("blackhole"), 6));
    assert!(start["text"].as_str().unwrap().contains("(blackhole)"), "{start}");
    let has_heard = |listener: &&Listener| !listener.heard.requests.lock().unwrap().is_empty();
    eventually("the first messages", || [&slack, &pagerduty].iter().all(has_heard).then_some(()));
    withdraw(&cluster, "controller-0", id);

    let rate = floodwall_config::rate::traffic(serde_json::from_value(rule["measured"].clone()).unwrap());
    let headline = format!(
        "Blackholed: 198.18.0.7/32 (<!channel> & Co), peak {rate}; only simulated, so no edge drops it"
    );
    let bodies = |listener: &Listener| -> Vec<_> {
        listener.heard.requests.lock().unwrap().iter().map(|(.., body)| body.clone()).collect()
    };
    let message = eventually("Slack's message", || bodies(&slack).first().cloned());
    assert_eq!(message["text"], headline.replace("<!channel> &", "&lt;!channel&gt; &amp;"));
    assert_eq!(message["blocks"][0]["text"], json!({"type": "plain_text", "text": headline, "emoji": false}));
    let links =
        CONTROLLERS.map(|name| format!("<{}/#/attack?id={id}|Open in floodwall>", cluster.node(name).http));
    assert!(links.iter().any(|link| message["blocks"][1]["text"]["text"] == *link), "{message}");

    let is_resolve = |event: &Value| event["event_action"] == "resolve";
    let resolve = eventually("the incident's end", || bodies(&pagerduty).into_iter().find(is_resolve));
    let trigger = &bodies(&pagerduty)[0];
    assert_eq!((&trigger["event_action"], &trigger["routing_key"]), (&json!("trigger"), &json!(KEY)));
    assert_eq!(trigger["dedup_key"], resolve["dedup_key"]);
    let payload = ["summary", "severity", "source"].map(|field| trigger["payload"][field].as_str().unwrap());
    assert_eq!(payload, [&headline, "critical", "198.18.0.7/32"]);
    assert_eq!(trigger["links"][0]["href"], format!("https://floodwall.example.net/#/attack?id={id}"));
    assert!(!pagerduty.heard.requests.lock().unwrap()[0].1.contains_key("authorization"));
}

#[test]
fn the_end_of_an_attack_gives_its_recorded_peak_and_not_the_rate_that_proved_it() {
    let slack = Listener::answering(200);
    let customers = "customer,prefix,host_pps\nacme,198.18.0.0/16,200k\n".into();
    let hook = format!("[[hook]]\nname = 'chat'\nformat = 'slack'\nurl = '{}'", slack.url);
    let mut cluster = init(Spec { customers, ..Spec::default() }, &hook);
    cluster.start_all();
    flood_until_heard(&cluster, &slack);
    let rule =
        eventually("the rule", || cluster.get("controller-0", "/api/v1/rules").1["rules"].get(0).cloned());
    let (id, proved) = (rule["id"].as_str().unwrap(), rule["measured"]["packets"].as_u64().unwrap());

    let (router, mut sequences) = (std::net::UdpSocket::bind("127.0.0.2:0").unwrap(), 0..);
    eventually("a much larger second on record", || {
        for sequence in sequences.by_ref().take(100) {
            router.send_to(&flood(sequence), cluster.node("collector-0").flows.as_ref().unwrap()).unwrap();
        }
        let (_, attacks) = cluster.get("controller-0", "/api/v1/attacks");
        (attacks["attacks"][0]["totals"]["peak"]["packets"].as_u64()? > 5 * proved).then_some(())
    });
    // Records that were read after the withdrawal would raise an alert, and that would keep the incident open.
    let stopped = floodwall_traffic::wall_clock().epoch();
    eventually("the flood's last records to be read", || {
        let (_, latest) = cluster.get("controller-0", "/api/v1/windows/latest?by=customer");
        (latest["epoch"].as_i64()? > stopped + 10).then_some(())
    });
    withdraw(&cluster, "controller-0", id);

    let peak = |headline: &str| {
        let requests = slack.heard.requests.lock().unwrap();
        let text = requests.iter().find_map(|(.., body)| body["text"].as_str()?.strip_prefix(headline))?;
        let (number, unit) = text.split_once(", peak ")?.1.split_once(' ')?;
        Some(number.parse::<f64>().ok()? * if unit.starts_with('M') { 1e6 } else { 1e3 })
    };
    let (first, last) = (peak("Blocked").unwrap(), eventually("the end", || peak("Ended")));
    assert!(last > 2.0 * first, "a peak of {last} pps, after a first message of {first}");
}

#[test]
fn a_receiver_is_left_alone_for_as_long_as_it_asks_and_every_controller_lists_it_meanwhile() {
    let listener = Listener::answering(429);
    let mut cluster = init(Spec::default(), &format!("[[hook]]\nname = 'chat'\nurl = '{}'", listener.url));
    cluster.start_all();
    let began = std::time::Instant::now();
    block(&cluster, "controller-0", json!({"target": "198.18.0.1"}));
    let calls = || listener.heard.requests.lock().unwrap().len();
    eventually("a third call", || (calls() >= 3).then_some(()));
    assert!(calls() <= leaders(&cluster) + began.elapsed().as_secs() as usize / 5);

    let lists = |name: &&str| {
        cluster.get(name, "/api/v1/problems").1.to_string().contains("hook chat: it answered 429")
    };
    eventually("the problem", || CONTROLLERS.iter().all(lists).then_some(()));
    listener.heard.status.store(200, Ordering::SeqCst);
    eventually("the problem's end", || (!CONTROLLERS.iter().any(lists)).then_some(()));
}

#[test]
fn the_pager_is_not_told_that_a_flood_is_blocked_while_no_edge_has_its_rule() {
    let pagerduty = Listener::answering(202);
    let hook = format!(
        "[[hook]]\nname = 'pager'\nformat = 'pagerduty'\nurl = '{}'\ntoken_file = 'key'",
        pagerduty.url
    );
    let mut cluster = init(Spec::default(), &hook);
    fs::write(cluster.dir().join("secrets/key"), "k".repeat(32)).unwrap();
    cluster.start_all();
    cluster.kill("enforcer-0");
    block(&cluster, "controller-0", json!({"target": "198.18.0.1"}));
    let page = eventually("the page", || {
        Some(pagerduty.heard.requests.lock().unwrap().first()?.2["payload"].clone())
    });
    assert!(
        page["summary"].as_str().unwrap().starts_with("Not blocked") && page["severity"] == "critical",
        "{page}"
    );
}

#[test]
fn a_leader_that_is_paused_as_it_waits_for_the_edges_does_not_reopen_a_resolved_incident() {
    let pagerduty = Listener::answering(202);
    let hook = format!(
        "[[hook]]\nname = 'pager'\nformat = 'pagerduty'\nurl = '{}'\ntoken_file = 'key'",
        pagerduty.url
    );
    let mut cluster = init(Spec::default(), &hook);
    fs::write(cluster.dir().join("secrets/key"), "k".repeat(32)).unwrap();
    cluster.start_all();
    cluster.kill("enforcer-0");
    let (leader, other) = roles(&cluster);
    let id = block(&cluster, other, json!({"target": "198.18.0.1"}));
    std::thread::sleep(std::time::Duration::from_millis(500));
    cluster.pause(leader);
    withdraw(&cluster, other, &id);
    let last_action = || {
        let requests = pagerduty.heard.requests.lock().unwrap();
        Some(requests.last()?.2["event_action"].as_str()?.to_owned())
    };
    eventually("the incident's end", || last_action().filter(|action| action == "resolve"));
    cluster.resume(leader);
    eventually("the old leader to catch up", || (backlog(&cluster, leader, "pager")? == 0).then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(1));
    eventually("the incident to stay resolved", || last_action().filter(|action| action == "resolve"));
}

fn flood_until_heard(cluster: &Cluster, listener: &Listener) {
    let router = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut sequence = 0;
    eventually("the flood to be reported", || {
        router.send_to(&flood(sequence), cluster.node("collector-0").flows.as_ref().unwrap()).unwrap();
        sequence += 1;
        (!listener.heard.requests.lock().unwrap().is_empty()).then_some(())
    });
}

/// A NetFlow v5 datagram with one record: 100 UDP packets to 198.18.0.7 just now, sampled one in 1,000.
fn flood(sequence: u32) -> Vec<u8> {
    let now = floodwall_traffic::wall_clock().0;
    let (uptime, seconds, nanoseconds) = (now as u32, (now / 1000) as u32, (now % 1000) as u32 * 1_000_000);
    let header = [5 << 16 | 1, uptime, seconds, nanoseconds, sequence, 1 << 14 | 1000];
    let record = [0xc000_0201, 0xc612_0007, 0, 0, 100, 10_000, uptime, uptime, 0, 17 << 8, 0, 0];
    header.into_iter().chain(record).flat_map(u32::to_be_bytes).collect()
}

/// An incident that a late message has just reopened, with the paused leader that sent it and another controller.
fn reopened_incident() -> (Listener, Cluster, [&'static str; 2]) {
    let pagerduty = Listener::answering(202);
    let (on_its_way, detour) = oneshot::channel();
    *pagerduty.heard.detour.lock().unwrap() = Some(detour);
    let hook = format!(
        "[[hook]]\nname = 'pager'\nformat = 'pagerduty'\nurl = '{}'\ntoken_file = 'key'\ntimeout_s = 600",
        pagerduty.url
    );
    let mut cluster = init(Spec::default(), &hook);
    fs::write(cluster.dir().join("secrets/key"), "k".repeat(32)).unwrap();
    cluster.start_all();
    let id = block(&cluster, "controller-0", json!({"target": "198.18.0.1"}));
    eventually("the first message", || pagerduty.heard.detour.lock().unwrap().is_none().then_some(()));
    let (leader, other) = roles(&cluster);
    cluster.pause(leader);
    withdraw(&cluster, other, &id);
    eventually("the incident's end", || is_resolved(&pagerduty).then_some(()));
    eventually("that to be committed", || (backlog(&cluster, other, "pager")? == 0).then_some(()));
    let count = pagerduty.heard.requests.lock().unwrap().len();
    drop(on_its_way);
    eventually("the late message", || (pagerduty.heard.requests.lock().unwrap().len() > count).then_some(()));
    (pagerduty, cluster, [leader, other])
}

/// Whether the last message about the first incident resolved it.
fn is_resolved(pagerduty: &Listener) -> bool {
    let requests = pagerduty.heard.requests.lock().unwrap();
    let last = requests.iter().rfind(|it| it.2["dedup_key"] == requests[0].2["dedup_key"]);
    last.is_some_and(|it| it.2["event_action"] == "resolve")
}

#[test]
fn an_incident_that_a_former_leaders_late_message_reopens_is_resolved_again() {
    let (pagerduty, cluster, [leader, _]) = reopened_incident();
    cluster.resume(leader);
    eventually("the incident to be resolved again", || is_resolved(&pagerduty).then_some(()));
}

#[test]
fn an_incident_that_a_late_message_reopens_is_resolved_though_its_sender_dies() {
    let (pagerduty, mut cluster, [leader, other]) = reopened_incident();
    cluster.kill(leader);
    cluster.start_all();
    block(&cluster, other, json!({"target": "198.18.0.2"}));
    let is_later = |message: &Value| message.to_string().contains("198.18.0.2");
    eventually("a later incident", || {
        pagerduty.heard.requests.lock().unwrap().iter().any(|it| is_later(&it.2)).then_some(())
    });
    eventually("the incident to be resolved again", || is_resolved(&pagerduty).then_some(()));
}

#[test]
fn slack_hears_of_every_rule_of_a_storm_in_one_message_a_second() {
    let slack = Listener::answering(200);
    let mut cluster =
        init(Spec::default(), &format!("[[hook]]\nname = 'chat'\nformat = 'slack'\nurl = '{}'", slack.url));
    cluster.start_all();
    let (began, targets) =
        (std::time::Instant::now(), Vec::from_iter((0..60).map(|n| format!("198.18.{n}.7/32"))));
    targets.iter().for_each(|target| drop(block(&cluster, "controller-0", json!({ "target": target }))));
    let posts = eventually("every target to be named", || {
        let posts =
            Vec::from_iter(slack.heard.requests.lock().unwrap().iter().map(|it| it.2["blocks"].to_string()));
        targets.iter().all(|target| posts.iter().any(|post| post.contains(target))).then_some(posts.len())
    });
    assert!(posts <= leaders(&cluster) + began.elapsed().as_secs() as usize, "{posts} posts");
}

#[test]
fn a_flood_that_moves_during_a_failover_is_one_incident_with_one_page_and_one_report() {
    let [slack, pagerduty, plain] = [200, 202, 200].map(Listener::answering);
    let hooks = format!(
        "[[hook]]\nname = 'chat'\nformat = 'slack'\nurl = '{}'\n[[hook]]\nname = 'plain'\nurl = '{}'\n\
         [[hook]]\nname = 'pager'\nformat = 'pagerduty'\nurl = '{}'\ntoken_file = 'key'",
        slack.url, plain.url, pagerduty.url
    );
    let mut cluster = init(Spec::default(), &hooks);
    fs::write(cluster.dir().join("secrets/key"), "k".repeat(32)).unwrap();
    cluster.start_all();
    let (router, mut sequences) = (std::net::UdpSocket::bind("127.0.0.1:0").unwrap(), 0..);
    let mut attack = |cluster: &Cluster, controller: &str, host: [u8; 4]| {
        eventually("the flood's rule", || {
            let mut datagram = flood(sequences.next().unwrap());
            datagram[28..32].copy_from_slice(&host);
            router.send_to(&datagram, cluster.node("collector-0").flows.as_ref().unwrap()).unwrap();
            let path = format!("/api/v1/rules?within={}", std::net::Ipv4Addr::from(host));
            cluster.get(controller, &path).1["rules"].get(0).cloned()
        })
    };
    let (leader, other) = roles(&cluster);
    let mut rules = vec![attack(&cluster, other, [198, 18, 0, 7]), attack(&cluster, other, [198, 18, 1, 7])];
    let incident = rules[0]["incident"].as_str().unwrap().to_owned();
    let told = |listener: &Listener, field: &str| {
        let requests = listener.heard.requests.lock().unwrap();
        let own = requests.iter().filter(|it| it.2.to_string().contains(&incident));
        Vec::from_iter(own.map(|it| it.2[field].as_str().unwrap().to_owned()))
    };
    eventually("the page", || told(&slack, "text").pop().and(told(&pagerduty, "dedup_key").pop()));
    let earlier_leaders = leaders(&cluster);
    cluster.kill(leader);
    rules.push(attack(&cluster, other, [198, 18, 2, 7]));
    assert!(rules.iter().all(|rule| rule["incident"] == *incident), "{rules:?}");
    assert_ne!(attack(&cluster, other, [198, 19, 0, 7])["incident"].as_str().unwrap(), incident);

    eventually("the other customer's message", || {
        slack.heard.requests.lock().unwrap().iter().any(|it| it.2.to_string().contains("bolt")).then_some(())
    });
    rules.iter().for_each(|rule| withdraw(&cluster, other, rule["id"].as_str().unwrap()));
    let end = eventually("Slack's last message", || {
        told(&slack, "text").pop().filter(|it| it.starts_with("Ended"))
    });
    assert!(end.contains(" attacks, the first on 198.18.0.7/32 (acme), peak "), "{end}");
    eventually("the page's end", || told(&pagerduty, "event_action").pop().filter(|it| it == "resolve"));
    // Only a new leader may repeat a call.
    let most = 1 + earlier_leaders + leaders(&cluster);
    let keys = told(&pagerduty, "dedup_key");
    assert!(
        keys.len().max(told(&slack, "text").len()) <= most && keys.iter().all(|key| *key == keys[0]),
        "{keys:?}"
    );
    let ends = || told(&plain, "event").iter().filter(|event| *event == "rule.end").count();
    eventually("each rule's own end", || (ends() >= 3).then_some(()));

    let printed = |words: &[&str]| cluster.succeed(words).parse::<Value>().unwrap();
    assert_eq!(printed(&["incidents", "--json"])["incidents"].as_array().unwrap().len(), 2);
    let all = printed(&["report", "--json"])["summary"].clone();
    assert_eq!((&all["incidents"], &all["vectors"][0]["key"]), (&json!(2), &json!("udp")), "{all}");
    assert_eq!(printed(&["report", "--json", "--to=1h"])["summary"]["attacks"], 0);
    for words in [
        &["incidents", "show", &incident][..],
        &["incidents", "report", &incident, "-o-"],
        &["attacks", "--incident", &incident],
        &["report", "--customer=acme"],
        &["report", "--customer=acme", "--from=1h", "-o-"],
    ] {
        let text = cluster.succeed(words);
        assert!(rules.iter().all(|rule| text.contains(rule["target"].as_str().unwrap())), "{text}");
        assert!(!text.contains("198.19.") && !text.contains("bolt"), "{text}");
    }
    for words in [
        &["report", "--customer=acne"][..],
        &["report", "--from=1h", "--to=2h"],
        &["incidents", "show", "i1"],
    ] {
        assert!(!cluster.command(words).status.success(), "{words:?}");
    }
}
