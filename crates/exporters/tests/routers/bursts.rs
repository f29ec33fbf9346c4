//! Busy IPFIX routers whose datagrams come in bursts, so that whole-second headers say little of their clocks.

use floodwall_flow::Format;

use crate::rig::{Rig, noise};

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

#[test]
fn a_busy_router_that_sends_in_bursts_from_its_start_has_no_complete_window_until_its_clock_is_pinned() {
    for lag in [0, 100, 300] {
        let mut complete = 0;
        for phase in (0..1000).step_by(100) {
            println!("lag {lag}, phase {phase}");
            let rig = in_bursts(phase, lag, |seed| 100 + noise(seed, 240));
            rig.assert_never_silently_wrong(50);
            complete += (20..35).filter(|window| rig.reasons(*window).is_empty()).count();
        }
        assert!(complete >= 120, "{complete} of 150 later windows are complete");
    }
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

#[test]
fn a_router_whose_flows_lag_by_more_than_its_timer_has_no_complete_window_that_is_wrong() {
    for pause in TIMERS {
        for phase in (50..1000).step_by(130).chain([0, -300]) {
            println!("pause {pause}, phase {phase}");
            let rig = in_bursts(phase, pause + 200, |_| pause);
            rig.assert_no_burst_of(30);
            rig.assert_complete_windows_keep_the_bound();
            let precision = rig.health().clock_precision_ms;
            assert!(precision <= pause + 20, "{precision} ms");
            rig.assert_never_silently_wrong(precision.max(50));
            if pause <= 100 {
                rig.assert_undisturbed(6..36);
            } else if 1_000 % pause == 0 {
                rig.assert_partial(6..36, "not known closely enough");
            }
        }
    }
}

#[test]
fn a_router_with_the_right_time_is_not_taken_for_a_prompt_one_whose_clock_is_slow() {
    for (pause, lag) in [(100, 70), (250, 120), (340, 200), (500, 300), (1_000, 300), (1_000, 700)] {
        for start in (430..1_430).step_by(110) {
            println!("pause {pause}, lag {lag}, from {start}");
            let rig = in_bursts(0, lag, |now| if now == 430 { start - 429 } else { pause });
            rig.assert_complete_windows_keep_the_bound();
        }
    }
}

#[test]
fn a_lagging_router_on_a_timer_is_as_exact_as_health_says_even_if_it_looks_prompt() {
    for pause in [100, 200, 250, 1_000] {
        for phase in (50..1000).step_by(200).chain([0]) {
            println!("pause {pause}, phase {phase}");
            let rig = in_bursts(phase, 300, |_| pause);
            let precision = rig.health().clock_precision_ms;
            assert!(precision <= pause + 20, "{precision} ms");
            let errors = rig.counted.iter().map(|counted| (counted.end - rig.truth[counted.number]).abs());
            assert!(errors.max().unwrap() <= precision.max(50));
        }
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
