//! A cover blocks no more than it must, and stands for as long as its floods' own rules would.

use floodwall_model::{Class, ClassSet, Crossing, Filter, Level};
use floodwall_rules::{Command, Progress};
use floodwall_wire::drops::Drops;

use crate::budget::with_budget;
use crate::quiet::{assert_goes_on_time, assert_held};
use crate::rig::*;

const COVER: &str = "10.0.0.4/30";
const INSIDE: &str = "10.0.0.5/32";

fn covered(budget: u32) -> Rig {
    let mut rig = with_budget(1, &["10.0.0.4/32", "10.0.0.7/32"]);
    rig.replan(|plan| plan.policy.budget = budget);
    rig
}

#[test]
fn a_flood_that_gets_past_a_cover_has_its_own_rule_if_there_is_room_and_widens_the_cover_if_not() {
    let mut rig = covered(10);
    rig.flood(INSIDE, Class::Ntp);
    assert_eq!(rig.targets(), [COVER]);
    rig.flood(INSIDE, Class::Syn);
    assert_eq!(rig.rule(COVER).filter.classes, Class::Ntp.into());
    assert_eq!(rig.rule(INSIDE).filter.classes, Class::Syn.into());

    let mut rig = covered(1);
    rig.flood(INSIDE, Class::Syn);
    assert_eq!(rig.targets(), [COVER]);
    assert_eq!(rig.rule(COVER).filter.classes, ClassSet::from_iter([Class::Ntp, Class::Syn]));
}

#[test]
fn more_floods_inside_a_cover_than_there_are_places_are_all_blocked() {
    let (mut rig, hosts) = (covered(2), [INSIDE, "10.0.0.6/32"]);
    hosts.iter().for_each(|host| rig.hear(rig.crossing(host, Class::Syn)));
    rig.pass(1, &Second::quiet());
    for host in hosts {
        assert!(rig.ledger.answering(net(host)).unwrap().filter.classes.contains(Class::Syn), "{host}");
    }
    assert!(rig.targets().len() <= 2);
}

#[test]
fn a_wider_cover_that_the_edges_have_is_not_taken_back_when_room_is_made() {
    let mut rig = covered(1);
    rig.hear(rig.crossing(INSIDE, Class::Syn));
    assert_eq!(rig.provisional()[0].target, net(COVER));
    rig.plan.policy.budget = 10;
    rig.lead();
    assert!(rig.rule(COVER).filter.classes.contains(Class::Syn));
}

#[test]
fn a_cover_stays_while_a_host_may_be_over_its_limit_by_what_is_seen_and_what_is_dropped() {
    let second = |dropped| Second::seen(&[(Class::Tcp, 700)]).dropped([Some(dropped), Some(0)]);
    assert_held(&mut covered(1), &second(800));
    assert_goes_on_time(&mut covered(1), &second(200));
}

#[test]
fn hosts_that_are_each_seen_to_be_under_their_limit_hold_no_cover() {
    let second = |dropped| Second {
        hosts: 3,
        ..Second::seen(&[(Class::Ntp, 1500)]).dropped([Some(dropped), Some(0)])
    };
    assert_goes_on_time(&mut covered(1), &second(0));
    assert_goes_on_time(&mut covered(1), &second(1500));
    // The drops that are not in the export may all be one host's.
    assert_held(&mut covered(1), &second(2100));
}

#[test]
fn a_full_edge_gets_a_cover_only_if_that_frees_routes_and_it_has_its_members_places() {
    for (never, grants) in [("10.0.0.3/32", 1), ("10.0.0.9/32", 2)] {
        let mut rig = Rig::new();
        rig.replan(|plan| plan.policy.never_block = vec![net(never)].into());
        let started = [("10.0.0.1/32", Class::Udp), ("10.0.0.6/32", Class::Gre)].map(|(host, class)| {
            rig.flood(host, class);
            rig.rule(host).version
        });
        rig.pass(2, &Second { room_for: Some(1), ..Second::quiet() });
        let versions =
            |it: Filter| Vec::from_iter(it.seniority.grants.iter().take(grants).map(|it| it.version));
        assert!(rig.ledger.filters().map(versions).eq(started.chunks(grants)), "{never}");
    }
}

/// The rules that are left after 70 s in which a cover against NTP and a rule against TCP inside it drop so much.
fn left_of_both([ntp, tcp]: [u64; 2], is_exported: bool) -> Vec<String> {
    let mut rig = covered(10);
    rig.flood(INSIDE, Class::Tcp);
    let second =
        |seen, dropped| Second::seen(if is_exported { seen } else { &[] }).dropped([Some(dropped), Some(0)]);
    let seen = [(Class::Ntp, ntp), (Class::Tcp, tcp)];
    let apart = Some((net(INSIDE), Box::new(second(&seen, tcp))));
    rig.pass(70, &Second { apart, ..second(&seen[..1], ntp) });
    rig.targets()
}

