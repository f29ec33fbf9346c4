//! Exporters that others wrote, fed real packets. The flood among them is blocked, the rest is not, and the
//! totals are those that another collector makes of the same datagrams.
//!
//! ```text
//! senders ── link ── customer
//!             └ exporter ── tee ─┬ floodwall
//!                                └ nfcapd or sfacctd
//! ```

use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use floodwall_testkit::{Cluster, Daemon, Network, Spec, eventually, shell};
use serde_json::json;

const VICTIM: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 7);
const NEIGHBOUR: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 8);
/// One above the customer's addresses and one below, which softflowd reports as opposite directions.
const SENDERS: [Ipv4Addr; 2] = [Ipv4Addr::new(203, 0, 113, 2), Ipv4Addr::new(10, 9, 0, 2)];
/// These ports are in the test's own network.
const TEE: &str = "127.0.0.1:2055";
const REFERENCE_PORT: u16 = 2056;
const STEP: Duration = Duration::from_millis(10);
const STEPS: u32 = 600;
const PAYLOAD: [u8; 200] = [0; 200];

/// Who sends a packet to whom in each step. The limit is 1,000 a second: the neighbour gets 300 and the victim,
/// after two seconds, 5,000.
fn packets(step: u32) -> impl Iterator<Item = (usize, Ipv4Addr)> {
    let flood = std::iter::repeat_n((0, VICTIM), if step < 200 { 0 } else { 50 });
    flood.chain([(0, NEIGHBOUR), (1, NEIGHBOUR), (1, NEIGHBOUR)])
}

fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap()
}

/// Another collector of the same datagrams.
#[derive(Clone, Copy)]
enum Reference {
    Nfcapd,
    Sfacctd,
}

impl Reference {
    fn start(self, folder: &str) -> Daemon {
        Daemon::start(&match self {
            // It does not read softflowd's sampling options, and then applies the rate given here.
            Self::Nfcapd => format!("nfcapd -b 127.0.0.1 -p {REFERENCE_PORT} -s 10 -t 2 -w {folder}"),
            Self::Sfacctd => {
                let output =
                    format!("print_output: csv\nprint_output_file: {folder}/%s.csv\nprint_refresh_time: 1");
                let settings = "plugins: print\naggregate: dst_host";
                std::fs::write(
                    format!("{folder}.conf"),
                    format!("{settings}\n{output}\nprint_output_file_append: true\n"),
                )
                .unwrap();
                format!("sfacctd -L 127.0.0.1 -l {REFERENCE_PORT} -f {folder}.conf")
            }
        })
    }

    /// Packets and bytes to the customer.
    fn totals(self, folder: &str) -> [u64; 2] {
        let flows = shell(&match self {
            Self::Nfcapd => format!("nfdump -R {folder} -q -N -o 'fmt:%pkt %byt' 'dst net 198.18.0.0/24'"),
            Self::Sfacctd => format!("cat {folder}/*.csv | tr , ' '"),
        });
        let numbers: Vec<u64> = flows.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        // sfacctd would scale by the sample pool, and not by the stated rate, so it is left unscaled.
        let scale = if matches!(self, Self::Sfacctd) { 10 } else { 1 };
        [0, 1].map(|column| scale * numbers.iter().skip(column).step_by(2).sum::<u64>())
    }
}

struct Site {
    cluster: Cluster,
    dir: String,
    first_window: u64,
    reference: (Reference, Daemon),
}

impl Site {
    fn start(reference: Reference) -> Self {
        Network::enter();
        let customers = "customer,prefix,host_pps\nacme,198.18.0.0/24,1000\n".into();
        let cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec { customers, ..Spec::default() });
        let (dir, first_window) = (cluster.dir().display().to_string(), unix_time().as_secs());
        shell(&format!("mkdir {dir}/flows"));
        let reference = (reference, reference.start(&format!("{dir}/flows")));
        eventually("the reference collector", || {
            shell("ss -uln").contains(&format!(":{REFERENCE_PORT} ")).then_some(())
        });

