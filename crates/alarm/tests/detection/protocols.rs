//! Which protocols a rule takes, when a host has traffic of its own and everything is sampled at random.

use floodwall_model::Class::{self, Esp, Gre, Icmp, Other, Tcp, Udp};
use floodwall_model::ClassSet;
use floodwall_sketch::Sample;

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
    /// The milliseconds from the onset, or the last restart, until each flood was stopped, in order.
    stopped_ms: Vec<i64>,
}

impl Case {
    fn play(self, seeds: std::ops::Range<u64>) -> Outcome {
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
            shard.sample_at_random(&victim(), like(own), own_load * limit, 0..ONSET + 9000);
            for class in classes {
                shard.sample_at_random(&victim(), like(*class), each * limit, ONSET..ONSET + 9000);
            }
            let crossings = shard.play_until(ONSET + 9000);
            let from = if self.restarted.0 > 0 { back.max(ONSET) } else { ONSET };
            outcome.innocent_taken += usize::from(crossings.iter().any(|it| it.classes.contains(own)));
            outcome.first_too_narrow += usize::from(crossings.first().is_none_or(|it| !stops(it.classes)));
            let stopping = shard.all_crossings.iter().find(|(_, crossing)| stops(crossing.classes));
            outcome.stopped_ms.push(stopping.map_or(i64::MAX, |(at, _)| at.ms_since(START) - from));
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

/// `cargo test --release -p floodwall-alarm table -- --ignored --nocapture` prints the table of `journal/mixed-floods.md`.
#[test]
#[ignore = "a measurement, which takes minutes"]
fn table() {
    let runs = std::env::var("RUNS").map_or(2000, |runs| runs.parse().unwrap());
    let first = std::env::var("FIRST").map_or(0, |seed| seed.parse().unwrap());
    let mut cases = Vec::new();
    for restarted in [(0, 0), (2, 1000), (4, 1000), (6, 1000)] {
        for (worth, own, flood) in [
            (20, (Tcp, 0.05), (FIVE, 2.0)),
            (20, (Tcp, 0.15), (FIVE, 2.0)),
            (20, (Tcp, 0.15), (FIVE, 6.0)),
            (20, (Tcp, 0.5), (FIVE, 2.0)),
            (20, (Udp, 0.15), (&[Tcp, Icmp, Gre, Esp, Other][..], 2.0)),
            (20, (Udp, 0.75), (&[Tcp], 2.0)),
            (100, (Tcp, 0.02), (FIVE, 2.0)),
            (100, (Tcp, 0.1), (FIVE, 2.0)),
            (100, (Tcp, 0.5), (FIVE, 2.0)),
            (100, (Udp, 0.3), (&[Tcp, Icmp, Gre, Esp, Other], 2.0)),
            (100, (Udp, 0.75), (&[Tcp], 1.3)),
            (100, (Tcp, 0.75), (&[Udp], 0.6)),
        ] {
            cases.push(Case { worth, own, flood, restarted });
        }
    }
    println!(
        "| restarted | worth | own | flood | innocent taken | first too narrow | stopped, p50 | p99 | over 3 s |"
    );
    for cases in cases.chunks(6) {
        let play = |case: &Case| case.play(first..first + runs);
        let outcomes: Vec<Outcome> = std::thread::scope(|scope| {
            let threads: Vec<_> = cases.iter().map(|case| scope.spawn(move || play(case))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        for (Case { worth, own, flood, restarted }, it) in cases.iter().zip(outcomes) {
            let [p50, p99] = [50, 99].map(|part| it.stopped_ms[it.stopped_ms.len() * part / 100].min(99_999));
            let slow = it.stopped_ms.iter().filter(|ms| **ms > 3000).count();
            let (own, flood) =
                (format!("{:?} {}", own.0, own.1), format!("{} in {}", flood.1, flood.0.len()));
            let counts = format!("{} | {}", it.innocent_taken, it.first_too_narrow);
            println!("| {} | {worth} | {own} | {flood} | {counts} | {p50} | {p99} | {slow} |", restarted.0);
        }
    }
}
