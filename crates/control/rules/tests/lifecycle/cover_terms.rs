//! A cover keeps to the terms of every flood that it stands for, whatever rows lie inside it and whoever adds to it.

use floodwall_model::{Action, Class, ClassLimit, ClassSet, Crossing, Level, Mitigation, Row, Threshold};
use floodwall_rules::{Block, Command, Held, Origin, Unblocked};

use crate::budget::with_budget;
use crate::quiet::{assert_goes_on_time, assert_held};
use crate::rig::*;

const COVER: &str = "10.0.0.0/24";
const IN_INNER_ROW: &str = "10.0.0.70/32";

/// A cover against NTP around a /28 of the same customer. `edit` gets the outer row and the inner one.
fn around_a_row(budget: u32, edit: impl FnOnce(&mut Row, &mut Row)) -> Rig {
    let (mut outer, mut inner) = (row("acme", "10.0.0.0/16"), row("acme", "10.0.0.64/28"));
    edit(&mut outer, &mut inner);
    let mut rig = with_budget(1, &[]);
    rig.replan(|plan| plan.customers = vec![outer, inner].into());
    ["10.0.0.9/32", "10.0.0.200/32"].iter().for_each(|host| rig.flood(host, Class::Ntp));
    rig.replan(|plan| plan.policy.budget = budget);
    rig
}

fn order(rig: &mut Rig, target: &str) {
    rig.apply(Command::Block(Block::new(net(target), Class::Syn.into(), None, "operator"))).unwrap();
}

fn hiding(dropped: u64) -> Second {
    Second::quiet().dropped([Some(dropped), Some(0)])
}

#[test]
fn the_floods_inside_a_cover_need_no_new_place_when_an_operator_adds_to_it() {
    let mut rig = with_budget(3, &["10.0.10.1/32", "10.0.100.1/32", "10.0.0.4/32", "10.0.0.7/32"]);
    let before = rig.targets();
    order(&mut rig, "10.0.0.4/30");
    rig.pass(1, &Second::quiet());
    rig.flood("10.0.0.7/32", Class::Ntp);
    assert_eq!((rig.targets(), rig.ledger.alerts().len()), (before, 0));

    rig.replan(|plan| plan.policy.budget = 10);
    rig.flood("10.0.0.5/32", Class::Syn);
    assert_eq!(rig.rule("10.0.0.5/32").filter.classes, Class::Syn.into(), "the order may end first");
}

#[test]
fn an_order_does_not_let_a_cover_grow_into_a_blackhole() {
    let mut rig = around_a_row(1, |outer, _| outer.escalation.blackhole = Threshold::Above(limit(5 * LIMIT)));
    order(&mut rig, COVER);
    rig.pass(15, &hiding(20 * LIMIT));
    assert_eq!(rig.rule(COVER).filter.step(), Mitigation::Filter);
}

#[test]
fn a_flood_of_a_blackholes_size_inside_a_cover_gets_its_own_rule() {
    let mut rig = around_a_row(9, |outer, _| outer.escalation.blackhole = Threshold::Above(limit(5 * LIMIT)));
    let host = "10.0.0.5/32";
    rig.flood(host, Class::Ntp);
    assert_eq!(rig.targets(), [COVER]);
    rig.hear(Crossing { traffic: vec![(Class::Ntp, packets(6 * LIMIT))], ..rig.crossing(host, Class::Ntp) });
    rig.pass(15, &hiding(6 * LIMIT));
    assert_eq!(
        [COVER, host].map(|it| rig.rule(it).filter.step()),
        [Mitigation::Filter, Mitigation::Blackhole]
    );
}

#[test]
fn a_full_edge_takes_such_a_rule_back_into_its_cover_only_if_it_does_not_step_up() {
    for (dropped, steps) in [(6 * LIMIT, Some(Mitigation::Blackhole)), (2 * LIMIT, None)] {
        let mut rig =
            around_a_row(9, |outer, _| outer.escalation.blackhole = Threshold::Above(limit(5 * LIMIT)));
        let (host, full) = ("10.0.0.5/32", Second { room_for: Some(1), ..hiding(dropped) });
        rig.hear(Crossing {
            traffic: vec![(Class::Ntp, packets(6 * LIMIT))],
            ..rig.crossing(host, Class::Ntp)
        });
        rig.pass(3, &full);
        assert_eq!(rig.targets(), [COVER, host]);
        rig.pass(15, &full);
        assert_eq!(rig.ledger.rule(net(host)).map(|it| it.filter.step()), steps);
    }
}

