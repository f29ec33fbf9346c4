use floodwall_flow::{Direction, FlowTimes, Record, Skip};

use crate::build::Version::{Ipfix, V9};
use crate::build::*;

const HEADER_MS: i64 = HEADER_SECONDS as i64 * 1000;

fn record(version: Version, fields: &[Field]) -> Record {
    Link::new(version).send(&[version.described(256, fields)]).records[0]
}

#[test]
fn counters_of_every_width_are_read_wherever_they_lie() {
    for len in 1..=8 {
        let value = 0x8182_8384_8586_8788 >> (64 - 8 * len);
        let fields =
            [number(2, len, value), (200, vec![0xff; 11]), address(12, "10.0.0.1"), number(1, len, value)];
        let record = record(V9, &fields);
        assert_eq!((record.packets, record.bytes), (value, value));
    }
}

#[test]
fn an_empty_field_is_absent_and_of_a_repeated_one_the_first_counts() {
    let record = record(V9, &flow(&[(4, vec![]), number(4, 1, 47), number(4, 1, 6), number(2, 4, 9)]));
    assert_eq!((record.protocol, record.packets), (47, 3));
}

#[test]
fn fields_after_ones_of_variable_length_are_found_in_both_formats() {
    for version in Version::BOTH {
        let template = version.template_set(&shorts(&[256, 4, 82, VARIABLE, 12, 4, 83, VARIABLE, 2, 1]));
        let short = [&[2, 7, 7][..], &[10, 0, 0, 1], &[0], &[5]].concat();
        let long = [&[255, 1, 44][..], &[7; 300], &[10, 0, 0, 2], &[1, 7], &[6]].concat();
        let overrun = [200, 1, 1, 1, 1, 1, 1, 1].to_vec();
        let datagram = Link::new(version).send(&[template, set(256, &[short, long, overrun].concat())]);
        assert_eq!((packets(&datagram), datagram.records[1].dst), (vec![5, 6], ip("10.0.0.2")));
        assert_eq!(skips(&datagram), [(Skip::Malformed, 1), (Skip::NoCounters, 2)]);
    }
}

#[test]
fn the_enterprise_bit_brings_a_number_in_ipfix_only() {
    let body = [&[0, 0, 0, 9][..], &values(&flow(&[]))].concat();
    let ipfix = Ipfix.template_set(&shorts(&[256, 3, 0x8002, 4, 0, 9, 12, 4, 2, 4]));
    assert_eq!(packets(&Link::new(Ipfix).send(&[ipfix, set(256, &body)])), [3]);
    let v9 = V9.template_set(&shorts(&[256, 3, 0x8002, 4, 12, 4, 2, 4]));
    assert_eq!(packets(&Link::new(V9).send(&[v9, set(256, &body)])), [3]);
}

#[test]
fn of_two_address_pairs_the_first_that_is_not_zero_counts() {
    let dst = |v6: &str, v4: &str| record(Ipfix, &[address(28, v6), address(12, v4), number(2, 1, 1)]).dst;
    assert_eq!(dst("::", "10.0.0.1"), ip("10.0.0.1"));
    assert_eq!(dst("2001:db8::1", "0.0.0.0"), ip("2001:db8::1"));
    assert_eq!(dst("2001:db8::1", "10.0.0.1"), ip("2001:db8::1"), "the outer header comes first");
}

#[test]
fn totals_are_never_counted_and_out_counters_only_where_they_are_the_only_ones() {
    let others = [number(86, 8, 500), number(85, 8, 500), number(24, 4, 500), number(23, 4, 500)];
    let both = record(Ipfix, &[&others[..], &flow(&[number(1, 4, 90)])].concat());
    assert_eq!((both.packets, both.bytes), (3, 90));

    for (counters, expected) in
        [(&others[..2], (vec![0], vec![(Skip::TotalsOnly, 1)])), (&others[2..], (vec![500], vec![]))]
    {
        let fields = [&[address(12, "10.0.0.1")], counters].concat();
        let datagram = Link::new(Ipfix).send(&[Ipfix.described(256, &fields)]);
        assert_eq!((packets(&datagram), skips(&datagram)), expected);
    }
}

