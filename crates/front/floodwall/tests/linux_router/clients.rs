//! Real clients of four servers keep working while floods on those servers' own ports are dropped.
//!
//! The floods come from the clients' address and from the same range of ports, so only their packets' shapes set them apart.

use std::net::{Ipv4Addr, UdpSocket};
use std::ops::RangeInclusive;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use floodwall_testkit::{Daemon, eventually, shell};
use nix::sys::socket::{AddressFamily, SockFlag, SockProtocol, SockType, socket};
use serde_json::Value;

use super::{Site, start_cluster};

const LIMIT_PPS: u32 = 500;
const FLOOD_PPS: u64 = 2500;
/// The floods' packets leave with this time to live, by which the customer counts them. No match can see it.
const FLOOD_TTL: u32 = 33;
/// Each client works so many times before the floods, which takes at least 15 s, and a fifth as many during them.
const VISITS: u64 = 100;
const PAUSE: Duration = Duration::from_millis(150);
const PAGE: &str = "still online";

struct Service {
    host: Ipv4Addr,
    port: u16,
    client: fn(&Path) -> bool,
    /// The lengths of its flood's UDP payloads. With none, the flood is SYNs with no options.
    payloads: Option<RangeInclusive<u64>>,
}

const SERVICES: [Service; 4] = [
    Service { host: Ipv4Addr::new(198, 18, 0, 11), port: 7777, client: play, payloads: Some(600..=600) },
    Service { host: Ipv4Addr::new(198, 18, 0, 12), port: 53, client: resolve, payloads: Some(300..=1200) },
    Service {
        host: Ipv4Addr::new(198, 18, 0, 13),
        port: 443,
        client: fetch_by_quic,
        payloads: Some(700..=1000),
    },
    Service { host: Ipv4Addr::new(198, 18, 0, 14), port: 80, client: fetch, payloads: None },
];

fn play(_: &Path) -> bool {
    let player = UdpSocket::bind("0.0.0.0:0").unwrap();
    player.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let first = usize::from(player.local_addr().unwrap().port()) % 20;
    (30 + first..200).step_by(20).all(|length| {
        player.send_to(&vec![1; length], "198.18.0.11:7777").unwrap();
        player.recv(&mut [0; 200]).is_ok_and(|echoed| echoed == length)
    })
}

fn prints(wanted: &str, script: &str) -> bool {
    String::from_utf8_lossy(&Command::new("sh").args(["-c", script]).output().unwrap().stdout)
        .contains(wanted)
}

fn resolve(_: &Path) -> bool {
    let names = "a.test www.shop.test a-rather-longer-name.mail.test";
    prints(&"192.0.2.80\n".repeat(3), &format!("dig @198.18.0.12 +short +tries=1 +time=30 {names}"))
}

fn fetch_by_quic(folder: &Path) -> bool {
    let client = "gtlsclient -q --exit-on-all-streams-close --handshake-timeout=30s --download=.";
    let fetch = format!("{client} 198.18.0.13 443 https://198.18.0.13/page");
    prints(PAGE, &format!("cd {}; rm -f page; {fetch}; cat page", folder.display()))
}

fn fetch(_: &Path) -> bool {
    prints(PAGE, "curl --silent --noproxy '*' --max-time 30 http://198.18.0.14/page")
}

/// Starts the servers in the calling thread's network, with a counter of the flood that reaches each.
fn serve(folder: &Path) -> [Daemon; 3] {
    let folder = folder.display();
    shell(&format!(
        "cd {folder}; mkdir site; echo {PAGE} > site/page
        openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key -out cert
        nft 'add table ip arrived; add chain ip arrived floods {{ type filter hook prerouting priority 0; }}'"
    ));
    for Service { host, port, .. } in SERVICES {
        shell(&format!(
            "ip address add {host}/24 dev uplink; nft add counter ip arrived to_{port}
            nft add rule ip arrived floods ip daddr {host} ip ttl {} counter name to_{port} drop",
            FLOOD_TTL - 1
        ));
    }
    let game = UdpSocket::bind("198.18.0.11:7777").unwrap();
    std::thread::spawn(move || {
        let mut packet = [0; 1500];
        while let Ok((length, player)) = game.recv_from(&mut packet) {
            _ = game.send_to(&packet[..length], player);
        }
    });
    let dns = "--no-daemon --conf-file=/dev/null --no-resolv --no-hosts --bind-interfaces --address=/test/192.0.2.80";
    [
        format!("/usr/sbin/dnsmasq {dns} --listen-address=198.18.0.12"),
        format!("/usr/sbin/gtlsserver -q --htdocs={folder}/site 198.18.0.13 443 {folder}/key {folder}/cert"),
        format!("python3 -m http.server --directory {folder}/site --bind 198.18.0.14 80"),
    ]
    .map(|command| Daemon::start(&command))
}

