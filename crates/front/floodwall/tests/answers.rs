//! What answers say of traffic that was not counted, or is over a limit by protocol, against real processes.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use floodwall_testkit::{Cluster, Spec, eventually, unix_ms, v5_datagram};
use serde_json::json;

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");

#[test]
fn the_seconds_before_a_row_was_added_are_gaps_and_an_idle_rows_are_zeros() {
    let customers = "customer,prefix\nacme,198.18.0.0/16\n".into();
    let cluster = Cluster::start(BINARY, Spec { customers, ..Spec::default() });
    let count = |scope: &str, epoch: u64| {
        let path = format!("/api/v1/series/seconds?{scope}&from={epoch}&to={}", epoch + 1);
        let (code, series) = cluster.get("controller-0", &path);
        (code == 200).then(|| series["points"][0]["count"]["packets"].as_u64())
    };
    let is_counted = |scope: &str| {
        let epoch = unix_ms() / 1000 - 3;
        (count(scope, epoch)? == Some(0)).then_some(epoch)
    };
    let before = eventually("an idle second", || is_counted("customer=acme"));
    cluster.succeed(&["customer", "set", "bolt", "198.19.8.0/24"]);
    for scope in ["customer=bolt", "within=198.19.8.0/24"] {
        eventually("an idle second of the new row", || is_counted(scope));
        assert_eq!(eventually("an answer", || count(scope, before)), None, "{scope}");
    }
}

#[test]
fn a_preview_tries_limits_by_protocol_on_the_present() {
    let cluster = Cluster::start(BINARY, Spec::default());
    let (flows, is_done) = (cluster.node("collector-0").flows.clone().unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (router, started) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
            for sequence in (0..6000).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let uptime = started.elapsed().as_millis() as u32;
                router.send_to(&v5_datagram(sequence, uptime, &[(1, 0xc612_0007, 1)]), &flows).unwrap();
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        let blocked = |column: &str| {
            let customers = format!("customer,prefix,host_pps,{column}\nacme,198.18.0.0/16,1M,500\n");
            let (_, preview) = cluster.request(
                "POST",
                "controller-0",
                "/api/v1/preview",
                &json!({ "customers": customers }),
            );
            Some(Vec::from_iter(preview["now"]["findings"].as_array()?.iter().map(|it| it["target"].clone())))
        };
        let over = eventually("a finding", || blocked("udp_pps").filter(|targets| !targets.is_empty()));
        let under = eventually("a preview", || blocked("tcp_pps"));
        is_done.store(true, Ordering::Relaxed);
        assert_eq!((over, under), (vec![json!("198.18.0.7/32")], vec![]));
    });
}

#[test]
fn explain_names_every_rule_and_says_blocked_only_if_an_edge_has_one() {
    let mut cluster = Cluster::start(BINARY, Spec::default());
    let explain = |cluster: &Cluster, address: &str| {
        let (code, answer) = cluster.get("controller-0", &format!("/api/v1/explain/{address}"));
        (code == 200).then(|| (answer["blocked"] == true, answer["verdict"].to_string()))
    };
    cluster.succeed(&["rules", "add", "198.18.0.7", "--protocol=icmp"]);
    cluster.succeed(&["rules", "add", "198.18.0.0/24", "--protocol=udp"]);
    let (_, verdict) = eventually("a block", || explain(&cluster, "198.18.0.7").filter(|it| it.0));
    assert!(
        verdict.contains("/32, which matches icmp") && verdict.contains("/24, which matches udp"),
        "{verdict}"
    );

    cluster.kill("enforcer-0");
    cluster.succeed(&["rules", "add", "198.18.1.7"]);
    let (is_blocked, verdict) = eventually("an answer", || explain(&cluster, "198.18.1.7"));
    assert!(!is_blocked && verdict.contains("on 198.18.1.7/32"), "{verdict}");
}

#[test]
fn a_stopped_collector_leaves_unprotected_only_the_routers_that_no_other_hears() {
    let mut cluster = Cluster::start(BINARY, Spec { collectors: 3, ..Spec::default() });
    let flows: Vec<_> = cluster.with_role("collector").into_iter().filter_map(|node| node.flows).collect();
    let routers = ["127.0.0.2:0", "127.0.0.2:0", "127.0.0.3:0"].map(|from| UdpSocket::bind(from).unwrap());
    let (started, mut sequence) = (Instant::now(), 0..);
    let mut after_export = |cluster: &Cluster, path: &str| {
        let datagram =
            v5_datagram(sequence.next()?, started.elapsed().as_millis() as u32, &[(1, 0xc612_0007, 1)]);
        routers.iter().zip(&flows).for_each(|(router, to)| _ = router.send_to(&datagram, to));
        cluster.get("controller-0", &format!("/api/v1/{path}")).1[path].as_array().cloned()
    };
    eventually("every router", || after_export(&cluster, "exporters").filter(|all| all.len() == 3));
    for (collector, consequence) in [("collector-1", "still hear all"), ("collector-2", "nor protected")] {
        cluster.kill(collector);
        eventually(consequence, || {
            let problems = after_export(&cluster, "problems")?;
            let problem =
                problems.iter().find(|it| it["faults"] == json!([format!("{collector} is down")]))?;
            problem["consequence"].as_str()?.contains(consequence).then_some(())
        });
    }
}
