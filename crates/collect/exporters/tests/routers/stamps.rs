//! Flows whose times are coarse, old, or counted from a boot that the router does not date.

use floodwall_flow::Format;

use crate::detector::{blocked_at, crossed_at, evidence};
use crate::rig::{Rig, Router, START};
use crate::wire::{Head, Item, encode};

/// Has the router send one more record of the victim's now. Its times are as they are stamped.
pub(crate) fn export(rig: &mut Rig, (start, end): (i64, i64), packets: u64, change: impl FnOnce(&mut Head)) {
    export_from(rig, 0, (start, end), packets, change);
}

/// The same from one of many sources.
pub(crate) fn export_from(
    rig: &mut Rig,
    number: u32,
    (start, end): (i64, i64),
    packets: u64,
    change: impl FnOnce(&mut Head),
) {
    let now = rig.now;
    let router = rig.router();
    let mut head =
        Head { unix_ms: router.wall + now, uptime_ms: (router.uptime + now) as u32, ..router.head };
    change(&mut head);
    let item = Item { number, start, end, input: 9, egress: false, host: 0, packets };
    let (source, payload) = (router.source, encode(router.format, &head, &[item]));
    router.count_sent(1);
    rig.inject(source, payload);
    rig.run_to(now + 1);
}

/// A router whose own traffic is for others, and leaves at once.
pub(crate) fn among_others(format: Format, times: Option<(u64, u64, u64)>) -> Rig {
    Rig::with(format, |router| (router.packets, router.others, router.head.times) = (0, 1, times))
}

#[test]
fn uptimes_with_no_boot_time_keep_their_order() {
    let mut rig = among_others(Format::Ipfix, Some((22, 21, 4)));
    export(rig.run_to(26_000), (START + 16_000, START + 25_990), 1_400, |_| ());
    export(rig.run_to(31_000), (START + 6_000, START + 15_990), 1_400, |_| ());
    rig.run_to(70_000).assert_complete(6..20);
    let placed: Vec<_> = evidence(&rig).iter().map(|flow| (flow.start, flow.end)).collect();
    assert!((placed[0].0 - 16_000).abs() < 50 && (placed[1].1 - 15_990).abs() < 50, "{placed:?}");
    assert!(rig.health().warnings.iter().any(|warning| warning.contains("boot time")));
}

#[test]
fn uptimes_with_no_boot_time_are_no_burst_when_flows_first_leave_sooner_or_the_uptime_jumps() {
    for (lag, step) in [(0, 0), (4_500, 0), (5_000, 3_000), (5_000, -9_000_000)] {
        let mut rig =
            Rig::with(Format::Ipfix, |router| (router.lag, router.head.times) = (5_000, Some((22, 21, 4))));
        let router = rig.run_to(20_000).router();
        (router.lag, router.wall) = (lag, router.wall + step);
        rig.run_to(40_000).assert_innocent();
        rig.router().packets = 3;
        assert!(blocked_at(evidence(rig.run_to(47_000)), 300.0).is_some(), "{lag}, {step}");
    }
}

#[test]
fn flows_in_whole_seconds_are_not_squeezed_wherever_in_the_second_they_are_cut() {
    for (length, phase) in [1, 2, 3, 5, 10].into_iter().flat_map(|length| [(length, 0), (length, 500)]) {
        for (rate, is_flood) in [(179, false), (400, true)] {
            let mut rig = among_others(Format::Ipfix, None);
            rig.router().stamp_grain = 1_000;
            for end in (10_000 + phase..50_000).step_by(length * 1_000) {
                let stamps = [end - length as i64 * 1_000, end - 5].map(|time| START + time / 1_000 * 1_000);
                export(rig.run_to(end), stamps.into(), rate * length as u64, |_| ());
            }
            let crossed = crossed_at(evidence(rig.run_to(51_000)), 200.0);
            assert_eq!(crossed.is_some(), is_flood, "{length} s from {phase} ms");
        }
    }
}

#[test]
fn flows_that_ended_long_ago_are_not_squeezed_into_the_present() {
    let mut rig = among_others(Format::Ipfix, None);
    for now in (10_000..30_000).step_by(5_000) {
        export(rig.run_to(now), (START + now - 1_200_000, START + now - 1_200_000), 500, |_| ());
    }
    assert_eq!(
        crossed_at(evidence(rig.run_to(31_000)).into_iter().filter(|flow| flow.end > 0).collect(), 200.0),
        None
    );
    assert!(
        rig.counted.iter().filter(|flow| flow.is_for_victim && flow.at > 14_000).all(|flow| flow.end < 0)
    );
}

