use std::time::Duration;

use floodwall_fakes::{Conditions, DiskImage};
use floodwall_model::{Epoch, Protocol, Time};
use floodwall_wire::query::Request::{Peaks, Series};
use floodwall_wire::query::{Part, Reply, Request, Saving, Status, Subject};

use crate::harness::{BACKGROUND, HOST_PPS, REPLICAS, Shard, minute_of, packets, victim};

/// Runs through one whole minute and so many seconds more.
async fn through_a_minute(shard: &mut Shard, seconds: Epoch) -> Epoch {
    shard.run_into_next_minute(60 + seconds).await
}

async fn saved(shard: &mut Shard, replica: &str, start: Epoch) -> Part {
    let part = shard.part(replica, minute_of(start)).await;
    assert!(part.saved, "{replica} has not saved it");
    part
}

#[tokio::test(start_paused = true)]
async fn a_minute_is_open_then_saved_alike_on_every_replica() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(30).await;
    let open = shard.part("a", minute_of(start)).await;
    assert_eq!((open.status, open.saved), (Status::Open, false));
    for never in [start + 1, start + 60, start - 600, Epoch::MIN + 8, Epoch::MAX - 7] {
        assert_eq!(shard.ask("a", minute_of(never)).await, Reply::NotFound);
    }
    shard.run(33.0).await;
    let part = saved(&mut shard, "a", start).await;
    assert_eq!((part.status, packets(&part), part.superseded), (Status::Complete, 60 * BACKGROUND, false));
    for replica in REPLICAS {
        assert_eq!(saved(&mut shard, replica, start).await, part);
    }
}

#[tokio::test(start_paused = true)]
async fn once_one_replica_calls_a_minute_saved_the_other_two_do_not_both_deny_it() {
    let mut shard = Shard::start().await;
    let from = shard.run_into_next_minute(59).await;
    shard.world.set_conditions(Conditions { delay: Duration::from_millis(100), ..Conditions::default() });
    for _ in 0..250 {
        REPLICAS.iter().for_each(|replica| shard.post(replica, Request::Saving(from)));
        shard.run(0.04).await;
    }
    let say =
        |answers: &[Reply], saving| answers.iter().filter(|answer| **answer == Reply::Saving(saving)).count();
    let rounds: Vec<_> = shard
        .posted_answers
        .chunks(3)
        .map(|round| (say(round, Saving::Saved), say(round, Saving::NotBegun)))
        .collect();
    assert!(rounds.contains(&(0, 3)) && rounds.contains(&(3, 0)) && !rounds.contains(&(1, 2)), "{rounds:?}");
}

#[tokio::test(start_paused = true)]
async fn series_and_peaks_come_from_the_saved_minutes() {
    let mut shard = Shard::start().await;
    let from = shard.run_into_next_minute(70).await;
    shard.collectors[0].add(victim().addr(), shard.world.now(), 1000);
    shard.run(55.0).await;
    let row = |prefix: &str| Subject::Row { customer: "acme".into(), prefix: prefix.parse().unwrap() };
    let all = [60 * BACKGROUND, 60 * BACKGROUND + 1000];
    for (subject, expected) in [
        (Subject::Carrier, all),
        (Subject::Customer("acme".into()), all),
        (row("198.18.0.0/16"), all),
        (row("10.0.0.0/8"), [0, 0]),
        (Subject::Customer("other".into()), [0, 0]),
    ] {
        let Reply::Series(points) = shard.ask("b", Series { subject, from, to: from + 600 }).await else {
            panic!()
        };
        let udp: Vec<_> =
            points.iter().map(|point| point.by_protocol[Protocol::Udp as usize].packets).collect();
        assert_eq!(udp, expected);
    }
    let Reply::Peaks(_, peaks) = shard.ask("b", Peaks { from, to: from + 600 }).await else { panic!() };
    assert_eq!((peaks.rows[0].host.packets, peaks.rows[0].prefix.packets), (1000, 1000 + BACKGROUND));
}

