//! What slack holds and what it costs, and the innocent traffic and floods that send the same turns.

use std::collections::VecDeque;

use floodwall_exporters::{Exporters, Settings};
use floodwall_flow::{Decoder, Format};
use floodwall_model::Time;

use crate::detector::{blocked_at, crossed_at, evidence};
use crate::mixes::for_each_seed;
use crate::piles::{even, replay};
use crate::rig::{Rig, START, instant};
use crate::world::{Kind, Trouble, World};

type Turns = Vec<(i64, i64, i64)>;

/// The turns of an agent that sends once a second, and at most `most` samples of each kind. `traffic` gives the samples a
/// second of the victim and of the others.
fn turns(traffic: impl Fn(i64) -> [i64; 2], most: impl Fn(i64) -> i64) -> Turns {
    let mut queued = [0; 2];
    let turn = |at: i64| {
        let [victim, others] = [0, 1].map(|kind| {
            queued[kind] += (at - 1_000..at).map(|now| traffic(now)[kind]).sum::<i64>() / 1_000;
            let sent = queued[kind].min(most(at));
            queued[kind] -= sent;
            sent
        });
        (at, victim, others)
    };
    (3_000..22_000).step_by(1_000).map(turn).collect()
}

/// So many samples a second in a stretch of time.
fn during(now: i64, from: i64, to: i64, rate: i64) -> i64 {
    if (from..to).contains(&now) { rate } else { 0 }
}

fn is_blocked(turns: Turns, worth: f64) -> bool {
    blocked_at(evidence(&replay(1, turns)), worth).is_some()
}

#[test]
fn every_sample_of_a_steady_agent_passed_inside_its_interval() {
    for_each_seed(0..40, |dice| {
        let kind = dice.pick(&[Kind::Sflow, Kind::Turns]);
        let world = World::draw(dice, kind, Trouble::None);
        let (rig, truth) = world.run(dice, true, |_| 15);
        // The detector's slice and the path's jitter are no part of the slack.
        let mut errors = rig.counted.iter().map(|it| (truth[it.number].end - it.end, it.slack, it.at));
        let outside = errors.find(|(error, slack, _)| {
            !(-i64::from(slack.early_ms) - 50..=i64::from(slack.late_ms) + 25).contains(error)
        });
        outside.map_or(Ok(()), |sample| Err(format!("{sample:?}: {world:?}")))
    });
}

#[test]
fn random_sampling_behind_turns_of_a_second_blocks_nobody() {
    for_each_seed(0..20, |dice| {
        let turn = |second: i64| {
            (second * 1_000, (0..1_000).filter(|_| dice.roll(0..1_000) < 15).count() as i64, 300)
        };
        if is_blocked((3..120).map(turn).collect(), 20.0) { Err("it was blocked".into()) } else { Ok(()) }
    });
}

#[test]
fn health_and_windows_give_the_slack() {
    let slack = |format, period, stamp_grain| {
        let mut rig = Rig::with(format, |router| (router.period, router.stamp_grain) = (period, stamp_grain));
        rig.run_to(25_000).assert_complete(10..20);
        [rig.health().slack_ms, rig.precisions[&15]]
    };
    assert_eq!(slack(Format::Sflow, 20, 1), [0; 2]);
    assert_eq!(slack(Format::Sflow, 750, 1), [750; 2]);
    assert_eq!(slack(Format::Ipfix, 20, 1), [0; 2]);
    assert!(matches!(slack(Format::Ipfix, 1_000, 1), [0, 999..=1_000]));
    assert_eq!(slack(Format::Ipfix, 20, 1_000), [1_000; 2]);
}

#[test]
fn a_burst_across_a_turn_equals_three_quarters_for_two_seconds_and_is_not_blocked() {
    let burst = turns(|now| [during(now, 14_500, 15_500, 600), 300], |_| i64::MAX);
    assert_eq!(burst, turns(|now| [during(now, 14_000, 16_000, 300), 300], |_| i64::MAX));
    assert!(!is_blocked(burst, 400.0));
}

#[test]
fn a_burst_after_an_empty_turn_equals_a_turn_that_was_held_over_and_is_not_blocked() {
    let others = |now| 370 - during(now, 13_000, 15_000, 370);
    let burst = turns(|now| [during(now, 14_000, 15_000, 600), others(now)], |_| i64::MAX);
    let held = |at| if at == 14_000 { 0 } else { i64::MAX };
    assert_eq!(burst, turns(|now| [during(now, 13_000, 15_000, 300), others(now)], held));
    assert!(!is_blocked(burst, 400.0));
    assert!(is_blocked(turns(|now| [during(now, 14_000, 15_000, 600), 370], |_| i64::MAX), 400.0));
}

#[test]
fn four_turns_that_are_held_over_equal_a_flood_of_two_seconds_which_is_blocked() {
    let others = |now| during(now, 0, 11_000, 370);
    let flood = turns(|now| [during(now, 15_000, 17_000, 900), others(now)], |_| i64::MAX);
    let held = |at| if (12_000..=15_000).contains(&at) { 0 } else { 900 };
    assert_eq!(flood, turns(|now| [during(now, 11_000, 17_000, 300), others(now)], held));
    assert!(is_blocked(flood, 400.0));
}

#[test]
fn two_turns_that_are_held_over_equal_a_steady_agents_flood_which_is_blocked() {
    let trickle = |now| during(now, 13_000, 15_000, 1);
    let victim =
        |now| trickle(now) + during(now, 15_000, 16_000, 898) + 300 - during(now, 13_000, 16_000, 300);
    let flood = turns(|now| [victim(now), 0], |_| i64::MAX);
    assert_eq!(flood, turns(|_| [300, 0], |at| if [14_000, 15_000].contains(&at) { 1 } else { i64::MAX }));
    assert!(is_blocked(flood, 400.0));
}

