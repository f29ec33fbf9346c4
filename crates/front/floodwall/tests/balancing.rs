//! A row that is too much for one shard is spread over all of them while its traffic and a flood go on.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use floodwall_testkit::{Cluster, Spec, eventually, unix_ms, v5_datagram};

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");
const CUSTOMERS: &str =
    "customer,prefix,host_pps,subnet_pps,prefix_pps\nbroadband,198.18.0.0/16,1M,100M,10G\n";
/// The datagrams of 30 records in each millisecond.
const DATAGRAMS_PER_MS: u32 = 6;

#[derive(Default)]
struct Router {
    victims: Vec<Ipv4Addr>,
    /// The records sent in each second. None is near a boundary.
    sent: BTreeMap<u64, u64>,
}

fn export(router: &Arc<Mutex<Router>>, collector: String) {
    let router = Arc::downgrade(router);
    std::thread::spawn(move || {
        let (socket, booted) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now());
        let (mut sequence, mut datagrams) = (0_u32, 0);
        while let Some(router) = router.upgrade() {
            let (now, uptime) = (unix_ms(), booted.elapsed().as_millis() as u32);
            if datagrams >= uptime * DATAGRAMS_PER_MS {
                std::thread::sleep(Duration::from_millis(1));
                continue;
            }
            let mut router = router.lock().unwrap();
            let scattered = (sequence..).map(|nth| 0xc612_0000 + nth.wrapping_mul(257) % 65_536);
            let all = router.victims.iter().map(|victim| victim.to_bits()).chain(scattered);
            let count = if (60..940).contains(&(now % 1000)) { 30 } else { 0 };
            let records: Vec<_> = all.take(count).map(|dst| (sequence, dst, 1)).collect();
            socket.send_to(&v5_datagram(sequence, uptime, &records), &collector).unwrap();
            *router.sent.entry(now / 1000).or_default() += count as u64;
            (sequence, datagrams) = (sequence + count as u32, datagrams + 1);
        }
    });
}

#[test]
fn a_heavy_row_is_spread_with_no_wrong_count_and_no_lost_filter() {
    let spec = Spec { customers: CUSTOMERS.into(), collectors: 1, shards: 2, enforcers: 1 };
    let mut cluster = Cluster::init(BINARY, spec);
    cluster.start_all();
    let router = Arc::new(Mutex::new(Router::default()));
    export(&router, cluster.node("collector-0").flows.clone().unwrap());
    let get = |path: &str| cluster.get("controller-0", &format!("/api/v1/{path}")).1;
    let shard_of = |address: Ipv4Addr| get(&format!("lookup/{address}"))["shard"].as_u64();
    let block = |victim: Ipv4Addr| {
        router.lock().unwrap().victims.push(victim);
        eventually("the flood's filter", || {
            let filters = cluster.get("enforcer-0", "/api/v1/filters").1["filters"].as_array()?.clone();
            filters.into_iter().find(|filter| filter["target"] == format!("{victim}/32"))
        })
    };
    let first = Ipv4Addr::new(198, 18, 0, 7);
    let (filter, home) = (block(first), shard_of(first));

    let (mut epoch, mut complete_since_move) = (unix_ms() / 1000 + 6, 0);
    let give_up = epoch + 180;
    while complete_since_move < 8 {
        let window = eventually(&format!("window {epoch} to settle"), || {
            Some(get(&format!("windows/{epoch}?by=prefix&limit=1")))
                .filter(|window| window["status"] == "complete" || window["status"] == "partial")
        });
        let (sent, counted) = (router.lock().unwrap().sent[&epoch], window["rows"][0]["records"].as_u64());
        let is_complete = window["status"] == "complete";
        assert!(!is_complete || counted == Some(sent), "{sent} were sent: {window}");
        let is_spread = get("lookup/198.18.0.1")["shards"].as_array().is_some_and(|all| all.len() == 2);
        complete_since_move += u32::from(is_complete && is_spread);
        epoch += 1;
        assert!(epoch < give_up, "the row was not spread");
    }

    let subnets = (0..=255).map(|subnet| Ipv4Addr::new(198, 18, subnet, 9));
    let moved: BTreeSet<_> = subnets.filter(|address| shard_of(*address) != home).collect();
    assert!((108..=148).contains(&moved.len()), "{} subnets moved", moved.len());
    let victim = *moved.first().unwrap();
    assert_eq!(get(&format!("explain/{victim}"))["owner"]["shard"].as_u64(), shard_of(victim));
    block(victim);
    assert_eq!((shard_of(first), &block(first)["installed_at"]), (home, &filter["installed_at"]));
    // A filter comes ahead of its rule's commit.
    let listed = || get("rules")["rules"].as_array().map(Vec::len).filter(|count| *count > 1);
    assert_eq!(eventually("the second rule", listed), 2);
    assert!(cluster.command(&["reload"]).status.success());
}
