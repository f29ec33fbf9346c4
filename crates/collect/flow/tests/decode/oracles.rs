//! Generated datagrams, read by this decoder and by two that others wrote.

use std::net::IpAddr;

use floodwall_flow::FlowTimes;
use netflow_parser::NetflowParser;
use proptest::collection::vec;
use proptest::prelude::*;
use sflow_parser::SampleData;
use sflow_parser::models::FlowData;

use crate::build::*;

/// Compares what netflow_parser's common form has: addresses, ports, protocol and times.
fn assert_netflow_agrees(payload: &[u8], records: usize) {
    let theirs: Vec<_> = (NetflowParser::default().parse_bytes_as_netflow_common_flowsets(payload).0.iter())
        .map(|flow| {
            let times = (flow.first_seen.zip(flow.last_seen))
                .map(|(start, end)| FlowTimes::Uptime { start_ms: start as u32, end_ms: end as u32 });
            (flow.src_addr.zip(flow.dst_addr), flow.src_port.zip(flow.dst_port), flow.protocol_number, times)
        })
        .collect();
    let ours: Vec<_> = (decode(payload).unwrap().records.iter())
        .map(|r| (Some((r.src, r.dst)), Some((r.src_port, r.dst_port)), Some(r.protocol), Some(r.times)))
        .collect();
    assert_eq!(ours.len(), records);
    assert_eq!(ours, theirs);
}

/// The IDs and lengths of a template: the fields that are compared and some that are not, in any order.
fn template() -> impl Strategy<Value = Vec<(u16, usize)>> {
    let addresses = prop_oneof![Just([(8, 4), (12, 4)]), Just([(27, 16), (28, 16)])];
    let unread =
        prop::sample::subsequence(vec![(5, 1), (15, 4), (16, 2), (17, 4), (56, 6), (58, 2), (62, 16)], 0..7);
    let counter = prop_oneof![Just(2), Just(4), Just(8)];
    (addresses, unread, counter)
        .prop_map(|(addresses, unread, counter)| {
            [&addresses[..], &unread, &[(7, 2), (11, 2), (4, 1), (21, 4), (22, 4), (1, counter), (2, 4)]]
                .concat()
        })
        .prop_shuffle()
}

proptest! {
    #[test]
    fn v5_is_read_as_netflow_parser_reads_it(records in vec(vec(any::<u8>(), 48), 1..30)) {
        let header = &v5(records.len() as u16, 1000)[..24];
        assert_netflow_agrees(&[header, &records.concat()].concat(), records.len());
    }

    #[test]
    fn v9_and_ipfix_are_read_as_netflow_parser_reads_them(
        template in template(),
        records in vec(vec(any::<u8>(), 100), 1..12),
        protocol in prop::sample::select(vec![1, 6, 17, 47, 50, 58]),
    ) {
        let fields = |noise: &Vec<u8>| -> Vec<Field> {
            let mut noise = noise.iter().copied().cycle();
            let mut value = |id, len| if id == 4 { vec![protocol] } else { noise.by_ref().take(len).collect() };
            template.iter().map(|&(id, len)| (id, value(id, len))).collect()
        };
        let body: Vec<u8> = records.iter().flat_map(|noise| values(&fields(noise))).collect();
        for version in Version::BOTH {
            let mut payload = version.datagram(1, &[version.template(300, &fields(&records[0])), set(300, &body)]);
            if version == Version::V9 {
                // The oracle needs the count of records that this decoder does without.
                payload[3] = 1 + records.len() as u8;
            }
            assert_netflow_agrees(&payload, records.len());
        }
    }

    #[test]
    fn sflow_is_read_as_sflow_parser_reads_it(
        samples in vec((any::<bool>(), 1..u32::MAX, any::<[u32; 3]>(), any::<[u16; 2]>(), vec(any::<u32>(), 0..5)), 1..8),
    ) {
        let samples = samples.into_iter().map(|(expanded, rate, [len, src, dst], [from, to], unknown)| {
            let head: &[u32] = if expanded { &[9, 0, 1, rate, 0, 0, 0, 1, 0, 2, 2] } else { &[9, 1, rate, 0, 0, 1, 2, 2] };
            let packet = tagged(3, &words(&[len, 17, src, dst, from.into(), to.into(), 0, 0]));
            let body = [words(head), tagged(9_999 << 12 | 1, &words(&unknown)), packet].concat();
            tagged(if expanded { 3 } else { 1 }, &body)
        });
        let payload = sflow(&samples.collect::<Vec<_>>());
        let read = |sample: sflow_parser::SampleRecord| {
            let (rate, records) = match sample.sample_data {
                SampleData::FlowSample(sample) => (sample.sampling_rate, sample.flow_records),
                SampleData::FlowSampleExpanded(sample) => (sample.sampling_rate, sample.flow_records),
                other => panic!("{other:?}"),
            };
            let FlowData::SampledIpv4(ip) = &records[1].flow_data else { panic!("{records:?}") };
            (rate, IpAddr::V4(ip.src_ip), IpAddr::V4(ip.dst_ip), ip.src_port, ip.dst_port, u64::from(ip.length))
        };
        let theirs: Vec<_> = sflow_parser::parse_datagram(&payload).unwrap().samples.into_iter().map(read).collect();
        let ours: Vec<_> = (decode(&payload).unwrap().records.iter())
            .map(|r| (r.sampling_rate.unwrap().get(), r.src, r.dst, r.src_port.into(), r.dst_port.into(), r.bytes))
            .collect();
        prop_assert_eq!(ours, theirs);
    }
}
