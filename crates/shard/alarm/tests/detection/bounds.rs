//! How often random sampling makes a rule's matches wrong.

use std::ops::RangeInclusive;

use floodwall_model::chance::protected_load;
use floodwall_model::{Protocol, Time};
use floodwall_sketch::Sample;
use ipnet::IpNet;
use itertools::{Itertools, iproduct};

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

/// A flood of three seconds at some load, beside a service at its own.
struct Trial {
    shard: Shard,
    service: (Vec<Kind>, f64),
    flood: (Vec<Kind>, f64),
}

impl Trial {
    fn new(seed: u64, service: (Vec<Kind>, f64), flood: (Vec<Kind>, f64)) -> Self {
        Self::lasting((100, seed), service, flood, 3000)
    }

    fn lasting(
        (worth, seed): (u64, u64),
        service: (Vec<Kind>, f64),
        flood: (Vec<Kind>, f64),
        ms: i64,
    ) -> Self {
        let mut shard = with_worth(worth, seed);
        shard.carry(&victim(), &service.0, worth as f64 * service.1, 0..ONSET + ms);
        shard.carry(&victim(), &flood.0, worth as f64 * flood.1, ONSET..ONSET + ms);
        Self { shard, service, flood }
    }

    fn is_stopped(&self, ms: i64) -> bool {
        let left = |(mix, load): &(Vec<Kind>, f64)| load * (1.0 - self.shard.dropped(host(), mix, ms));
        left(&self.service) + left(&self.flood) < 1.0
    }

    fn changes_ms(&self) -> impl Iterator<Item = i64> {
        self.shard.changes.iter().map(|(at, _)| at.ms_since(START))
    }
}

/// Picks the samples of the third pair's vector in TCP, which its service has none like.
fn is_bare_ack(sample: &Sample) -> bool {
    sample.shape.headers().dst_port == Some(10011) && sample.bytes == 40
}

/// How many floods there were, and for each whose first filter left the limit, how many milliseconds it was until a filter did not.
#[derive(Debug, Default)]
struct FirstFilters {
    all: usize,
    leaks: Vec<i64>,
    /// Those that would have held but for a protocol with under six samples of the flood, which
    /// [no filter may take](a_few_new_packets_in_another_protocol_are_a_client_until_they_go_on).
    untold: Vec<i64>,
}

/// Plays floods at 2 and 6 times a limit that is worth 100, beside a service at some load.
fn first_filters(own: f64, seeds: std::ops::Range<u64>) -> FirstFilters {
    let mut found = FirstFilters::default();
    for (seed, (service, flood), load) in iproduct!(seeds, pairs(), [2.0, 6.0]) {
        let mut trial = Trial::new(seed * 1000 + found.all as u64 % 10, (service, own), (flood, load));
        let acks = trial.shard.samples.iter().filter(|(_, it)| is_bare_ack(it));
        let sixth_ms = acks.map(|(at, _)| at.ms_since(START)).nth(5);
        trial.shard.play_until(ONSET + 1000);
        let first_ms = trial.changes_ms().next().unwrap();
        if !trial.is_stopped(first_ms) {
            trial.shard.play_until(ONSET + 3000);
            let lasted_ms =
                trial.changes_ms().find(|ms| trial.is_stopped(*ms)).map_or(i64::MAX, |ms| ms - first_ms);
            trial.flood.0.retain(|it| it.protocol == 17);
            let is_untold = sixth_ms >= Some(first_ms) && trial.is_stopped(first_ms);
            if is_untold { &mut found.untold } else { &mut found.leaks }.push(lasted_ms);
        }
        found.all += 1;
    }
    found
}

fn assert_first_filters_hold(own: f64) {
    let found = first_filters(own, 0..60);
    assert!(100 * found.leaks.len() < found.all, "too many left the limit: {found:?}");
    let are_widened = found.leaks.iter().chain(&found.untold).all(|ms| *ms < i64::MAX);
    assert!(are_widened, "one was not widened within three seconds of its onset: {found:?}");
}

#[test]
fn under_one_first_filter_in_a_hundred_leaves_the_limit_and_those_are_widened_in_time() {
    assert_first_filters_hold(0.4);
}

#[test]
fn under_one_first_filter_in_a_hundred_leaves_the_limit_beside_a_busy_service() {
    assert_first_filters_hold(0.7);
}

