//! Floods that look like carpets until a flow cache exports the rest of them, and the carpets that they look like.

use floodwall_model::Class::{Tcp, Udp};
use itertools::{Itertools, iproduct};

use crate::network::*;
use crate::rig::row;

const ONSET: i64 = 9000;

/// When a subnet is detected and blocked whose hosts get floods of these loads through a prompt router and through a cache. Its
/// ordinary traffic, at this load, passes that cache.
fn subnet_blocked_after(ordinary: f64, count: u32, loads: [f64; 2], scan_ms: i64) -> Option<[i64; 2]> {
    let mut network = Network::new(row("10.0.0.0/16", [100, 300, 1 << 20]));
    let cached = Router { cache: Cache::Scanned(scan_ms), ..PROMPT };
    if ordinary > 0.0 {
        let kpps = ordinary * 300.0;
        network.send(cached, &addresses("10.0.17.130", 20, 1), Tcp, kpps, 0..ONSET + 4000);
    }
    for (router, load) in [PROMPT, cached].into_iter().zip(loads).filter(|(_, load)| *load > 0.0) {
        let kpps = load * f64::from(count) * 100.0;
        network.send(router, &addresses("10.0.17.1", count, 1), Udp, kpps, ONSET..ONSET + 4000);
    }
    let Outcome { blocks, detected, .. } = network.play(ONSET + 5000);
    blocks
        .iter()
        .find(|(_, target, _)| target.prefix_len() < 32)
        .map(|(at, target, _)| [detected[target] - ONSET, at - ONSET])
}

#[test]
fn floods_on_single_addresses_get_no_wider_rule_when_half_is_in_a_cache_that_nothing_shows() {
    for (count, phase) in [4, 10, 50].into_iter().cartesian_product([300, 700, 900, 999]) {
        let blocked = subnet_blocked_after(0.0, count, [1.025; 2], phase);
        assert_eq!(blocked, None, "{count} hosts, scanned at {phase}");
    }
}

/// A wide rule waits only for exporters that have carried its target, and until this one exports, the two send the same records.
#[test]
fn host_floods_that_are_mostly_in_a_cache_which_nothing_shows_are_blocked_as_the_carpet_that_they_equal() {
    for (count, prompt) in [(12, 0.51), (24, 0.26)] {
        let [carpet, hosts] =
            [0.0, 1.54].map(|cached| subnet_blocked_after(0.0, count, [prompt, cached], 999));
        assert!(carpet == hosts && carpet.is_some_and(|[_, blocked]| blocked < 700), "{carpet:?}, {hosts:?}");
    }
}

#[test]
fn floods_on_single_addresses_get_no_wider_rule_when_most_is_in_the_cache_of_their_subnets_traffic() {
    for (count, prompt) in [(30, 0.205), (12, 0.51)] {
        let blocked = subnet_blocked_after(0.65, count, [prompt, 2.05 - prompt], 999);
        assert_eq!(blocked, None, "{count} hosts");
    }
}

/// Until the cache exports, its records are those of the test above.
#[test]
fn a_prompt_carpet_is_detected_within_a_second_though_its_subnets_traffic_is_cached() {
    let [detected, blocked] = subnet_blocked_after(0.65, 30, [0.205, 0.0], 999).unwrap();
    assert!(blocked <= 1500, "{blocked}");
    assert!(detected <= 1000, "detected late");
}

#[test]
fn floods_on_single_addresses_get_no_wider_rule_when_their_cache_has_a_quiet_collector_of_its_own() {
    for case @ (ordinary, scan_ms) in iproduct!([20.0, 60.0], (0..1000).step_by(90)) {
        let mut network = Network::new(row("10.0.0.0/16", [100, 400, 1 << 20]));
        let cached = Router { cache: Cache::Scanned(scan_ms), collector: 1, ..PROMPT };
        for (router, thirds) in [(PROMPT, 1.0), (cached, 2.0)] {
            network.send(router, &addresses("10.0.17.130", 3, 1), Tcp, thirds * ordinary, 0..ONSET + 4000);
            network.send(
                router,
                &addresses("10.0.17.1", 11, 1),
                Udp,
                thirds * 11.0 * 73.0,
                ONSET..ONSET + 4000,
            );
        }
        let targets = network.play(ONSET + 4000).targets();
        assert!(targets.len() == 11 && targets.iter().all(|it| it.prefix_len() == 32), "too wide: {case:?}");
    }
}

