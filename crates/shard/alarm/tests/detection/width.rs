//! Whether a flood gets its hosts, its subnet or its row, and what is left out of a wide target's traffic.

use floodwall_model::Class::{Icmp, Ntp, Tcp, Udp};
use floodwall_model::{ClassSet, Protocol};
use ipnet::IpNet;
use itertools::iproduct;

use crate::network::*;
use crate::rig::row;

const SUBNET: &str = "10.0.1.0/24";

fn network() -> Network {
    Network::new(row("10.0.0.0/16", [200, 1000, 10_000]))
}

/// The row is cut over two shards, and has slow ordinary traffic at 0.7 times its limit.
fn cut_network(lag_ms: i64) -> Network {
    let mut network = Network { shards: 2, ..network() };
    network.send(late(lag_ms), &addresses("10.0.128.9", 120, 85), Udp, 7000.0, -lag_ms..30_000);
    network
}

fn assert_blocked_alone(outcome: &Outcome, target: &str, by_ms: i64) {
    assert!(outcome.targets() == [net(target)] && outcome.blocks[0].0 <= by_ms, "{outcome:?}");
}

fn assert_only_hosts(outcome: &Outcome, victims: &[std::net::IpAddr]) {
    assert_eq!(outcome.targets(), victims.iter().copied().map(IpNet::from).collect::<Vec<_>>());
}

/// A carpet that keeps so many hosts at this part of their limit, from second 1 on.
fn carpet_near_limit(worth: u64, hosts: u32, load: f64) -> Network {
    let mut network = Network::new(row("10.0.0.0/16", [worth, 5 * worth, 1 << 20]));
    let kpps = f64::from(hosts) * load * worth as f64;
    network.send(PROMPT, &addresses("10.0.1.1", hosts, 1), Udp, kpps, 1000..5000);
    network
}

const NEAR_LIMIT: [(u64, u32, f64); 3] = [(100, 100, 0.97), (100, 12, 0.99), (200, 50, 1.1)];

#[test]
fn a_carpet_whose_hosts_are_near_their_own_limit_is_detected_within_a_second_and_gets_its_subnet_in_time() {
    let others = [((1000, 12, 0.99), 1600), ((20, 12, 1.3), 2500)];
    for ((worth, hosts, load), most_ms) in NEAR_LIMIT.into_iter().zip([1250, 1250, 2000]).chain(others) {
        let outcome = carpet_near_limit(worth, hosts, load).play(1000 + most_ms + 20);
        assert_blocked_alone(&outcome, SUBNET, 1000 + most_ms);
        assert!((1000..=2000).contains(&outcome.detected[&net(SUBNET)]), "detected late: {outcome:?}");
    }
}

#[test]
fn a_carpet_that_keeps_its_subnets_near_their_limit_is_detected_within_a_second() {
    for load in [0.8, 0.9, 0.98] {
        let mut network = Network::new(row("10.0.0.0/16", [200, 100, (25_600.0 * load / 2.5) as u64]));
        network.send(PROMPT, &addresses("10.0.0.1", 256, 256), Udp, 25_600.0 * load, 1000..4000);
        let outcome = network.play(4000);
        assert_blocked_alone(&outcome, "10.0.0.0/16", 2400);
        assert!((1380..1500).contains(&outcome.detected[&net("10.0.0.0/16")]), "{outcome:?}");
    }
}

#[test]
fn a_carpet_is_not_detected_before_it_began_though_host_floods_had_lifted_its_subnet() {
    let mut network = Network::new(row("10.0.0.0/16", [20, 100, 1 << 20]));
    network.send(PROMPT, &addresses("10.0.1.1", 10, 1), Udp, 10.0 * 37.0, 1000..6000);
    network.send(PROMPT, &addresses("10.0.1.50", 200, 1), Icmp, 1000.0, 2000..6000);
    let outcome = network.play(6000);
    assert!((2000..3000).contains(&outcome.detected[&net(SUBNET)]), "{outcome:?}");
}

/// These floods send the very records of those carpets for over a second, so those cannot be blocked sooner.
#[test]
fn host_floods_that_look_like_those_carpets_until_a_cache_exports_get_only_their_hosts() {
    for (worth, hosts, load) in NEAR_LIMIT {
        let (mut network, victims) = (carpet_near_limit(worth, hosts, load), addresses("10.0.1.1", hosts, 1));
        let kpps = f64::from(hosts) * (2.05 - load) * worth as f64;
        network.send(Router { cache: Cache::Scanned(999), ..late(50) }, &victims, Udp, kpps, 1000..5000);
        assert!(network.streams[1].records().all(|(arrival, _)| arrival > 2020));
        assert_only_hosts(&network.play(5000), &victims);
    }
}

#[test]
fn a_carpet_is_detected_within_a_second_though_one_sample_is_much_of_a_hosts_limit() {
    for (worth, hosts) in [(5, 250), (5, 200), (5, 170), (10, 125), (10, 85), (20, 60), (20, 42)] {
        let mut network = Network::new(row("10.0.0.0/16", [worth, 244, 1 << 20]));
        network.send(PROMPT, &addresses("10.0.1.1", hosts, 1), Udp, 500.0, 1000..3000);
        assert_blocked_alone(&network.play(3000), SUBNET, 2000);
    }
}

