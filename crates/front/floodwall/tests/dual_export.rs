//! One router, two real collectors, and no configuration.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use floodwall_testkit::{Cluster, Spec, eventually, unix_ms, v5_datagram};
use serde_json::Value;

const CUSTOMERS: &str = "customer,prefix,host_pps\nacme,198.18.0.0/16,200000\n";

/// Sends a NetFlow v5 datagram every 20 ms, each for an address of its own so that none is flooded.
#[derive(Default)]
struct Router {
    /// Each destination gets other records, as from a load balancer.
    balanced: bool,
    second_destination: AtomicBool,
    flooding: AtomicBool,
    /// The distinct records sent in each second. None is near a boundary.
    sent: Mutex<BTreeMap<u64, u64>>,
}

impl Router {
    /// Runs until the test lets go of it.
    fn start(self, cluster: &Cluster) -> Arc<Self> {
        let router = Arc::new(self);
        let weak = Arc::downgrade(&router);
        let collectors: Vec<_> =
            cluster.with_role("collector").into_iter().filter_map(|node| node.flows).collect();
        std::thread::spawn(move || {
            let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
            let (booted, mut sequences) = (Instant::now(), [0, 5000]);
            for number in 0.. {
                let Some(router) = weak.upgrade() else { return };
                let (now, uptime) = (unix_ms(), booted.elapsed().as_millis() as u32);
                let destinations = 1 + usize::from(router.second_destination.load(Ordering::Relaxed));
                for destination in 0..destinations {
                    let src = if router.balanced { 2 * number + destination as u32 } else { number };
                    let mut records = Vec::new();
                    if (60..940).contains(&(now % 1000)) {
                        records.push((src, 0xc612_8000 + number % 4096, 1));
                        let distinct = destination == 0 || router.balanced;
                        *router.sent.lock().unwrap().entry(now / 1000).or_default() += u64::from(distinct);
                    }
                    records.extend(router.flooding.load(Ordering::Relaxed).then_some((src, 0xc612_0007, 20)));
                    let payload = v5_datagram(sequences[destination], uptime, &records);
                    sequences[destination] += records.len() as u32;
                    sockets[destination].send_to(&payload, &collectors[destination]).unwrap();
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        router
    }

    /// Follows windows until three in a row are complete. None may hold more than was sent.
    fn check_windows_from(&self, cluster: &Cluster, first: u64) {
        let mut run = 0;
        for epoch in first..first + 60 {
            let window: Value = eventually("the window to settle", || {
                let (status, window) =
                    cluster.get("controller-0", &format!("/api/v1/windows/{epoch}?by=customer"));
                (status == 200 && window["status"] != "open").then_some(window)
            });
            let sent = self.sent.lock().unwrap().get(&epoch).copied().unwrap_or(0);
            let (counted, complete) =
                (window["total"]["records"].as_u64().unwrap(), window["status"] == "complete");
            assert!(counted == sent || (counted < sent && !complete), "{sent} were sent: {window}");
            run = if complete { run + 1 } else { 0 };
            if run == 3 {
                return;
            }
        }
        panic!("windows never became complete");
    }
}

fn start() -> Cluster {
    let spec = Spec { customers: CUSTOMERS.to_owned(), collectors: 2, ..Spec::default() };
    Cluster::start(env!("CARGO_BIN_EXE_floodwall"), spec)
}

#[test]
fn a_second_destination_is_not_counted_and_takes_over_when_the_first_dies() {
    let mut cluster = start();
    let router = Router::default().start(&cluster);
    router.check_windows_from(&cluster, unix_ms() / 1000 + 1);

    router.second_destination.store(true, Ordering::Relaxed);
    router.check_windows_from(&cluster, unix_ms() / 1000);

    // It reads its socket's backlog when it wakes, and by then the other's copy has been counted.
    let paused = unix_ms() / 1000;
    cluster.pause("collector-0");
    std::thread::sleep(Duration::from_secs(3));
    cluster.resume("collector-0");
    router.check_windows_from(&cluster, paused + 3);
    router.check_windows_from(&cluster, paused);

    cluster.kill("collector-0");
    router.flooding.store(true, Ordering::Relaxed);
    let filter = eventually("the flood to be blocked", || {
        cluster.get("enforcer-0", "/api/v1/filters").1["filters"].get(0).cloned()
    });
    assert_eq!(filter["target"], "198.18.0.7/32");
}

#[test]
fn different_records_from_one_address_count_at_both_collectors() {
    let cluster = start();
    let router =
        Router { balanced: true, second_destination: true.into(), ..Router::default() }.start(&cluster);
    router.check_windows_from(&cluster, unix_ms() / 1000 + 1);
}

#[test]
fn health_suspects_copies_until_a_reload_declares_their_router_and_then_shows_its_name() {
    let mut cluster = start();
    let flows: Vec<_> = cluster.with_role("collector").into_iter().filter_map(|node| node.flows).collect();
    let sockets = ["127.0.0.2:0", "127.0.0.3:0"].map(|from| UdpSocket::bind(from).unwrap());
    let (started, mut sequence) = (Instant::now(), (0..).step_by(16));
    let mut after_export = |cluster: &Cluster, path: &str| {
        let datagram =
            v5_datagram(sequence.next()?, started.elapsed().as_millis() as u32, &[(1, 0xc612_0007, 1); 16]);
        sockets.iter().zip(&flows).for_each(|(socket, to)| _ = socket.send_to(&datagram, to));
        Some(cluster.get("controller-0", &format!("/api/v1/{path}")).1[path].to_string())
    };
    eventually("the suspicion", || {
        after_export(&cluster, "exporters").filter(|all| all.contains("that of 127.0.0.3 have like records"))
    });

    let path = cluster.dir().join("floodwall.toml");
    let router = "\n[[exporters.router]]\naddress = '127.0.0.2'\nother_addresses = ['127.0.0.3']\nname = 'ams-1'\n\
        exports = 'copies'\ninterfaces = { 1 = 'transit' }\n";
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + router).unwrap();
    cluster.succeed(&["check"]);
    cluster.succeed(&["reload"]);
    eventually("the name", || {
        let all = after_export(&cluster, "exporters")?;
        (all.matches(r#""name":"ams-1""#).count() == 2 && !all.contains("like records")).then_some(())
    });
    let status = String::from_utf8(cluster.command(&["status", "--exporters"]).stdout).unwrap();
    assert!(status.contains("ams-1 (127.0.0.3)") && status.contains("Routers: 1."), "{status}");

    cluster.kill("collector-1");
    eventually("the copy to stand in", || {
        after_export(&cluster, "problems").filter(|all| all.contains("still hear all"))
    });
}