#[test]
fn a_queue_that_drains_with_no_pause_equals_a_flood_that_moves_to_its_host_and_is_blocked() {
    // The agent sends at most 1,200 samples a second, in order. Each is the victim's or not.
    let (mut queue, mut innocent) = (VecDeque::new(), Vec::new());
    for at in (3_000..22_000).step_by(1_000) {
        let others = if (9_000..=12_000).contains(&at) { 5 } else { 0 };
        queue.extend((0..300).flat_map(|_| (0..=others).map(|nth| nth == 0)));
        let sent: Vec<_> = queue.drain(..queue.len().min(1_200)).collect();
        let victims = sent.iter().filter(|is_victims| **is_victims).count() as i64;
        innocent.push((at, victims, sent.len() as i64 - victims));
    }
    let moving = |now| match now {
        8_000..14_000 => [200, 1_000],
        14_000..15_000 => [900, 0],
        _ => [300, 0],
    };
    assert_eq!(innocent, turns(moving, |_| i64::MAX));
    assert!(is_blocked(innocent, 400.0));
}

#[test]
fn a_flood_is_blocked_behind_an_agent_that_has_sent_only_counters_since_the_last() {
    for (timer, polls) in [(1_000, 300), (500, 1_000)] {
        for from in (14_030..22_000).step_by(370) {
            let sent = |at: i64, from: i64| {
                (at - from).clamp(0, 2_000) / 5 - (at - timer - from).clamp(0, 2_000) / 5
            };
            let turns =
                (3_000..28_000).step_by(timer as usize).map(|at| (at, sent(at, from), sent(at, 8_200)));
            let counters = (3_050..28_000).step_by(polls).map(|at| (at, 0, 0));
            let mut all: Vec<_> =
                turns.filter(|(_, victim, others)| victim + others > 0).chain(counters).collect();
            all.sort_unstable();
            assert!(is_blocked(all, 100.0), "the flood from {from}, on a timer of {timer} ms");
        }
    }
}

#[test]
fn a_flood_is_blocked_though_its_collector_restarts_between_two_turns() {
    for restart in (10_100..11_000).step_by(200) {
        let mut rig =
            Rig::with(Format::Sflow, |router| (router.period, router.packets, router.others) = (1_000, 0, 2));
        let roster = rig.run_to(restart).exporters.roster();
        rig.exporters =
            Exporters::new(Settings::default(), Decoder::default(), instant(restart), Time(START + restart));
        rig.exporters.inherit(&roster);
        rig.router().packets = 1;
        rig.run_to(restart + 2_000).router().packets = 0;
        assert!(blocked_at(evidence(rig.run_to(15_000)), 100.0).is_some(), "a restart at {restart}");
    }
}

#[test]
fn stalls_that_interrupt_a_drain_block_nobody() {
    for size in [600, 1_200] {
        let stalls = [12_000..12_300, 17_000..17_700, 18_000..18_700, 19_000..19_700, 20_000..20_700];
        let (mut waiting, mut allowed, mut turns) = (0, 0, Vec::new());
        for now in 3_000..32_000 {
            waiting += 6;
            allowed += if stalls.iter().any(|stall| stall.contains(&now)) { 0 } else { 9 };
            if waiting.min(allowed) >= size && !stalls.iter().any(|stall| stall.contains(&now)) {
                (waiting, allowed) = (waiting - size, 0);
                turns.push((now, size / 8, size - size / 8));
            }
        }
        assert_eq!(crossed_at(evidence(&replay(1, turns)), 1_000.0), None, "turns of {size}");
    }
}

#[test]
fn a_backlog_of_over_a_minute_is_counted_and_is_no_evidence() {
    let rig = replay(1, even(14, 300, 0).chain([(103_000, 27_000, 0)]));
    assert_eq!(rig.counted.len(), rig.truth.len());
    assert_eq!(crossed_at(evidence(&rig), 400.0), None);
}

#[test]
fn a_starved_agent_that_keeps_its_old_pace_equals_traffic_that_paused_and_its_flood_is_blocked() {
    // Each phase has its end, and the samples that leave in 10 ms. They are the starved agent's most, or the other's traffic.
    let [starved, paused] = [true, false].map(|is_starved| {
        let mut rig = Rig::with(Format::Sflow, |router| router.period = 10);
        for (end, each) in [(10_004, 10), (12_004, 0), (16_004, 10), (18_004, 20), (22_004, 10)] {
            let router = rig.router();
            (router.sending, router.most_at_once) = (each > 0, each);
            router.per_second = Some(if is_starved { 1_000 } else { 100 * each as i64 });
            rig.run_to(end);
        }
        rig
    });
    assert_eq!(starved.routers[0].exported, paused.routers[0].exported);
    assert!(blocked_at(evidence(&paused), 1_000.0 / 0.75).is_some());
}

#[test]
fn a_starved_agent_that_has_been_slower_than_usual_is_doubted_when_it_speeds_up() {
    for thin_for in (1_000..4_000).step_by(500) {
        let mut rig =
            Rig::with(Format::Sflow, |router| (router.period, router.per_second) = (10, Some(1_000)));
        rig.run_to(10_000).router().sending = false;
        let router = rig.run_to(12_000).router();
        (router.sending, router.most_at_once) = (true, 6);
        rig.run_to(12_000 + thin_for).router().most_at_once = 16;
        assert_eq!(crossed_at(evidence(rig.run_to(30_000)), 1_000.0 / 0.75), None, "thin for {thin_for} ms");
    }
}