#[test]
fn a_subnet_is_stopped_in_time_when_only_some_of_its_hosts_are_proved() {
    let mut network = Network::new(row("10.0.0.0/16", [200, 1000, 1 << 20]));
    let cached = Router { cache: Cache::Scanned(102), ..PROMPT };
    network.send(cached, &addresses("10.0.1.130", 20, 1), Tcp, 430.0, 0..9000);
    network.send(cached, &addresses("10.0.1.1", 11, 1), Udp, 2692.5, 5000..7000);
    // Four of the eleven are under the subnet's limit.
    let rules = network.play(9000).rules_at(5102 + 3000);
    assert!(rules.len() >= 7 || rules.keys().any(|it| it.prefix_len() == 24), "the flood still passes");
}

#[test]
fn hosts_that_were_slow_to_prove_do_not_run_out_the_deadline_for_later_floods_beside_them() {
    for later in (6500..8100).step_by(100) {
        let mut network = Network::new(row("10.0.0.0/16", [20, 100, 1 << 20]));
        network.send(PROMPT, &addresses("10.0.1.1", 10, 1), Udp, 10.0 * 37.0, 5000..11_000);
        network.send(PROMPT, &addresses("10.0.1.51", 10, 1), Udp, 10.0 * 41.0, later..11_000);
        let targets = network.play(11_000).targets();
        assert!(targets.iter().all(|target| target.prefix_len() == 32), "{later}: {targets:?}");
    }
}

#[test]
fn host_floods_that_begin_just_before_a_scan_never_get_their_subnet() {
    let starts = [(5000, 187.0), (5015, 5.0), (5020, 420.0)];
    for case @ (before_ms, kpps, (onset, ordinary)) in
        iproduct!([10, 24, 37, 49, 62, 80], [15_000.0, 50_000.0], starts)
    {
        let mut network = Network::new(row("10.0.0.0/16", [100, 500, 1 << 20]));
        network.send(PROMPT, &addresses("10.0.1.130", 20, 1), Tcp, ordinary, 0..8000);
        let cached = Router { cache: Cache::Scanned(onset - 5000 + before_ms), ..PROMPT };
        network.send(cached, &addresses("10.0.1.1", 50, 1), Udp, kpps, onset..8000);
        let outcome = network.play(8000);
        let targets = outcome.targets();
        assert!(
            targets.len() == 50 && targets.iter().all(|it| it.prefix_len() == 32),
            "too wide: {case:?}: {outcome:?}"
        );
    }
}

#[test]
fn a_carpet_that_comes_in_pulses_as_short_as_those_first_records_is_blocked_in_time() {
    for case @ ((count, every_ms), hosts) in
        iproduct!([(1, 1000), (8, 1000), (8, 700), (8, 300)], [25, 50, 250])
    {
        let mut network = Network::new(row("10.0.0.0/16", [100, 500, 1 << 20]));
        for from in (5000..).step_by(every_ms).take(count) {
            network.send(PROMPT, &addresses("10.0.1.1", hosts, 1), Udp, 30_000.0, from..from + 25);
        }
        assert_eq!(network.play(5000 + DEADLINE_MS).targets(), [net("10.0.1.0/24")], "{case:?}");
    }
}

#[test]
fn a_heavy_carpet_is_not_long_taken_for_those_first_records() {
    for load in [5.0, 20.0, 40.0] {
        let mut network = Network::new(row("10.0.0.0/16", [1000, 500, 1 << 20]));
        network.send(PROMPT, &addresses("10.0.1.1", 250, 1), Udp, load * 500.0, 5000..6000);
        assert_eq!(network.play(5300).targets(), [net("10.0.1.0/24")], "{load} times");
    }
}
