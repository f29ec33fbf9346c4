//! Covers that are made ahead of need, and those that a storm gets at once.

use std::collections::BTreeSet;

use floodwall_model::{Class, ClassSet, Crossing, Filter, Level};
use floodwall_rules::*;
use floodwall_wire::edge::EdgeReport;
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::budget::{host, with_rows};
use crate::rig::*;

const ROWS: u32 = 50;
/// It has no room for a cover on each of their subnets.
const BUDGET: u32 = 150;

/// Twenty hosts in each row, all over its /22.
fn victims() -> Vec<String> {
    (0..20).flat_map(|nth| (0..ROWS).map(move |row| host(row, 1 + nth * 51))).collect()
}

fn whole_rows() -> Vec<String> {
    (0..ROWS).map(|row| host(row, 0).replace("/32", "/22")).collect()
}

fn targets(filters: &[Filter]) -> Vec<String> {
    BTreeSet::from_iter(filters.iter().map(|it| it.target)).iter().map(IpNet::to_string).collect()
}

fn prove(rig: &mut Rig, hosts: &[String], class: Class) {
    rig.stall(20);
    let crossings = hosts.iter().map(|it| rig.crossing(it, class)).collect();
    rig.hear_together(rig.ledger.version(), crossings);
}

/// The storm is on course, and each row's first victim has been proved.
fn stormy() -> Rig {
    let mut rig = with_rows(100, BUDGET);
    rig.hear_rising(&victims());
    prove(&mut rig, &victims()[..ROWS as usize], Class::Udp);
    rig
}

fn set_pace(rig: &mut Rig, routes_per_second: u32) {
    rig.report("edge-1", EdgeReport { routes_per_second: Some(routes_per_second), ..EdgeReport::default() });
}

#[test]
fn each_row_of_a_storm_gets_one_cover_at_its_first_proof_which_is_then_committed_under_the_same_id() {
    let mut rig = stormy();
    let sent = rig.provisional();
    assert_eq!((targets(&sent), sent.len()), (whole_rows(), 50));
    prove(&mut rig, &victims(), Class::Udp);
    assert_eq!(rig.provisional(), []);
    rig.lead();
    assert_eq!((rig.targets(), rig.ledger.history().count()), (whole_rows(), 0));
    for filter in sent {
        let rule = rig.rule(&filter.target.to_string());
        assert_eq!((rule.id(), &rule.origin), (&filter.rule_id, &Origin::Cover));
    }
}

#[test]
fn other_customers_floods_in_a_storm_get_their_own_filters_at_once_even_two_in_a_row() {
    let (mut rig, others) = (stormy(), [host(70, 1), host(71, 1), host(71, 900)]);
    rig.provisional();
    prove(&mut rig, &others, Class::Udp);
    assert_eq!(targets(&rig.provisional()), others);
}

#[test]
fn no_cover_is_made_up_to_the_last_flood_that_leaves_a_twentieth_free_or_that_an_edge_installs_in_2_s() {
    // 1,169 has 1,053 ordinary places, of which 52 are spare.
    for (budget, pace, is_storm) in [(1168, 500, false), (1166, 500, true), (1168, 499, true)] {
        let mut rig = with_rows(100, budget);
        set_pace(&mut rig, pace);
        rig.hear_rising(&victims());
        prove(&mut rig, &victims(), Class::Udp);
        let has_cover = targets(&rig.provisional()).iter().any(|it| !it.ends_with("/32"));
        rig.lead();
        assert_eq!([has_cover, rig.ledger.rules().any(|it| it.origin == Origin::Cover)], [is_storm; 2]);
        assert!(rig.ledger.rules().len() > 990, "a storm that is barely one gets few covers");
    }
}

#[test]
fn hosts_that_rise_in_rows_with_no_proved_flood_make_no_storm() {
    let (mut rig, few) = (with_rows(100, BUDGET), [host(0, 1), host(0, 900), host(1, 1)]);
    rig.hear_rising(&victims());
    prove(&mut rig, &few, Class::Udp);
    assert_eq!(targets(&rig.provisional()), few);
}

#[test]
fn innocent_bursts_give_no_cover_to_a_few_floods_beside_them_or_to_many_that_rise_at_another_time() {
    for (floods, pace, later_ms) in [(1, 2, 0), (5, 250, 0), (40, 250, 400)] {
        let mut rig = with_rows(100, 3000);
        set_pace(&mut rig, pace);
        let floods = Vec::from_iter((1..=floods).map(|nth| host(0, nth)));
        rig.hear_rising(&Vec::from_iter((1..1000).map(|nth| host(0, nth)).filter(|it| !floods.contains(it))));
        rig.stall(later_ms);
        rig.hear_rising(&floods);
        prove(&mut rig, &floods, Class::Udp);
        assert_eq!(targets(&rig.provisional()), floods);
        rig.lead();
        assert_eq!(rig.targets(), floods);
    }
}

#[test]
fn a_flood_after_a_storm_gets_its_own_rule_though_its_row_was_on_course() {
    let mut rig = with_rows(100, BUDGET);
    rig.hear_rising(&victims());
    prove(&mut rig, &victims()[1..ROWS as usize], Class::Udp);
    rig.provisional();
    rig.pass(5, &Second::quiet());
    rig.flood(&host(0, 1), Class::Udp);
    assert_eq!(rig.targets()[0], host(0, 1));
}