/// Until the first filter both send the same. A rule may match only the protocols that carry its flood.
#[test]
fn a_few_new_packets_in_another_protocol_are_a_client_until_they_go_on() {
    for seed in 0..10 {
        let [vector, client] = [true, false].map(|goes_on| {
            let (service, flood) = pairs()[2].clone();
            let (mut trial, mut acks) = (Trial::new(seed, (service, 0.7), (flood, 6.0)), 0);
            trial.shard.samples.retain(|(at, it)| {
                acks += usize::from(is_bare_ack(it));
                !is_bare_ack(it) || if at.ms_since(START) < ONSET + 300 { acks <= 3 } else { goes_on }
            });
            trial.shard.play_until(ONSET + 3000);
            trial
        });
        assert!(vector.changes_ms().next() < Some(ONSET + 300));
        assert_eq!(client.shard.rules[&host()], Protocol::Udp.classes(), "{}", client.shard.story());
        let dropped = [300, 3000].map(|ms| vector.shard.dropped(host(), &vector.flood.0[2..], ONSET + ms));
        assert_eq!(dropped, [0.0, 1.0], "{}", vector.shard.story());
    }
}

/// What some floods of random lengths at a QUIC server have come to.
#[derive(Debug, Default)]
struct Trades {
    /// The server loses over a twentieth of its packets after three seconds, and in the end.
    hit: [usize; 2],
    /// The flood keeps over 15% of its own in the end.
    kept: usize,
    /// A change of the filter has let the limit through again.
    relapses: usize,
}

fn beside_quic(
    worth: u64,
    lengths: RangeInclusive<u16>,
    [own, load]: [f64; 2],
    (runs, ms): (u64, i64),
) -> Trades {
    let (service, flood, end) = (pairs()[3].0.clone(), vec![udp(1.0, HIGH, 443, lengths)], ONSET + ms);
    let mut trades = Trades::default();
    for seed in 0..runs {
        let mut trial = Trial::lasting((worth, seed), (service.clone(), own), (flood.clone(), load), ms);
        trial.shard.carry(&victim(), &service, own * worth as f64, -3000..0);
        trial.shard.play_until(end);
        for (hit, ms) in trades.hit.iter_mut().zip([ONSET + 3000, end]) {
            *hit += usize::from(trial.shard.dropped(host(), &service, ms) > 0.05);
        }
        trades.kept += usize::from(trial.shard.dropped(host(), &flood, end) < 0.85);
        let mut stopped = trial.changes_ms().map(|ms| trial.is_stopped(ms)).skip_while(|it| !it);
        trades.relapses += usize::from(stopped.any(|it| !it));
    }
    trades
}

/// Harmless matches leave a tenth of the flood, and under half of the limit.
#[test]
fn a_service_is_not_traded_for_the_last_tenth_of_a_flood() {
    let (service, flood) = (pairs()[3].0.clone(), vec![udp(1.0, HIGH, 443, 100..=1300)]);
    for seed in 0..10 {
        let mut trial = Trial::new(seed, (service.clone(), 0.2), (flood.clone(), 2.0));
        trial.shard.play_until(ONSET + 3000);
        assert!(trial.shard.dropped(host(), &service, ONSET + 3000) <= 0.05, "the service is hit");
    }
}

/// Harmless matches leave 0.84 times the limit, which the samples of a choice cannot tell from the limit.
#[test]
fn a_service_that_was_hit_in_doubt_is_spared_once_more_samples_have_ended_that() {
    let trades = beside_quic(100, 100..=1300, [0.6, 2.0], (10, 20_000));
    assert!(trades.hit[0] > 0 && trades.hit[1] == 0 && trades.relapses == 0, "{trades:?}");
}

/// Harmless matches leave 0.84 times the limit, and 1.02 times it in a flood that grows as the filter comes. Routers that hide their
/// drops then send the same for good. The limit goes first.
#[test]
fn behind_hidden_drops_a_service_that_was_hit_in_doubt_stays_so() {
    let (service, flood, end) = (pairs()[3].0.clone(), vec![udp(1.0, HIGH, 443, 100..=1300)], ONSET + 10_000);
    let mut doubts = 0;
    for seed in 0..6 {
        let new = || Trial::lasting((100, seed), (service.clone(), 0.6), (flood.clone(), 2.0), 10_000).shard;
        let [mut steady, mut growing] = [new(), new()];
        growing.carry(&victim(), &[udp(1.0, HIGH, 443, 1184..=1279)], 18.0, ONSET + 600..end);
        [&mut steady, &mut growing].into_iter().for_each(|it| it.hides_drops = true);
        steady.play_until(end);
        growing.play_until(end);
        if steady.dropped(host(), &service, ONSET + 600) > 0.05 {
            let [one, other] = [&steady, &growing].map(|shard| {
                let is_hidden = |at: Time, it: &Sample| {
                    shard.filter_at(host(), at.ms_since(START)).is_some_and(|filter| hits(filter, it.shape))
                };
                Vec::from_iter(
                    shard
                        .samples
                        .iter()
                        .filter(|(at, it)| !is_hidden(*at, it))
                        .map(|(at, it)| (*at, it.shape)),
                )
            });
            assert!(one == other, "seed {seed}: the exports differ");
            assert!(
                [steady, growing].iter().all(|it| it.dropped(host(), &service, end) > 0.05),
                "seed {seed}"
            );
            doubts += 1;
        }
    }
    assert!(doubts > 0);
}

