//! A collector stands in for another, as a drain or a retirement asks, only if it gets all that the other does.

use floodwall_model::routers::ExportKind;

use crate::export::Export;
use crate::export::Format::Ipfix;
use crate::rig::Rig;
use crate::unequal::{END, wrong_windows};

/// What the replica says in each of some seconds, with no answer twice in a row.
async fn stand_ins(rig: &mut Rig, seconds: std::ops::Range<i64>) -> Vec<[bool; 2]> {
    let mut all = Vec::new();
    for second in seconds {
        rig.run_until(1000 * second).await;
        all.push(rig.stand_ins());
    }
    all.dedup();
    all
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_a_few_records_does_not_stand_in_though_it_stamps_others_differently() {
    let whole = Export::new(Ipfix, 0..END);
    let lesser = Export { lacks_one_in: Some(50), restamps_one_in: Some(37), ..whole.second() };
    let mut rig = Rig::start(&[whole, lesser], 75).await;
    let answers = stand_ins(&mut rig, 5..26).await;
    assert!(answers.iter().all(|[_, lesser]| !lesser), "{answers:?}");
    assert_eq!((wrong_windows(&mut rig).await, rig.stand_ins()), (vec![], [true, false]));
}

#[tokio::test(start_paused = true)]
async fn whole_copies_that_stamp_some_records_differently_stand_in_and_complete_their_windows() {
    let whole = Export::new(Ipfix, 0..END);
    let restamped = Export { restamps_one_in: Some(37), ..whole.second() };
    let mut rig = Rig::start(&[whole, restamped], 75).await;
    assert_eq!(stand_ins(&mut rig, 13..26).await, [[true; 2]]);
    assert_eq!((rig.windows(13..20).await, rig.crossed_at), (vec![(true, 10)], None));
}

#[tokio::test(start_paused = true)]
async fn a_declared_copy_that_lacks_a_few_records_does_not_stand_in() {
    let whole = Export::new(Ipfix, 0..END);
    for copy in [whole.second(), whole.elsewhere()] {
        for lacks_one_in in [Some(50), None] {
            let exports = [whole.clone(), Export { lacks_one_in, ..copy.clone() }];
            let mut rig = Rig::declared(&exports, 75, ExportKind::Copies).await;
            assert_eq!(stand_ins(&mut rig, 5..12).await, [[true, lacks_one_in.is_none()]]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_steady_loss_could_hide_any_lack_does_not_stand_in() {
    let whole = Export::new(Ipfix, 0..END);
    let lossy = Export { lacks_one_in: Some(50), arriving: 0..92, in_a_datagram: 1, ..whole.second() };
    let mut rig = Rig::start(&[whole, lossy], 75).await;
    assert_eq!(stand_ins(&mut rig, 6..20).await, [[true, false]]);
}

#[tokio::test(start_paused = true)]
async fn a_new_replica_says_that_it_has_compared_the_exports_only_after_some_seconds() {
    let whole = Export::new(Ipfix, 0..END);
    let lesser = Export { lacks_one_in: Some(50), ..whole.second() };
    let mut rig = Rig::start(&[whole, lesser], 75).await;
    rig.run_until(0).await;
    assert_eq!((rig.has_compared_exports(), rig.stand_ins()), (false, [true, true]));
    rig.run_until(4000).await;
    assert!(!rig.has_compared_exports());
    rig.run_until(7000).await;
    assert_eq!((rig.has_compared_exports(), rig.stand_ins()), (true, [true, false]));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_only_now_hears_a_collector_has_not_compared_the_exports() {
    let whole = Export::new(Ipfix, 0..END);
    let mut rig = Rig::start(&[whole.clone(), whole.second()], 75).await;
    rig.world.cut(crate::rig::COLLECTORS[0], crate::rig::REPLICAS[0]);
    rig.run_until(13_000).await;
    assert!(!rig.has_compared_exports());
    rig.world.heal();
    rig.run_until(17_000).await;
    assert!(!rig.has_compared_exports());
    rig.run_until(22_000).await;
    assert!(rig.has_compared_exports());
}
