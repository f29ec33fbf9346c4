//! Traffic that is sampled at random.

use floodwall_model::Class::{Esp, Gre, Icmp, Tcp, Udp};
use floodwall_model::{ClassSet, Limit, Protocol};
use floodwall_sketch::Sample;
use itertools::{Itertools, iproduct};

use crate::rig::*;

fn at_rate(rate: u32) -> Sample {
    Sample { rate, ..sample(victim()[0], Udp, START) }
}

#[test]
fn steady_hosts_under_their_limits_are_left_alone_at_any_worth_and_a_flood_among_them_is_not() {
    let mixed = [500, 1000, 2000, 4096];
    let low = [(0.75, &[4000][..]), (0.75, &[16_384]), (0.75, &[128_000]), (0.75, &mixed)];
    for (load, rates) in
        low.into_iter().chain([(0.85, &mixed[..]), (0.85, &[2000]), (0.9, &[1333]), (0.95, &[500])])
    {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [200, 1 << 20, 1 << 20])]);
        let steady = hosts(if load > 0.75 { "10.1.7.0/28" } else { "10.1.7.0/26" });
        for rate in rates {
            let each = 200_000.0 / rates.len() as f64;
            shard.sample_at_random(&steady, at_rate(*rate), load * each * steady.len() as f64, 0..70_000);
            shard.sample_at_random(&victim(), at_rate(*rate), 4.0 * each, 50_000..70_000);
        }
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"], "{load} at {rates:?}");
    }
}

#[test]
fn subnets_rows_and_limits_in_bits_are_tested_against_chance_too() {
    let bits = Limit { pps: u64::MAX, bps: 20 * 1000 * 9000 * 8 };
    let mut rows =
        vec![row("10.1.0.0/16", [1 << 20, 20, 1 << 20]), row("10.2.0.0/16", [1 << 20, 1 << 20, 20])];
    rows.push(row("10.3.0.0/16", [1 << 20; 3]));
    rows[2].limits.host = bits;
    for (load, blocked) in [(0.75, &[][..]), (2.0, &["10.1.2.0/24", "10.2.0.0/16", "10.3.0.1/32"])] {
        let mut shard = Shard::new(rows.clone());
        for network in ["10.1.2.0/24", "10.2.0.0/20", "10.3.0.1/32"] {
            shard.sample_at_random(
                &hosts(network),
                Sample { bytes: 9000, ..at_rate(RATE) },
                load * 20_000.0,
                0..200_000,
            );
        }
        let mut found = targets(&shard.play());
        found.sort();
        assert_eq!(found, blocked);
    }
}

#[test]
fn evenly_paced_floods_are_blocked_within_a_second_of_beating_chance() {
    let weak = [(20, 1.25), (50, 1.1), (100, 1.25), (100, 1.05), (1000, 1.02)];
    for (worth, load) in [(2, 4.0), (5, 2.0), (10, 1.5), (20, 2.0)].into_iter().chain(weak) {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])]);
        let owed_ms =
            (floodwall_model::chance::seconds_to_prove(load, worth as f64).unwrap() * 1000.0) as i64;
        shard.send(&victim(), Udp, (load * worth as f64).round() as i64, 1234..owed_ms + 5000);
        let took = shard.play().first().map(|crossing| delay(crossing, 1234));
        assert!(
            took.is_some_and(|ms| (ms - owed_ms).abs() < 1000),
            "{load} at {worth}: {took:?} for {owed_ms}"
        );
    }
}

/// How long each of some floods on an idle host takes to be proved, and to cross its limit. Both are in order.
fn delays(worth: u64, load: f64, floods: u64) -> [Vec<i64>; 2] {
    let each = (0..floods).map(|seed| {
        let mut shard =
            Shard::with_collectors(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])], 1).seeded(seed);
        let (onset, lasts) = (seed as i64 % 100, if load < 2.0 { 120_000 } else { 4000 });
        shard.sample_at_random(&victim(), at_rate(RATE), load * 1000.0 * worth as f64, onset..onset + lasts);
        let crossed = shard.samples[worth as usize].0.ms_since(START) - onset;
        let proof = (1..=lasts / 1000).find_map(|second| shard.play_until(second * 1000).pop());
        (proof.map_or(i64::MAX, |it| delay(&it, onset)), crossed)
    });
    <[Vec<i64>; 2]>::from(each.unzip::<_, _, Vec<_>, Vec<_>>()).map(|all| all.into_iter().sorted().collect())
}

