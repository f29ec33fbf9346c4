//! Which protocols and targets get a rule behind agents that send in turns, and behind caches with long timeouts.

use std::ops::Range;

use floodwall_model::Class::{self, Esp, Gre, Icmp, Ntp, Syn, Tcp, Udp};
use floodwall_model::ClassSet;
use floodwall_sketch::{Sample, Treatment};
use itertools::iproduct;

use crate::rig::*;

fn behind_one_router(worth: u64) -> Shard {
    let rows = vec![row("10.1.0.0/16", [worth, 4 * worth, 1 << 20]), row("10.64.0.0/12", [1 << 20; 3])];
    Shard::with_collectors(rows, 1)
}

fn taken(shard: &mut Shard) -> ClassSet {
    shard.play().iter().fold(ClassSet::NONE, |all, crossing| all | crossing.classes)
}

fn matching(classes: &[Class]) -> ClassSet {
    classes.iter().fold(ClassSet::NONE, |all, class| all | (*class).into()).as_matched()
}

fn next_multiple(ms: i64, every_ms: i64) -> i64 {
    ms + (-ms).rem_euclid(every_ms)
}

/// One steady flow to the victim, which leaves a record at each timeout.
fn send_flow(shard: &mut Shard, class: Class, per_second: i64, during: Range<i64>, timeout_ms: i64) {
    for start in during.step_by(timeout_ms as usize).map(|ms| START.plus_ms(ms)) {
        let (end, packets) = (start.plus_ms(timeout_ms), (per_second * timeout_ms / 1000) as u64);
        shard
            .samples
            .push((end, Sample { end, packets, bytes: 500 * packets, ..sample(victim()[0], class, start) }));
    }
}

/// Leaves the collector room for about eleven seconds of records.
fn keep_busy(shard: &mut Shard, during: Range<i64>) {
    shard.send(&hosts("10.64.0.0/16"), Tcp, 350_000, during);
}

#[test]
fn an_agents_turn_is_no_rise_of_the_hosts_own_protocol() {
    for case @ (every_ms, own, flood, onset) in
        iproduct!([500, 700, 1000], [25, 50, 70], [Udp, Syn], (8000..9000).step_by(70))
    {
        let mut shard = behind_one_router(100);
        shard.send(&victim(), Tcp, own, 0..13_000);
        shard.send(&victim(), flood, 300, onset..13_000);
        shard.send_in_turns(every_ms);
        assert_eq!(taken(&mut shard), matching(&[flood]), "{case:?}");
    }
}

#[test]
fn a_pulse_of_the_hosts_own_protocol_in_every_second_is_no_rise() {
    for case @ (own, flood, onset) in iproduct!([20, 70], [220, 400], (8000..9000).step_by(35)) {
        let mut shard = behind_one_router(100);
        (0..12).for_each(|second| shard.send(&victim(), Tcp, own * 20, second * 1000..second * 1000 + 50));
        shard.send(&victim(), Udp, flood, onset..onset + 2100);
        assert_eq!(taken(&mut shard), matching(&[Udp]), "{case:?}");
    }
}

#[test]
fn a_mixed_flood_is_stopped_in_time_though_its_agent_misses_a_turn() {
    for onset in (8000..11_500).step_by(70) {
        let mut shard = behind_one_router(20);
        shard.send(&victim(), Tcp, 8, 0..15_000);
        [Udp, Icmp].into_iter().for_each(|class| shard.send(&victim(), class, 22, onset..onset + 2100));
        shard.send_in_turns(500);
        for (arrival, sample) in shard.samples.iter_mut().filter(|(at, _)| at.ms_since(START) / 1000 == 9) {
            *arrival = START.plus_ms(9512);
            (sample.start, sample.end, sample.slack.early_ms) = (*arrival, *arrival, 1000);
        }
        let first = shard.samples.iter().find(|(_, sample)| sample.class == Udp).unwrap().0.ms_since(START);
        let classes = shard.play_until(first + 2700).last().map(|crossing| crossing.classes);
        assert_eq!(classes, Some(matching(&[Udp, Icmp])), "from {onset}");
    }
}

#[test]
fn a_randomly_sampled_mixed_flood_in_turns_is_stopped_with_no_innocent_protocol() {
    for (worth, seed) in iproduct!([100, 1000], 0..100) {
        let (mut shard, limit) = (behind_one_router(worth).seeded(seed), worth as f64 * f64::from(RATE));
        let onset = 8000 + 10 * seed as i64;
        for (class, load, from) in [(Tcp, 0.6, 0), (Udp, 0.8, onset), (Icmp, 0.8, onset), (Gre, 0.8, onset)] {
            shard.sample_at_random(&victim(), sample(victim()[0], class, START), load * limit, from..11_000);
        }
        shard.send_in_turns(1000);
        assert_eq!(taken(&mut shard), matching(&[Udp, Icmp, Gre]), "worth {worth}, seed {seed}");
    }
}

