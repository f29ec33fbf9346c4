//! Two copies on paths of different lengths have no record in common until the slower has caught up.

use crate::export::Export;
use crate::export::Format::{Ipfix, Sflow, Untimed, V5};
use crate::rig::Rig;

const END: i64 = 34_000;

/// An export, and a second that nothing but its records shows to be a copy.
fn unannounced_pairs() -> impl Iterator<Item = (Export, Export)> {
    [V5, Ipfix, Untimed, Sflow].into_iter().flat_map(|format| {
        let first = Export::new(format, 0..END);
        let elsewhere = Export { from: ([127, 0, 0, 10], 4000).into(), ..first.second() };
        [(first.clone(), elsewhere), (first.clone(), Export { collector: 0, ..first.second() })]
    })
}

async fn assert_counted_once(mut rig: Rig, exports: &[Export]) {
    rig.run_until(END).await;
    let windows = rig.windows(10..30).await;
    assert!(windows.iter().all(|(_, tenths)| *tenths <= 10), "{windows:?} of {exports:#?}");
    assert_eq!(rig.crossed_at, None, "a copy caused a block: {exports:#?}");
}

#[tokio::test(start_paused = true)]
async fn replicas_that_restart_learn_from_the_collectors_which_exports_are_copies() {
    for (first, second) in unannounced_pairs() {
        for (lag, restarted) in [(2_000, 0..1), (8_000, 0..3)] {
            let exports = [first.clone(), Export { during: 3_000..END, delay: (0, lag), ..second.clone() }];
            let mut rig = Rig::start(&exports, 75).await;
            rig.run_until(20_000).await;
            for replica in restarted.clone() {
                rig.restart_replica(replica).await;
            }
            rig.run_until(END).await;
            assert_eq!(rig.crossed_at, None, "{exports:#?}");
            let windows = rig.windows(22..30).await;
            assert!(windows.iter().all(|(_, tenths)| *tenths <= 10), "{windows:?} of {exports:#?}");
        }
    }
}

fn with_quicker_second(first: &Export, second: &Export, lag: i64) -> [Export; 2] {
    [Export { delay: (0, lag), ..first.clone() }, Export { during: 18_300..END, ..second.clone() }]
}

#[tokio::test(start_paused = true)]
async fn a_second_export_on_a_quicker_path_counts_once() {
    for (first, second) in unannounced_pairs() {
        for lag in [300, 700, 1_200, 2_000, 4_500] {
            let exports = with_quicker_second(&first, &second, lag);
            assert_counted_once(Rig::start(&exports, 75).await, &exports).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_router_whose_clock_is_ahead_adds_up_once_it_has_proved_no_copy() {
    for (first, second) in unannounced_pairs() {
        let exports = with_quicker_second(&first, &Export { seed: 1, ..second }, 2_000);
        let mut rig = Rig::start(&exports, 75).await;
        rig.run_until(END).await;
        assert!(rig.crossed_at.is_some_and(|at| at < 22_300), "{:?} of {exports:#?}", rig.crossed_at);
        assert!(rig.windows(20..30).await.iter().all(|(_, tenths)| *tenths == 20), "{exports:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_router_hides_no_flood_that_it_or_the_older_ones_prove_alone() {
    let from = |last: u8| ([127, 0, 0, last], 4000).into();
    let older = |seed: u8, during| Export {
        from: from(seed),
        seed: seed.into(),
        delay: (0, 4_000),
        ..Export::new(Ipfix, during)
    };
    let new = Export { from: from(20), collector: 1, ..Export::new(Ipfix, 18_300..END) };
    let thin = |export| Export { arriving: 0..50, ..export };
    let flood =
        |seed| Export { senders: crate::export::Senders::Flood(15_000, 1 << 24), ..older(seed, 0..END) };
    for (exports, percent) in [
        (vec![Export { arriving: 0..20, ..older(1, 0..END) }, new.clone()], 200),
        ((1..=6).map(flood).map(thin).chain([new]).collect(), 70),
    ] {
        let mut rig = Rig::start(&exports, percent).await;
        rig.run_until(END).await;
        assert!(rig.crossed_at.is_some_and(|at| (18_300..20_500).contains(&at)), "{:?}", rig.crossed_at);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_needs_a_new_routers_share_is_blocked_once_that_has_proved_no_copy() {
    let old = Export {
        delay: (0, 4_000),
        senders: crate::export::Senders::Flood(14_300, 1 << 24),
        ..Export::new(Ipfix, 0..16_300)
    };
    let from = ([127, 0, 0, 20], 4000).into();
    let new = Export { from, seed: 1, collector: 1, ..Export::new(Ipfix, 18_300..20_300) };
    let mut rig = Rig::start(&[old, new], 90).await;
    rig.run_until(END).await;
    assert!(rig.crossed_at.is_some_and(|at| at < 24_000), "{:?}", rig.crossed_at);
}
