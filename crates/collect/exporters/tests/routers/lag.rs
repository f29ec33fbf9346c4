use floodwall_exporters::{Exporters, Settings};
use floodwall_flow::{Decoder, Format};
use floodwall_model::Time;

use crate::detector::{blocked_at, evidence};
use crate::rig::{FLOW_FORMATS, Rig, Router, START, instant};

#[test]
fn a_collector_with_no_exporter_closes_the_windows_that_it_listened_through() {
    let mut rig = Rig::new([]);
    rig.run_to(6_000);
    assert_eq!(rig.verdicts.keys().copied().collect::<Vec<_>>(), [0, 1, 2]);
    assert!(rig.verdicts.values().all(|verdicts| verdicts[0].1.is_empty()));
}

#[test]
fn one_second_flows_exported_on_a_tick_settle_within_four_seconds() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |router| (router.period, router.flow_ms) = (1000, 1000));
        rig.run_to(30_000).assert_sound();
        rig.assert_undisturbed(6..25);
        assert!(rig.health().fast_enough);
    }
}

#[test]
fn long_flows_keep_their_span_and_windows_wait_for_them() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |router| router.flow_ms = 60_000);
        rig.run_to(80_000).assert_sound();
        assert!(rig.counted.iter().all(|counted| counted.end - counted.start == 60_000));
        rig.assert_complete(5..17);
        assert!(!rig.verdicts.contains_key(&19));
        let health = rig.health();
        assert!(!health.fast_enough && (60_000..60_050).contains(&health.export_lag_ms));
    }
}

#[test]
fn a_span_is_believed_unless_it_is_twice_the_configured_or_announced_timeout() {
    for (configured, announced, cap) in
        [(0, 0, 3_600_000), (0, 30, 30_000), (10, 30, 10_000), (0, 300, 300_000)]
    {
        let mut rig = Rig::with(Format::Ipfix, |router| router.head.options = Some((1000, announced)));
        rig.configure(|router| router.active_timeout_s = std::num::NonZeroU32::new(configured));
        // What it has done so far must not become the cap.
        rig.run_to(8_000).router().flow_ms = 3_600_000;
        let last = rig.run_to(9_000).counted.last().unwrap();
        assert_eq!(last.end - last.start, cap);
    }
}

#[test]
fn a_window_waits_for_an_announced_timeout_that_has_not_yet_been_used() {
    let mut rig = Rig::with(Format::NetflowV9, |router| router.head.options = Some((1000, 10)));
    rig.run_to(20_000).router().lag = 9_000;
    rig.run_to(50_000).assert_sound();
    rig.assert_complete(5..35);
    assert_eq!(rig.health().counters.late_records, 0);
}

#[test]
fn a_record_later_than_ever_is_counted_repeats_the_verdict_and_lengthens_the_wait() {
    let mut rig = Rig::with(Format::NetflowV5, |_| ());
    rig.run_to(10_500).router().lag = 6_000;
    rig.run_to(30_000);
    assert!(rig.verdicts[&10].len() > 1);
    rig.assert_complete(5..22);
    assert!((15..22).all(|window| rig.verdicts[&window].len() == 1));
    let health = rig.health();
    assert!(health.counters.late_records > 0 && health.wait_ms >= 7_000);
    assert!(rig.counted.iter().all(|counted| (counted.end - rig.truth[counted.number]).abs() <= 5));
}

#[test]
fn a_router_that_sends_rarely_keeps_windows_open_and_is_not_called_silent() {
    let mut rig = Rig::with(Format::NetflowV9, |router| (router.period, router.sampling) = (5_000, false));
    rig.run_to(60_000).assert_complete(15..50);
    assert!((15..50).all(|window| rig.verdicts[&window].len() == 1));
}

#[test]
fn seen_through_trails_the_slowest_router_that_is_sending() {
    let mut slow = Router::new(Format::Ipfix);
    (slow.source, slow.lag) = ("127.0.0.3:4000".parse().unwrap(), 700);
    let mut rig = Rig::new([slow, Router::new(Format::Sflow)]);
    let behind = |rig: &Rig| rig.now - rig.exporters.seen_through().0 % 1_000_000;
    assert!((700..780).contains(&behind(rig.run_to(8_001))));
    rig.router().sending = false;
    assert!((0..40).contains(&behind(rig.run_to(11_001))));
}

