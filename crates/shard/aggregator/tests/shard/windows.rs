use floodwall_model::{Epoch, MissingKind, Time};
use floodwall_wire::gap::{Gap, Reason};
use floodwall_wire::query::Request::{Latest, MarkReplicated, Standing};
use floodwall_wire::query::{Backing, Part, Reply, Request, Status};

use crate::harness::{BACKGROUND, REPLICAS, ROUTER, Shard, minute_of, packets, victim, window_of};

pub(crate) async fn assert_complete(shard: &mut Shard, replica: &str, epochs: std::ops::Range<Epoch>) {
    for epoch in epochs {
        let part = shard.part(replica, window_of(epoch)).await;
        let found = (part.status, packets(&part), part.revised);
        assert_eq!(found, (Status::Complete, BACKGROUND, false), "{replica} at {epoch}: {:?}", part.missing);
    }
}

fn missing(part: &Part) -> Vec<(MissingKind, &str)> {
    assert_eq!(part.status, Status::Partial);
    part.missing.iter().map(|missing| (missing.kind, &*missing.name)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_window_is_open_then_complete_then_gone() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.run(0.1).await;
    assert_eq!(shard.ask("a", Latest).await, Reply::Latest(epoch - 1));
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Open);
    for never in [epoch + 2, epoch - 30, Epoch::MAX] {
        assert_eq!(shard.ask("a", window_of(never)).await, Reply::NotFound);
    }
    shard.run(3.0).await;
    assert_complete(&mut shard, "a", epoch..epoch + 1).await;
    shard.run(119.0).await;
    assert_complete(&mut shard, "a", epoch..epoch + 1).await;
    shard.run(70.0).await;
    shard.collectors[0].resend_all();
    shard.run(1.0).await;
    for gone in [epoch, 0, Epoch::MIN] {
        assert_eq!(shard.ask("a", window_of(gone)).await, Reply::Expired);
    }
}

