//! Steady sFlow agents whose traffic rises and falls, and whose timers jitter.

use floodwall_flow::Format;

use crate::detector::{Evidence, blocked_at, crossed_at, evidence};
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::Rig;

/// Plays an agent that sends when it has eight samples, or when the oldest has waited `hold`. `traffic` gives the samples a
/// second of the victim, which are evenly paced, and of the others, which come at random. It also gives the sampling rate.
fn play(dice: &mut Dice, hold: i64, end: i64, traffic: impl Fn(i64) -> (i64, i64, u32)) -> Rig {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = 1);
    let mut waiting_since = None;
    for now in rig.now..end {
        let (victim, others, rate) = traffic(now);
        let waiting = rig.truth.len() - rig.router().exported.len();
        waiting_since = waiting_since.or(Some(now)).filter(|_| waiting > 0);
        let router = rig.router();
        (router.per_second, router.head.rate) = (Some(victim), rate);
        router.others = ((others * 5 + dice.roll(0..1_000)) / 1_000) as usize;
        router.sending = waiting >= 8 || waiting_since.take_if(|since| now - *since >= hold).is_some();
        waiting_since = waiting_since.filter(|_| !router.sending);
        rig.run_to(now + 1);
    }
    rig
}

fn check_burst(rig: &Rig, worth: i64, from: i64) -> Result<(), String> {
    let at = blocked_at(evidence(rig), worth as f64);
    if at.is_none_or(|at| at > from + 5_000) {
        return Err(format!("the flood from {from} at a worth of {worth} was blocked at {at:?}"));
    }
    let partial = (6..rig.now / 1_000 - 5).find(|window| !rig.reasons(*window).is_empty());
    partial.map_or(Ok(()), |window| Err(format!("window {window} is {:?}", rig.reasons(window))))
}

#[test]
fn the_end_of_one_flood_is_no_stall_and_does_not_hide_the_next() {
    for_each_seed(0..100, check_flood_after_flood);
}

#[test]
fn an_agents_next_flood_is_blocked_though_it_holds_thin_traffic_back() {
    for_each_seed([1_541, 1_697, 1_724, 1_849].into_iter(), check_flood_after_flood);
}

pub(crate) fn check_flood_after_flood(dice: &mut Dice) -> Result<(), String> {
    let (hold, usual, first) =
        (dice.pick(&[20, 100, 250]), dice.pick(&[10, 40, 200]), dice.pick(&[300, 1_000, 4_000]));
    let (end, worth) = (dice.roll(10_000..18_000), dice.pick(&[25, 200]));
    let from = end + dice.roll(1_500..6_000);
    let rig = play(dice, hold, from + 15_000, |now| {
        let victim = if (from..from + 2_000).contains(&now) { 2 * worth } else { 0 };
        (victim, usual + if (8_000..end).contains(&now) { first } else { 0 }, 1_000)
    });
    check_burst(&rig, worth, from).map_err(|why| format!("{why}: {first} to {usual} at {end}, held {hold}"))
}

#[test]
fn an_agent_that_begins_to_sample_more_sparsely_has_not_stalled() {
    for_each_seed(0..60, |dice| {
        let (hold, factor, change) =
            (dice.pick(&[100, 250]), dice.pick(&[2, 8, 32]), dice.roll(10_000..11_000));
        let from = change + dice.roll(0..2_000);
        let rig = play(dice, hold, from + 12_000, |now| {
            let factor = if now < change { 1 } else { factor };
            (if (from..from + 2_000).contains(&now) { 50 } else { 0 }, 400 / factor, 1_000 * factor as u32)
        });
        check_burst(&rig, 25, from).map_err(|why| format!("{why}: {factor} times at {change}, held {hold}"))
    });
}

/// Sends on a timer whose turns are each up to `jitter` late.
fn on_a_timer(dice: &mut Dice, rate: impl Fn(i64) -> i64) -> (Rig, String) {
    let (period, jitter) = (dice.pick(&[200, 250, 500, 995, 1_000]), dice.pick(&[3, 16, 40]));
    let grain = dice.pick(&[1, 1, 1_000]);
    let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.grain) = (1, grain));
    let (mut timer, mut late) = (rig.now + dice.roll(0..period), 0);
    for now in rig.now..40_000 {
        let router = rig.router();
        (router.per_second, router.sending) = (Some(rate(now)), now >= timer + late);
        if router.sending {
            (timer, late) = (timer + period, dice.roll(0..jitter));
        }
        rig.run_to(now + 1);
    }
    (rig, format!("every {period} ms within {jitter}, grain {grain}"))
}

