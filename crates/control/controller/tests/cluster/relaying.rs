//! Controllers tell one another what a cut link hides.

use std::time::Duration;

use tokio::time::sleep;

use crate::harness::{Cluster, REPLICAS, host};

#[tokio::test(start_paused = true)]
async fn a_leader_that_hears_no_replica_starts_and_ends_rules_by_what_the_others_hear() {
    let cluster = Cluster::running(1).await;
    let [leader, ..] = cluster.roles();
    for replica in REPLICAS {
        cluster.world.cut(replica, leader);
        cluster.world.cut(leader, replica);
    }
    sleep(Duration::from_secs(5)).await;
    cluster.flood(host(7));
    sleep(Duration::from_millis(500)).await;
    assert_eq!(cluster.rules(leader).await.unwrap().len(), 1);
    for _ in 0..65 {
        cluster.unexported_second(host(7), 0).await;
    }
    assert_eq!((cluster.roles()[0], cluster.filters().len()), (leader, 0));
}
