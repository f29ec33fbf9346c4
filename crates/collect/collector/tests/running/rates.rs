//! Sampling rates that a router has replaced without the collector knowing.

use std::num::NonZeroU32;
use std::sync::Arc;

use floodwall_model::routers::Router;
use floodwall_model::{Epoch, Plan};

use crate::rig::{COLLECTOR, Publish, REPLICAS, ROUTER, Rig, SECOND, sleep_ms};

/// Restarts on a disk from before the router went to 1 in 250. Returns the first second after that.
async fn restart_on_an_old_disk(rig: &mut Rig, is_cut_off: bool) -> Epoch {
    let old_disk = rig.world.disk_image(COLLECTOR);
    rig.announce_rate(250);
    rig.play(3).await;
    rig.world.crash(COLLECTOR);
    rig.world.restore_disk(COLLECTOR, old_disk);
    rig.restart();
    if is_cut_off {
        rig.play(1).await;
        rig.world.isolate(COLLECTOR);
    }
    rig.epoch()
}

#[tokio::test(start_paused = true)]
async fn rates_that_were_replaced_since_a_disk_was_copied_are_never_applied() {
    for is_cut_off in [false, true] {
        let mut rig = Rig::warm().await;
        let first = restart_on_an_old_disk(&mut rig, is_cut_off).await - i64::from(is_cut_off);
        rig.play(8).await;
        rig.world.heal();
        rig.announce_rate(250);
        rig.play(8).await;
        let notes = rig.notes(0);
        let packets: Vec<_> = (first - 1..first + 12).map(|epoch| notes.merged(epoch).packets).collect();
        // A router's first seconds may hold records that belong next door.
        assert_eq!(packets[..6].iter().sum::<u64>(), 5 * SECOND.packets / 4, "{packets:?}");
        assert_eq!(packets[6..], [SECOND.packets / 4; 7]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_current_disks_rates_count_every_record_from_the_restart_on() {
    let mut rig = Rig::warm().await;
    sleep_ms(3_000).await;
    let first = rig.epoch() - 1;
    rig.restart();
    rig.play(4).await;
    sleep_ms(4_000).await;
    assert_eq!(
        (first..first + 6).map(|epoch| rig.notes(0).merged(epoch).packets).sum::<u64>(),
        4 * SECOND.packets
    );
}

/// When a router samples the next three seconds of an even flow, in milliseconds.
fn samples(pps: u64, one_in: u64) -> Vec<u64> {
    (1..=3 * pps).filter(|packet| packet % one_in == 0).map(|packet| packet * 1000 / pps).collect()
}

/// Sends a record at each of those times, and says whether a limit of twice the usual traffic was crossed.
async fn is_blocked(times: &[u64], configured: Option<u32>) -> bool {
    let mut rig = Rig::detecting(2 * SECOND.packets).await;
    let mut plan = Plan { version: 2, from: rig.epoch() + 2, ..Plan::clone(rig.plans.newest()) };
    let sampling_rate = configured.and_then(NonZeroU32::new);
    plan.policy.exporters.routers.push(Router { sampling_rate, ..Router::new(ROUTER.0.into()) });
    rig.plans.push(Arc::new(plan));
    assert!(rig.controller.send(Publish::Plans(rig.plans.clone())).is_ok());
    rig.play(3).await;
    for (before, at) in [0].iter().chain(times).zip(times) {
        sleep_ms(at - before).await;
        rig.send_record(rig.world.now());
    }
    rig.crossings() > 0
}

/// A flood at twice the limit is owed its block, and announced rates are believed.
#[tokio::test(start_paused = true)]
async fn a_denser_rate_equals_a_flood_until_it_is_announced_or_configured() {
    let (innocent, flood) = (samples(SECOND.packets, 250), samples(4 * SECOND.packets, 1_000));
    assert_eq!(innocent, flood);
    assert!(is_blocked(&flood, None).await);
    assert!(!is_blocked(&innocent, Some(250)).await);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_change_of_rate_does_not_erase_a_current_disks() {
    let mut rig = Rig::warm().await;

    rig.world.isolate(REPLICAS[2]);
    rig.announce_rate(250);
    rig.play(5).await;
    rig.restart();
    rig.play(2).await;
    rig.world.heal();
    rig.play(8).await;
    let first = rig.epoch();
    rig.play(6).await;
    assert_eq!(rig.notes(0).merged(first + 1).packets, SECOND.packets / 4);
}

#[tokio::test(start_paused = true)]
async fn saved_rates_that_no_replica_has_confirmed_block_nobody() {
    let mut rig = Rig::detecting(2 * SECOND.packets).await;
    restart_on_an_old_disk(&mut rig, false).await;
    REPLICAS.into_iter().for_each(|replica| rig.world.isolate(replica));
    for nth in 0..3_000 {
        if nth == 1_500 {
            rig.world.heal();
        }
        rig.send_record(rig.world.now());
        sleep_ms(3).await;
    }
    assert_eq!(rig.crossings(), 0);
}
