//! A change is applied only to the state that its review showed.

use floodwall_model::{Action, Class, ClassSet, Customers, Row, Threshold};
use floodwall_rules::*;

use crate::rig::*;

const SUBNET: &str = "10.0.0.0/24";
const LIMITED: Action = Action::RateLimit { bps: 50_000_000 };

fn order(target: &str, text: &str, action: Action) -> Block {
    let measures = vec![Measure::Match { selector: text.parse().unwrap(), action: Some(action) }];
    Block { measures, ..Block::new(net(target), ClassSet::NONE, None, "bob") }
}

fn drop_on(rig: &mut Rig, target: &str, text: &str) {
    rig.apply(Command::Block(order(target, text, Action::Drop))).unwrap();
}

fn look<T>(rig: &Rig, at: impl FnOnce(Sight<'_>) -> T) -> T {
    at(Sight { ledger: &rig.ledger, permit: &policy::permit(&rig.plan, net(VICTIM)).unwrap(), at: rig.now })
}

fn edit_row(rig: &mut Rig, edit: fn(&mut Row)) {
    let mut rows = rows();
    edit(&mut rows[0]);
    rig.replan(|plan| plan.customers = Customers::from(rows));
}

/// Each is a change to something that a review shows.
const CHANGES: [fn(&mut Rig); 6] = [
    |rig| edit_row(rig, |row| row.action = LIMITED),
    |rig| edit_row(rig, |row| row.customer = "cato".into()),
    |rig| edit_row(rig, |row| row.escalation.blackhole = Threshold::Always),
    |rig| drop_on(rig, SUBNET, "udp"),
    |rig| drop_on(rig, VICTIM, "gre"),
    |rig| {
        drop_on(rig, VICTIM, "gre");
        rig.apply(withdraw(&rig.rule(VICTIM), 3600)).unwrap();
    },
];

#[test]
fn a_block_is_refused_if_anything_that_its_review_showed_has_changed_and_is_taken_after_another_look() {
    let block = order(VICTIM, "udp dst-port 53", LIMITED);
    let flood: fn(&mut Rig) = |rig| rig.flood(VICTIM, Class::Icmp);
    for (number, change) in CHANGES.into_iter().chain([flood]).enumerate() {
        for asked in [None, Some(&block.measures[..])] {
            let mut rig = Rig::new();
            let reviewed = |rig: &Rig| {
                Command::Block(Block { revision: Some(look(rig, |it| it.revision(asked))), ..block.clone() })
            };
            let stale = reviewed(&rig);
            change(&mut rig);
            let refusal = rig.apply(stale).unwrap_err().to_string();
            assert!(refusal.ends_with("again"), "change {number}: {refusal}");
            rig.apply(reviewed(&rig)).unwrap();
        }
    }
}

#[test]
fn a_withdrawal_has_the_same_check() {
    for change in &CHANGES[..5] {
        let mut rig = Rig::flooded();
        let reviewed = |rig: &Rig| {
            let (id, (by, comment)) = (rig.rule(VICTIM).id().clone(), Default::default());
            let revision = Some(look(rig, |it| it.revision(None)));
            Command::Withdraw(Withdrawal { id, suppress_seconds: 0, revision, by, comment })
        };
        let stale = reviewed(&rig);
        change(&mut rig);
        rig.apply(stale).unwrap_err();
        rig.apply(reviewed(&rig)).unwrap();
    }
}

#[test]
fn what_a_review_did_not_show_may_change() {
    let (mut rig, block) = (Rig::flooded(), order(VICTIM, "tcp dst-port 443", LIMITED));
    let revision = Some(look(&rig, |it| it.revision(Some(&block.measures))));
    rig.flood(VICTIM, Class::Icmp);
    drop_on(&mut rig, "10.0.0.8/32", "tcp");
    drop_on(&mut rig, SUBNET, "gre");
    edit_row(&mut rig, |row| row.limits.host = limit(2 * LIMIT));
    assert!(revision < Some(1 << 53), "it must be exact in JavaScript");
    rig.apply(Command::Block(Block { revision, ..block })).unwrap();
}

#[test]
fn a_rate_limit_and_its_review_name_the_wider_rule_that_overrides_it() {
    let lower = Action::RateLimit { bps: 8000 };
    for (wider, action, said) in [
        ("udp", Action::Drop, Some("drops all")),
        ("udp src-port 123", Action::Drop, Some("drops some")),
        ("udp", lower, Some("has a lower limit for all")),
        ("udp", LIMITED, None),
        ("udp dst-port 54", Action::Drop, None),
    ] {
        let (mut rig, block) = (Rig::new(), order(VICTIM, "udp dst-port 53", LIMITED));
        rig.apply(Command::Block(order(SUBNET, wider, action))).unwrap();
        let reviewed = look(&rig, |it| it.overrides(&block.measures));
        let said = said.map(|it| format!("the rule on {SUBNET} {it} of udp dst-port 53"));
        assert_eq!(reviewed.first().map(ToString::to_string), said);
        rig.apply(Command::Block(block)).unwrap();
        assert_eq!(rig.views()[1].overrides, reviewed);
    }
}

#[test]
fn a_wider_order_overrides_in_a_lenient_row_only_if_it_has_an_action_of_its_own() {
    for (wider, count) in
        [(order(SUBNET, "udp", Action::Drop), 1), (Block::new(net(SUBNET), ClassSet::ALL, None, "bob"), 0)]
    {
        let (mut rig, mut rows) = (Rig::new(), rows());
        rows.push(Row { action: LIMITED, ..row("acme", "10.0.0.0/28") });
        rig.replan(|plan| plan.customers = Customers::from(rows));
        rig.apply(Command::Block(wider)).unwrap();
        let found = look(&rig, |it| it.overrides(&order(VICTIM, "udp dst-port 53", LIMITED).measures));
        assert!(found.len() == count && found.iter().all(|it| it.is_whole), "{found:?}");
    }
}
