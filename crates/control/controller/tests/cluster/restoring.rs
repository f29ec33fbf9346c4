//! Controllers that are restored from a backup, among nodes that remember what came after it.

use std::time::Duration;

use floodwall_controller::{Actor, Base, Deed, Files, Revocation, Route};
use floodwall_fakes::DiskImage;
use floodwall_model::{ClassSet, Plan, Role};
use floodwall_rules::{Block, Command, SealKey, Withdrawal};
use floodwall_wire::Message;
use floodwall_wire::link::ToController;
use tokio::time::sleep;

use crate::harness::{CONTROLLERS, Cluster, EDGE, REPLICAS, host, plan};

async fn block(cluster: &Cluster, last: u8) -> floodwall_model::RuleId {
    let (by, comment) = Default::default();
    let block = Block { target: host(last), classes: ClassSet::ALL, action: None, by, comment };
    cluster.controllers["c0"].command(Command::Block(block)).await.unwrap().unwrap().id().clone()
}

async fn block_and_withdraw(cluster: &Cluster, last: u8) {
    let (by, comment) = Default::default();
    let withdrawal = Withdrawal { id: block(cluster, last).await, suppress_seconds: 0, by, comment };
    cluster.controllers["c0"].command(Command::Withdraw(withdrawal)).await.unwrap();
}

async fn force(cluster: &Cluster, plan: Plan) {
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None }, "reload", "");
    let files = Files { base: Base::Any, ..plan.into() };
    cluster.controllers["c0"].reload(deed, files, Route::Forced).await.unwrap();
}