#[test]
fn harmless_matches_that_leave_the_limit_never_take_the_place_of_others() {
    let trades = beside_quic(100, 100..=1300, [0.6, 4.0], (10, 20_000));
    assert!(trades.hit[1] == 10 && trades.relapses == 0, "{trades:?}");
}

/// Harmless matches would leave 0.7 times the limit, but a quarter of the flood.
#[test]
fn a_little_of_a_service_is_traded_for_much_of_a_flood() {
    let trades = beside_quic(100, 950..=1279, [0.2, 2.0], (20, 3000));
    assert!(trades.hit[1] >= 18 && trades.kept <= 2, "{trades:?} of 20");
}

/// A fifth of its packets have any length, so its samples leave gaps by chance.
#[test]
fn a_service_of_scattered_lengths_is_not_hit_for_its_own_stray_samples() {
    let web =
        vec![tcp(0.6, 443, 0x10, 40..=52), tcp(0.2, 443, 0x02, 60..=60), tcp(0.2, 443, 0x18, 80..=1420)];
    let hit = (0..40).filter(|seed| {
        let mut trial = Trial::new(*seed, (web.clone(), 0.4), (vec![tcp(1.0, 9999, 0x10, 220..=220)], 6.0));
        trial.shard.hides_drops = true;
        trial.shard.play_until(ONSET + 3000);
        trial.shard.dropped(host(), &web, ONSET + 3000) > 0.02
    });
    assert_eq!(Vec::from_iter(hit), [0; 0]);
}

/// A flood, a part of which imitates the service and lifts it to some load. The rest has a load of its own, and is easily told.
fn with_a_mimic(worth: u64, [own, load, rest]: [f64; 3], seed: u64, end: i64) -> Shard {
    let (mut shard, service) = (with_worth(worth, seed), &voice()[..1]);
    shard.carry(&victim(), service, own * worth as f64, 0..end);
    shard.carry(&victim(), service, (load - own) * worth as f64, ONSET..end);
    shard.carry(&victim(), &[udp(1.0, HIGH, 9987, 1200..=1200)], rest * worth as f64, ONSET..end);
    shard
}

/// Six seconds of that, with a rest of twice the limit.
fn beside_a_mimic(worth: u64, (own, load): (f64, f64), seed: u64) -> Shard {
    let mut shard = with_a_mimic(worth, [own, load, 2.0], seed, ONSET + 6000);
    shard.play_until(ONSET + 6000);
    shard
}

/// When a filter first dropped over some share of the service.
fn hit_ms(shard: &Shard, share: f64) -> Option<i64> {
    let mut changes = shard.changes.iter().map(|(at, _)| at.ms_since(START));
    changes.find(|ms| shard.dropped(host(), &voice()[..1], *ms) > share)
}

/// In how many of some runs over a twentieth of the service is ever dropped.
fn services_hit(worth: u64, loads: (f64, f64), runs: u64) -> usize {
    (0..runs).filter_map(|seed| hit_ms(&beside_a_mimic(worth, loads, seed), 0.05)).count()
}

#[test]
fn a_mimic_that_lifts_its_target_only_to_the_protected_load_costs_the_service_nothing() {
    for (worth, own) in iproduct!([100, 150, 400], [0.4, 0.7]) {
        assert_eq!(services_hit(worth, (own, protected_load(worth as f64)), 10), 0, "{worth}, {own}");
    }
}

/// The service's class joins the rule later, for its rise alone, which proves nothing of the limit.
#[test]
fn a_protected_mimic_costs_the_service_nothing_beside_a_vector_of_another_class() {
    let (service, end) = ([udp(1.0, HIGH, 53, 60..=110)], ONSET + 5000);
    for ((worth, own, rest), seed) in
        iproduct!([(150, 0.6, 10.0), (150, 0.4, 2.0), (150, 0.15, 2.0), (400, 0.4, 2.0)], 5000..5015)
    {
        let (mut shard, limit) = (with_worth(worth, seed), worth as f64);
        shard.carry(&victim(), &service, own * limit, 0..end);
        shard.carry(&victim(), &service, (protected_load(limit) - own) * limit, ONSET..end);
        shard.carry(&victim(), &[udp(1.0, 123..=123, 53, 468..=468)], rest * limit, ONSET..end);
        shard.play_until(end);
        assert!(shard.dropped(host(), &service, end) <= 0.05, "{worth}, {own}, {seed}{}", shard.story());
    }
}

