//! Where a flood comes from, as real processes tell it.

use std::fs;
use std::net::UdpSocket;

use floodwall_testkit::{Cluster, Spec, eventually, unix_ms};
use serde_json::Value;

const SETTINGS: &str = r#"
[geoip]
files = ["sources.mmdb"]

[[exporters.router]]
address = "127.0.0.2"
name = "ams-1"
exports = "copies"
interfaces = { 7 = "<transit>" }

[[hook]]
name = "log"
wait_for_sources = true
command = ["/bin/sh", "-c", "cat >> events.txt"]
"#;

/// A MaxMind database that knows only 0.0.0.0/1.
fn database() -> Vec<u8> {
    database_with(vec![0xc4, 0, 0, 0xfb, 0xf4])
}

/// The same, with the AS number in this encoding.
fn database_with(number: Vec<u8>) -> Vec<u8> {
    let text = |text: &str| match text.len() as u8 {
        length @ ..29 => [&[0x40 | length], text.as_bytes()].concat(),
        length => [&[0x40 | 29, length - 29], text.as_bytes()].concat(),
    };
    let map = |pairs: &[(&str, Vec<u8>)]| {
        let each = pairs.iter().flat_map(|(key, value)| [text(key), value.clone()].concat());
        Vec::from_iter([0xe0 | pairs.len() as u8].into_iter().chain(each))
    };
    let (short, long) = (|it: u8| vec![0xa1, it], |it: u32| [&[0xc4][..], &it.to_be_bytes()].concat());
    let entry = map(&[
        ("autonomous_system_number", number),
        ("autonomous_system_organization", text("Example & Sons")),
        ("country", map(&[("iso_code", text("NL"))])),
    ]);
    let metadata = map(&[
        ("binary_format_major_version", short(2)),
        ("binary_format_minor_version", short(0)),
        ("build_epoch", vec![1, 2, 1]),
        ("database_type", text("Test")),
        ("description", map(&[])),
        ("ip_version", short(4)),
        ("languages", vec![0, 4]),
        ("node_count", long(1)),
        ("record_size", short(24)),
    ]);
    // The tree's one node leads to the first entry for a zero bit, and to none for a one.
    [&[0, 0, 17, 0, 0, 1][..], &[0; 16], &entry, b"\xab\xcd\xefMaxMind.com", &metadata].concat()
}

/// NetFlow v5 with so many SYNs of 60 bytes to port 443 of a host, from scattered ports of one /24.
fn syns(sent: &mut u32, (network, interface): (u32, u32), (count, rate): (u32, u32), host: u32) -> Vec<u8> {
    let now = unix_ms();
    let (uptime, nanoseconds) = (now as u32, (now % 1000) as u32 * 1_000_000);
    let mut words = vec![5 << 16 | count, uptime, (now / 1000) as u32, nanoseconds, *sent, 1 << 14 | rate];
    for number in *sent..*sent + count {
        words.extend([network + number % 251, host, 0, interface << 16, 1, 60, uptime, uptime]);
        words.extend([(1024 + number * 7919 % 60_000) << 16 | 443, 2 << 16 | 6 << 8, 0, 0]);
    }
    *sent += count;
    words.into_iter().flat_map(u32::to_be_bytes).collect()
}

