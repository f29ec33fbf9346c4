//! The same reflectors show in every part of a flood, so samples that match are not yet copies.

use crate::export::Format::{Ipfix, Sflow, Untimed};
use crate::export::{Export, Senders};
use crate::rig::Rig;

const END: i64 = 20_000;

/// Floods that follow a little other traffic, and floods that are the first traffic of all.
fn floods() -> impl Iterator<Item = (i64, Senders)> {
    let pools = |from| [4, 10, 30, 100, 300, 1_000, 3_000].map(|among| (from, Senders::Flood(from, among)));
    [0, 8_000].into_iter().flat_map(pools)
}

/// The two together have `tenths` of one whole export, which is twice the limit.
async fn assert_adds_up(exports: [Export; 2], from: i64, tenths: u64) {
    let mut rig = Rig::start(&exports, 2_000 / tenths).await;
    rig.run_until(END).await;
    let windows = rig.windows(from / 1000 + 1..16).await;
    assert!(windows.iter().all(|(_, counted)| *counted == tenths), "{windows:?} of {exports:#?}");
    assert!(rig.crossed_at.is_some_and(|at| at < from + 2_500), "{:?} of {exports:#?}", rig.crossed_at);
}

#[tokio::test(start_paused = true)]
async fn a_balancers_halves_of_a_flood_add_up() {
    for (format, (from, senders)) in floods().flat_map(|flood| [(Sflow, flood), (Untimed, flood)]) {
        let whole = Export { senders, ..Export::new(format, 0..END) };
        let first = Export { arriving: 0..50, ..whole.clone() };
        assert_adds_up([first, Export { collector: 1, arriving: 50..100, ..whole }], from, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_routers_behind_one_address_add_up_in_one_flood() {
    for (from, senders) in floods() {
        for (format, collector) in [(Untimed, 0), (Sflow, 1), (Ipfix, 0)] {
            let first = Export { senders, ..Export::new(format, 0..END) };
            assert_adds_up([first.clone(), Export { collector, seed: 1, ..first.second() }], from, 20).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_routers_with_one_clock_add_up_in_one_flood() {
    for (format, (from, senders)) in floods().flat_map(|flood| [(Ipfix, flood), (Untimed, flood)]) {
        let first = Export { senders, ..Export::new(format, 0..END) };
        assert_adds_up([first.clone(), Export { seed: 1, ..first.elsewhere() }], from, 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_routers_add_up_though_their_numbers_keep_step() {
    for (from, senders) in floods() {
        let first = Export { senders, ..Export::new(Sflow, 0..END) };
        assert_adds_up([first.clone(), Export { collector: 1, seed: 1, ..first }], from, 20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_flood_count_once_whatever_each_loses() {
    for (_, senders) in floods() {
        for (one, other) in [(100, 100), (100, 50), (95, 10), (80, 80)] {
            let first = Export { senders, arriving: 0..one, ..Export::new(Sflow, 0..END) };
            let second = Export { arriving: 0..other, luck: 1, ..first.second() };
            let exports = [first.clone(), Export { first_number: first.first_number + 7, ..second }];
            let mut rig = Rig::start(&exports, 75).await;
            rig.run_until(END).await;
            let windows = rig.windows(1..16).await;
            assert!(windows.iter().all(|(_, tenths)| *tenths <= 10), "{windows:?} of {exports:#?}");
            assert_eq!(rig.crossed_at, None, "{exports:#?}");
        }
    }
}