#[test]
fn a_record_whose_traffic_cannot_all_be_read_hides_traffic_unless_it_is_an_event_or_not_routed() {
    let (dst, packets, bytes) = (address(12, "10.0.0.1"), number(2, 4, 3), number(1, 4, 300));
    for (fields, expected) in [
        (vec![dst.clone(), number(19, 4, 3)], Skip::NoCounters),
        (vec![dst.clone(), packets.clone()], Skip::NoCounters),
        (vec![dst.clone(), bytes.clone()], Skip::NoCounters),
        (vec![dst.clone(), number(2, 4, 0), number(1, 4, 0), number(24, 4, 3)], Skip::NoCounters),
        (vec![address(45, "10.0.0.0"), packets.clone(), bytes.clone()], Skip::Unreadable),
        (vec![number(80, 6, 1), packets, bytes], Skip::NotIp),
        (vec![dst, number(230, 1, 1)], Skip::Event),
    ] {
        assert_eq!(skips(&Link::new(Ipfix).send(&[Ipfix.described(256, &fields)])), [(expected, 1)]);
        assert_eq!(expected.hides_traffic(), !matches!(expected, Skip::NotIp | Skip::Event));
    }
}

#[test]
fn an_ipv6_extension_header_is_no_protocol() {
    for (protocol, is_extension) in [(43, true), (44, true), (60, true), (17, false), (50, false)] {
        let rest = [number(2, 4, 1), number(4, 1, protocol)];
        let (v4, v6) = (address(12, "10.0.0.1"), address(28, "2001:db8::1"));
        // A template for both families leaves one pair of addresses zero.
        for addresses in [vec![v6.clone()], vec![address(12, "0.0.0.0"), v6]] {
            assert_eq!(record(Ipfix, &[&addresses[..], &rest].concat()).protocol_unknown, is_extension);
        }
        assert!(!record(Ipfix, &[&[v4][..], &rest].concat()).protocol_unknown);
    }
}

#[test]
fn a_flow_with_no_protocol_says_so() {
    for (protocol, is_unknown) in
        [(vec![], true), (vec![number(4, 1, 0)], true), (vec![number(4, 1, 132)], false)]
    {
        assert_eq!(record(V9, &flow(&protocol)).protocol_unknown, is_unknown);
    }
}

#[test]
fn a_packet_report_that_is_cut_before_its_flags_takes_them_from_its_fields() {
    let section = (313, ipv4(6, 0, &tcp_syn()[..4]));
    let record = record(Ipfix, &[number(6, 1, 2), section]);
    assert_eq!((record.dst_port, record.tcp_flags), (80, 2));
}

#[test]
fn every_kind_of_time_field_gives_the_same_span() {
    let (start, end) = (HEADER_MS as u64 - 3000, HEADER_MS as u64 - 1000);
    let ntp = |ms: u64| (ms / 1000 + 2_208_988_800) << 32;
    let kinds = [
        [number(150, 4, start / 1000), number(151, 4, end / 1000)],
        [number(152, 8, start), number(153, 8, end)],
        [number(154, 8, ntp(start)), number(155, 8, ntp(end))],
        [number(156, 8, ntp(start)), number(157, 8, ntp(end))],
        [number(158, 4, 3_000_000), number(159, 4, 1_000_000)],
        [number(152, 8, start), number(161, 4, 2000)],
        [number(153, 8, end), number(162, 4, 2_000_000)],
    ];
    for times in kinds {
        assert_eq!(
            record(Ipfix, &flow(&times)).times,
            FlowTimes::Unix { start_ms: start as i64, end_ms: end as i64 }
        );
    }
}

#[test]
fn pmaccts_microsecond_times_are_seconds_and_microseconds() {
    let (start_ms, end_ms) = (HEADER_MS - 2_263, HEADER_MS - 984);
    let stamp = |id, ms: i64| (id, [ms / 1000, ms % 1000 * 1000 + 7].map(i64::to_be_bytes).concat());
    for format in [V9, Ipfix] {
        let times = record(format, &flow(&[stamp(155, end_ms), stamp(154, start_ms)])).times;
        assert_eq!(times, FlowTimes::Unix { start_ms, end_ms });
    }
}

#[test]
fn absent_or_zero_times_are_unknown() {
    assert_eq!(record(Ipfix, &flow(&[])).times, FlowTimes::Unknown);
    assert_eq!(record(Ipfix, &flow(&[number(152, 8, 0), number(153, 8, 0)])).times, FlowTimes::Unknown);
    assert_eq!(record(V9, &flow(&[number(22, 4, 0), number(21, 4, 0)])).times, FlowTimes::Unknown);
}

#[test]
fn given_both_kinds_of_time_each_format_takes_the_one_that_its_header_supports() {
    let fields = flow(&[number(22, 4, 1), number(21, 4, 2), number(152, 8, 3), number(153, 8, 4)]);
    assert_eq!(record(V9, &fields).times, FlowTimes::Uptime { start_ms: 1, end_ms: 2 });
    assert_eq!(record(Ipfix, &fields).times, FlowTimes::Unix { start_ms: 3, end_ms: 4 });
}

