//! A flood that grows and shrinks, through a real cluster and GoBGP to BIRD.

use std::fs;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use floodwall_testkit::{Cluster, Speakers, Spec, eventually, unix_ms, v5_datagram};
use serde_json::json;

const CUSTOMERS: &str = "customer,prefix,host_pps,subnet_pps,prefix_pps,divert_pps,blackhole_pps\n\
                         acme,198.18.0.0/16,200k,100M,100M,2M,10M\n";
const EDGE: &str = r#"name = "enforcer-0"
edge.kind = "bgp"
edge.api = "127.0.0.1:50051"
edge.exports_discarded = true
edge.flowspec = { redirect = "64500:100" }
edge.divert = { next_hop_v4 = "192.0.2.77", next_hop_v6 = "100::7", communities = ["64500:777"], exports_diverted = true }
edge.blackhole = { next_hop_v4 = "192.0.2.66", next_hop_v6 = "100::1" }"#;
const FILTER: (&str, &str) =
    ("flow4 { dst 198.18.0.7/32; proto 17; sport 4000; }", "ext_community: (generic, 0x80060000, 0x0)");
const BLACKHOLE: (&str, &str) =
    ("198.18.0.7/32", "next_hop: 192.0.2.66; community: (65535,666) (65535,65281)");
const DIVERSION: [(&str, &str); 2] = [
    ("flow4 { dst 198.18.0.7/32; }", "ext_community: (generic, 0x8008fbf4, 0x64)"),
    ("198.18.0.0/24", "next_hop: 192.0.2.77; community: (64500,777)"),
];

/// Exports so many million packets a second to 198.18.0.7, for as long as the test lasts.
fn play(collector: String, mpps: Weak<AtomicU32>) {
    let (router, mut sent_until) = (UdpSocket::bind("127.0.0.1:0").unwrap(), unix_ms());
    let mut sequence = 0;
    while let Some(mpps) = mpps.upgrade().map(|mpps| mpps.load(Ordering::Relaxed)) {
        std::thread::sleep(Duration::from_millis(10));
        let now = unix_ms();
        let packets = mpps * (now - std::mem::replace(&mut sent_until, now)).min(50) as u32;
        router
            .send_to(&v5_datagram(sequence, now as u32, &[(0xc000_0201, 0xc612_0007, packets)]), &collector)
            .unwrap();
        sequence += 1;
    }
}

#[test]
#[ignore = "needs root, gobgpd and bird2"]
fn one_rule_is_filtered_diverted_and_blackholed_and_steps_back_across_a_leader_kill() {
    let speakers = Speakers::start();
    let spec = Spec { customers: CUSTOMERS.into(), ..Spec::default() };
    let mut cluster = Cluster::init(env!("CARGO_BIN_EXE_floodwall"), spec);
    let path = cluster.dir().join("floodwall.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(r#"name = "enforcer-0""#, EDGE)).unwrap();
    cluster.start_all();
    let leader = eventually("a leader", || {
        cluster.get("controller-0", "/api/v1/status").1["leader"].as_str().map(String::from)
    });
    let survivor = if leader == "controller-0" { "controller-1" } else { "controller-0" };
    let mpps = Arc::new(AtomicU32::new(1));
    let (collector, rate) = (cluster.node("collector-0").flows.clone().unwrap(), Arc::downgrade(&mpps));
    std::thread::spawn(|| play(collector, rate));

    let mut ids = Vec::new();
    for (rate, step, routes) in [
        (1, "filter", &[FILTER][..]),
        (5, "divert", &DIVERSION),
        (20, "blackhole", &[FILTER, BLACKHOLE]),
        (5, "divert", &DIVERSION),
        (1, "filter", &[FILTER]),
    ] {
        mpps.store(rate, Ordering::Relaxed);
        let (began, routes) =
            (unix_ms(), routes.iter().map(|(route, it)| (route.to_string(), it.to_string())).collect());
        eventually(&format!("BIRD to have {routes:?}"), || (speakers.received() == routes).then_some(()));
        println!("{step} at {rate} Mpps reached BIRD after {} ms", unix_ms() - began);
        let protocols = if step == "blackhole" {
            json!(["tcp", "udp", "icmp", "gre", "esp", "other"])
        } else {
            json!(["udp"])
        };
        for (node, list, id) in [(survivor, "rules", "id"), ("enforcer-0", "filters", "rule_id")] {
            ids.push(eventually(&format!("{node} to show {step}"), || {
                let body = cluster.get(node, &format!("/api/v1/{list}")).1;
                let [shown] = &body[list].as_array()?[..] else { return None };
                (shown["mitigation"] == step && shown["protocols"] == protocols).then(|| shown[id].clone())
            }));
        }
        if step == "blackhole" {
            assert!(cluster.succeed(&["rules"]).to_lowercase().contains("blackhole"));
            cluster.kill(&leader);
        }
    }
    assert!(ids.iter().all(|id| *id == ids[0]), "{ids:?}");
}

#[test]
#[ignore = "needs root, gobgpd and bird2"]
fn the_communities_of_a_row_and_of_each_order_reach_bird_on_their_own_routes() {
    let speakers = Speakers::start();
    let customers = "customer,prefix,divert,communities\nacme,198.18.0.0/16,,64500:1\nacme,198.18.9.0/24,,\nbolt,198.19.0.0/16,yes,7:8:9\n";
    let mut cluster = Cluster::init(
        env!("CARGO_BIN_EXE_floodwall"),
        Spec { customers: customers.into(), ..Spec::default() },
    );
    let edit = |cluster: &Cluster, file, old, new| {
        let path = cluster.dir().join(file);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
    };
    edit(&cluster, "floodwall.toml", r#"name = "enforcer-0""#, EDGE);
    cluster.start_all();
    for order in [
        &["198.18.0.7", "--match=udp", "--community=64500:2"][..],
        &["198.18.0.7", "--match=gre"],
        &["198.18.9.7", "--blackhole", "--community=64500:3,blackhole"],
        &["198.19.0.7", "--divert", "--community=64500:4"],
        &["198.19.0.8", "--divert", "--community=64500:5"],
    ] {
        eventually("an order", || {
            cluster.command(&[&["rules", "add"], order].concat()).status.success().then_some(())
        });
    }
    let expect = |route: &str, communities: &str| {
        eventually(&format!("{route} with {communities}"), || {
            let received = speakers.received();
            let found = received.iter().find(|(it, _)| **it == *route)?.1;
            let lists = found
                .split("; ")
                .filter(|it| it.starts_with("community") || it.starts_with("large_community"));
            (Vec::from_iter(lists).join("; ") == communities).then_some(())
        });
    };
    let [udp, gre] = [17, 47].map(|number| format!("flow4 {{ dst 198.18.0.7/32; proto {number}; }}"));
    expect(&udp, "community: (64500,1) (64500,2)");
    expect(&gre, "community: (64500,1)");
    expect("198.18.9.7/32", "community: (65535,666) (65535,65281) (64500,3)");
    expect("flow4 { dst 198.18.9.7/32; }", "community: (64500,3) (65535,666)");
    expect("198.19.0.0/24", "community: (64500,777) (64500,4) (64500,5); large_community: (7, 8, 9)");
    expect("flow4 { dst 198.19.0.8/32; }", "community: (64500,5); large_community: (7, 8, 9)");

    edit(&cluster, "customers.csv", "64500:1", "64500:11");
    eventually("a reload", || cluster.command(&["reload"]).status.success().then_some(()));
    expect(&udp, "community: (64500,2) (64500,11)");
}
