//! An sFlow agent whose uptime stands still in a stall, and whose backlog then meets a queue on its path.
//!
//! Its *twin* never stalls. The backlog is that one's traffic, and its path has become slower by the stall's length.

use floodwall_flow::Format;

use crate::detector::{blocked_at, evidence};
use crate::mix::Dice;
use crate::mixes::{check_one_second, check_three_quarters, check_two_seconds, play_all};
use crate::rig::{Rig, Router};
use crate::wire::{Head, Item, encode};

const STALL: i64 = 10_300;
const TURN: i64 = 20;
/// The victim's samples in a turn, which are three quarters of its limit.
const USUAL: i64 = 4;
const WORTH: f64 = 200.0 / 0.75;

type Export = Vec<(i64, Vec<u8>)>;

/// Each turn is its uptime, its arrival and its number of samples.
fn export(turns: impl Iterator<Item = (i64, i64, i64)>) -> Export {
    let (mut router, mut numbers) = (Router::new(Format::Sflow), 0..);
    let write = |(uptime, arrived, samples): (i64, i64, i64)| {
        let item = |number| Item { number, start: 0, end: 0, input: 1, egress: false, host: 0, packets: 1 };
        let items = Vec::from_iter(numbers.by_ref().take(samples as usize).map(item));
        let head = Head { uptime_ms: (router.uptime + uptime) as u32, ..router.head };
        router.count_sent(samples as u32);
        (arrived, encode(Format::Sflow, &head, &items))
    };
    turns.map(write).collect()
}

/// The path holds its datagrams for a second `from` a moment, and then sends them on a quarter faster than they come.
fn queued(sent: i64, from: i64) -> i64 {
    if sent < from { sent } else { sent.max(from + 1_000 + (sent - from) * 4 / 5) }
}

/// It catches up at `speed` times its usual pace.
fn stalled(length: i64, speed: i64) -> Export {
    let mut waiting = 0;
    export((500..25_000 + length).step_by(TURN as usize).filter_map(|now| {
        waiting += USUAL;
        (!(STALL..STALL + length).contains(&now)).then(|| {
            let samples = waiting.min(USUAL * speed);
            waiting -= samples;
            (if now < STALL { now } else { now - length }, queued(now, STALL + length), samples)
        })
    }))
}

/// Its traffic rises to so many `times` the usual for `length`.
fn flooded(times: i64, length: i64, delay: i64) -> Export {
    export((500..25_000).step_by(TURN as usize).map(|now| {
        let samples = USUAL * if (STALL..STALL + length).contains(&now) { times } else { 1 };
        (now, queued(now, STALL) + if now < STALL { 0 } else { delay }, samples)
    }))
}

fn block_of(export: Export) -> Option<i64> {
    let (mut rig, source) = (Rig::new([]), Router::new(Format::Sflow).source);
    export.into_iter().for_each(|(at, payload)| rig.run_to(at).inject(source, payload));
    blocked_at(evidence(rig.run_to(32_000)), WORTH)
}

#[test]
fn a_long_stall_whose_uptime_stands_still_as_a_path_drains_equals_a_delayed_flood_which_is_blocked() {
    let flood = flooded(3, 2_000, 4_000);
    assert!(stalled(4_000, 3) == flood);
    let due = queued(STALL + 2_000, STALL) + 4_000 + 3_000;
    assert!(block_of(flood).is_some_and(|at| at <= due));
}

#[test]
fn an_uptime_that_stands_still_as_a_path_drains_blocks_nobody() {
    let stalls = [300, 500, 700, 1_000, 1_500, 2_000, 2_400]
        .iter()
        .flat_map(|length| [2, 3, 4].map(|speed| (*length, speed)));
    let blocked =
        Vec::from_iter(stalls.filter(|&(length, speed)| block_of(stalled(length, speed)).is_some()));
    assert!(blocked.is_empty(), "{} were blocked: {blocked:?}", blocked.len());
}

