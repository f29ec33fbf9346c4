use std::time::Duration;

use floodwall_consensus::{Trouble, Unavailable};
use floodwall_fakes::{Conditions, DiskImage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, WITNESSES};

#[tokio::test(start_paused = true)]
async fn first_start_waits_for_every_controller_and_needs_no_witness() {
    let mut cluster = Cluster::new(1, 3);
    cluster.start("a").await;
    cluster.start("b").await;
    cluster.assert_all_wait().await;
    cluster.start("c").await;
    cluster.push("a", 7).await.unwrap();
    assert_eq!(cluster.read("c").await.unwrap(), [7]);
}

#[tokio::test(start_paused = true)]
async fn whole_cluster_restarts_with_logs_of_different_lengths_and_one_disk_wiped() {
    let mut cluster = Cluster::running(3).await;
    let [leader, follower, lagging] = cluster.roles().await;
    cluster.kill(lagging);
    cluster.push(leader, 7).await.unwrap();
    [leader, follower].into_iter().chain(WITNESSES).for_each(|name| cluster.kill(name));
    cluster.world.restore_disk(leader, DiskImage::default());
    cluster.start_all().await;
    for name in [leader, follower, lagging] {
        assert_eq!(cluster.read_soon(name).await, [7]);
    }
}

#[tokio::test(start_paused = true)]
async fn ordinary_restarts_beside_a_dead_controller_do_not_wait_for_it() {
    let mut cluster = Cluster::running(3).await;
    let [dead, first, second] = cluster.roles().await;
    cluster.push(dead, 0).await.unwrap();
    cluster.kill(dead);
    for (round, restarted) in [&[first][..], &[second], &[first, second]].into_iter().enumerate() {
        cluster.leader().await;
        restarted.iter().for_each(|name| cluster.kill(name));
        let began = Instant::now();
        for name in restarted {
            cluster.start(name).await;
        }
        assert_eq!(cluster.read_soon(restarted[0]).await.len(), round + 1);
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
        cluster.push(first, 1).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn witnesses_that_restarted_one_by_one_can_still_vouch() {
    let mut cluster = Cluster::running(3).await;
    let [leader, restarted, dead] = cluster.roles().await;
    cluster.kill(dead);
    cluster.push(leader, 7).await.unwrap();
    for witness in WITNESSES {
        cluster.start(witness).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster.kill(WITNESSES[0]);
    cluster.start(restarted).await;
    assert_eq!(cluster.read_soon(restarted).await, [7]);
}

/// Only the leader and `forgetful` have the entry. The leader dies, and `forgetful` comes back without it.
async fn hard_case(wiped: bool, restart_witnesses: bool) {
    let mut cluster = Cluster::running(3).await;
    let [leader, forgetful, lagging] = cluster.roles().await;
    cluster.push(leader, 1).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let image = if wiped { DiskImage::default() } else { cluster.world.disk_image(forgetful) };
    cluster.world.isolate(lagging);
    cluster.push(leader, 2).await.unwrap();
    cluster.kill(leader);
    cluster.kill(forgetful);
    // What was on its way to it is lost with its connections.
    cluster.kill(lagging);
    cluster.world.heal();
    WITNESSES.into_iter().filter(|_| restart_witnesses).for_each(|name| cluster.kill(name));
    for name in WITNESSES.into_iter().filter(|_| restart_witnesses).chain([lagging]) {
        cluster.start(name).await;
    }
    cluster.start_from(forgetful, image).await;

    cluster.assert_all_wait().await;
    assert_eq!(cluster.read(forgetful).await, Err(Unavailable::Rejoining));
    cluster.start(leader).await;
    assert_eq!(cluster.read_soon(forgetful).await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn old_copy_waits_while_the_only_other_holder_of_an_entry_is_down() {
    hard_case(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_disk_waits_while_the_only_other_holder_of_an_entry_is_down() {
    hard_case(true, false).await;
}

#[tokio::test(start_paused = true)]
async fn old_copy_waits_when_the_witnesses_have_restarted_too() {
    hard_case(false, true).await;
}

#[tokio::test(start_paused = true)]
async fn old_copy_is_caught_by_controllers_that_witnessed_while_the_replicas_were_cut_off() {
    let mut cluster = Cluster::running(3).await;
    let [leader, forgetful, other] = cluster.roles().await;
    sleep(Duration::from_secs(1)).await;
    let image = cluster.world.disk_image(forgetful);
    WITNESSES.into_iter().for_each(|name| cluster.world.isolate(name));
    sleep(Duration::from_secs(30)).await;
    cluster.push(leader, 1).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.kill(leader);
    cluster.kill(forgetful);
    cluster.world.heal();
    cluster.start_from(forgetful, image).await;
    sleep(Duration::from_secs(2)).await;
    cluster.assert_all_wait().await;
    cluster.start(leader).await;
    assert_eq!(cluster.read_soon(other).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn member_that_forgot_its_vote_does_not_acknowledge_the_deposed_leader() {
    let mut cluster = Cluster::running(3).await;
    let [deposed, ..] = cluster.roles::<3>().await;
    sleep(Duration::from_secs(1)).await;
    let images = cluster.controllers.iter().map(|name| (*name, cluster.world.disk_image(name)));
    let mut images: std::collections::BTreeMap<_, _> = images.collect();
    cluster.world.isolate(deposed);
    sleep(Duration::from_secs(2)).await;
    let [leader, forgetful] = {
        let [leader, x, y] = cluster.roles().await;
        [leader, if x == deposed { y } else { x }]
    };
    cluster.push(leader, 1).await.unwrap();
    cluster.kill(leader);
    cluster.kill(forgetful);
    cluster.world.heal();
    cluster.start_from(forgetful, images.remove(forgetful).unwrap()).await;
    cluster.assert_all_wait().await;
    cluster.start(leader).await;
    assert_eq!(cluster.read_soon(deposed).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn wiped_member_of_five_catches_up_from_the_leader_beside_a_dead_one() {
    let mut cluster = Cluster::running(5).await;
    let [leader, wiped, dead, ..] = cluster.roles::<5>().await;
    cluster.push(leader, 1).await.unwrap();
    cluster.kill(dead);
    cluster.start_from(wiped, DiskImage::default()).await;
    assert_eq!(cluster.read_soon(wiped).await, [1]);
    // It votes now: without it the rest are no majority.
    cluster.kill(leader);
    cluster.push(wiped, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn wiped_member_gets_a_snapshot_and_the_whole_cluster_restarts_from_snapshots() {
    let mut cluster = Cluster::running(3).await;
    let [leader, wiped, _] = cluster.roles().await;
    let numbers: Vec<u64> = (0..1200).collect();
    for number in &numbers {
        cluster.push(leader, *number).await.unwrap();
    }
    cluster.start_from(wiped, DiskImage::default()).await;
    assert_eq!(cluster.read_soon(wiped).await, numbers);
    cluster.controllers.clone().into_iter().for_each(|name| cluster.kill(name));
    cluster.start_all().await;
    assert_eq!(cluster.read_soon(wiped).await, numbers);
}

#[tokio::test(start_paused = true)]
async fn member_that_heard_from_everyone_keeps_the_highest_ballot_when_its_holder_dies() {
    let mut cluster = Cluster::running(3).await;
    let [deposed, ..] = cluster.roles::<3>().await;
    cluster.world.isolate(deposed);
    sleep(Duration::from_secs(2)).await;
    let [leader, x, y] = cluster.roles().await;
    let wiped = if x == deposed { y } else { x };
    cluster.push(leader, 1).await.unwrap();
    cluster.kill(leader);
    cluster.kill(wiped);
    cluster.world.heal();
    cluster.world.cut(leader, deposed);
    cluster.world.cut(deposed, leader);
    cluster.start_from(wiped, DiskImage::default()).await;
    sleep(Duration::from_secs(2)).await;

    // The leader's machine runs just long enough to give its account.
    cluster.start(leader).await;
    while cluster.members[wiped].charter().is_none() {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.kill(leader);
    cluster.assert_all_wait().await;
    cluster.world.heal();
    cluster.start(leader).await;
    assert_eq!(cluster.read_soon(deposed).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn log_that_is_deleted_to_make_room_on_a_full_disk_is_written_again_whole() {
    let mut cluster = Cluster::running(3).await;
    let [leader, full, other] = cluster.roles().await;
    cluster.push(leader, 1).await.unwrap();
    cluster.world.set_disk_full(full, true);
    cluster.push(leader, 2).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.members[full].trouble(), Some(Trouble::Disk));
    cluster.disks[full].set_aside("raft", "an operator deleted it").await.unwrap();
    cluster.world.set_disk_full(full, false);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.members[full].trouble(), None);

    // Only a disk that forgot nothing is admitted beside a dead member.
    cluster.kill(other);
    cluster.start(full).await;
    assert_eq!(cluster.read_soon(full).await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn member_that_dies_before_it_has_caught_up_is_still_vouched_for() {
    for life_ms in (0..1200).step_by(30) {
        let mut cluster = Cluster::running(3).await;
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(10), ..Conditions::default() });
        let [leader, _, lagging] = cluster.roles().await;
        cluster.push(leader, 1).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        cluster.kill(lagging);
        cluster.push(leader, 2).await.unwrap();
        // The controllers answer before the witnesses do.
        WITNESSES.into_iter().for_each(|name| cluster.world.isolate(name));
        cluster.start(lagging).await;
        cluster.world.set_disk_latency(lagging, Duration::from_millis(30));
        sleep(Duration::from_millis(150)).await;
        cluster.world.heal();
        sleep(Duration::from_millis(life_ms)).await;
        [lagging, leader].into_iter().for_each(|name| cluster.kill(name));
        cluster.start(lagging).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.read(lagging).await.ok(), Some(vec![1, 2]), "after a life of {life_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn witnesses_vouch_for_restored_members() {
    for has_backup in [true, false] {
        let mut cluster = Cluster::running(3).await;
        let backup = if has_backup { cluster.world.disk_image("a") } else { DiskImage::default() };
        for number in 0..5 {
            let leader = cluster.leader().await;
            cluster.push(leader, number).await.unwrap();
            cluster.kill(leader);
            sleep(Duration::from_secs(3)).await;
            cluster.start(leader).await;
            sleep(Duration::from_secs(3)).await;
        }
        cluster.restore(backup).await;
        let [leader, restarted, _] = cluster.roles().await;
        cluster.push(leader, 7).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        cluster.kill(leader);
        cluster.start(restarted).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(cluster.read(restarted).await.ok(), Some(vec![7]), "with a backup: {has_backup}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_a_history_that_a_restore_abandoned_catches_up_like_any_old_one() {
    // The larger number of entries leaves a snapshot.
    for abandoned in [3, 700] {
        let mut cluster = Cluster::running(3).await;
        cluster.push("a", 1).await.unwrap();
        cluster.read_soon("a").await;
        let monday = cluster.world.disk_image("a");
        for _ in 0..3 {
            let leader = cluster.leader().await;
            cluster.start(leader).await;
            cluster.read_soon(leader).await;
        }
        for _ in 0..abandoned {
            cluster.push("a", 2).await.unwrap();
        }
        cluster.read_soon("a").await;
        let tuesday = cluster.world.disk_image("a");

        cluster.restore(monday).await;
        cluster.read_soon("a").await;
        cluster.push("a", 3).await.unwrap();

        cluster.start_from("a", tuesday).await;
        sleep(Duration::from_secs(10)).await;
        cluster.push("a", 4).await.unwrap();
        cluster.start("a").await;
        for name in ["a", "b", "c"] {
            assert_eq!(cluster.read_soon(name).await, [1, 3, 4], "{name}, after {abandoned}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_does_not_put_an_abandoned_history_ahead_of_the_restored_one() {
    const YEAR_MS: i64 = 365 * 86_400_000;
    for wrong in ["a", "b", "c"] {
        let mut cluster = Cluster::running(3).await;
        cluster.push("a", 1).await.unwrap();
        cluster.read_soon("a").await;
        let monday = cluster.world.disk_image("a");
        ["a", "b", "c"].into_iter().chain(WITNESSES).for_each(|name| cluster.kill(name));
        cluster.world.step_clock(wrong, YEAR_MS);
        cluster.start_all().await;
        cluster.read_soon("a").await;
        cluster.push("a", 2).await.unwrap();
        cluster.read_soon("a").await;
        let tuesday = cluster.world.disk_image("a");

        ["a", "b", "c"].into_iter().chain(WITNESSES).for_each(|name| cluster.kill(name));
        cluster.world.step_clock(wrong, -YEAR_MS);
        sleep(Duration::from_secs(60)).await;
        cluster.restore(monday).await;
        cluster.read_soon("a").await;
        cluster.push("a", 3).await.unwrap();
        cluster.start_from("a", tuesday).await;
        sleep(Duration::from_secs(10)).await;
        for name in ["a", "b", "c"] {
            assert_eq!(cluster.read_soon(name).await, [1, 3], "{name}, with {wrong}'s clock ahead");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_is_late_for_a_whole_start_keeps_its_log_while_one_disk_alone_has_the_new_term() {
    for life_ms in (0..1500).step_by(20) {
        let mut cluster = Cluster::running(3).await;
        let [leader, late, lagging] = cluster.roles().await;
        cluster.kill(lagging);
        cluster.push(leader, 7).await.unwrap();
        [leader, late].into_iter().chain(WITNESSES).for_each(|name| cluster.kill(name));
        for name in WITNESSES.into_iter().chain([leader, lagging]) {
            cluster.start(name).await;
        }
        sleep(Duration::from_secs(2)).await;
        // It runs just long enough to give its account. The others then elect a leader, and are cut short.
        cluster.start(late).await;
        sleep(Duration::from_millis(200)).await;
        cluster.kill(late);
        cluster.world.set_disk_latency(lagging, Duration::from_millis(50));
        sleep(Duration::from_millis(life_ms)).await;
        [leader, lagging].into_iter().chain(WITNESSES).for_each(|name| cluster.kill(name));
        cluster.world.cut(leader, lagging);
        cluster.world.cut(lagging, leader);
        cluster.start_all().await;
        sleep(Duration::from_secs(2)).await;

        cluster.start_from(leader, DiskImage::default()).await;
        cluster.world.heal();
        assert_eq!(cluster.read_soon(late).await, [7], "after a life of {life_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn two_disks_from_before_a_whole_restart_do_not_wait_for_each_other() {
    let mut cluster = Cluster::running(3).await;
    let images = ["b", "c"].map(|name| (name, cluster.world.disk_image(name)));
    ["a", "b", "c"].into_iter().chain(WITNESSES).for_each(|name| cluster.kill(name));
    cluster.start_all().await;
    cluster.read_soon("a").await;
    cluster.push("a", 7).await.unwrap();
    cluster.read_soon("a").await;
    for (name, image) in images {
        cluster.start_from(name, image).await;
    }
    assert_eq!(cluster.read_soon("b").await, [7]);
}

#[tokio::test(start_paused = true)]
async fn members_that_are_mostly_empty_go_on_only_if_the_witnesses_show_that_nothing_is_lost() {
    for (has_lost, witnesses_restart) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::running(3).await;
        let backup = cluster.world.disk_image("a");
        cluster.push("a", 7).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let kept = if has_lost { backup } else { cluster.world.disk_image("a") };
        for (name, image) in [("a", kept), ("b", DiskImage::default()), ("c", DiskImage::default())] {
            cluster.kill(name);
            cluster.world.restore_disk(name, image);
        }
        WITNESSES.into_iter().filter(|_| witnesses_restart).for_each(|name| cluster.kill(name));
        cluster.start_all().await;
        if has_lost || witnesses_restart {
            cluster.assert_all_wait().await;
            assert_eq!(cluster.read("b").await, Err(Unavailable::Halted(Trouble::Undeclared)));
        } else {
            assert_eq!(cluster.read_soon("b").await, [7]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_waits_for_the_backup_that_it_names() {
    let mut cluster = Cluster::running(3).await;
    cluster.push("b", 7).await.unwrap();
    cluster.read_soon("b").await;
    let backup = cluster.world.disk_image("b");
    cluster.push("b", 8).await.unwrap();
    cluster.stop_all();
    cluster.world.restore_disk("b", DiskImage::default());
    cluster.world.declare_restore(Some("b"));
    cluster.start_all().await;
    cluster.assert_all_wait().await;
    assert_eq!(cluster.members["a"].trouble(), Some(Trouble::NoBackup));
    cluster.start_from("b", backup).await;
    assert_eq!(cluster.read_soon("a").await, [7]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_crashes_interrupt_still_ends_with_the_backup_and_nothing_later() {
    for (seed, size) in (0..60).zip([3, 5].into_iter().cycle()) {
        let (mut cluster, mut rng) = (Cluster::new(seed, size), StdRng::seed_from_u64(seed));
        cluster.start_all().await;
        cluster.read_soon("b").await;
        cluster.push("b", 7).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let backup = cluster.world.disk_image("b");
        cluster.push("b", 8).await.unwrap();
        cluster.stop_all();
        cluster.world.restore_disk("b", backup);
        cluster.world.declare_restore(Some("b"));
        for name in &cluster.controllers {
            cluster.world.set_disk_latency(name, Duration::from_millis(rng.random_range(0..100)));
        }
        for _ in 0..4 {
            cluster.start_all().await;
            sleep(Duration::from_millis(rng.random_range(400..1500))).await;
            let nodes = WITNESSES.into_iter().chain(cluster.controllers.clone());
            nodes.filter(|_| rng.random()).for_each(|name| cluster.kill(name));
        }
        cluster.start_all().await;
        for name in &cluster.controllers {
            assert_eq!(cluster.read_soon(name).await, [7], "{name}, with seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_names_no_backup_goes_on_from_the_longest_log_of_the_latest_lineage() {
    let mut cluster = Cluster::running(3).await;
    let first = cluster.world.disk_image("a");
    cluster.restore(first.clone()).await;
    cluster.read_soon("a").await;
    for _ in 0..20 {
        cluster.push("a", 1).await.unwrap();
    }
    let abandoned = cluster.world.disk_image("a");
    cluster.restore(first.clone()).await;
    cluster.read_soon("a").await;
    let lagging = cluster.world.disk_image("a");
    cluster.start_from("b", DiskImage::default()).await;
    cluster.read_soon("b").await;
    cluster.push("b", 2).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.stop_all();
    cluster.world.restore_disk("a", lagging);
    cluster.world.restore_disk("c", abandoned);
    cluster.world.declare_restore(None);
    cluster.start_all().await;
    assert_eq!(cluster.read("c").await, Err(Unavailable::Halted(Trouble::RivalBackups)));
    cluster.start_from("c", first).await;
    assert_eq!(cluster.read_soon("c").await, [2]);
}

/// Each machine has a controller and a witness. The first hears nothing of the others for ten seconds. Then the second's
/// nodes start on the disk that they had before, and the third stays away. Returns the first and the third controller.
async fn second_machine_returns(cluster: &mut Cluster, commits_meanwhile: bool) -> [&'static str; 2] {
    let [third, second, first] = cluster.roles().await;
    cluster.push(third, 1).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let image = cluster.world.disk_image(second);
    [first, WITNESSES[0]].into_iter().for_each(|name| cluster.world.isolate(name));
    if commits_meanwhile {
        cluster.push(third, 2).await.unwrap();
    }
    [second, WITNESSES[1], third, WITNESSES[2]].into_iter().for_each(|name| cluster.kill(name));
    sleep(Duration::from_secs(10)).await;
    cluster.world.heal();
    cluster.start(WITNESSES[1]).await;
    cluster.start_from(second, image).await;
    [first, third]
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_returns_on_an_old_copy_waits_for_the_one_that_it_committed_with() {
    let mut cluster = Cluster::running(3).await;
    let [first, third] = second_machine_returns(&mut cluster, true).await;
    cluster.assert_all_wait().await;
    cluster.start(third).await;
    assert_eq!(cluster.read_soon(first).await, [1, 2]);
}

/// Neither machine can tell this from the case above.
#[tokio::test(start_paused = true)]
async fn a_machine_that_crashes_as_another_dies_waits_for_that_one_too() {
    let mut cluster = Cluster::running(3).await;
    let [first, third] = second_machine_returns(&mut cluster, false).await;
    cluster.assert_all_wait().await;
    cluster.start(third).await;
    assert_eq!(cluster.read_soon(first).await, [1]);
}
