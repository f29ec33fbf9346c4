//! Runs in which all the replicas of a shard are lost before a minute is saved.

use floodwall_model::Time;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::check;
use crate::fault::{Disk, Fault};
use crate::record::Span;

/// The replicas die together or in turn, and return at different times. Returns how many minutes were judged.
fn assert_minutes_outlast_their_replicas(seed: u64) -> u64 {
    let (script, record) = crate::record(seed, |nemesis, script| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let minute_ends = Time::start_of(script.routers_start.epoch() / 60 * 60 + 60);
        let at = minute_ends.plus_ms(rng.random_range(-10_000..4000)).max(script.routers_start.plus_ms(5000));
        let (apart_ms, mut at) = ([0, 0, 1500, 4500][seed as usize % 4], at);
        let crash = |(replica, first_disk): (&floodwall_model::Member, _)| {
            let span = Span::at(at).widened(rng.random_range(0..300), rng.random_range(100..4000));
            at = at.plus_ms(apart_ms);
            (span, Fault::Crash { nodes: vec![replica.name.clone()], power_cut: rng.random(), first_disk })
        };
        nemesis.stage_only(
            script.plan.replicas(0).zip([Disk::Intact, Disk::Wiped, Disk::Intact]).map(crash).collect(),
        );
    });
    let outcome = check::all(&script, &record);
    let broken =
        outcome.violations.iter().filter(|it| it.check.starts_with("P2") || it.check.starts_with("P4"));
    assert_eq!(Vec::from_iter(broken), [] as [&_; 0], "seed {seed}");
    outcome.counters.get("P4: a minute has all that running collectors counted").copied().unwrap_or(0)
}

/// `FLOODWALL_SEEDS` asks for more.
#[test]
fn a_restart_of_all_three_replicas_loses_nothing_that_a_running_collector_counted() {
    let seeds = std::env::var("FLOODWALL_SEEDS").map_or(8, |count| count.parse().unwrap());
    let share =
        move |first| (first..seeds).step_by(4).map(assert_minutes_outlast_their_replicas).sum::<u64>();
    let threads = [0, 1, 2, 3].map(|first| std::thread::spawn(move || share(first)));
    assert!(threads.into_iter().map(|thread| thread.join().unwrap()).sum::<u64>() >= seeds / 2);
}
