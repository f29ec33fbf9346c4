//! The commands that read a file and need no cluster.

use std::fs::{self, File};
use std::process::Command;

use anyhow::Result;
use rand::Rng;
use serde_json::{Value, json};

use crate::check::{Kind, Report};
use crate::encode::{Encoder, Flow, ports, source};
use crate::plan::{Format, Plan, SCALE};
use crate::routers::address;
use crate::run::Setting;

const ETHERNET: u32 = 1;
const RAW_IP: u32 = 101;
/// The most of a datagram that one IP fragment carries.
const FRAGMENT: usize = 800;

/// The IPv4 fragments of a router's UDP datagram.
fn packets(router: usize, id: u16, payload: &[u8]) -> Vec<Vec<u8>> {
    let header = [40_000, 2055 + router as u16, 8 + payload.len() as u16, 0].map(u16::to_be_bytes);
    let datagram = [header.as_flattened(), payload].concat();
    let packet = |(index, part): (usize, &[u8])| {
        let more = if (index + 1) * FRAGMENT < datagram.len() { 0x2000 } else { 0 };
        let header = [0x4500, 20 + part.len() as u16, id, more | (index * FRAGMENT / 8) as u16, 0x4011, 0];
        [header.map(u16::to_be_bytes).as_flattened(), &address(router).octets(), &[127, 0, 0, 1], part]
            .concat()
    };
    datagram.chunks(FRAGMENT).enumerate().map(packet).collect()
}

