//! What should hold, and does not yet.

use floodwall_model::Class::{Tcp, Udp};

use crate::rig::*;

#[test]
#[should_panic(expected = "missed")]
fn known_issue_a_busy_collector_adds_up_a_burst_whose_halves_arrive_five_million_records_apart() {
    let rows = vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.64.0.0/12", [100, 1000, 1 << 20])];
    let mut shard = Shard::with_collectors(rows, 1);
    shard.sample_at_random(&hosts("10.64.0.0/14"), sample(victim()[0], Tcp, START), 250e6, 0..22_000);
    shard.send(&victim(), Udp, 75, 1000..2000);
    shard.send_late(&victim(), Udp, 75, 1000..2000, 20_000);
    assert!(!shard.play().is_empty(), "missed");
}

#[test]
#[should_panic(expected = "missed")]
fn known_issue_a_flood_that_is_exported_three_minutes_late_is_reported() {
    let mut shard = shard();
    shard.send_late(&victim(), Udp, 1000, -180_000..-175_000, 180_000);
    assert!(!shard.play().is_empty(), "missed");
}

/// So many hosts of a busy subnet get floods of this size, at a limit of 20,000 packets a second.
fn assert_only_hosts_are_blocked(count: usize, pps: f64) {
    for seed in (0..200).rev() {
        let mut shard = Shard::new(vec![row("10.1.0.0/16", [20, 100, 1 << 20])]).seeded(seed);
        let like = sample(victim()[0], Udp, START);
        shard.sample_at_random(&hosts("10.1.2.128/25"), like, 70_000.0, 0..9000);
        shard.sample_at_random(&hosts("10.1.2.0/25")[..count], like, count as f64 * pps, 4000..9000);
        assert!(targets(&shard.play()).iter().all(|target| target.ends_with("/32")), "too wide: seed {seed}");
    }
}

#[test]
#[should_panic(expected = "too wide")]
fn known_issue_fifty_randomly_sampled_host_floods_of_low_worth_never_get_their_subnet() {
    assert_only_hosts_are_blocked(50, 40_000.0);
}

#[test]
#[should_panic(expected = "too wide")]
fn known_issue_eight_randomly_sampled_host_floods_at_under_twice_their_limit_never_get_their_subnet() {
    assert_only_hosts_are_blocked(8, 36_000.0);
}

#[test]
#[should_panic(expected = "detected late")]
fn known_issue_a_carpet_that_sweeps_its_hosts_is_detected_within_a_second() {
    let mut shard = Shard::new(vec![row("10.1.0.0/16", [100, 500, 1 << 20])]);
    for (host, from) in hosts("10.1.2.0/26").into_iter().zip((1000..).step_by(80)) {
        shard.send(&[host], Udp, 1000, from..from + 80);
    }
    let crossings = shard.play();
    assert!(targets(&crossings) == ["10.1.2.0/24"] && delay(&crossings[0], 1000) <= 2700, "{crossings:?}");
    assert!(delay(&crossings[0], 1000) <= 1000, "detected late");
}