async fn backing(shard: &mut Shard, replica: &str, request: Request) -> Backing {
    match shard.ask(replica, request).await {
        Reply::Standing(standing) => standing.backing,
        other => panic!("{replica} answered {other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lacks_deltas_learns_that_a_window_is_replicated_from_a_sibling_or_a_controller() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch() + 1;
    shard.collectors[0].reaches = vec!["a", "b"];
    shard.run(1.0).await;
    while backing(&mut shard, "c", Standing(epoch)).await != Backing::Confirmed {
        shard.run(0.05).await;
    }
    assert_ne!(shard.part("c", window_of(epoch)).await.status, Status::Complete);
    assert_eq!(backing(&mut shard, "c", Standing(epoch + 1)).await, Backing::Unknown);
    assert_eq!(backing(&mut shard, "c", MarkReplicated(epoch + 1, 0)).await, Backing::Replicated);
}

#[tokio::test(start_paused = true)]
async fn lost_deltas_make_a_window_partial_until_they_are_resent_and_then_count_once() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.collectors[0].reaches.clear();
    shard.run(0.3).await;
    shard.collectors[0].reaches = REPLICAS.to_vec();
    shard.run(4.6).await;
    assert_eq!(missing(&shard.part("a", window_of(epoch)).await), [(MissingKind::Collector, "x")]);
    shard.collectors[0].resend_all();
    shard.collectors[0].resend_all();
    shard.run(0.5).await;
    assert_complete(&mut shard, "a", epoch - 2..epoch + 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_window_that_only_one_replica_has_whole_is_not_called_complete() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.collectors[0].reaches = vec!["a"];
    shard.run(1.5).await;
    for other in ["b", "c"] {
        shard.world.cut("a", other);
    }
    shard.run(3.5).await;
    assert_eq!(missing(&shard.part("a", window_of(epoch)).await), [(MissingKind::Shard, "0")]);
    assert!(
        matches!(shard.ask("a", Standing(epoch)).await, Reply::Standing(standing) if standing.backing == Backing::Unknown)
    );
    shard.world.heal();
    shard.run(3.0).await;
    assert_complete(&mut shard, "a", epoch..epoch + 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_collector_is_named_in_exactly_the_windows_that_it_did_not_close() {
    let mut shard = Shard::start().await;
    let died = shard.epoch();
    shard.collectors[1].running = false;
    shard.run(4.9).await;
    assert_eq!(missing(&shard.part("a", window_of(died)).await), [(MissingKind::Collector, "y")]);
    let returned = shard.epoch();
    shard.restart_collector(1);
    shard.run(1.0).await;
    shard.run(6.0).await;
    assert_complete(&mut shard, "a", died - 3..died - 1).await;
    assert_eq!(missing(&shard.part("a", window_of(returned)).await), [(MissingKind::Collector, "y")]);
    assert_complete(&mut shard, "a", returned + 2..returned + 4).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_window_names_a_collector_that_has_missed_two_heartbeats() {
    let mut shard = Shard::start().await;
    shard.run(0.1).await;
    let died = shard.epoch();
    shard.collectors[1].running = false;
    shard.run(1.4).await;
    let part = shard.part("a", window_of(died)).await;
    let names: Vec<_> = part.missing.iter().map(|missing| missing.name.as_str()).collect();
    assert_eq!((part.status, names), (Status::Open, vec!["y"]));
}

/// Who the window of the present second lacks. Its collectors have said nothing of it yet.
async fn missing_now(shard: &mut Shard) -> Vec<String> {
    let part = shard.part("a", window_of(shard.epoch())).await;
    assert_eq!(part.status, Status::Open);
    part.missing.into_iter().map(|missing| missing.name).collect()
}

#[tokio::test(start_paused = true)]
async fn the_present_window_names_a_collector_that_has_missed_two_heartbeats() {
    let mut shard = Shard::start().await;
    shard.run(0.5).await;
    assert!(missing_now(&mut shard).await.is_empty());
    shard.collectors[1].running = false;
    shard.run(1.25).await;
    assert_eq!(missing_now(&mut shard).await, ["y"]);
}

#[tokio::test(start_paused = true)]
async fn the_present_window_names_a_restarted_collector_until_it_has_spoken_of_a_second() {
    let mut shard = Shard::start().await;
    shard.run(0.5).await;
    shard.restart_collector(1);
    shard.run(1.0).await;
    assert_eq!(missing_now(&mut shard).await, ["y"]);
    shard.run(1.0).await;
    assert!(missing_now(&mut shard).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn with_every_collector_dead_latest_stops_and_windows_are_partial() {
    let mut shard = Shard::start().await;
    shard.run(0.5).await;
    let died = shard.epoch();
    shard.collectors.iter_mut().for_each(|collector| collector.running = false);
    shard.run(8.0).await;
    assert_eq!(shard.ask("a", Latest).await, Reply::Latest(died));
    assert_eq!(missing(&shard.part("a", window_of(died + 2)).await).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_gap_names_its_exporter() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::SequenceGap, part: 0.1 }];
    shard.run(3.0).await;
    assert_eq!(missing(&shard.part("a", window_of(epoch)).await), [(MissingKind::Exporter, "192.0.2.1")]);
}

#[tokio::test(start_paused = true)]
async fn a_record_after_completion_is_counted_and_marks_the_window_revised() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.run(20.0).await;
    shard.collectors[0].add(victim().addr(), Time::start_of(epoch), 1);
    shard.run(0.2).await;
    let part = shard.part("a", window_of(epoch)).await;
    assert_eq!((part.status, part.revised, packets(&part)), (Status::Complete, true, BACKGROUND + 1));
    assert!(shard.monitor("a").metrics().contains("aggregator_windows_revised_total 1\n"));
}

#[tokio::test(start_paused = true)]
async fn a_slow_exporter_keeps_windows_open_past_two_minutes() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.collectors[0].wait = 300;
    shard.run(250.0).await;
    shard.restart("a");
    shard.run(40.0).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Open);
    shard.run(60.0).await;
    assert_complete(&mut shard, "a", epoch..epoch + 40).await;
}

#[tokio::test(start_paused = true)]
async fn restarting_each_replica_in_turn_loses_nothing_and_doubles_nothing() {
    let mut shard = Shard::start().await;
    let first = shard.epoch();
    shard.run(20.0).await;
    for replica in REPLICAS {
        shard.restart(replica);
        assert!(!shard.monitor(replica).is_ready());
        while !shard.monitor(replica).is_ready() {
            shard.run(0.05).await;
        }
        assert_complete(&mut shard, replica, first..first + 18).await;
        shard.collectors.iter().for_each(|collector| collector.resend_all());
    }
    let last = shard.epoch();
    shard.run(5.0).await;
    for replica in REPLICAS {
        assert_complete(&mut shard, replica, first..last + 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_deltas_repairs_itself_from_its_siblings() {
    let mut shard = Shard::start().await;
    let first = shard.epoch();
    shard.collectors[0].reaches = vec!["b", "c"];
    shard.run(10.0).await;
    shard.collectors[0].reaches = REPLICAS.to_vec();
    shard.run(5.0).await;
    assert_complete(&mut shard, "a", first..first + 11).await;
    shard.collectors[0].resend_all();
    shard.run(1.0).await;
    assert_complete(&mut shard, "a", first..first + 11).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_replica_keeps_old_windows_complete_and_names_the_shard_in_new_ones() {
    let mut shard = Shard::start().await;
    shard.kill("b");
    shard.kill("c");
    let epoch = shard.epoch();
    shard.run(6.0).await;
    assert_complete(&mut shard, "a", epoch - 3..epoch - 2).await;
    assert_eq!(missing(&shard.part("a", window_of(epoch + 1)).await), [(MissingKind::Shard, "0")]);
    shard.restart("b");
    shard.run(4.0).await;
    assert_complete(&mut shard, "b", epoch - 3..epoch + 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_restarts_alone_answers_nothing() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    REPLICAS.into_iter().for_each(|replica| shard.kill(replica));
    shard.restart("a");
    shard.run(10.0).await;
    assert!(!shard.monitor("a").is_ready());
    assert!(matches!(shard.ask("a", window_of(epoch - 2)).await, Reply::Unavailable(_)));
}

#[tokio::test(start_paused = true)]
async fn all_three_restart_at_once_and_show_no_window_silently_low() {
    let mut shard = Shard::start().await;
    shard.run(0.5).await;
    let epoch = shard.epoch();
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.run(2.0).await;
    assert!(REPLICAS.iter().all(|replica| shard.monitor(replica).is_ready()));
    shard.run(5.0).await;
    assert_eq!(shard.ask("a", window_of(epoch - 4)).await, Reply::NotFound);
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Partial);
    assert_complete(&mut shard, "a", epoch + 2..epoch + 5).await;
}

#[tokio::test(start_paused = true)]
async fn windows_outlast_an_orderly_restart_of_all_three_though_no_collector_sends_them_again() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(30).await;
    for replica in REPLICAS {
        shard.stop(replica).await;
    }
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.run(5.0).await;
    assert_complete(&mut shard, "a", start..start + 25).await;
    shard.run(45.0).await;
    let minute = shard.part("b", minute_of(start)).await;
    assert!(minute.saved && (55 * BACKGROUND..=60 * BACKGROUND).contains(&packets(&minute)), "{minute:?}");
}

#[tokio::test(start_paused = true)]
async fn a_minute_waits_for_the_flows_that_a_restarted_collectors_router_still_holds() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 60;
    let start = shard.run_into_next_minute(65).await;
    shard.collectors[0].running = false;
    shard.run(5.0).await;
    shard.restart_collector(0);
    shard.collectors[0].lags = vec![(ROUTER, 60)];
    shard.collectors[0].wait = 60;
    shard.run(40.0).await;
    assert!(!shard.part("a", minute_of(start)).await.saved);
    shard.collectors[0].add_flow(Time::start_of(start + 50), Time::start_of(start + 60), 1000);
    shard.run(25.0).await;
    let minute = shard.part("a", minute_of(start)).await;
    assert_eq!((minute.saved, minute.superseded, packets(&minute)), (true, false, 60 * BACKGROUND + 1000));
}

#[tokio::test(start_paused = true)]
async fn a_collector_on_an_old_plan_makes_windows_partial_from_the_new_plans_first() {
    let mut shard = Shard::start().await;
    let from = shard.change_plan(|plan| crate::routing::add_row(plan, "203.0.113.0/24"));
    shard.run(9.0).await;
    assert_complete(&mut shard, "a", from - 2..from).await;
    assert_eq!(missing(&shard.part("a", window_of(from)).await).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_retired_collector_is_missed_only_in_the_windows_before_its_retirement() {
    let mut shard = Shard::start().await;
    shard.collectors[1].running = false;
    let from = shard.change_plan(|plan| plan.members.retain(|member| &*member.name != "y"));
    shard.run(4.0).await;
    shard.restart_collector(0);
    shard.run(7.0).await;
    assert!(missing(&shard.part("a", window_of(from - 1)).await).contains(&(MissingKind::Collector, "y")));
    let after = shard.part("a", window_of(from + 3)).await;
    assert_eq!((after.status, packets(&after)), (Status::Complete, BACKGROUND / 2));
}

#[tokio::test(start_paused = true)]
async fn the_seconds_that_a_step_ahead_skips_never_existed_and_earlier_ones_stay() {
    let mut shard = Shard::start().await;
    let before = shard.epoch() - 3;
    shard.collectors.iter_mut().for_each(|collector| collector.running = false);
    shard.world.step_clock("controller", 3_600_000);
    shard.run(2.0).await;
    (0..2).for_each(|index| shard.restart_collector(index));
    let after = shard.epoch() + 2;
    shard.run(60.0).await;
    assert_complete(&mut shard, "a", before..before + 1).await;
    assert_eq!(shard.ask("a", window_of(after - 20)).await, Reply::NotFound);
    assert_complete(&mut shard, "a", after..after + 5).await;
}

#[tokio::test(start_paused = true)]
async fn the_spool_of_a_restarted_collector_does_not_hold_a_window_open_past_four_seconds() {
    // The spool ends just before the window would be closed, or while its collector waits for an exporter.
    for spool_ms in [1800, 2200] {
        let mut shard = Shard::start().await;
        let epoch = shard.run_into_next_minute(0).await;
        shard.collectors[0].reaches.clear();
        shard.collectors[0].wait = 2;
        let acknowledged = shard.collectors[0].sent.len();
        while shard.clock.now() < Time::start_of(epoch).plus_ms(spool_ms) {
            shard.run(0.05).await;
        }
        let spool = shard.collectors[0].sent.split_off(acknowledged);
        shard.restart_collector(0);
        shard.run((3600 - spool_ms) as f64 / 1000.0).await;
        shard.collectors[0].send_spool(&spool);
        shard.run(1.2).await;
        assert!(shard.clock.now() <= Time::start_of(epoch + 5));
        assert_eq!(missing(&shard.part("a", window_of(epoch)).await), [(MissingKind::Collector, "x")]);
    }
}

/// Pauses every replica for seven seconds, and returns what `a` says of the pause's second window once it can.
async fn asked_on_resuming(shard: &mut Shard) -> Part {
    let epoch = shard.epoch() + 1;
    shard.collectors[1].running = false;
    REPLICAS.into_iter().for_each(|replica| shard.world.processor(replica).set_paused(true));
    shard.run(7.0).await;
    REPLICAS.into_iter().for_each(|replica| shard.world.processor(replica).set_paused(false));
    shard.run(0.5).await;
    shard.part("a", window_of(epoch)).await
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_resumes_shows_an_overdue_window_as_partial_at_once() {
    let part = asked_on_resuming(&mut Shard::start().await).await;
    assert!(missing(&part).contains(&(MissingKind::Collector, "y")));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_resumes_still_shows_a_slow_exporters_window_as_open() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 60;
    shard.run(1.0).await;
    assert_eq!(asked_on_resuming(&mut shard).await.status, Status::Open);
}

#[tokio::test(start_paused = true)]
async fn windows_that_wait_a_minute_for_an_exporter_go_from_open_straight_to_complete() {
    let mut shard = Shard::start().await;
    let first = shard.epoch();
    shard.collectors[0].wait = 60;
    shard.run(60.0).await;
    for epoch in first..first + 5 {
        loop {
            let part = shard.part("a", window_of(epoch)).await;
            if part.status == Status::Complete {
                break;
            }
            assert_eq!(part.status, Status::Open, "{:?}", part.missing);
            shard.run(0.01).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_whose_last_close_comes_just_within_its_grace_is_never_partial() {
    for close_ms in (2900..3200).step_by(50) {
        let mut shard = Shard::start().await;
        let epoch = shard.epoch() + 1;
        shard.collectors[0].reaches.clear();
        while shard.clock.now() < Time::start_of(epoch + 1).plus_ms(close_ms) {
            shard.run(0.05).await;
        }
        shard.collectors[0].resend_all();
        for _ in 0..20 {
            let part = shard.part("a", window_of(epoch)).await;
            assert_ne!(part.status, Status::Partial, "{close_ms}: {:?}", part.missing);
            shard.run(0.01).await;
        }
        assert_complete(&mut shard, "a", epoch..epoch + 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_complete_window_is_never_shown_as_less_after_every_replica_has_restarted() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.run(5.0).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Complete);
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.run(1.0).await;
    // One collector still holds its deltas, because a replica never acknowledged them.
    shard.collectors[0].resend_all();
    shard.run(6.0).await;
    for replica in REPLICAS {
        assert!(matches!(shard.ask(replica, window_of(epoch)).await, Reply::Unavailable(_)));
    }
    shard.collectors[1].resend_all();
    shard.run(2.0).await;
    let part = shard.part("a", window_of(epoch)).await;
    assert_eq!((part.status, packets(&part)), (Status::Complete, BACKGROUND));
}

#[tokio::test(start_paused = true)]
async fn a_partial_window_is_still_shown_after_the_replicas_have_restarted_in_turn() {
    let mut shard = Shard::start().await;
    shard.collectors[1].running = false;
    let epoch = shard.epoch();
    for replica in REPLICAS {
        shard.run(5.0).await;
        shard.restart(replica);
    }
    shard.run(5.0).await;
    for replica in REPLICAS {
        assert_eq!(missing(&shard.part(replica, window_of(epoch)).await), [(MissingKind::Collector, "y")]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_window_names_a_shard_that_has_lost_its_majority() {
    let mut shard = Shard::start().await;
    ["b", "c"].into_iter().for_each(|replica| shard.kill(replica));
    shard.run(3.0).await;
    let part = shard.part("a", window_of(shard.epoch() - 1)).await;
    assert_eq!((part.status, part.missing), (Status::Open, vec![floodwall_model::Missing::majority_of(0)]));
}

#[tokio::test(start_paused = true)]
async fn an_open_window_names_a_router_that_its_collector_already_misses() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 60;
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::Silent, part: 1.0 }];
    shard.run(10.0).await;
    for epoch in [shard.epoch() - 8, shard.epoch() - 2, shard.epoch()] {
        let part = shard.part("a", window_of(epoch)).await;
        assert_eq!((part.status, &*part.missing[0].name, part.missing.len()), (Status::Open, "192.0.2.1", 1));
    }
}

#[tokio::test(start_paused = true)]
async fn open_windows_and_the_long_flows_in_them_outlive_a_restart_of_each_replica_in_turn() {
    let mut shard = Shard::start().await;
    shard.collectors[0].wait = 50;
    shard.run(25.0).await;
    let end = shard.epoch();
    for replica in REPLICAS {
        let [start, end] = [end - 20, end].map(floodwall_model::Time::start_of);
        shard.collectors[0].add_flow(start, end, 20 * 7);
        shard.restart(replica);
        shard.run(4.0).await;
    }
    shard.collectors[0].resend_all();
    shard.run(45.0).await;
    for (replica, epoch) in
        REPLICAS.into_iter().flat_map(|it| [end - 20, end - 9, end - 1].map(|epoch| (it, epoch)))
    {
        let part = shard.part(replica, window_of(epoch)).await;
        assert_eq!((part.status, packets(&part)), (Status::Complete, BACKGROUND + 3 * 7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_that_was_mended_does_not_make_a_complete_window_partial_after_every_replica_has_restarted() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::SequenceGap, part: 0.1 }];
    shard.run(4.0).await;
    let before_mending = shard.collectors[0].sent.clone();
    shard.collectors[0].gaps.clear();
    shard.collectors[0].add([198, 18, 9, 9].into(), Time::start_of(epoch), 1);
    shard.run(2.0).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Complete);
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.run(1.0).await;
    shard.collectors[0].send_spool(&before_mending);
    shard.run(6.0).await;
    for replica in REPLICAS {
        assert!(matches!(shard.ask(replica, window_of(epoch)).await, Reply::Unavailable(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_collector_whose_closes_a_restarted_replica_has_yet_to_see_is_not_taken_to_be_waiting() {
    let mut shard = Shard::start().await;
    let epoch = shard.run_into_next_minute(0).await;
    shard.run(5.1).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Complete);
    // Its next close is half a minute away.
    shard.collectors[0].wait = 30;
    REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
    shard.run(1.0).await;
    shard.collectors[1].resend_all();
    shard.run(3.0).await;
    assert!(matches!(shard.ask("a", window_of(epoch)).await, Reply::Unavailable(_)));
}

#[tokio::test(start_paused = true)]
async fn a_window_with_a_lasting_gap_is_still_shown_after_two_replicas_have_restarted_together() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.collectors[0].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::WarmingUp, part: 1.0 }];
    shard.run(5.0).await;
    ["a", "b"].into_iter().for_each(|replica| shard.restart(replica));
    shard.run(5.0).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_resumes_does_not_wait_for_the_slow_exporters_of_a_collector_that_began_later() {
    let mut shard = Shard::start().await;
    let epoch = shard.epoch();
    shard.restart_collector(0);
    shard.collectors[0].wait = 30;
    shard.run(2.0).await;
    shard.world.processor("a").set_paused(true);
    shard.collectors[0].running = false;
    // For ten seconds the collector may be restarting, and bring what its router still holds.
    shard.run(11.0).await;
    shard.world.processor("a").set_paused(false);
    shard.run(0.5).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_window_is_as_precise_as_its_coarsest_collector_even_while_it_is_open() {
    let mut shard = Shard::start().await;
    (shard.collectors[0].precision_ms, shard.collectors[1].precision_ms) = (20, 300);
    shard.run(6.0).await;
    for age in [0, 4] {
        assert_eq!(shard.part("a", window_of(shard.epoch() - age)).await.precision_ms, Some(300));
    }
}
