use std::time::Duration;

use floodwall_controller::{Error, Unavailable};
use floodwall_model::{Class, ClassSet};
use floodwall_node::memory::{Conditions, DiskImage};
use floodwall_rules::{Block, Command, Withdrawal};
use tokio::time::sleep;

use crate::harness::{CONTROLLERS, Cluster, EDGE, REPLICAS, host};

fn block(last: u8) -> Command {
    let (by, comment) = Default::default();
    Command::Block(Block { target: host(last), classes: ClassSet::ALL, action: None, by, comment })
}

/// Prints the figures with `--nocapture`.
#[tokio::test(start_paused = true)]
async fn proof_reaches_the_edge_at_once_with_or_without_a_leader_and_is_listed_under_the_same_id() {
    let mut slowest = Duration::ZERO;
    for (delay_ms, kill_leader) in [(0, false), (0, true), (40, false), (40, true)] {
        let mut times = Vec::new();
        for seed in 0..11 {
            let mut cluster = Cluster::running(seed).await;
            let delay = Duration::from_millis(delay_ms);
            cluster.world.set_conditions(Conditions { delay, jitter: delay / 8, loss: 0.0 });
            sleep(Duration::from_millis(1000 + 9 * seed)).await;
            let [leader, follower, _] = cluster.roles();
            if kill_leader {
                cluster.kill(leader);
            }
            cluster.flood(host(7));
            times.push(cluster.time_to_filter(host(7)).await);
            let filters = cluster.filters();
            sleep(Duration::from_secs(12)).await;
            assert_eq!(cluster.rules(follower).await.unwrap(), filters);
            assert_eq!(cluster.filters(), filters);
        }
        times.sort();
        println!(
            "{delay_ms} ms one way, leader killed {kill_leader}: {:?}, at most {:?}",
            times[5], times[10]
        );
        slowest = slowest.max(times[10]);
    }
    assert!(slowest < Duration::from_millis(150), "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn deposed_leader_neither_lists_nor_brings_back_a_withdrawn_rule() {
    let mut cluster = Cluster::running(1).await;
    let [deposed, first, second] = cluster.roles();
    cluster.flood(host(7));
    sleep(Duration::from_secs(1)).await;
    for other in [first, second] {
        cluster.world.cut(deposed, other);
        cluster.world.cut(other, deposed);
    }
    let (id, by, comment) = (cluster.filters()[&host(7)].clone(), String::new(), String::new());
    let withdrawal = Command::Withdraw(Withdrawal { id, suppress_seconds: 300, by, comment });
    cluster.controllers[first].command(withdrawal).await.unwrap();
    cluster.flood(host(7));
    assert_eq!(cluster.controllers[deposed].command(block(8)).await, Err(Unavailable::NoLeader.into()));
    assert_eq!(cluster.rules(deposed).await, Err(Error::Unavailable(Unavailable::NoLeader)));
    assert_eq!(cluster.filters(), [].into());

    cluster.start(EDGE).await;
    for _ in 0..500 {
        sleep(Duration::from_millis(10)).await;
        assert_eq!(cluster.filters(), [].into());
    }
    cluster.world.heal();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.rules(deposed).await.unwrap(), [].into());
}

#[tokio::test(start_paused = true)]
async fn flood_that_ended_while_there_was_no_majority_leaves_no_rule() {
    let mut cluster = Cluster::running(1).await;
    let [leader, first, second] = cluster.roles();
    cluster.kill(first);
    cluster.kill(second);
    cluster.flood(host(7));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.filters(), [].into());
    cluster.start(first).await;
    cluster.start(second).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.rules(leader).await.unwrap(), [].into());
}

#[tokio::test(start_paused = true)]
async fn edges_keep_their_filters_while_every_controller_is_down_and_comes_back() {
    let mut cluster = Cluster::running(1).await;
    cluster.flood(host(7));
    sleep(Duration::from_secs(1)).await;
    let filters = cluster.filters();
    CONTROLLERS.into_iter().for_each(|name| cluster.kill(name));
    sleep(Duration::from_secs(120)).await;
    cluster.world.restore_disk("c0", DiskImage::default());
    for name in CONTROLLERS {
        cluster.start(name).await;
        for _ in 0..400 {
            sleep(Duration::from_millis(10)).await;
            assert_eq!(cluster.filters(), filters);
        }
    }
    assert_eq!((filters.len(), cluster.rules("c0").await.unwrap()), (1, filters));
}

