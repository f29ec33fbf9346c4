//! sFlow agents that send their samples in large turns, as pmacct does.

use floodwall_flow::Format;
use floodwall_model::Slack;

use crate::detector::{Evidence, blocked_at, crossed_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Rig, noise};

/// Plays an agent that sends each second, and whenever 600 samples have piled up. `traffic` gives the victim's samples
/// a second and the others' in 5 ms. `most` gives how many a turn of the timer may send, if it is not missed.
fn play(dice: &mut Dice, traffic: impl Fn(i64) -> (i64, usize), most: impl Fn(i64) -> Option<usize>) -> Rig {
    let (grain, phase) = (dice.pick(&[1, 1_000]), dice.roll(0..990));
    let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.grain) = (1, grain));
    let mut late = 0;
    for now in rig.now..30_000 {
        let waiting = rig.truth.len() - rig.router().exported.len();
        let (router, (victim, others)) = (rig.router(), traffic(now));
        let turn = most(now / 1_000).filter(|_| now % 1_000 == phase + late);
        (router.per_second, router.others) = (Some(victim), others);
        router.sending = turn.is_some() || (waiting >= 600 && others > 0);
        router.most_at_once = turn.unwrap_or(usize::MAX);
        late = if now % 1_000 == 999 { dice.roll(0..6) } else { late };
        rig.run_to(now + 1);
    }
    rig
}

fn check_innocent(rig: &Rig, load: f64) -> Result<(), String> {
    crossed_at(evidence(rig), 370.0 / load).map_or(Ok(()), |at| Err(format!("blocked at {at}")))
}

/// The turns from the fifteenth second on.
fn held(turns: &[Option<usize>]) -> impl Fn(i64) -> Option<usize> {
    move |second| turns.get((second - 15) as usize).copied().unwrap_or(Some(usize::MAX))
}

#[test]
fn turns_that_a_small_flood_brings_forward_do_not_get_its_neighbour_blocked() {
    for_each_seed(0..100, |dice| {
        let (from, others) = (dice.roll(10_000..11_000), dice.roll(2..12) as usize);
        let flood = from..from + dice.roll(500..6_000);
        check_innocent(
            &play(dice, |now| (370, if flood.contains(&now) { others } else { 0 }), held(&[])),
            0.85,
        )
    });
}

#[test]
fn samples_that_are_held_over_to_a_later_turn_block_nobody_and_their_windows_are_partial() {
    for_each_seed(0..100, |dice| {
        let turns: [&[_]; 5] = [&[Some(1)], &[Some(180)], &[Some(1), Some(550)], &[None], &[None, None]];
        let turns = dice.pick(&turns);
        let rig = play(dice, |_| (370, 0), held(turns));
        check_innocent(&rig, 0.75).map_err(|why| format!("{why}: {turns:?}"))?;
        rig.assert_complete(7..13);
        rig.assert_partial(15..17, "stall");
        rig.assert_complete(22..25);
        Ok(())
    });
}

#[test]
fn a_thin_turn_as_a_flood_begins_does_not_get_its_neighbour_blocked() {
    for_each_seed(0..100, |dice| {
        let (from, others) = (dice.roll(15_000..17_000), dice.roll(2..12) as usize);
        check_innocent(&play(dice, |now| (370, if now < from { 0 } else { others }), held(&[Some(1)])), 0.75)
    });
}

#[test]
fn a_short_flood_is_blocked_whatever_turns_it_brings_forward() {
    for_each_seed(0..200, |dice| {
        let (from, worth, others) =
            (dice.roll(10_000..11_000), dice.pick(&[100, 250, 500, 2_000]), dice.roll(0..3));
        let victim = |now| if (from..from + 2_000).contains(&now) { 2 * worth } else { 0 };
        let rig = play(dice, |now| (victim(now), others as usize), held(&[]));
        rig.assert_complete(7..9);
        rig.assert_complete(20..25);
        match blocked_at(evidence(&rig), worth as f64) {
            Some(at) if at < from + 3_000 => Ok(()),
            at => Err(format!("the flood from {from} at a worth of {worth} was blocked at {at:?}")),
        }
    });
}

#[test]
fn a_lasting_flood_after_a_thin_or_missed_turn_is_blocked() {
    for_each_seed(0..100, |dice| {
        let (from, turn) = (dice.roll(14_000..17_000), dice.pick(&[Some(1), None]));
        let rig = play(dice, |now| (if now < from { 370 } else { 1_000 }, 0), held(&[turn]));
        match blocked_at(evidence(&rig), 500.0) {
            Some(at) if (from..from.max(16_000) + 3_000).contains(&at) => Ok(()),
            at => Err(format!("the flood from {from} was blocked at {at:?}")),
        }
    });
}

