//! One router at three quarters of the limit that sends the very bytes of two routers at one and a half times.
//!
//! The two are owed a block, so both get one. A declaration tells them apart.

use floodwall_model::Time;
use floodwall_model::routers::ExportKind;

use crate::export::Format::{Ipfix, Sflow, Untimed};
use crate::export::{Export, Senders};
use crate::rig::Rig;

const END: i64 = 32_000;

/// All that the collectors get before a time.
fn bytes(exports: &[Export], until: i64) -> Vec<impl Ord + use<>> {
    let each = exports.iter().flat_map(|export| {
        let early = export.datagrams(Time(1_800_000_000_000)).into_iter().filter(|(at, _)| *at < until);
        early.map(|(at, payload)| (at, export.collector, export.from, payload))
    });
    let mut all: Vec<_> = each.collect();
    all.sort();
    all
}

/// The flood is blocked while the two are still the same. Returns what a replica suspects by the end.
async fn assert_pair(innocent: [Export; 2], flood: [Export; 2], same_until: i64) -> Vec<String> {
    assert!(bytes(&innocent, same_until) == bytes(&flood, same_until));
    let mut undeclared = Rig::start(&flood, 75).await;
    undeclared.run_until(END).await;
    let (crossed_at, suspicions) = (undeclared.crossed_at, undeclared.suspicions());
    assert!(crossed_at.is_some_and(|at| at < same_until), "{crossed_at:?}");
    drop(undeclared);

    let mut declared = Rig::declared(&innocent, 75, ExportKind::Copies).await;
    declared.run_until(END).await;
    assert_eq!(declared.crossed_at, None, "a copy caused a block");
    let windows = declared.windows(10..28).await;
    assert!(windows.iter().all(|(_, tenths)| *tenths <= 10), "{windows:?}");
    suspicions
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_that_is_eight_seconds_quicker_equals_a_new_router_whose_clock_is_ahead() {
    let first = Export::new(Ipfix, 0..END);
    let second = Export { during: 20_000..END, ..first.elsewhere() };
    let behind = Export { during: 8_000..28_000, clock: -8_000, ..first.clone() };
    assert_pair([Export { delay: (0, 8_000), ..first }, second.clone()], [behind, second], 28_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_few_even_senders_equals_a_second_router_that_carries_as_much_of_them() {
    for among in [1, 4] {
        let first = Export { senders: Senders::InTurn(among), ..Export::new(Ipfix, 0..END) };
        let other = Export { seed: 1, ..first.elsewhere() };
        assert_eq!(assert_pair([first.clone(), first.elsewhere()], [first, other], END).await, ["alike"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_another_address_and_format_and_no_times_equals_a_second_router_with_the_same_senders() {
    let first = Export { senders: Senders::InTurn(300), ..Export::new(Sflow, 0..END) };
    let copy = Export { format: Untimed, ..first.elsewhere() };
    let other = Export { seed: 1, ..copy.clone() };
    assert_eq!(assert_pair([first.clone(), copy], [first, other], END).await, ["alike"]);
}

#[tokio::test(start_paused = true)]
async fn a_move_off_a_slow_path_with_fresh_numbers_equals_a_new_router_beside_one_that_stops() {
    let old = Export::new(Ipfix, 0..12_000);
    let new = Export { during: 12_000..END, ..old.elsewhere() };
    let behind = Export { during: 2_000..14_000, clock: -2_000, ..old.clone() };
    assert_pair([Export { delay: (0, 2_000), ..old }, new.clone()], [behind, new], END).await;
}

/// The one router is at its limit and no higher, so only its copy could get it blocked. The flood's block waits until the two differ.
async fn crossing_beside_a_quicker_export(is_flood: bool) -> Option<i64> {
    let first = Export { senders: Senders::Flood(14_300, 1 << 24), ..Export::new(Ipfix, 0..END) };
    let new = Export { during: 18_300..END, ..first.elsewhere() };
    let behind = Export {
        during: 4_000..END,
        clock: -4_000,
        senders: Senders::Flood(18_300, 1 << 24),
        seed: 1,
        borrows: 0..18_300,
        ..first.clone()
    };
    let (innocent, flood) = ([Export { delay: (0, 4_000), ..first }, new.clone()], [behind, new]);
    assert!(bytes(&innocent, 22_300) == bytes(&flood, 22_300));
    let mut rig = Rig::start(&if is_flood { flood } else { innocent }, 100).await;
    rig.run_until(END).await;
    rig.crossed_at
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_that_is_four_seconds_quicker_equals_a_shared_flood_for_as_long() {
    assert_eq!(crossing_beside_a_quicker_export(false).await, None);
    assert!(crossing_beside_a_quicker_export(true).await.is_some_and(|at| (22_300..24_000).contains(&at)));
}

#[tokio::test(start_paused = true)]
#[should_panic = "it is late"]
async fn known_issue_a_shared_flood_is_blocked_within_a_second_of_differing_from_a_copy() {
    assert!(crossing_beside_a_quicker_export(true).await.unwrap() < 23_300, "it is late");
}

/// Two samples of the same packets have no more records in common than one each of twice as many.
#[tokio::test(start_paused = true)]
async fn two_samplers_of_one_router_add_up_and_are_named() {
    let flows = Export::new(Ipfix, 0..END);
    let mut rig = Rig::start(&[flows.clone(), Export { format: Sflow, seed: 1, ..flows.second() }], 75).await;
    rig.run_until(END).await;
    assert!(rig.crossed_at.is_some_and(|at| at < 3_000), "{:?}", rig.crossed_at);
    assert_eq!(rig.suspicions(), ["two_samplers"]);
}
