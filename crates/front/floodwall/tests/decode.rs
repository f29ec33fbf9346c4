//! `floodwall decode` on captures built here.

use std::io::Write;
use std::process::{Command, Output, Stdio};

use serde_json::{Value, json};

const ETHERNET: u32 = 1;
const RAW_IP: u32 = 101;
const LINUX_COOKED: u32 = 113;
const LINUX_COOKED_2: u32 = 276;

fn big(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// A UDP datagram of 80 bytes that holds one NetFlow v5 record, with no sampling rate.
fn udp() -> Vec<u8> {
    let record = [0x0a09_0909, 0x0a00_0001, 0, 0x0003_0004, 7, 1500, 0, 0, 0x04d2_0050, 0x0002_0600, 0, 0];
    big(&[&[4000 << 16 | 2055, 80 << 16], &[5 << 16 | 1, 0, 0, 0, 0, 0][..], &record].concat())
}

fn ipv4(fragmentation: u32, payload: &[u8]) -> Vec<u8> {
    let header =
        [0x4500_0014 + payload.len() as u32, 1 << 16 | fragmentation, 0x4011_0000, 0xc000_0201, 0xc000_02fe];
    [&big(&header), payload].concat()
}

fn pcap(link: u32, frames: &[Vec<u8>]) -> Vec<u8> {
    let record =
        |frame: &Vec<u8>| [big(&[0, 0, frame.len() as u32, frame.len() as u32]), frame.clone()].concat();
    big(&[0xa1b2_c3d4, 0x0002_0004, 0, 0, 65_535, link])
        .into_iter()
        .chain(frames.iter().flat_map(record))
        .collect()
}

fn decode(capture: &[u8]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_floodwall"));
    command
        .args(["decode", "-", "--json"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(capture).unwrap();
    child.wait_with_output().unwrap()
}

/// The lines printed, and the notes on standard error.
fn decoded(capture: &[u8]) -> (Vec<Value>, String) {
    let output = decode(capture);
    assert!(output.status.success());
    let lines = output
        .stdout
        .split_inclusive(|byte| *byte == b'\n')
        .map(|line| serde_json::from_slice(line).unwrap());
    (lines.collect(), String::from_utf8(output.stderr).unwrap())
}

fn line() -> Value {
    json!({
        "exporter": "192.0.2.1", "format": "netflow_v5", "src": "10.9.9.9", "dst": "10.0.0.1", "protocol": 6,
        "src_port": 1234, "dst_port": 80, "packets": 7, "bytes": 1500, "sampling_rate": null,
        "tcp_flags": 2, "input": 3, "output": 4, "direction": null,
    })
}

#[test]
fn each_common_link_type_gives_the_same_line() {
    let links = [
        (RAW_IP, vec![]),
        (ETHERNET, big(&[0, 0, 0, 0x8100_0005]).into_iter().chain([8, 0]).collect()),
        (LINUX_COOKED, big(&[0, 0, 0, 0x0800])),
        (LINUX_COOKED_2, big(&[0x0800_0000, 0, 0, 0, 0])),
    ];
    for (link, header) in links {
        assert_eq!(
            decoded(&pcap(link, &[[header, ipv4(0, &udp())].concat()])),
            (vec![line()], String::new())
        );
    }
}

#[test]
fn pcapng_is_read_too() {
    let block = |kind, body: Vec<u8>| {
        let len = body.len() as u32 + 12;
        [big(&[kind, len]), body, big(&[len])].concat()
    };
    let capture = [
        block(0x0a0d_0d0a, big(&[0x1a2b_3c4d, 1 << 16, u32::MAX, u32::MAX])),
        block(1, big(&[RAW_IP << 16, 65_535])),
        block(6, [big(&[0, 0, 0, 100, 100]), ipv4(0, &udp())].concat()),
    ];
    assert_eq!(decoded(&capture.concat()).0, [line()]);
}

#[test]
fn fragments_are_joined_in_any_order_and_a_lone_one_is_noted() {
    let (first, last) = (ipv4(0x2000, &udp()[..48]), ipv4(6, &udp()[48..]));
    let (lines, notes) = decoded(&pcap(RAW_IP, &[last, first.clone(), first]));
    assert_eq!(lines, [line()]);
    assert!(notes.contains("lack some of their IP fragments: 1"), "{notes}");
}

#[test]
fn other_traffic_and_cut_frames_are_noted_and_cost_no_record() {
    let whole = ipv4(0, &udp());
    let other = ipv4(0, &big(&[53, 12 << 16, 0xdead_beef]));
    let capture = pcap(RAW_IP, &[whole[..60].to_vec(), other, whole.clone(), whole]);
    let (lines, notes) = decoded(&capture[..capture.len() - 5]);
    assert_eq!(lines, [line()]);
    for note in [
        "not captured whole: 1",
        "from 192.0.2.1: UDP datagrams that are not NetFlow",
        "cut short or damaged",
    ] {
        assert!(notes.contains(note), "{notes}");
    }
}

#[test]
fn a_file_that_is_no_capture_is_an_error() {
    let output = decode(b"customer,prefix\nacme,198.18.0.0/16\n");
    assert!(
        !output.status.success()
            && String::from_utf8(output.stderr).unwrap().contains("not a pcap or pcapng file")
    );
}
