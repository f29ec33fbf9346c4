//! Minutes that wait for long to be saved, while all three replicas restart.

use std::num::NonZeroU32;

use floodwall_model::Place;
use floodwall_model::routers::Router;
use floodwall_wire::query::Status;

use crate::export::{EVERY_MS, Export, Format};
use crate::rig::Rig;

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
        assert!(part.saved && (records - MINUTE_MS / EVERY_MS).abs() <= 2, "minute {nth}: {part:?}");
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
