//! Records of a history that a whole restore has abandoned, whose ids the new history may use again.

use std::time::Duration;

use floodwall_controller::{Actor, Base, Deed, Files, Route};
use tokio::time::sleep;

use super::copying::{Cluster, NAMES, plan};
use super::*;

/// The same id as in [`throughout`], for a smaller flood an hour later.
fn again() -> Controller {
    let mut controller = Controller::new();
    controller.replan(START, "Bolt", 1000);
    controller.add("r1", START + 3600..START + 3700);
    controller
}

fn unfinished() -> Controller {
    let mut controller = Controller::under_attack();
    controller.hear(START..START + 30);
    controller
}

#[test]
fn a_later_attack_with_the_same_id_takes_nothing_from_an_unfinished_record() {
    let controller = again();
    store::merge(&controller.database, vec![unfinished().get(1)]).unwrap();
    let Record { head, details, .. } = controller.get(1);
    assert_eq!((&*head.customer, head.totals.peak), ("Bolt", packets(1001)));
    assert!(details.unwrap().edges.is_empty());
}

#[test]
fn a_rule_that_a_restore_brings_back_leaves_its_ended_record_alone_and_gets_another() {
    let (mut controller, ended) = (Controller::under_attack(), throughout().get(1));
    store::merge(&controller.database, vec![ended.clone()]).unwrap();
    let flood = |_| Traffic { seen: vec![(floodwall_model::Class::Udp, 90_000)], ..Traffic::default() };
    controller.play(START + 500..START + 530, flood);
    assert_eq!(controller.get(1), ended);
    let heads = controller.search(Search::default()).into_iter().map(|record| record.head);
    let found = Vec::from_iter(heads.map(|head| (head.ended_at.is_some(), head.totals.peak.packets)));
    assert_eq!(found, [(false, 90_000), (true, 5000)]);
}