#[test]
fn a_window_that_uneven_turns_have_filled_is_within_the_precision_that_it_states() {
    for_each_seed(0..100, |dice| {
        let (from, others) = (dice.roll(10_000..11_000), dice.roll(2..30) as usize);
        let flood = from..from + dice.roll(500..6_000);
        let rig = play(dice, |now| (370, if flood.contains(&now) { others } else { 0 }), held(&[]));
        let count =
            |window| rig.counted.iter().filter(|it| it.is_for_victim && it.end / 1_000 == window).count();
        assert!(rig.precisions.range(7..25).all(|(_, precision)| *precision <= 1_550));
        let is_off = |window| count(window).abs_diff(370) as i64 > 370 * rig.precisions[&window] / 1_000 + 1;
        let wrong = (7..25).find(|window| rig.reasons(*window).is_empty() && is_off(*window));
        wrong.map_or(Ok(()), |window| Err(format!("window {window} is complete with {}", count(window))))
    });
}

#[test]
fn a_flood_is_evidence_though_other_hosts_traffic_has_just_ended() {
    for_each_seed(0..100, |dice| {
        let (ended, from) = (15_000, dice.roll(16_000..17_000));
        let victim = |now| if (from..from + 2_000).contains(&now) { 410 } else { 0 };
        let others = |now| usize::from(now < ended || now % 100 < 5);
        let rig = play(dice, |now| (victim(now), others(now)), held(&[]));
        let flood = rig.counted.iter().filter(|it| it.is_for_victim);
        let doubted = flood.filter(|it| !it.is_evidence).count();
        if doubted <= 40 { Ok(()) } else { Err(format!("{doubted} samples from {from} on are no evidence")) }
    });
}

#[test]
fn a_short_flood_is_blocked_though_one_of_its_turns_is_missed() {
    for_each_seed(0..100, |dice| {
        let victim = |now| if (15_000..16_000).contains(&now) { 300 } else { 0 };
        let rig = play(dice, |now| (victim(now), usize::from(now % 10 < 5)), held(&[None]));
        blocked_at(evidence(&rig), 50.0).map(drop).ok_or("it was never blocked".into())
    });
}

#[test]
fn windows_are_complete_when_every_second_has_the_same_two_uneven_turns() {
    let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.per_second) = (1, Some(1_600)));
    for now in rig.now..30_000 {
        rig.router().sending = [300, 500].contains(&(now % 1_000));
        rig.run_to(now + 1);
    }
    rig.assert_complete(10..25);
}

/// Plays turns, each with its moment and its samples for the victim and for others.
pub(crate) fn replay(grain: i64, turns: impl IntoIterator<Item = (i64, i64, i64)>) -> Rig {
    let mut rig = Rig::with(Format::Sflow, |router| {
        (router.period, router.grain, router.sending, router.per_second) = (1, grain, false, Some(0));
    });
    for (at, victim, others) in turns {
        // Others are sampled at every fifth millisecond.
        rig.run_to(at - 5).router().others = others as usize;
        let router = rig.run_to(at).router();
        (router.others, router.per_second, router.sending) = (0, Some(victim * 1_000), true);
        let router = rig.run_to(at + 1).router();
        (router.per_second, router.sending) = (Some(0), false);
    }
    rig.run_to(rig.now + 5_000);
    rig
}

/// A turn in each second from the third to the one before `end`.
pub(crate) fn even(end: i64, victim: i64, others: i64) -> impl Iterator<Item = (i64, i64, i64)> {
    (3..end).map(move |second| (second * 1_000, victim, others))
}

#[test]
fn a_turn_that_is_held_over_does_not_block_a_host_that_has_just_begun() {
    for grain in [1, 1_000] {
        for (before, few) in [(370, 1), (100, 6)] {
            let held = [(14_000, few, 0), (15_000, 740 - few, 0), (16_000, 370, 0), (17_000, 370, 0)];
            check_innocent(&replay(grain, even(14, 0, before).chain(held)), 0.75).unwrap();
        }
    }
}

