//! An sFlow agent that stalls, and stamps its backlog with the time of catching up.

use std::ops::Range;

use floodwall_exporters::{Exporters, Settings};
use floodwall_flow::{Decoder, Format};
use floodwall_model::Time;

use crate::detector::{blocked_at, evidence, fullest};
use crate::rig::{Counted, Rig, START, instant};

/// Silent from 10.3 s for `stall` ms, and then sending at most `speed` times as much as usual.
fn stalled(grain: i64, stall: i64, speed: usize) -> Rig {
    let mut rig = Rig::with(Format::Sflow, |router| router.grain = grain);
    rig.run_to(10_300).router().sending = false;
    let router = rig.run_to(10_300 + stall).router();
    (router.sending, router.most_at_once) = (true, 4 * speed);
    rig
}

/// The most samples a second that a span surely holds, of those that came from `from` on.
fn most_in_a_second(rig: &Rig, from: i64) -> usize {
    let samples = rig.counted.iter().filter(|sample| sample.is_evidence && sample.at >= from);
    fullest(samples.map(Counted::evidence).collect()).0.ceil() as usize
}

#[test]
fn a_restamped_backlog_is_spread_over_its_stall_and_those_windows_are_partial() {
    let drains = [(300, 1_000), (500, 2), (500, 1_000), (1_000, 4), (3_000, 2), (3_000, 4), (3_000, 1_000)];
    for grain in [1, 1_000] {
        for (stall, speed) in drains.into_iter().chain([(8_000, 2), (8_000, 10), (30_000, 1_000)]) {
            println!("{stall} ms at {speed} times, grain {grain}");
            let mut rig = stalled(grain, stall, speed);
            rig.run_to(60_000).assert_innocent();
            rig.assert_never_silently_wrong(50);
            assert!(rig.counted.len() >= rig.truth.len() - 4);
            rig.assert_partial(10..11 + (300 + stall) / 1_000, "stalled");
            rig.assert_undisturbed(5..9);
            rig.assert_undisturbed(45..56);
        }
    }
}

#[test]
fn an_agent_that_stalls_again_and_again_never_looks_like_a_burst() {
    for (stall, between) in [(400, 100), (400, 700), (1_000, 300), (2_000, 1_000), (250, 2_000)] {
        println!("{stall} ms, then {between}");
        let mut rig = Rig::with(Format::Sflow, |_| ());
        for from in (8_000..30_000).step_by(stall + between) {
            rig.run_to(from).router().sending = false;
            rig.run_to(from + stall as i64).router().sending = true;
        }
        let (fullest, at) = rig.run_to(40_000).fullest_span();
        assert!(fullest * 0.9 <= 1.0, "{fullest} at {at}");
    }
}

#[test]
fn traffic_that_pauses_and_resumes_at_its_usual_rate_stays_where_it_is_stamped() {
    for pause in [300, 1_000, 3_000] {
        let mut rig = Rig::with(Format::Sflow, |_| ());
        let router = rig.run_to(10_300).router();
        (router.sending, router.sampling) = (false, false);
        router.forget_cache();
        rig.truth.truncate(rig.counted.len());
        let router = rig.run_to(10_300 + pause).router();
        (router.sending, router.sampling) = (true, true);
        rig.run_to(25_000).assert_sound();
        let stop = if pause > 1_000 { 10..14 } else { 10..10 };
        rig.assert_complete(5..stop.start);
        rig.assert_partial(stop.clone(), "stalled");
        rig.assert_complete(stop.end..21);
        assert!(rig.counted.iter().all(|flow| flow.at < 10_000 || flow.at - flow.end <= 25));
    }
}

#[test]
fn a_flood_from_an_agent_that_has_not_been_silent_is_neither_moved_nor_delayed() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    rig.run_to(10_300).router().packets = 20;
    rig.run_to(16_000).assert_undisturbed(5..13);
    let flood = rig.counted.iter().filter(|flow| flow.at > 10_000);
    assert!(flood.into_iter().all(|flow| flow.start == flow.end && flow.at - rig.truth[flow.number] <= 25));
}

