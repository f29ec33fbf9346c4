//! Busy IPFIX routers whose datagrams come in bursts, so that whole-second headers say little of their clocks.

use floodwall_flow::Format;

use crate::rig::{Rig, START, noise};
use crate::wire::{Head, Item, encode};

/// About 250 datagrams a second, in bursts that `pause` spaces out.
fn in_bursts(phase: i64, lag: i64, pause: impl Fn(i64) -> i64) -> Rig {
    let mut rig = Rig::with(Format::Ipfix, |router| {
        (router.period, router.packets, router.lag, router.wall) = (1, 30, lag, router.wall + phase);
    });
    while rig.now < 40_000 {
        let now = rig.now;
        rig.router().sending = true;
        rig.run_to(now + 1).router().sending = false;
        rig.run_to(now + pause(now + phase));
    }
    rig
}

const TIMERS: [i64; 7] = [60, 100, 170, 250, 340, 500, 1_000];

#[test]
fn a_prompt_router_on_any_timer_is_exact_and_complete_after_five_seconds() {
    for pause in TIMERS.into_iter().chain([200]) {
        for phase in (50..1000).step_by(200).chain([0, -1_300]) {
            println!("pause {pause}, phase {phase}");
            let rig = in_bursts(phase, 0, |_| pause);
            rig.assert_undisturbed(6..36);
            rig.assert_never_silently_wrong(50);
        }
    }
}

#[track_caller]
fn assert_as_exact_as_health_says(rig: &Rig, longest_pause: i64) {
    rig.assert_no_burst_of(30);
    rig.assert_undisturbed(7..36);
    let health = rig.health();
    assert!(health.clock_precision_ms <= longest_pause + 20, "{} ms", health.clock_precision_ms);
    assert!(health.warnings[0].contains("coarse"));
    rig.assert_never_silently_wrong(health.clock_precision_ms);
}

#[test]
fn a_router_that_sends_in_uneven_bursts_is_complete_and_as_exact_as_health_says() {
    for lag in [0, 100, 300] {
        for phase in (0..1000).step_by(100) {
            println!("lag {lag}, phase {phase}");
            assert_as_exact_as_health_says(&in_bursts(phase, lag, |seed| 100 + noise(seed, 240)), 340);
        }
    }
}

#[test]
fn a_lagging_router_on_a_timer_is_complete_and_as_exact_as_health_says() {
    for pause in TIMERS {
        for (phase, lag) in
            (50..1000).step_by(130).chain([0, -300]).zip([pause + 200, 70, 300].into_iter().cycle())
        {
            println!("pause {pause}, phase {phase}, lag {lag}");
            assert_as_exact_as_health_says(&in_bursts(phase, lag, |_| pause), pause);
        }
    }
}

#[test]
fn a_lagging_router_whose_pauses_are_fifty_milliseconds_is_exact_behind_a_path_of_twenty() {
    for phase in (0..100).step_by(7) {
        let mut rig = Rig::with(Format::Ipfix, |router| {
            (router.period, router.lag, router.wall) = (50, 700, router.wall + phase)
        });
        rig.network(|_| vec![20]).run_to(15_000).assert_sound();
        rig.assert_undisturbed(6..11);
    }
}

#[test]
fn a_loose_clock_costs_no_window_whose_records_keep_clear_of_its_edges() {
    let mut rig = Rig::with(Format::Ipfix, |router| {
        (router.period, router.packets, router.lag, router.wall) = (250, 30, 700, router.wall + 100);
    });
    for second in 1..20 {
        rig.run_to(second * 1_000 - 300).router().sampling = false;
        rig.run_to(second * 1_000 + 300).router().sampling = true;
    }
    assert!(rig.health().clock_precision_ms > 200);
    rig.assert_undisturbed(6..15);
    rig.assert_complete_windows_keep_the_bound();
}

/// Plays scans of 60 datagrams, `apart` from one another but for one `pause` before the datagram `resumed`.
#[track_caller]
fn assert_scans_are_evidence(apart: i64, pause: i64, resumed: i64) {
    let mut rig = Rig::with(Format::Ipfix, |router| (router.sampling, router.sending) = (false, false));
    let source = rig.router().source;
    for scan in 0..5 {
        for nth in 0..60 {
            let now = 10_030 + scan * 10_000 + nth * apart + if nth < resumed { 0 } else { pause };
            let sequence = (scan * 60 + nth) as u32 * 20;
            let flow = |number: u32| {
                let is_early = scan == 4 && number.is_multiple_of(200);
                let end = START - 15_000 + i64::from(number) * 25 / 3 - if is_early { 950 } else { 0 };
                Item { number, start: end, end, input: 1, egress: false, host: 0, packets: 1 }
            };
            let flows: Vec<_> = (sequence..sequence + 20).map(flow).collect();
            let head = Head { sequence, unix_ms: START + now, ..rig.router().head };
            rig.run_to(now).inject(source, encode(Format::Ipfix, &head, &flows));
        }
    }
    let doubted = rig.run_to(55_000).counted.iter().filter(|flow| !flow.is_evidence).count();
    assert_eq!(
        (rig.counted.len(), doubted),
        (6_000, 0),
        "{apart} ms apart, {pause} ms before datagram {resumed}"
    );
}

#[test]
fn a_scan_that_takes_several_ticks_to_arrive_is_evidence_though_some_flows_are_out_of_order() {
    assert_scans_are_evidence(1, 0, 0);
}

#[test]
fn a_scan_is_evidence_though_it_takes_most_of_a_second() {
    (2..16).for_each(|apart| assert_scans_are_evidence(apart, 0, 0));
}

#[test]
fn a_steady_caches_records_are_evidence_though_its_scan_takes_two_seconds() {
    assert_scans_are_evidence(30, 0, 0);
}

#[test]
fn a_scan_is_evidence_though_it_pauses_for_as_long_as_a_steady_router_may() {
    for pause in [15, 40, 70, 95] {
        [5, 20, 40, 55].into_iter().for_each(|resumed| assert_scans_are_evidence(1, pause, resumed));
    }
}
