//! Steps of a whole-second clock among flows that leave in no order.

use std::collections::BTreeSet;

use floodwall_flow::Format;

use crate::detector::{blocked_at, crossed_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Rig, Router, START};
use crate::wire::{Head, Item, encode};

const STEPS: [i64; 15] =
    [-3_000, -1_500, -1_000, -800, -500, -300, -150, -90, 90, 150, 300, 500, 800, 1_000, 3_000];

/// Steps the clock at ten phases of its second, and checks each run.
fn stepped(step: i64, change: impl Fn(&mut Router), check: impl Fn(&Rig)) {
    for at in (10_000..11_000).step_by(100) {
        println!("step {step} at {at}");
        let mut rig = Rig::with(Format::Ipfix, &change);
        rig.run_to(at).router().wall += step;
        check(rig.run_to(26_000));
    }
}

#[test]
fn a_step_among_flows_that_leave_out_of_order_is_no_burst_and_no_complete_window_is_wrong() {
    for (lag, disorder) in [(0, 100), (0, 300), (0, 1_000), (700, 300), (300, 3_000)] {
        println!("lag {lag}, disorder {disorder}");
        for step in STEPS {
            stepped(
                step,
                |router| (router.lag, router.disorder) = (lag, disorder),
                |rig| {
                    rig.assert_innocent();
                    rig.assert_never_silently_wrong(50 + if step.abs() < 100 { step.abs() } else { 0 });
                    rig.assert_complete(18..20);
                },
            );
        }
    }
}

#[test]
fn a_step_in_a_router_that_stamps_flows_as_they_leave_is_no_burst_and_revises_no_window() {
    for (lag, disorder, flow_ms) in
        [(0, 300, 0), (0, 700, 0), (700, 300, 0), (300, 3_000, 0), (0, 300, 1_000)]
    {
        println!("lag {lag}, disorder {disorder}, flows of {flow_ms} ms");
        for (step, half_are_prompt) in STEPS.into_iter().flat_map(|step| [(step, false), (step, true)]) {
            stepped(
                step,
                |router| {
                    (router.lag, router.disorder, router.flow_ms) = (lag, disorder, flow_ms);
                    (router.stamps_at_export, router.half_are_prompt) = (true, half_are_prompt);
                },
                |rig| {
                    rig.assert_innocent();
                    let revised = rig.verdicts.iter().find(|(_, all)| all.len() > 1 && all[0].1.is_empty());
                    assert!(revised.is_none(), "{revised:?}");
                },
            );
        }
    }
}

#[test]
fn a_step_in_the_middle_of_one_second_flows_is_no_burst() {
    for disorder in [0, 300] {
        for step in STEPS {
            stepped(
                step,
                |router| (router.flow_ms, router.disorder) = (1_000, disorder),
                Rig::assert_innocent,
            );
        }
    }
}

#[test]
fn a_step_among_flows_stamped_in_whole_seconds_is_no_burst() {
    for step in STEPS {
        stepped(step, |router| router.stamp_grain = 1_000, Rig::assert_innocent);
    }
}

#[test]
fn a_step_costs_the_evidence_only_of_flows_in_the_cache_and_of_the_next_five_seconds() {
    for step in STEPS {
        for at in (10_000..11_000).step_by(100) {
            let mut rig = Rig::with(Format::Ipfix, |router| router.disorder = 1_000);
            rig.run_to(at).router().wall += step;
            let counted: BTreeSet<_> = rig
                .run_to(26_000)
                .counted
                .iter()
                .filter(|flow| flow.is_evidence)
                .map(|flow| flow.number)
                .collect();

            for (number, time) in rig.truth.iter().enumerate().filter(|(_, time)| **time < 24_000) {
                assert!(
                    counted.contains(&number) || (at - 2_000..at + 5_000).contains(time),
                    "{step} at {at}: {time}"
                );
            }
        }
    }
}

#[test]
fn a_step_between_a_routers_bursts_is_no_burst() {
    for (period, disorder, flow_ms) in
        [(100, 300, 0), (250, 0, 0), (250, 300, 0), (1_000, 0, 0), (1_000, 0, 1_000)]
    {
        for step in STEPS {
            stepped(
                step,
                |router| (router.period, router.disorder, router.flow_ms) = (period, disorder, flow_ms),
                Rig::assert_innocent,
            );
        }
    }
}