#[test]
fn the_boot_time_comes_from_options_or_from_the_record() {
    let mut link = Link::new(Ipfix);
    assert_eq!(link.send(&[Ipfix.described(256, &flow(&[]))]).boot_unix_ms, None);
    link.send(&[Ipfix.system_options(&[number(160, 8, 5000), number(36, 2, 60), number(37, 2, 15)])]);
    let datagram = link.send(&[data(256, &flow(&[]))]);
    assert_eq!((datagram.boot_unix_ms, datagram.timeouts.idle_s), (Some(5000), Some(15)));
    assert_eq!(link.send(&[Ipfix.described(257, &flow(&[number(160, 8, 6000)]))]).boot_unix_ms, Some(6000));
}

#[test]
fn direction_interfaces_and_wide_tcp_flags_are_read() {
    let egress = record(
        Ipfix,
        &flow(&[number(61, 1, 1), number(10, 4, 70_000), number(14, 2, 8), number(6, 2, 0x112)]),
    );
    assert_eq!(
        (egress.direction, egress.input, egress.output, egress.tcp_flags),
        (Direction::Egress, 70_000, 8, 0x12)
    );
    assert_eq!(record(V9, &flow(&[number(61, 1, 0)])).direction, Direction::Ingress);
    assert_eq!(record(V9, &flow(&[number(61, 1, 255)])).direction, Direction::Unknown);
}

#[test]
fn ports_come_from_the_protocols_own_fields_if_there_are_no_others() {
    let port = |protocol| {
        record(Ipfix, &flow(&[number(4, 1, protocol), number(180, 2, 53), number(182, 2, 80)])).src_port
    };
    assert_eq!([17, 6].map(port), [53, 80]);
}

#[test]
fn a_fragment_is_known_by_its_offset_or_else_by_two_zero_ports() {
    let udp = |more: &[Field]| record(Ipfix, &flow(&[&[number(4, 1, 17)], more].concat())).later_fragment;
    assert!(udp(&[number(88, 2, 185)]));
    assert!(udp(&[number(7, 2, 0), number(11, 2, 0)]));
    assert!(!udp(&[number(7, 2, 0), number(11, 2, 0), number(88, 2, 0x4000)]));
    assert!(!udp(&[]));
}

#[test]
fn a_packet_report_is_one_packet_of_its_frames_length() {
    let frame = ethernet(&[0x8100, 5, 0x0800], &ipv4(6, 0, &tcp_syn()));
    let template = Ipfix.template_set(&shorts(&[256, 3, 10, 4, 315, VARIABLE, 312, 2]));
    let body = [&words(&[7])[..], &[frame.len() as u8], &frame, &shorts(&[122])].concat();
    let report = Link::new(Ipfix).send(&[template, set(256, &body)]).records[0];
    assert_eq!((report.dst, report.dst_port, report.input), (ip("10.0.0.1"), 80, 7));
    assert_eq!((report.packets, report.bytes, report.times), (1, 122, FlowTimes::AtExport));

    assert_eq!(record(Ipfix, &[(315, frame)]).bytes, 118, "with no size field, the IP header tells");
    assert_eq!(record(Ipfix, &[(313, ipv4(17, 0, &[]))]).bytes, 100);
}

#[test]
fn softflowds_direction_is_not_believed_and_that_of_a_template_nearly_like_it_is() {
    let mut fields = vec![address(8, "203.0.113.2"), address(12, "10.0.0.1")];
    fields.extend([22, 21, 1, 2, 10, 14].map(|id| number(id, 4, 1)));
    fields.extend([number(61, 1, 1), number(136, 1, 1)]);
    for version in Version::BOTH {
        assert_eq!(record(version, &fields).direction, Direction::Unknown);
        assert_eq!(record(version, &fields[..9]).direction, Direction::Egress);
    }
}

#[test]
fn a_flows_length_is_kept_wherever_the_record_gives_it() {
    assert_eq!(record(Ipfix, &flow(&[number(161, 4, 60_000)])).times, FlowTimes::Lasting { ms: 60_000 });
    let fields = flow(&[number(153, 8, 61_500), number(150, 4, 1), number(151, 4, 61)]);
    assert_eq!(record(Ipfix, &fields).times, FlowTimes::Unix { start_ms: 1_000, end_ms: 61_000 });
}

#[test]
fn layer_2_bytes_serve_where_there_are_no_ip_bytes() {
    assert_eq!(record(Ipfix, &[address(12, "10.0.0.1"), number(2, 4, 3), number(352, 8, 354)]).bytes, 354);
    assert_eq!(record(Ipfix, &flow(&[number(352, 8, 354), number(1, 4, 300)])).bytes, 300);
}

