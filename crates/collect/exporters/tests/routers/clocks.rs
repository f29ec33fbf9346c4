use floodwall_flow::Format;
use floodwall_model::ExporterState;

use crate::rig::{Counted, FLOW_FORMATS, FORMATS, Rig, noise};

const DAY: i64 = 86_400_000;

#[test]
fn a_clock_error_of_any_size_is_corrected_and_shown() {
    for format in FORMATS {
        for error in [0, 300, -300, 999, -7_000 * DAY, 9_000 * DAY + 555] {
            for lag in if format == Format::Sflow { [0, 0] } else { [0, 700] } {
                let mut rig =
                    Rig::with(format, |router| (router.wall, router.lag) = (router.wall + error, lag));
                rig.run_to(15_000).assert_sound();
                rig.assert_undisturbed(5..12);
                let shown = rig.health().clock_error_ms;
                assert!(
                    shown.map_or(format == Format::Sflow, |shown| (shown - error).abs() <= 25),
                    "{shown:?}"
                );
            }
        }
    }
}

#[test]
fn a_new_routers_windows_are_partial_but_its_records_are_placed_rightly_and_soon() {
    for format in FLOW_FORMATS {
        for phase in (0..1000).step_by(100) {
            let mut rig = Rig::with(format, |router| (router.wall, router.lag) = (router.wall + phase, 700));
            assert_eq!(rig.run_to(3_000).health().state, ExporterState::WarmingUp);
            rig.run_to(9_000).assert_sound();
            rig.assert_partial(0..5, "warming up");
            for counted in &rig.counted {
                let time = rig.truth[counted.number];
                assert!((counted.end - time).abs() <= 25 && counted.at - time <= 700 + 1_300);
            }
        }
    }
}

#[test]
fn a_tick_in_the_silence_before_a_lagging_routers_first_records_does_not_fix_its_clock() {
    for phase in (0..1000).step_by(50) {
        let mut rig =
            Rig::with(Format::Ipfix, |router| (router.wall, router.lag) = (router.wall + phase, 700));
        rig.run_to(440).router().sending = false;
        rig.run_to(1_130).router().sending = true;
        rig.run_to(15_000).assert_sound();
        rig.assert_undisturbed(6..12);
    }
}

#[test]
fn jitter_does_not_move_records_because_the_quickest_datagrams_set_the_clock() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |router| router.period = 5);
        rig.network(|sent| vec![1 + noise(sent, 200)]).run_to(40_000).assert_sound();
        rig.assert_undisturbed(5..36);
        assert_eq!(rig.health().counters.lost, 0);
    }
}

#[test]
fn drift_is_followed_both_ways() {
    for format in FORMATS {
        for ppm in [-5_000, -200, 200, 5_000] {
            let mut rig = Rig::with(format, |router| router.drift_ppm = ppm);
            rig.run_to(120_000).assert_sound();
            rig.assert_undisturbed(5..116);
        }
    }
}

#[test]
fn a_step_of_the_routers_clock_is_followed_and_never_looks_like_a_burst() {
    for format in FORMATS {
        for step in [-DAY, -3_000, -1_000, -300, 300, 1_000, 1_500, 3_000, DAY] {
            for at in [10_100, 10_500, 10_900] {
                for lag in if format == Format::Sflow { [0, 0] } else { [0, 700] } {
                    println!("step {step} at {at}, lag {lag}");
                    let mut rig = Rig::with(format, |router| router.lag = lag);
                    let router = rig.run_to(at).router();
                    router.wall += step;
                    // Uptime does not step with the time of day, except where it is the only clock.
                    router.uptime += if format == Format::Sflow { step } else { 0 };
                    rig.run_to(25_000).assert_innocent();
                    rig.assert_never_silently_wrong(50);
                    rig.assert_undisturbed(5..7);
                    rig.assert_undisturbed(16..21);
                    assert!(rig.counted.len() >= rig.truth.len() - 150);
                }
            }
        }
    }
}

#[test]
fn a_step_of_a_clock_that_stamps_no_record_disturbs_nothing() {
    let mut rig = Rig::with(Format::NetflowV9, |_| ());
    rig.run_to(8_000).router().wall -= 3_600_000;
    rig.run_to(15_000).assert_undisturbed(5..12);
}

