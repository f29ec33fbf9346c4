//! Which protocols a rule takes, when a host has traffic of its own and everything is sampled at random.

use floodwall_model::Class::{self, Esp, Gre, Icmp, Other, Tcp, Udp};
use floodwall_model::ClassSet;
use floodwall_sketch::Sample;
use rand::Rng;

use crate::rig::*;

const FIVE: &[Class] = &[Udp, Icmp, Gre, Esp, Other];
const ONSET: i64 = 6000;

/// Loads are multiples of the limit.
#[derive(Clone, Copy, Debug)]
struct Case {
    worth: u64,
    own: (Class, f64),
    flood: (&'static [Class], f64),
    /// So many of the six collectors come back from a restart, up to this many milliseconds before or after the onset.
    restarted: (usize, i64),
}

/// How many floods of a case went each way.
#[derive(Debug, Default)]
struct Outcome {
    innocent_taken: usize,
    first_too_narrow: usize,
    /// Stopped neither within three seconds, nor within one of being proved.
    slow_to_choose: usize,
    /// The milliseconds from the onset, or the last restart, until each flood was stopped, in order.
    stopped_ms: Vec<i64>,
}

impl Outcome {
    fn slow(&self) -> usize {
        self.stopped_ms.iter().filter(|ms| **ms > 3000).count()
    }
}

impl Case {
    fn play(self, seeds: std::ops::Range<u64>) -> Outcome {
        self.play_paced(seeds, false)
    }

    /// Each class is sampled at random, or evenly from a random phase.
    fn play_paced(self, seeds: std::ops::Range<u64>, is_even: bool) -> Outcome {
        let (mut outcome, (own, own_load), (classes, load)) = (Outcome::default(), self.own, self.flood);
        let (limit, each) = ((self.worth * u64::from(RATE)) as f64, load / classes.len() as f64);
        let like = |class| Sample { class, ..sample(victim()[0], class, START) };
        let stops = |taken: ClassSet| {
            own_load + each * classes.iter().filter(|class| !taken.contains(**class)).count() as f64 <= 1.001
        };
        for seed in seeds {
            let mut shard = Shard::new(vec![row("10.1.0.0/16", [self.worth, 1 << 20, 1 << 20])]).seeded(seed);
            let back = ONSET + (seed * 7919 % 2001) as i64 * self.restarted.1 / 1000 - self.restarted.1;
            shard.restarts = (0..self.restarted.0).map(|collector| (collector, 1000..back)).collect();
            let flood = classes.iter().map(|class| (*class, each, ONSET));
            for (class, load, from) in [(own, own_load, 0)].into_iter().chain(flood) {
                if is_even {
                    let (gap, phase) = (1000.0 / load / self.worth as f64, shard.random.random::<f64>());
                    let times = (0..).map(|n| from + ((f64::from(n) + phase) * gap) as i64);
                    let times = times.take_while(|ms| *ms < ONSET + 9000).map(|ms| START.plus_ms(ms));
                    shard.samples.extend(times.map(|at| (at, sample(victim()[0], class, at))));
                } else {
                    shard.sample_at_random(&victim(), like(class), load * limit, from..ONSET + 9000);
                }
            }
            let crossings = shard.play_until(ONSET + 9000);
            let from = if self.restarted.0 > 0 { back.max(ONSET) } else { ONSET };
            outcome.innocent_taken += usize::from(crossings.iter().any(|it| it.classes.contains(own)));
            outcome.first_too_narrow += usize::from(crossings.first().is_none_or(|it| !stops(it.classes)));
            let stopping = shard.all_crossings.iter().find(|(_, crossing)| stops(crossing.classes));
            outcome.stopped_ms.push(stopping.map_or(i64::MAX, |(at, _)| at.ms_since(START) - from));
            let due = crossings.first().map_or(0, |it| delay(it, from) + 1000).max(3000);
            outcome.slow_to_choose += usize::from(outcome.stopped_ms.last() > Some(&due));
        }
        outcome.stopped_ms.sort();
        outcome
    }
}

#[test]
fn protocols_are_compared_over_the_collectors_whose_past_is_known() {
    let outcome = Case { worth: 100, own: (Tcp, 0.1), flood: (FIVE, 2.0), restarted: (4, 1000) }.play(0..100);
    assert!(outcome.innocent_taken == 0 && outcome.first_too_narrow <= 3, "{outcome:?}");
    assert!(outcome.stopped_ms.iter().all(|ms| *ms < 3000), "{outcome:?}");
}

#[test]
fn with_no_known_past_a_servers_heavier_tcp_is_spared_and_the_first_rule_waits_until_it_stops_the_flood() {
    let outcome = Case { worth: 100, own: (Tcp, 0.5), flood: (FIVE, 2.0), restarted: (6, 0) }.play(0..100);
    assert!(outcome.innocent_taken == 0 && outcome.first_too_narrow <= 3, "{outcome:?}");
    assert!(outcome.stopped_ms.iter().all(|ms| *ms < 3000), "{outcome:?}");
}

#[test]
fn a_weak_flood_is_told_from_the_heavier_traffic_under_it() {
    for restarted in [(0, 0), (4, 1000)] {
        let outcome = Case { worth: 100, own: (Tcp, 0.75), flood: (&[Udp], 0.6), restarted }.play(0..200);
        assert!(outcome.innocent_taken == 0 && outcome.first_too_narrow == 0, "{restarted:?}: {outcome:?}");
    }
}

#[test]
fn protocols_that_are_plain_only_together_are_in_the_first_rule() {
    let outcome = Case { worth: 20, own: (Tcp, 0.15), flood: (FIVE, 2.0), restarted: (0, 0) }.play(0..300);
    assert!(outcome.innocent_taken == 0 && outcome.first_too_narrow <= 3, "{outcome:?}");
}

#[test]
fn a_host_flood_inside_a_subnet_that_was_just_blocked_does_not_widen_the_subnets_rule() {
    let mut shard = shard();
    shard.send(&hosts("10.1.2.0/24"), Udp, 2000, 5000..9000);
    shard.send(&hosts("10.1.2.0/24"), Icmp, 700, 0..9000);
    shard.send(&hosts("10.1.2.0/28"), Tcp, 14 * 150, 5900..9000);
    shard.play();
    assert_eq!(shard.rules[&"10.1.2.0/24".parse().unwrap()], ClassSet::from(Udp).as_matched());
}

#[test]
fn a_hole_in_the_export_before_a_flood_does_not_make_the_hosts_own_traffic_rise() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [1000, 1 << 20, 1 << 20])]);
    shard.send(&victim(), Tcp, 300, 0..3500);
    shard.send(&victim(), Tcp, 300, 5900..8000);
    shard.send(&victim(), Udp, 2000, 6000..8000);
    assert!(shard.play().iter().map(|crossing| crossing.classes).eq([ClassSet::from(Udp).as_matched()]));
}

