//! What decoding costs, in nanoseconds a record: `cargo bench -p floodwall-flow`.

#[path = "../tests/decode/build.rs"]
#[expect(dead_code, reason = "the tests use more of the builder")]
mod build;

use std::hint::black_box;
use std::time::Instant;

use build::Version::{Ipfix, V9};
use build::*;
use floodwall_flow::Datagram;

const DATAGRAMS: usize = 200_000;

/// Fifteen fields, as an edge router sends them.
fn fields(times: [Field; 2], sampler: u64) -> Vec<Field> {
    let numbers = [(7, 2), (11, 2), (4, 1), (6, 1), (10, 4), (14, 4), (1, 8), (2, 4), (5, 1), (16, 4)];
    let head = [address(8, "10.9.9.9"), address(12, "10.0.0.1"), number(48, 1, sampler)];
    head.into_iter().chain(numbers.map(|(id, len)| number(id, len, 6))).chain(times).collect()
}

fn measure(name: &str, version: Version, setup: &[Vec<u8>], payload: &[u8]) {
    let (mut link, mut datagram) = (Link::new(version), Datagram::default());
    link.send(setup);
    let mut runs = [(); 7].map(|()| {
        let started = Instant::now();
        for _ in 0..DATAGRAMS {
            link.decoder.decode(link.source, black_box(payload), &mut datagram).unwrap();
            black_box(&datagram);
        }
        started.elapsed().as_nanos() as f64 / (DATAGRAMS * datagram.records.len()) as f64
    });
    assert!(datagram.records.iter().all(|record| record.sampling_rate.is_some()));
    runs.sort_by(f64::total_cmp);
    println!("{name:<28} {:>5.1} ns ({:.1} to {:.1})", runs[3], runs[0], runs[6]);
}

fn flows(name: &str, version: Version, times: &[Field; 2], samplers: u64, variable: bool) {
    let mut template = version.template(256, &[fields(times.clone(), 0), vec![(82, vec![0; 5])]].concat());
    if variable {
        template.splice(template.len() - 2.., VARIABLE.to_be_bytes());
    }
    let rate = |sampler| version.system_options(&[number(48, 1, sampler), number(50, 4, 1000)]);
    let record = |index| [values(&fields(times.clone(), index % samplers)), b"\x04eth0".to_vec()].concat();
    let records: Vec<_> = (0..22).flat_map(record).collect();
    measure(name, version, &[template, rate(0), rate(1)], &version.datagram(1, &[set(256, &records)]));
}

fn main() {
    let unix = [number(152, 8, 1 << 40), number(153, 8, 1 << 40)];
    measure("NetFlow v5", V9, &[], &v5(30, 1000));
    flows("NetFlow v9", V9, &[number(22, 4, 1), number(21, 4, 1)], 1, false);
    flows("IPFIX", Ipfix, &unix, 1, false);
    flows("IPFIX, alternating samplers", Ipfix, &unix, 2, false);
    flows("IPFIX, a variable field", Ipfix, &unix, 1, true);
    let frame = ethernet(&[0x8100, 5, 0x0800], &ipv4(6, 0, &[tcp_syn(), vec![0; 76]].concat()));
    measure("sFlow", V9, &[], &sflow(&vec![flow_sample([1, 1, 2], &[sampled_header(1, &frame)]); 7]));
}
