//! One router exports to both collectors. `x` is counted, and `y` has the spare copy.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::Time;
use floodwall_wire::gap::{Gap, Reason};
use floodwall_wire::query::{Part, Status};

use crate::harness::{BACKGROUND, HOST_PPS, REPLICAS, ROUTER, Shard, packets, victim, window_of};

/// A window for which one collector reports a gap, while `y` receives these sources of the router.
async fn window_with_gap(at: usize, reason: Reason, sources_at_y: &[u64]) -> Part {
    let mut shard = Shard::start().await;
    shard.collectors[0].sources = vec![1];
    shard.collectors[1].sources = sources_at_y.to_vec();
    shard.run(5.0).await;
    let epoch = shard.epoch();
    shard.collectors[at].gaps = vec![Gap { exporter: Some(ROUTER), reason, part: 0.1 }];
    shard.run(5.0).await;
    shard.part("a", window_of(epoch)).await
}

#[tokio::test(start_paused = true)]
async fn a_sequence_gap_in_the_spare_copy_leaves_the_window_complete() {
    let part = window_with_gap(1, Reason::SequenceGap, &[1]).await;
    assert_eq!((part.status, packets(&part)), (Status::Complete, BACKGROUND / 2), "{:?}", part.missing);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_gap_in_the_counted_copy_makes_it_partial() {
    assert_eq!(window_with_gap(0, Reason::SequenceGap, &[1]).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_gap_that_may_be_in_a_stream_with_no_other_copy_makes_it_partial() {
    assert_eq!(window_with_gap(1, Reason::SequenceGap, &[2, 1]).await.status, Status::Partial);
    assert_eq!(window_with_gap(1, Reason::UnknownTemplate, &[1]).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_gap_in_a_copy_that_has_taken_over_makes_it_partial() {
    let mut shard = Shard::start().await;
    shard.collectors.iter_mut().for_each(|collector| collector.sources = vec![1]);
    shard.run(5.0).await;
    shard.collectors[0].sources = vec![3];
    shard.run(2.0).await;
    let epoch = shard.epoch();
    shard.collectors[1].gaps = vec![Gap { exporter: Some(ROUTER), reason: Reason::SequenceGap, part: 0.1 }];
    shard.run(5.0).await;
    assert_eq!(shard.part("a", window_of(epoch)).await.missing[0].reason, "sequence gap");
}

#[tokio::test(start_paused = true)]
async fn a_replica_does_not_add_one_collectors_copy_to_a_siblings_window_that_has_the_others() {
    let mut shard = Shard::start().await;
    (shard.collectors[0].folded, shard.collectors[0].reaches) = (Some(1), Vec::new());
    shard.collectors[1].sources = vec![1];
    shard.run(8.0).await;
    let epoch = shard.epoch() - 5;
    shard.restart("a");
    shard.run(1.0).await;
    shard.collectors[0].resend_all();
    shard.run(3.0).await;
    assert_eq!(packets(&shard.part("a", window_of(epoch)).await), BACKGROUND / 2);
}

#[tokio::test(start_paused = true)]
async fn windows_that_were_unfinished_at_an_orderly_restart_count_the_parcels_that_come_later_once() {
    for (copies, background) in [(1, BACKGROUND), (2, BACKGROUND / 2)] {
        let mut shard = Shard::start().await;
        shard.collectors.iter_mut().for_each(|collector| collector.wait = 11);
        shard.collectors[..copies].iter_mut().for_each(|collector| collector.sources = vec![1]);
        shard.run(15.0).await;
        let epoch = shard.epoch() - 3;
        shard.collectors.iter_mut().for_each(|collector| collector.reaches.clear());
        for collector in &mut shard.collectors[..copies] {
            collector.add(victim().addr(), Time::start_of(epoch), 1000);
        }
        shard.run(5.0).await;
        for replica in REPLICAS {
            shard.stop(replica).await;
        }
        REPLICAS.into_iter().for_each(|replica| shard.restart(replica));
        shard.run(0.5).await;
        for collector in &mut shard.collectors {
            collector.reaches = REPLICAS.to_vec();
            collector.resend_all();
        }
        shard.run(15.0).await;
        for (epoch, late) in [(epoch, 1000), (epoch + 5, 0)] {
            assert_eq!(
                packets(&shard.part("a", window_of(epoch)).await),
                background + late,
                "{copies} copies"
            );
        }
    }
}

async fn with_two_copies() -> Shard {
    let mut shard = Shard::start().await;
    shard.collectors.iter_mut().for_each(|collector| (collector.sources, collector.wait) = (vec![1], 11));
    shard.run(15.0).await;
    shard
}

/// Gives both collectors a record that has just ended. `y` places it `skew_ms` earlier.
fn export(shard: &mut Shard, lasting_ms: i64, packets: u64, skew_ms: i64) {
    let now = shard.clock.now();
    for (collector, end) in shard.collectors.iter_mut().zip([now, now.plus_ms(-skew_ms)]) {
        collector.add_flow(end.plus_ms(-lasting_ms), end, packets);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_record_that_comes_just_after_the_counted_collector_dies_is_detected_and_not_counted() {
    for after in [0.01, 0.05, 0.1] {
        let mut shard = with_two_copies().await;
        let epoch = shard.epoch() - 5;
        // Neither record is a flood by itself.
        export(&mut shard, 10_000, 7 * HOST_PPS, 0);
        shard.run(0.1).await;
        shard.collectors[0].running = false;
        shard.run(after).await;
        export(&mut shard, 10_000, 7 * HOST_PPS, 0);
        shard.run(1.2).await;
        assert!(!shard.crossings.is_empty(), "{after} s after");
        shard.run(10.0).await;
        let part = shard.part("a", window_of(epoch)).await;
        assert_eq!((part.status, packets(&part)), (Status::Partial, BACKGROUND / 2 + 7 * HOST_PPS / 10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_under_the_limit_that_both_collectors_have_at_a_handover_causes_no_crossing() {
    for (lasting_ms, tenths) in [(0, 9), (900, 9), (1_000, 9), (2_000, 18), (10_000, 90)] {
        for (skew_ms, phase) in [(0, 0.0), (150, 0.1), (150, 0.5), (40, 0.9), (40, 1.0)] {
            // `x` is cut off just after it has sent the record, or just before, and then resends everything.
            for sends_it in [true, false] {
                let mut shard = with_two_copies().await;
                shard.run(phase).await;
                export(&mut shard, lasting_ms, tenths * HOST_PPS / 10, skew_ms);
                shard.run(if sends_it { 0.1 } else { 0.0 }).await;
                shard.collectors[0].reaches.clear();
                shard.run(2.0).await;
                shard.collectors[0].reaches = REPLICAS.to_vec();
                shard.collectors[0].resend_all();
                shard.run(3.0).await;
                assert_eq!(
                    shard.crossings,
                    [],
                    "{lasting_ms} ms, {skew_ms} ms apart, at {phase}, {sends_it}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_resent_in_different_pieces_are_not_taken_for_different_records() {
    let mut shard = Shard::start().await;
    shard
        .collectors
        .iter_mut()
        .for_each(|collector| (collector.sources, collector.reaches) = (vec![1], Vec::new()));
    shard.run(2.0).await;
    let (epoch, first) = (shard.epoch() + 2, shard.collectors[0].sent.len());
    shard.run(6.0).await;
    // Each has every other delta of one second through first, and neither the same.
    for (collector, start) in shard.collectors.iter().zip([first, first + 1]) {
        collector.send_spool(&Vec::from_iter(collector.sent[start..first + 20].iter().step_by(2).cloned()));
    }
    shard.run(0.1).await;
    shard.collectors.iter_mut().for_each(|collector| collector.reaches = REPLICAS.to_vec());
    shard.collectors.iter().for_each(|collector| collector.resend_all());
    shard.run(5.0).await;
    assert_eq!(packets(&shard.part("a", window_of(epoch)).await), BACKGROUND / 2);
}

#[tokio::test(start_paused = true)]
async fn replicas_that_have_counted_different_copies_show_one_complete_window_and_never_revise_it() {
    for (reached, fuller) in [(&["a"][..], 0), (&["a"], 1), (&["a", "b"], 0), (&["a", "b"], 1)] {
        let mut shard = Shard::start().await;
        shard.collectors.iter_mut().for_each(|collector| collector.sources = vec![1]);
        shard.run(5.0).await;
        shard.collectors[0].reaches = reached.to_vec();
        shard.run(3.0).await;
        // The two collectors put one record on different sides of a second's edge.
        let epoch = shard.epoch();
        for (place, collector) in shard.collectors.iter_mut().enumerate() {
            collector.add(victim().addr(), Time::start_of(epoch).plus_ms(-i64::from(place != fuller)), 1);
        }
        shard.run(3.0).await;
        shard.collectors[0].reaches = REPLICAS.to_vec();
        shard.collectors[0].resend_all();
        let mut shown = BTreeMap::<_, BTreeSet<_>>::new();
        for replica in REPLICAS.into_iter().cycle().take(300) {
            shard.run(0.02).await;
            let part = shard.part(replica, window_of(epoch)).await;
            if part.status == Status::Complete {
                shown.entry((packets(&part), part.revised)).or_default().insert(replica);
            }
        }
        let of_majority = BACKGROUND / 2 + u64::from((reached.len() == 2) == (fuller == 0));
        assert_eq!(shown, [((of_majority, false), REPLICAS.into())].into(), "{reached:?}, {fuller}");
    }
}
