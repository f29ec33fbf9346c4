use std::time::Duration;

use floodwall_rules::Command;
use tokio::time::sleep;

use crate::harness::{Cluster, EDGE, REPLICAS, host};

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

/// Every running node is just as it would be if there had been no pause, and a flood would then be owed its filter.
#[tokio::test(start_paused = true)]
async fn a_pause_that_no_running_node_remembers_stops_no_filter_until_a_controller_that_does_returns() {
    for is_paused in [false, true] {
        let mut cluster = Cluster::running(1).await;
        let [leader, rolled_back, absent] = cluster.roles();
        [absent, EDGE].into_iter().for_each(|name| cluster.kill(name));
        let old_disk = cluster.world.disk_image(rolled_back);
        cluster.controllers[leader].command(Command::Pause(is_paused)).await.unwrap();
        [leader, rolled_back].into_iter().chain(REPLICAS).for_each(|name| cluster.kill(name));
        cluster.world.restore_disk(rolled_back, old_disk);
        for name in REPLICAS.into_iter().chain([absent, EDGE, rolled_back]) {
            cluster.start(name).await;
        }
        sleep(Duration::from_secs(5)).await;
        cluster.flood(host(7));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.filters().len(), 1);
        cluster.start(leader).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.filters().is_empty(), is_paused);
    }
}

/// That replica says the same if it has missed the resumption, and a flood is then owed its filter.
#[tokio::test(start_paused = true)]
async fn a_pause_that_only_one_replica_remembers_stops_no_filter_until_a_controller_that_does_returns() {
    for is_resumed in [false, true] {
        let mut cluster = Cluster::running(1).await;
        let ([leader, rolled_back, absent], [mindful, forgetful @ ..]) = (cluster.roles(), REPLICAS);
        [absent, EDGE].into_iter().for_each(|name| cluster.kill(name));
        let old_disk = cluster.world.disk_image(rolled_back);
        cluster.controllers[leader].command(Command::Pause(true)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        [leader, rolled_back].into_iter().for_each(|name| cluster.world.cut(name, mindful));
        if is_resumed {
            cluster.controllers[leader].command(Command::Pause(false)).await.unwrap();
        }
        [leader, rolled_back].into_iter().chain(forgetful).for_each(|name| cluster.kill(name));
        cluster.world.heal();
        cluster.world.restore_disk(rolled_back, old_disk);
        for name in forgetful.into_iter().chain([absent, EDGE, rolled_back]) {
            cluster.start(name).await;
        }
        sleep(Duration::from_secs(5)).await;
        cluster.flood(host(7));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.filters().len(), 1);
        cluster.start(leader).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.filters().len(), usize::from(is_resumed));
    }
}
