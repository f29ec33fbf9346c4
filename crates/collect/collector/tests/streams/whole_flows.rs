//! A router that exports one flow in 1,000 whole.

use floodwall_model::routers::{Router, Sampling};

use crate::export::{EVERY_MS, Export, Format};
use crate::rig::Rig;

/// Whether so many exported flows get their host blocked. Each stands for so many hundredths of its limit.
async fn is_blocked(flows: i64, hundredths: u32, sampling: Option<Sampling>) -> bool {
    let (during, packets) = (4_000..4_000 + flows * EVERY_MS, 20 * hundredths);
    let export =
        Export { packets, bytes: 100 * packets, in_a_datagram: 1, ..Export::new(Format::Ipfix, during) };
    let router = Router { sampling, ..Router::new(export.from.ip()) };
    let mut rig = Rig::start(&[export], 10).await;
    rig.declare(vec![router]);
    rig.run_until(9_000).await;
    rig.crossed_at.is_some()
}

#[tokio::test(start_paused = true)]
async fn many_flows_at_twice_the_limit_are_blocked_and_a_few_that_stand_for_more_are_not() {
    assert!(is_blocked(400, 1, Some(Sampling::Flows)).await);
    assert!(!is_blocked(5, 100, Some(Sampling::Flows)).await);
}

#[tokio::test(start_paused = true)]
async fn the_same_few_flows_are_a_flood_if_nothing_says_that_flows_are_sampled() {
    assert!(is_blocked(5, 100, None).await);
}
