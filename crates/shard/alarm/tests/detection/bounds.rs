//! How often random sampling makes a rule's matches wrong.

use floodwall_model::chance::protected_load;
use ipnet::IpNet;
use itertools::iproduct;

use crate::rig::*;
use crate::services::*;

const ONSET: i64 = 8000;

fn host() -> IpNet {
    victim()[0].into()
}

fn with_worth(worth: u64, seed: u64) -> Shard {
    Shard::with_collectors(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])], 3).seeded(seed)
}

/// Floods in their services' own classes, which only ranges or several matches can part from them.
fn pairs() -> [(Vec<Kind>, Vec<Kind>); 5] {
    let quic = vec![udp(0.8, HIGH, 443, 60..=120), udp(0.2, HIGH, 443, 1200..=1400)];
    [
        (voice(), vec![udp(1.0, HIGH, 9987, 200..=1400)]),
        (voice(), vec![Kind { dst_port: 1..=65535, ..udp(1.0, HIGH, 0, 60..=1500) }]),
        (
            voice(),
            vec![
                udp(0.8, HIGH, 9987, 1200..=1200),
                udp(0.15, HIGH, 9987, 28..=60),
                tcp(0.05, 10011, 0x10, 40..=40),
            ],
        ),
        (quic, vec![udp(1.0, HIGH, 443, 100..=1300)]),
        (mail(), vec![tcp(0.5, 25, 0x10, 40..=1200), tcp(0.5, 25, 0x02, 40..=56)]),
    ]
}

/// Of floods at 2 and 6 times a limit that is worth 100, beside a service at some load: how many there were, and for each whose
/// first filter left the limit, how many milliseconds it was until a filter did not.
fn first_filters(own: f64, seeds: std::ops::Range<u64>) -> (usize, Vec<i64>) {
    let (mut all, mut leaks) = (0, Vec::new());
    for (seed, (service, flood), load) in iproduct!(seeds, pairs(), [2.0, 6.0]) {
        let mut shard = with_worth(100, seed * 1000 + all as u64 % 10);
        shard.carry(&victim(), &service, 100.0 * own, 0..ONSET + 3000);
        shard.carry(&victim(), &flood, 100.0 * load, ONSET..ONSET + 3000);
        let is_stopped = |shard: &Shard, ms: i64| {
            own * (1.0 - shard.dropped(host(), &service, ms))
                + load * (1.0 - shard.dropped(host(), &flood, ms))
                < 1.0
        };
        shard.play_until(ONSET + 1000);
        let first_ms = shard.changes[0].0.ms_since(START);
        if !is_stopped(&shard, first_ms) {
            shard.play_until(ONSET + 3000);
            let mut changes = shard.changes.iter().map(|(at, _)| at.ms_since(START));
            let stopped_ms = changes.find(|ms| is_stopped(&shard, *ms));
            leaks.push(stopped_ms.map_or(i64::MAX, |ms| ms - first_ms));
        }
        all += 1;
    }
    (all, leaks)
}

fn assert_first_filters_hold(own: f64) {
    let (all, leaks) = first_filters(own, 0..60);
    assert!(100 * leaks.len() < all, "too many left the limit: {leaks:?} of {all}");
    assert!(leaks.iter().all(|ms| *ms < i64::MAX), "one was not widened within three seconds of its onset");
}

#[test]
fn under_one_first_filter_in_a_hundred_leaves_the_limit_and_those_are_widened_in_time() {
    assert_first_filters_hold(0.4);
}

#[test]
#[should_panic(expected = "too many left the limit")]
fn known_issue_under_one_first_filter_in_a_hundred_leaves_the_limit_beside_a_busy_service() {
    assert_first_filters_hold(0.7);
}

/// Six seconds of a flood, a part of which imitates the service and lifts it to some load.
fn beside_a_mimic(worth: u64, (own, load): (f64, f64), seed: u64) -> Shard {
    let (mut shard, service, end) = (with_worth(worth, seed), &voice()[..1], ONSET + 6000);
    shard.carry(&victim(), service, own * worth as f64, 0..end);
    shard.carry(&victim(), service, (load - own) * worth as f64, ONSET..end);
    shard.carry(&victim(), &[udp(1.0, HIGH, 9987, 1200..=1200)], 2.0 * worth as f64, ONSET..end);
    shard.play_until(end);
    shard
}

/// In how many of some runs over a twentieth of the service is dropped in the end.
fn services_hit(worth: u64, loads: (f64, f64), runs: u64) -> usize {
    (0..runs)
        .filter(|seed| {
            beside_a_mimic(worth, loads, *seed).dropped(host(), &voice()[..1], ONSET + 6000) > 0.05
        })
        .count()
}

#[test]
fn a_mimic_that_lifts_its_target_a_fifth_over_the_limit_is_stopped_in_three_seconds() {
    for (worth, seed) in iproduct!([100, 400], 0..20) {
        let (shard, service) = (beside_a_mimic(worth, (0.7, 1.2), seed), &voice()[..1]);
        let left = 1.2 * (1.0 - shard.dropped(host(), service, ONSET + 3000));
        assert!(left < 1.0, "{worth}, {seed}: {left}{}", shard.story());
    }
}

#[test]
#[should_panic(expected = "the service is hit")]
fn known_issue_a_mimic_that_lifts_its_target_only_to_the_protected_load_costs_the_service_nothing() {
    for worth in [150, 100, 400] {
        assert_eq!(services_hit(worth, (0.4, protected_load(worth as f64)), 10), 0, "the service is hit");
    }
}

#[test]
#[ignore = "prints a table, and takes minutes"]
fn table() {
    for (worth, own) in iproduct!([100, 150, 400], [0.4, 0.7]) {
        for load in [0.75, protected_load(worth as f64)] {
            let hit = services_hit(worth, (own, load), 40);
            println!("worth {worth}, {own} lifted to {load}: the service is hit in {hit} of 40");
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn rate_of_first_filters() {
    for own in [0.4, 0.7] {
        let (all, leaks) = first_filters(own, 1000..1200);
        println!("{} of {all} first filters left the limit, for {leaks:?} ms", leaks.len());
    }
}