#[test]
fn a_short_flood_is_blocked_though_all_other_traffic_has_just_ended() {
    for first in [0, 300, 600, 1_000] {
        let flood = [(14_000, 0, 1), (15_000, first, 1), (16_000, 1_000, 1), (17_000, 1_000 - first, 1)];
        let at = blocked_at(evidence(&replay(1_000, even(14, 0, 370).chain(flood))), 500.0);
        assert!(at.is_some_and(|at| at < 17_100), "{first}: {at:?}");
    }
}

#[test]
fn a_first_turn_may_have_been_a_long_one() {
    for grain in [1, 1_000] {
        let turns = [(2_821, 303, 910), (2_929, 40, 134), (3_741, 300, 916), (3_929, 70, 210)];
        check_innocent(&replay(grain, turns), 0.75).unwrap();
    }
}

#[test]
fn a_turn_in_a_collectors_first_second_is_not_added_to_those_of_its_former_process() {
    let mut samples = evidence(&replay(1_000, [(700, 303, 303), (880, 67, 67), (1_700, 303, 303)]));
    samples.push(Evidence {
        slack: Slack { early_ms: 975, ..Slack::NONE },
        ..Evidence::exact(-120, -120, 0, 370)
    });
    assert_eq!(crossed_at(samples, 370.0 / 0.75), None);
}

#[test]
fn a_turn_that_a_short_pause_splits_takes_its_room() {
    for (first, pause) in [(0, 25), (6, 25), (30, 60), (100, 90)] {
        let turns = [(14_000, first, 0), (14_000 + pause, 370 - first, 0), (14_800, 296, 900)];
        check_innocent(&replay(1_000, even(14, 370, 0).chain(turns)), 0.75).unwrap();
    }
}

#[test]
fn a_turn_that_leaves_slowly_gets_no_more_room_than_one_that_leaves_at_once() {
    let slow = (0..10).map(|part| (13_800 + 8 * part, 30, 90));
    check_innocent(&replay(1_000, even(14, 370, 0).chain(slow)), 0.75).unwrap();
}

#[test]
fn windows_are_complete_when_traffic_varies_from_turn_to_turn() {
    let turns = (3..60).map(|second| (second * 1_000 + 300, 0, 200 + noise(second, 200)));
    replay(1, turns).assert_complete(10..58);
}

#[test]
fn a_turn_that_is_held_over_in_part_does_not_block_a_host_that_has_just_begun() {
    let held = [(14_000, 0, 100), (15_000, 640, 0), (16_000, 370, 0)];
    check_innocent(&replay(1_000, even(14, 0, 370).chain(held)), 0.75).unwrap();
}

#[test]
fn windows_are_complete_behind_three_uneven_turns_a_second() {
    let turns =
        |second: i64| [(200, 700), (400, 200), (500, 100)].map(|(at, all)| (second * 1_000 + at, 0, all));
    replay(1, (3..30).flat_map(turns)).assert_complete(10..25);
}

/// pmacct sends these turns by itself every few minutes, with no change in the traffic. `slack.rs` builds both sides.
fn is_blocked_after(before: i64, burst: i64) -> bool {
    let turns = [(14_000, 0, before), (15_000, burst, 0), (16_000, 0, 370), (17_000, 0, 370)];
    blocked_at(evidence(&replay(1_000, even(14, 0, 370).chain(turns))), 740.0 / 1.5).is_some()
}

#[test]
fn a_burst_is_blocked_if_it_is_more_than_a_turn_that_was_held_over() {
    assert!(is_blocked_after(370, 740) && is_blocked_after(1, 987));
}

#[test]
fn a_turn_that_was_held_over_equals_a_lull_and_a_burst_which_is_not_blocked() {
    assert!(!is_blocked_after(1, 740));
}

/// The agent sends `each` samples on a `timer`, but none for three seconds. Its next turn has `kept` of those.
fn after_a_stop(timer: i64, each: impl Fn(i64) -> i64, kept: i64, flood_after: i64) -> Option<i64> {
    let flood = |at: i64| (at - 33_000 - flood_after).clamp(0, 2_000) / 5;
    let turns = (3_000..42_000).step_by(timer as usize).filter(|at| !(30_001..33_000).contains(at));
    let turns =
        turns.map(|at| (at, flood(at) - flood(at - timer), if at == 33_000 { kept } else { each(at) }));
    blocked_at(evidence(&replay(1_000, turns)), 100.0)
}