/// No block is owed to a burst in a delay. A flood of two seconds goes on after its first samples, and is owed one.
#[test]
fn a_stall_of_three_seconds_whose_uptime_stands_still_equals_a_delayed_burst_which_is_spared() {
    let burst = flooded(4, 1_000, 3_000);
    assert!(stalled(3_000, 4) == burst);
    assert_eq!(block_of(burst), None);
    for (times, delay) in
        [3, 4, 40].into_iter().flat_map(|times| [0, 300, 3_000, 8_000].map(|ms| (times, ms)))
    {
        let due = queued(STALL + 2_000, STALL) + delay + 3_000;
        assert!(block_of(flooded(times, 2_000, delay)).is_some_and(|at| at <= due), "{times}, {delay}");
    }
}

fn assert_spared(seeds: &[i64], only_stalls: bool) {
    let blocks = play_all(seeds, |seed| {
        let dice = &mut Dice::new(seed);
        (dice.format, dice.is_frozen, dice.only_stalls) = (Some(Format::Sflow), true, only_stalls);
        check_three_quarters(dice).err()
    });
    assert_eq!(Vec::from_iter(blocks.into_iter().flatten()), [""; 0]);
}

/// In the rare ones, other traffic pauses while the backlog drains.
#[test]
fn an_uptime_that_stands_still_in_one_stall_blocks_nobody() {
    let rare = [61, 288, 527, 1_573, 1_607, 1_676].map(|seed| 860_000_000 + seed);
    assert_spared(&Vec::from_iter((0..100).chain(rare)), true);
}

/// Each of these agents has one to four faults. In the rare ones, a path drains during the stall or its backlog.
#[test]
fn an_uptime_that_stands_still_in_every_stall_of_a_mix_blocks_nobody() {
    let rare = [102, 214, 345, 523, 912, 1_571, 1_775].map(|seed| 820_000_000 + seed);
    assert_spared(&Vec::from_iter((0..400).chain(rare)), false);
}

/// Each has a stall of over 2.5 s, and another besides.
#[test]
fn an_uptime_that_stands_still_in_two_stalls_blocks_nobody() {
    assert_spared(&[870_000_775, 870_002_651, 870_003_105, 890_007_007, 890_007_311], false);
}

/// Each has a stall of over 2.6 s, whose backlog leaves in under a second.
#[test]
fn a_long_stall_whose_uptime_stands_still_blocks_nobody_though_its_backlog_rushes_into_a_drain() {
    assert_spared(&[4_869, 6_583, 6_732, 13_939, 15_838].map(|seed| 890_000_000 + seed), false);
}

/// A path drains in each of these stalls or in its backlog, and hides some or all of its silence.
#[test]
fn an_uptime_that_stands_still_in_a_stall_that_a_path_masks_blocks_nobody() {
    let seeds = [5_020, 7_406, 9_960, 10_894, 13_507, 14_449, 14_621];
    assert_spared(&seeds.map(|seed| 900_000_000 + seed), false);
}

/// In the first three, two stalls leave a backlog of over four seconds. In the others, a path is flushed in the stall.
#[test]
#[should_panic = "blocked at"]
fn known_issue_an_uptime_that_stands_still_among_other_faults_blocks_nobody() {
    assert_spared(&[5_633, 7_418, 10_166, 4_983, 35_911].map(|seed| 900_000_000 + seed), false);
}

#[test]
fn a_flood_that_begins_just_before_a_silence_is_no_backlog() {
    let dice = &mut Dice::new(820_000_288);
    dice.format = Some(Format::Sflow);
    assert_eq!(check_two_seconds(dice), Ok(()));
}

/// Its uptime is not known to be fine in its first datagrams. These bursts come a few seconds later.
#[test]
fn a_steady_agents_start_masks_no_stall() {
    for seed in [910_000_332, 910_001_930] {
        let dice = &mut Dice::new(seed);
        dice.format = Some(Format::Sflow);
        assert_eq!(check_one_second(dice), Ok(()));
    }
}

/// Each begins in two queues, or as a slower path is flushed.
#[test]
#[should_panic = "3 were missed"]
fn known_issue_a_flood_of_two_seconds_is_blocked_in_an_agents_close_delays() {
    let is_missed = |seed: &i64| {
        let dice = &mut Dice::new(*seed);
        (dice.format, dice.is_close) = (Some(Format::Sflow), true);
        check_two_seconds(dice).is_err()
    };
    let missed = [930_000_024, 930_003_258, 930_003_978].into_iter().filter(is_missed).count();
    assert!(missed == 0, "{missed} were missed");
}