#[test]
fn a_rule_takes_the_long_flows_that_are_new_and_not_the_steady_one() {
    let cases = [(Esp, &[Udp][..]), (Udp, &[Tcp]), (Gre, &[Ntp, Syn, Icmp])];
    for case @ (timeout_ms, (own, flood), phase) in
        iproduct!([5000, 15_000, 30_000, 45_000, 60_000], cases, 0..7)
    {
        let (mut shard, onset) = (behind_one_router(200), timeout_ms + 4000 + phase * timeout_ms / 7);
        let end = onset + 2 * timeout_ms;
        send_flow(&mut shard, own, 100, 0..end, timeout_ms);
        flood.iter().for_each(|class| send_flow(&mut shard, *class, 150, onset..end, timeout_ms));
        assert_eq!(taken(&mut shard), matching(flood), "{case:?}");
    }
}

#[test]
fn a_busy_collector_tells_a_weak_flood_of_long_flows_from_the_steady_one() {
    let mut shard = behind_one_router(200);
    keep_busy(&mut shard, 15_000..36_000);
    send_flow(&mut shard, Esp, 100, 0..30_000, 15_000);
    send_flow(&mut shard, Udp, 150, 20_000..35_000, 15_000);
    assert!(!taken(&mut shard).contains(Esp), "an innocent protocol was taken");
}

#[test]
fn the_many_lags_of_a_scanned_cache_are_no_rise_of_the_hosts_own_protocol() {
    let calm = (20_000..25_000).step_by(250).map(|onset| (onset, false));
    for case @ (onset, is_busy) in calm.chain([(20_000, true)]) {
        let mut shard = behind_one_router(200);
        shard.send_late(&victim(), Tcp, 100, 0..38_000, 2000);
        shard.send_late(&victim(), Udp, 800, onset - 2000..onset, 10_000);
        for (arrival, _) in &mut shard.samples {
            *arrival = START.plus_ms(next_multiple(arrival.ms_since(START), 5000));
        }
        if is_busy {
            keep_busy(&mut shard, 15_000..31_000);
        }
        assert_eq!(taken(&mut shard), matching(&[Udp]), "{case:?}");
    }
}

#[test]
fn host_floods_never_get_their_subnet_though_most_of_an_early_turn_is_doubted() {
    for case @ (onset, trusted_ms) in iproduct!((8500..9000).step_by(50), [0, 50, 150, 300, 550]) {
        let mut shard = behind_one_router(100);
        shard.send(&hosts("10.1.2.0/24")[..9], Udp, 9 * 220, onset..onset + 3000);
        // The floods fill the agent's buffer every 550 ms.
        for (arrival, sample) in &mut shard.samples {
            let ms = (arrival.ms_since(START) - 9000).max(0);
            *arrival = START.plus_ms(9000 + next_multiple(ms, 550));
            (sample.start, sample.end) = (*arrival, *arrival);
            if (trusted_ms + 1..=550).contains(&ms) {
                sample.treatment = Treatment::Doubted;
            }
        }
        let targets = targets(&shard.play());
        assert!(targets.len() == 9 && targets.iter().all(|it| it.ends_with("/32")), "{case:?}: {targets:?}");
    }
}

#[test]
fn the_slack_of_a_possible_backlog_makes_host_floods_look_no_lighter_and_holds_no_carpet_up() {
    for case @ (onset, early_ms, count) in iproduct!((8000..9000).step_by(125), [1300, 1800], [9, 250]) {
        let mut shard = behind_one_router(100);
        shard.send(&hosts("10.1.2.0/24")[..count], Udp, 9 * 220, onset..onset + 3000);
        for (arrival, sample) in &mut shard.samples {
            *arrival = START.plus_ms(9000 + next_multiple((arrival.ms_since(START) - 9000).max(0), 550));
            (sample.start, sample.end, sample.slack.early_ms) = (*arrival, *arrival, early_ms);
        }
        let targets = targets(&shard.play());
        let is_right = match count {
            9 => targets.len() == 9 && targets.iter().all(|it| it.ends_with("/32")),
            _ => targets == ["10.1.2.0/24"] && shard.changes[0].0.ms_since(START) < onset + 3000,
        };
        assert!(is_right, "{case:?}: {targets:?}");
    }
}
