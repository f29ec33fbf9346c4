//! Sampled packets, which sFlow and IPFIX packet reports share.

use floodwall_flow::{Record, Skip};

use crate::build::*;

fn sampled(protocol: u32, frame: &[u8]) -> Result<Record, Skip> {
    let datagram = decode(&sflow(&[flow_sample([1, 1, 2], &[sampled_header(protocol, frame)])])).unwrap();
    datagram.records.first().copied().filter(Record::is_routed).ok_or_else(|| skips(&datagram)[0].0)
}

fn transport(packet: &[u8]) -> (u8, u16, u8, bool) {
    let record = sampled(11, packet).unwrap();
    (record.protocol, record.dst_port, record.tcp_flags, record.later_fragment)
}

#[test]
fn the_packet_is_found_under_tags_labels_and_pppoe() {
    let packet = ipv4(6, 0, &tcp_syn());
    let frames = [
        (1, ethernet(&[0x88a8, 1, 0x9100, 2, 0x8100, 3, 0x8100, 4, 0x0800], &packet)),
        (1, ethernet(&[0x8100, 1, 0x8847, 1, 0x0040, 2, 0x0140], &packet)),
        (1, ethernet(&[0x8864, 0x1100, 1, 102, 0x0021], &packet)),
        (1, ethernet(&[108, 0xaaaa, 0x0300, 0, 0x0800], &packet)),
        (10, packet.clone()),
        (14, [shorts(&[0x0f00, 0x0800]), packet.clone()].concat()),
        (7, [shorts(&[0xff03, 0x0021]), packet.clone()].concat()),
        (13, [shorts(&[2, 0x0140]), packet.clone()].concat()),
    ];
    for (protocol, frame) in frames {
        let record = sampled(protocol, &frame).unwrap();
        assert_eq!((record.dst, record.dst_port, record.tcp_flags), (ip("10.0.0.1"), 80, 2));
    }
}

#[test]
fn a_frame_that_is_not_routed_is_kept_for_its_link() {
    let frame = ethernet(&[0x8847, 2, 0x0140, 0, 0], &ethernet(&[0x0800], &ipv4(6, 0, &tcp_syn())));
    let datagram = decode(&sflow(&[flow_sample([1, 1, 2], &[sampled_header(1, &frame)])])).unwrap();
    let [Record { dst, bytes, input, .. }] = datagram.records[..] else { panic!("not one record") };
    assert_eq!((dst, bytes, input), (Record::UNROUTED, 1518, 1));
}

#[test]
fn a_pseudowire_is_not_taken_for_routed_traffic() {
    let inner = ethernet(&[0x0800], &ipv4(6, 0, &tcp_syn()));
    assert_eq!(sampled(1, &ethernet(&[0x8847, 2, 0x0140, 0, 0], &inner)), Err(Skip::NotIp));
}

#[test]
fn ipv4_options_and_ipv6_extension_headers_are_stepped_over() {
    let mut with_options = ipv4(6, 0, &[vec![1; 8], tcp_syn()].concat());
    with_options[0] = 0x47;
    assert_eq!(transport(&with_options), (6, 80, 2, false));

    let extensions =
        shorts(&[43 << 8, 0, 0, 0, 60 << 8 | 1, 0, 0, 0, 0, 0, 0, 0, 44 << 8, 0, 0, 0, 6 << 8, 1, 0, 9]);
    assert_eq!(transport(&ipv6(0, &[extensions, tcp_syn()].concat())), (6, 80, 2, false));
}

#[test]
fn only_a_first_fragment_has_ports() {
    assert_eq!(transport(&ipv4(17, 0x2000, &tcp_syn())), (17, 80, 0, false));
    assert_eq!(transport(&ipv4(17, 185, &tcp_syn())), (17, 0, 0, true));
    assert_eq!(transport(&ipv6(44, &[shorts(&[17 << 8, 1480, 0, 9]), tcp_syn()].concat())), (17, 0, 0, true));
}

#[test]
fn a_tunnel_counts_by_its_outer_header() {
    let record = sampled(12, &ipv6(4, &ipv4(6, 0, &tcp_syn()))).unwrap();
    assert_eq!((record.dst, record.protocol, record.dst_port), (ip("2001:db8::1"), 4, 0));
}

#[test]
fn a_cut_header_counts_as_long_as_it_has_its_addresses() {
    let packet = ipv4(6, 0, &tcp_syn());
    assert_eq!(transport(&packet[..24]), (6, 80, 0, false));
    assert_eq!(transport(&packet[..20]), (6, 0, 0, false));
    assert_eq!(sampled(11, &packet[..19]), Err(Skip::Malformed));
}

#[test]
fn a_pseudowire_with_no_control_word_is_not_read_as_ip_whatever_its_mac_address() {
    for first in 0..=255 {
        let mut inner = ethernet(&[0x0800], &[ipv4(6, 0, &tcp_syn()), vec![0; 60]].concat());
        (inner[0], inner[2], inner[4]) = (first, first % 3, first % 3);
        assert_eq!(sampled(1, &ethernet(&[0x8847, 2, 0x0140], &inner)), Err(Skip::NotIp), "{first:x}");
    }
}

#[test]
fn a_labelled_packet_whose_source_looks_like_an_ether_type_is_still_ip() {
    let mut packet = ipv4(6, 0, &tcp_syn());
    packet.splice(2..4, 1496u16.to_be_bytes());
    packet.splice(12..16, [8, 0, 0x45, 0]);
    assert_eq!(sampled(1, &ethernet(&[0x8847, 2, 0x0140], &packet)).unwrap().dst, ip("10.0.0.1"));
}

#[test]
fn padding_after_a_bare_ipv6_header_is_no_ports_but_an_offloaded_packet_has_its_own() {
    let read = |payload: &[u8], frame_len: u32| {
        let mut packet = ipv6(17, payload);
        packet[4..6].fill(0);
        let mut header = sampled_header(1, &ethernet(&[0x86dd], &packet));
        header[12..16].copy_from_slice(&frame_len.to_be_bytes());
        let record = decode(&sflow(&[flow_sample([1, 1, 2], &[header])])).unwrap().records[0];
        (record.protocol, record.dst_port, record.given.has(floodwall_flow::Given::PORTS))
    };
    assert_eq!(read(&[0; 6], 64), (17, 0, false));
    assert_eq!(read(&tcp_syn(), 70_000), (17, 80, true));
}
