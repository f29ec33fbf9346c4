//! Restarts when copying is slow.

use std::time::Duration;

use floodwall_fakes::{Conditions, DiskImage};
use floodwall_model::Epoch;
use floodwall_wire::query::{Backing, Reply, Request, Status};

use crate::harness::{BACKGROUND, REPLICAS, Shard, minute_of, packets, window_of};
use crate::windows::assert_complete;

/// Runs for some minutes, and then makes each batch of copies take most of a second.
async fn slow_shard(minutes: u32) -> Shard {
    let mut shard = Shard::start().await;
    shard.run_into_next_minute(Epoch::from(minutes) * 60).await;
    shard.world.set_conditions(Conditions { delay: Duration::from_millis(250), ..Conditions::default() });
    REPLICAS.into_iter().for_each(|name| shard.world.set_disk_latency(name, Duration::from_millis(200)));
    shard
}

/// Returns how many seconds it took.
async fn restart_until_ready(shard: &mut Shard, replica: &'static str) -> f64 {
    let began = tokio::time::Instant::now();
    shard.restart(replica);
    while !shard.monitor(replica).is_ready() {
        shard.run(0.05).await;
    }
    began.elapsed().as_secs_f64()
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_ready_before_it_has_the_old_windows_and_never_answers_from_what_it_lacks() {
    let mut shard = slow_shard(3).await;
    let old = shard.epoch() - 170;
    assert!(restart_until_ready(&mut shard, "a").await < 6.0);
    // These open old windows on the replica, with one collector's records only.
    shard.collectors[0].resend_all();
    assert_eq!(shard.ask("a", window_of(old + 55)).await, Reply::Elsewhere(Backing::Confirmed, 0));
    shard.run(20.0).await;
    let now = shard.epoch();
    assert_complete(&mut shard, "a", now - 60..now - 5).await;
}

#[tokio::test(start_paused = true)]
async fn restarting_each_replica_as_soon_as_the_last_is_ready_loses_no_window() {
    let mut shard = slow_shard(2).await;
    let first = shard.epoch() - 120;
    for replica in REPLICAS {
        restart_until_ready(&mut shard, replica).await;
    }
    shard.world.set_conditions(Conditions::default());
    REPLICAS.into_iter().for_each(|name| shard.world.set_disk_latency(name, Duration::ZERO));
    shard.run(3.0).await;
    assert_complete(&mut shard, "c", first..first + 120).await;
}

#[tokio::test(start_paused = true)]
async fn beside_a_dead_sibling_a_replica_is_ready_only_with_every_window() {
    let mut shard = slow_shard(2).await;
    let first = shard.epoch() - 120;
    shard.kill("c");
    restart_until_ready(&mut shard, "a").await;
    shard.kill("b");
    assert_complete(&mut shard, "a", first..first + 10).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_replica_is_ready_only_with_every_minute_and_wiping_each_in_turn_loses_none() {
    let mut shard = slow_shard(50).await;
    let start = shard.epoch() / 60 * 60 - 49 * 60;
    for replica in REPLICAS {
        shard.world.restore_disk(replica, DiskImage::default());
        restart_until_ready(&mut shard, replica).await;
        assert!(shard.part(replica, minute_of(start)).await.saved);
    }
    shard.run(30.0).await;
    let part = shard.part("c", minute_of(start)).await;
    assert_eq!((part.saved, packets(&part)), (true, 60 * BACKGROUND));
}

#[tokio::test(start_paused = true)]
async fn resends_for_windows_that_were_copied_complete_count_once() {
    let mut shard = Shard::start().await;
    let first = shard.epoch() + 1;
    shard.collectors[0].reaches = vec!["b", "c"];
    shard.run(10.0).await;
    shard.collectors[0].reaches = REPLICAS.to_vec();
    shard.run(6.0).await;
    shard.collectors[0].resend_all();
    shard.run(1.0).await;
    assert_complete(&mut shard, "a", first..first + 10).await;
}

/// The collector comes back from a silence with a backlog, and so looks like one with slow exporters.
#[tokio::test(start_paused = true)]
async fn a_window_that_has_settled_is_not_open_at_a_replica_that_restarts() {
    let mut shard = Shard::start().await;
    shard.run(5.0).await;
    let epoch = shard.epoch() + 1;
    shard.collectors[0].running = false;
    shard.run(7.0).await;
    (shard.collectors[0].running, shard.collectors[0].wait) = (true, 30);
    restart_until_ready(&mut shard, "a").await;
    shard.run(2.0).await;
    assert_eq!(shard.part("b", window_of(epoch)).await.status, Status::Partial);
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Partial, "open again");
}

/// A collector restarts, and later `a` and `b` do together. What does `a` then say of a window that the collector missed?
async fn standing_after_two_restarts(meanwhile: fn(&mut Shard)) -> Reply {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch() + 2;
    shard.collectors[0].running = false;
    shard.run(6.0).await;
    shard.restart_collector(0);
    shard.run(5.0).await;
    meanwhile(&mut shard);
    ["a", "b"].into_iter().for_each(|name| shard.restart(name));
    shard.run(5.0).await;
    shard.ask("a", Request::Standing(epoch)).await
}

#[tokio::test(start_paused = true)]
async fn a_partial_window_is_served_after_two_replicas_have_restarted_together() {
    let reply = standing_after_two_restarts(|_| {}).await;
    assert!(matches!(&reply, Reply::Standing(standing) if standing.status == Status::Partial), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_does_not_hear_a_collector_cannot_say_that_its_siblings_completed_nothing() {
    let reply = standing_after_two_restarts(|shard| shard.collectors[0].reaches = vec!["a", "b"]).await;
    assert!(matches!(reply, Reply::Unavailable(_)), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn a_window_that_a_collector_missed_is_served_after_two_whole_machines_have_restarted() {
    let reply =
        standing_after_two_restarts(|shard| (0..2).for_each(|nth| shard.restart_collector(nth))).await;
    assert!(matches!(&reply, Reply::Standing(standing) if standing.status == Status::Partial), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_returns_on_an_older_disk_may_have_completed_a_window_that_it_had_lost() {
    let reply = standing_after_two_restarts(|shard| {
        shard.restart_collector(0);
        shard.collectors[0].has_earlier = true;
    });
    assert!(matches!(reply.await, Reply::Unavailable(_)));
}