#[test]
fn datagrams_that_were_lost_are_no_stall_even_if_the_traffic_has_grown_since() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    let is_lost = |sent| (10_000..14_000).contains(&sent) || (14_020..40_000).contains(&sent);
    rig.network(move |sent| if is_lost(sent) { vec![] } else { vec![1] });
    rig.run_to(30_000).router().packets = 2;
    rig.run_to(60_000).assert_complete(42..56);
}

/// The fullest span of one steady destination, on an agent whose other traffic comes as `others` says.
fn fullest_among_others(stall: Range<i64>, period: i64, others: impl Fn(i64) -> usize) -> f64 {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = period);
    for now in (500..stall.end + 4_000).step_by(10) {
        let router = rig.run_to(now).router();
        (router.others, router.sending) = (others(now), !stall.contains(&now));
    }
    rig.counted.retain(|flow| flow.is_for_victim);
    rig.fullest_span().0
}

#[test]
fn a_backlog_does_not_inflate_a_steady_destination_whose_neighbours_pause() {
    let others = |now: i64| if (now + 50) % 1_000 < 110 { 0 } else { 13 };
    let mut worst = 0.0f64;
    for length in [100, 150, 200, 500, 1_000, 2_000] {
        for from in (6_000..7_000).step_by(100).chain([6_920, 6_950, 6_980]) {
            let fullest = fullest_among_others(from..from + length, 10, others);
            println!("{length} ms from {from}: {fullest:.3}");
            worst = worst.max(fullest);
        }
    }
    assert!(worst <= 1.11, "{worst}");
}

#[test]
fn a_backlog_that_came_at_once_is_over_though_traffic_dipped_during_the_stall() {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = 10);
    for now in (500..10_000).step_by(10) {
        let router = rig.run_to(now).router();
        router.others = if (now + 50) % 1_000 < 110 { 0 } else { 13 };
        router.sending = !(6_940..7_150).contains(&now);
    }
    let last = |is_doubted: fn(&&Counted) -> bool| rig.counted.iter().rfind(is_doubted).map(|flow| flow.at);
    assert!(last(|flow| flow.slack.late_ms > 0) < Some(8_150), "a sample was moved");
    assert!(last(|flow| flow.slack.ms() > 0).is_some_and(|at| at < 8_300));
}

#[test]
fn traffic_that_grows_after_a_backlog_does_not_push_a_steady_destination_into_the_stall() {
    for length in [200, 1_000, 3_000] {
        let stall = 6_300..6_300 + length;
        let fullest = fullest_among_others(stall.clone(), 10, |now| if now < stall.end { 9 } else { 14 });
        println!("{length} ms: {fullest:.3}");
        assert!(fullest <= 1.11);
    }
}

#[test]
fn a_short_stall_is_no_burst_however_fast_it_drains() {
    let mut worst = 0.0f64;
    for grain in [1, 1_000] {
        for stall in (60..=260).step_by(20) {
            for speed in [2, 4, 1_000] {
                let fullest = stalled(grain, stall, speed).run_to(14_000).fullest_span().0;
                println!("{stall} ms at {speed} times, grain {grain}: {fullest:.3}");
                worst = worst.max(fullest);
            }
        }
    }
    assert!(worst <= 1.11, "{worst}");
}

#[test]
fn an_agent_on_a_timer_that_misses_some_turns_is_no_burst() {
    for period in [50, 100, 250] {
        for missed in [1, 2, 4] {
            let fullest = fullest_among_others(8_000..8_000 + missed * period, period, |_| 4);
            println!("{missed} of {period} ms: {fullest:.3}");
            assert!(fullest * 0.75 <= 1.0);
        }
    }
}

