//! Turns and scans as they were recorded of pmacct and Open vSwitch.

use floodwall_flow::Format;

use crate::detector::{blocked_at, evidence};
use crate::piles::replay;
use crate::rig::{Rig, Router, START};
use crate::wire::{Head, Item};

/// The turns of pmacct in a second with 3,800 samples.
fn usual(seconds: std::ops::Range<i64>) -> impl Iterator<Item = (i64, i64)> {
    let turns = [(10, 1_214), (325, 1_212), (630, 1_212), (686, 180)];
    seconds.flat_map(move |second| turns.map(|(at, all)| (second * 1_000 + at, all)))
}

#[test]
fn a_flood_of_two_seconds_is_blocked_wherever_it_meets_a_short_pause_of_pmacct() {
    let paused = [(11_956, 5_014), (12_292, 1_219), (12_608, 1_212), (12_686, 324)];
    for from in (8_500..13_500).step_by(100) {
        let (flood, mut last) = (|at: i64| (at - from).clamp(0, 2_050) / 5, 0);
        let turns = usual(3..11).chain(paused).chain(usual(13..17)).map(|(at, all)| {
            let victim = flood(at) - flood(std::mem::replace(&mut last, at));
            (at, victim, all - victim)
        });
        assert!(blocked_at(evidence(&replay(1_000, turns)), 100.0).is_some(), "the flood from {from}");
    }
}

/// A busy machine held pmacct to half its pace after a pause, so it took 3.4 s to send a flood of two.
#[test]
fn a_flood_that_a_starved_pmacct_stretches_equals_traffic_under_its_limit_and_is_not_blocked() {
    let starved = [
        (18_012, 0, 1_214),
        (19_073, 0, 3_823),
        (19_343, 15, 1_203),
        (19_634, 64, 1_148),
        (19_685, 8, 160),
        (20_047, 64, 1_153),
        (20_689, 52, 944),
        (21_220, 64, 1_154),
        (21_687, 61, 1_091),
        (22_630, 63, 1_155),
        (22_687, 19, 545),
    ];
    // A host at 0.9 times its limit from the pause on has had each of these samples by the time that it is sent.
    let mut sent = 0;
    for (at, victim, _) in starved {
        sent += victim;
        assert!(sent <= (at - 18_012) * 90 / 1_000);
    }
    let others = |seconds| usual(seconds).map(|(at, all)| (at, 0, all));
    let rig = replay(1_000, others(3..18).chain(starved).chain(others(23..27)));
    assert_eq!(blocked_at(evidence(&rig), 100.0), None);
}

#[test]
fn a_few_held_samples_do_not_keep_open_vswitch_in_doubt_after_a_stop() {
    let turns = (3_000..42_000).step_by(10).filter(|at| !(30_001..33_000).contains(at)).map(|at| {
        (
            at,
            2 * i64::from((37_000..39_000).contains(&at)),
            if (33_000..33_500).contains(&at) { 9 } else { 6 },
        )
    });
    assert!(blocked_at(evidence(&replay(1_000, turns)), 100.0).is_some());
}

/// pmacct scans its cache once a second. Its short flows leave two seconds late, and its long ones at once.
/// When those end a little before their scans, the headers cannot tell that from a step back, and all records wait.
#[test]
#[should_panic(expected = "blocked at")]
fn known_issue_a_flood_is_blocked_at_once_though_pmaccts_newest_flows_end_early() {
    let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Ipfix));
    for scan in 3..30 {
        let now = scan * 1_000 + 880;
        let newest = [295, 858, 377].get((scan - 23) as usize).copied().unwrap_or(5);
        let short = (0..75).map(|nth| (2_870 - 13 * nth, 0, 1, 1));
        let flood = (scan == 23).then_some((300, 1_900, 0, 380));
        let flows = short.chain([(newest, 1_970, 2, 148)]).chain(flood);
        let items =
            Vec::from_iter(flows.zip(scan as u32 * 100..).map(|((age, length, host, packets), number)| {
                let end = START + now - age;
                Item { number, start: end - length, end, input: 1, egress: false, host, packets }
            }));
        for batch in items.chunks(8) {
            let datagram = router.write(Head { unix_ms: START + now, ..router.head }, batch, now);
            rig.run_to(now).inject(router.source, datagram);
            router.count_sent(batch.len() as u32);
        }
    }
    let at = blocked_at(evidence(rig.run_to(33_000)), 100.0).filter(|at| *at <= 26_880).expect("P1 holds");
    assert!(at <= 24_880, "blocked at {at}");
}
