use floodwall_flow::{Direction, FlowTimes, SampleSource, Skip};

use crate::build::*;

fn header() -> Vec<u8> {
    sampled_header(1, &ethernet(&[0x0800], &ipv4(6, 0, &tcp_syn())))
}

fn sampled_ipv4() -> Vec<u8> {
    tagged(3, &words(&[1500, 17, 0x0a09_0909, 0x0a00_0002, 53, 999, 0, 0]))
}

#[test]
fn a_sample_is_one_packet_with_its_own_rate_and_counters() {
    let datagram = decode(&sflow(&[flow_sample([7, 7, 8], &[header()])])).unwrap();
    let (stream, record) = (datagram.header.stream, datagram.records[0]);
    assert_eq!(
        (stream.agent, stream.domain, datagram.header.uptime_ms),
        (Some(ip("192.0.2.9")), 3, Some(50_000))
    );
    assert_eq!((record.packets, record.bytes, record.times), (1, 1518, FlowTimes::AtExport));
    assert_eq!((record.sampling_rate.map(u32::from), record.input, record.output), (Some(512), 7, 8));
    assert_eq!(
        datagram.sample_sources,
        [SampleSource { id: 7, drops: 4, sequence: 9, pool: 0, rate: 512, has_record: true }]
    );
}

#[test]
fn an_expanded_sample_has_wide_interface_numbers() {
    let body = [words(&[9, 0, 1 << 30, 512, 0, 0, 0, 1 << 30, 1, 256, 1]), header()].concat();
    let record = decode(&sflow(&[tagged(3, &body)])).unwrap().records[0];
    assert_eq!((record.input, record.output, record.direction), (1 << 30, 0, Direction::Ingress));
}

#[test]
fn an_expanded_sample_may_give_the_device_itself_in_32_bits() {
    let body = [words(&[9, 0, 2, 512, 0, 0, 0, u32::MAX, 0, 9, 1]), header()].concat();
    let record = decode(&sflow(&[tagged(3, &body)])).unwrap().records[0];
    assert_eq!((record.input, record.output, record.direction), (0, 9, Direction::Egress));
}

#[test]
fn the_data_source_tells_the_direction() {
    let direction = |ports| decode(&sflow(&[flow_sample(ports, &[header()])])).unwrap().records[0].direction;
    assert_eq!([[7, 7, 8], [7, 7, 7]].map(direction), [Direction::Ingress; 2]);
    assert_eq!(direction([8, 7, 8]), Direction::Egress);
    assert_eq!([[0, 7, 0], [1 << 24 | 8, 7, 8], [8, 7, 1 << 31 | 8]].map(direction), [Direction::Unknown; 3]);
}

#[test]
fn the_device_itself_tells_the_direction_where_the_data_source_is_the_parent_of_vlans() {
    const DEVICE: u32 = 0x3fff_ffff;
    let read = |ports| {
        let record = decode(&sflow(&[flow_sample(ports, &[header()])])).unwrap().records[0];
        (record.direction, record.input, record.output)
    };
    assert_eq!(read([2, 8, DEVICE]), (Direction::Ingress, 8, 0));
    assert_eq!(read([2, DEVICE, 9]), (Direction::Egress, 0, 9));
    assert_eq!([[2, DEVICE, DEVICE], [2, DEVICE, 0]].map(read), [(Direction::Unknown, 0, 0); 2]);
}

#[test]
fn a_packet_described_several_times_counts_once_by_its_frame_length() {
    let datagram =
        decode(&sflow(&[flow_sample([1, 1, 2], &[sampled_ipv4(), header(), sampled_ipv4()])])).unwrap();
    let seen: Vec<_> = datagram.records.iter().map(|record| (record.dst, record.bytes)).collect();
    assert_eq!(seen, [(ip("10.0.0.1"), 1518)]);
}

#[test]
fn the_agents_reading_serves_when_the_header_is_absent_or_too_short() {
    let seen = |records: &[Vec<u8>]| {
        let record = decode(&sflow(&[flow_sample([1, 1, 2], records)])).unwrap().records[0];
        (record.dst, record.src_port, record.bytes)
    };
    assert_eq!(seen(&[sampled_ipv4()]), (ip("10.0.0.2"), 53, 1500));
    assert_eq!(seen(&[sampled_header(1, &[0; 10]), sampled_ipv4()]), (ip("10.0.0.2"), 53, 1518));
}

