//! Reading a datagram's numbers without decoding it.

use floodwall_flow::numbering;

use crate::build::Version::{Ipfix, V9};
use crate::build::*;

#[test]
fn every_format_gives_the_numbers_that_decoding_gives() {
    let sflow_from = |agent: &[u32]| words(&[&[5], agent, &[3, 77, 50_000, 0]].concat());
    let sflows = [sflow_from(&[0]), sflow(&[]), sflow_from(&[2, 9, 9, 9, 9])];
    for payload in [v5(1, 1000), V9.datagram(4, &[]), Ipfix.datagram(4, &[])].iter().chain(&sflows) {
        let header = decode(payload).unwrap().header;
        assert_eq!(numbering(payload), Some((header.stream.domain, header.sequence)));
        assert_eq!(numbering(&payload[..11]), None);
    }
}
