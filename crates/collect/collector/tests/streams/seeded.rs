//! One router's two exports, drawn from a seed. `FLOODWALL_PAIRS=FIRST..END` tries other seeds.

use std::ops::Range;

use crate::export::Export;
use crate::rig::Rig;
use crate::unequal::{END, FORMATS, wrong_windows};

/// They differ in packing and timing, may come to differ in contents, and may lose datagrams from their start.
fn any_pair(seed: u64) -> [Export; 2] {
    let mut random = fastrand::Rng::with_seed(seed);
    let first = Export { seed, ..Export::new(FORMATS[random.usize(..4)], 0..END) };
    let mut pair = [first.clone(), if random.bool() { first.second() } else { first.elsewhere() }];
    let from = random.i64(6_000..14_000);
    let omitted =
        random.choice([[0..0, 0..0], [0..1, 0..0], [0..0, 0..3], [0..1, 1..2], [0..2, 2..4]]).unwrap();
    let (is_lossy, every) = (random.u8(..3) == 0, random.choice([0, 0, 200, 500, 1000]).unwrap());
    for (export, lanes) in pair.iter_mut().zip(omitted) {
        export.omits = Some((from, lanes));
        export.turns = (every > 0).then(|| (every, random.i64(0..every)));
        export.in_a_datagram = random.usize(1..if every > 0 { 12 } else { 3 });
        export.arriving.end = if is_lossy { random.u64(50..=100) } else { 100 };
        export.luck = random.u64(..1000);
    }
    pair
}

/// The same, but nothing is lost until their contents change.
fn losing_later(seed: u64) -> [Export; 2] {
    any_pair(seed).map(|it| Export { loses_from: it.omits.as_ref().unwrap().0, ..it })
}

#[derive(Clone, Copy, Debug)]
enum Restart {
    Nothing,
    Collector { place: usize, away_ms: i64 },
    Replica(usize),
}

/// The same again, where one export may begin late, replace the other or differ from the start, and a node may restart.
fn any_story(seed: u64) -> ([Export; 2], (i64, Restart)) {
    let mut random = fastrand::Rng::with_seed(!seed);
    let mut pair = if random.bool() { any_pair(seed) } else { losing_later(seed) };
    let at = random.i64(3_000..16_000);
    match random.u8(..5) {
        0 => pair.iter_mut().for_each(|it| it.omits.as_mut().unwrap().0 = 0),
        1 => pair[1].during.start = at.min(pair[1].omits.as_ref().unwrap().0),
        2 => {
            pair.iter_mut().for_each(|it| it.omits = None);
            (pair[0].during.end, pair[1].during.start) = (at + random.i64(0..3_000), at);
        }
        _ => {}
    }
    let restart = match random.u8(..3) {
        0 => Restart::Nothing,
        1 => Restart::Collector { place: random.usize(..2), away_ms: random.i64(50..4_000) },
        _ => Restart::Replica(random.usize(..3)),
    };
    (pair, (random.i64(3_000..16_000), restart))
}

/// Says what is wrong, if anything is.
async fn is_right(seed: u64, pair: [Export; 2], (at, restart): (i64, Restart)) -> bool {
    let is_flood = seed.is_multiple_of(4);
    let mut rig = Rig::start(&pair, if is_flood { 400 } else { 75 }).await;
    rig.run_until(at).await;
    match restart {
        Restart::Nothing => {}
        Restart::Replica(place) => rig.restart_replica(place).await,
        Restart::Collector { place, away_ms } => {
            rig.kill_collector(place);
            rig.run_until(at + away_ms).await;
            rig.start_collector(place);
        }
    }
    rig.run_until(END).await;
    let wrong = wrong_windows(&mut rig).await;
    let is_right = wrong.is_empty() && rig.crossed_at.is_some() == is_flood;
    if !is_right {
        println!(
            "seed {seed}: crossed at {:?}, wrong {wrong:?}, {restart:?} at {at}, {pair:?}",
            rig.crossed_at
        );
    }
    is_right
}

const CALM: (i64, Restart) = (0, Restart::Nothing);

fn seeds() -> Range<u64> {
    let seeds = std::env::var("FLOODWALL_PAIRS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn no_pair_blocks_three_quarters_of_a_limit_or_misses_a_flood_or_leaves_a_complete_window_wrong() {
    let mut failures = Vec::new();
    for seed in seeds() {
        let is_lossy = any_pair(seed).iter().any(|it| it.arriving.end < 100);
        for pair in [any_pair(seed)].into_iter().chain(is_lossy.then(|| losing_later(seed))) {
            failures.extend((!is_right(seed, pair, CALM).await).then_some(seed));
        }
    }
    assert_eq!(failures, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_pair_that_moves_or_whose_nodes_restart() {
    let mut failures = Vec::new();
    for seed in seeds() {
        let (pair, restart) = any_story(seed);
        failures.extend((!is_right(seed, pair, restart).await).then_some(seed));
    }
    assert_eq!(failures, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_loss_does_not_hide_that_slow_copies_have_begun_to_differ() {
    for seed in [1017, 1093, 2000] {
        assert!(is_right(seed, losing_later(seed), CALM).await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_turns_of_two_copies_block_nothing() {
    assert!(is_right(4135, any_pair(4135), CALM).await, "a copy caused a block");
}

async fn assert_right(seeds: [u64; 2]) {
    for (seed, (pair, restart)) in seeds.map(|seed| (seed, any_story(seed))) {
        assert!(is_right(seed, pair, restart).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_export_that_loses_a_datagram_between_its_first_two_turns_blocks_nothing() {
    for seed in [4135, 100_574, 200_139] {
        let mut rig = Rig::start(&any_pair(seed)[1..], 75).await;
        rig.run_until(8_000).await;
        assert_eq!(rig.crossed_at, None, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_copies_are_linked_by_single_records_that_have_waited_for_their_clock() {
    assert_right([100_325, 200_662]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_just_restarted_completes_no_window_from_the_lesser_copy() {
    assert_right([100_634, 100_940]).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_copy_that_begins_to_lack_a_tenth_of_a_turn_completes_no_window() {
    assert!(is_right(101_226, any_pair(101_226), CALM).await);
}
