use std::time::Duration;

use floodwall_controller::{Actor, Deed, Error, Unavailable};
use floodwall_fakes::{Conditions, DiskImage, member};
use floodwall_model::{Class, ClassSet, Protocol, Role, Volume};
use floodwall_rules::{Block, Command, Withdrawal};
use tokio::time::sleep;

use crate::harness::{CONTROLLERS, Cluster, EDGE, REPLICAS, host, plan};

fn block(last: u8) -> Command {
    Command::Block(Block::new(host(last), ClassSet::ALL, None, "operator"))
}

async fn with_400_edges() -> Cluster {
    let mut cluster = Cluster::running(1).await;
    let mut plan = plan("acme");
    plan.members.extend((1..400).map(|n| member(&format!("edge-{n}"), Role::Enforcer, None)));
    cluster.files.values_mut().for_each(|files| files.plan = plan.clone());
    cluster.restart_controllers().await;
    cluster
}

/// How many provisional filters a controller has sent.
fn sent(cluster: &Cluster, name: &str) -> u8 {
    let metrics = cluster.monitors[name].metrics();
    let line =
        metrics.lines().find_map(|line| line.strip_prefix("floodwall_controller_provisional_filters_total "));
    line.unwrap().parse().unwrap()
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
    let withdrawal = Command::Withdraw(Withdrawal { id, suppress_seconds: 300, revision: None, by, comment });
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
    cluster.start(first).await;
    cluster.start(second).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!((cluster.rules(leader).await.unwrap(), cluster.filters()), Default::default());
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
    cluster.restore(DiskImage::default()).await;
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
async fn a_filter_stays_through_stuck_commits_and_is_then_listed_under_its_id() {
    for full_disks in [0, 2, 3] {
        let cluster = Cluster::running(1).await;
        let roles = cluster.roles();
        let set_stuck = |is_stuck: bool| {
            for (place, name) in roles.into_iter().rev().enumerate() {
                cluster.world.set_disk_full(name, is_stuck && place < full_disks);
                let latency = if is_stuck && full_disks == 0 { 15 } else { 0 };
                cluster.world.set_disk_latency(name, Duration::from_secs(latency));
            }
        };
        set_stuck(true);
        cluster.flood(host(7));
        assert!(cluster.time_to_filter(host(7)).await < Duration::from_millis(20));
        cluster.assert_filters_stay(12).await;
        if full_disks > 0 {
            assert!(CONTROLLERS.iter().all(|name| !cluster.monitors[name].is_ready()), "{full_disks} disks");
        }
        cluster.flood(host(8));
        assert!(cluster.time_to_filter(host(8)).await < Duration::from_millis(20));
        cluster.assert_filters_stay(20).await;
        set_stuck(false);
        cluster.assert_filters_stay(30).await;
        assert_eq!(cluster.rules("c0").await.unwrap(), cluster.filters());
        assert!(CONTROLLERS.iter().all(|name| cluster.monitors[name].is_ready()));
    }
}

#[tokio::test(start_paused = true)]
async fn two_of_three_machines_that_return_from_a_power_cut_block_without_voting() {
    for (absent, is_edge_wiped) in [(0, false), (1, false), (2, true)] {
        let mut cluster = Cluster::running(1).await;
        cluster.flood(host(6));
        sleep(Duration::from_secs(3)).await;
        CONTROLLERS.into_iter().chain(REPLICAS).for_each(|name| cluster.kill(name));
        if is_edge_wiped {
            cluster.kill(EDGE);
            cluster.world.restore_disk(EDGE, cluster.disk_with_only_plans(EDGE));
            cluster.start(EDGE).await;
        }
        for machine in (0..3).filter(|machine| *machine != absent) {
            cluster.start(CONTROLLERS[machine]).await;
            cluster.start(REPLICAS[machine]).await;
        }
        sleep(Duration::from_secs(3)).await;
        for target in [host(6), host(7)] {
            cluster.flood(target);
            assert!(cluster.time_to_filter(target).await < Duration::from_millis(20));
        }
        cluster.assert_filters_stay(45).await;
        assert!(cluster.controllers.values().all(|controller| controller.leader().is_none()));

        cluster.start(CONTROLLERS[absent]).await;
        cluster.assert_filters_stay(20).await;
        assert_eq!(cluster.rules("c0").await.unwrap(), cluster.filters());
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_missed_a_pause_blocks_nothing_after_a_power_cut_and_nor_does_one_alone() {
    for is_paused in [true, false] {
        let mut cluster = Cluster::running(1).await;
        let [leader, first, behind] = cluster.roles();
        [behind, EDGE].into_iter().for_each(|name| cluster.kill(name));
        cluster.controllers[leader].command(Command::Pause(is_paused)).await.unwrap();
        CONTROLLERS.into_iter().chain(REPLICAS).for_each(|name| cluster.kill(name));
        for name in [behind, EDGE].into_iter().chain(REPLICAS).chain(is_paused.then_some(first)) {
            cluster.start(name).await;
        }
        sleep(Duration::from_secs(5)).await;
        cluster.flood(host(7));
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.filters(), [].into());
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_only_followers_hear_of_is_committed_with_no_gap_at_the_edge() {
    let cluster = Cluster::running(1).await;
    let [leader, ..] = cluster.roles();
    REPLICAS.into_iter().for_each(|replica| cluster.world.cut(replica, leader));
    sleep(Duration::from_secs(5)).await;
    cluster.flood(host(7));
    cluster.time_to_filter(host(7)).await;
    cluster.assert_filters_stay(15).await;
    assert_eq!(cluster.rules(leader).await.unwrap(), cluster.filters());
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

#[tokio::test(start_paused = true)]
async fn with_many_edges_only_the_leader_sends_a_flood_unless_it_fails_and_no_flood_waits_for_long() {
    let mut cluster = with_400_edges().await;
    let [leader, first, second] = cluster.roles();
    for last in 0..50 {
        cluster.flood(host(last));
        assert!(cluster.time_to_filter(host(last)).await <= Duration::from_millis(12), "flood {last}");
        sleep(Duration::from_millis(u64::from(last % 5) * 7)).await;
    }
    assert_eq!((sent(&cluster, first), sent(&cluster, second)), (0, 0));

    // An edge that silently stops hearing the leader, and then a leader that dies.
    cluster.world.cut(leader, EDGE);
    cluster.flood(host(100));
    assert!(cluster.time_to_filter(host(100)).await <= Duration::from_millis(610));
    cluster.kill(leader);
    for (last, most_ms) in [(101, 85), (102, 12)] {
        cluster.flood(host(last));
        assert!(cluster.time_to_filter(host(last)).await <= Duration::from_millis(most_ms), "flood {last}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_is_back_while_its_rules_end_waits_for_a_slow_disk_is_never_let_through() {
    let cluster = Cluster::running(1).await;
    cluster.flood(host(7));
    for _ in 0..60 {
        cluster.unexported_second(host(7), 0).await;
    }
    CONTROLLERS.into_iter().for_each(|name| cluster.world.set_disk_latency(name, Duration::from_secs(4)));
    for _ in 0..5 {
        cluster.unexported_second(host(7), 0).await;
    }
    let (first, leader) = (cluster.filters(), &cluster.controllers[cluster.roles()[0]]);
    cluster.prove(host(7), Protocol::Udp.classes(), Class::Udp);
    while leader.peek(|ledger| ledger.history().count() == 0) {
        cluster.assert_filters_stay(1).await;
    }
    // The replicas learn of the end, and prove the flood anew.
    cluster.flood(host(7));
    for _ in 0..1000 {
        sleep(Duration::from_millis(10)).await;
        assert_eq!(cluster.filters().len(), 1);
    }
    assert_ne!(cluster.filters(), first);
}

#[tokio::test(start_paused = true)]
async fn a_filter_that_only_its_edge_remembers_becomes_a_rule_with_no_gap() {
    for (seconds, packets) in [(20, 300), (100, 5000)] {
        let mut cluster = Cluster::running(1).await;
        CONTROLLERS.into_iter().for_each(|name| cluster.world.set_disk_full(name, true));
        cluster.flood(host(7));
        cluster.time_to_filter(host(7)).await;
        let filters = cluster.filters();
        CONTROLLERS.into_iter().for_each(|name| cluster.kill(name));
        for second in 0..seconds + 10 {
            for name in CONTROLLERS.into_iter().filter(|_| second == seconds) {
                cluster.world.set_disk_full(name, false);
                cluster.start(name).await;
            }
            cluster.edge.as_ref().unwrap().add_drops([(host(7), Volume { packets, bytes: 0 })]);
            cluster.assert_filters_stay(1).await;
        }
        assert_eq!(cluster.rules("c0").await.unwrap(), filters);
    }
}

#[tokio::test(start_paused = true)]
async fn an_operators_block_does_not_wait_as_a_mere_confirmation_does() {
    let cluster = with_400_edges().await;
    let leader = cluster.controllers[cluster.roles()[0]].clone();
    cluster.flood(host(1));
    sleep(Duration::from_millis(30)).await;
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "block", "");
    let (done, took) = tokio::join!(leader.command_as(deed, block(2)), cluster.time_to_filter(host(2)));
    assert!(done.is_ok() && took <= Duration::from_millis(160), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn followers_repeat_what_the_leader_has_sent_only_if_its_commit_is_far_too_slow() {
    let cluster = with_400_edges().await;
    let [_, follower, _] = cluster.roles();
    for (last, sync_ms, repeated) in [(1, 50, 0), (2, 2000, 1)] {
        CONTROLLERS
            .into_iter()
            .for_each(|name| cluster.world.set_disk_latency(name, Duration::from_millis(sync_ms)));
        cluster.flood(host(last));
        sleep(Duration::from_millis(260)).await;
        assert_eq!(sent(&cluster, follower), repeated, "{sync_ms} ms a sync");
    }
}

#[tokio::test(start_paused = true)]
async fn a_widening_from_controllers_that_could_not_vote_outlasts_their_restart() {
    let mut cluster = Cluster::running(1).await;
    cluster.flood(host(7));
    sleep(Duration::from_secs(3)).await;
    CONTROLLERS.into_iter().chain(REPLICAS).for_each(|name| cluster.kill(name));
    for name in CONTROLLERS[..2].iter().chain(&REPLICAS[..2]) {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(3)).await;
    cluster.prove(host(7), Protocol::Udp.classes(), Class::Icmp);
    sleep(Duration::from_secs(1)).await;
    cluster.restart_controllers().await;
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.edge.as_ref().unwrap().filters()[0].filter.classes.contains(Class::Icmp));
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_returns_from_a_cut_sends_no_filter_until_it_has_what_it_missed() {
    let cluster = Cluster::running(1).await;
    let [leader, other, away] = cluster.roles();
    for name in [leader, other] {
        cluster.world.cut(away, name);
        cluster.world.cut(name, away);
    }
    sleep(Duration::from_secs(8)).await;
    cluster.flood(host(7));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(Vec::from_iter(cluster.rules(leader).await.unwrap().into_keys()), [host(7)]);
    cluster.world.set_disk_latency(away, Duration::from_millis(500));
    cluster.world.heal();
    for _ in 0..6 {
        cluster.prove_as_of(0, "198.18.0.0/24".parse().unwrap(), ClassSet::NONE, Class::Udp);
        cluster.assert_filters_stay(1).await;
    }
}