#[test]
fn a_protected_mimic_costs_the_service_nothing_beside_a_vector_of_another_protocol() {
    let (service, end) = ([tcp(1.0, 443, 0x18, 60..=1400)], ONSET + 5000);
    for seed in 0..15 {
        let mut shard = with_worth(150, seed);
        shard.carry(&victim(), &service, 30.0, 0..end);
        shard.carry(&victim(), &service, 90.0, ONSET..end);
        shard.carry(&victim(), &[udp(1.0, HIGH, 443, 1200..=1200)], 300.0, ONSET..end);
        shard.play_until(end);
        assert!(shard.dropped(host(), &service, end) <= 0.05, "seed {seed}{}", shard.story());
    }
}

#[test]
fn a_mimic_that_lifts_its_target_by_half_over_the_limit_is_stopped_in_three_seconds() {
    for (worth, seed) in iproduct!([100, 400], 0..20) {
        let shard = beside_a_mimic(worth, (0.7, 1.5), seed);
        assert!(
            hit_ms(&shard, 1.0 / 3.0).is_some_and(|ms| ms <= ONSET + 3000),
            "{worth}, {seed}{}",
            shard.story()
        );
    }
}

#[test]
fn a_mimic_a_fifth_over_the_limit_is_stopped_in_three_seconds_or_within_one_of_its_proof() {
    let mut late = 0;
    for (worth, seed) in iproduct!([100, 400], 0..20) {
        let stopped_ms = hit_ms(&beside_a_mimic(worth, (0.7, 1.2), seed), 1.0 / 6.0).unwrap_or(ONSET + 6000);
        if stopped_ms > ONSET + 3000 {
            let mut alone = with_a_mimic(worth, [0.7, 1.2, 0.0], seed, ONSET + 6000);
            assert_eq!(alone.play_until(stopped_ms - 1000), [], "{worth}, {seed}: {stopped_ms}");
            late += 1;
        }
    }
    assert!(late <= 4, "{late} of 40");
}

/// For how long twice the limit passes that all imitates a service at a fiftieth of that limit. It is told to a fifth of a second.
fn mimic_of_a_quiet_service_ms(seed: u64) -> i64 {
    let services = [
        vec![udp(0.95, HIGH, 7777, 56..=220), udp(0.05, HIGH, 7777, 221..=1200)],
        vec![udp(0.9, HIGH, 53, 60..=110), udp(0.1, HIGH, 53, 111..=160)],
    ];
    let service = services[seed as usize % 2].clone();
    let mut trial = Trial::lasting((500, seed), (service.clone(), 0.02), (service, 2.0), 8000);
    let stopped = (ONSET + 600..ONSET + 8000).step_by(200).find(|ms| {
        trial.shard.play_until(*ms);
        trial.is_stopped(*ms)
    });
    stopped.map_or(8000, |ms| ms - ONSET)
}

/// Ranges that fit between the service's few samples seem to spare it, and may leave just over the limit.
#[test]
fn a_flood_that_imitates_a_quiet_service_is_stopped_in_three_seconds() {
    let late = (0..300).map(|seed| (seed, mimic_of_a_quiet_service_ms(seed))).filter(|(_, ms)| *ms >= 3000);
    assert_eq!(late.collect_vec(), []);
}

/// `journal/mimics-and-first-filters.md` has its figures.
#[test]
#[ignore = "a measurement"]
fn table_of_quiet_services() {
    let all = (1000..3000).map(mimic_of_a_quiet_service_ms).sorted().collect_vec();
    let over = [1000, 2000, 3000].map(|most| all.iter().filter(|ms| **ms > most).count());
    println!("of 2,000 mimics, over 1, 2 and 3 s: {over:?}, and the longest {:?}", all.last());
    for own in [0.02, 0.05, 0.1, 0.2] {
        println!(
            "{own}: the service is hit in {} of 300",
            services_hit(100, (own, protected_load(100.0)), 300)
        );
    }
}

/// How long a mimic keeps its host at some load before the service is dropped, in each of some runs of half a minute.
fn mimics_ms(worth: u64, load: f64, seeds: std::ops::Range<u64>) -> Vec<Option<i64>> {
    let each = seeds.map(|seed| {
        let mut shard = with_a_mimic(worth, [0.2, load, 2.0], seed, ONSET + 30_000);
        (1..=30).find_map(|seconds| {
            shard.play_until(ONSET + 1000 * seconds);
            hit_ms(&shard, 0.05).map(|ms| ms - ONSET)
        })
    });
    each.sorted_by_key(|ms| ms.unwrap_or(i64::MAX)).collect()
}

