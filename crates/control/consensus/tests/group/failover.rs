use std::time::Duration;

use floodwall_consensus::Unavailable;
use floodwall_fakes::Conditions;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, WITNESSES};

const BETWEEN_SITES: Conditions =
    Conditions { delay: Duration::from_millis(40), jitter: Duration::from_millis(10), loss: 0.001 };

#[tokio::test(start_paused = true)]
async fn distant_sites_and_a_slow_disk_cause_no_election() {
    let cluster = Cluster::running(3).await;
    cluster.world.set_conditions(BETWEEN_SITES);
    let [leader, follower, _] = cluster.roles().await;
    cluster.world.set_disk_latency(leader, Duration::from_millis(500));
    let standing = *cluster.members[leader].standing().borrow();
    for number in 0..300 {
        cluster.push(follower, number).await.unwrap();
    }
    assert_eq!(*cluster.members[leader].standing().borrow(), standing);
}

/// Prints the figures with `--nocapture`.
#[tokio::test(start_paused = true)]
async fn killed_leader_is_replaced_within_three_seconds_even_between_sites() {
    let instant = Conditions { delay: Duration::ZERO, jitter: Duration::ZERO, loss: 0.0 };
    for (place, conditions) in [("one site", instant), ("three sites", BETWEEN_SITES)] {
        let (mut failovers, mut commits) = (Vec::new(), Vec::new());
        for seed in 0..21 {
            let mut cluster = Cluster::new(seed, 3);
            cluster.world.set_conditions(conditions);
            cluster.start_all().await;
            let leader = cluster.leader().await;
            sleep(Duration::from_millis(2000 + 37 * seed)).await;
            let (member, began) = (&cluster.members[leader], Instant::now());
            let leadership = member.standing().borrow().leadership.unwrap();
            member.propose_as(leadership, || 1).await.unwrap();
            commits.push(began.elapsed());
            cluster.kill(leader);
            let began = Instant::now();
            let successor = cluster.leader().await;
            failovers.push(began.elapsed());
            assert_eq!(cluster.read(successor).await.unwrap(), [1]);
        }
        failovers.sort();
        commits.sort();
        println!(
            "{place}: commit {:?}, failover {:?}, at most {:?}",
            commits[10], failovers[10], failovers[20]
        );
        assert!(failovers[20] < Duration::from_secs(3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_begins_as_the_leader_loses_power_outlasts_the_election_between_sites() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, 3);
        cluster.world.set_conditions(Conditions { delay: Duration::from_millis(90), ..BETWEEN_SITES });
        cluster.start_all().await;
        sleep(Duration::from_millis(5000 + 37 * seed)).await;
        let [leader, follower, _] = cluster.roles().await;
        cluster.world.isolate(leader);
        assert_eq!(cluster.read(follower).await, Ok(Vec::new()), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_cut_off_does_not_wait_for_an_election() {
    let cluster = Cluster::running(3).await;
    let [_, follower, _] = cluster.roles().await;
    cluster.read(follower).await.unwrap();
    cluster.world.isolate(follower);
    let began = Instant::now();
    assert_eq!(cluster.read(follower).await, Err(Unavailable::NoLeader));
    assert!(began.elapsed() < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn cut_off_leader_answers_nothing_and_its_decisions_never_commit() {
    let cluster = Cluster::running(3).await;
    let [deposed, follower, _] = cluster.roles().await;
    let leadership = cluster.members[deposed].standing().borrow().leadership.unwrap();
    cluster.world.isolate(deposed);
    assert!(cluster.members[deposed].propose_as(leadership, || 1).await.is_err());
    assert_eq!(cluster.read(deposed).await, Err(Unavailable::NoLeader));
    assert_eq!(cluster.members[deposed].leader(), None);
    cluster.push(follower, 2).await.unwrap();
    cluster.world.heal();
    assert_eq!(cluster.read_soon(deposed).await, [2]);
    assert!(cluster.members[deposed].propose_as(leadership, || 3).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn follower_that_was_cut_off_returns_without_an_election() {
    let cluster = Cluster::running(3).await;
    let [leader, follower, _] = cluster.roles().await;
    let standing = *cluster.members[leader].standing().borrow();
    cluster.world.isolate(follower);
    sleep(Duration::from_secs(30)).await;
    cluster.world.heal();
    cluster.read_soon(follower).await;
    assert_eq!(*cluster.members[leader].standing().borrow(), standing);
}

#[tokio::test(start_paused = true)]
async fn leader_that_is_heard_but_cannot_hear_is_replaced() {
    let cluster = Cluster::running(3).await;
    let [deaf, first, second] = cluster.roles().await;
    cluster.world.cut(first, deaf);
    cluster.world.cut(second, deaf);
    sleep(Duration::from_secs(3)).await;
    cluster.push(first, 1).await.unwrap();
}

/// Cuts a member off from some controllers and from two of the three witnesses.
fn cut_by_half(cluster: &Cluster, member: &str, controllers: &[&str]) {
    for other in controllers.iter().chain(&WITNESSES[..2]) {
        cluster.world.cut(member, other);
        cluster.world.cut(other, member);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_without_witnesses_gives_way_once_to_a_majority_that_has_them() {
    for (seed, size) in (0..20).zip([3, 5].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, size);
        cluster.world.set_conditions(BETWEEN_SITES);
        cluster.start_all().await;
        // A member that has given way may lead in a later round.
        for round in 1..=4 {
            sleep(Duration::from_secs(10)).await;
            let leader = cluster.leader().await;
            let others: Vec<_> = cluster.controllers.iter().copied().filter(|name| *name != leader).collect();
            cut_by_half(&cluster, leader, &others[..size / 2]);
            assert!(cluster.push(leader, 0).await.is_err());
            sleep(Duration::from_secs(3)).await;
            assert_eq!(cluster.push(others[0], round).await, Ok(()), "seed {seed}");
            let standings =
                || Vec::from_iter(others.iter().map(|name| *cluster.members[name].standing().borrow()));
            let settled = standings();
            sleep(Duration::from_secs(20)).await;
            cluster.world.heal();
            let list = cluster.read_soon(leader).await;
            assert!(list.into_iter().filter(|number| *number > 0).eq(1..=round), "seed {seed}");
            assert_eq!(standings(), settled, "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leader_without_witnesses_stays_and_serves_reads_if_no_majority_has_them() {
    for is_dead in [false, true] {
        let mut cluster = Cluster::running(3).await;
        let [leader, near, far] = cluster.roles().await;
        cluster.push(far, 1).await.unwrap();
        let standing = *cluster.members[leader].standing().borrow();
        cut_by_half(&cluster, leader, &[far]);
        match is_dead {
            true => cluster.kill(far),
            false => cut_by_half(&cluster, far, &[]),
        }
        assert_eq!(cluster.push(leader, 2).await, Err(Unavailable::Interrupted));
        for _ in 0..30 {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(cluster.read(near).await.unwrap(), [1]);
        }
        assert_eq!(*cluster.members[leader].standing().borrow(), standing);
    }
}

#[tokio::test(start_paused = true)]
async fn leader_without_witnesses_stays_and_serves_reads_if_a_disk_is_too_slow_for_an_election() {
    let cluster = Cluster::running(3).await;
    let [leader, near, far] = cluster.roles().await;
    cluster.world.set_disk_latency(far, Duration::from_secs(1));
    cluster.push(leader, 1).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let standing = *cluster.members[leader].standing().borrow();
    cut_by_half(&cluster, leader, &[far]);
    assert_eq!(cluster.push(leader, 2).await, Err(Unavailable::Interrupted));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.read(near).await.unwrap(), [1]);
    assert_eq!(*cluster.members[leader].standing().borrow(), standing);
}

#[tokio::test(start_paused = true)]
async fn leader_whose_only_witnesses_are_controllers_stays_and_commits_though_one_has_a_slow_disk() {
    let cluster = Cluster::running(3).await;
    let [leader, slow, _] = cluster.roles().await;
    let standing = *cluster.members[leader].standing().borrow();
    cut_by_half(&cluster, leader, &[]);
    cluster.world.set_disk_latency(slow, Duration::from_secs(4));
    for number in 0..5 {
        assert_ne!(cluster.push(leader, number).await, Err(Unavailable::NoLeader));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.read(leader).await.unwrap(), Vec::from_iter(0..=number));
    }
    assert_eq!(*cluster.members[leader].standing().borrow(), standing);
}

#[tokio::test(start_paused = true)]
async fn member_with_a_full_disk_acknowledges_nothing_until_there_is_room() {
    let mut cluster = Cluster::running(3).await;
    let [leader, full, dead] = cluster.roles().await;
    cluster.kill(dead);
    cluster.world.set_disk_full(full, true);
    assert_eq!(cluster.push(leader, 1).await, Err(Unavailable::Interrupted));
    cluster.world.set_disk_full(full, false);
    sleep(Duration::from_secs(3)).await;
    cluster.push(full, 2).await.unwrap();
    assert_eq!(cluster.read(full).await.unwrap(), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn follower_that_was_long_away_is_sent_what_it_missed_at_once() {
    for away_ms in (10_000..11_000).step_by(170) {
        let mut cluster = Cluster::running(3).await;
        let [leader, follower, _] = cluster.roles().await;
        cluster.kill(follower);
        cluster.push(leader, 1).await.unwrap();
        sleep(Duration::from_millis(away_ms)).await;
        cluster.start(follower).await;
        let began = Instant::now();
        assert_eq!(cluster.read(follower).await.unwrap(), [1]);
        assert!(began.elapsed() < Duration::from_millis(600), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn follower_that_is_cut_off_with_a_deposed_leader_is_not_current_and_is_let_go() {
    let cluster = Cluster::running(5).await;
    let [deposed, loyal, others @ ..] = cluster.roles::<5>().await;
    for (inside, outside) in [deposed, loyal].into_iter().flat_map(|inside| others.map(|to| (inside, to))) {
        cluster.world.cut(inside, outside);
        cluster.world.cut(outside, inside);
    }
    sleep(Duration::from_secs(5)).await;
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.members[loyal].leader(), None);
        assert!(!cluster.members[loyal].is_current());
    }
    assert!(others.iter().all(|name| cluster.members[name].is_current()));
}

#[tokio::test(start_paused = true)]
async fn a_killed_leader_is_replaced_at_round_trips_of_400_ms() {
    let mut cluster = Cluster::running(3).await;
    let leader = cluster.leader().await;
    cluster.world.set_conditions(Conditions { delay: Duration::from_millis(200), ..Conditions::default() });
    cluster.kill(leader);
    sleep(Duration::from_secs(50)).await;
    cluster.leader().await;
}

/// Prints the figures with `--nocapture`.
#[tokio::test(start_paused = true)]
async fn a_slow_election_ends_in_a_leader_that_stays_and_commits() {
    for (members, round_trip_ms, sync_ms) in
        [(3, 300, 0), (3, 400, 0), (3, 500, 0), (5, 400, 0), (3, 0, 1000)]
    {
        let mut took = Vec::new();
        for seed in 0..11 {
            let mut cluster = Cluster::new(seed, members);
            cluster.start_all().await;
            let leader = cluster.leader().await;
            sleep(Duration::from_secs(3)).await;
            let delay = Duration::from_millis(round_trip_ms / 2);
            cluster.world.set_conditions(Conditions { delay, ..Conditions::default() });
            cluster.kill(leader);
            for name in cluster.members.keys() {
                cluster.world.set_disk_latency(name, Duration::from_millis(sync_ms));
            }
            let began = Instant::now();
            while cluster.members.values().all(|member| member.standing().borrow().leadership.is_none()) {
                assert!(
                    began.elapsed() < Duration::from_secs(60),
                    "no leader at {round_trip_ms} ms, seed {seed}"
                );
                sleep(Duration::from_millis(50)).await;
            }
            took.push(began.elapsed());
            let member = &cluster.members[cluster.leader().await];
            let leadership = member.standing().borrow().leadership.unwrap();
            for number in 0..10 {
                assert_eq!(
                    member.propose_as(leadership, || number).await,
                    Ok(()),
                    "{round_trip_ms} ms, seed {seed}"
                );
            }
            for name in cluster.members.keys() {
                assert_eq!(
                    cluster.read(name).await,
                    Ok(Vec::from_iter(0..10)),
                    "{round_trip_ms} ms, seed {seed}"
                );
            }
        }
        took.sort();
        println!(
            "{members} members, {round_trip_ms} ms, syncs of {sync_ms} ms: {:?}, at most {:?}",
            took[5], took[10]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_hands_over_within_a_second_and_only_to_a_majority_that_can_do_without_it() {
    let mut cluster = Cluster::running(3).await;
    cluster.world.set_conditions(BETWEEN_SITES);
    for number in 0..10 {
        let [leader, _, heir] = cluster.roles().await;
        cluster.push(leader, number).await.unwrap();
        cluster.members[leader].hand_over(&[heir.into()]).await;
        let began = Instant::now();
        let mut standing = cluster.members[heir].standing();
        let leads = standing.wait_for(|it| it.leadership.is_some());
        assert!(tokio::time::timeout(Duration::from_secs(1), leads).await.is_ok());
        println!("handed over in {:?}", began.elapsed());
        assert_eq!(cluster.read(heir).await.unwrap(), Vec::from_iter(0..=number));
    }
    let [leader, dead, heir] = cluster.roles().await;
    cluster.kill(dead);
    cluster.members[leader].hand_over(&[dead.into(), heir.into()]).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.leader().await, leader);
}

#[tokio::test(start_paused = true)]
async fn a_command_that_was_given_up_on_its_way_to_the_leader_never_follows_a_later_one() {
    let cluster = Cluster::running(3).await;
    cluster.world.set_conditions(Conditions { loss: 0.0, ..BETWEEN_SITES });
    let [leader, follower, _] = cluster.roles().await;
    let (sent, is_sent) = tokio::sync::oneshot::channel();
    let slowly = || {
        cluster.world.set_conditions(Conditions { delay: Duration::from_millis(400), ..BETWEEN_SITES });
        sent.send(()).unwrap();
        1
    };
    tokio::select! {
        _ = cluster.members[follower].propose(slowly) => panic!("it has yet to arrive"),
        _ = is_sent => {}
    }
    cluster.world.set_conditions(Conditions { loss: 0.0, ..BETWEEN_SITES });
    cluster.push(leader, 2).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.read_soon(leader).await, [2]);
}

#[tokio::test(start_paused = true)]
#[should_panic = "there is no leader yet"]
async fn known_issue_an_election_on_disks_that_take_a_second_to_sync_ends_within_ten_seconds() {
    let mut cluster = Cluster::running(3).await;
    let leader = cluster.leader().await;
    cluster.kill(leader);
    for name in cluster.members.keys() {
        cluster.world.set_disk_latency(name, Duration::from_secs(1));
    }
    sleep(Duration::from_secs(10)).await;
    let has_leader = cluster.members.values().any(|member| member.standing().borrow().leadership.is_some());
    assert!(has_leader, "there is no leader yet");
}
