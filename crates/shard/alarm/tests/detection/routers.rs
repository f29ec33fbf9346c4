//! One host's flood, behind routers of several rates and lags.

use floodwall_alarm::{Feed, Relations};
use floodwall_model::Class::{Esp, Ntp, Tcp, Udp};
use floodwall_model::{ClassSet, Crossing};

use crate::network::*;
use crate::rig::{START, Shard, delay, row, sample, targets, victim};

fn network(worth: u64) -> Network {
    Network::new(row("10.1.0.0/16", [worth, 1 << 20, 1 << 20]))
}

fn classes(outcome: &Outcome) -> Vec<ClassSet> {
    outcome.blocks.iter().map(|(.., classes)| *classes).collect()
}

/// Each is owed a block: the worth, the load and the milliseconds.
const BURSTS: [(u64, f64, i64); 2] = [(20, 2.05, 2000), (100, 1.52, 1000)];

#[test]
fn samples_from_a_sparser_router_do_not_undo_a_proof() {
    for (worth, load, ms) in BURSTS {
        let mut network = network(worth);
        network.send(PROMPT, &victim(), Udp, load * worth as f64, 1000..1000 + ms);
        network.send(Router { rate: 65_536, ..PROMPT }, &victim(), Udp, 65.536, 700..1000 + ms);
        assert_eq!(network.play(4000).blocks.len(), 1, "{worth}");
    }
}

#[test]
fn a_first_part_that_is_just_over_the_limit_does_not_hide_the_rest_of_a_burst() {
    for (worth, load, ms) in BURSTS {
        let mut network = network(worth);
        network.send(PROMPT, &victim(), Udp, 1.1 * worth as f64, 1000..1000 + ms);
        network.send(late(8000), &victim(), Udp, load * worth as f64, 1000..1000 + ms);
        assert_eq!(network.play(12_000).blocks.len(), 1, "{worth}");
    }
}

#[test]
fn later_crossings_that_may_be_chance_do_not_hide_a_slow_routers_burst() {
    let mut network = network(20);
    network.send(late(6000), &victim(), Udp, 41.0, 1000..3000);
    network.send(PROMPT, &victim(), Udp, 22.0, 5500..9000);
    assert_eq!(network.play(9500).blocks.len(), 1);
}

#[test]
fn a_rule_takes_the_protocol_that_has_risen_whatever_the_lags() {
    for (usual, flood) in [(Udp, Tcp), (Esp, Udp)] {
        for lags in [[5000; 2], [15_000; 2], [0, 6000], [6000, 0], [2000, 7000]] {
            let mut network = network(200);
            network.send(late(lags[0]), &victim(), usual, 140.0, 0..30_000);
            network.send(late(lags[1]), &victim(), flood, 160.0, 12_000..30_000);
            assert_eq!(classes(&network.play(30_000)), [ClassSet::from(flood).as_matched()], "{lags:?}");
        }
    }
}

#[test]
fn a_rule_that_had_to_wait_leaves_out_a_vector_that_has_ended() {
    for first in [Tcp, Udp] {
        let mut network = Network { blocks_from: 30_000, ..network(200) };
        network.send(PROMPT, &victim(), Tcp, 100.0, 0..35_000);
        network.send(PROMPT, &victim(), first, 600.0, 5000..8000);
        network.send(PROMPT, &victim(), Ntp, 600.0, 10_000..35_000);
        assert_eq!(classes(&network.play(35_000)), [Ntp.into()], "{first:?}");
    }
}

#[test]
fn a_flood_is_blocked_behind_the_slowest_router_that_a_window_waits_for() {
    let mut network = network(200);
    network.send(late(150_000), &victim(), Udp, 400.0, -149_000..-147_000);
    assert_eq!(network.play(2000).blocks.len(), 1);
}

#[test]
fn turns_a_second_apart_do_not_add_up_once_the_earlier_is_kept_by_tenths() {
    for phase in [0, 30, 60, 90] {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [1000, 1 << 20, 1 << 20])]);
        for at in (0..30).map(|second| START.plus_ms(second * 1000 + phase)) {
            shard.samples.extend((0..740).map(|_| (at, sample(victim()[0], Udp, at))));
        }
        // A late record has the past judged again.
        shard.send_late(&victim(), Udp, 1, 0..15_000, 10_000);
        assert_eq!(targets(&shard.play()), [""; 0], "phase {phase}");
    }
}

/// Each of 120 collectors has a router, and the last 20 are new beside all the others for the whole time.
fn with_returned_site(per_second: i64) -> Vec<Crossing> {
    let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [200, 1 << 20, 1 << 20])], 120);
    let feed = |collector: u16| Feed::new(1 + u64::from(collector), collector);
    let elders = (100..120).map(|new| (feed(new), (0..100).map(feed).collect())).collect();
    shard.detector.set_relations(Relations { elders, ..Relations::default() });
    shard.send(&victim(), Udp, per_second, 1000..5000);
    shard.play()
}

#[test]
fn while_a_returned_sites_routers_are_held_apart_the_others_prove_a_flood_and_the_two_do_not_add_up() {
    let delays = Vec::from_iter(with_returned_site(490).iter().map(|it| delay(it, 1000)));
    assert!(matches!(delays[..], [..700]), "{delays:?}");
    assert_eq!(targets(&with_returned_site(230)), [""; 0]);
}
