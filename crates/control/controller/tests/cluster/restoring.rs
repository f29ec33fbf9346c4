//! Controllers that are restored from a backup, among nodes that remember what came after it.

use std::time::Duration;

use floodwall_controller::{Actor, Base, Deed, Files, Route};
use floodwall_fakes::DiskImage;
use floodwall_model::{ClassSet, Plan};
use floodwall_rules::{Block, Command, Withdrawal};
use tokio::time::sleep;

use crate::harness::{CONTROLLERS, Cluster, EDGE, REPLICAS, host, plan};

async fn block(cluster: &Cluster, last: u8) -> floodwall_model::RuleId {
    let block = Block::new(host(last), ClassSet::ALL, None, "operator");
    cluster.controllers["c0"].command(Command::Block(block)).await.unwrap().unwrap().id().clone()
}

async fn block_and_withdraw(cluster: &Cluster, last: u8) {
    let (by, comment) = Default::default();
    let withdrawal =
        Withdrawal { id: block(cluster, last).await, suppress_seconds: 0, revision: None, by, comment };
    cluster.controllers["c0"].command(Command::Withdraw(withdrawal)).await.unwrap();
}

async fn force(cluster: &Cluster, plan: Plan) {
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "reload", "");
    let files = Files { base: Base::Any, ..plan.into() };
    cluster.controllers["c0"].reload(deed, files, Route::Forced).await.unwrap();
}

