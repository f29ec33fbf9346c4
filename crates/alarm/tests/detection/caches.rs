//! Floods that look like carpets until a flow cache exports the rest of them, and the carpets that they look like.

use floodwall_model::Class::{Tcp, Udp};
use itertools::Itertools;

use crate::network::*;
use crate::rig::row;

const ONSET: i64 = 9000;

/// When a subnet is blocked whose hosts get floods of these loads through a prompt router and through a cache. Its
/// ordinary traffic, at this load, passes that cache.
fn subnet_blocked_after(ordinary: f64, count: u32, loads: [f64; 2], scan_ms: i64) -> Option<i64> {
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
    let blocks = network.play(ONSET + 5000).blocks;
    blocks.iter().find(|(_, target, _)| target.prefix_len() < 32).map(|(at, ..)| at - ONSET)
}

#[test]
fn floods_on_single_addresses_get_no_wider_rule_when_half_is_in_a_cache_that_nothing_shows() {
    for (count, phase) in [4, 10, 50].into_iter().cartesian_product([300, 700, 900, 999]) {
        let blocked = subnet_blocked_after(0.0, count, [1.025; 2], phase);
        assert_eq!(blocked, None, "{count} hosts, scanned at {phase}");
    }
}

#[test]
#[should_panic(expected = "too wide")]
fn known_issue_floods_on_single_addresses_get_no_wider_rule_when_most_is_in_a_cache_that_nothing_shows() {
    assert_eq!(subnet_blocked_after(0.0, 12, [0.51, 1.54], 999), None, "too wide");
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
#[should_panic(expected = "detected late")]
fn known_issue_a_prompt_carpet_is_detected_within_a_second_though_its_subnets_traffic_is_cached() {
    let blocked = subnet_blocked_after(0.65, 30, [0.205, 0.0], 999).unwrap();
    assert!(blocked <= 1500, "{blocked}");
    assert!(blocked <= 1000, "detected late");
}

/// Until a cache would export, their records are like those of host floods with half in a cache that nothing shows.
#[test]
#[should_panic(expected = "detected late")]
fn known_issue_a_carpet_whose_hosts_are_near_their_own_limit_is_detected_within_a_second() {
    for (worth, hosts, load) in [(100, 100, 0.97), (100, 12, 0.99), (200, 50, 1.1)] {
        let mut network = Network::new(row("10.0.0.0/16", [worth, 5 * worth, 1 << 20]));
        let kpps = f64::from(hosts) * load * worth as f64;
        network.send(PROMPT, &addresses("10.0.1.1", hosts, 1), Udp, kpps, 1000..5000);
        assert_eq!(network.play(2020).targets(), [net("10.0.1.0/24")], "detected late");
    }
}
