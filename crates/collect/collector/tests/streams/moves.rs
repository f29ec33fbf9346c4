//! A router that is heard at another collector is not silent, but half of one is.

use crate::export::Format::{Ipfix, Sflow, Untimed, V5};
use crate::export::{EVERY_MS, Export, Senders};
use crate::rig::Rig;

const END: i64 = 36_000;

async fn late_windows(exports: &[Export]) -> Vec<(bool, u64)> {
    let mut rig = Rig::start(exports, 30).await;
    rig.run_until(END).await;
    rig.windows(25..31).await
}

#[tokio::test(start_paused = true)]
async fn a_router_that_moves_or_drops_a_destination_is_not_missed_at_the_old_one() {
    for format in [V5, Ipfix, Untimed, Sflow] {
        for from in [0, 12_000, 15_000, 17_000] {
            let old = Export::new(format, 0..15_000);
            let exports = [old.clone(), Export { during: from..END, ..old.second() }];
            assert_eq!(late_windows(&exports).await, [(true, 10)], "{exports:#?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_is_missed_though_another_behind_its_address_goes_on() {
    let old = Export::new(Sflow, 0..15_000);
    let neighbour = Export { from: ([127, 0, 0, 9], 4002).into(), seed: 2, first_number: 9, ..old.clone() };
    let other = |from| Export { during: from..END, seed: 1, ..old.second() };
    for exports in [
        vec![old.clone(), other(0)],
        vec![old.clone(), other(9_000)],
        vec![old.clone(), neighbour, other(15_000)],
    ] {
        assert_eq!(late_windows(&exports).await, [(false, 10)], "{exports:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_that_has_moved_is_missed_when_it_falls_silent_there() {
    let old = Export::new(Sflow, 0..10_000);
    let exports = [old.clone(), Export { during: 10_000..20_000, ..old.second() }];
    assert_eq!(late_windows(&exports).await, [(false, 0)]);
}

#[tokio::test(start_paused = true)]
async fn no_window_is_complete_while_a_slower_copy_has_yet_to_take_over() {
    for format in [V5, Sflow] {
        let old = Export::new(format, 0..20_000);
        let exports = [old.clone(), Export { during: 0..END, delay: (0, 8_000), ..old.second() }];
        let mut rig = Rig::start(&exports, 30).await;
        rig.run_until(END + 6_000).await;
        let windows = rig.windows(18..36).await;
        assert!(windows.iter().all(|(is_complete, tenths)| !is_complete || *tenths == 10), "{windows:?}");
        assert_eq!(windows.last(), Some(&(true, 10)));
    }
}

/// An export whose path takes `lag`, and the same from another address on a quick one, with its numbers carried on.
fn moved_off_a_slow_path(old: Export, lag: i64, collector: usize, outage: i64) -> [Export; 2] {
    let records = ((old.during.end + outage) / EVERY_MS) as u32;
    let first_number = old.first_number + if matches!(old.format, Sflow) { records / 2 } else { records };
    let new = Export { during: old.during.end + outage..24_000, collector, first_number, ..old.elsewhere() };
    [Export { delay: (0, lag), ..old }, new]
}

#[tokio::test(start_paused = true)]
async fn an_export_that_moves_off_a_slow_path_is_not_added_to_its_former_self() {
    for format in [V5, Ipfix, Untimed, Sflow] {
        for (lag, collector, outage) in [(700, 1, 0), (2_000, 0, 0), (2_000, 1, 0), (4_500, 1, 1_000)] {
            let exports = moved_off_a_slow_path(Export::new(format, 0..12_300), lag, collector, outage);
            let mut rig = Rig::start(&exports, 75).await;
            rig.run_until(END).await;
            assert_eq!(rig.crossed_at, None, "{exports:#?}");
            let windows = rig.windows(10..23).await;
            assert!(windows.iter().all(|(_, tenths)| *tenths <= 10), "{windows:?} of {exports:#?}");
            assert_eq!(windows.last().unwrap().1, 10, "{exports:#?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_just_after_such_a_move_is_blocked() {
    let old = Export { senders: Senders::Flood(15_000, 1 << 24), ..Export::new(Ipfix, 0..12_000) };
    let [old, new] = moved_off_a_slow_path(old, 2_000, 1, 0);
    let new = Export { first_number: old.first_number + 60, ..new };
    let mut rig = Rig::start(&[old, new], 200).await;
    rig.run_until(17_000).await;
    assert!(rig.crossed_at.is_some_and(|at| at > 15_000), "{:?}", rig.crossed_at);
}