#[test]
fn flows_that_leave_out_of_order_are_not_taken_for_a_step_and_are_hardly_delayed() {
    for disorder in [100, 300, 1_000] {
        let mut rig = Rig::with(Format::Ipfix, |router| router.disorder = disorder);
        rig.run_to(120_000).assert_sound();
        rig.assert_undisturbed(6..116);
        let held =
            rig.counted.iter().filter(|counted| counted.at - rig.truth[counted.number] > disorder + 50);
        let held = held.filter(|counted| counted.at > 5_000).count();
        assert!(held * 50 < rig.counted.len(), "{held} records were held, with disorder {disorder}");
    }
}

#[test]
fn a_step_ahead_in_a_router_on_a_slow_timer_is_followed_as_closely_as_its_health_says() {
    for at in (40_000..41_000).step_by(100) {
        let mut rig = Rig::with(Format::Ipfix, |router| router.period = 970);
        rig.run_to(at).router().wall += 1_000;
        rig.run_to(55_000).assert_innocent();
        let precision = rig.health().clock_precision_ms;
        assert!(precision <= 1_500);
        let latest = rig.counted.iter().filter(|flow| flow.at > 44_000);
        assert!(
            latest.into_iter().all(|flow| (flow.end - rig.truth[flow.number]).abs() <= precision),
            "step at {at}"
        );
    }
}

#[test]
fn a_step_back_that_a_draining_queue_hides_is_counted_but_is_no_evidence() {
    for step in [-150, -300, -800] {
        for at in (12_000..13_000).step_by(100) {
            let mut rig = Rig::with(Format::Ipfix, |_| ());
            let leaves = |sent: i64| 12_000 + (sent - 9_500) * 4 / 5;
            rig.network(move |sent| vec![1 + if sent < 9_500 { 0 } else { (leaves(sent) - sent).max(0) }]);
            rig.run_to(at).router().wall += step;
            rig.run_to(35_000).assert_innocent();
            let withheld = rig.counted.iter().filter(|flow| !flow.is_evidence).count();
            assert!(withheld <= 1_000, "{withheld} records after {step} ms at {at}");
        }
    }
}

#[test]
fn no_step_keeps_flows_from_being_evidence_for_long() {
    for step in [-3_600_000, -3_000, -300, 300, 3_000, 3_600_000] {
        for (period, disorder) in [(20, 0), (230, 300), (340, 300), (1_000, 1_000)] {
            stepped(
                step,
                |router| (router.period, router.disorder) = (period, disorder),
                |rig| {
                    let last = rig.counted.iter().filter(|flow| !flow.is_evidence).map(|flow| flow.end).max();
                    assert!(last < Some(15_000), "{last:?}, with bursts every {period} ms");
                },
            );
        }
    }
}

#[test]
fn a_step_ahead_that_is_taken_back_keeps_long_flows_from_being_evidence_only_briefly() {
    for step in [3_000, 20_000, 100_000, 3_600_000] {
        for (period, lag) in [(20, 0), (250, 700), (1_000, 0)] {
            let mut rig = Rig::with(Format::Ipfix, |router| {
                (router.period, router.lag, router.flow_ms) = (period, lag, 1_000)
            });
            rig.run_to(8_900).router().wall += step;
            rig.run_to(14_500).router().wall -= step;
            let doubtful = rig.run_to(40_000).counted.iter().filter(|flow| !flow.is_evidence);
            let last = doubtful.map(|flow| flow.end).max();
            assert!(last < Some(19_500), "{last:?} after {step} ms, with bursts every {period} ms");
        }
    }
}

#[test]
fn a_step_back_of_the_uptime_that_a_slow_timer_hides_is_no_burst_and_is_followed_within_five_seconds() {
    for step in [-950, -640, -270] {
        for drift_ppm in [-200, 200] {
            let mut rig =
                Rig::with(Format::NetflowV9, |router| (router.period, router.drift_ppm) = (1_000, drift_ppm));
            rig.run_to(10_500).router().uptime += step;
            rig.run_to(25_000).assert_innocent();
            rig.assert_never_silently_wrong(50);
            rig.assert_undisturbed(16..20);
        }
    }
}

