//! What a change of rows makes of the rules in force.

use floodwall_model::{Abilities, Class, ClassSet, Escalation, Limits, Mitigation, Row, Time};
use floodwall_rules::{Block, Command, Measure};

use crate::rig::*;

const SUBNET: &str = "10.0.5.0/24";

fn carpet(target: &str) -> Rig {
    let mut rig = Rig::new();
    rig.flood(target, Class::Udp);
    rig
}

/// Has the log take an entry just before a second.
fn reach(rig: &mut Rig, second: i64) {
    rig.now = Time::start_of(second).plus_ms(-100);
    rig.apply(Command::Expire).unwrap();
}

#[test]
fn a_floods_rule_lets_go_of_each_new_row_in_the_second_of_that_rows_plan() {
    let mut rig = carpet(SUBNET);
    let first = rig.change_rows(&[row("cole", "10.0.5.0/26")], &[]);
    rig.now = rig.now.plus_ms(2000);
    let second = rig.change_rows(&[row("dale", "10.0.5.128/26")], &[]);
    let spared = [first - 1, first, second - 1, second].map(|epoch| {
        reach(&mut rig, epoch);
        rig.rule(SUBNET).filter.except.len()
    });
    assert_eq!(spared, [0, 1, 1, 2]);
}

#[test]
fn the_rule_on_a_row_that_is_split_stands_until_its_halves_have_their_limits() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.customers = vec![row("acme", SUBNET)].into());
    rig.flood(SUBNET, Class::Udp);
    let from = rig.change_rows(&["10.0.5.0/25", "10.0.5.128/25"].map(|it| row("acme", it)), &[SUBNET]);
    let standing = [from - 1, from].map(|epoch| {
        reach(&mut rig, epoch);
        rig.targets().len()
    });
    assert_eq!(standing, [1, 0]);
}

#[test]
fn the_rule_on_a_row_that_has_gone_is_held_by_the_limit_of_its_subnet() {
    let mut rig = carpet("10.0.1.128/25");
    rig.change_rows(&[], &["10.0.1.128/25"]);
    rig.pass(100, &Second::seen(&[(Class::Udp, 30 * LIMIT)]));
    assert_eq!(rig.targets(), ["10.0.1.128/25"]);
}

#[test]
fn a_forced_blackhole_passes_only_to_an_owner_that_has_opted_in() {
    for (escalation, stands) in [(Escalation::NONE, false), (Escalation::BLACKHOLE, true)] {
        let mut rig = Rig::new();
        rig.apply(Command::Abilities(Abilities::ALL)).unwrap();
        let measures = vec![Measure::Step { step: Mitigation::Blackhole, is_forced: true }];
        rig.apply(Command::Block(Block { measures, ..Block::new(net(VICTIM), ClassSet::ALL, None, "ana") }))
            .unwrap();
        rig.change_rows(&[row("acme", "10.0.0.0/25")], &[]);
        assert_eq!(rig.targets(), [VICTIM]);
        rig.change_rows(&[Row { escalation, ..row("cole", "10.0.0.0/26") }], &[]);
        assert_eq!(rig.targets().len(), usize::from(stands));
    }
}

#[test]
fn the_rule_on_a_row_that_has_gone_is_held_by_the_only_limit_around_it() {
    for former in ["10.0.5.0/25", SUBNET, "10.0.5.7/32"] {
        let mut rig = Rig::new();
        let limits = Limits { prefix: limit(LIMIT), ..Limits::NONE };
        let rows = ["10.0.0.0/16", former].map(|it| Row { limits: limits.clone(), ..row("acme", it) });
        rig.replan(|plan| plan.customers = rows.to_vec().into());
        rig.flood(former, Class::Udp);
        rig.change_rows(&[], &[former]);
        rig.pass(100, &Second::seen(&[(Class::Udp, 5 * LIMIT)]));
        assert_eq!(rig.targets(), [former]);
    }
}

#[test]
fn a_rule_that_gets_an_order_while_it_waits_for_a_plan_goes_to_that_plans_owner() {
    let mut rig = carpet(VICTIM);
    rig.change_rows(&[], &["10.0.0.0/16"]);
    let from = rig.change_rows(&[row("cole", "10.0.0.0/16")], &[]);
    rig.apply(block(VICTIM)).unwrap();
    reach(&mut rig, from);
    assert_eq!(rig.rule(VICTIM).customer, "cole");
}