#[test]
fn a_short_stall_inside_one_window_leaves_it_complete() {
    let mut rig = stalled(1, 160, 1_000);
    rig.run_to(16_000).assert_undisturbed(5..13);
    assert!(rig.counted.iter().all(|flow| flow.start / 1_000 == flow.end / 1_000));
}

#[test]
fn a_short_stall_across_an_edge_is_no_burst_and_costs_its_windows_only_if_it_must() {
    for before in (20..=200).step_by(20) {
        for speed in [2, 1_000] {
            let mut rig = Rig::with(Format::Sflow, |_| ());
            rig.run_to(10_000 - before).router().sending = false;
            let router = rig.run_to(10_040).router();
            (router.sending, router.most_at_once) = (true, 4 * speed);
            rig.run_to(16_000).assert_innocent();
            if before <= 140 {
                rig.assert_undisturbed(5..13);
                assert!(rig.counted.iter().all(|flow| flow.at < 10_000 || flow.start >= 10_000));
            }
        }
    }
}

#[test]
fn a_datagram_that_was_sent_before_a_stall_and_overtaken_is_no_part_of_its_backlog() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    rig.network(|sent| vec![if (10_860..10_900).contains(&sent) { 11_065 - sent } else { 1 }]);
    rig.run_to(10_920).router().sending = false;
    rig.run_to(11_050).router().sending = true;
    rig.run_to(15_000);
    let before = rig.counted.iter().filter(|flow| rig.truth[flow.number] < 10_850 + 20);
    assert!(before.into_iter().all(|flow| flow.start == flow.end && flow.end <= 10_920));
}

#[test]
fn an_agent_that_pauses_around_each_windows_edge_has_complete_windows_and_no_sample_spread_across_one() {
    for drift_ppm in [-200, 200] {
        let mut rig = Rig::with(Format::Sflow, |router| (router.drift_ppm, router.period) = (drift_ppm, 5));
        for edge in (8_000..60_000).step_by(1_000) {
            rig.run_to(edge - 45).router().sending = false;
            rig.run_to(edge + 55).router().sending = true;
        }
        rig.run_to(65_000).assert_complete(5..60);

        for flow in &rig.counted {
            assert_eq!(flow.start.div_euclid(1000), flow.end.div_euclid(1000), "{drift_ppm} ppm");
        }
    }
}

#[test]
fn short_stalls_that_are_each_made_up_just_before_the_next_leave_windows_complete() {
    let mut rig = Rig::with(Format::Sflow, |router| (router.packets, router.period) = (10, 10));
    rig.router().most_at_once = 23;
    for edge in (8_000..20_000).step_by(1_000) {
        rig.run_to(edge - 40).router().sending = false;
        rig.run_to(edge + 70).router().sending = true;
    }
    rig.run_to(25_000).assert_complete(5..20);
    rig.assert_complete_windows_keep_the_bound();
}

#[test]
fn a_small_correction_does_not_put_one_more_turn_of_a_timer_into_a_span() {
    for period in [125, 200, 250, 500, 1_000] {
        for delay in 8..58 {
            let mut rig = Rig::with(Format::Sflow, |router| router.period = period);
            rig.network(move |sent| vec![if sent < 6_000 { delay } else { delay - 7 }]);
            rig.run_to(10_000).time_step = -4;
            rig.run_to(15_000).assert_no_burst();
            let withheld = rig.counted.iter().filter(|flow| !flow.is_evidence).count() as i64;
            assert!(withheld * 5 <= 2 * period, "{withheld} samples, with turns of {period} ms");
        }
    }
}

#[test]
fn a_clock_that_is_set_back_during_a_stall_hides_none_of_what_is_owed() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    rig.run_to(10_300).router().sending = false;
    let router = rig.run_to(13_300).router();
    (router.sending, router.most_at_once, router.uptime) = (true, 8, router.uptime - 2_500);
    rig.run_to(20_000).assert_no_burst();
}