#[test]
fn what_a_paused_collector_lost_is_not_taken_for_a_quiet_past() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [1000, 1 << 20, 1 << 20])]);
    shard.paused = 1000..7000;
    shard.send(&victim(), Tcp, 300, 7000..9000);
    shard.send(&victim(), Udp, 2000, 7000..9000);
    assert!(shard.play().iter().map(|crossing| crossing.classes).eq([ClassSet::from(Udp).as_matched()]));
}

#[test]
fn a_protocol_that_began_with_the_flood_is_added_as_soon_as_its_rise_is_plain() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [30, 1 << 20, 1 << 20])]);
    shard.send(&victim(), Udp, 180, 6000..9000);
    shard.send(&victim(), Icmp, 12, 6000..9000);
    let crossings = shard.play();
    assert!(
        crossings.last().is_some_and(|it| it.classes.contains(Icmp) && delay(it, 6000) < 1000),
        "{crossings:?}"
    );
}

#[test]
fn with_no_known_past_a_burst_of_five_protocols_is_left_under_the_limit() {
    let mut shard = shard();
    shard.restarts = (0..6).map(|collector| (collector, 1000..ONSET)).collect();
    FIVE.iter().for_each(|class| shard.send(&victim(), *class, 30, ONSET..ONSET + 1000));
    let crossings = shard.play();
    assert!(crossings[0].classes.protocols().count() >= 2, "{crossings:?}");
}

