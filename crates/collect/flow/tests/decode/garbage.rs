//! Good datagrams with bytes changed, and cut short.

use proptest::prelude::*;
use proptest::sample::Index;

use crate::build::Version::{Ipfix, V9};
use crate::build::*;

fn seeds() -> Vec<Vec<u8>> {
    let frame = ethernet(
        &[0x8100, 1, 0x8847, 2, 0x0140],
        &ipv6(0, &[shorts(&[6 << 8, 0, 0, 0]), tcp_syn()].concat()),
    );
    let times = [number(153, 8, 1 << 40), number(161, 4, 9), number(160, 8, 5), number(48, 1, 1)];
    let sets = |version: Version| {
        [
            version.system_options(&[
                number(48, 1, 1),
                number(305, 8, 1),
                number(306, 8, 9),
                number(36, 2, 60),
            ]),
            version.described(256, &flow(&times)),
            version.template_set(&shorts(&[257, 2, 315, VARIABLE, 312, 2])),
            set(257, &[&[frame.len() as u8], &frame[..], &[1, 6]].concat()),
        ]
    };
    let sample = flow_sample([1, 1, 2], &[sampled_header(1, &frame)]);
    vec![
        v5(2, 1),
        V9.datagram(1, &sets(V9)),
        Ipfix.datagram(1, &sets(Ipfix)),
        sflow(&[sample.clone(), sample]),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn damaged_datagrams_never_panic_or_harm_another_router(
        seed in 0..4usize,
        changes in prop::collection::vec((any::<Index>(), prop_oneof![Just(0), Just(255), any::<u8>()]), 1..6),
        cut in prop::option::weighted(0.2, any::<Index>()),
    ) {
        let mut link = Link::new(Ipfix);
        let innocent = link.source;
        link.send(&[Ipfix.template(256, &flow(&[]))]);

        link.source = "192.0.2.66:4000".parse().unwrap();
        let good = seeds().swap_remove(seed);
        let mut damaged = good.clone();
        for (index, byte) in changes {
            *index.get_mut(&mut damaged) = byte;
        }
        damaged.truncate(cut.map_or(usize::MAX, |cut| cut.index(good.len())));
        if let Ok(datagram) = link.send_raw(&damaged) {
            prop_assert!(datagram.records.len() <= datagram.flow_records as usize);
        }
        prop_assert_eq!(link.send_raw(&good).unwrap().records.len(), 2);

        link.source = innocent;
        prop_assert_eq!(packets(&link.send(&[data(256, &flow(&[]))])), [3]);
    }
}