#[test]
fn a_step_back_of_a_prompt_router_on_a_timer_near_a_second_is_followed_within_five_seconds() {
    for step in [-1_000, -400] {
        for at in (20_000..52_000).step_by(4_100) {
            let mut rig = Rig::with(Format::Ipfix, |router| router.period = 970);
            rig.run_to(at).router().wall += step;
            rig.run_to(at + 45_000).assert_innocent();
            rig.assert_undisturbed(at / 1_000 + 6..at / 1_000 + 40);
            rig.assert_never_silently_wrong(50);
        }
    }
}

#[test]
fn a_step_within_what_a_slow_timer_leaves_unknown_costs_no_later_window() {
    for at in (20_000..52_000).step_by(2_100) {
        let mut rig = Rig::with(Format::Ipfix, |router| router.period = 970);
        rig.run_to(at).router().wall -= 150;
        rig.run_to(at + 45_000).assert_innocent();
        rig.assert_undisturbed(at / 1_000 + 6..at / 1_000 + 40);
    }
}

#[test]
fn a_step_back_in_a_backlog_is_no_burst_though_another_destinations_flood_begins_with_it() {
    for format in [Format::NetflowV9, Format::Ipfix] {
        for at in (12_000..13_000).step_by(125) {
            let mut rig = Rig::with(format, |router| (router.period, router.disorder) = (1_000, 1_000));
            let leaves = |sent: i64| 12_000 + (sent - 9_500) / 4;
            rig.network(move |sent| vec![1 + if sent < 9_500 { 0 } else { (leaves(sent) - sent).max(0) }]);
            let router = rig.run_to(at - 1_500).router();
            (router.wall, router.uptime, router.others) = (router.wall - 900, router.uptime - 900, 10);
            rig.run_to(25_000).counted.retain(|flow| flow.is_for_victim);
            rig.assert_innocent();
        }
    }
}

#[test]
fn a_small_step_back_while_a_coarse_offset_is_being_corrected_is_no_burst_at_nine_tenths() {
    for at in (6_000..30_000).step_by(1_700) {
        let mut rig = Rig::with(Format::Ipfix, |router| {
            (router.period, router.lag, router.wall) = (970, 700, router.wall + 900)
        });
        rig.run_to(at).router().wall -= 95;
        rig.run_to(at + 5_000).assert_no_burst();
    }
}

#[test]
fn a_long_step_that_is_taken_back_before_the_next_datagram_is_no_burst() {
    for step in [-3_600_000, 3_600_000] {
        let mut rig = Rig::with(Format::NetflowV5, |router| router.period = 1_000);
        rig.run_to(10_100).router().uptime += step;
        rig.run_to(10_700).router().uptime -= step;
        rig.run_to(20_000).assert_innocent();
        rig.assert_complete_windows_keep_the_bound();
    }
}

#[test]
fn a_flood_that_ends_as_its_path_becomes_slower_is_blocked() {
    for at in (11_500..13_000).step_by(250) {
        let mut rig =
            Rig::with(Format::Ipfix, |router| (router.disorder, router.per_second) = (1_000, Some(75)));
        rig.network(move |sent| vec![1 + if sent < at { 0 } else { 700 }]);
        rig.run_to(10_000).router().per_second = Some(200);
        rig.run_to(12_000).router().per_second = Some(75);
        let blocked = blocked_at(evidence(rig.run_to(17_000)), 100.0);
        assert!(blocked.is_some_and(|blocked| blocked < 16_000), "{blocked:?}, slower from {at}");
    }
}

#[test]
fn a_step_back_just_after_traffic_has_begun_is_no_burst() {
    for (period, disorder) in [(20, 0), (20, 1_000), (250, 300)] {
        for at in (10_000..11_000).step_by(100) {
            let mut rig = Rig::with(Format::Ipfix, |router| {
                (router.period, router.disorder, router.sampling) = (period, disorder, false)
            });
            rig.run_to(at - 1_500).router().sampling = true;
            rig.run_to(at).router().wall -= 600;
            rig.run_to(20_000).assert_innocent();
        }
    }
}

#[test]
fn a_timers_burst_that_takes_some_milliseconds_to_arrive_is_no_cache_and_its_steps_are_no_flood() {
    for (step, at) in
        [-1_000, -400].into_iter().flat_map(|step| (20_000..21_000).step_by(100).map(move |at| (step, at)))
    {
        let mut rig = Rig::with(Format::Ipfix, |router| (router.period, router.per_second) = (970, Some(60)));
        let mut last = (0, 0);
        rig.network(move |sent| {
            last = (sent, if last.0 == sent { last.1 + 2 } else { 1 });
            vec![last.1]
        });
        rig.run_to(at).router().wall += step;
        assert_eq!(crossed_at(evidence(rig.run_to(30_000)), 80.0), None, "{step} at {at}");
    }
}