#[test]
fn a_backlog_that_comes_at_once_is_no_burst_though_the_uptime_stood_still() {
    for stall in [300, 1_000, 3_000] {
        let mut rig = stalled(1, stall, 1_000);
        rig.router().uptime -= stall;
        rig.run_to(20_000).assert_innocent();
    }
}

#[test]
fn a_silence_that_was_never_made_up_does_not_lower_the_usual_pace() {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = 10);
    for now in (500..30_000).step_by(10) {
        let router = rig.run_to(now).router();
        router.others = if now % 1_000 < 300 { 0 } else { 13 };
        router.uptime += if now == 12_090 { 930 } else { 0 };
        (router.sending, router.most_at_once) =
            (!(13_170..15_390).contains(&now), if now < 13_170 { usize::MAX } else { 35 });
    }
    rig.counted.retain(|flow| flow.is_for_victim);
    rig.assert_no_burst();
}

#[test]
fn a_short_stall_that_ends_on_a_windows_edge_is_no_burst_whichever_side_the_chart_puts_it() {
    for delay in 2..12 {
        for end in 8_990..9_002 {
            let mut rig = Rig::with(Format::Sflow, |router| router.period = 1);
            rig.network(move |sent| vec![if sent < 8_750 { delay } else { 1 }]);
            rig.run_to(end - 220).router().sending = false;
            rig.run_to(end).router().sending = true;
            rig.run_to(11_000).assert_no_burst();
        }
    }
}

#[test]
fn a_second_stall_soon_after_a_backlog_that_came_at_once_is_no_flood() {
    let mut rig = stalled(1, 2_500, 1_000);
    rig.run_to(13_100).router().sending = false;
    rig.run_to(14_300).router().sending = true;
    rig.run_to(18_000).assert_no_burst();
}

#[test]
fn jitter_on_the_path_does_not_hide_a_stall_behind_a_longer_usual_pause() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    rig.network(|sent| vec![1 + (130 - sent % 500).max(0)]);
    rig.run_to(10_200).router().sending = false;
    rig.run_to(10_360).router().sending = true;
    rig.run_to(15_000).assert_no_burst();
}

#[test]
fn a_flood_that_ends_a_real_silence_is_blocked_once_no_innocent_backlog_could_send_the_same() {
    for (silence, host) in [(1_000, 0), (4_700, 0), (4_700, 1), (19_700, 0)] {
        let mut rig = Rig::with(Format::Sflow, |_| ());
        let router = rig.run_to(10_300).router();
        (router.sending, router.sampling) = (false, false);
        let router = rig.run_to(10_300 + silence).router();
        (router.sending, router.sampling, router.packets, router.head.victim) = (true, true, 3, host);
        // This is twice a limit of 300, so 225 a second since the silence began would have been innocent.
        assert!(most_in_a_second(rig.run_to(10_300 + silence * 8 / 5), 10_300) <= 300);
        assert!(most_in_a_second(rig.run_to(11_300 + 2 * silence), 10_300) > 300);
    }
}

#[test]
fn a_flood_inside_a_stall_is_judged_as_spread_evenly_over_it() {
    for (packets, is_blocked) in [(2, false), (5, true)] {
        let mut rig = Rig::with(Format::Sflow, |_| ());
        rig.run_to(10_000).router().sending = false;
        rig.run_to(11_000).router().packets = packets;
        rig.run_to(12_000).router().packets = 1;
        rig.run_to(13_000).router().sending = true;
        assert_eq!(blocked_at(evidence(rig.run_to(13_100)), 300.0).is_some(), is_blocked);
    }
}

#[test]
fn a_flood_that_begins_late_in_a_slow_drain_is_blocked_within_the_length_of_its_stall() {
    let mut rig = Rig::with(Format::Sflow, |_| ());
    rig.run_to(10_000).router().sending = false;
    let router = rig.run_to(18_000).router();
    (router.sending, router.most_at_once) = (true, 5);
    let router = rig.run_to(28_000).router();
    (router.packets, router.most_at_once) = (3, 12);
    assert!(most_in_a_second(rig.run_to(36_000), 28_000) > 300);
}