/// The turns are as recorded of pmacct at 1 in 10 and at 1 in 1, and of Open vSwitch as another flood ended.
#[test]
fn a_short_flood_is_blocked_soon_after_a_stop_in_which_samples_were_lost() {
    for after in (0..2_000).step_by(450) {
        assert!(after_a_stop(200, |_| 120, 860, 1_500 + after).is_some());
        assert!(after_a_stop(1_000, |_| 600, 1_200, 3_500 + after).is_some());
        assert!(
            after_a_stop(20, |at| if (27_000..30_000).contains(&at) { 16 } else { 12 }, 30, 3_500 + after)
                .is_some()
        );
    }
}

/// These turns were recorded of a throttled pmacct, whose uptime stood still until it had sent the largest.
#[test]
fn an_agent_whose_uptime_has_lagged_may_still_be_behind_when_it_is_right_again() {
    let usual = |seconds: std::ops::Range<i64>| {
        seconds.flat_map(|second| {
            [(121, 480), (540, 1_212), (950, 1_212)].map(|(at, all)| (second * 1_000 + at, all))
        })
    };
    let throttled = [
        (35_121, 488),
        (35_527, 1_212),
        (35_942, 24),
        (36_940, 150),
        (37_140, 150),
        (37_340, 258),
        (37_540, 552),
    ];
    let draining =
        [(37_740, 60), (37_940, 4_609), (38_140, 12), (38_340, 1_176), (38_536, 1_743), (38_947, 1_211)];
    let mut rig = Rig::with(Format::Sflow, |router| {
        (router.period, router.grain, router.sending, router.per_second) = (1, 1_000, false, Some(0));
    });
    for (at, all) in usual(3..35).chain(throttled).chain(draining).chain(usual(39..43)) {
        let router = rig.run_to(at).router();
        router.uptime = 5_000_000 - 121 - if (35_121..38_000).contains(&at) { at - 35_121 } else { 0 };
        (router.per_second, router.sending) = (Some(all * 1_000), true);
        let router = rig.run_to(at + 1).router();
        (router.per_second, router.sending) = (Some(0), false);
    }
    assert_eq!(crossed_at(evidence(&rig), 2_904.0 / 0.75), None);
}

#[test]
fn the_windows_of_a_stop_are_partial_if_the_agent_comes_back_at_another_pace() {
    let turns = (3_000..30_000).step_by(20).filter(|at| !(12_000..15_000).contains(at));
    replay(1, turns.map(|at| (at, 0, if at < 12_000 { 12 } else { 6 }))).assert_partial(12..15, "stall");
}

#[test]
fn a_datagram_of_counters_between_two_turns_hides_no_flood() {
    for after in (50..1_000).step_by(20) {
        let flood = [(14_000, 200, 300), (14_000 + after, 0, 0), (15_000, 400, 300), (16_000, 200, 300)];
        let rig = replay(1, even(14, 0, 300).chain(flood).chain(even(22, 0, 300).skip(14)));
        assert!(blocked_at(evidence(&rig), 200.0).is_some(), "missed with counters after {after} ms");
        rig.assert_complete(13..18);
    }
}

#[test]
fn a_turn_with_only_counters_may_have_been_held_over() {
    for timer in [500, 750, 1_000] {
        let each = 370 * timer / 1_000;
        let turns =
            (4..30).map(|nth| (nth * timer, each * (1 + i64::from(nth == 21) - i64::from(nth == 20)), 0));
        check_innocent(&replay(1, turns), 0.75).unwrap();
    }
}

/// Turns at these moments, with 2,700 samples a second for others, and 40 for the victim in two seconds.
fn with_small_flood(moments: impl Iterator<Item = i64> + Clone, from: i64) -> Rig {
    let flood = |at: i64| (at - from).clamp(0, 2_000) / 25;
    let turns = moments.clone().zip(moments.skip(1));
    replay(1, turns.map(|(last, at)| (at, flood(at) - flood(last), (at - last) * 27 / 10)))
}

/// The turns of a captured sfprobe: two when its buffer is full, which come sooner as traffic rises, and one on its timer.
fn three_turns(phase: i64, sooner: i64) -> impl Iterator<Item = i64> + Clone {
    (3..20).flat_map(move |second| {
        let full = if second % 3 == 0 { 446 - sooner } else { 446 };
        [full, 2 * full, 1_000].map(|at| second * 1_000 + phase + at)
    })
}

fn check_small_flood(moments: impl Iterator<Item = i64> + Clone) {
    let rig = with_small_flood(moments, 11_000);
    let doubted = rig.counted.iter().filter(|it| it.is_for_victim && !it.is_evidence).count();
    assert!(doubted <= 4, "{doubted} of 80 samples are no evidence");
}

