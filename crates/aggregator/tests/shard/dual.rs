//! One router exports to both collectors. `x` is counted, and `y` has the spare copy.

use floodwall_wire::delta::Gap;
use floodwall_wire::query::Request::Window;
use floodwall_wire::query::{Part, Status};

use crate::harness::{BACKGROUND, ROUTER, Shard, packets};

/// A window for which one collector reports a gap, while `y` receives these sources of the router.
async fn window_with_gap(at: usize, reason: &str, sources_at_y: &[u32]) -> Part {
    let mut shard = Shard::start().await;
    shard.collectors[0].sources = vec![1];
    shard.collectors[1].sources = sources_at_y.to_vec();
    shard.run(5.0).await;
    let epoch = shard.epoch();
    shard.collectors[at].gaps = vec![Gap { exporter: Some(ROUTER), reason: reason.into(), part: 0.1 }];
    shard.run(5.0).await;
    shard.part("a", Window(epoch)).await
}

#[tokio::test(start_paused = true)]
async fn a_sequence_gap_in_the_spare_copy_leaves_the_window_complete() {
    let part = window_with_gap(1, Gap::SEQUENCE, &[1]).await;
    assert_eq!((part.status, packets(&part)), (Status::Complete, BACKGROUND / 2), "{:?}", part.missing);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_gap_in_the_counted_copy_makes_it_partial() {
    assert_eq!(window_with_gap(0, Gap::SEQUENCE, &[1]).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_gap_that_may_be_in_a_stream_with_no_other_copy_makes_it_partial() {
    assert_eq!(window_with_gap(1, Gap::SEQUENCE, &[2, 1]).await.status, Status::Partial);
    assert_eq!(window_with_gap(1, "unknown template", &[1]).await.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_gap_in_a_copy_that_has_taken_over_makes_it_partial() {
    let mut shard = Shard::start().await;
    shard.collectors.iter_mut().for_each(|collector| collector.sources = vec![1]);
    shard.run(5.0).await;
    shard.collectors[0].sources = vec![3];
    shard.run(2.0).await;
    let epoch = shard.epoch();
    shard.collectors[1].gaps = vec![Gap { exporter: Some(ROUTER), reason: Gap::SEQUENCE.into(), part: 0.1 }];
    shard.run(5.0).await;
    assert_eq!(shard.part("a", Window(epoch)).await.missing[0].reason, Gap::SEQUENCE);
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
    assert_eq!(packets(&shard.part("a", Window(epoch)).await), BACKGROUND / 2);
}
