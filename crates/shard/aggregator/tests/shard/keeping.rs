//! Saved minutes through replaced, slow and full disks, restarts, restores and wrong clocks.

use std::time::Duration;

use floodwall_fakes::DiskImage;
use floodwall_model::{Epoch, Time};
use floodwall_sketch::{Breakdown, By, Question, Scope};
use floodwall_wire::gap::{Gap, Reason};
use floodwall_wire::query::{Part, Reply, Request, Saving, Status, Subject};

use crate::harness::{BACKGROUND, REPLICAS, Shard, minute_of, packets, plan, victim};

fn wipe(shard: &mut Shard, replica: &'static str) {
    shard.world.restore_disk(replica, DiskImage::default());
    shard.restart(replica);
}

async fn is_saved(shard: &mut Shard, replica: &str, start: Epoch) -> bool {
    matches!(
        shard.ask(replica, Request::Saving(start)).await,
        Reply::Saving(Saving::Saved | Saving::Superseded)
    )
}

async fn saved(shard: &mut Shard, start: Epoch) -> Part {
    let part = shard.part("a", minute_of(start)).await;
    assert!(part.saved, "it is not saved");
    part
}

fn step_clocks(shard: &Shard, by_ms: i64) {
    REPLICAS.iter().chain(&["controller", "x", "y"]).for_each(|name| shard.world.step_clock(name, by_ms));
}

fn make_windows_partial(shard: &mut Shard) {
    shard.collectors[0].gaps = vec![Gap { exporter: None, reason: Reason::TimeStep, part: 1.0 }];
}

#[tokio::test(start_paused = true)]
async fn a_replica_on_a_new_disk_is_ready_only_once_it_has_every_minute() {
    let mut shard = Shard::start().await;
    let first = shard.run_into_next_minute(20 * 60 + 10).await;
    shard.world.set_disk_latency("a", Duration::from_millis(3500));
    wipe(&mut shard, "a");
    while !shard.monitor("a").is_ready() {
        shard.run(0.05).await;
    }
    assert!(is_saved(&mut shard, "a", first).await);
}