#[test]
fn a_rule_and_an_alert_name_their_routers_and_sources_by_true_shares_under_dual_export_and_unequal_sampling()
{
    let customers =
        "customer,prefix,host_pps,alert_only\nacme,198.18.0.0/16,20k,\nbolt,198.19.0.0/16,20k,yes\n";
    let spec = Spec { customers: customers.into(), collectors: 2, ..Spec::default() };
    let mut cluster = Cluster::init(env!("CARGO_BIN_EXE_floodwall"), spec);
    let (config, file) = (cluster.dir().join("floodwall.toml"), cluster.dir().join("sources.mmdb"));
    fs::write(&config, fs::read_to_string(&config).unwrap() + SETTINGS).unwrap();
    for next in [b"prefix,asn\n".to_vec(), database()[..40].to_vec(), database()] {
        let refusal = cluster.command(&["check"]);
        let error = String::from_utf8_lossy(&refusal.stderr);
        assert!(
            !refusal.status.success() && error.contains("sources.mmdb, under [geoip], cannot be"),
            "{error}"
        );
        fs::write(&file, next).unwrap();
    }
    cluster.succeed(&["check"]);
    cluster.start_all();

    // The first router has a quarter of the packets, and with its copy four fifths of the records.
    let collectors = ["collector-0", "collector-1"].map(|name| cluster.node(name).flows.clone().unwrap());
    let ([first, second], mut sent) =
        (["127.0.0.2:0", "127.0.0.3:0"].map(|it| UdpSocket::bind(it).unwrap()), [0; 2]);
    let mut export = |hosts: [u32; 2]| {
        for host in hosts {
            let datagram = syns(&mut sent[0], (0x6440_0100, 7), (20, 100), host);
            collectors.iter().for_each(|collector| _ = first.send_to(&datagram, collector).unwrap());
            second.send_to(&syns(&mut sent[1], (0xcb00_7100, 0), (10, 600), host), &collectors[1]).unwrap();
        }
    };
    eventually("both routers to be known", || {
        export([0x0a00_0001; 2]);
        let (_, heard) = cluster.get("controller-0", "/api/v1/exporters");
        (heard["exporters"].as_array()?.iter().filter(|it| it["state"] == "live").count() == 3).then_some(())
    });
    let ids = eventually("both floods to be described", || {
        export([0xc612_0007, 0xc613_0007]);
        let described = |list: &str| {
            let id =
                cluster.get("controller-0", &format!("/api/v1/{list}")).1[list][0]["id"].as_str()?.to_owned();
            cluster.get("controller-0", &format!("/api/v1/rules/{id}")).1["described"]
                .is_object()
                .then_some(id)
        };
        Some([described("rules")?, described("alerts")?])
    });
    cluster.succeed(&["rules", "withdraw", &ids[0]]);
    // That is the start, unless the machine is too busy for its wait.
    let told = eventually("the hook to hear where the flood came from", || {
        let text = fs::read_to_string(cluster.dir().join("events.txt")).ok()?;
        text.lines()
            .filter_map(|line| line.parse::<Value>().ok())
            .find(|it| it["rule"]["described"].is_object())
    });
    println!("{}", told["event"]);
    assert_true_to_the_flood(&told["rule"]);

    cluster.kill("controller-0");
    for id in &ids {
        let path = format!("/api/v1/attacks/{id}");
        let record = eventually("its record", || {
            Some(cluster.get("controller-1", &path).1).filter(|it| it["described"].is_object())
        });
        assert_true_to_the_flood(&record);
        // The commands may ask the other controller, which saves its own record.
        let printed = |words: &[&str], part| {
            eventually(part, || Some(cluster.succeed(words)).filter(|text| text.contains(part)))
        };
        let shown = printed(&["attacks", "show", id], "127.0.0.2#7 (ams-1 <transit>)");
        assert!(shown.contains("unknown"), "{shown}");
        let report = printed(&["attacks", "report", id, "-o", "-"], "ams-1 &lt;transit&gt;");
        assert!(report.contains("AS64500 Example &amp; Sons"));
        assert!(!report.contains("127.0.0."), "{report}");
    }
}

fn assert_true_to_the_flood(it: &Value) {
    let (described, share) = (&it["described"], |list: &str, key: &str| {
        it[list]
            .as_array()
            .unwrap()
            .iter()
            .find(|part| part["key"] == key)
            .map_or(&Value::Null, |part| &part["share"])
    });
    let truths = [
        (share("exporters", "127.0.0.2"), 0.25),
        (share("exporters", "127.0.0.3"), 0.75),
        (share("interfaces", "127.0.0.2#7"), 0.25),
        (&described["unknown"]["interfaces"], 0.75),
        (share("source_asns", "AS64500"), 0.25),
        (&described["unknown"]["source_asns"], 0.75),
        (share("source_countries", "NL"), 0.25),
        (share("source_networks", "203.0.113.0/24"), 0.75),
        (share("destination_ports", "443"), 1.0),
        (share("lengths", "60"), 1.0),
        (share("tcp_flags", "syn"), 1.0),
    ];
    // Twice the margin is over four standard deviations.
    let bound = 2.0 * described["margin"].as_f64().unwrap();
    for (place, (share, truth)) in truths.into_iter().enumerate() {
        assert!(share.as_f64().is_some_and(|share| (share - truth).abs() <= bound), "figure {place} of {it}");
    }
}

#[test]
fn an_as_number_that_is_stored_in_64_bits_is_named() {
    let customers = "customer,prefix,host_pps\nacme,198.18.0.0/16,20k\n".into();
    let mut cluster = Cluster::init(env!("CARGO_BIN_EXE_floodwall"), Spec { customers, ..Spec::default() });
    let settings = cluster.dir().join("floodwall.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap() + "[geoip]\nfiles = ['own.mmdb']\n").unwrap();
    fs::write(cluster.dir().join("own.mmdb"), database_with(vec![2, 2, 0xfb, 0xf4])).unwrap();
    cluster.start_all();
    let (router, mut sent) = (UdpSocket::bind("127.0.0.2:0").unwrap(), 0);
    let story = eventually("the description", || {
        let datagram = syns(&mut sent, (0x6440_0000, 7), (30, 1000), 0xc612_0007);
        router.send_to(&datagram, cluster.node("collector-0").flows.as_ref().unwrap()).unwrap();
        let get =
            |path: &str| cluster.request("GET", "controller-0", &format!("/api/v1/{path}"), &Value::Null).1;
        Some(get(&format!("rules/{}", get("rules")["rules"][0]["id"].as_str()?)))
            .filter(|it| !it["described"].is_null())
    });
    assert_eq!(story["source_asns"][0]["key"], "AS64500");
    let report = eventually("its record", || {
        Some(cluster.succeed(&["report"])).filter(|it| it.contains("Peak on one"))
    });
    assert!(report.contains("Peak on one target "), "the longest name runs into its figure: {report}");
}