async fn restore(cluster: &mut Cluster, backup: DiskImage) {
    CONTROLLERS.into_iter().for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
    cluster.world.restore_disk("c0", backup);
    cluster.restart_controllers().await;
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
async fn replicas_that_ran_on_take_the_restored_rules_though_no_edge_remembers_the_lost_ones() {
    let mut cluster = Cluster::running(1).await;
    block(&cluster, 1).await;
    let backup = cluster.world.disk_image(cluster.roles()[0]);
    block_and_withdraw(&cluster, 2).await;
    block(&cluster, 3).await;
    sleep(Duration::from_secs(1)).await;
    cluster.world.restore_disk(EDGE, DiskImage::default());
    restore(&mut cluster, backup).await;
    cluster.start(EDGE).await;
    sleep(Duration::from_secs(2)).await;
    assert_all_follow(&cluster, "after the restore").await;
}

#[tokio::test(start_paused = true)]
async fn an_edge_that_kept_a_filter_which_the_restored_plan_forbids_takes_the_restored_rules() {
    let mut cluster = Cluster::running(1).await;
    let mut sparing = plan("acme");
    sparing.policy.never_block = vec![host(3)];
    force(&cluster, sparing).await;
    let backup = cluster.world.disk_image(cluster.roles()[0]);
    force(&cluster, plan("acme")).await;
    block(&cluster, 3).await;
    sleep(Duration::from_secs(5)).await;
    cluster.kill(EDGE);
    REPLICAS.into_iter().for_each(|name| cluster.kill(name));
    restore(&mut cluster, backup).await;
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
        restore(&mut cluster, backup).await;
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

fn lost_targets(cluster: &Cluster) -> Vec<ipnet::IpNet> {
    cluster.controllers.values().flat_map(|controller| controller.lost_targets(0)).collect()
}

#[tokio::test(start_paused = true)]
async fn an_edge_names_the_rules_that_a_restore_has_lost() {
    for (restores_all, edge_is_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::running(1).await;
        block(&cluster, 1).await;
        sleep(Duration::from_secs(1)).await;
        let backups = CONTROLLERS.map(|name| (name, cluster.world.disk_image(name)));
        block(&cluster, 2).await;
        sleep(Duration::from_secs(3)).await;
        if edge_is_late {
            cluster.kill(EDGE);
        }
        for (name, backup) in backups {
            cluster.kill(name);
            let is_restored = restores_all || name == "c1";
            cluster.world.restore_disk(name, if is_restored { backup } else { DiskImage::default() });
        }
        cluster.restart_controllers().await;
        if edge_is_late {
            cluster.start(EDGE).await;
            sleep(Duration::from_secs(3)).await;
        }
        assert_eq!(lost_targets(&cluster), [host(2)], "{restores_all} {edge_is_late}");
        assert_eq!(cluster.controllers["c1"].refills_most(), !restores_all);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_ended_while_its_edge_was_away_is_not_lost() {
    for emptied in [&[][..], &["c2"], &["c1", "c2"]] {
        let mut cluster = Cluster::running(1).await;
        let (id, (by, comment)) = (block(&cluster, 1).await, Default::default());
        sleep(Duration::from_secs(3)).await;
        cluster.kill(EDGE);
        let withdrawal = Withdrawal { id, suppress_seconds: 0, by, comment };
        cluster.controllers["c0"].command(Command::Withdraw(withdrawal)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        emptied.iter().for_each(|name| cluster.world.restore_disk(name, DiskImage::default()));
        cluster.restart_controllers().await;
        cluster.start(EDGE).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!((lost_targets(&cluster), cluster.filters()), Default::default());
        assert_eq!(cluster.controllers.values().any(|it| it.refills_most()), emptied.len() == 2);
    }
}

/// Whether the plan that a replica goes by refuses the edge's first key. The fake network takes any.
fn is_first_key_revoked(cluster: &Cluster) -> bool {
    let (plan, _) = &cluster.held.lock().unwrap()[REPLICAS[0]];
    plan.members.iter().any(|member| *member.name == *EDGE && member.key_generation > 0)
}

fn without_the_edge() -> Plan {
    let mut plan = plan("acme");
    plan.members.retain(|member| *member.name != *EDGE);
    plan
}

#[tokio::test(start_paused = true)]
async fn the_key_of_a_node_that_was_retired_since_the_backup_stays_revoked() {
    let mut cluster = Cluster::running(1).await;
    let backup = cluster.world.disk_image(cluster.roles()[0]);
    force(&cluster, without_the_edge()).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill(EDGE);
    REPLICAS.into_iter().for_each(|name| cluster.kill(name));
    restore(&mut cluster, backup).await;
    for name in [REPLICAS[0], EDGE] {
        cluster.start(name).await;
    }
    sleep(Duration::from_secs(3)).await;
    assert!(is_first_key_revoked(&cluster));

    force(&cluster, plan("bolt")).await;
    sleep(Duration::from_secs(20)).await;
    assert!(is_first_key_revoked(&cluster));
}

async fn assert_a_revocation_outlasts_every_controllers_disk(mut cluster: Cluster) {
    force(&cluster, without_the_edge()).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill(EDGE);
    restore(&mut cluster, DiskImage::default()).await;
    assert!(is_first_key_revoked(&cluster), "the key works again");
}

#[tokio::test(start_paused = true)]
async fn a_retired_key_stays_revoked_when_every_controller_has_lost_its_disk() {
    assert_a_revocation_outlasts_every_controllers_disk(Cluster::running(1).await).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the key works again")]
async fn known_issue_a_retired_key_stays_revoked_when_controllers_on_old_bundles_have_lost_every_disk() {
    let mut cluster = Cluster::running(1).await;
    cluster.folder_secret = None;
    cluster.restart_controllers().await;
    assert_a_revocation_outlasts_every_controllers_disk(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_retired_key_is_not_revoked_over_and_over_once_its_name_is_given_out_again() {
    let cluster = Cluster::running(1).await;
    force(&cluster, without_the_edge()).await;
    let mut again = plan("acme");
    let edge = again.members.iter_mut().find(|member| *member.name == *EDGE).unwrap();
    edge.key_generation = floodwall_keys::generation::DRAWN.start;
    force(&cluster, again).await;
    sleep(Duration::from_secs(1)).await;
    let disk = || Vec::from_iter(cluster.world.disk_image("c0").files().map(|(_, bytes)| bytes));
    let before = disk();
    cluster.controllers["c0"].learn_revoked([Revocation::Keys(EDGE.into(), 0)]);
    sleep(Duration::from_millis(300)).await;
    assert!(disk() == before, "there was nothing to commit");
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
    restore(&mut cluster, DiskImage::default()).await;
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
    restore(&mut cluster, backup).await;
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
async fn a_nodes_own_word_revokes_nothing() {
    let cluster = Cluster::running(1).await;
    let real = cluster.controllers["c0"].peek(|ledger| *ledger.seal_key().unwrap());
    for (key, stays) in [(SealKey([7; 32]), true), (real, false)] {
        let copy = key.seal(&("revoked", Revocation::Keys(EDGE.into(), 0)));
        let shown = Message::ToController(ToController::Revoked(vec![copy]));
        cluster.replicas[REPLICAS[0]].broadcast_role(Role::Controller, &shown);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(is_first_key_revoked(&cluster), !stays);
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_is_behind_or_cut_off_does_not_clear_an_edge_that_was_added_meanwhile() {
    let mut cluster = without_an_edge_so_far().await;
    let [leader, other, behind] = cluster.roles();
    [leader, other].into_iter().for_each(|name| cluster.world.cut(name, behind));
    let controller = &cluster.controllers[leader];
    let deed = Deed::new(&Actor { name: "operator".into(), digest: None }, "reload", "");
    controller.reload(deed, plan("acme").into(), Route::Checked).await.unwrap();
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
        restore(&mut cluster, backup.clone()).await;
        cluster.flood(victim);
        sleep(Duration::from_secs(2)).await;
        ids.push(cluster.controllers["c0"].peek(|ledger| ledger.alert(victim).unwrap().id().clone()));
    }
    assert_ne!(ids[0], ids[1]);
}