#[test]
fn unknown_and_broken_samples_cost_no_other() {
    let good = flow_sample([1, 1, 2], &[tagged(4413 << 12 | 1, &[1; 5]), tagged(1001, &[0; 16]), header()]);
    let arp = flow_sample([1, 1, 2], &[sampled_header(1, &ethernet(&[0x0806], &[0; 28]))]);
    let samples = [tagged(2, &[0; 12]), tagged(1, &[0; 8]), arp, good, words(&[1, 4000])];
    let datagram = decode(&sflow(&samples)).unwrap();
    assert_eq!(
        Vec::from_iter(datagram.records.iter().map(|it| (it.is_routed(), it.packets))),
        [(false, 1), (true, 1)]
    );
    assert_eq!(skips(&datagram), [(Skip::Malformed, 2), (Skip::NotIp, 1), (Skip::NotAFlowSample, 1)]);
}

#[test]
fn a_frame_length_that_is_unknown_is_taken_from_the_ip_header() {
    let frame = ethernet(&[0x0800], &ipv4(6, 0, &tcp_syn()));
    let header = tagged(1, &[words(&[1, 0, 4, frame.len() as u32]), frame].concat());
    let record = decode(&sflow(&[flow_sample([1, 1, 2], &[header])])).unwrap().records[0];
    assert_eq!(record.bytes, 14 + 100);
}

#[test]
fn a_header_that_is_cut_takes_its_ports_and_flags_from_the_agents_reading_of_the_same_packet() {
    let reading = |dst| tagged(3, &words(&[100, 6, 0x0a09_0909, dst, 1234, 80, 2, 0]));
    for kept in [20, 24, 33] {
        let cut = sampled_header(11, &ipv4(6, 0, &tcp_syn())[..kept]);
        let seen =
            |records: &[Vec<u8>]| decode(&sflow(&[flow_sample([1, 1, 2], records)])).unwrap().records[0];
        for record in [seen(&[cut.clone(), reading(0x0a00_0001)]), seen(&[reading(0x0a00_0001), cut.clone()])]
        {
            assert_eq!((record.dst_port, record.tcp_flags, record.bytes), (80, 2, 1518));
        }
        assert_eq!(seen(&[cut, reading(0x0a00_0002)]).tcp_flags, 0, "that is a tunnel's inner packet");
    }
}

#[test]
fn a_frame_shorter_than_its_packet_is_suspect_unless_the_sample_shows_which_length_is_wrong() {
    let seen = |frame_len, more: &[Vec<u8>]| {
        let header = tagged(
            1,
            &[words(&[1, frame_len]), tagged(4, &ethernet(&[0x0800], &ipv4(6, 0, &tcp_syn())))].concat(),
        );
        let record =
            decode(&sflow(&[flow_sample([1, 1, 2], &[&[header], more].concat())])).unwrap().records[0];
        (record.bytes, record.is_suspect)
    };
    assert_eq!(seen(100, &[]), (100, false));
    assert_eq!(seen(64, &[]), (114, true));
    assert_eq!(seen(18, &[]), (114, false));
    assert_eq!(
        seen(64, &[tagged(3, &words(&[100, 6, 0x0a09_0909, 0x0a00_0001, 1234, 80, 2, 0]))]),
        (114, false)
    );
}

#[test]
fn a_sample_that_may_be_of_ip_and_cannot_be_read_hides_traffic() {
    let unknown_type = sampled_header(1, &ethernet(&[0x1234], &ipv4(6, 0, &tcp_syn())));
    let lldp = sampled_header(1, &ethernet(&[0x88cc], &[0; 20]));
    let samples = [unknown_type, sampled_header(99, &[0; 40]), tagged(1001, &[0; 16]), lldp];
    let datagram = decode(&sflow(&samples.map(|record| flow_sample([1, 1, 2], &[record])))).unwrap();
    assert_eq!(skips(&datagram), [(Skip::NotIp, 1), (Skip::Unreadable, 3)]);
}
