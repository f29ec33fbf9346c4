use std::time::Duration;

use floodwall_rules::Command;
use tokio::time::sleep;

use crate::harness::{Cluster, EDGE, host};

/// A follower and the edge are cut off from the other controllers, which commit a pause. A flood is proved `later`.
async fn flood_after_a_pause_behind_a_cut(later: Duration) -> Cluster {
    let cluster = Cluster::running(1).await;
    let [leader, other, cut_off] = cluster.roles();
    for (inside, outside) in [(cut_off, leader), (cut_off, other), (EDGE, leader), (EDGE, other)] {
        cluster.world.cut(inside, outside);
        cluster.world.cut(outside, inside);
    }
    cluster.controllers[leader].command(Command::Pause(true)).await.unwrap();
    sleep(later).await;
    cluster.flood(host(7));
    sleep(Duration::from_secs(1)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_was_just_cut_off_sends_no_filter_during_a_pause() {
    let cluster = flood_after_a_pause_behind_a_cut(Duration::from_millis(100)).await;
    assert_eq!(cluster.filters(), [].into(), "filtered during a pause");
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_has_been_cut_off_for_five_seconds_sends_no_filter() {
    assert_eq!(flood_after_a_pause_behind_a_cut(Duration::from_secs(5)).await.filters(), [].into());
}

#[tokio::test(start_paused = true)]
async fn a_filter_from_a_controller_that_missed_a_pause_gets_no_rule_and_goes_when_the_cut_heals() {
    let cluster = flood_after_a_pause_behind_a_cut(Duration::from_millis(100)).await;
    cluster.world.heal();
    sleep(Duration::from_secs(10)).await;
    assert_eq!((cluster.rules("c0").await.unwrap(), cluster.filters()), Default::default());
}