#[test]
fn short_pauses_that_recur_become_an_agents_habit_and_cost_no_window_and_no_burst() {
    for from in (12_000..13_000).step_by(170) {
        let mut rig = Rig::with(Format::Sflow, |router| router.period = 5);
        for now in 430..20_000 {
            let router = rig.run_to(now).router();
            router.sending = (55..945).contains(&(now % 1_000)) && !(300..410).contains(&(now % 1_000));
            router.per_second = Some(if (from..from + 1_000).contains(&now) { 1_200 } else { 200 });
        }
        rig.assert_undisturbed(5..16);
        assert!(
            rig.counted.iter().all(|flow| flow.start == flow.end && (flow.is_evidence || flow.at < 6_000))
        );
        assert!(blocked_at(evidence(&rig), 800.0).is_some());
    }
}

#[test]
fn a_burst_that_begins_just_after_a_pause_of_a_tenth_of_a_second_loses_no_evidence() {
    for period in [5, 20, 50] {
        let mut rig = Rig::with(Format::Sflow, |router| router.period = period);
        rig.run_to(9_945).router().sending = false;
        let router = rig.run_to(10_055).router();
        (router.sending, router.packets) = (true, 3);
        rig.run_to(11_055).router().packets = 1;
        assert!(rig.run_to(16_000).counted.iter().all(|flow| flow.is_evidence));
        rig.assert_undisturbed(5..12);
    }
}

#[test]
fn a_short_pause_in_every_second_does_not_keep_a_stall_from_ending() {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = 5);
    rig.run_to(10_000).router().sampling = false;
    rig.router().sending = false;
    for second in (14_000..40_000).step_by(1_000) {
        for (at, is_on) in [(second + 55, true), (second + 945, false)] {
            let router = rig.run_to(at).router();
            (router.sampling, router.sending) = (is_on, is_on);
        }
    }
    rig.assert_undisturbed(18..34);
}

/// Sends at most `speed` percent of what it samples from 13 s on, in bursts `every` ms, after a silence of three seconds.
fn throttled(speed: usize, every: i64, rate: impl Fn(i64) -> i64) -> Rig {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = 10);
    let mut is_behind = true;
    for now in (500..40_000).step_by(10) {
        let is_throttled = now >= 13_000 && is_behind;
        let (router, before) = (rig.router(), rate(now));
        let (sent, most) = (router.exported.len(), (before * every) as usize * speed / 100_000);
        (router.per_second, router.most_at_once) =
            (Some(before), if is_throttled { most } else { usize::MAX });
        router.sending = now < 10_000 || (now >= 13_000 && (!is_throttled || now % every == 0));
        let is_sending = router.sending;
        let sent = rig.run_to(now + 10).router().exported.len() - sent;
        is_behind &= !(is_throttled && is_sending && sent < most);
    }
    rig
}

#[test]
fn a_throttled_agent_that_sends_in_bursts_is_no_flood() {
    for (speed, every) in [(125, 200), (125, 500), (200, 200), (200, 500), (400, 500)] {
        throttled(speed, every, |_| 200).assert_innocent();
    }
}

#[test]
fn a_flood_late_in_a_long_drain_in_bursts_is_blocked_once_the_bursts_end() {
    for every in [200, 500] {
        let rig = throttled(125, every, |now| if now < 22_000 { 200 } else { 1_000 });
        let at = blocked_at(evidence(&rig), 760.0);
        assert!(at.is_some_and(|at| at < 28_000), "{at:?}, in bursts every {every} ms");
    }
}

