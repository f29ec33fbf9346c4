//! What is declared of a router's exports holds whatever their records show.

use floodwall_model::routers::ExportKind::{Copies, Parts};

use crate::export::Format::{Ipfix, Sflow, V5};
use crate::export::{Export, Senders};
use crate::rig::{Rig, one_router};

const END: i64 = 24_000;

/// A line card with so few senders that nothing would link its copies.
fn card(domain: u32) -> Export {
    Export { senders: Senders::Among(4), domain, seed: domain.into(), ..Export::new(Ipfix, 0..END) }
}

/// Two line cards, and their copies in another format, from another address and in other domains.
fn cards_and_copies(collector: usize) -> [Export; 4] {
    let copy = |domain| Export { format: V5, collector, domain: domain + 7, ..card(domain).elsewhere() };
    [card(1), card(2), copy(1), copy(2)]
}

#[tokio::test(start_paused = true)]
async fn copies_count_once_and_their_line_cards_add_up() {
    let on_two_ports =
        [card(1), card(2), card(1).second(), card(2).second()].map(|it| Export { collector: 0, ..it });
    for exports in [cards_and_copies(0), cards_and_copies(1), on_two_ports] {
        for (percent, is_flood) in [(37, false), (100, true)] {
            let mut rig = Rig::declared(&exports, percent, Copies).await;
            rig.run_until(END).await;
            assert_eq!(rig.crossed_at.map(|at| at < 3_000), is_flood.then_some(true), "{exports:#?}");
            assert_eq!(rig.windows(8..20).await, [(true, 20)], "{exports:#?}");
            assert_eq!(rig.suspicions(), [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn either_copy_carries_on_alone() {
    for ending in [0..2, 2..4] {
        let mut exports = cards_and_copies(1);
        exports[ending].iter_mut().for_each(|export| export.during.end = 10_000);
        let mut rig = Rig::declared(&exports, 37, Copies).await;
        rig.run_until(END).await;
        assert_eq!(rig.crossed_at, None);
        let windows = rig.windows(6..20).await;
        assert!(
            windows.iter().all(|(is_complete, tenths)| *tenths == 20 || (*tenths < 20 && !is_complete)),
            "{windows:?}"
        );
        assert_eq!(windows.last(), Some(&(true, 20)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_card_that_comes_back_on_another_port_rejoins_its_export() {
    let back = Export { during: 10_200..END, collector: 0, ..card(2).second() };
    let mut rig = Rig::declared(&[card(1), Export { during: 0..10_000, ..card(2) }, back], 37, Copies).await;
    rig.run_until(END).await;
    let windows = rig.windows(11..20).await;
    assert!(
        windows.iter().all(|(is_complete, tenths)| *tenths == 20 || (*tenths < 20 && !is_complete)),
        "{windows:?}"
    );
    assert_eq!((rig.crossed_at, windows.last()), (None, Some(&(true, 20))));
}

#[tokio::test(start_paused = true)]
async fn parts_add_up_though_they_repeat_one_packet() {
    let first = Export { senders: Senders::Among(1), ..Export::new(Sflow, 0..END) };
    let exports = [first.clone(), first.second()];
    let mut rig = Rig::start(&exports, 75).await;
    rig.run_until(14_000).await;
    assert_eq!((rig.crossed_at, rig.suspicions()), (None, vec!["undecided".into()]));
    rig.declare(vec![one_router(&exports, Parts)]);
    rig.run_until(END).await;
    assert!(rig.crossed_at.is_some_and(|at| at < 19_000), "{:?}", rig.crossed_at);
    assert_eq!(rig.windows(18..21).await, [(true, 20)]);
}

#[tokio::test(start_paused = true)]
async fn declaring_copies_and_taking_that_back_counts_nothing_twice() {
    let first = Export::new(Ipfix, 0..END + 4_000);
    for second in [first.second(), first.elsewhere(), Export { delay: (0, 1_500), ..first.second() }] {
        let exports = [first.clone(), second];
        let mut rig = Rig::start(&exports, 75).await;
        for (at, routers) in [(8_000, vec![one_router(&exports, Copies)]), (15_000, Vec::new())] {
            rig.run_until(at).await;
            rig.declare(routers);
        }
        rig.run_until(END + 4_000).await;
        let windows = rig.windows(7..23).await;
        assert!(
            windows.iter().all(|(is_complete, tenths)| *tenths == 10 || (*tenths < 10 && !is_complete)),
            "{windows:?}"
        );
        assert_eq!((rig.crossed_at, windows.last()), (None, Some(&(true, 10))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_declaration_that_the_records_belie_is_reported_and_copies_that_differ_leave_windows_partial() {
    let first = Export::new(Ipfix, 0..END);
    for (seed, kind, window, ground) in
        [(1, Copies, (false, 10), "copies_differ"), (0, Parts, (false, 20), "parts_match")]
    {
        let mut rig = Rig::declared(&[first.clone(), Export { seed, ..first.elsewhere() }], 30, kind).await;
        rig.run_until(END).await;
        assert_eq!((rig.windows(8..18).await, rig.suspicions()), (vec![window], vec![ground.into()]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_declared_router_that_begins_beside_another_is_not_held_against_it() {
    let old = Export::new(Ipfix, 0..END);
    let new = Export { during: 12_000..END, clock: 4_000, seed: 1, ..old.elsewhere() };
    let exports = [old, new];
    let mut rig = Rig::start(&exports, 100).await;
    rig.declare(exports.chunks(1).map(|export| one_router(export, Copies)).collect());
    rig.run_until(15_000).await;
    assert!(rig.crossed_at.is_some_and(|at| at > 12_000), "{:?}", rig.crossed_at);
}

#[tokio::test(start_paused = true)]
async fn exports_that_add_up_and_may_be_one_routers_traffic_twice_are_reported() {
    let first = Export::new(Ipfix, 0..END);
    let other = Export { seed: 1, ..first.second() };
    for (second, grounds) in [
        (Export { format: Sflow, ..other.clone() }, &["two_samplers"][..]),
        (Export { clock: 400_000, ..other.clone() }, &["far_apart"]),
        (other, &[]),
        (first.second(), &[]),
    ] {
        let mut rig = Rig::start(&[first.clone(), second], 30).await;
        rig.run_until(14_000).await;
        assert_eq!(rig.suspicions(), grounds);
    }
}