#[test]
fn a_stall_with_old_headers_is_neither_a_burst_nor_a_clock_step() {
    for format in FORMATS {
        // The backlog goes out at once, at twice the usual rate, or at 1.25 times.
        for speed in [3_000.0, 2.0, 1.25] {
            for stall in [500, 3_000, 8_000] {
                println!("{stall} ms at {speed} times");
                let mut rig = Rig::with(format, |_| ());
                rig.network(move |sent| {
                    let leaves = 10_300 + stall + ((sent - 10_300) as f64 / speed) as i64;
                    vec![1 + if sent < 10_300 { 0 } else { (leaves - sent).max(0) }]
                });
                rig.run_to(60_000).assert_sound();
                rig.assert_complete(5..55);
                assert_eq!(rig.health().counters.clock_steps, 0);
            }
        }
    }
}

#[test]
fn a_stall_with_fresh_headers_is_export_lag() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.run_to(10_300).router().sending = false;
        rig.run_to(13_300).router().sending = true;
        rig.run_to(25_000).assert_sound();
        rig.assert_complete(5..20);
        let health = rig.health();
        assert_eq!((health.counters.clock_steps, health.counters.late_records), (0, 0));
    }
}

#[test]
fn a_backlog_as_the_first_thing_heard_is_not_a_burst() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.network(|sent| vec![(3_500 + sent / 100 - sent).max(1)]).run_to(15_000).assert_innocent();
        rig.assert_complete(9..12);
    }
}

#[test]
fn the_wrap_of_uptime_and_of_the_sequence_goes_unnoticed() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |router| {
            (router.uptime, router.head.sequence) = ((1 << 32) - 8_000, u32::MAX - 400);
            router.lag = if format == Format::Sflow { 0 } else { 700 };
        });
        rig.run_to(16_000).assert_sound();
        rig.assert_undisturbed(5..13);
        assert_eq!(rig.health().counters.restarts, 0);
    }
}

#[test]
fn whole_second_uptime_in_sflow_gives_way_to_the_time_of_arrival_except_in_a_backlog() {
    let mut rig = Rig::with(Format::Sflow, |router| router.grain = 1000);
    rig.run_to(12_000).assert_sound();
    rig.assert_undisturbed(5..9);
    rig.network(|sent| vec![if sent < 12_500 { 1 } else { (15_500 - sent).max(1) }]);
    rig.run_to(25_000).assert_no_burst();
}

#[test]
fn an_uptime_that_never_moves_gives_way_to_the_time_of_arrival() {
    let mut rig = Rig::with(Format::Sflow, |router| router.drift_ppm = -1_000_000);
    rig.run_to(40_000).assert_sound();
    rig.assert_undisturbed(5..36);
}

#[test]
fn a_router_that_exports_on_a_one_second_tick_is_placed_by_its_flows() {
    for phase in (0..1000).step_by(250) {
        let mut rig =
            Rig::with(Format::Ipfix, |router| (router.period, router.wall) = (1000, router.wall + phase));
        rig.run_to(60_000).assert_sound();
        rig.assert_undisturbed(6..55);
    }
}

#[test]
fn flow_times_in_whole_seconds_stay_in_their_second_and_health_says_so() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.stamp_grain = 1000);
    rig.run_to(15_000).assert_no_burst();
    for counted in &rig.counted {
        let window = rig.truth[counted.number] / 1000;
        assert_eq!((counted.start / 1000, counted.end / 1000), (window, window));
    }
    assert!(rig.health().warnings[0].contains("coarse"));
}

#[test]
fn a_configured_path_delay_is_taken_off() {
    let mut rig = Rig::with(Format::NetflowV9, |_| ());
    rig.configure(|router| router.path_delay_ms = 150);
    rig.network(|_| vec![150]).run_to(12_000).assert_sound();
    rig.assert_undisturbed(5..9);
}