#[tokio::test(start_paused = true)]
async fn operator_commands_work_with_no_aggregator_running() {
    let mut cluster = Cluster::running(1).await;
    REPLICAS.into_iter().for_each(|name| cluster.kill(name));
    let [_, first, second] = cluster.roles();
    let rule = cluster.controllers[first].command(block(8)).await.unwrap().unwrap();
    assert_eq!(cluster.rules(second).await.unwrap(), [(host(8), rule.id().clone())].into());
}

#[tokio::test(start_paused = true)]
async fn controllers_that_lost_every_disk_take_the_edges_over_again() {
    let mut cluster = Cluster::running(1).await;
    for last in 1..5 {
        cluster.controllers["c0"].command(block(last)).await.unwrap();
    }
    CONTROLLERS.into_iter().for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
    cluster.restart_controllers().await;
    assert_eq!(cluster.filters(), [].into());
    cluster.flood(host(7));
    sleep(Duration::from_secs(15)).await;
    assert_eq!(Vec::from_iter(cluster.filters().into_keys()), [host(7)]);
}

#[tokio::test(start_paused = true)]
async fn drops_at_an_edge_that_cannot_reach_the_leader_hold_the_rule_while_they_last() {
    let cluster = Cluster::running(1).await;
    let [leader, ..] = cluster.roles();
    cluster.world.cut(leader, EDGE);
    cluster.world.cut(EDGE, leader);
    sleep(Duration::from_secs(20)).await;
    cluster.flood(host(7));
    cluster.time_to_filter(host(7)).await;
    for (packets, seconds, filters) in [(5000, 100, 1), (0, 60, 1), (0, 4, 0)] {
        for _ in 0..seconds {
            cluster.unexported_second(host(7), packets).await;
        }
        assert_eq!(cluster.filters().len(), filters, "after {seconds} s of {packets} drops a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_outlasts_a_stuck_commit_is_blocked_again_as_soon_as_it_shows() {
    let cluster = Cluster::running(1).await;
    CONTROLLERS.into_iter().for_each(|name| cluster.world.set_disk_latency(name, Duration::from_secs(40)));
    let mut gaps = Vec::new();
    for _ in 0..4 {
        cluster.flood(host(7));
        gaps.push(cluster.time_to_filter(host(7)).await);
        let began = tokio::time::Instant::now();
        while cluster.filters().contains_key(&host(7)) {
            assert!(began.elapsed() < Duration::from_secs(10), "a filter with no rule must go");
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_millis(20)).await;
    }
    assert!(gaps.iter().all(|gap| *gap < Duration::from_millis(20)), "{gaps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rule_is_dated_from_its_commit_however_long_ago_it_was_proposed() {
    let cluster = Cluster::running(1).await;
    CONTROLLERS.into_iter().for_each(|name| cluster.world.set_disk_latency(name, Duration::from_secs(1)));
    cluster.flood(host(7));
    let leader = &cluster.controllers[cluster.roles()[0]];
    while leader.peek(|ledger| ledger.rules().len() == 0) {
        sleep(Duration::from_millis(1)).await;
    }
    let committed_at = cluster.world.now();
    for _ in 0..3 {
        for controller in cluster.controllers.values() {
            let views = controller.read(|decider, context| decider.rules(context)).await.unwrap();
            let error_ms = views[0].rule.acknowledged_at.ms_since(committed_at);
            assert!(error_ms.abs() <= 100, "{} is {error_ms} ms off", controller.name());
        }
        sleep(Duration::from_secs(7)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_switches_vector_as_the_leader_dies_is_covered_without_waiting_for_the_election() {
    let mut cluster = Cluster::running(1).await;
    let classes = |cluster: &Cluster| cluster.edge.as_ref().unwrap().filters()[0].filter.classes;
    cluster.flood(host(7));
    sleep(Duration::from_secs(1)).await;
    cluster.kill(cluster.roles()[0]);
    cluster.prove(host(7), classes(&cluster), Class::Icmp);
    for wait_ms in [10, 15_000] {
        sleep(Duration::from_millis(wait_ms)).await;
        assert!(classes(&cluster).contains(Class::Icmp) && classes(&cluster).contains(Class::Udp));
    }
}