#[test]
fn a_flood_that_is_split_between_a_cover_and_a_rule_inside_it_holds_both() {
    assert_eq!(left_of_both([750, 750], false), [COVER, INSIDE]);
    assert_eq!(left_of_both([450, 450], false), [""; 0]);
    assert_eq!(left_of_both([450, 450], true), [""; 0]);
}

#[test]
fn a_flood_that_is_split_between_a_subnets_rule_and_a_hosts_holds_only_the_hosts_and_only_while_both_stand() {
    const SUBNET: &str = "10.0.0.0/24";
    for (each, left) in [(750, &[INSIDE][..]), (450, &[])] {
        let mut rig = Rig::new();
        rig.flood(INSIDE, Class::Tcp);
        rig.hear(Crossing { level: Level::Subnet, ..rig.crossing(SUBNET, Class::Ntp) });
        rig.lead();
        let second = || Second::seen(&[]).dropped([Some(each), Some(0)]);
        let both = Second { apart: Some((net(INSIDE), Box::new(second()))), ..second() };
        rig.pass(70, &both);
        assert_eq!(rig.targets(), left);
        rig.pass(65, &both);
        assert_eq!(rig.targets(), [""; 0]);
    }
}

#[test]
fn a_flood_that_holds_a_cover_or_a_rule_inside_it_by_itself_does_not_hold_the_other() {
    assert_eq!(left_of_both([2000, 100], false), [COVER]);
    assert_eq!(left_of_both([100, 2000], false), [INSIDE]);
}

#[test]
fn a_cover_notes_the_floods_that_never_had_a_rule_if_there_is_a_hook() {
    let mut rig = with_budget(1, &["10.0.0.4/32"]);
    let progress = Progress { hooks: [("script".into(), 0)].into(), others: 0 };
    rig.ledger.apply(&Command::Delivered(progress), Default::default(), &rig.plan).unwrap();
    rig.flood("10.0.0.7/32", Class::Ntp);
    let noted = |rig: &Rig| {
        Vec::from_iter(rig.ledger.covered(net(COVER)).unwrap().keys().map(|it| it.addr().to_string()))
    };
    assert_eq!(noted(&rig), ["10.0.0.7"]);

    let version = rig.ledger.version();
    rig.flood("10.0.0.6/32", Class::Ntp);
    rig.hear(floodwall_model::Crossing { built_in: true, ..rig.crossing("10.0.0.5/32", Class::Ntp) });
    rig.pass(1, &Second::quiet());
    assert_eq!(noted(&rig), ["10.0.0.6", "10.0.0.7"]);
    assert_eq!(rig.ledger.version(), version, "the edges have nothing to change");
}

#[test]
fn a_cover_is_held_by_what_a_cut_off_edge_dropped_or_hid_for_the_rules_that_it_replaced() {
    for is_counted in [true, false] {
        let (mut rig, host) = (with_budget(1, &["10.0.0.4/32"]), net("10.0.0.4/32"));
        rig.pass(5, &Second::quiet().dropped([Some(2 * LIMIT), Some(0)]));
        let (versions, cut_in) = ([rig.ledger.version(); 2], rig.now.epoch());
        rig.flood("10.0.0.7/32", Class::Ntp);
        rig.pass(85, &Second::quiet().dropped([None, Some(0)]));
        for epoch in cut_in..rig.now.epoch() {
            let filters = Vec::from_iter(is_counted.then(|| dropped(host, 2 * LIMIT, 0, Default::default())));
            let uncounted = Vec::from_iter((!is_counted).then_some(host));
            let drops = Drops { epoch, is_whole: true, versions, filters, uncounted, ..Drops::default() };
            rig.account().handle_drops(&"edge-0".into(), &drops);
        }
        assert_eq!(rig.targets(), [COVER]);
        assert_goes_on_time(&mut rig, &Second::quiet());
    }
}

#[test]
fn a_cover_follows_a_host_limit_that_is_lowered() {
    let lowered = || {
        let (mut rig, mut rows) = (covered(1), rows());
        rows[0].limits.host = limit(LIMIT / 4);
        rig.replan(|plan| plan.customers = rows.into());
        rig
    };
    assert_held(&mut lowered(), &Second::quiet().dropped([Some(LIMIT / 2), Some(0)]));
    assert_goes_on_time(&mut lowered(), &Second { hosts: 100, ..Second::seen(&[(Class::Udp, 2 * LIMIT)]) });
}
