//! The collector as its replicas see it, through faults of the network, the disk and the process.

mod rates;
mod reload;
mod rig;

use std::sync::Arc;
use std::time::Duration;

use floodwall_fakes::DiskImage;
use floodwall_model::routers::Router;
use floodwall_model::{Count, Filter, Plan, Row, Time, Volume};
use floodwall_node::RuleSet;
use floodwall_wire::delta::Delta;

use crate::rig::{COLLECTOR, Publish, REPLICAS, ROUTER, Rig, SECOND, sleep_ms};

#[tokio::test(start_paused = true)]
async fn steady_export_gives_complete_windows_on_every_replica_and_spools_nothing() {
    let mut rig = Rig::warm().await;
    let first = rig.epoch();
    rig.play(6).await;
    for (replica, epoch) in (0..3).flat_map(|replica| (first..first + 3).map(move |epoch| (replica, epoch))) {
        assert_eq!(rig.notes(replica).complete(epoch), Some(SECOND));
    }
    assert_eq!(rig.metric("collector_spooled_bytes"), Some(0.0));
    assert_eq!(rig.metric("collector_resent_deltas_total"), Some(0.0));
    assert_eq!(rig.metric(r#"exporter_sampling_rate{exporter="127.0.0.9"}"#), Some(1000.0));
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_takes_long_to_read_is_sent_at_its_own_tick_and_not_the_next() {
    let mut rig = Rig::alarming().await;
    rig.set_reading_time(Duration::from_millis(6));
    rig.play(1).await;
    // A tick of 25 ms, the reading and the way to the replica.
    for _ in 0..100 {
        rig.send_record(rig.world.now());
        sleep_ms(7).await;
        let age_ms = rig.world.now().ms_since(*rig.notes(0).1.last().unwrap());
        assert!(age_ms <= 25 + 6 + 5, "the replica has nothing of the last {age_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn with_no_exporter_it_beats_and_closes_only_the_windows_that_it_listened_through() {
    let mut rig = Rig::idle().await;
    sleep_ms(2500).await;
    let restarted_in = rig.epoch();
    rig.restart();
    sleep_ms(6000).await;
    let notes = rig.notes(0);
    assert_eq!(notes.close(restarted_in), None);
    assert_eq!(notes.complete(restarted_in + 1), Some(Count::ZERO));
    assert!(rig.world.now().ms_since(notes.0.last().unwrap().read_at) <= 520);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_cut_off_holds_up_no_other_and_gets_what_it_missed() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.world.isolate(REPLICAS[2]);
    rig.play(20).await;
    assert_eq!((rig.notes(0).complete(epoch), rig.notes(2).complete(epoch)), (Some(SECOND), None));
    assert_eq!(rig.metric("collector_spooled_bytes"), Some(0.0), "a majority has everything");

    rig.world.heal();
    rig.play(5).await;
    assert!((epoch..epoch + 20).all(|epoch| rig.notes(2).complete(epoch) == Some(SECOND)));
    assert!(rig.metric("collector_unacknowledged_bytes").unwrap() < 1000.0);
}

#[tokio::test(start_paused = true)]
async fn deltas_spooled_before_a_crash_are_resent_under_their_old_identity_even_from_an_old_disk() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.world.isolate(COLLECTOR);
    rig.play(8).await;
    let old_disk = rig.world.disk_image(COLLECTOR);
    rig.world.crash(COLLECTOR);
    rig.world.heal();
    rig.restart();
    rig.play(4).await;
    assert!((epoch..epoch + 4).all(|epoch| rig.notes(1).complete(epoch) == Some(SECOND)));
    assert_eq!(rig.notes(1).close(epoch + 7), None, "what was lost is not closed");
    assert_eq!(rig.metric("collector_spooled_bytes"), Some(0.0));

    rig.world.restore_disk(COLLECTOR, old_disk);
    rig.restart();
    rig.play(4).await;
    let notes = rig.notes(1);
    assert!(notes.0.len() > notes.distinct().len() + 10, "the old spool was sent again");
    assert!((epoch..epoch + 4).all(|epoch| notes.complete(epoch) == Some(SECOND)));
}

#[tokio::test(start_paused = true)]
async fn templates_and_rates_survive_a_crash_and_without_them_windows_are_partial() {
    let mut rig = Rig::warm().await;
    rig.restart();
    rig.play(12).await;
    assert_eq!(rig.notes(0).complete(rig.epoch() - 4), Some(SECOND));

    rig.world.restore_disk(COLLECTOR, DiskImage::default());
    rig.restart();
    rig.play(20).await;
    assert!(rig.notes(0).gaps(rig.epoch() - 12).contains(&"unknown template"));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_stops_no_delta_and_the_spool_is_written_once_there_is_room() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.world.set_disk_full(COLLECTOR, true);
    rig.world.isolate(REPLICAS[1]);
    rig.world.isolate(REPLICAS[2]);
    rig.play(8).await;
    assert_eq!(rig.notes(0).complete(epoch), Some(SECOND));
    assert!(rig.metric("collector_disk_errors_total").unwrap() >= 1.0);

    rig.world.set_disk_full(COLLECTOR, false);
    rig.play(7).await;
    rig.world.crash(COLLECTOR);
    rig.world.heal();
    rig.restart();
    rig.play(4).await;
    assert_eq!(rig.notes(2).complete(epoch), Some(SECOND));
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_the_socket_rides_out_moves_no_record_and_makes_no_old_one_look_new() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.set_paused(true);
    rig.play(2).await;
    rig.set_paused(false);
    rig.play(8).await;
    let notes = rig.notes(0);
    assert!((epoch - 1..epoch + 4).all(|epoch| notes.complete(epoch) == Some(SECOND)));
    let carries_it = |delta: &&Delta| delta.all_sketches().any(|sketch| sketch.epochs.contains(&epoch));
    assert!(notes.0.iter().find(carries_it).unwrap().read_at < Time::start_of(epoch + 1).plus_ms(400));
}

#[tokio::test(start_paused = true)]
async fn drops_make_their_windows_partial_though_no_datagram_follows_them() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.set_paused(true);
    rig.play(8).await;
    rig.set_paused(false);
    sleep_ms(8000).await;
    let notes = rig.notes(0);
    assert_eq!(notes.complete(epoch), Some(SECOND), "this second was in the socket");
    assert!((epoch + 3..epoch + 8).all(|epoch| notes.gaps(epoch).contains(&"socket drop")));
    assert!(!notes.gaps(epoch + 11).contains(&"socket drop"));
    assert!(rig.metric("collector_socket_drops_total").unwrap() >= 500.0);
}

#[tokio::test(start_paused = true)]
async fn a_record_for_a_closed_window_brings_a_new_close() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.play(6).await;
    assert_eq!(rig.notes(0).complete(epoch), Some(SECOND));
    rig.send_record(Time::start_of(epoch).plus_ms(500));
    rig.play(1).await;
    assert_eq!(rig.notes(0).complete(epoch).map(|total| total.records), Some(101));
}

#[tokio::test(start_paused = true)]
async fn garbage_and_strangers_are_counted_and_cost_no_record() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    rig.deliver(([127, 0, 0, 10], 4000).into(), b"");
    rig.deliver((ROUTER.0, 4001).into(), &[0, 5, 0, 1, 0]);
    rig.deliver(([192, 0, 2, 1], 4000).into(), &[[0, 5].as_slice(), &[0; 22]].concat());
    rig.play(5).await;
    assert_eq!(rig.notes(0).complete(epoch), Some(SECOND));
    assert_eq!(rig.metric(r#"collector_refused_datagrams_total{reason="undecodable"}"#), Some(2.0));
    assert_eq!(rig.metric(r#"collector_refused_datagrams_total{reason="not_allowed"}"#), Some(1.0));
}

#[tokio::test(start_paused = true)]
async fn a_window_begun_before_its_plan_arrived_is_closed_under_the_old_one() {
    let mut rig = Rig::warm().await;
    rig.play(1).await;
    sleep_ms(100).await;
    let epoch = rig.epoch();
    let plan = Plan { version: 2, from: epoch, ..Plan::clone(rig.plans.newest()) };
    rig.plans.push(Arc::new(plan));
    assert!(rig.controller.send(Publish::Plans(rig.plans.clone())).is_ok());
    rig.play(6).await;
    assert_eq!([epoch, epoch + 1].map(|epoch| rig.notes(0).close(epoch).unwrap().plan), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn windows_are_closed_again_after_true_time_steps_back_by_hours() {
    let mut rig = Rig::warm().await;
    let controller = rig.plans.newest().with_role(floodwall_model::Role::Controller).next().unwrap();
    rig.world.step_clock(&controller.name, -7_200_000);
    rig.play(10).await;
    assert!(rig.notes(0).close(rig.epoch() - 7200 - 5).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_correction_of_true_time_never_makes_deltas_run_back() {
    let rig = Rig::warm().await;
    let controller = rig.plans.newest().with_role(floodwall_model::Role::Controller).next().unwrap();
    rig.world.step_clock(&controller.name, -200);
    sleep_ms(2000).await;
    let read: Vec<_> = rig.notes(0).distinct().values().map(|delta| delta.read_at).collect();
    let fall_ms = read.windows(2).map(|pair| pair[0].ms_since(pair[1])).max().unwrap();
    assert!(fall_ms < 0, "{fall_ms}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_ends_as_its_rule_arrives_is_still_sighted() {
    let rig = Rig::warm().await;
    let filter = |target: &str| Filter::dropping(target.into(), target.parse().unwrap());
    let filters = ["10.0.0.1/32", "10.0.0.0/24", "10.0.0.2/32"]
        .map(filter)
        .map(|filter| (filter.rule_id.clone(), filter));
    assert!(
        rig.controller
            .send(Publish::Rules(RuleSet { version: 1, filters: filters.into(), ..RuleSet::default() }))
            .is_ok()
    );
    sleep_ms(4000).await;

    let notes = rig.notes(0);
    let mut attributions: Vec<_> = notes.0.iter().flat_map(|delta| &delta.attributions).collect();
    attributions.sort_by_key(|attribution| attribution.target);
    let targets: Vec<_> = attributions.iter().map(|attribution| attribution.target.to_string()).collect();
    assert_eq!(targets, ["10.0.0.1/32"], "a record counts only for the narrowest rule that matches it");
    let [(exporter, Volume { packets, .. })] = attributions[0].exporters[..] else { panic!("one exporter") };
    assert!(
        exporter == std::net::IpAddr::from(ROUTER.0) && (70_000..=100_000).contains(&packets),
        "{packets}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_router_is_still_missed_after_restarts_on_an_empty_disk() {
    let mut rig = Rig::warm().await;
    for _ in 0..2 {
        rig.restart_on_an_empty_disk();
        sleep_ms(8000).await;
        assert_eq!(rig.notes(0).gaps(rig.epoch() - 4), ["silent since its collector restarted"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_router_is_still_missed_after_a_restart_until_a_plan_retires_it() {
    let mut rig = Rig::warm().await;
    rig.restart();
    sleep_ms(6000).await;
    assert_eq!(rig.notes(0).gaps(rig.epoch() - 4), ["silent since its collector restarted"]);

    let mut plan = Plan { version: 2, from: rig.epoch() + 2, ..Plan::clone(rig.plans.newest()) };
    plan.policy.exporters.routers.push(Router { retired: true, ..Router::new(ROUTER.0.into()) });
    rig.plans.push(Arc::new(plan));
    assert!(rig.controller.send(Publish::Plans(rig.plans.clone())).is_ok());
    sleep_ms(100).await;
    rig.play(6).await;
    assert_eq!(rig.notes(0).complete(rig.epoch() - 4), Some(Count::ZERO));
}

#[tokio::test(start_paused = true)]
async fn the_more_shards_there_are_the_fewer_alarms_each_gets_and_windows_still_complete() {
    let mut rig = Rig::warm().await;
    for (version, shards, alarms_a_second) in [(2, 8, 40), (3, 16, 20), (4, 17, 10)] {
        // The rig has replicas for the first shard only, so the router's row has to stay there.
        let mut plan = Plan { version, shards, from: rig.epoch() + 1, ..Plan::clone(rig.plans.newest()) };
        let row = |length| Row {
            prefix: format!("10.0.0.0/{length}").parse().unwrap(),
            ..plan.customers.row(0).clone()
        };
        let mut row = (7..=30).map(row).find(|row| plan.shard_of(row) == 0).unwrap();
        // Traffic this far over its limit is never held back.
        row.limits.host.pps = 1000;
        plan.customers = vec![row].into();
        rig.plans.push(Arc::new(plan));
        assert!(rig.controller.send(Publish::Plans(rig.plans.clone())).is_ok());
        rig.play(7).await;
        let (notes, epoch) = (rig.notes(0), rig.epoch() - 4);
        let alarms = notes.1.iter().filter(|read_at| read_at.epoch() == epoch).count();
        assert!(notes.0.iter().filter(|delta| delta.read_at.epoch() == epoch).count() <= 3);
        assert_eq!((alarms, notes.complete(epoch)), (alarms_a_second, Some(SECOND)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_routers_lag_is_still_waited_for_after_a_restart() {
    let mut rig = Rig::warm().await;
    for _ in 0..2 {
        rig.send_record(rig.world.now().plus_ms(-20_000));
    }
    rig.play(1).await;
    rig.restart();
    sleep_ms(1000).await;
    rig.play(8).await;
    let (epoch, at) = (rig.epoch(), rig.world.now());
    rig.play(19).await;
    assert_eq!(rig.notes(0).close(epoch), None);
    rig.send_record(at.plus_ms(500));
    rig.play(6).await;
    assert_eq!(rig.notes(0).complete(epoch).map(|total| total.records), Some(SECOND.records + 1));
}

#[tokio::test(start_paused = true)]
async fn no_step_of_true_time_makes_real_replicas_see_a_flood_in_traffic_at_nine_tenths_of_the_limit() {
    for (step_ms, phase_ms) in
        [(-3_600_000, 0), (-2_500, 0), (-1_000, 400), (-300, 800), (-130, 0), (2_500, 0), (3_600_000, 0)]
    {
        let mut rig = Rig::detecting(SECOND.packets * 10 / 9 + 1).await;
        for _ in 0..phase_ms / 10 {
            rig.send_record(rig.world.now());
            sleep_ms(10).await;
        }
        rig.world.step_clock("controller", step_ms);
        rig.play(10).await;
        assert_eq!(rig.crossings(), 0, "a step of {step_ms} ms at {phase_ms}");

        (0..50).for_each(|_| rig.send_record(rig.world.now()));
        rig.play(1).await;
        assert_ne!(rig.crossings(), 0, "a real flood after a step of {step_ms} ms at {phase_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_that_falls_silent_is_named_before_its_windows_are_closed() {
    let rig = Rig::warm().await;
    sleep_ms(5000).await;
    let (notes, latest) = (rig.notes(0), rig.epoch() - 1);
    let mut outlook =
        notes.0.iter().flat_map(|delta| &delta.outlook).filter(|(epoch, _)| *epoch == latest - 1);
    assert_eq!((outlook.next_back().unwrap().1[0].reason.text(), notes.close(latest)), ("silent", None));
}

#[tokio::test(start_paused = true)]
async fn lanes_that_are_fed_on_other_threads_count_every_record_and_prove_a_flood() {
    for is_detecting in [false, true] {
        let mut rig = if is_detecting { Rig::detecting(SECOND.packets * 2).await } else { Rig::warm().await };
        rig.set_reading_time(Duration::from_millis(6));
        let (first, until, mut sent) = (rig.epoch() + 1, rig.epoch() + 4, 0);
        sleep_ms(1_500).await;
        while rig.epoch() < until {
            (0..5).for_each(|_| rig.send_record(rig.world.now()));
            sent += 5;
            sleep_ms(7).await;
        }
        sleep_ms(5_000).await;
        if is_detecting {
            assert_ne!(rig.crossings(), 0);
        } else {
            let counted = (first..=until).map(|epoch| rig.notes(0).close(epoch).unwrap().total.records);
            assert_eq!(counted.sum::<u64>(), sent);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_counts_every_record_once() {
    let mut rig = Rig::warm().await;
    let epoch = rig.epoch();
    for _ in 0..30 {
        rig.send_record(rig.world.now());
        sleep_ms(10).await;
    }
    REPLICAS.iter().for_each(|replica| rig.world.isolate(replica));
    rig.upgrade().await;
    rig.play(1).await;
    rig.world.heal();
    rig.play(10).await;
    sleep_ms(5000).await;
    let notes = rig.notes(0);
    let counted: u64 = (epoch..rig.epoch()).map(|epoch| notes.merged(epoch).records).sum();
    assert_eq!(counted, 30 + 12 * SECOND.records);
    assert!((epoch..epoch + 12).all(|epoch| notes.complete(epoch).is_none_or(|it| it == SECOND)));
}