#[test]
fn from_a_worth_of_100_the_slowest_floods_at_twice_the_limit_are_proved_as_they_cross_it() {
    for worth in [100, 150, 400] {
        let [proved, crossed] = delays(worth, 2.0, 1000).map(|all| all[989]);
        assert!(proved <= crossed + TICK_MS + 20, "{proved} ms for {crossed} at {worth}");
    }
}

#[test]
#[ignore = "prints a table, and takes minutes"]
fn table_of_delays() {
    println!("| load | worth | median | 99th percentile | mean of the 98.5th to the 99.5th |");
    let twice = [20, 50, 90, 95, 98, 100, 110, 150, 400].map(|worth| (2.0, worth, 10_000));
    let weak = iproduct!([1.5, 1.25, 1.1], [5, 20, 100, 150, 400, 1000], [200]);
    for (load, worth, floods) in twice.into_iter().chain(weak) {
        let [all, _] = delays(worth, load, floods as u64);
        let around = &all[floods * 985 / 1000..floods * 995 / 1000];
        let mean = around.iter().map(|ms| *ms as f64).sum::<f64>() / around.len() as f64;
        println!("| {load} | {worth} | {} | {} | {mean:.0} |", all[floods / 2], all[floods * 99 / 100 - 1]);
    }
}

#[test]
fn a_lasting_flood_of_a_quarter_over_its_limit_is_proved_at_a_worth_of_five() {
    for onset in (0..1000).step_by(93) {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [5, 1 << 20, 1 << 20])]);
        let times = (onset..onset + 55_000).step_by(160).map(|ms| START.plus_ms(ms));
        shard.samples.extend(times.map(|at| (at, sample(victim()[0], Udp, at))));
        assert_eq!(targets(&shard.play()), ["10.1.2.3/32"], "from {onset}");
    }
}

#[test]
fn the_first_rule_for_a_flood_of_five_protocols_has_all_five_and_spares_the_hosts_own() {
    let (five, mut whole) = ([Udp, Icmp, Gre, Esp, floodwall_model::Class::Other], 0);
    for seed in 0..200 {
        let mut shard = shard().seeded(seed);
        shard.sample_at_random(
            &victim(),
            Sample { class: Tcp, ..at_rate(RATE) },
            (seed % 3) as f64 * 10_000.0,
            0..6000,
        );
        for class in five {
            shard.sample_at_random(&victim(), Sample { class, ..at_rate(RATE) }, 40_000.0, 3000..6000);
        }
        let crossings = shard.play();
        let missed = five.iter().filter(|class| !crossings[0].classes.contains(**class)).count();
        assert!(missed <= 1 && delay(&crossings[0], 3000) < 800, "seed {seed}: {crossings:?}");
        assert!(crossings.iter().all(|crossing| !crossing.classes.contains(Tcp)), "seed {seed}");
        whole += usize::from(missed == 0);
    }
    assert!(whole >= 190, "{whole}");
}

#[test]
fn a_busy_servers_own_protocol_is_never_taken_for_the_flood() {
    for seed in 0..300 {
        let mut shard = shard().seeded(seed);
        shard.sample_at_random(&victim(), Sample { class: Tcp, ..at_rate(RATE) }, 70_000.0, 0..7000);
        shard.sample_at_random(&victim(), at_rate(RATE), 130_000.0, 4000..7000);
        let classes: Vec<ClassSet> = shard.play().iter().map(|crossing| crossing.classes).collect();
        assert_eq!(classes, [Protocol::Udp.classes()], "seed {seed}");
    }
}

#[test]
fn many_floods_in_one_subnet_get_no_wider_rule() {
    for (seed, pps) in (0..12).zip([150_000.0, 200_000.0, 1e6].into_iter().cycle()) {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [100, 500, 2000])]).seeded(seed);
        let all = hosts("10.1.2.0/25");
        shard.sample_at_random(&all, at_rate(RATE), pps * all.len() as f64, 1234..5000);
        let crossings = shard.play();
        assert!(crossings.iter().all(|crossing| crossing.target.prefix_len() == 32), "seed {seed}");
        assert_eq!(crossings.len(), all.len(), "seed {seed}");
    }
}

