//! A majority that can elect no leader, and whose best informed controller has missed a reload.

use std::time::Duration;

use floodwall_controller::{Actor, Base, Deed, Files, Handle, Route};
use floodwall_fakes::DiskImage;
use floodwall_model::{ClassSet, Plan};
use floodwall_rules::{Block, Command, Withdrawal};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, EDGE, REPLICAS, host, plan};

async fn force(controller: &Handle, plan: Plan) {
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "reload", "");
    controller.reload(deed, Files { base: Base::Any, ..plan.into() }, Route::Forced).await.unwrap();
    sleep(Duration::from_secs(1)).await;
}

async fn after_missing(restarts: bool, changes: impl AsyncFnOnce(&Handle)) -> Cluster {
    let mut cluster = Cluster::running(1).await;
    miss(&mut cluster, restarts, changes).await;
    cluster
}

/// One controller misses some changes. Then another loses its disk, and the third stops.
async fn miss(cluster: &mut Cluster, restarts: bool, changes: impl AsyncFnOnce(&Handle)) {
    let [leader, wiped, behind] = cluster.roles();
    cluster.world.isolate(behind);
    changes(&cluster.controllers[leader]).await;
    sleep(Duration::from_secs(10)).await;
    [leader, wiped].into_iter().for_each(|name| cluster.kill(name));
    cluster.world.restore_disk(wiped, DiskImage::default());
    cluster.world.heal();
    for name in [wiped].into_iter().chain(restarts.then_some(behind)) {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.controllers.values().all(|controller| controller.leader().is_none()));
}

async fn is_blocked(cluster: &Cluster, last: u8) -> bool {
    cluster.flood(host(last));
    sleep(Duration::from_secs(1)).await;
    cluster.filters().contains_key(&host(last))
}

#[tokio::test(start_paused = true)]
async fn floods_are_blocked_by_the_missed_plans_except_where_a_missed_withdrawal_forbids_it() {
    for restarts in [false, true] {
        let cluster = after_missing(restarts, async |leader| {
            let block = Block::new(host(3), ClassSet::ALL, None, "operator");
            let id = leader.command(Command::Block(block)).await.unwrap().unwrap().id().clone();
            let (by, comment) = Default::default();
            let withdrawal = Withdrawal { id, suppress_seconds: 600, revision: None, by, comment };
            leader.command(Command::Withdraw(withdrawal)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            force(leader, plan("bolt")).await;
            let mut sparing = plan("bolt");
            sparing.policy.never_block = vec![host(2)].into();
            force(leader, sparing).await;
        })
        .await;
        assert!(is_blocked(&cluster, 1).await, "restarts: {restarts}");
        assert!(!is_blocked(&cluster, 2).await && !is_blocked(&cluster, 3).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_missed_plan_that_only_alerts_blocks_nothing() {
    let mut alerting = plan("acme");
    alerting.policy.alert_only = true;
    let cluster = after_missing(true, async |leader| force(leader, alerting).await).await;
    assert!(!is_blocked(&cluster, 1).await);
}

#[tokio::test(start_paused = true)]
async fn a_missed_plan_does_not_excuse_a_missed_pause() {
    for only_moves_rows in [false, true] {
        let cluster = after_missing(true, async |leader| {
            leader.command(Command::Pause(true)).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            match only_moves_rows {
                true => drop(leader.move_rows(1, Vec::new()).await.unwrap()),
                false => force(leader, plan("bolt")).await,
            }
        })
        .await;
        assert!(!is_blocked(&cluster, 1).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_edge_with_an_empty_disk_takes_no_filter_from_a_controller_that_missed_a_pause() {
    let pause = async |leader: &Handle| drop(leader.command(Command::Pause(true)).await.unwrap());
    let mut cluster = after_missing(true, pause).await;
    cluster.kill(EDGE);
    cluster.world.restore_disk(EDGE, DiskImage::default());
    // It starts only once it has a plan.
    _ = timeout(Duration::from_secs(5), cluster.start(EDGE)).await;
    sleep(Duration::from_secs(5)).await;
    assert!(!is_blocked(&cluster, 1).await);
}

#[tokio::test(start_paused = true)]
async fn one_replicas_word_gives_a_controller_no_plan() {
    let mut cluster = after_missing(false, async |leader| force(leader, plan("bolt")).await).await;
    REPLICAS[1..].iter().for_each(|name| cluster.kill(name));
    for name in Vec::from_iter(cluster.controllers.keys().copied()) {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(5)).await;
    assert!(!is_blocked(&cluster, 1).await);
    cluster.start(REPLICAS[1]).await;
    sleep(Duration::from_secs(5)).await;
    assert!(is_blocked(&cluster, 1).await, "a replica that starts on its cache has the plan too");
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_has_restarted_takes_filters_from_a_controller_that_missed_a_plan() {
    let mut cluster = after_missing(false, async |leader| force(leader, plan("bolt")).await).await;
    assert!(is_blocked(&cluster, 1).await);
    cluster.start(EDGE).await;
    sleep(Duration::from_secs(5)).await;
    assert!(is_blocked(&cluster, 2).await, "the flood passes");
}

#[tokio::test(start_paused = true)]
async fn a_flood_on_a_target_whose_rules_end_was_missed_is_blocked_under_its_final_id() {
    for restarts in [false, true] {
        let mut cluster = Cluster::running(1).await;
        assert!(is_blocked(&cluster, 1).await);
        let (id, [leader, ..]) = (cluster.filters()[&host(1)].clone(), cluster.roles());
        let (by, comment) = Default::default();
        let withdrawal = Command::Withdraw(Withdrawal {
            id: id.clone(),
            suppress_seconds: 0,
            revision: None,
            by,
            comment,
        });
        miss(&mut cluster, restarts, async |leader| drop(leader.command(withdrawal).await.unwrap())).await;
        assert_eq!(cluster.filters(), [].into());
        assert!(is_blocked(&cluster, 1).await, "restarts: {restarts}");
        let ahead = cluster.filters();
        assert_ne!(ahead[&host(1)], id);
        cluster.start(leader).await;
        cluster.assert_filters_stay(10).await;
        assert_eq!(cluster.rules(leader).await.unwrap(), ahead);
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_that_has_the_controllers_own_plan_is_enough_for_an_edge_with_an_empty_disk() {
    let mut cluster = after_missing(true, async |_| {}).await;
    REPLICAS[1..].iter().chain(&[EDGE]).for_each(|name| cluster.kill(name));
    cluster.world.restore_disk(EDGE, DiskImage::default());
    cluster.start(EDGE).await;
    sleep(Duration::from_secs(2)).await;
    assert!(is_blocked(&cluster, 1).await);
}