#[tokio::test(start_paused = true)]
async fn a_replica_on_a_new_disk_waits_for_both_siblings_even_through_a_restart_and_one_on_its_own_does_not()
{
    let mut shard = Shard::start().await;
    shard.run_into_next_minute(70).await;
    shard.kill("c");
    shard.restart("b");
    shard.run(8.0).await;
    assert!(shard.monitor("b").is_ready());
    wipe(&mut shard, "b");
    for _ in 0..2 {
        shard.run(20.0).await;
        assert!(!shard.monitor("b").is_ready() && shard.monitor("a").is_ready());
        shard.restart("b");
    }
    shard.restart("c");
    shard.run(15.0).await;
    assert!(shard.monitor("b").is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_no_room_for_the_minutes_is_not_ready() {
    let mut shard = Shard::start().await;
    shard.run_into_next_minute(70).await;
    shard.world.set_disk_full("a", true);
    wipe(&mut shard, "a");
    shard.run(20.0).await;
    assert!(!shard.monitor("a").is_ready());
}

#[tokio::test(start_paused = true)]
async fn slow_disks_delay_a_minute_and_do_not_stop_it() {
    for (latency_ms, dead) in [(1200, None), (2500, None), (2500, Some("a")), (7000, None)] {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(50).await;
        dead.into_iter().for_each(|name| shard.kill(name));
        REPLICAS
            .iter()
            .for_each(|name| shard.world.set_disk_latency(name, Duration::from_millis(latency_ms)));
        shard.run(20.0 + 0.015 * latency_ms as f64).await;
        assert!(is_saved(&mut shard, "b", start).await, "{latency_ms} ms without {dead:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_keeps_stalling_does_not_hold_back_a_partial_minute() {
    let mut shard = Shard::start().await;
    make_windows_partial(&mut shard);
    let start = shard.run_into_next_minute(55).await;
    while shard.epoch() < start + 60 + 17 {
        for (is_paused, seconds) in [(true, 1.05), (false, 0.5)] {
            shard.world.processor("c").set_paused(is_paused);
            shard.run(seconds).await;
        }
    }
    assert_eq!(saved(&mut shard, start).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_waits_to_be_saved_raises_the_alert_until_it_is() {
    let mut shard = Shard::start().await;
    shard.world.isolate("b");
    shard.world.isolate("c");
    shard.run_into_next_minute(60).await;
    assert!(shard.monitor("a").metrics().contains("archive_failing 1\n"));
    shard.world.heal();
    shard.run(20.0).await;
    assert!(shard.monitor("a").metrics().contains("archive_failing 0\n"));
}

#[tokio::test(start_paused = true)]
async fn a_minute_whose_windows_all_three_replicas_lost_is_saved_as_partial() {
    let mut shard = Shard::start().await;
    make_windows_partial(&mut shard);
    let start = shard.run_into_next_minute(64).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    REPLICAS.into_iter().for_each(|name| shard.restart(name));
    shard.run(30.0).await;
    let part = saved(&mut shard, start).await;
    assert_eq!((part.status, packets(&part), &*part.missing[0].name), (Status::Partial, 0, "0"));
    assert_eq!(shard.ask("a", minute_of(start - 180)).await, Reply::NotFound);
}

#[tokio::test(start_paused = true)]
async fn counts_that_are_resent_after_a_shards_outage_of_nearly_five_minutes_are_saved() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(0).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    shard.run(290.0).await;
    REPLICAS.into_iter().for_each(|name| shard.restart(name));
    shard.run(2.0).await;
    for collector in 0..2 {
        for spool in shard.collectors[collector].sent.clone().chunks(200) {
            shard.collectors[collector].send_spool(spool);
            shard.run(0.02).await;
        }
    }
    shard.run(30.0).await;
    assert_eq!(packets(&saved(&mut shard, start).await), 60 * BACKGROUND);
}

#[tokio::test(start_paused = true)]
async fn a_minute_waits_for_the_deltas_of_a_collectors_earlier_life() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(0).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    shard.run(70.0).await;
    let spool = shard.collectors[0].sent.clone();
    shard.restart_collector(0);
    shard.collectors[0].has_earlier = true;
    REPLICAS.into_iter().for_each(|name| shard.restart(name));
    shard.run(2.0).await;
    for (collector, deltas) in [(1, shard.collectors[1].sent.clone()), (0, spool)] {
        for some in deltas.chunks(200) {
            shard.collectors[collector].send_spool(some);
            shard.run(0.02).await;
        }
        shard.run(30.0).await;
    }
    assert_eq!(packets(&saved(&mut shard, start).await), 60 * BACKGROUND);
}

#[tokio::test(start_paused = true)]
async fn a_minute_does_not_wait_for_deltas_that_only_a_dead_replica_is_owed() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(50).await;
    shard.restart_collector(0);
    shard.collectors[0].has_earlier = true;
    shard.run(2.0).await;
    shard.collectors[0].say_paid_up();
    shard.run(8.0 + 15.0).await;
    assert_eq!(saved(&mut shard, start).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_a_step_ahead_skips_is_not_saved() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(10).await;
    step_clocks(&shard, 300_000);
    shard.run(30.0).await;
    assert!(shard.epoch() > start + 300);
    for skipped in [60, 120, 180, 240] {
        assert_eq!(shard.ask("a", minute_of(start + skipped)).await, Reply::NotFound);
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_step_back_to_before_their_start_two_replicas_answer_and_save() {
    let mut shard = Shard::start().await;
    step_clocks(&shard, -3_600_000);
    shard.run(20.0).await;
    (0..2).for_each(|collector| shard.restart_collector(collector));
    shard.kill("c");
    let start = shard.run_into_next_minute(75).await;
    assert!(matches!(shard.ask("a", Request::Standing(shard.epoch())).await, Reply::Standing(_)));
    assert_eq!(packets(&saved(&mut shard, start).await), 60 * BACKGROUND);
}

#[tokio::test(start_paused = true)]
async fn a_late_record_supersedes_its_minute_however_late_its_delta_and_after_a_restart() {
    for (seconds, restarts) in [(260, false), (80, true)] {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(seconds).await;
        if restarts {
            REPLICAS.into_iter().for_each(|name| shard.kill(name));
            REPLICAS.into_iter().for_each(|name| shard.restart(name));
        }
        shard.run(5.0).await;
        let before = shard.collectors[0].sent.len();
        shard.collectors[0].reaches.clear();
        shard.collectors[0].add(victim().addr(), Time::start_of(start + 5), 1);
        shard.run(3.0).await;
        assert!(!saved(&mut shard, start).await.superseded);
        shard.collectors[0].send_spool(&shard.collectors[0].sent[before..]);
        shard.run(3.0).await;
        assert!(saved(&mut shard, start).await.superseded, "after {seconds} s");
        let series = Request::Series { subject: Subject::Carrier, from: start, to: start + 60 };
        assert!(
            matches!(shard.ask("a", series).await, Reply::Series(points) if points[0].status == Status::Partial)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_minute_means_the_same_under_another_plan_with_its_plans_number() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(70).await;
    let by_host = Question::rows(Breakdown { by: By::Host, protocol: None, scope: Scope::All, limit: 10 });
    let before = shard.part("a", Request::Minute(start, by_host.clone())).await;
    assert_eq!(before.findings.rows[0].1.upper.packets, 60 * BACKGROUND);
    let mut other = plan();
    let row = floodwall_model::Row {
        prefix: "198.18.0.0/17".parse().unwrap(),
        ..other.customers.rows()[0].clone()
    };
    other.customers = vec![row].into();
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    let mut disk = DiskImage::default();
    disk.insert("minutes", &shard.world.disk_image("a").files().find(|file| file.0 == "minutes").unwrap().1);
    shard.world.restore_disk("a", disk);
    shard.restart_controller_with(other);
    shard.restart("a");
    shard.run(5.0).await;
    assert_eq!(shard.part("a", Request::Minute(start, by_host)).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_network_inside_a_wider_row_has_its_own_history() {
    let mut shard = Shard::start().await;
    let from = shard.run_into_next_minute(70).await;
    for (network, expected) in [("198.18.0.0/17", 60 * BACKGROUND), ("198.18.128.0/17", 0)] {
        let subject = Subject::Network(network.parse().unwrap());
        let Reply::Series(points) = shard.ask("a", Request::Series { subject, from, to: from + 60 }).await
        else {
            panic!()
        };
        assert_eq!((points[0].status, points[0].by_protocol[1].packets), (Status::Complete, expected));
    }
}

#[tokio::test(start_paused = true)]
async fn saved_minutes_are_read_from_a_disk_that_is_full() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(70).await;
    REPLICAS.iter().for_each(|name| shard.world.set_disk_full(name, true));
    shard.run(60.0).await;
    for turn in 0..100 {
        if turn == 50 {
            shard.restart("a");
            shard.run(2.0).await;
        }
        assert_eq!(packets(&saved(&mut shard, start).await), 60 * BACKGROUND);
        shard.run(0.2).await;
    }
}

/// With `c` dead, `b` is down from just before a minute's end for so many seconds. Is the minute saved in time?
async fn is_saved_after_a_restart_beside_a_dead_sibling(seconds_down: f64) -> bool {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(40).await;
    shard.kill("c");
    shard.run(19.0).await;
    shard.kill("b");
    shard.run(seconds_down).await;
    shard.restart("b");
    shard.run(15.0).await;
    is_saved(&mut shard, "a", start).await
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_restarts_at_once_beside_a_dead_one_helps_to_save_the_minute() {
    for seconds_down in [1.5, 5.0] {
        assert!(is_saved_after_a_restart_beside_a_dead_sibling(seconds_down).await, "{seconds_down} s");
    }
}

/// The third replica cannot tell this from the other two having saved the minute, and one of them losing its disk.
#[tokio::test(start_paused = true)]
async fn a_replica_that_was_down_for_long_beside_a_dead_one_does_not_help_to_save_the_minute() {
    assert!(!is_saved_after_a_restart_beside_a_dead_sibling(30.0).await);
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_waits_for_a_dead_replica_is_on_two_disks_and_is_saved_whole_when_that_returns() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(40).await;
    shard.kill("c");
    shard.run(19.0).await;
    shard.kill("b");
    shard.run(30.0).await;
    shard.restart("b");
    shard.run(600.0).await;
    shard.kill("b");
    wipe(&mut shard, "a");
    ["b", "c"].into_iter().for_each(|name| shard.restart(name));
    shard.run(30.0).await;
    assert_eq!(packets(&saved(&mut shard, start).await), 60 * BACKGROUND);
}

/// To `a` and `b`, this is just like an outage of all three.
#[tokio::test(start_paused = true)]
async fn two_replicas_that_were_both_away_do_not_deny_a_minute_of_that_time() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(10).await + 60;
    let old_disk = shard.world.disk_image("b");
    shard.kill("a");
    shard.run(600.0).await;
    assert!(is_saved(&mut shard, "c", start).await);
    ["b", "c"].into_iter().for_each(|name| shard.kill(name));
    shard.world.restore_disk("b", old_disk);
    ["a", "b"].into_iter().for_each(|name| shard.restart(name));
    shard.run(90.0).await;
    for replica in ["a", "b"] {
        let word = shard.ask(replica, Request::Holdings { from: start, to: start + 60 }).await;
        assert_eq!(word, Reply::Holdings(Default::default()), "{replica}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_went_with_every_disk_is_given_up_once_the_collectors_have_sent_all() {
    let mut shard = Shard::start().await;
    shard.run(300.0).await;
    let start = shard.run_into_next_minute(75).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    REPLICAS.into_iter().for_each(|name| wipe(&mut shard, name));
    shard.run(2.0).await;
    shard.collectors[0].say_saved(start);
    shard.run(40.0).await;
    // The other shards' parts of it are shown only after this.
    let word = shard.ask("a", Request::Holdings { from: start, to: start + 60 }).await;
    assert!(matches!(&word, Reply::Holdings(word) if word.never.contains(&start)), "{word:?}");
}

#[tokio::test(start_paused = true)]
async fn a_pledge_never_lets_a_minute_be_saved_twice() {
    // `c` comes back to `b` as `a` is cut off. Some time later `c` is away again, and `b` returns to `a` on its old disk.
    for seconds_apart in [2.0, 4.0, 6.0, 8.0, 10.0, 14.0, 18.0] {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(40).await;
        shard.world.isolate("c");
        shard.run(19.0).await;
        let old_disk = shard.world.disk_image("b");
        shard.world.heal();
        shard.world.isolate("a");
        shard.run(seconds_apart).await;
        let was_saved = is_saved(&mut shard, "c", start).await;
        shard.kill("c");
        shard.world.restore_disk("b", old_disk);
        shard.world.heal();
        shard.restart("b");
        shard.run(30.0).await;
        assert!(!(was_saved && is_saved(&mut shard, "a", start).await), "{seconds_apart} s");
        assert!(was_saved || seconds_apart < 18.0);
    }
}

/// All clocks run five minutes ahead for so many seconds, from 10 s before a minute's end. Is a later minute saved by then?
async fn is_a_later_minute_saved_by_clocks_that_run_ahead_for(seconds: f64) -> bool {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(50).await;
    step_clocks(&shard, 300_000);
    shard.run(seconds).await;
    step_clocks(&shard, -300_000);
    shard.run(30.0).await;
    is_saved(&mut shard, "a", start + 300).await
}

#[tokio::test(start_paused = true)]
async fn clocks_that_run_ahead_for_seconds_past_a_minutes_end_do_not_save_it() {
    assert!(!is_a_later_minute_saved_by_clocks_that_run_ahead_for(45.0).await);
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_clocks_leave_early_and_come_back_to_is_saved_with_the_rest_of_its_traffic() {
    let steps = [(20, 50_000), (20, 75_000), (20, 300_000), (35, 300_000)];
    for ((at, step_ms), ahead_for) in steps.into_iter().flat_map(|step| [1.0, 6.0, 15.0].map(|it| (step, it)))
    {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(at).await;
        step_clocks(&shard, step_ms);
        shard.run(ahead_for).await;
        step_clocks(&shard, -step_ms);
        shard.run(60.0).await;
        // Each step is followed within five seconds.
        let seconds = packets(&saved(&mut shard, start).await) / BACKGROUND;
        assert!(
            (40..=60).contains(&seconds),
            "{seconds} seconds with {step_ms} ms at {at} s for {ahead_for} s"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_minute_that_a_lasting_step_ahead_ends_is_saved_within_seventy_seconds() {
    for step in [100, 3600] {
        let mut shard = Shard::start().await;
        let left = shard.run_into_next_minute(25).await;
        step_clocks(&shard, step * 1000);
        shard.run(70.0).await;
        assert!(is_saved(&mut shard, "a", left).await, "{step} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_ahead_that_stands_delays_a_minute_by_no_more_than_its_size_or_a_minute() {
    for (step, delay) in [(3, 3), (30, 30), (100, 60), (3600, 60)] {
        let mut shard = Shard::start().await;
        shard.run_into_next_minute(25).await;
        step_clocks(&shard, step * 1000);
        shard.run(5.0).await;
        let start = shard.epoch() / 60 * 60;
        shard.run((start + 60 - shard.epoch() + delay + 15) as f64).await;
        assert!(is_saved(&mut shard, "a", start).await, "{step} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_was_saved_before_its_time_is_superseded_by_its_own_traffic_however_little() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(50).await;
    shard.collectors[0].flood = 5;
    step_clocks(&shard, 300_000);
    shard.run(100.0).await;
    shard.collectors[0].flood = 0;
    step_clocks(&shard, -300_000);
    shard.run(10.0).await;
    (0..2).for_each(|collector| shard.restart_collector(collector));
    let early = saved(&mut shard, start + 360).await;
    assert_eq!((early.status, early.superseded), (Status::Complete, false));
    shard.run((start + 435 - shard.epoch()) as f64).await;
    assert!(saved(&mut shard, start + 360).await.superseded);
    assert!(!saved(&mut shard, start + 180).await.superseded);
}

#[tokio::test(start_paused = true)]
async fn a_saved_minute_that_clocks_step_back_into_is_superseded_by_its_later_traffic_however_little() {
    let mut shard = Shard::start().await;
    shard.collectors[0].flood = 5;
    let start = shard.run_into_next_minute(100).await;
    assert!(!saved(&mut shard, start).await.superseded);
    shard.collectors[0].flood = 0;
    step_clocks(&shard, -70_000);
    shard.run(10.0).await;
    (0..2).for_each(|collector| shard.restart_collector(collector));
    shard.run(40.0).await;
    assert!(saved(&mut shard, start).await.superseded);
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_needs_all_three_does_not_wait_for_pledges_to_run_out() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(40).await;
    ["b", "c"].into_iter().for_each(|name| shard.kill(name));
    shard.run(30.0).await;
    shard.restart("b");
    shard.run(15.0).await;
    shard.restart("c");
    shard.run(8.0).await;
    assert!(is_saved(&mut shard, "a", start).await);
}

#[tokio::test(start_paused = true)]
async fn a_pledge_to_a_replica_that_has_since_restarted_does_not_keep_a_new_disk_waiting() {
    let mut shard = Shard::start().await;
    shard.run_into_next_minute(57).await;
    for name in ["a", "b"] {
        shard.kill(name);
        shard.run(2.0).await;
    }
    wipe(&mut shard, "a");
    shard.restart("b");
    shard.run(8.0).await;
    assert!(shard.monitor("a").is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_refills_its_disk_never_has_a_minute_without_its_mark() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(80).await;
    shard.collectors[0].add(victim().addr(), Time::start_of(start + 5), 1);
    shard.run(200.0).await;
    for (name, phase) in [("a", 0.1), ("b", 0.4), ("c", 0.7)] {
        shard.run(phase).await;
        wipe(&mut shard, name);
        shard.run(0.3).await;
        let mut words = Vec::new();
        for _ in 0..100 {
            shard.run(0.05).await;
            words.push(shard.ask(name, Request::Saving(start)).await);
        }
        assert!(!words.contains(&Reply::Saving(Saving::Saved)), "{name}");
        assert_eq!(words.pop(), Some(Reply::Saving(Saving::Superseded)));
    }
}

#[tokio::test(start_paused = true)]
async fn empty_replicas_do_not_save_again_a_minute_that_a_collector_knows_was_saved() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(75).await;
    saved(&mut shard, start).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    REPLICAS.into_iter().for_each(|name| wipe(&mut shard, name));
    shard.run(2.0).await;
    shard.collectors[0].say_saved(start);
    shard.run(70.0).await;
    assert_eq!(shard.ask("a", minute_of(start)).await, Reply::NotFound);
    assert!(is_saved(&mut shard, "a", start + 60).await);
}
