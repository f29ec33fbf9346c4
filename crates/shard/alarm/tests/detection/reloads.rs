//! Floods around a change of plan.

use floodwall_model::Class::Udp;
use ipnet::IpNet;

use crate::network::{Network, PROMPT, addresses, net};
use crate::rig::*;

#[test]
fn a_second_reload_does_not_put_earlier_traffic_under_a_limit_that_the_first_lowered() {
    let rows = |host| vec![row("10.1.0.0/16", [host, 1 << 20, 1 << 20])];
    let mut shard = Shard::new(rows(500));
    shard.replan(rows(100), 5);
    shard.replan(rows(100), 6);
    shard.send(&victim(), Udp, 480, 0..3900);
    assert_eq!(shard.play_until(9000), []);
}

#[test]
fn the_flooded_parts_of_a_blocked_row_are_proved_as_soon_as_a_plan_makes_rows_of_them() {
    let part = |prefix| row(prefix, [200, 1000, 2000]);
    for keeps_the_whole in [false, true] {
        let mut shard = Shard::new(vec![part("10.1.0.0/16")]);
        shard.send(&addresses("10.1.0.9", 128, 256), Udp, 10_000, 0..9000);
        shard.send(&addresses("10.1.128.9", 128, 256), Udp, 1000, 0..9000);
        assert_eq!(targets(&shard.play_until(3000)), ["10.1.0.0/16"]);
        let whole = keeps_the_whole.then(|| part("10.1.0.0/16"));
        shard.replan(whole.into_iter().chain(["10.1.0.0/17", "10.1.128.0/17"].map(part)).collect(), 9);
        if !keeps_the_whole {
            shard.set_rule(net("10.1.0.0/16"), None);
        }
        let blocked = targets(&shard.play_until(3500));
        assert!(blocked.contains(&"10.1.0.0/17".into()), "{blocked:?}");
        shard.play_until(9000);
        assert!(!shard.rules.contains_key(&net("10.1.128.0/17")));
    }
}

#[test]
fn a_removed_rows_past_is_no_evidence_against_the_row_around_it() {
    for (outer, inner, flooded) in
        [("10.1.0.0/20", "10.1.4.0/22", false), ("10.1.0.0/24", "10.1.0.128/25", true)]
    {
        let around = || row(outer, [200, 5000, 1000]);
        let mut shard = Shard::new(vec![around(), row(inner, [1000, 5000, 5000])]);
        shard.replan(vec![around()], 5);
        shard.send(&addresses("10.1.0.1", 100, 1), Udp, 850, 0..9000);
        shard.send(&hosts(inner), Udp, 3500, 0..3500);
        assert_eq!(shard.play_until(7000), [], "{outer}");
        if flooded {
            shard.send(&hosts(inner), Udp, 1200, 7000..9000);
            assert_eq!(targets(&shard.play_until(8000)), [outer]);
        }
    }
}

#[test]
fn a_removed_row_hides_no_flood_on_the_other_addresses_of_the_row_around_it() {
    for (outer, inner) in [("10.1.0.0/20", "10.1.4.0/22"), ("10.1.0.0/24", "10.1.0.128/25")] {
        for (per_second, during, late_ms) in [(1500, 4500..5500, 0), (3000, 2500..5000, 3000)] {
            let around = || row(outer, [200, 5000, 1000]);
            let mut shard = Shard::new(vec![around(), row(inner, [1000, 5000, 5000])]);
            shard.replan(vec![around()], 5);
            shard.send_late(&addresses("10.1.0.1", 100, 1), Udp, per_second, during, late_ms);
            assert_eq!(targets(&shard.play()), [outer]);
        }
    }
}

#[test]
fn a_removed_rows_past_stays_out_of_the_row_around_it_when_it_comes_late_or_has_been_folded() {
    for (outer, inner) in [("10.1.0.0/20", "10.1.4.0/22"), ("10.1.0.0/24", "10.1.0.128/25")] {
        for late_ms in [0, 3000, 12_000] {
            let around = || row(outer, [200, 5000, 1000]);
            let mut shard = Shard::new(vec![around(), row(inner, [1000, 5000, 5000])]);
            shard.replan(vec![around()], 5);
            shard.send(&addresses("10.1.0.1", 100, 1), Udp, 850, 0..30_000);
            shard.send_late(&hosts(inner), Udp, 3500, 0..4900, late_ms);
            shard.play_until(20_000);
            // Every target is judged again from the start.
            shard.replan(vec![around()], 21);
            shard.play();
            assert_eq!(shard.all_crossings, [], "{outer}, {late_ms} ms late");
        }
    }
}

#[test]
fn a_former_shard_does_not_take_host_floods_that_it_stops_hearing_for_a_carpet() {
    for onset in [61_700, 61_800, 61_900] {
        let mut network = Network::new(row("10.1.0.0/16", [200, 1000, 100_000]));
        (network.shards, network.moves_at) = (2, Some([2, 100]));
        let hosts = addresses("10.1.0.1", 30, 1);
        network.send(PROMPT, &hosts, Udp, 30.0 * 400.0, onset..onset + 2000);
        assert_eq!(network.play(66_000).targets(), Vec::from_iter(hosts.into_iter().map(IpNet::from)));
    }
}

#[test]
fn a_flood_that_has_no_rule_of_its_own_is_proved_again_as_soon_as_a_plan_gives_it_another_row() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [100, 1 << 20, 1 << 20])]);
    shard.commits = false;
    shard.send(&victim(), Udp, 400, 0..9000);
    shard.play_until(5000);
    let repeated_at = shard.all_crossings.last().unwrap().0.ms_since(START);
    shard.play_until(repeated_at + 2100);
    shard.all_crossings.clear();
    shard.replan(["10.1.0.0/16", "10.1.2.0/23"].map(|it| row(it, [100, 1 << 20, 1 << 20])).into(), 13);
    shard.play_until(repeated_at + 2400);
    assert!(!shard.all_crossings.is_empty());
}
