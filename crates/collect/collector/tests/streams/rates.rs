//! A collector returns with the sampling rate that it has saved, while every other node restarts.

use crate::export::Export;
use crate::export::Format::Ipfix;
use crate::rig::{REPLICAS, Rig};

/// The router announces 1 in 4,000, and then `rate` while the first collector is away. By that first rate it has twice the limit.
/// Returns once the second collector has stopped too, and the replicas have restarted.
async fn after_an_absence(rate: u32) -> Rig {
    let announces = vec![(0..1_000, 4_000), (12_000..13_000, rate)];
    let export = Export { announces, ..Export::new(Ipfix, 0..30_000) };
    let export = Export { senders: crate::export::Senders::Flood(18_000, 1 << 24), ..export };
    let mut rig = Rig::start(&[export.clone(), export.second()], 50).await;
    rig.run_until(10_000).await;
    rig.kill_collector(0);
    rig.run_until(17_000).await;
    rig.kill_collector(1);
    rig.restart_replicas().await;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_saved_rate_blocks_only_if_no_collector_has_heard_it_replaced() {
    for (rate, other_returns_at) in
        [1_000, 4_000].into_iter().flat_map(|rate| [17_000, 20_000, 29_000].map(|at| (rate, at)))
    {
        let mut rig = after_an_absence(rate).await;
        rig.start_collector(0);
        rig.run_until(other_returns_at).await;
        rig.start_collector(1);
        rig.run_until(30_000).await;
        assert_eq!(
            rig.crossed_at.map(|at| at < 21_000),
            (rate == 4_000).then_some(true),
            "{rate}, {other_returns_at}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_rate_is_no_newer_for_being_saved_again() {
    let mut rig = after_an_absence(1_000).await;
    REPLICAS.into_iter().for_each(|replica| rig.world.isolate(replica));
    rig.start_collector(0);
    rig.run_until(22_000).await;
    rig.kill_collector(0);
    rig.world.heal();
    rig.run_until(22_100).await;
    rig.start_collector(0);
    rig.run_until(30_000).await;
    assert_eq!(rig.crossed_at, None);
}