#[test]
fn a_carpet_is_blocked_in_time_beside_ordinary_traffic_through_a_router_of_any_lag() {
    for (lag_ms, most_ms) in [(390, 2500), (1500, 2500), (3000, 1000), (15_000, 1000)] {
        let mut network = network();
        network.send(late(lag_ms), &addresses("10.0.1.100", 100, 1), Tcp, 700.0, -lag_ms..9000);
        network.send(PROMPT, &addresses("10.0.1.1", 12, 1), Udp, 2100.0, 5000..9000);
        assert_blocked_alone(&network.play(9000), SUBNET, 5000 + most_ms);
    }
}

#[test]
fn host_floods_that_arrive_later_than_their_subnets_ordinary_traffic_get_only_their_hosts() {
    for (lag_ms, count) in [(390, 1), (390, 10), (1000, 10), (6000, 10)] {
        let (mut network, victims) = (network(), addresses("10.0.1.1", count, 1));
        network.send(PROMPT, &addresses("10.0.1.100", 100, 1), Udp, 850.0, 0..15_000);
        network.send(late(lag_ms), &victims, Udp, 400.0 * f64::from(count), 5000..9000);
        assert_only_hosts(&network.play(15_000), &victims);
    }
}

#[test]
fn a_paused_collector_delays_host_floods_and_a_carpet_and_changes_the_width_of_neither() {
    for usual in [0.0, 150.0, 430.0] {
        for (each, paused) in [(150.0, 10_980..12_500), (150.0, 9000..12_500), (70.0, 10_980..30_000)] {
            let (mut network, victims) = (Network { paused, ..network() }, addresses("10.0.1.1", 20, 1));
            for router in [PROMPT, Router { collector: 1, ..PROMPT }] {
                network.send(
                    router,
                    &addresses("10.0.1.100", 100, 1),
                    Udp,
                    usual,
                    0..16_000 * i64::from(usual > 0.0),
                );
                network.send(router, &victims, Udp, 20.0 * each, 11_000..16_000);
            }
            match each > 100.0 {
                true => assert_only_hosts(&network.play(16_000), &victims),
                false => assert_blocked_alone(&network.play(16_000), SUBNET, 13_500),
            }
        }
    }
}

/// Networks whose second collector pauses for so long, soon after a flood through this router has begun to arrive.
fn pauses(length_ms: i64) -> impl Iterator<Item = (Network, Router)> {
    let usual = [(0, 300.0), (1, 300.0), (1, 850.0)];
    let routers =
        [(PROMPT, 260), (late(1000), 400), (Router { cache: Cache::Unsure(750), ..late(1000) }, 300)];
    iproduct!(usual, routers).map(move |((collector, kpps), (router, after_ms))| {
        let (from, usual) = (7000 + router.lag_ms + after_ms, addresses("10.0.1.100", 100, 1));
        let mut network = Network { paused: from..from + length_ms, ..network() };
        network.send(Router { collector, ..PROMPT }, &usual, Udp, kpps, 0..15_000);
        (network, Router { collector: 1, ..router })
    })
}

/// Ten hosts get floods of which this router carries a part. The first collector's carries the rest.
fn assert_pause_leaves_only_hosts((mut network, router): (Network, Router), part: f64) {
    let victims = addresses("10.0.1.1", 10, 1);
    network.send(router, &victims, Udp, 4000.0 * part, 7000..15_000);
    if part < 1.0 {
        network.send(Router { collector: 0, ..router }, &victims, Udp, 4000.0 * (1.0 - part), 7000..15_000);
    }
    let outcome = network.play(network.paused.end + 1000);
    let hosts = Vec::from_iter(victims.into_iter().map(IpNet::from));
    assert_eq!(outcome.targets(), hosts, "{part} through {router:?}, in {:?}: {outcome:?}", network.paused);
}

/// Beside a collector that is heard, the pause ends before the subnet's deadline.
#[test]
fn host_floods_get_only_their_hosts_though_their_collector_pauses_just_after_they_begin() {
    for (length_ms, part) in [(1700, 1.0), (5000, 1.0), (1700, 0.9), (1700, 0.6)] {
        pauses(length_ms).for_each(|case| assert_pause_leaves_only_hosts(case, part));
    }
}

#[test]
fn a_carpet_with_slack_whose_hosts_stay_on_course_is_blocked_within_2_8_s() {
    let cases = [(20, 8, 1.3), (20, 12, 1.3), (20, 7, 1.5), (100, 9, 1.15), (100, 8, 1.3), (100, 12, 1.2)];
    for (slack_ms, (worth, hosts, load)) in iproduct!([300, 750, 1000], cases) {
        if worth < 100 && slack_ms > 300 {
            continue;
        }
        let mut network = carpet_near_limit(worth, hosts, load);
        let router = Router { cache: Cache::Unsure(slack_ms), ..late(slack_ms.into()) };
        network.streams[0].router = router;
        let outcome = network.play(1000 + router.lag_ms + 2800);
        let is_stopped =
            outcome.targets().contains(&net(SUBNET)) || outcome.targets().len() == hosts as usize;
        assert!(is_stopped, "{hosts} hosts at {load} times {worth} through {router:?}: {outcome:?}");
    }
}

