//! More floods than the routers have room for.

use floodwall_model::{Class, ClassSet};
use floodwall_rules::*;

use crate::rig::*;

fn with_budget(budget: u32, floods: &[&str]) -> Rig {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.budget = budget);
    floods.iter().for_each(|target| rig.flood(target, Class::Ntp));
    rig
}

#[test]
fn the_closest_neighbours_share_a_rule_so_that_a_new_flood_gets_its_own() {
    let rig = with_budget(3, &["10.0.0.4/32", "10.0.0.6/32", "10.0.0.200/32", "2001:db8::1/128"]);
    assert_eq!(rig.targets(), ["10.0.0.4/30", "10.0.0.200/32", "2001:db8::1/128"]);
    let replaced = EndedBy::Replaced(rig.rule("10.0.0.4/30").id().clone());
    assert_eq!(rig.ledger.history().filter(|rule| rule.ending.as_ref().unwrap().by == replaced).count(), 2);
}

#[test]
fn a_cover_answers_every_flood_inside_it_and_widens_for_them() {
    let mut rig = with_budget(1, &["10.0.0.4/32", "10.0.0.7/32"]);
    rig.replan(|plan| plan.policy.budget = 10);
    rig.flood("10.0.0.5/32", Class::Syn);
    assert_eq!(rig.targets(), ["10.0.0.4/30"]);
    assert_eq!(rig.rule("10.0.0.4/30").filter.classes, ClassSet::from_iter([Class::Ntp, Class::Syn]));
}

#[test]
fn a_cover_is_held_by_one_hosts_flood_and_not_by_innocent_traffic() {
    let mut rig = with_budget(1, &["10.0.0.4/32", "10.0.0.200/32"]);
    assert_eq!(rig.lasts(&Second::quiet().dropped([Some(2 * LIMIT), Some(0)])), None);
    assert!(matches!(rig.lasts(&Second::seen(&[(Class::Tcp, 5 * LIMIT)])), Some(60..=64)));
}

#[test]
fn a_flood_with_no_neighbour_raises_an_alert_and_is_blocked_when_room_is_made() {
    for stranger in ["10.0.1.129/32", "10.0.2.1/32", "2001:db8::1/128"] {
        let mut rig = with_budget(1, &["10.0.1.127/32", stranger]);
        assert_eq!(rig.unblocked(stranger), Some(Origin::Alert(Unblocked::Budget)));
        rig.apply(withdraw(&rig.rule("10.0.1.127/32"), 0)).unwrap();
        rig.pass(1, &Second::quiet());
        rig.flood(stranger, Class::Ntp);
        assert_eq!((rig.targets(), rig.unblocked(stranger)), (vec![stranger.into()], None));
    }
}

#[test]
fn a_cover_takes_in_neither_an_operators_rule_nor_a_suppressed_target() {
    let mut rig = with_budget(1, &[]);
    rig.apply(block("10.0.0.4/32")).unwrap();
    rig.flood("10.0.0.5/32", Class::Ntp);
    assert_eq!(rig.targets(), ["10.0.0.4/32"]);

    rig.apply(withdraw(&rig.rule("10.0.0.4/32"), 600)).unwrap();
    rig.flood("10.0.0.1/32", Class::Ntp);
    rig.flood("10.0.0.7/32", Class::Ntp);
    assert_eq!(rig.targets(), ["10.0.0.1/32"]);
}

#[test]
fn hosts_of_different_subnets_share_a_cover_only_when_no_subnet_has_two_rules() {
    let mut rig =
        with_budget(3, &["10.0.4.1/32", "10.0.7.1/32", "2001:db8::1/128", "2001:db8:0:ffff::1/128"]);
    assert_eq!(rig.targets(), ["10.0.4.1/32", "10.0.7.1/32", "2001:db8::/48"]);
    rig.flood("10.0.200.1/32", Class::Ntp);
    assert_eq!(rig.targets(), ["10.0.4.0/22", "10.0.200.1/32", "2001:db8::/48"]);

    rig.replan(|plan| plan.policy.widest_v4 = 22);
    rig.flood("10.0.100.1/32", Class::Ntp);
    assert_eq!(rig.unblocked("10.0.100.1/32"), Some(Origin::Alert(Unblocked::Budget)));
}

