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
