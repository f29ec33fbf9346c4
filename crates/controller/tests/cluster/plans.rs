use std::time::Duration;

use floodwall_controller::{Error, Files};
use floodwall_model::Plan;
use floodwall_node::memory::{Conditions, DiskImage};
use tokio::time::{sleep, timeout};

use crate::harness::{CONTROLLERS, Cluster, EDGE, plan};

/// Writes files on a controller's machine.
fn write(cluster: &mut Cluster, controller: &'static str, plan: Plan) {
    cluster.files.insert(controller, Files { plan, written_at: cluster.world.now() });
}

/// Checks the newest plan on every controller, and at the edge.
#[track_caller]
fn assert_plan(cluster: &Cluster, version: u64, customer: &str) {
    for handle in cluster.controllers.values() {
        let plans = handle.plans().unwrap();
        assert_eq!(
            (plans.newest().version, &*plans.newest().customers.rows()[0].customer),
            (version, customer)
        );
        assert_eq!(handle.roster().get(EDGE).unwrap().plan, Some(version));
    }
}

async fn reloaded_to_bolt() -> Cluster {
    let cluster = Cluster::running(1).await;
    cluster.controllers[cluster.roles()[1]].reload(plan("bolt")).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn reload_reaches_every_node_before_it_takes_effect_and_a_repeat_changes_nothing() {
    let cluster = Cluster::running(1).await;
    let follower = &cluster.controllers[cluster.roles()[1]];
    let reloaded = follower.reload(plan("bolt")).await.unwrap();
    sleep(Duration::from_millis(1500)).await;
    assert!(reloaded.changed && reloaded.from > cluster.world.now().epoch());
    assert_plan(&cluster, 2, "bolt");
    let again = follower.reload(plan("bolt")).await.unwrap();
    assert_eq!((again.version, again.changed), (2, false));
}

#[tokio::test(start_paused = true)]
async fn reload_that_drops_a_controller_or_a_witness_is_refused() {
    let cluster = Cluster::running(1).await;
    for dropped in ["c2", "a1"] {
        let mut plan = plan("bolt");
        plan.members.retain(|member| &*member.name != dropped);
        let refusal = cluster.controllers["c0"].reload(plan).await;
        assert!(matches!(refusal, Err(Error::Plan(why)) if why.contains(dropped)));
    }
    assert_plan(&cluster, 1, "acme");
}

#[tokio::test(start_paused = true)]
async fn reload_from_before_a_shard_was_added_does_not_take_the_shard_away() {
    let cluster = Cluster::running(1).await;
    let controller = &cluster.controllers["c0"];
    controller.reload(Plan { shards: 2, ..plan("bolt") }).await.unwrap();
    let refusal = controller.reload(plan("acme")).await;
    assert!(matches!(refusal, Err(Error::Plan(why)) if why.contains("2 shards")));
    sleep(Duration::from_millis(1500)).await;
    assert_plan(&cluster, 2, "bolt");
}

#[tokio::test(start_paused = true)]
async fn files_edited_while_stopped_take_effect_even_if_they_undo_a_reload() {
    let mut cluster = reloaded_to_bolt().await;
    for (version, customer) in [(3, "acme"), (4, "cirrus")] {
        CONTROLLERS.into_iter().for_each(|name| write(&mut cluster, name, plan(customer)));
        cluster.restart_controllers().await;
        assert_plan(&cluster, version, customer);
    }
}

#[tokio::test(start_paused = true)]
async fn restart_of_every_controller_with_its_old_files_keeps_the_reload() {
    let mut cluster = reloaded_to_bolt().await;
    cluster.restart_controllers().await;
    assert_plan(&cluster, 2, "bolt");
}

#[tokio::test(start_paused = true)]
async fn new_machine_with_a_fresh_copy_of_old_files_keeps_the_reload() {
    let mut cluster = reloaded_to_bolt().await;
    cluster.world.restore_disk("c1", DiskImage::default());
    write(&mut cluster, "c1", plan("acme"));
    cluster.start("c1").await;
    sleep(Duration::from_secs(8)).await;
    assert_plan(&cluster, 2, "bolt");
    cluster.restart_controllers().await;
    assert_plan(&cluster, 2, "bolt");
}

#[tokio::test(start_paused = true)]
async fn controllers_that_lost_every_disk_replace_the_plan_that_nodes_hold() {
    let mut cluster = reloaded_to_bolt().await;
    CONTROLLERS.into_iter().for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
    cluster.restart_controllers().await;
    assert_plan(&cluster, 3, "acme");
}

#[tokio::test(start_paused = true)]
async fn large_reloads_do_not_pile_up_in_the_log() {
    let mut cluster = Cluster::running(1).await;
    let [leader, _, absent] = cluster.roles();
    cluster.kill(absent);
    let name = |letter: char| letter.to_string().repeat(1 << 20);
    for letter in 'a'..='t' {
        cluster.controllers[leader].reload(plan(&name(letter))).await.unwrap();
        sleep(Duration::from_secs(100)).await;
    }
    let metrics = cluster.monitors[leader].metrics();
    let bytes = metrics.lines().find_map(|line| line.strip_prefix("floodwall_controller_log_bytes "));
    assert!(bytes.unwrap().parse::<usize>().unwrap() < 5 << 20, "{bytes:?}");
    cluster.start(absent).await;
    sleep(Duration::from_secs(5)).await;
    assert_plan(&cluster, 21, &name('t'));
}

#[tokio::test(start_paused = true)]
async fn reloading_older_files_does_not_bring_a_revoked_key_back() {
    let (cluster, mut replaced) = (Cluster::running(1).await, plan("acme"));
    let controller = &cluster.controllers["c0"];
    replaced.members[4].key_generation = 2;
    controller.reload(replaced.clone()).await.unwrap();
    controller.reload(plan("acme")).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(controller.plans().unwrap().newest().members, replaced.members);
}

#[tokio::test(start_paused = true)]
async fn reload_reaches_every_node_in_time_whenever_the_leader_loses_power_during_it() {
    let mut interrupted = 0;
    for (seed, after_ms) in (0..400).step_by(20).enumerate() {
        let mut cluster = Cluster::running(seed as u64).await;
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(40), ..Conditions::default() });
        sleep(Duration::from_millis(1400)).await;
        let [leader, follower, _] = cluster.roles();
        let follower = cluster.controllers[follower].clone();
        let asked = follower.clone();
        let reload = tokio::spawn(async move { asked.reload(plan("bolt")).await });
        sleep(Duration::from_millis(after_ms)).await;
        cluster.world.isolate(leader);
        cluster.kill(leader);
        let edge_has_it = || follower.roster().get(EDGE).unwrap().plan == Some(2);
        let wait = async {
            while !edge_has_it() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        if timeout(Duration::from_secs(10), wait).await.is_ok() {
            let from = follower.plans().unwrap().newest().from;
            assert!(cluster.world.now().epoch() < from, "the leader died after {after_ms} ms");
            interrupted += u32::from(reload.await.unwrap().is_err());
        }
    }
    assert!(interrupted > 0);
}

#[tokio::test(start_paused = true)]
async fn controller_that_restarts_during_a_reload_does_not_wait_for_it_to_serve() {
    let mut cluster = Cluster::running(1).await;
    let [leader, _, restarted] = cluster.roles();
    cluster.controllers[leader].reload(plan("bolt")).await.unwrap();
    cluster.start(restarted).await;
    sleep(Duration::from_millis(1500)).await;
    assert!(cluster.monitors[restarted].is_ready());
}

#[tokio::test(start_paused = true)]
async fn controllers_that_start_with_edited_files_serve_once_those_are_in_effect() {
    let mut cluster = Cluster::running(1).await;
    CONTROLLERS.into_iter().for_each(|name| write(&mut cluster, name, plan("bolt")));
    for name in CONTROLLERS {
        cluster.start(name).await;
    }
    let first_ready = async {
        while !cluster.monitors.iter().any(|(name, monitor)| CONTROLLERS.contains(name) && monitor.is_ready())
        {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(8), first_ready).await.unwrap();
    assert_eq!(cluster.controllers["c0"].plans().unwrap().at(cluster.world.now().epoch()).version, 2);
}
