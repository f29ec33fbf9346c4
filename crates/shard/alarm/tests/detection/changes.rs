//! A flood changes under its rule, and the old matches leave about the limit. Limits are worth 100 unless a test says otherwise.

use std::ops::RangeInclusive;

use floodwall_model::chance::protected_load;
use ipnet::IpNet;
use itertools::{Itertools, iproduct};

use crate::rig::*;
use crate::services::*;

const ONSET: i64 = 8000;
const CHANGE: i64 = 20_000;
const END: i64 = 26_000;
const LATER: i64 = 40_000;

fn host() -> IpNet {
    victim()[0].into()
}

fn first() -> Vec<Kind> {
    vec![udp(1.0, HIGH, 9987, 1200..=1200)]
}

fn with_worth(seed: u64, worth: f64) -> Shard {
    Shard::new(vec![row("10.1.0.0/16", [1, 10, 200].map(|it| it * worth as u64))]).seeded(seed)
}

/// A voice server at a tenth of its limit, and a flood at twice that limit until some time.
fn flooded(seed: u64, worth: f64, until: i64) -> Shard {
    let mut shard = with_worth(seed, worth);
    shard.carry(&victim(), &voice(), 0.1 * worth, 0..END);
    shard.carry(&victim(), &first(), 2.0 * worth, ONSET..until);
    shard
}

/// A flood's first vector, and the two parts of it once it has changed: one that the first matches hit, and a rest that they miss.
struct Change {
    first: Vec<Kind>,
    hit: Vec<Kind>,
    rest: Vec<Kind>,
}

fn to_any_port(share: f64, length: RangeInclusive<u16>) -> Kind {
    Kind { dst_port: 1..=65535, ..udp(share, HIGH, 0, length) }
}

/// The rest is a part of a vector that is dropped.
fn with_kin() -> [Change; 3] {
    let to_5000 = |length| vec![udp(1.0, HIGH, 5000, length)];
    let (middle, ends) = (
        || vec![to_any_port(1.0, 384..=1151)],
        || vec![to_any_port(0.48, 60..=383), to_any_port(0.52, 1152..=1500)],
    );
    [
        Change { first: first(), hit: to_5000(1200..=1200), rest: to_5000(300..=1100) },
        Change { first: vec![udp(1.0, HIGH, 9987, 384..=1151)], hit: middle(), rest: ends() },
        Change { first: middle(), hit: middle(), rest: ends() },
    ]
}

/// The rest is a vector of its own, which begins with one that is dropped.
fn with_strangers() -> [Change; 3] {
    let icmp = vec![Kind { protocol: 1, ..udp(1.0, HIGH, 0, 84..=84) }];
    [icmp, voice()[1..2].to_vec(), game()].map(|rest| Change {
        first: first(),
        hit: vec![udp(1.0, HIGH, 5000, 1200..=1200)],
        rest,
    })
}

fn game() -> Vec<Kind> {
    vec![udp(1.0, HIGH, 27015, 100..=300)]
}

/// How long 1.05 times the limit passes after such a change.
fn leak_ms(seed: u64, worth: f64, Change { first, hit, rest }: &Change) -> i64 {
    let mut shard = with_worth(seed, worth);
    shard.carry(&victim(), &voice(), 0.1 * worth, 0..LATER);
    shard.carry(&victim(), first, 2.0 * worth, ONSET..CHANGE);
    shard.carry(&victim(), hit, 1.05 * worth, CHANGE..LATER);
    shard.carry(&victim(), rest, 0.95 * worth, CHANGE..LATER);
    let mut times = (CHANGE..LATER).step_by(100);
    let stopped = times.find(|ms| {
        shard.play_until(*ms);
        shard.dropped(host(), rest, *ms) > 0.1
    });
    stopped.unwrap_or(LATER) - CHANGE
}

#[test]
fn the_rest_of_a_vector_that_is_hit_in_part_is_stopped_within_3_s() {
    for (seed, worth, (nth, change)) in iproduct!(0..4, [100.0, 400.0], with_kin().iter().enumerate()) {
        let ms = leak_ms(seed, worth, change);
        assert!(ms < 3000, "seed {seed}, change {nth}, at a worth of {worth}, passed for {ms} ms");
    }
}

/// Its samples need longer than 3 s to show that it is no service at the protected load. A flood of its size by itself takes a minute.
#[test]
fn a_rest_that_only_begins_with_a_new_vector_is_stopped_once_it_differs_from_a_service() {
    for (nth, change) in with_strangers().iter().enumerate() {
        let all = (0..9).map(|seed| leak_ms(seed, 100.0, change)).sorted().collect_vec();
        assert!(all[4] <= 6000 && all[8] < LATER - CHANGE, "change {nth}: {all:?}");
    }
}

