//! A collector that returns knows which streams to wait for.

use crate::export::Format::{Ipfix, Sflow};
use crate::export::{Export, Senders};
use crate::rig::{COLLECTORS, Rig};

/// The windows from 15 s after the first collector, which is down from 12 s on, has returned.
async fn windows_after_a_return(exports: &[Export], second: i64) -> Vec<(bool, u64)> {
    let mut rig = Rig::start(exports, 30).await;
    rig.run_until(12_000).await;
    rig.kill_collector(0);
    rig.run_until(1000 * second).await;
    rig.start_collector(0);
    rig.run_until(1000 * (second + 25)).await;
    rig.windows(second + 15..second + 20).await
}

#[tokio::test(start_paused = true)]
async fn a_silent_line_card_is_awaited_unless_another_has_taken_its_place() {
    for format in [Ipfix, Sflow] {
        let card = |domain, during| Export { domain, seed: domain.into(), ..Export::new(format, during) };
        let cards = [card(1, 0..40_000), card(2, 0..8_000), card(3, 14_000..40_000)];
        assert_eq!(windows_after_a_return(&cards[..2], 13).await, [(false, 10)]);
        assert_eq!(windows_after_a_return(&cards, 13).await, [(true, 20)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_that_moved_while_its_collector_was_down_is_not_awaited() {
    for second in [25, 400] {
        let old = Export { in_a_datagram: 20, ..Export::new(Ipfix, 0..12_000) };
        let exports = [old.clone(), Export { during: 15_000..1000 * (second + 25), ..old.second() }];
        assert_eq!(windows_after_a_return(&exports, second).await, [(true, 10)], "{second}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_gets_its_first_lifes_name_is_no_late_copy_of_its_second() {
    let lives = [0..10_000, 10_500..30_000, 30_500..60_000].map(|during| Export {
        from: ([127, 0, 0, 9], 4000 + during.start as u16).into(),
        booted: during.start,
        first_number: 1,
        senders: Senders::Among(300),
        ..Export::new(Sflow, during)
    });
    let mut rig = Rig::start(&lives, 30).await;
    rig.run_until(38_000).await;
    rig.kill_collector(0);
    rig.run_until(38_500).await;
    rig.start_collector(0);
    rig.run_until(60_000).await;
    assert_eq!(rig.windows(45..55).await, [(true, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_silent_router_is_awaited_though_its_collector_is_wiped_and_every_replica_restarts() {
    let silent = Export::new(Ipfix, 0..12_000);
    let other = Export { collector: 0, seed: 1, during: 0..40_000, ..silent.elsewhere() };
    let mut rig = Rig::start(&[silent, other], 30).await;
    rig.run_until(12_000).await;
    rig.kill_collector(0);
    rig.world.restore_disk(COLLECTORS[0], Default::default());
    rig.restart_replicas().await;
    rig.run_until(13_000).await;
    rig.start_collector(0);
    rig.run_until(40_000).await;
    assert_eq!(rig.windows(15..35).await, [(false, 10)]);
}