#[test]
fn a_small_flood_is_evidence_though_a_turn_comes_sooner_than_a_second_before() {
    for phase in [0, 300, 582, 800] {
        [40, 63, 75].into_iter().for_each(|sooner| check_small_flood(three_turns(phase, sooner)));
    }
}

#[test]
fn a_turn_that_comes_sooner_blocks_nobody_and_stays_in_its_second() {
    for (phase, sooner) in (0..1_000).step_by(40).flat_map(|phase| [63, 90, 140].map(|it| (phase, it))) {
        let turns = three_turns(phase, sooner).zip(three_turns(phase, sooner).skip(1));
        let rig = replay(1, turns.map(|(last, at)| (at, (at - last) * 37 / 100, at - last)));
        check_innocent(&rig, 0.85).unwrap_or_else(|why| panic!("{why}: {phase}, {sooner}"));
        for sample in rig.counted.iter().filter(|it| it.at > 7_000) {
            let passed = rig.truth[sample.number];
            assert!(sample.end / 1_000 == passed / 1_000 || passed % 1_000 >= 945, "{phase}, {sooner}");
        }
    }
}

#[test]
fn a_small_flood_is_evidence_though_a_turn_comes_sooner_and_near_a_seconds_end() {
    check_small_flood(three_turns(560, 75));
}

#[test]
fn a_flood_of_few_samples_is_blocked_in_an_agents_first_seconds() {
    for timer in [100, 250, 500, 1_000] {
        let rig = with_small_flood((3_000..8_000).step_by(timer), 3_000);
        assert!(blocked_at(evidence(&rig), 20.0).is_some(), "missed on a timer of {timer} ms");
    }
}

#[test]
fn a_burst_is_blocked_behind_a_quiet_agent_soon_after_another_flood() {
    for (timer, quiet) in [(250, 2), (250, 6), (500, 2), (500, 4), (1_000, 2)] {
        let burst = 14_000 + quiet * timer;
        let turns = (3_000..20_000).step_by(timer as usize).map(|at| {
            let victim = if (burst..burst + 1_000).contains(&at) { 300 * timer / 1_000 } else { 0 };
            (at, victim, if (12_000..14_000).contains(&at) { 400 * timer / 1_000 } else { 2 })
        });
        let at = blocked_at(evidence(&replay(1, turns)), 200.0);
        assert!(at.is_some(), "missed after {quiet} quiet turns of {timer} ms");
    }
}

#[test]
fn an_agent_that_is_held_up_in_the_middle_of_a_turn_blocks_nobody() {
    for timer in [250, 500, 1_000] {
        let each = 372 * timer / 1_000;
        for (sixths, hold) in (1..6).flat_map(|sixths| (170..2_400).step_by(100).map(move |it| (sixths, it)))
        {
            let (first, end) = (each * sixths / 6, 14_000 + hold);
            let dues = || (3_000..18_000).step_by(timer as usize).map(|at| (at, each, 0));
            let held = [(14_000, first, 0), (end, each - first + each * (hold / timer), 0)];
            let turns = dues().filter(|it| it.0 < 14_000).chain(held).chain(dues().filter(|it| it.0 > end));
            let at = crossed_at(evidence(&replay(1, turns)), 372.0 / 0.75);
            assert_eq!(at, None, "held for {hold} ms after {sixths} sixths of a turn of {timer} ms");
        }
    }
}

/// Another host's traffic ends, and 1.46 s later a flood begins. One of the turns around it is `late`.
fn is_blocked_after_a_dip(nth: i64, late: i64) -> bool {
    let others = |at: i64| at / 50 + (at - 6_000).clamp(0, 9_000) * 140 / 1_000;
    let flood = |at: i64| (at - 16_460).clamp(0, 2_020) * 404 / 1_000;
    let turn = |second: i64| {
        let (from, to) = (second * 1_000 - 1_000, second * 1_000);
        (to + late * i64::from(second == nth), flood(to) - flood(from), others(to) - others(from))
    };
    blocked_at(evidence(&replay(1, (4..24).map(turn))), 200.0).is_some()
}

#[test]
fn a_flood_after_a_dip_is_blocked_while_the_turns_are_steady() {
    for (nth, late) in (13..20).flat_map(|nth| [0, 50, 90].map(|late| (nth, late))) {
        assert!(is_blocked_after_a_dip(nth, late), "turn {nth} is {late} ms late");
    }
}