#[test]
fn a_backlog_is_no_burst_though_the_collector_restarted_just_before_its_stall_or_in_it() {
    for restart in [10_250, 10_400, 12_000, 12_800] {
        let mut rig = Rig::with(Format::Sflow, |_| ());
        for now in 430..20_000 {
            if now == restart {
                let (roster, time) = (rig.exporters.roster(), Time(START + now));
                rig.exporters = Exporters::new(Settings::default(), Decoder::default(), instant(now), time);
                rig.exporters.inherit(&roster);
            }
            let router = rig.run_to(now + 1).router();
            (router.sending, router.most_at_once) = (!(10_300..13_300).contains(&now), 16);
        }
        rig.assert_innocent();
    }
}

#[test]
fn an_agent_whose_traffic_ends_in_a_stall_has_complete_windows_again() {
    for (period, complete_from) in [(20, 20), (2_000, 70)] {
        let mut rig = Rig::with(Format::Sflow, |_| ());
        let router = rig.run_to(10_000).router();
        (router.sending, router.sampling) = (false, false);
        let router = rig.run_to(11_000).router();
        (router.sending, router.period) = (true, period);
        rig.run_to(90_000).assert_complete(complete_from..80);
    }
}

#[test]
fn a_flood_that_begins_as_a_backlog_ends_is_all_evidence_once_the_slowest_drain_would_be_over() {
    let rig = throttled(200, 10, |now| if now < 16_100 { 200 } else { 1_000 });
    assert!(rig.counted.iter().filter(|flow| flow.at > 25_500).all(|flow| flow.is_evidence));
    rig.assert_complete(27..36);
}

#[test]
fn a_backlog_in_bursts_is_no_flood_though_the_uptime_stood_still_and_other_traffic_swings() {
    for from in (9_000..10_000).step_by(110) {
        let mut rig = Rig::with(Format::Sflow, |router| router.period = 10);
        for now in (500..20_000).step_by(10) {
            let router = rig.run_to(now).router();
            router.others = if now % 1_000 < 300 { 0 } else { 3 };
            router.uptime -= if (from..from + 2_700).contains(&now) { 10 } else { 0 };
            router.sending = now < from || (now >= from + 2_700 && (now - from) % 200 == 100);
            router.most_at_once = (200 + 200 * router.others) * 2 / 5;
        }
        rig.counted.retain(|flow| flow.is_for_victim);
        rig.assert_innocent();
    }
}

#[test]
fn windows_are_complete_after_a_silence_in_which_traffic_has_halved() {
    let mut rig = Rig::with(Format::Sflow, |router| router.packets = 2);
    let router = rig.run_to(10_000).router();
    (router.sending, router.sampling) = (false, false);
    let router = rig.run_to(18_000).router();
    (router.sending, router.sampling, router.packets) = (true, true, 1);
    rig.run_to(40_000).assert_undisturbed(19..35);
}

/// The collector loses all from 11 s to 15 s. The agent has 200 samples a second until 12 s, and `then` so many.
fn unheard(then: i64, stalls: bool) -> Rig {
    let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.most_at_once) = (10, 20));
    rig.network(|sent| if (11_000..15_000).contains(&sent) { vec![] } else { vec![1] });
    let router = rig.run_to(12_000).router();
    (router.sending, router.per_second) = (!stalls, Some(then));
    rig.run_to(15_000).exporters.handle_hole(crate::rig::instant(11_000)..crate::rig::instant(15_000));
    rig.run_to(15_100).router().sending = true;
    rig
}

#[test]
fn a_stall_that_begins_while_the_collector_does_not_listen_blocks_nobody() {
    unheard(200, true).run_to(25_000).assert_innocent();
}

#[test]
fn traffic_that_falls_while_the_collector_does_not_listen_is_no_stall() {
    let mut rig = unheard(50, false);
    rig.run_to(17_000).router().per_second = Some(400);
    let flood = rig.run_to(19_000).counted.iter().filter(|flow| flow.at > 17_000);
    assert!(flood.into_iter().all(|flow| flow.is_evidence && flow.slack.cautious().ms() < 50));
}