#[tokio::test(start_paused = true)]
async fn two_records_with_one_id_are_copied_apart() {
    let mut cluster = Cluster::holding(0).await;
    cluster.attacks(NAMES[1]).save(vec![throughout().get(1), again().get(1)]).await.unwrap();
    cluster.restart(NAMES[0], |_| None).await;
    cluster.wait_ready().await;
    let all =
        cluster.attacks(NAMES[0]).on_disk(|it| store::search(it, &Search { limit: 9, ..Search::default() }));
    let peaks = all.await.unwrap().into_iter().map(|it| (it.head.customer, it.head.totals.peak.packets));
    assert_eq!(Vec::from_iter(peaks), [("Bolt".into(), 1001), ("Acme".into(), 5000)]);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_record_that_the_ledger_does_not_know_ends_where_it_broke_off() {
    let cluster = Cluster::holding(0).await;
    let abandoned = unfinished().get(1);
    for name in NAMES {
        cluster.attacks(name).save(vec![abandoned.clone()]).await.unwrap();
    }
    sleep(Duration::from_secs(240)).await;
    for name in NAMES {
        assert_eq!(cluster.records(name).await[0].head.ended_at, Some(abandoned.head.updated_at), "{name}");
    }
}

/// Which of the cluster's first slices have a time that nobody watched.
async fn unwatched_slices(cluster: &Cluster, name: &str, slices: i64) -> Vec<i64> {
    let (times, start) = (cluster.attacks(name).unwatched().await, floodwall_fakes::World::START.epoch());
    (0..slices).filter(|slice| times.touches(&(start + slice * SLICE..start + (slice + 1) * SLICE))).collect()
}

const SLICE: i64 = 300;

async fn pass(slices: f64) {
    sleep(Duration::from_secs_f64(slices * SLICE as f64)).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_time_since_the_backup_is_unwatched_whichever_disks_are_replaced_later() {
    let mut cluster = Cluster::holding(0).await;
    pass(1.3).await;
    let backup = cluster.back_up();
    pass(1.3).await;
    assert_eq!(unwatched_slices(&cluster, NAMES[0], 3).await, [0; 0]);
    cluster.restore(backup).await;
    for name in NAMES {
        pass(0.5).await;
        cluster.restart(name, |_| None).await;
        cluster.wait_ready().await;
        assert_eq!(unwatched_slices(&cluster, name, 5).await, [1, 2], "{name}");
    }
    cluster.restore(Default::default()).await;
    assert_eq!(unwatched_slices(&cluster, NAMES[0], 5).await[..3], [0, 1, 2], "with no backup");
}

async fn keep_for(cluster: &Cluster, days: u32) {
    let (mut plan, by) = (plan(), Actor { name: "ana".into(), digest: None, key: None });
    plan.policy.retention_days = days;
    let files = Files { plan, base: Base::Any, texts: None };
    let controller = &cluster.attacks(NAMES[0]).controller;
    controller.reload(Deed::new(&by, "reload", ""), files, Route::Forced).await.unwrap();
    sleep(Duration::from_secs(10)).await;
}

#[tokio::test(start_paused = true)]
async fn only_an_operator_shortens_the_retention_and_not_a_restored_plan() {
    let mut cluster = Cluster::holding(0).await;
    keep_for(&cluster, 1).await;
    let backup = cluster.back_up();
    keep_for(&cluster, 400).await;
    let now = cluster.attacks(NAMES[0]).controller.now();
    let (mut record, long_ago) =
        (Record { curve: Default::default(), ..throughout().get(1) }, now.plus_ms(-100_000_000));
    (record.head.began_at, record.head.ended_at) = (long_ago, Some(long_ago));
    for name in NAMES {
        let live_a_day = move |database: &_| {
            (0..1450).try_for_each(|ago| store::age_to(database, now.plus_ms(-60_000 * ago), 400).map(drop))
        };
        cluster.attacks(name).save(vec![record.clone()]).await.unwrap();
        cluster.attacks(name).on_disk(live_a_day).await.unwrap();
    }
    cluster.restore_first(backup).await;
    sleep(Duration::from_secs(40)).await;
    for name in NAMES {
        assert_eq!(cluster.records(name).await.len(), 1, "{name}");
    }
    keep_for(&cluster, 2).await;
    keep_for(&cluster, 1).await;
    assert_eq!(cluster.records(NAMES[1]).await, []);
}

#[tokio::test(start_paused = true)]
async fn the_only_copy_of_newer_records_is_merged_with_the_backups() {
    merge_newer_records(false).await;
}

#[tokio::test(start_paused = true)]
async fn what_is_sound_of_damaged_newer_records_is_merged_too() {
    merge_newer_records(true).await;
}

async fn merge_newer_records(is_damaged: bool) {
    let mut cluster = Cluster::holding(1).await;
    let mut backup = cluster.back_up();
    cluster.restore(Default::default()).await;
    cluster.attacks(NAMES[0]).save(vec![throughout().get(1)]).await.unwrap();
    let (newer, replaced) = (cluster.records(NAMES[0]).await, cluster.back_up());
    let mut file = replaced.files().find(|(name, _)| *name == store::NAME).unwrap().1;
    backup.insert("attacks-newer-a", b"no database");
    // Without its first page a file cannot even be opened.
    file[..4096 * usize::from(is_damaged)].fill(0);
    backup.insert("attacks-newer-b", &file);
    cluster.restore(backup).await;
    sleep(Duration::from_secs(40)).await;
    for name in NAMES {
        let records = cluster.records(name).await;
        let is_newer =
            |it: &crate::Record| it.head.id == newer[0].head.id && it.head.totals == newer[0].head.totals;
        assert!(records.len() == 2 && records.iter().any(is_newer), "{name}");
        assert!(is_damaged || records.contains(&newer[0]), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_time_with_no_leader_is_unwatched() {
    for slices in [0.1, 0.4] {
        let mut cluster = Cluster::holding(0).await;
        pass(1.2).await;
        NAMES[1..].iter().for_each(|name| cluster.kill(name));
        pass(slices).await;
        for name in &NAMES[1..] {
            cluster.restart(name, Some).await;
        }
        pass(0.6).await;
        assert_eq!(unwatched_slices(&cluster, NAMES[0], 3).await, [1]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_before_the_first_file_of_records_is_unwatched() {
    let mut cluster = Cluster::holding(0).await;
    pass(1.2).await;
    NAMES.iter().for_each(|name| cluster.kill(name));
    for name in NAMES {
        cluster.restart(name, |_| None).await;
    }
    pass(0.1).await;
    assert_eq!(unwatched_slices(&cluster, NAMES[0], 1).await, [0]);
}