/// The datagrams of a router that sends its flows, in the order of their stamps, whenever its clock reaches a new second.
/// Each comes with its arrival. `passing` gives the packets of each five milliseconds.
fn each_second(
    clock: impl Fn(i64) -> i64,
    delay: impl Fn(i64) -> i64,
    passing: impl Fn(i64) -> usize,
) -> Vec<(i64, Vec<u8>)> {
    let (mut router, mut stamps, mut sent, mut due) =
        (Router::new(Format::Ipfix), Vec::new(), Vec::new(), 3_000);
    for now in (0..25_000).step_by(5).filter(|now| (2_000..=20_000).contains(&clock(*now))) {
        if clock(now) >= due {
            stamps.sort_unstable();
            for batch in std::mem::take(&mut stamps).chunks(25) {
                let item = |&end: &i64| Item {
                    number: 0,
                    start: end,
                    end,
                    input: 1,
                    egress: false,
                    host: 0,
                    packets: 1,
                };
                let (head, items) =
                    (Head { unix_ms: START + due, ..router.head }, Vec::from_iter(batch.iter().map(item)));
                sent.push((now + delay(now), encode(Format::Ipfix, &head, &items)));
                router.count_sent(batch.len() as u32);
            }
            due += 1_000;
        }
        stamps.extend(vec![START + clock(now); passing(now)]);
    }
    sent
}

#[test]
fn a_step_back_that_the_end_of_a_delay_cancels_sends_a_steady_routers_burst_which_is_blocked() {
    let left = |now| if now < 13_000 { 1_000 } else { 0 };
    let innocent = each_second(|now| now + left(now), left, |_| 1);
    let burst = each_second(|now| now, |_| 0, |now| 1 + usize::from((13_000..14_000).contains(&now)));
    assert!(innocent == burst);
    assert!(blocked_by(burst).is_some_and(|at| at < 14_100));
}

/// When such datagrams get a host blocked for which one packet in five milliseconds is three quarters of the limit.
fn blocked_by(sent: Vec<(i64, Vec<u8>)>) -> Option<i64> {
    let (mut rig, source) = (Rig::new([]), Router::new(Format::Ipfix).source);
    sent.into_iter().for_each(|(at, payload)| rig.run_to(at).inject(source, payload));
    blocked_at(evidence(rig.run_to(30_000)), 200.0 / 0.75)
}

#[test]
fn three_quarters_is_not_blocked_if_a_step_back_puts_off_a_scan_that_sorts_its_flows() {
    let sent = each_second(|now| now + if now < 13_000 { 1_000 } else { 0 }, |_| 0, |_| 1);
    assert_eq!(blocked_by(sent), None);
}

/// A router that sends at once has one step of its clock, in or shortly before twice a limit for two seconds.
pub(crate) fn check_step_in_a_flood(dice: &mut Dice) -> Result<(), String> {
    let step = dice.pick(&[-1, 1]) * dice.pick(&[300, 600, 1_000, 1_500, 3_000, 37_000]);
    let (from, others) = (dice.roll(14_000..15_000), dice.pick(&[0, 1, 1]));
    let at = from + if dice.roll(0..3) == 0 { dice.roll(-3_000..2_000) } else { dice.roll(0..600) };
    let mut rig = Rig::with(dice.format.unwrap_or(Format::Ipfix), |it| it.others = others);
    for now in rig.now..from + 6_000 {
        let router = rig.router();
        router.per_second = Some(if (from..from + 2_100).contains(&now) { 210 } else { 20 });
        router.wall += if now == at { step } else { 0 };
        rig.run_to(now + 1);
    }
    match blocked_at(evidence(&rig), 100.0) {
        Some(at) if at <= from + 3_000 => Ok(()),
        blocked => Err(format!("blocked at {blocked:?}: {step} at {at}, from {from}, beside {others}")),
    }
}

#[test]
fn one_step_hides_no_flood_of_two_seconds() {
    for_each_seed(0..200, check_step_in_a_flood);
}
