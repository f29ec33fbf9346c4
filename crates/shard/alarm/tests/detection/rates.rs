//! How often a rule's width or classes are wrong by chance, and how soon the floods of the carrier's untidy traffic are stopped.
//!
//! `cargo test --release -p floodwall-alarm rates -- --include-ignored --nocapture` prints the tables of
//! `journal/choosing-a-rule.md`.

use std::ops::Range;

use floodwall_model::Class::{self, Dns, Esp, Gre, Icmp, Ntp, Other, Syn, Tcp, Udp};
use floodwall_model::ClassSet;
use floodwall_sketch::Sample;
use itertools::Itertools;
use rand::prelude::*;

use crate::rig::*;

/// In how many runs a busy subnet is blocked, when so many of its hosts get floods at `load` times their limit.
fn too_wide(worth: u64, count: usize, load: f64, seeds: Range<u64>) -> usize {
    let is_too_wide = |seed: &u64| {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [worth, 5 * worth, 1 << 20])]).seeded(*seed);
        let (like, limit) = (sample(victim()[0], Udp, START), 1000.0 * worth as f64);
        shard.sample_at_random(&hosts("10.1.2.128/25"), like, 3.5 * limit, 0..9000);
        shard.sample_at_random(&hosts("10.1.2.0/25")[..count], like, count as f64 * load * limit, 4000..9000);
        shard.play().iter().any(|crossing| crossing.target.prefix_len() < 32)
    };
    seeds.filter(is_too_wide).count()
}

#[test]
fn host_floods_get_their_subnet_by_chance_at_no_more_than_the_stated_rates() {
    assert_eq!([too_wide(100, 8, 1.8, 0..30), too_wide(100, 50, 2.0, 0..5)], [0; 2]);
    assert!(too_wide(20, 8, 1.8, 0..200) <= 8 && too_wide(20, 50, 2.0, 0..100) <= 2);
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn table_of_widths() {
    println!("| worth | hosts | load | too wide in 2,000 |");
    for worth in [20, 100] {
        let counts = std::thread::scope(|scope| {
            let cases = [(1, 2.0), (3, 2.0), (8, 1.8), (8, 2.0), (50, 2.0)];
            let spawn = |(count, load)| {
                scope.spawn(move || (count, load, too_wide(worth, count, load, 10_000..12_000)))
            };
            cases.map(spawn).map(|thread| thread.join().unwrap())
        });
        for (count, load, wrong) in counts {
            println!("| {worth} | {count} | {load} | {wrong} |");
        }
        assert!(worth < 100 || counts.iter().all(|(.., wrong)| *wrong < 2));
    }
}

/// In how many runs a rule takes an innocent class, of a server at 0.75 times its limit with TCP and four trickles.
fn too_blunt(worth: u64, vectors: &[Class], seeds: Range<u64>) -> usize {
    let usual = [(Tcp, 0.65), (Syn, 0.04), (Dns, 0.03), (Icmp, 0.02), (Gre, 0.01)];
    let is_too_blunt = |seed: &u64| {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])]).seeded(*seed);
        let flood = vectors.iter().map(|class| (*class, 2.0 / vectors.len() as f64, 5000));
        for (class, load, from) in flood.chain(usual.map(|(class, load)| (class, load, 0))) {
            shard.sample_at_random(
                &victim(),
                sample(victim()[0], class, START),
                load * 1000.0 * worth as f64,
                from..9000,
            );
        }
        let right = vectors.iter().copied().collect::<ClassSet>().as_matched();
        shard.play_until(9000).iter().any(|crossing| !crossing.classes.without(right).is_empty())
    };
    seeds.filter(is_too_blunt).count()
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn table_of_classes() {
    println!("| worth | vectors | too blunt in 5,000 |");
    let cases = [20, 100].map(|worth| [&[Ntp][..], &[Ntp, Esp, Other]].map(|vectors| (worth, vectors)));
    std::thread::scope(|scope| {
        for (worth, vectors) in cases.as_flattened() {
            scope.spawn(move || {
                let wrong = too_blunt(*worth, vectors, 10_000..15_000);
                println!("| {worth} | {} | {wrong} |", vectors.len());
                assert!(*worth < 100 || wrong < 5);
            });
        }
    });
}

/// The milliseconds until a flood at twice its limit is stopped. Four rates sample it at random, a tenth of the routers
/// are late, and a tenth of the flow records last up to a second.
fn time_to_stop(target: &str, vectors: &[Class], seed: u64) -> i64 {
    let host = [200, 300, 500, 1000][if target.ends_with("/16") { 0 } else { seed as usize % 4 }];
    let row = row("10.1.0.0/16", [host, 5 * host, 250 * host]);
    let (limit, onset) = (row.limit(target.parse().unwrap()).pps as f64, 4000 + seed as i64 * 37 % 1000);
    let (mut shard, hosts) = (Shard::new(vec![row]).seeded(seed), hosts(target));
    let own = shard.random.random_range(0.0..0.2);
    let flood = vectors.iter().map(|class| (*class, 2.0 / vectors.len() as f64, onset));
    for ((class, load, from), rate) in flood.chain([(Tcp, own, 0)]).cartesian_product([500, 1000, 2000, 4096])
    {
        let like = Sample { rate, ..sample(hosts[0], class, START) };
        shard.sample_at_random(&hosts, like, load * limit / 4.0, from..onset + 2000);
    }
    for (arrival, sample) in &mut shard.samples {
        if shard.random.random_ratio(1, 15) {
            let first = START.plus_ms(if sample.class == Tcp { 0 } else { onset });
            sample.start = sample.end.plus_ms(-shard.random.random_range(0..1000)).max(first);
        }
        let lags = if shard.random.random_ratio(1, 10) { 100..400 } else { 0..20 };
        *arrival = arrival.plus_ms(shard.random.random_range(lags));
    }
    let answered = shard.play_until(onset + 3000);
    assert!(targets(&answered).iter().all(|it| it == target), "seed {seed}");
    assert!(answered.iter().all(|crossing| !crossing.classes.contains(Tcp)), "seed {seed}");
    let stopping = shard.all_crossings.iter().find(|(_, crossing)| {
        let passing = vectors.iter().filter(|class| !crossing.classes.contains(**class)).count();
        own + 2.0 * passing as f64 / (vectors.len() as f64) < 1.0
    });
    stopping.expect("it is stopped").0.ms_since(START) - onset
}

#[test]
fn the_carriers_floods_are_stopped_soon_after_they_cross() {
    let five = &[Udp, Syn, Icmp, Gre, Esp][..];
    let (host, subnet) = ("10.1.2.3/32", "10.1.2.0/24");
    let kinds = [
        (host, &five[..1], 400),
        (host, five, 400),
        (subnet, &five[..1], 200),
        (subnet, five, 100),
        ("10.1.0.0/16", &five[..1], 24),
    ];
    for (target, vectors, count) in kinds {
        let times = (0..count).map(|seed| time_to_stop(target, vectors, seed)).sorted().collect_vec();
        let [median, tail] = [50, 99].map(|part| times[times.len() * part / 100]);
        let mean = times.iter().sum::<i64>() / count as i64;
        println!("| {target} | {} | {mean} | {median} | {tail} |", vectors.len());
        let most = if target.ends_with("/16") { [720, 820] } else { [560, 640] };
        // Whether a carpet takes 60 ms longer is the luck of its signs, and five of these can.
        assert!(times[times.len() * 3 / 4] <= 780, "{target}: {times:?}");
        assert!(median <= most[0] && tail <= most[1], "{target}: {median} and {tail} ms");
    }
}
