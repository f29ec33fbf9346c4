//! More floods than the routers have room for.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use floodwall_model::{Class, ClassSet, Crossing};
use floodwall_rules::*;
use ipnet::IpNet;

use crate::rig::*;

pub(crate) fn with_budget(budget: u32, floods: &[&str]) -> Rig {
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
fn a_cover_is_held_by_one_hosts_flood_and_not_by_innocent_traffic() {
    let mut rig = with_budget(1, &["10.0.0.4/32", "10.0.0.200/32"]);
    assert_eq!(rig.lasts(&Second::quiet().dropped([Some(2 * LIMIT), Some(0)])), None);
    assert!(matches!(
        rig.lasts(&Second { hosts: 10, ..Second::seen(&[(Class::Tcp, 5 * LIMIT)]) }),
        Some(60..=64)
    ));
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
fn innocent_traffic_holds_a_cover_for_half_an_hour_after_the_last_proof_and_a_carpet_for_as_long_as_it_lasts()
{
    for (dropped, ends) in [(3 * LIMIT, true), (200 * LIMIT, false)] {
        let mut rig = with_budget(1, &["10.0.4.1/32", "10.0.7.1/32"]);
        let second = Second::quiet().dropped([Some(dropped), Some(0)]);
        rig.pass(1000, &second);
        rig.flood("10.0.4.1/32", Class::Ntp);
        rig.pass(1790, &second);
        assert_eq!(matches!(rig.views()[0].held, Some(Held::Neighbours { seconds_left: 10..=14 })), ends);
        assert_eq!(rig.turns("10.0.4.0/22", &second).is_some(), ends);
        let innocent = Second { edges: second.edges, hosts: 10, ..Second::seen(&[(Class::Ntp, dropped)]) };
        assert_eq!(matches!(rig.lasts(&innocent), Some(60..=64)), ends);
    }
}

#[test]
fn an_edge_that_is_short_of_routes_has_the_closest_neighbours_share_rules() {
    let mut rig = with_budget(10, &[]);
    for host in ["10.0.0.4/32", "10.0.0.6/32", "10.0.0.200/32", "10.0.9.1/32"] {
        rig.flood(host, Class::Udp);
    }
    rig.pass(2, &Second { room_for: Some(3), ..Second::quiet() });
    assert_eq!(rig.targets(), ["10.0.0.4/30", "10.0.0.200/32", "10.0.9.1/32"]);
    // The next cover would have to spare another customer, which takes the one route that it frees.
    rig.pass(2, &Second { room_for: Some(1), ..Second::quiet() });
    assert_eq!(rig.targets(), ["10.0.0.0/24", "10.0.9.1/32"]);
}

#[test]
fn a_full_edge_gets_its_covers_while_other_floods_keep_coming_and_they_match_what_is_being_widened() {
    let mut rig = with_budget(100, &["10.0.0.4/32", "10.0.0.6/32"]);
    rig.pass(1, &Second { room_for: Some(1), ..Second::quiet() });
    rig.hear(rig.crossing("10.0.0.6/32", Class::Gre));
    rig.hear(rig.crossing("10.0.9.1/32", Class::Udp));
    rig.commit_news();
    assert_eq!(rig.targets(), ["10.0.0.4/30", "10.0.9.1/32"]);
    assert!(rig.rule("10.0.0.4/30").filter.classes.contains(Class::Gre));
}

#[test]
fn a_nested_rows_rule_between_two_neighbours_does_not_keep_them_from_sharing() {
    let rig = with_budget(2, &["10.0.1.1/32", "10.0.1.129/32", "10.0.3.1/32"]);
    assert_eq!(rig.targets(), ["10.0.0.0/22", "10.0.1.129/32"]);
    assert_eq!(rig.rule("10.0.0.0/22").filter.except, [net("10.0.1.128/25")]);
}

fn large(rig: &Rig, target: &str) -> Crossing {
    Crossing { traffic: vec![(Class::Udp, packets(10 * LIMIT))], ..rig.crossing(target, Class::Udp) }
}

/// A rig with `count` rows of /22 from 11.0.0.0 on.
pub(crate) fn with_rows(count: u32, budget: u32) -> Rig {
    let mut rig = with_budget(budget, &[]);
    let rows: Vec<_> = (0..count).map(|n| row("acme", &format!("{}/22", address(n, 0)))).collect();
    rig.replan(|plan| plan.customers = rows.into());
    rig
}

fn address(row: u32, host: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits((11 << 24) + row * 1024 + host)
}

pub(crate) fn host(row: u32, host: u32) -> String {
    format!("{}/32", address(row, host))
}

#[test]
fn the_last_tenth_of_the_budget_goes_only_to_floods_at_ten_times_their_limit() {
    let mut rig = with_rows(30, 20);
    (0..20).for_each(|row| rig.hear(rig.crossing(&host(row, 1), Class::Udp)));
    assert_eq!(rig.provisional().len(), 18);
    rig.lead();
    assert_eq!((rig.ledger.rules().len(), rig.ledger.alerts().len()), (18, 2));

    // One of them was proved before it had shown its size.
    for row in [19, 20, 21] {
        rig.hear(large(&rig, &host(row, 1)));
    }
    assert_eq!(rig.provisional().len(), 2);
    rig.lead();
    let alerts: Vec<_> = rig.ledger.alerts().map(|alert| alert.target().to_string()).collect();
    assert_eq!((rig.ledger.rules().len(), alerts), (20, vec![host(18, 1), host(21, 1)]));
}

#[test]
fn fifty_thousand_victims_each_get_a_filter_where_covers_fit_and_an_alert_otherwise() {
    for (rows, blocked_rows) in [(2000, 2000), (5000, 2700), (50_000, 2700)] {
        let mut rig = with_rows(rows + 1, 3000);
        let victims: Vec<_> = (0..50_000).map(|n| host(n % rows, n / rows * 37 + 5)).collect();
        let mut entries = 0;
        for wave in victims.chunks(10_000) {
            wave.iter().for_each(|victim| rig.hear(rig.crossing(victim, Class::Udp)));
            rig.stall(100);
            let commands = rig.propose();
            entries += commands.len();
            commands.into_iter().for_each(|command| drop(rig.apply(command)));
            assert!(rig.ledger.rules().len() <= 2700);
        }
        let filters: BTreeSet<_> = rig.ledger.filters().map(|filter| filter.target).collect();
        let is_blocked =
            |victim: IpNet| filters.range(..=victim).next_back().is_some_and(|it| it.contains(&victim));
        let blocked = victims.iter().filter(|victim| is_blocked(net(victim))).count();
        assert_eq!(blocked, 50_000 / rows as usize * blocked_rows, "{rows} rows");
        assert_eq!((rig.ledger.alerts().len(), entries <= 5), (50_000 - blocked, true), "{rows} rows");

        rig.hear(large(&rig, &host(rows, 9)));
        assert_eq!(rig.provisional().len(), 1);
    }
}

#[test]
fn a_cover_keeps_what_its_members_are_widened_to_in_the_same_commit() {
    let mut rig = with_budget(1, &["10.0.0.4/32"]);
    rig.hear(rig.crossing("10.0.0.4/32", Class::Syn));
    rig.flood("10.0.0.5/32", Class::Ntp);
    assert_eq!(rig.rule("10.0.0.4/31").filter.classes, ClassSet::from_iter([Class::Ntp, Class::Syn]));
}

#[test]
fn a_lowered_budget_is_met_by_covers_and_then_by_ending_the_smallest_floods_rules() {
    let mut rig = with_rows(3, 10);
    [host(0, 2), host(0, 3), host(1, 1)].iter().for_each(|target| rig.flood(target, Class::Udp));
    rig.hear(large(&rig, &host(2, 1)));
    rig.lead();
    rig.replan(|plan| plan.policy.budget = 3);
    rig.lead();
    assert_eq!(rig.targets(), ["11.0.0.2/31".into(), host(1, 1), host(2, 1)]);
    rig.replan(|plan| plan.policy.budget = 1);
    rig.lead();
    assert_eq!(rig.targets(), [host(2, 1)]);
    rig.pass(1, &Second::quiet());
    rig.flood(&host(1, 1), Class::Udp);
    assert_eq!(rig.unblocked(&host(1, 1)), Some(Origin::Alert(Unblocked::Budget)));
}

#[test]
fn a_hundred_thousand_rules_come_and_go_in_bounded_entries_and_changes() {
    let mut rig = with_rows(10_001, 120_000);
    let mut copy = rig.ledger.update(None);
    let mut follow = |rig: &Rig| {
        let change = rig.ledger.update(Some(copy.version));
        assert!(change.since.is_some() && postcard::to_stdvec(&change).unwrap().len() < 1 << 19);
        copy.version = change.version;
        copy.vetoes.apply(change.vetoes);
        assert!(copy.vetoes == *rig.ledger.vetoes() && copy.vetoes.by_target.len() <= 8192);
    };
    let suppressed = rig.apply(block(&host(10_000, 1))).unwrap().unwrap();
    rig.apply(withdraw(&suppressed, 3600)).unwrap();

    (0..100_000).for_each(|n| rig.hear(rig.crossing(&host(n % 10_000, n / 10_000), Class::Udp)));
    rig.stall(1);
    rig.hear(rig.crossing(&host(10_000, 9), Class::Udp));
    assert_eq!(rig.provisional_up_to(1)[0].target, net(&host(10_000, 9)));
    while rig.ledger.rules().len() <= 100_000 {
        let commands = rig.propose();
        assert!((9..1 << 20).contains(&postcard::to_stdvec(&commands).unwrap().len()));
        commands.into_iter().for_each(|command| drop(rig.apply(command)));
        follow(&rig);
    }

    let (judged, proved_at) = (rig.ledger.version(), rig.now);
    rig.replan(|plan| plan.policy.budget += 1);
    assert_eq!(rig.ledger.version(), judged, "a plan that bears on no rule changes nothing");
    rig.stall(65_000);
    let rules =
        Vec::from_iter(rig.ledger.rules().map(|rule| (rule.target(), rule.id().clone(), rule.version)));
    for ended in rules.chunks(4096) {
        rig.apply(Command::Quiet(ended.into())).unwrap();
        follow(&rig);
    }
    let forbids = |target, arrived_at| rig.ledger.vetoes().forbids(target, judged, arrived_at);
    assert!(rules.iter().all(|(target, ..)| forbids(*target, proved_at) && !forbids(*target, rig.now)));
    assert_eq!(rig.ledger.suppressions(rig.now).count(), 1);
}

#[test]
fn a_new_flood_gets_its_filter_however_many_wait_and_the_one_that_gives_way_is_counted() {
    let mut rig = with_rows(10_001, 300_000);
    (0..200_000).for_each(|n| rig.hear(rig.crossing(&host(n % 10_000, n / 10_000), Class::Udp)));
    rig.hear(rig.crossing(&host(10_000, 9), Class::Udp));
    assert_eq!((rig.provisional_up_to(1)[0].target, rig.decider.take_shed()), (net(&host(10_000, 9)), 1));
}

#[test]
fn a_pause_that_overtakes_a_lowered_budget_ends_no_rule() {
    let mut rig = with_budget(9, &["10.0.0.4/32", "10.0.0.5/32"]);
    rig.replan(|plan| plan.policy.budget = 1);
    rig.apply(Command::Pause(true)).unwrap();
    rig.pass(3, &Second::quiet());
    assert_eq!(rig.targets(), ["10.0.0.4/32", "10.0.0.5/32"]);
    rig.apply(Command::Pause(false)).unwrap();
    rig.pass(1, &Second::quiet());
    assert_eq!(rig.targets(), ["10.0.0.4/31"]);
}

/// Ends every one of so many rules. Returns the first target, and the version before.
fn after_ends(count: usize) -> (Rig, IpNet, u64) {
    let mut rig = with_rows(10_001, 20_000);
    let targets = Vec::from_iter((0..count).map(|n| host(n as _, 1)));
    targets.iter().for_each(|target| rig.hear(rig.crossing(target, Class::Udp)));
    while rig.ledger.rules().len() < targets.len() {
        rig.propose().into_iter().for_each(|command| drop(rig.apply(command)));
    }
    let judged = rig.ledger.version();
    let rules =
        Vec::from_iter(rig.ledger.rules().map(|rule| (rule.target(), rule.id().clone(), rule.version)));
    rig.stall(65_000);
    rig.apply(Command::Quiet(rules.clone())).unwrap();
    (rig, rules[0].0, judged)
}

/// To an edge, an end that it has forgotten looks like none. It takes the filter, and the commit renames that.
#[test]
fn a_filter_from_a_controller_that_missed_ends_is_taken_and_has_its_final_id_up_to_4096_of_them() {
    for (ends, is_named) in [(4096, true), (8192, false)] {
        let (mut rig, target, judged) = after_ends(ends);
        rig.stall(1000);
        let vetoes = rig.ledger.vetoes().clone();
        assert!(!vetoes.forbids(target, judged, rig.now), "a fresh proof is refused");
        rig.flood(&target.to_string(), Class::Udp);
        let id = rig.ledger.rule(target).map(|rule| rule.id()).expect("the flood has a rule");
        assert_eq!(vetoes.next_id(target, judged), is_named.then_some(id), "after {ends} ends");
    }
}
