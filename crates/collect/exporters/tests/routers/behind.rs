//! A router whose flows all end far from its headers, because their clock is wrong, they have waited so long, or they are
//! being replayed.

use floodwall_flow::Format;

use crate::detector::{crossed_at, evidence};
use crate::rig::{FLOW_FORMATS, Rig, Router, START};
use crate::wire::{Head, Item, encode};

const HOUR: i64 = 3_600_000;

fn cases() -> impl Iterator<Item = (Format, i64)> {
    FLOW_FORMATS.into_iter().flat_map(|format| [(format, HOUR), (format, 25 * HOUR), (format, -25 * HOUR)])
}

#[test]
fn a_prompt_routers_flows_are_evidence_at_once_and_at_their_true_times() {
    for (format, behind) in cases() {
        let mut rig = Rig::with(format, |router| router.stamps_behind = behind);
        rig.run_to(15_000).assert_no_burst();
        assert!(rig.counted.len() > 2_800);
        for flow in rig.counted.iter().filter(|flow| flow.at > 3_000) {
            let truth = rig.truth[flow.number];
            assert!(flow.is_evidence && flow.at - truth <= 50, "{format:?}, {behind}: {truth}");
            assert!((flow.end - truth).abs() <= 50, "{format:?}, {behind}: {truth} is at {}", flow.end);
        }
    }
}

#[test]
fn bursts_of_them_keep_their_rate_and_are_in_no_complete_window() {
    for (format, behind) in cases() {
        for period in [1_000, 10_000] {
            let mut rig =
                Rig::with(format, |router| (router.stamps_behind, router.period) = (behind, period));
            assert!(rig.run_to(65_000).counted.len() > 11_000);
            rig.assert_no_burst();
            for flow in &rig.counted {
                let mut verdicts = rig.verdicts.get(&flow.end.div_euclid(1_000)).into_iter().flatten();
                let is_in_one = verdicts.any(|(at, gaps)| *at >= flow.at && gaps.is_empty());
                assert!(!is_in_one, "{format:?}, {behind}, {period}: at {}", flow.end);
            }
        }
    }
}

#[test]
fn flow_times_that_stand_still_do_not_pile_up() {
    for format in FLOW_FORMATS {
        let mut rig =
            Rig::with(format, |router| (router.stamps_behind, router.stamp_grain) = (HOUR + 7, HOUR));
        rig.run_to(15_000).assert_no_burst();
        assert!(rig.fullest_span().0 > 0.9, "{format:?}");
    }
}

/// Two stored files of 12 s, which lie so far `apart`, are each sent in a tenth of a second or in four seconds.
#[test]
fn a_replayed_file_blocks_nobody_whatever_its_headers_say() {
    let (offsets, aparts) = ([-25 * HOUR, -HOUR, -12_000, 0, 5_000, 24 * HOUR], [12_000, 300_000, -HOUR]);
    for (format, offset) in FLOW_FORMATS.into_iter().flat_map(|format| offsets.map(|it| (format, it))) {
        for (apart, pause, runs) in
            aparts.into_iter().flat_map(|it| [(it, 1, 0), (it, 40, 0), (it, 1, 1), (it, 40, 1)])
        {
            let (mut rig, mut router) = (Rig::new([]), Router::new(format));
            let zero = offset + if format == Format::Ipfix { START } else { router.uptime };
            let ends =
                Vec::from_iter([0, apart].into_iter().flat_map(|from| (from..from + 12_000).step_by(5)));
            for (now, ends) in (500..).step_by(pause).zip(ends.chunks(25)) {
                let items = Vec::from_iter(ends.iter().map(|end| Item::single(0, 0, zero + end)));
                let (unix_ms, uptime_ms) = (START + runs * now, (router.uptime + runs * now) as u32);
                let datagram = encode(format, &Head { unix_ms, uptime_ms, ..router.head }, &items);
                rig.run_to(now).inject(router.source, datagram);
                router.count_sent(25);
            }
            let crossed = crossed_at(evidence(rig.run_to(15_000)), 200.0 / 0.75);
            assert_eq!(crossed, None, "{:?}", (format, offset, apart, pause, runs));
        }
    }
}
