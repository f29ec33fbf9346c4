use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use floodwall_testkit::{Cluster, Spec, eventually, v5_datagram};
use serde_json::{Value, json};

use crate::{BINARY, leader, refusal};

/// Three sites, each with the nodes whose names end in its number.
fn start(more_config: &str) -> Cluster {
    let mut cluster = Cluster::init(BINARY, Spec { collectors: 3, enforcers: 3, ..Spec::default() });
    let path = cluster.dir().join("floodwall.toml");
    let with_site = |line: &str| match line
        .strip_prefix("name = ")
        .and_then(|name| name.chars().rfind(char::is_ascii_digit))
    {
        Some(number) => format!("{line}\nsite = \"site-{number}\"\n"),
        None => format!("{line}\n"),
    };
    fs::write(
        &path,
        String::from_iter(fs::read_to_string(&path).unwrap().lines().map(with_site)) + more_config,
    )
    .unwrap();
    cluster.start_all();
    cluster
}

/// A router that exports to some collectors until the returned value is dropped.
fn router(cluster: &Cluster, address: &str, collectors: &[&str]) -> mpsc::Sender<()> {
    let flows = Vec::from_iter(collectors.iter().map(|name| cluster.node(name).flows.clone().unwrap()));
    let (socket, started, (running, stop)) =
        (UdpSocket::bind((address, 0)).unwrap(), Instant::now(), mpsc::channel());
    std::thread::spawn(move || {
        let goes_on =
            |_: &u32| stop.recv_timeout(Duration::from_millis(50)) == Err(mpsc::RecvTimeoutError::Timeout);
        for sequence in (0..).take_while(goes_on) {
            let datagram =
                v5_datagram(sequence, started.elapsed().as_millis() as u32, &[(1, 0xc612_0007, 1)]);
            flows.iter().for_each(|to| _ = socket.send_to(&datagram, to));
        }
    });
    running
}

/// A node's report of its health may still be on its way.
fn drain(cluster: &Cluster, target: &str, length: &str) {
    eventually("a drain", || {
        cluster.command(&["drain", target, "--for", length]).status.success().then_some(())
    });
}

#[track_caller]
fn await_refusal(cluster: &Cluster, target: &str, cause: &str) {
    eventually(cause, || {
        let (code, error) = refusal(cluster, &["drain", target, "--for=2h"]);
        assert_ne!(code, Some(0));
        (code == Some(1) && error.contains(cause)).then_some(())
    });
}

#[track_caller]
fn await_answer(cluster: &Cluster, node: &str, path: &str, is_due: impl Fn(&Value) -> bool) {
    eventually(path, || is_due(&cluster.get(node, path).1).then_some(()));
}

#[test]
fn the_leaders_site_is_drained_and_stopped_with_no_alarm_until_the_drain_is_ended() {
    let mut cluster = start("");
    let _router = router(&cluster, "127.0.0.2", &["collector-0", "collector-1", "collector-2"]);
    for controller in ["controller-0", "controller-1", "controller-2"] {
        await_answer(&cluster, controller, "/api/v1/exporters", |all| all["exporters"][2].is_object());
    }
    let first = leader(&cluster, "controller-0");
    let number: usize = first["controller-".len()..].parse().unwrap();
    let (site, other) = (&format!("site-{number}"), &format!("controller-{}", (number + 1) % 3));
    drain(&cluster, &format!("Site {number}"), "2h");
    eventually("another leader", || (leader(&cluster, other) != first).then_some(()));
    await_refusal(&cluster, other, &format!("{first} (drained)"));

    let nodes =
        ["controller", "collector", "aggregator-0", "enforcer"].map(|role| format!("{role}-{number}"));
    nodes[1..].iter().for_each(|node| cluster.kill(node));
    // This one has then never heard the drained collector.
    cluster.kill(other);
    cluster.restart(other);
    cluster.wait_healthy(other);
    cluster.kill(&first);
    await_answer(&cluster, other, "/api/v1/status", |status| {
        let away = status["nodes"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|it| it["up"] == false && it["drained_until"].is_i64());
        away.count() == 4
    });
    await_answer(&cluster, other, "/api/v1/problems", |all| all["problems"] == json!([]));
    let series =
        |metrics: &Value| metrics.as_str().map(|text| text.matches("floodwall_controller_drained{").count());
    await_answer(&cluster, other, "/metrics", |metrics| series(metrics) == Some(4));

    let replica = &format!("aggregator-0-{}", (number + 1) % 3);
    cluster.kill(replica);
    await_answer(&cluster, other, "/api/v1/problems", |all| {
        all.to_string().contains("shard 0 has no majority")
    });
    // Two controllers cannot commit without a shard's majority as their witnesses.
    cluster.restart(replica);
    cluster.wait_healthy(replica);
    eventually("an end", || (refusal(&cluster, &["drain", site, "--end"]).0 == Some(5)).then_some(()));
    await_answer(&cluster, other, "/api/v1/problems", |all| {
        nodes.iter().all(|it| all.to_string().contains(&format!("{it} is down")))
    });
    await_answer(&cluster, other, "/metrics", |metrics| series(metrics) == Some(0));
    assert!(cluster.succeed(&["audit"]).contains("end-drain"));
}

