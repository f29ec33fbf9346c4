//! Minutes that wait for long to be saved, while the replicas restart, pause or are cut off.

use std::num::NonZeroU32;

use floodwall_model::Place;
use floodwall_model::routers::Router;
use floodwall_wire::query::Status;

use crate::export::{EVERY_MS, Export, Format};
use crate::rig::{COLLECTORS, REPLICAS, Rig};

const MINUTE_MS: i64 = 60_000;

/// A router that exports to both collectors.
async fn start(minutes: i64) -> Rig {
    let export = Export { in_a_datagram: 10, ..Export::new(Format::Ipfix, 0..minutes * MINUTE_MS) };
    Rig::start(&[export.second(), export], 10).await
}

/// Of the first so many minutes that begin after the router has warmed up.
async fn assert_saved_whole(rig: &mut Rig, minutes: i64) {
    for nth in 1..=minutes {
        let part = rig.minute("a", nth).await;
        let records = part.findings.total.records as i64;
        // A record at a second's edge may count next door.
        assert!(part.saved && !part.superseded, "minute {nth}: {part:?}");
        assert!((records - MINUTE_MS / EVERY_MS).abs() <= 2, "minute {nth}: {part:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_minute_of_a_shards_long_outage_is_saved_complete() {
    let mut rig = start(16).await;
    rig.run_until(2 * MINUTE_MS).await;
    (0..3).for_each(|place| rig.kill_replica(place));
    rig.run_until(14 * MINUTE_MS).await;
    rig.restart_replicas().await;
    rig.run_until(15 * MINUTE_MS).await;
    assert_saved_whole(&mut rig, 13).await;
    assert_eq!(rig.minute("b", 3).await.status, Status::Complete);
}

#[tokio::test(start_paused = true)]
async fn what_a_replica_took_and_forgot_while_it_was_alone_is_saved_when_the_others_return() {
    let mut rig = start(14).await;
    rig.run_until(2 * MINUTE_MS).await;
    (0..3).for_each(|place| rig.kill_replica(place));
    rig.restart_replica(0).await;
    rig.run_until(12 * MINUTE_MS).await;
    rig.restart_replica(1).await;
    rig.restart_replica(2).await;
    rig.run_until(13 * MINUTE_MS).await;
    assert_saved_whole(&mut rig, 11).await;
}

#[tokio::test(start_paused = true)]
async fn minutes_that_a_slow_router_holds_open_outlast_their_replicas_and_their_plans() {
    let mut rig = start(14).await;
    rig.change_plan(|plan| {
        let router = Router::new([127, 0, 0, 9].into());
        plan.policy.exporters.routers =
            vec![Router { active_timeout_s: NonZeroU32::new(150), ..router }].into();
    });
    rig.run_until(3 * MINUTE_MS).await;
    assert_eq!(rig.minute("a", 1).await.status, Status::Open);
    (0..3).for_each(|place| rig.kill_replica(place));
    rig.change_plan(|plan| plan.move_rows([Place::whole(plan.customers.rows()[0].prefix, 0).dealt(2, 1)]));
    for minute in [4, 10] {
        rig.run_until(minute * MINUTE_MS).await;
        rig.change_plan(|plan| plan.policy.budget += 1);
    }
    rig.restart_replicas().await;
    rig.run_until(13 * MINUTE_MS).await;
    assert_saved_whole(&mut rig, 8).await;
}

/// Each cut begins with the third minute, and ends so many seconds later. The collectors are reached some seconds after the rest.
async fn assert_whole_after_a_cut(of: &[&str], from: &[&str], seconds: i64) {
    let minutes = 4 + seconds / 60;
    let mut rig = start(minutes).await;
    let pairs =
        || of.iter().flat_map(|one| from.iter().flat_map(move |other| [(*one, *other), (*other, *one)]));
    rig.run_until(2 * MINUTE_MS).await;
    pairs().filter(|(one, other)| one != other).for_each(|(one, other)| rig.world.cut(one, other));
    rig.run_until(2 * MINUTE_MS + 1000 * seconds).await;
    rig.world.heal();
    pairs().filter(|(_, it)| COLLECTORS.contains(it)).for_each(|(one, other)| rig.world.cut(one, other));
    rig.run_until(2 * MINUTE_MS + 1000 * seconds + 3000).await;
    rig.world.heal();
    rig.run_until(minutes * MINUTE_MS - 20_000).await;
    assert_saved_whole(&mut rig, minutes - 2).await;
}

const ALL: [&str; 6] = ["a", "b", "c", "x", "y", "controller"];

#[tokio::test(start_paused = true)]
async fn replicas_that_were_each_cut_off_save_what_the_collectors_kept() {
    for seconds in [70, 330] {
        assert_whole_after_a_cut(&REPLICAS, &ALL, seconds).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_was_cut_off_as_a_whole_saves_what_the_collectors_kept() {
    assert_whole_after_a_cut(&REPLICAS, &ALL[3..], 310).await;
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_one_replica_had_alone_is_not_superseded_by_the_same_counts() {
    assert_whole_after_a_cut(&REPLICAS[1..], &ALL, 250).await;
}

#[tokio::test(start_paused = true)]
async fn what_two_replicas_lost_while_the_third_was_paused_is_saved() {
    let mut rig = start(9).await;
    rig.run_until(2 * MINUTE_MS).await;
    rig.world.processor("a").set_paused(true);
    rig.run_until(2 * MINUTE_MS + 30_000).await;
    (1..3).for_each(|place| rig.kill_replica(place));
    rig.run_until(8 * MINUTE_MS).await;
    rig.world.processor("a").set_paused(false);
    rig.restart_replica(1).await;
    rig.restart_replica(2).await;
    rig.run_until(9 * MINUTE_MS - 20_000).await;
    assert_saved_whole(&mut rig, 7).await;
}