fn words(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

fn pcap(link: u32, frames: &[Vec<u8>]) -> Vec<u8> {
    let mut file = words(&[0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, link]);
    for frame in frames {
        file.extend(words(&[1_800_000_000, 0, frame.len() as u32, frame.len() as u32]));
        file.extend(frame);
    }
    file
}

fn pcapng(link: u32, frames: &[Vec<u8>]) -> Vec<u8> {
    let mut file = words(&[0x0a0d_0d0a, 28, 0x1a2b_3c4d, 1, u32::MAX, u32::MAX, 28, 1, 20, link, 65_535, 20]);
    for frame in frames {
        let (length, block) = (frame.len() as u32, 32 + frame.len().next_multiple_of(4) as u32);
        file.extend(words(&[6, block, 0, 0, 0, length, length]));
        file.extend(frame);
        file.resize(file.len().next_multiple_of(4), 0);
        file.extend(words(&[block]));
    }
    file
}

/// Packets in every format, some of them twice and some junk, and the lines that `decode` must print for them.
fn capture(seed: u64) -> (Vec<Vec<u8>>, Vec<Value>) {
    let mut plan = Plan::usual(seed, 1.0);
    let (mut captured, mut lines) = (packets(0, 0, b"this is no flow export"), Vec::new());
    for (index, router) in plan.routers.iter().enumerate() {
        let mut encoder = Encoder::new(router, address(index), 1_800_000_000_000);
        for turn in 0..6 {
            let table = &plan.streams[usize::from(turn % 2 == 1 && router.format != Format::V5)].table;
            let flow = |_| {
                let mut sample = table[plan.random.random_range(0..table.len())];
                sample.egress = plan.random.random_bool(0.1);
                Flow { sample, packets: plan.random.random_range(1..9) * SCALE, start_ms: 0, end_ms: 0 }
            };
            let flows: Vec<Flow> = (0..encoder.capacity()).map(flow).collect();
            let mut datagram = encoder.datagram(&flows, turn == 0, 0).to_vec();
            let is_unstated = router.format == Format::V5 && turn == 0;
            if is_unstated {
                datagram[22..24].fill(0);
            }
            for copy in 0..=turn / 5 {
                captured.extend(packets(index, 1 + turn * 2 + copy, &datagram));
                lines.extend(flows.iter().map(|flow| {
                    let scaled = flow.packets;
                    let rate = if router.format == Format::Sflow { scaled } else { router.sampling.into() };
                    json!({
                        "exporter": address(index),
                        "src": source(&flow.sample),
                        "dst": flow.sample.to,
                        "protocol": flow.sample.protocol,
                        "src_port": ports(&flow.sample) >> 16,
                        "dst_port": ports(&flow.sample) & 0xffff,
                        "packets": scaled / rate,
                        "bytes": scaled / rate * u64::from(flow.sample.size),
                        "sampling_rate": (!is_unstated).then_some(rate),
                    })
                }));
            }
        }
    }
    (captured, lines)
}

/// `decode` prints every record as it was exported, from each kind of capture, and says what it skipped.
pub(super) fn decode(setting: &Setting) -> Result<Report> {
    let ((packets, wanted), mut report) = (capture(setting.seed), Report::default());
    let frames: Vec<_> = packets.iter().map(|packet| [&[2; 12][..], &[8, 0], packet].concat()).collect();
    for (name, bytes, is_piped) in [
        ("ethernet.pcap", pcap(ETHERNET, &frames), false),
        ("raw.pcap", pcap(RAW_IP, &packets), true),
        ("ethernet.pcapng", pcapng(ETHERNET, &frames), false),
    ] {
        let path = setting.folder.join(name);
        fs::write(&path, bytes)?;
        let mut command = Command::new(&setting.binary);
        command.arg("decode").arg(if is_piped { "-".as_ref() } else { path.as_os_str() }).arg("--json");
        let ended = command.stdin(File::open(&path)?).output()?;
        let lines = String::from_utf8(ended.stdout)?;
        let lines = lines.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
        if !ended.status.success() || ended.stderr.is_empty() || lines.len() != wanted.len() {
            let said = String::from_utf8_lossy(&ended.stderr);
            let evidence =
                format!("{name}: {}, {} lines of {}: {said}", ended.status, lines.len(), wanted.len());
            report.add(Kind::Wrong, "decode prints each record, and what it skipped", evidence);
        }
        for (line, wanted) in lines.iter().zip(&wanted) {
            if wanted.as_object().into_iter().flatten().any(|(key, value)| line.get(key) != Some(value)) {
                report.add(Kind::Wrong, "decode prints records as exported", format!("{line}, not {wanted}"));
            }
        }
    }
    report.figure(format!("{} records, in three captures", wanted.len()));
    Ok(report)
}

/// Files that all mean: 200,000 packets and 2.5 G bits a second.
const DIALECTS: [&str; 9] = [
    "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,200k,2.5G",
    "Our customers\r\n\r\nHost BPS;Prefix;Notes;Customer;Host PPS\r\n2,5G;198.18.0.0/16;call;acme;200.000\r\n",
    "# made by hand\rcustomer\tprefix\thost_pps\thost_bps\racme\t198.18.0.0/16\t200 000\t2.50E+09\r",
    "customer|prefix|host_pps|host_bps\n\nacme|198.18.0.0/16|0.2M|2.5 Gbps\n",
    "\u{feff}customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,\"200,000\",2500M\n",
    "customer,prefix,host_pps,host_bps\n\"acme\",\"198.18.0.0/16\",,2 500 000 000\n",
    "customer,prefix,host_bps,# Max Mbps\nacme,198.18.0.0/16,0.0025T,7\n",
    "customer,prefix,host_bps\n# acme,10.0.0.0/8,1\nacme,198.18.0.0/16,2500000k\n,,\n",
    "PREFIX,CUSTOMER,HOST_BPS\n198.18.0.0/16,acme,2.5G\n",
];

/// Third lines that must be refused, after `customer,prefix,host_pps,host_bps` and a good row.
const BAD_ROWS: [&str; 13] = [
    "#acme,198.19.0.0/16,200k,2G",
    "acme,198.19.0.0/16,200k,2",
    "Total,,400k,4G",
    ",198.19.0.0/16,200k,2G",
    "acme,198.19.0.1/16,200k,2G",
    "other,198.18.0.0/16,200k,2G",
    "acme,198.19.0.0/16,200k,2 GB/s",
    "acme,198.19.0.0/16,0,2G",
    "acme,198.19.0.0/16,200k,2 Mpps",
    "acme,198.19.0.0/16,200k,\"1,500M\"",
    "acme,198.19.0.0/16,200.000,2G",
    "acme,198.19.0.0/16,200k,2G,7",
    "acme,198.19.0.0/33,200k,2G",
];

/// `check` reads files from spreadsheets as they are meant, and refuses doubtful ones with the line.
pub(super) fn customer_files(setting: &Setting) -> Result<Report> {
    let (path, mut report) = (setting.folder.join("customers.csv"), Report::default());
    let check = |bytes: &[u8]| -> Result<_> {
        fs::write(&path, bytes)?;
        Ok(Command::new(&setting.binary).arg("check").arg(&path).arg("--json").output()?)
    };
    let utf16 = format!("\u{feff}{}", DIALECTS[0]).encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in DIALECTS.map(Vec::from).into_iter().chain([utf16]) {
        let ended = check(&bytes)?;
        let read: Value = serde_json::from_slice(&ended.stdout).unwrap_or_default();
        let (row, host) = (&read["rows"][0], json!({ "pps": 200_000, "bps": 2_500_000_000u64 }));
        let is_right =
            row["customer"] == "acme" && row["prefix"] == "198.18.0.0/16" && row["limits"]["host"] == host;
        if !is_right || !read["rows"][1].is_null() {
            let evidence = format!("{:?}: {ended:?}", String::from_utf8_lossy(&bytes));
            report.add(Kind::Wrong, "a customer file is read as meant", evidence);
        }
    }
    let good = "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,200k,2G\n";
    let rows = BAD_ROWS.map(|row| (format!("{good}{row}\n").into_bytes(), "line 3"));
    let headings =
        ["host_ppps", "Max Mbps"].map(|heading| (good.replace("host_pps", heading).into(), "line 1"));
    let latin = ([good.as_bytes(), b"caf\xe9,198.19.0.0/16,,\n"].concat(), "line 3");
    for (bytes, line) in rows.into_iter().chain(headings).chain([latin]) {
        let ended = check(&bytes)?;
        if ended.status.code() != Some(1) || !String::from_utf8_lossy(&ended.stderr).contains(line) {
            let evidence = format!("{:?}: {ended:?}", String::from_utf8_lossy(&bytes));
            report.add(Kind::Wrong, "a doubtful customer file is refused, with the line", evidence);
        }
    }
    report.figure("dialects are read, and doubtful files refused".into());
    Ok(report)
}
