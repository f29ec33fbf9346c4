//! sFlow agents that send their samples in large turns, as pmacct does.

use floodwall_flow::Format;

use crate::detector::{blocked_at, crossed_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::Rig;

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
        let turns: [&[_]; 6] =
            [&[Some(1)], &[Some(180)], &[Some(1), Some(1)], &[Some(1), Some(550)], &[None], &[None, None]];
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
fn a_window_that_uneven_turns_have_filled_wrongly_is_partial() {
    for_each_seed(0..100, |dice| {
        let (from, others) = (dice.roll(10_000..11_000), dice.roll(2..30) as usize);
        let flood = from..from + dice.roll(500..6_000);
        let rig = play(dice, |now| (370, if flood.contains(&now) { others } else { 0 }), held(&[]));
        let count =
            |window| rig.counted.iter().filter(|it| it.is_for_victim && it.end / 1_000 == window).count();
        let wrong =
            (7..25).find(|window| rig.reasons(*window).is_empty() && count(*window).abs_diff(370) > 370 / 3);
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