#[test]
fn a_timers_jitter_does_not_get_even_traffic_blocked() {
    for_each_seed(0..100, |dice| {
        let (rig, what) = on_a_timer(dice, |now| if now < 6_000 { 20 } else { 200 });
        let at = crossed_at(evidence(&rig), 200.0 / 0.899);
        at.map_or(Ok(()), |at| Err(format!("blocked at {at}: {what}")))
    });
}

#[test]
fn a_timers_jitter_does_not_hide_a_flood() {
    for_each_seed(0..100, |dice| {
        let from = dice.roll(10_000..20_000);
        let (rig, what) = on_a_timer(dice, |now| if (from..from + 2_000).contains(&now) { 200 } else { 10 });
        check_burst(&rig, 100, from).map_err(|why| format!("{why}: {what}"))
    });
}

#[test]
fn traffic_that_rises_between_an_agents_usual_pauses_stays_in_its_own_windows() {
    for_each_seed(0..60, |dice| {
        let (ramp, longer, jitter) = (dice.roll(2_000..3_000), dice.roll(5..30), dice.pick(&[1, 4, 12]));
        let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.sending) = (1, false));
        let mut due = 0;
        for slot in 100..2_400 {
            let (second, turn) = (slot / 100, slot % 100);
            let offset = (turn * 84 / 10).max(if second == 13 { longer } else { 0 }) + dice.roll(0..jitter);
            rig.router().per_second = Some(0);
            let at = rig.now.max(second * 1_000 + 65 + offset);
            due += 1_500 + 330 * (slot * 10 - 7_000).clamp(0, ramp) / ramp;
            let router = rig.run_to(at).router();
            (router.per_second, router.sending, due) = (Some(due / 100 * 1_000), true, due % 100);
            rig.run_to(at + 1).router().sending = false;
        }
        let moved = rig
            .counted
            .iter()
            .find(|flow| flow.at > 6_000 && flow.start / 1_000 != rig.truth[flow.number] / 1_000);
        let partial = (6..20).find(|window| !rig.reasons(*window).is_empty());
        match (moved, partial) {
            (None, None) => Ok(()),
            _ => Err(format!("{:?} was moved, and window {partial:?} is partial", moved.map(|flow| flow.at))),
        }
    });
}

#[test]
fn a_timer_that_quickens_in_a_flood_does_not_get_its_neighbour_blocked() {
    for (grain, quick) in [(1, 200), (1_000, 200), (1_000, 50)] {
        let mut rig = Rig::with(Format::Sflow, |router| (router.period, router.grain) = (1_000, grain));
        let router = rig.run_to(15_100).router();
        (router.period, router.others) = (quick, 10);
        assert_eq!(crossed_at(evidence(rig.run_to(20_000)), 200.0 / 0.75), None);
        rig.router().packets = 3;
        assert!(blocked_at(evidence(rig.run_to(22_000)), 300.0).is_some());
    }
}

#[test]
fn a_large_burst_after_an_agents_usual_pause_is_blocked() {
    for_each_seed(0..60, |dice| {
        let (usual, worth, from) =
            (dice.pick(&[1, 2, 4]), dice.pick(&[2_000, 5_000]), dice.roll(10_000..14_000));
        let rig = play(dice, 20, from + 8_000, |now| {
            (if (from..from + 1_000).contains(&now) { worth * 3 / 2 } else { usual }, 0, 100)
        });
        check_burst(&rig, worth, from).map_err(|why| format!("{why}: over {usual}"))
    });
}

#[test]
fn a_lasting_flood_is_blocked_in_time_after_a_stop_whose_backlog_comes_at_once() {
    check_flood_after_a_stop(false);
}

#[test]
#[should_panic(expected = "late by")]
fn known_issue_a_lasting_flood_after_a_stop_whose_backlog_is_lost_is_blocked_in_time() {
    check_flood_after_a_stop(true);
}

/// A block is owed a second after the proof, and the stop may add its length.
fn check_flood_after_a_stop(is_lost: bool) {
    let mut late = Vec::new();
    for (stop, rate) in [1_000, 3_000].into_iter().flat_map(|stop| [220, 260, 400].map(|rate| (stop, rate))) {
        let mut rig = Rig::with(Format::Sflow, |router| (router.per_second, router.others) = (Some(0), 1));
        rig.run_to(10_000).router().sending = false;
        let router = rig.run_to(10_000 + stop).router();
        if is_lost {
            router.forget_cache();
        }
        (router.sending, router.per_second) = (true, Some(rate));
        let heard = evidence(rig.run_to(60_000));
        let exact = heard.iter().map(|it| Evidence::exact(it.at, it.at, it.at, 1)).collect();
        let by = blocked_at(heard, 200.0).unwrap() - blocked_at(exact, 200.0).unwrap() - 1_000 - stop;
        late.extend((by > 0).then_some((stop, rate, by)));
    }
    assert!(late.is_empty(), "late by {late:?}");
}
