use std::num::NonZeroU32;

use floodwall_flow::{Direction, FlowTimes, Record, Refused};

use crate::build::*;

#[test]
fn a_record_and_its_header_are_read_whole() {
    let datagram = decode(&v5(2, 100)).unwrap();
    let header = datagram.header;
    assert_eq!((header.stream.domain, header.sequence, header.uptime_ms), (0x0102, 77, Some(50_000)));
    assert_eq!(header.unix_ms, Some(i64::from(HEADER_SECONDS) * 1000 + 250));
    assert_eq!(datagram.sequence_step(), Some(2));
    let expected = Record {
        src: ip("10.9.9.9"),
        dst: ip("10.0.0.1"),
        protocol: 6,
        src_port: 1234,
        dst_port: 80,
        tcp_flags: 2,
        later_fragment: false,
        packets: 2,
        bytes: 1500,
        sampling_rate: NonZeroU32::new(100),
        times: FlowTimes::Uptime { start_ms: 49_000, end_ms: 49_900 },
        direction: Direction::Unknown,
        input: 3,
        output: 4,
        lacks: None,
        is_reverse: false,
        is_sampled_whole: false,
        is_suspect: false,
        variant: 0,
        protocol_unknown: false,
        ip_length: 0,
        given: floodwall_flow::Given::PORTS.and(floodwall_flow::Given::IP_BYTES),
    };
    assert_eq!(datagram.records[1], expected);
}

#[test]
fn the_rate_ignores_the_mode_bits_and_zero_is_unknown() {
    let rate = |sampling| decode(&v5(1, sampling)).unwrap().records[0].sampling_rate.map(NonZeroU32::get);
    assert_eq!([1000, 0x4064, 0x4000, 0].map(rate), [Some(1000), Some(100), None, None]);
}

#[test]
fn a_datagram_shorter_than_its_count_is_refused_whole() {
    assert_eq!(decode(&v5(3, 1)[..24 + 2 * 48]), Err(Refused::Truncated));
}

#[test]
fn an_ipv4_source_on_an_ipv6_socket_is_the_same_exporter() {
    let mut link = Link::new(Version::V9);
    link.source = "[::ffff:192.0.2.1]:4000".parse().unwrap();
    assert_eq!(link.send_raw(&v5(1, 1)).unwrap().header.stream.source.ip(), ip("192.0.2.1"));
}

#[test]
fn a_sampling_field_that_may_be_all_rate_gives_both_readings() {
    for (field, rate, higher) in [
        (16_000, 16_000, None),
        (0x4000 | 1000, 1000, None),
        (0x8000 | 4096, 4096, None),
        (20_000, 3616, Some(20_000)),
        (32_768, 0, Some(32_768)),
        (65_535, 16_383, Some(65_535)),
    ] {
        let datagram = decode(&v5(1, field)).unwrap();
        assert_eq!(
            (datagram.records[0].sampling_rate.map_or(0, u32::from), datagram.higher_rate),
            (rate, higher)
        );
    }
}