fn cases(restarted: usize) -> [Case; 13] {
    [
        (20, (Tcp, 0.05), (FIVE, 2.0)),
        (20, (Tcp, 0.15), (FIVE, 2.0)),
        (20, (Tcp, 0.15), (FIVE, 6.0)),
        (20, (Tcp, 0.5), (FIVE, 2.0)),
        (20, (Udp, 0.15), (&[Tcp, Icmp, Gre, Esp, Other][..], 2.0)),
        (20, (Udp, 0.75), (&[Tcp], 2.0)),
        (20, (Esp, 0.75), (&[Udp], 2.0)),
        (100, (Tcp, 0.02), (FIVE, 2.0)),
        (100, (Tcp, 0.1), (FIVE, 2.0)),
        (100, (Tcp, 0.5), (FIVE, 2.0)),
        (100, (Udp, 0.3), (&[Tcp, Icmp, Gre, Esp, Other], 2.0)),
        (100, (Udp, 0.75), (&[Tcp], 1.3)),
        (100, (Tcp, 0.75), (&[Udp], 0.6)),
    ]
    .map(|(worth, own, flood)| Case {
        worth,
        own,
        flood,
        restarted: (restarted, 1000 * i64::from(restarted > 0)),
    })
}

/// An evenly paced flood is owed a rule that stops it within three seconds, and takes no innocent protocol.
fn assert_stopped_when_evenly_paced(case: Case, seeds: std::ops::Range<u64>) {
    let outcome = case.play_paced(seeds, true);
    assert_eq!(outcome.innocent_taken, 0, "{case:?}");
    assert_eq!(outcome.slow(), 0, "stopped late: {case:?}");
}

#[test]
fn evenly_paced_mixed_floods_are_stopped_in_time_with_no_innocent_protocol() {
    let all = [0, 2, 4, 6].into_iter().flat_map(cases);
    for case in all.filter(|case| case.worth >= 100 || case.restarted.0 <= 2) {
        assert_stopped_when_evenly_paced(case, 0..20);
    }
}

#[test]
fn a_mixed_flood_of_low_worth_is_stopped_in_time_though_most_collectors_have_lost_its_past() {
    assert_stopped_when_evenly_paced(cases(4)[1], 0..100);
}

#[test]
fn any_mixed_flood_of_low_worth_is_stopped_in_time_after_most_collectors_restart() {
    [4, 6].into_iter().flat_map(cases).for_each(|case| assert_stopped_when_evenly_paced(case, 0..100));
}

/// By chance, the samples of twice a limit that is worth 20 can take over three seconds to prove anything.
#[test]
fn a_randomly_sampled_mixed_flood_of_low_worth_is_stopped_in_time_or_within_a_second_of_its_proof() {
    for case in cases(0).into_iter().filter(|case| case.worth == 20 && case.flood.0.len() == 5) {
        assert_eq!(case.play(0..300).slow_to_choose, 0, "stopped late: {case:?}");
    }
}

#[test]
#[should_panic(expected = "stopped late")]
fn known_issue_a_randomly_sampled_mixed_flood_is_stopped_in_time_after_all_collectors_restart() {
    assert_eq!(cases(6)[3].play(0..100).slow_to_choose, 0, "stopped late");
}

/// `cargo test --release -p floodwall-alarm protocols::table -- --ignored --nocapture` prints a table of
/// `journal/choosing-a-rule.md`. Under random sampling some floods are bound to go wrong, so it holds their numbers to the
/// least that has been reached.
#[test]
#[ignore = "a measurement, which takes minutes"]
fn table() {
    // For each number of restarted collectors, at a worth of 20 and of 100: how many floods had an innocent protocol
    // taken, a first filter that was too narrow, and no stop within three seconds.
    let most = [
        (0, [[1, 246, 4], [0, 0, 0]]),
        (2, [[3, 346, 4], [0, 0, 0]]),
        (4, [[6, 659, 15], [0, 46, 0]]),
        (6, [[25, 535, 155], [2, 19, 5]]),
    ];
    println!(
        "| restarted | worth | own | flood | innocent taken | first too narrow | stopped, p50 | p99 | over 3 s |"
    );
    let mut is_within = true;
    for (restarted, most) in most {
        let outcomes = std::thread::scope(|scope| {
            let threads = cases(restarted).map(|case| scope.spawn(move || (case, case.play(10_000..11_000))));
            threads.map(|thread| thread.join().unwrap())
        });
        let mut sums = [[0; 3]; 2];
        for (Case { worth, own, flood, .. }, it) in outcomes {
            let [p50, p99] = [50, 99].map(|part| it.stopped_ms[it.stopped_ms.len() * part / 100].min(99_999));
            let counts @ [innocent, narrow, slow] = [it.innocent_taken, it.first_too_narrow, it.slow()];
            let (own, flood) =
                (format!("{:?} {}", own.0, own.1), format!("{} in {}", flood.1, flood.0.len()));
            println!(
                "| {restarted} | {worth} | {own} | {flood} | {innocent} | {narrow} | {p50} | {p99} | {slow} |"
            );
            sums[usize::from(worth >= 100)].iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
        }
        let mut pairs = sums.as_flattened().iter().zip(most.as_flattened());
        println!("{restarted} restarted: {sums:?}");
        is_within &= pairs.all(|(sum, most)| sum <= most);
    }
    assert!(is_within);
}