#[test]
fn an_answer_that_the_first_release_logged_still_stops_at_the_subnet() {
    let mut rig = with_budget(1, &["10.0.4.1/32"]);
    let crossings = vec![rig.crossing("10.0.7.1/32", Class::Ntp)];
    let logged = postcard::to_stdvec(&(0_u8, crossings)).unwrap();
    rig.apply(postcard::from_bytes(&logged).unwrap()).unwrap();
    assert_eq!(rig.targets(), ["10.0.4.1/32"]);
}

#[test]
fn innocent_traffic_holds_a_cover_for_half_an_hour_after_the_last_proof_and_a_carpet_for_as_long_as_it_lasts()
{
    for (dropped, ends) in [(3 * LIMIT, true), (200 * LIMIT, false)] {
        let mut rig = with_budget(1, &["10.0.4.1/32", "10.0.7.1/32"]);
        let second = Second::quiet().dropped([Some(dropped), Some(0)]);
        rig.pass(1000, &second);
        rig.flood("10.0.4.1/32", Class::Ntp);
        rig.pass(1790, &second);
        assert_eq!(matches!(rig.views()[0].held, Some(Held::Neighbours { seconds_left: 10..=12 })), ends);
        assert_eq!(rig.turns("10.0.4.0/22", &second).is_some(), ends);
        let innocent = Second { edges: second.edges, ..Second::seen(&[(Class::Ntp, dropped)]) };
        assert_eq!(matches!(rig.lasts(&innocent), Some(60..=64)), ends);
    }
}

#[test]
fn an_edge_that_is_short_of_routes_has_the_closest_neighbours_share_rules() {
    let mut rig = with_budget(10, &["10.0.0.4/32", "10.0.0.6/32", "10.0.0.200/32", "10.0.9.1/32"]);
    rig.pass(2, &Second { room_for: Some(3), ..Second::quiet() });
    assert_eq!(rig.targets(), ["10.0.0.4/30", "10.0.0.200/32", "10.0.9.1/32"]);
    // The next cover would have to spare another customer, which takes a route.
    rig.pass(2, &Second { room_for: Some(1), ..Second::quiet() });
    assert_eq!(rig.targets(), ["10.0.0.0/24", "10.0.9.1/32"]);
}

#[test]
fn a_nested_rows_rule_between_two_neighbours_does_not_keep_them_from_sharing() {
    let rig = with_budget(2, &["10.0.1.1/32", "10.0.1.129/32", "10.0.3.1/32"]);
    assert_eq!(rig.targets(), ["10.0.0.0/22", "10.0.1.129/32"]);
    assert_eq!(rig.rule("10.0.0.0/22").filter.except, [net("10.0.1.128/25")]);
}

#[test]
fn an_answer_that_the_second_release_logged_still_pairs_only_adjacent_rules() {
    let mut rig = with_budget(2, &["10.0.1.1/32", "10.0.1.129/32"]);
    let crossings = vec![rig.crossing("10.0.3.1/32", Class::Ntp)];
    let logged = postcard::to_stdvec(&(12_u8, crossings)).unwrap();
    rig.apply(postcard::from_bytes(&logged).unwrap()).unwrap();
    assert_eq!(rig.unblocked("10.0.3.1/32"), Some(Origin::Alert(Unblocked::Budget)));

    rig.pass(1, &Second::quiet());
    rig.flood("10.0.3.1/32", Class::Ntp);
    assert_eq!(rig.unblocked("10.0.3.1/32"), None);
}