#[test]
fn a_firewalls_counters_for_each_side_of_a_connection_are_not_passed_over_in_silence() {
    let datagram = Link::new(V9).send(&[V9.described(256, &[address(12, "10.0.0.1"), number(231, 4, 500)])]);
    assert_eq!(skips(&datagram), [(Skip::TotalsOnly, 1)]);
}

#[test]
fn a_section_from_inside_a_packet_is_not_read_as_its_start() {
    for (offset, records) in [(0, 1), (20, 0)] {
        let fields = [number(409, 2, offset), (313, ipv4(17, 0, &[1]))];
        let datagram = Link::new(Ipfix).send(&[Ipfix.described(256, &fields)]);
        assert_eq!(
            (datagram.records.len(), datagram.skips.get(Skip::Malformed)),
            (records, 1 - records as u32)
        );
    }
}

#[test]
fn a_two_way_flow_gives_a_record_for_each_way_that_had_traffic() {
    let forward = [address(8, "10.0.0.1"), address(12, "192.0.2.1"), number(7, 2, 4000), number(11, 2, 443)];
    let more = [number(4, 1, 6), number(6, 1, 0x02), number(2, 4, 3), number(10, 4, 7), number(61, 1, 1)];
    let fields = [&forward[..], &more, &[number(34, 4, 100)]].concat();
    let specifiers = fields.iter().flat_map(|(id, value)| [*id, value.len() as u16]);
    let reverse = [0x8002, 4, 0, 29305, 0x8001, 4, 0, 29305, 0x8002, 4, 0, 9];
    let template: Vec<_> =
        [256, fields.len() as u16 + 3].into_iter().chain(specifiers).chain(reverse).collect();
    let rows = [[0, 0, 5], [50, 70_000, 5]].map(|counters| [values(&fields), words(&counters)].concat());
    let datagram = Link::new(Ipfix).send(&[Ipfix.template_set(&shorts(&template)), set(256, &rows.concat())]);

    assert_eq!((packets(&datagram), datagram.sequence_step()), (vec![3, 3, 50], Some(2)));
    let back = datagram.records[2];
    assert_eq!((back.dst, back.src_port, back.dst_port, back.bytes), (ip("10.0.0.1"), 443, 4000, 70_000));
    assert_eq!((back.direction, back.output, back.tcp_flags), (Direction::Ingress, 7, 0));
    assert_eq!(back.sampling_rate.map(u32::from), Some(100));
}

#[test]
fn the_reverse_way_has_its_own_times_if_it_gives_any() {
    let fields = flow(&[number(150, 4, 100), number(151, 4, 100)]);
    let specifiers = fields.iter().flat_map(|(id, value)| [*id, value.len() as u16]);
    let reverse = [2, 150, 151].into_iter().flat_map(|id| [0x8000 | id, 4, 0, 29305]);
    let template: Vec<_> =
        [256, fields.len() as u16 + 3].into_iter().chain(specifiers).chain(reverse).collect();
    let rows = [[50, 101, 110], [50, 0, 0]].map(|reverse| [values(&fields), words(&reverse)].concat());
    let datagram = Link::new(Ipfix).send(&[Ipfix.template_set(&shorts(&template)), set(256, &rows.concat())]);
    assert_eq!(datagram.records[2].times, FlowTimes::Unix { start_ms: 101_000, end_ms: 110_000 });
    assert_eq!(datagram.records[3].times, FlowTimes::Unix { start_ms: 100_000, end_ms: 100_000 });
}

#[test]
fn a_packet_report_may_give_fields_in_place_of_a_section() {
    for length in [190, 224] {
        let report = record(Ipfix, &[number(301, 4, 1), address(12, "10.0.0.1"), number(length, 2, 72)]);
        assert_eq!((report.packets, report.bytes, report.times), (1, 72, FlowTimes::AtExport));
        assert_eq!(record(Ipfix, &flow(&[number(length, 2, 72), number(1, 4, 216)])).bytes, 216);
        let totals = [address(12, "10.0.0.1"), number(length, 2, 72), number(86, 4, 500)];
        assert_eq!(skips(&Link::new(Ipfix).send(&[Ipfix.described(256, &totals)])), [(Skip::TotalsOnly, 1)]);
    }
}

#[test]
fn a_packet_report_may_start_below_an_mpls_label_stack() {
    let report = record(Ipfix, &[(316, words(&[0x0001_0140])), (317, ipv4(6, 0, &tcp_syn()))]);
    assert_eq!((report.dst, report.dst_port, report.packets), (ip("10.0.0.1"), 80, 1));
    let pseudowire = Link::new(Ipfix).send(&[Ipfix.described(256, &[(317, words(&[1, 2, 3]))])]);
    assert_eq!(skips(&pseudowire), [(Skip::NotIp, 1)]);
}