#[test]
fn a_carpet_that_was_proved_before_its_only_collector_paused_does_not_wait_for_it() {
    for (mut network, router) in pauses(5000) {
        network.send(router, &addresses("10.0.1.1", 250, 1), Udp, 8000.0, 7000..15_000);
        assert_blocked_alone(&network.play(10_000), SUBNET, 8000 + router.lag_ms);
    }
}

#[test]
fn a_paused_collector_that_carried_none_of_a_subnet_does_not_delay_its_carpet() {
    let mut network = Network { paused: 10_000..30_000, ..network() };
    network.send(PROMPT, &addresses("10.0.1.100", 100, 1), Udp, 300.0, 0..13_000);
    network.send(Router { collector: 1, ..PROMPT }, &addresses("10.0.2.1", 100, 1), Udp, 600.0, 0..13_000);
    network.send(PROMPT, &addresses("10.0.1.1", 14, 1), Udp, 2100.0, 11_000..13_000);
    assert_blocked_alone(&network.play(13_000), SUBNET, 11_800);
}

#[test]
fn a_flood_on_one_address_of_another_shard_never_blocks_its_row() {
    let victim = addresses("10.0.16.7", 1, 1);
    for (lag_ms, until) in [(3000, 25_000), (6000, 25_000), (8000, 7000)] {
        let mut network = cut_network(lag_ms);
        network.send(PROMPT, &victim, Udp, 5000.0, 4000..until);
        assert_only_hosts(&network.play(25_000), &victim);
        for network in [
            Network { never_block: vec![victim[0].into()], ..network.clone() },
            Network { blocks_from: i64::MAX, ..network },
        ] {
            let outcome = network.play(25_000);
            assert!(
                outcome.blocks.is_empty() && outcome.alerts.keys().eq([&victim[0].into()]),
                "{outcome:?}"
            );
        }
    }
}

#[test]
fn what_an_operators_rule_drops_is_left_out_of_the_older_past_too() {
    let mut network = Network { rules: [(net("10.0.1.0/25"), ClassSet::ALL)].into(), ..network() };
    network.send(late(6000), &addresses("10.0.1.130", 100, 1), Udp, 850.0, 0..20_000);
    network.send(PROMPT, &addresses("10.0.1.1", 100, 1), Udp, 1000.0, 0..20_000);
    assert_eq!(network.play(20_000).blocks, []);
}

#[test]
fn a_narrow_rule_hides_only_what_it_matches() {
    let mut network = Network { rules: [(net("10.0.1.0/25"), Icmp.into())].into(), ..network() };
    network.send(PROMPT, &addresses("10.0.1.1", 100, 1), Udp, 3000.0, 1000..4000);
    assert_blocked_alone(&network.play(4000), SUBNET, 2000);

    let (mut network, hosts) = (self::network(), addresses("10.0.1.1", 30, 1));
    network.send(PROMPT, &hosts, Ntp, 30.0 * 410.0, 1000..3000);
    network.send(PROMPT, &hosts, Tcp, 30.0 * 160.0, 5000..8000);
    let rules = network.play(6000).rules_at(6000);
    assert_eq!((rules.len(), rules.get(&net(SUBNET))), (31, Some(&Protocol::Tcp.classes())));
}

#[test]
fn a_flood_on_never_block_addresses_is_reported_under_their_range_and_blocks_no_neighbour() {
    let range = net("10.0.1.0/28");
    let mut network = Network { never_block: vec![range], ..network() };
    network.send(PROMPT, &addresses("10.0.1.100", 50, 1), Udp, 50.0, 0..20_000);
    network.send(PROMPT, &addresses("10.0.1.1", 14, 1), Udp, 2100.0, 1000..20_000);
    let outcome = network.play(20_000);
    assert!(outcome.blocks.is_empty() && outcome.alerts.keys().eq([&range]), "{outcome:?}");
    assert!(outcome.alerts[&range] < 2000, "{outcome:?}");

    network.send(PROMPT, &addresses("10.0.1.100", 50, 1), Udp, 2000.0, 15_000..17_000);
    assert_blocked_alone(&network.play(20_000), SUBNET, 16_000);
}

#[test]
fn a_carpet_on_a_cut_row_spares_the_protocol_of_busy_subnets_on_other_shards() {
    let mut network = Network { shards: 2, ..network() };
    for subnet in 16..20 {
        network.send(PROMPT, &addresses(&format!("10.0.{subnet}.9"), 8, 1), Tcp, 870.0, 0..15_000);
    }
    network.send(PROMPT, &addresses("10.0.128.9", 200, 128), Udp, 21_000.0, 12_000..15_000);
    assert_eq!(network.play(15_000).rules_at(15_000), [(net("10.0.0.0/16"), Protocol::Udp.classes())].into());
}