#[test]
fn controllers_that_hear_a_storm_in_other_orders_end_with_the_same_covers() {
    for seed in 0..10 {
        let (mut rig, mut hosts) = (with_rows(100, BUDGET), victims());
        let mut sent = Vec::new();
        rig.hear_rising(&hosts);
        hosts.shuffle(&mut StdRng::seed_from_u64(seed));
        for some in hosts.chunks(7) {
            prove(&mut rig, some, Class::Udp);
            sent.extend(rig.provisional());
        }
        let covers = Vec::from_iter(targets(&sent).into_iter().filter(|it| !it.ends_with("/32")));
        assert!(covers == whole_rows() && sent.len() < 75, "seed {seed}: {:?}", targets(&sent));
    }
}

#[test]
fn victims_that_lie_close_together_get_covers_no_wider_than_they_need() {
    let mut rig = with_rows(100, BUDGET);
    let hosts = Vec::from_iter((0..ROWS).flat_map(|row| (0..20).map(move |nth| host(row, 256 + nth * 12))));
    prove(&mut rig, &hosts, Class::Udp);
    let subnets = Vec::from_iter((0..ROWS).map(|row| host(row, 256).replace("/32", "/24")));
    assert_eq!(targets(&rig.provisional()), subnets);
}

#[test]
fn another_protocol_in_a_storm_widens_the_cover_before_its_commit_and_after() {
    let mut rig = stormy();
    rig.provisional();
    let mut classes = ClassSet::from(Class::Udp).as_matched();
    for (last, class) in [(52, Class::Gre), (103, Class::Esp)] {
        prove(&mut rig, &[host(0, last)], class);
        classes = classes | class.into();
        let sent = rig.provisional();
        assert_eq!((targets(&sent), sent[0].classes), (whole_rows()[..1].to_vec(), classes));
        rig.lead();
        assert_eq!((rig.targets(), rig.rule(&whole_rows()[0]).filter.classes), (whole_rows(), classes));
    }
}

#[test]
fn a_provisional_cover_is_committed_by_its_warrant_after_every_controller_has_restarted() {
    let mut rig = stormy();
    let orphan = rig.orphan();
    rig.restart();
    rig.stall(20_000);
    let report = EdgeReport { orphans: vec![orphan], ..EdgeReport::default() };
    rig.report("edge-0", report);
    rig.lead();
    assert_eq!(
        (rig.targets(), &rig.rule(&whole_rows()[0]).origin),
        (whole_rows()[..1].to_vec(), &Origin::Cover)
    );
}

#[test]
fn a_storms_cover_takes_in_no_suppressed_target_and_none_is_made_in_a_pause() {
    let mut rig = with_rows(100, BUDGET);
    let spared = rig.apply(block(&host(0, 700))).unwrap().unwrap();
    rig.apply(withdraw(&spared, 600)).unwrap();
    prove(&mut rig, &victims(), Class::Udp);
    assert!(rig.provisional().iter().all(|it| !it.target.contains(&spared.target())));
    rig.apply(Command::Pause(true)).unwrap();
    rig.pass(1, &Second::quiet());
    assert!(rig.ledger.rules().all(|it| it.origin != Origin::Cover));
}

#[test]
fn a_twentieth_of_the_places_is_kept_for_rows_first_floods_and_covers_free_it_again() {
    let mut rig = with_rows(100, 100);
    for nth in 0..86 {
        rig.flood(&host(nth / 2, 1 + nth % 2), Class::Udp);
    }
    assert!(rig.targets().iter().all(|it| it.ends_with("/32")));
    prove(&mut rig, &[host(0, 900), host(60, 1), host(61, 1), host(61, 900)], Class::Udp);
    assert_eq!(targets(&rig.provisional()), [host(60, 1), host(61, 1)]);
    rig.lead();
    let covers = rig.targets().into_iter().filter(|it| it.ends_with("/30")).count();
    assert_eq!((rig.targets().len(), covers), (86, 4));
}

#[test]
fn a_wide_filter_goes_on_an_earlier_assent_unless_its_replica_has_lost_a_collector_since() {
    for (calm_ms, is_sent) in [(60_000, true), (200, true), (199, false)] {
        let mut rig = Rig::new();
        rig.provisional();
        rig.stall(200);
        rig.calm_ms = calm_ms;
        rig.hear(Crossing { level: Level::Subnet, ..rig.crossing("10.0.0.0/24", Class::Udp) });
        assert_eq!(rig.provisional_without_a_new_assent(usize::MAX).len(), usize::from(is_sent));
    }
}

#[test]
fn edges_that_connect_together_have_the_covers_sent_again_at_once_and_then_once_more() {
    let mut rig = stormy();
    rig.provisional();
    let again = [(); 3].map(|()| {
        rig.connect_an_edge();
        rig.provisional().len()
    });
    rig.stall(100);
    assert_eq!((again, rig.provisional().len()), ([50, 0, 0], 50));
}