#[test]
fn a_long_flow_whose_times_cannot_be_placed_is_still_spread_over_its_length() {
    // Uptimes with no boot time; then no times at all, in two elements that are not read, but a timeout.
    for (times, timeout) in [((22, 21, 4), 0), ((16, 17, 4), 60)] {
        let mut rig = Rig::with(Format::Ipfix, |router| {
            (router.flow_ms, router.head.times, router.head.options) =
                (60_000, Some(times), Some((1000, timeout)));
        });
        assert!(!rig.run_to(8_000).counted.is_empty());
        assert!(rig.counted.iter().all(|counted| counted.end - counted.start >= 60_000));
        assert_eq!(rig.health().counters.untimed_records, rig.counted.len() as u64);
    }
}

#[test]
fn a_window_that_cannot_wait_for_a_timeout_is_not_called_complete() {
    let mut rig = Rig::with(Format::NetflowV9, |router| router.head.options = Some((1000, 1_800)));
    rig.run_to(170_000).assert_partial(5..15, "longer than");
}

#[test]
fn a_long_flow_with_no_times_blocks_nobody() {
    // Its times are in two elements that are not read. It has 100 packets a second for a minute.
    let mut rig = Rig::with(Format::Ipfix, |router| {
        (router.head.times, router.per_second, router.flow_packets) = (Some((16, 17, 4)), Some(0), 6_000);
    });
    rig.run_to(70_000).router().per_second = Some(1_000);
    rig.run_to(70_001).router().per_second = Some(0);
    assert_eq!(blocked_at(evidence(rig.run_to(75_000)), 200.0), None, "a slow download was blocked");
    assert!(rig.health().faults[0].contains("active_timeout_s"));
    rig.assert_partial(70..71, "longer than");
}

#[test]
fn flows_that_are_all_over_ten_minutes_old_block_nobody() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |router| (router.lag, router.period) = (660_000, 5_000));
        rig.run_to(20_000).router().per_second = Some(0);
        rig.run_to(690_000);
        assert_eq!(rig.counted.iter().map(|flow| flow.packets).sum::<u64>(), rig.truth.len() as u64);
        assert_eq!(blocked_at(evidence(&rig), 200.0 / 0.75), None, "old flows in {format:?} were blocked");
    }
}

#[test]
fn a_router_that_is_past_a_stall_is_taken_to_hold_only_its_long_flows() {
    for (flow_ms, held) in [(0, None), (20_000, Some(2))] {
        let mut rig = Rig::with(Format::NetflowV9, |router| router.flow_ms = flow_ms);
        rig.run_to(10_300).router().sending = false;
        assert_eq!(rig.run_to(13_300).exporters.awaited().len(), 1);
        rig.router().sending = true;
        let awaited = rig.run_to(25_000).exporters.awaited();
        assert_eq!(awaited.first().map(|it| it.lag / 10), held, "with flows of {flow_ms} ms");
    }
}

#[test]
fn a_stall_before_a_collectors_restart_is_not_taken_for_long_flows() {
    let mut rig = Rig::with(Format::NetflowV9, |_| ());
    rig.run_to(10_300).router().sending = false;
    rig.run_to(14_300).router().sending = true;
    assert_eq!(rig.run_to(25_000).exporters.awaited(), []);
    let (roster, time) = (rig.exporters.roster(), Time(START + 25_000));
    rig.exporters = Exporters::new(Settings::default(), Decoder::default(), instant(25_000), time);
    rig.exporters.inherit(&roster);
    assert_eq!(rig.run_to(50_000).exporters.awaited(), [], "a prompt router is awaited");
}

#[test]
fn a_moments_doubt_about_true_time_makes_only_its_own_window_partial() {
    let mut rig = Rig::with(Format::NetflowV9, |_| ());
    rig.run_to(20_500).exporters.handle_doubtful_time(Time(START + 20_500));
    rig.run_to(30_000);
    let partial: Vec<_> = (15..25).filter(|window| !rig.reasons(*window).is_empty()).collect();
    assert!(partial.contains(&20));
    assert_eq!(partial, [20], "the windows around the doubt are partial too");
}

#[test]
fn a_window_states_how_far_a_whole_second_header_may_have_moved_its_flows() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.period = 1_000);
    assert!(rig.run_to(20_000).precisions[&12] >= 900);
}