/// By itself, such a load takes a quarter of a minute or more to prove.
#[test]
fn a_mimic_a_twentieth_over_the_limit_is_stopped_once_it_differs_from_a_protected_one() {
    for worth in [100, 150, 400] {
        let all = mimics_ms(worth, 1.05, 0..10);
        assert!(
            all[5].is_some_and(|ms| ms <= 8000) && all[9].is_some_and(|ms| ms <= 15_000),
            "{worth}: {all:?}"
        );
        assert_eq!(mimics_ms(worth, protected_load(worth as f64), 0..3), [None; 3], "{worth}");
    }
}

/// For a second the service's packets come at 1.05 times the limit, which 0.85 times gives in one second of fifty. The first filter
/// must spare them in one case and drop them in the other. Doubt costs time, and never a false block.
#[test]
fn a_mimic_that_is_barely_over_the_limit_is_spared_until_it_differs_from_a_protected_one() {
    for seed in 0..10 {
        let [protected, flood] = [0.85, 1.5].map(|load| {
            let (mut shard, service) = (with_worth(100, seed), &voice()[..1]);
            shard.carry(&victim(), service, 70.0, 0..ONSET);
            shard.carry(&victim(), &[udp(1.0, HIGH, 9987, 1200..=1200)], 200.0, ONSET..ONSET + 6000);
            let first = shard.samples.len();
            shard.carry(&victim(), service, 300.0, ONSET..ONSET + 1000);
            shard.samples.truncate(first + 105);
            for ((at, sample), nth) in shard.samples[first..].iter_mut().zip(0..) {
                *at = START.plus_ms(ONSET + nth * 1000 / 105);
                (sample.start, sample.end) = (*at, *at);
            }
            shard.carry(&victim(), service, 100.0 * load, ONSET + 1000..ONSET + 6000);
            shard.play();
            shard
        });
        assert_eq!(protected.changes[0], flood.changes[0]);
        assert_eq!(hit_ms(&protected, 0.05), None, "{}", protected.story());
        assert!(hit_ms(&flood, 1.0 / 3.0).is_some_and(|ms| ms <= ONSET + 3000), "{}", flood.story());
    }
}

#[test]
#[ignore = "a measurement"]
fn table_of_mimics() {
    for (worth, own) in iproduct!([100, 150, 400], [0.4, 0.7]) {
        let hit = services_hit(worth, (own, protected_load(worth as f64)), 500);
        println!("worth {worth}, {own} lifted to the protected load: the service is hit in {hit} of 500");
    }
}

#[test]
#[ignore = "a measurement"]
fn table_of_first_filters() {
    for own in [0.4, 0.7] {
        println!("{own}: {:?}", first_filters(own, 1000..1200));
    }
}

#[test]
#[ignore = "a measurement"]
fn table_of_trades() {
    let each = [[0.05, 2.0], [0.2, 2.0], [0.1, 4.0], [0.4, 2.0], [0.6, 2.0], [0.6, 4.0]]
        .map(|it| (100, 100..=1300, it));
    let others =
        [(100, 130..=1260, [0.3, 4.0]), (100, 950..=1279, [0.2, 2.0]), (150, 100..=1300, [0.65, 2.0])];
    std::thread::scope(|threads| {
        for (worth, lengths, loads) in each.into_iter().chain(others) {
            threads.spawn(move || {
                println!(
                    "{worth}, {lengths:?}, {loads:?}: {:?}",
                    beside_quic(worth, lengths.clone(), loads, (60, 30_000))
                );
            });
        }
    });
}

#[test]
#[ignore = "a measurement"]
fn table_of_mimics_near_the_limit() {
    std::thread::scope(|threads| {
        for worth in [100, 150, 400] {
            threads.spawn(move || {
                for load in [1.02, 1.05, 1.1] {
                    let all = mimics_ms(worth, load, 1000..1100);
                    let late = all.iter().filter(|ms| ms.is_none_or(|ms| ms > 3000)).count();
                    println!("{worth} at {load}: {:?}, {late} of 100 late", [all[50], all[90], all[99]]);
                }
                let hit = mimics_ms(worth, protected_load(worth as f64), 1000..1500);
                println!("{worth}, protected: {:?} of 500 hit", Vec::from_iter(hit.into_iter().flatten()));
            });
        }
    });
}
