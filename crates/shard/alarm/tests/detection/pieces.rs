//! A row that is cut into pieces on three shards, with its home on the first.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::*;
use ipnet::IpNet;

use crate::rig::*;

#[derive(Default)]
struct Outcome {
    /// Each blocked target, with the shard that proved it and when.
    blocked: BTreeMap<String, (ShardId, i64)>,
}

/// From one second on, sends so many samples a second to `hosts` in turn.
fn play(hosts: &[IpAddr], per_second: usize) -> Outcome {
    let member = |shard: ShardId| {
        let (name, peer, http) = (shard.to_string().into(), String::new(), String::new());
        Member { name, role: Role::Aggregator, peer, http, shard: Some(shard), key_generation: 0, edge: None }
    };
    let (customers, members) =
        (vec![row("10.0.0.0/16", [100, 1000, 4000])].into(), (0..3).map(member).collect());
    let mut plan = Plan { version: 1, from: 0, customers, shards: 3, members, policy: Policy::default() };
    plan.move_rows([Place::whole("10.0.0.0/16".parse().unwrap(), 0).dealt(4, 3)]);
    let plans = Plans::new(Arc::new(plan));
    let mut forwarder = Forwarder::new(plans.clone(), 1, START);
    let mut detectors = [0, 1, 2].map(|_| Detector::new(plans.clone(), START));
    let (mut outcome, mut rules, mut hosts) = (Outcome::default(), BTreeMap::new(), hosts.iter().cycle());
    for ms in (20..4000).step_by(20) {
        let now = START.plus_ms(ms);
        forwarder.begin(1, now, now);
        let sent = hosts.by_ref().take(if ms >= 1000 { per_second / 50 } else { 0 });
        sent.for_each(|host| forwarder.add(&sample(*host, Class::Udp, now)));
        detectors.iter_mut().for_each(|detector| detector.handle_time(now));
        forwarder.poll_alarms(Instant(ms * 1000), now, |shard, alarm| {
            detectors[usize::from(shard)].handle_alarm(0, &alarm, alarm.answered.first().map(|(_, it)| *it));
        });
        for (shard, detector) in (0..).zip(&mut detectors) {
            for crossing in detector.poll_crossings() {
                rules.insert(crossing.target, crossing.classes);
                outcome.blocked.entry(crossing.target.to_string()).or_insert((shard, ms - 1000));
            }
            detector.set_rules(&rules);
            detector.poll_watch().iter().for_each(|it| forwarder.handle_watch(&shard.to_string().into(), it));
        }
    }
    outcome
}

#[test]
fn a_host_or_a_subnet_is_proved_on_its_piece_and_not_at_home() {
    for (target, per_second) in [("10.0.16.7/32", 200), ("10.0.17.0/24", 2000)] {
        let outcome = play(&hosts(target), per_second);
        assert!(outcome.blocked.keys().eq([target]));
        assert!(matches!(outcome.blocked[target], (1, ..600)), "{:?}", outcome.blocked);
    }
}

#[test]
fn a_carpet_that_no_shard_has_a_limits_worth_of_is_proved_at_home() {
    let spread: Vec<IpAddr> =
        (0..=u16::MAX).map(u16::to_le_bytes).map(|[c, d]| [10, 0, c, d].into()).collect();
    let outcome = play(&spread, 8000);
    assert!(outcome.blocked.keys().eq(["10.0.0.0/16"]));
    assert!(matches!(outcome.blocked["10.0.0.0/16"], (0, ..600)), "{:?}", outcome.blocked);
}

#[test]
fn host_floods_on_all_pieces_that_together_lift_the_row_get_a_rule_each() {
    let victims: Vec<IpAddr> = (0..250).map(|subnet| [10, 0, subnet, 9].into()).collect();
    let outcome = play(&victims, 250 * 200);
    assert_eq!(outcome.blocked.len(), victims.len());
    assert!(victims.iter().all(|victim| outcome.blocked.contains_key(&IpNet::from(*victim).to_string())));
}

#[test]
fn a_flood_that_is_slow_to_prove_is_no_later_for_its_rows_move() {
    use crate::network::{Network, PROMPT, addresses};
    for (hosts, kpps) in [(1, 25.0), (50, 125.0)] {
        let mut network = Network { shards: 2, ..Network::new(row("10.0.0.0/16", [20, 20 * 5, 1 << 20])) };
        network.send(PROMPT, &addresses("10.0.1.1", hosts, 1), Class::Udp, kpps, 0..20_000);
        let (unmoved, ..) = network.play(20_000).blocks[0];
        for moves_at in [[1, 100], [4, 100], [1, 3]] {
            let blocks = Network { moves_at: Some(moves_at), ..network.clone() }.play(20_000).blocks;
            assert!(
                blocks.len() == 1 && blocks[0].0 <= unmoved + 100,
                "{moves_at:?}: {blocks:?}, not {unmoved}"
            );
        }
    }
}

#[test]
fn a_move_at_any_time_delays_no_flood_that_is_barely_over_its_limit() {
    use crate::network::{Cache, Network, PROMPT, Router, addresses, late};
    for router in [late(3000), Router { cache: Cache::Scanned(300), ..PROMPT }] {
        for (hosts, kpps) in [(1, 24.0), (50, 108.0)] {
            let mut network =
                Network { shards: 2, ..Network::new(row("10.0.0.0/16", [20, 20 * 5, 1 << 20])) };
            network.send(router, &addresses("10.0.1.1", hosts, 1), Class::Udp, kpps, 2000..32_000);
            let (unmoved, ..) = network.play(32_000).blocks[0];
            for second in [1, 4, 20] {
                let blocks = Network { moves_at: Some([second, 100]), ..network.clone() }.play(32_000).blocks;
                assert!(blocks.len() == 1 && blocks[0].0 <= unmoved, "{second}: {blocks:?}, not {unmoved}");
            }
        }
    }
}

#[test]
fn a_watched_hosts_own_traffic_does_not_pass_for_a_rise_where_its_row_has_just_moved() {
    use crate::network::{Network, PROMPT, addresses};
    let host = addresses("10.0.1.1", 1, 1);
    for own_kpps in [20.0, 88.0] {
        for onset in [9500, 10_050, 10_500, 11_500, 13_000] {
            let row = row("10.0.0.0/16", [100, 1 << 20, 1 << 20]);
            let mut network = Network { shards: 2, moves_at: Some([10, 100]), ..Network::new(row) };
            network.send(PROMPT, &host, Class::Tcp, own_kpps, 0..18_000);
            network.send(PROMPT, &host, Class::Icmp, 200.0, onset..18_000);
            let (outcome, due) = (network.play(18_000), [(host[0].into(), Class::Icmp.into())].into());
            for ms in [onset + 1000, 18_000] {
                assert_eq!(outcome.rules_at(ms), due, "{own_kpps} kpps, from {onset}");
            }
        }
    }
}

#[test]
fn a_flood_that_returns_is_reported_at_once_by_the_shard_that_its_rule_has_just_moved_to() {
    use crate::rig::{shard, victim};
    for (onset, late_ms) in [(2500, 0), (6000, 0), (-12_000, 16_000)] {
        let (mut shard, target) = (shard(), IpNet::from(victim()[0]));
        shard.detector.set_rules(&[(target, Class::Udp.into())].into());
        shard.commits = false;
        shard.play_until(2000);
        shard.detector.set_read([target].into());
        shard.send_late(&victim(), Class::Udp, 400, onset..onset + 2000, late_ms);
        shard.play_until(onset + late_ms + 800);
        assert!(!shard.all_crossings.is_empty(), "from {onset}");
    }
}