#[test]
fn a_step_of_true_time_is_followed_at_once_and_loses_no_record() {
    for step in [-3_600_000, -2_500, 2_500, 3_600_000] {
        let mut rig = Rig::with(Format::Ipfix, |_| ());
        rig.run_to(10_000).time_step = step;
        rig.run_to(25_000);
        assert!(rig.counted.len() >= rig.truth.len() - 4);
        for counted in rig.counted.iter().filter(|counted| !(10_000..10_040).contains(&counted.at)) {
            assert!((counted.end - rig.truth[counted.number]).abs() <= 25);
        }
        rig.assert_partial(
            9 + (step / 1000).max(0)..9 + (step / 1000).max(0) + i64::from(step > -5_000),
            "true time",
        );
        rig.assert_undisturbed(16 + step / 1000..20 + step / 1000);
    }
}

#[test]
fn no_new_stream_is_held_so_long_that_its_first_flood_misses_three_seconds() {
    for format in FORMATS {
        for (period, grain) in [(20, 1), (20, 1000), (300, 1), (1000, 1), (1000, 1000), (5000, 1)] {
            for phase in (0..1000).step_by(100) {
                let mut rig = Rig::with(format, |router| {
                    (router.period, router.grain, router.wall) = (period, grain, router.wall + phase);
                });
                let first_sent = (rig.now..).find(|now| now % period == 13).unwrap();
                let held = rig.run_to(8_000).counted[0].at - first_sent;
                let most = match (format, period, grain) {
                    (Format::Ipfix, ..) => 1_250,
                    (_, 20, 1) => 250,
                    (Format::Sflow, _, 1000) => 2_020,
                    _ => 1_250,
                };
                assert!(held <= most, "{format:?}, {period}, {grain}: {held}");
            }
        }
    }
}

#[test]
fn a_router_that_sends_in_rare_bursts_is_placed_within_the_precision_that_its_health_states() {
    for (period, lag) in [(500, 0), (500, 300), (1000, 300), (1000, 700), (730, 300), (2000, 300)] {
        for phase in (0..1000).step_by(190) {
            let mut rig = Rig::with(Format::Ipfix, |router| {
                (router.period, router.lag, router.wall) = (period, lag, router.wall + phase);
            });
            // The first datagram comes within a period, and the warm-up ends five seconds later.
            rig.run_to(period + 5_500);
            for now in (period + 5_600..40_000).step_by(100) {
                let (before, placed) = (rig.health(), rig.counted.len());
                let after = rig.run_to(now).health();
                let stated = before.clock_precision_ms.max(after.clock_precision_ms);
                let warned =
                    before.warnings.iter().chain(&after.warnings).any(|text| text.contains("coarse"));
                for counted in &rig.counted[placed..] {
                    let error = (counted.end - rig.truth[counted.number]).abs();
                    assert!(
                        error <= 50 || (warned && error <= stated + 20),
                        "period {period}, lag {lag}, phase {phase}, at {now}: {error} ms off, {stated} stated"
                    );
                }
            }
        }
    }
}

#[test]
fn a_clock_that_was_known_finely_is_not_moved_by_a_spell_of_late_bursts() {
    for phase in (100..1000).step_by(200) {
        let mut rig = Rig::with(Format::Ipfix, |router| router.wall += phase);
        for (from, lag) in [(10_000, 70), (30_000, 140)] {
            let router = rig.run_to(from).router();
            (router.period, router.lag) = (500, lag);
        }
        rig.run_to(50_000);
        let errors = rig.counted.iter().map(|counted| (counted.end - rig.truth[counted.number]).abs());
        let worst = errors.max().unwrap();
        assert!(worst <= 50, "phase {phase}: {worst} ms off");
    }
}

#[test]
fn drift_is_followed_in_a_router_that_sends_in_bursts() {
    for ppm in [-200, 200] {
        let mut rig = Rig::with(Format::Ipfix, |router| {
            (router.period, router.drift_ppm, router.wall) = (1000, ppm, router.wall + 500);
        });
        rig.run_to(600_000).assert_sound();
    }
}