/// For three seconds a new kind brings the host to 1.05 times its limit, which 0.85 times gives once in 7,000 tries. Its flood has
/// just moved to another port. One of the two then falls back, and the other does not.
#[test]
fn such_a_rest_and_a_new_service_are_both_spared_while_they_send_the_same() {
    for seed in 0..4 {
        let [service, rest] = [75, 105].map(|later| {
            let (mut shard, end) = (with_worth(seed, 100.0), CHANGE + 10_000);
            shard.pace(&voice(), 10, 0..end);
            shard.carry(&victim(), &first(), 200.0, ONSET..CHANGE);
            shard.carry(&victim(), &with_strangers()[2].hit, 105.0, CHANGE..end);
            shard.pace(&game(), 95, CHANGE..CHANGE + 3000);
            shard.pace(&game(), later, CHANGE + 3000..end);
            shard.play_until(end);
            [CHANGE + 3000, end].map(|ms| shard.dropped(host(), &game(), ms))
        });
        assert_eq!([service, rest], [[0.0, 0.0], [0.0, 1.0]], "seed {seed}");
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

/// What a flood does so many milliseconds after `CHANGE`: its vector, and its load.
type Course = fn(i64) -> (Vec<Kind>, f64);

/// Courses, each with a service that it must not cost.
fn innocents() -> [(&'static str, Course, Vec<Kind>); 9] {
    let (web, beside) = (vec![tcp(1.0, 443, 0x18, 60..=1400)], vec![udp(1.0, HIGH, 9987, 100..=300)]);
    fn ranged() -> Vec<Kind> {
        vec![udp(1.0, HIGH, 27015, 384..=1151)]
    }
    [
        ("steady", |_| (first(), 2.0), game()),
        ("ends", |ms| (first(), if ms < 0 { 2.0 } else { 0.0 }), game()),
        ("halves", |ms| (first(), if ms < 0 { 2.0 } else { 1.1 }), game()),
        ("halves, beside TCP", |ms| (first(), if ms < 0 { 6.0 } else { 3.0 }), web.clone()),
        ("pulses at the same port", |ms| (first(), [6.0, 0.0][ms.div_euclid(2000) as usize % 2]), beside),
        ("halves at the same port", |ms| (ranged(), if ms < 0 { 6.0 } else { 3.0 }), game()),
        ("moves", |ms| (if ms < 0 { first() } else { vec![udp(1.0, HIGH, 5000, 1200..=1200)] }, 2.0), game()),
        ("scatters", |ms| (if ms < 0 { first() } else { vec![to_any_port(1.0, 1200..=1200)] }, 2.0), web),
        (
            "follows",
            |ms| (if ms < 2000 { first() } else { vec![udp(1.0, HIGH, 27015, 1200..=1200)] }, 2.0),
            game(),
        ),
    ]
}

/// Whether a service is hit that begins at `CHANGE`, and brings its host to some load.
fn hits_a_new_service(seed: u64, [worth, load]: [f64; 2], course: Course, service: &[Kind]) -> bool {
    let (mut shard, end) = (with_worth(seed, worth), CHANGE + 10_000);
    shard.carry(&victim(), &voice(), 0.1 * worth, 0..end);
    for ms in (ONSET..end).step_by(500) {
        let (vector, load) = course(ms - CHANGE);
        shard.carry(&victim(), &vector, load * worth, ms..ms + 500);
    }
    shard.carry(&victim(), service, (load - 0.1) * worth, CHANGE..end);
    shard.play_until(end);
    shard.dropped(host(), service, end) > shard.dropped(host(), service, CHANGE)
}

#[test]
fn a_service_that_begins_at_the_protected_load_is_spared_whatever_the_flood_does_just_then() {
    for (seed, (name, course, service)) in iproduct!(0..4, innocents()) {
        assert!(!hits_a_new_service(seed, [100.0, 0.85], course, &service), "seed {seed}: {name}");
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
            shard.carry(&victim(), &with_kin()[0].rest, 115.0, CHANGE..END);
            shard.carry(&victim(), &first(), 200.0, ONSET..until);
            shard.play();
            shard
        });
        let proved_ms = alone.changes[0].0.ms_since(START);
        assert!(second.dropped(host(), &with_kin()[0].rest, proved_ms + 100) > 0.5, "{}", second.story());
    }
}

/// `journal/the-rest-of-a-changed-flood.md` has its figures.
#[test]
#[ignore = "a measurement"]
fn table() {
    std::thread::scope(|threads| {
        for worth in [20.0, 50.0, 100.0, 150.0, 400.0] {
            threads.spawn(move || {
                for (nth, change) in (0..).zip(with_kin().iter().chain(&with_strangers())) {
                    let mut all =
                        Vec::from_iter((100..200).map(|seed| leak_ms(100 * nth + seed, worth, change)));
                    all.sort_unstable();
                    let late = all.iter().filter(|ms| **ms >= 3000).count();
                    println!(
                        "| worth {worth} | change {nth} | {:?} | {late} of 100 late |",
                        [all[0], all[50], all[90], all[99]]
                    );
                }
            });
        }
    });
}

#[test]
#[ignore = "a measurement"]
fn table_of_new_services() {
    std::thread::scope(|threads| {
        for (nth, (name, course, service)) in (1..).zip(innocents()) {
            threads.spawn(move || {
                for worth in [100.0, 150.0] {
                    let (loads, seeds) = ([worth, protected_load(worth)], 1000 * nth..1000 * nth + 200);
                    let hit = Vec::from_iter(
                        seeds.filter(|seed| hits_a_new_service(*seed, loads, course, &service)),
                    );
                    println!("| {name} | {worth} | {} of 200 | {hit:?}", hit.len());
                }
            });
        }
    });
}