async fn assert_all_follow(cluster: &Cluster, what: &str) {
    let rules = cluster.rules("c0").await.unwrap();
    assert_eq!(cluster.filters(), rules, "the edge, {what}");
    for replica in REPLICAS {
        let (plan, set) = cluster.held.lock().unwrap()[replica].clone();
        let held = set.unwrap().filters.values().map(|it| (it.target, it.rule_id.clone())).collect();
        assert_eq!(rules, held, "{replica}, {what}");
        let newest = cluster.controllers["c0"].plans().unwrap().newest().clone();
        assert_eq!(
            (plan.version, plan.customers.rows()),
            (newest.version, newest.customers.rows()),
            "{replica}, {what}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn between_a_backup_and_its_restore_a_name_has_its_own_customers_minutes_and_no_others() {
    let mut cluster = Cluster::running(1).await;
    let at_replica = |cluster: &Cluster| cluster.held.lock().unwrap()[REPLICAS[0]].0.customers.id_of("acme");
    let (backup, own) = (cluster.world.disk_image(cluster.roles()[0]), at_replica(&cluster));
    for name in ["bolt", "acme"] {
        force(&cluster, plan(name)).await;
        sleep(Duration::from_secs(10)).await;
    }
    let (lost, namesake) = (cluster.world.now().epoch(), at_replica(&cluster));
    cluster.restore(backup).await;
    cluster.controllers["c0"].catch_up().await.unwrap();
    let held = cluster.controllers["c0"].holding_of("acme");
    assert_eq!([own, namesake].map(|id| held.has_minute(lost, &[id].into())), [true, false]);
    assert_eq!([lost - 1, cluster.world.now().epoch()].map(|it| held.has_window(it)), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn replicas_take_the_restored_rules_though_no_edge_remembers_the_lost_ones() {
    let mut cluster = Cluster::running(1).await;
    block(&cluster, 1).await;
    let backup = cluster.world.disk_image(cluster.roles()[0]);
    block_and_withdraw(&cluster, 2).await;
    block(&cluster, 3).await;
    sleep(Duration::from_secs(1)).await;
    cluster.world.restore_disk(EDGE, DiskImage::default());
    cluster.restore(backup).await;
    cluster.start(EDGE).await;
    sleep(Duration::from_secs(2)).await;
    assert_all_follow(&cluster, "after the restore").await;
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_kept_a_filter_which_the_restored_plan_forbids_takes_the_restored_rules() {
    let mut cluster = Cluster::running(1).await;
    let mut sparing = plan("acme");
    sparing.policy.never_block = vec![host(3)].into();
    force(&cluster, sparing).await;
    let backup = cluster.world.disk_image(cluster.roles()[0]);
    force(&cluster, plan("acme")).await;
    block(&cluster, 3).await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill(EDGE);
    REPLICAS.into_iter().for_each(|name| cluster.kill(name));
    cluster.restore(backup).await;
    for name in REPLICAS.into_iter().chain([EDGE]) {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(2)).await;
    block(&cluster, 4).await;
    sleep(Duration::from_secs(2)).await;
    assert_all_follow(&cluster, "after the restore").await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_were_out_of_reach_follow_whatever_numbers_the_new_history_has_come_to() {
    for (rules_since, plans_since) in [(0, 0), (1, 1), (2, 1), (3, 1), (2, 2)] {
        let mut cluster = Cluster::running(1).await;
        let backup = cluster.world.disk_image(cluster.roles()[0]);
        force(&cluster, plan("bolt")).await;
        block(&cluster, 1).await;
        block(&cluster, 2).await;
        sleep(Duration::from_secs(5)).await;
        REPLICAS.into_iter().chain([EDGE]).for_each(|name| cluster.world.isolate(name));
        cluster.restore(backup).await;
        for number in 0..plans_since {
            force(&cluster, plan(&format!("customer {number}"))).await;
        }
        for last in 0..rules_since {
            block(&cluster, 10 + last).await;
        }
        cluster.world.heal();
        sleep(Duration::from_secs(10)).await;
        assert_all_follow(&cluster, &format!("{rules_since} rules and {plans_since} plans on")).await;
    }
}

fn without_the_edge() -> Plan {
    let mut plan = plan("acme");
    plan.members.retain(|member| *member.name != *EDGE);
    plan
}

/// The edge runs, and no plan has listed it.
async fn without_an_edge_so_far() -> Cluster {
    let mut cluster = Cluster::running(1).await;
    cluster.files.values_mut().for_each(|files| *files = without_the_edge().into());
    let nodes = || REPLICAS.into_iter().chain([EDGE]);
    for name in nodes() {
        cluster.kill(name);
        cluster.world.restore_disk(name, DiskImage::default());
    }
    cluster.restore(DiskImage::default()).await;
    for name in nodes() {
        cluster.start(name).await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_was_added_since_the_backup_is_cleared_until_it_is_added_again() {
    let mut cluster = without_an_edge_so_far().await;
    let nodes = || REPLICAS.into_iter().chain([EDGE]);
    let backup = cluster.world.disk_image(cluster.roles()[0]);
    force(&cluster, plan("acme")).await;
    block(&cluster, 1).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.filters().len(), 1);

    nodes().for_each(|name| cluster.kill(name));
    cluster.restore(backup).await;
    for name in nodes() {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.filters(), [].into());

    force(&cluster, plan("acme")).await;
    block(&cluster, 2).await;
    sleep(Duration::from_secs(10)).await;
    assert_all_follow(&cluster, "once it is a member again").await;
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_is_behind_or_cut_off_does_not_clear_an_edge_that_was_added_meanwhile() {
    let mut cluster = without_an_edge_so_far().await;
    let [leader, other, behind] = cluster.roles();
    [leader, other].into_iter().for_each(|name| cluster.world.cut(name, behind));
    let controller = &cluster.controllers[leader];
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None, key: None }, "reload", "");
    controller.reload(deed, Files { base: Base::Any, ..plan("acme").into() }, Route::Forced).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    cluster.flood(host(1));
    sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.filters().len(), 1);
    [leader, other].into_iter().for_each(|name| cluster.kill(name));
    cluster.assert_filters_stay(20).await;
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_has_just_started_waits_for_the_nodes_before_it_calls_any_down() {
    let mut cluster = Cluster::running(1).await;
    cluster.kill(EDGE);
    cluster.start("c0").await;
    let controller = &cluster.controllers["c0"];
    assert_eq!(controller.roster().nodes().len(), 1);
    controller.await_roster().await;
    assert_eq!(controller.roster().nodes().len(), CONTROLLERS.len() + REPLICAS.len());
}

#[tokio::test(start_paused = true)]
async fn an_alert_after_a_restore_has_an_id_that_the_abandoned_history_did_not_use() {
    let mut cluster = Cluster::running(1).await;
    cluster.controllers["c0"].command(Command::Pause(true)).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let (backup, mut ids) = (cluster.world.disk_image("c0"), Vec::new());
    for victim in [host(1), host(2)] {
        cluster.restore(backup.clone()).await;
        cluster.flood(victim);
        sleep(Duration::from_secs(2)).await;
        ids.push(cluster.controllers["c0"].peek(|ledger| ledger.alert(victim).unwrap().id().clone()));
    }
    assert_ne!(ids[0], ids[1]);
}

#[tokio::test(start_paused = true)]
async fn no_plan_number_rule_id_or_event_number_comes_again_after_a_restore() {
    let mut cluster = Cluster::running(1).await;
    let (backup, mut used) = (cluster.world.disk_image("c0"), std::collections::BTreeSet::new());
    for next in [backup.clone(), backup, DiskImage::default(), DiskImage::default(), DiskImage::default()] {
        force(&cluster, plan("bolt")).await;
        let id = block(&cluster, 1).await;
        let controller = &cluster.controllers["c0"];
        controller.catch_up().await.unwrap();
        let (plan, event) = (controller.registry(|it| it.version()), controller.peek(|it| it.last_event()));
        for name in [format!("rule {id}"), format!("plan {plan}"), format!("event {event}")] {
            assert!(used.insert(name.clone()), "{name} has come again");
        }
        // No node is left to remember any of them.
        REPLICAS
            .into_iter()
            .chain([EDGE])
            .for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
        cluster.restore(next).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_edge_keeps_its_filters_until_the_restored_controllers_serve() {
    let mut cluster = Cluster::running(1).await;
    block(&cluster, 1).await;
    sleep(Duration::from_secs(1)).await;
    let backup = cluster.world.disk_image("c1");
    block(&cluster, 2).await;
    sleep(Duration::from_secs(5)).await;
    CONTROLLERS.into_iter().for_each(|name| cluster.kill(name));
    cluster.world.restore_disk("c1", backup);
    cluster.world.declare_restore(Some("c1"));
    for name in REPLICAS.into_iter().chain([EDGE, "c0", "c2"]) {
        cluster.start(name).await;
    }
    assert_eq!(cluster.filters().len(), 2);
    cluster.assert_filters_stay(20).await;
    cluster.start("c1").await;
    for _ in 0..800 {
        sleep(Duration::from_millis(10)).await;
        assert!(cluster.filters().contains_key(&host(1)));
    }
    assert_eq!(cluster.filters().len(), 1);
    assert_all_follow(&cluster, "after the restore").await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_nobody_declared_asks_for_the_command_and_changes_no_edge() {
    for (restored, others_restart) in
        [0, 1, 2, 3].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let mut cluster = Cluster::running(1).await;
        let backups = CONTROLLERS.map(|name| cluster.world.disk_image(name));
        block(&cluster, 1).await;
        sleep(Duration::from_secs(5)).await;
        for (place, (name, backup)) in CONTROLLERS.into_iter().zip(backups).enumerate() {
            cluster.world.restore_disk(name, if place < restored { backup } else { DiskImage::default() });
        }
        for name in REPLICAS.into_iter().chain([EDGE]).filter(|_| others_restart) {
            cluster.start(name).await;
        }
        cluster.restart_controllers().await;
        for name in CONTROLLERS {
            let answer = cluster.rules(name).await.map_err(|error| error.to_string());
            assert!(
                answer.as_ref().is_err_and(|why| why.contains("floodwall restore")),
                "{restored} restored: {answer:?}"
            );
        }
        assert_eq!(cluster.filters().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn one_node_that_claims_to_be_ahead_is_named_and_stops_nothing() {
    let other = Cluster::running(2).await;
    force(&other, plan("bolt")).await;
    sleep(Duration::from_secs(1)).await;
    let mut cluster = Cluster::running(1).await;
    cluster.world.restore_disk("a0", other.world.disk_image("a0"));
    cluster.start("a0").await;
    sleep(Duration::from_secs(2)).await;
    block(&cluster, 1).await;
    assert_eq!(cluster.controllers["c0"].nodes_ahead(), ["a0".into()]);
}

#[tokio::test(start_paused = true)]
async fn one_declaration_does_not_serve_for_a_second_restore() {
    let mut cluster = Cluster::running(1).await;
    let backup = cluster.world.disk_image("c0");
    cluster.restore(backup.clone()).await;
    REPLICAS.into_iter().for_each(|name| cluster.kill(name));
    CONTROLLERS.into_iter().for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
    cluster.world.restore_disk("c0", backup);
    cluster.restart_controllers().await;
    for name in REPLICAS {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(2)).await;
    assert!(cluster.rules("c0").await.unwrap_err().to_string().contains("floodwall restore"));
}