#[test]
fn a_delay_so_long_that_it_became_the_clock_is_no_burst_when_it_ends() {
    for format in FORMATS {
        for (from, delay) in [(0, 3_000), (10_300, 3_000), (10_300, 500)] {
            for speed in [3_000, 200, 125] {
                println!("{delay} ms from {from}, drained at {speed}%");
                let mut rig = Rig::with(format, |_| ());
                rig.network(move |sent| {
                    let drained = (sent - 45_000).max(0) * (speed - 100) / speed;
                    vec![1 + if sent < from { 0 } else { (delay - drained).max(0) }]
                });
                let (fullest, at) = rig.run_to(80_000).fullest_span();
                assert!(fullest * 0.9 <= 1.0, "{format:?}: {fullest:.2} times at {at}");
                rig.assert_complete(70..76);
            }
        }
    }
}

#[test]
fn a_whole_second_clock_is_no_burst_at_whatever_moment_its_delay_ends() {
    for (delay, speed) in [(300, 3_000), (700, 3_000), (2_000, 100_000), (2_000, 200), (1_200, 125)] {
        for (lag, disorder) in [(0, 0), (700, 0), (0, 300)] {
            for phase in (0..1_000).step_by(50) {
                let mut rig =
                    Rig::with(Format::Ipfix, |router| (router.lag, router.disorder) = (lag, disorder));
                rig.network(move |sent| {
                    let drained = (sent - 15_000 - phase).max(0) * (speed - 100) / speed;
                    vec![1 + (delay - drained).max(0)]
                });
                let (fullest, at) = rig.run_to(35_000).fullest_span();
                println!("{fullest:.3}: {delay} ms, {speed}%, lag {lag}, disorder {disorder}, phase {phase}");
                assert!(fullest * 0.9 <= 1.0, "{fullest:.2} times at {at}");
                let in_time =
                    |flow: &Counted| flow.at - rig.truth[flow.number] <= delay + lag + disorder + 2_250;
                assert!(rig.counted.iter().all(in_time));
            }
        }
    }
}

#[test]
fn a_backlog_that_drains_while_a_coarse_offset_is_slewed_does_not_pile_up() {
    for start in (200..1_000).step_by(100) {
        let mut rig = Rig::with(Format::Ipfix, |router| (router.lag, router.sending) = (3_000, false));
        // One datagram, late in its second, and then nothing until the wait for a tick is over.
        rig.run_to(4_000 + start).router().forget_cache();
        rig.run_to(7_000 + start).router().sending = true;
        rig.run_to(7_050 + start).router().sending = false;
        let router = rig.run_to(10_050 + start).router();
        (router.sending, router.lag, router.most_at_once) = (true, 0, 16);
        let (fullest, at) = rig.run_to(20_000).fullest_span();
        assert!(fullest * 0.9 <= 1.0, "{fullest} at {at}, from {start}");
    }
}

#[test]
fn a_delay_that_builds_up_with_no_pause_and_then_drains_is_not_taken_for_a_step() {
    for format in FORMATS {
        for (most, lag) in [(344, 0), (344, 30), (700, 0)] {
            for from in (10_000..11_000).step_by(125) {
                let mut rig = Rig::with(format, |router| router.period = 5);
                rig.router().lag = if format == Format::Sflow { 0 } else { lag };
                rig.network(move |sent| {
                    vec![1 + ((sent - from) / 2).min(from + 7_000 - sent).clamp(0, most)]
                });
                rig.run_to(26_000).assert_sound();
                assert_eq!(rig.health().counters.clock_steps, 0, "{format:?}: {most} ms from {from}");
            }
        }
    }
}

#[test]
fn netflow_v9_flows_with_times_of_day_follow_that_clock_and_not_the_uptime() {
    for idle_until in [430, 6_500] {
        let mut rig = Rig::with(Format::NetflowV9, |router| {
            (router.head.times, router.wall, router.sampling) =
                (Some((152, 153, 8)), router.wall + 7_300, false);
        });
        rig.run_to(idle_until).router().sampling = true;
        rig.run_to(12_000).router().uptime += 3_000;
        rig.run_to(20_300).router().wall -= 3_000;
        rig.run_to(32_000).assert_innocent();
        rig.assert_never_silently_wrong(50);
        rig.assert_undisturbed(8..17);
        rig.assert_partial(20..21, "stepped");
        rig.assert_undisturbed(26..28);
    }
}
