//! Records of a history that a whole restore has abandoned, whose ids the new history may use again.

use std::time::Duration;

use tokio::time::sleep;

use super::copying::{Cluster, NAMES};
use super::*;

/// The same id as in [`throughout`], for a smaller flood an hour later.
fn again() -> Attack {
    Attack { owner: owner("Bolt", 0), ..attack("r1", START + 3600, None) }
}

fn unfinished() -> Controller {
    let mut controller = Controller::new();
    controller.restart(START);
    controller.hear(START..START + 30);
    controller
}

#[test]
fn a_later_attack_with_the_same_id_takes_nothing_from_an_unfinished_record() {
    let (mut controller, now) = (unfinished(), START + 3601);
    let abandoned = controller.get(1);
    controller.recorder = Recorder::default();
    controller.recorder.resume(store::open(&controller.database).unwrap());
    controller.recorder.handle_attack(&again(), Time::start_of(now));
    controller.recorder.raise_drops(&abandoned);
    let unsaved = controller.recorder.unsaved(&["r1"].into_iter().collect(), Time::start_of(now));
    let before_saving =
        store::get(&controller.database, "r1", &Steps::default(), unsaved.into_values().next());
    controller.save(now);
    store::merge(&controller.database, vec![abandoned]).unwrap();
    let saved = store::get(&controller.database, "r1", &Steps::default(), None);
    for record in [before_saving, saved] {
        let Record { head, details, .. } = record.unwrap().unwrap();
        assert_eq!((&*head.customer, head.totals.peak), ("Bolt", packets(1001)));
        assert!(details.unwrap().edges.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn two_records_with_one_id_are_copied_apart() {
    let mut cluster = Cluster::holding(0).await;
    let mut later = Controller::new();
    let ended = Attack { ended_at: Some(Time::start_of(START + 3700)), ..again() };
    later.recorder.handle_attack(&ended, Time::start_of(START + 3700));
    later.save(START + 3800);
    cluster.attacks(NAMES[1]).save(vec![throughout().get(1), later.get(1)]).await.unwrap();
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
