//! Victims of a storm, which are proved from their first moments.

use std::collections::BTreeSet;
use std::net::IpAddr;

use floodwall_alarm::Detector;
use floodwall_model::Class::{Icmp, Tcp, Udp};
use floodwall_model::{Class, ClassSet};

use crate::rig::*;

const VICTIMS: usize = 2200;
const ROW: &str = "10.1.0.0/16";

/// One row's hosts get 80 samples a second each, at four times their limit, and a watch takes so long to reach the collector.
fn storm(ms: i64, watch_ms: i64) -> Shard {
    let mut shard = Shard::with_collectors(vec![row(ROW, [20, 1 << 20, 1 << 30])], 1);
    (shard.watch_ms, shard.commits) = (vec![watch_ms], false);
    shard.send(&hosts(ROW)[..VICTIMS], Udp, VICTIMS as i64 * 80, 0..ms);
    shard
}

/// One more host of that row.
fn last() -> Vec<IpAddr> {
    hosts("10.1.200.1/32")
}

fn classes_of_last(shard: &Shard) -> ClassSet {
    let own = shard.all_crossings.iter().filter(|(_, it)| it.target.addr() == last()[0]);
    own.fold(ClassSet::NONE, |all, (_, it)| all | it.classes)
}

fn packets_of_last(detector: &Detector, second: i64) -> Vec<(Class, u64)> {
    let seen = detector.reading(last()[0].into(), START.epoch() + second);
    seen.in_second.into_iter().map(|(class, volume)| (class, volume.packets / u64::from(RATE))).collect()
}

#[test]
fn a_victim_brings_no_more_sums_for_having_waited() {
    let mut shard = storm(300, 1000);
    shard.send(&hosts("10.1.128.0/24")[..200], Udp, 200 * 80, 300..4300);
    shard.play_until(4500);
    let proved = BTreeSet::from_iter(shard.all_crossings.iter().map(|(_, it)| it.target.addr()));
    assert!(hosts("10.1.128.0/24")[..200].iter().all(|host| proved.contains(host)));
    for host in &hosts("10.1.128.0/24")[..200] {
        let sources = shard.detector.sources((*host).into(), START.epoch()..START.epoch() + 5, ClassSet::ALL);
        let exact: u64 = sources.iter().filter(|((_, it), _)| it.is_some()).map(|(_, it)| it.packets).sum();
        assert!((30..=64).contains(&(exact / u64::from(RATE))), "{exact} packets of 320,000");
    }
}

#[test]
fn a_host_whose_excerpt_proves_nothing_loses_no_evidence() {
    let mut shard = storm(300, 200);
    shard.send(&last(), Udp, 80, 300..500);
    shard.send(&last(), Udp, 160, 1100..1500);
    shard.play_until(3500);
    assert!(classes_of_last(&shard).contains(Udp));
    assert_eq!([0, 1].map(|it| packets_of_last(&shard.detector, it)), [[(Udp, 16)], [(Udp, 64)]]);
}

#[test]
fn a_vector_that_joins_after_the_excerpt_is_proved_too_and_usual_traffic_is_spared() {
    let mut shard = storm(300, 700);
    shard.send(&last(), Tcp, 10, -3000..4000);
    shard.send(&last(), Udp, 80, 300..4000);
    shard.send(&last(), Icmp, 160, 1400..2000);
    shard.play_until(4000);
    assert_eq!([Udp, Icmp, Tcp].map(|it| classes_of_last(&shard).contains(it)), [true, true, false]);
}

#[test]
fn both_replicas_prove_a_victim_and_call_its_readings_lacking_until_they_are_exact() {
    let mut shard = storm(300, 1000);
    shard.sibling = Some(Detector::new(shard.plans.clone(), START.plus_ms(-3000)));
    shard.send(&last(), Tcp, 10, -3000..3000);
    shard.send(&last(), Udp, 80, 300..3000);
    let (host, second) = (last()[0].into(), START.epoch() + 1);
    shard.play_until(2600);
    for replica in [&shard.detector, shard.sibling.as_ref().unwrap()] {
        assert!(replica.has_proved_inside(host) && replica.is_muted(host, second));
    }
    shard.play_until(3600);
    assert!(!shard.detector.is_muted(host, second));
    for replica in [&shard.detector, shard.sibling.as_ref().unwrap()] {
        assert_eq!(BTreeSet::from_iter(packets_of_last(replica, 1)), [(Tcp, 10), (Udp, 80)].into());
    }
}