#[test]
fn the_first_rule_for_a_mixed_flood_of_low_worth_leaves_less_than_the_limit() {
    let five = [Udp, Icmp, Gre, Esp, floodwall_model::Class::Syn];
    for (worth, times) in [20, 25, 31, 50].into_iter().flat_map(|worth| [(worth, 2), (worth, 6), (worth, 30)])
    {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])]);
        for (class, phase) in five.into_iter().zip(0..) {
            shard.send(&victim(), class, (times * worth as i64 + 4) / 5, 3000 + phase * 7..9000);
        }
        let first = &shard.play()[0];
        let left = five.iter().filter(|class| !first.classes.contains(**class)).count() as i64;
        assert!(left * times < 5 && delay(first, 3000) < 2000, "{times} times a worth of {worth}: {first:?}");
    }
}

#[test]
fn steady_traffic_after_a_flood_gives_no_crossing_that_could_start_a_rule() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [400, 1 << 20, 1 << 20])]);
    shard.sample_at_random(&victim(), at_rate(RATE), 800_000.0, 0..3000);
    shard.sample_at_random(&victim(), at_rate(RATE), 360_000.0, 20_000..300_000);
    shard.play();
    let later = &shard.all_crossings[1..];
    assert!(!later.is_empty() && later.iter().all(|(_, crossing)| crossing.classes.is_empty()), "{later:?}");
}

#[test]
fn a_mixed_flood_whose_first_samples_understate_it_is_stopped_without_a_second_test_of_chance() {
    let five = [Udp, Icmp, Gre, Esp, floodwall_model::Class::Other];
    for seed in 0..200 {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [20, 1 << 20, 1 << 20])]).seeded(seed);
        shard.sample_at_random(&victim(), Sample { class: Tcp, ..at_rate(RATE) }, 4000.0, 0..9000);
        for class in &five[..4] {
            shard.sample_at_random(
                &victim(),
                Sample { class: *class, ..at_rate(RATE) },
                25_000.0,
                3000..9000,
            );
        }
        shard.send(&victim(), five[4], 24, 3400..9000);
        let crossings = shard.play();
        let last = crossings.last().unwrap();
        assert!(five.iter().all(|class| last.classes.contains(*class)), "seed {seed}: {crossings:?}");
        assert!(!last.classes.contains(Tcp) && delay(last, 3000) < 2500, "seed {seed}: {crossings:?}");
    }
}

#[test]
fn a_busy_servers_own_protocol_is_spared_though_it_crosses_a_limit_of_low_worth_by_chance() {
    for seed in 0..1000 {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [20, 1 << 20, 1 << 20])]).seeded(seed);
        shard.sample_at_random(&victim(), Sample { class: Tcp, ..at_rate(RATE) }, 15_000.0, 0..8000);
        shard.sample_at_random(&victim(), at_rate(RATE), 80_000.0, 4000..8000);
        let classes: Vec<ClassSet> = shard.play().iter().map(|crossing| crossing.classes).collect();
        assert_eq!(classes, [Protocol::Udp.classes()], "seed {seed}");
    }
}

#[test]
fn late_export_does_not_shorten_the_time_that_a_mixed_floods_protocols_are_compared_with() {
    let five = [Udp, Icmp, Gre, Esp, floodwall_model::Class::Other];
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [20, 1 << 20, 1 << 20])]);
    for (class, phase) in five.into_iter().zip(0..) {
        shard.send_late(&victim(), class, 8, 3000 + phase * 25..12_000, 900);
    }
    let first = &shard.play()[0];
    assert!(five.iter().all(|class| first.classes.contains(*class)), "{first:?}");
}

#[test]
fn the_unluckiest_of_many_host_floods_of_low_worth_do_not_get_their_busy_subnet_blocked() {
    for (worth, load, count) in [(20, 2.0, 10), (50, 1.5, 50)] {
        for seed in 0..40 {
            let mut shard = Shard::new(vec![row("10.1.0.0/16", [worth, 5 * worth, 1 << 20])]).seeded(seed);
            let (victims, limit) = (&hosts("10.1.2.0/25")[..count], 1000.0 * worth as f64);
            shard.sample_at_random(&hosts("10.1.2.128/25"), at_rate(RATE), 3.5 * limit, 0..8000);
            shard.sample_at_random(victims, at_rate(RATE), load * limit * count as f64, 4000..8000);
            let blocked = targets(&shard.play());
            assert!(blocked.iter().all(|target| target.ends_with("/32")), "worth {worth}, seed {seed}");
        }
    }
}
