//! A flood changes under its rule, and the old matches leave about the limit. Limits are worth 100 unless a test says otherwise.

use ipnet::IpNet;

use crate::rig::*;
use crate::services::*;

const ONSET: i64 = 8000;
const CHANGE: i64 = 20_000;
const END: i64 = 26_000;

fn host() -> IpNet {
    victim()[0].into()
}

fn first() -> Vec<Kind> {
    vec![udp(1.0, HIGH, 9987, 1200..=1200)]
}

/// A voice server at a tenth of its limit, and a flood at twice that limit until some time.
fn flooded(seed: u64, worth: f64, until: i64) -> Shard {
    let mut shard =
        Shard::new(vec![row("10.1.0.0/16", [1, 10, 200].map(|it| it * worth as u64))]).seeded(seed);
    shard.carry(&victim(), &voice(), 0.1 * worth, 0..END);
    shard.carry(&victim(), &first(), 2.0 * worth, ONSET..until);
    shard
}

/// The two parts of a changed flood: one that the first matches hit, and a rest that they miss.
fn changes() -> [[Vec<Kind>; 2]; 4] {
    let (other_port, shorter) =
        (vec![udp(1.0, HIGH, 5000, 1200..=1200)], vec![udp(1.0, HIGH, 5000, 300..=1100)]);
    let icmp = vec![Kind { protocol: 1, ..udp(1.0, HIGH, 0, 84..=84) }];
    [
        [other_port.clone(), shorter.clone()],
        [other_port.clone(), icmp],
        [other_port, voice()[1..2].to_vec()],
        [first(), shorter],
    ]
}

/// How long 1.05 times the limit passes after such a change.
fn leak_ms(seed: u64, worth: f64, [hit, rest]: &[Vec<Kind>; 2]) -> i64 {
    let mut shard = flooded(seed, worth, CHANGE);
    shard.carry(&victim(), hit, 1.05 * worth, CHANGE..END);
    shard.carry(&victim(), rest, 0.95 * worth, CHANGE..END);
    shard.play();
    let mut times = shard.changes.iter().map(|(at, _)| at.ms_since(START).max(CHANGE));
    times.find(|ms| shard.dropped(host(), rest, *ms) > 0.1).unwrap_or(END) - CHANGE
}

#[test]
#[should_panic(expected = "passed for")]
fn known_issue_the_rest_of_a_flood_that_has_changed_is_stopped_within_3_s() {
    for (seed, worth, (nth, change)) in
        itertools::iproduct!(0..4, [100.0, 400.0], changes().iter().enumerate())
    {
        let ms = leak_ms(seed, worth, change);
        assert!(ms < 3000, "seed {seed}, change {nth}, at a worth of {worth}, passed for {ms} ms");
    }
}

/// As under a first filter, doubt about such a rest costs time and not the service.
#[test]
fn a_rest_that_imitates_the_service_at_a_protected_load_is_spared() {
    for seed in 0..10 {
        let mut shard = flooded(seed, 100.0, CHANGE);
        shard.carry(&victim(), &first(), 125.0, CHANGE..END);
        shard.carry(&victim(), &voice()[..1], 75.0, CHANGE..END);
        shard.play();
        assert!(shard.dropped(host(), &voice()[..1], END) <= 0.2, "seed {seed}{}", shard.story());
    }
}

/// Whether a service that brings its host to 0.85 times the limit is hit. It begins at `CHANGE`, and the flood halves or ends
/// some time after that.
fn hits_a_new_service(seed: u64, after_ms: i64, goes_on: bool) -> bool {
    let (mut shard, game) = (flooded(seed, 100.0, CHANGE + after_ms), [udp(1.0, HIGH, 27015, 100..=300)]);
    shard.carry(&victim(), &first(), 110.0, CHANGE + after_ms..if goes_on { END } else { 0 });
    shard.carry(&victim(), &game, 75.0, CHANGE..END);
    shard.play();
    shard.dropped(host(), &game, END) > 0.0
}

#[test]
fn a_service_that_begins_near_the_limit_is_spared_whatever_the_flood_does() {
    for (seed, (after_ms, goes_on)) in
        itertools::iproduct!(0..5, [(END - CHANGE, true), (-2000, true), (0, true), (2000, true), (0, false)])
    {
        assert!(!hits_a_new_service(seed, after_ms, goes_on), "seed {seed}, {after_ms} ms");
    }
}

/// The export is then the same whether or not the flood has changed.
#[test]
fn behind_hidden_drops_the_rest_is_stopped_as_soon_as_a_new_flood_of_its_size() {
    for seed in 0..5 {
        let [alone, second] = [ONSET, END].map(|until| {
            let mut shard = shard().seeded(seed);
            shard.hides_drops = true;
            shard.carry(&victim(), &voice(), 10.0, 0..END);
            shard.carry(&victim(), &changes()[0][1], 115.0, CHANGE..END);
            shard.carry(&victim(), &first(), 200.0, ONSET..until);
            shard.play();
            shard
        });
        let proved_ms = alone.changes[0].0.ms_since(START);
        assert!(second.dropped(host(), &changes()[0][1], proved_ms + 100) > 0.5, "{}", second.story());
    }
}

/// `journal/the-rest-of-a-changed-flood.md` has its figures with the design that was undone.
#[test]
#[ignore = "a measurement"]
fn table() {
    for (worth, (nth, change)) in
        itertools::iproduct!([20.0, 50.0, 100.0, 400.0], changes().iter().enumerate())
    {
        let mut all = Vec::from_iter((100..200).map(|seed| leak_ms(100 * nth as u64 + seed, worth, change)));
        all.sort_unstable();
        let late = all.iter().filter(|ms| **ms >= 3000).count();
        println!(
            "| worth {worth} | change {nth} | median {} | longest {} | {late} of 100 late |",
            all[50], all[99]
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn table_of_new_services() {
    for after_ms in [-2000, -1500, -1000, 0, 1000, 1500, 2000, END - CHANGE] {
        let hit = (100..200).filter(|seed| hits_a_new_service(*seed, after_ms, true)).count();
        println!("| the flood changes {after_ms} ms after a service begins | {hit} of 100 hit |");
    }
}