#[test]
fn a_drain_that_is_mistyped_or_would_leave_a_router_unheard_is_refused_and_another_runs_out() {
    let cluster = start("");
    let _router = router(&cluster, "127.0.0.3", &["collector-1"]);
    for controller in ["controller-0", "controller-1", "controller-2"] {
        await_answer(&cluster, controller, "/api/v1/problems", |all| {
            all["notes"].to_string().contains("127.0.0.3 to collector-1")
        });
    }
    await_refusal(&cluster, "site-1", "without collector-1, no collector would hear 127.0.0.3");
    await_refusal(&cluster, "127.0.0.1", "would have no majority");
    for (words, code) in
        [(&["nowhere", "--for=1h"][..], 5), (&["site-0", "--for=8d"], 1), (&["site-0"], 2), (&["--end"], 2)]
    {
        assert_eq!(refusal(&cluster, &[&["drain"], words].concat()).0, Some(code), "{words:?}");
    }
    drain(&cluster, "enforcer-0", "1s");
    await_answer(&cluster, "controller-0", "/api/v1/drains", |all| all["drains"] == json!([]));
}

#[test]
fn the_metrics_tell_what_a_drain_explains_from_another_nodes_fault() {
    let mut cluster = start("");
    let await_line = |cluster: &Cluster, node, line: &str| {
        await_answer(cluster, node, "/metrics", |all| all.as_str().is_some_and(|text| text.contains(line)));
    };
    drain(&cluster, "enforcer-0", "1h");
    ["enforcer-0", "enforcer-1", "collector-2"].into_iter().for_each(|node| cluster.kill(node));
    eventually("a rule", || cluster.command(&["rules", "add", "198.18.0.7"]).status.success().then_some(()));
    await_line(&cluster, "aggregator-0-0", "windows_lacking_total{node=\"\"}");
    await_line(&cluster, "aggregator-0-0", "windows_lacking_total{node=\"collector-2\"}");
    await_line(&cluster, "controller-0", "controller_stalled_edges 1\n");
    cluster.restart("enforcer-1");
    await_line(&cluster, "controller-0", "controller_stalled_edges 0\n");
}

/// A stand-in for Slack: its URL, and the messages that it gets.
fn slack() -> (String, mpsc::Receiver<String>) {
    let (listener, (heard, messages)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().map(Result::unwrap) {
            let (mut request, mut body) = (BufReader::new(&stream), String::new());
            let head = request.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let length =
                head.filter_map(|it| it.to_lowercase().strip_prefix("content-length: ")?.parse().ok()).last();
            _ = request.take(length.unwrap_or(0)).read_to_string(&mut body);
            _ = (&stream).write_all(b"HTTP/1.0 200 OK\r\ncontent-length: 0\r\n\r\n");
            _ = heard.send(body);
        }
    });
    (url, messages)
}

#[test]
fn a_message_does_not_count_a_drained_edge_as_failing_unless_no_edge_blocks() {
    let (url, messages) = slack();
    let mut cluster = start(&format!("[[hook]]\nname = 'chat'\nformat = 'slack'\nurl = '{url}'\n"));
    let mut hosts = (0..).map(|number| format!("198.18.{}.{}", number / 256, number % 256));
    for (numbers, words) in [(0..1, "Blocked at every edge that is not drained"), (1..3, "Not blocked")] {
        for enforcer in numbers.map(|number| format!("enforcer-{number}")) {
            drain(&cluster, &enforcer, "1h");
            cluster.kill(&enforcer);
        }
        eventually(words, || {
            cluster.command(&["rules", "add", &hosts.next()?]);
            messages.recv_timeout(Duration::from_secs(5)).ok().filter(|message| message.contains(words))
        });
    }
}
