use std::time::Duration;

use floodwall_controller::{Error, Files};
use floodwall_model::Plan;
use floodwall_node::memory::DiskImage;
use tokio::time::sleep;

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
