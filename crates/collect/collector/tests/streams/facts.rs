//! What two exports have been found to be holds when they come to have few senders, and through any restart.

use floodwall_fakes::DiskImage;
use itertools::iproduct;

use crate::export::Format::{Ipfix, Sflow, V5};
use crate::export::{Export, Senders};
use crate::rig::{COLLECTORS, REPLICAS, Rig};
use crate::unequal::FORMATS;

const END: i64 = 36_000;

/// Many senders become few after 10 s, and after 14 s every node restarts. The replicas may lose their disks.
async fn restarted(exports: &[Export], percent: u64, are_wiped: bool) -> Rig {
    let mut rig = Rig::start(exports, percent).await;
    rig.run_until(14_000).await;
    rig.gives_kinships = are_wiped;
    (0..COLLECTORS.len()).for_each(|place| rig.kill_collector(place));
    for (place, name) in REPLICAS.into_iter().enumerate().filter(|_| are_wiped) {
        rig.kill_replica(place);
        rig.world.restore_disk(name, DiskImage::default());
    }
    rig.restart_replicas().await;
    (0..COLLECTORS.len()).for_each(|place| rig.start_collector(place));
    rig
}

#[tokio::test(start_paused = true)]
async fn copies_with_few_senders_count_once_after_every_node_has_restarted() {
    let cases = [(V5, 1, true), (Ipfix, 5, true), (Sflow, 1, true), (Sflow, 1, false)];
    for ((format, senders, is_elsewhere), are_wiped) in iproduct!(cases, [false, true]) {
        let first = Export { senders: Senders::Then(10_000, senders), ..Export::new(format, 0..END) };
        let second = if is_elsewhere { first.elsewhere() } else { first.second() };
        let mut rig = restarted(&[first, second], 70, are_wiped).await;
        rig.run_until(END).await;
        let seen = (rig.windows(24..32).await, rig.crossed_at);
        assert_eq!(seen, (vec![(true, 10)], None), "{format:?}, {is_elsewhere}, {are_wiped}");
    }
}

/// Two halves of a router's traffic, which number their datagrams alike but for a small offset.
fn halves(first: Export) -> [Export; 2] {
    [Export { collector: 1, seed: 1, first_number: first.first_number + 40, ..first.clone() }, first]
}

#[tokio::test(start_paused = true)]
async fn halves_go_on_adding_up_when_their_traffic_becomes_one_flow() {
    for (format, senders) in iproduct!(FORMATS, [1, 3]) {
        let first = Export { senders: Senders::Then(8_000, senders), ..Export::new(format, 0..24_000) };
        let mut rig = Rig::start(&halves(first), 30).await;
        rig.run_until(24_000).await;
        assert_eq!(rig.windows(7..20).await, [(true, 20)], "{format:?}, {senders}");
    }
}

#[tokio::test(start_paused = true)]
async fn halves_of_one_flow_add_up_and_are_blocked_after_every_node_has_restarted() {
    for (format, are_wiped) in iproduct!([Ipfix, Sflow], [false, true]) {
        let first = Export { senders: Senders::Then(10_000, 1), ..Export::new(format, 0..END) };
        let mut rig = restarted(&halves(first), 90, are_wiped).await;
        rig.run_until(17_000).await;
        rig.crossed_at = None;
        rig.run_until(END).await;
        let seen = (rig.windows(24..32).await, rig.crossed_at.is_some());
        assert_eq!(seen, (vec![(true, 20)], true), "{format:?}, {are_wiped}");
    }
}

#[tokio::test(start_paused = true)]
async fn halves_that_have_never_had_more_than_one_flow_complete_no_window_and_block_only_alone() {
    let first = Export { senders: Senders::Among(1), ..Export::new(Sflow, 0..20_000) };
    for percent in [70, 200] {
        let mut rig = Rig::start(&halves(first.clone()), percent).await;
        rig.run_until(20_000).await;
        assert_eq!((rig.windows(7..16).await, rig.crossed_at.is_some()), (vec![(false, 10)], percent > 100));
    }
}

#[tokio::test(start_paused = true)]
async fn known_halves_that_become_copies_are_found_out_by_their_many_senders() {
    for format in FORMATS {
        let first = Export::new(format, 0..24_000);
        let mut rig =
            Rig::start(&[Export { seed: 1, borrows_again: 10_000, ..first.second() }, first], 30).await;
        rig.run_until(24_000).await;
        assert_eq!(rig.windows(12..20).await, [(true, 10)], "{format:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn known_copies_whose_few_senders_come_in_another_order_complete_no_window_and_block_only_alone() {
    for (format, senders) in iproduct!([Ipfix, Sflow], [3, 8]) {
        let first = Export { senders: Senders::Then(8_000, senders), ..Export::new(format, 0..24_000) };
        let mut rig =
            Rig::start(&[Export { seed: 1, borrows: 0..12_000, ..first.elsewhere() }, first], 70).await;
        rig.run_until(24_000).await;
        assert_eq!(rig.windows(7..11).await, [(true, 10)], "{format:?}, {senders}");
        assert_eq!(
            (rig.windows(12..20).await, rig.crossed_at),
            (vec![(false, 10)], None),
            "{format:?}, {senders}"
        );
    }
}
