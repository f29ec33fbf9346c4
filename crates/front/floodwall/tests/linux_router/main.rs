//! A Linux router that samples real packets, exports them, and drops the flood with nftables.
//!
//! ```text
//! internet ──── router: pmacct's sFlow probe, the whole cluster, nftables ──── customer
//! ```
//!
//! The probe listens on the customer's side, so what is dropped is not exported, and only the kernel's
//! counters can tell the controllers that the flood goes on.

mod clients;

use std::net::{TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use floodwall_testkit::{Cluster, Daemon, Network, Spec, eventually, shell};
use serde_json::{Value, json};

const VICTIM: &str = "198.18.0.7";
const NEIGHBOUR: &str = "198.18.0.8";

struct Site {
    internet: Network,
    customer: Network,
}

impl Site {
    fn build() -> Self {
        Network::enter();
        let (internet, customer) = (Network::behind("outside"), Network::behind("inside"));
        shell(
            "ip address add 203.0.113.1/24 dev outside
            ip address add 198.18.0.1/24 dev inside
            echo 1 > /proc/sys/net/ipv4/ip_forward",
        );
        internet
            .run(|| shell("ip address add 203.0.113.2/24 dev uplink; ip route add default via 203.0.113.1"));
        customer.run(|| {
            shell(&format!(
                "for host in {VICTIM} {NEIGHBOUR}; do ip address add $host/24 dev uplink; done
                ip route add default via 198.18.0.1"
            ))
        });
        Self { internet, customer }
    }

    fn udp_arrives(&self, source_port: u16, host: &str) -> bool {
        let receiver = self.customer.run(|| UdpSocket::bind((host, 0)).unwrap());
        let sender = self.internet.run(|| UdpSocket::bind(("203.0.113.2", source_port)).unwrap());
        sender.send_to(b"hello", receiver.local_addr().unwrap()).unwrap();
        has_traffic(&receiver)
    }

    fn tcp_connects(&self, host: &str) -> bool {
        let listener = self.customer.run(|| TcpListener::bind((host, 0)).unwrap());
        let address = listener.local_addr().unwrap();
        self.internet.run(|| TcpStream::connect_timeout(&address, Duration::from_secs(5)).is_ok())
    }
}

/// Whether anything arrives from now on, or is waiting.
fn has_traffic(socket: &UdpSocket) -> bool {
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    socket.recv(&mut [0]).is_ok()
}

/// The probe samples one packet in `sampling`.
fn start_cluster(host_pps: u32, sampling: u32) -> (Cluster, Daemon) {
    let customers = format!("customer,prefix,host_pps\nacme,198.18.0.0/24,{host_pps}\n");
    let mut cluster = Cluster::init(env!("CARGO_BIN_EXE_floodwall"), Spec { customers, ..Spec::default() });
    let path = cluster.dir().join("floodwall.toml");
    let (text, role) = (std::fs::read_to_string(&path).unwrap(), "role = \"enforcer\"");
    std::fs::write(path, text.replace(role, &format!("{role}\nedge.kind = \"nftables\""))).unwrap();
    cluster.start_all();

    let (path, collector) =
        (cluster.dir().join("pmacct.conf"), cluster.node("collector-0").flows.clone().unwrap());
    let probe = format!(
        "pcap_interface: inside\npcap_filter: dst net 198.18.0.0/24\nplugins: sfprobe\nsampling_rate: {sampling}"
    );
    std::fs::write(&path, format!("{probe}\nsfprobe_agentip: 127.0.0.1\nsfprobe_receiver: {collector}\n"))
        .unwrap();
    let probe = Daemon::start(&format!("pmacctd -f {}", path.display()));
    (cluster, probe)
}

/// Sends about `pps` packets a second for as long as the flag that it returns is set.
fn stream(socket: UdpSocket, to: &UdpSocket, pps: u32) -> Arc<AtomicBool> {
    let (is_on, to) = (Arc::new(AtomicBool::new(true)), to.local_addr().unwrap());
    let flag = is_on.clone();
    std::thread::spawn(move || {
        while is_on.load(Ordering::Relaxed) {
            (0..pps / 100).for_each(|_| drop(socket.send_to(&[0; 400], to)));
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    flag
}

#[test]
#[ignore = "needs root, nftables and pmacct"]
fn a_reflection_flood_stops_at_the_router_and_the_kernels_counters_hold_its_rule() {
    let site = Site::build();
    let (cluster, _probe) = start_cluster(1000, 10);
    let rules = || cluster.get("controller-0", "/api/v1/rules").1["rules"].as_array().unwrap().clone();
    let [victim, neighbour] =
        [VICTIM, NEIGHBOUR].map(|host| site.customer.run(|| UdpSocket::bind((host, 0)).unwrap()));
    let reflector = site.internet.run(|| UdpSocket::bind("203.0.113.2:123").unwrap());
    let _innocent = stream(reflector.try_clone().unwrap(), &neighbour, 300);
    let flood = stream(reflector, &victim, 5000);

    let rule = eventually("the block", || rules().pop().filter(|rule| rule["state"] == "installed"));
    let matched = |rule: &Value| json!([rule["target"], rule["protocols"], rule["signatures"]]);
    assert_eq!(matched(&rule), json!([format!("{VICTIM}/32"), ["udp"], ["ntp"]]));
    eventually("the flood to stop arriving", || (!(0..1000).all(|_| has_traffic(&victim))).then_some(()));
    assert!(site.tcp_connects(VICTIM) && site.udp_arrives(53, VICTIM), "the victim's other traffic");

    std::thread::sleep(Duration::from_secs(70));
    assert!(!has_traffic(&victim));
    assert!((0..1000).all(|_| has_traffic(&neighbour)), "the neighbour's NTP");
    assert_eq!(rules().iter().map(|rule| &rule["id"]).collect::<Vec<_>>(), [&rule["id"]]);
    let filters = cluster.get("enforcer-0", "/api/v1/filters").1;
    assert!(filters["filters"][0]["dropped"]["packets"].as_u64().unwrap() > 70_000, "{filters}");

    flood.store(false, Ordering::Relaxed);
    let ended = Instant::now();
    eventually("the withdrawal", || rules().is_empty().then_some(()));
    println!("withdrawn {:?} after the flood ended", ended.elapsed());
    assert!(ended.elapsed() > Duration::from_secs(59));
    assert!(!shell("nft list ruleset").contains(VICTIM));
}