#[test]
fn a_flow_that_is_months_old_begins_where_its_last_record_ended() {
    for (format, days) in [(Format::NetflowV9, 30), (Format::NetflowV5, 45), (Format::Ipfix, 50)] {
        let mut rig = among_others(format, None);
        let clock = if format == Format::Ipfix { START } else { rig.router().uptime };
        for end in [10_000, 11_500, 13_000] {
            export(rig.run_to(end), (clock - days * 86_400_000, clock + end), 150, |_| ());
        }
        let last = rig.run_to(13_100).counted.iter().rfind(|flow| flow.is_for_victim).unwrap();
        assert_eq!((last.end - last.start, last.is_evidence), (1_500, true), "{format:?}");
    }
}

#[test]
fn flows_that_differ_only_in_their_class_of_service_do_not_shorten_one_another() {
    let mut rig = among_others(Format::NetflowV5, None);
    let clock = rig.router().uptime;
    export(rig.run_to(17_000), (clock + 10_000, clock + 17_000), 7, |head| head.tos = 0xb8);
    export(rig.run_to(20_000), (clock + 10_000, clock + 20_000), 1_000, |_| ());
    let last = rig.counted.iter().rfind(|flow| flow.is_for_victim).unwrap();
    assert_eq!(last.end - last.start, 10_000);
}

#[test]
fn a_flow_that_a_scan_finds_seconds_after_a_timeout_of_one_is_not_cut() {
    let mut rig = among_others(Format::Ipfix, None);
    rig.configure(|router| router.active_timeout_s = 1.try_into().ok());
    export(rig.run_to(10_000), (START + 6_900, START + 10_000), 450, |_| ());
    assert_eq!(crossed_at(evidence(rig.run_to(11_000)), 200.0), None);
}

#[test]
fn uptimes_stay_in_place_when_the_time_of_day_steps_and_the_boot_time_is_not_announced_again() {
    for step in [-30_000, -3_000, 3_000] {
        let mut rig = Rig::with(Format::Ipfix, |router| {
            (router.head.times, router.head.boot) = (Some((22, 21, 4)), Some(START - router.uptime));
        });
        rig.run_to(10_300).router().wall += step;
        rig.run_to(30_000).assert_innocent();
        rig.assert_complete_windows_keep_the_bound();
        rig.assert_complete(17..25);
        assert!(rig.counted.iter().all(|flow| flow.at < 15_300 || flow.is_evidence), "{step}");
    }
}

/// A router whose clock is `skew` ahead, and whose flows leave after `lag` with times that count back from the header.
/// Returns its datagrams too.
fn counting_back(rounds_up: bool, skew: i64, lag: i64, begins: i64) -> (Rig, Vec<Vec<u8>>) {
    let mut rig = Rig::with(Format::Ipfix, |router| (router.sampling, router.sending) = (false, false));
    let (mut router, mut sent) = (Router::new(Format::Ipfix), Vec::new());
    for now in (begins..20_000).step_by(10) {
        let unix_ms = (START + skew + now + if rounds_up { 999 } else { 0 }) / 1_000 * 1_000;
        let (number, ago) = (rig.truth.len() as u32, (unix_ms - (START + skew + now - lag)) * 1_000);
        let item = Item { number, start: ago, end: ago, input: 1, egress: false, host: 0, packets: 1 };
        let payload =
            encode(Format::Ipfix, &Head { unix_ms, times: Some((158, 159, 4)), ..router.head }, &[item]);
        rig.run_to(now).inject(router.source, payload.clone());
        rig.truth.push(now - lag);
        router.count_sent(1);
        sent.push(payload);
    }
    (rig, sent)
}

#[test]
fn times_that_count_back_from_a_header_that_is_rounded_up_keep_their_second() {
    for (skew, lag) in [(0, 0), (0, 1_000), (-40, 0), (-600, 300), (37_300, 0), (-3_600_000, 0)] {
        for begins in [2_001, 2_503, 2_995] {
            let (rig, _) = counting_back(true, skew, lag, begins);
            rig.assert_sound();
            rig.assert_complete(8..15);
            assert!((rig.health().clock_error_ms.unwrap() - skew).abs() < 20, "{skew}");
        }
    }
}

#[test]
fn times_that_count_back_from_a_right_clock_that_is_rounded_down_keep_their_second() {
    for (skew, begins) in [(0, 2_001), (60, 2_503), (-60, 2_995)] {
        let (rig, sent) = counting_back(false, skew, 1_200, begins);
        rig.assert_sound();
        rig.assert_complete(8..15);
        assert!(sent == counting_back(true, skew - 1_000, 200, begins).1, "a slow clock sends the same");
    }
}

/// It stands for two routers behind one socket, which announce their boot times in turn.
#[test]
fn a_boot_time_that_moves_back_with_no_step_moves_no_flow_onto_filled_time() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.head.times = Some((22, 21, 4)));
    for (until, earlier) in [(15_000, 0), (18_000, 8_000), (21_000, 0), (24_000, 8_000)] {
        let router = rig.router();
        router.head.boot = Some(START - router.uptime - earlier);
        rig.run_to(until);
    }
    rig.assert_innocent();
}
