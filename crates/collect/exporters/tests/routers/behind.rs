//! A router whose flows all end far behind its headers, because their clock is behind or because they have waited so long.

use floodwall_flow::Format;

use crate::rig::{FLOW_FORMATS, Rig};

const HOUR: i64 = 3_600_000;

fn cases() -> impl Iterator<Item = (Format, i64)> {
    FLOW_FORMATS.into_iter().flat_map(|format| [(format, HOUR), (format, 25 * HOUR)])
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