#[tokio::test(start_paused = true)]
async fn a_saved_minute_outlives_one_disk_after_another_and_any_one_replica_serves_it() {
    let mut shard = Shard::start().await;
    let old_disk = shard.world.disk_image("b");
    let start = through_a_minute(&mut shard, 200).await;
    let part = saved(&mut shard, "a", start).await;
    for (replica, disk) in [("a", DiskImage::default()), ("b", old_disk), ("c", DiskImage::default())] {
        shard.world.restore_disk(replica, disk);
        shard.restart(replica);
        while !shard.monitor(replica).is_ready() {
            shard.run(0.05).await;
        }
    }
    REPLICAS.into_iter().for_each(|replica| shard.kill(replica));
    shard.restart("c");
    shard.run(3.0).await;
    assert_eq!(saved(&mut shard, "c", start).await, part);
}

#[tokio::test(start_paused = true)]
async fn a_partial_minute_is_saved_by_two_replicas_and_only_superseded_by_what_comes_later() {
    let mut shard = Shard::start().await;
    shard.kill("a");
    let start = shard.run_into_next_minute(20).await;
    shard.collectors[0].reaches.clear();
    shard.run(1.0).await;
    shard.collectors[0].reaches = REPLICAS.to_vec();
    shard.run(39.0 + 2.0 + 15.0).await;
    let part = saved(&mut shard, "b", start).await;
    assert_eq!((part.status, &*part.missing[0].name, part.superseded), (Status::Partial, "x", false));
    shard.collectors[0].resend_all();
    shard.restart("a");
    shard.run(6.0).await;
    for replica in REPLICAS {
        assert_eq!(saved(&mut shard, replica, start).await, Part { superseded: true, ..part.clone() });
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_for_a_minute_whose_windows_are_gone_supersedes_it() {
    let mut shard = Shard::start().await;
    let start = through_a_minute(&mut shard, 200).await;
    shard.collectors[0].resend_all();
    shard.run(3.0).await;
    assert!(!saved(&mut shard, "a", start).await.superseded);
    shard.collectors[0].add(victim().addr(), Time::start_of(start + 5), 1);
    shard.run(3.0).await;
    assert!(saved(&mut shard, "a", start).await.superseded);
}

#[tokio::test(start_paused = true)]
async fn what_a_collector_resends_after_a_long_stop_supersedes_a_minute_only_if_some_of_it_is_new() {
    let cases = [(260.0, false, false), (260.0, true, false), (700.0, false, false), (260.0, true, true)];
    for (stop_seconds, is_new, restarts) in cases {
        let mut shard = Shard::start().await;
        let start = shard.run_into_next_minute(45).await;
        if is_new {
            shard.collectors[0].reaches.clear();
        }
        shard.run(2.0).await;
        let spool = shard.collectors[0].sent.clone();
        shard.collectors[0].running = false;
        shard.run(stop_seconds).await;
        if restarts {
            shard.restart("a");
            shard.run(10.0).await;
        }
        shard.restart_collector(0);
        shard.run(2.0).await;
        assert!(!saved(&mut shard, "a", start).await.superseded);
        shard.collectors[0].send_spool(&spool);
        shard.run(5.0).await;
        assert_eq!(saved(&mut shard, "a", start).await.superseded, is_new, "after {stop_seconds} s");
    }
}

/// A collector stops within a minute, is back long afterwards, and later still resends what the minute already has.
async fn resend_from_a_backup(restarted_replica: Option<&'static str>) {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(45).await;
    shard.run(2.0).await;
    let spool = shard.collectors[0].sent.clone();
    shard.collectors[0].running = false;
    shard.run(260.0).await;
    restarted_replica.into_iter().for_each(|name| shard.restart(name));
    shard.restart_collector(0);
    shard.run(30.0).await;
    assert!(!saved(&mut shard, "a", start).await.superseded);
    shard.collectors[0].send_spool(&spool);
    shard.run(5.0).await;
    assert!(!saved(&mut shard, "a", start).await.superseded, "a resend passed for late data");
}

#[tokio::test(start_paused = true)]
async fn what_a_restored_collector_resends_supersedes_no_minute_that_has_it() {
    resend_from_a_backup(None).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_knows_a_resend_from_late_data() {
    resend_from_a_backup(Some("a")).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_replica_saves_nothing_until_a_sibling_is_back() {
    let mut shard = Shard::start().await;
    shard.world.isolate("b");
    shard.world.isolate("c");
    let start = through_a_minute(&mut shard, 300).await;
    assert!(!shard.part("a", minute_of(start)).await.saved);
    shard.world.heal();
    shard.run(15.0).await;
    assert_eq!(packets(&saved(&mut shard, "c", start).await), 60 * BACKGROUND);
}

#[tokio::test(start_paused = true)]
async fn full_disks_stop_saves_and_alert_but_do_not_stop_detection() {
    let mut shard = Shard::start().await;
    let earlier = through_a_minute(&mut shard, 10).await;
    shard.world.set_disk_full("a", true);
    shard.run(60.0).await;
    saved(&mut shard, "b", earlier + 60).await;
    shard.world.set_disk_full("b", true);
    shard.run(70.0).await;
    assert!(!shard.part("c", minute_of(earlier + 120)).await.saved);
    assert!(shard.monitor("a").metrics().contains("archive_failing 1\n"));
    shard.collectors[0].flood = 2 * HOST_PPS / 20;
    shard.run(0.6).await;
    assert!(shard.crossings.iter().any(|(from, _)| from == "a"));
    shard.world.set_disk_full("a", false);
    shard.world.set_disk_full("b", false);
    shard.run(15.0).await;
    for start in [earlier, earlier + 60, earlier + 120] {
        assert_eq!(saved(&mut shard, "a", start).await.status, Status::Complete);
    }
    assert!(shard.monitor("a").metrics().contains("archive_failing 0\n"));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_disk_delays_neither_detection_nor_the_others_saves() {
    let mut shard = Shard::start().await;
    shard.world.set_disk_latency("a", Duration::from_secs(600));
    let start = through_a_minute(&mut shard, 10).await;
    saved(&mut shard, "b", start).await;
    shard.collectors[0].flood = 2 * HOST_PPS / 20;
    shard.run(0.6).await;
    assert!(shard.crossings.iter().any(|(from, _)| from == "a"));
}

#[tokio::test(start_paused = true)]
async fn many_requests_for_an_unsaved_minute_are_all_answered_and_crowd_out_no_other_query() {
    let mut shard = Shard::start().await;
    let start = through_a_minute(&mut shard, 0).await;
    shard.world.set_disk_latency("a", Duration::from_millis(200));
    (0..40).for_each(|_| shard.post("a", minute_of(start)));
    let series = shard.ask("a", Series { subject: Subject::Carrier, from: start, to: start + 60 }).await;
    assert!(matches!(series, Reply::Series(_)), "{series:?}");
    shard.run(0.6).await;
    assert_eq!(shard.posted_answers.len(), 40);
    for answer in &shard.posted_answers {
        assert!(matches!(answer, Reply::Part(part) if packets(part) == 60 * BACKGROUND), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_without_true_time_serves_its_saved_minutes_and_denies_none() {
    let mut shard = Shard::start().await;
    let start = through_a_minute(&mut shard, 5).await;
    let before = saved(&mut shard, "a", start).await;
    REPLICAS.iter().for_each(|name| shard.kill(name));
    shard.restart_controller_alone();
    shard.world.step_clock("a", -7_200_000);
    shard.restart("a");
    shard.run(4.0).await;
    assert_eq!(saved(&mut shard, "a", start).await, before);
    assert!(matches!(shard.ask("a", minute_of(start + 60)).await, Reply::Unavailable(_)));
    assert!(!shard.monitor("a").is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_a_flipped_bit_in_its_databases_own_tables_goes_on_saving() {
    // This is the type of redb's own tables, one of which it opens only to write.
    const NAME: &[u8] = b"redb::PageList";
    let mut shard = Shard::start().await;
    let first = through_a_minute(&mut shard, 10).await;
    let mut image = shard.world.disk_image("a");
    let (_, sound) = image.files().find(|(name, _)| *name == "minutes").unwrap();
    let places: Vec<_> = (0..sound.len()).filter(|at| sound[*at..].starts_with(NAME)).collect();
    assert!(!places.is_empty());
    for at in places {
        let mut file = sound.clone();
        file[at + 7] ^= 1;
        image.insert("minutes", &file);
        shard.world.restore_disk("a", image.clone());
        shard.restart("a");
        let next = shard.run_into_next_minute(15).await;
        for start in [first, next - 60] {
            assert_eq!(saved(&mut shard, "a", start).await, saved(&mut shard, "b", start).await);
        }
        assert!(shard.monitor("a").metrics().contains("archive_failing 0\n"), "after a flip at {at}");
    }
}