#[test]
fn of_two_such_floods_one_takes_the_last_place_and_the_cover_is_left_as_it_is() {
    let mut rig = around_a_row(2, |outer, _| outer.escalation.blackhole = Threshold::Above(limit(5 * LIMIT)));
    let (version, traffic) = (rig.rule(COVER).version, vec![(Class::Ntp, packets(6 * LIMIT))]);
    let proof = |host| Crossing { traffic: traffic.clone(), ..rig.crossing(host, Class::Ntp) };
    let proofs = ["10.0.0.5/32", "10.0.0.205/32"].map(proof);
    rig.hear_together(rig.ledger.version(), proofs.into());
    rig.pass(2, &hiding(6 * LIMIT));
    assert_eq!((rig.targets().len(), rig.rule(COVER).version), (2, version));
}

#[test]
fn a_flood_in_an_inner_row_has_its_own_rule_if_there_is_room_and_rests_on_the_cover_if_not() {
    for (budget, targets) in [(9, &[COVER, IN_INNER_ROW][..]), (1, &[COVER])] {
        let mut rig = around_a_row(budget, |_, _| {});
        rig.flood(IN_INNER_ROW, Class::Ntp);
        assert_eq!(rig.targets(), targets);
        assert_eq!(rig.unblocked(IN_INNER_ROW), None);
    }
}

#[test]
fn a_cover_that_limits_the_rate_does_not_answer_for_a_row_that_drops() {
    let mut rig = around_a_row(1, |outer, _| outer.action = Action::RateLimit { bps: 1 << 30 });
    rig.flood(IN_INNER_ROW, Class::Ntp);
    rig.pass(3, &Second::quiet());
    assert_eq!(rig.unblocked(IN_INNER_ROW), Some(Origin::Alert(Unblocked::Budget)));
    rig.replan(|plan| plan.policy.budget = 9);
    rig.flood(IN_INNER_ROW, Class::Ntp);
    assert_eq!(rig.rule(IN_INNER_ROW).filter.action, Action::Drop);
}

#[test]
fn an_inner_rows_limit_holds_a_cover_by_hidden_drops_and_not_by_the_outer_rows_traffic() {
    let rig = || around_a_row(1, |_, inner| inner.limits.host = limit(LIMIT / 4));
    assert!(matches!(assert_held(&mut rig(), &hiding(LIMIT / 2)), Held::Neighbours { .. }));
    let exported = Second::seen(&[(Class::Ntp, LIMIT / 2)]).dropped([Some(LIMIT / 2), Some(0)]);
    assert_goes_on_time(&mut rig(), &exported);
}

#[test]
fn a_cover_has_the_longest_hold_of_the_rows_that_it_filters() {
    for (customer, hold) in [("acme", 300), ("bolt", 60)] {
        let mut rig = with_budget(1, &[]);
        let mut inner = row(customer, "10.0.0.64/28");
        inner.limits.change_extras(|it| it.hold_s = Some(300));
        rig.replan(|plan| plan.customers = vec![row("acme", "10.0.0.0/16"), inner].into());
        ["10.0.0.9/32", "10.0.0.200/32"].iter().for_each(|host| rig.flood(host, Class::Ntp));
        assert_eq!(rig.rule(COVER).hold_seconds, Some(hold));
        rig.replan(|plan| plan.policy.budget = 2);
        assert_eq!(rig.rule(COVER).hold_seconds, Some(hold));
    }
}

/// A cover for two carpets, after a reload that edits their row.
fn of_carpets(edit: impl FnOnce(&mut Row)) -> Rig {
    let (mut rig, mut rows) = (with_budget(1, &[]), rows());
    for subnet in ["10.0.4.0/24", "10.0.5.0/24"] {
        rig.hear(Crossing {
            level: Level::Subnet,
            limit: ClassLimit { classes: ClassSet::ALL, limit: limit(10 * LIMIT) },
            traffic: vec![(Class::Udp, packets(20 * LIMIT))],
            ..rig.crossing(subnet, Class::Udp)
        });
        rig.lead();
    }
    edit(&mut rows[0]);
    rig.replan(|plan| plan.customers = rows.into());
    assert_eq!(rig.targets(), ["10.0.4.0/23"]);
    rig
}

#[test]
fn a_cover_of_carpets_is_held_by_one_hosts_flood() {
    assert_held(&mut of_carpets(|_| {}), &hiding(4 * LIMIT));
}

#[test]
fn a_cover_of_carpets_follows_a_lowered_host_limit_and_a_raised_subnet_limit() {
    let usual = |count| Second { hosts: 200, ..Second::seen(&[(Class::Udp, count)]) };
    assert_goes_on_time(&mut of_carpets(|row| row.limits.host = limit(LIMIT / 2)), &usual(3 * LIMIT));
    assert_goes_on_time(&mut of_carpets(|row| row.limits.subnet = limit(90 * LIMIT)), &usual(20 * LIMIT));
}
