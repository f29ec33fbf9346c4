//! The seeded simulator, as part of the test suite.

use std::thread::available_parallelism;

use floodwall_simulator::{run, run_many, run_without_a_majority};

const SEEDS: u64 = 200;

/// Each of these must have applied, or passing would mean little.
const EXERCISED: &[&str] = &[
    "P1: a burst of one second is blocked within 3 s",
    "P1: a flood in long records is blocked within 3 s of their arrival",
    "P1: a host flood is blocked within 3 s during a fault",
    "P1: a wide flood is blocked within 3 s",
    "P1: a flood of five protocols is stopped within 3 s",
    "P1: a lasting flood is blocked within 1 s of its proof",
    "P1: a rule widens within 1 s",
    "P1: even traffic at 0.75 times its limit",
    "P1: even traffic at nearly 0.9 times its limit",
    "P1: randomly sampled traffic at 0.75 times its limit",
    "P1: randomly sampled traffic at 0.9 times its limit",
    "P1: with no fault, detection takes under 1 s",
    "P2: a complete window's counts keep the bound",
    "P2: an undisturbed window is complete within 4 s",
    "P2: complete windows owed after a stall",
    "P2: a window lists a silent router at once",
    "P2: windows that were low, and said so",
    "P3: an edge keeps a filter while its rule must stand",
    "P3: orphans go within 10 s",
    "P3: with no fault, a rule ends within 65 quiet seconds",
    "P4: a complete minute keeps the bound",
    "P4: answers flagged as stale",
    "P4: saved minutes read after a replica lost its disk",
    "faults: added shards",
    "faults: clock jumps",
    "faults: crashes of several nodes",
    "faults: disks from an old copy",
    "faults: full disks",
    "faults: one-way cuts",
    "faults: pauses",
    "faults: torn writes",
    "faults: wiped disks",
];

#[test]
fn every_promise_holds_under_every_seed() {
    let batch = run_many(0..SEEDS, available_parallelism().map_or(1, usize::from));
    assert!(batch.failures.is_empty(), "{batch}");
    for name in EXERCISED {
        assert!(
            batch.counters.get(name).is_some_and(|count| *count >= 10),
            "too few of \"{name}\":\n{batch}"
        );
    }
}

/// The list leaves out the seeds that other tests run, and those that still show a known issue.
#[test]
fn every_promise_holds_under_the_seeds_that_once_failed() {
    let seeds = include_str!("failed-seeds.txt").split_whitespace().map(|seed| seed.parse().unwrap());
    let batch = run_many(seeds, available_parallelism().map_or(1, usize::from));
    assert!(batch.failures.is_empty(), "{batch}");
}

#[test]
fn every_promise_holds_while_a_shard_lacks_its_majority() {
    let runs = [0, 1, 2, 3].map(|index| std::thread::spawn(move || run_without_a_majority(SEEDS + index)));
    let mut named = 0;
    for outcome in runs.map(|run| run.join().unwrap()) {
        assert_eq!(outcome.violations, []);
        named += outcome.counters.get("P2: a window names a shard that lacks its majority").unwrap_or(&0);
    }
    assert!(named >= 10, "only {named} windows were asked for meanwhile");
}

#[test]
fn a_seed_replays_to_the_millisecond_and_another_seed_differs() {
    let outcomes = [1, 2, 3].map(|seed| (run(seed), std::thread::spawn(move || run(seed)).join().unwrap()));
    for (first, again) in &outcomes {
        assert_eq!(first, again);
    }
    assert_ne!(outcomes[0].0.fingerprint, outcomes[1].0.fingerprint);
}