impl Service {
    fn flood(&self, sent: &AtomicU64, is_over: &AtomicBool) {
        let protocol = if self.payloads.is_some() { SockProtocol::Udp } else { SockProtocol::Tcp };
        let raw = UdpSocket::from(
            socket(AddressFamily::Inet, SockType::Raw, SockFlag::SOCK_CLOEXEC, protocol).unwrap(),
        );
        raw.set_ttl(FLOOD_TTL).unwrap();
        while !is_over.load(Relaxed) {
            for _ in 0..FLOOD_PPS / 100 {
                let noise = sent.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let mut packet =
                    [32_768 + (noise >> 48) as u16 % 28_000, self.port].map(u16::to_be_bytes).concat();
                if let Some(payloads) = &self.payloads {
                    let length =
                        8 + payloads.start() + (noise >> 24) % (payloads.end() - payloads.start() + 1);
                    packet.extend((length as u16).to_be_bytes());
                    packet.resize(length as usize, 0);
                } else {
                    packet.extend([0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0]);
                }
                _ = raw.send_to(&packet, (self.host, 0));
            }
            sleep(Duration::from_millis(10));
        }
    }

    /// Whether under a twentieth of the flood's next 2,000 packets arrive.
    fn is_protected(&self, site: &Site, sent: &AtomicU64) -> bool {
        let arrived = || {
            let text =
                site.customer.run(|| shell(&format!("nft -j list counter ip arrived to_{}", self.port)));
            serde_json::from_str::<Value>(&text).unwrap()["nftables"][1]["counter"]["packets"]
                .as_u64()
                .unwrap()
        };
        let (before, first) = (arrived(), sent.load(Relaxed));
        eventually("the flood to go on", || (sent.load(Relaxed) > first + 2000).then_some(()));
        let offered = sent.load(Relaxed) - first;
        20 * (arrived() - before) < offered
    }
}

/// Ends the threads when the test ends, however it does.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
#[ignore = "needs root, nftables, pmacct, dnsmasq, dig, ngtcp2 and curl"]
fn a_game_dns_quic_and_the_web_keep_working_while_floods_on_their_ports_are_dropped() {
    let (site, folder) = (&Site::build(), tempfile::tempdir().unwrap());
    let folder = folder.path();
    let _servers = site.customer.run(|| serve(folder));
    let (cluster, _probe) = start_cluster(LIMIT_PPS, 1);
    let filters = || cluster.get("enforcer-0", "/api/v1/filters").1["filters"].clone();
    let [visits, failures, sent] = &[(); 3].map(|()| SERVICES.map(|_| AtomicU64::new(0)));
    let (is_over, counts) =
        (&AtomicBool::new(false), |all: &[AtomicU64; 4]| all.each_ref().map(|it| it.load(Relaxed)));
    let wait_for_visits = |more: u64| {
        let (first, failed) = (counts(visits), counts(failures));
        for step in 1..=more {
            let have_come = || counts(visits).iter().zip(first).all(|(now, first)| *now >= first + step);
            eventually("each client to be served", || {
                (have_come() || counts(failures) != failed).then_some(())
            });
            assert_eq!(counts(failures), failed, "a client failed under {}", filters());
        }
    };
    std::thread::scope(|scope| {
        let _ending = Ending(is_over);
        for (place, Service { client, .. }) in SERVICES.into_iter().enumerate() {
            eventually("a server to start", || site.internet.run(|| client(folder)).then_some(()));
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    let tally = if site.internet.run(|| client(folder)) { visits } else { failures };
                    tally[place].fetch_add(1, Relaxed);
                    sleep(PAUSE);
                }
            });
        }
        let records = || cluster.get("controller-0", "/api/v1/windows/latest").1["total"]["records"].as_u64();
        eventually("the first samples", || records().filter(|records| *records > 0));
        wait_for_visits(VISITS);
        assert_eq!(filters(), Value::Array(Vec::new()));

        for (service, sent) in SERVICES.into_iter().zip(sent) {
            scope.spawn(move || site.internet.run(|| service.flood(sent, is_over)));
        }
        let are_protected =
            || SERVICES.iter().zip(sent).all(|(service, sent)| service.is_protected(site, sent));
        eventually("the floods to be dropped", || are_protected().then_some(()));
        wait_for_visits(VISITS / 5);
        assert!(are_protected() && counts(failures) == [0; 4], "{failures:?} under {}", filters());
        filters().as_array().unwrap().iter().for_each(|it| println!("{} {}", it["target"], it["matches"]));
    });
}
