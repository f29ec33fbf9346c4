//! A faultless sFlow agent whose whole traffic comes in pulses.

use std::ops::Range;

use floodwall_flow::Format;

use crate::detector::blocked_at;
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Counted, Rig, Router};
use crate::wire::{Head, Item, VICTIM, encode};

const FROM: i64 = 10_000;

/// A host's number, its samples in a second, and when it has them.
type Stream = (i64, i64, Range<i64>);

/// The agent sends at each tick of its `timer`, and has counters at some phase of every so many milliseconds.
fn play(streams: &[Stream], timer: i64, (every, phase): (i64, i64)) -> Rig {
    let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Sflow));
    let end = streams.iter().map(|(.., during)| during.end).max().unwrap_or(0) + 4_000;
    for now in (500..end).step_by(timer as usize) {
        let mut items = Vec::new();
        for (host, rate, during) in streams.iter().filter(|(.., during)| during.contains(&now)) {
            let until = |time: i64| ((time - during.start) * rate + host * 137) / 1_000;
            items.extend((until(now)..until(now + timer)).map(|_| Item::single(now, *host as u64, 0)));
        }
        let counters = ((now + phase) % every < timer).then_some(&[][..]);
        for items in items.chunks(8).chain(counters) {
            let head = Head { uptime_ms: (router.uptime + now) as u32, ..router.head };
            rig.run_to(now).inject(router.source, encode(Format::Sflow, &head, items));
            router.count_sent(1);
        }
    }
    rig.run_to(end);
    rig
}

/// Whether a flood is blocked within three seconds, at a worth of 100.
fn is_blocked(rig: &Rig, (host, _, during): &Stream) -> bool {
    let is_own = |it: &&Counted| i64::from(it.host - VICTIM as u16) == *host && it.is_evidence;
    let evidence = rig.counted.iter().filter(is_own).map(Counted::evidence).collect();
    blocked_at(evidence, 100.0).is_some_and(|at| at - during.start <= 3_000)
}

/// Five hosts have 0.6 times their limits in pulses, with counters in every gap. Another is flooded in those or just after.
pub(crate) fn check_flood_beside_counters(dice: &mut Dice) -> Result<(), String> {
    let (on, gap) = (dice.pick(&[100, 300, 1_000, 2_000]), dice.pick(&[1_000, 1_000, 1_500, 2_000, 5_000]));
    let (usual, until) = (dice.pick(&[100, 300]), FROM + dice.roll(5_000..25_000));
    let from = until + dice.roll(-4_000..4_000);
    let flood = (0, dice.pick(&[205, 220, 500]), from..from + dice.pick(&[2_020, 2_200, 6_000]));
    let mut streams = vec![flood.clone()];
    streams.extend((0..20).map(|host| (1_000 + host, usual / 20, 0..FROM)));
    for host in 10..15 {
        let starts = (FROM..until).step_by((on + gap) as usize);
        streams.extend(starts.map(|start| (host, 60, start..until.min(start + on))));
        streams.push((host, 60, until..until + 10_000));
    }
    let phase = dice.roll(0..1_000);
    // Counters at the very edge of a gap are those of an agent that stalls after them, or has just woken.
    let phase = if (on + gap) % 1_000 == 0 { 1_000 - (on + 150 + phase * 7 / 10) % 1_000 } else { phase };
    let rig = play(&streams, dice.pick(&[10, 20]), (1_000, phase));
    is_blocked(&rig, &flood).then_some(()).ok_or(format!("missed {flood:?}: {:?}", (on, gap, until, phase)))
}

/// Six pulses, each on hosts of its own. The agent has no other traffic, and sends counters seldom.
pub(crate) fn check_pulse_wave(dice: &mut Dice) -> Result<(), String> {
    let (on, gap) = (dice.pick(&[2_020, 3_000, 5_000]), dice.roll(1_200..15_000));
    let (rate, victims, apart) = (dice.pick(&[205, 300, 500]), dice.pick(&[1, 1, 3]), dice.pick(&[1, 256]));
    let pulse = |nth: i64| {
        let from = 22_000 + nth / victims * (on + gap);
        (nth * apart, rate, from..from + on)
    };
    let pulses = Vec::from_iter((0..6 * victims).map(pulse));
    let rig = play(&pulses, dice.pick(&[10, 20, 20, 250, 500]), (20_000, dice.roll(0..20_000)));
    match Vec::from_iter((0..).zip(&pulses).filter(|(_, it)| !is_blocked(&rig, it)).map(|it| it.0 / victims))
    {
        missed if missed.is_empty() => Ok(()),
        missed => Err(format!("missed {missed:?}: {:?}", (on, gap, rate, victims, apart))),
    }
}

#[test]
fn pulses_with_counters_between_them_hide_no_flood() {
    for_each_seed(0..100, check_flood_beside_counters);
}

#[test]
fn every_pulse_of_a_wave_is_blocked_behind_an_agent_with_no_other_traffic() {
    for_each_seed(0..60, check_pulse_wave);
}

#[test]
fn the_seconds_of_a_stop_are_partial_though_no_backlog_follows_it() {
    let rig = play(&[(0, 200, 0..13_000), (0, 200, 16_300..30_000)], 20, (100_000, 1_000));
    rig.assert_partial(13..16, "stalled");
    rig.assert_complete(22..27);
}