#[test]
fn a_weak_flood_takes_no_innocent_protocol_when_all_collectors_have_lost_its_past() {
    assert_eq!(cases(6)[12].play(0..300).innocent_taken, 0, "an innocent protocol was taken");
}

#[test]
fn a_weak_flood_takes_an_innocent_protocol_once_in_a_thousand_at_most_with_no_past() {
    let taken = [11, 12].map(|nth| cases(6)[nth].play(10_000..11_000).innocent_taken);
    assert!(taken[0] + taken[1] <= 2, "an innocent protocol was taken {taken:?} times");
}

/// What a rule takes of UDP at 0.6 and TCP at 0.75 times the limit, of which one began as all collectors restarted.
fn taken_after_a_restart(own: Class, keeps_disks: bool, seed: u64) -> ClassSet {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [100, 1 << 20, 1 << 20])]).seeded(seed);
    (shard.restarts, shard.keeps_disks) = ((0..6).map(|it| (it, 6000..12_000)).collect(), keeps_disks);
    for (class, packets) in [(Udp, 60 * RATE), (Tcp, 75 * RATE)] {
        let (like, from) = (sample(victim()[0], class, START), if class == own { -1000 } else { 12_000 });
        shard.sample_at_random(&victim(), like, packets.into(), from..21_000);
    }
    shard.play().iter().fold(ClassSet::NONE, |all, it| all | it.classes)
}

#[test]
fn a_flood_under_the_limit_by_itself_is_told_by_the_profile_from_before_a_restart() {
    for seed in 0..20 {
        for (own, flood) in [(Udp, Tcp), (Tcp, Udp)] {
            assert_eq!(taken_after_a_restart(own, true, seed), ClassSet::from(flood).as_matched(), "{seed}");
        }
    }
}

#[test]
fn on_empty_disks_the_two_are_alike_and_tcp_is_spared() {
    assert_eq!(taken_after_a_restart(Udp, false, 0), ClassSet::from(Udp).as_matched());
}

/// The milliseconds in which each of some floods of the carrier's mix is stopped, in order. A tenth of the samples come 100 to 400 ms late.
fn carriers_mixes_stopped_ms(worth: u64, load: f64, seeds: std::ops::Range<u64>) -> Vec<i64> {
    let (mix, limit) = ([Udp, Class::Syn, Icmp, Gre, Esp], (worth * u64::from(RATE)) as f64);
    let each = seeds.map(|seed| {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])]).seeded(seed);
        let (like, own) = (|class| sample(victim()[0], class, START), shard.random.random_range(0.01..0.2));
        shard.sample_at_random(&victim(), like(Tcp), own * limit, 0..ONSET + 2000);
        for class in mix {
            shard.sample_at_random(&victim(), like(class), load / 5.0 * limit, ONSET..ONSET + 2000);
        }
        for (arrival, _) in shard.samples.iter_mut().step_by(10) {
            *arrival = arrival.plus_ms(shard.random.random_range(100..400));
        }
        shard.play_until(ONSET + 2000);
        let left =
            |taken: ClassSet| mix.iter().filter(|it| !taken.contains(**it)).count() as f64 * load / 5.0;
        let stopping = shard.changes.iter().find(|(_, filter)| own + left(filter.touched()) < 1.0);
        stopping.map_or(i64::MAX, |(at, _)| at.ms_since(START) - ONSET)
    });
    itertools::sorted(each).collect()
}

#[test]
fn telling_pulses_from_vectors_delays_no_mixed_flood_past_its_proof_or_300_ms() {
    for (load, most_ms) in [(2.0, 700), (10.0, 300), (30.0, 300)] {
        let stopped_ms = carriers_mixes_stopped_ms(100, load, 0..30);
        assert!(stopped_ms.iter().all(|ms| *ms <= most_ms), "{load}: {stopped_ms:?}");
    }
}