        let (tee, collector) =
            (UdpSocket::bind(TEE).unwrap(), cluster.node("collector-0").flows.clone().unwrap());
        std::thread::spawn(move || {
            let mut datagram = [0; 9000];
            while let Ok(len) = tee.recv(&mut datagram) {
                tee.send_to(&datagram[..len], &collector).unwrap();
                tee.send_to(&datagram[..len], ("127.0.0.1", REFERENCE_PORT)).unwrap();
            }
        });
        Self { cluster, dir, first_window, reference }
    }

    fn softflowd(&self, options: &str) -> String {
        format!("softflowd -d -c none -p {}/softflowd.pid -n {TEE} -s 10 {options}", self.dir)
    }

    fn pmacctd(&self, settings: &str) -> String {
        let path = format!("{}/pmacct.conf", self.dir);
        let common = "pcap_interface: inside\npcap_filter: dst net 198.18.0.0/24\nsampling_rate: 10";
        std::fs::write(&path, format!("{common}\n{settings}\n")).unwrap();
        format!("pmacctd -f {path}")
    }

    /// Sends the packets over a link that `exporter` listens on.
    fn play_live(&self, exporter: &str) {
        let customer = Network::behind("inside");
        let addresses = |hosts: [Ipv4Addr; 2], device| {
            hosts.iter().for_each(|host| drop(shell(&format!("ip address add {host} dev {device}"))));
            shell(&format!("ip route add default dev {device}"));
        };
        addresses(SENDERS, "inside");
        customer.run(|| addresses([VICTIM, NEIGHBOUR], "uplink"));
        let _sink = customer.run(|| UdpSocket::bind("0.0.0.0:9").unwrap());
        let senders = SENDERS.map(|address| UdpSocket::bind((address, 4000)).unwrap());

        let _exporter = Daemon::start(exporter);
        eventually("the exporter to listen", || shell("ss -0").contains(":inside").then_some(()));
        for step in 0..STEPS {
            for (sender, to) in packets(step) {
                senders[sender].send_to(&PAYLOAD, (to, 9)).unwrap();
            }
            std::thread::sleep(STEP);
        }
        self.wait_for_a_block();
    }

    /// Writes the packets to a capture that begins at `start`, and has softflowd read it.
    fn play_capture(&self, start: Duration, options: &str) {
        let mut file = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 1].map(u32::to_le_bytes).concat();
        for step in 0..STEPS {
            for (sender, to) in packets(step) {
                let ethernet_and_ip =
                    [&[2; 12][..], &[8, 0, 0x45, 0, 0, 228, 0, 0, 0, 0, 64, 17, 0, 0]].concat();
                let udp = [4000, 9, 208, 0].map(u16::to_be_bytes).concat();
                let frame =
                    [&ethernet_and_ip[..], &SENDERS[sender].octets(), &to.octets(), &udp, &PAYLOAD].concat();
                let (at, len) = (start + STEP * step, frame.len() as u32);
                file.extend(
                    [at.as_secs() as u32, at.subsec_micros(), len, len].map(u32::to_le_bytes).concat(),
                );
                file.extend(frame);
            }
        }
        let path = format!("{}/packets.pcap", self.dir);
        std::fs::write(&path, file).unwrap();
        shell(&self.softflowd(&format!("-r {path} {options}")));
        self.wait_for_a_block();
    }

    fn blocked(&self) -> Vec<serde_json::Value> {
        let filters = self.cluster.get("enforcer-0", "/api/v1/filters").1;
        filters["filters"].as_array().into_iter().flatten().map(|filter| filter["target"].clone()).collect()
    }

    fn wait_for_a_block(&self) {
        eventually("the block", || self.blocked().pop());
    }

    /// Packets and bytes in all windows so far.
    fn totals(&self) -> [u64; 2] {
        let total = |epoch| self.cluster.get("controller-0", &format!("/api/v1/windows/{epoch}?by=prefix")).1;
        let windows: Vec<_> = (self.first_window..=unix_time().as_secs()).map(total).collect();
        ["packets", "bytes"].map(|unit| windows.iter().filter_map(|w| w["total"][unit].as_u64()).sum())
    }

    /// Call it once the exporter has ended.
    fn check(&self) {
        // The reference's last file must be closed, and a new stream's last records released.
        std::thread::sleep(Duration::from_secs(5));
        eventually("the totals to agree", || {
            let (ours, theirs) = (self.totals(), self.reference.0.totals(&format!("{}/flows", self.dir)));
            println!("{ours:?} against {theirs:?}");
            (ours == theirs && ours[0] > 1_000).then_some(())
        });
        assert_eq!(self.blocked(), [json!(format!("{VICTIM}/32"))]);
    }
}

/// Runs the cases side by side, each in a network of its own.
fn for_each(cases: &[&str], check: impl Fn(&str) + Sync) {
    std::thread::scope(|scope| {
        for case in cases {
            std::thread::Builder::new().name(case.to_string()).spawn_scoped(scope, || check(case)).unwrap();
        }
    });
}

#[test]
#[ignore = "needs root, softflowd and nfdump"]
fn softflowd_listening_on_a_link_gets_the_flood_blocked_and_the_totals_right() {
    for_each(&["5", "9", "10"], |version| {
        let site = Site::start(Reference::Nfcapd);
        site.play_live(&site.softflowd(&format!("-i inside -v {version} -t maxlife=1 -t expint=1")));
        site.check();
    });
}

#[test]
#[ignore = "needs root, softflowd and nfdump"]
fn softflowd_reading_a_capture_gets_the_flood_blocked_and_the_totals_right() {
    // A fresh capture, and one from years ago with the exporter's clock set by it (-a) or not.
    for_each(&["fresh: -v 9", "old: -v 5", "old: -v 9 -a", "old: -v 10 -a", "old: -v 10 -A milli"], |case| {
        let (age, options) = case.split_once(": ").unwrap();
        let site = Site::start(Reference::Nfcapd);
        // Its flows reach back this far, and there are no windows from before the cluster started.
        let length = STEP * STEPS + Duration::from_secs(2);
        std::thread::sleep(length);
        let start = if age == "old" { Duration::from_secs(1_600_000_000) } else { unix_time() - length };
        site.play_capture(start, options);
        site.check();
    });
}

#[test]
#[ignore = "needs root, pmacct and nfdump"]
fn pmaccts_nfprobe_gets_the_flood_blocked_and_the_totals_right() {
    for_each(&["5", "9", "10"], |version| {
        let site = Site::start(Reference::Nfcapd);
        site.play_live(&site.pmacctd(&format!(
            "plugins: nfprobe\nnfprobe_receiver: {TEE}\nnfprobe_version: {version}\nnfprobe_timeouts: maxlife=1:expint=1"
        )));
        site.check();
    });
}

#[test]
#[ignore = "needs root and pmacct"]
fn pmaccts_sfprobe_gets_the_flood_blocked_and_the_totals_right() {
    let site = Site::start(Reference::Sfacctd);
    site.play_live(
        &site.pmacctd(&format!("plugins: sfprobe\nsfprobe_agentip: 127.0.0.1\nsfprobe_receiver: {TEE}")),
    );
    site.check();
}
